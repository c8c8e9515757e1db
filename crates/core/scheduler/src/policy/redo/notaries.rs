//! Seals that a slow notary holds up.
//!
//! A notary whose line or processor is slow is given no more seals than another has, so it costs a job little until the end. Then it
//! still has those, and the others are idle. So **once no read waits for a notary, a seal gets a rival if it has far longer to go than a
//! whole one usually takes.** Nobody is blamed, and the first to finish wins. `journal/slow-notaries.md` has the figures.

use assay_ledger::Job;
use assay_protocol::AttemptKind;

use super::outputs;
use crate::{
    params::{SAMPLES_TRUSTED, SPECULATION_MARGIN},
    policy::{estimate, seals},
    state::{AttemptState, RunnerState, SlotPool, State},
};

/// Whether a notary's attempt should get a rival on another.
pub(crate) fn is_lagging(state: &State, job: &Job, attempt: &AttemptState) -> bool {
    let is_alone =
        || state.attempts_at(job.id, attempt.task).all(|it| it.kind != attempt.kind || it.id == attempt.id);
    let is_due = state.jobs[&job.id].queues[SlotPool::Notary as usize].is_empty()
        && is_overdue(state, job, attempt)
        && is_alone();
    let Some(notary) = state.fleet.get(attempt.runner).filter(|_| is_due) else { return false };
    // One slow read tells of its holder, whom a rival would find no quicker.
    let others = notary.attempts.iter().map(|id| &state.attempts[id]);
    let others = others.filter(|it| (it.job, it.kind) == (job.id, attempt.kind) && it.id != attempt.id);
    let is_its_fault = attempt.fetched.is_some()
        || 2 * others.clone().filter(|it| it.is_late || is_overdue(state, job, it)).count() > others.count();
    let load = |it: &RunnerState| it.load(SlotPool::Notary);
    is_its_fault && state.fleet.ranked(job.id, SlotPool::Notary).any(|other| load(other) < load(notary))
}

fn is_overdue(state: &State, job: &Job, attempt: &AttemptState) -> bool {
    let times = &state.stage(job.id, attempt.task.stage).seal_time;
    let usual = times.get().filter(|_| times.accounts() >= SAMPLES_TRUSTED);
    usual.zip(seal_left_s(state, job, attempt)).is_some_and(|(usual, left_s)| {
        let size = estimate::size_factor(state, job, attempt.task) as f64;
        left_s > SPECULATION_MARGIN * size * usual.max(state.rate_window()).as_secs_f64()
    })
}

/// How long a seal will take at its pace so far, if that shows yet. Nobody sees how far its computing has come, so that is taken to be half.
pub(crate) fn seal_left_s(state: &State, job: &Job, seal: &AttemptState) -> Option<f64> {
    if seal.kind != AttemptKind::Seal || seal.is_late || seal.is_reported {
        return None;
    }
    if let Some(fetched) = seal.fetched {
        return Some((state.now - fetched).as_secs_f64());
    }
    let (reading, age) = (seal.reading.as_ref()?, state.now - seal.started);
    let outputs = seals::outputs_read(job, seal.task, seal.kind).len() as f64;
    let missing = reading.lacking().map(|index| reading.missing_share(index)).sum::<f64>() / outputs;
    // One that has hardly begun may be waiting behind another at its holder.
    (age > outputs::unnoticed_time(state) && missing < 0.95)
        .then(|| age.as_secs_f64() * missing / (1.0 - missing))
}
