//! What runners report between inventories.

use std::time::Duration;

use assay_commitment::{NodeId, Root};
use assay_dataflow::{JobId, TaskId};
use assay_ledger::{AccountId, Command, Job, Ledger};
use assay_protocol::{
    Answer, AttemptId, AttemptKind, Finding, Missing, Passed, Progress, Report, TableLocation, ToRunner,
};

use super::{inventory, outcomes};
use crate::{
    Effect, ProposalId,
    params::CAPS_LIFETIME,
    policy::{caps, claims, estimate, retry, shuffle},
    state::{Absence, AttemptState, SlotPool, State},
    step::{attempts, eviction, prefetch, splits},
    throughput::timing,
};

pub(super) fn take(state: &mut State, ledger: &Ledger, runner: NodeId, report: Report) {
    if state.fleet.get(runner).is_none() {
        return;
    }
    match report {
        Report::Answer(answer) => take_answer(state, ledger, runner, answer),
        Report::Fuel { attempt, used } => {
            if let Some(attempt) = state.attempts.get_mut(&attempt).filter(|it| it.runner == runner) {
                attempt.fuel = Some(used);
            }
        }
        Report::Spent { attempt, time } => {
            if let Some(attempt) = state.attempts.get_mut(&attempt).filter(|it| it.runner == runner) {
                attempt.spent = time;
            }
        }
        Report::LargePieces { attempt, pieces } => {
            if let Some(attempt) = state.attempts.get_mut(&attempt).filter(|it| it.runner == runner) {
                attempt.large_pieces = pieces;
            }
        }
        Report::Finding { attempt, finding } => take_finding(state, ledger, runner, attempt, finding),
        Report::Copied { attempt: id, root } => {
            if let Some(&AttemptState { job, task, kind: AttemptKind::Copy, .. }) =
                attempts::open(state, runner, id)
            {
                add_holder(state, ledger, id, root, None);
                // An output that is handed on again and again ends up on a notary.
                state.count_failure(job, task, runner);
                state.end_attempt(id);
            }
        }
        Report::Saved(job) => prefetch::note_saved(state, ledger, job),
        Report::Prefetched(id) if prefetch::is_of(state, id, runner) => state.prefetches.complete(id),
        Report::Prefetched(id) if splits::is_of(state, id, runner) => splits::complete(state, ledger, id),
        Report::GaveUp { attempt, .. } if splits::is_of(state, attempt, runner) => {
            splits::give_up(state, attempt)
        }
        Report::Prefetched(id) => {
            if let Some(&AttemptState { job, task, .. }) = attempts::open(state, runner, id)
                && let Some(job) = ledger.running_job(job)
            {
                splits::note_held(state, job, task, runner);
            }
        }
        Report::GaveUp { attempt, .. } if prefetch::is_of(state, attempt, runner) => {
            prefetch::fail(state, attempt)
        }
        Report::GaveUp { attempt, error } => outcomes::gave_up(state, ledger, runner, attempt, error),
        Report::NoRoom { attempt, upload_bytes } => outcomes::no_room(state, runner, attempt, upload_bytes),
        Report::Suspects { attempt, producers } => {
            outcomes::name_suspects(state, ledger, runner, attempt, &producers)
        }
        Report::StoreFull { job, bytes } => eviction::on_full_store(state, ledger, runner, job, bytes),
        Report::Progress(reports) => {
            for Progress { attempt, missing } in reports {
                if state.attempts.get(&attempt).is_some_and(|it| it.runner == runner) {
                    state.note_progress(attempt, &missing);
                }
            }
        }
        Report::Dropped { job, task } => {
            if state.fleet.get(runner).is_some_and(|runner| runner.holds(job, task)) {
                state.remove_holder(job, task, runner);
                state.count_failure(job, task, runner);
                state.fleet.penalize(runner, state.now, Duration::ZERO);
            }
        }
        Report::Summon { worker, id } => state
            .effects
            .push(Effect::Send { to: vec![worker], message: ToRunner::Summoned { notary: runner, id } }),
        Report::UplinkTimed { worker, bytes_per_second } => {
            timing::finish(state, runner, worker, bytes_per_second)
        }
        Report::LinkLimit(rate) => state.fleet.update(runner, |notary| notary.link_limit = Some(rate)),
        Report::Moved(peer) => state.set_peer(peer),
        Report::Passed(costs) => costs.into_iter().for_each(|it| take_passed(state, ledger, runner, it)),
        Report::Called(is_called) => state.fleet.update(runner, |notary| {
            notary.call_rounds =
                (!is_called && notary.is_notary()).then(|| notary.call_rounds.unwrap_or_default())
        }),
        Report::Holdings(page) => inventory::take_page(state, ledger, runner, page),
        Report::Cores(cores) => {
            state.fleet.update(runner, |runner| runner.cores = cores);
            if cores == 0 {
                attempts::fail_all_of(state, ledger, runner);
            }
        }
        // Its attempts stay open, under the usual deadlines. So an orderly pause wastes nothing and is not penalized.
        Report::Draining => state.fleet.update(runner, |runner| runner.cores = 0),
        Report::Offer(offer) => state.fleet.update(runner, |runner| runner.offer = offer),
        Report::DiskLimit(bytes) => state.fleet.update(runner, |runner| runner.disk_bytes = bytes),
        // A polite departure: its attempts go to others at once, and its sole copies are handed over.
        Report::Leaving => {
            state.fleet.update(runner, |runner| runner.leaving = true);
            attempts::fail_all_of(state, ledger, runner);
            for (job, task) in state.holdings_of(runner) {
                state.task_mut(job, task).holders_changed = true;
                state.dirty.insert((job, task));
            }
        }
    }
}

