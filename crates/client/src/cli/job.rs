//! `assay job`.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::anyhow;
use assay_api::{JobStatus, Phase};
use assay_dataflow::JobId;
use assay_kernel::Catalog;
use indicatif::{HumanBytes, MultiProgress, ProgressBar};
use serde_json::json;

use super::{
    TimedOut,
    connect::Grid,
    output::{Output, bar, bytes_bar, interruptible},
    show::{self, count},
    submit::Submit,
};
use crate::{Client, Error};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Upload reads, and print the job's id once the grid has acknowledged it
    Submit(Submit),
    /// Show how far a job has come
    Status { job: String },
    /// Wait for a job to end: exit 0 if it is finalized, 1 if it failed. An outage of the grid is waited out
    Wait {
        job: String,
        /// Exit 3 if the job has not ended after this long, as in 90s or 2h
        #[arg(long, value_name = "TIME", value_parser = parse_time)]
        timeout: Option<Duration>,
    },
    /// List every job, oldest first
    List,
    /// Download a finalized job's result and receipt, checking every byte
    Fetch {
        job: String,
        /// A new or empty folder
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
    },
    /// Stop a job, and delete its input from the grid
    Cancel { job: String },
    /// Say why a job is not final yet, and what each conviction cost it
    Explain { job: String },
}

impl Command {
    pub(super) async fn run(self, grid: &Grid, output: Output, catalog: &dyn Catalog) -> anyhow::Result<()> {
        match self {
            Self::Submit(submit) => submit.run(grid, output, catalog).await,
            Self::Status { job } => {
                let status = grid.connect()?.status(id(&job)?).await?;
                output.print(&status, show::status(&status))
            }
            Self::Wait { job, timeout } => {
                let (client, job) = (grid.connect()?, id(&job)?);
                let waiting =
                    tokio::time::timeout(timeout.unwrap_or(Duration::MAX), wait(&client, job, output));
                waiting.await.map_err(|_| TimedOut(job))?
            }
            Self::List => {
                let jobs = grid.connect()?.jobs().await?;
                output.print(&jobs, show::jobs(&jobs))
            }
            Self::Fetch { job, out } => fetch(grid, id(&job)?, &out, output).await,
            Self::Cancel { job } => {
                let status = grid.connect()?.cancel(id(&job)?).await?;
                output.print(&status, show::headline(&status))
            }
            Self::Explain { job } => {
                let explanation = grid.connect()?.explain(id(&job)?).await?;
                output.print(&explanation, show::explanation(&explanation))
            }
        }
    }
}

fn id(text: &str) -> anyhow::Result<JobId> {
    text.parse().map_err(|_| anyhow!("there is no job \"{text}\"; `assay job list` shows those there are"))
}

/// A bare number is in seconds.
fn parse_time(text: &str) -> Result<Duration, humantime::DurationError> {
    text.parse().map(Duration::from_secs).or_else(|_| humantime::parse_duration(text))
}

async fn wait(client: &Client, job: JobId, output: Output) -> anyhow::Result<()> {
    let mut bars = StageBars::default();
    let waiting = async { Ok(client.wait(job, |news| bars.show(news)).await?) };
    let advice = format!("The job is still running. To stop it: assay job cancel {job}");
    let status = interruptible(waiting, advice).await?;
    drop(bars);
    if status.failure.is_none() || output.json {
        output.print(&status, show::headline(&status))?;
    }
    status.failure.map_or(Ok(()), |why| Err(anyhow!("job {job} failed: {why}")))
}

async fn fetch(grid: &Grid, job: JobId, out: &Path, output: Output) -> anyhow::Result<()> {
    let (client, bar) = (grid.connect()?, bytes_bar("fetching"));
    let fetching = client.fetch(job, out, grid.pin.grid_key()?, &bar);
    let fetched = interruptible(fetching, "Nothing was written.").await;
    bar.finish_and_clear();
    let signed = fetched?;
    let (root, files) = (signed.receipt.root, signed.files.len());
    let bytes = signed.files.iter().map(|file| file.piece.bytes).sum();
    let (amount, place) = (count(files as u64, "file"), out.display());
    let text = format!("Fetched {amount} ({}) and their receipt to {place}\nroot {root}", HumanBytes(bytes));
    output.print(&json!({ "id": job, "root": root, "files": files, "bytes": bytes }), text)
}

/// A bar for each stage, and a line for the job as a whole.
#[derive(Default)]
struct StageBars {
    screen: MultiProgress,
    bars: Vec<ProgressBar>,
    in_outage: bool,
    told_of_no_workers: bool,
    /// The warnings of the previous status, and whether they have been printed.
    warnings: Vec<String>,
    told_of_warnings: bool,
}

impl StageBars {
    fn show(&mut self, news: Result<&JobStatus, &Error>) {
        match news {
            Ok(status) => {
                self.draw(status);
                self.warn(status.activity.warnings());
            }
            Err(_) if self.in_outage => {}
            Err(outage) => {
                self.screen.suspend(|| eprintln!("{outage}\nAn outage costs a job only time. Still waiting."))
            }
        }
        self.in_outage = news.is_err();
        // The count is zero for a moment after a failover too, so only a job that never started is told.
        let is_deserted = |job: &JobStatus| job.phase == Phase::Accepted && job.activity.workers_online == 0;
        if news.is_ok_and(is_deserted) && !std::mem::replace(&mut self.told_of_no_workers, true) {
            self.screen.suspend(|| eprintln!("No worker is online. The job will start when one joins."));
        }
    }

    /// Prints warnings once, when two statuses in a row agree: every notary is absent for a moment after a failover.
    fn warn(&mut self, warnings: Vec<String>) {
        if warnings != self.warnings {
            (self.warnings, self.told_of_warnings) = (warnings, false);
        } else if !std::mem::replace(&mut self.told_of_warnings, true) {
            self.screen.suspend(|| warnings.iter().for_each(|warning| eprintln!("{warning}")));
        }
    }

    fn draw(&mut self, status: &JobStatus) {
        if self.bars.is_empty() {
            let stages = status.stages.iter().map(|stage| {
                let template = "{prefix:>10} {bar:32.cyan/dim} {human_pos}/{human_len}  {msg}";
                bar(template, stage.tasks.into()).with_prefix(stage.name.clone())
            });
            let whole = bar("{prefix:>10} {elapsed}  {msg}", 0);
            self.bars = stages.chain([whole]).map(|bar| self.screen.add(bar)).collect();
        }
        for ((bar, stage), now) in self.bars.iter().zip(&status.stages).zip(&status.activity.stages) {
            bar.set_position(stage.committed.into());
            bar.set_message(format!("{} proven", now.proven));
        }
        if let Some(whole) = self.bars.last() {
            whole.set_prefix(status.phase.name());
            whole.set_message(format!("{}; {}", show::fleet_at_work(status), show::checks(status)));
        }
    }
}
