//! How many of a shuffle's mappers, and of its reducers, each worker may have.
//!
//! A shuffle ends when its last uplink has sent what it holds. So mappers are apportioned to uplinks as seats are to votes
//! by D'Hondt's method: there is one *level*, in tasks for each byte a second, and a worker's quota is its rate times that,
//! rounded down. No other way of dealing whole tasks finishes sooner. Reducers get larger quotas than they need,
//! so that they can fill the gaps that mappers leave.
//!
//! Quotas count tasks and not bytes, so no reader's claim moves them.

use std::ops::Range;

use assay_dataflow::TaskId;
use assay_ledger::Job;
use assay_protocol::{AttemptKind, DIAL_BYTES};

use super::{estimate, eviction, pace, passes, reach, shuffle};
use crate::{
    params::{BUSY_ATTEMPTS_PER_CORE, PLANNED_AMONG_MIN, QUOTA_SLACK, TIMING_TIMEOUT},
    state::{Apportionment, RunnerState, SlotPool, State},
};

/// Whether a stage is apportioned. It is if it writes or reads a shuffle, and sending its outputs would keep the
/// workers that have them busy for a noticeable time, and for longer than computing them. A shuffle that
/// waits for the notaries' link has time to spare on any line.
pub(crate) fn is_apportioned(state: &State, job: &Job, stage: u8) -> bool {
    let send_s = estimate::output_bytes(state, job, stage) as f64 / state.throughput.fleet().typical_rate;
    (job.feeds_a_shuffle(stage) || job.pipeline.shuffled_from(stage).is_some())
        && state.throughput.fleet().are_the_limit
        && !pace::is_paced(state, job, job.pipeline.shuffled_to(stage).unwrap_or(stage))
        && send_s * estimate::rounds(state, job, stage) > state.rate_window().as_secs_f64()
        && send_s > estimate::compute_s(state, job, stage)
}

/// Whether a worker may have one more of the stage's first tries.
pub(crate) fn has_quota(
    state: &State,
    job: &Job,
    stage: u8,
    shares: Apportionment,
    worker: &RunnerState,
) -> bool {
    let is_timing = state.throughput.awaits_timing(&worker.uplink)
        && state.now < state.jobs[&job.id].opened + TIMING_TIMEOUT;
    let at_once = if is_timing {
        // It may turn out to deserve no more.
        1
    } else if job.feeds_a_shuffle(stage) {
        // Mappers that shared a downlink would all finish late, and leave the uplink idle until then.
        BUSY_ATTEMPTS_PER_CORE as usize
    } else {
        usize::MAX
    };
    let attempts = worker.attempts.iter().map(|id| &state.attempts[id]);
    let making = attempts.filter(|it| (it.job, it.task.stage) == (job.id, stage) && it.is_making());
    let line = Line::of(state, job, stage, worker);
    line.given < quota(shares, &line) && making.count() < at_once
}

/// The quotas for a stage that has first tries queued.
pub(crate) fn apportion(state: &State, job: &Job, stage: u8) -> Apportionment {
    let task = TaskId::new(stage, 0);
    let (pool, cost) = (
        SlotPool::of(job, task, AttemptKind::Produce),
        estimate::cost(state, job, task, AttemptKind::Produce),
    );
    let takes_everybody = reach::needs_everybody(state, job) || reach::is_passing_cheap(state);
    let is_able = |worker: &&RunnerState| {
        !worker.is_on_probation
            && eviction::has_room(
                state,
                job,
                worker,
                cost.disk + passes::kept_for_reader_bytes(state, job, stage, worker),
            )
            && (takes_everybody || worker.is_connectable())
    };
    let dialled_by = job.pipeline.shuffled_to(stage).map_or(0, |reducers| job.pipeline.stage(reducers).tasks);
    // A reducer that starts before a holder has made all its mappers dials it again.
    let dials = (2 * u64::from(dialled_by) * DIAL_BYTES) as f64 / cost.uplink.max(1) as f64;
    let at = |level| Apportionment { level, dials };
    let queued = state.stage(job.id, stage).queued;
    let room = |level, line: &Line| f64::from(quota(at(level), line).saturating_sub(line.given));
    // Any of the fastest third may have a task, or attackers could get all of a narrow stage by having the fastest lines.
    let least = (1.001 + dials) / state.throughput.fleet().fast_rate;
    let (mut workers, mut least_room) = (Vec::new(), 0.0);
    for worker in state.fleet.ranked(job.id, pool).filter(is_able) {
        let line = Line::of(state, job, stage, worker);
        least_room += room(least, &line);
        workers.push(line);
        // Room that lies far down the ranking would have each placement search for it.
        let has_enough = least_room >= f64::from(queued) || workers.len() >= 3 * queued as usize;
        if workers.len() >= PLANNED_AMONG_MIN && has_enough {
            break;
        }
    }
    let Some(first) = workers.first() else { return at(f64::INFINITY) };
    let most = (f64::from(first.given) + f64::from(queued) + 1.0 + dials) / first.rate;
    let level = least_level(least..most, queued, |level| workers.iter().map(|it| room(level, it)).sum());
    // During an upload, time that a line has left unused is gone. If slow lines and newcomers had to catch up, they would get the
    // last mappers. So quotas are only ceilings then, below which a mapper goes where its output would leave soonest.
    if stage == job.pipeline.input_stage() && shuffle::is_paced_by_upload(job) {
        let given: f64 = workers.iter().map(|line| f64::from(line.given) + dials).sum();
        let rate: f64 = workers.iter().map(|line| line.rate).sum();
        return at(level.max(QUOTA_SLACK * given / rate));
    }
    if level <= least * 1.001 {
        at(least)
    } else if pool == SlotPool::Wide {
        at(level * QUOTA_SLACK)
    } else {
        at(level)
    }
}

/// The least level within a range at which there is room for so many tasks.
fn least_level(
    Range { start: mut low, end: mut high }: Range<f64>,
    tasks: u32,
    room: impl Fn(f64) -> f64,
) -> f64 {
    while high > low * 1.001 {
        let middle = (low * high).sqrt();
        if room(middle) >= f64::from(tasks) { high = middle } else { low = middle }
    }
    high
}

/// What a worker's share of one stage depends on.
struct Line {
    rate: f64,
    is_dialled: bool,
    given: u32,
}

impl Line {
    fn of(state: &State, job: &Job, stage: u8, worker: &RunnerState) -> Self {
        Self {
            rate: worker.uplink.share_rate(),
            is_dialled: worker.is_connectable(),
            given: state.stage(job.id, stage).given.get(&worker.id()).copied().unwrap_or(0),
        }
    }
}

fn quota(shares: Apportionment, line: &Line) -> u32 {
    (shares.level * line.rate - if line.is_dialled { shares.dials } else { 0.0 }) as u32
}
