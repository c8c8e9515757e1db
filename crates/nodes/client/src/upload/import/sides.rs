//! Side inputs that lie in an earlier result. A notary describes each for the pipeline, and later copies it into the upload.

use anyhow::Context;
use assay_api::notary::{IMPORT_SIDE_PATH, Imported, RESULT_SCHEME, SideImport, in_result, side_path};
use assay_sandbox::StoredSide;
use indicatif::ProgressBar;
use reqwest::Method;

use super::{Lines, Uploader, Warnings, cut_short};
use crate::{
    Client,
    error::{Error, RequestFailure},
    notaries::{NotaryEndpoint, NotaryPool, Purpose},
};

impl Client {
    /// `name` is `job:ID/PATH`, with the job as the user gave it.
    pub(crate) async fn describe_side(&self, name: &str, inflate: bool) -> anyhow::Result<StoredSide> {
        let (job, path) = in_result(name).with_context(|| format!("{name} names no result"))?;
        let url = &format!("{RESULT_SCHEME}{}/{path}", self.resolve(job).await?);
        let notaries = NotaryPool::new(self, Purpose::Measure, self.measure_capability().await?);
        Ok(notaries.run(|notary| self.read_side(notary, IMPORT_SIDE_PATH, url, inflate)).await?)
    }

    async fn read_side(
        &self,
        notary: NotaryEndpoint,
        route: &str,
        url: &str,
        inflate: bool,
    ) -> Result<StoredSide, RequestFailure> {
        let request =
            SideImport { url: url.into(), inflate, capabilities: self.capabilities_for(&[url]).await? };
        let mut lines = Lines::of(&notary, notary.request(Method::POST, route).json(&request)).await?;
        match lines.next(&Warnings { progress: &ProgressBar::hidden(), shown: Default::default() }).await? {
            Imported::Side { pieces, sha256 } => {
                Ok(StoredSide { name: request.url, inflate, pieces, sha256 })
            }
            _ => Err(cut_short()),
        }
    }
}

impl Uploader {
    pub async fn import_sides(&self, sides: &[StoredSide]) -> Result<(), Error> {
        let route = &side_path(self.job);
        for side in sides {
            let copy = |notary| self.client.read_side(notary, route, &side.name, side.inflate);
            self.retry_through_outages(|| self.notaries.run(copy)).await?;
        }
        Ok(())
    }
}
