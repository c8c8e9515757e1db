//! Which jobs may store their results, when the notaries' disks cannot hold all of them.
//!
//! A job frees nothing in the store until its whole result is there, so jobs that each stored a half would all wait for ever.
//! Hence a notary stores a job's files only while it has room for all that the job has left to store. The last job to store
//! anything can then finish, and one that is refused could not have finished yet.
//!
//! What is left is only an estimate, which must not keep a job from room that would do. So a job that is alone is not checked,
//! and neither is the one with the least left. That one has a single unchecked attempt at a time, since the turn may pass to
//! another job while attempts are under way.

use assay_dataflow::TaskId;
use assay_ledger::Job;
use assay_protocol::AttemptKind;

use crate::{
    params::{RETRY_DELAY_MAX, SPARE_OUTPUTS_IN_STORE},
    state::State,
};

/// What must fit in the store before this attempt saves anything. `None` if it is the one that is not checked.
pub(crate) fn bytes_to_fit(state: &State, job: &Job, task: TaskId, kind: AttemptKind) -> Option<u64> {
    let saves =
        matches!(kind, AttemptKind::Seal | AttemptKind::Persist) && job.pipeline.must_store(task.stage);
    let others = state.jobs.iter().filter(|(id, _)| **id != job.id && !state.early_jobs.contains_key(id));
    let Some(own) = place_in_line(job).filter(|_| saves && others.clone().next().is_some()) else {
        return Some(0);
    };
    let rival = others.filter_map(|(_, other)| other.place_in_store_line).min();
    // A holder that withholds must not keep the turn.
    let unchecked = state.unchecked_save.and_then(|id| state.attempts.get(&id));
    let is_turn_free = unchecked.is_none_or(|it| state.now >= it.started + RETRY_DELAY_MAX);
    if is_turn_free && rival.is_none_or(|rival| own < rival) {
        return None;
    }
    let (left, bytes) = (own.0, job.task(task).output.as_ref().map_or(0, |output| output.bytes));
    // Others may be saving too, unless this job is far ahead of them.
    let lead = rival.map_or(u64::MAX, |rival| rival.0.saturating_sub(left));
    let spare = bytes.saturating_mul(SPARE_OUTPUTS_IN_STORE + state.notaries_listed.max(1) as u64);
    // The last outputs need less to spare, or a result of one large file would wait for many times its room.
    Some(left.saturating_add(spare.saturating_sub(lead).min(left.saturating_sub(bytes))))
}

/// What a job has left to store, and its number. It has no place until it is acknowledged and has made something to store, and a stage that has
/// no output yet counts for nothing.
pub(crate) fn place_in_line(job: &Job) -> Option<(u64, u64)> {
    let stored = (0..job.stages.len() as u8).filter(|&stage| job.pipeline.must_store(stage));
    let left = stored.filter_map(|stage| bytes_left(job, stage)).reduce(u64::saturating_add)?;
    (!job.is_open()).then_some((left, job.number))
}

fn bytes_left(job: &Job, stage: u8) -> Option<u64> {
    let (counts, tasks) = (job.counts(stage), job.pipeline.stage(stage).tasks);
    let mean = counts.bytes.checked_div(counts.current.into())?;
    let of_tasks = |done: u32| mean.saturating_mul(tasks.saturating_sub(done).into());
    // The first is too high if the stored outputs had witnesses, and the second if they were the large ones.
    let unheld = counts.bytes.saturating_sub(counts.held_bytes).saturating_add(of_tasks(counts.current));
    Some(unheld.min(of_tasks(counts.stored)))
}
