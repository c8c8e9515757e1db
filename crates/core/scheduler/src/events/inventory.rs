//! A runner's inventory: all that it runs and holds. It is how a runner joins, and how a new leader finds out who is there.

use std::{collections::BTreeSet, sync::Arc};

use assay_commitment::NodeId;
use assay_dataflow::TaskId;
use assay_ledger::{Job, Ledger, Refusal};
use assay_protocol::{AttemptKind, Build, FetchCapability, Grant, Holding, Inventory, ToRunner};
use rand::{Rng, RngExt};

use crate::{
    params::{ACTIVE_TASKS_MAX, FORGETTINGS_MAX, TAKEOVER_TASKS_PER_STEP},
    policy::{claims, estimate, passes, redo::outputs, retry},
    state::{AttemptState, State},
    step::{attempts, early, prefetch, splits},
};

pub(super) fn take(
    state: &mut State,
    rng: &mut impl Rng,
    ledger: &Ledger,
    id: NodeId,
    is_notary: bool,
    build: Arc<Build>,
    inventory: Inventory,
) {
    let account = match ledger.members().admit(id) {
        _ if is_notary => None,
        Ok(account) => Some(account),
        // Its gateway saw it enrolled, so this leader has been deposed, and the next will ask again.
        Err(Refusal::UnknownWorker) => return,
        Err(refusal) => return state.send(vec![id], ToRunner::Refused(refusal.to_string())),
    };
    state.takeover.hear_inventory(state.now);
    if state.fleet.get(id).is_none() {
        state.fleet.insert(
            inventory.peer.clone(),
            build.clone(),
            account,
            rng.random(),
            state.throughput.fleet(),
        );
        let timing = account.and_then(|account| ledger.members().account(account).uplink);
        if let Some(timing) = timing.filter(|timing| timing.worker == id) {
            state.fleet.note_timing(id, Some(timing.bytes_per_second), timing.at, state.now);
        }
        if is_notary {
            retry::forget_back_offs(state);
            // It may have been given a larger disk.
            state.jobs.values_mut().for_each(|job| job.too_large_for.retain(|&(_, notary)| notary != id));
        }
    }
    state.fleet.set_build(id, build);
    state.set_peer(inventory.peer);
    state.fleet.update(id, |runner| {
        (runner.cores, runner.disk_bytes) = (inventory.cores, inventory.disk_bytes);
        (runner.offer, runner.suspect_since, runner.leaving) = (inventory.offer, None, false);
        // The report that a worker has called may have been lost with the last session.
        runner.call_rounds = None;
        runner.unlisted = runner.holdings().collect();
    });
    state.takeover.unread_pages.retain(|&(runner, _)| runner != id);
    splits::take_inventory(state, ledger, id, &inventory.holding);
    take_holdings(state, ledger, id, inventory.holding);
    let capabilities = inventory.running.into_iter().map(|capability| capability.body);
    let (mut prefetches, attempts): (Vec<_>, _) =
        capabilities.partition(|capability| capability.kind == AttemptKind::Prefetch);
    // An earlier leader's copy of a split is ordered again, if it is still wanted.
    for copy in prefetches.extract_if(.., |capability| capability.grant != Grant::Attachments) {
        if !splits::is_of(state, copy.attempt, id) {
            state.send(vec![id], ToRunner::End(copy.attempt));
        }
    }
    prefetch::take_inventory(state, ledger, id, &prefetches);
    take_attempts(state, ledger, id, attempts.into_iter());
}

/// Takes in a further page of an inventory. A new leader may be sent thousands at once, and reads them as it has time.
pub(super) fn take_page(state: &mut State, ledger: &Ledger, runner: NodeId, page: Vec<Holding>) {
    // Two holders for each output of all active jobs take about 300 MB.
    let pages_max = 2 * ACTIVE_TASKS_MAX as usize / Inventory::PAGE;
    if state.is_expecting_runners() && state.takeover.unread_pages.len() < pages_max {
        state.takeover.unread_pages.push_back((runner, page));
    } else {
        take_holdings(state, ledger, runner, page);
    }
}

/// Reads as many of those as this step has time to follow up.
pub(crate) fn read_pages(state: &mut State, ledger: &Ledger) {
    for _ in 0..TAKEOVER_TASKS_PER_STEP.saturating_sub(state.dirty.len()) / Inventory::PAGE {
        let Some((runner, page)) = state.takeover.unread_pages.pop_front() else { return };
        take_holdings(state, ledger, runner, page);
    }
}

