//! The leader's scheduler: who is alive, who holds what, who runs what, and what should happen next.
//!
//! All of it is soft state, and losing it costs only time. A new leader starts with its predecessor's few notes
//! (`step::handover`), and learns the rest from the runners' inventories. The scheduler does no I/O: time and a seed come in, and
//! [`Effect`]s go out.
//!
//! The ledger checks all that the scheduler proposes, with one exception: it cannot tell whether auditors were drawn
//! fairly. `policy::audits` is therefore the only module here on which the correctness of a result can rest.
//!
//! It is level-triggered. Events only record facts and mark tasks as dirty. [`Scheduler::step`] then asks of each dirty
//! task what it needs, ends the attempts that serve no need, and starts those that are missing. A failover, a conviction
//! and the loss of a third of the fleet all take that one path.
//!
//! The modules form layers, and each uses only those below it in this list:
//!
//! - `events` records what happened.
//! - `step` carries out what the policies decide.
//! - `backstop` and `standstill` say when a job needs a `rescue`.
//! - `policy` holds every decision, as functions that change nothing. Start with `policy::redo`, the one rule for
//!   slow and hostile workers, and `policy::placement`, which says who gets a task.
//! - `throughput` measures links and transfers, and is the only module that can change those figures.
//! - `state` holds the facts, and keeps its own indexes true.
//! - `params` holds every number that could be tuned.
//!
//! The two guards are there in case the policies are wrong or fooled. `standstill` notices within minutes that a whole job has stopped, and
//! makes it move. `backstop` gives each task a far longer deadline that no worker can move, which bounds a job that only crawls.
//!
//! `activity`, `workload`, `forecast`, `stopwatch` and `waste` stand apart: they only report to people, and no decision reads them.

#![warn(missing_docs)]

mod activity;
mod backstop;
mod events;
mod forecast;
mod interface;
mod meter;
mod params;
mod policy;
mod rescue;
mod standstill;
mod state;
mod step;
mod stopwatch;
mod throughput;
mod waste;
mod workload;

use std::time::Duration;

pub use activity::{
    FleetActivity, JobActivity, LongestWait, StageActivity, TASK_RANGES, jobs_to_wait_for,
    may_wait_for_task_room, task_range, waits_for_turn,
};
use assay_ledger::Ledger;
use assay_protocol::AttemptId;
pub use backstop::{GridSize, allowance};
pub use forecast::{Busy, Forecast, Resource};
pub use interface::{Effect, Outage, ProposalId, SchedulerEvent, TermStart};
pub use params::ACTIVE_JOBS_MAX;
use rand::{SeedableRng, rngs::StdRng};
pub use standstill::note::Standstill;
use state::State;
pub use state::{Awaited, WaitReason};
pub use stopwatch::{Lap, Laps};
pub use waste::{Discard, DiscardRule};

/// The scheduler of one leader's term.
pub struct Scheduler {
    state: State,
    rng: StdRng,
}

impl Scheduler {
    /// A scheduler that knows the ledger's running jobs, and no runner yet.
    pub fn new(start: TermStart, ledger: &Ledger) -> Self {
        let mut scheduler = Self::without_jobs(start, ledger);
        scheduler.take_on_jobs(ledger);
        scheduler
    }

    /// The first half of [`new`](Self::new), for an owner that wants a [`successor`](Self::successor) if the second panics.
    pub fn without_jobs(start: TermStart, ledger: &Ledger) -> Self {
        Self { state: State::new(&start, ledger), rng: StdRng::from_seed(start.seed) }
    }

    /// The second half of [`new`](Self::new).
    pub fn take_on_jobs(&mut self, ledger: &Ledger) {
        let state = &mut self.state;
        let mut jobs: Vec<_> = ledger.running_jobs().collect();
        jobs.retain(|job| !state.quarantine.contains(job.id));
        jobs.sort_by_key(|job| job.number);
        jobs.iter().for_each(|job| _ = state.submitters.insert(job));
        // Those that have begun keep the room for their tasks.
        jobs.sort_by_key(|job| job.progress.committed == 0);
        jobs.into_iter().for_each(|job| state.open_job(job));
        step::handover::resume(state, ledger);
    }

    /// Replaces a scheduler that has panicked, within its term. The new one is [`without_jobs`](Self::without_jobs), and takes over as
    /// a new leader would. It is `None` if the panic concerned no job, so that leaving one alone would not help.
    pub fn successor(&self, start: TermStart, ledger: &Ledger) -> Option<Self> {
        let mut next = Self::without_jobs(start, ledger);
        next.state.quarantine = self.state.quarantine.after_panic(self.state.now)?;
        next.state.takeover.own_earlier = next.state.last_attempt..AttemptId(self.state.last_attempt.0 + 1);
        next.state.last_attempt = self.state.last_attempt;
        Some(next)
    }

    /// Plants a bug, for tests of what follows a panic. It strikes at each job whose first stage has so many tasks.
    pub fn panic_at_jobs_with(&mut self, mappers: Option<u32>) {
        self.state.fatal_mappers = mappers;
    }

    /// Fails a job sooner, so that a short test shows whether the failures of an outage are counted.
    pub fn set_failures_max(&mut self, failures: u8) {
        self.state.notary_failures_max = failures;
    }

    /// Says what the date is at `now`. A host's clock may be put right at any time, so call it before each batch of events.
    pub fn set_date(&mut self, now: Duration, date: assay_ledger::UnixTime) {
        self.state.known_date = (date, now);
    }

    /// Says how many notaries the roster has. No job fails for want of disk while one that may have room is away.
    pub fn expect_notaries(&mut self, notaries: usize) {
        self.state.notaries_listed = notaries;
    }

