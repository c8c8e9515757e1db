//! Starting attempts, and ending those that will give no outcome.

use std::{collections::BTreeSet, sync::Arc};

use assay_commitment::NodeId;
use assay_dataflow::{JobId, TaskId};
use assay_ledger::{AccountId, Command, Job, Ledger, OutputStatus, SealState, Silence};
use assay_protocol::{Assignment, AttemptId, AttemptKind, FetchCapability, ToRunner};

use super::{announce, probation};
use crate::{
    Effect, ProposalId,
    params::{TAKEOVER_ASSIGNMENTS_PER_SECOND, WORKER_FAILURES_MAX},
    policy::{
        claims, inflow,
        needs::{self, Readiness, TaskNeeds},
        placement::{self, Placement, Share},
        retry, seals, shares, sources, splits, suspects, verdicts,
    },
    standstill,
    state::{Admission, AttemptState, Lane, POOLS, Queued, SlotPool, State, WaitReason},
};

/// Divides each pool evenly among submitters, and a submitter's part among their lanes. In a lane the first job goes first.
pub(super) fn place_queued(state: &mut State, ledger: &Ledger) {
    let submitters = std::mem::take(&mut state.lanes);
    for pool in POOLS {
        let running = |state: &State, job: &JobId| state.jobs[job].running[pool as usize] as usize;
        // Each entry has a lane's attempts times its weight, the place of its next job, and then the rest of its jobs.
        let mut shares = BTreeSet::new();
        for lanes in &submitters {
            for Lane { jobs, .. } in lanes {
                let all: usize = jobs.iter().map(|job| running(state, job)).sum();
                shares.insert((all * lanes.len(), state.place(jobs[0]), lanes.len(), 0, jobs));
            }
        }
        while let Some((weighed, place, weight, at, jobs)) = shares.pop_first() {
            let Some(id) = jobs.get(at) else { continue };
            let job = ledger.running_job(*id).expect("it is one of the active jobs");
            let share = Share { ahead: &jobs[..=at], one_in: submitters.len() * weight };
            let before = running(state, id);
            let has_placed = place_first(state, job, pool, share);
            let weighed = weighed + (running(state, id) - before) * weight;
            shares.insert((weighed, place, weight, if has_placed { at } else { at + 1 }, jobs));
        }
    }
    state.lanes = submitters;
}

/// Whether the job may be given this attempt, if there is a runner for it.
fn is_allowed(state: &State, job: &Job, pool: SlotPool, queued: Queued) -> bool {
    let is_admitted = match state.jobs[&job.id].admission {
        Admission::Admitted | Admission::Tiny => true,
        Admission::Waits(WaitReason::Turn { .. }) => {
            !queued.is_routine || queued.kind != AttemptKind::Produce
        }
        Admission::Waits(_) => false,
    };
    let is_paced = state.is_expecting_runners()
        && state.takeover.assignments * 1000 > TAKEOVER_ASSIGNMENTS_PER_SECOND * state.now.as_millis() as u64;
    // Checking and storing what a waiting job has made only frees room.
    pool == SlotPool::Notary || is_admitted && !is_paced
}

/// Places the head of a queue. Returns false if there is none, or it has to wait for capacity.
fn place_first(state: &mut State, job: &Job, pool: SlotPool, share: Share) -> bool {
    let first = state.jobs[&job.id].queues[pool as usize].first().copied();
    let Some(queued) = first.filter(|&it| is_allowed(state, job, pool, it)) else { return false };
    let Queued { task, kind, .. } = queued;
    let readiness = start(state, job, queued);
    if readiness == Readiness::Now && placement::is_window_full(state, job, pool, queued) {
        return false;
    }
    if state.stage(job.id, task.stage).shares.is_none() && queued.is_first_try() {
        let is_apportioned = shares::is_apportioned(state, job, task.stage);
        state.stage_mut(job.id, task.stage).shares =
            is_apportioned.then(|| shares::apportion(state, job, task.stage));
    }
    let choice = match readiness {
        Readiness::Now => Some(placement::choose(state, job, pool, queued, share)),
        Readiness::Later => Some(Placement::Skip),
        Readiness::No => None,
    };
    match choice {
        Some(Placement::Wait) => return false,
        Some(Placement::Assign(runner)) => {
            assign(state, job, task, kind, runner);
            state.takeover.assignments += u64::from(pool != SlotPool::Notary);
        }
        Some(Placement::Escalate) => {
            state.task_mut(job.id, task).failures = WORKER_FAILURES_MAX;
            state.parked.insert((job.id, task));
        }
        Some(Placement::Skip) => _ = state.parked.insert((job.id, task)),
        None => {}
    }
    state.job_mut(job.id).dequeue(pool, queued);
    true
}

