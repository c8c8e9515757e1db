//! `assay lab ...` and `assay demo`.

use std::{
    fs::File,
    io::{BufWriter, Write},
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result};
use assay_kernel::Catalog;
use assay_tidewater::lab::{Shape, write_reads};
use tokio::signal::unix::{SignalKind, signal};

use crate::{
    Assay, Spec, bench, campaign,
    cluster::{scratch, supervisor},
    demo, waiting, worker,
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Watch a grid on this machine catch liars and reach the right result
    Demo(demo::Args),
    /// Local clusters, liars, synthetic reads and benchmarks
    #[command(subcommand)]
    Lab(Lab),
}

#[derive(clap::Subcommand)]
pub enum Lab {
    /// Write synthetic reads as FASTQ: 150 bases each, at 30x, with 0.5% errors
    Reads {
        /// How many, as in 450M or 1.5G
        #[arg(long, value_parser = bases)]
        bases: u64,
        #[arg(long, default_value_t = 1)]
        seed: u64,
        /// genome, metagenome or hot
        #[arg(long, default_value = "genome")]
        shape: Shape,
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// Start a grid on loopback, describe it in DIR/cluster.json, and leave it running
    Up {
        /// Where the nodes keep their configuration, data and logs
        dir: PathBuf,
        #[command(flatten)]
        spec: Spec,
        #[arg(long, hide = true)]
        supervise: bool,
    },
    /// Stop every process of a lab. Its files stay
    Down { dir: PathBuf },
    /// Measure the grid
    Bench(bench::Args),
    /// Run jobs against every kind of liar in every stage, and check each root and each conviction
    Liars(campaign::Args),
    /// Run jobs under random faults, and check all that clients saw against the grid's promises
    Torture(Box<assay_torture::cli::Args>),
    /// Run a worker that lies
    Worker(Box<worker::Args>),
    #[command(hide = true)]
    Host { dir: PathBuf, turns: usize },
    #[command(hide = true)]
    Guard { dir: PathBuf },
}

impl Command {
    /// The worker's own options, if this runs one.
    pub fn worker(&self) -> Option<&assay_worker::cli::Run> {
        if let Self::Lab(Lab::Worker(args)) = self { Some(&args.run) } else { None }
    }
}

pub async fn run(command: Command, catalog: Arc<dyn Catalog>) -> Result<()> {
    let assay = Assay::current()?;
    let lab = match command {
        Command::Demo(args) => return interruptible(move || demo::run(&assay, &args)).await,
        Command::Lab(lab) => lab,
    };
    match lab {
        Lab::Reads { bases, seed, shape, out } => reads(bases, seed, shape, &out),
        Lab::Up { dir, spec, supervise: false } => spec.roles().and_then(|_| supervisor::up(&assay, &dir)),
        Lab::Up { dir, spec, .. } => interruptible(move || supervisor::supervise(&assay, &dir, &spec)).await,
        Lab::Down { dir } => supervisor::down(&dir),
        Lab::Bench(args) => interruptible(move || bench::run(&assay, args)).await,
        Lab::Liars(args) => interruptible(move || campaign::run(&assay, &args)).await,
        Lab::Torture(args) => assay_torture::cli::run(*args).await,
        Lab::Worker(args) => worker::run(&args, catalog).await,
        Lab::Host { dir, turns } => bench::host::run(&dir, turns, catalog).await,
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

fn reads(bases: u64, seed: u64, shape: Shape, out: &Path) -> Result<()> {
    let write = |file| {
        let mut file = BufWriter::new(file);
        write_reads(shape, bases, seed, &mut file).and_then(|()| file.flush())
    };
    // Half of the reads would pass for all of them.
    let discard = |_: &_| _ = out.is_file().then(|| std::fs::remove_file(out));
    let written = File::create(out).and_then(|file| write(file).inspect_err(discard));
    written.with_context(|| format!("cannot write {}", out.display()))
}

fn bases(text: &str) -> Result<u64, &'static str> {
    let units = [('K', 1e3), ('M', 1e6), ('G', 1e9), ('T', 1e12)];
    let text = text.to_ascii_uppercase();
    let with_unit = units.into_iter().find_map(|(unit, size)| Some((text.strip_suffix(unit)?, size)));
    let (number, size) = with_unit.unwrap_or((&text, 1.0));
    let number = number.parse::<f64>().ok().filter(|number| number.is_finite() && *number >= 0.0);
    number
        .map(|number| (number * size).round() as u64)
        .ok_or("expected a number of bases, such as 450M or 1.5G")
}
