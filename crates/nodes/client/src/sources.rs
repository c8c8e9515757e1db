//! Submitting a k-mer job from several machines at once: open it, add each source's files, and close it.
//!
//! Nobody can measure the input until the close, so the job is planned as for a pipe. A source resumes as a submission
//! does, by cutting its files again and skipping the parts that are saved.

use anyhow::{Context, bail, ensure};
use assay_api::{
    AnnouncedSource, Cause, Closing, NewUpload, Upload, UploadRoom, UploadSources, UploadedSource,
};
use assay_commitment::Hash;
use assay_dataflow::{JobId, Pipeline};
use assay_program::{Catalog, CutOptions};
use assay_tidewater::{Params, plan};
use indicatif::ProgressBar;

use crate::{
    Client, Error, GroupReads, InputSource, JobPlanner, RoomOptions, TidewaterPlanner,
    door::when_admitted,
    input::{MeasuredInput, ReadOptions},
    plan::{UNKNOWN_SIZE, bases, check_size, declared_bases, declared_cutting, declared_sample, pipes},
    repeats::FilesRead,
    upload::{EarlyWork, Uploader},
};

impl Client {
    /// Opens an upload that has this many sources. The same key finds the same upload.
    pub async fn open_sources(
        &self,
        params: Params,
        sources: u32,
        key: String,
        room: RoomOptions,
    ) -> anyhow::Result<JobId> {
        let (planner, fleet) = (TidewaterPlanner { params, ..Default::default() }, self.fleet().await?);
        let declared = Vec::from_iter(room.declared_bytes.map(declared_sample));
        let expected_bytes = planner.guess_stored_bytes(&declared);
        let mut draft = if declared.is_empty() {
            planner.draft(UNKNOWN_SIZE, fleet)
        } else {
            planner.draft_for_declared(&declared, fleet)
        };
        self.fit_version(&mut draft.program, &[]).await?;
        let input_bytes = planner.likely_stored_bytes(&declared);
        check_size(
            &draft,
            planner.cutting_for_declared(&draft, &declared, UNKNOWN_SIZE),
            input_bytes,
            fleet,
        )?;
        let fingerprint = Hash::of_value("assay sources", &sources);
        let room = UploadRoom {
            copied_datasets: Vec::new(),
            keep_input: room.keep_input,
            input_bytes,
            result_bytes: room.result_bytes,
            ..Default::default()
        };
        let opening = NewUpload { key, fingerprint, draft, expected_bytes, sources, room };
        Ok(when_admitted(&ProgressBar::hidden(), || self.open_upload(&opening)).await?.id)
    }

    /// Uploads one source's files, and returns once the grid has recorded that it is finished.
    pub async fn add_source(
        &self,
        (id, index): (JobId, u32),
        input: (&InputSource, ReadOptions),
        catalog: &dyn Catalog,
        progress: &ProgressBar,
    ) -> anyhow::Result<()> {
        let added = self.add_to_open_upload((id, index), input, catalog, progress).await;
        // A close may overtake a repeated source at any step. Its refusals would then advise making a second job.
        // A coordinator then knows no such upload, and a notary calls it a conflict.
        let is_gone = |error: &anyhow::Error| matches!(error.downcast_ref(), Some(Error::Refused(it)) if matches!(it.cause, Cause::NotFound | Cause::Conflict));
        ensure!(
            !(added.as_ref().is_err_and(is_gone) && self.status(id).await.is_ok()),
            "job {id} was closed with all its sources, and takes no more input. Follow it with: assay job wait {id}"
        );
        added
    }

    async fn add_to_open_upload(
        &self,
        (id, index): (JobId, u32),
        (input, mut options): (&InputSource, ReadOptions),
        catalog: &dyn Catalog,
        progress: &ProgressBar,
    ) -> anyhow::Result<()> {
        let UploadSources { upload, sources, .. } = self.upload_sources(id).await?;
        ensure!(!sources.is_empty(), "upload {id} was begun by `job submit`, and takes no sources");
        ensure!((index as usize) < sources.len(), "upload {id} has the sources 0 to {}", sources.len() - 1);
        let input = MeasuredInput::of(input, self, &options, progress).await?;
        self.announce_source(
            id,
            &AnnouncedSource { index, list: input.file_list()?, trusted_pipe: input.has_trusted_pipe },
        )
        .await?;
        let samples = &input.samples;
        let (draft, count) = (&upload.draft, sources.len());
        let cutting = match declared_bases(upload.input_bytes) {
            Some(bases) => declared_cutting(draft, bases, samples, count),
            None => plan::cutting_for_source(draft, bases(samples), pipes(samples), count),
        };
        // A finished source is added again to bring back lost parts. If none was grouped then, none may be now.
        if sources[index as usize].is_some()
            && upload.checks_contents
            && self.grouping(id, index).await?.choices.is_empty()
        {
            options.grouping = GroupReads::No;
        }
        self.save_source((&upload, index, count), (&input, &options), cutting, catalog, progress).await
    }

