//! What runners report, and what the ledger makes of it.

use std::time::Duration;

use assay_commit::NodeId;
use assay_dataflow::{Cover, TaskId};
use assay_ledger::{Command, Job, Ledger, Outcome, Silence};
use assay_protocol::{AttemptId, Duty, Finding, Report, ToRunner};

use crate::{
    Effect, Proposal, Scheduler,
    fleet::{Party, Pool},
};

/// Answers overtaken by a change of inputs are nobody's fault, but a worker could also send them on purpose.
const STALE_ANSWERS_FORGIVEN: u8 = 3;
/// With the back-off below, notaries try for about ten minutes before a job fails.
pub(crate) const NOTARY_FAILURES_MAX: u8 = 26;
const NOTARY_BACK_OFF: Duration = Duration::from_millis(250);
const NOTARY_BACK_OFF_MAX: Duration = Duration::from_secs(30);

impl Scheduler {
    pub(crate) fn on_report(&mut self, ledger: &Ledger, runner: NodeId, report: Report) {
        if self.fleet.get(runner).is_none() {
            return;
        }
        match report {
            Report::Answer(answer) => {
                let said = answer.commitment.body.clone();
                let Some(attempt) = self.open_attempt(runner, said.attempt) else { return };
                let (job, task, duty) = (attempt.job, attempt.task, attempt.duty);
                if (said.job, said.task) != (job, task) || !duty.runs_kernel() || attempt.pool == Pool::Notary
                {
                    return self.on_failure(ledger, said.attempt);
                }
                self.add_holder(job, task, runner, said.root);
                self.board(job).slot_mut(task).last_worker = Some(runner);
                self.fleet.update(runner, |runner| runner.is_doubtful = false);
                self.propose_outcome(said.attempt, Command::Answer { answer, duty });
            }
            Report::Finding { attempt, finding } => self.on_finding(runner, attempt, finding),
            Report::Copied { attempt: id, root } => {
                let Some(attempt) = self.open_attempt(runner, id).filter(|at| at.duty == Duty::Copy) else {
                    return;
                };
                let (job, task) = (attempt.job, attempt.task);
                self.add_holder(job, task, runner, root);
                self.count_failure(job, task, runner);
                self.end(id);
            }
            Report::GaveUp { attempt, why } => self.on_gave_up(ledger, runner, attempt, why),
            Report::Complaint { attempt, holders } => self.on_complaint(ledger, runner, attempt, holders),
            Report::Dropped { job, task } => {
                if self.fleet.get(runner).is_some_and(|runner| runner.holdings.contains(&(job, task))) {
                    self.remove_holder(job, task, runner);
                    self.count_failure(job, task, runner);
                }
            }
            Report::Cores(cores) => {
                self.fleet.update(runner, |runner| runner.cores = cores);
                if cores == 0 {
                    self.recall_attempts(ledger, runner);
                }
            }
            Report::Leaving => self.on_leaving(ledger, runner),
        }
    }

    /// The runner's own attempt, if it still owes an outcome. Nobody gets a say on a task that was not theirs.
    pub(crate) fn open_attempt(&mut self, runner: NodeId, id: AttemptId) -> Option<&crate::Attempt> {
        if !self.attempts.contains_key(&id) {
            self.send(vec![runner], ToRunner::End(id));
        }
        self.attempts.get(&id).filter(|attempt| attempt.runner == runner && !attempt.is_reported)
    }

    fn on_finding(&mut self, runner: NodeId, id: AttemptId, finding: Finding) {
        let Some(attempt) = self.open_attempt(runner, id).filter(|at| at.pool == Pool::Notary) else {
            return;
        };
        let (job, task) = (attempt.job, attempt.task);
        match &finding {
            Finding::Ran { answer, .. } => self.add_holder(job, task, runner, answer.commitment.body.root),
            Finding::Sealed { root, holds: true, .. } | Finding::Kept { root } => {
                self.add_holder(job, task, runner, *root);
            }
            Finding::SpotChecked { .. } | Finding::Sealed { .. } | Finding::Published { .. } => {}
        }
        self.propose_outcome(id, Command::Finding { job, task, finding, at: self.date() });
    }

    fn propose_outcome(&mut self, id: AttemptId, command: Command) {
        self.attempts.entry(id).and_modify(|attempt| attempt.is_reported = true);
        self.effects.push(Effect::Propose { proposal: Proposal::Outcome(id), command });
    }

