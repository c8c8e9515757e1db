//! Making room on a runner's disk, as [`eviction`] decides.

use assay_commitment::NodeId;
use assay_dataflow::{JobId, TaskId};
use assay_ledger::{Command, Job, Ledger, scratch_bytes};
use assay_protocol::{AttemptId, AttemptKind, ToRunner};

use crate::{
    ProposalId,
    params::SPARE_DISK_ONE_IN,
    policy::{estimate, eviction, full_notaries, needs::TaskNeeds, passes, retry, seals, shuffle, suspects},
    state::{Admission, AttemptState, RunnerState, RunsOn, SlotPool, State},
    waste::{self, DiscardRule, Outputs},
};

/// What an attempt's full disk has turned out to mean.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum FullDisk {
    /// Others' bytes have gone since the attempt began.
    Cleared,
    /// Another runner has room for the task.
    FitsElsewhere,
    /// Earlier jobs, or earlier attempts of its own, will make room as they end.
    RoomToCome,
    /// Its job's pass took too much of the disks, and a narrower one has begun.
    PassHalved,
    /// The job does not fit, even by itself.
    Outgrown,
}

/// Makes what room can be made for an attempt that has lacked it, and says where its task goes next.
pub(crate) fn on_full_disk(state: &mut State, ledger: &Ledger, job: &Job, id: AttemptId) -> FullDisk {
    let AttemptState { task, kind, pool, runner, cost, keeps_nothing, .. } = state.attempts[&id];
    // The size of an output that may be padded is only its worker's word.
    if !was_cleared_during(state, id) && !retry::may_be_padded(state, job, task, kind) {
        make_room(state, ledger, runner, job.id, cost.disk);
        if pool == SlotPool::Notary && !was_cleared_during(state, id) {
            let now = state.now;
            state.stage_mut(job.id, task.stage).full_notaries.insert((runner, kind), now);
        }
    }
    let attempt = &state.attempts[&id];
    let is_making = attempt.is_making();
    let on = state.fleet.get(runner).expect("only a runner that is here has attempts");
    let meaning = if was_cleared_during(state, id) {
        FullDisk::Cleared
    } else if pool != SlotPool::Notary && eviction::fits_elsewhere(state, job, attempt) {
        FullDisk::FitsElsewhere
    } else if eviction::is_room_to_come(state, job, attempt, on) {
        FullDisk::RoomToCome
    } else {
        // During an upload, waiting reducers may be what fills the disk. So a pass is halved only if that loses nothing.
        let can_halve =
            |&(mappers, _): &(u8, _)| !job.is_open() || state.stage(job.id, mappers).available == 0;
        let is_verdict = kind == AttemptKind::Adjudicate && TaskNeeds::of(state, job, task).is_verdict;
        let halved = passes::halved_for(state, job, attempt, is_verdict)
            .filter(can_halve)
            .filter(|_| !suspects::is_precaution(state, job, task, kind));
        let has_passes = halved.is_some() || state.jobs[&job.id].has_passes();
        if job.is_open() && halved.is_none() {
            // Nobody waits for an upload's early work, so it is not worth the notaries' time.
            FullDisk::RoomToCome
        } else if has_passes && passes::may_fit_later(state, job, attempt)
            // Halving has every mapper run again, which is not worth it while any notary may have room.
            || halved.is_some() && full_notaries::may_another_have_room(state, job, attempt)
        {
            FullDisk::FitsElsewhere
        } else if let Some((mappers, half)) = halved {
            super::passes::change(
                state,
                job,
                mappers,
                half,
                DiscardRule::PassHalvedForFullDisk,
                Some(runner),
            );
            FullDisk::PassHalved
        } else {
            FullDisk::Outgrown
        }
    };
    match (meaning, pool) {
        (FullDisk::Outgrown, SlotPool::Notary) => {
            // Volunteers may have joined since it was left to the notaries.
            let soft = state.task_mut(job.id, task);
            soft.runs_on = RunsOn::Workers;
            soft.failures = 0;
            soft.has_outgrown_a_notary = true;
            if kind == AttemptKind::Adjudicate {
                soft.runs_without_room = soft.runs_without_room.saturating_add(1);
                replace_suspect_input(state, job, task);
            }
            if keeps_nothing {
                waive_length(state, job, task);
            }
            hand_back_to_workers(state, job, runner);
            count_refusal(state, job.id, runner, cost.disk);
        }
        (FullDisk::Outgrown, _) if is_making => {
            let soft = state.task_mut(job.id, task);
            soft.runs_on = RunsOn::NotaryForWantOfRoom;
            // Its back-off was for the workers' disks, unless it goes to and fro.
            if !soft.has_outgrown_a_notary {
                soft.retries = 0;
            }
            state.job_mut(job.id).tasks_left_to_notaries += 1;
        }
        _ => {}
    }
    meaning
}

