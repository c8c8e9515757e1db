//! Which commitments are audited, by whom, and what to do next about each drawn audit.
//!
//! A draw is uniform among *accounts*, and is made only once the commitment is in the ledger. So a worker cannot
//! improve its chance of auditing a friend by having many keys, by being fast or by choosing its moment. No worker
//! hears of a draw until that is in the ledger too.
//!
//! An auditor that others cannot connect to reads through a notary. Where that would fill the operator's link, a proof's draw is
//! [narrowed](draw_narrowed) to the connectable accounts, and has one more auditor to make up for it.

use assay_commitment::NodeId;
use assay_dataflow::{ProofMethod, Risk, TaskId};
use assay_ledger::{AccountId, AuditPolicy, Job, Ledger, Silence, Task};
use assay_liveness::LEASE;
use assay_protocol::AttemptKind;
use rand::{Rng, RngExt, seq::IndexedRandom};

use super::{estimate, eviction, needs, outsized, redo::attempts, sources, splits, standing};
use crate::{
    ProposalId,
    params::{AUDIT_RATE, NEWCOMER_AUDIT_RATE, OUTSIZED_AUDITORS, SPECULATION_MARGIN},
    state::{AttemptState, RunnerRank, RunnerState, SlotPool, State},
};

/// The next step of a drawn audit.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum AuditStep {
    /// It is under way, or waits for its inputs.
    Nothing,
    /// Give the audit to this worker of the drawn account.
    Assign(NodeId),
    /// The auditor is between coordinators.
    AwaitReturn,
    /// The auditor's disk is too full or its NAT too strict, and the job can finish without this audit. Or its scratch files will soon make room.
    AwaitRoom,
    /// The workers that have its input are busy sending that to its fellow auditors.
    AwaitTurn,
    /// Tell the ledger that the auditor will not answer, and why.
    End(Silence),
}

/// Whether a draw must wait until workers have had time to reconnect to a new leader. Honest workers come back
/// gradually, but attackers can do so at once. An early draw would pick mostly attackers, and a full audit is a proof
/// only if its draw is fair.
///
/// An idle worker has few heartbeats, and takes up to a lease to leave a coordinator that has frozen. So while any of the earlier
/// leader's accounts may be missing, the wait is that long. They are known by name, so that newcomers cannot stand in for them.
pub(crate) fn is_too_early_to_draw(state: &State, job: &Job, id: TaskId) -> bool {
    let is_any_missing = state.now < LEASE && !state.takeover.accounts_missing.is_empty();
    is_proof(job, id) && (state.is_expecting_runners() || is_any_missing)
}

/// The producer's account, if this is its first commitment to be sampled and it has no proven work.
pub(crate) fn newcomer(state: &State, ledger: &Ledger, job: &Job, id: TaskId) -> Option<AccountId> {
    let is_cheap = !job.feeds_a_shuffle(id.stage) && job.pipeline.shuffled_from(id.stage).is_none();
    let account = job.task(id).signers.first().filter(|_| is_cheap)?.account;
    (ledger.members().account(account).proven_tasks == 0 && !state.fleet.has_been_sampled(account))
        .then_some(account)
}

/// How many more auditors the job's policy asks for, beyond those that a proof needs.
pub(crate) fn sample(state: &State, rng: &mut impl Rng, job: &Job, id: TaskId, is_newcomer: bool) -> usize {
    let rate = match job.audits {
        AuditPolicy::Fixed(rate) => rate,
        AuditPolicy::Weighted if is_worth_auditing_all(state, job, id.stage) => 1.0,
        AuditPolicy::Weighted if is_newcomer => NEWCOMER_AUDIT_RATE,
        AuditPolicy::Weighted => AUDIT_RATE,
    };
    let is_drawn = rng.random::<f64>() < rate;
    let (task, wanted) =
        (job.task(id), if outsized::is_outsized(job, id) { OUTSIZED_AUDITORS } else { is_drawn.into() });
    wanted.saturating_sub(task.vouchers().saturating_sub(1) + task.auditors.len())
}

/// Whether to audit every mapper. A narrow lie often passes its spot check, and is then found only by the seals, at the cost of the
/// notaries' link. An audit finds it at once, and costs that link nothing if the mapper passes its input on. So it is worth
/// having once a mapper has lied, if a worker is idle for each (journal/spot-checks.md).
fn is_worth_auditing_all(state: &State, job: &Job, stage: u8) -> bool {
    job.pipeline.stage(stage).proof_method == ProofMethod::NextSeal
        && job.counts(stage).convictions > 0
        && state.throughput.fleet().idle >= job.expected_tasks(stage)
        && estimate::are_uplinks_to_spare(state, job, stage)
}

