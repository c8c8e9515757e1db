//! A coordinator: the I/O around the ledger and the scheduler, which make all the decisions.
//!
//! ```text
//! runners ── gateway ──┐                  ┌── replica ── ledger
//! runners ── gateway ──┼── link ── leader ┤                │
//! runners ── gateway ──┘                  └── scheduler    ├── http ── clients
//!                                                          └── ask ─── notaries, workers
//! ```
//!
//! Every coordinator runs a gateway, which holds runners' sessions, and answers queries from clients and notaries. The
//! one that Raft has elected also runs the leader's loop. No job data passes through any of them. Raft and the links
//! have a port of their own, which a flood of workers cannot reach (`ports`).

#![warn(missing_docs)]

mod ask;
mod backup;
mod barred;
pub mod cli;
mod config;
mod folder_format;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod gateway;
mod heartbeat;
mod http;
mod incarnation;
mod input_questions;
mod leader;
mod link;
mod metrics;
mod newest_roster;
mod notary_alerts;
mod params;
mod ports;
mod public_cache;
mod room;
mod rotation;
mod shared;
#[cfg(test)]
mod tests;
mod threads;
#[cfg(feature = "lab")]
mod weakening;
mod website;

use std::{sync::Arc, time::Duration};

use anyhow::{anyhow, bail, ensure};
use assay_https::{StreamListener, only_for};
use assay_program::Catalog;
use assay_protocol::Build;
use assay_raft::Replica;
pub use assay_raft::{MEMBER_IDS_MAX, lock, mark_copy, recovery::LogPosition};
use axum::Router;
use tokio::{sync::watch, task::JoinSet};

#[cfg(feature = "lab")]
pub use crate::weakening::{Assurance, BadAssurance, Weakening};
pub use crate::{
    backup::{
        SavedLedger, accept_blank, accept_restored, check_ledger_copy, ledger_for_backup, was_restored_from,
    },
    barred::{BARRED_FILES, keep_barred},
    config::{Config, WebsiteConfig},
    rotation::root_token_hash,
};
use crate::{
    gateway::Gateway,
    link::LeaderInbox,
    ports::{PortThreads, Ports, Routers},
    public_cache::PublicCache,
    shared::Shared,
};

/// Prepares this coordinator's folder for a brand-new grid. Done once on each, and never again.
pub fn format(config: &Config) -> anyhow::Result<()> {
    config.check()?;
    ensure!(
        config.member_ids.is_empty(),
        "this grid is not new: it has gained or lost hosts. Start this one with an empty folder, and it catches up"
    );
    folder_format::check(config)?;
    Ok(assay_raft::format(&config.dir, config.roster.coordinators.len())?)
}

/// A running coordinator. Dropping it is like a crash.
pub struct Coordinator {
    shared: Arc<Shared>,
    parts: JoinSet<()>,
    _threads: PortThreads,
}

impl Coordinator {
    /// Returns once it listens. It serves nobody until it has caught up with the others.
    pub async fn start(config: Config, catalog: Arc<dyn Catalog>) -> anyhow::Result<Self> {
        config.check()?;
        folder_format::check_others_can_follow(&config).await?;
        let stamped = folder_format::check(&config)?;
        backup::check_is_no_backup(&config.dir)?;
        assay_raft::set_aside_if_unreadable(&config.dir, config.raft_members().collect(), &config.key)
            .await?;
        let ports = Ports::bind(&config).await?;
        let members = config.raft_members().collect();
        let (replica, raft_routes) = Replica::start(
            assay_raft::Config { dir: config.dir.clone(), revision: config.roster.changes.revision, members },
            &config.key,
        )
        .await?;
        let barred = barred::Barred::open(&config.dir, replica.incarnation().clone())?;
        let (view, metrics) = (watch::Sender::default(), Default::default());
        let build = Build::current(catalog.programs());
        let shared = Arc::new(Shared {
            newest_roster: newest_roster::NewestRoster::new(config.roster.clone()),
            is_root_token_replaced: Default::default(),
            barred,
            config,
            catalog,
            build,
            replica,
            view,
            notary_core_rate: Default::default(),
            metrics,
            notary_alerts: Default::default(),
            timelines: Default::default(),
            input_questions: Default::default(),
        });

        let (mut parts, inbox) = (JoinSet::new(), LeaderInbox::default());
        let gateway = Gateway::new(shared.clone());
        let (links, link_route) = StreamListener::new(link::LINKS_MAX);
        let (session_routes, sessions) = gateway.clone().listen();
        let roster = shared.config.roster.clone();
        let link_routes = Router::new().route(link::PATH, link_route).merge(rotation::routes(shared.clone()));
        let link_routes = link_routes.merge(barred::peers::routes(shared.clone()));
        let link_routes = only_for(move |key| roster.is_coordinator(key), link_routes);
        let public = PublicCache::default();
        let routers = Routers {
            coordinators: raft_routes.merge(link_routes),
            runners: session_routes.merge(ask::routes(shared.clone(), public.clone())),
            clients: http::router(shared.clone(), gateway.clone(), public),
            sheds_newcomer: Arc::new({
                let gateway = gateway.clone();
                move || gateway.sheds_newcomer()
            }),
        };
        let threads = ports.serve(&shared, routers, &mut parts)?;
        parts.spawn_on(sessions, threads.runners());
        parts.spawn(folder_format::follow_ledger(shared.clone(), stamped));
        parts.spawn(folder_format::once_migrated(shared.clone(), backup::take_part(shared.clone())));
        parts.spawn(folder_format::once_migrated(shared.clone(), barred::keep_current(shared.clone())));
        parts.spawn(log_health(shared.clone()));
        parts.spawn(http::record_timelines(shared.clone()));
        parts.spawn(folder_format::once_migrated(shared.clone(), rotation::record(shared.clone())));
        parts.spawn(folder_format::once_migrated(
            shared.clone(),
            leader::run(shared.clone(), links, inbox.clone()),
        ));
        parts.spawn(gateway.follow(inbox));
        Ok(Self { shared, parts, _threads: threads })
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
        self.shared.replica.shutdown().await;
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