/// A stop lasts one lease, so the notary is told each time that it names a worker whose account is over its cap.
/// The ledger says whose worker it is, since this leader may not have heard from it yet.
fn take_passed(state: &mut State, ledger: &Ledger, notary: NodeId, passed: Passed) {
    let Passed { job, worker, sent_bytes, .. } = passed;
    state.forwarded_bytes = state.forwarded_bytes.saturating_add(sent_bytes);
    if let (Ok(account), Some(_)) = (ledger.members().admit(worker), ledger.running_job(job))
        && state.running_job(ledger, job).is_none_or(|active| charge_passing(state, active, account, passed))
    {
        return;
    }
    state.send(vec![notary], ToRunner::StopPassing { job, worker });
}

/// Returns whether more may pass for the account.
fn charge_passing(state: &mut State, job: &Job, account: AccountId, passed: Passed) -> bool {
    let (now, passing) = (state.now, state.job_mut(job.id).passing.entry(account).or_default());
    passing.charge(passed, now);
    let is_known_within =
        passing.caps.is_some_and(|(caps, at)| now < at + CAPS_LIFETIME && passing.is_within(caps));
    // A new leader has yet to hear what its predecessor assigned.
    if is_known_within || state.is_expecting_runners() {
        return true;
    }
    // Most accounts pass a few pieces, and what a reducer is allowed beyond the margin takes a visit to every mapper.
    let (passing, margins) = (&state.jobs[&job.id].passing[&account], caps::of(state, job, account, &[]));
    let caps =
        if passing.is_within(margins) { margins } else { caps::of(state, job, account, &passing.assigned) };
    let passing = state.job_mut(job.id).passing.entry(account).or_default();
    passing.caps = Some((caps, now));
    passing.over_cap_since = (!passing.is_within(caps)).then(|| passing.over_cap_since.unwrap_or(now));
    passing.over_cap_since.is_none()
}