/// Takes in one page. What the runner was known to hold counts as held until the last page has passed without it.
fn take_holdings(state: &mut State, ledger: &Ledger, runner: NodeId, holdings: Vec<Holding>) {
    let is_last = holdings.len() != Inventory::PAGE;
    let (mut ended, mut believed) = (BTreeSet::new(), Vec::new());
    for Holding { job: id, task, root, kept } in holdings {
        let Some(job) = ledger.running_job(id).filter(|_| !early::is_to_be_forgotten(state, ledger, id))
        else {
            ended.extend((ended.len() < FORGETTINGS_MAX).then_some(id));
            continue;
        };
        state.fleet.involve(id, runner);
        let (Some(holder), true) =
            (state.fleet.get(runner), job.pipeline.contains(task) && state.jobs.contains_key(&id))
        else {
            continue;
        };
        if !passes::suffices(state, job, task, kept) {
            state.send(vec![runner], ToRunner::Discard { job: id, task });
            continue;
        }
        let claimant = holder.account.filter(|_| !state.task(id, task).holders.contains(&(runner, root)));
        if claimant.is_none() || claims::is_holding_plausible(state, job, task, holder, root) {
            claimant.into_iter().for_each(|_| note_claim(state, job, task, runner));
            let bytes = estimate::held_bytes(state, job, task).unwrap_or(0);
            believed.push((id, task, root, kept.share_of(bytes, job.pipeline.pieces(task))));
        }
    }
    if is_last {
        let mut lost = BTreeSet::new();
        state.fleet.update(runner, |runner| lost = std::mem::take(&mut runner.unlisted));
        // Readers would wait for ever at a notary that is believed to hold what it has deleted.
        if state.fleet.get(runner).is_some_and(|it| it.is_notary() && it.has_deleted) {
            state.fleet.update(runner, |notary| notary.has_deleted = false);
            state.send(vec![runner], ToRunner::TakeInventory);
        }
        for (job, task) in lost {
            state.remove_holder(job, task, runner);
            // It would otherwise be the first choice for making the output again.
            if state.fleet.get(runner).is_some_and(|it| !it.is_notary()) {
                state.avoid(job, task, runner);
            }
        }
    }
    believed
        .into_iter()
        .for_each(|(job, task, root, bytes)| state.add_holder(job, task, runner, root, bytes));
    ended.into_iter().for_each(|job| state.send(vec![runner], ToRunner::Forget(job)));
}

/// A worker is believed to hold an output that it was not known to hold.
fn note_claim(state: &mut State, job: &Job, task: TaskId, worker: NodeId) {
    let (now, unnoticed) = (state.now, outputs::unnoticed_time(state));
    let patience = outputs::patience(state, job, task.stage);
    if state.task(job.id, task).absence.is_away() {
        state.are_leavers_gone.push(state.fleet.get(worker).and_then(|it| it.account), false);
    }
    // A restoration that is well under way goes on. A withholder would otherwise come back just before each one ends.
    let is_far_on = |it: &AttemptState| it.kind == AttemptKind::Restore && now > it.started + unnoticed;
    let is_nearly_restored = state.attempts_at(job.id, task).any(is_far_on);
    let soft = state.task_mut(job.id, task);
    soft.wants_copy |= is_nearly_restored;
    soft.held_since = now;
    soft.absence.end(now, patience, unnoticed);
    soft.strangers_believed += u8::from(!claims::is_signer(job, task, worker));
    // An auditor holds the output too, but was drawn from the whole fleet, and is not one of the shuffle's workers.
    let is_producer = job.task(task).signers.first().is_some_and(|it| it.commitment.signer == worker);
    if job.feeds_a_shuffle(task.stage) && is_producer {
        *state.stage_mut(job.id, task.stage).given.entry(worker).or_default() += 1;
    }
}

fn take_attempts(
    state: &mut State,
    ledger: &Ledger,
    runner: NodeId,
    capabilities: impl Iterator<Item = FetchCapability>,
) {
    let (mut forgotten, mut ended) = (state.attempts_of(runner), BTreeSet::new());
    for capability in capabilities {
        if !early::is_to_be_forgotten(state, ledger, capability.job) {
            state.fleet.involve(capability.job, runner);
        }
        let is_open =
            forgotten.remove(&capability.attempt) || state.attempts.contains_key(&capability.attempt);
        if !is_open && !adopt(state, ledger, runner, &capability) {
            state.send(vec![runner], ToRunner::End(capability.attempt));
            // The attempt may write its output before it hears of its end, and no later inventory need come.
            if early::is_to_be_forgotten(state, ledger, capability.job) && ended.insert(capability.job) {
                state.send(vec![runner], ToRunner::Forget(capability.job));
            }
            continue;
        }
        state
            .attempts
            .entry(capability.attempt)
            .and_modify(|attempt| attempt.capability_expires = capability.expires);
        state.lacking_sources.insert(capability.attempt);
        state.dirty.insert((capability.job, capability.task));
    }
    forgotten.into_iter().for_each(|attempt| attempts::fail(state, ledger, attempt));
}

/// Takes on an earlier leader's attempt, if it may be.
fn adopt(state: &mut State, ledger: &Ledger, runner: NodeId, capability: &FetchCapability) -> bool {
    let FetchCapability { job, plan, task, attempt, kind, expires, .. } = *capability;
    // An early job that was begun afresh at the close may have fewer mappers than it had.
    let Some(job) = state.running_job(ledger, job).filter(|job| job.pipeline.contains(task)) else {
        return false;
    };
    // Snapshots of whole disks take the ledger back with no new epoch, and the attempt's term is still among ours.
    // And a PC may have slept through the end of its mapper's pass.
    if !job.has_plan(passes::mix_into(state, job, task, plan)) {
        return false;
    }
    // No leader has counted on an expired one for minutes, and to adopt it would be to renew it.
    let has_expired = expires < state.date();
    let has_failed =
        state.fleet.get(runner).is_some_and(|it| state.task(job.id, task).avoided.contains(&it.principal()));
    if !state.takeover.adopt(attempt) || has_expired || has_failed {
        return false;
    }
    attempts::begin(state, job, task, kind, runner, attempt);
    if let Some(reading) = state.attempts.get_mut(&attempt).and_then(|attempt| attempt.reading.as_mut()) {
        reading.is_inherited = true;
    }
    true
}
