//! Stored input that release 0.5.0 or earlier may have misread. The parts do not show whether it did, and a job on them would
//! finalize a wrong root. So such a job needs its submitter's word, which its status and its receipt then repeat.

use assay_api::{Cause, Problem};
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
    check_statement(ledger, &format!("dataset {name}"), is_stated).map(|()| true)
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
    check_statement(&submitter.ledger, &format!("a source of job {upload}"), is_stated)?;
    state_sound(shared, submitter, upload).await
}

/// The last check, for an upload that an earlier release opened, or whose statement a restore has lost.
pub(super) fn check_upload(ledger: &Ledger, upload: JobId) -> Result<(), Problem> {
    if ledger.is_stated_sound(upload)
        || !ledger.inputs_read_by(upload).any(|id| ledger.may_have_older_reader(id))
    {
        return Ok(());
    }
    check_statement(ledger, "a dataset of this job", false)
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

fn check_statement(ledger: &Ledger, input: &str, is_stated: bool) -> Result<(), Problem> {
    let why = match (is_stated, ledger.format()) {
        (true, 8..) => return Ok(()),
        (true, _) => "a receipt cannot record --assume-sound until the grid's operator has run `assay cluster activate`".into(),
        (false, _) => format!(
            "{input} may have been read by release 0.5.0 or earlier. If so, and if it was FASTA with comment lines, or Phred+64 under \
             --min-quality, the result would be wrong. Submit its files again. Or, if you know it to be sound, give --assume-sound, \
             which the receipt will record"
        ),
    };
    Err(Cause::Invalid.because(why))
}