/// Up to `count` accounts, uniformly from the eligible ones that have not signed, disputed or been drawn for this output.
///
/// Where audits are the proof, accounts that cannot run the job are drawn like any other, and a notary then takes the
/// task. Otherwise colluders could keep a version that honest volunteers have left behind, or offer heavy tasks when few
/// others do, and be the only ones in the draw.
pub(crate) fn draw(state: &State, rng: &mut impl Rng, job: &Job, id: TaskId, count: usize) -> Vec<AccountId> {
    if count == 0 {
        return Vec::new();
    }
    let mut draw_from = |accounts: &[AccountId]| draw_among(accounts, rng, job.task(id), count);
    let drawn = draw_from(state.fleet.eligible_accounts());
    let is_able = |account: &AccountId| !cannot_run(state, job, *account);
    if is_proof(job, id) || drawn.iter().all(is_able) {
        return drawn;
    }
    draw_from(&state.fleet.eligible_accounts().iter().copied().filter(is_able).collect::<Vec<_>>())
}

/// The same from the connectable accounts, if that is safe and worth its cost. A first draw then has one more than `count`.
///
/// Workers say themselves whether they are connectable, and can push others out of that pool, so its size is checked at *every* draw. Nothing
/// here depends on who would be drawn: looking at a plain draw first would give colluders two chances.
pub(crate) fn draw_narrowed(
    state: &State,
    rng: &mut impl Rng,
    ledger: &Ledger,
    job: &Job,
    id: TaskId,
    count: usize,
) -> Option<Vec<AccountId>> {
    let (task, needed) = (job.task(id), job.auditors_needed(id)?);
    let count = match task.promised {
        None => count + 1,
        Some(vouchers) if usize::from(vouchers) > 1 + needed => count,
        Some(_) => return None,
    };
    let pool = state.fleet.connectable_accounts();
    let share = pool.len() as f64 / state.fleet.eligible_accounts().len() as f64;
    // A coordinator of 0.8.0 would waive the further auditor.
    let is_safe = ledger.format() >= 8
        && share >= Risk::NARROWED_SHARE_MIN
        && pool.len() >= count + involved(task)
        && job.pipeline.risk.allows_narrowing(needed);
    let is_worth_it =
        task.promised.is_some() || is_passing_dearer(state, job, id.stage, needed as f64 * (1.0 - share));
    (is_safe && is_worth_it).then(|| draw_among(pool, rng, task, count))
}

/// Whether so many auditors of each task would keep the notaries' link busy for longer than one more auditor each keeps the fleet. They
/// cannot use the workers' copies of the input either.
fn is_passing_dearer(state: &State, job: &Job, stage: u8, unconnectable: f64) -> bool {
    let bytes = unconnectable * estimate::input_bytes(state, job, stage) as f64;
    let at_once = state.fleet.eligible_accounts().len().min(job.expected_tasks(stage) as usize) as f64;
    at_once * bytes / state.throughput.fleet().notary_rate > estimate::typical_attempt_s(state, job, stage)
}

fn draw_among(accounts: &[AccountId], rng: &mut impl Rng, task: &Task, count: usize) -> Vec<AccountId> {
    // The sample comes in random order, so striking out the involved leaves it uniform.
    let sample = accounts.sample(rng, count + involved(task));
    sample.copied().filter(|&account| !task.involves(account)).take(count).collect()
}

fn involved(task: &Task) -> usize {
    task.signers.len() + task.dissenters.len() + task.auditors.len()
}

/// Whether audits are what proves this task, and not just a sample.
fn is_proof(job: &Job, id: TaskId) -> bool {
    job.auditors_needed(id).is_some()
}

/// Whether the account has workers here, and none of them can run the job.
fn cannot_run(state: &State, job: &Job, account: AccountId) -> bool {
    let mut workers = state.fleet.of_account(account).peekable();
    workers.peek().is_some() && !workers.any(|worker| worker.can_run(&job.pipeline))
}

