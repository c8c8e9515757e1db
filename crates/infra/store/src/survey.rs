//! The survey: finding out what this notary's volume lacks.
//!
//! The ledger names every job that has something to keep, the parts of each closed input, and the listing of each
//! result. So the survey notices an object's absence even if no notary has a trace of it, which is how a loss is
//! detected. Objects that the ledger does not name (piece tables, tallies, an unfinished upload) are found by
//! listing the other notaries' volumes. All of this goes only as far as the notary's [horizon](crate::horizon), and is left out for an
//! ended job that is [as it was](crate::checklist) when nothing was missing.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    sync::Arc,
};

use assay_commitment::{NodeId, PieceRef};
use assay_dataflow::JobId;
use futures::{StreamExt, future::join_all};
use tokio::task::coop::consume_budget;

use crate::{
    Error, Key, Kind, LedgerQueries, Needed, Store,
    checklist::{Check, Chore, FILE_AS_BYTES, Size},
    health::ShareState,
    holdings::{HoldingsQuery, ListScope},
    horizon::Horizon,
    object::Objects,
    params::LISTS_LATE_AFTER,
    peer::PeerStore,
};

/// How many jobs are surveyed together, with one request to each other notary. On a busy grid every round trip waits
/// its turn at both ends, so their number is what a survey of small jobs costs.
const JOBS_AT_ONCE: usize = 64;
/// Fewer are if their listings pass this size, which is about that of 400,000 files.
const LISTINGS_BYTES_AT_ONCE: u64 = 16 << 20;

/// What one look at the ledger and the volumes found.
#[derive(Default)]
pub(crate) struct Survey {
    /// What this notary should hold and does not, and may yet get from another.
    pub missing: Objects,
    /// For each job, how many objects the ledger relies on that no notary has a good copy of.
    pub lost: BTreeMap<JobId, u64>,
    /// How many of those objects are input, for each job that has lost any.
    pub lost_input: BTreeMap<JobId, u64>,
    /// The results' files that this notary should hold, and that seemed lost at some point of the survey.
    pub gone: BTreeMap<JobId, BTreeSet<Key>>,
    /// Those of the jobs that were running.
    pub lost_while_running: BTreeSet<JobId>,
    /// A silent notary may hold objects of an unfinished job that nobody else knows of.
    pub may_have_missed_objects: bool,
    /// Why some job could not be surveyed.
    pub failure: Option<Error>,
    /// Why another notary could not list an ended job, or that a file's only copies cannot be read. The ledger names all that such a job needs, so nothing was overlooked.
    pub unlisted: Option<Error>,
    /// The jobs that the ledger needs something for, if it answered.
    pub listed: Option<BTreeMap<JobId, Needed>>,
}

/// The objects of one job that the ledger relies on.
enum Required {
    These(Objects),
    /// It is plain without asking anybody that we lack none of about so many.
    AllHere {
        of: usize,
    },
}

/// A job that the other notaries must be asked about.
struct OpenQuestion {
    job: JobId,
    needed: Needed,
    /// The objects that the ledger relies on.
    required: Objects,
    check: Option<Check>,
}

impl Store {
    /// A job that cannot be surveyed holds up no other.
    pub(crate) async fn survey(&self, ledger: &dyn LedgerQueries) -> Survey {
        let mut jobs = match ledger.jobs().await {
            Ok(jobs) => jobs,
            Err(error) => return Survey { failure: Some(error), ..Survey::default() },
        };
        let mut survey = Survey { listed: Some(jobs.iter().copied().collect()), ..Survey::default() };
        self.volume.checklist.forget_oldest(Chore::Survey);
        while !jobs.is_empty() {
            let batch = self.next_batch(&mut jobs).await;
            let mut lost = self.survey_batch(&mut survey, batch, ledger).await;
            if !lost.is_empty() {
                let ids = Vec::from_iter(lost.iter().map(|&(job, ..)| job));
                let doubted = lost.into_iter().map(|(job, needed, _)| (job, needed, None)).collect();
                let again = self.while_nothing_moves(&ids, self.survey_batch(&mut survey, doubted, ledger));
                let again = self.with_unread_jobs(&ids, again).await;
                let unread;
                (lost, unread) = survey.unless_failed(again).unwrap_or_default();
                for (job, ..) in lost.extract_if(.., |(job, ..)| unread.contains(job)) {
                    tracing::warn!(%job, "no copy of some of its files can be read: check the notaries' disks");
                    survey.fail(Error::unread());
                }
            }
            // A job that ended meanwhile has had objects deleted, which is no loss. It is surveyed again as what it has
            // become, which happens twice at most, since what a job needs only shrinks.
            let answers =
                join_all(lost.iter().map(|&(job, needed, _)| self.needed_now(job, needed, ledger))).await;
            for ((job, needed, objects), answer) in lost.into_iter().zip(answers) {
                match answer {
                    Ok(now) if now == needed => {
                        survey.lost.insert(job, objects.values().sum());
                        survey.lost_input.extend(objects.get(&Kind::Input).map(|&parts| (job, parts)));
                        survey.lost_while_running.extend((now == Needed::Everything).then_some(job));
                    }
                    Ok(now) => {
                        survey.missing.retain(|key, _| key.job != job);
                        jobs.push((job, now));
                    }
                    Err(error) => survey.fail(error),
                }
            }
        }
        // Asked last: a job that the ledger no longer listed may have ended during a backup.
        if !self.peers.is_empty()
            && !self.health().is_caught_up()
            && survey.unless_failed(ledger.is_backing_up().await) == Some(true)
        {
            self.survey_for_backup(&mut survey).await;
        }
        survey
    }

