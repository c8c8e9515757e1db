//! Stored input that release 0.5.0 or earlier may have misread. The parts do not show whether it did, and a job on them would
//! finalize a wrong root. So such a job needs its submitter's word, which its status and its receipt then repeat. So does one that
//! reads a pipe.

use assay_api::{Problem, check_can_trust_pipe, check_stated_sound};
use assay_dataflow::{DatasetName, JobId};
use assay_ledger::{Action, Ledger};

use super::auth::Submitter;
use crate::shared::Shared;

/// Refuses doubted datasets before anything is uploaded. Returns whether a statement is to be [recorded](state_sound).
pub(super) fn check_datasets(
    ledger: &Ledger,
    names: &[DatasetName],
    is_stated: bool,
) -> Result<bool, Problem> {
    let is_doubted =
        |name: &&DatasetName| ledger.kept_input(**name).is_ok_and(|it| ledger.may_have_older_reader(it.job));
    let Some(name) = names.iter().find(is_doubted) else { return Ok(false) };
    check_stated_sound(&format!("dataset {name}"), is_stated, ledger.format()).map(|()| true)
}

/// Likewise for an upload's finished sources, which nobody reads again. It records the statement.
pub(super) async fn check_sources(
    shared: &Shared,
    submitter: &Submitter,
    upload: JobId,
    is_stated: bool,
) -> Result<(), Problem> {
    if !submitter.ledger.may_have_older_reader(upload) {
        return Ok(());
    }
    check_stated_sound(&format!("a source of job {upload}"), is_stated, submitter.ledger.format())?;
    state_sound(shared, submitter, upload).await
}

/// The last check, for an upload that an earlier release opened, or whose statement a restore has lost.
pub(super) fn check_upload(ledger: &Ledger, upload: JobId) -> Result<(), Problem> {
    if ledger.is_stated_sound(upload)
        || !ledger.inputs_read_by(upload).any(|id| ledger.may_have_older_reader(id))
    {
        return Ok(());
    }
    check_stated_sound("a dataset of this job", false, ledger.format())
}

pub(super) async fn state_sound(
    shared: &Shared,
    submitter: &Submitter,
    upload: JobId,
) -> Result<(), Problem> {
    if submitter.ledger.job(upload).is_none() {
        submitter.untagged().order(shared, Action::StateSound(upload)).await?;
    }
    Ok(())
}

/// Records that an open upload reads a pipe. The receipt of a job that exists already does not change.
pub(super) async fn trust_pipe(shared: &Shared, submitter: &Submitter, upload: JobId) -> Result<(), Problem> {
    check_can_trust_pipe(submitter.ledger.format())?;
    if submitter.ledger.job(upload).is_none() {
        submitter.untagged().order(shared, Action::TrustPipe(upload)).await?;
    }
    Ok(())
}

/// Whether a key must not find this job, since nothing vouches for how its files were read.
pub(super) fn is_unvouched(ledger: &Ledger, job: JobId) -> bool {
    ledger.may_have_older_reader(job) && !ledger.is_stated_sound(job)
}
