//! What kind of input a name stands for. No other file knows how those are spelled.

use std::path::{Path, PathBuf};

use assay_api::notary::in_result;
use assay_dataflow::DatasetName;

pub(crate) const STDIN: &str = "-";
pub(crate) const DATASET: &str = "dataset:";
pub(crate) const STUDY: &str = "study:";
const BUCKET: &str = "s3://";

pub(crate) fn is_url(name: &Path) -> bool {
    [BUCKET, "https://", "http://"].iter().any(|scheme| after(scheme, name).is_some())
}

pub(crate) fn is_result(name: &Path) -> bool {
    name.to_str().and_then(in_result).is_some()
}

/// Whether notaries can read it themselves.
pub(crate) fn is_remote(name: &Path) -> bool {
    is_url(name) || is_result(name)
}

/// Whether it is a result's file or a bucket's object, of which no two names are one file.
pub(crate) fn is_stored(name: &Path) -> bool {
    is_result(name) || after(BUCKET, name).is_some()
}

pub(crate) fn is_bucket_pattern(name: &Path) -> bool {
    after(BUCKET, name).is_some_and(|key| key.is_empty() || key.ends_with('/') || key.contains(['*', '?']))
}

/// The ID of `dataset:ID`.
pub(crate) fn dataset_in(name: &Path) -> Option<&str> {
    after(DATASET, name)
}

pub(crate) fn is_dataset(name: &Path) -> bool {
    dataset_in(name).is_some()
}

pub(crate) fn of_dataset(id: DatasetName) -> PathBuf {
    format!("{DATASET}{id}").into()
}

/// The STUDY of `study:STUDY`.
pub(crate) fn study_in(name: &Path) -> Option<&str> {
    after(STUDY, name)
}

fn after<'a>(scheme: &str, name: &'a Path) -> Option<&'a str> {
    name.to_str()?.strip_prefix(scheme)
}