    /// Takes the next few jobs that are not known to be whole. The check is for those that may become so.
    async fn next_batch(&self, jobs: &mut Vec<(JobId, Needed)>) -> Vec<(JobId, Needed, Option<Check>)> {
        // What we hold for a full notary depends on the others' disks too.
        let is_any_full = self.peers.iter().any(|peer| peer.presence.share().is_full());
        let (mut batch, mut listings_bytes, placement) = (Vec::new(), 0, self.placement_digest());
        while batch.len() < JOBS_AT_ONCE
            && listings_bytes < LISTINGS_BYTES_AT_ONCE
            && let Some((job, needed)) = jobs.pop()
        {
            let check = match needed.is_kept() && !is_any_full {
                true => Some(self.volume.checklist.begin(job, Chore::Survey, (needed, placement)).await),
                false => None,
            };
            if check.as_ref().and_then(Check::done).is_none() {
                listings_bytes += needed.listing().map_or(0, |listing| listing.bytes);
                batch.push((job, needed, check));
            }
        }
        batch
    }

    /// A backup's ledger may rely on what the present one no longer needs. None of that is deleted meanwhile, so a disk that may
    /// have lost copies gets its share of all that the others hold.
    async fn survey_for_backup(&self, survey: &mut Survey) {
        for peer in &self.peers {
            if peer.is_silent() {
                survey.may_have_missed_objects |= !peer.presence.is_written_off();
                continue;
            }
            let jobs = survey.unless_failed(peer.jobs().await).unwrap_or_default();
            for jobs in jobs.chunks(JOBS_AT_ONCE) {
                let query = HoldingsQuery { jobs: jobs.into(), scope: ListScope::Within(self.horizon()) };
                let Some(theirs) = survey.unless_failed(peer.holdings(&query, &[]).await) else { break };
                let ours: Vec<_> = self.volume.own_holdings(jobs).collect().await;
                // A job that cannot be listed has no use to a backup. If the ledger needs it, the survey has failed already.
                for (theirs, ours) in theirs.into_iter().zip(ours).filter_map(|(a, b)| a.ok().zip(b.ok())) {
                    let lacking = theirs.into_iter().filter(|(key, _)| !ours.contains_key(key));
                    survey.missing.extend(lacking.filter(|&(key, _)| self.should_hold(key)));
                }
            }
        }
    }

    /// Whether a bucket has got back what one of the `lost` jobs lacked. On disks, the notary that was given it tells the others.
    pub(crate) async fn has_any_come_back(
        &self,
        lost: Vec<(JobId, Needed)>,
        ledger: &dyn LedgerQueries,
    ) -> bool {
        let (count, lost) = (lost.len(), lost.into_iter().map(|(job, needed)| (job, needed, None)).collect());
        !self.volume.is_on_disk()
            && self.survey_batch(&mut Survey::default(), lost, ledger).await.len() < count
    }

    /// What a job needs that seems to have lost objects. If a restore has taken it back, its input is gone only because it was
    /// finalized, so the ledger is reminded of that first.
    async fn needed_now(
        &self,
        job: JobId,
        surveyed: Needed,
        ledger: &dyn LedgerQueries,
    ) -> Result<Needed, Error> {
        if surveyed == Needed::Everything
            && let Err(error @ Error::Unavailable(_)) = self.remind_ledger(job, ledger).await
        {
            return Err(error);
        }
        ledger.of(job).await
    }

