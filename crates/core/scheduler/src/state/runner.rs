//! One worker or notary that is here: what it runs, what it holds, and what has been measured of it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use assay_commitment::NodeId;
use assay_dataflow::{Capacity, JobId, Pipeline, TaskId};
use assay_ledger::{AccountId, Job};
use assay_protocol::{AttemptId, AttemptKind, Build, Inventory, Peer};

use super::attempt::AttemptCost;
use crate::params::{
    ATTEMPTS_PER_CORE, CALL_ROUNDS, CLAIMED_OVER_KNOWN_MAX, CORES_MAX, NOTARY_ATTEMPTS_MIN,
    NOTARY_ATTEMPTS_PER_CORE, NOTARY_LINK_ASSUMED,
};
use crate::throughput::UplinkEstimate;

/// Kinds of work that do not compete for a slot. If they did, tasks waiting for the far side of a shuffle could
/// fill the fleet and leave no room for their own producers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum SlotPool {
    /// Workers' tasks that read a few sources, all of which exist before the task starts.
    Narrow,
    /// Workers' tasks that read across a shuffle.
    Wide,
    /// All that notaries do.
    Notary,
}

pub(crate) const POOLS: [SlotPool; 3] = [SlotPool::Narrow, SlotPool::Wide, SlotPool::Notary];

impl SlotPool {
    pub fn of(job: &Job, task: TaskId, kind: AttemptKind) -> Self {
        match kind {
            AttemptKind::Produce | AttemptKind::Audit | AttemptKind::Restore
                if job.pipeline.shuffled_from(task.stage).is_some() =>
            {
                Self::Wide
            }
            AttemptKind::Produce | AttemptKind::Audit | AttemptKind::Restore | AttemptKind::Copy => {
                Self::Narrow
            }
            _ => Self::Notary,
        }
    }
}

/// Who is held responsible for a runner's failures. For a worker that is its account, or the account's next key would
/// get the retry.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Principal {
    Account(AccountId),
    Notary(NodeId),
}

/// The leader's rounds of asking workers to call a notary, since that said that none does.
#[derive(Clone, Copy, Default)]
pub(crate) struct CallRounds {
    pub begun: u32,
    pub next_at: Duration,
}

/// A worker or notary that has a session, or is between coordinators.
pub(crate) struct RunnerState {
    pub peer: Peer,
    /// Its release, and the programs that it can run.
    pub build: Arc<Build>,
    /// `None` for a notary.
    pub account: Option<AccountId>,
    /// By its own word. Zero while it is paused.
    pub cores: u32,
    /// How many of them are believed (`policy::sybils`).
    pub cores_max: u32,
    pub disk_bytes: u64,
    /// The heaviest tasks that it takes.
    pub offer: Capacity,
    /// For a notary whose operator has said so, what its link carries, in bytes a second.
    pub link_limit: Option<u64>,
    /// It has asked to leave, and is handing over its outputs.
    pub leaving: bool,
    /// Since when it has been silent, or between coordinators. It gets no new work meanwhile (`step::presence`).
    pub suspect_since: Option<Duration>,
    /// Its account has lately caused a delay, and gets work only if others have no room.
    pub is_on_probation: bool,
    /// One of its attempts has run late, and it has finished none since.
    pub is_stalling: bool,
    /// How many of its audits have run late since it last finished an attempt.
    pub audits_missed: u8,
    /// It gets no work, because its account has as many other workers at work as it may (`policy::sybils`).
    pub is_over_limit: bool,
    /// Counts the runners that came before it.
    pub arrival: u64,
    pub uplink: UplinkEstimate,
    pub attempts: BTreeSet<AttemptId>,
    /// For a notary that no worker has called, although it has summoned some.
    pub call_rounds: Option<CallRounds>,
    /// Those of its outputs that the pages of its latest inventory have yet to name.
    pub unlisted: BTreeSet<(JobId, TaskId)>,
    /// It has been told to delete outputs since its last inventory. The next may have set out before it heard that.
    pub has_deleted: bool,
    /// The size of each output that it holds, and their sum.
    holdings: BTreeMap<(JobId, TaskId), u64>,
    held_bytes: u64,
    /// What each job takes of its disk, with its outputs and its attempts.
    disk_use: BTreeMap<JobId, DiskUse>,
    /// The first of the running jobs that have had later ones evicted from its disk (`policy::eviction`).
    pub cleared_for: Option<JobId>,
    /// When a write last had room made on its disk.
    pub cleared_at: Duration,
    /// The next tick will review it.
    pub(super) is_stirred: bool,
    /// The sum of its attempts' costs.
    pub(super) reserved: AttemptCost,
    pub(super) load: [u32; POOLS.len()],
    /// How many of its account's workers were here when it came. Identities are free, so among equally idle
    /// workers every account's first goes before any account's second.
    pub(super) rank_in_account: usize,
    /// When it last got work from each pool, counted in assignments. Equals take turns.
    pub(super) turn: [u64; POOLS.len()],
}

