//! Submitting a job: from input files to the grid's acknowledgement.
//!
//! Every step is idempotent under the request's key: opening finds the same upload, the files are cut into the same
//! parts, saved parts are skipped, and submitting finds the same job. So a run that was killed at any point is
//! finished by running it again, and never makes a second job.
//!
//! An upload may be a day's work. So its saved parts are discarded only when the input itself is malformed, and every
//! retry would fail in the same place.

mod probe;
pub(crate) mod stated_before;

use std::{collections::BTreeMap, sync::Arc};

use anyhow::{Context, bail, ensure};
use assay_api::{
    Cause, DatasetContents, Fleet, NewUpload, Submission, Upload, UploadRoom, check_stated_sound,
    notary::{Measured, UNREAD, parse_bearer},
};
use assay_commitment::{Hash, PieceRef, PieceTable};
use assay_dataflow::{JobId, Pipeline};
use assay_program::{Catalog, CutError, CutOptions, InputSummary, InputUse, Program, ReadSample};
use assay_tidewater::Packing;
use indicatif::{DecimalBytes, ProgressBar};

use crate::{
    Client, Error, GroupReads, InputSource, JobPlanner, RoomOptions,
    door::{is_no_room, when_admitted},
    input::{MeasuredInput, ReadOptions, warn},
    keys::OtherInput,
    link_time::Inflow,
    params::RECHECK_EVERY,
    plan::{
        InputSample, SizedPart, UNKNOWN_SIZE, bases, check_size, declared_sample, grouped_bytes, pipes,
        sample_of,
    },
    repeats::{self, FilesRead},
    unpacked_size,
    upload::{Cutter, EarlyWork, MalformedImport, Uploader},
};

/// Everything needed to submit one job.
pub struct JobRequest {
    /// Chooses the job's pipeline.
    pub plan: Box<dyn JobPlanner>,
    /// What is uploaded for the job to read.
    pub input: InputSource,
    /// The datasets whose parts it reads too, where they lie.
    pub datasets: Vec<DatasetContents>,
    /// The room that it takes.
    pub room: RoomOptions,
    /// The idempotency key. [`JobRequest::fresh_key`] makes one.
    pub key: String,
    /// How to read it.
    pub options: ReadOptions,
    /// What to call the job. A retry under the same key keeps the name that was acknowledged first.
    pub name: Option<String>,
}

impl JobRequest {
    /// A random idempotency key.
    pub fn fresh_key() -> String {
        format!("{:032x}", rand::random::<u128>())
    }

    /// All that the job reads, as its planner needs to know it.
    fn samples(&self, uploaded: &MeasuredInput) -> Vec<InputSample> {
        self.datasets.iter().map(sample_of).chain(self.sizes_of(uploaded)).collect()
    }

    /// The datasets that it reads where they lie, and those that are among its files.
    pub(crate) fn all_datasets(&self) -> Vec<&DatasetContents> {
        self.datasets.iter().chain(self.input.datasets()).collect()
    }

    /// All the parts that the job reads, in its order, and their unpacked sizes.
    pub(crate) fn arrange(&self, uploaded: impl Iterator<Item = SizedPart>) -> (Vec<PieceRef>, Vec<u64>) {
        let all = self.datasets.iter().flat_map(DatasetContents::sized_parts).chain(uploaded);
        self.plan.arrange(all.collect()).into_iter().unzip()
    }

    /// The grid makes this check only for the datasets that it is told of.
    fn check_can_recut(&self, draft: &Pipeline, catalog: &dyn Catalog) -> anyhow::Result<()> {
        for contents in self.input.datasets() {
            for packed_by in &contents.packed_by {
                if let Err(why) = catalog.can_read(&draft.program, packed_by, InputUse::Alone) {
                    bail!("this job cannot read dataset {}: {why}", contents.dataset.id);
                }
            }
        }
        Ok(())
    }

    /// What the receipt is to say of the uploaded files, once they have been `read`. One that a dataset has too is refused.
    fn summaries(&self, program: &str, read: Vec<InputSummary>) -> anyhow::Result<Vec<InputSummary>> {
        let kept = |at: usize| Some(&self.input.files.get(at)?.dataset()?.files);
        if !self.options.allow_repeats {
            let new = (0..read.len()).filter(|&at| kept(at).is_none()).map(|at| &read[at]);
            repeats::check_datasets(program, &self.all_datasets(), new)?;
        }
        let all = read.into_iter().enumerate().flat_map(|(at, file)| kept(at).cloned().unwrap_or(vec![file]));
        let mut all = Vec::from_iter(all);
        InputSummary::shrink_samples(&mut all, ReadSample::STORED_BYTES_MAX);
        Ok(all)
    }

