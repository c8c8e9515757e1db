//! The requests that the page makes. A refusal's body is a sentence to show to the owner.

use std::{fmt::Display, sync::Arc, thread::available_parallelism};

use assay_protocol::Invitation;
use axum::{
    Json, Router,
    extract::State,
    http::StatusCode,
    routing::{get, post},
};
use serde::{Deserialize, Serialize};
use tokio::{sync::watch, task::spawn_blocking};

use crate::{
    autostart,
    grid_info::GridInfo,
    home::{Home, Note},
    report::Report,
    settings::Settings,
};

#[derive(Clone)]
struct Api {
    home: Home,
    reports: watch::Receiver<Report>,
    info: Arc<GridInfo>,
}

type Refusal = (StatusCode, String);

#[derive(Serialize)]
struct Status {
    #[serde(flatten)]
    report: Report,
    starts_at_login: bool,
    pc_cores: usize,
}

#[derive(Deserialize)]
struct Pause {
    now: bool,
}

#[derive(Deserialize)]
struct Join {
    code: String,
}

#[derive(Deserialize)]
struct Autostart {
    enabled: bool,
}

pub fn router(home: Home, reports: watch::Receiver<Report>, info: Arc<GridInfo>) -> Router {
    Router::new()
        .route("/status", get(status))
        .route("/settings", post(change_settings))
        .route("/invitation", post(join))
        .route("/autostart", post(set_autostart))
        .route(
            "/pause",
            post(async |State(api): State<Api>, Json(Pause { now })| api.home.pause(now).map_err(refuse)),
        )
        .route("/resume", post(async |State(api): State<Api>| api.home.resume().map_err(refuse)))
        .route("/stop", post(async |State(api): State<Api>| api.home.post(Note::Stop).map_err(refuse)))
        .route("/uninstall", post(uninstall))
        .with_state(Api { home, reports, info })
}

async fn status(State(api): State<Api>) -> Json<Status> {
    let mut report = api.reports.borrow().clone();
    // The daemon's copy lags by a tick, and the form would flick back to it after a save.
    report.settings = api.home.saved_settings().ok().flatten().unwrap_or(report.settings);
    api.info.refresh_in_background(&report);
    Json(Status {
        report: api.info.complete(report),
        starts_at_login: autostart::is_enabled(&api.home),
        pc_cores: available_parallelism().map_or(1, usize::from),
    })
}

async fn change_settings(
    State(api): State<Api>,
    Json(changes): Json<serde_json::Value>,
) -> Result<Json<Settings>, Refusal> {
    let changes = serde_json::from_value(changes).map_err(refuse)?;
    blocking(move || api.home.change_settings(changes)).await.map(Json)
}

async fn join(State(api): State<Api>, Json(Join { code }): Json<Join>) -> Result<(), Refusal> {
    // Mail programs break a long code into lines.
    let invitation: Invitation = code.replace(char::is_whitespace, "").parse().map_err(refuse)?;
    blocking(move || api.home.save_invitation(&invitation)).await
}

async fn set_autostart(
    State(api): State<Api>,
    Json(Autostart { enabled }): Json<Autostart>,
) -> Result<(), Refusal> {
    blocking(move || if enabled { autostart::enable(&api.home) } else { autostart::disable(&api.home) }).await
}

async fn uninstall(State(Api { home, .. }): State<Api>) -> Result<(), Refusal> {
    blocking(move || {
        autostart::disable(&home)?;
        // On Windows the copy is running, and stays. Nothing will start it again.
        let _ = autostart::remove_program(&home);
        home.post(Note::Leave)
    })
    .await
}

/// The page shares its threads with the worker's transfers, which must not wait for the disk.
async fn blocking<T: Send + 'static, E: Display + Send + 'static>(
    work: impl FnOnce() -> Result<T, E> + Send + 'static,
) -> Result<T, Refusal> {
    spawn_blocking(work).await.map_err(refuse)?.map_err(refuse)
}

fn refuse(why: impl Display) -> Refusal {
    (StatusCode::UNPROCESSABLE_ENTITY, why.to_string())
}
