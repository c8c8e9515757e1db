//! Starting a notary. There is no orderly way to stop one, as none is needed: dropping it is like a crash.

use std::{
    convert::Infallible,
    fs::{self, File},
    io,
    path::Path,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Instant,
};

use anyhow::{Context, bail};
use assay_commitment::SecretKey;
use assay_https::{Asker, Client, NodeRoutes, Postcard, Server};
use assay_p2p::Introducer;
use assay_program::Catalog;
use assay_protocol::{Peer, Report};
use assay_runner::{CLOCK_PATH, Limits, Membership, Runner, RunnerSetup};
use assay_store::Store;
use axum::{Router, routing::post};
use futures::future::OptionFuture;
use tokio::task::JoinSet;

use crate::{
    Config, NotaryRole, http, incoming, notary::Notary, owner, room::MEASURE_EVERY, site_link::SiteLink,
    store_lock::StoreLock,
};

/// The most connections of nodes other than notaries. Idle ones are closed before it is reached.
const NODE_CONNECTIONS_MAX: usize = 8192;
/// By itself, TLS would make a system call for every 16 KiB that it reads.
const READ_BUFFER_BYTES: usize = 64 << 10;

/// A running notary.
pub struct NotaryNode {
    notary: Arc<Notary>,
    config: Config,
    role: Arc<NotaryRole>,
    runner: Runner,
    services: JoinSet<()>,
    introducer: Introducer,
    dir_lock: File,
    store_lock: Option<StoreLock>,
}

impl NotaryNode {
    /// Returns once it answers clients and workers. It waits for no coordinator, and for no other notary.
    pub async fn start(config: Config, catalog: Arc<dyn Catalog>) -> anyhow::Result<Self> {
        config.check()?;
        let unusable = || format!("cannot use {} as the data directory", config.dir.display());
        let dir_lock = lock(&config.dir).with_context(unusable)?;
        let store_lock =
            config.store.is_none().then(|| StoreLock::new(config.dir.join("store"))).transpose()?;
        let roster = &config.roster;
        let incarnation = crate::incarnation::of_folder(&config.dir).with_context(unusable)?;
        owner::claim(&config.dir, roster.first_key(), config.first_format).with_context(unusable)?;
        let refilling = config.dir.join(Config::REFILLING);
        if config.store.is_none() && !config.dir.join("store").join(assay_protocol::stamp::FILE_NAME).exists()
        {
            File::create(&refilling).with_context(unusable)?;
        }
        let store = Arc::new(open_store(&config).await?);
        if refilling.try_exists().with_context(unusable)? {
            store.note_refilling();
        }
        store.check_format().await.context("cannot use the store")?;
        // A new store is stamped with an earlier format, in which it could not be backed up.
        if let Some(first) = config.first_format.filter(|&first| first > store.format())
            && let Err(error) = store.migrate(first).await
        {
            // A notary whose store is full must still start. It tries again once it runs.
            tracing::warn!(%error, "cannot stamp the new store yet");
        }
        let taken_in = incoming::take_in(&store, &config).await?;
        let mut services = JoinSet::new();
        services.spawn(store.clone().run_self_checks(&config.dir).with_context(unusable)?);
        let origins = http::ImportOrigins::open(&config)?;
        let server = Server::bind(config.http, config.tls.as_ref()).await?;
        let introducer = Introducer::start(config.bind, &config.key)?;

        let asker = Asker::new(
            Client::new(&config.key, Default::default()).in_incarnation(incarnation.clone()),
            roster.coordinators.iter().map(|member| member.peer.clone()),
        );
        let notary = Arc::new(Notary::new(&config, store, asker, catalog));
        notary.is_finishing_take_in.store(taken_in.is_some(), Relaxed);
        fs::remove_dir_all(&notary.scratch).ok();
        fs::create_dir_all(&notary.scratch).with_context(unusable)?;
        let own = roster.notaries.iter().find(|member| member.peer.id == config.key.id());
        let own = own.expect("a checked configuration lists its own node").peer.clone();
        let scrapers =
            assay_api::Scrapers { token: config.metrics_token, own_addresses: own.addresses.clone() };
        let (role, runner_routes) = NotaryRole::new(own, notary.clone(), config.cores());
        let runner = start_runner(&notary, &role, &config).await.with_context(unusable)?;

        let for_clients = http::router(notary.clone(), scrapers, origins);
        let mut runner_routes = runner_routes.merge(for_coordinators(for_clients.clone(), &config));
        if let Some(site_link) = SiteLink::new(&config, notary.store.clone()) {
            runner_routes = runner_routes.merge(site_link.clone().routes());
            services.spawn(site_link.keep_borrowing());
        }
        let server = server.with_nodes(node_routes(notary.store.routes().merge(runner_routes), &config));
        services.spawn(server.serve(for_clients));
        let client = Client::new(&config.key, Default::default());
        for coordinator in &roster.coordinators {
            services.spawn(notary.clone().keep_confirming_inputs(client.clone(), coordinator.peer.clone()));
        }
        let (kept, own_roster) = (notary.clone(), roster.clone());
        let (dir, barred) = (config.dir.clone(), role.barred.clone());
        let own_moves = config.store_moves.unwrap_or(0);
        services.spawn(async move {
            let note_moves = |moves| {
                if moves > own_moves {
                    kept.store.note_left();
                }
            };
            tokio::join!(
                kept.store.maintain(&*kept),
                kept.finish_take_in(taken_in),
                kept.caches.keep_sweeping(),
                kept.keep_giving_way(),
                kept.signing_keys.follow(&kept.asker, own_roster, note_moves),
                kept.keep_store_migrated(),
                kept.keep_comparing_incarnations(incarnation),
                kept.keep_measuring(dir),
                kept.keep_marking(refilling),
                kept.revoked_tokens.follow(&kept.asker),
                barred.follow(&kept.asker),
                kept.keep_looking_for_a_split(),
                kept.keep_reporting_troubles()
            );
        });
        tracing::info!(id = %config.key.id(), bind = %config.bind, http = %config.http, "the notary is up");
        Ok(Self { notary, config, role, runner, services, introducer, dir_lock, store_lock })
    }

