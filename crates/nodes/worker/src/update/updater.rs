//! When the daemon looks for an update, and what it tells the owner meanwhile.

use std::{
    path::{Path, PathBuf},
    time::Instant,
};

use assay_limits::RateLimiter;
use assay_protocol::Incompatible;
use assay_runner::RunnerStatus;
use futures::FutureExt;
use semver::Version;
use tokio_util::task::AbortOnDropHandle;

use super::{Error, confirm, fetch_newer, verified_program};
use crate::{params::UPDATE_CHECK_EVERY, settings::Settings};

/// Gets a newer release while the grid says that this one is too old, if the owner allows it.
pub struct Updater {
    worker_dir: PathBuf,
    step: UpdateStep,
    /// However often a coordinator changes its mind, the download site is not asked before this.
    next_check: Instant,
    /// Why the last check brought no update.
    failure: Option<String>,
    has_confirmed: bool,
    /// Keeps a download to the owner's rate, and counts its bytes.
    limiter: RateLimiter,
    counted_bytes: u64,
}

enum UpdateStep {
    NotNeeded,
    NotAllowed,
    Waiting,
    Fetching(AbortOnDropHandle<Result<Version, Error>>),
    Ready(Version),
}

impl Updater {
    pub fn new(worker_dir: &Path) -> Self {
        Self {
            worker_dir: worker_dir.to_owned(),
            step: UpdateStep::NotNeeded,
            next_check: Instant::now(),
            failure: None,
            has_confirmed: false,
            limiter: RateLimiter::default(),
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
        self.step = match std::mem::replace(&mut self.step, UpdateStep::NotNeeded) {
            _ if !is_too_old && !lacks_newer_programs(status) => UpdateStep::NotNeeded,
            _ if !settings.allow_updates => UpdateStep::NotAllowed,
            UpdateStep::Fetching(mut task) => match (&mut task).now_or_never() {
                None => UpdateStep::Fetching(task),
                Some(Ok(Ok(version))) => UpdateStep::Ready(version),
                Some(Ok(Err(error))) => self.fail(error),
                Some(Err(panic)) => self.fail(panic),
            },
            UpdateStep::Ready(version) => UpdateStep::Ready(version),
            // An owner who has just allowed updates expects one now.
            UpdateStep::NotAllowed => self.fetch(),
            _ if Instant::now() >= self.next_check => self.fetch(),
            _ => UpdateStep::Waiting,
        };
    }

    /// Stops a download, because the worker has disconnected.
    pub fn stop(&mut self) {
        self.step = UpdateStep::NotNeeded;
    }

    /// Whether a verified release waits for [`Self::restart`].
    pub fn is_ready(&self) -> bool {
        matches!(self.step, UpdateStep::Ready(_))
    }

    /// Hands the process over to the release that is ready. It returns only if there is none, or that fails.
    pub fn restart(&mut self) {
        if let UpdateStep::Ready(version) = &self.step {
            self.step = match verified_program(&self.worker_dir, version) {
                Ok(program) => self.fail(crate::restart::exec(&program)),
                Err(error) => self.fail(error),
            };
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
            UpdateStep::NotNeeded => return None,
            UpdateStep::NotAllowed => {
                "It may not update itself, and the project needs a newer release. Install that, or allow updates".into()
            },
            UpdateStep::Fetching(_) => "Getting a newer release".into(),
            UpdateStep::Waiting => {
                let why = self.failure.as_deref().unwrap_or("the last download was interrupted");
                format!("It has not updated itself, and will look again: {why}")
            }
            UpdateStep::Ready(_) => "A newer release is downloaded, and its signature is good".into(),
        })
    }

    fn fetch(&mut self) -> UpdateStep {
        (self.next_check, self.failure) = (Instant::now() + UPDATE_CHECK_EVERY, None);
        let (dir, limiter) = (self.worker_dir.clone(), self.limiter.clone());
        UpdateStep::Fetching(AbortOnDropHandle::new(tokio::spawn(
            async move { fetch_newer(&dir, limiter).await },
        )))
    }

    fn fail(&mut self, error: impl Into<anyhow::Error>) -> UpdateStep {
        self.failure = Some(format!("{:#}", error.into()));
        UpdateStep::Waiting
    }
}

/// Only a newer release can bring a program that this one lacks. A grid of the same release may have more of them, if it was
/// built with the lab.
fn lacks_newer_programs(status: &RunnerStatus) -> bool {
    let version = |release: &str| Version::parse(release).ok();
    !status.missing_programs.is_empty()
        && status.grid_release.as_deref().and_then(version) > version(&assay_runner::release())
}
