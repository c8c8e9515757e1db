//! The soft state of one running job: a record for each task, and a few figures for each stage.

use std::{cmp::Reverse, collections::BTreeMap, collections::BTreeSet, sync::Arc, time::Duration};

use assay_commitment::{NodeId, Root};
use assay_dataflow::TaskId;
use assay_ledger::{AccountId, Job};
use assay_protocol::{AttemptId, AttemptKind, LargePiece, Source};

use super::{
    Absence, Admission, AttemptState, Demand, Interruption, POOLS, Pass, Passing, Place, Principal, SlotPool,
    Waits, Watch,
    read_order::{ReadOrder, is_ordered_read},
    served::Served,
    skew::Skew,
};
use crate::{
    Outage, forecast::Forecaster, meter::RecentMedian, params::ATTEMPTS_PER_CORE, stopwatch::Stopwatch,
};

/// One running job.
pub(crate) struct JobState {
    /// When this leader made it active.
    pub opened: Duration,
    pub stages: Vec<StageState>,
    /// Whether its submitter wrote its kernels.
    pub has_user_kernels: bool,
    /// Needs that wait for a runner, by pool. The least goes first.
    pub queues: [BTreeSet<Queued>; POOLS.len()],
    /// Attempts under way, by pool. The job with the fewest is served next.
    pub running: [u32; POOLS.len()],
    /// Once the whole result is proven and stored: whether audits or disputes were still open, when last seen.
    pub closing: Option<bool>,
    /// What each account's workers have cost the notaries that pass pieces between workers.
    pub passing: BTreeMap<AccountId, Passing>,
    pub outage: Option<Outage>,
    /// The task at which a notary last failed for an outage.
    pub outage_task: Option<TaskId>,
    pub place: Place,
    pub admission: Admission,
    /// How often a task has been left to the notaries, because no worker had room for it.
    pub tasks_left_to_notaries: u64,
    /// How often a notary has had no room for it and none to come, since it last finished an attempt.
    pub refusals_by_notaries: usize,
    /// One of its tasks has since fitted on no notary, and is larger than the scratch space that is kept for tasks.
    pub has_outgrown_scratch: bool,
    /// It has lost its bytes in a notary's scratch space at some time.
    pub was_evicted_by_notary: bool,
    /// If a notary has had no room for it, and none has finished anything since, what open uploads held of that disk.
    pub uploads_in_the_way_bytes: Option<u64>,
    /// A notary has had no room for it at some time.
    pub has_lacked_notary_room: bool,
    /// The notaries for which a task's output or module has turned out too large.
    pub too_large_for: BTreeSet<(TaskId, NodeId)>,
    /// The outputs that a seal reads however long they are, since no notary has room to run their task (`policy::verdicts`).
    pub waived_lengths: BTreeMap<TaskId, Root>,
    /// The accounts that ran a task, or held its output, when the backstop found it overdue.
    pub overdue_accounts: BTreeSet<AccountId>,
    /// When each account last said that the notaries were unavailable.
    pub outage_claims: BTreeMap<AccountId, Duration>,
    /// The last moment at which the notaries were out. No worker is blamed for the time before it.
    pub notaries_out_at: Duration,
    pub watch: Watch,
    pub served: Served,
    pub forecaster: Forecaster,
    /// For how long notaries have computed for it.
    pub notary_cpu: Duration,
}

/// Who runs a task, unless workers fail at it too often.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum RunsOn {
    #[default]
    Workers,
    /// Its job has filled the workers' disks by itself (`step::eviction`).
    NotaryForWantOfRoom,
}

/// A need that waits for a runner. Repairs go before first tries, and producers before their readers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Queued {
    /// It is a first try, or other work that can wait for a free slot.
    pub is_routine: bool,
    stage: u8,
    /// See `policy::outflow::urgency`.
    urgency: Reverse<u32>,
    /// For a notary's first read of an output, its place in the [`ReadOrder`]. Zero for everything else.
    tag: Duration,
    pub task: TaskId,
    pub kind: AttemptKind,
}

impl Queued {
    /// A need that does not wait in a queue.
    pub fn urgent(task: TaskId, kind: AttemptKind) -> Self {
        Self { is_routine: false, stage: task.stage, urgency: Reverse(0), tag: Duration::ZERO, task, kind }
    }

    /// Whether it is the first try at a task, or at a mapper in a later pass.
    pub fn is_first_try(self) -> bool {
        self.is_routine && matches!(self.kind, AttemptKind::Produce | AttemptKind::Restore)
    }
}

