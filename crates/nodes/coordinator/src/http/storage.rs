//! Deleting jobs, and the operator's limits on what is stored: quotas and the retention period.

use std::collections::BTreeSet;

use assay_api::{Cause, JobStatus, NewQuota, NewRetention, Quota, QuotaUsage, Retention};
use assay_ledger::{self as ledger, Action, Scope};
use assay_protocol::QuotaField;
use axum::{
    Json,
    extract::{Path, State},
};

use super::{
    Api, JsonReply,
    auth::{self, ActingOperator, Reader, Submitter},
    lookup::find,
    report,
};

/// Delete the result and the receipt of a job of your own that has ended. Its status stays.
#[utoipa::path(delete, path = "/v1/jobs/{id}", tag = "jobs", params(("id" = String, Path)),
    responses((status = OK, body = JobStatus)))]
pub async fn delete(
    State(shared): Api,
    submitter: Submitter,
    Path(id): Path<String>,
) -> JsonReply<JobStatus> {
    let job = submitter.job_to_change(&id)?;
    submitter.order(&shared, Action::Delete(job)).await?;
    Ok(Json(report::status(find(&auth::read(&shared).await?, &job.to_string())?, &shared)))
}

/// List each submitter's quota and usage, by name.
#[utoipa::path(get, path = "/v1/quotas", tag = "jobs", responses((status = OK, body = Vec<QuotaUsage>)))]
pub async fn quotas(Reader(ledger): Reader) -> Json<Vec<QuotaUsage>> {
    let submitters = ledger.members().tokens().values().filter(|token| token.scope >= Scope::Submit);
    // The root token's name is empty.
    let names: BTreeSet<&str> = submitters.map(|token| &*token.name).chain([""]).collect();
    let describe = |name: &str| {
        let (ledger::Quota { bytes: bytes_max, jobs: jobs_max, heavy_tasks }, usage) =
            (ledger.quota(name), ledger.usage(name));
        QuotaUsage {
            quota: Quota {
                owner: if name.is_empty() { "root" } else { name }.into(),
                bytes_max,
                jobs_max,
                heavy_tasks,
            },
            bytes: usage.bytes,
            jobs: usage.jobs,
            uploads: ledger
                .uploads()
                .filter(|upload| upload.owner == name)
                .map(|upload| upload.job)
                .collect(),
        }
    };
    Json(names.into_iter().map(describe).collect())
}

/// Replace the limits of all tokens that have one name. Nothing that is stored already is deleted.
#[utoipa::path(post, path = "/v1/quotas", tag = "admin", responses((status = OK)))]
pub async fn set_quota(
    State(shared): Api,
    ActingOperator(operator): ActingOperator,
    Json(NewQuota { quota: new, only }): Json<NewQuota>,
) -> JsonReply<()> {
    let quota = ledger::Quota { bytes: new.bytes_max, jobs: new.jobs_max, heavy_tasks: new.heavy_tasks };
    let fields = only.unwrap_or(QuotaField::ALL.into());
    operator.order(&shared, Action::SetQuota { owner: new.owner, quota, fields }).await?;
    Ok(Json(()))
}

/// Show how long results are kept.
#[utoipa::path(get, path = "/v1/retention", tag = "jobs", responses((status = OK, body = Retention)))]
pub async fn retention(Reader(ledger): Reader) -> Json<Retention> {
    Json(Retention {
        seconds: ledger.retention().map(|retention| retention.seconds),
        paused: ledger.awaits_confirmation(),
    })
}

/// Set how long results are kept. It applies to those that exist, too.
#[utoipa::path(post, path = "/v1/retention", tag = "admin", responses((status = OK)))]
pub async fn set_retention(
    State(shared): Api,
    ActingOperator(operator): ActingOperator,
    Json(new): Json<NewRetention>,
) -> JsonReply<()> {
    if new.seconds == Some(0) {
        return Err(
            Cause::Invalid.because("a period of 0 would delete each result before anybody could fetch it")
        );
    }
    let NewRetention { seconds, delete_older } = new;
    operator.order(&shared, Action::SetRetention { seconds, delete_older }).await?;
    Ok(Json(()))
}
