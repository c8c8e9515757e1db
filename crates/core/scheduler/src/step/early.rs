//! Jobs that begin during their uploads. They are scheduled like any other, and this has only what comes before and after.

use assay_dataflow::{JobId, TaskId};
use assay_ledger::{Job, Ledger};
use assay_protocol::ToRunner;

use crate::{
    params::UPLOAD_IDLE_MAX,
    state::State,
    waste::{self, DiscardRule, Outputs},
};

/// Sets aside the early jobs whose uploads have been left, and takes up those that have been resumed. A submitter who has gone
/// away must not keep volunteers' disks, or have lost outputs made again and again.
pub(super) fn tick(state: &mut State, ledger: &Ledger) {
    for job in ledger.early_jobs() {
        match (is_left(state, job), state.submitters.contains(job.id)) {
            (true, true) => {
                let inputs = format!("no new part for {UPLOAD_IDLE_MAX:?}");
                waste::note(state, DiscardRule::UploadLeft, Outputs::of(job.id), inputs);
                state.close_job(ledger, job.id)
            }
            (false, false) => state.open_job(job),
            _ => {}
        }
    }
}

/// Whether runners are to delete what they have of a job: it has ended, or its upload has been left.
pub(crate) fn is_to_be_forgotten(state: &State, ledger: &Ledger, id: JobId) -> bool {
    ledger.running_job(id).is_none_or(|job| is_left(state, job) && !state.jobs.contains_key(&id))
}

fn is_left(state: &State, job: &Job) -> bool {
    // A part that was dated far ahead must not keep its job going until that date.
    job.open.as_ref().is_some_and(|open| state.date().abs_diff(open.extended) > UPLOAD_IDLE_MAX.as_secs())
}

/// Brings the state of each early job into line with its pipeline. It comes before any event is handled, since the ledger is
/// ahead of its events.
pub(crate) fn follow_inputs(state: &mut State, ledger: &Ledger) {
    let has_grown = |job: &&Job| {
        let known = state.jobs.get(&job.id).map(|soft| soft.stage(0).tasks.len() as u32);
        job.is_open() && known.is_some_and(|known| known < job.pipeline.stage(0).tasks)
    };
    let grown = state.early_jobs.keys().filter_map(|&id| ledger.running_job(id)).filter(has_grown);
    grown.collect::<Vec<_>>().into_iter().for_each(|job| state.add_mappers(job));

    let closed = state.early_jobs.iter().filter_map(|(&id, &number)| Some((ledger.job(id)?, number)));
    for (job, number) in closed.collect::<Vec<_>>() {
        state.early_jobs.remove(&job.id);
        // It has the early job's number if it took over that one's work.
        let is_over = job.number != number || job.ending.is_some();
        if is_over || state.jobs.contains_key(&job.id) && !state.task_room.take(job) {
            if job.ending.is_none() {
                let inputs =
                    if is_over { "it was planned anew" } else { "the leader has no room for its tasks" };
                waste::note(state, DiscardRule::EarlyWorkUnusable, Outputs::of(job.id), inputs);
            }
            state.close_job(ledger, job.id);
        } else if state.jobs.contains_key(&job.id) {
            state.fit_to_final_pipeline(job);
            tell_reducers(state, job);
        }
        ledger.running_job(job.id).into_iter().for_each(|job| state.open_job(job));
        // It is among its submitter's jobs now, and leaves its place to their next upload.
        let next = state.submitters.close_upload(job.id).filter(|next| !state.jobs.contains_key(next));
        next.and_then(|next| ledger.running_job(next)).into_iter().for_each(|next| state.open_job(next));
    }
}

fn tell_reducers(state: &mut State, job: &Job) {
    let attempts = job.pipeline.consumers(TaskId::new(0, 0)).flat_map(|id| state.attempts_at(job.id, id));
    let mut runners: Vec<_> = attempts.map(|attempt| attempt.runner).collect();
    runners.sort();
    runners.dedup();
    state.send(runners, ToRunner::InputClosed { job: job.id, pipeline: job.pipeline.clone() });
}
