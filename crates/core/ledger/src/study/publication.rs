//! Publishing versions of a study.
//!
//! The results that a published version lists are public, and are kept, as if each had been published. Nothing that is added later is.

use std::sync::Arc;

use assay_dataflow::JobId;
use imbl::OrdSet;
use serde::{Deserialize, Serialize};

use super::{SampleState, Study, StudyId, StudyRefusal};
use crate::{Barrable, Ledger, Publication, Refusal};

/// What a study's public page says about it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StudyPublication {
    /// Its title, description and date.
    pub page: Publication,
    /// Whom to cite, in order.
    pub authors: Vec<String>,
    /// The terms on which it may be used, such as `CC-BY-4.0`.
    pub licence: Option<String>,
    /// Its DOI, with no prefix.
    pub doi: Option<String>,
    /// The versions that are public. An earlier one stays so, since it may have been cited.
    pub versions: OrdSet<u32>,
    /// The jobs whose results those versions list.
    pub jobs: OrdSet<JobId>,
}

impl Study {
    /// Its page, even if a restore has hidden that. Strangers go by [`Ledger::published_study`].
    pub fn publication(&self) -> Option<&StudyPublication> {
        self.publication.as_deref()
    }
}

impl Ledger {
    /// The study, if anybody may see some version of it.
    pub fn published_study(&self, id: StudyId) -> Option<(&Study, &StudyPublication)> {
        let study = self.study(id).filter(|_| !self.is_barred_by_list(&Barrable::Result(id)))?;
        Some((study, study.publication.as_deref()?))
    }

    /// Every such study.
    pub fn published_studies(&self) -> impl Iterator<Item = (&Study, &StudyPublication)> {
        self.studies().filter_map(|study| self.published_study(study.id))
    }

    /// The jobs and the studies that have a page, with those that a restore has hidden.
    pub fn with_publication(&self) -> impl Iterator<Item = JobId> {
        let studies = self.studies().filter(|study| study.publication.is_some()).map(|study| study.id);
        self.jobs().filter(|job| job.publication.is_some()).map(|job| job.id).chain(studies)
    }

    /// A study through which anybody may see this job's result.
    pub fn published_with(&self, job: JobId) -> Option<(&Study, &StudyPublication)> {
        let mut published = self.studies_of(job).filter_map(|(study, _)| self.published_study(study.id));
        published.find(|(_, it)| it.jobs.contains(&job))
    }

    /// A study whose publication keeps this job's result, even while that is hidden.
    pub(crate) fn study_that_keeps(&self, job: JobId) -> Option<StudyId> {
        let keeps = |study: &&Study| study.publication.as_ref().is_some_and(|it| it.jobs.contains(&job));
        self.studies_of(job).map(|(study, _)| study).find(keeps).map(|study| study.id)
    }

    pub(super) fn publish_study(
        &mut self,
        id: StudyId,
        version: u32,
        mut new: StudyPublication,
    ) -> Result<(), Refusal> {
        let study = self.study(id).ok_or(StudyRefusal::Unknown)?;
        let counts = study.counts_in(version);
        if version > study.version || counts.counting > 0 || counts.counted == 0 {
            return Err(StudyRefusal::Incomplete.into());
        }
        // The versions of a hidden study may be the ones that were withdrawn.
        let shown = self.published_study(id).map(|(_, shown)| shown);
        (new.versions, new.jobs) = shown.map(|it| (it.versions.clone(), it.jobs.clone())).unwrap_or_default();
        new.page.at = shown.map_or(new.page.at, |shown| shown.page.at);
        new.versions.insert(version);
        for (name, record) in study.samples_in(version) {
            let (Some(job), SampleState::Counted(_)) = (record.job, &record.state) else { continue };
            let job = self.job(job).filter(|job| !job.is_deleted);
            let job = job.ok_or_else(|| StudyRefusal::SampleDeleted(name.into()))?;
            if job.has_secret_in_receipt() {
                return Err(Refusal::SecretInReceipt);
            }
            new.jobs.insert(job.id);
        }
        self.added_in_8.studies.all[&id].publication = Some(Arc::new(new));
        self.note_admission(Barrable::Result(id));
        Ok(())
    }

    pub(super) fn unpublish_study(&mut self, id: StudyId) -> Result<(), Refusal> {
        let study = self.added_in_8.studies.all.get_mut(&id).ok_or(StudyRefusal::Unknown)?;
        if study.publication.take().is_some() {
            self.note_unpublished(id);
        }
        Ok(())
    }
}
