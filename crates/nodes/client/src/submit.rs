//! Submitting a job: from input files to the grid's acknowledgement.
//!
//! Every step is idempotent under the request's key: opening finds the same upload, the files are cut into the same
//! parts, saved parts are skipped, and submitting finds the same job. So a run that was killed at any point is
//! finished by running it again, and never makes a second job.

use std::{collections::BTreeMap, sync::Arc};

use anyhow::{Context, ensure};
use assay_api::{Cause, Fleet, NewUpload, Submission, Upload};
use assay_commitment::{Hash, PieceTable};
use assay_dataflow::{JobId, Pipeline};
use assay_program::{Catalog, Program};
use indicatif::ProgressBar;

use crate::{
    Client, Error, InputSource, JobPlanner,
    input::set_length,
    plan::{InputSample, pipes},
    upload::{Cutter, Uploader},
};

/// Everything needed to submit one job.
pub struct JobRequest {
    /// Chooses the job's pipeline.
    pub plan: Box<dyn JobPlanner>,
    /// What the job reads.
    pub input: InputSource,
    /// The idempotency key. [`JobRequest::fresh_key`] makes one.
    pub key: String,
    /// How many threads read local files. The parts do not depend on it.
    pub threads: usize,
    /// What to call the job. A retry under the same key keeps the name that was acknowledged first.
    pub name: Option<String>,
}

impl JobRequest {
    /// A random idempotency key.
    pub fn fresh_key() -> String {
        format!("{:032x}", rand::random::<u128>())
    }
}

impl Client {
    /// Returns once the job is acknowledged. After an [`Error::Unavailable`], the same request resumes.
    /// Any other failure leaves no job, and nothing in the store.
    pub async fn submit(
        &self,
        request: &JobRequest,
        catalog: &dyn Catalog,
        progress: &ProgressBar,
    ) -> anyhow::Result<JobId> {
        let JobRequest { plan, input, key, .. } = request;
        let fleet = self.fleet().await?;
        let samples = match input {
            InputSource::Files(files) => files.iter().map(|file| (file.bytes, file.head.clone())).collect(),
            InputSource::Bucket(urls) => vec![self.measure(urls, plan.as_ref()).await?],
        };
        set_length(progress, samples.iter().map(|(bytes, _)| *bytes));
        let draft = valid(plan.draft(&samples, fleet))?;
        let program = catalog.load(&draft, plan.attachments())?;
        let urls = if let InputSource::Bucket(urls) = input { urls.as_slice() } else { &[] };
        let fingerprint = Hash::of_value("assay request", &(plan.choices(), draft.risk, &samples, urls));
        let expected_bytes = plan.stored_bytes_min(&samples);
        let opening = NewUpload { key: key.clone(), fingerprint, draft, expected_bytes };

        let mut upload = self.open_upload(&opening).await?;
        let mut outcome = self.complete(request, &upload, &samples, fleet, program.clone(), progress).await;
        // Another client with the same key may have submitted the job first, after which notaries refuse our parts.
        // Opening the upload again then finds that job.
        if upload.submitted_input.is_none() && is_refusal(&outcome) && self.status(upload.id).await.is_ok() {
            upload = self.open_upload(&opening).await?;
            progress.reset();
            outcome = self.complete(request, &upload, &samples, fleet, program, progress).await;
        }
        if upload.submitted_input.is_none() && outcome.as_ref().is_err_and(|error| !is_outage(error)) {
            // If this fails too, the upload expires by itself. The first error is the one to report.
            let _ = self.abandon_upload(upload.id).await;
        }
        outcome.map(|()| upload.id)
    }

