//! Where a run's time went, interval by interval.

use std::fmt;

use assay_dataflow::JobId;
use serde::Serialize;

use crate::{MachineModel, Sim, Totals};

/// The state of a job at the end of an interval, and the use of the links during it.
#[derive(Clone, Debug, Serialize)]
pub struct TimelineRow {
    /// Since the job was submitted.
    pub seconds: f64,
    /// For each stage: tasks committed, tasks proven, and attempts running.
    pub stages: Vec<[u32; 3]>,
    /// Outputs made again so far, because their holders were lost or slow.
    pub regenerated: u64,
    /// The time left, by the scheduler's forecast.
    pub eta_s: Option<u64>,
    /// Payload, as a share of all workers' uplinks.
    pub worker_uplinks: f64,
    /// Payload, as a share of the notaries' links: outwards, then inwards.
    pub notary_links: [f64; 2],
}

impl TimelineRow {
    /// `before` are the totals of `span` seconds ago.
    pub(crate) fn take(grid: &Sim, id: JobId, seconds: f64, span: f64, before: &Totals) -> Self {
        let (job, now, activity) = (grid.job(id), grid.totals(), grid.activity());
        let running = |at: usize| activity.jobs.get(&id).map_or(0, |job| job.stages[at].running);
        let capacity = |of_notaries: bool, rate: fn(&MachineModel) -> f64| {
            let nodes = grid.nodes.iter().filter(|node| node.is_up && node.is_notary == of_notaries);
            span * nodes.map(|node| rate(&node.machine)).sum::<f64>()
        };
        let moved = |bytes: fn(&Totals) -> u64| (bytes(now) - bytes(before)) as f64;
        let stages = job.stages.iter().enumerate();
        Self {
            seconds,
            stages: stages.map(|(at, counts)| [counts.committed, counts.proven, running(at)]).collect(),
            regenerated: job.progress.regenerated,
            eta_s: activity.jobs.get(&id).and_then(|job| job.forecast?.eta_s),
            worker_uplinks: moved(|it| it.bytes_between_workers + it.bytes_to_notaries)
                / capacity(false, MachineModel::up_bytes_per_s),
            notary_links: [
                moved(|it| it.bytes_from_notaries) / capacity(true, MachineModel::up_bytes_per_s),
                moved(|it| it.bytes_to_notaries) / capacity(true, MachineModel::down_bytes_per_s),
            ],
        }
    }
}

impl fmt::Display for TimelineRow {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [workers, from, to] =
            [self.worker_uplinks, self.notary_links[0], self.notary_links[1]].map(|share| 100.0 * share);
        write!(out, "{:7.0} {workers:7.0}% {from:5.0}% {to:4.0}% {:6}", self.seconds, self.regenerated)?;
        let end = self.eta_s.map(|eta_s| format!("{:.0}", self.seconds + eta_s as f64));
        write!(out, " {:>7}", end.unwrap_or_default())?;
        self.stages.iter().try_for_each(|[committed, proven, running]| {
            write!(out, " {:>17}", format!("{committed}/{proven}/{running}"))
        })
    }
}
