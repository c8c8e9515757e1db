//! The backstop: a deadline on every wait of a job, which no worker can move.
//!
//! The estimates in `policy` redo slow work within seconds, but they feed on what workers say and do, and every attack
//! that has stopped a job did it by fooling them. This module does not use them. It reads the clock, the ledger, the
//! job's declared sizes, how many accounts are here, and what notaries report. So it is slow, and cannot be fooled.
//! `docs/threat-model.md` has the bound that follows.
//!
//! A task is [`awaited`] from the moment at which the ledger has its inputs, whether or not anybody was given it. Once it
//! has waited for its stage's [`allowance`] it goes through the first two of [the rescues](crate::rescue), an allowance apart: a random worker runs it,
//! and then a notary. After that, the inputs that this notary has not received are rescued in turn. That ends at the job's input, which notaries hold.
//!
//! The waits that are next in turn are [noted](notes) in the ledger, so a new leader [goes on](resume) with them.
//!
//! A rescue only adds attempts. It cancels none, replaces no auditor and fails no job. A stage has few rescues at a time, so
//! where honest work is slower than any allowance, they cost little and cannot feed the overload.

use std::{collections::BTreeSet, time::Duration};

use assay_commitment::NodeId;
use assay_dataflow::{Budget, Pipeline, Stage, TaskId};
use assay_ledger::{AccountId, Job, Ledger, NotedWait, OutputStatus, RescueStep, SealState};
use assay_protocol::{AttemptKind, FailureKind};
use rand::{
    Rng,
    seq::{IndexedRandom, IteratorRandom},
};

use crate::{
    params::{ALLOWANCE_INPUT_RATE, ALLOWANCE_TASK_RATE, CANDIDATES_MAX, HOSTILE_ONE_IN, OVERDUE_MIN},
    policy::{audits, needs, outsized, passes, retry},
    rescue::{Guard, Rescue},
    state::{AttemptState, Awaited, RunnerState, SlotPool, State},
};

/// The grid that a job shares with others, as far as an [`allowance`] depends on it.
#[derive(Clone, Copy, Debug)]
pub struct GridSize {
    /// The accounts that have a worker for the job. Hostile ones can only add to them, which shortens the allowance.
    pub accounts: u32,
    /// The cores of the notaries.
    pub notary_cores: u32,
    /// The jobs that are active, this one included.
    pub jobs: u32,
}

/// How long one step of a task may take before the backstop acts: the time that its whole stage would take, if each
/// account had one slow PC on a very slow line, and every task used all its fuel. The other stages' fuel counts too,
/// since their tasks may be ahead of it on a core.
///
/// All of the job's tasks may also be ahead of it at the leader, however many PCs there are. To rescue those that only wait there
/// would load the leader further, and scatter the members of joint seals among liars (journal/large-fleets.md).
pub fn allowance(pipeline: &Pipeline, input_bytes: u64, stage: u8, grid: GridSize) -> Duration {
    let runs_each = |stage: &Stage| (stage.runs() as f64 / f64::from(grid.accounts.max(1))).ceil();
    let fuel_s = |stage: &Stage| {
        let (budget, seals_each) = (stage.budget?, stage.tasks.div_ceil(grid.notary_cores.max(1)));
        Some(
            runs_each(stage) * f64::from(budget.kernel_seconds)
                + f64::from(seals_each) * f64::from(budget.seal_seconds),
        )
    };
    let compute_s: f64 = pipeline.stages.iter().filter_map(fuel_s).sum();

    // The members of a joint seal wait for each other, and are read as one.
    let sealer = pipeline.joint_sealer(TaskId::new(stage, 0));
    let stage = pipeline.stage(sealer.map_or(stage, |sealer| sealer.stage));
    let attached: f64 = pipeline.program.attachments.iter().map(|piece| piece.bytes as f64).sum();
    let transfer_s =
        (attached + runs_each(stage) * input_bytes as f64 / f64::from(stage.tasks)) / ALLOWANCE_INPUT_RATE;
    let tasks: u64 = pipeline.stages.iter().map(|stage| u64::from(stage.tasks)).sum();
    let dispatch_s = (tasks / ALLOWANCE_TASK_RATE) as f64;
    let work_s = f64::from(grid.jobs) * (dispatch_s + transfer_s + f64::from(Budget::SLOWDOWN) * compute_s);
    OVERDUE_MIN.saturating_add(Duration::try_from_secs_f64(work_s).unwrap_or(Duration::MAX))
}

/// Brings a task's wait up to date with the ledger.
pub(crate) fn observe(state: &mut State, job: &Job, id: TaskId) {
    let (awaited, now) = (awaited(state, job, id), state.now);
    state.stage_mut(job.id, id.stage).waits.set(id.index, awaited, now);
}

