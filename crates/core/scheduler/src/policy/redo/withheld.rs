//! Workers that keep their outputs from the notaries.
//!
//! The rule for slow holders weighs each output, and grows reluctant as more are redone. That protects a busy shuffle, but a tenth of the
//! fleet can use it up. A notary is served before any other reader, though, and needs no quorum. So **a worker that sends two notaries in
//! a row next to nothing, while other workers' outputs arrive, counts as having left the job.** What it held is made again by workers
//! that have served a notary well. `journal/withheld-outputs.md` has the figures.

use std::time::Duration;

use assay_commitment::NodeId;
use assay_dataflow::TaskId;
use assay_ledger::Job;
use assay_protocol::{AttemptKind, spot_check_pieces};

use super::outputs;
use crate::{
    params::{MINOR_HOLDER_FACTOR, SAMPLES_TRUSTED},
    policy::{estimate, inflow},
    state::{AttemptState, RunnerState, SlotPool, State},
};

/// The holders of what a notary's read waits for, if each is sending far less than such reads usually get.
pub(crate) fn starving_holders(state: &State, job: &Job, attempt: &AttemptState) -> Option<Vec<NodeId>> {
    let reading = attempt.reading.as_ref().filter(|it| is_read(attempt) && it.awaits_holders())?;
    let (served, traffic) = (&state.jobs[&job.id].served, state.throughput.job(job.id));
    // If no read has ended since this one began, the notaries' own link may be what has failed.
    let is_telling = served.rate.accounts() >= SAMPLES_TRUSTED && served.last_at > attempt.started;
    let least = served.rate.get().filter(|_| is_telling)? as f64 / MINOR_HOLDER_FACTOR / traffic.sharing.jobs;
    let is_starving = |holder: &RunnerState| {
        let latest = traffic.backlogs.get(&holder.id()).and_then(|backlog| backlog.latest);
        holder.suspect_since.is_none() && latest.is_some_and(|sample| sample.bytes_per_second < least)
    };
    let holders = state.holders(job, TaskId::new(reading.stage, reading.lacking().next()?));
    let ids: Vec<_> = holders.clone().map(RunnerState::id).collect();
    (!ids.is_empty() && holders.clone().all(is_starving)).then_some(ids)
}

/// For how long each of the two notaries waits. Together that is as long as a silent holder gets.
pub(crate) fn patience(state: &State, job: &Job, stage: u8) -> Duration {
    outputs::unnoticed_time(state)
        .max(estimate::duration(estimate::quickest_attempt_s(state, job, stage) / 2.0))
}

/// The bytes a second that a notary's read has had, now that it has ended.
pub(crate) fn rate_of_read(state: &State, job: &Job, attempt: &AttemptState) -> Option<u64> {
    let AttemptState { task, kind, started, fetched, .. } = *attempt;
    if !is_read(attempt) || attempt.reading.is_none() {
        return None;
    }
    let pieces = job.pipeline.pieces(task).max(1);
    let read = if kind == AttemptKind::SpotCheck { spot_check_pieces(pieces) } else { pieces };
    let bytes = inflow::bytes_read(state, job, task, kind) as f64 * f64::from(read) / f64::from(pieces);
    Some((bytes / (fetched.unwrap_or(state.now) - started).as_secs_f64().max(1e-3)) as u64)
}

/// The workers to try first for a shuffle's task that has failed before, once its job has met withholders. One of those would cost it
/// the whole wait again, and they look idle.
pub(crate) fn proven_senders<'a>(
    state: &'a State,
    job: &Job,
    id: TaskId,
) -> impl Iterator<Item = &'a RunnerState> + use<'a> {
    let served = &state.jobs[&job.id].served;
    let is_of_shuffle = job.feeds_a_shuffle(id.stage) || job.pipeline.shuffled_from(id.stage).is_some();
    let is_wary = served.has_met_withholders && is_of_shuffle && !state.task(job.id, id).avoided.is_empty();
    let senders = served.senders.iter().rev().take_while(move |_| is_wary);
    senders.filter_map(|&id| state.fleet.get(id)).filter(|it| it.is_connectable() && it.attempts.is_empty())
}

fn is_read(attempt: &AttemptState) -> bool {
    attempt.pool == SlotPool::Notary && !attempt.kind.runs_kernel()
}