    async fn save_source(
        &self,
        (upload, index, sources): (&Upload, u32, usize),
        (input, options): (&MeasuredInput<'_>, &ReadOptions),
        cutting: CutOptions,
        catalog: &dyn Catalog,
        progress: &ProgressBar,
    ) -> anyhow::Result<()> {
        let uploader = Uploader::new(self, upload, progress).of_source(index, sources as u32);
        let program = catalog.load(&upload.draft, &[])?;
        let work = EarlyWork {
            client: self,
            upload,
            planner: planner(&upload.draft)?,
            fleet: self.fleet().await?,
            samples: &input.samples,
            sources: Some(sources as u32),
            declared_bases: declared_bases(upload.input_bytes),
            saved: &uploader.saved,
            progress,
        };
        let ((parts, inputs), _) = work.during(uploader.save_input(input, program, cutting, options)).await?;
        if !options.allow_repeats {
            FilesRead::default().check_upload(upload, input.files, &inputs)?;
        }
        input.check_read(&inputs, &[])?;
        // A finished source cannot be added again, and a pipe is most often empty because its writer has failed.
        ensure!(
            !inputs.iter().zip(input.sizes()).any(|(read, bytes)| bytes.is_none() && read.records == 0),
            "a pipe brought no reads, so source {index} is not finished. If it should have none, give it an empty file"
        );
        let content_sum = uploader.content_sum(input, &inputs);
        let mut source =
            UploadedSource { index, parts, content_sum, inputs, allow_repeats: options.allow_repeats };
        loop {
            match uploader.retry_through_outages(|| self.finish_source(upload.id, &source)).await {
                Err(Error::Refused(problem)) if problem.cause == Cause::Outdated => {
                    uploader.renew_acks(source.parts.iter_mut()).await?
                }
                recorded => return Ok(recorded?),
            }
        }
    }

    /// Turns the upload into a job, if every source has finished. Returns once that is acknowledged.
    pub async fn close_sources(
        &self,
        id: JobId,
        name: Option<String>,
        allow_repeats: bool,
        assume_sound: bool,
    ) -> anyhow::Result<()> {
        let UploadSources { upload, sources, read_as_today } = match self.upload_sources(id).await {
            Err(Error::Refused(problem)) if problem.cause == Cause::NotFound => {
                return self.check_closed(id, problem).await;
            }
            found => found?,
        };
        let finished: Vec<_> = sources.iter().flatten().collect();
        if finished.len() < sources.len() {
            let unfinished = (0..).zip(&sources).filter(|(_, source)| source.is_none());
            let unfinished: Vec<_> = unfinished.map(|(index, _): (u32, _)| index.to_string()).collect();
            bail!(
                "not every source has finished: {} of {} did not. Run `assay job add {id} --source I FILES...` for I = {}",
                unfinished.len(),
                sources.len(),
                unfinished.join(", ")
            );
        }
        if !read_as_today {
            self.check_doubted(&format!("a source of job {id}"), assume_sound).await?;
        }
        let plan = planner(&upload.draft)?;
        let plan = upload.early.as_ref().map_or(plan, |early| plan.with_reducers_of(&early.pipeline));
        let names = Vec::from_iter(finished.iter().flat_map(|source| source.parts.clone()));
        // The acknowledgement says that all input is stored now, and a source may have finished days ago.
        let uploader = Uploader::new(self, &upload, &ProgressBar::hidden());
        let acks = uploader.confirm_all(&names).await.map_err(|(part, why)| {
            let index = finished.iter().position(|source| source.parts.contains(&part)).expect("it is a source's");
            anyhow::Error::from(why).context(format!(
                "source {index} is not all stored. If some is lost, run `assay job add {id} --source {index} FILES...` again"
            ))
        })?;
        let sized = names.into_iter().map(|name| (name, acks[&name].body.unpacked_bytes()));
        let (names, sizes): (Vec<_>, Vec<_>) = plan.arrange(sized.collect()).into_iter().unzip();
        let parts = names.iter().map(|name| acks[name].clone()).collect();
        let pipeline = plan.finish(&upload.draft, UNKNOWN_SIZE, self.fleet().await?, &sizes);
        let closing = Closing { pipeline, parts, name, allow_repeats, assume_sound };
        Ok(when_admitted(&ProgressBar::hidden(), || self.close_upload(id, &closing)).await.map(drop)?)
    }

    /// Closing an upload again succeeds only while the grid has its job, or that job's result.
    async fn check_closed(&self, id: JobId, not_open: assay_api::Problem) -> anyhow::Result<()> {
        let status = match self.status(id).await {
            Err(Error::Refused(problem)) if problem.cause == Cause::NotFound => Err(not_open.into()),
            status => status,
        }?;
        ensure!(!status.deleted, "job {id} was deleted; to have its result again, open a new job");
        match status.failure.as_deref() {
            None => Ok(()),
            Some(assay_api::JobStatus::CANCELLED) => {
                bail!("job {id} was cancelled; to run it, open a new job")
            }
            Some(why) => bail!("job {id} was closed before, and has failed: {why}"),
        }
    }
}

fn planner(draft: &Pipeline) -> anyhow::Result<TidewaterPlanner> {
    let params =
        Params::from_json(&draft.program.params).context("only a k-mer job can have several sources")?;
    Ok(TidewaterPlanner { params, ..Default::default() })
}
