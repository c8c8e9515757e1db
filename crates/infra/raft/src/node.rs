//! One running member: its Raft instance, its recovery state, and what its tasks share.

use std::{
    path::PathBuf,
    sync::{Arc, Mutex},
    time::Duration,
};

use openraft::{
    Instant as _, Raft, RaftMetrics, ServerState, SnapshotPolicy, async_runtime::WatchReceiver,
    raft::VoteRequest,
};
use tokio::{sync::watch, time::Instant};

use crate::{
    Leader, MemberHealth, StateMachine, Unavailable,
    feed::Published,
    incarnation::Incarnations,
    incoming::Incoming,
    link::RaftLinks,
    member_set::MembershipPlan,
    params::{ADMISSION_EXPECTED, ELECTION_TIMEOUT_MIN, HEARTBEAT},
    probes::Probes,
    recovery::{self, MemberId, MemberReport, MemberSet, RecoveryState, Voters},
    storage::{Applier, Log, Snapshots, Storage},
    transport::{CallFailure, Transport},
    types::{LogId, Types, Vote},
    wire::{Reply, Request},
};

/// An id that no member has.
pub const NOBODY: u64 = u64::MAX;

/// The state of one member, shared by all of its tasks.
pub struct RaftNode<M: StateMachine> {
    pub member_id: MemberId,
    pub plan: MembershipPlan,
    pub dir: PathBuf,
    booted: Instant,
    pub raft: Raft<Types, Applier<M>>,
    pub recovery: watch::Sender<RecoveryState>,
    pub leader: watch::Sender<Option<Leader>>,
    /// Why this member has stopped, once it has.
    pub stopped: watch::Sender<Option<String>>,
    /// The answers that we got when we last looked for a recovery quorum.
    pub reports: Mutex<Vec<MemberReport>>,
    pub published: Arc<Published<M>>,
    pub log: Log,
    pub snapshots: Arc<Snapshots>,
    pub incoming: Incoming,
    pub incarnations: Incarnations,
    pub probes: Arc<Probes>,
    transport: Arc<dyn Transport>,
}

fn raft_config() -> openraft::Config {
    openraft::Config {
        // A follower campaigns after the leader's lease, which is the maximum, plus a timeout: 1.2 to 1.6 s. So a
        // busy machine must miss twelve heartbeats in a row, and a majority must agree that it has.
        heartbeat_interval: HEARTBEAT.as_millis() as u64,
        // Entries that are acknowledged do the work of a heartbeat.
        heartbeat_min_interval: Some(80),
        election_timeout_min: ELECTION_TIMEOUT_MIN.as_millis() as u64,
        election_timeout_max: 2 * ELECTION_TIMEOUT_MIN.as_millis() as u64,
        enable_pre_vote: Some(true),
        backoff: Some("50ms".into()),
        // The recovery protocol decides when to campaign, and makes a log that has shrunk safe.
        enable_elect: false,
        enable_leader_restore: Some(false),
        allow_log_reversion: Some(true),
        // Entries differ too much in size to count them, so `maintenance` compacts by bytes.
        snapshot_policy: SnapshotPolicy::Never,
        max_in_snapshot_log_to_keep: u64::MAX,
        max_payload_entries: 4096,
        // A follower that is still loading a snapshot must go on answering heartbeats.
        enable_unbounded_state_machine_buffer: Some(true),
        ..Default::default()
    }
}

impl<M: StateMachine> RaftNode<M> {
    pub async fn start(
        member_id: MemberId,
        plan: MembershipPlan,
        storage: Storage<M>,
        recovery: RecoveryState,
        transport: Arc<dyn Transport>,
    ) -> std::io::Result<Self> {
        let Storage { dir, log, applier, snapshots, published, incarnation, .. } = storage;
        let recovery = watch::Sender::new(recovery);
        let probes = Arc::<Probes>::default();
        let links = RaftLinks {
            transport: transport.clone(),
            recovery: recovery.subscribe(),
            applied: published.history(),
            probes: probes.clone(),
        };
        let config = Arc::new(raft_config().validate().expect("the settings are constants"));
        let raft = Raft::new(member_id as u64, config, links, log.clone(), applier).await;
        Ok(Self {
            member_id,
            plan,
            dir,
            booted: Instant::now(),
            raft: raft.map_err(std::io::Error::other)?,
            recovery,
            leader: watch::Sender::new(None),
            stopped: watch::Sender::new(None),
            reports: Mutex::default(),
            published,
            log,
            snapshots,
            incoming: Incoming::default(),
            incarnations: Incarnations::new(incarnation),
            probes,
            transport,
        })
    }

    /// Asks any member, this one included.
    pub async fn call(
        &self,
        to: MemberId,
        request: Request,
        timeout: Duration,
    ) -> Result<Reply, CallFailure> {
        if to == self.member_id {
            tokio::time::timeout(timeout, self.serve(request)).await.map_err(|_| CallFailure::NoReply)
        } else {
            self.transport.call(to, request, timeout).await.inspect(|_| self.probes.note_answer(to))
        }
    }

    pub fn with_recovery<R>(&self, change: impl FnOnce(&mut RecoveryState) -> R) -> R {
        let mut result = None;
        self.recovery.send_if_modified(|recovery| {
            let before = recovery.clone();
            result = Some(change(recovery));
            if recovery.is_active() {
                self.incarnations.own.found();
            }
            // Only on a change: this wakes Raft, which wakes `maintenance`, which comes back here.
            if recovery.is_active() != before.is_active() {
                self.allow_campaigns_if_due(recovery);
            }
            *recovery != before
        });
        result.expect("the closure has run")
    }

