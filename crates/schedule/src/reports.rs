//! What runners report, and what the ledger makes of it.

use std::time::Duration;

use assay_commit::NodeId;
use assay_ledger::{Command, Ledger, Outcome, Silence};
use assay_protocol::{AttemptId, Duty, FailureKind, Finding, Report, ToRunner};

use crate::{Effect, Proposal, Scheduler, fleet::Pool};

/// Answers overtaken by a change of inputs are nobody's fault, but a worker could also send them on purpose.
const STALE_ANSWERS_FORGIVEN: u8 = 3;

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
            Report::GaveUp { attempt, error } => self.on_gave_up(ledger, runner, attempt, error),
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
            Finding::SpotChecked { .. }
            | Finding::Sealed { .. }
            | Finding::Oversized { .. }
            | Finding::Published { .. } => {}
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
                self.board(job).outage.take_if(|_| outcome == Some(Outcome::Done));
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
                        let error = FailureKind::Program.because("its finding was refused");
                        return self.on_gave_up(ledger, runner, id, error);
                    }
                    (Some(_), _) => return self.on_failure(ledger, id),
                }
                self.end(id);
            }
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
