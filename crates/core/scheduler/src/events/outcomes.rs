//! How attempts end: with an outcome that the ledger takes or refuses, or by being given up.

use assay_commitment::NodeId;
use assay_dataflow::TaskId;
use assay_ledger::{Command, Job, Ledger, Outcome};
use assay_protocol::{AttemptError, AttemptId, AttemptKind, FailureKind};

use super::laps;
use crate::{
    Outage, ProposalId, backstop,
    params::{CLAIMS_MAX, FAILED_READS_MAX, SAMPLES_TRUSTED},
    policy::{claims, estimate, redo, retry, suspects, verdicts},
    standstill,
    state::{AttemptState, Excuse, SlotPool, State},
    step::{
        attempts,
        eviction::{self, FullDisk},
        probation, withheld,
    },
};

pub(super) fn decided(state: &mut State, ledger: &Ledger, proposal: ProposalId, outcome: Option<Outcome>) {
    state.proposed.remove(&proposal);
    match proposal {
        ProposalId::Draw(job, task) | ProposalId::EndAudit(job, task, _) => {
            _ = state.dirty.insert((job, task))
        }
        ProposalId::Outcome(id) => outcome_decided(state, ledger, id, outcome),
        ProposalId::Fail(_)
        | ProposalId::Grow(_)
        | ProposalId::WaiveLength(..)
        | ProposalId::Unrunnable
        | ProposalId::Passes
        | ProposalId::Timing(_)
        | ProposalId::Waits
        | ProposalId::Accounts => {}
    }
}

fn outcome_decided(state: &mut State, ledger: &Ledger, id: AttemptId, outcome: Option<Outcome>) {
    let Some(attempt) = state.attempts.get_mut(&id) else { return };
    attempt.is_reported = false;
    let AttemptState { job, task, kind, runner, pool, recomputed, producers_recomputed, started, .. } =
        *attempt;
    let was_overtaken = ledger.running_job(job).is_some_and(|job| job.progress.recomputed > recomputed);
    let is_mapper_replaced = ledger.running_job(job).is_some_and(|job| {
        pool == SlotPool::Wide && claims::producers_recomputed(job, task) > producers_recomputed
    });
    let stale_answers = &mut state.task_mut(job, task).stale_answers;
    match outcome {
        Some(Outcome::Done) => {
            // Workers can go on finishing tasks while the store is down, so only a notary ends what a notary reported.
            state.job_mut(job).outage.take_if(|outage| pool == SlotPool::Notary || !outage.is_from_notary);
            state.job_mut(job).refusals_by_notaries = 0;
            state.job_mut(job).has_outgrown_scratch = false;
            state.stage_mut(job, task.stage).full_notaries.remove(&(runner, kind));
            state.job_mut(job).uploads_in_the_way_bytes.take_if(|_| pool == SlotPool::Notary);
            ledger.running_job(job).into_iter().for_each(|job| learn_from(state, job, id));
            ledger.running_job(job).into_iter().for_each(|job| standstill::note_outcome(state, job, id));
            ledger.running_job(job).into_iter().for_each(|job| withheld::note_outcome(state, job, id));
            ledger.running_job(job).into_iter().for_each(|job| laps::note_outcome(state, job, id));
            if let Some(job) = ledger.running_job(job).filter(|_| pool == SlotPool::Notary) {
                suspects::acquit(state, job, task, kind);
            }
            // Until the next tick finds the output, its worker must not seem to have nothing to send.
            let made = state.attempts[&id].cost.uplink as f64;
            state.fleet.update(runner, |runner| {
                runner.uplink.add_unsent(made);
                (runner.is_stalling, runner.audits_missed) = (false, 0);
            });
            // An output that is lost again and again ends up on a notary.
            if kind == AttemptKind::Restore {
                state.count_failure(job, task, runner);
            }
            // Its answer is recorded, so it does not end as a dropped run.
            state.attempts.entry(id).and_modify(|attempt| attempt.is_reported = true);
        }
        None => {}
        // The notary's inputs were replaced under it. If that counted as a failure, liars that are caught one after
        // another could make a job fail.
        Some(_) if pool == SlotPool::Notary && was_overtaken => {}
        // A reducer reads every mapper, so each liar that is found overtakes it. That costs the liar an account.
        Some(_) if is_mapper_replaced => {}
        Some(_) if *stale_answers < CLAIMS_MAX => {
            *stale_answers += 1;
            if !was_overtaken {
                state.fleet.penalize(runner, state.now, state.now - started);
            }
        }
        Some(_) if pool == SlotPool::Notary => {
            return gave_up(
                state,
                ledger,
                runner,
                id,
                FailureKind::Program.because("its finding was refused"),
            );
        }
        Some(_) => return attempts::fail(state, ledger, id),
    }
    state.end_attempt(id);
}

