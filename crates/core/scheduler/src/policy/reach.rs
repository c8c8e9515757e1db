//! Working around the workers that others cannot connect to.
//!
//! Most PCs are *connectable*: any two of them can open a connection. The rest, behind a symmetric NAT or without UDP,
//! can count only on the notaries. So **an output that a reader cannot reach is forwarded:** a notary fetches it, and is
//! one more holder. That spends the operator's link, which is what a large grid is short of, so placement avoids it.
//!
//! A worker's reach is its own word, and so is a dial that has failed. So each forwarded output counts against the cap of the
//! account that made it. If it has a connectable holder, it also counts against the cap of a reader that cannot reach that.
//! A reader beyond its cap gets nothing more forwarded, and runs late like any other.

use assay_dataflow::{ProofMethod, TaskId};
use assay_ledger::{AccountId, Job, SealState};
use assay_protocol::{AttemptKind, Reach};

use super::{audits, estimate, needs};
use crate::{
    params::{
        CONNECTABLE_ONE_IN_MIN, FAILED_DIALS_MAX, GROWTH_BELIEVED, OUTSIZED_BYTES_MIN, UNDIALLED_HOLDERS_MIN,
        UNDIALLING_ONE_IN,
    },
    state::{AttemptState, Principal, RunnerState, SlotPool, State},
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

/// The same for one task. The few who are connectable may all be hostile, so those whose accounts have failed at it do not count.
pub(crate) fn is_barred_from(
    state: &State,
    job: &Job,
    task: TaskId,
    pool: SlotPool,
    worker: &RunnerState,
) -> bool {
    if !is_barred(state, job, pool, worker) {
        return false;
    }
    let accounts = state.task(job.id, task).avoided.iter().filter_map(|principal| match principal {
        Principal::Account(account) => Some(*account),
        Principal::Notary(_) => None,
    });
    let is_counted = |it: &&RunnerState| it.serves(pool) && it.is_connectable() && !it.is_on_probation;
    let failed = accounts.flat_map(|account| state.fleet.of_account(account)).filter(is_counted).count();
    let workers = state.fleet.head_count(job.id);
    workers.connectable.saturating_sub(failed) * CONNECTABLE_ONE_IN_MIN
        >= workers.in_good_standing.saturating_sub(failed).max(1)
}

/// Whether a notary is kept from a task because workers cannot connect to it, and can to another that has room for it.
pub(crate) fn is_passed_over(state: &State, job: &Job, task: TaskId, notary: &RunnerState) -> bool {
    let is_better = |other: &RunnerState| {
        !other.is_cut_off() && !state.jobs[&job.id].too_large_for.contains(&(task, other.id()))
    };
    notary.is_cut_off() && state.fleet.ranked(job.id, SlotPool::Notary).any(is_better)
}

/// Whether a worker can fetch the task's output from one of its holders.
pub(crate) fn can_read(state: &State, job: &Job, id: TaskId, reader: Reach) -> bool {
    state.holders(job, id).any(|holder| holder.can_serve(reader))
}

/// Whether an attempt that the job waits for lacks some of the output, and can count only on a notary to bring it.
pub(crate) fn has_stranded_reader(state: &State, job: &Job, id: TaskId) -> bool {
    let task = state.task(job.id, id);
    let Some(worst) = state.stage(job.id, id.stage).demand.of(id.index).worst_reader() else { return false };
    task.is_held
        && if task.is_forwarded_for_a_reader {
            !can_read(state, job, id, Reach::None)
        } else {
            !can_read(state, job, id, worst.min(Reach::Punchable))
        }
}

/// Whether an output that most workers can fetch may be out of some reader's reach. It is cheap, unlike [`cannot_reach`].
pub(crate) fn may_be_out_of_reach(state: &State, job: &Job, id: TaskId) -> bool {
    let Some(worst) = state.stage(job.id, id.stage).demand.of(id.index).worst_reader() else { return false };
    // Dials to a worker that has fallen silent fail too, and no notary would get more from it.
    let is_in_doubt = |holder: &RunnerState| {
        !holder.can_serve(worst)
            || holder.suspect_since.is_none() && holder.undialled_by(state.now).next().is_some()
    };
    let task = state.task(job.id, id);
    task.is_held
        && !task.is_forwarded_for_a_reader
        && state.holders(job, id).any(is_in_doubt)
        && !can_read(state, job, id, Reach::None)
        && !has_stranded_reader(state, job, id)
}

/// Whether a worker's attempt lacks some of the output, and can connect to none of its holders.
pub(crate) fn cannot_reach(state: &State, job: &Job, id: TaskId, attempt: &AttemptState) -> bool {
    let lacks_it = attempt.reading.as_ref().is_some_and(|it| it.stage == id.stage && it.lacks(id.index));
    let is_cut_off = |reader| !state.holders(job, id).any(|holder| holder.is_reached_by(reader, state.now));
    lacks_it && state.fleet.get(attempt.runner).is_some_and(is_cut_off)
}

/// Whether a reducer's first try is on a worker that cannot dial several holders which most others can. Its own line is then at
/// fault, although it may take minutes to find that it has lost UDP.
pub(crate) fn has_line_failed(state: &State, job: &Job, attempt: &AttemptState) -> bool {
    let few =
        (state.fleet.ranked(job.id, SlotPool::Narrow).len() / UNDIALLING_ONE_IN).min(FAILED_DIALS_MAX - 1);
    let is_reached_by_others_only = |holder: &&RunnerState| {
        holder.undialled_by(state.now).any(|id| id == attempt.runner)
            && holder.undialled_by(state.now).count() <= few
    };
    attempt.pool == SlotPool::Wide
        && state.task(job.id, attempt.task).failures == 0
        && state.fleet.iter().filter(is_reached_by_others_only).nth(UNDIALLED_HOLDERS_MIN - 1).is_some()
}

/// Whether a notary is to read the whole of the output anyway. It is a holder afterwards, and need not forward it as well.
pub(crate) fn is_bound_for_a_notary(job: &Job, id: TaskId) -> bool {
    job.pipeline.stage(id.stage).proof_method == ProofMethod::Seal
        && job.task(id).seal == SealState::Unchecked
        || needs::need_to_read(job, id) == Some(AttemptKind::Persist)
}

/// What forwarding the output counts for against a reader's cap. Its producer's own cap deals with a padded one.
pub(crate) fn readers_cost_bytes(state: &State, job: &Job, id: TaskId) -> u64 {
    if is_bound_for_a_notary(job, id) { 0 } else { estimate::credible_bytes(state, job, id) }
}

/// Whether so many more bytes may be forwarded for an account's reader in this stage.
pub(crate) fn is_within_readers_cap(
    state: &State,
    job: &Job,
    account: AccountId,
    stage: u8,
    bytes: u64,
) -> bool {
    let forwarded = state.jobs[&job.id].forwarded_for_bytes.get(&account).copied().unwrap_or(0);
    forwarded.saturating_add(bytes) <= cap_bytes(state, job, account, stage)
}

/// The holders that an output's readers depend on: those that all of them can connect to, or else any that a notary can
/// forward it from.
pub(crate) fn serving_holders<'a>(
    state: &'a State,
    job: &Job,
    id: TaskId,
) -> impl Iterator<Item = &'a RunnerState> + Clone + use<'a> {
    let worst = state.stage(job.id, id.stage).demand.of(id.index).worst_reader();
    let worst = worst.filter(|&reader| can_read(state, job, id, reader));
    state.holders(job, id).filter(move |it| worst.is_none_or(|reader| it.can_serve(reader)))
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
    let forwarded = state.jobs[&job.id].forwarded_bytes.get(&signer.account).copied().unwrap_or(0);
    forwarded.saturating_add(output.bytes) > cap_bytes(state, job, signer.account, id.stage)
}

/// The most that is forwarded in a job from an account that runs tasks of this stage, and again for it.
fn cap_bytes(state: &State, job: &Job, account: AccountId, stage: u8) -> u64 {
    let is_at_work = |worker: &&RunnerState| !worker.is_over_limit;
    let own = state.fleet.of_account(account).filter(is_at_work).count().max(1) as u64;
    let all =
        (state.fleet.ranked(job.id, SlotPool::Narrow).len() as u64).min(job.expected_tasks(stage).into());
    (job.input.bytes / all.max(own) * own).saturating_mul(GROWTH_BELIEVED).max(OUTSIZED_BYTES_MIN)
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