    /// Returns only if the notary cannot go on.
    ///
    /// While the notary has withdrawn it has no runner. To the coordinators and the workers that is a crash: its session
    /// and connections close, its attempts go to other notaries, and none is left to complain of a worker.
    pub async fn run(self) -> anyhow::Result<()> {
        let Self {
            notary,
            config,
            role,
            mut runner,
            mut services,
            introducer: _introducer,
            dir_lock: _dir_lock,
            store_lock,
        } = self;
        let serving = async {
            loop {
                let why = tokio::select! {
                    refusal = runner.stopped() => bail!("this notary cannot work in the grid: {refusal}"),
                    why = notary.until_should_withdraw() => why,
                    never = track_session(&notary, &runner) => match never {},
                    never = report_refused_writes(&notary, &runner) => match never {},
                    never = follow_disk_size(&notary, &runner) => match never {},
                    never = announce_parts(&notary, &runner) => match never {},
                };
                // Stopping an attempt deletes its scratch files, and a hung disk holds up whoever tries.
                tokio::task::spawn_blocking(move || drop(runner));
                tracing::error!("this notary is {why}");
                notary.until_may_rejoin().await;
                tracing::info!("this notary rejoins");
                runner = start_runner(&notary, &role, &config).await.context("cannot rejoin")?;
            }
        };
        tokio::select! {
            ended = serving => ended,
            Some(ended) = OptionFuture::from(store_lock.map(StoreLock::keep)) => ended,
            ended = services.join_next() => bail!("a part of the notary stopped: {ended:?}"),
        }
    }
}

/// Coordinators pass published results on to the public. They read them as any client does, but know a notary by its key.
fn for_coordinators(for_clients: Router, config: &Config) -> Router {
    let roster = config.roster.clone();
    let routes = Router::new().nest_service(assay_api::notary::FOR_COORDINATORS_PATH, for_clients);
    assay_https::only_for(move |key| roster.is_coordinator(key), routes)
}

/// What other nodes may ask of this notary.
fn node_routes(router: Router, config: &Config) -> NodeRoutes {
    let (roster, started) = (config.roster.clone(), Instant::now());
    NodeRoutes {
        key: config.key.clone(),
        router: router.route(CLOCK_PATH, post(async move || Postcard(started.elapsed()))),
        is_trusted: Arc::new(move |node| roster.is_notary(node)),
        connections_max: NODE_CONNECTIONS_MAX,
        read_buffer_bytes: READ_BUFFER_BYTES,
    }
}