/// Adds a finished run to what is known of its stage's times and sizes.
fn learn_from(state: &mut State, job: &Job, id: AttemptId) {
    let AttemptState { task, kind, .. } = state.attempts[&id];
    if job.feeds_a_shuffle(task.stage) && kind.runs_kernel() && kind != AttemptKind::Audit {
        let pieces = state.attempts[&id].large_pieces.clone();
        state.stage_mut(job.id, task.stage).large_pieces.insert(task.index, pieces);
    }
    let attempt = &state.attempts[&id];
    // A notary may be much faster than any PC, so its time is taken only for want of another.
    let is_typical =
        attempt.pool != SlotPool::Notary || state.stage(job.id, attempt.task.stage).run_time.get().is_none();
    // A twin that got its input from the first run says nothing of how long a first try takes.
    let is_typical = is_typical && !(attempt.kind == AttemptKind::Produce && attempt.root.is_some());
    if !attempt.kind.runs_kernel() || attempt.kind.is_background(&job.pipeline, attempt.task) || !is_typical {
        return;
    }
    // The first stage's times include its downloads, for which an audit's clock may have stood still.
    let is_first_audit =
        attempt.kind == AttemptKind::Audit && attempt.task.stage == job.pipeline.input_stage();
    let since = attempt
        .fetched
        .or_else(|| redo::attempts::unhindered_since(state, job, attempt).filter(|_| !is_first_audit));
    let (took, task) = (state.now - since.unwrap_or(attempt.started), attempt.task);
    let output = job.task(task).output.as_ref().filter(|_| attempt.kind != AttemptKind::Audit);
    let AttemptState { started, account, has_copy_of_split, .. } = *attempt;
    if let Some(reducers) = job.pipeline.shuffled_to(task.stage) {
        let pieces = attempt.large_pieces.clone();
        let quorum = SAMPLES_TRUSTED.min(state.fleet.eligible_accounts().len() / 2 + 1);
        let skew = &mut state.stage_mut(job.id, reducers).skew;
        skew.push(account, pieces, quorum);
        let large: Vec<_> = skew.large().map(|index| (job.id, TaskId::new(reducers, index))).collect();
        state.dirty.extend(large);
    }
    redo::long_tasks::note_run(state, job, id, took);
    redo::attempts::pass_core_on(state, id);
    if estimate::size_factor(state, job, task) > 1 {
        return;
    }
    let mapped = job.pipeline.shuffled_from(task.stage).and_then(|it| state.stage(job.id, it).all_committed);
    let shortfall = estimate::split_shortfall(job, task);
    let as_usual = |bytes: u64| shortfall.map_or(bytes, |times| (bytes as f64 * times) as u64);
    let (now, stage) = (state.now, state.stage_mut(job.id, task.stage));
    mapped.into_iter().for_each(|mapped| stage.lead_time.push(account, now - mapped.max(started)));
    stage.last_finished = Some(now);
    stage.finishers_started.push(account, started);
    // A run that had a copy of its split would make those that wait for the notaries' link seem late.
    if !has_copy_of_split || stage.run_time.get().is_none() {
        stage.run_time.push(account, took);
    }
    stage.shortest_time = Some(stage.shortest_time.map_or(took, |shortest| shortest.min(took)));
    // A notary's run may have written witnesses that no worker's has.
    let is_usual = !job.task(task).adjudicated || stage.output_bytes.get().is_none();
    let Some(output) = output.filter(|_| is_usual) else { return };
    stage.output_bytes.push(account, as_usual(output.bytes));
    if let Some(table) = &output.table {
        let forwarded = table.0.iter().take(job.pipeline.consumers(task).len());
        let bytes = forwarded.fold(0, |sum, piece| piece.bytes.saturating_add(sum));
        stage.forwarded_bytes.push(account, as_usual(bytes));
    }
}

