//! What the dashboard draws. These shapes follow the page, and are no promise to other clients.

use std::{sync::Arc, time::Duration};

use assay_api::Cause;
use assay_dashboard::{JobView, Overview, Timelines};
use axum::{
    Extension, Json,
    extract::{Path, State},
};
use tokio::{sync::Mutex, task::spawn_blocking};

use super::{Api, JsonReply, auth::Reader, lookup::find};
use crate::shared::{Shared, unix_time};

/// A view of 400,000 tasks takes some 50 ms. However many people watch, they get one core between them.
static VIEWING: Mutex<()> = Mutex::const_new(());

/// Sum up the grid for the dashboard: the latest jobs and convictions, and the leading volunteers.
#[utoipa::path(get, path = "/v1/overview", tag = "dashboard", responses((status = OK, content_type = "application/json")))]
pub async fn overview(State(shared): Api, Reader(ledger): Reader) -> Json<Overview> {
    Json(Overview::of(&ledger, &shared.view().jobs))
}

/// Sum up a job for the dashboard: its stages, and what each conviction tainted.
#[utoipa::path(get, path = "/v1/jobs/{id}/view", tag = "dashboard", params(("id" = String, Path)),
    responses((status = OK, content_type = "application/json")))]
pub async fn view(
    State(shared): Api,
    Extension(history): Extension<History>,
    Reader(ledger): Reader,
    Path(id): Path<String>,
) -> JsonReply<JobView> {
    let turn = VIEWING.lock().await;
    let view = spawn_blocking(move || {
        let _turn = turn;
        let job = find(&ledger, &id)?;
        let timeline = history.0.lock().expect("its users do not panic").of(job.id);
        Ok(Json(JobView::of(&ledger, job, shared.view().jobs.get(&job.id), timeline)))
    });
    view.await.map_err(|stopped| Cause::Unavailable.because(stopped))?
}

/// Each job's throughput over time, for the charts. Clones share it.
#[derive(Clone, Default)]
pub(crate) struct History(Arc<std::sync::Mutex<Timelines>>);

impl History {
    /// Notes each running job's throughput once a second, for ever.
    pub async fn record(self, shared: Arc<Shared>) {
        loop {
            tokio::time::sleep(Duration::from_secs(1)).await;
            let (ledger, view) = (shared.replica.peek(Clone::clone), shared.view());
            self.0.lock().expect("its users do not panic").record(&ledger, &view.jobs, unix_time());
        }
    }
}
