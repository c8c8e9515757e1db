//! From the readers' reports to what each holder owes, and how fast it delivers.
//!
//! Readers report what they lack, and not who sent the rest. So the bytes of an output with several holders are
//! attributed to them in proportion to their rates. No worker owes an output that a notary holds, since its readers
//! can always fetch it there.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use assay_commitment::NodeId;
use assay_dataflow::TaskId;
use assay_ledger::{Job, Ledger};
use assay_protocol::AttemptKind;

use super::{FleetUplinks, JobTraffic, UplinkEstimate, UplinkSharing};
use crate::{
    params::{
        CLAIMED_OVER_KNOWN_MAX, MEASUREMENT_LIFETIME, MINOR_HOLDER_FACTOR, RATE_SMOOTHING, SAMPLES_TRUSTED,
        SHARE_OVER_MEDIAN_MAX, TIMED_RATE_SMOOTHING, TYPICAL_UPLINK_MIN, UPLINK_ASSUMED,
    },
    policy::{estimate, outsized, pace},
    state::{RunnerState, SlotPool, State},
};

/// One worker's bytes, for one job or for all.
#[derive(Clone, Copy, Default)]
struct HolderBytes {
    claimed: f64,
    owed: f64,
    /// The part of `owed` that no other holder could serve, and that only its uplink holds back.
    owed_alone: f64,
    unsent: f64,
    delivered: f64,
}

impl HolderBytes {
    fn add(&mut self, other: Self) {
        self.claimed += other.claimed;
        self.owed += other.owed;
        self.owed_alone += other.owed_alone;
        self.unsent += other.unsent;
        self.delivered += other.delivered;
    }
}

/// Measures the `reviewed` workers, and adds to them all that have bytes to send. Returns how many outputs it looked at.
pub(crate) fn run(state: &mut State, ledger: &Ledger, reviewed: &mut BTreeSet<NodeId>) -> usize {
    let (mut sums, mut outputs) = (BTreeMap::<NodeId, HolderBytes>::new(), 0);
    for job in state.active_jobs(ledger) {
        let mut of_job = BTreeMap::new();
        state.throughput.traffic_mut(job.id).newly_flowed = Duration::ZERO;
        for stage in 0..job.stages.len() as u8 {
            outputs += measure_stage(state, job, stage, &mut of_job);
            state.stage_mut(job.id, stage).demand.settle();
        }
        measure_backlogs(state, job, &of_job);
        of_job.into_iter().for_each(|(worker, part)| sums.entry(worker).or_default().add(part));
    }
    reviewed.extend(sums.keys());
    let workers = state.fleet.those(reviewed).filter(|runner| !runner.is_notary());
    let measured =
        |worker: &RunnerState| Some((worker.id(), measure_uplink(state, worker, sums.get(&worker.id()))?));
    for (worker, uplink) in workers.filter_map(measured).collect::<Vec<_>>() {
        state.fleet.set_uplink(worker, uplink);
    }
    state.throughput.fleet = summarize_uplinks(state, reviewed);
    share_uplinks_among_jobs(state, sums.len());
    outputs
}

/// Finds how much the jobs slow each other. `senders` workers have bytes to send.
///
/// A holder that sends next to nothing for any job is not serving them in turns, so what it owes one job delays no other. Otherwise
/// a withholder would be waited for longer with each job that it held up.
fn share_uplinks_among_jobs(state: &mut State, senders: usize) {
    // An honest holder may get no more than its share of the notaries' links.
    let fleet = state.throughput.fleet();
    let least = fleet.fresh_rate.min(fleet.notary_rate / senders.max(1) as f64) / MINOR_HOLDER_FACTOR;
    let is_stalled = |worker| {
        state.fleet.get(worker).and_then(|it| it.uplink.backlogged_rate).is_some_and(|it| it < least)
    };
    let unsent = |job: &JobTraffic| job.stages.iter().map(|stage| stage.unsent_bytes).sum::<f64>();
    let competing = |job: &JobTraffic| {
        let bytes = || job.backlogs.iter().map(|(&worker, backlog)| (worker, backlog.unsent_bytes));
        let stalled: f64 = bytes().filter(|it| is_stalled(it.0)).map(|it| it.1).sum();
        unsent(job) * (1.0 - stalled / bytes().map(|it| it.1).sum::<f64>().max(1.0))
    };
    let all: Vec<f64> = state.throughput.jobs.values().map(unsent).collect();
    let mut competing: Vec<f64> = state.throughput.jobs.values().map(competing).collect();
    for (index, (job, &own)) in state.throughput.jobs.values_mut().zip(&all).enumerate() {
        // All of its own bytes must be sent, by their holders or from copies.
        let for_others = std::mem::replace(&mut competing[index], own);
        let jobs = UplinkSharing::among(own, &competing).jobs;
        job.sharing = UplinkSharing { jobs, ..UplinkSharing::among(own, &all) };
        competing[index] = for_others;
    }
}

