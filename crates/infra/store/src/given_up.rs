//! The jobs for which a write has lately failed, or been given up.
//!
//! Such a write may go on in a disk's thread or at the bucket, and land after its job's garbage has been collected. Nobody hears
//! of that, so collection keeps looking at the job: in every round at first, and then whenever the write's age has doubled.

use std::{collections::BTreeMap, sync::Mutex};

use assay_dataflow::JobId;
use tokio::time::Instant;

use crate::params::LANDS_WITHIN;

#[derive(Default)]
pub(crate) struct GivenUp(Mutex<BTreeMap<JobId, Watch>>);

struct Watch {
    given_up: Instant,
    next_look: Instant,
}

/// A write that counts as given up if it is dropped unfinished.
pub(crate) struct Write<'a>(&'a GivenUp, Option<JobId>);

impl GivenUp {
    pub fn begin(&self, job: JobId) -> Write<'_> {
        Write(self, Some(job))
    }

    /// The jobs to look at in this round. Those that are not kept are forgotten in time, since all of theirs is garbage anyway.
    pub fn due_jobs(&self, is_kept: impl Fn(&JobId) -> bool) -> Vec<JobId> {
        let (mut jobs, mut due, now) = (self.0.lock().unwrap(), Vec::new(), Instant::now());
        jobs.retain(|job, watch| is_kept(job) || now - watch.given_up < LANDS_WITHIN);
        for (&job, watch) in jobs.iter_mut() {
            let age = now - watch.given_up;
            if age < LANDS_WITHIN || now >= watch.next_look {
                watch.next_look = now + age;
                due.push(job);
            }
        }
        due
    }
}

impl Write<'_> {
    pub fn finish(mut self) {
        self.1 = None;
    }
}

impl Drop for Write<'_> {
    fn drop(&mut self) {
        let now = Instant::now();
        self.0.0.lock().unwrap().extend(self.1.map(|job| (job, Watch { given_up: now, next_look: now })));
    }
}

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn a_write_that_was_given_up_is_looked_for_ever_more_seldom_while_its_job_is_kept() {
    let (writes, mut looks) = (GivenUp::default(), Vec::new());
    drop(writes.begin(JobId(1)));
    for age in 1..100 {
        tokio::time::advance(LANDS_WITHIN).await;
        looks.extend(writes.due_jobs(|_| age < 50).iter().map(|_| age));
    }
    assert_eq!(looks, [1, 2, 4, 8, 16, 32]);
}
