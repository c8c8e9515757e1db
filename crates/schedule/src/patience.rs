//! All that happens because time passes.
//!
//! A late attempt is never cancelled for being late. Another is started beside it and the first to finish wins,
//! so a slow, honest task always gets done, and a staller costs one wait.

use std::time::Duration;

use assay_dataflow::{Edge, TaskId};
use assay_ledger::{Job, Ledger};
use assay_protocol::{AttemptId, Duty, ToRunner, spot_check_pieces};

use crate::{Attempt, Scheduler, board::StageBoard, fleet::Pool};

/// A patrol visits every attempt and runner, so a large grid patrols less often: 100,000 of them every 2 s.
const PATROL_GAP_MIN: Duration = Duration::from_millis(100);
const PATROL_GAP_EACH: Duration = Duration::from_micros(20);

/// With no peers to compare it with, an attempt gets this long, and the time for its bytes on a poor line.
const BLIND_PATIENCE: Duration = Duration::from_secs(10);
const POOR_LINE_BYTES_PER_S: u64 = 50_000;
/// Once most of a stage is done, a straggler is one that has taken this many times the mean.
const STRAGGLER_FACTOR: u32 = 3;
const STRAGGLER_PATIENCE_MIN: Duration = Duration::from_secs(2);
/// The share of a stage's tasks that may get a second attempt, and the share while none has finished yet.
const HEDGED_ONE_IN: u32 = 10;
const HEDGED_BLINDLY_ONE_IN: u32 = 100;
/// Auditors and notaries are not raced but replaced, which throws their work away. They get longer.
const REPLACEMENT_FACTOR: u32 = 4;
/// That factor and all doubling add no more than this to a wait. They make up for guesses of seconds or minutes.
/// A wait of hours has its margin in it already, and multiplied it would hand a staller days.
const EXTENSION_MAX: Duration = Duration::from_secs(3600);
/// Each lost input starts a worker's wait afresh, but only up to this many waits in all.
const WAITS_MAX: u32 = 4;
/// Sizes are workers' claims. They buy time only up to this multiple of a task's share of the job's input, or
/// else up to this many bytes.
const CLAIMED_SHARES_MAX: u64 = 4;
const CLAIMED_BYTES_MAX: u64 = 64 << 20;

impl Scheduler {
    pub(crate) fn patrol(&mut self, ledger: &Ledger) {
        let runners = self.patrol_runners(ledger);
        self.dirty.append(&mut self.parked);
        self.renew_tickets(ledger);
        let is_late = |attempt: &&Attempt| {
            ledger.running_job(attempt.job).is_some_and(|job| self.is_late(job, attempt))
        };
        for id in self.attempts.values().filter(is_late).map(|attempt| attempt.id).collect::<Vec<_>>() {
            self.on_late(ledger, id);
        }
        self.next_patrol =
            self.now + PATROL_GAP_MIN.max(PATROL_GAP_EACH * (runners + self.attempts.len()) as u32);
    }

    fn patrol_runners(&mut self, ledger: &Ledger) -> usize {
        let now = self.now;
        let has_passed = |time: Option<Duration>| time.is_some_and(|time| time <= now);
        let (mut count, mut gone, mut forgiven, mut released) = (0, Vec::new(), Vec::new(), Vec::new());
        for runner in self.fleet.iter() {
            count += 1;
            gone.extend(has_passed(runner.away_until).then_some(runner.peer.id));
            forgiven.extend(has_passed(runner.shunned_until).then_some(runner.peer.id));
            released.extend(self.may_release(ledger, runner).then_some(runner.peer.id));
        }
        for id in forgiven {
            self.fleet.update(id, |runner| runner.shunned_until = None);
            self.touch_holdings(id);
        }
        self.send(released, ToRunner::Released);
        gone.into_iter().for_each(|id| self.on_gone(ledger, id));
        count
    }

    pub(crate) fn refresh_clock(&mut self, job: &Job, id: AttemptId) {
        let attempt = &self.attempts[&id];
        let unblocked =
            self.can_fetch(job, attempt.task, attempt.duty).then(|| attempt.unblocked.unwrap_or(self.now));
        self.attempts.entry(id).and_modify(|attempt| attempt.unblocked = unblocked);
    }

