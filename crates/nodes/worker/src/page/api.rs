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
    folder::{FlagFile, WorkerFolder},
    grid_info::GridInfo,
    report::StatusReport,
    settings::Settings,
};

#[derive(Clone)]
struct PageApi {
    folder: WorkerFolder,
    reports: watch::Receiver<StatusReport>,
    info: Arc<GridInfo>,
}

type ErrorResponse = (StatusCode, String);

#[derive(Serialize)]
struct PageStatus {
    #[serde(flatten)]
    report: StatusReport,
    last_try: Option<String>,
    wants_invitation: bool,
    starts_at_login: bool,
    pc_cores: usize,
}

#[derive(Deserialize)]
struct PauseRequest {
    now: bool,
}

#[derive(Deserialize)]
struct JoinRequest {
    code: String,
}

#[derive(Deserialize)]
struct AutostartRequest {
    enabled: bool,
}

pub fn router(folder: WorkerFolder, reports: watch::Receiver<StatusReport>, info: Arc<GridInfo>) -> Router {
    Router::new()
        .route("/status", get(status))
        .route("/settings", post(change_settings))
        .route("/invitation", post(join))
        .route("/autostart", post(set_autostart))
        .route(
            "/pause",
            post(async |State(api): State<PageApi>, Json(PauseRequest { now })| {
                api.folder.pause(now).map_err(refuse)
            }),
        )
        .route("/resume", post(async |State(api): State<PageApi>| api.folder.resume().map_err(refuse)))
        .route(
            "/stop",
            post(async |State(api): State<PageApi>| api.folder.set_flag(FlagFile::Stop).map_err(refuse)),
        )
        .route("/uninstall", post(uninstall))
        .with_state(PageApi { folder, reports, info })
}

async fn status(State(api): State<PageApi>) -> Json<PageStatus> {
    let mut report = api.reports.borrow().clone();
    // The daemon's copy lags by a tick, and the form would flick back to it after a save.
    report.settings = api.folder.saved_settings().ok().flatten().unwrap_or(report.settings);
    api.info.refresh_in_background(&report);
    Json(PageStatus {
        last_try: report.last_try(),
        wants_invitation: report.wants_invitation(),
        report: api.info.complete(report),
        starts_at_login: autostart::is_enabled(&api.folder),
        pc_cores: available_parallelism().map_or(1, usize::from),
    })
}

async fn change_settings(
    State(api): State<PageApi>,
    Json(changes): Json<serde_json::Value>,
) -> Result<Json<Settings>, ErrorResponse> {
    let changes = serde_json::from_value(changes).map_err(refuse)?;
    blocking(move || api.folder.change_settings(changes)).await.map(Json)
}

async fn join(
    State(api): State<PageApi>,
    Json(JoinRequest { code }): Json<JoinRequest>,
) -> Result<(), ErrorResponse> {
    // Mail programs break a long code into lines.
    let invitation: Invitation = code.replace(char::is_whitespace, "").parse().map_err(refuse)?;
    blocking(move || api.folder.save_invitation(&invitation)).await
}

async fn set_autostart(
    State(api): State<PageApi>,
    Json(AutostartRequest { enabled }): Json<AutostartRequest>,
) -> Result<(), ErrorResponse> {
    blocking(move || if enabled { autostart::enable(&api.folder) } else { autostart::disable(&api.folder) })
        .await
}

async fn uninstall(State(PageApi { folder, .. }): State<PageApi>) -> Result<(), ErrorResponse> {
    blocking(move || {
        autostart::disable(&folder)?;
        // On Windows the copy is running, and stays. Nothing will start it again.
        let _ = (autostart::remove_program(&folder), crate::update::remove_all(folder.path()));
        folder.set_flag(FlagFile::Uninstalled)?;
        folder.set_flag(FlagFile::Leave)
    })
    .await
}

/// The page shares its threads with the worker's transfers, which must not wait for the disk.
async fn blocking<T: Send + 'static, E: Display + Send + 'static>(
    work: impl FnOnce() -> Result<T, E> + Send + 'static,
) -> Result<T, ErrorResponse> {
    spawn_blocking(work).await.map_err(refuse)?.map_err(refuse)
}

fn refuse(why: impl Display) -> ErrorResponse {
    (StatusCode::UNPROCESSABLE_ENTITY, why.to_string())
}
