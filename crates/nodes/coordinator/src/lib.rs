//! A coordinator: the I/O around the ledger and the scheduler, which make all the decisions.
//!
//! ```text
//! runners ── gateway ──┐                  ┌── replica ── ledger
//! runners ── gateway ──┼── link ── leader ┤                │
//! runners ── gateway ──┘                  └── scheduler    ├── http ── clients
//!                                                          └── ask ─── notaries, the relay
//! ```
//!
//! Every coordinator runs a gateway, which holds runners' sessions, and answers queries from clients and notaries. The
//! one that Raft has elected also runs the leader's loop. No job data passes through any of them. Raft and the links
//! have a socket of their own, and everybody else comes to the `public_endpoint`.

#![warn(missing_docs)]

mod ask;
pub mod cli;
mod clock;
mod config;
mod folder_format;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod gateway;
mod heartbeat;
mod http;
mod leader;
mod link;
mod metrics;
mod notary_alerts;
mod public_cache;
mod public_endpoint;
mod scrape;
mod shared;
#[cfg(test)]
mod tests;
mod threads;
#[cfg(feature = "lab")]
mod weakening;
mod website;

use std::{sync::Arc, time::Duration};

use anyhow::{anyhow, bail, ensure};
use assay_https::Server;
use assay_net::Endpoint;
use assay_program::Catalog;
use assay_protocol::Build;
pub use assay_raft::MEMBER_IDS_MAX;
use assay_raft::Replica;
use tokio::{sync::watch, task::JoinSet};

#[cfg(feature = "lab")]
pub use crate::weakening::{Assurance, BadAssurance, Weakening};
pub use crate::{config::Config, website::WebsiteConfig};
use crate::{
    gateway::Gateway, leader::LeaderInbox, public_endpoint::PublicEndpoint, shared::Shared,
    threads::DedicatedRuntime,
};

/// Prepares this coordinator's folder for a brand-new grid. Done once on each, and never again.
pub fn format(config: &Config) -> anyhow::Result<()> {
    config.check()?;
    ensure!(
        config.member_ids.is_empty(),
        "this grid is not new: it has gained or lost hosts. Start this one with an empty folder, and it catches up"
    );
    folder_format::check(&config.dir)?;
    Ok(assay_raft::format(&config.dir, config.roster.coordinators.len())?)
}

/// A running coordinator. Dropping it is like a crash.
pub struct Coordinator {
    shared: Arc<Shared>,
    raft_endpoint: Endpoint,
    parts: JoinSet<()>,
    public: PublicEndpoint,
    _website: Option<DedicatedRuntime>,
}

impl Coordinator {
    /// Returns once it listens. It serves nobody until it has caught up with the others.
    pub async fn start(config: Config, catalog: Arc<dyn Catalog>) -> anyhow::Result<Self> {
        config.check()?;
        let stamped = folder_format::check(&config.dir)?;
        let server = Server::bind(config.http, config.tls.as_ref()).await?;
        // Through the relay, a coordinator can be reached even from a network that blocks UDP.
        let net =
            assay_net::Config { relay: config.roster.relay.clone(), ..assay_net::Config::at(config.bind) };
        let public = PublicEndpoint::open(net, config.key.clone()).await?;
        let raft_endpoint = Endpoint::bind(&assay_net::Config::at(config.raft_bind()), &config.key).await?;
        let members = config.raft_members().collect();
        let replica = Replica::start(
            assay_raft::Config { dir: config.dir.clone(), revision: config.roster.changes.revision, members },
            &raft_endpoint,
        )
        .await?;
        let (view, metrics, clock) = (watch::Sender::default(), Default::default(), Default::default());
        let build = Build::current(catalog.programs());
        let shared = Arc::new(Shared {
            config,
            catalog,
            build,
            replica,
            view,
            metrics,
            clock,
            notary_alerts: Default::default(),
            public_cache: Default::default(),
            rate_limits: Default::default(),
            timelines: Default::default(),
        });

        let (mut parts, inbox) = (JoinSet::new(), LeaderInbox::default());
        let gateway = Gateway::new(shared.clone());
        parts.spawn_on(keep_time(shared.clone()), public.threads());
        parts.spawn_on(gateway.clone().serve(public.endpoint.clone()), public.threads());
        parts.spawn_on(ask::serve(shared.clone(), public.endpoint.clone()), public.threads());
        parts.spawn(folder_format::follow_ledger(shared.clone(), stamped));
        parts.spawn(log_health(shared.clone()));
        parts.spawn(record_timelines(shared.clone()));
        parts.spawn(leader::run(shared.clone(), raft_endpoint.clone(), inbox.clone()));
        let api = http::router(shared.clone(), gateway.clone());
        parts.spawn(gateway.follow(raft_endpoint.clone(), inbox));
        let _website = website::start(&shared, api.clone(), &mut parts).await?;
        parts.spawn(server.serve(api));
        Ok(Self { shared, raft_endpoint, parts, public, _website })
    }

    /// Returns only with the reason why this coordinator cannot go on. The caller should then exit, so that a node
    /// which only partly works is restarted.
    pub async fn failed(&mut self) -> anyhow::Result<()> {
        tokio::select! {
            why = self.shared.replica.stopped() => bail!("the ledger has stopped: {why}"),
            part = self.parts.join_next() => Err(anyhow!("a part of the coordinator has stopped: {part:?}")),
        }
    }

    /// Tells runners to reconnect elsewhere at once, and releases the folder and the ports.
    pub async fn shutdown(mut self) {
        self.parts.shutdown().await;
        tokio::join!(
            self.shared.replica.shutdown(),
            self.raft_endpoint.close(),
            self.public.endpoint.close()
        );
    }
}

async fn keep_time(shared: Arc<Shared>) {
    shared.clock.run().await;
}

/// Notes each running job's throughput once a second, for the dashboard's charts.
async fn record_timelines(shared: Arc<Shared>) {
    loop {
        tokio::time::sleep(Duration::from_secs(1)).await;
        let (ledger, view) =
            (shared.replica.peek(|ledger| assay_ledger::Ledger::clone(ledger)), shared.view());
        shared.timelines.lock().expect("its users do not panic").record(
            &ledger,
            &view.jobs,
            shared::unix_time(),
        );
    }
}

/// Says in the log, each time that it changes, whether this node is ready and if not why not.
async fn log_health(shared: Arc<Shared>) {
    let mut logged = None;
    loop {
        let health = shared.replica.health();
        if logged.as_ref() != Some(&health) {
            tracing::info!(node = shared.config.member().name, "{health}");
            logged = Some(health);
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}