fn measure_stage(state: &mut State, job: &Job, stage: u8, sums: &mut BTreeMap<NodeId, HolderBytes>) -> usize {
    let soft = state.stage(job.id, stage);
    let unstarted = estimate::unstarted_share(state, job, stage);
    let outputs: Vec<_> = if unstarted > 0.0 {
        (0..job.pipeline.stage(stage).tasks).collect()
    } else {
        soft.demand.active().collect()
    };
    // What notaries read over a scarce link says nothing of its holders' lines. Nor does a shuffle that keeps pace with that link.
    let is_held_back = match job.pipeline.shuffled_to(stage) {
        Some(reducers) => pace::is_paced(state, job, reducers),
        None => state.throughput.fleet().is_notary_link_scarce(),
    };
    let (mut owed, mut unsent, mut delivered) = (0.0, 0.0, 0.0);
    for id in outputs.iter().map(|&index| TaskId::new(stage, index)) {
        if state.task(job.id, id).holders.is_empty() {
            continue;
        }
        let (holders, demand) = (state.holders(job, id), soft.demand.of(id.index));
        // A notary that has only just become a holder got its last bytes from the others.
        let is_settled = state.task(job.id, id).held_since < state.last_tick;
        let (believed, credible_bytes) = (
            demand.believed(outsized::may_be_announced(job, id)),
            estimate::credible_bytes(state, job, id) as f64,
        );
        if is_settled && holders.clone().any(RunnerState::is_notary) {
            // Reducers may be queueing for a notary's link, as they would for an uplink.
            if job.feeds_a_shuffle(stage) && demand.was_believed() {
                owed += believed * credible_bytes;
                delivered += demand.delivered() * credible_bytes;
            }
            continue;
        }
        let holders = holders.filter(|holder| !holder.is_notary());
        if holders.clone().next().is_none() {
            continue;
        }
        let bytes = job.task(id).output.as_ref().map_or(0, |output| output.bytes) as f64;
        let claimed = demand.claimed();
        // Until a mapper's output is announced its only reader is a spot check, which shares that link with the upload.
        let is_announced = outsized::may_be_announced(job, id);
        let is_held_back = is_held_back
            || !is_announced && state.throughput.fleet().is_notary_link_scarce()
            || demand.is_yet_to_be_asked_for(is_announced);
        let rates: f64 = holders.clone().map(|holder| holder.uplink.rate).sum();
        // A copy that is being made will take its share of what is owed.
        let task = state.task(job.id, id);
        let has_twin = task.is_redealt && state.attempts_at(job.id, id).any(|it| it.is_making());
        let with_copy = rates + if task.wants_copy || has_twin { estimate::fresh_uplink(state) } else { 0.0 };
        for holder in holders {
            let (sums, rate) = (sums.entry(holder.id()).or_default(), holder.uplink.rate);
            sums.claimed += claimed * bytes * rate / with_copy;
            sums.owed_alone += if rate == with_copy && !is_held_back { believed * bytes } else { 0.0 };
            sums.owed += believed * bytes * rate / with_copy;
            sums.unsent += (claimed + unstarted) * bytes * rate / with_copy;
            sums.delivered += demand.delivered() * bytes * rate / rates;
        }
        owed += believed * credible_bytes;
        unsent += (claimed + unstarted) * credible_bytes;
        delivered += if demand.was_believed() { demand.delivered() * credible_bytes } else { 0.0 };
    }

    let (now, window, half_a_line) = (state.now, state.rate_window(), estimate::fresh_uplink(state) / 2.0);
    let soft = state.throughput.traffic_mut(job.id);
    let traffic = &mut soft.stages[usize::from(stage)];
    traffic.unsent_bytes = unsent;
    if let Some(sample) = traffic.meter.observe(now, window, delivered, owed) {
        traffic.rate = Some(sample.bytes_per_second);
        traffic.peak_rate = traffic.peak_rate.max(sample.bytes_per_second);
        if sample.bytes_per_second >= half_a_line && owed > 0.0 {
            soft.newly_flowed = soft.newly_flowed.max(now - sample.since.max(soft.flowing_at));
            soft.flowing_at = now;
        }
    }
    outputs.len()
}