    fn is_late(&self, job: &Job, attempt: &Attempt) -> bool {
        let is_excused = attempt.pool != Pool::Notary && self.are_notaries_out(job.id);
        if attempt.is_overdue || attempt.is_reported || is_excused {
            return false;
        }
        let (stage, task) = (self.boards[&job.id].stage(attempt.task.stage), job.task(attempt.task));
        let slot = &stage.slots[attempt.task.index as usize];
        let tries = match attempt.duty {
            Duty::Audit => task.silences,
            _ if attempt.pool == Pool::Notary => slot.notary_failures,
            _ => slot.hedges,
        };
        let back_off = 1 << tries.min(6);
        let usual = stage.time_unblocked.checked_div(stage.finished).unwrap_or_default() * STRAGGLER_FACTOR;
        let transfer = time_to_fetch(job, stage, attempt);
        let guess = (BLIND_PATIENCE + transfer).max(usual);
        let has_waited = |span| {
            attempt.unblocked.is_some_and(|since| self.now - since > span)
                || self.is_out_of_excuses(job, attempt, span)
        };
        // Most of its fellow auditors have answered, so the task is no surprise and there is no need to guess high.
        if attempt.duty == Duty::Audit && task.vouchers() > task.auditors.len() + 1 {
            return has_waited(BLIND_PATIENCE + extended(transfer.max(usual), REPLACEMENT_FACTOR));
        }
        if attempt.duty == Duty::Audit || attempt.pool == Pool::Notary {
            return has_waited(extended(guess, back_off * REPLACEMENT_FACTOR));
        }
        let blind = extended(guess, back_off);
        let is_stuck = attempt.is_stuck() && attempt.unblocked.is_some();
        is_stuck || has_waited(blind) || self.is_straggling(job, attempt, blind, back_off)
    }

    /// Whether a worker has had time for several waits of `span`, and for making an input anew before each.
    /// Its own doing or not, no more is allowed: churn, or friends who keep leaving, would hide a staller.
    fn is_out_of_excuses(&self, job: &Job, attempt: &Attempt, span: Duration) -> bool {
        let Some(stage) = attempt.task.stage.checked_sub(1) else { return false };
        let producers = self.boards[&job.id].stage(stage);
        let since = match attempt.pool {
            Pool::Narrow => Some(attempt.started),
            Pool::Gather => producers.all_committed.map(|since| since.max(attempt.started)),
            Pool::Notary => None,
        };
        let remaking = producers.time_taken.checked_div(producers.finished).unwrap_or_default();
        since.is_some_and(|since| self.now - since > (span + remaking) * WAITS_MAX)
    }

    /// Whether most of the attempt's stage is done, and took far less time.
    fn is_straggling(&self, job: &Job, attempt: &Attempt, blind: Duration, back_off: u32) -> bool {
        let (id, board) = (attempt.task, &self.boards[&job.id]);
        let mean = board.stage(id.stage).time_taken.checked_div(board.stage(id.stage).finished);
        let patience = match mean {
            // Whoever kept a notary waiting still has the inputs, and would win a race to restore the output.
            Some(mean) if board.slot(id).notary_failures == 0 => STRAGGLER_PATIENCE_MIN.max(mean / 2),
            _ => blind,
        };
        // Of thousands of producers, one is always being restored. That is no excuse: its peers had to wait too.
        let able_since = if attempt.pool == Pool::Gather { Some(attempt.started) } else { attempt.unblocked };
        let overlong = STRAGGLER_PATIENCE_MIN.max(mean.unwrap_or_default() * STRAGGLER_FACTOR) * back_off;
        job.counts(id.stage).standing * 4 >= job.pipeline.stage(id.stage).tasks * 3
            && self.now - attempt.started > overlong
            && able_since.is_some_and(|since| self.now - since > patience)
    }

