//! The process that stays on a volunteer's PC.
//!
//! It waits until it may connect, runs one [`Worker`] until it has to disconnect, and repeats. Four times a second it
//! looks at the owner's settings and notes, the sensors and the data count, steers the worker by them, and publishes
//! a [`Report`].
//!
//! Whatever the reason for a pause, the worker first drains: it asks for no more work, and finishes what it has. A
//! task that is given up must be done again, and the scheduler cannot tell one who gives up from one who stalls.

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
use tokio_util::task::AbortOnDropHandle;

use crate::{
    Config, Error, Worker,
    ceiling::Ceiling,
    data_usage::{Allowance, DataUsage},
    grid_info::GridInfo,
    home::{Home, Note, Record},
    narrator::Narrator,
    page::Page,
    report::{self, Report, State},
    sensors::Sensors,
    settings::{Changes, Settings},
    signals::StopSignals,
    update::Updater,
};

/// How often the daemon looks around.
pub const TICK: Duration = Duration::from_millis(250);
/// How soon a worker that keeps running tries again after a refusal or a failed start. It may have been pardoned.
const RETRY_AFTER: Duration = Duration::from_secs(3600);

/// What the command line decides, apart from the worker's own [`Config`].
pub struct Options {
    pub home: Home,
    /// Both of these are saved once the folder is ours.
    pub invitation: Option<Invitation>,
    pub changes: Changes,
    /// The longest that draining may take, and the longest that a hand-over may.
    pub patience: Duration,
    /// Whether to wait, instead of exiting, when the worker is refused or cannot start.
    pub keep_running: bool,
    /// Whether to serve the local page. Without one, nobody is taken to be watching.
    pub has_page: bool,
}

/// Makes the configuration of each worker that the daemon starts.
pub type Configure<'a> = &'a dyn Fn(Invitation, &Settings) -> anyhow::Result<Config>;

struct Daemon {
    home: Home,
    options: Options,
    catalog: Arc<dyn Catalog>,
    settings: Settings,
    are_settings_damaged: bool,
    ceiling: Arc<Ceiling>,
    sensors: Sensors,
    usage: DataUsage,
    /// How much of the present worker's traffic `usage` has counted.
    counted_bytes: u64,
    signals: StopSignals,
    /// The first request to stop begins the hand-over, and the second ends it.
    stop_requests: u32,
    blocked: Option<Blocked>,
    updater: Updater,
    narrator: Narrator,
    reports: watch::Sender<Report>,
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
    options: Options,
    configure: Configure<'_>,
    catalog: Arc<dyn Catalog>,
) -> anyhow::Result<()> {
    let home = options.home.clone();
    let unusable = |cause| Error::Folder { dir: home.path().to_owned(), cause };
    let _lock = claim(&home).await.map_err(unusable)?;
    [Note::Stop, Note::Leave].into_iter().try_for_each(|note| home.take_down(note)).map_err(unusable)?;
    options.invitation.iter().try_for_each(|it| home.save_invitation(it)).map_err(unusable)?;
    home.remove(Record::PageLink).map_err(unusable)?;

    let page = if options.has_page { bind_page(&home).await } else { None };
    let mut daemon = Daemon::new(options, catalog)?;
    let (reports, info) = (daemon.reports.subscribe(), daemon.info.clone());
    let page = page.map(|page| page.serve(home.clone(), reports.clone(), info.clone()));
    let _page = page.map(|serving| AbortOnDropHandle::new(tokio::spawn(serving)));
    let answers = answer_status(&home, daemon.status_wanted.clone(), reports, info);
    let outcome = tokio::select! {
        outcome = daemon.connect_while_allowed(configure) => outcome,
        never = answers => match never {},
    };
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
        sleep(TICK).await;
    }
    Err(io::Error::other("another worker is running there"))
}

/// The worker is useful without its page, so a failure is only logged.
async fn bind_page(home: &Home) -> Option<Page> {
    let page = Page::bind(home)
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
    home: &Home,
    wanted: Arc<Notify>,
    reports: watch::Receiver<Report>,
    info: Arc<GridInfo>,
) -> Infallible {
    loop {
        wanted.notified().await;
        let before = reports.borrow().clone();
        info.refresh(&before).await;
        let report = info.complete(reports.borrow().clone());
        if let Err(error) = home.write(Record::Status, &report).and(home.take_down(Note::StatusWanted)) {
            tracing::warn!(%error, "cannot write the status");
        }
    }
}

