//! The commands that upload a timed job: `job submit`, or one machine's part in `job open`, `add` and `close`.

use std::{
    path::{Path, PathBuf},
    process::Command,
    time::{Duration, Instant},
};

use anyhow::Result;
use assay_api::Acknowledged;
use assay_dataflow::JobId;

use super::{timed::JobToTime, workload::Cost};
use crate::{
    Cluster,
    cluster::pid_registry::PidRegistry,
    reads::WorkShare,
    waiting::{pause, until},
};

/// How much longer than this machine another may take over its share.
const OTHER_SOURCES_TIMEOUT: Duration = Duration::from_secs(3600);
const CLOSE_EVERY: Duration = Duration::from_millis(500);

/// One of several machines that upload the same job.
#[derive(Clone, Debug, clap::Args)]
#[group(requires_all = ["share", "key"], conflicts_with = "Widths")]
pub struct Source {
    /// Upload only the Ith of N even shares of the reads. Start the others at the same time, each on its own machine. Share 0 waits for the job
    #[arg(long, value_name = "I/N", required = false)]
    pub share: WorkShare,
    /// Any text that is new to the grid. The machines that give the same one upload the same job
    #[arg(long, value_name = "TEXT", required = false)]
    pub key: String,
    /// Send this share ungrouped. Give it on a notary's machine, whose disk the scratch files would share
    #[arg(long)]
    pub no_grouping: bool,
}

pub(crate) enum Upload {
    Whole { submit: Command },
    Share { open: Command, add: Box<Command>, files: Vec<PathBuf>, close: Option<Box<Command>> },
}

impl Upload {
    pub fn new(cluster: &Cluster, job: &JobToTime) -> Self {
        let command = |verb: &str| {
            let mut command = cluster.command(["job", verb, "--json"]);
            command.args(PidRegistry::of(cluster.dir()).flag());
            command
        };
        let Some(Source { share, key, no_grouping }) = job.source else {
            let mut submit = command("submit");
            submit.args(job.widths.flags()).args(job.flags).args(job.files);
            return Self::Whole { submit };
        };
        let (mut open, mut add) = (command("open"), command("add"));
        open.args(["--key", key, "--sources", &share.of.to_string()]).args(job.flags);
        add.args(["--source", &share.index.to_string()]).args(no_grouping.then_some("--no-grouping"));
        let close = share.is_first().then(|| command("close").into());
        Self::Share { open, add: add.into(), files: job.files.into(), close }
    }

    /// Returns once the job is acknowledged, or for a share but the first, once that is uploaded.
    pub fn run(self, scratch: &Path) -> Result<(JobId, Cost)> {
        let id = |printed: String| serde_json::from_str::<Acknowledged>(&printed).map(|it| it.id);
        match self {
            Self::Whole { mut submit } => {
                let (cost, printed) = Cost::of(&mut submit, scratch)?;
                Ok((id(printed)?, cost))
            }
            Self::Share { mut open, mut add, files, close } => {
                let began = Instant::now();
                let job = id(Cost::of(&mut open, scratch)?.1)?;
                let (adding, _) = Cost::of(add.arg(job.to_string()).args(files), scratch)?;
                let Some(mut close) = close else { return Ok((job, adding)) };
                close.arg(job.to_string());
                until("the other machines' uploads", OTHER_SOURCES_TIMEOUT, || {
                    Cost::of(&mut close, scratch)
                        .map_or_else(|_| pause(CLOSE_EVERY).map(|()| None), |it| Ok(Some(it)))
                })?;
                Ok((job, Cost { wall: began.elapsed(), ..adding }))
            }
        }
    }
}
