//! A submitter's jobs run in turn, and later ones use only what the earlier leave idle.
//!
//! Jobs that shared the fleet evenly would all end last, and each would meet the churn of all. A batch of tiny ones would also
//! queue *inside* the runners and the leader, where the first to come is served first, and so delay everybody's jobs.
//!
//! So a submitter's jobs stand in [`Lane`]s. A job gets first tries only while those before it in its lane do not fill the
//! fleet. It joins the first lane that has no far larger job, so a job of a second passes one of an hour.

use assay_ledger::Job;

use super::{estimate, eviction};
use crate::{
    params::{
        BUSY_ATTEMPTS_MIN, BUSY_ATTEMPTS_PER_CORE, BUSY_UNPROVEN_JOBS_MIN, GROWTH_ASSUMED, PASSING_FACTOR,
    },
    state::{FleetLoad, JobClass, Lane, SlotPool, State},
};

/// Jobs that keep the fleet busy for less than this many seconds are all of one size.
const NEGLIGIBLE_S: f64 = 0.1;

/// Puts a job at the end of its lane, which is new if need be. `lanes` are its submitter's.
pub(super) fn join<'a>(state: &State, job: &Job, lanes: &'a mut Vec<Lane>) -> &'a mut Lane {
    let size_s = size_s(state, job);
    let is_blocked = matches!(state.place(job.id).class, JobClass::NoWorkerCanRun | JobClass::WaitsForStore);
    let suits = |lane: &Lane| lane.is_blocked == is_blocked && lane.size_s <= PASSING_FACTOR * size_s;
    let at = lanes.iter().position(suits).unwrap_or(lanes.len());
    if at == lanes.len() {
        lanes.push(Lane { is_blocked, ..Lane::default() });
    }
    let lane = &mut lanes[at];
    lane.size_s = lane.size_s.max(size_s);
    lane.jobs.push(job.id);
    lane
}

/// Roughly, the seconds for which a job keeps the whole fleet busy. It goes by the ledger, so no worker can move it.
fn size_s(state: &State, job: &Job) -> f64 {
    let send_s = job.input.bytes as f64 * GROWTH_ASSUMED as f64 / state.throughput.fleet().total_rate;
    let compute_s = estimate::fuel_s(job) as f64 / state.cores.workers.max(1) as f64;
    send_s.max(compute_s).max(NEGLIGIBLE_S)
}

/// How much of the fleet a job keeps busy, or would if its queued tasks were placed. One that waits for something else holds
/// up no other. Nor does an open upload: its client sets its pace, so it would end no sooner for having the fleet to itself.
pub(super) fn load(state: &State, job: &Job) -> FleetLoad {
    let soft = &state.jobs[&job.id];
    let is_under_way = soft.running != [0; 3] || soft.queues.iter().any(|queue| !queue.is_empty());
    let workers = state.fleet.ranked(job.id, SlotPool::Narrow).len();
    let waits = job.is_open() || job.waits_for_room() || !eviction::is_worth_waiting_for(state, job.id);
    if !is_under_way || workers == 0 || waits {
        return FleetLoad::default();
    }
    let window_bytes = state.throughput.fleet().typical_rate * state.rate_window().as_secs_f64();
    let mut uplinks = state.throughput.job(job.id).busy_uplinks;
    let mut attempts = 0.0;
    for (at, stage) in (0..).zip(&soft.stages) {
        // Reducers may wait for their mappers for days, and take only slots meanwhile.
        let mappers = job.pipeline.shuffled_from(at);
        if mappers.is_none_or(|mappers| soft.stage(mappers).summary.all_committed) {
            let open = f64::from(stage.making + stage.queued);
            attempts += open;
            uplinks += open * (estimate::output_bytes(state, job, at) as f64 / window_bytes).min(1.0);
        }
    }
    let is_with_workers = soft.running[SlotPool::Narrow as usize] + soft.running[SlotPool::Wide as usize] > 0;
    // Jobs that all began together would move in a convoy, and leave each resource idle while they use the next.
    let awaits_first_proof = !is_with_workers && job.stages.iter().all(|stage| stage.proven == 0);
    let places = |cores: u64, least: u64| (BUSY_ATTEMPTS_PER_CORE * cores).max(least) as f64;
    FleetLoad {
        uplinks: uplinks / workers as f64,
        cores: attempts.max(1.0) / places(state.cores.workers, BUSY_ATTEMPTS_MIN),
        notaries: f64::from(awaits_first_proof) / places(state.cores.notaries, BUSY_UNPROVEN_JOBS_MIN),
    }
}
