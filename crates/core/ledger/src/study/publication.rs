//! Publishing versions of a study.
//!
//! The results that a published version lists are public, and are kept, as if each had been published. Nothing that is added later is.
//!
//! People cite a version, so each has a page of its own, which outlasts later versions and the study's withdrawal.

use std::sync::Arc;

use assay_dataflow::JobId;
use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};

use super::{SampleState, Study, StudyId, StudyRefusal};
use crate::{Barrable, Ledger, Publication, Refusal, dataset::DatasetId};

/// Which versions of a study are public, with the [page](VersionPage) of the newest. Before format 9 they all shared that.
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

/// What the public page of one version says about it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionPage {
    /// Its title and description, and when this version was first published.
    pub page: Publication,
    /// Whom to cite, in order.
    pub authors: Vec<String>,
    /// The terms on which it may be used.
    pub licence: Option<String>,
    /// Its DOI, with no prefix.
    pub doi: Option<String>,
}

/// One study's pages, by version.
pub type VersionPages = OrdMap<u32, Arc<VersionPage>>;

impl VersionPage {
    /// Whether both have the same title, authors, licence and DOI.
    pub fn is_cited_like(&self, other: &Self) -> bool {
        (&self.page.title, &self.authors, &self.licence, &self.doi)
            == (&other.page.title, &other.authors, &other.licence, &other.doi)
    }

    /// The publication of these `versions`, with this as the newest's page.
    pub fn with(self, versions: OrdSet<u32>, jobs: OrdSet<JobId>) -> StudyPublication {
        let Self { page, authors, licence, doi } = self;
        StudyPublication { page, authors, licence, doi, versions, jobs }
    }
}

impl StudyPublication {
    fn newest_page(&self) -> VersionPage {
        let Self { page, authors, licence, doi, .. } = self.clone();
        VersionPage { page, authors, licence, doi }
    }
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

    /// The name under which the job is a public sample, and the page of the first public version that lists it.
    pub fn published_sample(&self, job: JobId) -> Option<(&str, Arc<VersionPage>)> {
        self.studies_of(job).find_map(|(study, place)| {
            let sample = &study.samples[place];
            let lists_job = |&&version: &&u32| {
                let record = sample.records.iter().rfind(|record| record.since <= version);
                record.is_some_and(|it| it.job == Some(job) && matches!(it.state, SampleState::Counted(_)))
            };
            let version = self.published_study(study.id)?.1.versions.iter().find(lists_job)?;
            Some((sample.name.as_str(), self.version_pages(study).remove(version)?))
        })
    }

    /// The jobs of a study that anybody could see even if it were withdrawn, by their own pages or through other studies.
    pub fn public_apart_from(&self, study: &Study) -> OrdSet<JobId> {
        let shows = |other: &Study, job| {
            other.id != study.id
                && self.published_study(other.id).is_some_and(|(_, it)| it.jobs.contains(&job))
        };
        let is_public =
            |&job: &JobId| self.own_page(job).is_some() || self.studies_of(job).any(|(it, _)| shows(it, job));
        study.jobs().filter(is_public).collect()
    }

    /// The page of each version that is public, or has been. Strangers may see only those of [`published_study`](Self::published_study).
    pub fn version_pages(&self, study: &Study) -> VersionPages {
        let mut pages = self.added_in_9.version_pages.get(&study.id).cloned().unwrap_or_default();
        if let Some(publication) = study.publication().filter(|_| pages.is_empty()) {
            let shared = Arc::new(publication.newest_page());
            pages.extend(publication.versions.iter().map(|&version| (version, shared.clone())));
        }
        pages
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
        let mut pages = self.version_pages(study);
        let first = match self.format() {
            ..9 => shown.map(|shown| &shown.page),
            _ => pages.get(&version).map(|earlier| &earlier.page),
        };
        new.page.at = first.map_or(new.page.at, |first| first.at);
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
        if self.format() >= 9 {
            pages.insert(version, new.newest_page().into());
            let newest = &pages[new.versions.get_max().expect("one has just been added")];
            new = VersionPage::clone(newest).with(new.versions, new.jobs);
        }
        self.replace_publication(id, Some(new), pages);
        self.note_admission(Barrable::Result(id));
        Ok(())
    }

    pub(super) fn unpublish_study(&mut self, id: StudyId) -> Result<(), Refusal> {
        let study = self.study(id).ok_or(StudyRefusal::Unknown)?;
        if study.publication.is_some() {
            self.replace_publication(id, None, self.version_pages(study));
            self.note_unpublished(id);
        }
        Ok(())
    }

    /// The only way to change what a study keeps, so that no result loses its protection at its full age.
    fn replace_publication(&mut self, id: StudyId, new: Option<StudyPublication>, pages: VersionPages) {
        let kept = new.as_ref().map(|new| new.jobs.clone()).unwrap_or_default();
        let old = std::mem::replace(&mut self.added_in_8.studies.all[&id].publication, new.map(Arc::new));
        let released = old.iter().flat_map(|old| &old.jobs).filter(|&job| !kept.contains(job));
        self.restart_ages(released.copied().map(DatasetId::Result));
        if self.format() >= 9 {
            self.added_in_9.version_pages.insert(id, pages);
        }
    }
}
