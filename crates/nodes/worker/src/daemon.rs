//! The long-running process on a volunteer's PC.
//!
//! It waits until it may connect, runs one [`Worker`] until it has to disconnect, and repeats. Four times a second
//! it reads the owner's settings and flag files, the sensors and the data count. It then pauses, resumes or stops
//! the worker accordingly, and publishes a [`StatusReport`].
//!
//! Before any pause the worker *drains*: it asks for no more work, and finishes what it has. A task that is dropped
//! must be done again, and the scheduler would take the worker for one that stalls. Before it disconnects, it *hands
//! over*: it serves its outputs until the grid no longer needs them.

use std::{
    convert::Infallible,
    io::{self, IsTerminal},
    pin::pin,
    sync::Arc,
    time::Duration,
};

use anyhow::Context;
use assay_program::Catalog;
use assay_protocol::Invitation;
use assay_runner::RunnerStatus;
use jiff::{ZonedDateTime, civil::Date};
use tokio::{
    sync::{Notify, watch},
    time::{Instant, sleep},
};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};

use crate::{
    Config, Error, Worker,
    data_usage::{DataBudget, DataUsage},
    floods::{Junk, Retreat},
    folder::{FlagFile, StateFile, WorkerFolder},
    grid_info::GridInfo,
    memory_limit::MemoryLimit,
    new_key::{NewKey, Sharing},
    page::Page,
    params::{RESTART_AFTER, RETRY_AFTER, TICK},
    progress_log::ProgressLog,
    report::{self, StatusReport, WorkerState},
    sensors::Sensors,
    settings::{Changes, Settings},
    signals::StopSignals,
    update::Updater,
    worker::Closed,
};

/// For how many ticks a daemon that starts tries to get its folder.
pub const CLAIM_TRIES: u32 = 4;

/// What the command line decides, apart from the worker's own [`Config`].
pub struct DaemonOptions {
    pub folder: WorkerFolder,
    /// Both of these are saved once the folder is ours.
    pub invitation: Option<Invitation>,
    pub changes: Changes,
    /// The longest that draining may take, and the longest that a hand-over may.
    pub drain_timeout: Duration,
    /// Whether to wait, instead of exiting, when the worker is refused or cannot start.
    pub keep_running: bool,
    /// Whether to serve the local page. Without one, nobody is taken to be watching.
    pub has_page: bool,
}

/// Makes the configuration of each worker that the daemon starts.
pub type Configure<'a> = &'a dyn Fn(Invitation, &Settings) -> anyhow::Result<Config>;

struct Daemon {
    folder: WorkerFolder,
    options: DaemonOptions,
    catalog: Arc<dyn Catalog>,
    settings: Settings,
    are_settings_damaged: bool,
    memory_limit: Arc<MemoryLimit>,
    sensors: Sensors,
    usage: DataUsage,
    /// How much of the present worker's traffic `usage` has counted.
    counted_bytes: u64,
    junk: Junk,
    /// What the junk calls for, and what it called for when the present worker started.
    retreat: Retreat,
    retreat_at_start: Retreat,
    signals: StopSignals,
    /// The first request to stop begins the hand-over, and the second ends it.
    stop_requests: u32,
    blocked: Option<Blocked>,
    /// The last invitation that the grid admitted. It is taken up again if the grid refuses the next.
    admitted: Option<Invitation>,
    new_code_refused: Option<String>,
    /// The last worker, while its kernels may still run.
    closed: Option<Closed>,
    new_key: NewKey,
    updater: Updater,
    progress_log: ProgressLog,
    reports: watch::Sender<StatusReport>,
    info: Arc<GridInfo>,
    status_wanted: Arc<Notify>,
}

/// Why the last worker was refused or could not start. A new invitation lifts it at once.
struct Blocked {
    why: String,
    invitation: Invitation,
    until: Instant,
}

