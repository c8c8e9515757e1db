//! Clients of release 0.5.0 and earlier, which read some files otherwise than later ones do.

use assay_api::{Cause, Problem};
use assay_dataflow::JobId;
use assay_ledger::Action;
use axum::http::{HeaderMap, header::USER_AGENT};

use super::auth::Submitter;
use crate::shared::Shared;

/// Releases before 0.5.0 did not say who they were.
fn is_older(headers: &HeaderMap) -> bool {
    headers.get(USER_AGENT).is_none() || is_0_5(headers)
}

fn is_0_5(headers: &HeaderMap) -> bool {
    headers.get(USER_AGENT).is_some_and(|name| name.as_bytes().starts_with(b"assay/0.5."))
}

/// Tells the ledger of such a client, before it is given a capability to add to `upload`.
pub(super) async fn note(
    shared: &Shared,
    submitter: &Submitter,
    upload: JobId,
    headers: &HeaderMap,
) -> Result<(), Problem> {
    if is_older(headers) && submitter.ledger.format() >= 6 {
        submitter.untagged().order(shared, Action::NoteOlderReader(upload)).await?;
    }
    Ok(())
}

/// Release 0.5.0 ignores parameters that it does not know. Under this one, it would mask nearly every base of a BAM file.
pub(super) fn check_reads(params: &str, headers: &HeaderMap) -> Result<(), Problem> {
    if is_0_5(headers)
        && serde_json::from_str::<serde_json::Value>(params)
            .is_ok_and(|it| it.get("min_quality_in_phred_64").is_some())
    {
        return Err(Cause::Conflict
            .because("this job has --quality-offset 64, which your release of assay lacks; upgrade it"));
    }
    Ok(())
}
