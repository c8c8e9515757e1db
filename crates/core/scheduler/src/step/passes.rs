//! Going from one pass of a shuffle to the next, as [`passes`] decides.

use assay_commitment::NodeId;
use assay_dataflow::TaskId;
use assay_ledger::{Command, HandoverNote, Job, Ledger, NotedPass};
use assay_protocol::PieceRange;

use crate::{
    ProposalId,
    policy::passes,
    state::{Pass, RunsOn, SlotPool, State},
    waste::{self, DiscardRule, Outputs},
};

/// Begins the passes that are due, and notes them for the next leader, who could not otherwise tell what the workers hold.
pub(super) fn tick(state: &mut State, ledger: &Ledger) {
    let mut notes = Vec::new();
    for job in state.active_jobs(ledger) {
        for mappers in passes::divisible_stages(job) {
            if !state.is_expecting_runners()
                && let Some(next) = passes::next(state, job, mappers)
            {
                let rule = match passes::is_being_sized(state, job, mappers) {
                    true => DiscardRule::PassNarrowed,
                    false => DiscardRule::PassEnded,
                };
                change(state, job, mappers, next, rule, None);
            }
            let pass = &state.stage(job.id, mappers).pass;
            notes.extend(pass.is_partial().then_some(NotedPass {
                job: job.id,
                mappers,
                pass: pass.reducers,
            }));
        }
    }
    if notes != ledger.passes() {
        state.propose_once(ProposalId::Passes, Command::HandOver(HandoverNote::Passes(notes)));
    }
}

/// Goes on with the passes that an earlier leader has noted.
pub(crate) fn resume(state: &mut State, ledger: &Ledger) {
    for &NotedPass { job, mappers, pass } in ledger.passes() {
        // An early job may have been planned anew at its close.
        let job = state.running_job(ledger, job);
        if let Some(job) = job.filter(|job| passes::divisible_stages(job).any(|it| it == mappers)) {
            begin(state, job, mappers, pass);
        }
    }
}

/// Begins another pass, by this `rule`. `full` is the runner whose disk has called for that, if one has.
pub(crate) fn change(
    state: &mut State,
    job: &Job,
    mappers: u8,
    reducers: PieceRange,
    rule: DiscardRule,
    full: Option<NodeId>,
) {
    let all = job.pipeline.consumers(TaskId::new(mappers, 0)).len() as u32;
    let inputs = format!(
        "from reducers {:?} to {:?}, with {} of {} mappers held, room for {} reducers on {} workers{}",
        state.stage(job.id, mappers).pass.reducers.among(all),
        reducers.among(all),
        state.stage(job.id, mappers).available,
        job.expected_tasks(mappers),
        passes::width_max(state, job, mappers).map_or("no".into(), |most| format!("{most:.0}")),
        state.fleet.ranked(job.id, SlotPool::Narrow).len(),
        full.map_or_else(String::new, |runner| format!(", and a full disk on {runner}")),
    );
    waste::note(state, rule, Outputs { stage: Some(mappers), ..Outputs::of(job.id) }, inputs);
    begin(state, job, mappers, reducers);
}

/// Has all that was kept for the last pass deleted, and the mappers run for these `reducers` as if for the first time.
pub(crate) fn begin(state: &mut State, job: &Job, mappers: u8, reducers: PieceRange) {
    let readers = job.pipeline.consumers(TaskId::new(mappers, 0));
    let writers = job.pipeline.producers(readers.clone().next().expect("a stage has a task"));
    for id in writers.clone() {
        let holders = state.task(job.id, id).holders.iter().map(|&(holder, _)| holder);
        // An attempt may have written its output already.
        let runners = state.attempts_at(job.id, id).map(|attempt| attempt.runner);
        let runners: Vec<_> = holders.chain(runners).collect();
        state.task(job.id, id).attempts.clone().into_iter().for_each(|attempt| state.end_attempt(attempt));
        runners.into_iter().for_each(|runner| state.discard(job.id, id, runner));
        state.task_mut(job.id, id).strangers_believed = 0;
    }
    // Even a reducer of the new pass must start again. It keeps each output of its own worker's on the disk, for the one piece that it reads.
    for id in readers.clone() {
        let fetching =
            state.attempts_at(job.id, id).filter(|it| it.kind.runs_kernel() && it.fetched.is_none());
        let fetching: Vec<_> = fetching.filter(|it| !it.is_reported).map(|it| it.id).collect();
        fetching.into_iter().for_each(|attempt| state.end_attempt(attempt));
    }
    for id in writers.clone().chain(readers) {
        let task = state.task_mut(job.id, id);
        task.was_tried = !task.attempts.is_empty();
        task.avoided.clear();
        task.failures = 0;
        (task.retries, task.retry_at) = Default::default();
        task.absence = Default::default();
        task.runs_on = RunsOn::Workers;
        state.dirty.insert((job.id, id));
    }
    state.job_mut(job.id).empty_queues_of(mappers..mappers + 2);
    (mappers..mappers + 2).for_each(|stage| state.stage_mut(job.id, stage).renew_budget());
    let unmade = writers.filter(|&id| job.task(id).output.is_some()).map(|id| id.index).collect();
    let stage = state.stage_mut(job.id, mappers);
    stage.pass = Pass { reducers, unmade };
    stage.given.clear();
    stage.full_notaries.clear();
    stage.all_committed = None;
    stage.summary = Default::default();
}
