//! Publishing a result, and the routes by which anybody then reads it.
//!
//! To a stranger, a job that is not published looks exactly like one that does not exist.

use std::{net::SocketAddr, sync::Arc};

use assay_api::{
    Cause, NewPublication, Problem, PublicResult, PublishedAt, RECEIPT_FILE,
    lookup::{ProofBatch, SearchAnswer, SearchBatch, SequenceFound, SequenceSearch},
};
use assay_dataflow::JobId;
use assay_ledger::{Action, Ledger, Publication};
use assay_website::text::check_publication;
use axum::{
    Extension, Json,
    body::Body,
    extract::{ConnectInfo, Path, Query, State},
    http::{HeaderMap, header},
    response::{IntoResponse, Response},
};
use serde::Deserialize;
use utoipa::IntoParams;

use super::{
    Api, JsonReply,
    auth::{self, ActingOperator, Submitter},
    invalid,
    lookup::find_to_change,
    published::{PublishedResults, Question, Wanted, not_published},
};
use crate::{
    config::WebsiteConfig,
    shared::{Shared, unix_time},
};

type Results = Extension<Arc<PublishedResults>>;

/// Give a finalized job's result a public page, or edit that page. It speaks in the project's name, so this takes an operator.
#[utoipa::path(post, path = "/v1/jobs/{id}/publication", tag = "admin", params(("id" = String, Path)),
    responses((status = OK, body = PublishedAt)))]
pub async fn publish(
    State(shared): Api,
    ActingOperator(operator): ActingOperator,
    Path(id): Path<String>,
    Json(new): Json<NewPublication>,
) -> JsonReply<PublishedAt> {
    let job = find_to_change(&operator.ledger, &operator.name, &id)?;
    let (id, old) = (job.id, job.publication.as_deref());
    let title = new.title.or(old.map(|old| old.title.clone())).or(job.name.clone());
    let title = title.unwrap_or_else(|| format!("Result {id}"));
    let description = new.description.or(old.map(|old| old.description.clone())).unwrap_or_default();
    check_publication(&title, &description).map_err(invalid)?;
    if old.is_none() && super::report::has_lost_data(job, &shared) {
        return Err(
            Cause::Conflict.because(format!("the DATA of job {id} IS LOST: see `assay job status {id}`"))
        );
    }
    operator
        .order(&shared, Action::SetPublication(id, Some(Publication { title, description, at: unix_time() })))
        .await?;
    crate::barred::save(&shared).await;
    Ok(Json(PublishedAt { id, url: format!("{}/results/{id}", origin(&shared)), still_hidden: Vec::new() }))
}

/// The grid's public name, or else this coordinator's.
pub(super) fn origin(shared: &Shared) -> String {
    shared.config.website.as_ref().map_or_else(|| shared.config.member().url.clone(), WebsiteConfig::origin)
}

/// Take the public page of a job of your own away, and cut off its downloads. The result stays.
#[utoipa::path(delete, path = "/v1/jobs/{id}/publication", tag = "jobs", params(("id" = String, Path)),
    responses((status = OK)))]
pub async fn unpublish(State(shared): Api, submitter: Submitter, Path(id): Path<String>) -> JsonReply<()> {
    let found = find_to_change(&submitter.ledger, &submitter.name, &id)?;
    let job = found.id;
    submitter.may_change(job)?;
    if found.publication.is_some() && submitter.ledger.published_with(job).is_none() {
        check_none_would_expire(&submitter.ledger, [job].into_iter())?;
    }
    submitter.order(&shared, Action::SetPublication(job, None)).await?;
    crate::barred::peers::save_at_majority(&shared).await?;
    match auth::read(&shared).await?.published_with(job) {
        Some((study, _)) => Err(Cause::Conflict.because(format!(
            "job {job} is still public, as a sample of a published study; to withdraw it, run `assay study unpublish {}`",
            study.id
        ))),
        None => Ok(Json(())),
    }
}

/// Refuses to end the protection of results that a grid in an earlier format would soon delete.
pub(super) fn check_none_would_expire(
    ledger: &Ledger,
    mut jobs: impl Iterator<Item = JobId>,
) -> Result<(), Problem> {
    match jobs.find(|&job| ledger.would_expire_soon(job)) {
        Some(job) => Err(Cause::Conflict.because(format!(
            "the result of job {job} would then expire soon, or at once. The operator must first run `assay \
             cluster activate`, after which it gets a new period, or `assay retention off`"
        ))),
        None => Ok(()),
    }
}

