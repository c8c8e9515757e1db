//! What the worker says in its terminal or its log: each change of state, and its progress now and then.

use std::{
    io::{self, IsTerminal},
    time::{Duration, Instant},
};

use assay_dataflow::JobId;

use crate::{
    params::{JOIN_ADVICE_AFTER, LOG_FILE_PERIOD, TERMINAL_PERIOD},
    report::{self, ActiveJob, StatusReport, WorkerState},
};

/// Remembers what has been said, so that little is repeated.
pub struct ProgressLog {
    state: WorkerState,
    period: Duration,
    next_progress: Instant,
    finished: u64,
    update: Option<String>,
    job: Option<JobId>,
    /// `None` once the worker has joined, or the advice has been given.
    advise_at: Option<Instant>,
}

impl ProgressLog {
    pub fn new() -> Self {
        let period = if io::stderr().is_terminal() { TERMINAL_PERIOD } else { LOG_FILE_PERIOD };
        Self {
            state: WorkerState::Starting,
            period,
            next_progress: Instant::now(),
            finished: 0,
            update: None,
            job: None,
            advise_at: None,
        }
    }

    /// Logs what has changed since the last report.
    pub fn update(&mut self, report: &StatusReport) {
        match (std::mem::replace(&mut self.state, report.state), report.state) {
            (before, now) if before == now => {}
            (_, WorkerState::Starting) => {}
            (WorkerState::Starting, WorkerState::Running) => {
                self.advise_at = Some(Instant::now() + JOIN_ADVICE_AFTER)
            }
            (_, WorkerState::Running) => tracing::info!("Resumed"),
            _ => tracing::info!("{}", report.summary),
        }
        if self.update != report.update {
            self.update = report.update.clone().inspect(|message| tracing::info!("{message}"));
        }
        self.log_new_job(report);
        self.log_progress(report);
        self.advise(report);
    }

    fn log_new_job(&mut self, StatusReport { jobs, .. }: &StatusReport) {
        if let [ActiveJob { id, purpose: Some(purpose), .. }] = &jobs[..]
            && self.job.replace(*id) != Some(*id)
        {
            tracing::info!("Helping with job {id}. {purpose}");
        }
    }

    fn log_progress(&mut self, StatusReport { status, summary, .. }: &StatusReport) {
        let has_progress = !status.attempts.is_empty() || status.finished > self.finished;
        if has_progress && Instant::now() >= self.next_progress {
            (self.finished, self.next_progress) = (status.finished, Instant::now() + self.period);
            tracing::info!("{summary}. So far {}", report::totals(status));
        }
    }

    fn advise(&mut self, report: &StatusReport) {
        match report.last_try() {
            Some(why) => {
                if self.advise_at.take_if(|at| *at <= Instant::now()).is_some() {
                    let advice = match report.proxy_trouble {
                        Some(_) => "Check https_proxy, or show this to whoever runs your network or the grid",
                        None => {
                            "If your network needs a proxy, name it in https_proxy. Otherwise the grid may be down or \
                             the invitation out of date: ask its operator"
                        }
                    };
                    tracing::warn!("cannot reach the grid: {why}. Still trying. {advice}");
                }
            }
            None => self.advise_at = None,
        }
    }
}