/// A queue is not kept up to date, so each entry is checked again when its turn comes.
fn start(state: &State, job: &Job, Queued { task, kind, .. }: Queued) -> Readiness {
    let is_needed = TaskNeeds::of(state, job, task).kinds().any(|needed| needed == kind);
    // The task may need something else now, and not every change of its needs marks it as dirty.
    if is_needed { needs::start(state, job, task, kind) } else { Readiness::Later }
}

pub(crate) fn assign(state: &mut State, job: &Job, task: TaskId, kind: AttemptKind, to: NodeId) -> AttemptId {
    debug_assert!(state.fleet.get(to).is_some_and(|runner| runner.can_run(&job.pipeline)));
    state.last_attempt.0 += 1;
    let attempt = state.last_attempt;
    let keeps_nothing = verdicts::keeps_nothing(state, job, task, kind);
    begin(state, job, task, kind, to, attempt);
    state.attempts.entry(attempt).and_modify(|attempt| attempt.keeps_nothing = keeps_nothing);
    let logged = job.task(task);
    // An auditor or a twin must not learn the root that it is checking.
    let may_replace = kind == AttemptKind::Adjudicate
        || kind == AttemptKind::Produce && logged.status != OutputStatus::Current;
    let mut sources = announce::sources_for(state, job, task, kind);
    let is_awaited = kind.runs_kernel() && !kind.is_background(&job.pipeline, task);
    if is_awaited && task.stage == job.pipeline.input_stage() && state.fleet.is_blamed(to) {
        // Only notaries can hold it up then, so it has no excuse.
        Arc::make_mut(&mut sources).iter_mut().for_each(|part| part.holders.clear());
    }
    let assignment = Assignment {
        job: job.id,
        task,
        attempt,
        kind,
        pipeline: job.assigned_pipeline().clone(),
        awaits_close: !job.can_finish(task),
        sources,
        kept: if keeps_nothing { verdicts::NO_PIECES } else { state.stage(job.id, task.stage).pass.reducers },
        replaces: logged.output.as_ref().filter(|_| may_replace).map(|output| output.root),
        tally_round: job.tally_round,
        diagnose: kind == AttemptKind::Adjudicate
            && (logged.seal == SealState::Broken || suspects::is_suspect(state, job, task)),
        is_patient: kind == AttemptKind::Seal && verdicts::is_read_at_any_length(state, job, task)
            || kind == AttemptKind::Adjudicate && verdicts::reads_a_notarys_run(state, job, task)
            || kind == AttemptKind::Audit && splits::are_auditors_patient(state, job, task),
        granted_bytes: seals::outputs_read(job, task, kind)
            .map(|it| job.granted_bytes(it))
            .min()
            .unwrap_or(0),
        attachment_holders: sources::attachments(state, job, task, to),
        plan: verdicts::plan_of(state, job, &state.attempts[&attempt]),
    };
    let reads_from_workers = job.pipeline.producer_stage(task.stage).is_some()
        || !assignment.attachment_holders.is_empty()
        || assignment.sources.iter().any(|source| !source.holders.is_empty());
    state.attempts.entry(attempt).and_modify(|attempt| attempt.reads_from_workers = reads_from_workers);
    state.effects.push(Effect::Assign { to, assignment });
    attempt
}

