//! What a task needs, worked out afresh from the ledger and the board whenever either changes.

use assay_dataflow::{Cover, Edge, TaskId};
use assay_ledger::{Job, Ledger, SealState, Standing};
use assay_protocol::Duty;

use crate::{
    Scheduler,
    attempts::{Attempt, pool_for},
    audits::must_be_audited_first,
    board::{Outlook, Queued},
    retry::NOTARY_FAILURES_MAX,
};

/// After workers have failed at a task this often, by leaving, stalling or losing it, a notary runs it.
const FAILURES_MAX: u8 = 5;
/// When many seals break, one mapper is the likely cause of all. Reading more tables would only waste the link.
const BROKEN_SEALS_TOLERATED: u32 = 8;
/// A new leader has to look at every task, which for 400,000 takes over a second. Work resumes after this many.
const TAKEOVER_TASKS_PER_STEP: usize = 25_000;

/// Audits are apart, as the ledger says whose they are.
#[derive(Clone, Copy)]
pub(crate) struct Needs {
    /// Somebody has to run the task.
    run: Option<Duty>,
    /// A notary has to read its output.
    read: Option<Duty>,
    /// Somebody has to take over its output or make a spare, or the result has to be published.
    other: Option<Duty>,
}

impl Needs {
    fn duties(self) -> impl Iterator<Item = Duty> {
        [self.run, self.read, self.other].into_iter().flatten()
    }
}

impl Scheduler {
    pub(crate) fn reconsider_dirty(&mut self, ledger: &Ledger) {
        let mut allowed = if self.is_expecting_runners() { TAKEOVER_TASKS_PER_STEP } else { usize::MAX };
        loop {
            while allowed > 0
                && let Some((job, task)) = self.dirty.pop_first()
            {
                allowed -= 1;
                if let Some(job) = ledger.running_job(job).filter(|job| self.boards.contains_key(&job.id)) {
                    self.reconsider(ledger, job, task);
                }
            }
            ledger.running_jobs().for_each(|job| self.review_stages(job));
            if self.dirty.is_empty() || allowed == 0 {
                return;
            }
        }
    }

    fn reconsider(&mut self, ledger: &Ledger, job: &Job, id: TaskId) {
        self.refresh_source(job, id);
        let needs = self.needs(job, id);
        for attempt in self.boards[&job.id].slot(id).attempts.clone() {
            if self.is_useful(job, &self.attempts[&attempt], needs) {
                self.refresh_clock(job, attempt);
            } else {
                self.end(attempt);
            }
        }
        // A run that is only a relief needs its inputs too, and they may be with the same slow holder.
        let is_running = self.attempts_at(job.id, id).any(|at| at.duty.runs_kernel() && !at.is_reported);
        let is_to_be_run = needs.run.is_some() || !job.task(id).auditors.is_empty();
        self.set_wants_inputs(job, id, is_running || is_to_be_run);
        self.see_to_audits(ledger, job, id);
        for duty in needs.duties() {
            if self.can_start(job, id, duty) {
                let queued = Queued { is_routine: self.is_routine(job, id, duty), task: id, duty };
                self.board(job.id).queues[pool_for(job, id, duty) as usize].insert(queued);
            }
        }
    }

    fn needs(&self, job: &Job, id: TaskId) -> Needs {
        let read = need_to_read(job, id);
        let (task, slot) = (job.task(id), self.boards[&job.id].slot(id));
        let by_worker = |duty| if slot.failures < FAILURES_MAX { duty } else { Duty::Judge };
        // The output itself may be why notaries cannot read it. One is replaced long before the job would fail.
        let is_indigestible =
            read.is_some() && !task.judged && slot.notary_failures >= NOTARY_FAILURES_MAX / 2;
        let read = read.filter(|_| !is_indigestible);
        let run = if needs_judging(job, id) || is_indigestible {
            Some(Duty::Judge)
        } else if task.standing != Standing::Good {
            Some(by_worker(Duty::Produce))
        } else {
            let is_lost = task.is_readable() && task.seal != SealState::Broken && !slot.is_held;
            (is_lost && (read.is_some() || self.is_wanted(job, id))).then(|| by_worker(Duty::Restore))
        };
        let is_last = usize::from(id.stage) + 1 == job.stages.len() && id.index == 0;
        let is_settled = || job.stages.iter().all(|stage| stage.auditing == 0 && stage.disputed == 0);
        let other = if is_last && job.is_complete() && is_settled() {
            Some(Duty::Publish)
        } else if self.needs_handing_over(job, id) {
            Some(Duty::Copy)
        } else {
            (run.is_none() && slot.failures < FAILURES_MAX && self.needs_spare(job, id))
                .then_some(Duty::Restore)
        };
        Needs { run, read, other }
    }

