//! How much of a job's work is done, and when it will end.
//!
//! Counting tasks answers neither question: reducers fetch for minutes and then finish in a wave, and one task may move
//! a hundred times the bytes of another. So the time left is the longer of two:
//!
//! - **The bottleneck.** A job is measured by what it needs of the workers' uplinks and cores, and of the notaries' links in
//!   each direction. This is what the most needed of those would take at its full capacity, divided by how busy the job keeps
//!   any of them. Audits, lost work and other jobs are not modelled. They show as a lower utilization.
//! - **The critical path.** Near the end the fleet is idle, and its capacity says nothing. The slowest line must still send
//!   what it owes, then the tasks that wait for it must run, and their outputs must cross the bottleneck.
//!
//! Behind a scarce link, the bytes left go at the pace that the link has shown while reads waited for it. A job in passes is judged by its bottleneck and its pauses so far, and one that waits for its turn by the jobs ahead of it.
//! All allow for the job's last task, and where workers leave, for doing one of the last again.
//!
//! The forecast is for people. No decision rests on it, so a worker that misleads it gains nothing.

mod busy;
mod needs;

use std::{collections::VecDeque, time::Duration};

use serde::{Deserialize, Serialize};

use self::needs::ResourceItem;
pub(crate) use self::needs::{LastReads, ResourceNeeds};
pub use self::{busy::Busy, needs::Resource};
use crate::params::FRESH_ATTEMPT_MIN;

/// How often a job is measured.
const PERIOD: Duration = Duration::from_millis(250);
/// Rates are measured over the latest half of the job so far, within these limits. No rate is trusted before the first.
const WINDOW_MIN: Duration = Duration::from_secs(1);
const WINDOW_MAX: Duration = Duration::from_secs(30 * 60);
/// About how many earlier measurements are kept for each job.
const SAMPLES_PER_WINDOW: u32 = 32;
/// A job that uses less than this share of every resource is as good as stalled, and gets no ETA.
const UTILIZATION_MIN: f64 = 1e-3;
/// The share of a full link that brings a job forward, until that has been measured. Headers and lost reads take the rest.
const LINK_SHARE_ASSUMED: f64 = 0.85;

/// The leader's estimate for one running job.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Forecast {
    /// The share of the job's work that is done. It stays below 100, and falls if a stage turns out larger than assumed.
    pub work_done_percent: u8,
    /// The seconds until the job is finalized, or `None` while it has made no recent progress.
    pub eta_s: Option<u64>,
    /// The bytes that have been delivered so far, not counting repeats.
    pub bytes_moved: u64,
    /// What it has had of each resource.
    pub busy: Busy,
}

/// Turns the successive measurements of one job into forecasts.
#[derive(Default)]
pub(crate) struct Forecaster {
    began: Option<Duration>,
    next_due: Duration,
    /// Earlier measurements, the oldest first. Rates are measured from that one.
    history: VecDeque<(Duration, ResourceNeeds)>,
    /// The highest rate seen on each resource, which corrects a capacity that the scheduler has too low.
    peak_rates: [f64; Resource::ALL.len()],
    /// What the job needs of the resource that it needs most: in all, and still.
    needed_s: (f64, f64),
    /// The share of the notaries' inbound link that it has had while its reads were queued.
    link_share: Option<f64>,
    latest: Option<Forecast>,
    /// The measurement on which that rests, and its time.
    previous: Option<(Duration, ResourceNeeds)>,
}

/// A job's use of one resource. Times are at its full capacity.
struct ResourceUsage {
    resource: Resource,
    done_s: f64,
    left_s: f64,
    /// The part of `left_s` that cannot begin until the slowest line is done.
    held_up_s: f64,
    /// The recent rate, and the highest so far, as shares of the capacity.
    utilization: f64,
    peak_utilization: f64,
    /// Its capacity, as a share of the likely one. A link that has hardly been used has shown only a little of its own.
    share_shown: f64,
    /// What the scheduler takes its capacity to be, as a share of the one here, which one burst of reports may have raised.
    share_rated: f64,
}

impl Forecaster {
    pub fn latest(&self) -> Option<Forecast> {
        self.latest
    }

    pub fn is_due(&self, now: Duration) -> bool {
        now >= self.next_due
    }

