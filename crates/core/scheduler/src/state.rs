//! All that the scheduler knows. Nothing in here decides anything.

mod absence;
mod admission;
mod attempt;
mod census;
mod demand;
mod fleet;
mod interruption;
mod invariants;
mod job;
mod pass;
mod passing;
mod prefetch;
mod probation;
mod quantiles;
mod quarantine;
mod ranking;
mod read_order;
mod runner;
mod served;
mod skew;
mod splits;
mod standstill;
mod submitters;
mod takeover;
mod task_room;
mod waits;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use assay_commitment::{NodeId, Root};
use assay_dataflow::{JobId, TaskId};
use assay_ledger::{Command, Job, Ledger, UnixTime};
use assay_liveness::HEARTBEATS_MISSED_MAX;
use assay_protocol::{AttemptId, Missing, Peer, ToRunner};

pub(crate) use self::{
    absence::Absence,
    admission::{Admission, FleetLoad, JobClass, Lane, Place},
    attempt::{AttemptCost, AttemptState},
    census::FleetDisks,
    demand::{Credibility, Demand, ReadProgress},
    fleet::{FleetCores, FleetState, RunnerRank},
    interruption::Interruption,
    job::{Apportionment, JobState, Queued, RunsOn, StageState, StageSummary, TaskState},
    pass::Pass,
    passing::{Caps, Passing},
    prefetch::{PrefetchLease, Prefetches},
    probation::{Blame, Excuse},
    quarantine::Quarantine,
    read_order::is_ordered_read,
    runner::{CallRounds, POOLS, Principal, RunnerState, SlotPool},
    splits::{SplitCopies, SplitTransfer},
    standstill::{Alarm, Step, Watch, WatchedRead},
    submitters::Submitters,
    takeover::Takeover,
    task_room::TaskRoom,
    waits::{WHOLE_WAIT, Waits},
};
pub use self::{admission::WaitReason, waits::Awaited};
use crate::{
    Effect, Laps, ProposalId, TermStart,
    meter::RecentMedian,
    params::{NOTARY_FAILURES_MAX, NOTE_PERIOD_MIN, RATE_WINDOW_HEARTBEATS},
    throughput::Throughput,
};

/// The whole of the scheduler's soft state. Events and steps change it, and policies read it.
pub(crate) struct State {
    /// The time since this leader's term began.
    pub now: Duration,
    /// The date, and the value of `now` at which it was read.
    pub known_date: (UnixTime, Duration),
    pub heartbeat: Duration,
    /// A job fails once notaries have failed this often at one of its tasks, in ways that waiting cannot mend.
    pub notary_failures_max: u8,
    /// How many notaries the grid has, here or not. Zero if that was not said.
    pub notaries_listed: usize,
    pub takeover: Takeover,
    pub quarantine: Quarantine,
    /// See [`Scheduler::panic_at_jobs_with`](crate::Scheduler::panic_at_jobs_with).
    pub fatal_mappers: Option<u32>,
    pub fleet: FleetState,
    /// As of the last tick.
    pub disks: FleetDisks,
    pub cores: FleetCores,
    /// Of the accounts that have lately left with outputs, whether most have stayed away.
    pub are_leavers_gone: RecentMedian<bool>,
    pub submitters: Submitters,
    pub task_room: TaskRoom,
    /// Each submitter's, as of the last step.
    pub lanes: Vec<Vec<Lane>>,
    /// The active jobs. Those that wait for their turn are only in `submitters`.
    pub jobs: BTreeMap<JobId, JobState>,
    /// The jobs, active or waiting, whose input was still being uploaded when last seen, and their numbers.
    pub early_jobs: BTreeMap<JobId, u64>,
    pub attempts: BTreeMap<AttemptId, AttemptState>,
    /// The latest id that was given out. Its high bits are the term's low ones, which tells it from other leaders'.
    pub last_attempt: AttemptId,
    pub throughput: Throughput,
    pub prefetches: Prefetches,
    pub splits: SplitCopies,
    /// Tasks whose needs may have changed.
    pub dirty: BTreeSet<(JobId, TaskId)>,
    /// Tasks that wait for time to pass or a runner to come. Each tick makes them dirty again.
    pub parked: BTreeSet<(JobId, TaskId)>,
    /// Draws, ends of audits and failures on their way into the log.
    pub proposed: BTreeSet<ProposalId>,
    /// Attempts that a runner brought with it, which may have missed updates of their sources.
    pub lacking_sources: BTreeSet<AttemptId>,
    /// What notaries have passed between workers in this term.
    pub forwarded_bytes: u64,
    /// How many attempts the backstop has added since that was last asked.
    pub rescues: u32,
    /// What has been given up since its owner last asked.
    pub discards: Vec<crate::Discard>,
    /// Likewise, for `job profile`.
    pub laps: Laps,
    /// When the waits and the accounts are next noted for this leader's successor.
    pub note_waits_at: Duration,
    pub note_accounts_at: Duration,
    pub last_tick: Duration,
    pub next_tick: Duration,
    /// What the next step will return.
    pub effects: Vec<Effect>,
}

