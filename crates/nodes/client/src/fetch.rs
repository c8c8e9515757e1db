//! Downloading a result.
//!
//! The signed receipt names the listing, and the listing names every file, so each byte is checked as it
//! arrives and a notary with a corrupt copy is skipped.

use std::{
    fs, io,
    path::Path,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use anyhow::{Context, bail, ensure};
use assay_api::{
    BadReceipt, SignedReceipt,
    notary::{BATCH_FILES_MAX, file_path, files_path},
};
use assay_commitment::{NodeId, PieceRef};
use assay_dataflow::{JobId, Listing, ResultFile};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use reqwest::Method;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncWriteExt, BufWriter};

use crate::{
    Client, Selection,
    error::{Error, RequestFailure},
    flow::Flow,
    notaries::{NotaryEndpoint, NotaryPool, Purpose},
    staging::{self, Staging, is_empty_folder},
    verify::verify_part,
};

/// Small files travel together, up to this much a request.
const BATCH_BYTES: u64 = 8 << 20;
const BATCHES_IN_FLIGHT: usize = 8;
/// After this many failures, a batch's files are asked for one by one, several at once.
const BATCH_ATTEMPTS_MAX: usize = 3;
const SINGLE_FILES_IN_FLIGHT: usize = 8;
const IS_CORRUPT: &str = "does not match the receipt";

impl Client {
    /// Writes a finalized job's files and receipt to `out`, which must be new, empty, or all or part of this very result.
    pub async fn fetch(
        &self,
        job: JobId,
        out: &Path,
        pinned: Option<NodeId>,
        progress: &ProgressBar,
    ) -> anyhow::Result<SignedReceipt> {
        self.fetch_selection(job, &Selection::default(), out, pinned, progress).await
    }

    /// As [`Client::fetch`], but downloads only some files. The receipt still lists them all.
    pub async fn fetch_selection(
        &self,
        job: JobId,
        selection: &Selection,
        out: &Path,
        pinned: Option<NodeId>,
        progress: &ProgressBar,
    ) -> anyhow::Result<SignedReceipt> {
        let capability = async { Ok(self.download_capability(job).await?) };
        let (mut signed, admission) = tokio::try_join!(self.genuine_receipt(job, pinned), capability)?;
        ensure!(signed.receipt.job == job, "the coordinator sent the receipt of job {}", signed.receipt.job);
        let notaries = || NotaryPool::new(self, Purpose::Download(job), admission);
        let cannot_write = || cannot_write(out);
        if !is_empty_folder(out).with_context(|| format!("cannot write to {}", out.display()))? {
            staging::finish_killed_fetch(out, &signed)
                .with_context(|| format!("cannot write to {}", out.display()))?;
            let (present, absent) = match verify_part(out, pinned) {
                Ok((present, absent)) if present.by.signature == signed.by.signature => (present, absent),
                _ => bail!("{} is not empty: name a new folder, or empty this one", out.display()),
            };
            let mut lacking = selection.apply(&present.files)?.to_vec();
            lacking.retain(|file| absent.contains(Path::new(&file.path)));
            if lacking.is_empty() {
                // An earlier fetch may have been killed just before it had done this.
                let saved = staging::discard(out).and_then(|()| staging::make_durable(out));
                saved.with_context(|| format!("cannot save {}", out.display()))?;
            } else {
                let (mut staging, rest) =
                    Staging::beside_receipt(out, &lacking).with_context(cannot_write)?;
                download(notaries(), job, &rest, (&mut staging, out), progress).await?;
                staging.add_files(&lacking).with_context(cannot_write)?;
            }
            return Ok(present);
        }

        let notaries = notaries();
        let listing = notaries.run(|notary| get_listing(notary, job, signed.receipt.listing)).await?;
        let selected = selection.apply(listing.files())?;
        let (mut staging, rest) = Staging::resume(out, &selected).with_context(cannot_write)?;
        download(notaries, job, &rest, (&mut staging, out), progress).await?;

        signed.files = listing.files().to_vec();
        staging.publish(Some(&signed)).with_context(cannot_write)?;
        Ok(signed)
    }

    pub(crate) async fn genuine_receipt(
        &self,
        job: JobId,
        pinned: Option<NodeId>,
    ) -> anyhow::Result<SignedReceipt> {
        let path = format!("/v1/jobs/{job}/receipt");
        let signed = self.genuine(&path, |signed: &SignedReceipt| signed.verify(pinned)).await?;
        signed.context("the coordinator's receipt cannot be trusted")
    }