    /// Records an event. Its consequences come out of the next [`step`](Self::step).
    pub fn handle(&mut self, ledger: &Ledger, now: Duration, event: SchedulerEvent) {
        self.state.now = now;
        self.state.quarantine.look_at(None);
        step::early::follow_inputs(&mut self.state, ledger);
        events::handle(&mut self.state, &mut self.rng, ledger, event);
    }

    /// Decides what to do about all that has happened. Call it after each batch of events, and on a short tick.
    pub fn step(&mut self, ledger: &Ledger, now: Duration) -> Vec<Effect> {
        self.state.now = now;
        self.state.quarantine.look_at(None);
        step::early::follow_inputs(&mut self.state, ledger);
        events::read_pages(&mut self.state, ledger);
        self.state.finish_takeover(ledger);
        step::run(&mut self.state, &mut self.rng, ledger);
        activity::renew_forecasts(&mut self.state, ledger);
        std::mem::take(&mut self.state.effects)
    }

    /// Panics if its indexes and counts disagree with each other. It visits everything, and is meant for simulators.
    pub fn check_invariants(&self) {
        self.state.check_invariants();
    }

    /// How many attempts the backstop and the rule of progress have added since the last call, because nothing else had ended a wait in time.
    pub fn take_rescues(&mut self) -> u32 {
        std::mem::take(&mut self.state.rescues)
    }

    /// The outputs and the notaries that have been given up since the last call.
    pub fn take_discards(&mut self) -> Vec<Discard> {
        std::mem::take(&mut self.state.discards)
    }

    /// The parts of tasks' lives that have ended since the last call.
    pub fn take_laps(&mut self) -> Laps {
        std::mem::take(&mut self.state.laps)
    }

    /// Says how long the latest step took. If it reviewed the whole grid, the next review waits three times as long. Reviews
    /// that overran would otherwise follow each other without a gap, and no report would be heard in time.
    pub fn note_step_time(&mut self, took: Duration) {
        let state = &mut self.state;
        if state.last_tick == state.now {
            state.next_tick = state.next_tick.max(state.now + took * 4);
        }
    }

    /// Figures for people to watch. It visits every attempt, so ask a few times a second rather than at each step.
    pub fn activity(&self) -> FleetActivity {
        FleetActivity::of(&self.state)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reviews_that_take_long_leave_three_quarters_of_the_time_to_reports() {
        const REVIEW: Duration = Duration::from_secs(1);
        const OTHER_STEP: Duration = Duration::from_millis(10);
        let ledger = Ledger::default();
        let mut scheduler = Scheduler::new(
            TermStart { term: 1, predecessors: Vec::new(), seed: [0; 32], unix_time: 0 },
            &ledger,
        );
        let (mut now, mut reviews) = (Duration::ZERO, 0);
        while now < 40 * REVIEW {
            scheduler.step(&ledger, now);
            let has_reviewed = scheduler.state.last_tick == now;
            let took = if has_reviewed { REVIEW } else { OTHER_STEP };
            scheduler.note_step_time(took);
            (now, reviews) = (now + took, reviews + u32::from(has_reviewed));
        }
        assert_eq!(reviews, 10);
    }

    #[test]
    fn jobs_of_format_2_that_the_leader_has_no_memory_for_together_run_one_after_another() {
        use assay_dataflow::{Edge, Extra, JobId, Pipeline, ProgramRef, ProofMethod, Stage};
        use assay_ledger::{AuditPolicy, Change, Command, Submission, Upload};

        let mut ledger = Ledger::at_start_of_log();
        for (job, tasks) in [(1, 101_000), (2, 2_900_000), (3, 1)].map(|(id, tasks)| (JobId(id), tasks)) {
            let (attachments, seals) = Default::default();
            let program =
                ProgramRef { name: "p".into(), version: 1, params: String::new(), attachments, seals };
            let (extras, proof_method) = (vec![Extra::File("{}".into())], ProofMethod::NotaryRun);
            let stage = Stage {
                name: "s".into(),
                tasks,
                edge: Edge::FanIn,
                extras,
                output_bytes_max: 1,
                budget: None,
                proof_method,
            };
            let pipeline = Pipeline {
                program,
                parts: 0,
                input_ends: Vec::new(),
                stages: vec![stage],
                risk: Default::default(),
            };
            let (key, fingerprint, draft) =
                (job.to_string(), assay_commitment::Hash([0; 32]), pipeline.clone().into());
            let (owner, opened, expected_bytes, sources) = Default::default();
            let upload = Upload { job, owner, key, fingerprint, draft, opened, expected_bytes, sources };
            let submission = Submission::bare(job, pipeline, Vec::new(), AuditPolicy::Weighted);
            for command in [Command::Open(upload.into()), Command::Submit(submission.into())] {
                ledger.apply(command, &mut Vec::new());
            }
        }
        let active = |scheduler: &Scheduler| scheduler.state.jobs.keys().map(|job| job.0).collect::<Vec<_>>();
        let mut scheduler = Scheduler::new(
            TermStart { term: 1, predecessors: Vec::new(), seed: [0; 32], unix_time: 0 },
            &ledger,
        );
        assert_eq!(active(&scheduler), [1, 3]);
        ledger.apply(Command::Fail { job: JobId(1), reason: "cancelled".into(), at: 0 }, &mut Vec::new());
        scheduler.handle(&ledger, Duration::ZERO, SchedulerEvent::Changed(Change::Job(JobId(1))));
        assert_eq!(active(&scheduler), [2, 3]);
    }
}
