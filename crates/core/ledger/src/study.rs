//! Studies: named lists of samples, each of which is an ordinary job.
//!
//! A study stores no data of its own. Its samples' results and inputs count against quotas, expire and are deleted as any job's do.
//! Each change makes a new version, and the earlier ones stay as they were, because the grid signs them. A version is complete once
//! all its jobs have ended (`journal/studies.md`).

mod amend;
mod publication;
mod sheet;

use std::{collections::BTreeMap, sync::Arc};

use assay_commitment::Hash;
use assay_dataflow::JobId;
use imbl::{OrdMap, OrdSet, Vector};
use serde::{Deserialize, Serialize};

pub(crate) use self::sheet::StudyRows;
pub use self::{
    amend::{Amendment, SampleChange},
    publication::{StudyPublication, VersionPage, VersionPages},
    sheet::{AskedRow, CurrentRows, RowJob, RowRead, RowVerdict, SampleRow, SettledRow},
};
use crate::{Change, Ending, Job, Ledger, Outcome, Refusal, UnixTime};

/// A study's address. It is drawn like a job's id, and no job has the same, so that one list of withdrawn publications serves both.
pub type StudyId = JobId;

/// What all of one submitter's studies may take of the ledger: 30,000 samples with the 1 kB of fields that an archive gives each.
const SUBMITTER_BYTES_MAX: u64 = 32 << 20;
/// What a study counts for, however empty it is, with its public page.
const STUDY_BYTES: u64 = 16 << 10;

/// A study, in all its versions.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Study {
    /// Its address.
    pub id: StudyId,
    /// No other study of its owner has the same.
    pub name: String,
    /// The name of the token that made it. The root token's is empty.
    pub owner: String,
    /// The parameters that all its samples are counted with, as JSON.
    pub params: String,
    /// When it was made.
    pub created: UnixTime,
    /// Its newest version. Version 0 has no samples.
    pub version: u32,
    samples: Vector<Sample>,
    publication: Option<Arc<StudyPublication>>,
    bytes: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Sample {
    name: String,
    /// Oldest first, and never empty.
    records: Vec<SampleRecord>,
}

/// A sample, from one version of its study until the next that changes it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SampleRecord {
    /// The first version of the study that has it.
    since: u32,
    /// The sample's own version: how many jobs it has had.
    pub number: u32,
    /// Its columns in the sheet.
    pub fields: Arc<BTreeMap<String, String>>,
    /// The latest of those jobs.
    pub job: Option<JobId>,
    /// Only `Counting` ever changes to another state.
    pub state: SampleState,
}

/// Whether a sample has a result.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SampleState {
    /// Its job has not ended.
    Counting,
    /// Its job was finalized with this root.
    Counted(Hash),
    /// Its job has failed.
    Failed,
    /// Its job's result was deleted, or has expired.
    Deleted,
    /// It has no job, for the reason that its submitter gives. That may name local folders, so it is never signed.
    Unsubmitted(String),
    /// It is no longer part of the study.
    Removed,
}

/// How many of a version's samples are in each state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SampleCounts {
    /// Those with a result.
    pub counted: u32,
    /// Those whose jobs have not ended.
    pub counting: u32,
    /// All others.
    pub lacking: u32,
}

/// What a client can have done to a study.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum StudyAction {
    /// Makes a study with no samples, or finds the one that has this owner and name.
    Open {
        /// The id that a new one gets.
        id: StudyId,
        /// The name of the caller's token.
        owner: String,
        /// Its name.
        name: String,
        /// See [`Study::params`].
        params: String,
        /// Recorded as the time at which it was made.
        at: UnixTime,
    },
    /// Adds, changes or removes samples, in one new version.
    Amend(StudyId, Amendment),
    /// Makes this version public, beside those that are. The page's own list of versions is ignored.
    Publish(StudyId, u32, StudyPublication),
    /// Withdraws every version.
    Unpublish(StudyId),
    /// Forgets the study, and cancels and deletes the jobs that are neither published nor in another.
    Delete(StudyId, UnixTime),
    /// From format 9: records what a sheet is about to upload. It makes no version.
    Ask(StudyId, Vec<AskedRow>),
    /// From format 9: gives that sheet's samples their jobs, which have these parameters, in one new version.
    Settle(StudyId, String, Vec<SettledRow>),
}

