use std::{
    collections::BTreeSet,
    fs,
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
    time::Duration,
};

use futures::future::BoxFuture;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use serde::{Deserialize, Serialize};
use tempfile::TempDir;
use tokio::time::{sleep, timeout};

use crate::{
    Replica, StateMachine,
    member_set::MembershipPlan,
    node::RaftNode,
    recovery::{LogPosition, MemberId, MemberSet, RecoveryState},
    storage::Storage,
    transport::{CallFailure, Transport},
    types::encode,
    wire::{Reply, Request},
};

/// Small, so that snapshots are taken and sent all the time.
const LOG_BYTES_MIN: u64 = 4096;

/// Remembers every value in order. A value's outcome is its place.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ValueList(pub imbl::Vector<u64>);

impl StateMachine for ValueList {
    type Command = u64;
    type Outcome = usize;
    type Change = u64;

    fn apply(&mut self, value: u64, changes: &mut Vec<u64>) -> usize {
        changes.push(value);
        self.0.push_back(value);
        self.0.len() - 1
    }
}

pub fn values(list: &ValueList) -> Vec<u64> {
    list.0.iter().copied().collect()
}

pub async fn wait(seconds: u64) {
    sleep(Duration::from_secs(seconds)).await;
}

pub async fn eventually(what: &str, holds: impl Fn() -> bool) {
    let poll = async {
        while !holds() {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(Duration::from_secs(120), poll).await.unwrap_or_else(|_| panic!("never happened: {what}"));
}

pub struct World<M: StateMachine> {
    running: Vec<Option<Replica<M>>>,
    /// Messages from the first member to the second are lost.
    pub cuts: BTreeSet<(MemberId, MemberId)>,
    /// Messages to and from these are held, and arrive however late.
    pub frozen: BTreeSet<MemberId>,
    /// Requests to these are lost, and replies are not.
    pub undialled: BTreeSet<MemberId>,
    /// Messages from these are lost unless they fit into one packet.
    pub small_only: BTreeSet<MemberId>,
    /// The size of that packet.
    pub packet_bytes: usize,
    pub loss: f64,
    pub delay_max: Duration,
    pub snapshots_sent: usize,
    rng: StdRng,
}

pub struct Cluster<M: StateMachine = ValueList> {
    /// How many founded it.
    pub members: usize,
    /// The configuration of whoever is started next.
    pub plan: MembershipPlan,
    pub world: Arc<Mutex<World<M>>>,
    /// If this is off, every member boots active, as in plain Raft.
    pub has_recovery: bool,
    root: TempDir,
}

impl<M: StateMachine> Cluster<M> {
    pub fn formatted(members: usize, seed: u64) -> Self {
        let world = World {
            running: vec![None; crate::MEMBER_IDS_MAX],
            cuts: BTreeSet::new(),
            frozen: BTreeSet::new(),
            undialled: BTreeSet::new(),
            small_only: BTreeSet::new(),
            packet_bytes: 1400,
            loss: 0.0,
            delay_max: Duration::from_millis(2),
            snapshots_sent: 0,
            rng: StdRng::seed_from_u64(seed),
        };
        let plan =
            MembershipPlan { revision: 0, listed: (0..members).collect(), leaving: MemberSet::default() };
        let cluster = Self {
            members,
            plan,
            world: Arc::new(Mutex::new(world)),
            has_recovery: true,
            root: TempDir::new().unwrap(),
        };
        (0..members).for_each(|id| crate::format(&cluster.dir(id), members).unwrap());
        cluster
    }

    pub async fn ready(members: usize) -> Self {
        let cluster = Self::formatted(members, 0);
        cluster.start(0..members).await;
        cluster.settle(0..members).await;
        cluster
    }

    pub fn dir(&self, id: MemberId) -> PathBuf {
        self.root.path().join(id.to_string())
    }

    pub fn try_at(&self, id: MemberId) -> Option<Replica<M>> {
        self.world.lock().unwrap().running[id].clone()
    }

    pub fn at(&self, id: MemberId) -> Replica<M> {
        self.try_at(id).expect("the member is running")
    }

    pub async fn start(&self, members: impl IntoIterator<Item = MemberId>) {
        for id in members {
            let storage = Storage::open(&self.dir(id), self.plan.listed.len()).await.unwrap();
            let (recovery, wire) = (
                RecoveryState::boot(rand::random(), storage.trust),
                Wire(self.world.clone(), id, self.plan.listed, storage.incarnation.clone()),
            );
            let node = RaftNode::start(id, self.plan, storage, recovery, Arc::new(wire)).await.unwrap();
            if !self.has_recovery {
                node.with_recovery(fling_open);
            }
            self.world.lock().unwrap().running[id] = Some(Replica::run(node, LOG_BYTES_MIN));
        }
    }

    pub async fn stop(&self, members: impl IntoIterator<Item = MemberId>) {
        let stopped: Vec<_> =
            members.into_iter().filter_map(|id| self.world.lock().unwrap().running[id].take()).collect();
        futures::future::join_all(stopped.iter().map(Replica::shutdown)).await;
    }

    /// Waits until these members agree on a leader among them, and returns its id.
    pub async fn settle(&self, members: impl IntoIterator<Item = MemberId>) -> MemberId {
        let members: Vec<_> = members.into_iter().collect();
        let leader_of = |id| *self.at(id).leader().borrow();
        for _ in 0..6000 {
            if let Some(leader) = leader_of(members[0])
                && members.contains(&leader.member_id)
                && members.iter().all(|&id| leader_of(id) == Some(leader))
            {
                return leader.member_id;
            }
            sleep(Duration::from_millis(10)).await;
        }
        let health: Vec<_> = members.iter().map(|&id| self.at(id).health()).collect();
        panic!("no leader after a minute: {health:#?}");
    }

    /// The leader, and then the others.
    pub async fn roles<const N: usize>(&self) -> [MemberId; N] {
        let leader = self.settle(0..self.members).await;
        std::array::from_fn(|rank| (leader + rank) % self.members)
    }

    pub fn wipe(&self, id: MemberId) {
        fs::remove_dir_all(self.dir(id)).unwrap();
    }

    /// Of a member that is stopped.
    pub fn back_up(&self, id: MemberId) -> TempDir {
        let backup = TempDir::new().unwrap();
        copy(&self.dir(id), backup.path());
        backup
    }

    pub fn restore(&self, id: MemberId, backup: &TempDir) {
        self.wipe(id);
        copy(backup.path(), &self.dir(id));
    }

    pub fn deafen(&self, id: MemberId) {
        self.world.lock().unwrap().cuts.extend(self.plan.listed.iter().map(|other| (other, id)));
    }

    pub fn mute(&self, id: MemberId) {
        self.world.lock().unwrap().cuts.extend(self.plan.listed.iter().map(|other| (id, other)));
    }

    pub fn isolate(&self, id: MemberId) {
        self.deafen(id);
        self.mute(id);
    }

    pub fn heal(&self) {
        let mut world = self.world.lock().unwrap();
        world.cuts.clear();
        world.frozen.clear();
    }
}

impl<M: StateMachine> Drop for Cluster<M> {
    fn drop(&mut self) {
        // The members hold the world that holds them.
        if let Ok(mut world) = self.world.lock() {
            world.running.fill(None);
        }
    }
}

fn fling_open(recovery: &mut RecoveryState) {
    let start = LogPosition { term: 0, index: 0 };
    recovery.admit(recovery.token().unwrap(), start);
    recovery.on_applied(start);
}

fn copy(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for file in fs::read_dir(from).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), to.join(file.file_name())).unwrap();
    }
}