    /// Adds what is missing to `survey`. Returns the jobs that seem to have lost objects, and how many.
    async fn survey_batch(
        &self,
        survey: &mut Survey,
        jobs: Vec<(JobId, Needed, Option<Check>)>,
        ledger: &dyn LedgerQueries,
    ) -> Vec<(JobId, Needed, BTreeMap<Kind, u64>)> {
        let placement = self.placement_digest();
        let note_whole = |check: Option<Check>, objects: usize| {
            if let Some(check) = check.filter(|_| placement == self.placement_digest()) {
                check.finish(Size { work_bytes: objects as u64 * FILE_AS_BYTES, disk_bytes: 0 });
            }
        };
        let (mut questions, mut lost, horizon) = (Vec::new(), Vec::new(), self.horizon());
        let required = jobs.iter().map(|&(job, needed, _)| self.required(job, needed, horizon, ledger));
        let required = join_all(required).await;
        for ((job, needed, check), required) in jobs.into_iter().zip(required) {
            match required {
                Ok(Required::These(required)) => {
                    questions.push(OpenQuestion { job, needed, required, check })
                }
                Ok(Required::AllHere { of }) => note_whole(check, of),
                // Every notary has answered, and none has a good copy of the listing. The files are no use without it.
                Err(Error::Missing(key) | Error::Corrupt(key)) => {
                    self.note_gone(survey, key);
                    lost.push((job, needed, [(Kind::Result, 1)].into()))
                }
                Err(error) => survey.fail(error),
            }
        }
        if questions.is_empty() {
            return lost;
        }
        let jobs = questions.iter().map(|question| question.job).collect();
        let query = HoldingsQuery { jobs, scope: ListScope::Within(horizon) };
        let (silent, answering): (Vec<_>, Vec<_>) = self.peers.iter().partition(|peer| peer.is_silent());
        let answers = tokio::select! {
            answers = self.lists_of(&answering, &query) => answers,
            never = self.copy_without_lists(&query, &questions, ledger) => match never {},
        };
        if answers.len() < answering.len() {
            survey.unlisted = Some(Error::Unavailable("another notary is slow to list its copies".into()));
            survey.may_have_missed_objects = true;
        }
        let mut theirs: Vec<_> = answers
            .into_iter()
            .filter_map(|answer| survey.unless_failed(answer))
            .map(Vec::into_iter)
            .collect();
        let is_outdated = answering.iter().any(|peer| peer.is_ahead());
        let passed_over = self.passed_over();
        // Our own volume is listed last, so that an object which is being saved just now seldom looks missing.
        let ours: Vec<_> = self.volume.own_holdings(&query.jobs).collect().await;
        for (OpenQuestion { job, needed, mut required, check }, ours) in questions.into_iter().zip(ours) {
            let mut lists = Vec::new();
            for list in theirs.iter_mut().filter_map(Iterator::next) {
                match list {
                    Ok(list) => lists.push(list),
                    Err(error) if needed.is_kept() => survey.unlisted = Some(error),
                    Err(error) => survey.fail(error),
                }
            }
            let ours = async {
                let mut ours = ours?;
                for lengths in lists.iter().chain([&required]) {
                    self.drop_wrong_lengths(&mut ours, lengths).await?;
                }
                Ok(ours)
            };
            let Some(ours) = survey.unless_failed(ours.await) else { continue };
            let (mut lost_objects, has_heard_all) =
                (BTreeMap::new(), lists.len() == self.peers.len() && !is_outdated);
            let mut copies = BTreeMap::<_, usize>::new();
            for (key, bytes) in lists.into_iter().flatten().filter(|(key, _)| !ours.contains_key(key)) {
                *copies.entry((key, bytes)).or_default() += 1;
                if needed == Needed::Everything {
                    required.entry(key).or_insert(bytes);
                }
                consume_budget().await;
            }
            if needed == Needed::Everything {
                survey.may_have_missed_objects |= silent.iter().any(|peer| !peer.presence.is_written_off());
            }
            let (objects, missing_before) = (horizon.whole_of(required.len()), survey.missing.len());
            for (key, bytes) in required.into_iter().filter(|(key, _)| !ours.contains_key(key)) {
                consume_budget().await;
                let copies = copies.get(&(key, bytes)).copied().unwrap_or(0);
                let is_owed = (1..self.quorum()).contains(&copies) && self.stands_in(key, &passed_over);
                if copies == 0 && has_heard_all {
                    *lost_objects.entry(key.kind).or_default() += 1;
                    self.note_gone(survey, key);
                } else if is_owed || self.should_hold(key) {
                    survey.missing.insert(key, bytes);
                }
            }
            if !lost_objects.is_empty() {
                lost.push((job, needed, lost_objects));
            } else if has_heard_all && survey.missing.len() == missing_before {
                note_whole(check, objects);
            }
        }
        lost
    }

    fn note_gone(&self, survey: &mut Survey, key: Key) {
        if key.kind == Kind::Result && self.should_hold(key) {
            survey.gone.entry(key.job).or_default().insert(key);
        }
    }

