//! Working around the workers that others cannot connect to.
//!
//! Most PCs are *connectable*: any two of them can open a connection. The rest, behind a symmetric NAT or without UDP, read and
//! serve through a notary, which passes pieces on as they are asked for. That spends the operator's link, so placement avoids such
//! PCs where that link is scarce. Any worker can say that it is one, so what passes is [capped](super::caps) for each account.

use assay_dataflow::TaskId;
use assay_ledger::Job;
use assay_protocol::AttemptKind;

use crate::{
    params::CONNECTABLE_ONE_IN_MIN,
    state::{AttemptState, RunnerState, SlotPool, State},
};

/// Whether the job cannot do without the workers that are not connectable, as in a grid of three friends.
pub(crate) fn needs_everybody(state: &State, job: &Job) -> bool {
    let workers = state.fleet.head_count(job.id);
    workers.connectable * CONNECTABLE_ONE_IN_MIN < workers.in_good_standing.max(1)
}

/// Whether the notaries' links have room to pass pieces on: they are wider than all the uplinks that fill them.
pub(crate) fn is_passing_cheap(state: &State) -> bool {
    state.throughput.fleet().notary_rate >= state.throughput.fleet().total_rate
}

/// Whether a notary is kept from a task because workers cannot connect to it, and can to another that has room for it.
pub(crate) fn is_passed_over(state: &State, job: &Job, task: TaskId, notary: &RunnerState) -> bool {
    let is_better = |other: &RunnerState| {
        !other.is_cut_off() && !state.jobs[&job.id].too_large_for.contains(&(task, other.id()))
    };
    notary.is_cut_off() && state.fleet.ranked(job.id, SlotPool::Notary).any(is_better)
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
