//! An earlier job's result as the input of another: `job:ID`, or `job:ID/PATH` for one file or folder of it.
//!
//! The notaries import it from their own store. Only beside local files does it stream through this machine, since one part may
//! then hold records of both.

use std::{
    collections::BTreeMap,
    io,
    ops::Range,
    path::{Path, PathBuf},
    sync::Mutex,
};

use anyhow::ensure;
use assay_api::notary::{RESULT_SCHEME, file_path, in_result};
use assay_commitment::{NodeId, PieceRef};
use assay_dataflow::{JobId, Listing};
use assay_program::InputFile;
use bytes::Bytes;
use futures::stream;
use reqwest::Method;
use tokio::{runtime::Handle, sync::mpsc};
use tokio_util::io::{StreamReader, SyncIoBridge};

use super::{InputSource, LocalFile, expand_lists};
use crate::{
    Client,
    error::{RequestFailure, send},
    fetch::get_listing,
    notaries::{NotaryEndpoint, NotaryPool, Purpose},
};

const CHUNKS_AHEAD: usize = 16;

/// Finds the files of earlier results that a command names. It lists each result once.
pub(crate) struct Results {
    pub client: Client,
    pinned: Option<NodeId>,
    /// By the job's name or id, as it was given.
    listings: BTreeMap<String, (JobId, Listing)>,
    /// Every file that was found, by its name `job:FULL-ID/PATH`.
    files: BTreeMap<PathBuf, (JobId, PieceRef)>,
}

impl InputSource {
    /// Whether any of `names` stands for a result.
    pub(crate) fn names_a_result(names: &[PathBuf]) -> bool {
        names.iter().any(|name| name.to_str().and_then(in_result).is_some())
    }

    /// A command's names, with those in each `@LIST` in its place.
    pub(crate) fn spelled_out(names: &[PathBuf]) -> anyhow::Result<Vec<PathBuf>> {
        expand_lists(names)
    }
}

impl Results {
    pub fn new(client: Client, pinned: Option<NodeId>) -> Self {
        Self { client, pinned, listings: BTreeMap::new(), files: BTreeMap::new() }
    }

    /// The files of a result that `name` stands for. Any other name stands for itself.
    pub async fn expand(&mut self, name: &Path) -> anyhow::Result<Vec<PathBuf>> {
        let Some((given, wanted)) = name.to_str().and_then(in_result) else { return Ok(vec![name.into()]) };
        if !self.listings.contains_key(given) {
            let job = self.client.resolve(given).await?;
            let notaries = notaries_of(&self.client, job).await?;
            let receipt = self.client.genuine_receipt(job, self.pinned).await?.receipt;
            ensure!(receipt.job == job, "the coordinator sent the receipt of job {}", receipt.job);
            let listing = notaries.run(|notary| get_listing(notary, job, receipt.listing)).await?;
            self.listings.insert(given.into(), (job, listing));
        }
        let (job, listing) = &self.listings[given];
        let mut names = Vec::new();
        for file in listing.files().iter().filter(|file| Path::new(&file.path).starts_with(wanted)) {
            let name = PathBuf::from(format!("{RESULT_SCHEME}{job}/{}", file.path));
            self.files.insert(name.clone(), (*job, file.piece));
            names.push(name);
        }
        ensure!(!names.is_empty(), "the result of job {job} has no file or folder {wanted}");
        Ok(names)
    }

    /// As [`InputSource::inspect`], for names that have been [expanded](Self::expand).
    pub fn inspect(&self, names: &[PathBuf]) -> anyhow::Result<InputSource> {
        let others: Vec<_> = names.iter().filter(|&name| !self.files.contains_key(name)).cloned().collect();
        let mut local = match InputSource::inspect(&others)? {
            InputSource::Files(local) if !local.is_empty() || names.is_empty() => local.into_iter(),
            _ => {
                return Ok(InputSource::Bucket(
                    names.iter().map(|name| name.display().to_string()).collect(),
                ));
            }
        };
        let next_file = |name: &PathBuf| match self.files.get(name) {
            Some(&(job, piece)) => Some(self.streamed(job, piece).named(name.display().to_string())),
            None => local.next(),
        };
        Ok(InputSource::Files(names.iter().filter_map(next_file).collect()))
    }

    fn streamed(&self, job: JobId, piece: PieceRef) -> LocalFile {
        let client = self.client.clone();
        let runtime = Handle::current();
        let file = InputFile::seekable(RESULT_SCHEME, piece.bytes, move |range| {
            let (reader, mut chunks) = mpsc::channel(CHUNKS_AHEAD);
            let client = client.clone();
            runtime.spawn(async move {
                if let Err(error) = download(&client, job, piece, range, &reader).await {
                    _ = reader.send(Err(io::Error::other(error))).await;
                }
            });
            let chunks = StreamReader::new(stream::poll_fn(move |context| chunks.poll_recv(context)));
            Ok(Box::new(SyncIoBridge::new_with_handle(chunks, runtime.clone())))
        });
        LocalFile { file, bytes: Some(piece.bytes), head: Vec::new() }
    }
}

impl LocalFile {
    /// Whether it is a file of a result, every read of which costs a download of all of it.
    pub(crate) fn is_streamed(&self) -> bool {
        self.file.identity().is_none() && in_result(&self.file.name).is_some()
    }
}

async fn notaries_of(client: &Client, job: JobId) -> anyhow::Result<NotaryPool> {
    Ok(NotaryPool::new(client, Purpose::Download(job), client.download_capability(job).await?))
}

/// Sends `reader` a range of a file, and fails unless the whole file has its hash.
async fn download(
    client: &Client,
    job: JobId,
    piece: PieceRef,
    range: Range<u64>,
    reader: &mpsc::Sender<io::Result<Bytes>>,
) -> anyhow::Result<()> {
    let hasher = &Mutex::new(blake3::Hasher::new());
    let go_on = |notary: NotaryEndpoint| async move {
        let mut response = send(notary.request(Method::GET, &file_path(job, piece))).await?;
        let had_bytes = hasher.lock().unwrap().count();
        let mut offset = 0;
        while offset < piece.bytes && !reader.is_closed() {
            let chunk = response
                .chunk()
                .await?
                .ok_or_else(|| RequestFailure::NoAnswer("its reply was cut short".into()))?;
            let within = |at: u64| at.max(had_bytes).saturating_sub(offset).min(chunk.len() as u64) as usize;
            hasher.lock().unwrap().update(&chunk[within(0)..]);
            _ = reader.send(Ok(chunk.slice(within(range.start)..within(range.end)))).await;
            offset += chunk.len() as u64;
        }
        Ok(())
    };
    notaries_of(client, job).await?.run(go_on).await?;
    ensure!(
        piece.hash == hasher.lock().unwrap().finalize().into(),
        "a notary's copy does not match the receipt"
    );
    Ok(())
}
