//! Which resource was a job's limit when.
//!
//! The limit is the resource that the job keeps busiest, if it keeps one busy at all. Otherwise it is the reason why not.

use assay_api::{Limit, Period, ResourceUse, Roofline};
use assay_ledger::Job;
use assay_scheduler::{Busy, JobActivity, Resource, WaitReason};

/// A resource is the limit while this share of its capacity goes into work that counts. Packets' headers, checks and lost work
/// take some of the rest.
const BUSY_SHARE: f64 = 0.5;
/// Bytes arrive in bursts, so a limit is judged over one part in this many of the job's time at least.
const PERIODS_MAX: u64 = 16;

/// What a job had had of each resource by some time.
#[derive(Clone, Copy, Default)]
pub(crate) struct Usage {
    pub at_s: u64,
    pub busy: Busy,
    /// What it was waiting for then, unless that was a resource.
    pub otherwise: Limit,
}

/// What a job waits for if it keeps no resource busy. It `has_rivals` if other jobs are running that need not give way to it.
pub(crate) fn other_cause(job: &Job, activity: &JobActivity, has_rivals: bool) -> Limit {
    let first = job.pipeline.input_stage();
    match activity.waits_for {
        _ if activity.able_workers == 0 => Limit::NoWorkers,
        _ if job.waits_for_room() => Limit::StoreRoom,
        Some(reason) => limit_of_wait(reason),
        None if activity.tasks_left_to_notaries > 0 => Limit::WorkersDisks,
        None if activity.outage.is_some() || activity.able_notaries == 0 => Limit::Outage,
        None if has_rivals => Limit::OtherJobs,
        None if job.counts(first).committed < job.pipeline.stage(first).tasks => Limit::FirstStage,
        None => Limit::FewTasks,
    }
}

/// The limit of a job that is not admitted.
pub fn limit_of_wait(reason: WaitReason) -> Limit {
    match reason {
        WaitReason::Turn { .. } => Limit::Turn,
        WaitReason::WorkersDisks => Limit::WorkersDisks,
        WaitReason::NotariesScratch => Limit::NotariesScratch,
    }
}

fn limit(resource: Resource) -> Limit {
    match resource {
        Resource::WorkerUplinks => Limit::WorkerUplinks,
        Resource::NotariesOutbound => Limit::NotariesOutbound,
        Resource::NotariesInbound => Limit::NotariesInbound,
        Resource::WorkerCores => Limit::WorkerCores,
        Resource::NotaryCores => Limit::NotaryCores,
    }
}

pub(crate) fn resources(busy: Busy) -> Vec<ResourceUse> {
    Resource::ALL.map(|it| ResourceUse { resource: limit(it), busy_s: busy.seconds(it).max(0.0) }).into()
}

/// Time that was not measured is left out of the comparison.
pub(crate) fn roofline(busy: Busy) -> Option<Roofline> {
    let resource = busy.busiest();
    let (seconds, watched_s) = (busy.seconds(resource), busy.watched.as_secs_f64());
    let time_vs_roofline = (watched_s / seconds).max(1.0);
    let resource = limit(resource);
    (seconds > 0.0).then(|| Roofline {
        resource,
        description: resource.describe().into(),
        seconds,
        time_vs_roofline,
    })
}

/// Divides the first `seconds` of a job into periods. `usages` are in order.
pub(crate) fn periods(usages: &[Usage], seconds: u64) -> Vec<Period> {
    let (mut periods, mut from) = (Vec::<Period>::new(), (0, Busy::default()));
    let mut causes = Vec::new();
    for (at, usage) in usages.iter().enumerate() {
        causes.push(usage.otherwise);
        let is_last = at + 1 == usages.len();
        let to_s = if is_last { seconds.max(usage.at_s) } else { usage.at_s };
        if to_s - from.0 < (seconds / PERIODS_MAX).max(1) && !is_last || to_s == from.0 {
            continue;
        }
        let period = judge(from.0, to_s, usage.busy - from.1, causes[causes.len() / 2]);
        match periods.last_mut().filter(|last| last.limit == period.limit) {
            Some(last) => {
                let busy_s = |it: &Period| it.utilization * (it.to_s - it.from_s) as f64;
                (last.utilization, last.to_s) =
                    ((busy_s(last) + busy_s(&period)) / (to_s - last.from_s) as f64, to_s);
            }
            None => periods.push(period),
        }
        (from, causes) = ((to_s, usage.busy), Vec::new());
    }
    periods
}

fn judge(from_s: u64, to_s: u64, busy: Busy, otherwise: Limit) -> Period {
    let (resource, watched_s) = (busy.busiest(), busy.watched.as_secs_f64());
    let utilization =
        if watched_s > 0.0 { (busy.seconds(resource) / watched_s).clamp(0.0, 1.0) } else { 0.0 };
    let limit = if 2.0 * watched_s < (to_s - from_s - 1) as f64 {
        Limit::Unmeasured
    } else if utilization >= BUSY_SHARE {
        limit(resource)
    } else {
        otherwise
    };
    Period { from_s, to_s, limit, description: limit.describe().into(), utilization }
}

#[test]
fn a_profile_names_the_busy_resource_or_else_the_cause_and_admits_what_it_has_not_seen() {
    let (mut usages, mut busy) = (Vec::new(), Busy::default());
    // It waits for its turn, fills the uplinks, is not watched during an election, and ends with a few tasks.
    for at_s in (1..=120).chain(141..=160) {
        busy.watched += std::time::Duration::from_secs(1);
        busy.add(Resource::WorkerUplinks, if (41..=120).contains(&at_s) { 0.875 } else { 0.0 });
        busy.add(Resource::WorkerCores, 0.125);
        usages.push(Usage { at_s, busy, otherwise: if at_s <= 40 { Limit::Turn } else { Limit::FewTasks } });
    }
    let found: Vec<_> = periods(&usages, 160).iter().map(|it| (it.to_s, it.limit)).collect();
    let expected =
        [(40, Limit::Turn), (120, Limit::WorkerUplinks), (141, Limit::Unmeasured), (160, Limit::FewTasks)];
    assert_eq!(found, expected);
    let Roofline { resource, seconds, time_vs_roofline, .. } = roofline(busy).unwrap();
    assert_eq!((resource, seconds, time_vs_roofline), (Limit::WorkerUplinks, 70.0, 2.0));
}