/// Why the ledger refused a [`StudyAction`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum StudyRefusal {
    /// No study has this id.
    #[error("there is no such study; it may have been deleted")]
    Unknown,
    /// The study's samples were counted with these parameters, and not with the request's.
    #[error("the study's samples are counted with {0}. Give the same options, or another --name")]
    OtherParams(String),
    /// This sample's job is not the one that the request replaces.
    #[error("another command has changed sample {0} meanwhile")]
    SampleChanged(String),
    /// The submitter's studies would take too much of the ledger.
    #[error(
        "your studies' names and fields would take over {} MiB; leave some columns out, or delete a study",
        SUBMITTER_BYTES_MAX >> 20
    )]
    TooLarge,
    /// The version does not exist, is not complete, or has no sample with a result.
    #[error("only a version whose jobs have all ended, and that has a result, can be published")]
    Incomplete,
    /// This sample of the version has been deleted since.
    #[error("the result of sample {0} has been deleted since that version; publish a later one")]
    SampleDeleted(String),
    /// The study, or the job's study, is published.
    #[error("study {0} is published, and may have been cited; first run `assay study unpublish {0}`")]
    Published(StudyId),
}

impl From<StudyRefusal> for Refusal {
    fn from(refusal: StudyRefusal) -> Self {
        Self::Study(refusal)
    }
}

/// Every study, and where each job is in them.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Studies {
    all: OrdMap<StudyId, Study>,
    /// For each job that is or was a sample, the sample's place in the study.
    places: OrdMap<(JobId, StudyId), u32>,
}

impl Studies {
    fn places_of(&self, job: JobId) -> impl Iterator<Item = (&Study, usize)> {
        let places = self.places.range((job, JobId(0))..=(job, JobId(u64::MAX)));
        places.map(|(&(_, study), &place)| (&self.all[&study], place as usize))
    }
}

impl Sample {
    fn newest(&self) -> &SampleRecord {
        self.records.last().expect("a sample begins with a record")
    }
}

impl SampleState {
    fn of(job: &Job) -> Self {
        match job.ending {
            None => Self::Counting,
            Some(Ending::Failed { .. }) => Self::Failed,
            Some(Ending::Finalized { .. }) if job.is_deleted => Self::Deleted,
            Some(Ending::Finalized { root, .. }) => Self::Counted(root),
        }
    }

    /// Whether the sample has a result, or may yet get one.
    pub fn is_in_use(&self) -> bool {
        matches!(self, Self::Counting | Self::Counted(_))
    }
}

impl Study {
    /// The samples of a version, in the order in which they were added.
    pub fn samples_in(&self, version: u32) -> impl Iterator<Item = (&str, &SampleRecord)> {
        self.histories_in(version).filter_map(|(name, records)| Some((name, records.last()?)))
    }

    /// Likewise, each with its earlier records too.
    pub fn histories_in(&self, version: u32) -> impl Iterator<Item = (&str, &[SampleRecord])> {
        self.samples.iter().filter_map(move |Sample { name, records }| {
            let records = &records[..records.partition_point(|record| record.since <= version)];
            (records.last()?.state != SampleState::Removed).then_some((name.as_str(), records))
        })
    }

    /// The counts of the newest version.
    pub fn counts(&self) -> SampleCounts {
        self.counts_in(self.version)
    }

    /// The counts of any version.
    pub fn counts_in(&self, version: u32) -> SampleCounts {
        let mut counts = SampleCounts::default();
        for (_, record) in self.samples_in(version) {
            match record.state {
                SampleState::Counted(_) => counts.counted += 1,
                SampleState::Counting => counts.counting += 1,
                _ => counts.lacking += 1,
            }
        }
        counts
    }