/// One job's outputs and attempts on one runner.
#[derive(Default)]
struct DiskUse {
    /// A user's kernel may be filling the disk although it is expected to write nothing, so they are counted too.
    items: u32,
    bytes: u64,
}

impl RunnerState {
    pub(super) fn new(peer: Peer, build: Arc<Build>, account: Option<AccountId>) -> Self {
        Self {
            peer,
            build,
            account,
            cores: 0,
            cores_max: if account.is_some() { CLAIMED_OVER_KNOWN_MAX } else { CORES_MAX },
            disk_bytes: 0,
            offer: Capacity::default(),
            link_limit: None,
            leaving: false,
            suspect_since: None,
            is_on_probation: false,
            is_stalling: false,
            audits_missed: 0,
            is_over_limit: false,
            arrival: 0,
            uplink: UplinkEstimate::default(),
            attempts: BTreeSet::new(),
            call_rounds: None,
            unlisted: BTreeSet::new(),
            has_deleted: false,
            holdings: BTreeMap::new(),
            held_bytes: 0,
            disk_use: BTreeMap::new(),
            cleared_for: None,
            cleared_at: Duration::ZERO,
            is_stirred: false,
            reserved: AttemptCost::default(),
            load: Default::default(),
            rank_in_account: 0,
            turn: Default::default(),
        }
    }

    pub fn id(&self) -> NodeId {
        self.peer.id
    }

    /// Whether it has the pipeline's version of its program, and offers what its tasks need.
    pub fn can_run(&self, pipeline: &Pipeline) -> bool {
        self.build.runs(&pipeline.program) && self.offer.covers(pipeline.capacity_needed())
    }

    pub fn is_notary(&self) -> bool {
        self.account.is_none()
    }

    pub fn is_connectable(&self) -> bool {
        self.is_notary() || self.peer.reach.is_connectable()
    }

    /// Whether it is a notary that workers cannot connect to.
    pub fn is_cut_off(&self) -> bool {
        self.call_rounds.is_some_and(|rounds| rounds.begun > CALL_ROUNDS)
    }

    pub fn principal(&self) -> Principal {
        self.account.map_or(Principal::Notary(self.id()), Principal::Account)
    }

    /// Whether it makes its account eligible to be drawn as an auditor. That includes a worker that is between
    /// coordinators: when a coordinator dies, attackers can reconnect at once while honest workers come back
    /// gradually, and a draw among the connected would favour the attackers.
    pub(super) fn is_willing(&self) -> bool {
        self.cores > 0 && !self.leaving
    }

    /// Whether its audits may wait for its other attempts. One late audit may have been a long task. After two, each of the rest
    /// would probably cost a whole wait too.
    pub fn works_through_audits(&self) -> bool {
        self.audits_missed < 2
    }

    pub fn takes_work(&self) -> bool {
        self.is_willing() && self.suspect_since.is_none()
    }

    /// Whether time alone may soon change what should be done about it.
    pub(super) fn is_busy(&self) -> bool {
        !self.attempts.is_empty() || !self.uplink.is_at_rest() || self.suspect_since.is_some() || self.leaving
    }

    /// Whether it may be given work from this pool now.
    pub fn serves(&self, pool: SlotPool) -> bool {
        self.takes_work() && !self.is_over_limit && (pool == SlotPool::Notary) == self.is_notary()
    }

    pub fn load(&self, pool: SlotPool) -> u32 {
        self.load[pool as usize]
    }

    /// Whether it has fewer than `overcommit` times its usual number of attempts, and could list another in an inventory.
    pub fn has_slot(&self, pool: SlotPool, overcommit: u32) -> bool {
        self.load(pool) < self.slots(pool).saturating_mul(overcommit).min(Inventory::RUNNING_MAX as u32)
    }