/// One stage of a running job.
#[derive(Default)]
pub(crate) struct StageState {
    pub tasks: Vec<TaskState>,
    /// The disk that each run of a user's kernel sets aside for its scratch files.
    pub declared_scratch_bytes: u64,
    /// How many of its tasks are `available`, and how many `wants_inputs`.
    pub available: u32,
    pub wanting: u32,
    /// First tries that wait for a worker.
    pub queued: u32,
    /// Attempts of every kind; those counted on to make an output; and notaries' own runs.
    pub running: u32,
    pub making: u32,
    pub adjudicating: u32,
    /// Those of `making` that had no copy of their split to turn to (`policy::outflow`).
    pub reading_store: u32,
    /// Those that fetch another worker's copy.
    pub reading_copies: u32,
    /// How many of its attempts and outputs have been redone for slowness.
    pub speculated: u32,
    /// How many of those each account has caused, and their sum with each account's share capped.
    speculated_for: BTreeMap<AccountId, u32>,
    pub budget_spent: u32,
    /// Its attempts that have run late, and are still open.
    pub late: u32,
    /// The accounts whose late attempts a rival has beaten, if it is a user's stage.
    pub outrun: BTreeSet<AccountId>,
    pub waits: Waits,
    /// How long its workers' attempts have taken, once they had what they read from other workers.
    pub run_time: RecentMedian<Duration>,
    /// The quickest of them, which is about what the computing alone takes.
    pub shortest_time: Option<Duration>,
    /// For how long its first runs say that they have computed, and how many they are. No decision reads it.
    pub computed: (Duration, u32),
    /// If it reads a shuffle, how long its attempts have taken with their fetching, once every mapper had committed.
    pub lead_time: RecentMedian<Duration>,
    /// How long its seals have taken, by the account that they read from.
    pub seal_time: RecentMedian<Duration>,
    /// When the attempts that finished last were started.
    pub finishers_started: RecentMedian<Duration>,
    /// When the last of them finished.
    pub last_finished: Option<Duration>,
    pub output_bytes: RecentMedian<u64>,
    /// The part of those that the next stage reads. The ledger has the sizes of pieces only for tasks that write few.
    pub forwarded_bytes: RecentMedian<u64>,
    /// The bytes of its outputs whose joint seals this leader has seen hold, and those among them that the seals restored.
    pub sealed_bytes: (u64, u64),
    /// If it reads across a shuffle, the room that one of its tasks was thought to need when its waiting attempts were last charged.
    pub charged_disk_bytes: u64,
    /// If it reads across a shuffle, those of its tasks that are large.
    pub skew: Skew,
    /// If it feeds a shuffle, the large pieces of each output that this leader has seen made, by its worker's word.
    pub large_pieces: BTreeMap<u32, Vec<LargePiece>>,
    pub demand: Demand,
    pub read_order: ReadOrder,
    /// If it writes or reads a shuffle: how many of its outputs each worker has been given to make.
    pub given: BTreeMap<NodeId, u32>,
    /// When a notary last had no room for an attempt of some kind, unless it has finished one since (`policy::full_notaries`).
    pub full_notaries: BTreeMap<(NodeId, AttemptKind), Duration>,
    /// Its quotas, if it is apportioned and one of its first tries has been placed since the last tick.
    pub shares: Option<Apportionment>,
    /// If it feeds a shuffle: since when each of its tasks has had an output, even if that was later lost.
    pub all_committed: Option<Duration>,
    pub pass: Pass,
    /// What its readers across a shuffle last saw of it.
    pub summary: StageSummary,
    /// Outputs whose holders or root have changed since their readers were told, and when those were last told.
    pub changed: BTreeSet<u32>,
    pub last_update: Duration,
    /// All its sources, shared by the assignments of its readers across a shuffle until one changes.
    pub sources: Option<Arc<Vec<Source>>>,
}

/// How many of a stage's first tries each worker may have.
#[derive(Clone, Copy)]
pub(crate) struct Apportionment {
    /// Tasks for each byte a second of its uplink.
    pub level: f64,
    /// It gets this many fewer, because that is how many tasks' bytes it costs to be dialled by every reducer.
    pub dials: f64,
}

/// All that a reader across a shuffle needs to know of its producers. While this stays the same, a change to one
/// of 2,000 producers wakes none of 2,000 readers.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct StageSummary {
    /// Enough of the stage's outputs exist for reducers to start.
    pub is_worth_reading: bool,
    /// Each has had an output, though some may be void now.
    pub all_committed: bool,
    pub all_current: bool,
    pub all_available: bool,
    pub all_proven: bool,
    pub is_undisputed: bool,
}