/// Describe a published result.
#[utoipa::path(get, path = "/v1/public/results/{id}", tag = "public", security(()), params(("id" = String, Path)),
    responses((status = OK, body = PublicResult)))]
pub async fn page(
    State(shared): Api,
    Extension(results): Results,
    ConnectInfo(from): ConnectInfo<SocketAddr>,
    Path(id): Path<String>,
) -> Result<impl IntoResponse, Problem> {
    let (ledger, id) = published(&shared, &id).await?;
    let (job, publication) = ledger.published(id).ok_or_else(not_published)?;
    let contents = results.contents(&ledger, id, from.ip()).await?;
    let sample = ledger.published_sample(id).filter(|_| ledger.own_page(id).is_none());
    let publication = sample.as_ref().map_or(publication, |(_, version)| &version.page);
    let mut page = assay_website::result(&contents, job, publication, ledger.members());
    if let Some((sample, _)) = sample {
        page.title = format!("{sample}, a sample of: {}", page.title);
    }
    Ok(([(header::ACCESS_CONTROL_ALLOW_ORIGIN, "*"), (header::CACHE_CONTROL, "no-store")], Json(page)))
}

/// Download a published result's signed receipt, which lists every file.
#[utoipa::path(get, path = "/v1/public/results/{id}/receipt.json", tag = "public", security(()),
    params(("id" = String, Path)), responses((status = OK)))]
pub async fn receipt(
    State(shared): Api,
    Extension(results): Results,
    ConnectInfo(from): ConnectInfo<SocketAddr>,
    Path(id): Path<String>,
    request: HeaderMap,
) -> Result<Response, Problem> {
    let (ledger, id) = published(&shared, &id).await?;
    Ok(attachment(RECEIPT_FILE, results.download(&ledger, id, Wanted::Receipt, from.ip(), &request).await?))
}

/// Download a whole published result with its receipt, as a tar archive of the folder that `assay result verify` checks.
#[utoipa::path(get, path = "/v1/public/results/{id}/result.tar", tag = "public", security(()),
    params(("id" = String, Path)), responses((status = OK)))]
pub async fn archive(
    State(shared): Api,
    Extension(results): Results,
    ConnectInfo(from): ConnectInfo<SocketAddr>,
    Path(id): Path<String>,
    request: HeaderMap,
) -> Result<Response, Problem> {
    let (ledger, id) = published(&shared, &id).await?;
    Ok(attachment(
        &format!("{id}.tar"),
        results.download(&ledger, id, Wanted::Archive, from.ip(), &request).await?,
    ))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct FileQuery {
    /// The file's path, as the receipt gives it.
    #[serde(default)]
    path: String,
}

/// Download one file of a published result.
#[utoipa::path(get, path = "/v1/public/results/{id}/file", tag = "public", security(()),
    params(("id" = String, Path), FileQuery), responses((status = OK)))]
pub async fn file(
    State(shared): Api,
    Extension(results): Results,
    ConnectInfo(from): ConnectInfo<SocketAddr>,
    Path(id): Path<String>,
    Query(FileQuery { path }): Query<FileQuery>,
    request: HeaderMap,
) -> Result<Response, Problem> {
    let (ledger, id) = published(&shared, &id).await?;
    let body = results.download(&ledger, id, Wanted::File(&path), from.ip(), &request).await?;
    Ok(attachment(path.rsplit('/').next().unwrap_or_default(), body))
}

/// Get a published result's signed receipt without its list of files. A proof is checked against the root in it.
#[utoipa::path(get, path = "/v1/public/results/{id}/receipt", tag = "public", security(()),
    params(("id" = String, Path)), responses((status = OK)))]
pub async fn short_receipt(
    State(shared): Api,
    Extension(results): Results,
    ConnectInfo(from): ConnectInfo<SocketAddr>,
    Path(id): Path<String>,
    request: HeaderMap,
) -> Result<Response, Problem> {
    let (ledger, id) = published(&shared, &id).await?;
    ledger.job(id).map_or(Ok(()), |job| super::report::check_can_verify(&request, job))?;
    Ok(attachment("receipt", results.download(&ledger, id, Wanted::ShortReceipt, from.ip(), &request).await?))
}