/// Records an attempt of a runner that is here: a new one, or one that it brings from an earlier leader.
pub(crate) fn begin(
    state: &mut State,
    job: &Job,
    task: TaskId,
    kind: AttemptKind,
    runner: NodeId,
    id: AttemptId,
) {
    let on = state.fleet.get(runner).expect("only a runner that is here has attempts");
    let attempt = AttemptState {
        id,
        job: job.id,
        task,
        kind,
        pool: SlotPool::of(job, task, kind),
        runner,
        account: on.account,
        root: if kind == AttemptKind::Seal { job.sealed_root(task) } else { job.task(task).root() },
        recomputed: job.progress.recomputed,
        producers_recomputed: claims::producers_recomputed(job, task),
        is_new_work: standstill::is_new_work(state, job, task, kind),
        started: state.now,
        fetched: None,
        capability_expires: state.date() + FetchCapability::LIFETIME_SECONDS,
        cost: inflow::cost(state, job, task, kind),
        reading: claims::reading(state, job, task, kind, on),
        reads_from_workers: true,
        has_copy_of_split: splits::is_in_the_fleet(state, job, task),
        fetches_copy: splits::would_fetch_copy(state, job, task, runner),
        has_waited_for_repair: false,
        is_overtaken: false,
        clock_start: state.now,
        starved_since: None,
        is_late: false,
        lacks_room: false,
        has_suspects: false,
        keeps_nothing: false,
        is_reported: false,
        fuel: None,
        spent: Default::default(),
        large_pieces: Vec::new(),
    };
    let soft = state.job_mut(job.id);
    if attempt.is_making() && (job.feeds_a_shuffle(task.stage) || attempt.pool == SlotPool::Wide) {
        *soft.stage_mut(task.stage).given.entry(runner).or_default() += 1;
    }
    if let Some(account) = attempt.account {
        soft.passing.entry(account).or_default().assigned.push((task, kind));
    }
    state.begin_attempt(attempt);
}

/// The runner's own attempt, if it still owes an outcome. Nobody gets a say on a task that was not theirs.
pub(crate) fn open(state: &mut State, runner: NodeId, id: AttemptId) -> Option<&AttemptState> {
    if !state.attempts.contains_key(&id) {
        state.send(vec![runner], ToRunner::End(id));
    }
    state.attempts.get(&id).filter(|attempt| attempt.runner == runner && !attempt.is_reported)
}

/// Ends an attempt that will give no outcome by its runner's own doing.
pub(crate) fn fail(state: &mut State, ledger: &Ledger, id: AttemptId) {
    end_unanswered(state, ledger, id, Silence::Unanswered);
}

/// Ends an attempt whose runner is here, and ran late or gave up. The workers that it reads from may be the cause.
pub(crate) fn end_late_or_given_up(state: &mut State, ledger: &Ledger, id: AttemptId) {
    let Some(attempt) = state.attempts.get(&id) else { return };
    let silence = if attempt.reads_from_workers { Silence::Starved } else { Silence::Unanswered };
    end_unanswered(state, ledger, id, silence);
}

/// Ends all of a runner's attempts, but for those whose outcome is on its way into the log.
pub(crate) fn fail_all_of(state: &mut State, ledger: &Ledger, runner: NodeId) {
    state.attempts_of(runner).into_iter().for_each(|attempt| fail(state, ledger, attempt));
}

fn end_unanswered(state: &mut State, ledger: &Ledger, id: AttemptId, silence: Silence) {
    let Some(attempt) = state.attempts.get(&id).filter(|attempt| !attempt.is_reported) else { return };
    let AttemptState { task, runner, started, is_late, .. } = *attempt;
    match (ledger.running_job(attempt.job), attempt.account, attempt.kind) {
        (Some(job), Some(account), AttemptKind::Audit) => end_audit(state, job, task, account, silence),
        (Some(job), Some(_), _) if !is_late => count_failure(state, job, id),
        _ => {}
    }
    let delay = state.now - started;
    match ledger.running_job(state.attempts[&id].job).filter(|_| silence == Silence::Starved) {
        Some(job) => probation::blame_lateness(state, job, id, delay),
        None => state.fleet.penalize(runner, state.now, delay),
    }
    state.end_attempt(id);
}

/// Counts an attempt that will give no outcome in time against its worker, and against its task unless that had to wait anyway.
pub(super) fn count_failure(state: &mut State, job: &Job, id: AttemptId) {
    let attempt @ &AttemptState { task, runner, .. } = &state.attempts[&id];
    if retry::awaits_mappers(state, job, attempt) {
        state.avoid(job.id, task, runner);
    } else {
        state.count_failure(job.id, task, runner);
    }
}

pub(super) fn end_audit(state: &mut State, job: &Job, task: TaskId, auditor: AccountId, why: Silence) {
    let why = if job.is_sealed(task) { Silence::Overdue } else { why };
    let command = Command::EndAudit { job: job.id, task, auditor, why };
    state.propose_once(ProposalId::EndAudit(job.id, task, auditor), command);
}
