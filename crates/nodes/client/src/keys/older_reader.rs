//! Repeating a job whose input an earlier release may have read.
//!
//! Equal files need not have given that job the records that they give today. Release 0.5.0 took comments for bases, and accepted
//! files that are now refused, such as those whose qualities may be Phred+64. So the files are read again.

use std::{path::Path, sync::Arc};

use anyhow::{Context, ensure};
use assay_api::{Cause, NewUpload, Upload, UploadRoom};
use assay_commitment::{Hash, PieceTable};
use assay_dataflow::{JobId, Pipeline};
use assay_program::{Catalog, CutOptions, Program};
use indicatif::ProgressBar;

use super::counts_kmers;
use crate::{
    Client, Error, InputSource, JobRequest, LocalFile,
    door::when_admitted,
    input::{ReadOptions, earlier::Results, warn},
    measured_input::MeasuredInput,
    plan::UNKNOWN_SIZE,
    upload::{Cutter, Uploader},
};

impl Client {
    /// Fails unless the URLs, which have not changed, give the parts of the job that the key has made. That is known if today's
    /// reader cut those. Otherwise they are imported again, into an upload that is then given up.
    pub(crate) async fn check_imports_alike(
        &self,
        request: &JobRequest,
        job: &Upload,
        (input, program, cutting): (&MeasuredInput<'_>, Arc<dyn Program>, CutOptions),
        progress: &ProgressBar,
    ) -> anyhow::Result<()> {
        let (JobRequest { plan, key, options, .. }, id) = (request, job.id);
        if self.known_key_use(key).await?.is_some_and(|it| it.id == id && it.read_as_today) {
            return Ok(());
        }
        let doubt = format!(
            "the key \"{key}\" already made job {id}, whose files an earlier release may have misread"
        );
        warn(progress, &format!("{doubt}. They are read again, to find out"));
        let fingerprint = Hash::of_value("assay second reading", &id);
        let input_bytes = plan.likely_stored_bytes(&request.sizes_of(input));
        let opening = NewUpload {
            key: fingerprint.to_string(),
            fingerprint,
            draft: job.draft.clone(),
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
        let advice = "they give other parts today. To run it again, choose another key, or delete that job";
        ensure!(
            Some(parts.root().0) == job.submitted_input,
            Error::from(Cause::Conflict.because(format!("{doubt}: {advice}")))
        );
        Ok(())
    }

    /// For a request whose parts cannot be compared with those of `job`: fails if any release would read its files otherwise.
    pub(super) async fn check_every_release_reads_alike(
        &self,
        request: &JobRequest,
        draft: &Pipeline,
        catalog: &dyn Catalog,
        job: JobId,
    ) -> anyhow::Result<()> {
        let JobRequest { plan, key, input, .. } = request;
        if input.datasets().next().is_some() {
            eprintln!(
                "warning: if release 0.5.0 made job {job}, it did not cut the dataset as it would its files. To run it again, use \
                 another key."
            );
        }
        if !counts_kmers(draft) && input.local_files().iter().all(LocalFile::is_streamed) {
            return Ok(());
        }
        let files = self.as_local_files(input).await?;
        let (program, cutting) =
            (catalog.load(draft, plan.attachments())?, plan.cutting(draft, UNKNOWN_SIZE));
        let options = ReadOptions { checksums: false, ..request.options };
        Cutter::start(program, &files, cutting, options, &ProgressBar::hidden()).names().await?;
        let Some(file) = files.iter().map(LocalFile::input_file).find(|file| file.has_shown_comments())
        else {
            return Ok(());
        };
        let message = format!(
            "the key \"{key}\" already made job {job}, which may have read the comment lines of {} as bases, as release 0.5.0 did; \
             choose another key, or delete that job",
            file.name
        );
        Err(Error::from(Cause::Conflict.because(message)).into())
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

pub(crate) fn warn_of_older_datasets(request: &JobRequest, progress: &ProgressBar) {
    for contents in request.all_datasets().into_iter().filter(|it| !it.read_as_today) {
        warn_of_older_reader(&format!("dataset {}", contents.dataset.id), progress);
    }
}

/// No misreading can be seen in stored parts. Nor can they be refused, since most are sound.
pub(crate) fn warn_of_older_reader(input: &str, progress: &ProgressBar) {
    let warning = format!(
        "{input} may have been read by release 0.5.0 or earlier. If so, and if it was FASTA with comment lines, or Phred+64 \
         under --min-quality, this job's result is wrong: submit its files again"
    );
    warn(progress, &warning);
}
