//! An upload from several machines: each source reports its saved parts, and anybody with the token then closes it.

use assay_api::{Acknowledged, Cause, Closing, SourceParts, UploadSources, UploadedSource};
use assay_dataflow::JobId;
use assay_ledger::{Action, FinishedSource, Refusal};
use assay_protocol::Access;
use axum::{
    Json,
    extract::{Path, State},
};

use super::{
    Api, JsonReply, admission,
    auth::Submitter,
    check_name,
    intake::{acknowledge, check_file_names, check_pipeline, checked, early_work, keep_upload, no_upload},
    refused,
};
use crate::shared::unix_time;

/// See which sources of an upload have finished, and get a capability to send it more parts.
#[utoipa::path(get, path = "/v1/uploads/{id}/sources", tag = "submitting", params(("id" = String, Path)),
    responses((status = OK, body = UploadSources)))]
pub async fn list(
    State(shared): Api,
    submitter: Submitter,
    Path(id): Path<JobId>,
) -> JsonReply<UploadSources> {
    submitter.may_change(id)?;
    if submitter.ledger.job(id).is_some() {
        let why = format!("upload {id} is closed, and takes no more input; see `assay job status {id}`");
        return Err(Cause::NotFound.because(why));
    }
    let upload = submitter.ledger.upload(id).ok_or_else(|| no_upload(id))?;
    keep_upload(&shared, &submitter, id).await?;
    let parts_of = |source: &Option<_>| source.as_deref().map(|source: &FinishedSource| source.parts.clone());
    let (draft, sources) = (upload.draft.as_ref().clone(), upload.sources.iter().map(parts_of));
    let sources = sources.map(|parts| parts.map(|parts| SourceParts { parts })).collect();
    let admission = admission(&shared, id, Access::Upload, upload.owner.clone());
    Ok(Json(UploadSources {
        upload: assay_api::Upload {
            id,
            draft,
            submitted_input: None,
            early: early_work(&submitter.ledger, id),
            admission,
        },
        sources,
    }))
}

/// Record that one source has uploaded all of its files.
#[utoipa::path(post, path = "/v1/uploads/{id}/sources", tag = "submitting", params(("id" = String, Path)),
    responses((status = OK)))]
pub async fn finish(
    State(shared): Api,
    submitter: Submitter,
    Path(id): Path<JobId>,
    Json(UploadedSource { index, parts, inputs }): Json<UploadedSource>,
) -> JsonReply<()> {
    submitter.may_change(id)?;
    let upload = submitter.ledger.upload(id).ok_or_else(|| no_upload(id))?;
    let others = (0..).zip(&upload.sources).filter(|&(at, _)| at != index).flat_map(|(_, source)| source);
    check_file_names(others.flat_map(|source| &source.inputs).chain(&inputs).map(|file| &file.name))?;
    let parts = checked(&shared, id, parts).await?;
    let source = Box::new(FinishedSource { parts, inputs });
    submitter.order(&shared, Action::FinishSource { upload: id, index, source }).await?;
    Ok(Json(()))
}

/// Turn an upload whose sources have all finished into a job. The reply is the acknowledgement.
#[utoipa::path(post, path = "/v1/uploads/{id}/close", tag = "submitting", params(("id" = String, Path)),
    responses((status = OK, body = Acknowledged)))]
pub async fn close(
    State(shared): Api,
    submitter: Submitter,
    Path(id): Path<JobId>,
    Json(Closing { mut pipeline, parts, name }): Json<Closing>,
) -> JsonReply<Acknowledged> {
    submitter.may_change(id)?;
    if submitter.ledger.job(id).is_some() {
        return Ok(Json(Acknowledged { id }));
    }
    let upload = submitter.ledger.upload(id).filter(|upload| !upload.sources.is_empty());
    let upload = upload.ok_or_else(|| no_upload(id))?;
    if !upload.unfinished_sources().is_empty() {
        return Err(refused(Refusal::SourcesUnfinished(upload.unfinished_sources())));
    }
    name.iter()
        .try_for_each(|name| check_name("a job's name", name, assay_api::Submission::NAME_BYTES_MAX))?;
    check_pipeline(&pipeline, shared.catalog.as_ref())?;
    let parts = checked(&shared, id, parts).await?;
    let inputs = upload.sources.iter().flatten().flat_map(|source| source.inputs.clone()).collect();
    let (audits, program_files) = (shared.config.apply_assurance(&mut pipeline), Vec::new());
    let at = unix_time();
    acknowledge(
        &shared,
        &submitter,
        assay_ledger::Submission { job: id, pipeline, parts, inputs, program_files, audits, at, name },
    )
    .await
}
