//! What is known of an input before it is uploaded.

use assay_api::{Submission, notary::Measured, signed_url::without_signature};

use crate::{Error, LocalFile, plan::InputSample};

/// An input whose size is known, as far as it can be.
pub(crate) enum MeasuredInput<'a> {
    Files(&'a [LocalFile]),
    Urls(&'a [String], Measured),
}

impl MeasuredInput<'_> {
    pub fn file_list(&self) -> Result<assay_api::FileList, Error> {
        Ok(match self {
            Self::Files(files) => Submission::file_list(files.iter().flat_map(LocalFile::names))?,
            Self::Urls(_, measured) => measured.list,
        })
    }

    /// Whether the size of the file at this place is known only once it has been read.
    pub fn is_unsized(&self, at: usize) -> bool {
        match self {
            Self::Files(files) => files[at].bytes.is_none(),
            Self::Urls(_, measured) => measured.files[at].bytes.is_none(),
        }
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

/// Only the widths of the plan depend on this guess. The format itself is told by content.
pub(crate) fn guess_head(url: &str) -> Vec<u8> {
    match url.rsplit('.').next() {
        Some("gz" | "bgz" | "bam" | "zst" | "xz" | "bz2") => vec![0x1f],
        Some("fa" | "fasta" | "fna") => vec![b'>'],
        _ => Vec::new(),
    }
}