impl State {
    pub fn new(start: &TermStart, ledger: &Ledger) -> Self {
        Self {
            now: Duration::ZERO,
            known_date: (start.unix_time, Duration::ZERO),
            heartbeat: Duration::from_millis(400),
            notary_failures_max: NOTARY_FAILURES_MAX,
            notaries_listed: 0,
            takeover: Takeover::new(ledger, &start.predecessors),
            quarantine: Quarantine::default(),
            fatal_mappers: None,
            fleet: FleetState::default(),
            disks: FleetDisks::default(),
            cores: FleetCores::default(),
            are_leavers_gone: RecentMedian::default(),
            submitters: Submitters::default(),
            task_room: TaskRoom::default(),
            lanes: Vec::new(),
            jobs: BTreeMap::new(),
            early_jobs: BTreeMap::new(),
            attempts: BTreeMap::new(),
            last_attempt: takeover::first_attempt(start.term),
            throughput: Throughput::default(),
            prefetches: Prefetches::default(),
            splits: SplitCopies::default(),
            dirty: BTreeSet::new(),
            parked: BTreeSet::new(),
            proposed: BTreeSet::new(),
            lacking_sources: BTreeSet::new(),
            forwarded_bytes: 0,
            rescues: 0,
            discards: Vec::new(),
            laps: Vec::new(),
            note_waits_at: Duration::ZERO,
            note_accounts_at: Duration::ZERO,
            last_tick: Duration::ZERO,
            next_tick: Duration::ZERO,
            effects: Vec::new(),
        }
    }

    pub fn date(&self) -> UnixTime {
        let (date, read_at) = self.known_date;
        date + self.now.saturating_sub(read_at).as_secs()
    }

    /// How long a runner may take to notice that its coordinator is dead, and to join another.
    pub fn reconnect_time(&self) -> Duration {
        self.heartbeat * (HEARTBEATS_MISSED_MAX + 2)
    }

    /// The time over which a holder's rate is measured.
    pub fn rate_window(&self) -> Duration {
        self.heartbeat * RATE_WINDOW_HEARTBEATS
    }

    /// A rescue has taken a step, or has ended, which the next leader should know.
    pub fn note_waits_soon(&mut self) {
        self.note_waits_at = self.note_waits_at.min(self.now + NOTE_PERIOD_MIN);
    }

    /// Whether the old leader's own runners may still be on their way here.
    pub fn is_expecting_runners(&self) -> bool {
        self.takeover.has_inherited_jobs && self.now < self.reconnect_time()
    }

    pub fn send(&mut self, to: Vec<NodeId>, message: ToRunner) {
        if !to.is_empty() {
            self.effects.push(Effect::Send { to, message });
        }
    }

    /// Proposes a command, unless the same proposal is still on its way.
    pub fn propose_once(&mut self, proposal: ProposalId, command: Command) {
        if self.proposed.insert(proposal) {
            self.effects.push(Effect::Propose { proposal, command });
        }
    }
}

/// Jobs and tasks.
impl State {
    /// Takes on a running job. If it is active, this marks its tasks as dirty, also when it was open already.
    pub fn open_job(&mut self, job: &Job) {
        if self.quarantine.contains(job.id) {
            return;
        }
        self.quarantine.look_at(Some(job.id));
        self.early_jobs.extend(job.is_open().then_some((job.id, job.number)));
        let has_its_turn = self.submitters.insert(job);
        let is_active = self.jobs.contains_key(&job.id) || has_its_turn && self.task_room.take(job);
        if !is_active {
            return;
        }
        self.jobs.entry(job.id).or_insert_with(|| JobState::new(job, self.now));
        self.fleet.open_job(job);
        self.throughput.open_job(job);
        // Later stages are woken by their producers, unless a previous leader has been at work.
        let is_awake = |task: &TaskId| task.stage == job.pipeline.input_stage() || job.progress.committed > 0;
        let awake = job.pipeline.tasks().take_while(is_awake).filter(|&task| !self.takeover.skips(job, task));
        self.dirty.extend(awake.map(|task| (job.id, task)));
    }

