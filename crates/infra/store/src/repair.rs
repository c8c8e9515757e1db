//! Restoring missing copies (anti-entropy repair), and reading every copy back to find corruption (scrubbing).
//!
//! Each notary pulls what it should hold and lacks. So one mechanism covers an empty disk, an old disk, a corrupt
//! file and a missed write. It copies only what the ledger says is still needed.

use std::time::Duration;

use assay_dataflow::JobId;
use assay_liveness::backoff;
use futures::{StreamExt, future::ready, stream};
use tokio::time::{Instant, sleep, timeout};

use crate::{Error, Key, Kind, LedgerQueries, ShareHealth, Store, store::ReadScope, survey::Survey};

/// After a report of damage, rounds follow at growing intervals. They find damage that nobody has reported, such as
/// a write that was missed because its writer crashed.
const INTERVAL_MIN: Duration = Duration::from_secs(8);
const INTERVAL_MAX: Duration = Duration::from_secs(3600);
const INTERVAL_GROWTH: u32 = 8;
/// A survey lists whole folders, so constant reports must not keep one running all the time. After each, the loop
/// pauses for as long as the survey took, within these bounds.
const REST_MIN: Duration = Duration::from_millis(100);
const REST_MAX: Duration = Duration::from_secs(5);
/// Small shards wait mostly for their syncs, which those that are copied at once can share.
const COPIES_AT_ONCE: usize = 64;
/// Every copy is read back at start-up, and then this often.
const SCRUB_EVERY: Duration = Duration::from_secs(7 * 24 * 3600);

impl Store {
    pub(crate) async fn keep_repairing(&self, ledger: &dyn LedgerQueries) {
        let (mut interval, mut failures, mut has_been_checked) = (INTERVAL_MIN, 0, false);
        loop {
            let began = Instant::now();
            let survey = self.survey_and_record(ledger).await;
            has_been_checked |= self.health().is_checked;
            // The others report what a restarted notary has missed during its first survey, so it needs a second, and its
            // operator is waiting for that.
            let rest = if has_been_checked { began.elapsed().clamp(REST_MIN, REST_MAX) } else { REST_MIN };
            let pause = if let Err(error) = self.restore(survey, ledger).await {
                tracing::info!(%error, "some copies are not restored yet");
                // A failed round spent its time waiting for dead notaries and not on the disk, so it needs no long rest.
                sleep(REST_MIN).await;
                failures += 1;
                backoff(failures)
            } else {
                sleep(rest).await;
                failures = 0;
                interval
            };
            interval = match timeout(pause, self.volume.repair_trigger.wanted()).await {
                Ok(()) => INTERVAL_MIN,
                Err(_) => INTERVAL_MAX.min(pause * INTERVAL_GROWTH),
            };
        }
    }

    /// One round of repair of our own volume. A silent notary's return starts another.
    pub async fn repair(&self, ledger: &dyn LedgerQueries) -> Result<(), Error> {
        self.restore(self.survey_and_record(ledger).await, ledger).await
    }

