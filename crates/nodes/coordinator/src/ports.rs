//! A coordinator's TCP ports, and the threads that serve each.
//!
//! | Port | For | Threads |
//! |---|---|---|
//! | `raft_peers` | Raft and the gateways' links. Only coordinators' keys open anything. | the main ones |
//! | `bind` | Runners' sessions and questions | their own |
//! | `http` | The clients' API | four of their own |
//! | the website's two | The public page | one of their own |
//!
//! Thousands of workers that reconnect at once can send more than a coordinator can read. If Raft shared their port and
//! their queue of tasks, its heartbeats would wait among their handshakes. With no leader no worker is admitted, so all
//! would go on dialling, and the grid would never recover. With a port and threads of their own, they delay only each
//! other, and the clients or browsers of an operator who has chosen to put those on the same port.

use std::{net::SocketAddr, sync::Arc};

use assay_https::{NodeRoutes, Server, Tls};
use axum::Router;
use tokio::{
    runtime::{Builder, Handle},
    task::JoinSet,
};

use crate::{Config, shared::Shared, threads::DedicatedRuntime, website};

/// The ports, bound but not yet served.
pub(crate) struct Ports {
    raft: Server,
    runners: Server,
    /// `None` if it is the runners' port.
    api: Option<(Server, DedicatedRuntime)>,
    website: Option<WebsitePorts>,
    runner_threads: DedicatedRuntime,
}

struct WebsitePorts {
    /// `None` if it is the runners' port.
    secure: Option<Server>,
    plain: Server,
    threads: DedicatedRuntime,
}

/// What each kind of caller may ask for.
pub(crate) struct Routers {
    pub coordinators: Router,
    pub runners: Router,
    pub clients: Router,
    /// Whether a worker that can wait is put off before its handshake.
    pub sheds_newcomer: Arc<dyn Fn() -> bool + Send + Sync>,
}

/// The threads that serve the ports. Dropping them closes every connection of a runner, a client or a browser.
pub(crate) struct PortThreads {
    runners: DedicatedRuntime,
    _api: Option<DedicatedRuntime>,
    _website: Option<DedicatedRuntime>,
}

impl Ports {
    pub async fn bind(config: &Config) -> anyhow::Result<Self> {
        let runner_threads = DedicatedRuntime::start(Builder::new_multi_thread().thread_name("runners"))?;
        let is_for_runners = |port| port == config.bind.port();
        let (api, tls) = match is_for_runners(config.http.port()) {
            true => (None, config.tls.clone()),
            false => {
                let threads = DedicatedRuntime::start(
                    Builder::new_multi_thread().worker_threads(4).thread_name("clients"),
                )?;
                (Some((bind_on(&threads, config.http, config.tls.clone()).await?, threads)), None)
            }
        };
        let mut website = None;
        if let Some(settings) = &config.website {
            let threads = DedicatedRuntime::start(
                Builder::new_multi_thread().worker_threads(1).thread_name("website"),
            )?;
            let bind = |port| bind_on(&threads, SocketAddr::new(config.http.ip(), port), None);
            let secure = if is_for_runners(settings.https_port()) {
                None
            } else {
                Some(bind(settings.https_port()).await?)
            };
            website = Some(WebsitePorts { secure, plain: bind(settings.http_port()).await?, threads });
        }
        let runners = bind_on(&runner_threads, config.bind, tls).await?;
        Ok(Self {
            raft: Server::bind(config.raft_bind(), None).await?,
            runners,
            api,
            website,
            runner_threads,
        })
    }

    /// Serves every port, in tasks that join `parts`.
    pub fn serve(
        self,
        shared: &Arc<Shared>,
        routers: Routers,
        parts: &mut JoinSet<()>,
    ) -> anyhow::Result<PortThreads> {
        let Self { raft, mut runners, api, website, runner_threads } = self;
        let Routers { coordinators, runners: for_runners, clients, sheds_newcomer } = routers;
        let (mut website_threads, mut on_runners_port) = (None, clients.clone());
        if let Some(WebsitePorts { secure, plain, threads }) = website {
            let (certificate, public) =
                (website::certificate(shared), website::secure_router(shared, clients.clone()));
            match secure {
                Some(secure) => {
                    _ = parts.spawn_on(secure.with_certificates(certificate)?.serve(public), threads.handle())
                }
                None => (runners, on_runners_port) = (runners.with_certificates(certificate)?, public),
            }
            parts.spawn_on(plain.serve(website::plain_router(shared)), threads.handle());
            website_threads = Some(threads);
        }
        let for_nodes = |router| {
            let roster = shared.config.roster.clone();
            let is_trusted = Arc::new(move |key| roster.is_coordinator(key) || roster.is_notary(key));
            NodeRoutes { is_trusted, ..NodeRoutes::new(shared.config.key.clone(), router) }
        };
        parts.spawn(raft.with_nodes(for_nodes(coordinators)).serve(Router::new()));
        // With no certificate, the runners' port would offer the API in plain HTTP.
        let beside_runners =
            if runners.has_certificate() || api.is_none() { on_runners_port } else { Router::new() };
        parts.spawn_on(
            runners.with_nodes(for_nodes(for_runners)).shedding_when(sheds_newcomer).serve(beside_runners),
            runner_threads.handle(),
        );
        let api_threads = api.map(|(api, threads)| {
            parts.spawn_on(api.serve(clients), threads.handle());
            threads
        });
        Ok(PortThreads { runners: runner_threads, _api: api_threads, _website: website_threads })
    }
}

impl PortThreads {
    pub fn runners(&self) -> &Handle {
        self.runners.handle()
    }
}

/// A socket is served by the runtime that bound it.
async fn bind_on(
    threads: &DedicatedRuntime,
    address: SocketAddr,
    tls: Option<Tls>,
) -> anyhow::Result<Server> {
    Ok(threads.handle().spawn(async move { Server::bind(address, tls.as_ref()).await }).await??)
}
