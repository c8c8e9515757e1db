//! Working around the workers that others cannot connect to.
//!
//! Most PCs are *connectable*: any two of them can open a connection. The rest, behind a symmetric NAT or without UDP, read and
//! serve through a notary, which passes pieces on as they are asked for. That spends the operator's link, so placement avoids such
//! PCs where that link is scarce. Any worker can say that it is one, so what passes is capped for each account.

use assay_dataflow::{ProofMethod, TaskId};
use assay_ledger::{AccountId, Job};
use assay_protocol::AttemptKind;

use super::estimate;
use crate::{
    params::{CONNECTABLE_ONE_IN_MIN, GROWTH_BELIEVED, OUTSIZED_BYTES_MIN, SAMPLES_TRUSTED},
    state::{AttemptState, RunnerState, SlotPool, State},
};

/// Whether the job cannot do without the workers that are not connectable, as in a grid of three friends.
pub(crate) fn needs_everybody(state: &State, job: &Job) -> bool {
    let workers = state.fleet.head_count(job.id);
    crate::off(19) || workers.connectable * CONNECTABLE_ONE_IN_MIN < workers.in_good_standing.max(1)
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

/// The most of a job that may pass through notaries to and from an account's workers: a multiple of their share of what the
/// workers' largest stage reads. Beyond it they seem slow, and others redo their work.
pub(crate) fn cap_bytes(state: &State, job: &Job, account: AccountId) -> u64 {
    let own = state.fleet.of_account(account).filter(|it| !it.is_over_limit).count().max(1) as u64;
    let workers = state.fleet.ranked(job.id, SlotPool::Narrow).len() as u64;
    let share_bytes = |stage: u8| {
        let tasks = u64::from(job.expected_tasks(stage));
        let is_known = |producers| state.stage(job.id, producers).output_bytes.accounts() >= SAMPLES_TRUSTED;
        let mut read = job.input.bytes;
        if job.pipeline.producer_stage(stage).is_some_and(is_known) {
            read = read.max(estimate::input_bytes(state, job, stage).saturating_mul(tasks));
        }
        read / workers.min(tasks).max(own) * own
    };
    let stages = (0..job.stages.len() as u8)
        .filter(|&stage| job.pipeline.stage(stage).proof_method != ProofMethod::NotaryRun);
    stages.map(share_bytes).max().unwrap_or(0).saturating_mul(GROWTH_BELIEVED).max(OUTSIZED_BYTES_MIN)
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
