//! Restoring copies. Each notary pulls what it should hold and lacks, so an empty disk, an old one, a rotten file and
//! a missed write are all one case. It copies only what the ledger says is still needed.

use std::time::Duration;

use assay_dataflow::JobId;
use futures::{StreamExt, future::ready, stream};
use tokio::time::{Instant, sleep, timeout};

use crate::{Error, Health, Key, Kind, Needs, Store, store::Effort, survey::Survey};

/// After damage, rounds follow at growing intervals. The early ones find what a save that was under way left short,
/// and the late ones find damage that nobody noticed.
const INTERVAL_MIN: Duration = Duration::from_secs(8);
const INTERVAL_MAX: Duration = Duration::from_secs(3600);
const INTERVAL_GROWTH: u32 = 8;
/// A round that failed is tried again after a pause that doubles between these.
const RETRY_MIN: Duration = Duration::from_millis(250);
const RETRY_MAX: Duration = Duration::from_secs(16);
/// A survey lists whole folders, so constant damage must not keep one running. It rests for as long as it took.
const REST_MIN: Duration = Duration::from_millis(100);
const REST_MAX: Duration = Duration::from_secs(5);
/// Small shards wait mostly for their syncs, which those that are copied at once can share. This leaves half of a
/// connection's streams to running jobs.
const COPIES_AT_ONCE: usize = 64;
/// Every copy is read back at start-up, and then this often.
const SCRUB_EVERY: Duration = Duration::from_secs(7 * 24 * 3600);

impl Store {
    pub(crate) async fn keep_repairing(&self, needs: &dyn Needs) {
        let (mut interval, mut retry) = (INTERVAL_MIN, RETRY_MIN);
        loop {
            let began = Instant::now();
            let survey = self.survey_and_record(needs).await;
            let rest = began.elapsed().clamp(REST_MIN, REST_MAX);
            let pause = if let Err(error) = self.restore(survey).await {
                tracing::info!(%error, "some copies are not restored yet");
                // A round that failed was long from waiting for the dead, which earns no rest.
                sleep(RETRY_MIN).await;
                retry = RETRY_MAX.min(retry * 2);
                retry
            } else {
                sleep(rest).await;
                retry = RETRY_MIN;
                interval
            };
            interval = match timeout(pause, self.volume.damage.wanted()).await {
                Ok(()) => INTERVAL_MIN,
                Err(_) => INTERVAL_MAX.min(pause * INTERVAL_GROWTH),
            };
        }
    }

    /// One round of repair of our own volume. A silent notary's return starts another.
    pub async fn repair(&self, needs: &dyn Needs) -> Result<(), Error> {
        self.restore(self.survey_and_record(needs).await).await
    }

    async fn survey_and_record(&self, needs: &dyn Needs) -> Survey {
        let all_answer = || self.peers.iter().all(|peer| !peer.is_silent());
        let (reports, all_answered) = (self.volume.damage.reports(), all_answer());
        let mut survey = self.survey(needs).await;
        for (job, objects) in &survey.lost {
            tracing::error!(%job, objects, "DATA IS LOST: no notary has a good copy; restore one from a backup");
        }
        let findings = &mut *self.findings.lock().unwrap();
        if survey.has_blind_spot && !findings.has_seen_all {
            let why = "a notary that does not answer may hold objects of an unfinished job";
            survey.failure.get_or_insert(Error::Unavailable(why.into()));
        }
        let earlier = std::mem::take(&mut findings.health);
        let mut lost = survey.lost.clone();
        let is_whole = survey.failure.is_none();
        if is_whole {
            (findings.reports_examined, findings.has_seen_all) = (reports, true);
        }
        // A survey that failed may have overlooked what an earlier one found missing.
        let is_checked = is_whole || earlier.is_caught_up();
        let is_confirmed = is_whole && all_answered && all_answer() && !survey.has_blind_spot;
        if !is_confirmed {
            // Only a survey that heard everybody can show that a loss has been made good. But deleting the job ends it too.
            let is_needed = |job: &JobId| survey.listed.as_ref().is_none_or(|listed| listed.contains(job));
            lost.extend(earlier.lost.into_iter().filter(|(job, _)| is_needed(job)));
        }
        findings.health = Health {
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
    async fn restore(&self, Survey { missing, failure, .. }: Survey) -> Result<(), Error> {
        let mut missing: Vec<_> = missing.into_iter().collect();
        if !missing.is_empty() {
            let bytes: u64 = missing.iter().map(|(_, bytes)| bytes).sum();
            tracing::info!(objects = missing.len(), bytes, "restoring copies");
        }
        missing.sort_by_key(|(key, _)| key.kind != Kind::Result);
        let outcome = stream::iter(missing)
            .map(|(key, bytes)| self.restore_one(key, bytes))
            .buffer_unordered(COPIES_AT_ONCE)
            .fold(failure.map_or(Ok(()), Err), |outcome, copied| ready(outcome.and(copied)))
            .await;
        self.findings.lock().unwrap().health.obstacle = outcome.clone().err();
        outcome
    }

    async fn restore_one(&self, key: Key, bytes: u64) -> Result<(), Error> {
        self.first_good(key, Effort::Brief, |object| self.volume.put(key, object)).await?;
        let health = &mut self.findings.lock().unwrap().health;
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

    /// Reads every copy on our own volume, so that the rotten ones are noticed before they are the last.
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
                Err(error) => self.volume.distrust(key, &error),
            }
        }
        Ok(())
    }
}
