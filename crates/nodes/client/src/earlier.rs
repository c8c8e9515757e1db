//! An earlier job's result as the input of another: `job:ID`, or `job:ID/PATH` for one file or folder of it.
//!
//! The result passes through this machine, since the new job's input has to be cut into parts of its own.

use std::path::{Path, PathBuf};

use anyhow::{bail, ensure};
use assay_commitment::NodeId;
use indicatif::ProgressBar;

use crate::{Client, InputSource, LocalFile};

const SCHEME: &str = "job:";

impl InputSource {
    /// Whether any of `names` stands for a result, so that they need [`Client::inspect_with_results`].
    pub fn names_a_result(names: &[PathBuf]) -> bool {
        names.iter().any(|name| in_result(name).is_some())
    }
}

impl Client {
    /// As [`InputSource::inspect`], but results are first fetched into `folder`, which must outlast the upload.
    pub async fn inspect_with_results(
        &self,
        names: &[PathBuf],
        folder: &Path,
        pinned: Option<NodeId>,
        progress: &ProgressBar,
    ) -> anyhow::Result<InputSource> {
        let mut files = Vec::new();
        for name in names {
            let Some((job, wanted)) = in_result(name) else {
                let InputSource::Files(local) = InputSource::inspect(std::slice::from_ref(name))? else {
                    bail!("a job reads either a bucket or earlier results, and not both");
                };
                files.extend(local);
                continue;
            };
            let job = self.resolve(job).await?;
            let fetched = folder.join(job.to_string());
            let receipt = self.fetch(job, &fetched, pinned, progress).await?;
            let before = files.len();
            for file in receipt.files.iter().filter(|file| Path::new(&file.path).starts_with(wanted)) {
                let name = format!("{SCHEME}{job}/{}", file.path);
                files.push(LocalFile::inspect(&fetched.join(&file.path))?.named(name));
            }
            ensure!(files.len() > before, "the result of job {job} has no file or folder {wanted}");
        }
        Ok(InputSource::Files(files))
    }
}

/// The job and the path.
fn in_result(name: &Path) -> Option<(&str, &str)> {
    let rest = name.to_str()?.strip_prefix(SCHEME)?;
    Some(rest.split_once('/').unwrap_or((rest, "")))
}