    /// What is uploaded, as measured or as declared.
    pub(crate) fn sizes_of(&self, uploaded: &MeasuredInput) -> Vec<InputSample> {
        self.room
            .declared_bytes
            .map_or_else(|| uploaded.samples.clone(), |bytes| vec![declared_sample(bytes)])
    }

    /// `None` if the input's size is not known.
    fn inflow(&self, draft: &Pipeline, uploaded: &MeasuredInput) -> Option<Inflow> {
        let (samples, sizes) = (self.samples(uploaded), self.sizes_of(uploaded));
        let is_grouped = Packing::of(&draft.program).is_some_and(|packing| packing.may_be_grouped)
            && !matches!(self.options.grouping, GroupReads::No);
        let upload_bytes = match &uploaded.imported {
            // Notaries import files as they are, and pack them afterwards.
            Some(found) if pipes(&uploaded.samples) == 0 => [found.bytes; 2],
            None if is_grouped => grouped_bytes(&sizes),
            _ => [self.plan.likely_stored_bytes(&sizes); 2],
        };
        (pipes(&samples) == 0)
            .then(|| Inflow { upload_bytes, checked_bytes: self.plan.checked_bytes(&samples) })
    }

    fn draft(&self, samples: &[InputSample], fleet: Fleet) -> Pipeline {
        match self.room.declared_bytes {
            Some(_) => self.plan.draft_for_declared(samples, fleet),
            None => self.plan.draft(samples, fleet),
        }
    }

    pub(crate) fn cutting(&self, draft: &Pipeline, uploaded: &MeasuredInput) -> CutOptions {
        match self.room.declared_bytes {
            Some(_) => self.plan.cutting_for_declared(draft, &self.samples(uploaded), &uploaded.samples),
            None => self.plan.cutting(draft, &self.samples(uploaded)),
        }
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
        Box::pin(self.submit_among(request, &FilesRead::default(), catalog, progress)).await
    }