fn take_answer(state: &mut State, ledger: &Ledger, runner: NodeId, answer: Box<Answer>) {
    let (said, id) = (&answer.commitment.body, answer.commitment.body.attempt);
    let Some(&AttemptState { job, task, kind, pool, .. }) = attempts::open(state, runner, id) else { return };
    let is_backdated = |job| claims::is_backdated(job, &state.attempts[&id], said.manifest);
    if (said.job, said.task) != (job, task)
        || !kind.runs_kernel()
        || pool == SlotPool::Notary
        || ledger.running_job(job).is_some_and(is_backdated)
    {
        return attempts::fail(state, ledger, id);
    }
    let bytes = match &answer.table {
        TableLocation::Inline(table) => Some(table.bytes()),
        TableLocation::Stored(ack) => Some(ack.body.bytes),
        TableLocation::Omitted => None,
    };
    let is_crowded = ledger.running_job(job).is_some_and(|job| shuffle::is_crowded(state, job, task.stage));
    if kind == AttemptKind::Audit && is_crowded {
        // Auditors are drawn from the whole fleet. If they took the place of holders that leave, the shuffle would spread over it.
        state.discard(job, task, runner);
    } else {
        add_holder(state, ledger, id, said.root, bytes);
        state.task_mut(job, task).last_worker = Some(runner);
    }
    if let Some(job) = ledger.running_job(job) {
        prefetch::note_ran(state, job, runner);
        splits::note_held(state, job, task, runner);
    }
    let command = match ledger.running_job(job).and_then(|job| job.pipeline.stage(task.stage).budget) {
        Some(_) => Command::MeteredAnswer { answer, kind, fuel: state.attempts[&id].fuel },
        None => Command::Answer { answer, kind },
    };
    propose_outcome(state, id, command);
}

fn take_finding(state: &mut State, ledger: &Ledger, runner: NodeId, id: AttemptId, finding: Finding) {
    let Some(&AttemptState { job, task, pool: SlotPool::Notary, lacks_room, keeps_nothing, .. }) =
        attempts::open(state, runner, id)
    else {
        return;
    };
    if let Finding::Ran { answer, blame: Some(_), .. } = &finding {
        state.task_mut(job, task).diagnosed = Some(answer.commitment.body.root);
    }
    let joint = ledger.running_job(job).filter(|job| job.pipeline.has_joint_seals(task.stage));
    match &finding {
        Finding::Sealed { root, holds: true, .. } if let Some(job) = joint => {
            let is_current = job.sealed_root(task) == Some(*root);
            for member in job.pipeline.consumers(task).filter(|_| is_current) {
                let output = job.task(member).output.as_ref().expect("its root was sealed");
                estimate::note_sealed(state, job, member);
                if !lacks_room {
                    note_held(state, job.id, member, runner, output.root, output.bytes);
                }
            }
        }
        Finding::Ran { .. } if keeps_nothing => state.discard(job, task, runner),
        Finding::Ran { answer, .. } => add_holder(state, ledger, id, answer.commitment.body.root, None),
        Finding::Sealed { root, holds: true, .. } | Finding::Persisted { root } if !lacks_room => {
            add_holder(state, ledger, id, *root, None)
        }
        _ => {}
    }
    propose_outcome(state, id, Command::Finding { job, task, finding, at: state.date() });
}

/// Records that an attempt's runner now holds an output of its task. Without a size, it is that of the ledger's output.
fn add_holder(state: &mut State, ledger: &Ledger, id: AttemptId, root: Root, bytes: Option<u64>) {
    let AttemptState { job, task, runner, .. } = state.attempts[&id];
    if ledger.running_job(job).is_some_and(|job| retry::follows_churn(state, job, &state.attempts[&id])) {
        state.task_mut(job, task).failures = 0;
    }
    let kept_bytes = ledger.running_job(job).and_then(|job| {
        let bytes = bytes.or_else(|| estimate::held_bytes(state, job, task))?;
        Some(state.stage(job.id, task.stage).pass.reducers.share_of(bytes, job.pipeline.pieces(task)))
    });
    note_held(state, job, task, runner, root, kept_bytes.unwrap_or(0));
}

fn note_held(state: &mut State, job: JobId, task: TaskId, runner: NodeId, root: Root, bytes: u64) {
    state.add_holder(job, task, runner, root, bytes);
    let (now, soft) = (state.now, state.task_mut(job, task));
    soft.wants_copy = false;
    soft.slow_for = Duration::ZERO;
    soft.absence = Absence::default();
    soft.held_since = now;
}

fn propose_outcome(state: &mut State, id: AttemptId, command: Command) {
    // An outcome shows that all its inputs arrived. It must not pass for a report of when they did.
    let fetched = state.attempts[&id].fetched;
    state.note_progress(id, &Missing::default());
    state.attempts.entry(id).and_modify(|attempt| (attempt.is_reported, attempt.fetched) = (true, fetched));
    state.effects.push(Effect::Propose { proposal: ProposalId::Outcome(id), command });
}
