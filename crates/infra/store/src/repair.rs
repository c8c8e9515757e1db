//! Restoring missing copies (anti-entropy repair).
//!
//! Each notary pulls what it should hold and lacks. So one mechanism covers an empty disk, an old disk, a corrupt
//! file and a missed write. It copies only what the ledger says is still needed, or a backup may need.

use std::sync::atomic::Ordering::Relaxed;

use assay_dataflow::JobId;
use assay_liveness::backoff;
use futures::{StreamExt, future::ready, stream};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    Error, Key, Kind, LedgerQueries, Needed, ShareHealth, Store,
    object::Objects,
    params::{READ_MISS_GRACE, REPAIR_INTERVAL_MAX, REPAIR_INTERVAL_MIN, SURVEY_REST_MAX, SURVEY_REST_MIN},
    store::ReadScope,
    survey::Survey,
};

const INTERVAL_GROWTH: u32 = 8;
/// Small shards wait mostly for their syncs, which those that are copied at once can share.
const COPIES_AT_ONCE: usize = 64;
/// One miss that is real starts a survey, which finds all others.
const READ_MISSES_MAX: usize = 64;

impl Store {
    pub(crate) async fn keep_repairing(&self, ledger: &dyn LedgerQueries) {
        let (mut interval, mut failures, mut has_been_checked) = (REPAIR_INTERVAL_MIN, 0, false);
        loop {
            let began = Instant::now();
            let survey = self.survey_and_record(ledger).await;
            has_been_checked |= self.health().is_checked;
            // The others report what a restarted notary has missed during its first survey, so it needs a second, and its
            // operator is waiting for that.
            let rest = if has_been_checked {
                began.elapsed().clamp(SURVEY_REST_MIN, SURVEY_REST_MAX)
            } else {
                SURVEY_REST_MIN
            };
            let pause = if let Err(error) = self.restore(survey, ledger).await {
                tracing::info!(%error, "some copies are not restored yet");
                // A failed round spent its time waiting for dead notaries and not on the disk, so it needs no long rest.
                sleep(SURVEY_REST_MIN).await;
                failures += 1;
                backoff(failures)
            } else {
                sleep(rest).await;
                failures = 0;
                interval
            };
            interval = match timeout(pause, self.volume.repair_trigger.wanted()).await {
                Ok(()) => REPAIR_INTERVAL_MIN,
                Err(_) => REPAIR_INTERVAL_MAX.min(pause * INTERVAL_GROWTH),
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
        self.volume.repair_trigger.is_at_rest.store(false, Relaxed);
        let mut survey = self.survey(ledger).await;
        let arriving = self.await_arriving(&mut survey.missing).await;
        let repair_state = &mut *self.repair_state.lock().unwrap();
        self.volume.awaited.lock().unwrap().retain(|key| arriving.contains(key));
        for (job, objects) in
            survey.lost.iter().filter(|(job, _)| !repair_state.health.lost.contains_key(job))
        {
            tracing::error!(%job, objects, "DATA IS LOST: no notary has a good copy; restore one from a backup");
        }
        // A disk that was in use lacks only the writes that it missed. It is ready, and confirms nothing until all have answered.
        let is_new = self.volume.is_new || repair_state.is_refilling;
        if survey.may_have_missed_objects && is_new && !repair_state.has_seen_all {
            let why = "a notary that does not answer may hold objects of an unfinished job";
            survey.failure.get_or_insert(Error::Unavailable(why.into()));
        }
        let earlier = std::mem::take(&mut repair_state.health);
        let (mut lost, mut lost_while_running) = (survey.lost.clone(), survey.lost_while_running.clone());
        let mut lost_input = survey.lost_input.clone();
        let is_whole = survey.failure.is_none();
        if is_whole {
            (repair_state.reports_examined, repair_state.has_seen_all) = (reports, true);
        }
        // A survey that failed may have overlooked what an earlier one found missing.
        let is_checked = is_whole || earlier.is_caught_up();
        let is_confirmed = is_whole
            && survey.unlisted.is_none()
            && all_answered
            && all_answer()
            && !survey.may_have_missed_objects;
        if !is_confirmed {
            // An earlier loss stays on record until a survey hears from every notary, or the job has no more use for what it lost.
            let is_needed = |job: &JobId| match survey.listed.as_ref().map(|listed| listed.get(job)) {
                None | Some(Some(Needed::Everything)) => true,
                Some(Some(Needed::Input { .. } | Needed::Result { .. })) => {
                    !earlier.lost_while_running.contains(job)
                }
                Some(Some(Needed::Nothing) | None) => false,
            };
            lost_while_running.extend(earlier.lost_while_running.iter().copied().filter(is_needed));
            lost_input.extend(earlier.lost_input.into_iter().filter(|(job, _)| is_needed(job)));
            lost.extend(earlier.lost.into_iter().filter(|(job, _)| is_needed(job)));
        }
        repair_state.health = ShareHealth {
            is_checked,
            is_confirmed,
            is_unread: repair_state.is_unread,
            missing_objects: survey.missing.len() as u64,
            missing_bytes: survey.missing.values().sum(),
            lost,
            lost_input,
            lost_while_running,
            obstacle: survey.failure.clone(),
        };
        survey
    }

    async fn restore(&self, survey: Survey, ledger: &dyn LedgerQueries) -> Result<(), Error> {
        let began = Instant::now();
        self.mend_from_twins(&survey).await;
        let Survey { missing, failure, unlisted, .. } = survey;
        let copied = self.copy_here(missing, ledger).await;
        let repair_state = &mut *self.repair_state.lock().unwrap();
        repair_state.is_full = copied == Err(Error::Full);
        repair_state.least_refused_bytes = repair_state.least_refused_so_far.take();
        let outcome = failure.map_or(copied, Err).and(unlisted.map_or(Ok(()), Err));
        repair_state.health.obstacle = outcome.clone().err();
        repair_state.has_caught_up |= outcome.is_ok();
        repair_state.keeping_up.note_round(began, outcome.is_ok());
        let is_at_rest =
            outcome.is_ok() && repair_state.health.is_confirmed && repair_state.health.lost.is_empty();
        self.volume.repair_trigger.is_at_rest.store(is_at_rest, Relaxed);
        outcome
    }

    /// Copies what is missing, results first, since they alone cannot be had again by submitting the job again.
    pub(crate) async fn copy_here(&self, missing: Objects, ledger: &dyn LedgerQueries) -> Result<(), Error> {
        let mut missing: Vec<_> = missing.into_iter().collect();
        if !missing.is_empty() {
            let bytes: u64 = missing.iter().map(|(_, bytes)| bytes).sum();
            tracing::info!(objects = missing.len(), bytes, "restoring copies");
        }
        missing.sort_by_key(|(key, _)| key.kind != Kind::Result);
        stream::iter(missing)
            .map(|(key, bytes)| self.restore_one(key, bytes, ledger))
            .buffer_unordered(COPIES_AT_ONCE)
            .fold(Ok(()), |outcome: Result<(), Error>, copied| {
                ready(match (outcome, copied) {
                    (Err(one), Err(other)) => Err(one.worse(other)),
                    (outcome, copied) => outcome.and(copied),
                })
            })
            .await
    }

    async fn restore_one(&self, key: Key, bytes: u64, ledger: &dyn LedgerQueries) -> Result<(), Error> {
        let copied = self.first_good(key, ReadScope::SkipSilent, |object| self.volume.put(key, object)).await;
        if copied == Err(Error::Full) {
            let least = &mut self.repair_state.lock().unwrap().least_refused_so_far;
            *least = Some(bytes.min(least.unwrap_or(bytes)));
        }
        // On a busy grid some job ends during every round, and the others delete what we were about to copy.
        if !matches!(copied, Err(Error::Missing(_))) || self.is_needed(key, ledger).await? {
            copied?;
        }
        let health = &mut self.repair_state.lock().unwrap().health;
        health.missing_objects = health.missing_objects.saturating_sub(1);
        health.missing_bytes = health.missing_bytes.saturating_sub(bytes);
        Ok(())
    }

    /// Notes that another notary has served an object that was not found here.
    pub(crate) fn note_read_miss(&self, key: Key) {
        let mut misses = self.read_misses.lock().unwrap();
        if misses.len() < READ_MISSES_MAX && self.owns(key) {
            misses.insert(key);
        }
    }

    pub(crate) async fn keep_checking_read_misses(&self, ledger: &dyn LedgerQueries) {
        loop {
            let misses = std::mem::take(&mut *self.read_misses.lock().unwrap());
            sleep(READ_MISS_GRACE).await;
            // Otherwise a repair is under way or due, and misses are to be expected.
            if !self.health().is_caught_up() {
                continue;
            }
            for key in misses {
                if !self.volume.has(key).await && self.is_needed(key, ledger).await != Ok(false) {
                    tracing::info!(%key, "a copy that belongs here is missing");
                    self.volume.repair_trigger.report();
                    break;
                }
            }
        }
    }
}
