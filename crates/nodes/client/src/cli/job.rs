//! `assay job`.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use assay_program::Catalog;
use indicatif::HumanBytes;
use serde_json::json;

use super::{
    UsageError,
    connect::GridArgs,
    output::{Printer, bytes_bar, interruptible},
    show,
    submit::Submit,
    wait::{ensure_finalized, last_look, wait},
};
use crate::Selection;

const JOB: &str = "A job's id, the first few digits of its id, or its name";
const JOB_TO_CHANGE: &str = "A job's id, at least 8 digits of its id, or the name of one of your own";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Upload a job's input, and print the job's id once the grid has acknowledged it
    Submit(Box<Submit>),
    #[command(flatten)]
    Sources(super::sources::Command),
    /// Show a job's progress, and an estimate of the time left
    Status {
        #[arg(help = JOB)]
        job: String,
    },
    /// Wait for a job to end: exit 0 if it is finalized, 1 if it failed. An outage of the grid is waited out
    Wait {
        #[arg(help = JOB)]
        job: String,
        /// Exit 3 if the job has not ended after this long, as in 90s or 2h
        #[arg(long, value_name = "TIME", value_parser = parse_time)]
        timeout: Option<Duration>,
    },
    /// List every job, oldest first
    List {
        /// Only the jobs of the token with this name
        #[arg(long, value_name = "NAME")]
        owner: Option<String>,
        /// Only the jobs whose names contain this text
        #[arg(long, value_name = "TEXT")]
        name: Option<String>,
        /// Only the jobs that have not ended
        #[arg(long)]
        active: bool,
    },
    /// Download a finalized job's result and receipt, checking every byte
    Fetch {
        #[arg(help = JOB)]
        job: String,
        /// A new or empty folder
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
        /// Fetch only this file or folder, as in spectrum.histo or 'graph/*7.*'. It may be repeated
        #[arg(long, value_name = "PATTERN")]
        only: Vec<String>,
    },
    /// Give a result a public page, with its files, receipt, input files' names and contributors. It takes an admin token
    Publish(super::publish::Publish),
    /// Take a result's public page away. If the grid has a retention period, the result can expire again
    Unpublish {
        #[arg(help = JOB_TO_CHANGE)]
        job: String,
    },
    /// Stop a job, and delete its input from the grid
    Cancel {
        #[arg(help = JOB_TO_CHANGE)]
        job: String,
    },
    /// Delete an ended job's result and receipt from the grid, for good. Its status stays
    Delete {
        /// A job's id, at least 8 digits of its id, or the name of one of your own. Or the id of an unfinished upload
        job: String,
    },
    /// Say what a job is waiting for, and how much work each wrong result made it redo
    Explain {
        #[arg(help = JOB)]
        job: String,
    },
    /// Show where a job's time went, and which resource was the limit when
    Profile {
        #[arg(help = JOB)]
        job: String,
        /// List every finished task's times, and not only the slowest
        #[arg(long)]
        tasks: bool,
    },
}

impl Command {
    pub(super) async fn run(
        self,
        grid: &GridArgs,
        output: Printer,
        catalog: &dyn Catalog,
    ) -> anyhow::Result<()> {
        match self {
            Self::Submit(submit) => submit.run(grid, output, catalog).await,
            Self::Sources(command) => command.run(grid, output, catalog).await,
            Self::Status { job } => {
                let client = grid.connect()?;
                let status = client.status(client.resolve(&job).await?).await?;
                output.print(&status, show::status(&status))
            }
            Self::Wait { job, timeout } => {
                let client = grid.connect()?;
                let waiting = tokio::time::timeout(timeout.unwrap_or(Duration::MAX), wait(&client, &job));
                let status = match waiting.await {
                    Ok(status) => status?,
                    Err(_) => last_look(&client, &job).await?,
                };
                if status.failure.is_none() || output.json {
                    output.print(&status, show::headline(&status))?;
                }
                ensure_finalized(&status)
            }
            Self::List { owner, name, active } => {
                let mut jobs = grid.connect()?.jobs().await?;
                jobs.retain(|job| {
                    owner.as_ref().is_none_or(|owner| job.owner == *owner)
                        && name
                            .as_ref()
                            .is_none_or(|text| job.name.as_ref().is_some_and(|name| name.contains(text)))
                        && !(active && job.phase.is_final())
                });
                let is_filtered_out = jobs.is_empty() && (owner.is_some() || name.is_some() || active);
                output
                    .print(&jobs, if is_filtered_out { "No job matches.".into() } else { show::jobs(&jobs) })
            }
            Self::Fetch { job, out, only } => fetch(grid, &job, &selection(&only)?, &out, output).await,
            Self::Publish(publish) => publish.run(&grid.connect()?, output).await,
            Self::Unpublish { job } => super::publish::unpublish(&grid.connect()?, &job, output).await,
            Self::Cancel { job } => {
                let client = grid.connect()?;
                let status = client.cancel(client.resolve_to_change(&job).await?).await?;
                output.print(&status, show::headline(&status))
            }
            Self::Delete { job } => super::storage::delete(&grid.connect()?, &job, output).await,
            Self::Explain { job } => {
                let client = grid.connect()?;
                let explanation = client.explain(client.resolve(&job).await?).await?;
                output.print(&explanation, show::explanation(&explanation))
            }
            Self::Profile { job, tasks } => {
                let client = grid.connect()?;
                let profile = client.profile(client.resolve(&job).await?, tasks).await?;
                output.print(&profile, super::profile::text(&profile))
            }
        }
    }
}

/// The files that the `--only` flags name.
pub(super) fn selection(patterns: &[String]) -> Result<Selection, UsageError> {
    Selection::of(patterns).map_err(|bad| UsageError(format!("--only: {bad}")))
}

/// A bare number is in seconds.
pub(super) fn parse_time(text: &str) -> Result<Duration, humantime::DurationError> {
    text.parse().map(Duration::from_secs).or_else(|_| humantime::parse_duration(text))
}

async fn fetch(
    grid: &GridArgs,
    job: &str,
    only: &Selection,
    out: &Path,
    output: Printer,
) -> anyhow::Result<()> {
    let client = grid.connect()?;
    let (job, bar) = (client.resolve(job).await?, bytes_bar("fetching"));
    let fetching = client.fetch_selection(job, only, out, grid.pin.grid_key()?, &bar);
    let fetched = interruptible(fetching, "Run the same command again to fetch the rest.").await;
    bar.finish_and_clear();
    let signed = fetched?;
    let (root, files) = (signed.receipt.root, only.apply(&signed.files)?);
    let bytes = files.iter().map(|file| file.piece.bytes).sum();
    let (amount, place) = (show::share_of_files(files.len(), &signed), out.display());
    let text = format!(
        "Fetched and checked {amount} ({}) and the receipt, in {place}\nroot {root}",
        HumanBytes(bytes)
    );
    output.print(&json!({ "id": job, "root": root, "files": files.len(), "bytes": bytes }), text)
}