/// Runs until it is told to stop.
pub async fn run(
    options: DaemonOptions,
    configure: Configure<'_>,
    catalog: Arc<dyn Catalog>,
) -> anyhow::Result<()> {
    let folder = options.folder.clone();
    let unusable = |cause| Error::Folder { dir: folder.path().to_owned(), cause };
    let _lock = claim(&folder).await.map_err(unusable)?;
    [FlagFile::Stop, FlagFile::Leave, FlagFile::Uninstalled]
        .into_iter()
        .try_for_each(|flag| folder.clear_flag(flag))
        .map_err(unusable)?;
    options.invitation.iter().try_for_each(|it| folder.save_invitation(it)).map_err(unusable)?;
    folder.remove(StateFile::PageLink).map_err(unusable)?;

    let page = if options.has_page { bind_page(&folder).await } else { None };
    let mut daemon = Daemon::new(options, catalog)?;
    let (reports, info) = (daemon.reports.subscribe(), daemon.info.clone());
    let closing = CancellationToken::new();
    let page = page.map(|page| page.serve(folder.clone(), reports.clone(), info.clone(), closing.clone()));
    let page = page.map(|serving| AbortOnDropHandle::new(tokio::spawn(serving)));
    let answers = answer_status(&folder, daemon.status_wanted.clone(), reports, info);
    let outcome = tokio::select! {
        outcome = daemon.connect_while_allowed(configure) => outcome,
        never = answers => match never {},
    };
    closing.cancel();
    if let Some(page) = page {
        let _ = page.await;
    }
    if folder.has_flag(FlagFile::Leave) {
        folder
            .delete_job_data()
            .and_then(|()| folder.clear_flag(FlagFile::Leave))
            .context("cannot delete the job data")?;
    }
    outcome
}

/// Takes the folder's lock. It tries a few times, because a command that checks for a daemon holds the lock for an
/// instant.
async fn claim(folder: &WorkerFolder) -> io::Result<std::fs::File> {
    for _ in 0..CLAIM_TRIES {
        if let Some(lock) = folder.lock()? {
            return Ok(lock);
        }
        sleep(TICK).await;
    }
    Err(io::Error::other("another worker is running there"))
}

/// The worker is useful without its page, so a failure is only logged.
async fn bind_page(folder: &WorkerFolder) -> Option<Page> {
    let page = Page::bind(folder)
        .await
        .inspect_err(|error| tracing::warn!(%error, "cannot serve the local page"))
        .ok()?;
    // Others may be able to read a log.
    if io::stderr().is_terminal() {
        tracing::info!("see what it does, and change its limits, at {}", page.link);
    }
    Some(page)
}

/// Runs beside the daemon's loop, so that waiting for a coordinator delays no limit.
async fn answer_status(
    folder: &WorkerFolder,
    wanted: Arc<Notify>,
    reports: watch::Receiver<StatusReport>,
    info: Arc<GridInfo>,
) -> Infallible {
    loop {
        wanted.notified().await;
        let before = reports.borrow().clone();
        info.refresh(&before).await;
        let report = info.complete(reports.borrow().clone());
        // Whoever asked reads the file once the flag is gone, and must not take the last status for this one.
        let written = folder.write(StateFile::Status, &report);
        let is_stale = written.is_err() && folder.remove(StateFile::Status).is_err();
        let answered = if is_stale { Ok(()) } else { folder.clear_flag(FlagFile::StatusWanted) };
        if let Err(error) = written.and(answered) {
            tracing::warn!(%error, "cannot write the status");
        }
    }
}

fn needs_new_key(error: &anyhow::Error) -> bool {
    error.chain().any(|cause| cause.to_string().ends_with(assay_protocol::KEY_OF_ANOTHER_ACCOUNT))
}

/// The local date.
pub fn today() -> Date {
    ZonedDateTime::now().date()
}

impl Daemon {
    fn new(options: DaemonOptions, catalog: Arc<dyn Catalog>) -> anyhow::Result<Self> {
        let folder = options.folder.clone();
        let settings = folder.change_settings(options.changes)?;
        let (usage, memory_limit) =
            (DataUsage::load(&folder, &settings)?, Arc::new(MemoryLimit::over(&settings)));
        memory_limit.enforce().context("cannot enforce the memory limit")?;
        let report =
            StatusReport::new(WorkerState::Starting, settings, usage.month(&settings, today()), None);
        Ok(Self {
            updater: Updater::new(folder.path()),
            info: Arc::new(GridInfo::load(&folder)),
            junk: Junk::load(&folder),
            retreat: Retreat::None,
            retreat_at_start: Retreat::None,
            catalog,
            folder,
            options,
            settings,
            are_settings_damaged: false,
            memory_limit,
            sensors: Sensors::default(),
            usage,
            counted_bytes: 0,
            signals: StopSignals::listen()?,
            stop_requests: 0,
            blocked: None,
            admitted: None,
            new_code_refused: None,
            closed: None,
            new_key: NewKey::default(),
            progress_log: ProgressLog::new(),
            reports: watch::Sender::new(report),
            status_wanted: Arc::default(),
        })
    }

