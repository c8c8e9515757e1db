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
    Machine, Replica,
    gate::{Gate, Position, Seat, Seats},
    node::Node,
    storage::Storage,
    transport::{Failure, Transport},
    types::encode,
    voters::Plan,
    wire::{Reply, Request},
};

/// Small, so that snapshots are taken and sent all the time.
const LOG_BYTES_MIN: u64 = 4096;

/// Remembers every value in order. A value's outcome is its place.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Diary(pub imbl::Vector<u64>);

impl Machine for Diary {
    type Command = u64;
    type Outcome = usize;
    type Change = u64;

    fn apply(&mut self, value: u64, changes: &mut Vec<u64>) -> usize {
        changes.push(value);
        self.0.push_back(value);
        self.0.len() - 1
    }
}

pub fn values(diary: &Diary) -> Vec<u64> {
    diary.0.iter().copied().collect()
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

pub struct World<M: Machine> {
    running: Vec<Option<Replica<M>>>,
    /// Messages from the first seat to the second are lost.
    pub cuts: BTreeSet<(Seat, Seat)>,
    /// Messages to and from these are held, and arrive however late.
    pub frozen: BTreeSet<Seat>,
    pub loss: f64,
    pub delay_max: Duration,
    pub snapshots_sent: usize,
    rng: StdRng,
}

pub struct Cluster<M: Machine = Diary> {
    /// How many founded it.
    pub members: usize,
    /// The configuration of whoever is started next.
    pub plan: Plan,
    pub world: Arc<Mutex<World<M>>>,
    /// Off, every member boots open: Raft as it comes.
    pub gated: bool,
    root: TempDir,
}

impl<M: Machine> Cluster<M> {
    pub fn formatted(members: usize, seed: u64) -> Self {
        let world = World {
            running: vec![None; crate::SEATS_MAX],
            cuts: BTreeSet::new(),
            frozen: BTreeSet::new(),
            loss: 0.0,
            delay_max: Duration::from_millis(2),
            snapshots_sent: 0,
            rng: StdRng::seed_from_u64(seed),
        };
        let plan = Plan { listed: (0..members).collect(), leaving: Seats::default() };
        let cluster = Self {
            members,
            plan,
            world: Arc::new(Mutex::new(world)),
            gated: true,
            root: TempDir::new().unwrap(),
        };
        (0..members).for_each(|seat| crate::format(&cluster.dir(seat), members).unwrap());
        cluster
    }

    pub async fn ready(members: usize) -> Self {
        let cluster = Self::formatted(members, 0);
        cluster.start(0..members).await;
        cluster.settle(0..members).await;
        cluster
    }

    pub fn dir(&self, seat: Seat) -> PathBuf {
        self.root.path().join(seat.to_string())
    }

    pub fn try_at(&self, seat: Seat) -> Option<Replica<M>> {
        self.world.lock().unwrap().running[seat].clone()
    }

    pub fn at(&self, seat: Seat) -> Replica<M> {
        self.try_at(seat).expect("the member is running")
    }

    pub async fn start(&self, seats: impl IntoIterator<Item = Seat>) {
        for seat in seats {
            let storage = Storage::open(&self.dir(seat), self.plan.listed.len()).await.unwrap();
            let (gate, wire) = (Gate::boot(rand::random(), storage.trust), Wire(self.world.clone(), seat));
            let node = Node::start(seat, self.plan, storage, gate, Arc::new(wire)).await.unwrap();
            if !self.gated {
                node.with_gate(fling_open);
            }
            self.world.lock().unwrap().running[seat] = Some(Replica::run(node, LOG_BYTES_MIN));
        }
    }

    pub async fn stop(&self, seats: impl IntoIterator<Item = Seat>) {
        let stopped: Vec<_> =
            seats.into_iter().filter_map(|seat| self.world.lock().unwrap().running[seat].take()).collect();
        futures::future::join_all(stopped.iter().map(Replica::shutdown)).await;
    }

    /// Waits until these members agree on a leader among them, and returns its seat.
    pub async fn settle(&self, seats: impl IntoIterator<Item = Seat>) -> Seat {
        let seats: Vec<_> = seats.into_iter().collect();
        let leader_of = |seat| *self.at(seat).leader().borrow();
        for _ in 0..6000 {
            if let Some(leader) = leader_of(seats[0])
                && seats.contains(&leader.seat)
                && seats.iter().all(|&seat| leader_of(seat) == Some(leader))
            {
                return leader.seat;
            }
            sleep(Duration::from_millis(10)).await;
        }
        let health: Vec<_> = seats.iter().map(|&seat| self.at(seat).health()).collect();
        panic!("no leader after a minute: {health:#?}");
    }

    /// The leader, and then the others.
    pub async fn roles<const N: usize>(&self) -> [Seat; N] {
        let leader = self.settle(0..self.members).await;
        std::array::from_fn(|rank| (leader + rank) % self.members)
    }

    pub fn wipe(&self, seat: Seat) {
        fs::remove_dir_all(self.dir(seat)).unwrap();
    }

    /// Of a member that is stopped.
    pub fn back_up(&self, seat: Seat) -> TempDir {
        let backup = TempDir::new().unwrap();
        copy(&self.dir(seat), backup.path());
        backup
    }

    pub fn restore(&self, seat: Seat, backup: &TempDir) {
        self.wipe(seat);
        copy(backup.path(), &self.dir(seat));
    }

    pub fn deafen(&self, seat: Seat) {
        self.world.lock().unwrap().cuts.extend(self.plan.listed.iter().map(|other| (other, seat)));
    }

    pub fn mute(&self, seat: Seat) {
        self.world.lock().unwrap().cuts.extend(self.plan.listed.iter().map(|other| (seat, other)));
    }

    pub fn isolate(&self, seat: Seat) {
        self.deafen(seat);
        self.mute(seat);
    }

    pub fn heal(&self) {
        let mut world = self.world.lock().unwrap();
        world.cuts.clear();
        world.frozen.clear();
    }
}

impl<M: Machine> Drop for Cluster<M> {
    fn drop(&mut self) {
        // The members hold the world that holds them.
        if let Ok(mut world) = self.world.lock() {
            world.running.fill(None);
        }
    }
}

fn fling_open(gate: &mut Gate) {
    let start = Position { term: 0, index: 0 };
    gate.admit(gate.ticket().unwrap(), start);
    gate.on_applied(start);
}

fn copy(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for file in fs::read_dir(from).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), to.join(file.file_name())).unwrap();
    }
}

