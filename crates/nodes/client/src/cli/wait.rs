//! Waits for a job, and shows its progress meanwhile.

use std::time::Instant;

use anyhow::anyhow;
use assay_api::{JobStatus, Phase};
use indicatif::{MultiProgress, ProgressBar};

use super::{
    TimedOut,
    output::{bar, interruptible},
    show,
};
use crate::{Client, Error, params::LOG_PERIOD};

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
pub(crate) async fn last_look(client: &Client, job: &str) -> anyhow::Result<JobStatus> {
    let state = match async { client.status(client.resolve(job).await?).await }.await {
        Ok(status) if status.phase.is_final() => return Ok(status),
        Ok(_) => "has not ended yet",
        Err(Error::Unavailable(_)) => "may not have ended, but the grid does not answer",
        Err(error) => return Err(error.into()),
    };
    Err(TimedOut { kind: "job", name: job.into(), state }.into())
}

/// The error that a command ends with if the job that it waited for has no result.
pub(super) fn ensure_finalized(JobStatus { id, failure, .. }: &JobStatus) -> anyhow::Result<()> {
    failure.as_ref().map_or(Ok(()), |why| Err(anyhow!("job {id} {}", show::failure(why))))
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
