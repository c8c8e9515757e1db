//! The routes of uploads.

use assay_api::{
    Acknowledged, Admission, Closing, EarlyWork, Extension, NewUpload, Submission, Upload, UploadSources,
    UploadedSource,
};
use assay_dataflow::JobId;
use serde::{Serialize, de::DeserializeOwned};

use crate::{Client, Error};

impl Client {
    /// Begins an upload, or finds the one that has the same idempotency key.
    pub async fn open_upload(&self, upload: &NewUpload) -> Result<Upload, Error> {
        // A new upload has a new id, and brings back nothing that was deleted.
        self.edit_until_in_turn(|client| async move { client.post("/v1/uploads", upload).await }).await
    }

    /// Discards an upload and its parts, unless it has become a job.
    pub async fn abandon_upload(&self, job: JobId) -> Result<(), Error> {
        self.delete_edit(&format!("/v1/uploads/{job}")).await
    }

    /// Turns a complete upload into a job. The reply is the grid's acknowledgement.
    pub async fn submit_upload(&self, submission: &Submission) -> Result<Acknowledged, Error> {
        self.post_until_confirmed("/v1/jobs", submission).await
    }

    /// Has the mappers begin on some saved parts of an open upload.
    pub async fn extend_upload(&self, job: JobId, extension: &Extension) -> Result<EarlyWork, Error> {
        self.post(&format!("/v1/uploads/{job}/parts"), extension).await
    }

    /// An open upload, and which of its sources have finished.
    pub async fn upload_sources(&self, job: JobId) -> Result<UploadSources, Error> {
        self.get(&format!("/v1/uploads/{job}/sources")).await
    }

    /// Fails if an upload has no room in its list of files for those that a source is about to send.
    pub async fn announce_source(
        &self,
        job: JobId,
        source: &assay_api::AnnouncedSource,
    ) -> Result<(), Error> {
        self.post(&format!("/v1/uploads/{job}/announce"), source).await
    }

    /// How one source's reads have been grouped so far.
    pub async fn grouping(&self, job: JobId, source: u32) -> Result<assay_api::Grouping, Error> {
        self.get(&format!("/v1/uploads/{job}/grouping/{source}")).await
    }

    /// Adds to that record.
    pub async fn note_grouping(
        &self,
        job: JobId,
        source: u32,
        more: &assay_api::Grouping,
    ) -> Result<(), Error> {
        self.post(&format!("/v1/uploads/{job}/grouping/{source}"), more).await
    }

    /// Records that one source of an upload has finished.
    pub async fn finish_source(&self, job: JobId, source: &UploadedSource) -> Result<(), Error> {
        self.post_until_confirmed(&format!("/v1/uploads/{job}/sources"), source).await
    }

    /// Turns an upload whose sources have all finished into a job. The reply is the grid's acknowledgement.
    pub async fn close_upload(&self, job: JobId, closing: &Closing) -> Result<Acknowledged, Error> {
        self.post_until_confirmed(&format!("/v1/uploads/{job}/close"), closing).await
    }

    /// The notaries' addresses, and a fresh capability to ask them how large some objects in a bucket are.
    pub async fn measure_capability(&self) -> Result<Admission, Error> {
        self.get("/v1/imports/pass").await
    }

    /// The notaries' addresses, and a fresh capability to send them this upload's parts.
    pub async fn upload_capability(&self, job: JobId) -> Result<Admission, Error> {
        self.get(&format!("/v1/uploads/{job}/pass")).await
    }

    /// Sends a request that names stored input, for as long as the notaries are at work on confirming that.
    async fn post_until_confirmed<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &impl Serialize,
    ) -> Result<T, Error> {
        loop {
            match self.post(path, body).await {
                Err(Error::Unavailable(it))
                    if it.nodes.iter().any(|(_, why)| why.contains(assay_api::STILL_CONFIRMING)) => {}
                outcome => return outcome,
            }
        }
    }
}
