//! Figures that rise and fall, for people to watch. They are the leader's view, and promise nothing.

use std::{collections::BTreeMap, sync::Arc};

use assay_commit::NodeId;
use assay_dataflow::JobId;
use assay_protocol::Build;
use serde::{Deserialize, Serialize};

use crate::{
    Outage,
    state::{JobState, Pool, StageState, State},
};

/// The fleet, and what each running job is doing on it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Activity {
    /// Workers that take work.
    pub workers: u32,
    /// Their cores, by their own word.
    pub cores: u64,
    /// Their accounts.
    pub accounts: u32,
    /// Workers that are paused, leaving, or between coordinators.
    pub resting: u32,
    /// Notaries that take work.
    pub notaries: u32,
    /// The build of each notary that has a session.
    pub notary_builds: BTreeMap<NodeId, Arc<Build>>,
    /// Every running job.
    pub jobs: BTreeMap<JobId, JobActivity>,
}

/// What one job is doing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobActivity {
    /// Attempts that wait for a free worker.
    pub queued_for_workers: u32,
    /// Attempts that wait for a free notary.
    pub queued_for_notaries: u32,
    /// Workers that take work and have the job's version of its program.
    pub able_workers: u32,
    /// The same for notaries.
    pub able_notaries: u32,
    /// In the pipeline's order.
    pub stages: Vec<StageActivity>,
    /// What the job is waiting out, if anything.
    pub outage: Option<Outage>,
}

/// What one stage is doing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StageActivity {
    /// Attempts of every kind.
    pub running: u32,
    /// How many attempts and held outputs this leader has had redone because they were slow.
    pub speculated: u32,
    /// Outputs that somebody holds.
    pub held: u32,
}

impl Activity {
    pub(crate) fn of(state: &State) -> Self {
        let jobs = state.jobs.iter().map(|(&id, job)| (id, JobActivity::of(state, id, job))).collect();
        let mut activity = Self { accounts: state.fleet.answering().len() as u32, jobs, ..Self::default() };
        for runner in state.fleet.iter() {
            if runner.is_notary() && runner.away_until.is_none() {
                activity.notary_builds.insert(runner.id(), runner.build.clone());
            }
            match (runner.account, runner.takes_work()) {
                (None, is_here) => activity.notaries += u32::from(is_here),
                (Some(_), false) => activity.resting += 1,
                (Some(_), true) => {
                    activity.workers += 1;
                    activity.cores += u64::from(runner.cores);
                }
            }
        }
        activity
    }
}

impl JobActivity {
    fn of(state: &State, id: JobId, job: &JobState) -> Self {
        let [narrow, gather, notary] = job.queues.each_ref().map(|queue| queue.len() as u32);
        let stage = |stage: &StageState| StageActivity {
            running: stage.running,
            speculated: stage.speculated,
            held: stage.available,
        };
        Self {
            queued_for_workers: narrow + gather,
            queued_for_notaries: notary,
            able_workers: state.fleet.ranked(id, Pool::Narrow).len() as u32,
            able_notaries: state.fleet.ranked(id, Pool::Notary).len() as u32,
            stages: job.stages.iter().map(stage).collect(),
            outage: job.outage.clone(),
        }
    }
}