    async fn survey_and_record(&self, ledger: &dyn LedgerQueries) -> Survey {
        let all_answer = || self.peers.iter().all(|peer| !peer.is_silent());
        let (reports, all_answered) = (self.volume.repair_trigger.reports(), all_answer());
        let mut survey = self.survey(ledger).await;
        let repair_state = &mut *self.repair_state.lock().unwrap();
        for (job, objects) in
            survey.lost.iter().filter(|(job, _)| !repair_state.health.lost.contains_key(job))
        {
            tracing::error!(%job, objects, "DATA IS LOST: no notary has a good copy; restore one from a backup");
        }
        if survey.may_have_missed_objects && !repair_state.has_seen_all {
            let why = "a notary that does not answer may hold objects of an unfinished job";
            survey.failure.get_or_insert(Error::Unavailable(why.into()));
        }
        let earlier = std::mem::take(&mut repair_state.health);
        let mut lost = survey.lost.clone();
        let is_whole = survey.failure.is_none();
        if is_whole {
            (repair_state.reports_examined, repair_state.has_seen_all) = (reports, true);
        }
        // A survey that failed may have overlooked what an earlier one found missing.
        let is_checked = is_whole || earlier.is_caught_up();
        let is_confirmed = is_whole && all_answered && all_answer() && !survey.may_have_missed_objects;
        if !is_confirmed {
            // An earlier loss stays on record until a survey hears from every notary, or the job is deleted.
            let is_needed = |job: &JobId| survey.listed.as_ref().is_none_or(|listed| listed.contains(job));
            lost.extend(earlier.lost.into_iter().filter(|(job, _)| is_needed(job)));
        }
        repair_state.health = ShareHealth {
            is_checked,
            is_confirmed,
            missing_objects: survey.missing.len() as u64,
            missing_bytes: survey.missing.values().sum(),
            lost,
            obstacle: survey.failure.clone(),
        };
        survey
    }

    /// Copies what is missing, results first, since they alone cannot be had again by submitting the job again.
    async fn restore(
        &self,
        Survey { missing, failure, .. }: Survey,
        ledger: &dyn LedgerQueries,
    ) -> Result<(), Error> {
        let mut missing: Vec<_> = missing.into_iter().collect();
        if !missing.is_empty() {
            let bytes: u64 = missing.iter().map(|(_, bytes)| bytes).sum();
            tracing::info!(objects = missing.len(), bytes, "restoring copies");
        }
        missing.sort_by_key(|(key, _)| key.kind != Kind::Result);
        let outcome = stream::iter(missing)
            .map(|(key, bytes)| self.restore_one(key, bytes, ledger))
            .buffer_unordered(COPIES_AT_ONCE)
            .fold(failure.map_or(Ok(()), Err), |outcome, copied| ready(outcome.and(copied)))
            .await;
        self.repair_state.lock().unwrap().health.obstacle = outcome.clone().err();
        outcome
    }

    async fn restore_one(&self, key: Key, bytes: u64, ledger: &dyn LedgerQueries) -> Result<(), Error> {
        let copied = self.first_good(key, ReadScope::SkipSilent, |object| self.volume.put(key, object)).await;
        // On a busy grid some job ends during every round, and the others delete what we were about to copy.
        if !matches!(copied, Err(Error::Missing(_))) || self.is_needed(key, ledger).await? {
            copied?;
        }
        let health = &mut self.repair_state.lock().unwrap().health;
        health.missing_objects = health.missing_objects.saturating_sub(1);
        health.missing_bytes = health.missing_bytes.saturating_sub(bytes);
        Ok(())
    }

    pub(crate) async fn keep_scrubbing(&self) {
        // With no peers there is nothing to repair from, and a bucket looks after itself.
        while !self.peers.is_empty() {
            if let Err(error) = self.scrub().await {
                tracing::warn!(%error, "cannot check the stored copies");
            }
            sleep(SCRUB_EVERY).await;
        }
    }

    /// Reads every copy on our own volume, so that the corrupt ones are noticed before they are the last.
    pub async fn scrub(&self) -> Result<(), Error> {
        let mut outcome = Ok(());
        for job in self.volume.jobs().await? {
            for kind in Kind::ALL {
                outcome = outcome.and(self.scrub_kind(job, kind).await);
            }
        }
        outcome
    }

    async fn scrub_kind(&self, job: JobId, kind: Kind) -> Result<(), Error> {
        for name in self.volume.names(job, kind).await? {
            let key = kind.key(job, name.hash);
            match self.volume.get(key).await {
                // The volume takes note of a failure.
                Ok(object) => drop(object.drain().await),
                Err(Error::Missing(_)) => {}
                Err(error) => self.volume.mark_corrupt(key, &error),
            }
        }
        Ok(())
    }
}
