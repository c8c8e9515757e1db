//! Ordering copies of the mappers' input, and noting who has them. `policy::splits` says what they are for.

use std::{collections::BTreeSet, sync::Arc};

use assay_commitment::NodeId;
use assay_dataflow::TaskId;
use assay_ledger::{Job, Ledger};
use assay_protocol::{
    Assignment, AttemptId, AttemptKind, FORMATS, FetchCapability, Holding, PieceRange, PlanId, ToRunner,
};

use crate::{
    Effect,
    params::{CANDIDATES_MAX, HOLDERS_LISTED_MAX, SPLIT_HOLDERS},
    policy::{estimate, sources, splits},
    state::{RunnerState, SplitTransfer, State},
};

pub(super) fn tick(state: &mut State, ledger: &Ledger, reviewed: &BTreeSet<NodeId>) {
    let full = state.fleet.those(reviewed).filter(|worker| splits::has_lost_copies(state, worker));
    for worker in full.map(RunnerState::id).collect::<Vec<_>>() {
        state.splits.retain_of(worker, |_| false);
    }
    for id in state.splits.transfers.keys().copied().collect::<Vec<_>>() {
        review(state, ledger, id);
    }
    // A gateway of the previous release would sign the wrong capability. And a new leader has yet to hear of most copies.
    if ledger.format() >= FORMATS.newest && !state.is_expecting_runners() {
        state.active_jobs(ledger).into_iter().for_each(|job| order_copies(state, job));
    }
}

/// Ends a transfer that is late or has lost either of its ends, and renews the capability of any other when that is due.
fn review(state: &mut State, ledger: &Ledger, id: AttemptId) {
    let SplitTransfer { split, worker, ref sources, due, capability_expires } = state.splits.transfers[&id];
    let is_here = |id: &NodeId| state.fleet.get(*id).is_some_and(|it| it.suspect_since.is_none());
    let Some(job) =
        state.running_job(ledger, split.0).filter(|_| is_here(&worker) && sources.iter().any(is_here))
    else {
        end(state, id);
        return;
    };
    if state.now >= due {
        *state.splits.failures.entry(split).or_default() += 1;
        end(state, id);
    } else if capability_expires < state.date() + FetchCapability::LIFETIME_SECONDS * 2 / 3 {
        let task = (job.id, PlanId::default(), TaskId::new(job.pipeline.input_stage(), split.1));
        let renewed = FetchCapability::new(
            job.assigned_pipeline(),
            task,
            id,
            AttemptKind::Prefetch,
            worker,
            state.date(),
        );
        state.splits.transfers.entry(id).and_modify(|it| it.capability_expires = renewed.expires);
        state.effects.push(Effect::Renew(renewed));
    }
}

/// The splits with the fewest holders go first. A split has one transfer at a time, and so has a worker in each direction.
fn order_copies(state: &mut State, job: &Job) {
    if !splits::are_copies_wanted(state, job) || !state.is_admitted(job.id) {
        return;
    }
    let transfers = || state.splits.transfers.values();
    let moving: BTreeSet<_> = transfers().map(|it| it.split).collect();
    let mut sending: BTreeSet<_> = transfers().map(|it| it.sources[0]).collect();
    let mut receiving: BTreeSet<_> = transfers().map(|it| it.worker).collect();
    let stage = job.pipeline.input_stage();
    let at_rest = (0..job.pipeline.stage(stage).tasks).filter(|&index| !moving.contains(&(job.id, index)));
    let counted = at_rest.map(|index| {
        let id = TaskId::new(stage, index);
        (splits::holders(state, job, id).filter(|holder| !holder.leaving).count(), id)
    });
    let mut short: Vec<_> = counted.filter(|&(holders, _)| holders < SPLIT_HOLDERS).collect();
    short.sort();
    for (_, id) in short {
        if state.splits.transfers.len() >= splits::transfers_max(state) {
            return;
        }
        let is_free =
            |holder: &RunnerState| !sending.contains(&holder.id()) && estimate::is_idle(state, holder);
        let mut sources: Vec<_> = splits::holders(state, job, id).collect();
        // A source that has held a transfer up is not asked first again.
        let turn = state.splits.failures.get(&(job.id, id.index)).map_or(0, |&failures| failures as usize);
        let first = turn.checked_rem(sources.len()).unwrap_or(0);
        sources.rotate_left(first);
        sources.sort_by_key(|holder| !is_free(holder));
        if !sources.first().is_some_and(|first| is_free(first)) {
            continue;
        }
        let sources: Vec<_> = sources.into_iter().take(HOLDERS_LISTED_MAX).map(RunnerState::id).collect();
        let Some(worker) = next_taker(state, job, id, &receiving) else { return };
        sending.insert(sources[0]);
        receiving.insert(worker);
        order(state, job, id, worker, sources);
    }
}

