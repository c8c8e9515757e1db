//! The routes of studies.

use anyhow::Context;
use assay_api::{
    Acknowledged, Cause, NewStudy, NewStudyPage, PublishedAt, Sheet, SheetOutcome, SignedStudy,
    StudyAmendment, StudyId, StudyQuery, StudyStatus, StudySummary,
};
use assay_commitment::NodeId;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};

use crate::{Client, Error};

impl Client {
    /// Every study, oldest first.
    pub async fn studies(&self) -> Result<Vec<StudySummary>, Error> {
        self.get("/v1/studies").await
    }

    /// The study that `text` names: by its id or its name, perhaps followed by `@VERSION`.
    pub async fn study(&self, text: &str) -> Result<StudyStatus, Error> {
        self.study_with(text, StudyQuery::default()).await
    }

    /// Likewise, with a choice of how it is found and what is listed.
    pub async fn study_with(&self, text: &str, query: StudyQuery) -> Result<StudyStatus, Error> {
        let StudyQuery { to_change, files } = query;
        self.get(&format!("{}?to_change={to_change}&files={files}", path_of(text)?)).await
    }

    /// The caller's own study of exactly this name, with each sample's files.
    pub(crate) async fn own_study(&self, name: &str) -> Result<Option<StudyStatus>, Error> {
        match self.study_with(name, StudyQuery { to_change: true, files: true }).await {
            Err(Error::Refused(problem)) if matches!(problem.cause, Cause::NotFound | Cause::Forbidden) => {
                Ok(None)
            }
            found => Ok(Some(found?).filter(|study| study.summary.name == name)),
        }
    }

    /// A study's manifest, with its signature checked.
    pub async fn signed_study(&self, text: &str, pinned: Option<NodeId>) -> anyhow::Result<SignedStudy> {
        let path = format!("{}/manifest", path_of(text)?);
        let signed = self.genuine(&path, |signed: &SignedStudy| signed.verify(pinned)).await?;
        signed.context("the coordinator's list of samples cannot be trusted")
    }

    /// Makes a study with no samples, or finds the caller's of that name.
    pub async fn open_study(&self, study: &NewStudy) -> Result<StudyId, Error> {
        let opening =
            self.edit_until_in_turn(|client| async move { client.post("/v1/studies", study).await });
        opening.await.map(|Acknowledged { id }| id)
    }

    /// Changes or removes samples, whatever they are now. It is refused if another change to the study overtakes it.
    pub async fn amend_study(&self, id: StudyId, amendment: &StudyAmendment) -> Result<StudySummary, Error> {
        self.post_edit(&format!("/v1/studies/{id}/samples"), amendment).await
    }

    /// Records what a sheet is about to upload.
    pub async fn ask_study(&self, id: StudyId, sheet: &Sheet) -> Result<SheetOutcome, Error> {
        self.post_sheet(&format!("/v1/studies/{id}/ask"), sheet).await
    }

    /// Gives a sheet's samples their jobs and fields.
    pub async fn settle_study(&self, id: StudyId, sheet: &Sheet) -> Result<SheetOutcome, Error> {
        self.post_sheet(&format!("/v1/studies/{id}/settle"), sheet).await
    }

    /// It undoes nothing, since each row names the revision that it has read.
    async fn post_sheet(&self, path: &str, sheet: &Sheet) -> Result<SheetOutcome, Error> {
        self.edit_until_in_turn(|client| async move { client.post(path, sheet).await }).await
    }

    /// Gives a version of a study a public page, or edits that page.
    pub async fn publish_study(&self, id: StudyId, page: &NewStudyPage) -> Result<PublishedAt, Error> {
        self.post_edit(&format!("/v1/studies/{id}/publication"), page).await
    }

    /// Withdraws every version of a study.
    pub async fn unpublish_study(&self, id: StudyId) -> Result<(), Error> {
        self.delete_edit(&format!("/v1/studies/{id}/publication")).await
    }

    /// Deletes a study, with its samples' jobs and results.
    pub async fn delete_study(&self, id: StudyId) -> Result<(), Error> {
        self.delete_edit(&format!("/v1/studies/{id}")).await
    }
}

/// A URL cannot have "", "." or ".." as a segment of its path.
fn path_of(text: &str) -> Result<String, Error> {
    if text.trim_matches('.').is_empty() {
        return Err(Cause::NotFound.because(format!("there is no study \"{text}\"")).into());
    }
    Ok(format!("/v1/studies/{}", utf8_percent_encode(text, NON_ALPHANUMERIC)))
}
