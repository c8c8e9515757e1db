//! The clock by which datasets grow old.
//!
//! Expiry cannot be undone, so no date has a part in it. The leader measures time with its monotonic clock, and logs it as
//! [ticks](crate::Command::Tick). Whatever happens between two ticks counts from the later one. So an age is never more
//! than the time that has really passed. It is less by the time for which the grid had no leader, and by up to one
//! [period](Ledger::tick_period) for each election.
//!
//! From format 9, whatever an order leaves unprotected begins to age afresh, so that nothing is deleted as a side effect.

use std::time::Duration;

use assay_dataflow::JobId;
use serde::{Deserialize, Serialize};

use crate::{
    Barrable, Change, Ending, Job, Ledger, Outcome, Refusal, Retention,
    dataset::{Dataset, DatasetId},
};

/// How long an upload is kept after its last activity.
pub const UPLOAD_LIFETIME: Duration = Duration::from_secs(7 * 24 * 3600);
/// An upload that is younger than this is given capabilities without a note in the log.
pub const UPLOAD_NOTE_PERIOD: Duration = Duration::from_secs(600);
/// Covers the activity that the ledger does not hear of: [`UPLOAD_NOTE_PERIOD`], and then a capability's 15 minutes.
const UPLOAD_GRACE: Duration = Duration::from_secs(1800);
/// An upload that has been idle for this long loses the room that it has not used, so that nobody waits for one that was left.
const CLAIM_IDLE_MAX: Duration = Duration::from_secs(60);
const TICK_PERIOD_MIN: Duration = Duration::from_secs(1);
const TICK_PERIOD_MAX: Duration = Duration::from_secs(60);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Clock {
    pub now: Duration,
    /// When an age last began.
    pub latest_start: Duration,
}

impl Ledger {
    /// The sum of all ticks. It has nothing to do with the date.
    pub fn clock(&self) -> Duration {
        self.clock.now
    }

    /// The time since an upload was last active.
    pub fn upload_age(&self, id: JobId) -> Duration {
        self.age_of(DatasetId::Input(id))
    }

    /// The time since a result was finalized, or since an input was last written or read.
    pub(crate) fn age_of(&self, id: DatasetId) -> Duration {
        let since = self.datasets.get(id).and_then(|dataset| dataset.since);
        since.map_or(Duration::ZERO, |since| self.clock.now.saturating_sub(since))
    }

    /// How long the leader should wait between ticks, so that every age, and the retention period, is known to a tenth.
    /// It is `None` while nothing has an age.
    pub fn tick_period(&self) -> Option<Duration> {
        let clock = &self.clock;
        if !self.datasets.fresh().is_empty() {
            return Some(TICK_PERIOD_MIN);
        }
        let retention = self.retention.map_or(Duration::MAX, |it| Duration::from_secs(it.seconds));
        let shortest = clock.now.saturating_sub(clock.latest_start).min(retention);
        let has_ages = self.datasets.iter().any(|(_, dataset)| dataset.has_age());
        let for_ages = has_ages.then(|| (shortest / 10).clamp(TICK_PERIOD_MIN, TICK_PERIOD_MAX));
        [for_ages, self.added.queue.tick_period(), self.added_in_7.just_freed.tick_period()]
            .into_iter()
            .flatten()
            .min()
    }

    /// How much longer a job's result is kept, if there is a retention period and the result is not published.
    pub fn time_left(&self, job: &Job) -> Option<Duration> {
        let period = self.period_in_force()?;
        self.can_expire(job).then(|| period.saturating_sub(self.age_of(DatasetId::Result(job.id))))
    }

    pub(crate) fn period_in_force(&self) -> Option<Duration> {
        let is_paused = self.awaits_confirmation() || self.cold_starts.format_3_pause.is_on;
        self.retention.filter(|_| !is_paused).map(|it| Duration::from_secs(it.seconds))
    }

    pub(crate) fn tick(&mut self, from: Duration, elapsed: Duration, changes: &mut Vec<Change>) -> Outcome {
        // Otherwise two leaders, or two copies of one tick, could count the same time.
        if from != self.clock.now {
            return Outcome::Stale;
        }
        let now = from.saturating_add(elapsed);
        self.clock.now = now;
        self.added.queue.expire(from);
        self.added_in_7.just_freed.tick(now);
        for id in self.datasets.fresh().clone() {
            self.datasets.update(id, |dataset| dataset.since = Some(now));
            self.clock.latest_start = now;
        }
        for id in self.uploads_older(CLAIM_IDLE_MAX) {
            self.take_back_claim(id);
        }
        if self.awaits_confirmation() {
            return Outcome::Done;
        }
        for id in self.uploads_older(UPLOAD_LIFETIME + UPLOAD_GRACE) {
            self.abandon(id, false, changes);
        }
        if let Some(period) = self.period_in_force() {
            self.results_older(period).into_iter().for_each(|id| _ = self.delete(id));
            self.inputs_older(period).into_iter().for_each(|id| self.drop_kept_input(id));
        }
        Outcome::Done
    }