/// The network, the member that uses it, the members that this one lists, and its incarnation.
#[derive(Clone)]
struct Wire<M: StateMachine>(Arc<Mutex<World<M>>>, MemberId, MemberSet, assay_https::OwnIncarnation);

impl<M: StateMachine> Wire<M> {
    /// `None` if the message is lost.
    async fn carry<T: Serialize + for<'a> Deserialize<'a>>(
        &self,
        from: MemberId,
        to: MemberId,
        message: T,
    ) -> Option<T> {
        let delay = {
            let world = &mut *self.0.lock().unwrap();
            let is_too_large =
                world.small_only.contains(&from) && encode(&message).len() > world.packet_bytes;
            let lost = is_too_large || world.cuts.contains(&(from, to)) || world.rng.random_bool(world.loss);
            (!lost).then(|| world.delay_max.mul_f64(world.rng.random()))?
        };
        sleep(delay).await;
        while self.0.lock().unwrap().frozen.iter().any(|id| [from, to].contains(id)) {
            sleep(Duration::from_millis(20)).await;
        }
        Some(postcard::from_bytes(&encode(&message)).unwrap())
    }

    async fn round_trip(self, to: MemberId, request: Request) -> Option<Reply> {
        let request = self.carry(self.1, to, request).await?;
        let node = self.0.lock().unwrap().running[to].as_ref()?.node.clone();
        // As with the real transport, members talk only if each has the other's key.
        let is_known = self.2.contains(to) && node.plan.listed.contains(self.1);
        (is_known && !self.0.lock().unwrap().undialled.contains(&to)).then_some(())?;
        let reply = node.serve_member(self.1, self.3.get().cloned(), request).await;
        self.0.lock().unwrap().snapshots_sent += usize::from(matches!(reply, Reply::Installed(_)));
        self.carry(to, self.1, reply).await
    }
}

impl<M: StateMachine> Transport for Wire<M> {
    fn call(
        &self,
        to: MemberId,
        request: Request,
        limit: Duration,
    ) -> BoxFuture<'_, Result<Reply, CallFailure>> {
        // A task of its own, since a request may arrive after its sender has given up or died.
        let trip = tokio::spawn(self.clone().round_trip(to, request));
        let reply = async {
            match trip.await {
                Ok(Some(reply)) => reply,
                _ => std::future::pending().await,
            }
        };
        Box::pin(async move { timeout(limit, reply).await.map_err(|_| CallFailure::NoReply) })
    }
}