    /// Takes in the job's state at `now`, and renews the forecast.
    pub fn observe(&mut self, now: Duration, workload: ResourceNeeds) {
        let age = now - *self.began.get_or_insert(now);
        let window = (age / 2).clamp(WINDOW_MIN, WINDOW_MAX);
        while self.history.get(1).is_some_and(|(at, _)| *at + window <= now) {
            self.history.pop_front();
        }
        let usages: Vec<_> = Resource::ALL.iter().filter_map(|&it| self.usage(it, now, &workload)).collect();
        // Where workers leave more often than a repair takes, the job will probably end with one.
        let left = self.history.front().map_or(0, |(_, then)| workload.departures - then.departures);
        let chance = (left as f64 * workload.repair_s / window.as_secs_f64()).min(1.0);
        let (busy, tail_s) = (self.busy(now, &workload), workload.tail_s + chance * workload.repair_s);
        let scarcest = usages.iter().max_by(|one, other| one.left_s.total_cmp(&other.left_s));
        let needed = usages.iter().map(|it| (it.done_s + it.left_s, it.left_s));
        self.needed_s = needed.fold((0.0, 0.0), |most, it| if it > most { it } else { most });
        // The fleet is idle between two passes, and was so for about as long before each that has begun.
        let in_passes = |([begun, left], scarcest): ([f64; 2], &ResourceUsage)| {
            let idle_s = (age.as_secs_f64() - busy.seconds(scarcest.resource)).max(0.0);
            (scarcest.left_s + left * idle_s / begun + tail_s).ceil() as u64
        };
        // Uplinks cannot stay full to the end, since the last task's bytes travel over one line at a time. Each
        // figure covers some of that task already.
        let last_task_s = 0.75 * tail_s;
        let link_share = self.measure_link(now, &workload);
        let eta_s = working_s(&usages, workload.slowest_line_s).map(|[workers_s, notaries_s]| match workload
            .last_reads
        {
            Some(last) => ended_s(
                workers_s.max(crossing_s(&usages).max(last.guessed_s) / link_share),
                last,
                workload.repair_s,
            ),
            None => workers_s.max(notaries_s) + last_task_s,
        });
        let eta_s = eta_s.map(|eta_s| eta_s.ceil().max(1.0) as u64);
        self.latest = Some(Forecast {
            work_done_percent: work_done_percent(&usages),
            eta_s: eta_s.map(|eta_s| workload.passes.zip(scarcest).map_or(eta_s, in_passes)),
            bytes_moved: workload.bytes_moved as u64,
            busy,
        });
        self.previous = Some((now, workload.clone()));
        if self.history.back().is_none_or(|(at, _)| *at + window / SAMPLES_PER_WINDOW <= now) {
            self.history.push_back((now, workload));
        }
        self.next_due = now + PERIOD;
    }

    /// The seconds for which the whole job keeps its bottleneck busy.
    pub fn size_s(&self) -> f64 {
        self.needed_s.0
    }

    /// The job runs after one that ends in `ahead_s`, and its size is `size_s` if that is known better than its own figures tell.
    /// Returns its own time left. Its pace so far says nothing, and is forgotten.
    pub fn follow(&mut self, now: Duration, ahead_s: f64, size_s: Option<f64>) -> f64 {
        let (own_s, left_s) = self.needed_s;
        let share_left = if own_s > 0.0 { left_s / own_s } else { 1.0 };
        let eta_s = ahead_s + share_left * size_s.unwrap_or(own_s);
        self.began = self.began.max(Some(now.saturating_sub(4 * WINDOW_MIN)));
        self.latest.iter_mut().for_each(|latest| latest.eta_s = Some(eta_s.ceil() as u64));
        eta_s
    }

    /// A moving average over a third of the time that the link needs for the job. A pause for any other cause is left out.
    fn measure_link(&mut self, now: Duration, workload: &ResourceNeeds) -> f64 {
        let share = self.link_share.get_or_insert(LINK_SHARE_ASSUMED);
        let is_full = |it: &ResourceNeeds| it.last_reads.is_some_and(|reads| reads.are_queued);
        if let Some((at, then)) =
            self.previous.as_ref().filter(|(_, then)| is_full(then) && is_full(workload))
        {
            let (items, link) = (workload.items(Resource::NotariesInbound), Resource::NotariesInbound);
            let possible = workload.capacity(link) * (now - *at).as_secs_f64();
            let weight = 3.0 * possible / items.iter().map(|it| it.size).sum::<f64>();
            let arrived = done(items, items) - done(items, then.items(link));
            *share += if possible > 0.0 { weight.min(1.0) * (arrived / possible - *share) } else { 0.0 };
        }
        share.clamp(UTILIZATION_MIN, 1.0)
    }

    fn busy(&self, now: Duration, workload: &ResourceNeeds) -> Busy {
        let mut busy = self.latest.unwrap_or_default().busy;
        let Some((at, then)) = &self.previous else { return busy };
        busy.watched += now - *at;
        for resource in Resource::ALL {
            let items = workload.items(resource);
            let work = match resource {
                Resource::NotaryCores => workload.notary_cpu_s - then.notary_cpu_s,
                _ => done(items, items) - done(items, then.items(resource)),
            };
            let capacity = workload.likely_capacity(resource).max(self.peak_rates[resource as usize]);
            busy.add(resource, if capacity > 0.0 { work / capacity } else { 0.0 });
        }
        busy
    }