    /// Whether a queued need is still there, and still unmet.
    pub(crate) fn is_due(&mut self, job: &Job, id: TaskId, duty: Duty) -> bool {
        self.needs(job, id).duties().any(|needed| needed == duty) && self.can_start(job, id, duty)
    }

    fn is_useful(&self, job: &Job, attempt: &Attempt, needs: Needs) -> bool {
        let task = job.task(attempt.task);
        let is_same_output = attempt.root == task.root();
        attempt.is_reported
            || match attempt.duty {
                // A slow worker may still beat those who came after it, the notary included.
                Duty::Produce => task.standing != Standing::Good,
                // One that is late and only an extra is never raced, and would use up one of its stage's hedges for good.
                Duty::Restore => {
                    let is_extra = needs.other == Some(Duty::Restore) || self.needs_relief(job, attempt.task);
                    is_same_output && (needs.run.is_some() || is_extra && !attempt.is_overdue)
                }
                Duty::Audit => attempt.account.is_some_and(|account| task.auditors.contains(&account)),
                // Were it called off whenever the holder is forgiven, a long run would never end.
                Duty::Judge => {
                    needs.run == Some(Duty::Judge) || is_same_output && self.needs_relief(job, attempt.task)
                }
                duty => is_same_output && needs.duties().any(|needed| needed == duty),
            }
    }

    /// Whether the output's holders are slow, so that another is worth having though they are no longer shunned.
    fn needs_relief(&self, job: &Job, id: TaskId) -> bool {
        (self.is_wanted(job, id) || need_to_read(job, id).is_some())
            && self.holders(job, id).all(|holder| holder.offences > 0)
    }

    fn can_start(&mut self, job: &Job, id: TaskId, duty: Duty) -> bool {
        let is_met = self.attempts_at(job.id, id).any(|attempt| attempt.duty == duty && !attempt.is_overdue);
        if is_met || !self.is_ready(job, id, duty) {
            return false;
        }
        let must_wait = self.now < self.boards[&job.id].slot(id).retry_at
            || self.awaits_stragglers(job, id, duty)
            || self.awaits_diagnosis(job, id, duty)
            || awaits_repairs(job, id, duty)
            || duty == Duty::Restore && self.spare_must_wait(job, id)
            || matches!(duty, Duty::SpotCheck | Duty::Seal) && must_be_audited_first(job, id);
        if must_wait {
            self.parked.insert((job.id, id));
        }
        !must_wait
    }

    /// A task behind a shuffle may start before it can fetch everything, so that pieces travel as they are made.
    pub(crate) fn is_ready(&self, job: &Job, id: TaskId, duty: Duty) -> bool {
        if !duty.runs_kernel() || job.pipeline.stage(id.stage).edge != Edge::AllToAll {
            return self.can_fetch(job, id, duty);
        }
        let outlook = self.boards[&job.id].stage(id.stage - 1).outlook;
        match job.task(id) {
            task if task.standing == Standing::Uncommitted && duty == Duty::Produce => outlook.has_begun,
            task if task.seal == SealState::Broken => outlook.all_standing && outlook.is_undisputed,
            _ => outlook.all_standing,
        }
    }

    /// Whether everything that such an attempt reads has a holder.
    pub(crate) fn can_fetch(&self, job: &Job, id: TaskId, duty: Duty) -> bool {
        let board = &self.boards[&job.id];
        match duty {
            Duty::Publish => true,
            _ if !duty.runs_kernel() => board.slot(id).is_held,
            _ if job.pipeline.stage(id.stage).edge == Edge::AllToAll => {
                board.stage(id.stage - 1).outlook.all_available
            }
            _ => job.pipeline.producers(id).all(|producer| board.slot(producer).available),
        }
    }

    /// Broken seals are diagnosed one at a time, and more at once as convictions show the causes to be separate.
    fn awaits_diagnosis(&self, job: &Job, id: TaskId, duty: Duty) -> bool {
        let counts = job.counts(id.stage);
        let is_epidemic = counts.broken > BROKEN_SEALS_TOLERATED && counts.broken > counts.proven;
        if !is_epidemic || job.pipeline.stage(id.stage).edge != Edge::AllToAll {
            return false;
        }
        match duty {
            Duty::Seal => true,
            Duty::Judge if job.task(id).seal == SealState::Broken => {
                self.boards[&job.id].stage(id.stage).judging > counts.convictions
            }
            _ => false,
        }
    }