    /// The jobs of all its versions, each sample's oldest first. One may come several times in a row.
    pub fn jobs(&self) -> impl DoubleEndedIterator<Item = JobId> {
        self.samples.iter().flat_map(|sample| &sample.records).filter_map(|record| record.job)
    }
}

impl Ledger {
    /// The study with this id.
    pub fn study(&self, id: StudyId) -> Option<&Study> {
        self.added_in_8.studies.all.get(&id)
    }

    /// Every study, in the order of their ids.
    pub fn studies(&self) -> impl Iterator<Item = &Study> {
        self.added_in_8.studies.all.values()
    }

    /// The submitters who have deleted a study of this name, since format 9.
    pub fn former_owners<'a>(&'a self, name: &'a str) -> impl Iterator<Item = &'a str> {
        let from_here = self.added_in_9.deleted_studies.range((name.to_owned(), String::new())..);
        from_here.take_while(move |(of, _)| of == name).map(|(_, owner)| owner.as_str())
    }

    /// The study in which this job is or was a sample, and the sample's name.
    pub fn sample_of(&self, job: JobId) -> Option<(&Study, &str)> {
        let (study, place) = self.studies_of(job).next()?;
        Some((study, &study.samples[place].name))
    }

    /// Whether the job was a sample's, which has a later one now.
    pub fn is_superseded(&self, job: JobId) -> bool {
        let is_newest = |(study, place): (&Study, usize)| study.samples[place].newest().job == Some(job);
        self.sample_of(job).is_some() && !self.studies_of(job).any(is_newest)
    }

    fn studies_of(&self, job: JobId) -> impl Iterator<Item = (&Study, usize)> {
        self.added_in_8.studies.places_of(job)
    }

