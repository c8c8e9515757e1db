//! The survey: finding out what this notary's volume lacks.
//!
//! The ledger names every job that has something to keep, the input of each running job, and the listing of each
//! result. So the survey notices an object's absence even if no notary has a trace of it, which is how a loss is
//! detected. Objects that the ledger does not name (piece tables, tallies, an unfinished upload) are found by
//! listing the other notaries' volumes.

use std::collections::{BTreeMap, BTreeSet};

use assay_commitment::{Hash, PieceRef};
use assay_dataflow::JobId;
use futures::{StreamExt, future::try_join_all, stream};

use crate::{Error, Key, Kind, LedgerQueries, Needed, Store};

/// How many jobs are surveyed at once. A small job's survey is mostly round trips.
const JOBS_AT_ONCE: usize = 8;

/// Objects and their sizes.
type Objects = BTreeMap<Key, u64>;

/// What one look at the ledger and the volumes found.
#[derive(Default)]
pub(crate) struct Survey {
    /// What this notary should hold and does not, and may yet get from another.
    pub missing: Objects,
    /// For each job, how many objects the ledger relies on that no notary has a good copy of.
    pub lost: BTreeMap<JobId, u64>,
    /// A silent notary may hold objects of an unfinished job that nobody else knows of.
    pub may_have_missed_objects: bool,
    /// Why some job could not be surveyed.
    pub failure: Option<Error>,
    /// The jobs that the ledger needs something for, if it answered.
    pub listed: Option<BTreeSet<JobId>>,
}

impl Store {
    /// A job that cannot be surveyed holds up no other.
    pub(crate) async fn survey(&self, ledger: &dyn LedgerQueries) -> Survey {
        let failed = |error| Survey { failure: Some(error), ..Survey::default() };
        let jobs = match ledger.jobs().await {
            Ok(jobs) => jobs,
            Err(error) => return failed(error),
        };
        let mut all =
            Survey { listed: Some(jobs.iter().map(|&(job, _)| job).collect()), ..Survey::default() };
        let mut surveys = stream::iter(jobs)
            .map(|(job, needed)| self.survey_job(job, needed, ledger))
            .buffer_unordered(JOBS_AT_ONCE);
        while let Some(one) = surveys.next().await {
            let one = one.unwrap_or_else(failed);
            all.missing.extend(one.missing);
            all.lost.extend(one.lost);
            all.may_have_missed_objects |= one.may_have_missed_objects;
            all.failure = all.failure.or(one.failure);
        }
        all
    }

    async fn survey_job(
        &self,
        job: JobId,
        needed: Needed,
        ledger: &dyn LedgerQueries,
    ) -> Result<Survey, Error> {
        let survey = match needed {
            Needed::Nothing => Survey::default(),
            Needed::Everything => self.survey_unfinished(job, ledger.input(job).await?).await?,
            Needed::Result { listing } => self.survey_result(job, listing).await?,
        };
        // A job that ended meanwhile has had its objects deleted, which is no loss.
        if !survey.lost.is_empty() && ledger.of(job).await? != needed {
            return Err(Error::Unavailable(format!("job {job} ended while its copies were counted")));
        }
        Ok(survey)
    }

    async fn survey_unfinished(&self, job: JobId, input: Vec<PieceRef>) -> Result<Survey, Error> {
        let mut survey = Survey::default();
        for kind in Kind::ALL {
            let (theirs, ours) = (self.held_by_peers(job, kind).await?, self.held_here(job, kind).await?);
            let required = input.iter().filter(|_| kind == Kind::Input).map(|name| (name.hash, name.bytes));
            let expected = theirs.objects.iter().map(|(&name, &bytes)| (name, bytes)).chain(required);
            self.compare(&mut survey, job, kind, expected.collect(), &ours, &theirs);
            survey.may_have_missed_objects |= theirs.awaits_an_answer;
        }
        Ok(survey)
    }

    async fn survey_result(&self, job: JobId, listing: PieceRef) -> Result<Survey, Error> {
        let files = match self.result_files(job, listing).await {
            Ok(files) => files,
            // Every notary has answered, and none has a good copy. The files are no use without it.
            Err(Error::Missing(_) | Error::Corrupt(_)) => {
                return Ok(Survey { lost: [(job, 1)].into(), ..Survey::default() });
            }
            Err(error) => return Err(error),
        };
        let (mut survey, kind) = (Survey::default(), Kind::Result);
        let ours = self.held_here(job, kind).await?;
        // Most results are whole, and then the other notaries need not be asked.
        if files.keys().any(|&name| !ours.contains(&name) && self.should_hold(kind.key(job, name))) {
            self.compare(&mut survey, job, kind, files, &ours, &self.held_by_peers(job, kind).await?);
        }
        Ok(survey)
    }

    fn compare(
        &self,
        survey: &mut Survey,
        job: JobId,
        kind: Kind,
        expected: BTreeMap<Hash, u64>,
        ours: &BTreeSet<Hash>,
        theirs: &Holdings,
    ) {
        for (name, bytes) in expected.into_iter().filter(|(name, _)| !ours.contains(name)) {
            if theirs.is_complete && !theirs.objects.contains_key(&name) {
                *survey.lost.entry(job).or_default() += 1;
            } else if self.should_hold(kind.key(job, name)) {
                survey.missing.insert(kind.key(job, name), bytes);
            }
        }
    }

    /// A corrupt copy is overwritten even on a notary that does not own it, so that no reader tries it again.
    fn should_hold(&self, key: Key) -> bool {
        self.owns(key) || self.volume.is_corrupt(key)
    }

    async fn held_here(&self, job: JobId, kind: Kind) -> Result<BTreeSet<Hash>, Error> {
        Ok(self.volume.good_copies(job, kind).await?.into_iter().map(|name| name.hash).collect())
    }

    async fn held_by_peers(&self, job: JobId, kind: Kind) -> Result<Holdings, Error> {
        let (silent, answering): (Vec<_>, Vec<_>) = self.peers.iter().partition(|peer| peer.is_silent());
        let lists = try_join_all(answering.iter().map(|peer| peer.good_copies(job, kind))).await?;
        Ok(Holdings {
            objects: lists.into_iter().flatten().map(|name| (name.hash, name.bytes)).collect(),
            is_complete: silent.is_empty(),
            awaits_an_answer: silent.iter().any(|peer| !peer.is_gone()),
        })
    }
}

/// What the other notaries hold of one job and kind.
struct Holdings {
    objects: BTreeMap<Hash, u64>,
    /// Every one of them answered. Only then can an object be called lost.
    is_complete: bool,
    /// One of them is silent, and does not count as gone yet.
    awaits_an_answer: bool,
}
