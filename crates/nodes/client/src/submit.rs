//! Submitting a job: from input files to the grid's acknowledgement.
//!
//! Every step is idempotent under the request's key: opening finds the same upload, the files are cut into the same
//! parts, saved parts are skipped, and submitting finds the same job. So a run that was killed at any point is
//! finished by running it again, and never makes a second job.
//!
//! An upload may be a day's work. So its saved parts are discarded only when the input itself is malformed, and every
//! retry would fail in the same place.

use std::{collections::BTreeMap, sync::Arc};

use anyhow::{Context, ensure};
use assay_api::{
    Cause, Fleet, NewUpload, Submission, Upload,
    notary::{Measured, parse_bearer},
    signed_url::without_signature,
};
use assay_commitment::{Hash, PieceTable};
use assay_dataflow::{JobId, Pipeline};
use assay_program::{Catalog, CutError, Program};
use indicatif::{DecimalBytes, ProgressBar};

use crate::{
    Client, Error, InputSource, JobPlanner, LocalFile,
    input::{set_length, warn},
    plan::{InputSample, pipes},
    repeats,
    upload::{Cutter, EarlyWork, MalformedImport, Uploader},
};

/// Everything needed to submit one job.
pub struct JobRequest {
    /// Chooses the job's pipeline.
    pub plan: Box<dyn JobPlanner>,
    /// What the job reads.
    pub input: InputSource,
    /// The idempotency key. [`JobRequest::fresh_key`] makes one.
    pub key: String,
    /// How to read it.
    pub options: ReadOptions,
    /// What to call the job. A retry under the same key keeps the name that was acknowledged first.
    pub name: Option<String>,
}

/// How an input is read.
#[derive(Clone, Copy)]
pub struct ReadOptions {
    /// How many threads read local files. The parts do not depend on it.
    pub threads: usize,
    /// Whether the receipt is to have each input file's SHA-256.
    pub checksums: bool,
    /// Whether a file may be given more than once, and count each time.
    pub allow_repeats: bool,
}

/// An input whose size is known, as far as it can be.
pub(crate) enum MeasuredInput<'a> {
    Files(&'a [LocalFile]),
    Urls(&'a [String], Measured),
}

impl MeasuredInput<'_> {
    pub fn file_list(&self) -> Result<assay_api::FileList, Error> {
        Ok(match self {
            Self::Files(files) => Submission::file_list(files.iter().map(|file| &file.input_file().name))?,
            Self::Urls(_, measured) => measured.list,
        })
    }

    pub fn samples(&self) -> Vec<InputSample> {
        match self {
            Self::Files(files) => files.iter().map(|file| (file.bytes, file.head.clone())).collect(),
            Self::Urls(urls, measured) => {
                let unsized_files = measured.files.iter().filter(|file| file.bytes.is_none());
                let mut samples = vec![(Some(measured.bytes), guess_head(&without_signature(&urls[0])))];
                samples.extend(unsized_files.map(|_| (None, Vec::new())));
                samples
            }
        }
    }
}

impl JobRequest {
    /// A random idempotency key.
    pub fn fresh_key() -> String {
        format!("{:032x}", rand::random::<u128>())
    }
}

/// A submission failed, and its upload stays open with every part that was saved. The same request resumes it.
#[derive(Debug, thiserror::Error)]
#[error("{error:#}")]
pub struct UnfinishedUpload {
    /// The upload's id, with which it can be given up.
    pub id: JobId,
    /// What stopped it.
    pub error: anyhow::Error,
}

