//! The view of the whole grid.

use std::{cmp::Reverse, collections::BTreeMap};

use assay_api::{Dataset, StudySummary};
use assay_dataflow::JobId;
use assay_ledger::{Ending, Job, Ledger, Phase, UnixTime};
use assay_scheduler::JobActivity;
use itertools::Itertools;
use serde::Serialize;

use crate::{
    conviction::ConvictionView,
    job::work_done_percent,
    list::{ListPage, ListQuery},
};

const LEADERS_MAX: usize = 8;
const CONVICTIONS_MAX: usize = 6;

/// The dashboard's sidebar: studies, jobs, datasets, the leaderboard and recent convictions. It is the reply to `/v1/overview`.
#[derive(Serialize)]
pub struct Overview {
    /// The newest first.
    studies: ListPage<StudySummary>,
    /// Unfinished jobs first, then the newest.
    jobs: ListPage<JobRow>,
    /// The job to show if none is chosen, whatever the search.
    first_job: Option<JobId>,
    /// The largest first.
    datasets: ListPage<DatasetRow>,
    leaders: Vec<LeaderboardRow>,
    /// The newest first.
    convictions: Vec<ConvictionView>,
    convictions_total: usize,
}

#[derive(Serialize)]
struct DatasetRow {
    #[serde(flatten)]
    dataset: Dataset,
    job_name: Option<String>,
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
    pub fn of(
        ledger: &Ledger,
        activities: &BTreeMap<JobId, JobActivity>,
        mut studies: Vec<StudySummary>,
        mut datasets: Vec<Dataset>,
        query: &ListQuery,
    ) -> Self {
        let mut jobs: Vec<_> = ledger.jobs().collect();
        jobs.sort_by_key(|job| (job.ending.is_some(), Reverse(job.number)));
        studies.sort_by_key(|study| Reverse(study.created_at));
        let study_text = |it: &StudySummary| format!("{} {} {}", it.id, it.name, it.owner);
        datasets.sort_by_key(|dataset| Reverse(dataset.bytes));
        let named = |dataset: Dataset| DatasetRow {
            job_name: ledger.job(dataset.job).and_then(|job| job.name.clone()),
            dataset,
        };
        let datasets = datasets.into_iter().map(named).collect();
        let accounts = ledger.members().accounts().map(|(_, account)| account);
        let credited = accounts.filter(|account| account.points > 0 && !account.suspended);
        let leaders = credited
            .k_smallest_relaxed_by_key(LEADERS_MAX, |account| (Reverse(account.points), &account.name));
        let convictions = 0..ledger.convictions().len();
        Self {
            studies: ListPage::of(studies, &query.find, study_text, query.studies_from),
            first_job: jobs.first().map(|job| job.id),
            jobs: ListPage::of(jobs, &query.find, job_text, query.jobs_from)
                .map(|job| JobRow::of(job, activities.get(&job.id))),
            datasets: ListPage::of(datasets, &query.find, DatasetRow::text, query.datasets_from),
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

/// What a search finds a job by.
fn job_text(job: &&Job) -> String {
    let state = if job.is_deleted { "deleted".into() } else { format!("{:?}", job.phase) };
    format!("{} {} {} {state}", job.id, job.name.as_deref().unwrap_or_default(), job.owner_name())
}

impl DatasetRow {
    fn text(&self) -> String {
        let Dataset { id, owner, input, .. } = &self.dataset;
        let [name, file] = [&self.job_name, &input.first_file].map(|it| it.as_deref().unwrap_or_default());
        format!("dataset:{id} {name} {file} {owner}")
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
