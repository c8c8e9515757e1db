//! Asking the notaries whether an upload's input is stored, just before a client is told so.
//!
//! A storage acknowledgement says only that a part was saved once. Disks may have been replaced or restored since.

use assay_api::{Cause, Problem};
use assay_commitment::PieceRef;
use assay_dataflow::JobId;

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