    /// `None` if the resource's capacity is not known yet.
    fn usage(
        &mut self,
        resource: Resource,
        now: Duration,
        workload: &ResourceNeeds,
    ) -> Option<ResourceUsage> {
        let items = workload.items(resource);
        let done = |then| done(items, then);
        let earlier = self.history.front().filter(|(at, _)| *at + WINDOW_MIN <= now);
        let rate = earlier
            .map_or(0.0, |(at, then)| (done(items) - done(then.items(resource))) / (now - *at).as_secs_f64());
        let peak_rate = &mut self.peak_rates[resource as usize];
        *peak_rate = peak_rate.max(rate);
        // A first pass that was mapped during its upload has since sent only a few repairs' input, which says nothing of the next one's pace.
        let rated = if workload.passes.is_some() {
            workload.likely_capacity(resource)
        } else {
            workload.capacity(resource)
        };
        let (capacity, total) = (peak_rate.max(rated), items.iter().map(|it| it.size).sum::<f64>());
        (capacity > 0.0).then(|| ResourceUsage {
            resource,
            done_s: done(items) / capacity,
            left_s: (total - done(items)) / capacity,
            held_up_s: items.iter().map(|it| it.size * it.share_held_up).sum::<f64>() / capacity,
            utilization: rate / capacity,
            peak_utilization: *peak_rate / capacity,
            share_rated: rated / capacity,
            share_shown: capacity / capacity.max(workload.likely_capacity(resource)),
        })
    }
}

/// What was done `then`. It is valued at the sizes of `now`, so that a better estimate of a size is not taken for progress.
fn done(now: &[ResourceItem], then: &[ResourceItem]) -> f64 {
    now.iter().zip(then).map(|(now, then)| now.size * then.share_done).sum()
}

/// Work is weighed at each resource's likely capacity. Input that went out before the forecast began, during the upload or
/// under another leader, would otherwise be valued at the pace of a few repairs, and outweigh all that is left.
fn work_done_percent(usages: &[ResourceUsage]) -> u8 {
    let sum =
        |figure: fn(&ResourceUsage) -> f64| usages.iter().map(|it| figure(it) * it.share_shown).sum::<f64>();
    let (done_s, left_s) = (sum(|it| it.done_s), sum(|it| it.left_s));
    if done_s > 0.0 { (100.0 * done_s / (done_s + left_s)).min(99.0) as u8 } else { 0 }
}

/// The longer of the workers' bottleneck and the critical path, and then the notaries' bottleneck. `None` if the job is as good as stalled.
fn working_s(usages: &[ResourceUsage], slowest_line_s: f64) -> Option<[f64; 2]> {
    let most = |figure: fn(&ResourceUsage) -> f64| usages.iter().map(figure).fold(0.0, f64::max);
    let of = |resource, figure: fn(&ResourceUsage) -> f64| {
        usages.iter().find(|it| it.resource == resource).map_or(0.0, figure)
    };
    let (recent, peak) = (most(|it| it.utilization), most(|it| it.peak_utilization));
    // A job uses little while it waits for one line, and then picks up again. So a fall in its utilization is believed only in part.
    let [uplinks_s, cores_s] =
        [Resource::WorkerUplinks, Resource::WorkerCores].map(|it| of(it, |it| it.left_s));
    let workers_s = uplinks_s.max(cores_s) / recent.max(peak / 2.0);
    // Little is sealed until the input has gone out, so the notaries' two directions take turns.
    let both = |figure| of(Resource::NotariesOutbound, figure) + of(Resource::NotariesInbound, figure);
    let notaries_s =
        both(|it| it.left_s) / both(|it| it.utilization).clamp(recent, 1.0_f64.max(recent)).midpoint(peak);
    let path_s = slowest_line_s + most(|it| it.held_up_s);
    (recent >= UTILIZATION_MIN).then_some([workers_s.max(path_s), notaries_s])
}

/// The time for which the notaries' links are still needed: outwards at their best pace, and then inwards at their stated rate.
fn crossing_s(usages: &[ResourceUsage]) -> f64 {
    let seconds = |it: &ResourceUsage| match it.resource {
        Resource::NotariesOutbound => it.left_s,
        Resource::NotariesInbound => it.left_s / it.share_rated.max(UTILIZATION_MIN),
        _ => 0.0,
    };
    usages.iter().map(seconds).sum()
}