    /// Likewise, for a job that must not repeat the files that the command has `read` for others. Its own are added to those.
    pub(crate) async fn submit_among(
        &self,
        request: &JobRequest,
        read: &FilesRead,
        catalog: &dyn Catalog,
        progress: &ProgressBar,
    ) -> anyhow::Result<(JobId, bool)> {
        let JobRequest { plan, input, key, options, .. } = request;
        let fleet = self.fleet().await?;
        let measured = MeasuredInput::of(input, self, options, progress).await?;
        repeats::check_included(&request.datasets)?;
        let samples = request.samples(&measured);
        let mut draft = valid(request.draft(&samples, fleet))?;
        if !options.allow_repeats {
            repeats::check_datasets(&draft.program.name, &request.all_datasets(), [].iter())?;
        }
        self.fit_version(&mut draft.program, &request.datasets).await?;
        request.check_can_recut(&draft, catalog)?;
        if let Some(doubted) = request.all_datasets().into_iter().find(|it| !it.read_as_today) {
            self.check_doubted(&format!("dataset {}", doubted.dataset.id), request.room.assume_sound).await?;
        }
        let program = catalog.load(&draft, plan.attachments())?;
        let fingerprint =
            Hash::of_value("assay request", &(plan.choices(), draft.risk, &samples, measured.version()));
        let uploaded = request.sizes_of(&measured);
        let attached_bytes = plan.likely_stored_bytes(&[]);
        if pipes(&samples) == 0 {
            let bytes = plan.likely_stored_bytes(&uploaded) - attached_bytes;
            let bytes = bytes.max(plan.bytes_despite_declaration(measured.text_bytes()));
            check_size(&draft, request.cutting(&draft, &measured), bytes, fleet)?;
        }
        unpacked_size::check((request, &measured), (&draft, fleet), program.clone(), progress).await?;
        let expected_bytes = plan.guess_stored_bytes(&uploaded).max(request.datasets.len() as u64);
        let note = stated_before::note_of(request, &measured);
        let room = UploadRoom {
            datasets: request.datasets.iter().map(|it| it.dataset.id).collect(),
            copied_datasets: request.input.datasets().map(|it| it.dataset.id).collect(),
            keep_input: request.room.keep_input,
            input_bytes: plan.likely_stored_bytes(&uploaded),
            result_bytes: request.room.result_bytes,
            assume_sound: request.room.assume_sound,
            has_kept_samples: request.room.has_kept_samples,
            input_version: note.flatten(),
            trusted_pipe: measured.has_trusted_pipe,
            ..Default::default()
        };
        let mut opening =
            NewUpload { key: key.clone(), fingerprint, draft, expected_bytes, sources: 0, room };
        let mut upload = match self.admitted((request, &measured), &mut opening, &program, progress).await {
            Err(refusal) if is_conflict(&refusal) => return Err(self.naming_job(refusal, key).await),
            upload => upload?,
        };
        if let Some(note) = note.filter(|_| upload.submitted_input.is_none()) {
            stated_before::check_resumed(self, key, note).await?;
        }
        if upload.submitted_input.is_none()
            && let Some(remark) =
                request.inflow(&upload.draft, &measured).and_then(|inflow| inflow.remark(fleet))
        {
            progress.suspend(|| eprintln!("{remark}"));
        }
        // The key may have found an upload of an earlier version of the program, whose parts only that version cuts.
        let is_as_drafted = upload.draft.program == opening.draft.program;
        let program =
            if is_as_drafted { program } else { catalog.load(&upload.draft, plan.attachments())? };
        let mut outcome =
            self.complete((request, read), &upload, &measured, fleet, program.clone(), progress).await;
        // Another client with the same key may have submitted the job first, after which notaries refuse our parts.
        // Opening the upload again then finds that job.
        if upload.submitted_input.is_none() && is_refusal(&outcome) && self.status(upload.id).await.is_ok() {
            ensure!(!input.has_pipes(), overtaken(key, upload.id));
            upload = self.open_upload(&opening).await?;
            progress.reset();
            outcome = self.complete((request, read), &upload, &measured, fleet, program, progress).await;
        }
        match outcome {
            Ok(()) => Ok((upload.id, upload.submitted_input.is_some())),
            Err(error) if upload.submitted_input.is_some() => Err(error),
            Err(error) if is_malformed(&error) && !measured.may_break_off() => {
                // If this fails too, the upload expires by itself. The first error is the one to report.
                let _ = self.abandon_upload(upload.id).await;
                Err(error)
            }
            Err(error) => Err(UnfinishedUpload { id: upload.id, error }.into()),
        }
    }

    /// See [`check_stated_sound`].
    pub(crate) async fn check_doubted(&self, input: &str, is_stated: bool) -> Result<(), Error> {
        Ok(check_stated_sound(input, is_stated, self.active_format().await?)?)
    }

