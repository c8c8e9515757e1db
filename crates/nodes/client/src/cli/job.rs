//! `assay job`.

use std::{
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::anyhow;
use assay_api::{JobStatus, Phase};
use assay_program::Catalog;
use indicatif::{HumanBytes, MultiProgress, ProgressBar};
use serde_json::json;

use super::{
    TimedOut, UsageError,
    connect::GridArgs,
    output::{Printer, bar, bytes_bar, interruptible},
    show,
    submit::Submit,
};
use crate::{Client, Error, Selection};

/// How often `job wait` reports progress when stderr is not a terminal.
const LOG_PERIOD: Duration = Duration::from_secs(30);
const JOB: &str = "A job's id, the first few digits of its id, or its name";
const JOB_TO_CHANGE: &str = "A job's id, at least 8 digits of its id, or the name of one of your own";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Upload a job's input, and print the job's id once the grid has acknowledged it
    Submit(Submit),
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
fn parse_time(text: &str) -> Result<Duration, humantime::DurationError> {
    text.parse().map(Duration::from_secs).or_else(|_| humantime::parse_duration(text))
}

/// Shows the job's progress until it ends, and returns its last status.
pub(super) async fn wait(client: &Client, job: &str) -> anyhow::Result<JobStatus> {
    let mut bars = StageBars::default();
    let waiting = async {
        // Looking up a name or a prefix waits out an outage too.
        let id = loop {
            match client.resolve(job).await {
                Err(outage @ Error::Unavailable(_)) => bars.show(Err(&outage)),
                resolved => break resolved?,
            }
        };
        Ok(client.wait(id, |event| bars.show(event)).await?)
    };
    interruptible(waiting, format!("The job is still running. To stop it: assay job cancel {job}")).await
}

/// A wait's time may run out before its first answer. So only the grid's word shows that the job has not ended.
async fn last_look(client: &Client, job: &str) -> anyhow::Result<JobStatus> {
    let state = match async { client.status(client.resolve(job).await?).await }.await {
        Ok(status) if status.phase.is_final() => return Ok(status),
        Ok(_) => "has not ended yet",
        Err(Error::Unavailable(_)) => "may not have ended, but the grid does not answer",
        Err(error) => return Err(error.into()),
    };
    Err(TimedOut { job: job.into(), state }.into())
}

/// The error that a command ends with if the job that it waited for has no result.
pub(super) fn ensure_finalized(JobStatus { id, failure, .. }: &JobStatus) -> anyhow::Result<()> {
    failure.as_ref().map_or(Ok(()), |why| Err(anyhow!("job {id} {}", show::failure(why))))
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
    let fetched = interruptible(fetching, "Nothing was written.").await;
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

/// A bar for each stage, one for the job as a whole, and a line of details.
#[derive(Default)]
struct StageBars {
    screen: MultiProgress,
    bars: Vec<ProgressBar>,
    logged: Option<Instant>,
    in_outage: bool,
    told_of_no_workers: bool,
    /// The warnings of the previous status, and whether they have been printed.
    warnings: Vec<String>,
    told_of_warnings: bool,
}

impl StageBars {
    fn show(&mut self, event: Result<&JobStatus, &Error>) {
        match event {
            Ok(status) => {
                self.draw(status);
                self.log(status);
                self.warn(status.activity.warnings());
            }
            Err(_) if self.in_outage => {}
            Err(outage) => self.screen.suspend(|| {
                eprintln!("{outage}\nThe job is safe, and will go on when the grid is back. Still waiting.")
            }),
        }
        self.in_outage = event.is_err();
        // The count is zero for a moment after a failover too, so only a job that never started is told.
        let has_no_workers =
            |job: &JobStatus| job.phase == Phase::Accepted && job.activity.workers_online == 0;
        if event.is_ok_and(has_no_workers) && !std::mem::replace(&mut self.told_of_no_workers, true) {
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
            let whole = bar("{prefix:>10} {bar:32.green/dim} {msg}", 100);
            let details = bar("{elapsed:>10} {wide_msg}", 0);
            self.bars = stages.chain([whole, details]).map(|bar| self.screen.add(bar)).collect();
        }
        for ((bar, stage), now) in self.bars.iter().zip(&status.stages).zip(&status.activity.stages) {
            bar.set_position(stage.committed.into());
            bar.set_message(format!("{} verified", now.proven));
        }
        if let [.., whole, details] = &self.bars[..] {
            details.set_message(format!("{}; {}", show::runs_and_workers(status), show::checks(status)));
            whole.set_prefix(status.phase.name());
            whole.set_position(status.activity.work_done_percent.map_or(whole.position(), u64::from));
            whole.set_message(show::progress_and_eta(&status.activity));
        }
    }

    /// Bars show only on a terminal. A log file gets a line now and then instead.
    fn log(&mut self, status: &JobStatus) {
        let logged = *self.logged.get_or_insert_with(Instant::now);
        if self.screen.is_hidden() && logged.elapsed() >= LOG_PERIOD {
            eprintln!(
                "Job {} is {}: {}.",
                status.id,
                status.phase.name(),
                show::progress_and_eta(&status.activity)
            );
            self.logged = Some(Instant::now());
        }
    }
}