    pub fn metrics<R>(&self, look: impl FnOnce(&RaftMetrics<Types>) -> R) -> R {
        look(&self.raft.metrics().borrow_watched())
    }

    /// Whether a quorum may rely on us, as far as our log says.
    pub fn is_voter(&self) -> bool {
        let voters = self.metrics(|metrics| Voters::of(metrics.membership_config.membership()));
        (voters.old & voters.new).contains(self.member_id)
    }

    /// How long since we heard from a leader or, if we are one, from a majority. `None` if we have not.
    pub fn silence(&self) -> Option<Duration> {
        let is_alone = self.possible_voters() == MemberSet::only(self.member_id);
        self.metrics(|metrics| match metrics.state {
            ServerState::Leader if is_alone => Some(Duration::ZERO),
            ServerState::Leader => metrics.last_quorum_acked.map(|at| at.into_inner().elapsed()),
            _ => metrics.last_leader_contact.map(|at| at.into_inner().elapsed()),
        })
    }

    /// Moves to `term` by voting for nobody, unless our vote is no longer `current`. This is how a leader
    /// resigns, and how a recovery quorum's candidate skips terms: openraft has no call for either.
    pub async fn abstain(&self, current: Vote, term: u64) {
        let request = VoteRequest {
            vote: Vote::new(term, NOBODY),
            last_log_id: Some(LogId::new_term_index(u64::MAX, 0)),
            leadership_transfer_from: Some(current),
        };
        // If Raft has stopped, `maintenance` reports it.
        let _ = self.raft.vote(request).await;
    }

    pub fn stop(&self, why: String) {
        self.stopped.send_modify(|stopped| _ = stopped.get_or_insert(why));
        self.leader.send_replace(None);
    }

    /// Why a request that found no leader has failed.
    pub fn unavailable(&self) -> Unavailable {
        match self.health() {
            MemberHealth::Stopped(_) | MemberHealth::Forked => Unavailable::Stopped,
            MemberHealth::DiskHung => Unavailable::DiskHung,
            MemberHealth::Rejoining | MemberHealth::AwaitingSettings(_) | MemberHealth::CatchingUp { .. } => {
                Unavailable::CatchingUp
            }
            _ => Unavailable::NoMajority,
        }
    }

    pub fn health(&self) -> MemberHealth {
        if let Some(why) = self.stopped.borrow().clone() {
            return MemberHealth::Stopped(why);
        }
        if self.recovery.borrow().is_forked() {
            return MemberHealth::Forked;
        }
        if self.log.is_hung() {
            return MemberHealth::DiskHung;
        }
        let voters = self.possible_voters();
        if self.plan.leaving.contains(self.member_id)
            && !voters.is_empty()
            && !voters.contains(self.member_id)
        {
            return MemberHealth::Retired;
        }
        let recovery = self.recovery.borrow().clone();
        if let Some(leader) = self.leader.borrow().filter(|_| recovery.is_active()) {
            let is_unreached = self.probes.is_leader_unreached();
            return if is_unreached {
                MemberHealth::LeaderUnreached(leader)
            } else {
                MemberHealth::Ready(leader)
            };
        }
        if let Some(conflict) = self.incarnations.conflict() {
            return conflict;
        }
        let reports = self.reports.lock().unwrap();
        if recovery.is_active() {
            // A majority that is up and still has no leader is waiting for somebody.
            let is_stuck =
                reports.len() >= recovery::majority(self.plan.listed.len()) && !recovery::is_enough(&reports);
            if is_stuck {
                return self.shortfall(&reports);
            }
            return if self.is_voter() { MemberHealth::NoLeader } else { MemberHealth::Rejoining };
        }
        match recovery.barrier() {
            _ if !reports.is_empty() && !recovery::is_enough(&reports) => self.shortfall(&reports),
            Some(barrier) => {
                let applied = self.published.applied().borrow().map_or(0, |applied| applied.index);
                MemberHealth::CatchingUp { applied, needed: barrier.index.max(applied + 1) }
            }
            None => self.unadmitted(&reports),
        }
    }

    /// A leader with old settings may not know us, nor we it. Waiting mends that only if it was soon to let us in.
    fn unadmitted(&self, reports: &[MemberReport]) -> MemberHealth {
        let behind = reports.iter().filter(|report| report.revision < self.plan.revision);
        let behind: Vec<_> = behind.map(|report| report.member_id).collect();
        if behind.is_empty() || self.booted.elapsed() < ADMISSION_EXPECTED {
            return MemberHealth::Rejoining;
        }
        MemberHealth::AwaitingSettings(behind)
    }

    fn shortfall(&self, reports: &[MemberReport]) -> MemberHealth {
        if recovery::are_blank(reports) && self.is_formatted(reports) && !recovery::is_new(reports) {
            return MemberHealth::Founding { absent: recovery::absent(reports) };
        }
        if recovery::is_mostly_wiped(reports) {
            return MemberHealth::Unformatted;
        }
        if let Some((newest, others)) = recovery::disagreement(reports) {
            return MemberHealth::Disagreeing { newest, others: others.iter().collect() };
        }
        let newer = recovery::newer_than_restore(reports);
        if !newer.is_empty() {
            return MemberHealth::PartlyRestored { newer: newer.iter().collect() };
        }
        let absent = recovery::absent(reports);
        if absent.is_empty() {
            return MemberHealth::WithoutVoters;
        }
        let can_force = recovery::can_elect(reports) && recovery::has_whole_quorum(reports);
        MemberHealth::Waiting { absent, lost: recovery::lost_disks(reports).iter().collect(), can_force }
    }
}