impl Client {
    /// Returns once the job is acknowledged, and says whether the key had made it earlier, so that it may have ended. A failure
    /// that leaves the upload open is an [`UnfinishedUpload`].
    pub async fn submit(
        &self,
        request: &JobRequest,
        catalog: &dyn Catalog,
        progress: &ProgressBar,
    ) -> anyhow::Result<(JobId, bool)> {
        let JobRequest { plan, input, key, options, .. } = request;
        let fleet = self.fleet().await?;
        let measured = self.measured(input, *options, progress).await?;
        let samples = measured.samples();
        let draft = valid(plan.draft(&samples, fleet))?;
        let program = catalog.load(&draft, plan.attachments())?;
        let urls = if let MeasuredInput::Urls(urls, found) = &measured {
            Some((Vec::from_iter(urls.iter().map(|url| without_signature(url))), found.version))
        } else {
            None
        };
        let fingerprint = Hash::of_value("assay request", &(plan.choices(), draft.risk, &samples, urls));
        let expected_bytes = plan.guess_stored_bytes(&samples);
        let mut opening = NewUpload { key: key.clone(), fingerprint, draft, expected_bytes, sources: 0 };

        let mut upload = match self.open_upload(&opening).await {
            // No guess may refuse an input: a file can be nearly all names and tags, which are not stored.
            Err(Error::Refused(problem)) if problem.cause == Cause::Conflict => {
                let room = self.own_room().await?.filter(|room| (1..expected_bytes).contains(room));
                let room = room.ok_or(Error::Refused(problem))?;
                let counting = stored_bytes_min(request, &opening.draft, program.clone(), room, progress);
                opening.expected_bytes = counting.await?;
                self.open_upload(&opening).await?
            }
            upload => upload?,
        };
        // The key may have found an upload of an earlier version of the program, whose parts only that version cuts.
        let is_as_drafted = upload.draft.program == opening.draft.program;
        let program =
            if is_as_drafted { program } else { catalog.load(&upload.draft, plan.attachments())? };
        let mut outcome = self.complete(request, &upload, &measured, fleet, program.clone(), progress).await;
        // Another client with the same key may have submitted the job first, after which notaries refuse our parts.
        // Opening the upload again then finds that job.
        if upload.submitted_input.is_none() && is_refusal(&outcome) && self.status(upload.id).await.is_ok() {
            upload = self.open_upload(&opening).await?;
            progress.reset();
            outcome = self.complete(request, &upload, &measured, fleet, program, progress).await;
        }
        match outcome {
            Ok(()) => Ok((upload.id, upload.submitted_input.is_some())),
            Err(error) if upload.submitted_input.is_some() => Err(error),
            // A pipe that ends in the middle of a record is more likely a broken download than a malformed file.
            Err(error) if is_malformed(&error) && pipes(&samples) == 0 => {
                // If this fails too, the upload expires by itself. The first error is the one to report.
                let _ = self.abandon_upload(upload.id).await;
                Err(error)
            }
            Err(error) => Err(UnfinishedUpload { id: upload.id, error }.into()),
        }
    }

    /// How many more bytes the caller's quota allows, if it limits them.
    async fn own_room(&self) -> Result<Option<u64>, Error> {
        let capability = parse_bearer(&self.measure_capability().await?.capability);
        let is_own = |owner: &str| capability.as_ref().is_some_and(|it| it.body.name() == owner);
        let own = self.quotas().await?.into_iter().rfind(|usage| is_own(&usage.quota.owner));
        Ok(own.and_then(|usage| Some(usage.quota.bytes_max?.saturating_sub(usage.bytes))))
    }

