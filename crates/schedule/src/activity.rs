//! Figures that rise and fall, for people to watch. They are the leader's view, and promise nothing.

use std::collections::BTreeMap;

use assay_dataflow::JobId;
use serde::{Deserialize, Serialize};

use crate::{Outage, Scheduler, board::Board};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Activity {
    /// Workers that take work, and their cores and accounts.
    pub workers: u32,
    pub cores: u64,
    pub accounts: u32,
    /// Workers that are paused, leaving, or between coordinators.
    pub resting: u32,
    pub notaries: u32,
    pub jobs: BTreeMap<JobId, JobActivity>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobActivity {
    /// Attempts that wait for a free worker, or for a free notary.
    pub queued_for_workers: u32,
    pub queued_for_notaries: u32,
    pub stages: Vec<StageActivity>,
    /// What the job is waiting out, if anything.
    pub outage: Option<Outage>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StageActivity {
    /// Attempts of every kind, and how many of them are late and have been hedged.
    pub running: u32,
    pub hedged: u32,
    /// Outputs that somebody holds.
    pub held: u32,
}

impl Scheduler {
    /// It visits every runner, so ask a few times a second rather than at each step.
    pub fn activity(&self) -> Activity {
        let jobs = self.boards.iter().map(|(&id, board)| (id, board.activity())).collect();
        let mut activity =
            Activity { accounts: self.fleet.answering().len() as u32, jobs, ..Activity::default() };
        for runner in self.fleet.iter() {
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

impl Board {
    fn activity(&self) -> JobActivity {
        let [narrow, gather, notary] = self.queues.each_ref().map(|queue| queue.len() as u32);
        let stages = self.stages.iter();
        JobActivity {
            queued_for_workers: narrow + gather,
            queued_for_notaries: notary,
            outage: self.outage.clone(),
            stages: stages
                .map(|s| StageActivity { running: s.running, hedged: s.hedged, held: s.available })
                .collect(),
        }
    }
}