    fn on_late(&mut self, ledger: &Ledger, id: AttemptId) {
        let Some(attempt) = self.attempts.get(&id) else { return };
        let Some(job) = ledger.running_job(attempt.job) else { return };
        let (task, duty, runner) = (attempt.task, attempt.duty, attempt.runner);
        if duty == Duty::Audit {
            return self.on_breakdown(ledger, id);
        }
        if attempt.pool == Pool::Notary {
            return self.replace_holders(job, task, duty, id);
        }
        // When a whole stage is slow, the cause is not its runners, and doubling it would only make it slower.
        let stage = self.board(job.id).stage_mut(task.stage);
        let one_in = if stage.finished == 0 { HEDGED_BLINDLY_ONE_IN } else { HEDGED_ONE_IN };
        if stage.hedged < 4.max(job.pipeline.stage(task.stage).tasks / one_in)
            || stage.slots[task.index as usize].hedges > 0
        {
            stage.hedged += 1;
            let slot = &mut stage.slots[task.index as usize];
            slot.hedges = slot.hedges.saturating_add(1);
            self.count_failure(job.id, task, runner);
            self.attempts.entry(id).and_modify(|attempt| attempt.is_overdue = true);
            self.dirty.insert((job.id, task));
            self.fleet.update(runner, |runner| runner.is_doubtful = true);
        }
    }

    /// A notary does not stall by itself, so somebody is feeding it by the drop. What it reads is made anew.
    fn replace_holders(&mut self, job: &Job, task: TaskId, duty: Duty, id: AttemptId) {
        let sources: Vec<_> = match duty {
            // One slow holder must not cost a whole stage. Across a shuffle, the notary's complaints name it.
            Duty::Judge if job.pipeline.stage(task.stage).edge != Edge::AllToAll => {
                job.pipeline.producers(task).collect()
            }
            Duty::SpotCheck | Duty::Seal | Duty::Keep => vec![task],
            _ => Vec::new(),
        };
        for source in sources {
            for holder in self.holders(job, source).map(|holder| holder.peer.id).collect::<Vec<_>>() {
                self.remove_holder(job.id, source, holder);
                self.count_failure(job.id, source, holder);
            }
        }
        let slot = self.board(job.id).slot_mut(task);
        slot.notary_failures = slot.notary_failures.saturating_add(1);
        // A slow run keeps its progress and gets the new holders; all else starts again.
        match self.attempts.get_mut(&id).filter(|_| duty == Duty::Judge) {
            Some(attempt) => attempt.unblocked = Some(self.now),
            None => self.end(id),
        }
    }
}

fn extended(wait: Duration, factor: u32) -> Duration {
    (wait * factor).min(wait + EXTENSION_MAX)
}

/// How long an attempt's bytes may take: on a poor line, or for a notary, going by those that it has read already.
fn time_to_fetch(job: &Job, stage: &StageBoard, attempt: &Attempt) -> Duration {
    let tasks = job.pipeline.stage(attempt.task.stage).tasks;
    let credible = credible_bytes(job, attempt.task.stage);
    let transfer = Duration::from_secs(bytes_read(job, attempt).min(credible) / POOR_LINE_BYTES_PER_S);
    match attempt.duty {
        Duty::SpotCheck | Duty::Seal | Duty::Keep if stage.read * 2 >= tasks => {
            transfer.min(stage.time_reading / stage.read * STRAGGLER_FACTOR)
        }
        _ => transfer,
    }
}

/// The most that one task of a stage is believed to read or write, whatever workers claim.
pub(crate) fn credible_bytes(job: &Job, stage: u8) -> u64 {
    CLAIMED_BYTES_MAX.max(job.input.bytes / u64::from(job.pipeline.stage(stage).tasks) * CLAIMED_SHARES_MAX)
}

/// About how much an attempt has to fetch, going by its stage's mean.
pub(crate) fn bytes_read(job: &Job, attempt: &Attempt) -> u64 {
    let stage = attempt.task.stage;
    let output = job.task(attempt.task).output.as_ref().map_or(0, |output| output.bytes);
    let in_all = match stage.checked_sub(1) {
        _ if attempt.duty == Duty::SpotCheck => {
            let pieces = job.pipeline.pieces(attempt.task);
            return output / u64::from(pieces) * u64::from(spot_check_pieces(pieces));
        }
        _ if !attempt.duty.runs_kernel() => return output,
        Some(before) => job.counts(before).bytes,
        None => job.input.bytes,
    };
    in_all / u64::from(job.pipeline.stage(stage).tasks)
}