    /// Finds an input's size, and gives the progress bar that length. An input that names a file twice is refused.
    pub(crate) async fn measured<'a>(
        &self,
        input: &'a InputSource,
        options: ReadOptions,
        progress: &ProgressBar,
    ) -> anyhow::Result<MeasuredInput<'a>> {
        let measured = match input {
            InputSource::Files(files) => MeasuredInput::Files(files),
            InputSource::Bucket(urls) => MeasuredInput::Urls(urls, self.measure(urls).await?),
        };
        // The notaries have checked the files that URLs stand for.
        if let MeasuredInput::Files(files) = measured {
            Submission::check_file_names(files.iter().map(|file| &file.input_file().name))?;
        }
        if !options.allow_repeats {
            repeats::check_names(&measured)?;
        }
        set_length(progress, measured.samples().iter().map(|(bytes, _)| *bytes));
        Ok(measured)
    }

    async fn complete(
        &self,
        JobRequest { plan, key, options, name, .. }: &JobRequest,
        upload: &Upload,
        input: &MeasuredInput<'_>,
        fleet: Fleet,
        program: Arc<dyn Program>,
        progress: &ProgressBar,
    ) -> anyhow::Result<()> {
        let samples = &input.samples();
        let cutting = plan.cutting(&upload.draft, samples);
        if let Some(submitted) = upload.submitted_input {
            // Files of the same sizes may still differ. URLs' versions are part of the request's fingerprint.
            let MeasuredInput::Files(files) = input else { return Ok(()) };
            let cutter = Cutter::start(program, files, cutting, *options, progress);
            let parts = PieceTable(plan.arrange(cutter.names().await?));
            ensure!(parts.root().0 == submitted, key_reused(key, upload.id));
            return Ok(());
        }

        let uploader = Uploader::new(self, upload, progress);
        let attachments = uploader.attach(plan.attachments()).await?;
        let saving = uploader.save_input(input, program, cutting, *options);
        let ((parts, inputs), narrowed) = match plan.early() {
            Some(planner) => {
                let saved = &uploader.saved;
                let work = EarlyWork {
                    client: self,
                    upload,
                    planner,
                    fleet,
                    samples,
                    sources: None,
                    saved,
                    progress,
                };
                let (saved, begun) = work.during(saving).await?;
                (saved, begun.map(|begun| planner.with_reducers_of(&begun)))
            }
            None => (saving.await?, None),
        };
        let plan = narrowed.as_ref().map_or(&**plan, |narrowed| narrowed);
        let acks: BTreeMap<_, _> = parts.iter().map(|ack| (ack.body.piece, ack)).collect();
        let names = plan.arrange(parts.iter().map(|ack| ack.body.piece).collect());
        let parts = names.iter().map(|name| acks[name].clone()).collect();
        let sizes: Vec<u64> = names.iter().map(|name| name.bytes).collect();
        let pipeline = valid(plan.finish(&upload.draft, samples, fleet, &sizes))?;
        let program_files = plan.program_files().into();
        let submission = Submission {
            id: upload.id,
            pipeline,
            parts,
            attachments,
            inputs,
            program_files,
            name: name.clone(),
        };
        self.acknowledgement(&uploader, submission, pipes(samples) > 0).await
    }

    /// Submits a complete upload. Files can be read again, to resume, but what came `through_pipes` may not come again.
    /// So only then is an outage of the coordinators waited out.
    async fn acknowledgement(
        &self,
        uploader: &Uploader,
        mut submission: Submission,
        through_pipes: bool,
    ) -> anyhow::Result<()> {
        loop {
            let submit = || self.submit_if_stored(uploader, &submission);
            let acknowledged = match through_pipes {
                true => uploader.retry_through_outages(submit).await,
                false => submit().await,
            };
            match acknowledged {
                Err(Error::Refused(problem)) if problem.cause == Cause::Outdated => {
                    uploader
                        .renew_acks(submission.parts.iter_mut().chain(&mut submission.attachments))
                        .await?
                }
                Err(error @ Error::Unavailable(_)) => {
                    let unknown =
                        "the input is saved, but no acknowledgement came, so the job may or may not exist";
                    return Err(error).context(unknown);
                }
                acknowledged => return Ok(acknowledged?),
            }
        }
    }

    /// The acknowledgement says that all input is stored now. But a part may have been saved days ago, and the grid
    /// restored from an older backup since.
    async fn submit_if_stored(&self, uploader: &Uploader, submission: &Submission) -> Result<(), Error> {
        let acks = submission.parts.iter().chain(&submission.attachments);
        match uploader.confirm_all(&acks.map(|ack| ack.body.piece).collect::<Vec<_>>()).await {
            // The upload is no longer open. An earlier try may have made the job, which the coordinators will know.
            Err(Error::Refused(problem)) if matches!(problem.cause, Cause::Conflict | Cause::NotFound) => {}
            confirmed => drop(confirmed?),
        }
        self.submit_upload(submission).await.map(drop)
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

/// The least that an input is sure to store, as far as it takes to tell whether that is over `room`. It is never 0, which
/// would mark an upload of pipes.
async fn stored_bytes_min(
    JobRequest { plan, input, options, .. }: &JobRequest,
    draft: &Pipeline,
    program: Arc<dyn Program>,
    room: u64,
    progress: &ProgressBar,
) -> anyhow::Result<u64> {
    let doubt = format!("the input may not fit in the {} that your quota has left", DecimalBytes(room));
    let files = match input {
        InputSource::Files(files) if files.iter().all(|file| file.bytes.is_some()) => files,
        // A pipe can be read only once, and a download may be paid for.
        _ => {
            warn(progress, &format!("{doubt}. If so, its upload will stop there"));
            return Ok(1);
        }
    };
    warn(progress, &format!("{doubt}. It is read first, to find out"));
    let cutting = plan.cutting(draft, &MeasuredInput::Files(files).samples());
    let (options, read) = (ReadOptions { checksums: false, ..*options }, ProgressBar::hidden());
    let cutter = Cutter::start(program, files, cutting, options, &read);
    Ok(cutter.bytes_up_to(room, plan.attachments()).await?.max(1))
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

/// Whether a file was read and proven malformed, by this client or by a notary.
fn is_malformed(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(CutError::Malformed { .. })) || error.is::<MalformedImport>()
}

pub(crate) fn is_outage(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Error::Unavailable(_)))
}