/// What the job waits for from this task, if a worker could hold that up. Only a conviction takes a task back to an
/// earlier wait, so nobody can restart a deadline without losing an account.
fn awaited(state: &State, job: &Job, id: TaskId) -> Option<Awaited> {
    let task = job.task(id);
    let is_audited = !task.auditors.is_empty() || job.auditors_owed(id).is_some();
    let is_read = needs::need_to_read(job, id).is_some()
        || state.stage(job.id, id.stage).waits.lacked.contains(&id.index);
    let awaited = if task.status != OutputStatus::Current {
        Awaited::Answer
    } else if needs::needs_adjudication(job, id) {
        Awaited::NotaryRun
    } else if is_audited && !audits::is_dispensable(job, id) {
        Awaited::Audits
    } else if is_read && !(task.adjudicated && state.holders(job, id).any(RunnerState::is_notary)) {
        Awaited::Bytes
    } else {
        return None;
    };
    let awaits_pass = awaited != Awaited::Bytes && !passes::is_due(state, job, id);
    (has_inputs(job, id) && !awaits_pass).then_some(awaited)
}

/// Whether the ledger has all that the task reads. If not, the job is waiting for an earlier task.
fn has_inputs(job: &Job, id: TaskId) -> bool {
    let Some(mappers) = job.pipeline.shuffled_from(id.stage) else {
        return job
            .pipeline
            .producers(id)
            .all(|from| job.task(from).is_readable() && outsized::may_be_announced(job, from));
    };
    let counts = job.counts(mappers);
    let awaits_verdicts = job.task(id).seal == SealState::Broken && counts.disputed > 0;
    job.is_every_task(mappers, counts.current) && !awaits_verdicts
}

/// Begins a task's wait afresh if a notary has failed at it by a fault of its own, which no other run would mend. The caller leaves out
/// what may be the fault of the bytes that it read. An outsized output may itself be why a notary has no room.
pub(crate) fn excuse(state: &mut State, job: &Job, id: TaskId, failure: FailureKind) {
    let is_its_own = failure.is_for_want_of_room() || failure == FailureKind::Machine;
    if is_its_own && !outsized::is_outsized(job, id) {
        let now = state.now;
        state.stage_mut(job.id, id.stage).waits.set(id.index, None, now);
        observe(state, job, id);
    }
}

/// Lets time pass for a job, and returns the rescues that are due. No time passes while it has no worker or no notary.
pub(crate) fn tick(state: &mut State, rng: &mut impl Rng, job: &Job, elapsed: Duration) -> Vec<Rescue> {
    let workers = state.fleet.ranked(job.id, SlotPool::Narrow).len();
    if workers == 0 || retry::are_notaries_out(state, job.id) {
        return Vec::new();
    }
    let grid = GridSize {
        accounts: state.fleet.eligible_accounts().len().min(workers) as u32,
        notary_cores: state.fleet.ranked(job.id, SlotPool::Notary).map(RunnerState::credible_cores).sum(),
        jobs: state.jobs.len() as u32,
    };
    let rescues_max = grid.accounts.div_ceil(HOSTILE_ONE_IN * grid.jobs) as usize;
    // An earlier leader's rescuers may still be on their way here.
    let may_act = !state.is_expecting_runners();
    let mut rescues = Vec::new();
    // Readers go first, so that the inputs which they lack are rescued in the same tick.
    for stage in (0..job.stages.len() as u8).rev() {
        let allowance = allowance(job.assigned_pipeline(), job.unpacked_bytes(), stage, grid);
        let waits = &mut state.stage_mut(job.id, stage).waits;
        waits.advance(elapsed.div_duration_f64(allowance));
        if !may_act {
            continue;
        }
        waits.begin_rescues(rescues_max);
        let due = waits.rescues.iter().filter(|(_, rescue)| waits.has_passed(rescue.deadline));
        for index in due.map(|(&index, _)| index).collect::<Vec<_>>() {
            rescues.extend(next_step(state, rng, job, TaskId::new(stage, index)));
        }
        await_lacked_inputs(state, job, stage);
    }
    rescues
}

/// What a successor needs in order to go on with the waits of all jobs.
pub(crate) fn notes(state: &State) -> Vec<NotedWait> {
    let accounts = state.fleet.eligible_accounts().len().max(state.takeover.accounts_expected).max(1);
    let rescues_max = accounts.div_ceil(HOSTILE_ONE_IN as usize * state.jobs.len().max(1));
    let stages = state.jobs.iter().flat_map(|(&id, job)| (0..).zip(&job.stages).map(move |it| (id, it)));
    stages.flat_map(|(job, (at, stage))| stage.waits.notes(job, at, rescues_max)).collect()
}

/// Goes on with the waits that an earlier leader has noted, as far as they have not ended since.
pub(crate) fn resume(state: &mut State, ledger: &Ledger) {
    for noted in ledger.handover().waits.iter() {
        if let Some(job) =
            state.running_job(ledger, noted.job).filter(|job| job.pipeline.contains(noted.task))
        {
            let now = state.now;
            state.stage_mut(job.id, noted.task.stage).waits.resume(noted, now);
            observe(state, job, noted.task);
        }
    }
}

