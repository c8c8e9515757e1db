//! Letting a dataset's owner read its parts back, for a pipeline that must cut them again.

use std::{collections::BTreeSet, time::Duration};

use assay_api::{Admission, Cause};
use assay_dataflow::{DatasetName, JobId};
use assay_ledger::{Action, Ledger, UPLOAD_NOTE_PERIOD};
use assay_protocol::Access;
use axum::{
    Json,
    extract::{Path, State},
};

use super::{Api, JsonReply, admission, auth::Submitter, datasets::find_own};
use crate::shared::Shared;

/// Get a capability to read the parts of a dataset of your own, but for those of the datasets that it includes.
#[utoipa::path(get, path = "/v1/datasets/{id}/pass", tag = "submitting", operation_id = "read_dataset",
    params(("id" = String, Path)), responses((status = OK, body = Admission)))]
pub async fn issue(State(shared): Api, submitter: Submitter, Path(id): Path<String>) -> JsonReply<Admission> {
    let job = find_own(&submitter, &id)?.job;
    if is_due_for_renewal(&submitter.ledger, job) {
        match submitter.order(&shared, Action::KeepUpload(job)).await {
            // Format 4 takes such a note only for an open upload.
            Err(problem) if problem.cause == Cause::NotFound => {}
            noted => drop(noted?),
        }
    }
    Ok(Json(admission(&shared, job, Access::Upload, submitter.holder(&submitter.name))?))
}

/// A job that waits for room has no upload yet that would pin its datasets, so each of its requests is a use of them.
pub(super) async fn renew_while_waiting(shared: &Shared, submitter: &Submitter, names: &[DatasetName]) {
    let jobs = BTreeSet::from_iter(names)
        .into_iter()
        .take(submitter.ledger.included_max())
        .filter_map(|name| Some(find_own(submitter, &name.to_string()).ok()?.job));
    let due = Vec::from_iter(
        jobs.filter(|&job| is_due_for_renewal(&submitter.ledger, job)).map(Action::KeepUpload),
    );
    if !due.is_empty() && submitter.ledger.retention().is_some() {
        // Whatever comes of this, the caller must hear why it waits, and will ask again.
        submitter.untagged().order_all(shared, due).await.ok();
    }
}

/// A dataset's retention period begins again when it is used. Clients ask every few seconds, which need not all be logged.
fn is_due_for_renewal(ledger: &Ledger, job: JobId) -> bool {
    let age = ledger.upload_age(job);
    ledger.retention().is_some_and(|period| age > Duration::from_secs(period.seconds) / 100)
        || age >= UPLOAD_NOTE_PERIOD
}