/// Meters each worker's service of this job alone, which is what decides whether it is too slow for the job.
fn measure_backlogs(state: &mut State, job: &Job, sums: &BTreeMap<NodeId, HolderBytes>) {
    let (now, window) = (state.now, state.rate_window());
    let busy = |(&worker, bytes): (&NodeId, &HolderBytes)| {
        let rate = state.fleet.get(worker)?.uplink.rate;
        Some((bytes.unsent / rate / window.as_secs_f64()).min(1.0))
    };
    state.throughput.traffic_mut(job.id).busy_uplinks = sums.iter().filter_map(busy).sum();
    let backlogs = &mut state.throughput.traffic_mut(job.id).backlogs;
    sums.keys().for_each(|&worker| _ = backlogs.entry(worker).or_default());
    backlogs.retain(|worker, backlog| {
        let HolderBytes { owed, unsent, delivered, .. } = sums.get(worker).copied().unwrap_or_default();
        (backlog.owed_bytes, backlog.unsent_bytes) = (owed, unsent);
        if let Some(sample) = backlog.meter.observe(now, window, delivered, owed) {
            backlog.latest = sample.is_backlogged.then_some(sample);
        }
        sums.contains_key(worker) || !backlog.meter.is_idle()
    });
}

/// A worker's new figures, or `None` if they are as they were.
fn measure_uplink(state: &State, worker: &RunnerState, sums: Option<&HolderBytes>) -> Option<UplinkEstimate> {
    let (before, HolderBytes { claimed, owed, owed_alone, unsent, delivered }) =
        (worker.uplink, sums.copied().unwrap_or_default());
    let (mut uplink, fleet) =
        (UplinkEstimate { claimed_bytes: claimed, unsent_bytes: unsent, ..before }, state.throughput.fleet());
    if let Some(sample) = uplink.meter.observe(state.now, state.rate_window(), delivered, owed) {
        uplink.backlogged_rate = sample.is_backlogged.then_some(sample.bytes_per_second);
        // A record is lowered only by outputs that the worker alone holds. The bytes of a shared output are
        // attributed by the records themselves, so they would only confirm an error.
        if sample.is_backlogged && 2.0 * owed_alone > owed || sample.bytes_per_second > uplink.rate {
            let record = uplink.record.map_or(sample.bytes_per_second, |(rate, _)| rate);
            uplink.is_seen_by_readers = true;
            // Readers may be its friends, or may have got the bytes elsewhere.
            let most =
                uplink.timed_rate().map_or(f64::INFINITY, |timed| timed * f64::from(CLAIMED_OVER_KNOWN_MAX));
            let weight = if uplink.timed_rate().is_some() { TIMED_RATE_SMOOTHING } else { RATE_SMOOTHING };
            let sampled = sample.bytes_per_second.min(most);
            uplink.record = Some((record + weight * (sampled - record), state.now));
        }
    }
    uplink.backlogged_rate = uplink.backlogged_rate.filter(|_| owed > 0.0);
    uplink.rate = match uplink.record {
        Some((rate, measured)) if state.now < measured + MEASUREMENT_LIFETIME => rate.max(1.0),
        Some((rate, _)) => rate.max(uplink.timed_rate().unwrap_or(fleet.typical_rate / 2.0)),
        None => fleet.typical_rate,
    };
    // Readers may be friends, so only a notary's timing earns a larger share than the fastest third has.
    let earned = uplink.timed_rate().unwrap_or(0.0).min(SHARE_OVER_MEDIAN_MAX * fleet.typical_rate);
    uplink.rate_max = earned.max(fleet.fast_rate);
    uplink.slowness = (2.0 * (fleet.fast_rate / uplink.rate).log2()).ceil() as u8;
    let is_at_rest = sums.is_none() && before.is_at_rest();
    (!is_at_rest
        || (uplink.rate, uplink.rate_max, uplink.slowness) != (before.rate, before.rate_max, before.slowness))
        .then_some(uplink)
}