    /// A host that missed a rotation signs with the old key, so what fails to `verify` is asked for from the others.
    pub(crate) async fn genuine<T: DeserializeOwned>(
        &self,
        path: &str,
        verify: impl Fn(&T) -> Result<(), BadReceipt>,
    ) -> Result<Result<T, BadReceipt>, Error> {
        let mut others = self.coordinators.known.urls().len().saturating_sub(1);
        loop {
            let signed = self.get(path).await?;
            match verify(&signed) {
                Err(_) if others > 0 => self.coordinators.prefer_another(),
                verdict => return Ok(verdict.map(|()| signed)),
            }
            others -= 1;
        }
    }
}

/// Writes `files` to the hidden folder, on their way to `out`.
async fn download(
    notaries: NotaryPool,
    job: JobId,
    files: &[ResultFile],
    (staging, out): (&mut Staging, &Path),
    progress: &ProgressBar,
) -> anyhow::Result<()> {
    let notaries = notaries.patient();
    progress.set_length(files.iter().map(|file| file.piece.bytes).sum());
    let download = async |files: &[ResultFile]| -> anyhow::Result<()> {
        get_batch(&notaries, job, files, &staging.dir, progress).await?.with_context(|| cannot_write(out))
    };
    let downloads: Vec<_> = batches(files).map(download).collect();
    let outcome: anyhow::Result<()> =
        stream::iter(downloads).buffer_unordered(BATCHES_IN_FLIGHT).try_collect().await;
    // A disk that the download has filled is not left full.
    outcome.inspect_err(|error| staging.is_kept = !error.is::<io::Error>())
}

fn cannot_write(out: &Path) -> String {
    format!("cannot write the result to {}", out.display())
}

fn batches(mut files: &[ResultFile]) -> impl Iterator<Item = &[ResultFile]> {
    std::iter::from_fn(move || {
        let mut bytes = 0;
        let has_room = |file: &&ResultFile| {
            bytes += file.piece.bytes;
            bytes <= BATCH_BYTES
        };
        let count = files.iter().take(BATCH_FILES_MAX).take_while(has_room).count().max(1);
        files.split_off(..count)
    })
}

fn corrupt(what: &str) -> RequestFailure {
    RequestFailure::NoAnswer(format!("its copy of {what} {IS_CORRUPT}"))
}

pub(crate) async fn get_listing(
    notary: NotaryEndpoint,
    job: JobId,
    name: PieceRef,
) -> Result<Listing, RequestFailure> {
    let mut body = ResponseBody::new(notary.send(notary.request(Method::GET, &file_path(job, name))).await?);
    let listing = Listing::decode(&body.gather(name, "the listing").await?);
    listing.filter(stays_inside).ok_or_else(|| corrupt("the listing"))
}

/// Whether every path stays inside the result's folder. The grid checked that at submission, but with no pinned key
/// anybody may have signed the listing.
fn stays_inside(listing: &Listing) -> bool {
    let is_plain = |part| matches!(part, std::path::Component::Normal(_));
    listing.files().iter().all(|file| Path::new(&file.path).components().all(is_plain))
}

/// While the notaries are split, each file may be on one side or the other, and no notary can read a whole batch.
async fn get_batch(
    notaries: &NotaryPool,
    job: JobId,
    files: &[ResultFile],
    dir: &Path,
    progress: &ProgressBar,
) -> Result<io::Result<()>, Error> {
    let attempts = &AtomicUsize::new(0);
    let whole = notaries.run(|notary| async move {
        if files.len() > 1 && attempts.load(Relaxed) >= BATCH_ATTEMPTS_MAX {
            return Ok(None);
        }
        let written = get_files(notary, job, files, dir, progress).await;
        // A notary that sent wrong bytes could read the batch, so asking for less would not help.
        let is_busy = written.as_ref().is_err_and(|why| why.to_string().starts_with(assay_api::notary::BUSY));
        if !is_busy && !matches!(&written, Err(RequestFailure::NoAnswer(why)) if why.ends_with(IS_CORRUPT)) {
            attempts.fetch_add(1, Relaxed);
        }
        written.map(Some)
    });
    if let Some(written) = whole.await? {
        return Ok(written);
    }
    let single = |file| notaries.run(move |notary| get_files(notary, job, file, dir, progress));
    let singles: Vec<_> = files.chunks(1).map(single).collect();
    let mut singles = stream::iter(singles).buffer_unordered(SINGLE_FILES_IN_FLIGHT);
    while let Some(written) = singles.try_next().await? {
        if written.is_err() {
            return Ok(written);
        }
    }
    Ok(Ok(()))
}