    pub(crate) fn on_decided(&mut self, ledger: &Ledger, proposal: Proposal, outcome: Option<Outcome>) {
        self.proposed.remove(&proposal);
        match proposal {
            Proposal::Draw(job, task) | Proposal::EndAudit(job, task, _) => {
                _ = self.dirty.insert((job, task))
            }
            Proposal::Fail(_) => {}
            Proposal::Outcome(id) => {
                let Some(attempt) = self.attempts.get_mut(&id) else { return };
                attempt.is_reported = false;
                let (job, task, duty, runner) = (attempt.job, attempt.task, attempt.duty, attempt.runner);
                let (took, is_notary) = (self.now - attempt.started, attempt.pool == Pool::Notary);
                let unblocked = attempt.unblocked.map_or(Duration::ZERO, |since| self.now - since);
                let was_overtaken =
                    ledger.job(job).is_some_and(|job| job.progress.recomputed > attempt.recomputed);
                let stage = self.board(job).stage_mut(task.stage);
                let slot = &mut stage.slots[task.index as usize];
                match (outcome, duty) {
                    (Some(Outcome::Done), Duty::Produce) => {
                        stage.finished += 1;
                        stage.time_taken += took;
                        stage.time_unblocked += unblocked;
                    }
                    (Some(Outcome::Done), Duty::SpotCheck | Duty::Seal | Duty::Keep) => {
                        stage.read += 1;
                        stage.time_reading += unblocked;
                    }
                    // An output that is lost again and again ends up on a notary.
                    (Some(Outcome::Done), Duty::Restore) => self.count_failure(job, task, runner),
                    (Some(Outcome::Done) | None, _) => {}
                    // Liars that are caught in turn could otherwise make a job fail by overtaking its notaries.
                    (Some(_), _) if is_notary && was_overtaken => {}
                    (Some(_), _) if slot.stale_answers < STALE_ANSWERS_FORGIVEN => slot.stale_answers += 1,
                    (Some(_), _) if is_notary => {
                        return self.on_gave_up(ledger, runner, id, "its finding was refused".into());
                    }
                    (Some(_), _) => return self.on_failure(ledger, id),
                }
                self.end(id);
            }
        }
    }

    fn on_gave_up(&mut self, ledger: &Ledger, runner: NodeId, id: AttemptId, why: String) {
        let Some(attempt) = self.open_attempt(runner, id) else { return };
        let (job, task, is_notary, now) = (attempt.job, attempt.task, attempt.pool == Pool::Notary, self.now);
        self.on_breakdown(ledger, id);
        if !is_notary {
            return self.fleet.update(runner, |runner| runner.is_doubtful = true);
        }
        let slot = self.board(job).slot_mut(task);
        slot.avoid = vec![Party::Notary(runner)];
        slot.retry_at =
            now + (NOTARY_BACK_OFF * (1 << slot.notary_failures.min(10))).min(NOTARY_BACK_OFF_MAX);
        slot.notary_failures = slot.notary_failures.saturating_add(1);
        let is_hopeless = slot.notary_failures >= NOTARY_FAILURES_MAX;
        if let Some(job) = ledger.running_job(job).filter(|job| is_hopeless && !may_be_cured(job, task)) {
            let stage = &job.pipeline.stage(task.stage).name;
            let reason =
                format!("the notaries cannot finish task {} of stage \"{stage}\": {why}", task.index);
            self.propose_once(Proposal::Fail(job.id), Command::Fail { job: job.id, reason, at: self.date() });
        }
    }

    pub(crate) fn recall_attempts(&mut self, ledger: &Ledger, runner: NodeId) {
        for attempt in self.fleet.get(runner).map(|runner| runner.attempts.clone()).unwrap_or_default() {
            self.on_failure(ledger, attempt);
        }
    }

    /// Ends an attempt whose runner is here, and ran late or gave up. What it reads may be the cause.
    pub(crate) fn on_breakdown(&mut self, ledger: &Ledger, id: AttemptId) {
        let reads_from_workers = self.attempts.get(&id).is_some_and(|attempt| attempt.task.stage > 0);
        self.fail_attempt(
            ledger,
            id,
            if reads_from_workers { Silence::Starved } else { Silence::Unanswered },
        );
    }

    /// Ends an attempt that will give no outcome, by its runner's own doing.
    pub(crate) fn on_failure(&mut self, ledger: &Ledger, id: AttemptId) {
        self.fail_attempt(ledger, id, Silence::Unanswered);
    }

    fn fail_attempt(&mut self, ledger: &Ledger, id: AttemptId, silence: Silence) {
        let Some(attempt) = self.attempts.get(&id).filter(|attempt| !attempt.is_reported) else { return };
        let (task, runner, is_counted) = (attempt.task, attempt.runner, attempt.is_overdue);
        match (ledger.running_job(attempt.job), attempt.account, attempt.duty) {
            (Some(job), Some(account), Duty::Audit) => self.end_audit(job, task, account, silence),
            (Some(job), Some(_), _) if !is_counted => self.count_failure(job.id, task, runner),
            _ => {}
        }
        self.end(id);
    }
}

/// Whether the task reads an output that has yet to meet its own cover, and so may be a lie that will be replaced.
fn may_be_cured(job: &Job, task: TaskId) -> bool {
    !job.inputs_proven(task) && job.pipeline.stage(task.stage - 1).cover != Cover::NextSeal
}