    /// The owner and the name of the study that an action is about.
    pub(crate) fn study_named_by<'a>(&'a self, action: &'a StudyAction) -> Option<(&'a str, &'a str)> {
        use StudyAction::*;
        match action {
            Open { owner, name, .. } => Some((owner, name)),
            Amend(id, _) | Publish(id, ..) | Unpublish(id) | Delete(id, _) | Ask(id, _) | Settle(id, ..) => {
                self.study(*id).map(|study| (&*study.owner, &*study.name))
            }
        }
    }

    pub(crate) fn study_named(&self, owner: &str, name: &str) -> Option<&Study> {
        self.studies().find(|study| study.owner == owner && study.name == name)
    }

    pub(crate) fn change_study(&mut self, action: StudyAction, changes: &mut Vec<Change>) -> Outcome {
        if self.format() < 8 {
            return Outcome::Stale;
        }
        let done = |()| Outcome::Done;
        let outcome = match action {
            StudyAction::Open { id, owner, name, params, at } => self.open_study(id, owner, name, params, at),
            StudyAction::Amend(id, amendment) if self.format() < 9 => {
                self.amend_study(id, amendment).map(done)
            }
            StudyAction::Ask(..) | StudyAction::Settle(..) if self.format() < 9 => Ok(Outcome::Stale),
            StudyAction::Amend(id, amendment) => self.amend_rows(id, amendment).map(done),
            StudyAction::Ask(id, rows) => self.ask(id, rows).map(done),
            StudyAction::Settle(id, params, rows) => self.settle(id, params, rows).map(done),
            StudyAction::Publish(id, version, page) => self.publish_study(id, version, page).map(done),
            StudyAction::Unpublish(id) => self.unpublish_study(id).map(done),
            StudyAction::Delete(id, at) => self.delete_study(id, at, changes).map(done),
        };
        outcome.unwrap_or_else(Outcome::Refused)
    }

    fn open_study(
        &mut self,
        id: StudyId,
        owner: String,
        name: String,
        params: String,
        created: UnixTime,
    ) -> Result<Outcome, Refusal> {
        if let Some(study) = self.study_named(&owner, &name) {
            study.check_params(&params)?;
            return Ok(Outcome::Opened(study.id));
        }
        if !self.is_unknown(id) || self.study(id).is_some() {
            return Ok(Outcome::Stale);
        }
        let samples = Vector::new();
        let study = Study {
            id,
            name,
            owner,
            params,
            created,
            version: 0,
            samples,
            publication: None,
            bytes: STUDY_BYTES,
        };
        self.store_study(study).map(|()| Outcome::Opened(id))
    }

    fn store_study(&mut self, study: Study) -> Result<(), Refusal> {
        let others = self.studies().filter(|other| other.owner == study.owner && other.id != study.id);
        if others.map(|other| other.bytes).sum::<u64>() + study.bytes > SUBMITTER_BYTES_MAX {
            return Err(StudyRefusal::TooLarge.into());
        }
        self.added_in_8.studies.all.insert(study.id, study);
        Ok(())
    }

    fn delete_study(&mut self, id: StudyId, at: UnixTime, changes: &mut Vec<Change>) -> Result<(), Refusal> {
        let study = self.study(id).ok_or(StudyRefusal::Unknown)?.clone();
        if study.publication.is_some() {
            return Err(StudyRefusal::Published(id).into());
        }
        self.added_in_9.version_pages.remove(&id);
        let studies = &mut self.added_in_8.studies;
        studies.all.remove(&id);
        let mut jobs =
            Vec::from_iter(study.jobs().filter(|&job| studies.places.remove(&(job, id)).is_some()));
        if self.format() >= 9 {
            self.added_in_9.study_rows.remove(&id);
            self.added_in_9.deleted_studies.insert((study.name.clone(), study.owner.clone()));
            let listed = OrdSet::<JobId>::from_iter(jobs.iter().copied());
            jobs.extend(self.made_for(&study).filter(|job| !listed.contains(job)));
        }
        for job in jobs {
            if self.upload(job).is_some() {
                self.abandon(job, true, changes);
            } else if self.sample_of(job).is_none() {
                self.on_job(job, changes, |work| work.fail("its study was deleted".into(), at));
                changes.extend((self.delete(job) == Outcome::Done).then_some(Change::Job(job)));
            }
        }
        Ok(())
    }

    /// Brings the studies up to date with a job that has just ended, or lost its result. The second makes a new version, so that the
    /// newest never lists a result that cannot be fetched.
    pub(crate) fn update_samples_of(&mut self, id: JobId) {
        let state = SampleState::of(&self.jobs[&id]);
        for (study, place) in Vec::from_iter(self.studies_of(id).map(|(study, place)| (study.id, place))) {
            let study = self.added_in_8.studies.all.get_mut(&study).expect("it has just been found");
            let sample = &mut study.samples[place];
            for record in sample.records.iter_mut().filter(|record| record.job == Some(id)) {
                if record.state == SampleState::Counting {
                    record.state = state.clone();
                }
            }
            let newest = sample.newest();
            if state == SampleState::Deleted && newest.job == Some(id) && newest.state.is_in_use() {
                study.version += 1;
                sample.records.push(SampleRecord {
                    since: study.version,
                    state: state.clone(),
                    ..newest.clone()
                });
            }
        }
    }

    pub(crate) fn assert_studies_have_their_jobs(&self) {
        let places = &self.added_in_8.studies.places;
        for study in self.studies() {
            assert!(study.jobs().all(|job| places.contains_key(&(job, study.id))));
            for (_, record) in study.samples_in(study.version).filter(|(_, it)| it.state.is_in_use()) {
                assert_eq!(
                    record.job.and_then(|id| self.job(id)).map(SampleState::of),
                    Some(record.state.clone())
                );
            }
            let mut published = study.publication.iter().flat_map(|it| &it.jobs);
            assert!(published.all(|&job| self.job(job).is_some_and(|job| !job.is_deleted)));
        }
        assert!(places.iter().all(|(&(job, study), &place)| {
            let sample = self.study(study).and_then(|study| study.samples.get(place as usize));
            sample.is_some_and(|sample| sample.records.iter().any(|record| record.job == Some(job)))
        }));
    }
}