/// The time left of a job behind a scarce link, which needs `working_s` by its bytes. `journal/eta.md` has how the form was chosen.
fn ended_s(working_s: f64, last: LastReads, repair_s: f64) -> f64 {
    // The last read overlaps with the others for about half of its time.
    let read_s = (working_s + last.last_s / 2.0).max(last.last_s);
    // A long repair overlaps with the other reads, or goes to a notary. The wait for a silent worker does neither.
    let loss_s = if repair_s > 0.0 { last.notice_s + repair_s.min(last.notice_s) } else { 0.0 };
    // Where under one loss is expected meanwhile, the likeliest end has none. Many take rounds, as each repair may be lost in turn.
    read_s + (last.losses_per_s * loss_s).hypot(1.0).ln() * loss_s + FRESH_ATTEMPT_MIN.as_secs_f64() / 2.0
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The forecast after a job has been watched for `seconds`. It has 1,000 bytes to send over uplinks that carry 20 a
    /// second, and `sent` says how many have gone by each second.
    fn forecast_after(seconds: u64, sent: impl Fn(f64) -> f64) -> Forecast {
        let mut forecaster = Forecaster::default();
        for second in 0..=seconds {
            let mut workload = ResourceNeeds::with_capacities([20.0, 0.0, 0.0, 0.0, 0.0]);
            workload.add(Resource::WorkerUplinks, 1000.0, sent(second as f64) / 1000.0, 0.0);
            forecaster.observe(Duration::from_secs(second), workload);
            assert!(forecaster.history.len() <= 2 * SAMPLES_PER_WINDOW as usize);
        }
        forecaster.latest().unwrap()
    }

    #[test]
    fn the_eta_follows_the_recent_rate_and_not_the_nominal_one() {
        let steady = forecast_after(32, |second| 15.625 * second);
        assert_eq!((steady.work_done_percent, steady.eta_s), (50, Some(32)));
        let late_start = forecast_after(64, |second| 15.625 * (second - 32.0).max(0.0));
        assert_eq!(late_start.eta_s, Some(32));
    }

    #[test]
    fn the_input_of_a_later_pass_is_not_expected_at_the_pace_of_a_few_repairs() {
        let mut forecaster = Forecaster::default();
        for second in 0..=50 {
            let mut workload = ResourceNeeds::with_capacities([10.0, 0.0, 100.0, 0.0, 0.0]);
            workload.passes = Some([1.0, 1.0]);
            workload.add(Resource::WorkerUplinks, 2000.0, second as f64 / 200.0, 0.0);
            workload.add(Resource::NotariesOutbound, 2000.0, 0.49 + second as f64 / 10_000.0, 0.0);
            forecaster.observe(Duration::from_secs(second), workload);
        }
        assert!((150..=152).contains(&forecaster.latest().unwrap().eta_s.unwrap()));
    }

    #[test]
    fn behind_a_scarce_link_the_eta_goes_by_the_pace_while_reads_were_queued() {
        let mut forecaster = Forecaster::default();
        // A slow notary leaves half of the link, and for the last 200 s nothing is there to be read.
        for second in 0..=1200u32 {
            let mut workload = ResourceNeeds::with_capacities([0.0, 0.0, 10.0, 0.0, 0.0]);
            workload.add(Resource::NotariesInbound, 10_000.0, f64::from(second.min(1000)) / 2000.0, 0.0);
            workload.last_reads = Some(LastReads {
                are_queued: second < 1000,
                guessed_s: 0.0,
                last_s: 0.0,
                notice_s: 0.0,
                losses_per_s: 0.0,
            });
            forecaster.observe(Duration::from_secs(second.into()), workload);
        }
        assert!((950..=1000).contains(&forecaster.latest().unwrap().eta_s.unwrap()));
    }

    #[test]
    fn a_stalled_job_keeps_its_progress_and_loses_its_eta() {
        let stalled = forecast_after(100_000, |second| (10.0 * second).min(250.0));
        assert_eq!((stalled.work_done_percent, stalled.eta_s), (25, None));
    }

    #[test]
    fn input_that_went_out_before_the_forecast_began_does_not_make_the_job_look_done() {
        let mut forecaster = Forecaster::default();
        for second in 0..=10 {
            let mut workload = ResourceNeeds::with_capacities([10.0, 0.0, 100.0, 0.0, 0.0]);
            workload.add(Resource::WorkerUplinks, 2000.0, second as f64 / 200.0, 0.0);
            workload.add(Resource::NotariesOutbound, 2000.0, 0.99 + second as f64 / 10_000.0, 0.0);
            forecaster.observe(Duration::from_secs(second), workload);
        }
        // The input took 20 s of the notaries' link, and the uplinks have had 10 s of their 200.
        assert_eq!(forecaster.latest().unwrap().work_done_percent, 13);
    }
}