/// One task of a running job. The ledger's `Task` has the facts that outlive a leader.
#[derive(Clone, Default)]
pub(crate) struct TaskState {
    /// Runners that say they hold an output of the task. Only those with the ledger's root count.
    pub holders: Vec<(NodeId, Root)>,
    /// How often a worker that had not signed its output was believed to hold it.
    pub strangers_believed: u8,
    pub attempts: Vec<AttemptId>,
    /// This leader has seen an attempt at it, so the next is not a first try.
    pub was_tried: bool,
    /// It has had its one twin, or has been taken from a worker that had too many (`policy::redo::idle_lines`).
    pub is_redealt: bool,
    /// Who has failed at this task, and how often workers have. Enough failures send it to a notary.
    pub avoided: Vec<Principal>,
    pub failures: u8,
    pub runs_on: RunsOn,
    /// How many of those failures were attempts that ran late.
    pub late_attempts: u8,
    /// If it is a user's, how long the last run that made its output took.
    pub run_time: Option<Duration>,
    /// How many answers the ledger has refused, and the scheduler has forgiven.
    pub stale_answers: u8,
    pub notary_failures: u8,
    /// How often notaries have failed to read the output with this root (`policy::suspects`).
    pub failed_reads: Option<(Root, u8)>,
    /// A notary has made the output with this root, and has tallied the mappers' pieces that it read.
    pub diagnosed: Option<Root>,
    /// How often it has backed off, and the time before which nobody tries again.
    pub retries: u8,
    /// A notary has had no room for it, and none to come.
    pub has_outgrown_a_notary: bool,
    /// How often that was for the notary's own run of it, and not only for a read of its output.
    pub runs_without_room: u8,
    pub retry_at: Duration,
    /// Until when a drawn auditor that is between coordinators is waited for.
    pub auditor_due: Option<Duration>,
    /// The last worker to run it, which still has its inputs.
    pub last_worker: Option<NodeId>,
    /// The root that its readers were told of, and whether its holders have changed since.
    pub announced: Option<Root>,
    pub holders_changed: bool,
    /// It has a readable output, and a holder.
    pub is_held: bool,
    /// It is held, and may be read: it has passed its spot check, if it needs one.
    pub available: bool,
    /// When it last got a holder. Nothing measured before then is about this output.
    pub held_since: Duration,
    /// When its readers last waited for the store, and not for its holders. Nor is anything that was measured before then.
    pub unasked_at: Duration,
    /// For how long its holders have been too slow. Time in which they were fast enough is subtracted, so an
    /// occasional burst does not reset it.
    pub slow_for: Duration,
    /// One notary has given up reading it, for want of bytes (`policy::redo::withheld`).
    pub has_starved_a_notary: bool,
    pub absence: Absence,
    pub interruption: Option<Box<Interruption>>,
    /// Its holders have been too slow for long enough, so another worker is to make it again.
    pub wants_copy: bool,
    /// Its place in its stage's [`ReadOrder`], once a notary has had to read it.
    pub read_tag: Option<Duration>,
    /// Somebody is to run it, so its inputs must be kept available.
    pub wants_inputs: bool,
    pub stopwatch: Stopwatch,
}

impl StageState {
    /// Each pass has a budget for speculation of its own, or a staller would cost more in each than in the last.
    pub fn renew_budget(&mut self) {
        self.speculated_for.clear();
        self.budget_spent = 0;
    }

    /// Counts work that is redone because of this account. One account spends no more of the budget for speculation than its
    /// share of the tasks, or a worker could take many tasks and make each one's rival wait longer than the last.
    pub fn count_speculation(&mut self, account: Option<AccountId>, accounts: usize) {
        let share = ATTEMPTS_PER_CORE.max((self.tasks.len() / accounts.max(1)) as u32);
        let own = account.map(|account| self.speculated_for.entry(account).or_default());
        if own.as_ref().is_none_or(|own| **own < share) {
            self.budget_spent += 1;
        }
        own.into_iter().for_each(|own| *own += 1);
        self.speculated += 1;
    }
}

impl JobState {
    pub fn new(job: &Job, now: Duration) -> Self {
        let mut scratch_bytes = job.pipeline.program.scratch_bytes().into_iter();
        let mut stage = |tasks: u32| StageState {
            // Bounded, so that the costs of a worker's attempts can be added up.
            declared_scratch_bytes: scratch_bytes.next().unwrap_or(0).min(u64::MAX >> 24),
            tasks: vec![TaskState::default(); tasks as usize],
            demand: Demand::new(tasks),
            ..StageState::default()
        };
        Self {
            opened: now,
            stages: job.pipeline.stages.iter().map(|of| stage(of.tasks)).collect(),
            queues: Default::default(),
            running: Default::default(),
            has_user_kernels: job.pipeline.stages.iter().any(|stage| stage.budget.is_some()),
            closing: None,
            passing: BTreeMap::new(),
            outage: None,
            outage_task: None,
            place: Place::of_new(job),
            admission: Admission::Admitted,
            tasks_left_to_notaries: 0,
            refusals_by_notaries: 0,
            has_outgrown_scratch: false,
            was_evicted_by_notary: false,
            uploads_in_the_way_bytes: None,
            has_lacked_notary_room: false,
            too_large_for: BTreeSet::new(),
            waived_lengths: BTreeMap::new(),
            overdue_accounts: BTreeSet::new(),
            outage_claims: BTreeMap::new(),
            notaries_out_at: Duration::ZERO,
            watch: Watch::default(),
            served: Served::default(),
            forecaster: Forecaster::default(),
            notary_cpu: Duration::ZERO,
        }
    }

