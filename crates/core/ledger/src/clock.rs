//! The clock by which results and uploads grow old.
//!
//! Expiry cannot be undone, so no date has a part in it. The leader measures time with its monotonic clock, and logs it as
//! [ticks](crate::Command::Tick). Whatever happens between two ticks counts from the later one. So an age is never more
//! than the time that has really passed. It is less by the time for which the grid had no leader, and by up to one
//! [period](Ledger::tick_period) for each election.

use std::time::Duration;

use assay_dataflow::JobId;
use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};

use crate::{Change, Ending, Job, Ledger, Outcome, Refusal, Retention};

/// How long an upload is kept after its last activity.
pub const UPLOAD_LIFETIME: Duration = Duration::from_secs(7 * 24 * 3600);
/// An upload that is younger than this is given capabilities without a note in the log.
pub const UPLOAD_NOTE_PERIOD: Duration = Duration::from_secs(600);
/// Covers the activity that the ledger does not hear of: [`UPLOAD_NOTE_PERIOD`], and then a capability's 15 minutes.
const UPLOAD_GRACE: Duration = Duration::from_secs(1800);
const TICK_PERIOD_MIN: Duration = Duration::from_secs(1);
const TICK_PERIOD_MAX: Duration = Duration::from_secs(60);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Clock {
    now: Duration,
    /// When each result was finalized, and each upload last active.
    since: OrdMap<JobId, Duration>,
    /// Those whose age begins at the next tick.
    fresh: OrdSet<JobId>,
    /// When an age last began.
    latest_start: Duration,
}

impl Clock {
    pub fn restart(&mut self, id: JobId) {
        self.since.remove(&id);
        self.fresh.insert(id);
    }

    pub fn forget(&mut self, id: JobId) {
        self.since.remove(&id);
        self.fresh.remove(&id);
    }
}

impl Ledger {
    /// The sum of all ticks. It has nothing to do with the date.
    pub fn clock(&self) -> Duration {
        self.tables().clock.now
    }

    /// The time since a result was finalized, or since an upload was last active.
    pub fn age(&self, id: JobId) -> Duration {
        let clock = &self.tables().clock;
        clock.since.get(&id).map_or(Duration::ZERO, |&since| clock.now.saturating_sub(since))
    }

    /// How long the leader should wait between ticks, so that every age, and the retention period, is known to a tenth.
    /// It is `None` while nothing has an age.
    pub fn tick_period(&self) -> Option<Duration> {
        let clock = &self.tables().clock;
        if !clock.fresh.is_empty() {
            return Some(TICK_PERIOD_MIN);
        }
        let retention = self.retention.map_or(Duration::MAX, |it| Duration::from_secs(it.seconds));
        let shortest = clock.now.saturating_sub(clock.latest_start).min(retention);
        (!clock.since.is_empty()).then(|| (shortest / 10).clamp(TICK_PERIOD_MIN, TICK_PERIOD_MAX))
    }

    /// How much longer a job's result is kept, if there is a retention period and the result is not published.
    pub fn time_left(&self, job: &Job) -> Option<Duration> {
        let period = self.period_in_force()?;
        job.can_expire().then(|| period.saturating_sub(self.age(job.id)))
    }

    fn period_in_force(&self) -> Option<Duration> {
        let is_paused = self.awaits_confirmation() || self.tables().cold_starts.format_3_pause.is_on;
        self.retention.filter(|_| !is_paused).map(|it| Duration::from_secs(it.seconds))
    }

    pub(crate) fn tick(&mut self, from: Duration, elapsed: Duration, changes: &mut Vec<Change>) -> Outcome {
        let clock = &mut self.tables_mut().clock;
        // Otherwise two leaders, or two copies of one tick, could count the same time.
        if from != clock.now {
            return Outcome::Stale;
        }
        clock.now = from.saturating_add(elapsed);
        for id in std::mem::take(&mut clock.fresh) {
            clock.since.insert(id, clock.now);
            clock.latest_start = clock.now;
        }
        if self.awaits_confirmation() {
            return Outcome::Done;
        }
        let is_left = |id: &JobId| self.age(*id) >= UPLOAD_LIFETIME + UPLOAD_GRACE;
        for id in self.uploads.keys().copied().filter(is_left).collect::<Vec<_>>() {
            self.abandon(id, false, changes);
        }
        for id in self.period_in_force().map_or(Vec::new(), |period| self.results_older(period)) {
            self.delete(id);
        }
        Outcome::Done
    }

    fn results_older(&self, age: Duration) -> Vec<JobId> {
        self.jobs().filter(|job| job.can_expire() && self.age(job.id) >= age).map(|job| job.id).collect()
    }

    /// Fails if a retention period of this many seconds would delete results at once.
    pub(crate) fn check_none_older(&self, seconds: u64) -> Result<(), Refusal> {
        // The next tick may be about to come.
        let period = Duration::from_secs(seconds).saturating_sub(self.tick_period().unwrap_or_default());
        match self.results_older(period).len() as u64 {
            0 => Ok(()),
            results => Err(Refusal::ResultsOlder { results }),
        }
    }

    pub(crate) fn set_retention(&mut self, seconds: Option<u64>, delete_older: bool) -> Outcome {
        if let Some(seconds) = seconds.filter(|_| !delete_older)
            && let Err(refusal) = self.check_none_older(seconds)
        {
            return Outcome::Refused(refusal);
        }
        self.retention = seconds.map(|seconds| Retention { seconds, clock: 0 });
        self.tables_mut().cold_starts.format_3_pause.is_on = false;
        Outcome::Done
    }

    /// Begins an open upload's week afresh.
    pub(crate) fn keep_upload(&mut self, id: JobId) -> Outcome {
        if !self.uploads.contains_key(&id) {
            return Outcome::Refused(Refusal::UnknownJob);
        }
        self.tables_mut().clock.restart(id);
        Outcome::Done
    }

    /// The clock for a ledger that leaves format 2. Under a retention period, results keep the ages that it gave them.
    /// All else has only a date, which may have been wrong, and so ages from now.
    pub(crate) fn migrate_clock(&mut self) -> Clock {
        let date = self.retention.as_mut().map_or(0, |retention| std::mem::take(&mut retention.clock));
        let now = Duration::from_secs(date);
        let finalized = |job: &Job| match job.ending {
            Some(Ending::Finalized { at, .. }) if !job.is_deleted => {
                Some((job.id, Duration::from_secs(at).min(now)))
            }
            _ => None,
        };
        let (since, fresh) =
            (self.jobs().filter_map(finalized).collect(), self.uploads.keys().copied().collect());
        Clock { now, since, fresh, latest_start: now }
    }
}

impl Job {
    fn can_expire(&self) -> bool {
        matches!(self.ending, Some(Ending::Finalized { .. }))
            && !self.is_deleted
            && self.publication.is_none()
    }
}