#[derive(Clone)]
struct Wire<M: Machine>(Arc<Mutex<World<M>>>, Seat);

impl<M: Machine> Wire<M> {
    /// `None` if the message is lost.
    async fn carry<T: Serialize + for<'a> Deserialize<'a>>(
        &self,
        from: Seat,
        to: Seat,
        message: T,
    ) -> Option<T> {
        let delay = {
            let world = &mut *self.0.lock().unwrap();
            let lost = world.cuts.contains(&(from, to)) || world.rng.random_bool(world.loss);
            (!lost).then(|| world.delay_max.mul_f64(world.rng.random()))?
        };
        sleep(delay).await;
        while self.0.lock().unwrap().frozen.iter().any(|seat| [from, to].contains(seat)) {
            sleep(Duration::from_millis(20)).await;
        }
        Some(postcard::from_bytes(&encode(&message)).unwrap())
    }

    async fn round_trip(self, to: Seat, request: Request) -> Option<Reply> {
        let request = self.carry(self.1, to, request).await?;
        let node = self.0.lock().unwrap().running[to].as_ref()?.node.clone();
        let reply = node.serve(request).await;
        self.0.lock().unwrap().snapshots_sent += usize::from(matches!(reply, Reply::Installed(_)));
        self.carry(to, self.1, reply).await
    }
}

impl<M: Machine> Transport for Wire<M> {
    fn call(&self, to: Seat, request: Request, limit: Duration) -> BoxFuture<'_, Result<Reply, Failure>> {
        // A task of its own, since a request may arrive after its sender has given up or died.
        let trip = tokio::spawn(self.clone().round_trip(to, request));
        let reply = async {
            match trip.await {
                Ok(Some(reply)) => reply,
                _ => std::future::pending().await,
            }
        };
        Box::pin(async move { timeout(limit, reply).await.map_err(|_| Failure::NoReply) })
    }
}