    /// First tries wait for room. Repairs do not, as the attempts that fill the fleet may be waiting for them.
    fn is_routine(&self, job: &Job, id: TaskId, duty: Duty) -> bool {
        let is_first_try = job.task(id).output.is_none() && !self.boards[&job.id].slot(id).was_tried;
        match duty {
            Duty::Produce => is_first_try,
            Duty::Judge => job.pipeline.stage(id.stage).cover == Cover::NotaryRun,
            Duty::Seal | Duty::Keep | Duty::Copy => true,
            Duty::Audit | Duty::Restore | Duty::SpotCheck | Duty::Publish => false,
        }
    }

    /// Wakes the tasks that depend on a stage, or on the job, as a whole.
    fn review_stages(&mut self, job: &Job) {
        let Some(board) = self.boards.get_mut(&job.id) else { return };
        for (at, stage) in (0..).zip(&job.pipeline.stages).filter(|&(at, _)| job.feeds_a_shuffle(at)) {
            let (counts, soft) = (job.counts(at), board.stage_mut(at));
            soft.all_committed = soft.all_committed.or((counts.committed == stage.tasks).then_some(self.now));
            let outlook = Outlook {
                has_begun: counts.committed > 0,
                all_standing: counts.standing == stage.tasks,
                all_available: soft.available == stage.tasks,
                all_proven: counts.proven == stage.tasks,
                is_undisputed: counts.disputed == 0,
            };
            let is_ending = job.counts(at + 1).committed > 0;
            if is_ending && !std::mem::replace(&mut soft.is_ending, true) {
                self.dirty.extend((0..stage.tasks).map(|index| (job.id, TaskId::new(at, index))));
            }
            if std::mem::replace(&mut soft.outlook, outlook) != outlook {
                self.dirty.extend(job.pipeline.consumers(TaskId::new(at, 0)).map(|reader| (job.id, reader)));
            }
        }
        let unsettled: u32 = job.stages.iter().map(|stage| stage.auditing + stage.disputed).sum();
        let closing = job.is_complete().then_some(unsettled > 0);
        if std::mem::replace(&mut board.closing, closing) != closing {
            self.dirty.insert((job.id, TaskId::new(job.stages.len() as u8 - 1, 0)));
            if closing == Some(true) {
                let audited = job.tasks().filter(|(_, task)| !task.auditors.is_empty());
                self.dirty.extend(audited.map(|(id, _)| (job.id, id)));
            }
        }
    }
}

/// Several branches of one lie may meet in a task that gathers. Redone after each, it would be redone many times.
fn awaits_repairs(job: &Job, id: TaskId, duty: Duty) -> bool {
    let is_under_repair = |stage| job.counts(stage).standing < job.counts(stage).committed;
    duty == Duty::Produce
        && job.task(id).standing == Standing::Stale
        && job.pipeline.stage(id.stage).edge != Edge::AllToAll
        && job.pipeline.producers(id).nth(1).is_some()
        && (0..id.stage).any(is_under_repair)
}

fn needs_judging(job: &Job, id: TaskId) -> bool {
    let task = job.task(id);
    task.disputed
        || match job.pipeline.stage(id.stage).cover {
            _ if task.standing != Standing::Good => false,
            Cover::Seal => task.seal == SealState::Broken && job.is_anchored(id),
            Cover::NotaryRun => !task.judged && job.inputs_proven(id),
            Cover::NextSeal | Cover::FullAudit(_) => task.is_rejection() && job.inputs_proven(id),
        }
}

pub(crate) fn need_to_read(job: &Job, id: TaskId) -> Option<Duty> {
    let (task, stage) = (job.task(id), job.pipeline.stage(id.stage));
    match stage.cover {
        _ if !task.is_readable() => None,
        Cover::NextSeal => job.awaits_spot_check(id).then_some(Duty::SpotCheck),
        Cover::Seal => (task.seal == SealState::Unchecked && job.is_anchored(id)).then_some(Duty::Seal),
        _ => (job.pipeline.must_store(id.stage) && !task.stored).then_some(Duty::Keep),
    }
}