    pub(super) fn fit_to_final_pipeline(&mut self, job: &Job, now: Duration) {
        let fresh = Self::new(job, now);
        self.outage_task.take_if(|task| !job.pipeline.contains(*task));
        self.stages.truncate(2);
        self.stages.extend(fresh.stages.into_iter().skip(2));
        self.place = fresh.place;
    }

    pub fn has_passes(&self) -> bool {
        self.stages.iter().any(|stage| stage.pass.is_partial())
    }

    /// Lets every task that was backing off be tried at once.
    pub fn forget_back_offs(&mut self) {
        for task in self.stages.iter_mut().flat_map(|stage| &mut stage.tasks) {
            (task.retry_at, task.retries) = (Duration::ZERO, 0);
        }
    }

    pub fn stage(&self, stage: u8) -> &StageState {
        &self.stages[usize::from(stage)]
    }

    pub fn stage_mut(&mut self, stage: u8) -> &mut StageState {
        &mut self.stages[usize::from(stage)]
    }

    pub fn task(&self, task: TaskId) -> &TaskState {
        &self.stage(task.stage).tasks[task.index as usize]
    }

    pub fn task_mut(&mut self, task: TaskId) -> &mut TaskState {
        &mut self.stage_mut(task.stage).tasks[task.index as usize]
    }

    pub fn enqueue(
        &mut self,
        pool: SlotPool,
        task: TaskId,
        kind: AttemptKind,
        is_routine: bool,
        urgency: u32,
    ) {
        let tag = self.task(task).read_tag.filter(|_| is_ordered_read(kind)).unwrap_or_default();
        let queued = Queued { is_routine, stage: task.stage, urgency: Reverse(urgency), tag, task, kind };
        let is_new = self.queues[pool as usize].insert(queued);
        self.stage_mut(task.stage).queued += u32::from(is_new && queued.is_first_try());
    }

    pub fn dequeue(&mut self, pool: SlotPool, queued: Queued) {
        let was_there = self.queues[pool as usize].remove(&queued);
        let (others, stage) = (self.queues[pool as usize].len(), self.stage_mut(queued.task.stage));
        stage.queued -= u32::from(was_there && queued.is_first_try());
        if is_ordered_read(queued.kind) {
            stage.read_order.advance_to(queued.tag, others + 1);
        }
    }

    /// Takes these stages' needs out of the queues. Their tasks must then be reconsidered.
    pub fn empty_queues_of(&mut self, stages: std::ops::Range<u8>) {
        self.queues.iter_mut().for_each(|queue| queue.retain(|it| !stages.contains(&it.task.stage)));
        stages.for_each(|stage| self.stage_mut(stage).queued = 0);
    }

    pub(super) fn count_attempt(&mut self, attempt: &AttemptState) {
        self.count(attempt, 1);
        let task = self.task_mut(attempt.task);
        task.attempts.push(attempt.id);
        task.was_tried = true;
        if let Some(reading) = &attempt.reading {
            reading.add_to(&mut self.stage_mut(reading.stage).demand);
        }
    }

    pub(super) fn uncount_attempt(&mut self, attempt: &AttemptState) {
        self.count(attempt, -1);
        let attempts = &mut self.task_mut(attempt.task).attempts;
        attempts.retain(|&other| other != attempt.id);
        attempts.shrink_to_fit();
        if let Some(reading) = &attempt.reading {
            reading.take_from(&mut self.stage_mut(reading.stage).demand);
        }
    }

    fn count(&mut self, attempt: &AttemptState, sign: i32) {
        let add = |figure: &mut u32, is: bool| *figure = figure.strict_add_signed(sign * i32::from(is));
        add(&mut self.running[attempt.pool as usize], true);
        let stage = self.stage_mut(attempt.task.stage);
        add(&mut stage.running, true);
        add(&mut stage.late, attempt.is_late);
        add(&mut stage.making, attempt.is_making());
        add(&mut stage.reading_store, attempt.is_making() && !attempt.has_copy_of_split);
        add(&mut stage.reading_copies, attempt.is_making() && attempt.fetches_copy);
        add(&mut stage.adjudicating, attempt.kind == AttemptKind::Adjudicate);
    }
}
