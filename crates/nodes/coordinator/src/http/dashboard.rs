//! What the dashboard draws. But for a job's profile, these shapes follow the page, and are no promise to other clients.

use std::sync::Arc;

use assay_api::{Cause, JobProfile, ProfileQuery};
use assay_dashboard::{JobView, ListQuery, Overview, StudyView};
use axum::{
    Json,
    extract::{Path, Query, State},
};
use tokio::{sync::Mutex, task::spawn_blocking};

use super::{
    Api, JsonReply,
    auth::{NamedReader, Reader},
    datasets,
    lookup::find,
    studies,
};
use crate::shared::{Shared, unix_time};

/// A view of 400,000 tasks takes some 50 ms. However many people watch, they get one core between them.
static VIEWING: Mutex<()> = Mutex::const_new(());

/// Sum up the grid for the dashboard: the latest jobs and convictions, and the leading volunteers.
#[utoipa::path(get, path = "/v1/overview", tag = "dashboard", responses((status = OK, content_type = "application/json")))]
pub async fn overview(
    State(shared): Api,
    Reader(ledger): Reader,
    Query(query): Query<ListQuery>,
) -> JsonReply<Overview> {
    in_turn(move || {
        let datasets =
            ledger.kept_inputs().map(|kept| datasets::describe(&shared, &ledger, kept, None)).collect();
        let studies = ledger
            .studies()
            .map(|study| studies::lost::summary(&shared, &ledger, study, study.version))
            .collect();
        Ok(Json(Overview::of(&ledger, &shared.view().jobs, studies, datasets, &query)))
    })
    .await
}

/// Sum up a job for the dashboard: its stages, and what each conviction tainted.
#[utoipa::path(get, path = "/v1/jobs/{id}/view", tag = "dashboard", params(("id" = String, Path)),
    responses((status = OK, content_type = "application/json")))]
pub async fn view(State(shared): Api, Reader(ledger): Reader, Path(id): Path<String>) -> JsonReply<JobView> {
    in_turn(move || {
        let job = find(&ledger, &id)?;
        let timeline = shared.timelines().of(job.id);
        Ok(Json(JobView::of(&ledger, job, shared.view().jobs.get(&job.id), timeline)))
    })
    .await
}

/// Sum up a study for the dashboard, with one page of its samples.
#[utoipa::path(get, path = "/v1/studies/{id}/view", tag = "dashboard", params(("id" = String, Path)),
    responses((status = OK, content_type = "application/json")))]
pub async fn study_view(
    State(shared): Api,
    NamedReader(ledger, caller, _): NamedReader,
    Path(text): Path<String>,
    Query(query): Query<ListQuery>,
) -> JsonReply<StudyView> {
    in_turn(move || {
        let (study, version) = studies::find(&ledger, &caller, &text, false)?;
        Ok(Json(StudyView::of(
            studies::lost::marked(
                &shared,
                &ledger,
                studies::status(&ledger, (study, version), &caller, false),
            ),
            study.version,
            &query,
        )))
    })
    .await
}

/// Show where a job's time went: which resource was the limit when, and each task's queueing, fetching, computing and sealing.
#[utoipa::path(get, path = "/v1/jobs/{id}/profile", tag = "jobs", params(("id" = String, Path), ProfileQuery),
    responses((status = OK, body = JobProfile)))]
pub async fn profile(
    State(shared): Api,
    Reader(ledger): Reader,
    Path(id): Path<String>,
    Query(query): Query<ProfileQuery>,
) -> JsonReply<JobProfile> {
    in_turn(move || {
        let job = find(&ledger, &id)?;
        let timeline = shared.timelines().of(job.id);
        Ok(Json(timeline.profile(job, unix_time(), query)))
    })
    .await
}

async fn in_turn<T: Send + 'static>(work: impl FnOnce() -> JsonReply<T> + Send + 'static) -> JsonReply<T> {
    let turn = VIEWING.lock().await;
    let reply = spawn_blocking(move || {
        let _turn = turn;
        work()
    });
    reply.await.map_err(|stopped| Cause::Unavailable.because(stopped))?
}

/// Notes each running job's figures whenever the leader reports them, for ever.
pub(crate) async fn record_timelines(shared: Arc<Shared>) {
    let mut views = shared.view.subscribe();
    while views.changed().await.is_ok() {
        let (ledger, view) = (shared.replica.peek(Clone::clone), shared.view());
        shared.timelines().record(&ledger, &view.jobs, unix_time());
    }
}