pub(super) fn gave_up(
    state: &mut State,
    ledger: &Ledger,
    runner: NodeId,
    id: AttemptId,
    error: AttemptError,
) {
    let Some(&AttemptState { job, task, kind, pool, started, has_suspects, .. }) =
        attempts::open(state, runner, id)
    else {
        return;
    };
    let is_outage = error.kind == FailureKind::Unavailable;
    let were_others_in_the_way = retry::are_others_in_the_way(state, &state.attempts[&id]);
    let is_scratch_too_large = retry::is_scratch_too_large(state, &state.attempts[&id], error.kind);
    let lacked_room = state.attempts[&id].lacks_room
        || matches!(error.kind, FailureKind::DiskFull | FailureKind::OutputTooLarge);
    // The alarm may be false, so a helper's full disk evicts nothing yet.
    if state.is_helper(&state.attempts[&id]) {
        standstill::note_failure(state, id, error.kind, lacked_room);
        return state.end_attempt(id);
    }
    let reads_suspects = pool == SlotPool::Notary
        && suspects::may_cause(error.kind)
        && ledger.running_job(job).is_some_and(|job| {
            let read = suspects::read_by(state, job, task, kind);
            read.iter().for_each(|&output| suspects::note(state, job, output, 1));
            !read.is_empty() || has_suspects
        });
    let full_disk = ledger
        .running_job(job)
        .filter(|job| lacked_room && !has_suspects && !(is_outage && job.waits_for_room()))
        .map(|job| eviction::on_full_disk(state, ledger, job, id));
    if full_disk == Some(FullDisk::PassHalved) {
        return state.end_attempt(id);
    }
    let is_cleared = full_disk == Some(FullDisk::Cleared) && error.kind == FailureKind::DiskFull;
    if !is_cleared && !retry::is_waited_out(state, &state.attempts[&id], error.kind) {
        return attempts::end_late_or_given_up(state, ledger, id);
    }
    let is_rescuer = state.is_rescuer(&state.attempts[&id]);
    if let Some(account) = state.attempts[&id].account.filter(|_| is_outage) {
        let now = state.now;
        state.job_mut(job).outage_claims.insert(account, now);
    }
    if is_outage && retry::is_outage_believed(state, job) {
        probation::excuse_outage_claims(state);
    } else if !has_suspects && full_disk.is_none_or(|meaning| meaning == FullDisk::FitsElsewhere) {
        let excuse = if is_outage { Excuse::OutageClaim } else { Excuse::None };
        state.fleet.blame(runner, state.now, state.now - started, excuse);
    }
    // The room that was made is the best place for the retry. But a worker gets only one, since it may be lying.
    let is_retry = state.task(job, task).retries > 0;
    if is_cleared && is_retry && pool != SlotPool::Notary {
        // Nobody knows how much the task needs. If it fits nowhere, it would clear each disk of the fleet in turn.
        state.count_failure(job, task, runner);
    } else if !is_cleared || is_retry {
        state.avoid(job, task, runner);
    }
    // Workers can bring about a notary's run, by lying or by stalling. That must not fail a job that they could have finished.
    let can_do_without_room = pool == SlotPool::Notary
        && ledger
            .running_job(job)
            .is_some_and(|job| !verdicts::is_room_indispensable(state, job, &state.attempts[&id]));
    let is_precaution =
        ledger.running_job(job).is_some_and(|job| suspects::is_precaution(state, job, task, kind));
    state.end_attempt(id);
    // The job may do very well without a rescue, so one that fails must neither fail it nor hold back other attempts.
    let Some(job) = ledger.running_job(job).filter(|_| !is_rescuer) else { return };
    if pool == SlotPool::Notary {
        if !reads_suspects {
            backstop::excuse(state, job, task, error.kind);
        }
        if error.kind == FailureKind::DiskFull
            && let Some(bytes) = retry::ungranted_bytes(job, task, kind)
        {
            let grow = Command::Grow { job: job.id, task, bytes, at: state.date() };
            state.propose_once(ProposalId::Grow(job.id), grow);
        } else if is_precaution {
            // The read that it stands in for may yet succeed.
        } else if is_scratch_too_large
            || !reads_suspects
                && !(lacked_room && (were_others_in_the_way || can_do_without_room))
                && state
                    .fleet
                    .get(runner)
                    .is_some_and(|notary| retry::is_too_large(job, task, notary, error.kind))
        {
            state.job_mut(job.id).too_large_for.insert((task, runner));
            if retry::fits_no_notary(state, job, task) {
                let reason = why_too_large(job, task, &error, is_scratch_too_large);
                state.propose_once(
                    ProposalId::Fail(job.id),
                    Command::Fail { job: job.id, reason, at: state.date() },
                );
            }
        }
    }
    let counts = !error.kind.is_transient() && !reads_suspects;
    if kind.is_joint_seal(&job.pipeline, task) {
        state.wake_readers(job, task);
    }
    let (now, failures_max, soft) = (state.now, state.notary_failures_max, state.task_mut(job.id, task));
    soft.retry_at = now + retry::delay(soft.retries);
    soft.retries = soft.retries.saturating_add(1);
    soft.notary_failures = soft.notary_failures.saturating_add(counts.into());
    if error.kind.is_transient() {
        let error = match reads_suspects {
            true => error.kind.because(format!(
                "{error} (a worker's false output can cause that, so what it read is being checked)"
            )),
            false => error,
        };
        note_outage(state, job, error, pool == SlotPool::Notary);
        if pool == SlotPool::Notary {
            state.job_mut(job.id).outage_task = Some(task);
        }
    } else if counts && soft.notary_failures >= failures_max && !retry::reads_unproven_input(job, task) {
        let stage = &job.pipeline.stage(task.stage).name;
        let reason = format!("the notaries cannot finish task {} of stage \"{stage}\": {error}", task.index);
        state.propose_once(ProposalId::Fail(job.id), Command::Fail { job: job.id, reason, at: state.date() });
    }
}

