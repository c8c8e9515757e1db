//! What the dashboard draws. These shapes follow the page, and are no promise to other clients.

use assay_api::Cause;
use assay_dashboard::{JobView, Overview};
use axum::{Json, extract::Path};
use tokio::{sync::Mutex, task::spawn_blocking};

use super::{Reply, auth::Reader, jobs::find};

/// A view of 400,000 tasks takes some 50 ms. However many people watch, they get one core between them.
static VIEWING: Mutex<()> = Mutex::const_new(());

/// Sum up the grid for the dashboard: the latest jobs and convictions, and the leading volunteers.
#[utoipa::path(get, path = "/v1/overview", tag = "dashboard", responses((status = OK, content_type = "application/json")))]
pub async fn overview(Reader(ledger): Reader) -> Json<Overview> {
    Json(Overview::of(&ledger))
}

/// Sum up a job for the dashboard: its stages, and what each conviction tainted.
#[utoipa::path(get, path = "/v1/jobs/{id}/view", tag = "dashboard", params(("id" = String, Path)),
    responses((status = OK, content_type = "application/json")))]
pub async fn view(Reader(ledger): Reader, Path(id): Path<String>) -> Reply<JobView> {
    let turn = VIEWING.lock().await;
    let view = spawn_blocking(move || {
        let _turn = turn;
        Ok(Json(JobView::of(&ledger, find(&ledger, &id)?)))
    });
    view.await.map_err(|stopped| Cause::Unavailable.because(stopped))?
}