    pub fn credible_cores(&self) -> u32 {
        self.cores.clamp(1, self.cores_max)
    }

    pub fn slots(&self, pool: SlotPool) -> u32 {
        match pool {
            SlotPool::Narrow | SlotPool::Wide => self.credible_cores() * ATTEMPTS_PER_CORE,
            SlotPool::Notary => (self.credible_cores() * NOTARY_ATTEMPTS_PER_CORE).max(NOTARY_ATTEMPTS_MIN),
        }
    }

    /// What is left of its disk, once its attempts have taken what they are expected to.
    pub fn free_disk_bytes(&self) -> u64 {
        self.disk_bytes.saturating_sub(self.used_bytes())
    }

    pub fn used_bytes(&self) -> u64 {
        self.held_bytes.saturating_add(self.reserved.disk)
    }

    /// Each job that has an output or an attempt here, and what those take of the disk.
    pub fn bytes_by_job(&self) -> impl Iterator<Item = (JobId, u64)> {
        self.disk_use.iter().map(|(&job, used)| (job, used.bytes))
    }

    /// What some jobs take of the disk together.
    pub fn bytes_of(&self, is_counted: impl Fn(JobId) -> bool) -> u64 {
        self.bytes_by_job().filter(|&(job, _)| is_counted(job)).map(|(_, bytes)| bytes).sum()
    }

    pub(super) fn charge(&mut self, job: JobId, bytes: u64) {
        let used = self.disk_use.entry(job).or_default();
        used.items += 1;
        used.bytes += bytes;
    }

    pub(super) fn refund(&mut self, job: JobId, bytes: u64) {
        let used = self.disk_use.get_mut(&job).expect("it was charged");
        used.items -= 1;
        used.bytes -= bytes;
        if used.items == 0 {
            self.disk_use.remove(&job);
        }
    }

    /// For a notary, what its link is taken to carry, in bytes a second.
    pub fn link_rate(&self) -> f64 {
        self.link_limit.map_or(NOTARY_LINK_ASSUMED, |limit| limit as f64)
    }

    /// The bytes a second that its reads could bring, if its own link were no limit.
    pub fn offered_inflow(&self) -> u64 {
        self.reserved.inflow
    }

    /// The size of the outputs that its attempts are expected to make.
    pub fn pending_bytes(&self) -> f64 {
        self.reserved.uplink as f64
    }

    pub fn holdings(&self) -> impl Iterator<Item = (JobId, TaskId)> {
        self.holdings.keys().copied()
    }

    pub fn sized_holdings(&self) -> impl Iterator<Item = (JobId, TaskId, u64)> {
        self.holdings.iter().map(|(&(job, task), &bytes)| (job, task, bytes))
    }

    pub fn holds_anything(&self) -> bool {
        !self.holdings.is_empty()
    }

    pub fn holds(&self, job: JobId, task: TaskId) -> bool {
        self.holdings.contains_key(&(job, task))
    }

    pub fn holds_any_of(&self, job: JobId) -> bool {
        self.holdings.range((job, TaskId::new(0, 0))..).next().is_some_and(|(&(of, _), _)| of == job)
    }

    /// The size of its outputs of one stage.
    pub fn held_bytes_of(&self, job: JobId, stage: u8) -> u64 {
        let outputs = (job, TaskId::new(stage, 0))..=(job, TaskId::new(stage, u32::MAX));
        self.holdings.range(outputs).map(|(_, bytes)| bytes).sum()
    }

    pub(super) fn hold(&mut self, job: JobId, task: TaskId, bytes: u64) {
        // The size is the worker's own claim, and must not overflow the sum.
        let bytes = bytes.min(u64::MAX >> 20);
        self.holdings.insert((job, task), bytes);
        self.held_bytes += bytes;
        self.charge(job, bytes);
    }

    pub(super) fn release(&mut self, job: JobId, task: TaskId) {
        self.unlisted.remove(&(job, task));
        if let Some(bytes) = self.holdings.remove(&(job, task)) {
            self.held_bytes -= bytes;
            self.refund(job, bytes);
        }
    }

    pub(super) fn release_job(&mut self, job: JobId) {
        self.unlisted.retain(|&(of, _)| of != job);
        self.holdings.retain(|&(of, _), _| of != job);
        self.held_bytes = self.holdings.values().sum();
        self.disk_use.remove(&job);
        self.cleared_for.take_if(|cleared_for| *cleared_for == job);
    }
}
