//! `assay lab torture`.

use std::{
    env,
    path::{Path, PathBuf},
};

use anyhow::{Result, bail, ensure};
use tokio::signal::unix::{SignalKind, signal};

use crate::{
    grid::{GridAccess, GridClient},
    network::Network,
    options::{ClusterOptions, LoadOptions},
    record::{self, Recorder},
    run,
    summary::TortureSummary,
};

/// The arguments of `assay lab torture`.
#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Args {
    #[command(subcommand)]
    step: Option<Step>,
    #[command(flatten)]
    load: LoadOptions,
    #[command(flatten)]
    cluster: ClusterOptions,
    /// Print one JSON value
    #[arg(long, global = true)]
    json: bool,
}

#[derive(clap::Subcommand)]
enum Step {
    /// Only be the clients, of a grid that runs and fails elsewhere, and record what they see
    Record {
        #[command(flatten)]
        access: GridAccess,
        #[command(flatten)]
        load: LoadOptions,
        /// The most accounts that lie at any one time. Pipelines ask for more auditors than that
        #[arg(long, default_value_t = 6)]
        liars: usize,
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

/// Runs the command. It fails if the grid broke a promise.
pub async fn run(args: Args) -> Result<()> {
    match &args.step {
        None => torture(&args).await,
        Some(Step::Check { records, lies }) => check_records(records, lies, args.json),
        Some(Step::Record { access, load, liars, out }) => {
            let scratch = tempfile::tempdir()?;
            let grid = GridClient::new(
                access.clone(),
                Recorder::create(out)?,
                scratch.path(),
                load.recovery_timeout(),
            )?;
            interruptible(run::observe(&grid, load, *liars)).await
        }
    }
}

async fn torture(args: &Args) -> Result<()> {
    let network = Network::isolate();
    if network.is_none() {
        eprintln!(
            "No partitions, packet loss or full disks: they need root, Linux namespaces, `ip` and `nft`."
        );
    }
    let mut folder = tempfile::Builder::new().prefix("assay-torture-").tempdir()?;
    let (lab, record) = (folder.path().join("lab"), folder.path().join("record.jsonl"));
    eprintln!(
        "The record and the nodes' logs are in {}. They stay if a promise is broken.",
        folder.path().display()
    );
    let outcome = interruptible(run::torture(&lab, &record, &args.cluster, &args.load, network)).await;
    let outcome = outcome.and_then(|()| check_records(&[record], &[lab.join("lies.jsonl")], args.json));
    folder.disable_cleanup(outcome.is_err() || env::var_os("ASSAY_LAB_KEEP").is_some());
    outcome
}

fn check_records(records: &[impl AsRef<Path>], lies: &[PathBuf], json: bool) -> Result<()> {
    let records = records.iter().map(|path| record::read(path.as_ref()));
    let parts = records.chain(lies.iter().map(|path| record::read_lies(path))).collect::<Result<Vec<_>>>()?;
    let summary = TortureSummary::of(&parts.into_iter().flatten().collect::<Vec<_>>());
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
