//! The public handle to one member: starting it, proposing commands, and reading the state.

use std::{path::PathBuf, sync::Arc};

use assay_commitment::SecretKey;
use assay_protocol::Peer;
use axum::Router;
use tokio::{
    sync::{mpsc, oneshot, watch},
    time::{Instant, timeout, timeout_at},
};
use tokio_util::{
    sync::{CancellationToken, DropGuard},
    task::TaskTracker,
};

use crate::{
    Feed, ForceError, Leader, MEMBER_IDS_MAX, MemberHealth, ProposeError, StartError, StateMachine,
    Unavailable,
    https::Https,
    maintenance::LOG_BYTES_MIN,
    member_set::MembershipPlan,
    node::RaftNode,
    params::REQUEST_TIMEOUT,
    recovery::{MemberId, MemberSet, RecoveryState, epoch},
    requests::{QUEUED_MAX, QueuedProposal, QueuedRead},
    storage::Storage,
    transport::Transport,
    types::{EncodedBatch, encode},
    wire::ENTRY_BYTES_MAX,
};

/// What a member needs to start.
#[derive(Clone, Debug)]
pub struct Config {
    /// This member's own folder. If it is missing or empty, the member catches up from the others.
    pub dir: PathBuf,
    /// Everybody, this member included.
    pub members: Vec<RaftMember>,
    /// It must rise whenever `members` changes.
    pub revision: u64,
}

/// One entry in the list of members.
#[derive(Clone, Debug)]
pub struct RaftMember {
    /// Its id, which is the same in every member's list. The initial members have the ids from 0 up.
    pub member_id: MemberId,
    /// Its key, and where the other members reach it.
    pub peer: Peer,
    /// Whether it is being removed, and so is to give up its vote.
    pub is_leaving: bool,
}

impl RaftMember {
    /// The members of a cluster that has not changed since it was [formatted](crate::format).
    pub fn founders(peers: impl IntoIterator<Item = Peer>) -> Vec<Self> {
        peers
            .into_iter()
            .enumerate()
            .map(|(member_id, peer)| Self { member_id, peer, is_leaving: false })
            .collect()
    }
}

fn plan_of(members: &[RaftMember], revision: u64) -> Result<MembershipPlan, StartError> {
    for (at, member) in members.iter().enumerate() {
        if members[..at].iter().any(|other| other.peer.id == member.peer.id) {
            return Err(StartError::Duplicate(member.peer.id));
        }
        if member.member_id >= MEMBER_IDS_MAX
            || members[..at].iter().any(|other| other.member_id == member.member_id)
        {
            return Err(StartError::BadMemberId(member.member_id));
        }
    }
    Ok(MembershipPlan {
        revision,
        listed: members.iter().map(|member| member.member_id).collect(),
        leaving: members.iter().filter(|member| member.is_leaving).map(|member| member.member_id).collect(),
    })
}

/// One member of a cluster. Clones share it, and it stops when the last is dropped.
#[derive(Clone)]
pub struct Replica<M: StateMachine> {
    pub(crate) node: Arc<RaftNode<M>>,
    proposals: mpsc::Sender<QueuedProposal>,
    reads: mpsc::Sender<QueuedRead>,
    tasks: TaskTracker,
    stop: CancellationToken,
    _stop_on_drop: Arc<DropGuard>,
}