    fn uploads_older(&self, age: Duration) -> Vec<JobId> {
        self.datasets.uploads().iter().copied().filter(|&id| self.upload_age(id) >= age).collect()
    }

    fn inputs_older(&self, age: Duration) -> Vec<JobId> {
        self.unpinned_inputs().filter(|&id| self.age_of(DatasetId::Input(id)) >= age).collect()
    }

    fn results_older(&self, age: Duration) -> Vec<JobId> {
        self.jobs()
            .filter(|job| self.can_expire(job) && self.age_of(DatasetId::Result(job.id)) >= age)
            .map(|job| job.id)
            .collect()
    }

    /// Fails if a retention period of this many seconds would delete results at once.
    pub(crate) fn check_none_older(&self, seconds: u64) -> Result<(), Refusal> {
        // The next tick may be about to come.
        let period = Duration::from_secs(seconds).saturating_sub(self.tick_period().unwrap_or_default());
        match (self.results_older(period).len() + self.inputs_older(period).len()) as u64 {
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
        self.cold_starts.format_3_pause.is_on = false;
        Outcome::Done
    }

    /// Gives a whole period to datasets that a publication, an upload or another dataset has just ceased to keep.
    pub(crate) fn restart_ages(&mut self, unprotected: impl IntoIterator<Item = DatasetId>) {
        for id in unprotected {
            if self.format() >= 9 && self.datasets.get(id).is_some_and(Dataset::has_age) {
                self.datasets.touch(id);
            }
        }
    }

    /// Whether this job's result would have less than half a period left if it were not published. Only a format before 9 does that.
    pub fn would_expire_soon(&self, id: JobId) -> bool {
        let age = self.age_of(DatasetId::Result(id));
        self.format() < 9 && self.period_in_force().is_some_and(|period| age >= period / 2)
    }

    /// Gives a whole period to the results that may have lost their protection in an earlier format.
    pub(crate) fn migrate_ages(&mut self) {
        let was_published = |id| self.added.standings.contains_key(&Barrable::Result(id));
        let of_studies =
            self.studies().filter(|study| was_published(study.id)).flat_map(|study| study.jobs());
        let jobs = self.jobs().map(|job| job.id).filter(|&id| was_published(id)).chain(of_studies);
        for id in Vec::from_iter(jobs.filter(|&id| self.job(id).is_some_and(|job| self.can_expire(job)))) {
            self.datasets.touch(DatasetId::Result(id));
        }
    }

    /// Begins an open upload's week afresh.
    pub(crate) fn keep_upload(&mut self, id: JobId) -> Outcome {
        if self.upload(id).is_none() {
            return Outcome::Refused(Refusal::UnknownJob);
        }
        if !self.is_claim_ageing(id) {
            self.datasets.touch(DatasetId::Input(id));
        }
        Outcome::Done
    }

    /// Only a new part makes an upload that has its claim young again, or a client that keeps restarting would hold that for ever.
    /// Such an upload is at most [`CLAIM_IDLE_MAX`] old, which its week can spare.
    pub(crate) fn is_claim_ageing(&self, id: JobId) -> bool {
        self.format() >= 6 && self.open_upload(id).is_ok_and(|(_, open)| open.has_claim)
    }

    /// As [`keep_upload`](Self::keep_upload), or begins the retention period of an ended job's kept input afresh.
    pub(crate) fn keep_input(&mut self, id: JobId) -> Outcome {
        if self.format() < 5 || self.closed_input(id).is_none() || self.running.contains(&id) {
            return self.keep_upload(id);
        }
        self.datasets.touch(DatasetId::Input(id));
        Outcome::Done
    }

    /// Sets the clock of a ledger that leaves format 2. Under a retention period, results keep the ages that it gave them.
    /// All else has only a date, which may have been wrong, and so ages from now.
    pub(crate) fn migrate_clock(&mut self) {
        let date = self.retention.as_mut().map_or(0, |retention| std::mem::take(&mut retention.clock));
        let now = Duration::from_secs(date);
        let finalized = |job: &Job| match job.ending {
            Some(Ending::Finalized { at, .. }) if !job.is_deleted => {
                Some((job.id, Duration::from_secs(at).min(now)))
            }
            _ => None,
        };
        for (id, since) in Vec::from_iter(self.jobs().filter_map(finalized)) {
            self.datasets.update(DatasetId::Result(id), |dataset| dataset.since = Some(since));
        }
        self.clock = Clock { now, latest_start: now };
    }

    fn can_expire(&self, job: &Job) -> bool {
        matches!(job.ending, Some(Ending::Finalized { .. }))
            && !job.is_deleted
            && job.publication.is_none()
            && self.study_that_keeps(job.id).is_none()
    }
}
