//! What is known of an input before it is uploaded.

use std::{collections::BTreeMap, path::Path};

use assay_api::{
    DatasetContents, FileList, Submission,
    notary::{Measured, RemoteFile},
    signed_url::without_signature,
};
use assay_commitment::Hash;
use assay_program::{InputSummary, shown_name, stem_and_ending, without_folders};
use indicatif::ProgressBar;

use super::{InputSource, LocalFile, ReadOptions, check_all_are_read, set_length};
use crate::{
    Client, Error,
    plan::{InputSample, pipes},
    repeats,
};

/// An input whose size is known, as far as it can be.
pub(crate) struct MeasuredInput<'a> {
    /// The files that this machine reads.
    pub files: &'a [LocalFile],
    /// What the notaries have found at its URLs, if it is they who read it.
    pub imported: Option<Measured>,
    /// Its files as a planner sees them.
    pub samples: Vec<InputSample>,
    /// Whether only its submitter's word says that all of it comes.
    pub has_trusted_pipe: bool,
    source: &'a InputSource,
    urls: &'a [String],
}

impl<'a> MeasuredInput<'a> {
    /// Finds an input's size, and gives the progress bar that length. It refuses a file that is named twice, and a checksum that
    /// would not be compared.
    pub async fn of(
        source @ InputSource { files, urls, waivers, .. }: &'a InputSource,
        client: &Client,
        options: &ReadOptions,
        progress: &ProgressBar,
    ) -> anyhow::Result<Self> {
        options.grouping.check()?;
        let mut samples = Vec::from_iter(files.iter().map(|file| (file.bytes, file.head.clone())));
        let imported = if urls.is_empty() { None } else { Some(client.measure(urls).await?) };
        // The notaries have checked the files that URLs stand for.
        let local_names = files.iter().map(|file| &file.file.name);
        Submission::check_file_names(local_names.clone())?;
        if !options.allow_repeats {
            repeats::check_paths(files)?;
            imported.iter().try_for_each(repeats::check_urls)?;
        }
        if let Some(found) = &imported {
            if !options.stated.is_empty() {
                client.require_release_9("hold a URL to the sheet's checksum").await?;
            }
            if options.stated.values().any(assay_program::StatedChecksum::has_both) {
                anyhow::ensure!(
                    client.active_format().await? >= 9,
                    "the grid cannot hold a URL to both an MD5 and a SHA-256 until its operator has upgraded to 0.10.0 and \
                     run `assay cluster activate`. Leave one column out with --ignore-column"
                );
            }
            samples.push((Some(found.bytes), guess_head(&without_signature(&urls[0]))));
            samples
                .extend(found.files.iter().filter(|file| file.bytes.is_none()).map(|_| (None, Vec::new())));
        }
        set_length(progress, samples.iter().map(|(bytes, _)| *bytes));
        let has_pipe = source.unwatched_pipe().is_some() || waivers.has_piped_list;
        if has_pipe {
            assay_api::check_can_trust_pipe(client.active_format().await?)?;
        }
        // Only its bytes will show whether such a file needs its submitter's word, so the word is recorded if it is given.
        let is_unsized = |file: &RemoteFile| {
            file.bytes.is_none() && !options.stated.contains_key(Path::new(file.url.expose()))
        };
        let trusts_server =
            waivers.trust_pipe && imported.iter().flat_map(|found| &found.files).any(is_unsized);
        let has_trusted_pipe = has_pipe
            || trusts_server && assay_api::check_can_trust_pipe(client.active_format().await?).is_ok();
        let input = Self { files, imported, samples, has_trusted_pipe, source, urls };
        check_all_are_read(
            &options.stated,
            local_names.map(String::as_str).chain(input.remote_files().map(|file| file.url.expose())),
        )?;
        Ok(input)
    }

