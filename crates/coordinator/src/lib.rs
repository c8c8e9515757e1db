//! A coordinator: the I/O around the ledger and the scheduler, which make all the decisions.
//!
//! ```text
//! runners ── gateway ──┐                  ┌── replica ── ledger
//! runners ── gateway ──┼── link ── leader ┤                │
//! runners ── gateway ──┘                  └── scheduler    ├── http ── clients
//!                                                          └── ask ─── notaries, the relay
//! ```
//!
//! Every coordinator runs a gateway and answers questions. The one that Raft has elected also runs the leader's
//! loop. No job data passes through any of them.

mod ask;
mod beat;
pub mod cli;
mod config;
mod gateway;
mod http;
mod leader;
mod link;
mod metrics;
mod pulse;
mod scrape;
mod shared;
#[cfg(test)]
mod tests;
#[cfg(feature = "lab")]
mod weakening;

use std::{sync::Arc, time::Duration};

use anyhow::{anyhow, bail};
use assay_api::server::Server;
use assay_kernel::Catalog;
use assay_net::Endpoint;
use assay_replica::Replica;
use tokio::{sync::watch, task::JoinSet};

pub use crate::config::Config;
#[cfg(feature = "lab")]
pub use crate::weakening::{Assurance, BadAssurance, Weakening};
use crate::{leader::Lobby, shared::Shared};

/// Prepares this coordinator's folder for a brand-new grid. Done once on each, and never again.
pub fn format(config: &Config) -> anyhow::Result<()> {
    config.check()?;
    Ok(assay_replica::format(&config.dir, config.roster.coordinators.len())?)
}

/// A running coordinator. Dropping it is like a crash.
pub struct Coordinator {
    shared: Arc<Shared>,
    endpoint: Endpoint,
    parts: JoinSet<()>,
}

impl Coordinator {
    /// Returns once it listens. It serves nobody until it has caught up with the others.
    pub async fn start(config: Config, catalog: Arc<dyn Catalog>) -> anyhow::Result<Self> {
        config.check()?;
        let server = Server::bind(config.http, config.tls.as_ref()).await?;
        // Through the relay, a coordinator can be reached even from a network that blocks UDP.
        let net =
            assay_net::Config { relay: config.roster.relay.clone(), ..assay_net::Config::at(config.bind) };
        let endpoint = Endpoint::bind(&net, &config.key).await?;
        let members = config.roster.coordinators.iter().map(|member| member.peer.clone()).collect();
        let replica =
            Replica::start(assay_replica::Config { dir: config.dir.clone(), members }, &endpoint).await?;
        let (view, metrics, pulse) = (watch::Sender::default(), Default::default(), Default::default());
        let shared = Arc::new(Shared { config, catalog, replica, view, metrics, pulse });

        let (mut parts, lobby) = (JoinSet::new(), Lobby::default());
        parts.spawn(keep_time(shared.clone()));
        parts.spawn(log_health(shared.clone()));
        parts.spawn(leader::run(shared.clone(), endpoint.clone(), lobby.clone()));
        parts.spawn(gateway::run(shared.clone(), endpoint.clone(), lobby));
        parts.spawn(ask::serve(shared.clone(), endpoint.clone()));
        parts.spawn(server.serve(http::router(shared.clone()).merge(scrape::router(shared.clone()))));
        Ok(Self { shared, endpoint, parts })
    }

    /// Returns only with the reason why this coordinator cannot go on. Half a coordinator is worse than none.
    pub async fn failed(&mut self) -> anyhow::Result<()> {
        tokio::select! {
            why = self.shared.replica.stopped() => bail!("the ledger has stopped: {why}"),
            part = self.parts.join_next() => Err(anyhow!("a part of the coordinator has stopped: {part:?}")),
        }
    }

    /// Tells runners to go elsewhere at once, and lets go of the folder and the ports.
    pub async fn shutdown(mut self) {
        self.parts.shutdown().await;
        tokio::join!(self.shared.replica.shutdown(), self.endpoint.close());
    }
}

async fn keep_time(shared: Arc<Shared>) {
    shared.pulse.run().await;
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