/// The outer error is the notary's, and another is tried. The inner one is our own disk's, and ends the fetch.
async fn get_files(
    notary: NotaryEndpoint,
    job: JobId,
    files: &[ResultFile],
    dir: &Path,
    progress: &ProgressBar,
) -> Result<io::Result<()>, RequestFailure> {
    let names: Vec<PieceRef> = files.iter().map(|file| file.piece).collect();
    let mut body =
        ResponseBody::new(notary.send(notary.request(Method::POST, &files_path(job)).json(&names)).await?);
    let mut counted = ProvisionalProgress { progress, bytes: 0 };
    let saved = match files {
        [file] => save_one(&mut body, file, dir, &mut counted).await,
        _ => save_batch(&mut body, files, dir, &mut counted).await,
    };
    match saved {
        Ok(saved) => saved?,
        Err(error) => return Ok(Err(error)),
    }
    counted.bytes = 0;
    Ok(Ok(()))
}

/// Gathers the files in memory, so that thousands of them cost one trip to a thread that may block.
async fn save_batch(
    body: &mut ResponseBody,
    files: &[ResultFile],
    dir: &Path,
    counted: &mut ProvisionalProgress<'_>,
) -> io::Result<Result<(), RequestFailure>> {
    let mut gathered = Vec::new();
    for file in files {
        match body.gather(file.piece, &file.path).await {
            Ok(bytes) => gathered.push((dir.join(&file.path), bytes)),
            Err(failure) => return Ok(Err(failure)),
        }
        counted.add(file.piece.bytes);
    }
    let write = move || gathered.into_iter().try_for_each(|(path, bytes)| fs::write(path, bytes));
    tokio::task::spawn_blocking(write).await?.map(Ok)
}

/// Streams a file of any size.
async fn save_one(
    body: &mut ResponseBody,
    file: &ResultFile,
    dir: &Path,
    counted: &mut ProvisionalProgress<'_>,
) -> io::Result<Result<(), RequestFailure>> {
    let mut disk = BufWriter::with_capacity(1 << 20, tokio::fs::File::create(dir.join(&file.path)).await?);
    let mut hasher = blake3::Hasher::new();
    while hasher.count() < file.piece.bytes {
        let bytes = match body.take(file.piece.bytes - hasher.count()).await {
            Ok(bytes) => bytes,
            Err(failure) => return Ok(Err(failure)),
        };
        hasher.update(&bytes);
        disk.write_all(&bytes).await?;
        counted.add(bytes.len() as u64);
    }
    disk.flush().await?;
    if file.piece.hash == hasher.finalize().into() {
        return Ok(Ok(()));
    }
    drop(disk);
    tokio::fs::remove_file(dir.join(&file.path)).await.map(|()| Err(corrupt(&file.path)))
}

/// A response that holds several files, end to end.
struct ResponseBody {
    response: Flow,
    unread: Bytes,
}

impl ResponseBody {
    fn new(response: Flow) -> Self {
        Self { response, unread: Bytes::new() }
    }

    async fn gather(&mut self, name: PieceRef, what: &str) -> Result<Vec<u8>, RequestFailure> {
        let mut bytes = Vec::new();
        while (bytes.len() as u64) < name.bytes {
            bytes.extend_from_slice(&self.take(name.bytes - bytes.len() as u64).await?);
        }
        if PieceRef::of(&bytes) == name { Ok(bytes) } else { Err(corrupt(what)) }
    }

    async fn take(&mut self, bytes_max: u64) -> Result<Bytes, RequestFailure> {
        if self.unread.is_empty() {
            let cut_short = || RequestFailure::NoAnswer("its reply was cut short".into());
            self.unread = self.response.chunk().await?.ok_or_else(cut_short)?;
        }
        Ok(self.unread.split_to(bytes_max.min(self.unread.len() as u64) as usize))
    }
}

/// Progress that is taken back if its transfer has to start again.
struct ProvisionalProgress<'a> {
    progress: &'a ProgressBar,
    bytes: u64,
}

impl ProvisionalProgress<'_> {
    fn add(&mut self, bytes: u64) {
        self.bytes += bytes;
        self.progress.inc(bytes);
    }
}

impl Drop for ProvisionalProgress<'_> {
    fn drop(&mut self) {
        self.progress.dec(self.bytes);
    }
}
