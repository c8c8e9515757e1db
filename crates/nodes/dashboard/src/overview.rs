//! The view of the whole grid.

use std::{cmp::Reverse, collections::BTreeMap};

use assay_dataflow::JobId;
use assay_ledger::{Ending, Job, Ledger, Phase, UnixTime};
use assay_scheduler::JobActivity;
use itertools::Itertools;
use serde::Serialize;

use crate::{conviction::ConvictionView, job::work_done_percent};

const JOBS_MAX: usize = 30;
const LEADERS_MAX: usize = 8;
const CONVICTIONS_MAX: usize = 6;

/// The dashboard's sidebar: recent jobs, the leaderboard and recent convictions. It is the reply to `/v1/overview`.
#[derive(Serialize)]
pub struct Overview {
    /// Unfinished jobs first, then the newest.
    jobs: Vec<JobRow>,
    jobs_total: usize,
    leaders: Vec<LeaderboardRow>,
    /// The newest first.
    convictions: Vec<ConvictionView>,
    convictions_total: usize,
}

#[derive(Serialize)]
struct JobRow {
    id: JobId,
    name: Option<String>,
    owner: String,
    program: String,
    phase: Phase,
    failure: Option<String>,
    deleted: bool,
    submitted_at: UnixTime,
    work_done_percent: Option<u8>,
}

#[derive(Serialize)]
struct LeaderboardRow {
    account: String,
    points: u64,
    tasks: u64,
    bytes: u64,
}

impl Overview {
    /// Summarizes the ledger. `activities` are the leader's latest reports on the running jobs.
    pub fn of(ledger: &Ledger, activities: &BTreeMap<JobId, JobActivity>) -> Self {
        let jobs = ledger
            .jobs()
            .k_smallest_relaxed_by_key(JOBS_MAX, |job| (job.ending.is_some(), Reverse(job.number)));
        let accounts = ledger.members().accounts().map(|(_, account)| account);
        let credited = accounts.filter(|account| account.points > 0 && !account.suspended);
        let leaders = credited
            .k_smallest_relaxed_by_key(LEADERS_MAX, |account| (Reverse(account.points), &account.name));
        let convictions = 0..ledger.convictions().len();
        Self {
            jobs: jobs.map(|job| JobRow::of(job, activities.get(&job.id))).collect(),
            jobs_total: ledger.jobs().count(),
            leaders: leaders
                .map(|it| LeaderboardRow {
                    account: it.name.clone(),
                    points: it.points,
                    tasks: it.proven_tasks,
                    bytes: it.proven_bytes,
                })
                .collect(),
            convictions_total: convictions.len(),
            convictions: convictions
                .rev()
                .take(CONVICTIONS_MAX)
                .map(|at| ConvictionView::of(ledger, at))
                .collect(),
        }
    }
}

impl JobRow {
    fn of(job: &Job, activity: Option<&JobActivity>) -> Self {
        Self {
            id: job.id,
            name: job.name.clone(),
            owner: job.owner_name().into(),
            program: job.pipeline.program.name.clone(),
            phase: job.phase,
            failure: match &job.ending {
                Some(Ending::Failed { reason, .. }) => Some(reason.clone()),
                _ => None,
            },
            deleted: job.is_deleted,
            submitted_at: job.submitted,
            work_done_percent: work_done_percent(job, activity),
        }
    }
}
