//! What the worker says in its terminal or its log: each change of state, and its progress now and then.

use std::{
    io::{self, IsTerminal},
    time::{Duration, Instant},
};

use assay_dataflow::JobId;

use crate::report::{self, JobAtWork, Report, State};

const TERMINAL_PERIOD: Duration = Duration::from_secs(10);
/// Nobody watches a log file, and this adds under a megabyte a month to it.
const LOG_FILE_PERIOD: Duration = Duration::from_secs(600);
/// After this long without a coordinator, a new volunteer is told what may be wrong.
const JOIN_PATIENCE: Duration = Duration::from_secs(10);

/// Remembers what has been said, so that little is repeated.
pub struct Narrator {
    state: State,
    period: Duration,
    next_progress: Instant,
    finished: u64,
    update: Option<String>,
    job: Option<JobId>,
    /// `None` once the worker has joined, or the advice has been given.
    advise_at: Option<Instant>,
}

impl Narrator {
    pub fn new() -> Self {
        let period = if io::stderr().is_terminal() { TERMINAL_PERIOD } else { LOG_FILE_PERIOD };
        Self {
            state: State::Starting,
            period,
            next_progress: Instant::now(),
            finished: 0,
            update: None,
            job: None,
            advise_at: None,
        }
    }

    /// Logs whatever in the report is news.
    pub fn tell(&mut self, report: &Report) {
        match (std::mem::replace(&mut self.state, report.state), report.state) {
            (before, now) if before == now => {}
            (_, State::Starting) => {}
            (State::Starting, State::Running) => self.advise_at = Some(Instant::now() + JOIN_PATIENCE),
            (_, State::Running) => tracing::info!("Resumed"),
            _ => tracing::info!("{}", report.summary),
        }
        if self.update != report.update {
            self.update = report.update.clone().inspect(|news| tracing::info!("{news}"));
        }
        self.introduce_job(report);
        self.tell_progress(report);
        self.advise(report);
    }

    fn introduce_job(&mut self, Report { jobs, .. }: &Report) {
        if let [JobAtWork { id, purpose: Some(purpose), .. }] = &jobs[..]
            && self.job.replace(*id) != Some(*id)
        {
            tracing::info!("Helping with job {id}. {purpose}");
        }
    }

    fn tell_progress(&mut self, Report { status, summary, .. }: &Report) {
        let has_news = !status.attempts.is_empty() || status.finished > self.finished;
        if has_news && Instant::now() >= self.next_progress {
            (self.finished, self.next_progress) = (status.finished, Instant::now() + self.period);
            tracing::info!("{summary}. So far {}", report::totals(status));
        }
    }

    fn advise(&mut self, Report { status, id, .. }: &Report) {
        match &status.offline {
            Some(why) if id.is_some() && status.incompatible.is_none() => {
                if self.advise_at.take_if(|at| *at <= Instant::now()).is_some() {
                    tracing::warn!(
                        "cannot reach the grid ({why}). Still trying. If your connection works, the grid may be \
                         down or the invitation out of date: ask its operator"
                    );
                }
            }
            _ => self.advise_at = None,
        }
    }
}