/// The workers that were not `reviewed` have nothing to make or to send.
fn summarize_uplinks(state: &State, reviewed: &BTreeSet<NodeId>) -> FleetUplinks {
    let census = state.fleet.census();
    if census.serving() == 0 {
        return FleetUplinks::default();
    }
    let working: Vec<_> = state.fleet.those(reviewed).filter(|it| it.serves(SlotPool::Narrow)).collect();
    let (working, at_rest) = (|| working.iter().copied(), census.serving() - working.len());
    // A few workers of the assumed rate stand beside the measured, so that the first to be measured do not set the norm.
    let assumed = (census.unmeasured as usize).clamp(1, SAMPLES_TRUSTED - 1);
    let quantile = |share| census.measured_rates.quantile_with(share, UPLINK_ASSUMED, assumed);
    // A restoration that reads from other workers does not count, since it may be waiting for the very copy that needs an idle worker.
    let is_copying = |worker: &RunnerState| {
        worker
            .attempts
            .iter()
            .map(|id| &state.attempts[id])
            .any(|it| it.kind == AttemptKind::Restore && !it.is_late && it.reading.is_none())
    };
    let load_s =
        |worker: &RunnerState| (worker.uplink.unsent_bytes + worker.pending_bytes()) / worker.uplink.rate;
    // Even a fleet of slow senders must not make a copy, or the rest of the job, seem to take for ever.
    let typical_rate = quantile(1.0 / 2.0).max(TYPICAL_UPLINK_MIN);
    // Readers may get less than a timing shows, if their own lines are the limit. Then a copy would get no more.
    let seen_rate = census.seen_rates.quantile_with(1.0 / 2.0, typical_rate, SAMPLES_TRUSTED - 1);
    let (fresh_rate, total_rate) = (seen_rate.clamp(TYPICAL_UPLINK_MIN, typical_rate), census.total_rate());
    let mut loads: Vec<_> = working().map(load_s).collect();
    let middle = (census.serving() / 2).checked_sub(at_rest);
    // A worker's own figure goes by the sizes that it has claimed, so one huge claim could make the whole fleet seem busy.
    let credible =
        state.throughput.jobs.values().flat_map(|job| &job.stages).map(|stage| stage.unsent_bytes).sum();
    let are_the_limit = 2 * census.underused as usize <= census.measured_rates.len();
    let timed_rate = census.timed_rates.median();
    // Readers get only what they ask for, which is little if the limit is elsewhere.
    let is_underused = !are_the_limit || state.throughput.fleet().is_notary_link_scarce();
    FleetUplinks {
        typical_rate,
        line_rate: if is_underused {
            typical_rate.max(timed_rate.unwrap_or(UPLINK_ASSUMED))
        } else {
            typical_rate
        },
        timed_total_rate: timed_rate.unwrap_or(0.0) * census.serving() as f64,
        fresh_rate,
        fast_rate: quantile(2.0 / 3.0).max(typical_rate),
        total_rate,
        usable_rate: census.usable_rate(),
        measured_rate: census.measured_rate(),
        notary_rate: state
            .fleet
            .notaries()
            .filter(|it| it.serves(SlotPool::Notary))
            .map(|it| it.link_rate())
            .sum(),
        unsent_s: working().map(|worker| worker.uplink.unsent_bytes).sum::<f64>().min(credible) / total_rate,
        typical_load_s: middle.map_or(0.0, |middle| *loads.select_nth_unstable_by(middle, f64::total_cmp).1),
        idle: (at_rest + working().filter(|it| estimate::is_idle(state, it) && !is_copying(it)).count())
            as u32,
        are_the_limit,
    }
}
