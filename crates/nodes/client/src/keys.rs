//! What an idempotency key has made.
//!
//! A key finds its job only for the same request: the grid compares a hash of its options, sizes and URLs, and the client what
//! local files hold. For a k-mer job that is their fingerprints, since two uploads of the same reads may be grouped into different parts.
//! A user's pipeline may depend on the order of its records, and a job from before format 8 has no fingerprints, so those go by their parts.

use assay_api::KeyUse;
use assay_dataflow::JobId;
use assay_program::InputSummary;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};

use crate::{Client, Error};

/// The request has the options and the sizes of its key's job, but other contents.
#[derive(Debug, thiserror::Error)]
#[error("the key \"{key}\" already made job {job}, from other input; choose another key, or delete that job")]
pub(crate) struct OtherInput {
    pub key: String,
    pub job: JobId,
}

impl Client {
    /// What the caller's key has made.
    pub(crate) async fn key_use(&self, key: &str) -> Result<Option<KeyUse>, Error> {
        self.get(&format!("/v1/uploads?key={}", utf8_percent_encode(key, NON_ALPHANUMERIC))).await
    }

    /// Whether the key's `job` has had the records of these files uploaded, in whatever order.
    pub(crate) async fn has_same_records(
        &self,
        key: &str,
        job: JobId,
        files: &[InputSummary],
    ) -> Result<bool, Error> {
        let uploaded = self.key_use(key).await?.filter(|it| it.id == job).and_then(|it| it.uploaded_records);
        Ok(uploaded.is_some() && uploaded == InputSummary::joint_fingerprint(files))
    }

    /// Adds the id of the key's job to a refusal that lacks it.
    pub(crate) async fn naming_job(&self, refusal: anyhow::Error, key: &str) -> anyhow::Error {
        match self.key_use(key).await {
            Ok(Some(KeyUse { id, submitted_input: Some(_), .. }))
                if !refusal.to_string().contains(&id.to_string()) =>
            {
                refusal.context(format!("the key has job {id} already"))
            }
            _ => refusal,
        }
    }

    /// The files of the key's job, as far as the grid still lists them. A coordinator of 0.8.0 gives out a job that it doubts.
    pub(crate) async fn files_of_key(&self, key: &str) -> Result<Vec<InputSummary>, Error> {
        match self.key_use(key).await? {
            Some(job) if !job.read_as_today => Err(KeyUse::may_be_misread(job.id).into()),
            job => Ok(job.and_then(|job| job.files).unwrap_or_default()),
        }
    }
}
