//! Starting and ending prefetches. `policy::prefetch` says what they are for.

use std::time::Duration;

use assay_commitment::NodeId;
use assay_dataflow::JobId;
use assay_ledger::{Job, Ledger, Upload};
use assay_protocol::{AttemptId, FetchCapability, Prefetch, ToRunner};

use crate::{
    Effect,
    params::{PREFETCHES_PER_WORKER, SCANNED_MAX, UPLOAD_IDLE_MAX},
    policy::prefetch::{self, PrefetchOrder},
    state::{Excuse, PrefetchLease, RunnerState, State},
};

pub(super) fn tick(state: &mut State, ledger: &Ledger) {
    let has_expired =
        |lease: &PrefetchLease| (state.now - lease.started).as_secs() > FetchCapability::LIFETIME_SECONDS;
    let expired = state.prefetches.under_way().filter(|(_, lease)| has_expired(lease));
    expired.map(|(id, _)| id).collect::<Vec<_>>().into_iter().for_each(|id| fail(state, id));

    let mut uploads: Vec<_> = state.prefetches.inputs.keys().filter_map(|&id| ledger.upload(id)).collect();
    // A submitter who has gone away must not keep volunteers' disks.
    for idle in uploads.extract_if(.., |it| is_idle(state, it.job)).collect::<Vec<_>>() {
        for (id, lease) in state.prefetches.forget_job(idle.job) {
            state.send(vec![lease.worker], ToRunner::End(id));
        }
    }
    if uploads.is_empty() {
        return;
    }
    // Uploads take turns, for as long as there is room and any of them can start one.
    let mut room = prefetch::room(state);
    while room > 0 && !uploads.is_empty() {
        uploads.retain(|upload| {
            let has_started = room > 0 && start_one(state, upload);
            room -= usize::from(has_started);
            has_started
        });
    }
}

fn is_idle(state: &State, job: JobId) -> bool {
    state.now > state.prefetches.inputs[&job].last_saved + UPLOAD_IDLE_MAX
}

fn start_one(state: &mut State, upload: &Upload) -> bool {
    prefetch::next_attachments(state, upload).is_some_and(|wanted| offer(state, upload, wanted))
}

/// Offers a prefetch to the accounts in turn, so that neither speed nor many workers get an account more than its share.
fn offer(state: &mut State, upload: &Upload, wanted: PrefetchOrder) -> bool {
    let job = upload.job;
    let (accounts, first) = (state.fleet.eligible_accounts(), state.prefetches.inputs[&job].next_account);
    let turns = first..first + accounts.len().min(SCANNED_MAX);
    let taker = |turn: usize| {
        let workers = state.fleet.of_account(accounts[turn % accounts.len()]);
        let workers = workers.filter(|worker| worker.can_run(&upload.draft));
        let able =
            workers.filter(|worker| prefetch::may_take(state, job, &wanted, worker)).map(RunnerState::id);
        Some((turn, able.min_by_key(|&worker| state.prefetches.of_worker(worker).count())?))
    };
    let found = turns.clone().find_map(taker);
    state.prefetches.input_mut(job, state.now).next_account = found.map_or(turns.end, |(turn, _)| turn + 1);
    found.map(|(_, worker)| order(state, job, wanted, worker)).is_some()
}

fn order(state: &mut State, job: JobId, wanted: PrefetchOrder, worker: NodeId) {
    let (bytes, PrefetchOrder { names, source }) = (wanted.bytes(), wanted);
    state.last_attempt.0 += 1;
    let attempt = state.last_attempt;
    state.fleet.involve(job, worker);
    state.prefetches.begin(attempt, PrefetchLease { job, bytes, worker, source, started: state.now });
    let holders = source.and_then(|id| state.fleet.get(id)).map(|it| it.peer.clone()).into_iter().collect();
    let prefetch = Prefetch { job, attempt, names, holders };
    state.effects.push(Effect::Prefetch { to: worker, prefetch });
}

