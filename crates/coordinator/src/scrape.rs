//! `/metrics`, in Prometheus's text format. It needs no token, so it holds counts and no names.

use std::sync::Arc;

use axum::{Router, extract::State, http::header::CONTENT_TYPE, response::IntoResponse, routing::get};
use prometheus_client::{encoding::text::encode, metrics::gauge::ConstGauge, registry::Registry};

use crate::shared::Shared;

const FORMAT: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub(crate) fn router(shared: Arc<Shared>) -> Router {
    // Weighing the ledger walks all of it, so scrapes take turns.
    Router::new().route("/metrics", get(scrape)).with_state((shared, Arc::default()))
}

async fn scrape(
    State((shared, turn)): State<(Arc<Shared>, Arc<tokio::sync::Mutex<()>>)>,
) -> impl IntoResponse {
    let turn = turn.lock_owned().await;
    let text = tokio::task::spawn_blocking(move || (render(&shared), turn).0).await;
    ([(CONTENT_TYPE, FORMAT)], text.unwrap_or_default())
}

fn render(shared: &Shared) -> String {
    let mut registry = Registry::with_prefix("assay");
    shared.metrics.register(&mut registry);
    for (name, help, value) in node_figures(shared).into_iter().chain(ledger_figures(shared)) {
        registry.register(name, help, ConstGauge::new(value));
    }
    let mut text = String::new();
    encode(&mut text, &registry).expect("writing to a string cannot fail");
    text
}

type Figure = (&'static str, &'static str, u64);

fn node_figures(shared: &Shared) -> [Figure; 7] {
    let (view, leader) = (shared.view(), *shared.replica.leader().borrow());
    let leads = leader.is_some_and(|leader| leader.seat == shared.config.seat());
    [
        ("ready", "Whether this coordinator has caught up", shared.replica.health().is_ready().into()),
        ("leader", "Whether this coordinator leads", leads.into()),
        ("term", "The leader's term, or 0 if there is none", leader.map_or(0, |leader| leader.term)),
        ("workers", "Workers online in the whole grid", view.fleet.workers),
        ("cores", "Their cores", view.fleet.cores),
        ("notaries", "Notaries online", view.fleet.notaries),
        ("attempts", "Attempts under way", view.running.values().sum()),
    ]
}

fn ledger_figures(shared: &Shared) -> [Figure; 5] {
    let ledger = shared.replica.peek(Clone::clone);
    let progress = || ledger.running_jobs().map(|job| job.progress);
    let bytes = postcard::experimental::serialized_size(&ledger).unwrap_or(0);
    [
        ("ledger_bytes", "The size of a snapshot of the ledger", bytes as u64),
        ("jobs_running", "Jobs that have not ended", progress().count() as u64),
        ("tasks", "Their tasks", progress().map(|job| job.tasks).sum()),
        ("tasks_committed", "Those that have had a commitment", progress().map(|job| job.committed).sum()),
        ("convictions", "Convictions ever made", ledger.convictions().len() as u64),
    ]
}