/// Moves an overdue task on to its next step, and returns the attempt that this calls for.
fn next_step(state: &mut State, rng: &mut impl Rng, job: &Job, id: TaskId) -> Option<Rescue> {
    let waits = &state.stage(job.id, id.stage).waits;
    let last_step = waits.rescues[&id.index].step;
    // Only the ledger's draw may name an auditor, so an overdue audit goes straight to a notary.
    let workers_part = match waits.awaited(id.index) {
        Some(Awaited::Answer) if !job.task(id).disputed => Some(AttemptKind::Produce),
        Some(Awaited::Bytes) => Some(AttemptKind::Restore),
        _ => None,
    };
    let on_notaries = waits.rescues.values().filter(|rescue| rescue.step >= RescueStep::Notary).count();
    let involved: BTreeSet<_> = involved_accounts(state, job, id).collect();
    state.job_mut(job.id).overdue_accounts.extend(&involved);

    let (step, attempt) = if last_step == RescueStep::Begun
        && let Some(kind) = workers_part
        && let Some(worker) = draw_worker(state, rng, job, SlotPool::of(job, id, kind), &involved)
    {
        (RescueStep::Worker, Some((kind, worker)))
    } else if last_step >= RescueStep::Notary
        && let Some(mut lacked) = lacked_by_notary(state, job, id)
    {
        (if lacked.next().is_some() { RescueStep::LackedInputs } else { RescueStep::AllInputs }, None)
    } else if last_step >= RescueStep::Notary
        || on_notaries < state.fleet.ranked(job.id, SlotPool::Notary).len()
    {
        let notary = state.fleet.ranked(job.id, SlotPool::Notary).choose(rng).map(RunnerState::id);
        let notary = notary.filter(|_| notary_run(state, job, id).is_none());
        (RescueStep::Notary, notary.map(|notary| (AttemptKind::Adjudicate, notary)))
    } else {
        return None;
    };

    let waits = &mut state.stage_mut(job.id, id.stage).waits;
    let deadline = waits.next_deadline();
    let rescue = waits.rescues.get_mut(&id.index).expect("its step was due");
    (rescue.step, rescue.deadline) = (step, deadline);
    state.dirty.insert((job.id, id));
    state.note_waits_soon();
    attempt.map(|(kind, runner)| Rescue::Run { task: id, kind, runner, by: Guard::Backstop })
}

/// The accounts that run the task or hold its output, and so may be why it is overdue.
fn involved_accounts<'a>(
    state: &'a State,
    job: &Job,
    id: TaskId,
) -> impl Iterator<Item = AccountId> + use<'a> {
    let holders = state.holders(job, id).map(|holder| holder.account);
    state.attempts_at(job.id, id).map(|attempt| attempt.account).chain(holders).flatten()
}

/// A worker of a random account. An account that has been overdue in this job is taken only for want of another.
fn draw_worker(
    state: &State,
    rng: &mut impl Rng,
    job: &Job,
    pool: SlotPool,
    involved: &BTreeSet<AccountId>,
) -> Option<NodeId> {
    let mut drawn: Vec<_> = state.fleet.eligible_accounts().sample(rng, CANDIDATES_MAX).copied().collect();
    drawn.retain(|account| !involved.contains(account));
    drawn.sort_by_key(|account| state.jobs[&job.id].overdue_accounts.contains(account));
    let is_able = |worker: &&RunnerState| worker.serves(pool) && worker.can_run(&job.pipeline);
    let least_busy = |account| state.fleet.of_account(account).filter(is_able).min_by_key(|it| it.load(pool));
    drawn.into_iter().find_map(least_busy).map(RunnerState::id)
}

fn notary_run<'a>(state: &'a State, job: &Job, id: TaskId) -> Option<&'a AttemptState> {
    state.attempts_at(job.id, id).find(|attempt| attempt.kind == AttemptKind::Adjudicate)
}

/// The producers whose outputs a notary's run of the task has not received. `None` if no notary is running it.
fn lacked_by_notary<'a>(
    state: &'a State,
    job: &Job,
    id: TaskId,
) -> Option<impl Iterator<Item = u32> + use<'a>> {
    Some(notary_run(state, job, id)?.reading.iter().flat_map(|reading| reading.lacking()))
}

/// Has the stage before this one wait for just those outputs that this one's rescues have turned to.
fn await_lacked_inputs(state: &mut State, job: &Job, stage: u8) {
    let Some(producers) = job.pipeline.producer_stage(stage) else { return };
    let mut lacked = BTreeSet::new();
    for (&index, rescue) in &state.stage(job.id, stage).waits.rescues {
        let id = TaskId::new(stage, index);
        match rescue.step {
            RescueStep::Begun | RescueStep::Worker | RescueStep::Notary => {}
            RescueStep::LackedInputs => lacked.extend(lacked_by_notary(state, job, id).into_iter().flatten()),
            RescueStep::AllInputs => lacked.extend(job.pipeline.reads(id).producers),
        }
    }
    let before = std::mem::replace(&mut state.stage_mut(job.id, producers).waits.lacked, lacked.clone());
    for id in before.symmetric_difference(&lacked).map(|&index| TaskId::new(producers, index)) {
        observe(state, job, id);
        state.dirty.insert((job.id, id));
    }
}
