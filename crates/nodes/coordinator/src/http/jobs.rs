//! Watching jobs, stopping them, and getting at their results.

use std::time::Duration;

use assay_api::{Admission, Cause, Explanation, JobStatus, Problem, SignedReceipt, StatusQuery};
use assay_commitment::{Hash, PieceRef};
use assay_dataflow::JobId;
use assay_ledger::{Action, Ending, Job, Ledger};
use assay_protocol::{Access, ClientCapability};
use axum::{
    Json,
    extract::{Path, Query, State},
    http::HeaderMap,
    response::IntoResponse,
};
use futures::{StreamExt, stream};
use tokio::time::timeout;

use super::{
    Api, JsonReply, admission,
    auth::{self, NamedReader, Reader, Submitter},
    explain::explain,
    lists,
    lookup::{find, find_to_change},
    report,
};
use crate::{
    params::STATUS_WAIT_MAX,
    shared::{Shared, unix_time},
};

/// About 100 kB of a list, and a millisecond of work.
const STATUSES_AT_ONCE: usize = 100;

/// List every job, oldest first.
#[utoipa::path(get, path = "/v1/jobs", tag = "jobs", responses((status = OK, body = Vec<JobStatus>)))]
pub async fn list(State(shared): Api, Reader(ledger): Reader) -> impl IntoResponse {
    let mut jobs: Vec<_> = ledger.jobs().map(|job| (job.number, job.id)).collect();
    jobs.sort();
    // The reply is made as it is read, so a slow reader holds neither all of it nor an old ledger. This node's ledger only
    // moves on, so no status is older than the request.
    lists::json_array(stream::iter(jobs).chunks(STATUSES_AT_ONCE).map(move |jobs| {
        let ledger = shared.replica.peek(|ledger| Ledger::clone(ledger));
        jobs.into_iter().filter_map(|(_, id)| Some(report::status(ledger.job(id)?, &shared))).collect()
    }))
}

/// Show how far a job has come.
#[utoipa::path(get, path = "/v1/jobs/{id}", tag = "jobs", params(("id" = String, Path), StatusQuery),
    responses((status = OK, body = JobStatus)))]
pub async fn status(
    State(shared): Api,
    NamedReader(mut ledger, caller, _): NamedReader,
    Path(id): Path<String>,
    Query(query): Query<StatusQuery>,
) -> JsonReply<JobStatus> {
    let job = if query.to_change { find_to_change(&ledger, &caller, &id) } else { find(&ledger, &id) }?;
    let id = job.id;
    if job.ending.is_none() && query.wait_ms > 0 {
        let _or_not =
            timeout(Duration::from_millis(query.wait_ms).min(STATUS_WAIT_MAX), ended(&shared, id)).await;
        ledger = auth::read(&shared).await?;
    }
    let job = find(&ledger, &id.to_string())?;
    let mut status = report::status(job, &shared);
    let is_inactive = job.ending.is_none() && !shared.view().jobs.contains_key(&id);
    status.activity.waits_for_turn = is_inactive
        && (assay_scheduler::may_wait_for_task_room(&ledger)
            || assay_scheduler::waits_for_turn(&ledger, job));
    Ok(Json(status))
}

async fn ended(shared: &Shared, job: JobId) {
    shared.replica.until(|ledger| ledger.running_job(job).is_none()).await;
}

/// Stop a job of your own. It ends as failed, unless it is finalized first.
#[utoipa::path(post, path = "/v1/jobs/{id}/cancel", tag = "jobs", params(("id" = String, Path)),
    responses((status = OK, body = JobStatus)))]
pub async fn cancel(
    State(shared): Api,
    submitter: Submitter,
    Path(id): Path<String>,
) -> JsonReply<JobStatus> {
    let job = submitter.job_to_change(&id)?;
    let cancel = Action::Fail { job, reason: JobStatus::CANCELLED.into(), at: unix_time() };
    match submitter.order(&shared, cancel).await {
        Err(problem) if problem.cause != Cause::Conflict => return Err(problem),
        _cancelled_or_already_over => {}
    }
    let status = report::status(find(&auth::read(&shared).await?, &job.to_string())?, &shared);
    match status.root {
        Some(_) => {
            Err(Cause::Conflict
                .because(format!("job {job} is already finalized, so there is nothing to cancel")))
        }
        None => Ok(Json(status)),
    }
}

/// Say why a job is not final yet, and what each conviction cost it.
#[utoipa::path(get, path = "/v1/jobs/{id}/explanation", tag = "jobs", params(("id" = String, Path)),
    responses((status = OK, body = Explanation)))]
pub async fn explanation(
    State(shared): Api,
    Reader(ledger): Reader,
    Path(id): Path<String>,
) -> JsonReply<Explanation> {
    Ok(Json(explain(&ledger, find(&ledger, &id)?, &shared)))
}

/// Get a finalized job's signed receipt. It is the same from every coordinator, until the job is deleted.
#[utoipa::path(get, path = "/v1/jobs/{id}/receipt", tag = "jobs", params(("id" = String, Path)),
    responses((status = OK, body = SignedReceipt)))]
pub async fn receipt(
    State(shared): Api,
    Reader(ledger): Reader,
    Path(id): Path<String>,
    request: HeaderMap,
) -> JsonReply<SignedReceipt> {
    let job = find(&ledger, &id)?;
    let signed = signed_receipt(&shared, &ledger, job)?;
    report::check_can_verify(&request, job).map(|()| Json(signed))
}

/// The receipt, without its list of files.
pub fn signed_receipt(shared: &Shared, ledger: &Ledger, job: &Job) -> Result<SignedReceipt, Problem> {
    let (root, listing) = result(job)?;
    let (receipt, ancestors) = report::receipt(ledger, job, root, listing);
    let mut signed =
        SignedReceipt::sign_with_ancestors(receipt, ancestors, crate::rotation::signing_key(shared)?);
    signed.by.key_changes = shared.config.roster.changes.key_changes.up_to(signed.by.grid_key);
    Ok(signed)
}

/// Get a capability to download a finalized job's result from the notaries.
#[utoipa::path(get, path = "/v1/jobs/{id}/pass", tag = "jobs", params(("id" = String, Path)),
    responses((status = OK, body = Admission)))]
pub async fn download(
    State(shared): Api,
    NamedReader(ledger, reader, token): NamedReader,
    Path(id): Path<String>,
) -> JsonReply<Admission> {
    let job = find(&ledger, &id)?;
    result(job)?;
    let holder = ClientCapability::holder(&reader, super::auth::id_in_capabilities(&shared, token));
    Ok(Json(admission(&shared, job.id, Access::Download, holder)?))
}

/// The root and the listing. Nothing of a result is handed out before it is final.
fn result(job: &Job) -> Result<(Hash, PieceRef), Problem> {
    let id = job.id;
    let why = match &job.ending {
        _ if job.is_deleted => format!("job {id} was deleted; to have its result again, submit it again"),
        Some(Ending::Finalized { root, listing, .. }) => return Ok((*root, *listing)),
        Some(Ending::Failed { reason, .. }) => format!("job {id} has no result, because it failed: {reason}"),
        None => format!("job {id} is not finalized yet; `assay job wait {id}` returns when it is"),
    };
    Err(Cause::Conflict.because(why))
}
