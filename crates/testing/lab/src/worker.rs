//! `lab worker`: `worker run` with the lab's hooks in it, to lie, to count its traffic, to hold audits back, to
//! suffer a congested line, or to overeat.

use std::{
    future::pending,
    hint::black_box,
    io,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result};
use assay_commitment::{NodeId, SecretKey};
use assay_dataflow::{JobId, TaskId};
use assay_net::Limiter;
use assay_program::Catalog;
use assay_protocol::{Assignment, AttemptKind, FetchCapability, Report};
use assay_runner::{Attempt, FaultHooks, ServingBehaviour, TransferDirection, async_trait};
use assay_worker::{Config, Worker, cli::Run};
use futures::future::try_join_all;
use tokio::time::sleep;

use crate::{
    Kind, Liar,
    liar::{Cabal, Conduct},
    traffic::Meter,
    waiting::POLL,
};

/// Long enough for a last answer to get out.
const PARTING: Duration = Duration::from_millis(200);
const SYBIL_RETURNS: usize = 10;
const SYBIL_REST: Duration = Duration::from_millis(500);
/// Longer than the gap between two slow writes, so that a liar does not hang up on a reader that it is delaying.
const REST_BEFORE_RECONNECTING: Duration = Duration::from_millis(400);
const CONGESTION_POLL: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
#[command(after_help = Kind::help())]
pub struct Args {
    /// The lab's folder, where liars meet and log their lies
    #[arg(long)]
    lab: PathBuf,
    #[arg(long, value_name = "KIND[@STAGE]")]
    liar: Option<Liar>,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Write down the bytes that it moves
    #[arg(long)]
    metered: bool,
    /// Take 2 GB of memory in the first task of this stage, whatever the limit
    #[arg(long, value_name = "STAGE")]
    glutton: Option<String>,
    #[command(flatten)]
    pub run: Run,
}

#[derive(Clone)]
pub struct Hooks {
    pub conduct: Option<Arc<Conduct>>,
    pub meter: Option<Arc<Meter>>,
    /// Audits wait for as long as this file exists.
    pub audit_hold: Option<PathBuf>,
    pub glutton: Option<String>,
    /// The worker's line halves when this file appears.
    pub congestion_note: Option<PathBuf>,
}

pub async fn run(args: &Args, catalog: Arc<dyn Catalog>) -> Result<()> {
    let meter = args.metered.then(|| Meter::start(&args.lab)).transpose()?;
    let (config, conduct) = args.hooked(args.run.config()?, meter.clone())?;
    if let Some(conduct) = conduct.as_ref().filter(|_| args.liar.as_ref().is_some_and(Liar::reconnects)) {
        return args.keep_reconnecting(config, conduct, &catalog).await;
    }
    let extra = 1..args.liar.as_ref().map_or(1, |liar| liar.kind.identities());
    let sybils = try_join_all(extra.map(|slot| args.keep_returning(slot, &catalog, &meter)));
    let leaves = async {
        let Some(conduct) = conduct else { return pending().await };
        conduct.wants_to_leave().await;
        sleep(PARTING).await;
    };
    let with_hooks = |plain| Config { fault_hooks: config.fault_hooks.clone(), ..plain };
    tokio::select! {
        (ended, sybils) = async { tokio::join!(args.run.serve(with_hooks, catalog.clone()), sybils) } => sybils.and(ended),
        () = leaves => Ok(()),
    }
}

pub fn audit_hold(lab: &Path) -> PathBuf {
    lab.join("hold-audits")
}

pub fn congestion_note(worker_dir: &Path) -> PathBuf {
    worker_dir.join("congested")
}

fn gorge() {
    let meals: Vec<_> = (0..2000).map(|_| black_box(vec![1u8; 1_000_000])).collect();
    tracing::warn!("the glutton has had its fill of {} MB", meals.len());
}