    /// Ends the wait for holders once all have been heard, and wakes the skipped tasks that have none.
    pub fn finish_takeover(&mut self, ledger: &Ledger) {
        let Takeover { awaits_holders, unread_pages, .. } = &self.takeover;
        if !awaits_holders || self.is_expecting_runners() || !unread_pages.is_empty() {
            return;
        }
        self.takeover.awaits_holders = false;
        for job in self.active_jobs(ledger) {
            let stages = (0..).zip(&self.jobs[&job.id].stages);
            for (at, stage) in stages.filter(|&(at, _)| takeover::is_wide(job, at)) {
                let unheld = (0..).zip(&stage.tasks).filter(|(_, soft)| !soft.is_held);
                let unheld = unheld.map(|(index, _)| TaskId::new(at, index));
                self.dirty.extend(unheld.filter(|&id| job.task(id).proven).map(|id| (job.id, id)));
            }
        }
    }

    /// An early job's first stage has grown. Its reducers lack the new mappers' pieces.
    pub fn add_mappers(&mut self, job: &Job) {
        let mappers = job.pipeline.stage(0).tasks;
        let stages = &mut self.jobs.get_mut(&job.id).expect("it is active").stages;
        let [first, reducers] = stages.first_chunk_mut().expect("an early job has a shuffle");
        self.dirty.extend((first.tasks.len() as u32..mappers).map(|index| (job.id, TaskId::new(0, index))));
        first.tasks.resize(mappers as usize, TaskState::default());
        first.demand.grow_to(mappers);
        for id in reducers.tasks.iter().flat_map(|reducer| &reducer.attempts) {
            let attempt = self.attempts.get_mut(id).expect("a task lists only open attempts");
            attempt.fetched = None;
            attempt.reading.iter_mut().for_each(|reading| reading.grow_to(&mut first.demand, mappers));
        }
    }

    /// An early job has been acknowledged. It has its last mappers, and the stages after its reducers are new.
    pub fn fit_to_final_pipeline(&mut self, job: &Job) {
        self.add_mappers(job);
        let now = self.now;
        self.job_mut(job.id).fit_to_final_pipeline(job, now);
        self.throughput.open_job(job);
    }

    /// Forgets a job or an upload that has ended, and gives its place to its submitter's next job.
    pub fn close_job(&mut self, ledger: &Ledger, id: JobId) {
        let attempts: Vec<_> = self.attempts.values().filter(|it| it.job == id).map(|it| it.id).collect();
        attempts.into_iter().for_each(|attempt| self.end_attempt(attempt));
        self.jobs.remove(&id);
        self.jobs.values_mut().filter(|job| job.has_lacked_notary_room).for_each(JobState::forget_back_offs);
        self.early_jobs.remove(&id);
        self.throughput.close_job(id);
        self.prefetches.forget_job(id);
        self.splits.forget_job(id);
        self.proposed.remove(&ProposalId::Fail(id));
        let involved = self.fleet.forget_job(id);
        self.send(involved, ToRunner::Forget(id));
        self.task_room.release(id);
        // If the next job has ended too, its own event is still to come, and will pass the place on.
        let next = self.submitters.remove(id).filter(|next| !self.jobs.contains_key(next));
        for job in self.task_room.take_deferred().chain(next).filter_map(|id| ledger.running_job(id)) {
            self.open_job(job);
        }
    }

