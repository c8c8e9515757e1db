//! The whole grid at a glance.

use std::cmp::Reverse;

use assay_dataflow::JobId;
use assay_ledger::{Job, Ledger, Phase, UnixTime};
use itertools::Itertools;
use serde::Serialize;

use crate::{job::counts, verdict::Verdict};

const JOBS_MAX: usize = 30;
const LEADERS_MAX: usize = 8;
const CONVICTIONS_MAX: usize = 6;

#[derive(Serialize)]
pub struct Overview {
    /// Unfinished jobs first, then the newest.
    jobs: Vec<JobRow>,
    jobs_total: usize,
    leaders: Vec<Leader>,
    /// The newest first.
    convictions: Vec<Verdict>,
    convictions_total: usize,
}

#[derive(Serialize)]
struct JobRow {
    id: JobId,
    program: String,
    phase: Phase,
    submitted_at: UnixTime,
    tasks: u64,
    committed: u64,
    proven: u64,
}

#[derive(Serialize)]
struct Leader {
    account: String,
    tasks: u64,
    bytes: u64,
}

impl Overview {
    pub fn of(ledger: &Ledger) -> Self {
        let jobs = ledger
            .jobs()
            .k_smallest_relaxed_by_key(JOBS_MAX, |job| (job.ending.is_some(), Reverse(job.number)));
        let accounts = ledger.members().accounts().map(|(_, account)| account);
        let credited = accounts.filter(|account| account.proven_tasks > 0 && !account.suspended);
        let leaders = credited
            .k_smallest_relaxed_by_key(LEADERS_MAX, |account| (Reverse(account.proven_tasks), &account.name));
        let convictions = 0..ledger.convictions().len();
        Self {
            jobs: jobs.map(JobRow::of).collect(),
            jobs_total: ledger.jobs().count(),
            leaders: leaders
                .map(|it| Leader { account: it.name.clone(), tasks: it.proven_tasks, bytes: it.proven_bytes })
                .collect(),
            convictions_total: convictions.len(),
            convictions: convictions.rev().take(CONVICTIONS_MAX).map(|at| Verdict::of(ledger, at)).collect(),
        }
    }
}

impl JobRow {
    fn of(job: &Job) -> Self {
        Self {
            id: job.id,
            program: job.pipeline.program.name.clone(),
            phase: job.phase,
            submitted_at: job.submitted,
            tasks: job.progress.tasks,
            committed: job.progress.committed,
            proven: counts(job).map(|stage| u64::from(stage.proven)).sum(),
        }
    }
}