/// Copies are offered to the accounts in turn, so that neither speed nor many workers get an account more than its share.
fn next_taker(state: &mut State, job: &Job, id: TaskId, receiving: &BTreeSet<NodeId>) -> Option<NodeId> {
    let (accounts, first) = (state.fleet.eligible_accounts(), state.splits.next_account);
    let turns = first..first + accounts.len().min(CANDIDATES_MAX);
    let found = turns.clone().find_map(|turn| {
        // A job's id is random, so no account can arrange to be first.
        let account = accounts[(turn + job.id.0 as u32 as usize) % accounts.len()];
        let mut free = state.fleet.of_account(account).filter(|worker| !receiving.contains(&worker.id()));
        Some((turn, free.find(|worker| splits::may_take(state, job, id, worker))?.id()))
    });
    state.splits.next_account = found.map_or(turns.end, |(turn, _)| turn + 1);
    found.map(|(_, worker)| worker)
}

fn order(state: &mut State, job: &Job, task: TaskId, worker: NodeId, sources: Vec<NodeId>) {
    state.last_attempt.0 += 1;
    let (attempt, split) = (state.last_attempt, (job.id, task.index));
    let peers = sources.iter().filter_map(|&id| state.fleet.get(id)).map(|it| it.peer.clone()).collect();
    let assignment = Assignment {
        job: job.id,
        task,
        attempt,
        kind: AttemptKind::Prefetch,
        pipeline: job.assigned_pipeline().clone(),
        awaits_close: false,
        sources: Arc::new(sources::parts_from(job, task, peers)),
        kept: PieceRange::ALL,
        replaces: None,
        tally_round: 0,
        diagnose: false,
        is_patient: false,
        granted_bytes: 0,
        attachment_holders: Vec::new(),
        plan: PlanId::default(),
    };
    let failures = state.splits.failures.get(&split).copied().unwrap_or(0);
    let due = state.now + estimate::duration(splits::patience_s(state, job, failures));
    let capability_expires = state.date() + FetchCapability::LIFETIME_SECONDS;
    state.splits.transfers.insert(attempt, SplitTransfer { split, worker, sources, due, capability_expires });
    state.fleet.involve(job.id, worker);
    state.effects.push(Effect::Assign { to: worker, assignment });
}

/// Whether the transfer is under way, and is this worker's.
pub(crate) fn is_of(state: &State, id: AttemptId, worker: NodeId) -> bool {
    state.splits.transfers.get(&id).is_some_and(|transfer| transfer.worker == worker)
}

/// The worker says that it has all of the split.
pub(crate) fn complete(state: &mut State, ledger: &Ledger, id: AttemptId) {
    let Some(SplitTransfer { split, worker, .. }) = end(state, id) else { return };
    state.splits.failures.remove(&split);
    if let Some(job) = state.running_job(ledger, split.0) {
        note_held(state, job, TaskId::new(job.pipeline.input_stage(), split.1), worker);
    }
}

/// The worker has given up. The transfer keeps its place until it is due, or workers could have one ordered at every tick.
pub(crate) fn give_up(state: &mut State, id: AttemptId) {
    let worker = state.splits.transfers.get(&id).map(|transfer| transfer.worker);
    state.send(worker.into_iter().collect(), ToRunner::End(id));
}

fn end(state: &mut State, id: AttemptId) -> Option<SplitTransfer> {
    state.splits.transfers.remove(&id).inspect(|it| state.send(vec![it.worker], ToRunner::End(id)))
}

/// A worker has fetched a task's input, to run it or to keep it.
pub(crate) fn note_held(state: &mut State, job: &Job, id: TaskId, worker: NodeId) {
    if splits::is_split(job, id) && state.fleet.get(worker).is_some_and(|it| !it.is_notary()) {
        let bytes = splits::bytes(state, job);
        state.splits.add((job.id, id.index), worker, bytes, |it| state.fleet.get(it).is_some());
    }
}

/// Compares the splits on the first page of a worker's inventory with those on record. A claim would earn a worker repairs, and keep real
/// copies from being made. So only a leader that has just taken over believes any that it does not know of.
pub(crate) fn take_inventory(state: &mut State, ledger: &Ledger, worker: NodeId, holdings: &[Holding]) {
    let listed: BTreeSet<_> = holdings.iter().filter_map(|it| Some((it.job, it.split()?))).collect();
    state.splits.retain_of(worker, |split| listed.contains(&split));
    if !state.takeover.has_inherited_jobs || state.now > state.reconnect_time() + assay_liveness::LEASE {
        return;
    }
    for (job, index) in listed {
        let Some(job) = state.running_job(ledger, job) else { continue };
        let (id, share) =
            (TaskId::new(job.pipeline.input_stage(), index), splits::share_of_account(state, job));
        let has_room =
            state.fleet.get(worker).is_some_and(|it| splits::is_within_share(state, job, it, share));
        if has_room && job.pipeline.contains(id) && job.task(id).output.is_some() {
            note_held(state, job, id, worker);
        }
    }
}
