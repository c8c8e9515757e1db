//! A worker on somebody's PC: it keeps to its hours, obeys the notes in its folder, and leaves politely.

use std::{convert::Infallible, io, sync::Arc, time::Duration};

use anyhow::Context;
use assay_kernel::Catalog;
use bytesize::ByteSize;
use tokio::time::{sleep, timeout};

use crate::{
    Config, Error, Hours, Worker,
    ceiling::Ceiling,
    home::{Home, Note},
    report::{Report, State},
};

pub const GLANCE: Duration = Duration::from_millis(250);
pub const CREDIT_TIMEOUT: Duration = Duration::from_secs(3);
/// After this long without a coordinator, a new volunteer is told what may be wrong.
const JOIN_PATIENCE: Duration = Duration::from_secs(10);

pub struct Manners {
    pub hours: Option<Hours>,
    pub hand_over: Duration,
}

struct Daemon {
    worker: Worker,
    home: Home,
    manners: Manners,
    ceiling: Arc<Ceiling>,
    limits: String,
}

pub async fn run(config: Config, manners: Manners, catalog: Arc<dyn Catalog>) -> anyhow::Result<()> {
    let home = Home::new(&config.dir);
    let unusable = |cause| Error::Folder { dir: home.path().to_owned(), cause };
    let _lock = claim(&home).await.map_err(unusable)?;
    home.take_down(Note::Leave).and_then(|()| home.save_invitation(&config.invitation)).map_err(unusable)?;
    let ceiling = Arc::new(Ceiling::over(&config.limits));
    ceiling.enforce().context("cannot enforce the memory limit")?;
    let limits = describe(&config, &ceiling, &manners);
    let daemon = Daemon { worker: Worker::start(config, catalog).await?, home, manners, ceiling, limits };
    let outcome = daemon.live().await;

    let Daemon { worker, home, .. } = daemon;
    worker.close().await;
    if home.has(Note::Leave) {
        home.clear().and_then(|()| home.take_down(Note::Leave)).context("cannot delete the job data")?;
    }
    outcome
}

/// A command that checks for a daemon holds the lock for an instant, so one refusal proves nothing.
async fn claim(home: &Home) -> io::Result<std::fs::File> {
    for _ in 0..4 {
        if let Some(lock) = home.lock()? {
            return Ok(lock);
        }
        sleep(GLANCE).await;
    }
    Err(io::Error::other("another worker is running there"))
}

fn describe(
    Config { limits, upload, download, .. }: &Config,
    ceiling: &Ceiling,
    manners: &Manners,
) -> String {
    let [memory, disk] = [ceiling.size(), ByteSize(limits.disk_bytes)].map(|size| size.display().si());
    let cores = if limits.cores == 1 { "1 core".into() } else { format!("{} cores", limits.cores) };
    let hours = manners.hours.map_or("at any hour".into(), |hours| hours.to_string());
    format!("{cores}, {memory} of memory, {disk} of disk, {upload} up, {download} down, {hours}")
}

impl Daemon {
    async fn live(&self) -> anyhow::Result<()> {
        tokio::select! {
            biased;
            () = self.work() => {}
            asked = asked_to_stop() => asked?,
            refusal = self.worker.runner().stopped() => return Err(refusal.into()),
            never = self.greet() => match never {},
            never = self.answer_status(false) => match never {},
        }
        self.ceiling.begin_leaving();
        tracing::info!("handing over what this worker holds; interrupt again to stop at once");
        tokio::select! {
            handed_over = self.worker.hand_over(self.manners.hand_over) => match handed_over {
                true => tracing::info!("nothing depends on this worker any more. Thank you"),
                false => tracing::info!("stopped before the hand-over was done; the grid will make up for it"),
            },
            asked = asked_to_stop() => asked?,
            never = self.answer_status(true) => match never {},
        }
        Ok(())
    }

    /// Until told to leave.
    async fn work(&self) {
        while !self.home.has(Note::Leave) {
            self.worker.runner().set_paused(self.state() != State::Running);
            sleep(GLANCE).await;
        }
    }

    fn state(&self) -> State {
        match self.manners.hours {
            _ if self.home.has(Note::Paused) => State::Paused,
            Some(hours) if !hours.contain(jiff::ZonedDateTime::now().time()) => State::OutOfHours,
            _ => State::Running,
        }
    }

    async fn greet(&self) -> Infallible {
        let runner = self.worker.runner();
        tracing::info!("worker {} will use {}", self.worker.id(), self.limits);
        if self.state() == State::Paused {
            tracing::info!("it is paused; `assay worker resume` lets it work");
        }
        if timeout(JOIN_PATIENCE, runner.joined()).await.is_err() && runner.status().incompatible.is_none() {
            tracing::warn!(
                "cannot reach the grid ({}). Still trying. If your connection works, the grid may be down or \
                 the invitation out of date: ask its operator",
                runner.status().offline.unwrap_or_default()
            );
        }
        std::future::pending().await
    }

    async fn answer_status(&self, leaving: bool) -> Infallible {
        loop {
            sleep(GLANCE).await;
            if !self.home.has(Note::StatusWanted) {
                continue;
            }
            let report = Report {
                credit: timeout(CREDIT_TIMEOUT, self.worker.credit()).await.ok().flatten(),
                id: self.worker.id(),
                state: if leaving { State::Leaving } else { self.state() },
                limits: self.limits.clone(),
                status: self.worker.status(),
            };
            if let Err(error) = self.home.save_report(&report).and(self.home.take_down(Note::StatusWanted)) {
                tracing::warn!(%error, "cannot write the status");
            }
        }
    }
}

/// Ctrl-C, or what a service manager sends.
async fn asked_to_stop() -> io::Result<()> {
    #[cfg(unix)]
    let mut terminate = tokio::signal::unix::signal(tokio::signal::unix::SignalKind::terminate())?;
    #[cfg(windows)]
    let mut terminate = tokio::signal::windows::ctrl_shutdown()?;
    tokio::select! {
        interrupted = tokio::signal::ctrl_c() => interrupted,
        _ = terminate.recv() => Ok(()),
    }
}