/// Ends the reducers that keep their own mappers from running. They queue as first tries again.
pub(super) fn make_room_for_mappers(state: &mut State, job: &Job) {
    for mappers in (0..job.stages.len() as u8).filter(|&stage| job.feeds_a_shuffle(stage)) {
        charge_grown_reducers(state, job, mappers);
        for id in eviction::reducers_in_the_way(state, job, mappers) {
            put_back(state, job, id);
        }
    }
}

/// A reducer that begins during an upload is charged for what the shuffle then seems to be. When that grows, it is charged anew, and
/// those go that would not have been begun. Otherwise disks fill up while the leader still sees room on them.
fn charge_grown_reducers(state: &mut State, job: &Job, mappers: u8) {
    let Some(reducers) = job.pipeline.shuffled_to(mappers).filter(|_| job.has_begun_early()) else { return };
    let usual_bytes = estimate::cost(state, job, TaskId::new(reducers, 0), AttemptKind::Produce).disk;
    let charged_bytes = &mut state.stage_mut(job.id, reducers).charged_disk_bytes;
    if usual_bytes <= *charged_bytes + *charged_bytes / SPARE_DISK_ONE_IN {
        *charged_bytes = usual_bytes.min(*charged_bytes);
        return;
    }
    *charged_bytes = usual_bytes;
    let kept_bytes = shuffle::kept_for_mappers_bytes(state, job, reducers);
    let workers = state.fleet.iter().filter(|it| !it.is_notary() && it.load(SlotPool::Wide) > 0);
    for worker in Vec::from_iter(workers.map(RunnerState::id)) {
        let runner = state.fleet.get(worker).expect("it was just listed");
        let waiting = eviction::waiting_reducers(state, job, mappers, runner);
        let charges = waiting.map(|it| (it.id, estimate::cost(state, job, it.task, it.kind).disk));
        let charges = Vec::from_iter(charges);
        charges.iter().for_each(|&(id, bytes)| state.raise_disk(id, bytes));
        for &(youngest, _) in charges.iter().skip(1).rev() {
            if state.fleet.get(worker).is_some_and(|it| !eviction::has_room(state, job, it, kept_bytes)) {
                put_back(state, job, youngest);
            }
        }
    }
}

/// Ends an attempt through no fault of its own, so that its task queues as a first try again.
fn put_back(state: &mut State, job: &Job, id: AttemptId) {
    let task = state.attempts[&id].task;
    state.end_attempt(id);
    let soft = state.task_mut(job.id, task);
    soft.was_tried = !soft.attempts.is_empty();
}

/// Attempts on one disk tend to fail together, and the room that was made for the first may do for all.
fn was_cleared_during(state: &State, id: AttemptId) -> bool {
    let attempt = &state.attempts[&id];
    state.fleet.get(attempt.runner).is_some_and(|runner| runner.cleared_at > attempt.started)
}

/// A member that goes back to the workers must not depend on holders who may serve only notaries.
fn replace_suspect_input(state: &mut State, job: &Job, member: TaskId) {
    if let Some(sealer) = seals::sealer_to_copy(state, job, member) {
        state.task_mut(job.id, sealer).wants_copy = true;
        state.dirty.insert((job.id, sealer));
    }
}

/// A notary has had no room to run a task even without its output. If that was only too long, its seal can speak for it.
fn waive_length(state: &mut State, job: &Job, task: TaskId) {
    if let Some(root) = job.sealed_root(task).filter(|_| job.may_waive_length(task)) {
        state.job_mut(job.id).waived_lengths.insert(task, root);
        state.propose_once(ProposalId::WaiveLength(job.id, task), Command::WaiveLength(job.id, task));
    }
}

/// A job's own mappers can fill a notary so that it seals no reducer, and only those seals would free them.
fn hand_back_to_workers(state: &mut State, job: &Job, notary: NodeId) {
    let Some(task) = state.fleet.get(notary).and_then(|it| eviction::mapper_for_workers(state, job, it))
    else {
        return;
    };
    waste::note(
        state,
        DiscardRule::HandedBack,
        Outputs::of_task(job.id, task).on(notary),
        format!("task {task:?}"),
    );
    state.discard(job.id, task, notary);
    let soft = state.task_mut(job.id, task);
    soft.runs_on = RunsOn::Workers;
    soft.failures = 0;
}

