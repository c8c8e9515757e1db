//! Bringing each dirty task's attempts into line with what it needs.

use std::collections::BTreeSet;

use assay_dataflow::TaskId;
use assay_ledger::{Command, Job, Ledger, OutputStatus, SealState};
use assay_liveness::LEASE;
use assay_protocol::AttemptKind;
use rand::Rng;

use super::{attempts, presence};
use crate::{
    ProposalId, backstop,
    params::{TAKEOVER_TASKS_PER_STEP, TYPICAL_UPLINK_MIN},
    policy::{
        audits::{self, AuditStep},
        estimate, inflow,
        needs::{self, Readiness, TaskNeeds},
        outflow, outsized,
        redo::idle_lines,
        seals, shuffle, tiny,
    },
    state::{SlotPool, StageSummary, State, is_ordered_read},
};

pub(super) fn dirty_tasks(state: &mut State, rng: &mut impl Rng, ledger: &Ledger) {
    let mut allowed = if state.is_expecting_runners() { TAKEOVER_TASKS_PER_STEP } else { usize::MAX };
    loop {
        // A look at a sealer visits all its members, so it gets one after them all, and not one after each.
        let mut sealers = BTreeSet::new();
        while allowed > 0
            && let Some((job, task)) = state.dirty.pop_first()
        {
            allowed -= 1;
            // An early job may have lost tasks at its close.
            if let Some(job) = state.running_job(ledger, job).filter(|job| job.pipeline.contains(task)) {
                reconsider(state, rng, ledger, job, task);
                sealers.extend(job.pipeline.joint_sealer(task).map(|sealer| (job.id, sealer)));
            }
        }
        state.dirty.extend(sealers);
        for job in state.active_jobs(ledger) {
            review_shuffles(state, job);
            review_closing(state, job);
        }
        if state.dirty.is_empty() || allowed == 0 {
            return;
        }
    }
}

fn reconsider(state: &mut State, rng: &mut impl Rng, ledger: &Ledger, job: &Job, id: TaskId) {
    assert_ne!(state.fatal_mappers, Some(job.pipeline.stage(0).tasks), "a planted bug");
    refresh_availability(state, job, id);
    backstop::observe(state, job, id);
    let (needs, mut is_rescued) = (TaskNeeds::of(state, job, id), false);
    for attempt in state.task(job.id, id).attempts.clone() {
        if state.is_rescuer(&state.attempts[&attempt]) {
            is_rescued = true;
        } else if !idle_lines::is_useful_twin(state, job, &state.attempts[&attempt])
            && !needs.are_served_by(job, &state.attempts[&attempt])
        {
            state.end_attempt(attempt);
        }
    }
    set_wants_inputs(state, job, id, needs.run.is_some() || is_rescued || !job.task(id).auditors.is_empty());
    draw_auditors(state, rng, ledger, job, id);
    pursue_audits(state, job, id);
    presence::resume(state, job, id, needs.run);
    for kind in needs.kinds() {
        match needs::start(state, job, id, kind) {
            Readiness::Now => {
                let is_routine = needs::is_routine(state, job, id, kind);
                tag_read(state, job, id, kind);
                if job.task(id).status != OutputStatus::Current {
                    let now = state.now;
                    state.task_mut(job.id, id).stopwatch.start(now);
                }
                let urgency = outflow::urgency(state, job, id, kind);
                state.job_mut(job.id).enqueue(SlotPool::of(job, id, kind), id, kind, is_routine, urgency);
            }
            Readiness::Later => _ = state.parked.insert((job.id, id)),
            Readiness::No => {}
        }
    }
}

/// Gives an output that a notary is to read its place in the stage's order, unless it has one.
fn tag_read(state: &mut State, job: &Job, id: TaskId, kind: AttemptKind) {
    if !is_ordered_read(kind) || state.task(job.id, id).read_tag.is_some() {
        return;
    }
    let output = seals::first_read(job, id, kind);
    let first = state.holders(job, output).next().map(|holder| (holder.id(), holder.uplink.rate()));
    let Some((holder, rate)) = first else { return };
    let transfer_s = inflow::bytes_read(state, job, id, kind) as f64 / rate.max(TYPICAL_UPLINK_MIN);
    let transfer = estimate::duration(transfer_s);
    let is_batched = tiny::is_read_in_a_batch(state, job, id);
    let order = &mut state.stage_mut(job.id, id.stage).read_order;
    let tag = if is_batched { order.tag_tiny(holder, transfer) } else { order.tag(holder, transfer) };
    state.task_mut(job.id, id).read_tag = Some(tag);
}

/// Works out whether the task's output can be had, and notes any change for its readers.
fn refresh_availability(state: &mut State, job: &Job, id: TaskId) {
    let task = job.task(id);
    let root = task.root().filter(|_| task.is_readable());
    let is_usable = root.is_some() && task.seal != SealState::Broken;
    let is_held = is_usable && state.holders(job, id).next().is_some();
    let (available, root) = (
        is_held && outsized::may_be_announced(job, id),
        root.filter(|_| outsized::may_be_announced(job, id)),
    );
    let (now, stage) = (state.now, state.stage_mut(job.id, id.stage));
    let soft = &mut stage.tasks[id.index as usize];
    if std::mem::replace(&mut soft.is_held, is_held) && !is_held {
        soft.absence.begin(now);
    }
    // A holder does not cancel a copy that is due by being away for a moment.
    soft.wants_copy &= is_usable;
    if std::mem::take(&mut soft.holders_changed) | (std::mem::replace(&mut soft.announced, root) != root) {
        stage.changed.insert(id.index);
        stage.sources = None;
    }
    if std::mem::replace(&mut soft.available, available) != available {
        stage.available = if available { stage.available + 1 } else { stage.available - 1 };
        state.wake_readers(job, id);
    }
}