/// The local date.
pub fn today() -> Date {
    ZonedDateTime::now().date()
}

impl Daemon {
    fn new(options: Options, catalog: Arc<dyn Catalog>) -> anyhow::Result<Self> {
        let home = options.home.clone();
        let settings = home.change_settings(options.changes)?;
        let (usage, ceiling) = (DataUsage::load(&home, &settings)?, Arc::new(Ceiling::over(&settings)));
        ceiling.enforce().context("cannot enforce the memory limit")?;
        let report = Report::new(State::Starting, settings, usage.month(&settings, today()), None);
        Ok(Self {
            updater: Updater::new(home.path()),
            info: Arc::new(GridInfo::load(&home)),
            catalog,
            home,
            options,
            settings,
            are_settings_damaged: false,
            ceiling,
            sensors: Sensors::default(),
            usage,
            counted_bytes: 0,
            signals: StopSignals::listen()?,
            stop_requests: 0,
            blocked: None,
            narrator: Narrator::new(),
            reports: watch::Sender::new(report),
            status_wanted: Arc::default(),
        })
    }

    async fn connect_while_allowed(&mut self, configure: Configure<'_>) -> anyhow::Result<()> {
        while let Some(invitation) = self.wait_until_allowed().await {
            let config = configure(invitation.clone(), &self.settings)?;
            match self.run_worker(config).await {
                Err(error) if self.options.keep_running => {
                    let (why, until) = (format!("{error:#}"), Instant::now() + RETRY_AFTER);
                    self.blocked = Some(Blocked { why, invitation, until });
                }
                outcome => outcome?,
            }
        }
        Ok(())
    }

    /// Returns the invitation to connect with, or `None` when told to stop.
    async fn wait_until_allowed(&mut self) -> Option<Invitation> {
        while !self.is_stopping() {
            self.follow_settings(None);
            let invitation = self.home.invitation();
            self.blocked
                .take_if(|it| it.until <= Instant::now() || Some(&it.invitation) != invitation.as_ref());
            match (&invitation, &self.blocked) {
                (None, _) => self.publish(State::NeedsInvitation, None),
                (_, Some(Blocked { why, .. })) => self.publish(State::Blocked, Some(report::offline(why))),
                _ if self.usage.allowance(&self.settings, today(), 0) >= Allowance::Closing => {
                    self.publish(State::DataCapReached, None);
                }
                _ => return invitation,
            }
            self.tick().await;
        }
        None
    }

    async fn run_worker(&mut self, config: Config) -> anyhow::Result<()> {
        self.publish(State::Starting, None);
        self.save_data_count()?;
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
        self.settle_data_count();
        if !self.is_stopping() && (outcome.is_ok() || self.options.keep_running) {
            closed.kernels.await;
        }
        outcome
    }

    async fn work_and_hand_over(&mut self, worker: &Worker, invitation: &Invitation) -> anyhow::Result<()> {
        self.work(worker, invitation).await?;
        let mut hand_over = pin!(worker.hand_over(self.options.patience));
        loop {
            let (status, allowance) = self.observe(worker)?;
            if self.stop_requests > 1 || allowance == Allowance::Spent {
                return Ok(());
            }
            self.publish_for(worker, State::Leaving, status);
            tokio::select! {
                is_done = &mut hand_over => break match is_done {
                    true => tracing::info!("nothing depends on this worker any more. Thank you"),
                    false => tracing::info!("stopped before the hand-over was done; the grid will make up for it"),
                },
                () = self.tick() => {}
            }
        }
        Ok(())
    }

