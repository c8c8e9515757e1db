//! `assay lab torture`.

use std::{
    env,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Result, bail, ensure};
use tokio::signal::unix::{SignalKind, signal};

use crate::{
    grid::{Access, Grid},
    network::Network,
    record::{self, Recorder},
    run,
    summary::Summary,
};

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Args {
    #[command(subcommand)]
    part: Option<Part>,
    #[command(flatten)]
    load: Load,
    #[command(flatten)]
    cluster: Cluster,
    /// Print one JSON value
    #[arg(long, global = true)]
    json: bool,
}

#[derive(clap::Subcommand)]
enum Part {
    /// Only be the clients, of a grid that runs and fails elsewhere, and record what they see
    Record {
        #[command(flatten)]
        access: Access,
        #[command(flatten)]
        load: Load,
        /// Where to write the record
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// Only check a record
    Check {
        /// The record, and any files of further entries, such as faults
        #[arg(required = true)]
        records: Vec<PathBuf>,
        /// The liars' lies.jsonl. Whoever is in none counts as honest
        #[arg(long, value_name = "FILE", num_args = 1..)]
        lies: Vec<PathBuf>,
    },
}

#[derive(clap::Args)]
pub(crate) struct Load {
    /// How long faults and new jobs keep coming. Waiting for jobs to end comes on top
    #[arg(long, default_value_t = 60)]
    pub seconds: u64,
    /// Decides the jobs and the faults, though not their timing
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Each runs one job at a time
    #[arg(long, default_value_t = 8)]
    pub clients: usize,
    /// The size of the largest job
    #[arg(long, default_value_t = 4_000_000)]
    pub bases: u64,
    /// Seconds without recovery that count as a stall
    #[arg(long, default_value_t = 180)]
    patience: u64,
}

/// Passed on to `lab up`.
#[derive(clap::Args)]
#[command(next_help_heading = "The grid, as for `lab up`")]
pub(crate) struct Cluster {
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u8).range(3..))]
    coordinators: u8,
    #[arg(long, default_value_t = 16)]
    workers: usize,
    /// The first liars. Each that is thrown out is followed by one of a random kind
    #[arg(long, default_value = "always=1,once=1,corrupt=1,accuser=1")]
    liars: String,
    /// Slow links make small jobs last, so that faults find them in every stage
    #[arg(long, default_value = "40/10")]
    link: String,
    #[arg(long, default_value = "sealed")]
    assurance: String,
}

impl Load {
    pub fn patience(&self) -> Duration {
        Duration::from_secs(self.patience)
    }
}

impl Cluster {
    pub fn options(&self, seed: u64) -> String {
        let Self { coordinators, workers, liars, link, assurance } = self;
        let nodes = format!("--coordinators {coordinators} --workers {workers} --liars {liars}");
        format!("{nodes} --link {link} --assurance {assurance} --seed {seed}")
    }
}

pub async fn run(args: Args) -> Result<()> {
    match &args.part {
        None => torture(&args).await,
        Some(Part::Check { records, lies }) => judge(records, lies, args.json),
        Some(Part::Record { access, load, out }) => {
            let scratch = tempfile::tempdir()?;
            let grid = Grid::new(access.clone(), Recorder::create(out)?, scratch.path(), load.patience())?;
            interruptible(run::observe(&grid, load)).await
        }
    }
}

async fn torture(args: &Args) -> Result<()> {
    let network = Network::isolate();
    if network.is_none() {
        eprintln!("No partitions, packet loss or full disks: they need Linux namespaces, `ip` and `nft`.");
    }
    let mut folder = tempfile::Builder::new().prefix("assay-torture-").tempdir()?;
    let (lab, record) = (folder.path().join("lab"), folder.path().join("record.jsonl"));
    eprintln!(
        "The record and the nodes' logs are in {}. They stay if a promise is broken.",
        folder.path().display()
    );
    let outcome = interruptible(run::torture(&lab, &record, &args.cluster, &args.load, network)).await;
    let outcome = outcome.and_then(|()| judge(&[record], &[lab.join("lies.jsonl")], args.json));
    folder.disable_cleanup(outcome.is_err() || env::var_os("ASSAY_LAB_KEEP").is_some());
    outcome
}

fn judge(records: &[impl AsRef<Path>], lies: &[PathBuf], json: bool) -> Result<()> {
    let records = records.iter().map(|path| record::read(path.as_ref()));
    let parts = records.chain(lies.iter().map(|path| record::read_lies(path))).collect::<Result<Vec<_>>>()?;
    let summary = Summary::of(&parts.into_iter().flatten().collect::<Vec<_>>());
    println!("{}", if json { serde_json::to_string(&summary)? } else { summary.to_string() });
    ensure!(summary.violations.is_empty(), "the grid broke a promise");
    Ok(())
}

/// Drops `work` at Ctrl-C or SIGTERM, which kills the processes that it started.
async fn interruptible(work: impl Future<Output = Result<()>>) -> Result<()> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    tokio::select! {
        outcome = work => outcome,
        _ = interrupt.recv() => bail!("interrupted"),
        _ = terminate.recv() => bail!("terminated"),
    }
}
