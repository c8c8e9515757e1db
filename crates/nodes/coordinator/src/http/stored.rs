//! Asking the notaries whether an upload's input is stored, just before a client is told so.
//!
//! A storage acknowledgement says only that a part was saved once. Disks may have been replaced or restored since.

use assay_api::{Cause, Problem};
use assay_commitment::PieceRef;
use assay_dataflow::JobId;
use assay_ledger::Ledger;

use super::auth;
use crate::shared::Shared;

/// Fails if the upload is open, and one of `pieces` is not known to have its copies now.
pub(super) async fn confirm(shared: &Shared, upload: JobId, pieces: &[PieceRef]) -> Result<(), Problem> {
    if pieces.is_empty() {
        return Ok(());
    }
    // Another copy of the request may make the job meanwhile, and a job that has ended has no input.
    let closing = shared.replica.until(|ledger| ledger.upload(upload).is_none());
    let is_closed = async || Ok::<_, Problem>(auth::read(shared).await?.upload(upload).is_none());
    let confirmed = tokio::select! {
        biased;
        _ = closing => Err(Cause::Unavailable.because("this coordinator has yet to hear of the upload")),
        confirmed = shared.input_questions.ask(upload, pieces) => confirmed,
    };
    match confirmed {
        Err(_) if is_closed().await? => Ok(()),
        Err(problem) if problem.cause == Cause::Lost => Err(Cause::Lost.because(format!(
            "a part of upload {upload} was lost with the disks that held it; send its files again"
        ))),
        confirmed => confirmed,
    }
}

/// Fails if a part of the kept inputs that an upload's job will read is not known to have its copies now.
pub(super) async fn confirm_datasets(shared: &Shared, ledger: &Ledger, upload: JobId) -> Result<(), Problem> {
    for input in ledger.included_in_upload(upload).filter(|input| !input.parts.is_empty()).collect::<Vec<_>>()
    {
        let stored_under = ledger.kept_input(input.name).map_err(super::refused)?.job;
        shared.input_questions.ask(stored_under, &input.parts).await.map_err(|problem| {
            match problem.cause {
                Cause::Lost => Cause::Lost.because(format!(
                    "a part of dataset {} was lost with the disks that held it; submit its files again, under a new key",
                    input.name
                )),
                _ => problem,
            }
        })?;
    }
    Ok(())
}
