//! `assay lab ...` and `assay demo`.

use std::{path::PathBuf, sync::Arc};

use anyhow::Result;
use assay_program::Catalog;
use tokio::signal::unix::{SignalKind, signal};

use crate::{
    Assay, Cluster, Spec, bench, campaign, check,
    cluster::{GridChange, Ports, scratch, supervisor},
    demo, hosts, reads, waiting, worker,
};

/// The top-level commands that a build with the lab adds.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Watch a grid on this machine catch liars and reach the right result
    Demo(demo::Args),
    /// Local clusters, liars, synthetic reads and benchmarks
    #[command(subcommand)]
    Lab(Lab),
}

/// The subcommands of `assay lab`.
#[derive(clap::Subcommand)]
pub enum Lab {
    /// Write synthetic reads of 150 bases, with 0.5% errors. Nothing is stored, so any size can be streamed
    Reads(reads::Args),
    /// Start a grid on loopback, describe it in DIR/cluster.json, and leave it running
    Up {
        /// Where the nodes keep their configuration, data and logs
        dir: PathBuf,
        /// What the grid is made of
        #[command(flatten)]
        spec: Box<Spec>,
        /// Be the background process that `lab up` starts, and that is the nodes' parent
        #[arg(long, hide = true)]
        supervise: bool,
    },
    /// Stop every process of a lab. Its files stay
    Down {
        /// The folder of `lab up`
        dir: PathBuf,
    },
    /// Add or drain a lab's nodes, or rotate a secret. Each node learns of it when its `argv` is next run
    Change {
        /// The folder of `lab up`
        dir: PathBuf,
        /// The step to take
        #[command(subcommand)]
        change: GridChange,
    },
    /// Run a grid on many machines, a job of any size on it, and draw its timeline
    #[command(subcommand)]
    Hosts(hosts::Command),
    /// Check a result that is too large for the reference against an independent count
    #[command(subcommand)]
    Check(check::Command),
    /// Measure the grid
    Bench(Box<bench::Args>),
    /// Run jobs against every kind of liar in every stage, and check each root and each conviction
    Liars(campaign::Args),
    /// Run jobs under random faults, and check all that clients saw against the grid's promises
    Torture(Box<assay_torture::cli::Args>),
    /// Run a worker that lies
    Worker(Box<worker::Args>),
    /// Run many workers in one process, for `lab bench swarm`
    #[command(hide = true)]
    Host {
        /// The lab's folder
        dir: PathBuf,
        /// How many attempts of one stage all these workers may have under way at once
        attempts_at_once: usize,
    },
    /// When standard input closes, stop a temporary lab's processes and delete its folder
    #[command(hide = true)]
    Guard {
        /// The lab's folder
        dir: PathBuf,
    },
}

impl Command {
    /// The worker's own options, if this runs one.
    pub fn worker(&self) -> Option<&assay_worker::cli::RunArgs> {
        if let Self::Lab(Lab::Worker(args)) = self { Some(&args.run) } else { None }
    }
}

/// Runs a command to its end. Only the lab's workers use `catalog`, to load the programs of their tasks.
pub async fn run(command: Command, catalog: Arc<dyn Catalog>) -> Result<()> {
    let assay = Assay::current()?;
    let lab = match command {
        Command::Demo(args) => return interruptible(move || demo::run(&assay, &args)).await,
        Command::Lab(lab) => lab,
    };
    match lab {
        Lab::Reads(args) => reads::run(&args),
        Lab::Up { dir, spec, supervise: false } => spec.roles().and_then(|_| supervisor::up(&assay, &dir)),
        Lab::Up { dir, spec, .. } => {
            let start = move || Cluster::start_in(&assay, &dir.canonicalize()?, &spec);
            interruptible(move || supervisor::supervise(start, |_| Ok(()))).await
        }
        Lab::Hosts(command) => interruptible(move || hosts::run(&assay, command)).await,
        Lab::Check(command) => check::run(command),
        Lab::Change { dir, change } => {
            interruptible(move || change.make(&assay, &dir.canonicalize()?, &mut Ports::claim()?).map(drop))
                .await
        }
        Lab::Down { dir } => supervisor::down(&dir),
        Lab::Bench(args) => interruptible(move || bench::run(&assay, *args)).await,
        Lab::Liars(args) => interruptible(move || campaign::run(&assay, &args)).await,
        Lab::Torture(args) => assay_torture::cli::run(*args).await,
        Lab::Worker(args) => worker::run(&args, catalog).await,
        Lab::Host { dir, attempts_at_once } => bench::host::run(&dir, attempts_at_once, catalog).await,
        Lab::Guard { dir } => scratch::guard(&dir),
    }
}

/// Runs blocking work. Ctrl-C or SIGTERM makes its next wait fail, so that it stops what it started.
async fn interruptible(work: impl FnOnce() -> Result<()> + Send + 'static) -> Result<()> {
    for kind in [SignalKind::interrupt(), SignalKind::terminate()] {
        let mut signals = signal(kind)?;
        tokio::spawn(async move { signals.recv().await.inspect(|()| waiting::interrupt()) });
    }
    tokio::task::spawn_blocking(work).await?
}
