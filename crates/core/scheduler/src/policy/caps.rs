//! How much of a job may pass through notaries for one account. See journal/caps-follow-assignments.md.
//!
//! Any worker can say that it cannot be dialled, and then spend the operator's link. So a reader may have a few times what the leader
//! has told it to read. A holder sends only what it is asked for, and has no cap unless it holds an output of an incredible size.
//!
//! Where the leader does not know a size, the larger one is allowed.

use std::collections::BTreeMap;

use assay_dataflow::TaskId;
use assay_ledger::{AccountId, Job};
use assay_protocol::{AttemptKind, DIAL_BYTES};

use super::estimate;
use crate::{
    params::{CREDIBLE_SIZE_FACTOR, GROWTH_BELIEVED, HARMLESS_BYTES, SAMPLES_TRUSTED},
    state::{Caps, SlotPool, State},
};

/// An account's caps, given the attempts that it has been `assigned`. Beyond them it seems slow, and others redo its work.
pub(crate) fn of(state: &State, job: &Job, account: AccountId, assigned: &[(TaskId, AttemptKind)]) -> Caps {
    let own = state.fleet.of_account(account).filter(|it| !it.is_over_limit).count().max(1) as u64;
    let workers = state.fleet.ranked(job.id, SlotPool::Narrow).len() as u64;
    // This covers what it reads for attempts that its inventory has yet to tell of.
    let margin =
        (job.unpacked_bytes() / workers.max(own) * own).saturating_mul(GROWTH_BELIEVED).max(HARMLESS_BYTES);
    let needed = assigned_bytes(state, job, assigned)
        .saturating_add(estimate::attached_bytes(job).saturating_mul(own));

    let holdings = state.fleet.of_account(account).flat_map(|it| it.holdings());
    let held: Vec<_> = holdings.filter(|&(of, _)| of == job.id).map(|(_, task)| task).collect();
    let believed = sum(held.iter().map(|&task| believed_bytes(state, job, task)));
    let is_believed = believed == sum(held.iter().map(|&task| claimed_bytes(job, task)));
    Caps {
        read_bytes: needed.saturating_mul(CREDIBLE_SIZE_FACTOR).saturating_add(margin),
        sent_bytes: if is_believed { u64::MAX } else { believed.saturating_add(margin) },
    }
}

/// What these attempts read, with a request for each piece.
fn assigned_bytes(state: &State, job: &Job, assigned: &[(TaskId, AttemptKind)]) -> u64 {
    let (mut runs, mut bytes) = (BTreeMap::<TaskId, u64>::new(), Vec::new());
    // An early job may have lost tasks at its close.
    for &(task, kind) in assigned.iter().filter(|&&(task, _)| job.pipeline.contains(task)) {
        if kind.runs_kernel() {
            *runs.entry(task).or_default() += 1;
        } else {
            bytes.push(believed_bytes(state, job, task));
        }
    }
    // Tasks with the same first producer share the same outputs.
    let mut readers = BTreeMap::<TaskId, Vec<_>>::new();
    for (task, times) in runs {
        if let Some(first) = job.pipeline.producers(task).next() {
            readers.entry(first).or_default().push((task, times));
        } else {
            let parts = job.splits.range(task.index).into_iter().flatten();
            bytes.push(sum(parts.map(|part| job.part(part).bytes() + DIAL_BYTES)).saturating_mul(times));
        }
    }
    sum(readers.values().map(|readers| shared_bytes(state, job, readers)).chain(bytes))
}

/// What tasks with the same producers read, if each is run so many times.
fn shared_bytes(state: &State, job: &Job, readers: &[(TaskId, u64)]) -> u64 {
    let producers: Vec<_> = job.pipeline.producers(readers[0].0).collect();
    let whole = sum(producers.iter().map(|&producer| believed_bytes(state, job, producer)));
    let requests = sum(readers.iter().map(|&(_, times)| times * producers.len() as u64));
    // Only the mappers of a shuffle report which pieces are large. Otherwise any one piece may be all of its output.
    let stage = producers[0].stage;
    let read = if job.feeds_a_shuffle(stage) && usual_bytes(state, job, stage).is_some() {
        let pieces =
            sum(readers.iter().map(|&(task, times)| times * estimate::size_factor(state, job, task)));
        let even = whole.div_ceil(job.pipeline.consumers(producers[0]).len() as u64).saturating_mul(pieces);
        sum(producers.iter().map(|&mapper| uneven_bytes(state, job, mapper, readers)).chain([even]))
    } else {
        whole.saturating_mul(most_runs(readers))
    };
    read.saturating_add(requests.saturating_mul(DIAL_BYTES))
}

/// What these reducers read of one mapper's large pieces. Estimates believe only what most mappers say, but sorted input gives each
/// mapper other large pieces. A lie lets a few reducers read no more than that mapper's output.
fn uneven_bytes(state: &State, job: &Job, mapper: TaskId, readers: &[(TaskId, u64)]) -> u64 {
    let (bytes, reducers) = (believed_bytes(state, job, mapper), job.pipeline.consumers(mapper).len() as u64);
    let Some(large) = state.stage(job.id, mapper.stage).large_pieces.get(&mapper.index) else {
        return bytes.saturating_mul(most_runs(readers));
    };
    sum(large.iter().filter_map(|piece| {
        let (_, runs) = readers[readers.binary_search_by_key(&piece.index, |it| it.0.index).ok()?];
        Some(bytes.div_ceil(reducers).saturating_mul(piece.times.into()).min(bytes).saturating_mul(runs))
    }))
}

fn most_runs(readers: &[(TaskId, u64)]) -> u64 {
    readers.iter().fold(0, |most, &(_, times)| times.max(most))
}

/// An output's size, unless that is one worker's word, and far beyond what enough others have made in its stage.
fn believed_bytes(state: &State, job: &Job, id: TaskId) -> u64 {
    let is_vouched_for = job.task(id).signers.len() > 1 || job.task(id).proven || job.is_confirmed(id);
    let most = usual_bytes(state, job, id.stage).filter(|_| !is_vouched_for).map_or(u64::MAX, |usual| {
        usual.saturating_mul(GROWTH_BELIEVED * estimate::size_factor(state, job, id)).max(HARMLESS_BYTES)
    });
    claimed_bytes(job, id).min(most)
}

fn claimed_bytes(job: &Job, id: TaskId) -> u64 {
    job.task(id).output.as_ref().map_or(0, |output| output.bytes)
}

/// The median size of a stage's outputs, if this leader has seen those of enough accounts.
fn usual_bytes(state: &State, job: &Job, stage: u8) -> Option<u64> {
    let sizes = &state.stage(job.id, stage).output_bytes;
    sizes.get().filter(|_| sizes.accounts() >= SAMPLES_TRUSTED)
}

fn sum(bytes: impl Iterator<Item = u64>) -> u64 {
    bytes.fold(0, u64::saturating_add)
}