    /// Works, pausing when there is a reason to, until it is told to stop, is given another invitation, or has
    /// used its data.
    async fn work(&mut self, worker: &Worker, invitation: &Invitation) -> anyhow::Result<()> {
        let mut draining_since = None;
        while !self.is_stopping() && self.home.invitation().is_none_or(|saved| saved == *invitation) {
            let (status, allowance) = self.observe(worker)?;
            let state = self.reason_to_pause(allowance).unwrap_or(State::Running);
            let has_drained = draining_since.is_some_and(|since| self.has_drained(&status, since));
            match state {
                _ if allowance == Allowance::Spent || (allowance == Allowance::Closing && has_drained) => {
                    break;
                }
                State::Updating if has_drained => {
                    self.settle_data_count();
                    self.updater.restart();
                }
                State::Running => worker.runner().set_paused(false),
                _ if has_drained => worker.runner().set_paused(true),
                _ => worker.runner().drain(),
            }
            draining_since = (state != State::Running).then(|| draining_since.unwrap_or_else(Instant::now));
            self.publish_for(worker, state, status);
            self.tick().await;
        }
        Ok(())
    }

    fn reason_to_pause(&self, allowance: Allowance) -> Option<State> {
        let reasons = [
            (self.updater.is_ready(), State::Updating),
            (self.home.has(Note::Paused), State::Paused),
            (allowance >= Allowance::Low, State::DataLow),
            (!self.settings.hours.contain(ZonedDateTime::now().time()), State::OutOfHours),
            (self.sensors.is_on_battery, State::OnBattery),
            (self.sensors.is_busy(), State::PcBusy),
        ];
        reasons.into_iter().find_map(|(applies, state)| applies.then_some(state))
    }

    fn has_drained(&self, status: &RunnerStatus, since: Instant) -> bool {
        status.attempts.is_empty()
            || since.elapsed() >= self.options.patience
            || self.home.has(Note::PauseNow)
    }

    /// Catches up with the settings, the sensors and the worker's traffic.
    fn observe(&mut self, worker: &Worker) -> anyhow::Result<(RunnerStatus, Allowance)> {
        self.follow_settings(Some(worker));
        self.sensors.sample(&self.settings);
        let status = worker.status();
        let traffic_bytes = status.sent_bytes + status.received_bytes;
        self.usage.add(traffic_bytes - std::mem::replace(&mut self.counted_bytes, traffic_bytes), today());
        self.updater.follow(&status, &self.settings);
        self.usage.add(self.updater.take_downloaded_bytes(), today());
        self.save_data_count()?;
        let allowance = self.usage.allowance(&self.settings, today(), status.disk_bytes);
        Ok((status, allowance))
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
        let saved = self.home.saved_settings();
        let were_damaged = std::mem::replace(&mut self.are_settings_damaged, saved.is_err());
        match saved {
            Ok(Some(settings)) if settings != self.settings => {
                tracing::info!("the limits are now {}", settings.describe());
                self.settings = settings;
                self.ceiling.follow(&settings);
                worker.inspect(|worker| worker.follow(&settings));
            }
            Err(error) if !were_damaged => tracing::warn!("{error}"),
            _ => {}
        }
    }

    fn publish(&mut self, state: State, status: Option<RunnerStatus>) {
        self.send(Report::new(state, self.settings, self.usage.month(&self.settings, today()), status));
    }

    fn publish_for(&mut self, worker: &Worker, state: State, status: RunnerStatus) {
        let month = self.usage.month(&self.settings, today());
        let jobs = report::jobs_at_work(&status, &*self.catalog);
        self.send(Report {
            id: Some(worker.id()),
            jobs,
            update: self.updater.describe(),
            ..Report::new(state, self.settings, month, Some(status))
        });
    }

    fn send(&mut self, report: Report) {
        self.narrator.tell(&report);
        if self.options.has_page {
            self.info.learn_project(&report);
        }
        let is_settled = report.state != State::Starting;
        self.reports.send_replace(report);
        if is_settled && self.home.has(Note::StatusWanted) {
            self.status_wanted.notify_waiters();
        }
    }

    async fn tick(&mut self) {
        tokio::select! {
            () = sleep(TICK) => {}
            () = self.signals.next() => self.stop_requests += 1,
        }
        if self.home.has(Note::Stop) || self.home.has(Note::Leave) {
            self.stop_requests = self.stop_requests.max(1);
        }
        if self.is_stopping() && !self.ceiling.begin_leaving() {
            tracing::info!("stopping; interrupt again to stop at once");
        }
    }

    fn is_stopping(&self) -> bool {
        self.stop_requests > 0
    }
}