    /// The ledger's jobs that are running and active, in the order of their ids.
    pub fn active_jobs<'a>(&self, ledger: &'a Ledger) -> Vec<&'a Job> {
        self.jobs.keys().filter_map(|&id| ledger.running_job(id)).collect()
    }

    /// The ledger's job, if it is running and active.
    pub fn running_job<'a>(&self, ledger: &'a Ledger, id: JobId) -> Option<&'a Job> {
        let job = ledger.running_job(id).filter(|_| self.jobs.contains_key(&id));
        job.inspect(|_| self.quarantine.look_at(Some(id)))
    }

    fn job(&self, job: JobId) -> &JobState {
        self.quarantine.look_at(Some(job));
        &self.jobs[&job]
    }

    pub fn job_mut(&mut self, job: JobId) -> &mut JobState {
        self.quarantine.look_at(Some(job));
        self.jobs.get_mut(&job).expect("a job's state lives as long as its attempts and holdings")
    }

    pub fn stage(&self, job: JobId, stage: u8) -> &StageState {
        self.job(job).stage(stage)
    }

    pub fn stage_mut(&mut self, job: JobId, stage: u8) -> &mut StageState {
        self.job_mut(job).stage_mut(stage)
    }

    pub fn task(&self, job: JobId, task: TaskId) -> &TaskState {
        self.job(job).task(task)
    }

    pub fn task_mut(&mut self, job: JobId, task: TaskId) -> &mut TaskState {
        self.job_mut(job).task_mut(task)
    }

    /// Marks the readers of an output as dirty. Those across a shuffle are not: they watch its stage as a whole.
    pub fn wake_readers(&mut self, job: &Job, id: TaskId) {
        if !job.feeds_a_shuffle(id.stage) {
            self.dirty.extend(job.pipeline.consumers(id).map(|reader| (job.id, reader)));
        }
    }

    /// Counts a worker's failure at a task, and prefers other accounts for it from now on.
    pub fn count_failure(&mut self, job: JobId, task: TaskId, runner: NodeId) {
        self.avoid(job, task, runner);
        let task = self.task_mut(job, task);
        task.failures = task.failures.saturating_add(1);
    }

    /// Prefers others to this runner's account for the task from now on.
    pub fn avoid(&mut self, job: JobId, task: TaskId, runner: NodeId) {
        let principal = self.fleet.get(runner).map(RunnerState::principal);
        let avoided = &mut self.task_mut(job, task).avoided;
        // Notaries are few, so all would soon be on the list, and the same one would be chosen each time.
        avoided.retain(|&other| {
            Some(other) != principal
                && !matches!((other, principal), (Principal::Notary(_), Some(Principal::Notary(_))))
        });
        avoided.extend(principal);
    }
}

/// Holders.
impl State {
    /// The runners that hold the task's current output.
    pub fn holders(&self, job: &Job, task: TaskId) -> impl Iterator<Item = &RunnerState> + Clone + use<'_> {
        let root = job.task(task).root();
        let holders = self.task(job.id, task).holders.iter();
        holders.filter(move |&&(_, held)| Some(held) == root).filter_map(|&(id, _)| self.fleet.get(id))
    }

    pub fn add_holder(&mut self, job: JobId, task: TaskId, runner: NodeId, root: Root, bytes: u64) {
        self.remove_holder(job, task, runner);
        self.fleet.involve(job, runner);
        self.fleet.update(runner, |runner| runner.hold(job, task, bytes));
        self.stage_mut(job, task.stage).pass.unmade.remove(&task.index);
        let holders = &mut self.task_mut(job, task).holders;
        // Most of 400,000 outputs have two holders, and `push` would make room for four.
        holders.reserve_exact(1);
        holders.push((runner, root));
    }

    pub fn remove_holder(&mut self, job: JobId, task: TaskId, runner: NodeId) {
        self.fleet.update(runner, |runner| runner.release(job, task));
        let state = self.task_mut(job, task);
        state.holders.retain(|&(holder, _)| holder != runner);
        state.holders_changed = true;
        self.dirty.insert((job, task));
    }

    /// Has a holder delete its output of a task.
    pub fn discard(&mut self, job: JobId, task: TaskId, runner: NodeId) {
        self.remove_holder(job, task, runner);
        self.fleet.update(runner, |runner| runner.has_deleted = true);
        self.send(vec![runner], ToRunner::Discard { job, task });
    }

    /// Records where a runner can now be reached, and tells those who read from it.
    pub fn set_peer(&mut self, peer: Peer) {
        let id = peer.id;
        if self.fleet.get(id).is_none_or(|runner| runner.peer == peer) {
            return;
        }
        self.fleet.update(id, |runner| runner.peer = peer);
        for (job, task) in self.holdings_of(id) {
            self.task_mut(job, task).holders_changed = true;
            self.dirty.insert((job, task));
        }
    }

    pub fn holdings_of(&self, runner: NodeId) -> Vec<(JobId, TaskId)> {
        self.fleet.get(runner).map(|runner| runner.holdings().collect()).unwrap_or_default()
    }
}

