//! All that has been measured of links and transfers.
//!
//! There are two sources: notaries' [timing] of uplinks, and readers' reports, which each tick [measure]s. The rest of
//! the scheduler reads the figures, and cannot set them.

pub(crate) mod measure;
pub(crate) mod timing;
mod traffic;
mod uplink;

use std::{collections::BTreeMap, time::Duration};

use assay_commitment::NodeId;
use assay_dataflow::JobId;
use assay_ledger::{AccountId, Job};

#[cfg(test)]
pub(crate) use self::traffic::SendBacklog;
pub(crate) use self::{
    traffic::{JobTraffic, StageTraffic, UplinkSharing},
    uplink::{FleetUplinks, UplinkEstimate},
};

/// The measurements, as of the last tick.
#[derive(Default)]
pub(crate) struct Throughput {
    fleet: FleetUplinks,
    jobs: BTreeMap<JobId, JobTraffic>,
    /// The timings that are under way, by worker, and whether there were any after the last tick.
    timings: BTreeMap<NodeId, Timing>,
    is_timing: bool,
}

/// A notary's timing of an uplink, while it is under way.
struct Timing {
    notary: NodeId,
    account: Option<AccountId>,
    started: Duration,
}

impl Throughput {
    pub fn fleet(&self) -> FleetUplinks {
        self.fleet
    }

    pub fn job(&self, job: JobId) -> &JobTraffic {
        &self.jobs[&job]
    }

    pub fn stage(&self, job: JobId, stage: u8) -> &StageTraffic {
        &self.job(job).stages[usize::from(stage)]
    }

    /// Whether uplinks are being timed, and this one has yet to be.
    pub fn awaits_timing(&self, uplink: &UplinkEstimate) -> bool {
        self.is_timing && uplink.timed.is_none()
    }

    pub fn open_job(&mut self, job: &Job) {
        let traffic = self.jobs.entry(job.id).or_insert_with(|| JobTraffic::new(job.stages.len()));
        // An early job may gain or lose stages when its input is closed.
        traffic.stages.resize_with(job.stages.len(), Default::default);
    }

    pub fn close_job(&mut self, job: JobId) {
        self.jobs.remove(&job);
    }

    pub fn forget_holder(&mut self, holder: NodeId) {
        self.jobs.values_mut().for_each(|job| _ = job.backlogs.remove(&holder));
    }

    /// A copy of one of a holder's outputs is to be made. Its others are judged by what it still owes, so that no more of
    /// them are copied than it takes.
    pub fn relieve(&mut self, job: JobId, holder: NodeId, owed_bytes: f64, unsent_bytes: f64) {
        self.traffic_mut(job).backlogs.entry(holder).and_modify(|backlog| {
            backlog.owed_bytes = (backlog.owed_bytes - owed_bytes).max(0.0);
            backlog.unsent_bytes = (backlog.unsent_bytes - unsent_bytes).max(0.0);
        });
    }

    /// One of the idle workers is to make a copy.
    pub fn take_idle_worker(&mut self) {
        self.fleet.idle -= 1;
    }

    fn traffic_mut(&mut self, job: JobId) -> &mut JobTraffic {
        self.jobs.get_mut(&job).expect("a job is measured for as long as it is open")
    }
}

/// Tests of the policies set the figures by hand.
#[cfg(test)]
impl Throughput {
    pub fn fleet_mut(&mut self) -> &mut FleetUplinks {
        &mut self.fleet
    }

    pub fn job_mut(&mut self, job: JobId) -> &mut JobTraffic {
        self.traffic_mut(job)
    }
}