/// A job that has outgrown every notary waits for the operator, and must not keep the disks from those that fit.
fn count_refusal(state: &mut State, job: JobId, notary: NodeId, bytes: u64) {
    let notaries = state.fleet.ranked(job, SlotPool::Notary).len();
    let refusals = &mut state.job_mut(job).refusals_by_notaries;
    *refusals += 1;
    if *refusals > notaries {
        *refusals = 0;
        state.send_to_back(job);
        let fits_none = state.fleet.notaries().all(|it| bytes > scratch_bytes(it.disk_bytes));
        state.job_mut(job).has_outgrown_scratch |= fits_none;
        // An attempt that was ended as it finished may have left an output there that the leader does not know of.
        state.send(vec![notary], ToRunner::TakeInventory);
    }
}

/// Frees at least `bytes` of a runner's disk for a write of the job's, if that much can be evicted.
pub(crate) fn make_room(state: &mut State, ledger: &Ledger, runner: NodeId, writer: JobId, bytes: u64) {
    let mut freed_bytes = discard_spare_copies(state, ledger, runner, |_| true);
    let mut is_cleared = freed_bytes > 0;
    while freed_bytes < bytes.max(1)
        && state.jobs.contains_key(&writer)
        && let Some(disk) = state.fleet.get(runner)
        && let Some((victim, victims_bytes)) = eviction::next_victim(state, writer, disk)
    {
        state.job_mut(victim).was_evicted_by_notary |= disk.is_notary();
        evict(state, runner, victim, DiscardRule::Evicted, format!("job {writer} lacks {bytes} bytes"));
        let cleared_for = state.fleet.get(runner).and_then(|disk| disk.cleared_for);
        let first = cleared_for.into_iter().chain([writer]).min_by_key(|&job| state.place(job));
        state.fleet.update(runner, |disk| disk.cleared_for = first);
        freed_bytes = freed_bytes.saturating_add(victims_bytes);
        is_cleared = true;
    }
    if is_cleared {
        let now = state.now;
        state.fleet.update(runner, |disk| disk.cleared_at = now);
    }
}

/// A notary has had no room to store something of the job's that has its grant.
pub(crate) fn on_full_store(state: &mut State, ledger: &Ledger, notary: NodeId, writer: JobId, bytes: u64) {
    make_room(state, ledger, notary, writer, bytes);
    // An upload that is not being worked on has no place in the order. It waits for acknowledged jobs, since those end, and not for early ones.
    if !state.jobs.contains_key(&writer)
        && ledger.upload(writer).is_some()
        && let Some(disk) = state.fleet.get(notary).filter(|disk| disk.cleared_at < state.now)
        && let Some(victim) = eviction::largest_early_job(state, disk)
    {
        evict(state, notary, victim, DiscardRule::Evicted, format!("upload {writer} lacks {bytes} bytes"));
    }
}

/// Ends a job's attempts on one runner, and has that delete all that it holds for the job.
pub(crate) fn evict(state: &mut State, runner: NodeId, job: JobId, rule: DiscardRule, inputs: String) {
    waste::note(state, rule, Outputs::of(job).on(runner), inputs);
    let mut lost = Vec::new();
    for id in state.attempts_of(runner) {
        if state.attempts[&id].job == job {
            let task = state.attempts[&id].task;
            lost.push(task);
            state.end_attempt(id);
            // It queues as a first try again, and is no reason to call on a notary.
            let soft = state.task_mut(job, task);
            soft.was_tried = !soft.attempts.is_empty();
        }
    }
    for (_, task) in state.holdings_of(runner).into_iter().filter(|&(of, _)| of == job) {
        lost.push(task);
        state.remove_holder(job, task, runner);
    }
    // No disk is closed to a tiny job, so a worker could otherwise lose the same task again and again.
    if state.jobs[&job].admission == Admission::Tiny {
        lost.into_iter().for_each(|task| state.count_failure(job, task, runner));
    }
    state.splits.retain_of(runner, |(of, _)| of != job);
    state.fleet.update(runner, |runner| runner.has_deleted = true);
    state.send(vec![runner], ToRunner::Forget(job));
}

/// Has a runner delete spare copies for as long as it `is_short`, and returns their size.
pub(super) fn discard_spare_copies(
    state: &mut State,
    ledger: &Ledger,
    runner: NodeId,
    is_short: impl Fn(&RunnerState) -> bool,
) -> u64 {
    let used_bytes = |state: &State| state.fleet.get(runner).map_or(0, RunnerState::used_bytes);
    let bytes_before = used_bytes(state);
    for (job, task) in state.holdings_of(runner) {
        let (Some(holder), Some(running)) = (state.fleet.get(runner), ledger.running_job(job)) else {
            continue;
        };
        if is_short(holder) && eviction::is_spare(state, running, task, holder) {
            state.discard(job, task, runner);
        }
    }
    bytes_before - used_bytes(state)
}