async fn start_runner(notary: &Notary, role: &Arc<NotaryRole>, config: &Config) -> io::Result<Runner> {
    let mut setup = RunnerSetup::new(
        config.key.clone(),
        config.dir.clone(),
        notary.catalog.clone(),
        Membership::Listed(config.roster.clone()),
        role.clone(),
    );
    let (cores, worker) = (config.cores(), Limits::worker());
    setup.limits = Limits {
        cores,
        // A notary has the last word on any task, so it must be able to finish the heaviest.
        kernels_bytes_min: assay_dataflow::Budget::MAX.memory_bytes,
        task_time: None,
        disk_bytes: notary.disk.usable_bytes()?,
        buffer_bytes: u64::from(cores) * worker.buffer_bytes,
        ..worker
    };
    setup.disk_reserve = notary.disk.clone();
    (setup.up, setup.down) = (notary.metrics.to_workers.clone(), notary.metrics.from_workers.clone());
    Runner::start(setup).await
}

async fn track_session(notary: &Notary, runner: &Runner) -> Infallible {
    notary.has_session.store(false, Relaxed);
    loop {
        for has_session in [true, false] {
            runner.until_online_is(has_session).await;
            notary.has_session.store(has_session, Relaxed);
        }
    }
}

/// The store and the scratch space share a disk, and only the leader knows whose scratch should give way.
async fn report_refused_writes(notary: &Notary, runner: &Runner) -> Infallible {
    let shares_disk = notary.store.disk_reserve().is_some_and(|store| store.is_on_same_disk(&notary.disk));
    let mut writes = notary.store.refused_writes();
    loop {
        if let Ok((job, bytes)) = writes.recv().await
            && shares_disk
        {
            runner.report(Report::StoreFull { job, bytes });
        }
    }
}

/// An operator may grow the disk in place. One that shrinks needs no lower limit, since its reserve refuses the writes.
async fn follow_disk_size(notary: &Notary, runner: &Runner) -> Infallible {
    loop {
        tokio::time::sleep(MEASURE_EVERY).await;
        let disk = notary.disk.clone();
        if let Ok(Ok(bytes)) = tokio::task::spawn_blocking(move || disk.usable_bytes()).await {
            runner.raise_disk_limit(bytes);
        }
    }
}

async fn announce_parts(notary: &Notary, runner: &Runner) -> Infallible {
    let mut parts = notary.saved_parts.subscribe();
    loop {
        if let Ok(part) = parts.recv().await {
            runner.report(Report::Saved(part));
        }
    }
}

/// Keeps any other notary from starting in `dir`, until the file is dropped. It fails if one is running there.
pub fn lock(dir: &Path) -> anyhow::Result<File> {
    fs::create_dir_all(dir)?;
    // A notary empties these two, and makes its lock before them.
    for name in ["scratch", "shelf"] {
        let is_in_use = fs::read_dir(dir.join(name)).is_ok_and(|mut entries| entries.next().is_some());
        let is_notarys =
            dir.join("lock").exists() || dir.join("store").join(assay_protocol::stamp::FILE_NAME).exists();
        anyhow::ensure!(
            is_notarys || !is_in_use,
            "its {name}/ has files that are not a notary's; name a new folder"
        );
    }
    let file = File::create(dir.join("lock"))?;
    file.try_lock().context("another notary is running in it")?;
    Ok(file)
}

async fn open_store(config: &Config) -> anyhow::Result<Store> {
    if let Some(bucket) = &config.store {
        let store = Store::in_bucket(bucket, config.key.id()).await?;
        let roster = &config.roster;
        let saved_stamp =
            config.dir.join(Config::INCOMING).join("bucket").join(assay_protocol::stamp::FILE_NAME);
        if saved_stamp.try_exists()? {
            store
                .put_back_stamp(roster.first_key(), fs::read(saved_stamp)?)
                .await
                .context("cannot use the store")?;
        }
        store.claim_bucket(roster.first_key(), config.first_format).await.context("cannot use the store")?;
        return Ok(store.shared_with(&config.key, &roster.notaries).at_revision(roster.changes.revision));
    }
    let checklist = config.dir.join("checklist");
    config.store_on_disks(|dir, key, notaries| {
        Store::on_disks_with_checklist(dir, Some(&checklist), key, notaries)
    })
}

impl Config {
    /// The store on the notaries' disks, placed as these settings say. `open` is one of its constructors.
    pub fn store_on_disks(
        &self,
        open: impl FnOnce(&Path, &SecretKey, &[Peer]) -> Result<Store, assay_store::Error>,
    ) -> anyhow::Result<Store> {
        let notaries: Vec<_> = self.roster.notaries.iter().map(|member| member.peer.clone()).collect();
        let dir = self.dir.join("store");
        open(&dir, &self.key, &notaries)
            .map(|store| store.without(&self.roster.changes.draining).with_input_copies(self.input_copies))
            .map(|store| store.at_sites(&self.sites).at_revision(self.roster.changes.revision))
            .with_context(|| format!("cannot keep the store in {}", dir.display()))
    }
}
