//! The beginning and end of an attempt.

use std::time::Duration;

use assay_commit::{NodeId, Root};
use assay_dataflow::{Edge, JobId, TaskId};
use assay_ledger::{AccountId, Job, Ledger, SealState, UnixTime};
use assay_protocol::{Assignment, AttemptId, Duty, Grant, Ticket, ToRunner};

use crate::{
    Effect, Scheduler,
    fleet::{Pool, Runner},
};

pub(crate) struct Attempt {
    pub id: AttemptId,
    pub job: JobId,
    pub task: TaskId,
    pub duty: Duty,
    pub pool: Pool,
    pub runner: NodeId,
    pub account: Option<AccountId>,
    /// The task's standing output when the attempt began.
    pub root: Option<Root>,
    /// How many of the job's outputs had been replaced by then.
    pub recomputed: u64,
    pub started: Duration,
    pub ticket_expires: UnixTime,
    /// Since when it has been able to fetch all that it reads. Time spent waiting for others is not its fault.
    pub unblocked: Option<Duration>,
    /// It may go on, but is no longer counted on.
    pub is_overdue: bool,
    /// Its outcome is on its way into the log.
    pub is_reported: bool,
    pub complaints: u8,
    /// How many times a holder has been shunned on its word.
    pub shunnings: u8,
}

pub(crate) fn pool_for(job: &Job, task: TaskId, duty: Duty) -> Pool {
    match duty {
        Duty::Judge | Duty::SpotCheck | Duty::Seal | Duty::Keep | Duty::Publish => Pool::Notary,
        _ if duty.runs_kernel() && job.pipeline.stage(task.stage).edge == Edge::AllToAll => Pool::Gather,
        _ => Pool::Narrow,
    }
}

impl Scheduler {
    pub(crate) fn assign(&mut self, job: &Job, task: TaskId, duty: Duty, to: NodeId) {
        self.next_attempt += 1;
        let attempt = AttemptId(self.next_attempt);
        self.track(job, task, duty, to, attempt);
        let state = job.task(task);
        // An auditor must not learn the root that it is checking.
        let may_replace = matches!(duty, Duty::Produce | Duty::Judge);
        let assignment = Assignment {
            job: job.id,
            task,
            attempt,
            duty,
            pipeline: job.pipeline.clone(),
            sources: self.sources_for(job, task, duty),
            replaces: state.output.as_ref().filter(|_| may_replace).map(|output| output.root),
            tally_round: job.tally_round,
            diagnose: duty == Duty::Judge && state.seal == SealState::Broken,
            is_judged: state.judged,
        };
        self.effects.push(Effect::Assign { to, assignment });
    }

    /// Records an attempt: a new one, or one that a runner brings from an earlier leader.
    pub(crate) fn track(&mut self, job: &Job, task: TaskId, duty: Duty, runner: NodeId, id: AttemptId) {
        let pool = pool_for(job, task, duty);
        let attempt = Attempt {
            id,
            job: job.id,
            task,
            duty,
            pool,
            runner,
            account: self.fleet.get(runner).and_then(|runner| runner.account),
            root: job.task(task).root(),
            recomputed: job.progress.recomputed,
            started: self.now,
            ticket_expires: self.date() + Ticket::LIFETIME_SECONDS,
            unblocked: self.can_fetch(job, task, duty).then_some(self.now),
            is_overdue: false,
            is_reported: false,
            complaints: 0,
            shunnings: 0,
        };
        self.attempts.insert(id, attempt);
        self.fleet.load(runner, pool, id);
        self.enlist(job, task, duty, runner);
        let board = self.board(job.id);
        board.running[pool as usize] += 1;
        board.stage_mut(task.stage).running += 1;
        board.stage_mut(task.stage).judging += u32::from(duty == Duty::Judge);
        board.slot_mut(task).attempts.push(id);
        board.slot_mut(task).was_tried = true;
    }

    pub(crate) fn renew_tickets(&mut self, ledger: &Ledger) {
        let expires = self.date() + Ticket::LIFETIME_SECONDS;
        let stale_before = expires - Ticket::LIFETIME_SECONDS / 3;
        for attempt in self.attempts.values_mut().filter(|attempt| attempt.ticket_expires < stale_before) {
            let Attempt { id, job, task, duty, runner: bearer, .. } = *attempt;
            let Some(running) = ledger.running_job(job) else { continue };
            let grant = Grant::of(duty, &running.pipeline, task);
            self.effects.push(Effect::Renew(Ticket { job, task, attempt: id, duty, bearer, grant, expires }));
            attempt.ticket_expires = expires;
        }
    }

    /// Ends an attempt, however it went, and tells its runner.
    pub(crate) fn end(&mut self, id: AttemptId) {
        let Some(attempt) = self.attempts.remove(&id) else { return };
        self.fleet.unload(attempt.runner, attempt.pool, id);
        let board = self.board(attempt.job);
        board.running[attempt.pool as usize] -= 1;
        board.slot_mut(attempt.task).attempts.retain(|&other| other != id);
        let stage = board.stage_mut(attempt.task.stage);
        stage.running -= 1;
        stage.judging -= u32::from(attempt.duty == Duty::Judge);
        stage.hedged -= u32::from(attempt.is_overdue);
        self.dirty.insert((attempt.job, attempt.task));
        self.send(vec![attempt.runner], ToRunner::End(id));
    }

    pub(crate) fn count_failure(&mut self, job: JobId, task: TaskId, runner: NodeId) {
        let party = self.fleet.get(runner).map(Runner::party);
        let slot = self.board(job).slot_mut(task);
        slot.failures = slot.failures.saturating_add(1);
        slot.avoid.extend(party.filter(|party| !slot.avoid.contains(party)));
    }

    pub(crate) fn has_failed(&self, job: &Job, task: TaskId, runner: &Runner) -> bool {
        self.boards[&job.id].slot(task).avoid.contains(&runner.party())
    }

    pub(crate) fn attempts_at(&self, job: JobId, task: TaskId) -> impl Iterator<Item = &Attempt> {
        self.boards[&job].slot(task).attempts.iter().map(|id| &self.attempts[id])
    }
}
