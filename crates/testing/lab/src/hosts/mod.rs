//! `lab hosts`: a grid on many machines, a job of any size on it, and a timeline of what each node did.
//!
//! No host ever runs a command on another. All get a copy of one [`HostsPlan`], from which each works out its own part.

mod job;
mod phases;
mod plan;
mod record;
mod timeline;

use std::path::{Path, PathBuf};

use anyhow::Result;
use plan::HostsPlan;

use crate::{Assay, Cluster, cluster::supervisor};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write the plan of a grid: its hosts, its keys and its workers. Copy it to every host
    Plan(plan::Args),
    /// Start this host's nodes and record what they use, until `assay lab down`
    Up {
        /// Where the nodes keep their configuration, data and logs
        dir: PathBuf,
        #[arg(long, value_name = "FILE")]
        plan: PathBuf,
        /// This host's name in the plan. One that is not there runs no node, and is only recorded
        #[arg(long)]
        host: String,
        #[arg(long, hide = true)]
        supervise: bool,
    },
    /// Wait for the grid, stream synthetic reads to it, and time the job
    Run(job::Args),
    /// Draw a job's timeline from the logs that were gathered from its hosts
    Timeline(timeline::Args),
}

pub fn run(assay: &Assay, command: Command) -> Result<()> {
    match command {
        Command::Plan(args) => plan::write(args),
        Command::Up { dir, plan, supervise: false, .. } => {
            HostsPlan::read(&plan).and_then(|_| supervisor::up(assay, &dir))
        }
        Command::Up { dir, plan, host, .. } => supervise(assay, &dir, &HostsPlan::read(&plan)?, &host),
        Command::Run(args) => job::run(assay, &args),
        Command::Timeline(args) => timeline::run(&args),
    }
}

fn supervise(assay: &Assay, dir: &Path, plan: &HostsPlan, host: &str) -> Result<()> {
    let dir = dir.canonicalize()?;
    let mut recorder = record::UsageRecorder::create(&dir, host)?;
    let start = || Cluster::start_host(assay, &dir, plan.host_spec(&dir, host)?);
    supervisor::supervise(start, |cluster| recorder.tick(cluster))
}