/// Attempts.
impl State {
    pub fn attempts_at(&self, job: JobId, task: TaskId) -> impl Iterator<Item = &AttemptState> + Clone {
        self.task(job, task).attempts.iter().map(|id| &self.attempts[id])
    }

    /// Whether an attempt belongs to a rescue that is still needed, whatever the estimates make of it.
    pub fn is_rescuer(&self, attempt: &AttemptState) -> bool {
        let rescues = &self.stage(attempt.job, attempt.task.stage).waits.rescues;
        rescues.get(&attempt.task.index).is_some_and(|rescue| rescue.attempts.contains(&attempt.id))
            || self.is_helper(attempt)
    }

    /// Whether the rule of progress has started an attempt.
    pub fn is_helper(&self, attempt: &AttemptState) -> bool {
        self.jobs[&attempt.job].watch.helpers.contains(&attempt.id)
    }

    pub fn attempts_of(&self, runner: NodeId) -> BTreeSet<AttemptId> {
        self.fleet.get(runner).map(|runner| runner.attempts.clone()).unwrap_or_default()
    }

    /// Records an attempt: a new one, or one that a runner brings from an earlier leader.
    pub fn begin_attempt(&mut self, attempt: AttemptState) {
        self.fleet.load(&attempt);
        self.job_mut(attempt.job).count_attempt(&attempt);
        self.attempts.insert(attempt.id, attempt);
    }

    /// Ends an attempt, however it went, and tells its runner.
    pub fn end_attempt(&mut self, id: AttemptId) {
        let Some(attempt) = self.attempts.remove(&id) else { return };
        if attempt.kind.runs_kernel() && !attempt.is_reported && self.laps.len() < crate::stopwatch::LAPS_MAX
        {
            let took_ms = (self.now - attempt.started).as_millis().try_into().unwrap_or(u32::MAX);
            self.laps.push((attempt.job, attempt.task, crate::Lap::Dropped { took_ms }));
        }
        self.fleet.unload(&attempt);
        self.job_mut(attempt.job).uncount_attempt(&attempt);
        self.dirty.insert((attempt.job, attempt.task));
        self.send(vec![attempt.runner], ToRunner::End(id));
    }

    /// Changes how much of its notary's link an attempt counts for.
    pub fn set_inflow(&mut self, id: AttemptId, inflow: u64) {
        let Some(attempt) = self.attempts.get_mut(&id).filter(|it| it.cost.inflow != inflow) else { return };
        let before = std::mem::replace(&mut attempt.cost.inflow, inflow);
        self.fleet.update(attempt.runner, |it| it.reserved.inflow = it.reserved.inflow - before + inflow);
    }

    /// Raises how much of its runner's disk an attempt counts for.
    pub fn raise_disk(&mut self, id: AttemptId, bytes: u64) {
        let Some(attempt) = self.attempts.get_mut(&id).filter(|it| it.cost.disk < bytes) else { return };
        let (job, before) = (attempt.job, std::mem::replace(&mut attempt.cost.disk, bytes));
        self.fleet.update(attempt.runner, |runner| {
            runner.refund(job, before);
            runner.charge(job, bytes);
            runner.reserved.disk += bytes - before;
        });
    }

    /// Takes in what an attempt says that it still lacks.
    pub fn note_progress(&mut self, id: AttemptId, missing: &Missing) {
        let Some(attempt) = self.attempts.get_mut(&id) else { return };
        let AttemptState { job, reading: Some(reading), fetched, .. } = attempt else { return };
        let job = self.jobs.get_mut(job).expect("a job's state lives as long as its attempts");
        reading.advance(&mut job.stage_mut(reading.stage).demand, missing);
        if reading.lacking().next().is_none() {
            fetched.get_or_insert(self.now);
        }
    }

    /// Stops counting on an attempt, and believing it. It may go on, and may still finish first.
    pub fn mark_late(&mut self, id: AttemptId) {
        let Some(mut attempt) = self.attempts.remove(&id) else { return };
        let job = self.job_mut(attempt.job);
        job.uncount_attempt(&attempt);
        (attempt.is_late, attempt.reading) = (true, None);
        job.count_attempt(&attempt);
        self.dirty.insert((attempt.job, attempt.task));
        self.attempts.insert(id, attempt);
    }
}
