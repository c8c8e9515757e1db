//! Reading one file only to find out what it holds.

use anyhow::Context;
use assay_api::{NewUpload, UploadRoom};
use assay_commitment::Hash;
use assay_program::{Catalog, InputSummary};
use indicatif::ProgressBar;

use super::{JobRequest, valid};
use crate::{
    Client,
    input::MeasuredInput,
    upload::{Cutter, Uploader},
};

impl Client {
    /// What a job would record of the request's only file, which is held to its stated checksums. No job is made. Only notaries
    /// read URLs, so one is imported into an upload of the request's key, which is then given up.
    pub(crate) async fn summary_of(
        &self,
        request: &JobRequest,
        catalog: &dyn Catalog,
    ) -> anyhow::Result<InputSummary> {
        let (JobRequest { plan, input, options, .. }, progress) = (request, &ProgressBar::hidden());
        let measured = MeasuredInput::of(input, self, options, progress).await?;
        let mut draft = valid(request.draft(&measured.samples, self.fleet().await?))?;
        self.fit_version(&mut draft.program, &[]).await?;
        let (program, cutting) =
            (catalog.load(&draft, plan.attachments())?, request.cutting(&draft, &measured));
        let mut read = if measured.imported.is_none() {
            Cutter::start(program, measured.files, cutting, options, progress).names().await?.1
        } else {
            let mut opening = NewUpload {
                key: request.key.clone(),
                fingerprint: Hash::of_value("assay comparison", &measured.version()),
                draft,
                expected_bytes: plan.guess_stored_bytes(&measured.samples),
                sources: 0,
                room: UploadRoom {
                    input_bytes: plan.likely_stored_bytes(&measured.samples),
                    ..Default::default()
                },
            };
            let upload = self.admitted((request, &measured), &mut opening, &program, progress).await?;
            let saved =
                Uploader::new(self, &upload, progress).save_input(&measured, program, cutting, options).await;
            // If this fails, the upload expires by itself.
            let _ = self.abandon_upload(upload.id).await;
            saved?.1
        };
        read.pop().filter(|_| read.is_empty()).context("it stands for other files than a moment ago")
    }
}
