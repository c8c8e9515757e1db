//! Starting a notary. There is no orderly way to stop one, as none is needed: dropping it is like a crash.

use std::{
    fs::{self, File},
    path::Path,
    sync::Arc,
};

use anyhow::{Context, bail};
use assay_api::server::Server;
use assay_kernel::Catalog;
use assay_net::{Asker, Endpoint, KNOCK};
use assay_runner::{Role, Runner, Setup};
use assay_store::Store;
use tokio::task::JoinSet;

use crate::{
    Config, http,
    links::{self, Links},
    notary::Notary,
};

pub struct Node {
    runner: Runner,
    services: JoinSet<()>,
    _dir_lock: File,
}

impl Node {
    /// Returns once it answers clients and workers. It waits for no coordinator, and for no other notary.
    pub async fn start(config: Config, catalog: Arc<dyn Catalog>) -> anyhow::Result<Self> {
        config.check()?;
        let unusable = || format!("cannot use {} as the data directory", config.dir.display());
        let _dir_lock = lock(&config.dir).with_context(unusable)?;
        let roster = &config.roster;
        let net = assay_net::Config { relay: roster.relay.clone(), ..assay_net::Config::at(config.bind) };
        let endpoint = Endpoint::bind(&net, &config.key).await?;
        let links = Arc::new(Links::new(&endpoint, &config.key, roster));
        let store = Arc::new(open_store(&config, links.clone()).await?);
        let mut services = JoinSet::new();
        services.spawn(links::serve(&endpoint, roster, store.clone()));
        let buckets = open_imports(&config).await?;
        let server = Server::bind(config.http, config.tls.as_ref()).await?;
        let answering = store.clone();
        let server =
            server.share_port(KNOCK, move |socket| links.clone().answer_tunnel(socket, answering.clone()));

        let asker =
            Asker::new(endpoint.clone(), roster.coordinators.iter().map(|member| member.peer.clone()));
        let notary = Arc::new(Notary::new(&config, store, asker, catalog.clone()));
        let role = Role::Notary { roster: roster.clone(), office: notary.clone() };
        let mut setup = Setup::new(config.key.clone(), endpoint.clone(), config.dir.clone(), catalog, role);
        setup.limits.cores = config.cores();
        (setup.up, setup.down) = (notary.metrics.to_workers.clone(), notary.metrics.from_workers.clone());
        let runner = Runner::start(setup).await.with_context(unusable)?;

        services.spawn(server.serve(http::router(notary.clone(), roster.grid_key, buckets)));
        services.spawn(async move {
            tokio::join!(notary.store.maintain(&*notary), notary.caches.keep_sweeping());
        });
        tracing::info!(id = %config.key.id(), bind = %config.bind, http = %config.http, "the notary is up");
        Ok(Self { runner, services, _dir_lock })
    }

    /// Returns only if the notary cannot go on.
    pub async fn run(mut self) -> anyhow::Result<()> {
        tokio::select! {
            refusal = self.runner.stopped() => bail!("the coordinators refuse this notary: {refusal}"),
            ended = self.services.join_next() => bail!("a part of the notary stopped: {ended:?}"),
        }
    }
}

fn lock(dir: &Path) -> anyhow::Result<File> {
    fs::create_dir_all(dir)?;
    let file = File::create(dir.join("lock"))?;
    file.try_lock().context("another notary is running in it")?;
    Ok(file)
}

async fn open_store(config: &Config, links: Arc<Links>) -> anyhow::Result<Store> {
    if let Some(bucket) = &config.store {
        return Ok(Store::in_bucket(bucket, config.key.id()).await?);
    }
    let notaries: Vec<_> = config.roster.notaries.iter().map(|member| member.peer.id).collect();
    let dir = config.dir.join("store");
    Store::on_disks(&dir, config.key.id(), &notaries, links)
        .with_context(|| format!("cannot keep the store in {}", dir.display()))
}

async fn open_imports(config: &Config) -> anyhow::Result<http::Buckets> {
    let mut buckets = http::Buckets::new();
    for bucket in &config.imports {
        buckets.insert(bucket.name.clone(), bucket.connect().await?);
    }
    Ok(buckets)
}