/// Records whether the task's inputs are to be kept available, and wakes those that then have to be restored.
fn set_wants_inputs(state: &mut State, job: &Job, id: TaskId, wants: bool) {
    let soft = state.jobs.get_mut(&job.id).expect("the task is being reconsidered");
    if std::mem::replace(&mut soft.task_mut(id).wants_inputs, wants) == wants {
        return;
    }
    let stage = soft.stage_mut(id.stage);
    stage.wanting = if wants { stage.wanting + 1 } else { stage.wanting - 1 };
    if job.pipeline.shuffled_from(id.stage).is_none() || stage.wanting == u32::from(wants) {
        let lacks_holder =
            |&producer: &TaskId| !soft.task(producer).is_held || soft.task(producer).wants_copy;
        let woken =
            job.pipeline.producers(id).filter(lacks_holder).filter(|&it| !state.takeover.skips(job, it));
        state.dirty.extend(woken.map(|producer| (job.id, producer)));
    }
}

fn draw_auditors(state: &mut State, rng: &mut impl Rng, ledger: &Ledger, job: &Job, id: TaskId) {
    let (task, proposal) = (job.task(id), ProposalId::Draw(job.id, id));
    let Some(mut count) = job.auditors_owed(id).filter(|_| !state.proposed.contains(&proposal)) else {
        return;
    };
    if audits::is_too_early_to_draw(state, job, id) {
        state.parked.insert((job.id, id));
        return;
    }
    if task.promised.is_none() {
        let newcomer = audits::newcomer(state, ledger, job, id);
        count = count.max(audits::sample(state, rng, job, id, newcomer.is_some()));
        newcomer.into_iter().for_each(|account| state.fleet.note_sampled(account));
    }
    let root = task.root().expect("only a current output is owed a draw");
    let narrowed = audits::draw_narrowed(state, rng, ledger, job, id, count);
    let auditors = narrowed.unwrap_or_else(|| audits::draw(state, rng, job, id, count));
    state.propose_once(proposal, Command::Draw { job: job.id, task: id, root, auditors });
}

fn pursue_audits(state: &mut State, job: &Job, id: TaskId) {
    for &auditor in &job.task(id).auditors {
        let due = state.now + LEASE;
        match audits::next_step(state, job, id, auditor) {
            AuditStep::Nothing => continue,
            AuditStep::AwaitReturn => {
                state.task_mut(job.id, id).auditor_due.get_or_insert(due);
                state.parked.insert((job.id, id));
                continue;
            }
            AuditStep::AwaitRoom | AuditStep::AwaitTurn => {
                state.parked.insert((job.id, id));
                continue;
            }
            AuditStep::Assign(worker) => _ = attempts::assign(state, job, id, AttemptKind::Audit, worker),
            AuditStep::End(why) => attempts::end_audit(state, job, id, auditor, why),
        }
        state.task_mut(job.id, id).auditor_due = None;
    }
}

/// Wakes the reducers of a stage whose summary has changed.
fn review_shuffles(state: &mut State, job: &Job) {
    for at in (0..job.stages.len() as u8).filter(|&at| job.feeds_a_shuffle(at)) {
        let (now, counts, is_worth_reading) =
            (state.now, job.counts(at), shuffle::is_worth_reading(state, job, at));
        let all_committed = job.is_every_task(at, shuffle::made(state, job, at));
        let soft = state.stage_mut(job.id, at);
        soft.all_committed = soft.all_committed.or(all_committed.then_some(now));
        let summary = StageSummary {
            is_worth_reading: is_worth_reading || soft.summary.is_worth_reading,
            all_committed,
            all_current: job.is_every_task(at, counts.current),
            all_available: job.is_every_task(at, soft.available),
            all_proven: job.is_every_task(at, counts.proven),
            is_undisputed: counts.disputed == 0,
        };
        if std::mem::replace(&mut soft.summary, summary) != summary {
            state.dirty.extend(job.pipeline.consumers(TaskId::new(at, 0)).map(|reducer| (job.id, reducer)));
        }
    }
}

/// Once the result is complete, wakes the task that publishes it, and any audits that stand in the way.
fn review_closing(state: &mut State, job: &Job) {
    let is_unsettled = job.stages.iter().any(|stage| stage.auditing + stage.disputed > 0);
    let closing = job.is_complete().then_some(is_unsettled);
    if std::mem::replace(&mut state.job_mut(job.id).closing, closing) != closing {
        state.dirty.insert((job.id, TaskId::new(job.stages.len() as u8 - 1, 0)));
        if closing == Some(true) {
            let audited = job.tasks().filter(|(_, task)| !task.auditors.is_empty());
            state.dirty.extend(audited.map(|(id, _)| (job.id, id)));
        }
    }
}
