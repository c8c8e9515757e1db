//! Keeping the mappers' input in the fleet, so that it crosses the notaries' link once however long a job lasts.
//!
//! A mapper's output is wanted until the last reducer is proven, and a job of a day outlives nearly every PC that began it. So **each
//! split has a few holders, and a lost output is made again on one of them.** A split is smaller than its output, and is checked against
//! hashes in the ledger, so no conviction spoils it. `journal/split-copies.md` has the figures.
//!
//! A copy is only a hint. Nothing waits for one, it gives way to any other use of a disk or an uplink, and it never comes from a notary.
//! What the fleet has lost or withholds is read from the notaries when a task needs it.

use assay_commitment::NodeId;
use assay_dataflow::TaskId;
use assay_ledger::Job;
use assay_protocol::SPLIT_COPIES_SINCE;

use super::{estimate, shuffle, standing};
use crate::{
    params::{
        QUOTA_SLACK, SPARE_DISK_ONE_IN, SPECULATION_MARGIN, SPLIT_HOLDERS, SPLIT_TRANSFERS_ONE_IN,
        SPLITS_PER_WORKER,
    },
    state::{RunnerState, SlotPool, State},
};

/// Whether a task's input is a split that is worth tracking: one that may be read again long after its first run.
pub(crate) fn is_split(job: &Job, id: TaskId) -> bool {
    id.stage == job.pipeline.input_stage() && job.feeds_a_shuffle(id.stage)
}

/// Whether a job's splits are worth reading from workers, to spare the notaries' link.
pub(crate) fn is_link_worth_sparing(state: &State, job: &Job) -> bool {
    let fleet = state.throughput.fleet();
    // A smaller input can be sent again in the time that it takes to notice a departure.
    fleet.is_notary_link_scarce()
        && job.input.bytes as f64 > fleet.notary_rate * state.reconnect_time().as_secs_f64()
        && !shuffle::has_enough_workers(state, job, job.pipeline.input_stage())
}

/// Whether copies of a job's splits should be made now. Where no worker leaves, none is.
pub(crate) fn are_copies_wanted(state: &State, job: &Job) -> bool {
    let stage = job.pipeline.input_stage();
    job.pipeline.shuffled_to(stage).is_some_and(|reducers| !job.stage_proven(reducers))
        && state.fleet.departures > 0
        && is_link_worth_sparing(state, job)
}

/// The size of one of a job's splits.
pub(crate) fn bytes(state: &State, job: &Job) -> u64 {
    estimate::input_bytes(state, job, job.pipeline.input_stage())
}

/// The workers that can be counted on for a task's split, newest first. The oldest is likely to be busy sending the task's output.
pub(crate) fn holders<'a>(
    state: &'a State,
    job: &Job,
    id: TaskId,
) -> impl Iterator<Item = &'a RunnerState> + Clone + use<'a> {
    let listed = if is_split(job, id) { state.splits.holders((job.id, id.index)) } else { &[] };
    let here = listed.iter().rev().filter_map(|&holder| state.fleet.get(holder));
    here.filter(|it| it.suspect_since.is_none() && !it.is_on_probation && it.is_connectable())
}

/// The workers that could run a task with nothing to fetch, if its job keeps copies.
pub(crate) fn local_workers<'a>(
    state: &'a State,
    job: &Job,
    id: TaskId,
) -> impl Iterator<Item = &'a RunnerState> + use<'a> {
    let has_copies = is_split(job, id) && is_link_worth_sparing(state, job);
    holders(state, job, id).filter(move |it| has_copies && it.takes_work())
}

/// Whether a proof's auditors should wait for the workers' copies of a mapper's input. They queue there behind its reducers, and would otherwise
/// all read it over a link that is scarce.
pub(crate) fn are_auditors_patient(state: &State, job: &Job, id: TaskId) -> bool {
    job.auditors_needed(id).is_some() && local_workers(state, job, id).next().is_some()
}

/// Whether a run of the task should need nothing of the notaries' link.
pub(crate) fn is_in_the_fleet(state: &State, job: &Job, id: TaskId) -> bool {
    let has_output = |worker: &RunnerState| worker.holds(job.id, id);
    local_workers(state, job, id).any(|worker| !has_output(worker))
}

/// Whether a run of the task on this runner would ask another worker for the split.
pub(crate) fn would_fetch_copy(state: &State, job: &Job, id: TaskId, runner: NodeId) -> bool {
    is_in_the_fleet(state, job, id) && !state.splits.holders((job.id, id.index)).contains(&runner)
}

/// How many transfers may be under way in the whole grid, so that an outage brings no storm.
pub(crate) fn transfers_max(state: &State) -> usize {
    state.fleet.eligible_accounts().len().div_ceil(SPLIT_TRANSFERS_ONE_IN)
}

/// The most of a job's splits that one account is given, or is believed to hold. So a few cannot get all of its repairs.
pub(crate) fn share_of_account(state: &State, job: &Job) -> usize {
    let copies = SPLIT_HOLDERS as f64 * f64::from(job.expected_tasks(job.pipeline.input_stage()));
    let accounts = state.fleet.eligible_accounts().len().max(1);
    (2.0 * QUOTA_SLACK * copies / accounts as f64).ceil() as usize
}

/// Whether a worker's account may hold one more of a job's splits.
pub(crate) fn is_within_share(state: &State, job: &Job, worker: &RunnerState, share: usize) -> bool {
    let of_account = worker.account.into_iter().flat_map(|account| state.fleet.of_account(account));
    let held = of_account.flat_map(|it| state.splits.of_worker(it.id())).filter(|((of, _), _)| *of == job.id);
    held.count() < share && state.splits.of_worker(worker.id()).count() < SPLITS_PER_WORKER
}

/// Whether a worker would make a good holder of a task's split, and so a good worker to run it again.
pub(crate) fn may_take(state: &State, job: &Job, id: TaskId, worker: &RunnerState) -> bool {
    let fleet = state.throughput.fleet();
    worker.build.protocols.newest >= SPLIT_COPIES_SINCE
        && worker.serves(SlotPool::Narrow)
        && worker.can_run(&job.pipeline)
        && worker.is_connectable()
        && !worker.is_on_probation
        && worker.uplink.rate() * SPECULATION_MARGIN >= fleet.typical_rate
        && !standing::is_closed_to(state, job.id, worker)
        && held_bytes(state, worker.id()) + bytes(state, job) <= worker.free_disk_bytes() / SPARE_DISK_ONE_IN
        && holders(state, job, id).all(|holder| holder.account != worker.account)
        && is_within_share(state, job, worker, share_of_account(state, job))
}

/// Whether a worker has had to delete copies. It does so by itself, when anything else needs the room.
pub(crate) fn has_lost_copies(state: &State, worker: &RunnerState) -> bool {
    held_bytes(state, worker.id()) > worker.free_disk_bytes()
}

fn held_bytes(state: &State, worker: NodeId) -> u64 {
    state.splits.of_worker(worker).fold(0, |sum, (_, bytes)| bytes.saturating_add(sum))
}

/// The seconds after which a transfer is given to another worker. Either end may be at fault, so nobody is blamed. It may have to
/// wait while its source sends an output.
pub(crate) fn patience_s(state: &State, job: &Job, failures: u32) -> f64 {
    let bytes =
        bytes(state, job).saturating_add(estimate::output_bytes(state, job, job.pipeline.input_stage()));
    let send_s = bytes as f64 / state.throughput.fleet().line_rate + state.rate_window().as_secs_f64();
    SPECULATION_MARGIN * send_s * f64::from(failures + 1)
}