    async fn connect_while_allowed(&mut self, configure: Configure<'_>) -> anyhow::Result<()> {
        let mut has_new_key_for = None;
        while let Some(invitation) = self.wait_until_allowed().await {
            self.new_code_refused.take_if(|_| self.admitted.as_ref() != Some(&invitation));
            let mut config = configure(invitation.clone(), &self.settings)?;
            let is_key_chosen = config.key.is_some();
            let may_take_new_key = !is_key_chosen && has_new_key_for.as_ref() != Some(&invitation);
            config.key = config.key.or_else(|| self.new_key.on_trial());
            let started = Instant::now();
            let outcome = self.run_worker(config).await;
            self.new_key.note_run(started.elapsed());
            let is_turned_away = outcome
                .as_ref()
                .is_err_and(|it| matches!(it.downcast_ref(), Some(assay_runner::JoinError::TurnedAway(_))));
            let sharing = outcome.as_ref().err().and_then(|it| self.new_key.after(it, is_key_chosen));
            let mut discards_key = false;
            self.admitted.take_if(|it| is_turned_away && *it == invitation);
            let goes_on = match (sharing, outcome) {
                (Some(Sharing::TriesNewKey), _) => {
                    tracing::warn!("{}. It tries a new key", assay_protocol::KEY_IN_USE);
                    Ok(())
                }
                (Some(Sharing::Waits(why)), _) => {
                    let until = Instant::now() + self.new_key.next_pause();
                    self.blocked = Some(Blocked { why, invitation, until });
                    Ok(())
                }
                (None, Err(error)) if needs_new_key(&error) && may_take_new_key => {
                    tracing::info!("{error:#}. The worker takes a new key");
                    (discards_key, has_new_key_for) = (true, Some(invitation));
                    Ok(())
                }
                (None, Err(error)) if is_turned_away && self.admitted.is_some() => {
                    self.take_earlier_code(&error)
                }
                (None, Err(error)) if self.options.keep_running => {
                    let is_broken = matches!(error.downcast_ref(), Some(assay_runner::JoinError::Broken(_)));
                    // The next start makes room.
                    let is_full = error
                        .downcast_ref()
                        .is_some_and(|it: &std::io::Error| it.kind() == std::io::ErrorKind::StorageFull);
                    let pause = if is_broken || is_full { RESTART_AFTER } else { RETRY_AFTER };
                    let (why, until) = (format!("{error:#}"), Instant::now() + pause);
                    self.blocked = Some(Blocked { why, invitation, until });
                    Ok(())
                }
                (None, outcome) => outcome,
            };
            // Only a process that exits need not wait for them.
            if let Some(closed) = self.closed.take().filter(|_| goes_on.is_ok() && !self.is_stopping()) {
                closed.kernels.await;
            }
            // No coordinator will tell it when those jobs have ended.
            if is_turned_away && let Err(error) = self.folder.delete_job_data() {
                tracing::warn!(%error, "cannot delete the job data");
            }
            goes_on?;
            if discards_key {
                self.folder.discard_key().context("cannot replace the worker's key")?;
            }
        }
        Ok(())
    }

    fn take_earlier_code(&mut self, refusal: &anyhow::Error) -> anyhow::Result<()> {
        let why = format!("The new code was not taken, and the earlier one stays: {refusal:#}");
        tracing::warn!("{why}");
        self.new_code_refused = Some(why);
        let saved = self.admitted.iter().try_for_each(|earlier| self.folder.save_invitation(earlier));
        saved.context("cannot save the earlier invitation")
    }

    /// Returns the invitation to connect with, or `None` when told to stop.
    async fn wait_until_allowed(&mut self) -> Option<Invitation> {
        while !self.is_stopping() {
            self.follow_settings(None);
            let invitation = self.folder.invitation();
            self.blocked
                .take_if(|it| it.until <= Instant::now() || Some(&it.invitation) != invitation.as_ref());
            match (&invitation, &self.blocked) {
                (None, _) => self.publish(WorkerState::NeedsInvitation, None),
                (_, Some(Blocked { why, .. })) => {
                    self.publish(WorkerState::Blocked, Some(report::offline(why)))
                }
                _ if self.usage.data_budget(&self.settings, today(), 0) >= DataBudget::Closing => {
                    self.publish(WorkerState::DataCapReached, None);
                }
                _ => return invitation,
            }
            self.tick().await;
        }
        None
    }

