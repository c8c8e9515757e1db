//! Working around the workers that others cannot connect to.
//!
//! Most PCs are *connectable*: any two of them can open a connection. The rest, behind a symmetric NAT or without UDP,
//! can count only on the notaries. So **an output that a reader cannot reach is forwarded:** a notary fetches it, and is
//! one more holder. That spends the operator's link, which is what a large grid is short of, so placement avoids it.
//!
//! A worker's reach is its own word. One that claims too much is a slow holder like any other. One that claims too
//! little gets less work, and has no more forwarded than its account's cap.

use assay_dataflow::TaskId;
use assay_ledger::Job;
use assay_protocol::{AttemptKind, Reach};

use super::audits;
use crate::{
    params::{CONNECTABLE_ONE_IN_MIN, GROWTH_BELIEVED, OUTSIZED_BYTES_MIN},
    state::{AttemptState, RunnerState, SlotPool, State},
};

/// Whether the job cannot do without the workers that are not connectable, as in a grid of three friends.
pub(crate) fn needs_everybody(state: &State, job: &Job) -> bool {
    let workers = state.fleet.head_count(job.id);
    workers.connectable * CONNECTABLE_ONE_IN_MIN < workers.in_good_standing.max(1)
}

/// Whether the notaries' links have room to forward outputs: they are wider than all the uplinks that fill them.
pub(crate) fn is_forwarding_cheap(state: &State) -> bool {
    state.throughput.fleet().notary_rate >= state.throughput.fleet().total_rate
}

/// Whether a worker is kept from reading across a shuffle. For one reducer that is not connectable, the whole of every
/// mapper's output would have to be forwarded.
pub(crate) fn is_barred(state: &State, job: &Job, pool: SlotPool, worker: &RunnerState) -> bool {
    pool == SlotPool::Wide && !worker.is_connectable() && !needs_everybody(state, job)
}

/// Whether a worker can fetch the task's output from one of its holders.
pub(crate) fn can_read(state: &State, job: &Job, id: TaskId, reader: Reach) -> bool {
    state.holders(job, id).any(|holder| holder.can_serve(reader))
}

/// Whether an attempt that the job waits for lacks some of the output, and cannot connect to any of its holders.
pub(crate) fn has_stranded_reader(state: &State, job: &Job, id: TaskId) -> bool {
    let worst = state.stage(job.id, id.stage).demand.of(id.index).worst_reader();
    state.task(job.id, id).is_held && worst.is_some_and(|reader| !can_read(state, job, id, reader))
}

/// The holders that an output's readers depend on: those that all of them can connect to, or else any that a notary can
/// forward it from. One that has been relieved of it counts only if there is no other.
pub(crate) fn serving_holders<'a>(
    state: &'a State,
    job: &Job,
    id: TaskId,
) -> impl Iterator<Item = &'a RunnerState> + Clone + use<'a> {
    let worst = state.stage(job.id, id.stage).demand.of(id.index).worst_reader();
    let worst = worst.filter(|&reader| can_read(state, job, id, reader));
    let holders = state.holders(job, id).filter(move |it| worst.is_none_or(|reader| it.can_serve(reader)));
    let relieved = state.task(job.id, id).relieved.filter(|&id| holders.clone().any(|it| it.id() != id));
    holders.filter(move |holder| Some(holder.id()) != relieved)
}

/// How an output leaves holders that are about to go: to another worker, if one can be counted on to connect.
pub(crate) fn handover(state: &State, job: &Job, id: TaskId) -> AttemptKind {
    if can_read(state, job, id, Reach::Punchable) && !needs_everybody(state, job) {
        AttemptKind::Copy
    } else {
        AttemptKind::Forward
    }
}

/// Whether forwarding the output would take its producer's account beyond its cap for this job. Nothing has checked
/// these bytes, so a liar could otherwise fill a notary's link and disk with them. A notary runs the task instead.
pub(crate) fn is_over_cap(state: &State, job: &Job, id: TaskId) -> bool {
    let task = job.task(id);
    if audits::must_come_first(job, id) {
        return true;
    }
    // Only a drawn auditor's signature is a check. Any other may be the producer's friend's, or its own again.
    let unchecked = task.signers.first().filter(|_| task.vouchers() <= 1);
    let (Some(output), Some(signer)) = (&task.output, unchecked) else { return false };
    let is_at_work = |worker: &&RunnerState| !worker.is_over_limit;
    let own = state.fleet.of_account(signer.account).filter(is_at_work).count().max(1) as u64;
    let all = (state.fleet.ranked(job.id, SlotPool::Narrow).len() as u64)
        .min(job.pipeline.stage(id.stage).tasks.into());
    let cap = (job.input.bytes / all.max(own) * own).saturating_mul(GROWTH_BELIEVED).max(OUTSIZED_BYTES_MIN);
    let forwarded = state.jobs[&job.id].forwarded_bytes.get(&signer.account).copied().unwrap_or(0);
    forwarded.saturating_add(output.bytes) > cap
}

/// Whether a notary's run of a task has received nothing of all that only workers hold. They may be unable to reach it.
pub(crate) fn is_run_cut_off(state: &State, job: &Job, attempt: &AttemptState) -> bool {
    let Some(reading) = attempt.reading.as_ref().filter(|_| attempt.kind == AttemptKind::Adjudicate) else {
        return false;
    };
    let is_with_workers = |&id: &TaskId| !state.holders(job, id).any(RunnerState::is_notary);
    let mut from_workers = job.pipeline.producers(attempt.task).filter(is_with_workers).peekable();
    from_workers.peek().is_some() && from_workers.all(|id| reading.has_nothing_of(id.index))
}