impl<M: StateMachine> Replica<M> {
    /// Loads the disk. The member then rejoins by itself: see [`Self::health`]. The caller must serve the returned routes
    /// to nodes, under `key`, at this member's address.
    pub async fn start(config: Config, key: &SecretKey) -> Result<(Self, Router), StartError> {
        let Config { dir, revision, members } = config;
        let plan = plan_of(&members, revision)?;
        let own = members.iter().find(|member| member.peer.id == key.id());
        let member_id = own.ok_or(StartError::NotAMember(key.id()))?.member_id;
        let storage = Storage::open(&dir, members.len()).await?;
        let ballast = storage.ballast.clone();
        let recovery = RecoveryState::boot(rand::random(), storage.trust);
        let https = Arc::new(Https::new(key, member_id, members, storage.incarnation.clone()));
        let node =
            RaftNode::start(member_id, plan, storage, recovery, https.clone() as Arc<dyn Transport>).await;
        let node = node.map_err(|source| StartError::Storage { dir: dir.clone(), source })?;
        let replica = Self::run(node, LOG_BYTES_MIN);
        replica.spawn(ballast.keep(dir));
        let routes = https.routes(replica.node.clone(), replica.tasks.clone(), replica.stop.clone());
        Ok((replica, routes))
    }

    pub(crate) fn run(node: RaftNode<M>, log_bytes_min: u64) -> Self {
        let (proposals, queued_proposals) = mpsc::channel(QUEUED_MAX);
        let (reads, queued_reads) = mpsc::channel(QUEUED_MAX);
        let (node, tasks, stop) = (Arc::new(node), TaskTracker::new(), CancellationToken::new());
        let _stop_on_drop = Arc::new(stop.clone().drop_guard());
        let replica = Self { node: node.clone(), proposals, reads, tasks, stop: stop.clone(), _stop_on_drop };
        replica.spawn(node.clone().forward_proposals(queued_proposals));
        replica.spawn(node.clone().forward_reads(queued_reads));
        replica.tasks.spawn(async move {
            tokio::select! {
                () = node.watch_raft() => {}
                () = node.rejoin() => {}
                () = node.probe_members() => {}
                () = node.manage_voters() => {}
                () = node.compact(log_bytes_min) => {}
                () = stop.cancelled() => {}
            }
            node.stop("it was shut down".into());
            stop.cancel();
            let _ = node.raft.shutdown().await;
            node.snapshots.close().await;
            node.log.close().await;
        });
        replica
    }

    fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.tasks.spawn(self.stop.clone().run_until_cancelled_owned(task));
    }

    /// Returns once the command is on a majority of disks and applied on the leader, or fails within 7.5 s.
    pub async fn propose(&self, command: M::Command) -> Result<M::Outcome, ProposeError> {
        self.propose_many(vec![command]).await?.pop().ok_or(ProposeError::Unknown)
    }

    /// Like [`propose`](Self::propose). The commands are applied in order, with no other between them, and all or
    /// none. Calls that overlap in time are applied in any order.
    pub async fn propose_many(&self, commands: Vec<M::Command>) -> Result<Vec<M::Outcome>, ProposeError> {
        if commands.is_empty() {
            return Ok(Vec::new());
        }
        let commands = EncodedBatch(commands.into_iter().map(|it| encode(&it)).collect());
        if commands.bytes() > ENTRY_BYTES_MAX {
            return Err(ProposeError::TooLarge);
        }
        let (deadline, (outcomes, answer)) = (Instant::now() + REQUEST_TIMEOUT, oneshot::channel());
        let queued =
            timeout_at(deadline, self.proposals.send(QueuedProposal { commands, deadline, outcomes })).await;
        if !matches!(queued, Ok(Ok(()))) {
            return Err(self.node.unavailable().into());
        }
        let answer = timeout_at(deadline + REQUEST_TIMEOUT / 2, answer).await;
        let outcomes = answer.ok().and_then(Result::ok).ok_or(ProposeError::Unknown)??;
        outcomes
            .0
            .iter()
            .map(|outcome| postcard::from_bytes(outcome).map_err(|_| ProposeError::Unknown))
            .collect()
    }

    /// Looks at a machine that has every command acknowledged so far, by any member, or fails within 5 s.
    pub async fn read<R>(&self, look: impl FnOnce(&M) -> R) -> Result<R, Unavailable> {
        let caught_up = timeout(REQUEST_TIMEOUT, async {
            let (read, position) = oneshot::channel();
            self.reads.send(read).await.ok()?;
            let position = position.await.ok()?;
            let mut applied = self.node.published.applied();
            if *applied.borrow() < Some(position) && self.node.log.is_hung() {
                return None;
            }
            applied.wait_for(|applied| *applied >= Some(position)).await.ok().map(drop)
        });
        match caught_up.await {
            Ok(Some(())) => Ok(self.peek(look)),
            _ => Err(self.node.unavailable()),
        }
    }

    /// Looks at this member's machine, at once. It holds only committed commands, but may be any amount behind,
    /// and after a restart further behind than before. However long `look` takes, it holds nobody up.
    pub fn peek<R>(&self, look: impl FnOnce(&M) -> R) -> R {
        look(&self.node.published.machine())
    }

    /// Waits until [`peek`](Self::peek) would find `holds` true.
    pub async fn until(&self, holds: impl Fn(&M) -> bool) {
        let mut applied = self.node.published.applied();
        while !self.peek(&holds) && applied.changed().await.is_ok() {}
    }

    /// Who leads, as far as this member knows. A leader is announced once this member has applied everything
    /// of earlier terms, and withdrawn after two seconds without a majority. Until then two may both believe it.
    pub fn leader(&self) -> watch::Receiver<Option<Leader>> {
        self.node.leader.subscribe()
    }

    /// The first term after the latest [cold start](crate::recovery::is_cold_start) or new [`epoch`] that this member has applied,
    /// or 0 if there is none. The log may have gone back in time there.
    pub fn cold_start(&self) -> u64 {
        self.node.with_applied(|history| history.cold_start())
    }

    /// The terms before `term` whose work it goes on with: those in this member's log since that last went back in time.
    pub fn terms_before(&self, term: u64) -> Vec<u64> {
        let is_continued = |&earlier: &u64| earlier < term && epoch(earlier) == epoch(term);
        self.node.with_applied(|history| history.terms().filter(is_continued).collect())
    }

    /// The machine now, and a feed of every change from now on. Any earlier feed fails with [`Lagged`](crate::Lagged).
    pub fn subscribe(&self) -> (Arc<M>, Feed<M>) {
        self.node.published.subscribe()
    }

    /// Whether this member can serve, and if not, why not.
    pub fn health(&self) -> MemberHealth {
        self.node.health()
    }

    /// This member's incarnation.
    pub fn incarnation(&self) -> &assay_https::OwnIncarnation {
        &self.node.incarnations.own
    }

    /// The members that vote, or may yet, as far as this member's log says.
    pub fn voters(&self) -> MemberSet {
        self.node.possible_voters()
    }

    /// The operator's override for members that are [waiting](MemberHealth::Waiting): lets those that answer now go on
    /// from the newest log among them. If one of their disks is old, acknowledged commands may be lost for good. If too
    /// many are known to be lost, `written_off` must name those.
    ///
    /// It returns once their election has begun, or fails within 15 s. The force never outlives the call.
    pub async fn force_recovery(&self, written_off: &[MemberId]) -> Result<(), ForceError> {
        self.node.force_recovery(written_off.iter().copied().collect()).await
    }

    /// Copies this member's files into the empty folder `to`, as a crash would leave them. They hold every command that it
    /// has applied. They are not synced. Its log takes no writes meanwhile.
    pub async fn copy_files(&self, to: PathBuf) -> std::io::Result<()> {
        let dir = self.node.snapshots.dir().to_owned();
        self.node.log.at_rest(move || crate::storage::copy(&dir, &to)).await
    }

    /// Waits until this member stops for good, as it does when its disk fails, and says why.
    pub async fn stopped(&self) -> String {
        let mut stopped = self.node.stopped.subscribe();
        stopped.wait_for(Option::is_some).await.ok().and_then(|why| why.clone()).unwrap_or_default()
    }

    /// Stops this member, and lets go of its folder.
    pub async fn shutdown(&self) {
        self.stop.cancel();
        self.tasks.close();
        self.tasks.wait().await;
    }
}