    async fn run_worker(&mut self, mut config: Config) -> anyhow::Result<()> {
        self.count_junk(0);
        let has_fixed_port = config.bind.is_some_and(|address| address.port() != 0);
        self.retreat_at_start =
            if has_fixed_port { self.retreat.max(Retreat::AnotherPort) } else { self.retreat };
        if self.retreat == Retreat::NoUdp {
            tracing::warn!(
                "strangers have flooded this worker's port, so it uses no UDP until the month's count starts again"
            );
            config.relay_only = true;
        }
        self.publish(WorkerState::Starting, None);
        // Job data can be made again. Only a coordinator would have it deleted, and none is asked until the count is saved.
        self.save_data_count().or_else(|error| match self.folder.delete_job_data() {
            Ok(()) => self.save_data_count(),
            Err(_) => Err(error),
        })?;
        let invitation = config.invitation.clone();
        let worker = Worker::start(config, self.catalog.clone()).await?;
        tracing::info!("worker {} will use {}", worker.id(), self.settings.describe());
        self.info.ask_through(Some(worker.asker()));
        let outcome = tokio::select! {
            biased;
            outcome = self.work_and_hand_over(&worker, &invitation) => outcome,
            refusal = worker.runner().stopped() => Err(refusal.into()),
        };
        self.updater.stop();
        self.info.ask_through(None);
        let closed = worker.close().await;
        self.usage.add(closed.traffic_bytes.saturating_sub(std::mem::take(&mut self.counted_bytes)), today());
        if !self.folder.has_gone() {
            self.settle_data_count();
        }
        self.closed = Some(closed);
        outcome
    }

    async fn work_and_hand_over(&mut self, worker: &Worker, invitation: &Invitation) -> anyhow::Result<()> {
        let relay_only = self.settings.relay_only;
        self.work(worker, invitation, relay_only).await?;
        // A hand-over would go on showing an address that the owner has just asked to hide, or that is flooded.
        if self.settings.relay_only != relay_only || self.retreat > self.retreat_at_start {
            return Ok(());
        }
        let mut hand_over = pin!(worker.hand_over(self.options.drain_timeout));
        loop {
            let (status, data_budget) = self.observe(worker)?;
            if self.stop_requests > 1
                || data_budget == DataBudget::Spent
                || self.retreat > self.retreat_at_start
            {
                return Ok(());
            }
            self.publish_for(worker, WorkerState::Leaving, status);
            tokio::select! {
                is_done = &mut hand_over => break match is_done {
                    true => tracing::info!("nothing depends on this worker any more. Thank you"),
                    false => tracing::info!("stopped before the hand-over was done; the grid will redo what it still needs"),
                },
                () = self.tick() => {}
            }
        }
        Ok(())
    }

    /// Works, pausing when there is a reason to, until it is told to stop, is given another invitation or
    /// another way to connect, or has used its data.
    async fn work(
        &mut self,
        worker: &Worker,
        invitation: &Invitation,
        relay_only: bool,
    ) -> anyhow::Result<()> {
        let mut draining_since = None;
        while !self.is_stopping()
            && self.settings.relay_only == relay_only
            && self.retreat <= self.retreat_at_start
            && (self.retreat == Retreat::NoUdp) == (self.retreat_at_start == Retreat::NoUdp)
            && self.folder.invitation().is_none_or(|saved| saved == *invitation)
        {
            let (status, data_budget) = self.observe(worker)?;
            if status.offline.is_none() {
                self.admitted = Some(invitation.clone());
            }
            let state = self.reason_to_pause(data_budget).unwrap_or(WorkerState::Running);
            let has_drained = draining_since.is_some_and(|since| self.has_drained(&status, since));
            match state {
                _ if data_budget == DataBudget::Spent
                    || (data_budget == DataBudget::Closing && has_drained) =>
                {
                    break;
                }
                WorkerState::Updating if has_drained => {
                    self.settle_data_count();
                    self.updater.restart();
                }
                WorkerState::Running => worker.runner().set_paused(false),
                _ if has_drained => worker.runner().set_paused(true),
                _ => worker.runner().drain(),
            }
            draining_since =
                (state != WorkerState::Running).then(|| draining_since.unwrap_or_else(Instant::now));
            self.publish_for(worker, state, status);
            self.tick().await;
        }
        Ok(())
    }

    fn reason_to_pause(&self, data_budget: DataBudget) -> Option<WorkerState> {
        let reasons = [
            (self.updater.is_ready(), WorkerState::Updating),
            (self.folder.has_flag(FlagFile::Paused), WorkerState::Paused),
            (data_budget >= DataBudget::Low, WorkerState::DataLow),
            (!self.settings.hours.contain(ZonedDateTime::now().time()), WorkerState::OutOfHours),
            (self.sensors.is_on_battery, WorkerState::OnBattery),
            (self.sensors.is_busy(), WorkerState::PcBusy),
        ];
        reasons.into_iter().find_map(|(applies, state)| applies.then_some(state))
    }

