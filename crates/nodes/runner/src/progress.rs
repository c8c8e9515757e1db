//! Telling the scheduler what this runner's attempts still lack. It is the scheduler's only measure of their holders.

use std::time::Duration;

use assay_fetch::ReportTimer;
use assay_protocol::Missing;

/// One attempt's fetch, and what the scheduler has heard of it.
pub struct ProgressTracker {
    missing: Missing,
    is_changed: bool,
    /// Most waits for the store are over before a report is due, and then need none.
    is_known_to_await_store: bool,
    timer: ReportTimer,
}

impl ProgressTracker {
    pub fn new(sources: u32, now: Duration) -> Self {
        let mut missing = Missing::default();
        missing.grow(0..sources);
        Self { missing, is_changed: false, is_known_to_await_store: false, timer: ReportTimer::new(now) }
    }

    /// Returns whether this is the first change since the last report.
    pub fn update(&mut self, change: impl FnOnce(&mut Missing)) -> bool {
        if self.is_changed {
            change(&mut self.missing);
            return false;
        }
        let before = self.missing.clone();
        change(&mut self.missing);
        self.is_changed = self.missing != before;
        self.is_changed
    }

    /// Returns whether that has made a report due.
    pub fn set_awaits_store(&mut self, awaits_store: bool) -> bool {
        let had_news = self.has_news();
        self.missing.awaits_store = awaits_store;
        self.has_news() && !had_news
    }

    fn has_news(&self) -> bool {
        self.is_changed || self.missing.awaits_store != self.is_known_to_await_store
    }

    /// Makes a report due although nothing has changed, because a new session has heard none.
    pub fn repeat(&mut self) {
        self.is_changed = true;
    }

    /// When the next report is due, if there is anything to say.
    pub fn due(&self, heartbeat: Duration) -> Option<Duration> {
        self.has_news().then(|| self.timer.due(heartbeat))
    }

    /// A report, if one is near enough to go in a message that is being sent anyway.
    pub fn take_report(&mut self, now: Duration, heartbeat: Duration) -> Option<Missing> {
        (self.has_news() && self.timer.is_half_due(now, heartbeat)).then(|| {
            (self.is_changed, self.is_known_to_await_store) = (false, self.missing.awaits_store);
            self.timer.reported(now);
            self.missing.clone()
        })
    }
}
