//! Telling readers who holds what they read.
//!
//! Readers never ask where an output is. They are sent an update when its holders change, so a lost holder causes one
//! restoration and one message to each reader, however many readers miss it.

use std::{collections::BTreeSet, sync::Arc};

use assay_commitment::NodeId;
use assay_dataflow::TaskId;
use assay_ledger::{Job, Ledger};
use assay_protocol::{AttemptKind, Source, ToRunner};

use crate::{
    params::UPDATE_GAP_PER_READER,
    policy::{outsized, seals, sources},
    state::State,
};

/// All that an attempt reads, as far as it is known.
pub(super) fn sources_for(state: &mut State, job: &Job, id: TaskId, kind: AttemptKind) -> Arc<Vec<Source>> {
    let producers = match job.pipeline.producer_stage(id.stage) {
        _ if kind == AttemptKind::Publish => return Arc::default(),
        _ if !kind.runs_kernel() => {
            return Arc::new(
                seals::outputs_read(job, id, kind).filter_map(|it| sources::output(state, job, it)).collect(),
            );
        }
        None => return Arc::new(sources::parts(state, job, id)),
        Some(producers) => producers,
    };
    if let Some(shared) = &state.stage(job.id, producers).sources {
        return shared.clone();
    }
    let cleared = job.pipeline.producers(id).filter(|&producer| outsized::may_be_announced(job, producer));
    let sources: Arc<Vec<_>> =
        Arc::new(cleared.filter_map(|producer| sources::output(state, job, producer)).collect());
    if job.feeds_a_shuffle(producers) {
        state.stage_mut(job.id, producers).sources = Some(sources.clone());
    }
    sources
}

pub(super) fn changed_sources(state: &mut State, ledger: &Ledger) {
    for job in state.active_jobs(ledger) {
        (0..job.stages.len() as u8).for_each(|stage| changed_in_stage(state, job, stage));
    }
}

fn changed_in_stage(state: &mut State, job: &Job, stage: u8) {
    let reducers = job.pipeline.shuffled_to(stage).map(|reducers| job.pipeline.stage(reducers).tasks);
    let (now, soft) = (state.now, state.stage_mut(job.id, stage));
    if soft.changed.is_empty() || now < soft.last_update + UPDATE_GAP_PER_READER * reducers.unwrap_or(0) {
        return;
    }
    soft.last_update = now;
    let changed: Vec<_> =
        std::mem::take(&mut soft.changed).into_iter().map(|at| TaskId::new(stage, at)).collect();
    if reducers.is_some() {
        let cleared: Vec<_> =
            changed.iter().copied().filter(|&id| outsized::may_be_announced(job, id)).collect();
        update(state, job, &cleared, runners_of_consumers(state, job, changed[0]));
    }
    for id in changed {
        let is_for_consumers = reducers.is_none() && !outsized::is_held_back(job, id);
        let mut to = if is_for_consumers { runners_of_consumers(state, job, id) } else { BTreeSet::new() };
        let attempts = seals::reading_tasks(job, id).flat_map(|task| state.attempts_at(job.id, task));
        to.extend(attempts.filter(|it| !it.kind.runs_kernel()).map(|it| it.runner));
        update(state, job, &[id], to);
    }
}

fn runners_of_consumers(state: &State, job: &Job, id: TaskId) -> BTreeSet<NodeId> {
    let attempts = job.pipeline.consumers(id).flat_map(|reader| state.attempts_at(job.id, reader));
    attempts.filter(|it| it.kind.runs_kernel() && !it.is_reported).map(|it| it.runner).collect()
}

fn update(state: &mut State, job: &Job, about: &[TaskId], to: BTreeSet<NodeId>) {
    if !to.is_empty() && !about.is_empty() {
        let sources = Arc::new(about.iter().filter_map(|&id| sources::output(state, job, id)).collect());
        state.send(
            to.into_iter().collect(),
            ToRunner::Sources { job: job.id, stage: about[0].stage, sources },
        );
    }
}

/// Tells attempts that came with an inventory all that they read, in one message for each list of sources.
pub(super) fn to_returned_attempts(state: &mut State, ledger: &Ledger) {
    let mut updates: Vec<(Vec<NodeId>, _, _, _)> = Vec::new();
    let lacking_sources = std::mem::take(&mut state.lacking_sources);
    let attempts = lacking_sources.iter().filter_map(|id| state.attempts.get(id));
    let mut readers: Vec<_> = attempts.map(|it| (it.job, it.pool, it.task, it.kind, it.runner)).collect();
    readers.sort();
    for (job, _, task, kind, runner) in readers {
        let Some(job) = ledger.running_job(job) else { continue };
        if job.mapped_early.is_some()
            && kind.runs_kernel()
            && job.pipeline.shuffled_from(task.stage).is_some()
        {
            state.send(vec![runner], ToRunner::InputClosed { job: job.id, pipeline: job.pipeline.clone() });
        }
        let stage = if kind.runs_kernel() {
            job.pipeline.producer_stage(task.stage)
        } else {
            Some(seals::first_read(job, task, kind).stage)
        };
        let Some(stage) = stage else { continue };
        let sources = sources_for(state, job, task, kind);
        match updates.last_mut() {
            Some((to, _, _, last)) if Arc::ptr_eq(last, &sources) => to.push(runner),
            _ => updates.push((vec![runner], job.id, stage, sources)),
        }
    }
    for (to, job, stage, sources) in updates {
        state.send(to, ToRunner::Sources { job, stage, sources });
    }
}
