//! Letting a dataset's owner read its parts back, for a pipeline that must cut them again.

use std::time::Duration;

use assay_api::{Admission, Cause};
use assay_ledger::{Action, UPLOAD_NOTE_PERIOD};
use assay_protocol::Access;
use axum::{
    Json,
    extract::{Path, State},
};

use super::{Api, JsonReply, admission, auth::Submitter, datasets::find_own};

/// Get a capability to read the parts of a dataset of your own, but for those of the datasets that it includes.
#[utoipa::path(get, path = "/v1/datasets/{id}/pass", tag = "submitting", operation_id = "read_dataset",
    params(("id" = String, Path)), responses((status = OK, body = Admission)))]
pub async fn issue(State(shared): Api, submitter: Submitter, Path(id): Path<String>) -> JsonReply<Admission> {
    let (ledger, job) = (&submitter.ledger, find_own(&submitter, &id)?.job);
    // A dataset that is read is in use, so its retention period begins again. Clients ask every few seconds.
    let age = ledger.upload_age(job);
    if ledger.retention().is_some_and(|period| age > Duration::from_secs(period.seconds) / 100)
        || age >= UPLOAD_NOTE_PERIOD
    {
        match submitter.order(&shared, Action::KeepUpload(job)).await {
            // Format 4 takes such a note only for an open upload.
            Err(problem) if problem.cause == Cause::NotFound => {}
            noted => drop(noted?),
        }
    }
    Ok(Json(admission(&shared, job, Access::Upload, submitter.holder(&submitter.name))?))
}
