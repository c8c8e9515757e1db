//! `/metrics`, in Prometheus's text format. It holds counts and no names. Any token of the grid opens it, as do [`Scrapers`].

use std::{
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Instant,
};

use assay_api::{Problem, Scrapers, metrics_token};
use axum::{
    Router,
    extract::{ConnectInfo, State},
    http::{HeaderMap, header::CONTENT_TYPE},
    response::IntoResponse,
    routing::get,
};
use prometheus_client::{encoding::text::encode, metrics::gauge::ConstGauge, registry::Registry};
use tokio::{
    sync::Mutex,
    time::{sleep, timeout},
};

use super::auth::has_known_token;
use crate::{params::WEIGHING_TIMEOUT, shared::Shared};

const FORMAT: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// Weighing the ledger walks all of it. However often it is scraped, that takes a twentieth of one core at most.
const REST_PER_WEIGHING: u32 = 19;

#[derive(Default)]
struct Scales {
    in_use: Arc<Mutex<()>>,
    bytes: AtomicU64,
}

pub(crate) fn router(shared: Arc<Shared>) -> Router {
    Router::new().route("/metrics", get(scrape)).with_state((shared, Arc::default()))
}

async fn scrape(
    State((shared, scales)): State<(Arc<Shared>, Arc<Scales>)>,
    ConnectInfo(from): ConnectInfo<SocketAddr>,
    headers: HeaderMap,
) -> Result<impl IntoResponse, Problem> {
    if !has_known_token(&shared, &headers) {
        let (token, own) = (Some(metrics_token(&shared.config.root_token)), &shared.config.member().peer);
        let scrapers = Scrapers { token, own_addresses: own.addresses.clone() };
        scrapers.admit(from.ip(), |name| headers.get(name)?.to_str().ok())?;
    }
    if let Ok(turn) = scales.in_use.clone().try_lock_owned() {
        let (shared, scales, began) = (shared.clone(), scales.clone(), Instant::now());
        let weighing = tokio::task::spawn_blocking(move || {
            let bytes = shared.replica.peek(postcard::experimental::serialized_size).unwrap_or(0);
            scales.bytes.store(bytes as u64, Relaxed);
            let rest = sleep(began.elapsed() * REST_PER_WEIGHING);
            tokio::spawn(async move {
                rest.await;
                drop(turn);
            });
        });
        let _or_not = timeout(WEIGHING_TIMEOUT, weighing).await;
    }
    Ok(([(CONTENT_TYPE, FORMAT)], render(&shared, scales.bytes.load(Relaxed))))
}

fn render(shared: &Shared, ledger_bytes: u64) -> String {
    let mut registry = Registry::with_prefix("assay");
    shared.metrics.register(&mut registry);
    let figures = node_figures(shared).into_iter().chain(ledger_figures(shared, ledger_bytes));
    for (name, help, value) in figures.chain(assay_api::disk::gauges([&*shared.config.dir])) {
        registry.register(name, help, ConstGauge::new(value));
    }
    let mut text = String::new();
    encode(&mut text, &registry).expect("writing to a string cannot fail");
    text
}

type Figure = (&'static str, &'static str, u64);

fn node_figures(shared: &Shared) -> [Figure; 12] {
    let (view, leader) = (shared.view(), *shared.replica.leader().borrow());
    let leads = leader.is_some_and(|leader| leader.member_id == shared.config.member_id());
    let is_ready = shared.replica.health().is_ready()
        && shared.replica.peek(|ledger| crate::rotation::check_root_token(shared, ledger)).is_ok();
    [
        ("ready", "Whether this coordinator has caught up, and serves clients", is_ready.into()),
        ("leader", "Whether this coordinator leads", leads.into()),
        ("term", "The leader's term, or 0 if there is none", leader.map_or(0, |leader| leader.term)),
        ("workers", "Workers online in the whole grid", view.fleet.workers),
        ("cores", "Their cores", view.fleet.cores),
        ("workers_open", "Workers that anybody can connect to", view.fleet.reach.open),
        ("workers_punchable", "Workers behind a NAT that can be punched", view.fleet.reach.punchable),
        ("workers_symmetric", "Workers behind a symmetric NAT", view.fleet.reach.symmetric),
        ("workers_no_udp", "Workers that cannot use UDP", view.fleet.reach.no_udp),
        (
            "forwarded_bytes",
            "Pieces that notaries have passed between workers under this leader",
            view.fleet.forwarded_bytes,
        ),
        ("notaries", "Notaries online", view.fleet.notaries),
        ("attempts", "Attempts under way", view.running.values().sum()),
    ]
}

fn ledger_figures(shared: &Shared, bytes: u64) -> [Figure; 11] {
    let ledger = shared.replica.peek(Clone::clone);
    let expiry = ledger.acme().certificate.as_ref().map_or(0, |certificate| certificate.not_after);
    let waiting = ledger.running_jobs().filter(|job| job.waits_for_room()).count();
    let progress = || ledger.running_jobs().filter(|job| !job.is_open()).map(|job| job.progress);
    [
        ("ledger_bytes", "The size of a snapshot of the ledger, when last weighed", bytes),
        ("jobs_running", "Jobs that have not ended", progress().count() as u64),
        ("jobs_waiting_for_room", "Those that have outgrown their claims, and wait", waiting as u64),
        ("store_kept_bytes", "One copy of the results and datasets", ledger.room().kept_bytes),
        ("store_granted_bytes", "The room that running jobs and uploads have", ledger.room().granted_bytes),
        ("tasks", "The tasks of the jobs that have not ended", progress().map(|job| job.tasks).sum()),
        ("tasks_committed", "Those that have had a commitment", progress().map(|job| job.committed).sum()),
        (
            "account_requests",
            "Requests for accounts that wait for the operator",
            ledger.account_requests().pending().len() as u64,
        ),
        (
            "website_certificate_expiry_timestamp_seconds",
            "When the public page's certificate expires, or 0 if it has none",
            expiry,
        ),
        (
            "awaits_confirmation",
            "Whether nothing expires, since the grid has started cold",
            ledger.awaits_confirmation().into(),
        ),
        ("convictions", "Convictions ever made", ledger.convictions().len() as u64),
    ]
}