    /// Opens the upload, once there is room. No guess may refuse an input, since a file can be nearly all names and tags, which are
    /// not stored. So one that seems too large for the quota or the store is measured.
    async fn admitted(
        &self,
        (request, input): (&JobRequest, &MeasuredInput<'_>),
        opening: &mut NewUpload,
        program: &Arc<dyn Program>,
        progress: &ProgressBar,
    ) -> anyhow::Result<Upload> {
        let refusal = match when_admitted(progress, || self.open_upload(opening)).await {
            Err(Error::Refused(problem))
                if problem.cause == Cause::Conflict && request.room.declared_bytes.is_none() =>
            {
                Error::Refused(problem)
            }
            upload => return Ok(upload?),
        };
        let (limit, room, guess) = if is_no_room(&refusal) {
            let store = self.room().await?;
            let room = store.free_bytes.map(|free| store.granted_bytes.saturating_add_signed(free));
            let room = room.map(|room| room.saturating_sub(request.room.result_bytes.unwrap_or(0)));
            ("the store", room, u64::MAX)
        } else {
            ("your quota", self.own_room().await?, opening.expected_bytes)
        };
        let Some(room) = room.filter(|room| (1..guess).contains(room)) else { return Err(refusal.into()) };
        let least =
            stored_bytes_min((request, input), &opening.draft, program.clone(), (limit, room), progress)
                .await?;
        if least > room && is_no_room(&refusal) {
            // The measuring has stopped there, so the guess says better how much is lacking.
            return Err(refusal.into());
        }
        opening.expected_bytes = least;
        opening.room.input_bytes = least;
        Ok(when_admitted(progress, || self.open_upload(opening)).await?)
    }

    /// How many more bytes the caller's quota allows, if it limits them.
    async fn own_room(&self) -> Result<Option<u64>, Error> {
        Ok(self.own_usage().await?.and_then(|usage| Some(usage.quota.bytes_max?.saturating_sub(usage.bytes))))
    }

    pub(crate) async fn own_usage(&self) -> Result<Option<assay_api::QuotaUsage>, Error> {
        let capability = parse_bearer(&self.measure_capability().await?.capability);
        let is_own = |owner: &str| capability.as_ref().is_some_and(|it| it.body.name() == owner);
        Ok(self.quotas().await?.into_iter().rfind(|usage| is_own(&usage.quota.owner)))
    }

    /// Adds the job's own files to what was `read` before.
    async fn complete(
        &self,
        (request, read): (&JobRequest, &FilesRead),
        upload: &Upload,
        input: &MeasuredInput<'_>,
        fleet: Fleet,
        program: Arc<dyn Program>,
        progress: &ProgressBar,
    ) -> anyhow::Result<()> {
        let JobRequest { plan, key, options, name, datasets, .. } = request;
        let declared_bases = request.room.declared_bytes.map(|bytes| bases(&[declared_sample(bytes)]));
        let samples = &if declared_bases.is_some() { UNKNOWN_SIZE.into() } else { request.samples(input) };
        let cutting = request.cutting(&upload.draft, input);
        if let Some(submitted) = upload.submitted_input {
            let check_repeats =
                |inputs| if options.allow_repeats { Ok(()) } else { read.check_found(upload.id, inputs) };
            // Files of the same sizes may still differ. URLs' versions are part of the request's fingerprint.
            let files = input.files;
            if let Some(found) = &input.imported {
                check_versions_known(found, key, upload.id)?;
                stated_before::check(self, key, found, &options.stated).await?;
                return check_repeats(self.files_of_key(key).await?);
            }
            let (names, inputs) = Cutter::start(program, files, cutting, options, progress).names().await?;
            let (parts, _) = request.arrange(names.into_iter().map(|name| (name, name.bytes)));
            let is_order_free = upload.draft.program.name == assay_tidewater::NAME;
            let is_same = PieceTable(parts).root().0 == submitted
                || is_order_free && self.has_same_records(key, upload.id, &inputs).await?;
            if !is_same {
                return Err(OtherInput { key: key.clone(), job: upload.id }.into());
            }
            return check_repeats(inputs);
        }

        let uploader = Uploader::new(self, upload, progress);
        let attachments = uploader.attach(plan.attachments(), plan.stored_sides()).await?;
        let saving = uploader.save_input(input, program, cutting, options);
        let ((parts, inputs), narrowed) = match plan.early().filter(|_| datasets.is_empty()) {
            Some(planner) => {
                let saved = &uploader.saved;
                let work = EarlyWork {
                    client: self,
                    upload,
                    planner,
                    fleet,
                    samples,
                    sources: None,
                    declared_bases,
                    saved,
                    progress,
                };
                let (saved, begun) = work.during(saving).await?;
                (saved, begun.map(|begun| planner.with_reducers_of(&begun)))
            }
            None => (saving.await?, None),
        };
        if !options.allow_repeats {
            read.check_upload(upload, input.files, &inputs)?;
        }
        input.check_read(&inputs, datasets)?;
        let content_sum = uploader.content_sum(input, &inputs);
        let inputs = request.summaries(&upload.draft.program.name, inputs)?;
        let plan = narrowed.as_ref().map_or(&**plan, |narrowed| narrowed);
        let (names, sizes) =
            request.arrange(parts.iter().map(|ack| (ack.body.piece, ack.body.unpacked_bytes())));
        let (parts, order) = if datasets.is_empty() {
            let acks: BTreeMap<_, _> = parts.iter().map(|ack| (ack.body.piece, ack)).collect();
            (names.iter().map(|name| acks[name].clone()).collect(), Vec::new())
        } else {
            (parts, names)
        };
        // A new grid times its lines during its first upload.
        let fleet = match tokio::time::timeout(crate::params::RECHECK_EVERY, self.fleet()).await {
            Ok(Ok(Fleet { notary_core_bytes_per_second, .. })) => {
                Fleet { notary_core_bytes_per_second, ..fleet }
            }
            _ => fleet,
        };
        let pipeline = valid(plan.finish(&upload.draft, samples, fleet, &sizes))?;
        let program_files = plan.program_files().into();
        let submission = Submission {
            id: upload.id,
            pipeline,
            parts,
            content_sum,
            order,
            attachments,
            inputs,
            program_files,
            name: name.clone(),
        };
        self.acknowledgement(&uploader, submission, pipes(&input.samples) > 0).await
    }

    /// Submits a complete upload. Files can be read again, to resume, but what came `through_pipes` may not come again.
    /// So only then is an outage of the coordinators waited out, or a disk's read error.
    async fn acknowledgement(
        &self,
        uploader: &Uploader,
        mut submission: Submission,
        through_pipes: bool,
    ) -> anyhow::Result<()> {
        let mut has_waited = false;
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
                Err(Error::Refused(problem)) if through_pipes && problem.message.starts_with(UNREAD) => {
                    if !std::mem::replace(&mut has_waited, true) {
                        let why = problem.message;
                        uploader
                            .progress
                            .suspend(|| eprintln!("Waiting, since a pipe cannot be read again: {why}."));
                    }
                    tokio::time::sleep(RECHECK_EVERY).await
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
        let names: Vec<_> = acks.map(|ack| ack.body.piece).collect();
        match uploader.confirm_all(&names).await.map_err(|(_, why)| why) {
            // The upload is no longer open. An earlier try may have made the job, which the coordinators will know.
            Err(Error::Refused(problem)) if matches!(problem.cause, Cause::Conflict | Cause::NotFound) => {}
            confirmed => drop(confirmed?),
        }
        when_admitted(&uploader.progress, || self.submit_upload(submission)).await.map(drop)
    }
}

/// The least that an input is sure to store, as far as it takes to tell whether that is over `room`. It is never 0, which
/// would mark an upload of pipes.
async fn stored_bytes_min(
    (request, measured): (&JobRequest, &MeasuredInput<'_>),
    draft: &Pipeline,
    program: Arc<dyn Program>,
    (limit, room): (&str, u64),
    progress: &ProgressBar,
) -> anyhow::Result<u64> {
    let JobRequest { plan, input, options, .. } = request;
    let doubt = format!("the input may not fit in the {} that {limit} has left", DecimalBytes(room));
    if !input.can_be_reread() {
        warn(progress, &format!("{doubt}. If so, its upload will stop there"));
        return Ok(1);
    }
    warn(progress, &format!("{doubt}. It is read first, to find out"));
    let cutting = request.cutting(draft, measured);
    let (options, read) = (ReadOptions { checksums: false, ..options.clone() }, ProgressBar::hidden());
    let cutter = Cutter::start(program, measured.files, cutting, &options, &read);
    Ok(cutter.bytes_up_to(room, plan.attachments()).await?.max(1))
}

fn valid(pipeline: Pipeline) -> anyhow::Result<Pipeline> {
    pipeline.validate().context("the job cannot run with these widths")?;
    Ok(pipeline)
}

/// What has been read of a pipe is gone, so the submission cannot begin again.
fn overtaken(key: &str, job: JobId) -> String {
    format!(
        "another command with the key \"{key}\" has made job {job} meanwhile, and a pipe cannot be read again to compare the two. \
         Run this command again"
    )
}

fn check_versions_known(found: &Measured, key: &str, job: JobId) -> anyhow::Result<()> {
    let Some(file) = found.files.iter().find(|file| !file.version.is_known()) else { return Ok(()) };
    let message = format!(
        "the key \"{key}\" already made job {job}, and the server of {} does not say whether that file has changed since. \
         Follow that job with: assay job wait {job}. To read the file again, choose another key, or delete that job",
        file.url
    );
    Err(Error::from(Cause::Conflict.because(message)).into())
}

pub(crate) fn is_conflict(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Error::Refused(problem)) if problem.cause == Cause::Conflict)
}

fn is_refusal<T>(outcome: &anyhow::Result<T>) -> bool {
    outcome.as_ref().is_err_and(|error| matches!(error.downcast_ref(), Some(Error::Refused(_))))
}

/// Whether a file was read and proven malformed, by this client or by a notary.
pub(crate) fn is_malformed(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(CutError::Malformed { .. })) || error.is::<MalformedImport>()
}

pub(crate) fn is_outage(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Error::Unavailable(_)))
}
