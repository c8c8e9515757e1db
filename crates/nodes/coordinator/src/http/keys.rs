//! Telling a submitter what an idempotency key has made, with nothing opened.

use assay_api::KeyUse;
use axum::{Json, extract::Query};
use serde::Deserialize;

use super::{auth::Submitter, doubted_inputs::is_unvouched};

#[derive(Deserialize)]
pub struct KeyQuery {
    key: String,
}

/// Show the upload or job that a key of your own has made, or null if there is none.
#[utoipa::path(get, path = "/v1/uploads", tag = "submitting", operation_id = "find_key",
    params(("key" = String, Query)), responses((status = OK, body = Option<KeyUse>)))]
pub async fn find(submitter: Submitter, Query(query): Query<KeyQuery>) -> Json<Option<KeyUse>> {
    Json(describe(&submitter, &query.key))
}

fn describe(Submitter { ledger, name, .. }: &Submitter, key: &str) -> Option<KeyUse> {
    let id = ledger.id_of_key(name, key)?;
    let job = ledger.job(id);
    let listed = job.filter(|job| job.inputs.len() as u64 == job.input_files);
    Some(KeyUse {
        id,
        draft: ledger.draft_of_key(name, key)?.clone(),
        files: listed.map(|job| job.inputs.to_vec()),
        read_as_today: !is_unvouched(ledger, id),
        input_version: ledger.input_version(id),
        submitted_input: job.map(|job| job.input.hash),
        uploaded_records: ledger.uploaded_records(id),
    })
}
