//! Adding a sheet to a study.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use assay_dataflow::JobId;
use serde::{Deserialize, Serialize};

use super::{Sample, SampleRecord, SampleState, Study, StudyId, StudyRefusal};
use crate::{Ledger, Refusal};

/// What a record counts for besides its texts. That covers the one which its job's deletion adds, and its entries in the indexes.
const RECORD_BYTES: usize = 256;
/// Likewise for each field.
const FIELD_BYTES: usize = 16;

/// Changes to some of a study's samples. The others stay as they are.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Amendment {
    /// See [`Study::params`]. The proposer has checked that each job has these.
    pub params: String,
    /// Each with its name, and the fields that are added to those it has. An empty one is removed.
    pub samples: Vec<(String, BTreeMap<String, String>, SampleChange)>,
}

/// What becomes of one sample.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SampleChange {
    /// It is this job from now on.
    Job {
        /// One of the study's owner.
        job: JobId,
        /// The job that its submitter saw it have. Otherwise, of two lanes that are added at once, one would be lost.
        replaces: Option<JobId>,
    },
    /// Its files could not be submitted, for this reason. A result that it has stays.
    Unsubmitted(String),
    /// Only its fields may change.
    Fields,
    /// Later versions do not list it.
    Remove,
}

impl Study {
    /// A study whose samples have never had a job takes any, so that a first sheet with wrong options can be corrected.
    pub fn check_params(&self, params: &str) -> Result<(), StudyRefusal> {
        let fits = self.params == params || self.jobs().next().is_none();
        fits.then_some(()).ok_or_else(|| StudyRefusal::OtherParams(self.params.clone()))
    }
}

impl SampleRecord {
    fn bytes(&self, name: &str) -> u64 {
        let fields = self.fields.iter().map(|(column, field)| column.len() + field.len() + FIELD_BYTES);
        let reason = if let SampleState::Unsubmitted(reason) = &self.state { reason.len() } else { 0 };
        (RECORD_BYTES + name.len() + reason + fields.sum::<usize>()) as u64
    }

    /// Whether a manifest would say the same of both.
    fn is_signed_like(&self, other: &Self) -> bool {
        (self.job, &self.fields, std::mem::discriminant(&self.state))
            == (other.job, &other.fields, std::mem::discriminant(&other.state))
    }
}

impl Ledger {
    /// Makes at most one new version, and none if nothing changes. It is all or nothing.
    pub(super) fn amend_study(&mut self, id: StudyId, amendment: Amendment) -> Result<(), Refusal> {
        let before = self.study(id).ok_or(StudyRefusal::Unknown)?;
        before.check_params(&amendment.params)?;
        let (mut study, mut places) = (before.clone(), self.added_in_8.studies.places.clone());
        let version = before.version + 1;
        if study.params != amendment.params {
            study.params = amendment.params;
            study.version = version;
        }
        let by_name: BTreeMap<_, _> = before.samples.iter().map(|it| it.name.clone()).zip(0..).collect();
        // Each change copies its sample's fields, so repeats could hold the log up.
        let mut named = BTreeSet::new();
        for (name, fields, change) in amendment.samples {
            if !named.insert(name.clone()) {
                return Err(Refusal::InvalidJob(format!("sample {name} is listed twice")));
            }
            let place = by_name.get(&name).copied().unwrap_or(study.samples.len());
            let earlier = study.samples.get(place).map(Sample::newest);
            let Some(record) = self.changed(&study, (&name, earlier), fields, change)? else { continue };
            let record = SampleRecord { since: version, ..record };
            if let Some(job) = record.job
                && places.insert((job, id), place as u32).is_some_and(|other| other as usize != place)
            {
                return Err(Refusal::InvalidJob(format!("job {job} is another sample of the study")));
            }
            study.bytes += record.bytes(&name);
            if study.bytes > super::SUBMITTER_BYTES_MAX {
                return Err(StudyRefusal::TooLarge.into());
            }
            study.version = version;
            match study.samples.get_mut(place) {
                Some(sample) => sample.records.push(record),
                None => study.samples.push_back(Sample { name, records: vec![record] }),
            }
        }
        self.store_study(study)?;
        self.added_in_8.studies.places = places;
        Ok(())
    }

    /// The sample's next record, unless it stays as it is.
    fn changed(
        &self,
        study: &Study,
        (name, earlier): (&str, Option<&SampleRecord>),
        fields: BTreeMap<String, String>,
        change: SampleChange,
    ) -> Result<Option<SampleRecord>, Refusal> {
        let blank = SampleRecord {
            since: 0,
            number: 0,
            fields: Arc::default(),
            job: None,
            state: SampleState::Removed,
        };
        let earlier = earlier.unwrap_or(&blank);
        let is_listed = earlier.state != SampleState::Removed;
        let mut record = earlier.clone();
        if !is_listed {
            record.fields = Arc::default();
        }
        let merged = Arc::make_mut(&mut record.fields);
        merged.extend(fields);
        merged.retain(|_, field| !field.is_empty());
        match change {
            SampleChange::Job { job, replaces } => {
                let found =
                    self.job(job).filter(|job| job.owner == study.owner).ok_or(Refusal::UnknownJob)?;
                if is_listed && earlier.job != replaces && earlier.job != Some(job) {
                    return Err(StudyRefusal::SampleChanged(name.into()).into());
                }
                record.number += u32::from(earlier.job != Some(job));
                (record.job, record.state) = (Some(job), SampleState::of(found));
            }
            SampleChange::Unsubmitted(reason) if !is_listed => {
                (record.job, record.state) = (None, SampleState::Unsubmitted(reason));
            }
            SampleChange::Fields | SampleChange::Remove if !is_listed => return Ok(None),
            SampleChange::Unsubmitted(_) | SampleChange::Fields => {}
            SampleChange::Remove => record.state = SampleState::Removed,
        }
        Ok(Some(record).filter(|record| !record.is_signed_like(earlier)))
    }
}