    fn has_drained(&self, status: &RunnerStatus, since: Instant) -> bool {
        status.attempts.is_empty()
            || since.elapsed() >= self.options.drain_timeout
            || self.folder.has_flag(FlagFile::PauseNow)
    }

    /// Catches up with the settings, the sensors and the worker's traffic.
    fn observe(&mut self, worker: &Worker) -> anyhow::Result<(RunnerStatus, DataBudget)> {
        self.follow_settings(Some(worker));
        self.sensors.sample(&self.settings);
        let status = worker.status();
        if status.offline.is_none() {
            self.new_key.keep(&self.folder);
        }
        let traffic_bytes = status.sent_bytes + status.received_bytes;
        self.usage.add(traffic_bytes - std::mem::replace(&mut self.counted_bytes, traffic_bytes), today());
        self.count_junk(worker.take_junk_bytes());
        self.updater.follow(&status, &self.settings);
        self.usage.add(self.updater.take_downloaded_bytes(), today());
        self.save_data_count()?;
        worker.allow_traffic_up_to(self.usage.prepaid_bytes(&self.settings).map(|it| traffic_bytes + it));
        let data_budget = self.usage.data_budget(&self.settings, today(), status.disk_bytes);
        Ok((status, data_budget))
    }

    fn count_junk(&mut self, bytes: i64) {
        self.retreat = self.junk.add(bytes, self.usage.month(&self.settings, today()), &self.folder);
    }

    /// A cap whose count cannot be saved could not be kept, so that is an error.
    fn save_data_count(&mut self) -> anyhow::Result<()> {
        let saved = self.usage.save_ahead(&self.settings, today());
        let saved = if self.settings.monthly_data.0.is_some() { saved } else { Ok(()) };
        saved.context("cannot save the count of this month's data. Is the disk full?")
    }

    /// Saves the exact count, when no more traffic is expected of this process.
    fn settle_data_count(&mut self) {
        if let Err(error) = self.usage.settle(today()) {
            tracing::warn!(%error, "cannot save the count of this month's data");
        }
    }

    /// If the file is missing or damaged, the limits stay as they are.
    fn follow_settings(&mut self, worker: Option<&Worker>) {
        let saved = self.folder.saved_settings();
        let were_damaged = std::mem::replace(&mut self.are_settings_damaged, saved.is_err());
        match saved {
            Ok(Some(settings)) if settings != self.settings => {
                tracing::info!("the limits are now {}", settings.describe());
                self.settings = settings;
                self.memory_limit.follow(&settings);
                worker.inspect(|worker| worker.follow(&settings));
            }
            Err(error) if !were_damaged => tracing::warn!("{error}"),
            _ => {}
        }
    }

    fn publish(&mut self, state: WorkerState, status: Option<RunnerStatus>) {
        self.send(StatusReport::new(state, self.settings, self.usage.month(&self.settings, today()), status));
    }

    fn publish_for(&mut self, worker: &Worker, state: WorkerState, status: RunnerStatus) {
        let month = self.usage.month(&self.settings, today());
        let jobs = report::active_jobs(&status, &*self.catalog);
        self.send(StatusReport {
            id: Some(worker.id()),
            jobs,
            update: self.updater.describe(),
            proxy_trouble: status.offline.as_ref().and_then(|_| worker.proxy_trouble()),
            ..StatusReport::new(state, self.settings, month, Some(status))
        });
    }

    fn send(&mut self, report: StatusReport) {
        let report = StatusReport { new_code_refused: self.new_code_refused.clone(), ..report };
        self.progress_log.update(&report);
        if self.options.has_page {
            self.info.learn_project(&report);
        }
        let is_settled = report.state != WorkerState::Starting;
        self.reports.send_replace(report);
        if is_settled && self.folder.has_flag(FlagFile::StatusWanted) {
            self.status_wanted.notify_waiters();
        }
    }

    async fn tick(&mut self) {
        tokio::select! {
            () = sleep(TICK) => {}
            () = self.signals.next() => self.stop_requests += 1,
        }
        if self.folder.has_flag(FlagFile::Stop) || self.folder.has_flag(FlagFile::Leave) {
            self.stop_requests = self.stop_requests.max(1);
        }
        // Its pause and its limits went with the folder, and no command can reach it.
        if self.stop_requests < 2 && self.folder.has_gone() {
            tracing::warn!(
                "the worker's folder has been moved or deleted. Start it again, with its new --dir"
            );
            self.stop_requests = 2;
        }
        if self.is_stopping() && !self.memory_limit.begin_leaving() {
            tracing::info!("stopping; interrupt again to stop at once");
        }
    }

    fn is_stopping(&self) -> bool {
        self.stop_requests > 0
    }
}