    async fn complete(
        &self,
        JobRequest { plan, input, key, threads, name }: &JobRequest,
        upload: &Upload,
        samples: &[InputSample],
        fleet: Fleet,
        program: Arc<dyn Program>,
        progress: &ProgressBar,
    ) -> anyhow::Result<()> {
        let cutting = plan.cutting(&upload.draft, samples).threads(*threads);
        let cutter = |files| Cutter::start(program, files, cutting, progress);
        if let Some(submitted) = upload.submitted_input {
            // Files of the same sizes may still differ. Objects in a bucket are taken by their URLs and size.
            let InputSource::Files(files) = input else { return Ok(()) };
            let parts = PieceTable(plan.arrange(cutter(files).names().await?));
            ensure!(parts.root().0 == submitted, key_reused(key, upload.id));
            return Ok(());
        }

        let uploader = Uploader::new(self, upload, progress);
        let attachments = uploader.attach(plan.attachments()).await?;
        let (parts, inputs) = match input {
            InputSource::Files(files) => uploader.send(cutter(files)).await?,
            InputSource::Bucket(urls) => uploader.import(urls, cutting.part_bytes, samples[0].0).await?,
        };
        let acks: BTreeMap<_, _> = parts.iter().map(|ack| (ack.body.piece, ack)).collect();
        let names = plan.arrange(parts.iter().map(|ack| ack.body.piece).collect());
        let parts = names.iter().map(|name| acks[name].clone()).collect();
        let sizes: Vec<u64> = names.iter().map(|name| name.bytes).collect();
        let pipeline = valid(plan.finish(&upload.draft, samples, fleet, &sizes))?;
        let submission =
            Submission { id: upload.id, pipeline, parts, attachments, inputs, name: name.clone() };
        // Files can be read again, to resume. What came through a pipe may not come again.
        let acknowledged = match pipes(samples) {
            0 => self.submit_upload(&submission).await,
            _ => uploader.retry_through_outages(|| self.submit_upload(&submission)).await,
        };
        match acknowledged {
            Err(error @ Error::Unavailable(_)) => Err(error)
                .context("the input is saved, but no acknowledgement came, so the job may or may not exist"),
            acknowledged => Ok(acknowledged.map(drop)?),
        }
    }

    /// The size of the input in a bucket. Only notaries can read the bucket, and only for an upload, but an upload's
    /// plan needs the size. So the size is asked for under a temporary upload, which is then abandoned.
    async fn measure(&self, urls: &[String], plan: &dyn JobPlanner) -> anyhow::Result<InputSample> {
        let draft = valid(plan.draft(&[], Fleet::default()))?;
        let size_query =
            NewUpload { key: JobRequest::fresh_key(), fingerprint: Hash::of(&[]), draft, expected_bytes: 0 };
        let size_query = self.open_upload(&size_query).await?;
        let uploader = Uploader::new(self, &size_query, &ProgressBar::hidden());
        let bytes =
            async { uploader.attach(plan.attachments()).await.and(uploader.measure(urls).await) }.await;
        self.abandon_upload(size_query.id).await?;
        Ok((Some(bytes?), guess_head(&urls[0])))
    }
}

/// Only the widths of the plan depend on this guess. The format itself is told by content.
fn guess_head(url: &str) -> Vec<u8> {
    match url.rsplit('.').next() {
        Some("gz" | "bgz" | "bam" | "zst" | "xz" | "bz2") => vec![0x1f],
        Some("fa" | "fasta" | "fna") => vec![b'>'],
        _ => Vec::new(),
    }
}

fn valid(pipeline: Pipeline) -> anyhow::Result<Pipeline> {
    pipeline.validate().context("the job cannot run with these widths")?;
    Ok(pipeline)
}

fn key_reused(key: &str, job: JobId) -> Error {
    let message = format!("the key \"{key}\" already made job {job}, from other input; choose another key");
    Cause::Conflict.because(message).into()
}

fn is_refusal(outcome: &anyhow::Result<()>) -> bool {
    outcome.as_ref().is_err_and(|error| matches!(error.downcast_ref(), Some(Error::Refused(_))))
}

pub(crate) fn is_outage(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Error::Unavailable(_)))
}