/// What to do about the audit for which `auditor` has been drawn.
pub(crate) fn next_step(state: &State, job: &Job, id: TaskId, auditor: AccountId) -> AuditStep {
    let attempt =
        state.attempts_at(job.id, id).find(|it| it.kind == AttemptKind::Audit && it.account == Some(auditor));
    if attempt.is_some_and(|it| it.is_reported)
        || state.proposed.contains(&ProposalId::EndAudit(job.id, id, auditor))
    {
        return AuditStep::Nothing;
    }
    // Once the output is sealed, its audit can still find a liar but proves nothing more. It may finish, but nothing
    // is waited for or made again for its sake. It has no deadline, and a pass would wait for its inputs' room and its slot.
    let is_in_the_way = || job.is_complete() || state.jobs[&job.id].has_passes();
    if job.is_sealed(id) && (is_in_the_way() || !needs::can_fetch(state, job, id, AttemptKind::Audit)) {
        return AuditStep::End(Silence::Overdue);
    }
    // Missing inputs are restored. Drawing again instead would let their holder choose the auditor.
    if attempt.is_some() || !needs::is_ready(state, job, id, AttemptKind::Audit) {
        return AuditStep::Nothing;
    }
    if awaits_a_source(state, job, id) {
        return AuditStep::AwaitTurn;
    }
    let pool = SlotPool::of(job, id, AttemptKind::Audit);
    let workers =
        state.fleet.of_account(auditor).filter(|runner| runner.serves(pool) && runner.can_run(&job.pipeline));
    // An auditor that is between coordinators is waited for only once, since an account could go from one to the next
    // for ever.
    let is_away = || state.fleet.of_account(auditor).any(|runner| runner.suspect_since.is_some());
    let is_overdue = state.task(job.id, id).auditor_due.is_some_and(|due| state.now >= due);
    let lacks_room = |worker: &RunnerState| {
        !eviction::has_room(state, job, worker, estimate::cost(state, job, id, AttemptKind::Audit).disk)
    };
    match workers.min_by_key(|worker| (!worker.is_connectable(), RunnerRank::of(worker, pool))) {
        // An auditor whose disk fills gives up, which sends the task to a notary. So where a seal will prove the
        // output anyway, the audit waits for room, and is dropped once the seal is done.
        Some(worker) if lacks_room(worker) && job.is_sealed(id) => AuditStep::End(Silence::Overdue),
        Some(worker) if lacks_room(worker) && is_dispensable(job, id) => AuditStep::AwaitRoom,
        Some(worker) if has_scratch_in_use(state, job, worker) && lacks_room(worker) => AuditStep::AwaitRoom,
        Some(worker) if standing::is_closed_to(state, job.id, worker) => AuditStep::End(Silence::Starved),
        Some(worker) => AuditStep::Assign(worker.id()),
        None if cannot_run(state, job, auditor) => AuditStep::End(Silence::Starved),
        None if state.is_expecting_runners() || is_away() && !is_overdue => AuditStep::AwaitReturn,
        None => AuditStep::End(Silence::Unanswered),
    }
}

/// Whether the worker has runs of this job whose scratch files take room that their end will free. A disk may have room for fewer of those than the
/// worker has cores. They are timed, so the wait has an end.
fn has_scratch_in_use(state: &State, job: &Job, worker: &RunnerState) -> bool {
    let has_scratch = |stage| state.stage(job.id, stage).declared_scratch_bytes > 0;
    let is_timed_run = |it: &AttemptState| {
        it.job == job.id
            && it.kind.runs_kernel()
            && !it.is_late
            && has_scratch(it.task.stage)
            && attempts::unhindered_since(state, job, it).is_some()
            && needs::can_fetch(state, job, it.task, it.kind)
    };
    (0..job.stages.len() as u8).any(has_scratch)
        && worker.works_through_audits()
        && worker.attempts.iter().any(|id| is_timed_run(&state.attempts[id]))
}

/// Whether each worker that has a task's part of the input is already sending it to an auditor. If all of a proof's auditors asked the producer at once, most
/// would tire of waiting and turn to the notaries. So they take turns, where the notaries would be slower still. A turn has an end, which no worker can put off.
fn awaits_a_source(state: &State, job: &Job, id: TaskId) -> bool {
    let fleet = state.throughput.fleet();
    let turn_s = SPECULATION_MARGIN * splits::bytes(state, job) as f64 / fleet.line_rate;
    if id.stage != job.pipeline.input_stage()
        || !is_proof(job, id)
        || job.input.bytes as f64 / fleet.notary_rate < turn_s
    {
        return false;
    }
    let holders = sources::of_input(state, job, id);
    let is_fetching = |it: &&AttemptState| {
        it.kind == AttemptKind::Audit
            && (state.now - it.started).as_secs_f64() < turn_s
            && holders.iter().all(|holder| holder.id != it.runner)
    };
    // One more may queue, if it would not turn to a notary meanwhile.
    let turns = holders.len() + usize::from(splits::are_auditors_patient(state, job, id));
    !holders.is_empty() && state.attempts_at(job.id, id).filter(is_fetching).count() >= turns
}

/// Whether a seal will prove the output without waiting for its audits.
pub(crate) fn is_dispensable(job: &Job, id: TaskId) -> bool {
    matches!(
        job.pipeline.stage(id.stage).proof_method,
        ProofMethod::NextSeal | ProofMethod::Seal | ProofMethod::JointSeal
    ) && !job.pipeline.has_user_seals()
        && !outsized::is_outsized(job, id)
}
