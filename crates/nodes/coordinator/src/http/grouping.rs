//! The record of how an upload's reads are grouped. Only its client reads it, to make the same parts when it resumes.

use assay_api::Grouping;
use assay_dataflow::JobId;
use assay_ledger::Action;
use axum::{
    Json,
    extract::{Path, State},
};

use super::{Api, JsonReply, auth::Submitter, intake::no_upload};

/// See how the reads of one source of an open upload have been grouped so far. An upload with no sources has the source 0.
#[utoipa::path(get, path = "/v1/uploads/{id}/grouping/{source}", tag = "submitting",
    params(("id" = String, Path), ("source" = u32, Path)), responses((status = OK, body = Grouping)))]
pub async fn show(submitter: Submitter, Path((id, source)): Path<(JobId, u32)>) -> JsonReply<Grouping> {
    submitter.may_change(id)?;
    submitter.ledger.upload(id).ok_or_else(|| no_upload(id))?;
    Ok(Json(Grouping { choices: submitter.ledger.grouping(id, source).collect() }))
}

/// Add to that record, before the parts that follow from it are sent.
#[utoipa::path(post, path = "/v1/uploads/{id}/grouping/{source}", tag = "submitting",
    params(("id" = String, Path), ("source" = u32, Path)), responses((status = OK)))]
pub async fn note(
    State(shared): Api,
    submitter: Submitter,
    Path((id, source)): Path<(JobId, u32)>,
    Json(Grouping { choices }): Json<Grouping>,
) -> JsonReply<()> {
    submitter.may_change(id)?;
    // A host of the previous release could not decode the order.
    submitter.ledger.upload(id).filter(|_| submitter.ledger.format() >= 8).ok_or_else(|| no_upload(id))?;
    submitter.order(&shared, Action::NoteGrouping { upload: id, source, choices }).await?;
    Ok(Json(()))
}