    /// Refuses what is in doubt once each file has been `read`. A file's mate may be among those that are `kept`.
    pub fn check_read(&self, read: &[InputSummary], kept: &[DatasetContents]) -> anyhow::Result<()> {
        if let Some(file) = read.iter().find(|file| file.observed.may_end_early && !self.has_trusted_pipe) {
            anyhow::bail!(
                "the server of {} tells no size, so a reply that ended early would pass for all of it. Give its checksum in a sample \
                 sheet. Or give --trust-pipe, which the receipt will record",
                file.name
            );
        }
        let InputSource { waivers, mates, .. } = self.source;
        let names = self
            .files
            .iter()
            .map(|local| &*local.file.name)
            .chain(self.remote_files().map(|file| file.url.expose()));
        let by_name = BTreeMap::from_iter(names.map(Path::new).zip(read));
        let kept_as = |path: &Path| {
            let name = shown_name(&path.to_string_lossy());
            let mut namesakes = kept
                .iter()
                .flat_map(|it| &it.files)
                .filter(|it| without_folders(&it.name) == without_folders(&name));
            namesakes.next().filter(|_| namesakes.next().is_none())
        };
        let find = |path: &Path| by_name.get(path).copied().or_else(|| kept_as(path));
        let pairs = mates.iter().filter_map(|[file, mate]| Some([find(file)?, find(mate)?]));
        waivers.check_read(read, pairs)
    }

    fn remote_files(&self) -> impl Iterator<Item = &RemoteFile> {
        self.imported.iter().flat_map(|found| &found.files)
    }

    /// Its URLs and what their servers have now, if it is imported.
    pub fn version(&self) -> Option<(Vec<String>, Hash)> {
        let version = self.imported.as_ref()?.version;
        Some((self.urls.iter().map(|url| without_signature(url)).collect(), version))
    }

    pub fn file_list(&self) -> Result<FileList, Error> {
        match &self.imported {
            Some(found) => Ok(found.list),
            None => Ok(Submission::file_list(self.files.iter().flat_map(LocalFile::names))?),
        }
    }

    /// Each file's size, unless that is known only once it has been read.
    pub fn sizes(&self) -> impl Iterator<Item = Option<u64>> {
        self.files.iter().map(|file| file.bytes).chain(self.remote_files().map(|file| file.bytes))
    }

    /// Whether a transfer that breaks can look like a malformed file. A pipe just ends, and what streams from the store is checked
    /// against its hash only at its end.
    pub fn may_break_off(&self) -> bool {
        pipes(&self.samples) > 0 || self.files.iter().any(LocalFile::is_streamed)
    }

    /// The size of the files that are text, compressed or not. The others may be BAM, which can be nearly all tags.
    pub fn text_bytes(&self) -> u64 {
        let if_text = |name: &str, head: &[u8], bytes: Option<u64>| bytes.filter(|_| !may_be_bam(name, head));
        let local = self.files.iter().filter_map(|file| if_text(&file.file.name, &file.head, file.bytes));
        let remote = self.remote_files().map(|file| (file.url.to_string(), file.bytes));
        local
            .chain(remote.filter_map(|(name, bytes)| if_text(&name, &guess_head(&name), bytes)))
            .fold(0, u64::saturating_add)
    }
}

/// BAM begins as gzip does, but is not named as a compressed file is.
fn may_be_bam(name: &str, head: &[u8]) -> bool {
    let (stem, ending) = stem_and_ending(name);
    head == [0x1f] && (ending.is_empty() || stem.as_encoded_bytes().ends_with(b".bam"))
}

/// Only the plan depends on this guess. The format itself is told by content.
fn guess_head(url: &str) -> Vec<u8> {
    match url.rsplit('.').next() {
        Some("gz" | "bgz" | "bam" | "zst" | "xz" | "bz2" | "tar" | "tgz" | "zip") => vec![0x1f],
        Some("fa" | "fasta" | "fna") => vec![b'>'],
        _ => Vec::new(),
    }
}
