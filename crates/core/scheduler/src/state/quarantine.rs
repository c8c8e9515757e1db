//! Jobs at which the scheduler has panicked, and that it leaves alone for a while.
//!
//! A panic that follows from a job's record in the ledger would recur in every leader, and stop all jobs. So the scheduler is
//! replaced by a new one that knows nothing but this. The job is not failed: the fault is ours, and an upgrade may mend it.

use std::{cell::Cell, collections::BTreeMap, time::Duration};

use assay_dataflow::JobId;

use crate::params::{QUARANTINE_MAX, QUARANTINE_STEP};

#[derive(Default)]
pub(crate) struct Quarantine {
    /// The job that the present event or step has looked at last.
    at_hand: Cell<Option<JobId>>,
    panics: BTreeMap<JobId, u32>,
    until: BTreeMap<JobId, Duration>,
}

impl Quarantine {
    pub fn look_at(&self, job: Option<JobId>) {
        self.at_hand.set(job);
    }

    /// What the next scheduler starts with after a panic at `now`, if a job was at hand. Its own time starts from zero.
    ///
    /// A job's first panic costs it no pause, since the cause may have been soft state, which is gone.
    pub fn after_panic(&self, now: Duration) -> Option<Self> {
        let (job, mut panics) = (self.at_hand.get()?, self.panics.clone());
        let mut until: BTreeMap<_, _> =
            self.until.iter().map(|(&job, until)| (job, until.saturating_sub(now))).collect();
        let earlier = panics.entry(job).or_default();
        until.insert(job, QUARANTINE_STEP.saturating_mul(*earlier).min(QUARANTINE_MAX));
        *earlier = earlier.saturating_add(1);
        until.retain(|_, until| !until.is_zero());
        Some(Self { at_hand: Cell::default(), panics, until })
    }

    pub fn contains(&self, job: JobId) -> bool {
        self.until.contains_key(&job)
    }

    /// The jobs that are left alone, each with until when.
    pub fn iter(&self) -> impl Iterator<Item = (JobId, Duration)> {
        self.until.iter().map(|(&job, &until)| (job, until))
    }

    /// Returns the jobs that are to be tried again.
    pub fn release(&mut self, now: Duration) -> Vec<JobId> {
        self.until.extract_if(.., |_, until| *until <= now).map(|(job, _)| job).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after_panic_at(quarantine: &Quarantine, job: u64, now: Duration) -> Quarantine {
        quarantine.look_at(Some(JobId(job)));
        quarantine.after_panic(now).unwrap()
    }

    #[test]
    fn a_job_is_left_alone_from_its_second_panic_on_and_anothers_panic_does_not_prolong_that() {
        let once = after_panic_at(&Quarantine::default(), 1, Duration::ZERO);
        assert!(!once.contains(JobId(1)));
        let twice = after_panic_at(&once, 1, Duration::ZERO);
        let mut later = after_panic_at(&twice, 2, QUARANTINE_STEP / 2);
        assert_eq!(later.release(QUARANTINE_STEP / 4), []);
        assert_eq!(later.release(QUARANTINE_STEP / 2), [JobId(1)]);
        let thrice = after_panic_at(&later, 1, QUARANTINE_STEP);
        assert_eq!(thrice.iter().collect::<Vec<_>>(), [(JobId(1), 2 * QUARANTINE_STEP)]);
    }

    #[test]
    fn a_panic_with_no_job_at_hand_is_blamed_on_none() {
        assert!(Quarantine::default().after_panic(Duration::ZERO).is_none());
    }
}
