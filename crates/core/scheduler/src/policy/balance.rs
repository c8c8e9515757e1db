//! Evening out a shuffle once the lines have shown their true rates.
//!
//! [Shares](super::shares) are whole tasks, dealt by a short timing, so some uplinks will finish a fifth later than the
//! rest. Every reducer waits for those. So **the uplink that is furthest behind is relieved of one output, if another would
//! have sent it sooner.** That worker runs the task again, which costs a download and no uplink. It is work stealing,
//! done early, while one move is still worth a whole output.
//!
//! The same goes for the last outputs that a job sends to its notaries, which need not wait for the slow line that made them.
//!
//! Nobody is blamed, and the first holder stays listed. So a worker gains nothing by attracting moves, and readers who lie
//! about what they lack can only spend the stage's few moves.

use assay_commitment::NodeId;
use assay_dataflow::{ProofMethod, TaskId};
use assay_ledger::Job;
use assay_protocol::AttemptKind;

use super::{estimate, eviction, reach, shares};
use crate::{
    params::{
        BALANCE_MOVES_ONE_IN, BALANCE_TOLERANCE, BALANCE_UNSENT_MIN, DISK_RESERVE_ONE_IN, SPECULATION_MARGIN,
    },
    state::{RunnerState, SlotPool, State},
};

/// An output that is to be made again on another uplink.
pub(crate) struct Move {
    pub task: TaskId,
    pub from: NodeId,
    pub to: NodeId,
}

/// The move that a stage should make now, if any.
pub(crate) fn next_move(state: &State, job: &Job, stage: u8) -> Option<Move> {
    let soft = state.stage(job.id, stage);
    if soft.moved >= job.pipeline.stage(stage).tasks / BALANCE_MOVES_ONE_IN || !is_balanced(state, job, stage)
    {
        return None;
    }
    let workers = state.fleet.ranked(job.id, SlotPool::Narrow);
    // A pause lowers a record for a long while. It is no reason for a move, and a lasting one is for the rule for slowness.
    let behind_s = |worker: &RunnerState| {
        let latest = state.throughput.job(job.id).backlogs.get(&worker.id()).and_then(|it| it.latest);
        let rate = latest.map_or(0.0, |it| it.bytes_per_second);
        if rate > 0.0 { worker.uplink.unsent_bytes() / rate.max(worker.uplink.rate()) } else { 0.0 }
    };
    let last = workers.clone().max_by(|one, other| behind_s(one).total_cmp(&behind_s(other)))?;
    let make_s = estimate::quickest_attempt_s(state, job, stage);
    if behind_s(last) < BALANCE_TOLERANCE * fleet_busy_s(state, job, stage) + make_s {
        return None;
    }

    let is_movable = |&id: &TaskId| {
        let task = state.task(job.id, id);
        id.stage == stage
            && !task.wants_copy
            && task.relieved.is_none()
            && task.failures == 0
            && reach::serving_holders(state, job, id).map(RunnerState::id).eq([last.id()])
    };
    let unsent =
        |id: TaskId| soft.demand.of(id.index).claimed() + estimate::unstarted_share(state, job, stage);
    let held = last.holdings().filter(|&(of, _)| of == job.id).map(|(_, id)| id);
    let id = held
        .filter(is_movable)
        .max_by(|&one, &other| unsent(one).total_cmp(&unsent(other)))
        .filter(|&id| unsent(id) > BALANCE_UNSENT_MIN)?;

    let bytes = unsent(id) * estimate::output_bytes(state, job, stage) as f64;
    let disk = estimate::cost(state, job, id, AttemptKind::Restore).disk;
    let is_fit = |worker: &&RunnerState| {
        (worker.is_connectable() || !job.feeds_a_shuffle(stage))
            && !worker.is_on_probation
            && !worker.holds(job.id, id)
            && worker.has_slot(SlotPool::Narrow, 1)
            && !eviction::is_closed_to(state, job.id, worker)
            // A worker that the copy left short of disk would give it up again as spare.
            && worker.free_disk_bytes() >= disk + worker.disk_bytes / DISK_RESERVE_ONE_IN
    };
    let finish_s = |worker: &RunnerState| {
        // The outputs that it is making are as far along as this one.
        let backlog = worker.uplink.unsent_bytes() + f64::from(worker.load(SlotPool::Narrow)) * bytes;
        let rate = worker.uplink.share_rate();
        make_s + backlog / rate + SPECULATION_MARGIN * bytes / rate
    };
    let first = workers.filter(is_fit).min_by(|one, other| finish_s(one).total_cmp(&finish_s(other)))?;
    // Notaries read a few outputs of a holder at a time, so one of those is moved only from a line that is slow for it alone.
    let staying_s = if job.feeds_a_shuffle(stage) { behind_s(last) } else { bytes / last.uplink.rate() };
    // Outputs that are lost have the first choice of uplinks.
    let is_repairing = || {
        soft.tasks.iter().any(|task| task.wants_copy && task.attempts.is_empty() && task.relieved.is_none())
    };
    (finish_s(first) < staying_s && !is_repairing()).then_some(Move {
        task: id,
        from: last.id(),
        to: first.id(),
    })
}

/// Whether a stage's outputs wait for uplinks, and can be made again from what the notaries hold.
fn is_balanced(state: &State, job: &Job, stage: u8) -> bool {
    let soft = state.stage(job.id, stage);
    // Beside other jobs, an uplink's backlog says little about when this one's bytes will have left it.
    if soft.demand.active().len() == 0 || state.throughput.job(job.id).sharing.jobs > BALANCE_TOLERANCE {
        false
    } else if job.feeds_a_shuffle(stage) {
        soft.all_committed.is_some()
            && shares::is_apportioned(state, job, stage)
            && !estimate::are_uplinks_to_spare(state, job, stage)
    } else {
        // A seal is begun only once the task's own inputs are sealed.
        job.pipeline.stage(stage).proof_method == ProofMethod::Seal
            && job.pipeline.shuffled_from(stage).is_none()
            && reach::is_forwarding_cheap(state)
    }
}

/// For how long the fleet has other bytes to send, so that a holder's lag costs nothing.
///
/// Early reducers' outputs fill the uplinks that are ahead. But a forwarded output is of use only when whole, and then no
/// reducer ends early. And where workers leave, each reducer that a lag keeps waiting may be lost.
fn fleet_busy_s(state: &State, job: &Job, stage: u8) -> f64 {
    let is_lag_costly = !state.jobs[&job.id].forwarded_bytes.is_empty() || state.fleet.departures > 0;
    let unmade_bytes = |at| {
        f64::from(job.pipeline.stage(at).tasks - job.counts(at).current)
            * estimate::output_bytes(state, job, at) as f64
    };
    let to_come = job.pipeline.shuffled_to(stage).filter(|_| !is_lag_costly).map_or(0.0, unmade_bytes);
    state.throughput.fleet().unsent_s + to_come / state.throughput.fleet().total_rate
}
