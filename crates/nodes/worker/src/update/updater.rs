//! When the daemon looks for an update, and what it tells the owner meanwhile.

use std::{
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use assay_net::Limiter;
use assay_protocol::Incompatible;
use assay_runner::RunnerStatus;
use futures::FutureExt;
use tokio_util::task::AbortOnDropHandle;

use super::{Error, confirm, fetch_newer};
use crate::settings::Settings;

/// A look costs the download site two small requests: 83 a second from 25,000 waiting workers.
const LOOK_EVERY: Duration = Duration::from_secs(10 * 60);

/// Gets a newer release while the grid says that this one is too old, if the owner allows it.
pub struct Updater {
    worker_dir: PathBuf,
    step: Step,
    /// However often a coordinator changes its mind, the download site is not asked before this.
    next_look: Instant,
    /// Why the last look brought no update.
    failure: Option<String>,
    has_confirmed: bool,
    /// Keeps a download to the owner's rate, and counts its bytes.
    limiter: Limiter,
    counted_bytes: u64,
}

enum Step {
    NotNeeded,
    NotAllowed,
    Waiting,
    Fetching(AbortOnDropHandle<Result<PathBuf, Error>>),
    Ready(PathBuf),
}

impl Updater {
    pub fn new(worker_dir: &Path) -> Self {
        Self {
            worker_dir: worker_dir.to_owned(),
            step: Step::NotNeeded,
            next_look: Instant::now(),
            failure: None,
            has_confirmed: false,
            limiter: Limiter::default(),
            counted_bytes: 0,
        }
    }

    /// Takes the next step, without waiting. Withdrawing the permission stops a download that is under way.
    pub fn follow(&mut self, status: &RunnerStatus, settings: &Settings) {
        let is_too_old = matches!(status.incompatible, Some(Incompatible::TooOld { .. }));
        // Being told that it is too old also shows that this program works, and can fetch its own successor.
        if !self.has_confirmed && (status.offline.is_none() || is_too_old) {
            confirm(&self.worker_dir);
            self.has_confirmed = true;
        }
        self.limiter.set_bytes_per_second(settings.download.bytes_per_second());
        self.step = match std::mem::replace(&mut self.step, Step::NotNeeded) {
            _ if !is_too_old && status.missing_programs.is_empty() => Step::NotNeeded,
            _ if !settings.allow_updates => Step::NotAllowed,
            Step::Fetching(mut task) => match (&mut task).now_or_never() {
                None => Step::Fetching(task),
                Some(Ok(Ok(program))) => Step::Ready(program),
                Some(Ok(Err(error))) => self.fail(error),
                Some(Err(panic)) => self.fail(panic),
            },
            Step::Ready(program) => Step::Ready(program),
            // An owner who has just allowed updates expects one now.
            Step::NotAllowed => self.fetch(),
            _ if Instant::now() >= self.next_look => self.fetch(),
            _ => Step::Waiting,
        };
    }

    /// Stops a download, because the worker has disconnected.
    pub fn stop(&mut self) {
        self.step = Step::NotNeeded;
    }

    /// Whether a verified release waits for [`Self::restart`].
    pub fn is_ready(&self) -> bool {
        matches!(self.step, Step::Ready(_))
    }

    /// Hands the process over to the release that is ready. It returns only if there is none, or that fails.
    pub fn restart(&mut self) {
        if let Step::Ready(program) = &self.step {
            self.step = self.fail(crate::restart::exec(program));
        }
    }

    /// The bytes downloaded since this was last called.
    pub fn take_downloaded_bytes(&mut self) -> u64 {
        let total = self.limiter.bytes();
        total - std::mem::replace(&mut self.counted_bytes, total)
    }

    /// A sentence for the owner, unless no update is needed.
    pub fn describe(&self) -> Option<String> {
        Some(match &self.step {
            Step::NotNeeded => return None,
            Step::NotAllowed => "It may not update itself. Install a newer release, or allow updates with `assay worker set --allow-updates yes`".into(),
            Step::Fetching(_) => "Getting a newer release".into(),
            Step::Waiting => {
                let why = self.failure.as_deref().unwrap_or("the last download was interrupted");
                format!("It has not updated itself, and will look again: {why}")
            }
            Step::Ready(_) => "A newer release is downloaded, and its signature is good".into(),
        })
    }

    fn fetch(&mut self) -> Step {
        (self.next_look, self.failure) = (Instant::now() + LOOK_EVERY, None);
        let (dir, limiter) = (self.worker_dir.clone(), self.limiter.clone());
        Step::Fetching(AbortOnDropHandle::new(tokio::spawn(async move { fetch_newer(&dir, limiter).await })))
    }

    fn fail(&mut self, error: impl Into<anyhow::Error>) -> Step {
        self.failure = Some(format!("{:#}", error.into()));
        Step::Waiting
    }
}