    /// Copies what the ledger names and we lack, so that a notary which is slow to list its files holds up no repair. Whatever
    /// fails here, the survey finds afterwards.
    async fn copy_without_lists(
        &self,
        query: &HoldingsQuery,
        questions: &[OpenQuestion],
        ledger: &dyn LedgerQueries,
    ) -> Infallible {
        tokio::time::sleep(LISTS_LATE_AFTER).await;
        let mut holdings = self.volume.own_holdings(&query.jobs);
        for question in questions {
            let Some(Ok(ours)) = holdings.next().await else { continue };
            let mut missing = question.required.clone();
            missing.retain(|&key, _| !ours.contains_key(&key) && self.should_hold(key));
            self.copy_here(missing, ledger).await.ok();
        }
        std::future::pending().await
    }

    /// Reads each of our copies whose length differs from that in `others`, and leaves it out if it is the bad one.
    async fn drop_wrong_lengths(&self, ours: &mut Objects, others: &Objects) -> Result<(), Error> {
        for (&key, bytes) in others {
            if ours.get(&key).is_some_and(|own| own != bytes) && !self.volume.is_good(key).await? {
                ours.remove(&key);
            }
        }
        Ok(())
    }

    async fn required(
        &self,
        job: JobId,
        needed: Needed,
        horizon: Horizon,
        ledger: &dyn LedgerQueries,
    ) -> Result<Required, Error> {
        match needed {
            Needed::Nothing => Ok(Required::AllHere { of: 0 }),
            Needed::Everything | Needed::Input { .. } => {
                let object = |name: PieceRef| (Kind::Input.key(job, name.hash), name.bytes);
                let (now, parts) = ledger.input(job).await?;
                if needed.is_kept() && now == Needed::Everything {
                    return Err(Error::Unavailable("the ledger has gone back during a survey".into()));
                }
                let mut objects: Objects = parts.into_iter().map(object).collect();
                if let Some(listing) = needed.listing() {
                    match self.result_files(job, listing).await {
                        // The listing is then found to be lost, and the input is repaired all the same.
                        Err(Error::Missing(key) | Error::Corrupt(key)) => {
                            objects.extend([(key, listing.bytes)])
                        }
                        files => objects.extend(files?),
                    }
                }
                objects.retain(|key, _| horizon.has(key.name));
                Ok(Required::These(objects))
            }
            Needed::Result { listing } => {
                let mut files = self.result_files(job, listing).await?;
                files.retain(|key, _| horizon.has(key.name));
                let mut ours = self.volume.good_copies(job, Kind::Result).await?;
                self.drop_wrong_lengths(&mut ours, &files).await?;
                let passed_over = self.passed_over();
                let is_wanted = |key| {
                    self.should_hold(key) || !passed_over.is_empty() && self.stands_in(key, &passed_over)
                };
                let lacks_any = files.keys().any(|&key| !ours.contains_key(&key) && is_wanted(key));
                Ok(if lacks_any {
                    Required::These(files)
                } else {
                    Required::AllHere { of: horizon.whole_of(files.len()) }
                })
            }
        }
    }

    /// The notaries in whose place this one takes a copy of whatever is short of a quorum.
    ///
    /// It may have lost, with its disk, copies that it held for others, and nothing records those. So until it has first
    /// caught up, these are all that are not known to have their shares. After that it stands in only for those that are
    /// full, and not while another may be rebooting, whose whole share would seem short.
    fn passed_over(&self) -> BTreeSet<NodeId> {
        let has_caught_up = self.repair_state.lock().unwrap().has_caught_up;
        let is_any_away = self.peers.iter().any(|peer| peer.is_silent() && !peer.presence.is_written_off());
        let is_passed_over = |peer: &&Arc<PeerStore>| match has_caught_up {
            false => peer.is_silent() || peer.presence.share() != ShareState::Whole,
            true => peer.presence.share().is_full() && !is_any_away,
        };
        self.peers.iter().filter(is_passed_over).map(|peer| peer.id()).collect()
    }

    /// A corrupt copy is overwritten even on a notary that does not own it, so that no reader tries it again.
    fn should_hold(&self, key: Key) -> bool {
        self.owns(key) || self.volume.is_corrupt(key)
    }
}

impl Survey {
    fn fail(&mut self, error: Error) {
        // A sector that stays bad must not keep every notary from being ready.
        if error.is_unread() { &mut self.unlisted } else { &mut self.failure }.get_or_insert(error);
    }

    fn unless_failed<T>(&mut self, outcome: Result<T, Error>) -> Option<T> {
        outcome.map_err(|error| self.fail(error)).ok()
    }
}
