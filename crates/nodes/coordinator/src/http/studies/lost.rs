//! Samples whose results the notaries have lost.
//!
//! The ledger knows nothing of that, since the files may come back, and a version's signed list never changes. But no status calls such a
//! sample counted.

use assay_api::{Cause, Problem, SampleState, StudyStatus, StudySummary};
use assay_dataflow::JobId;
use assay_ledger::{Ledger, Study};

use crate::{http::report::has_lost_data, shared::Shared};

fn is_lost(shared: &Shared, ledger: &Ledger, job: JobId) -> bool {
    ledger.job(job).is_some_and(|job| has_lost_data(job, shared))
}

fn lost_samples<'a>(
    shared: &Shared,
    ledger: &Ledger,
    study: &'a Study,
    version: u32,
) -> Vec<(&'a str, JobId)> {
    let counted =
        study.samples_in(version).filter(|(_, it)| matches!(it.state, assay_ledger::SampleState::Counted(_)));
    let jobs = counted.filter_map(|(name, record)| Some((name, record.job?)));
    jobs.filter(|&(_, job)| is_lost(shared, ledger, job)).collect()
}

/// A job has the same files as another only if its work is divided alike, which otherwise depends on the fleet.
fn reason(ledger: &Ledger, job: JobId) -> String {
    let tasks = |stage: usize| {
        ledger.job(job).and_then(|job| job.pipeline.stages.get(stage)).map_or(1, |it| it.tasks)
    };
    format!(
        "its result's DATA IS LOST. Restore job {job} from a backup. Or submit the same reads as a job of their own, with the study's \
         options and `--reducers {} --graph-tasks {}`: the notaries mend it from that",
        tasks(1),
        tasks(2)
    )
}

/// Counts the lost samples as lacking.
pub(in crate::http) fn summary(
    shared: &Shared,
    ledger: &Ledger,
    study: &Study,
    version: u32,
) -> StudySummary {
    let mut summary = super::summary(ledger, study, version);
    count_as_lacking(&mut summary, lost_samples(shared, ledger, study, version).len());
    summary
}

/// Shows the lost samples as lacking, and lost reads as not kept, so that a sheet sends those again.
pub(in crate::http) fn marked(shared: &Shared, ledger: &Ledger, mut status: StudyStatus) -> StudyStatus {
    for sample in status.samples.iter_mut().filter(|sample| sample.state == SampleState::Counted) {
        if let Some(job) = sample.job.filter(|&job| is_lost(shared, ledger, job)) {
            (sample.state, sample.reason) = (SampleState::Lacking, Some(reason(ledger, job)));
            count_as_lacking(&mut status.summary, 1);
        }
    }
    let of_rows = status.rows.values_mut().flat_map(|row| &mut row.jobs).map(|job| &mut job.dataset);
    for dataset in status.samples.iter_mut().map(|sample| &mut sample.dataset).chain(of_rows) {
        let kept = dataset.and_then(|name| ledger.kept_input(name).ok());
        if kept.is_some_and(|kept| shared.notary_alerts.has_lost_input(ledger, kept.job)) {
            *dataset = None;
        }
    }
    status
}

fn count_as_lacking(summary: &mut StudySummary, samples: usize) {
    summary.counted -= samples as u32;
    summary.lacking += samples as u32;
}

/// Refuses to publish a version that nobody could download.
pub(super) fn check_none(
    shared: &Shared,
    ledger: &Ledger,
    study: &Study,
    version: u32,
) -> Result<(), Problem> {
    match lost_samples(shared, ledger, study, version).first() {
        Some(&(name, job)) => Err(Cause::Conflict.because(format!("sample {name}: {}", reason(ledger, job)))),
        None => Ok(()),
    }
}
