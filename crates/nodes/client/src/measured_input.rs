//! What is known of an input before it is uploaded.

use assay_api::{Submission, notary::Measured, signed_url::without_signature};
use assay_program::{shown_name, stem_and_ending};

use crate::{Error, LocalFile, plan::InputSample};

/// An input whose size is known, as far as it can be.
pub(crate) enum MeasuredInput<'a> {
    Files(&'a [LocalFile]),
    Urls(&'a [String], Measured),
}

impl MeasuredInput<'_> {
    /// The files that this machine reads.
    pub fn local_files(&self) -> &[LocalFile] {
        match self {
            Self::Files(files) => files,
            Self::Urls(..) => &[],
        }
    }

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

    /// The size of the files that are text, compressed or not. The others may be BAM, which can be nearly all tags.
    pub fn text_bytes(&self) -> u64 {
        let if_text = |name: &str, head: &[u8], bytes: Option<u64>| bytes.filter(|_| !may_be_bam(name, head));
        match self {
            Self::Files(files) => files
                .iter()
                .filter_map(|file| if_text(&file.input_file().name, &file.head, file.bytes))
                .fold(0, u64::saturating_add),
            Self::Urls(_, measured) => measured
                .files
                .iter()
                .map(|file| (shown_name(&file.url), file.bytes))
                .filter_map(|(name, bytes)| if_text(&name, &guess_head(&name), bytes))
                .fold(0, u64::saturating_add),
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

/// BAM begins as gzip does, but is not named as a compressed file is.
fn may_be_bam(name: &str, head: &[u8]) -> bool {
    let (stem, ending) = stem_and_ending(name);
    head == [0x1f] && (ending.is_empty() || stem.as_encoded_bytes().ends_with(b".bam"))
}

/// Only the plan depends on this guess. The format itself is told by content.
pub(crate) fn guess_head(url: &str) -> Vec<u8> {
    match url.rsplit('.').next() {
        Some("gz" | "bgz" | "bam" | "zst" | "xz" | "bz2" | "tar" | "tgz" | "zip") => vec![0x1f],
        Some("fa" | "fasta" | "fna") => vec![b'>'],
        _ => Vec::new(),
    }
}