/// Get some buckets of a published k-mer result, with the hashes that prove them. `assay result query URL` uses it.
#[utoipa::path(post, path = "/v1/public/results/{id}/proof", tag = "public", security(()),
    params(("id" = String, Path)), request_body = Vec<u32>, responses((status = OK)))]
pub async fn proof(
    State(shared): Api,
    Extension(results): Results,
    ConnectInfo(from): ConnectInfo<SocketAddr>,
    Path(id): Path<String>,
    Json(buckets): Json<Vec<u32>>,
) -> Result<Response, Problem> {
    let (ledger, id) = published(&shared, &id).await?;
    Ok(attachment("proof", results.look_up(&ledger, id, Question::Proof(buckets), from.ip()).await?))
}

/// Find how much of some sequences a published k-mer result has. The answer comes with no proof.
#[utoipa::path(post, path = "/v1/public/results/{id}/search", tag = "public", security(()),
    params(("id" = String, Path)), responses((status = OK, body = Vec<SequenceFound>)))]
pub async fn search(
    State(shared): Api,
    Extension(results): Results,
    ConnectInfo(from): ConnectInfo<SocketAddr>,
    Path(id): Path<String>,
    Json(search): Json<SequenceSearch>,
) -> Result<impl IntoResponse, Problem> {
    let (ledger, id) = published(&shared, &id).await?;
    Ok(found(results.look_up(&ledger, id, Question::Search(search.text), from.ip()).await?))
}

/// Get the same buckets of several published k-mer results, such as a study's samples, each with the hashes that prove them.
#[utoipa::path(post, path = "/v1/public/proofs", tag = "public", security(()), responses((status = OK)))]
pub async fn proofs(
    State(shared): Api,
    Extension(results): Results,
    ConnectInfo(from): ConnectInfo<SocketAddr>,
    Json(ProofBatch { jobs, buckets }): Json<ProofBatch>,
) -> Result<Response, Problem> {
    let ledger = auth::read(&shared).await?;
    Ok(attachment(
        "proofs",
        results.look_up_in_batch(&ledger, &jobs, Question::Proof(buckets), from.ip()).await?,
    ))
}

/// Find how much of some sequences each of several published k-mer results has. The answer comes with no proof.
#[utoipa::path(post, path = "/v1/public/searches", tag = "public", security(()),
    responses((status = OK, body = Vec<SearchAnswer>)))]
pub async fn searches(
    State(shared): Api,
    Extension(results): Results,
    ConnectInfo(from): ConnectInfo<SocketAddr>,
    Json(SearchBatch { jobs, text }): Json<SearchBatch>,
) -> Result<impl IntoResponse, Problem> {
    let ledger = auth::read(&shared).await?;
    Ok(found(results.look_up_in_batch(&ledger, &jobs, Question::Search(text), from.ip()).await?))
}

fn found(json: Body) -> Response {
    ([(header::CONTENT_TYPE, "application/json"), (header::X_CONTENT_TYPE_OPTIONS, "nosniff")], json)
        .into_response()
}

/// Takes only a whole id, since a name or a prefix would let a stranger probe for other jobs. The read is linearizable, so
/// no coordinator serves a result once it has been unpublished.
async fn published(shared: &Shared, id: &str) -> Result<(Ledger, JobId), Problem> {
    let (id, ledger) = (JobId::parse_whole(id).ok_or_else(not_published)?, auth::read(shared).await?);
    ledger.published(id).ok_or_else(not_published)?;
    Ok((ledger, id))
}

/// A submitter's kernel chose these bytes, and this origin also has the dashboard's tokens. So a browser must save them,
/// and never run them.
pub(super) fn attachment(name: &str, body: impl IntoResponse) -> Response {
    let name = name.replace(|c: char| !c.is_ascii_alphanumeric() && !".-_".contains(c), "_");
    let headers = [
        (header::CONTENT_TYPE, "application/octet-stream"),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::CONTENT_SECURITY_POLICY, "default-src 'none'; sandbox"),
        (header::CACHE_CONTROL, "no-store"),
    ];
    (headers, [(header::CONTENT_DISPOSITION, format!("attachment; filename=\"{name}\""))], body)
        .into_response()
}