impl Args {
    fn hooked(&self, config: Config, meter: Option<Arc<Meter>>) -> Result<(Config, Option<Arc<Conduct>>)> {
        let id = config.key.as_ref().context("a lab's worker needs --key-file")?.id();
        let conduct = |liar| Arc::new(Conduct::new(liar, id, self.seed, Cabal::of(&self.lab)));
        let conduct = self.liar.clone().map(conduct);
        let hooks = Hooks {
            conduct: conduct.clone(),
            meter,
            audit_hold: Some(audit_hold(&self.lab)),
            glutton: self.glutton.clone(),
            congestion_note: Some(congestion_note(&config.dir)),
        };
        Ok((Config { fault_hooks: Some(Arc::new(hooks)), ..config }, conduct))
    }

    /// Leaves the grid whenever it has had work and is idle, and joins again at once with the same key and disk.
    async fn keep_reconnecting(
        &self,
        first: Config,
        conduct: &Conduct,
        catalog: &Arc<dyn Catalog>,
    ) -> Result<()> {
        loop {
            let config = Config { fault_hooks: first.fault_hooks.clone(), ..self.run.config()? };
            let worker = Worker::start(config, catalog.clone()).await?;
            let rested = async {
                while !(worker.status().attempts.is_empty() && conduct.has_rested(REST_BEFORE_RECONNECTING)) {
                    sleep(POLL).await;
                }
            };
            tokio::select! {
                refusal = worker.runner().stopped() => return Err(refusal.into()),
                () = rested => {}
            }
            worker.close().await;
        }
    }

    /// One more identity under the same account. Whenever it is turned away, it comes back as somebody else.
    async fn keep_returning(
        &self,
        slot: usize,
        catalog: &Arc<dyn Catalog>,
        meter: &Option<Arc<Meter>>,
    ) -> Result<()> {
        for life in 0..SYBIL_RETURNS {
            let config = self.run.config()?;
            let (dir, key) =
                (config.dir.join(format!("sybil-{slot}-{life}")), SecretKey::from_bytes(rand::random()));
            let (config, _) = self.hooked(Config { dir, key: Some(key), ..config }, meter.clone())?;
            Worker::start(config, catalog.clone()).await?.runner().stopped().await;
            sleep(SYBIL_REST).await;
        }
        Ok(())
    }
}

#[async_trait]
impl FaultHooks for Hooks {
    async fn perform(&self, attempt: &mut Attempt) -> Option<io::Result<Report>> {
        let is_held = || self.audit_hold.as_ref().is_some_and(|file| file.exists());
        while attempt.assignment().kind == AttemptKind::Audit && is_held() {
            sleep(POLL).await;
        }
        let Assignment { task, pipeline, .. } = attempt.assignment();
        if task.index == 0 && self.glutton.as_ref() == Some(&pipeline.stage(task.stage).name) {
            attempt.compute(|_| gorge()).await.ok()?;
        }
        self.conduct.as_ref()?.perform(attempt).await
    }

    fn serve(&self, job: JobId, task: TaskId, piece: u32) -> ServingBehaviour {
        self.conduct.as_ref().map_or(ServingBehaviour::Honest, |conduct| conduct.serve(job, task, piece))
    }

    fn bytes_per_second(&self, job: JobId, task: TaskId) -> Option<u32> {
        self.conduct.as_ref()?.bytes_per_second(job, task)
    }

    fn started(&self, up: &Limiter, down: &Limiter) {
        let Some(note) = self.congestion_note.clone() else { return };
        let limiters = [up.clone(), down.clone()];
        tokio::spawn(async move {
            while !note.exists() {
                sleep(CONGESTION_POLL).await;
            }
            for limiter in limiters {
                limiter.set_bytes_per_second(limiter.bytes_per_second().map(|rate| rate / 2));
            }
        });
    }

    fn moved(&self, capability: &FetchCapability, peer: NodeId, direction: TransferDirection, bytes: u64) {
        self.meter.iter().for_each(|meter| meter.count(capability, peer, direction, bytes));
    }

    fn connected(&self, peer: NodeId, was_dialled: bool) {
        self.meter.iter().for_each(|meter| meter.count_dial(peer, was_dialled));
    }
}
