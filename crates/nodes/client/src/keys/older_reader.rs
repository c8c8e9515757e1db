//! Repeating a job whose input an earlier release may have read.
//!
//! Equal files need not have given that job the records that they give today. Release 0.5.0 took comments for bases, for one,
//! and 0.4.0 lost k-mers at lines that end in blanks. So the files are read again, and only equal parts show that it is the same job.

use std::{path::Path, sync::Arc};

use anyhow::{Context, ensure};
use assay_api::{Cause, KeyUse, NewUpload, Upload, UploadRoom};
use assay_commitment::{Hash, PieceTable};
use assay_dataflow::{JobId, Pipeline};
use assay_program::{Catalog, CutOptions, Program};
use indicatif::ProgressBar;

use super::{counts_kmers, gives_same_parts};
use crate::{
    Client, Error, InputSource, JobRequest, LocalFile,
    door::when_admitted,
    input::{ReadOptions, earlier::Results, warn},
    measured_input::MeasuredInput,
    upload::Uploader,
};

/// An input, and how it is to be cut.
type Reading<'a> = (&'a MeasuredInput<'a>, Arc<dyn Program>, CutOptions);

/// Added to the refusal of a request that has the files of its key's job, but does not give its parts.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(crate) struct MayBeMisread(String);

impl Client {
    /// Fails unless the URLs, which have not changed, give the parts of the job that the key has made. That is known if today's
    /// reader cut those. Otherwise they are imported again, into an upload that is then given up.
    pub(crate) async fn check_imports_alike(
        &self,
        request: &JobRequest,
        job: &Upload,
        reading: Reading<'_>,
        progress: &ProgressBar,
    ) -> anyhow::Result<()> {
        if self.known_key_use(&request.key).await?.is_some_and(|it| it.id == job.id && it.read_as_today) {
            return Ok(());
        }
        self.import_again(request, (job.id, &job.draft, job.submitted_input), reading, progress).await
    }

    /// Fails unless the import gives the parts whose root is `submitted`.
    async fn import_again(
        &self,
        request: &JobRequest,
        (id, draft, submitted): (JobId, &Pipeline, Option<Hash>),
        (input, program, cutting): Reading<'_>,
        progress: &ProgressBar,
    ) -> anyhow::Result<()> {
        let JobRequest { plan, key, options, .. } = request;
        let doubt = doubt(key, id);
        warn(progress, &format!("{doubt}. They are read again, to find out"));
        let fingerprint = Hash::of_value("assay second reading", &id);
        let input_bytes = plan.likely_stored_bytes(&request.sizes_of(input));
        let opening = NewUpload {
            key: fingerprint.to_string(),
            fingerprint,
            draft: draft.clone(),
            expected_bytes: 1,
            sources: 0,
            room: UploadRoom { input_bytes, result_bytes: Some(0), ..Default::default() },
        };
        let reading = async {
            loop {
                let scratch = when_admitted(progress, || self.open_upload(&opening)).await?;
                let uploader = Uploader::new(self, &scratch, progress);
                let saved = async {
                    uploader.attach(plan.attachments(), plan.stored_sides()).await?;
                    let options = ReadOptions { checksums: false, ..*options };
                    uploader.save_input(input, program.clone(), cutting, options).await
                }
                .await;
                // Repeats of one job share this upload, and the first to finish gives it up under the others.
                if saved.is_err()
                    && self
                        .key_use(&opening.key)
                        .await
                        .is_ok_and(|now| now.is_none_or(|it| it.id != scratch.id))
                {
                    progress.reset();
                    continue;
                }
                // If this fails, the upload expires by itself.
                _ = self.abandon_upload(scratch.id).await;
                break saved;
            }
        };
        let (acks, _) = reading.await.with_context(|| {
            format!("{doubt} (see `assay job status {id}`), and they cannot be read again")
        })?;
        let parts = PieceTable(request.arrange(acks.iter().map(|ack| ack.body.piece).collect()));
        ensure!(Some(parts.root().0) == submitted, other_parts(key, id));
        Ok(())
    }

    /// Fails unless the request's files, which are those of the `earlier` job, also give its parts. They are read in the order of
    /// their `places`.
    pub(super) async fn check_cuts_alike(
        &self,
        request: &JobRequest,
        places: &[Option<usize>],
        earlier: &KeyUse,
        catalog: &dyn Catalog,
    ) -> anyhow::Result<()> {
        let mut files = Vec::from_iter(self.as_local_files(&request.input).await?.into_iter().enumerate());
        files.sort_by_key(|&(at, _)| places.get(at).copied().flatten());
        let mut files = Vec::from_iter(files.into_iter().map(|(_, file)| file));
        // The releases of this version sized a count's parts by the first byte of a result's file too.
        if counts_kmers(&earlier.draft) && earlier.draft.program.version == assay_tidewater::ONE_K_VERSION {
            let with_head = |mut file: LocalFile| {
                file.head = file.input_file().head(1);
                file
            };
            files = tokio::task::spawn_blocking(move || files.into_iter().map(with_head).collect()).await?;
        }
        if gives_same_parts(request, &files, earlier, catalog).await? {
            return Ok(());
        }
        ensure!(matches!(request.input, InputSource::Bucket(_)), other_parts(&request.key, earlier.id));
        // Notaries cut several files otherwise than a client does.
        let urls = Vec::from_iter(files.iter().map(|file| file.input_file().name.clone()));
        let (draft, input) = (&earlier.draft, MeasuredInput::Urls(&urls, self.measure(&urls).await?));
        let program = catalog.load(draft, request.plan.attachments())?;
        let reading = (&input, program, request.cutting(draft, &input));
        let job = (earlier.id, draft, earlier.submitted_input);
        Box::pin(self.import_again(request, job, reading, &ProgressBar::hidden())).await
    }

    /// The files of an input that has no URLs but those of results.
    async fn as_local_files(&self, input: &InputSource) -> anyhow::Result<Vec<LocalFile>> {
        let InputSource::Bucket(names) = input else { return Ok(input.local_files().into()) };
        let (mut results, mut files) = (Results::new(self.clone(), None), Vec::new());
        for name in names {
            let found = results.expand(Path::new(name)).await?;
            files.extend(found.iter().filter_map(|file| results.streamed(file)));
        }
        Ok(files)
    }
}

fn doubt(key: &str, job: JobId) -> String {
    format!("the key \"{key}\" already made job {job}, whose files an earlier release may have misread")
}

fn other_parts(key: &str, job: JobId) -> anyhow::Error {
    let message = format!(
        "they give other parts today, which sound files can do too. To run it again, choose another key. If you know its result to \
         be right, use `assay job wait {job}`. If you know it to be wrong, deleting it frees the key"
    );
    anyhow::Error::from(Error::from(Cause::Conflict.because(message))).context(MayBeMisread(doubt(key, job)))
}
