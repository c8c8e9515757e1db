//! The routes of jobs.

use std::time::Duration;

use assay_api::{Admission, Cause, Explanation, JobProfile, JobStatus, ProfileQuery, SignedReceipt};
use assay_dataflow::JobId;
use bytes::Bytes;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use reqwest::Method;

use crate::{Client, Error, params::STATUS_POLL};

impl Client {
    /// A job's phase and progress.
    pub async fn status(&self, job: JobId) -> Result<JobStatus, Error> {
        self.get(&format!("/v1/jobs/{job}")).await
    }

    /// The id of the job that `text` names: by its id, a unique prefix of its id, or a unique name.
    pub async fn resolve(&self, text: &str) -> Result<JobId, Error> {
        self.look_up(text, "").await
    }

    /// Like [`resolve`](Self::resolve), for a job that is to be changed: a name must be that of one of the caller's own.
    pub async fn resolve_to_change(&self, text: &str) -> Result<JobId, Error> {
        self.look_up(text, "?to_change=true").await
    }

    async fn look_up(&self, text: &str, query: &str) -> Result<JobId, Error> {
        if let Some(id) = JobId::parse_whole(text) {
            return Ok(id);
        }
        // A URL cannot have "", "." or ".." as a segment of its path.
        if text.trim_matches('.').is_empty() {
            return Err(Cause::NotFound.because(format!("there is no job \"{text}\"")).into());
        }
        let path = format!("/v1/jobs/{}{query}", utf8_percent_encode(text, NON_ALPHANUMERIC));
        Ok(self.get::<JobStatus>(&path).await?.id)
    }

    /// Every job, oldest first.
    pub async fn jobs(&self) -> Result<Vec<JobStatus>, Error> {
        self.get("/v1/jobs").await
    }

    /// Waits until the job is finalized or has failed, and returns its last status.
    ///
    /// `watch` is called with each earlier status, and with each outage. An outage never ends the wait, since the
    /// job survives it.
    pub async fn wait(
        &self,
        job: JobId,
        mut watch: impl FnMut(Result<&JobStatus, &Error>),
    ) -> Result<JobStatus, Error> {
        let path = format!("/v1/jobs/{job}?wait_ms={}", STATUS_POLL.as_millis());
        loop {
            match self.call::<JobStatus>(Method::GET, &path, Bytes::new(), STATUS_POLL).await {
                Ok(status) if status.phase.is_final() => return Ok(status),
                Ok(status) => watch(Ok(&status)),
                Err(outage @ Error::Unavailable(_)) => watch(Err(&outage)),
                Err(error) => return Err(error),
            }
        }
    }

    /// Stops a job, and returns its status.
    pub async fn cancel(&self, job: JobId) -> Result<JobStatus, Error> {
        self.post_edit(&format!("/v1/jobs/{job}/cancel"), &()).await
    }

    /// Frees all that the grid stores for a job that has ended, and returns the status that stays.
    pub async fn delete_job(&self, job: JobId) -> Result<JobStatus, Error> {
        let path = &format!("/v1/jobs/{job}");
        self.edit(
            |client| async move { client.call(Method::DELETE, path, Bytes::new(), Duration::ZERO).await },
        )
        .await
    }

    /// Gives a finalized job's result a public page, or edits that page.
    pub async fn publish(
        &self,
        job: JobId,
        page: &assay_api::NewPublication,
    ) -> Result<assay_api::PublishedAt, Error> {
        self.post_edit(&format!("/v1/jobs/{job}/publication"), page).await
    }

    /// Takes a result's public page away.
    pub async fn unpublish(&self, job: JobId) -> Result<(), Error> {
        self.delete_edit(&format!("/v1/jobs/{job}/publication")).await
    }

    /// What a job is waiting for, and what each conviction cost it.
    pub async fn explain(&self, job: JobId) -> Result<Explanation, Error> {
        self.get(&format!("/v1/jobs/{job}/explanation")).await
    }

    /// Where a job's time went, which only the coordinators that saw it run know. `with_tasks` lists every finished task too.
    pub async fn profile(&self, job: JobId, with_tasks: bool) -> Result<JobProfile, Error> {
        let path = format!("/v1/jobs/{job}/profile");
        let mut profile: JobProfile = self.get(&path).await?;
        for _ in 1..self.coordinators.known.urls().len() {
            if profile.stages.iter().any(|stage| stage.timed > 0) {
                break;
            }
            self.coordinators.prefer_another();
            profile = self.get(&path).await?;
        }
        let mut from = with_tasks.then_some(0);
        while let Some(skipped) = from {
            let JobProfile { tasks, stages, .. } = self.get(&format!("{path}?tasks_from={skipped}")).await?;
            from = tasks.get(ProfileQuery::TASKS_MAX - 1).map(|last| {
                let earlier = stages.iter().take_while(|stage| stage.name != last.stage);
                earlier.map(|stage| u64::from(stage.tasks)).sum::<u64>() + u64::from(last.index) + 1
            });
            from = from.filter(|&next| next > skipped);
            profile.tasks.extend(tasks);
        }
        Ok(profile)
    }

    /// A finalized job's receipt. The caller must verify its signature.
    pub async fn receipt(&self, job: JobId) -> Result<SignedReceipt, Error> {
        self.get(&format!("/v1/jobs/{job}/receipt")).await
    }

    /// The notaries' addresses, and a fresh capability to fetch this job's result from them.
    pub async fn download_capability(&self, job: JobId) -> Result<Admission, Error> {
        self.get(&format!("/v1/jobs/{job}/pass")).await
    }
}