fn why_too_large(job: &Job, task: TaskId, error: &AttemptError, is_scratch: bool) -> String {
    let (index, stage) = (task.index, &job.pipeline.stage(task.stage).name);
    match error.kind {
        _ if is_scratch => format!(
            "the scratch files of stage \"{stage}\" fit on no notary's disk: {error}. \
             Lower scratch_mib, or ask the operator for more room"
        ),
        FailureKind::ModuleTooLarge => {
            format!("no notary can compile a module of stage \"{stage}\": {error}")
        }
        _ => format!(
            "the output of task {index} of stage \"{stage}\" fits on no notary's disk: {error}. \
             Have the task write less, or ask the operator for more room"
        ),
    }
}

/// A notary's run has failed, and it names the inputs that are probably why.
pub(super) fn name_suspects(
    state: &mut State,
    ledger: &Ledger,
    notary: NodeId,
    id: AttemptId,
    producers: &[u32],
) {
    let Some(&AttemptState { job, task, pool: SlotPool::Notary, .. }) = attempts::open(state, notary, id)
    else {
        return;
    };
    let Some(job) = ledger.running_job(job) else { return };
    for named in job.pipeline.producers(task).filter(|it| producers.contains(&it.index)) {
        suspects::note(state, job, named, FAILED_READS_MAX);
    }
    state.attempts.entry(id).and_modify(|attempt| attempt.has_suspects = true);
}

/// A notary has had no room for something that an attempt writes.
pub(super) fn no_room(state: &mut State, notary: NodeId, id: AttemptId, upload_bytes: u64) {
    if let Some(&AttemptState { job, pool: SlotPool::Notary, .. }) = attempts::open(state, notary, id) {
        state.attempts.entry(id).and_modify(|attempt| attempt.lacks_room = true);
        state.job_mut(job).has_lacked_notary_room = true;
        state.job_mut(job).uploads_in_the_way_bytes = Some(upload_bytes);
    }
}

fn note_outage(state: &mut State, job: &Job, error: AttemptError, is_from_notary: bool) {
    let (latest, outage) = (state.date(), &mut state.job_mut(job.id).outage);
    if is_from_notary || outage.as_ref().is_none_or(|outage| !outage.is_from_notary) {
        let since = outage.as_ref().map_or(latest, |outage| outage.since);
        *outage = Some(Outage { error, is_from_notary, since, latest });
    }
}