/// A notary has saved one of an upload's parts, which come after its attachments.
pub(crate) fn note_saved(state: &mut State, ledger: &Ledger, job: JobId) {
    if ledger.upload(job).is_some() {
        state.prefetches.input_mut(job, state.now).last_saved = state.now;
    }
}

/// The upload has become a job. Its tasks will fetch what has not arrived yet, so that is not fetched twice.
pub(crate) fn note_acknowledged(state: &mut State, job: &Job) {
    let unfinished = state.prefetches.under_way().filter(|(_, lease)| lease.job == job.id);
    unfinished.map(|(id, _)| id).collect::<Vec<_>>().into_iter().for_each(|id| end(state, id));
}

/// A worker has run one of the job's tasks, so it has the attachments.
pub(crate) fn note_ran(state: &mut State, job: &Job, worker: NodeId) {
    if !prefetch::shared_attachments(&job.pipeline).is_empty() {
        state.prefetches.input_mut(job.id, state.now).attachment_holders.insert(worker);
    }
}

/// Whether the prefetch is open, and is this worker's.
pub(crate) fn is_of(state: &State, id: AttemptId, worker: NodeId) -> bool {
    state.prefetches.get(id).is_some_and(|lease| lease.worker == worker)
}

/// Compares the prefetches in a worker's inventory with those on record. It takes on an earlier leader's, whose fetch capabilities
/// prove that they were ordered. Whether each is complete follows in a report.
pub(crate) fn take_inventory(
    state: &mut State,
    ledger: &Ledger,
    worker: NodeId,
    capabilities: &[FetchCapability],
) {
    let recorded: Vec<_> = state.prefetches.of_worker(worker).map(|(id, _)| id).collect();
    let is_lost = |id: &AttemptId| capabilities.iter().all(|capability| capability.attempt != *id);
    recorded.iter().copied().filter(is_lost).for_each(|id| fail(state, id));
    for capability in capabilities.iter().filter(|capability| !recorded.contains(&capability.attempt)) {
        if adopt(state, ledger, worker, capability).is_none() {
            state.send(vec![worker], ToRunner::End(capability.attempt));
        }
    }
}

fn adopt(state: &mut State, ledger: &Ledger, worker: NodeId, capability: &FetchCapability) -> Option<()> {
    let running = ledger.running_job(capability.job);
    let pipeline =
        running.map(|job| &job.pipeline).or(ledger.upload(capability.job).map(|upload| &upload.draft))?;
    let has_room = state.prefetches.of_worker(worker).count() < PREFETCHES_PER_WORKER;
    (has_room && state.takeover.adopt(capability.attempt)).then_some(())?;
    let bytes = prefetch::total_bytes(&prefetch::shared_attachments(pipeline));
    let lease = PrefetchLease { job: capability.job, bytes, worker, source: None, started: state.now };
    state.fleet.involve(capability.job, worker);
    state.prefetches.begin(capability.attempt, lease);
    let input = state.prefetches.input_mut(capability.job, state.now);
    // The accounts' turns go on from about where the earlier leader left them.
    input.next_account += 1;
    Some(())
}

/// Forgets all that a departed worker had prefetched.
pub(crate) fn remove_worker(state: &mut State, worker: NodeId) {
    let leases: Vec<_> = state.prefetches.of_worker(worker).map(|(id, _)| id).collect();
    leases.into_iter().for_each(|id| fail(state, id));
    state.prefetches.inputs.values_mut().for_each(|input| _ = input.attachment_holders.remove(&worker));
}

/// Ends a prefetch that its worker has lost or given up. Its submitter may never have sent the attachments, so that
/// brings no probation. It gets no other for a while, which keeps it from having the attachments sent again and again.
pub(crate) fn fail(state: &mut State, id: AttemptId) {
    if let Some(&PrefetchLease { worker, .. }) = state.prefetches.get(id) {
        state.fleet.blame(worker, state.now, Duration::ZERO, Excuse::SharedInput);
        end(state, id);
    }
}

fn end(state: &mut State, id: AttemptId) {
    if let Some(lease) = state.prefetches.end(id) {
        state.send(vec![lease.worker], ToRunner::End(id));
    }
}
