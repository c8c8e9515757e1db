//! Sending result files to a client. If a file cannot be read partway through a response, the connection is cut, so the
//! client never takes a short or padded file for a whole one.

use std::{ops::Range, sync::Arc};

use assay_api::{Cause, Problem, notary::BATCH_FILES_MAX};
use assay_commitment::PieceRef;
use assay_dataflow::JobId;
use assay_store::{Kind, Object};
use axum::{
    Json,
    extract::{Path, Query, State, rejection::JsonRejection},
    http::header,
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use futures::{
    FutureExt, Stream, StreamExt, TryStreamExt,
    future::{self, BoxFuture},
    stream,
};
use tokio_util::task::AbortOnDropHandle;

use super::{Downloading, NotaryApi, PieceInPath, Uploading, download_slots::DownloadSlot, invalid};
use crate::{error::Error, notary::Notary};

/// Small files are read ahead, since their cost is all waiting. That holds 1 MiB for each download.
const READ_AHEAD_FILES: usize = 16;
const SMALL_BYTES_MAX: u64 = 64 << 10;

pub async fn one(
    State(api): State<Arc<NotaryApi>>,
    downloading: Downloading,
    PieceInPath(name): PieceInPath,
) -> Result<Response, Problem> {
    send(&api, downloading, vec![name]).await
}

pub async fn range(
    State(api): State<Arc<NotaryApi>>,
    Downloading { job, reader }: Downloading,
    PieceInPath(name): PieceInPath,
    Query(wanted): Query<Range<u64>>,
) -> Result<Response, Problem> {
    send_range(&api, reader, name, wanted, || open(&api.notary, job, name)).await
}

/// Only whoever uploaded a part may read it back.
pub async fn part_range(
    State(api): State<Arc<NotaryApi>>,
    Uploading { job, submitter }: Uploading,
    PieceInPath(name): PieceInPath,
    Query(wanted): Query<Range<u64>>,
) -> Result<Response, Problem> {
    send_range(&api, submitter, name, wanted, || open_part(&api.notary, job, name)).await
}

/// A damaged copy shows only at its end. Whoever resumes a download keeps what came before, and has no hash to check it with,
/// so the file is read through first.
async fn send_range<F: Future<Output = Result<Object, Error>>>(
    api: &NotaryApi,
    reader: String,
    name: PieceRef,
    wanted: Range<u64>,
    open: impl Fn() -> F,
) -> Result<Response, Problem> {
    if wanted.is_empty() || wanted.end > name.bytes {
        return Err(invalid("the file has no such range"));
    }
    let slot = api.downloads.queue(reader).await?;
    let read = async || Ok::<_, Error>(open().await?.chunks.err_into::<Error>());
    if name.bytes > SMALL_BYTES_MAX {
        read().await?.try_for_each(|_| future::ok(())).await?;
    }
    let mut offset = 0;
    let within_range = move |chunk: Bytes| {
        let start = wanted.start.saturating_sub(offset).min(chunk.len() as u64);
        let end = wanted.end.checked_sub(offset)?.min(chunk.len() as u64);
        offset += chunk.len() as u64;
        Some(chunk.slice(start as usize..end as usize))
    };
    let mut chunks = (read().await?.map_ok(within_range))
        .try_take_while(|chunk| future::ok(chunk.is_some()))
        .try_filter_map(|chunk| future::ok(chunk.filter(|chunk| !chunk.is_empty())));
    // The reply begins once its first byte has been reached, so that it does not seem to stall.
    let first = chunks.try_next().await?;
    Ok(respond(api, slot, stream::iter(first.map(Ok)).chain(chunks)))
}

pub async fn many(
    State(api): State<Arc<NotaryApi>>,
    downloading: Downloading,
    names: Result<Json<Vec<PieceRef>>, JsonRejection>,
) -> Result<Response, Problem> {
    let Json(names) = names.map_err(invalid)?;
    if names.len() > BATCH_FILES_MAX {
        return Err(invalid(format!("ask for at most {BATCH_FILES_MAX} files at once")));
    }
    send(&api, downloading, names).await
}

pub async fn by_path(
    State(api): State<Arc<NotaryApi>>,
    downloading: Downloading,
    Path((_, path)): Path<(String, String)>,
) -> Result<Response, Problem> {
    let listing = api.notary.listing(downloading.job).await?;
    let found = listing.files().binary_search_by(|file| file.path.cmp(&path));
    let at = found.map_err(|_| Cause::NotFound.because("the result has no such file"))?;
    send(&api, downloading, vec![listing.files()[at].piece]).await
}

async fn send(
    api: &NotaryApi,
    Downloading { job, reader }: Downloading,
    names: Vec<PieceRef>,
) -> Result<Response, Problem> {
    let slot = api.downloads.queue(reader).await?;
    let notary = api.notary.clone();
    check_for_loss(&notary, job, &names).await?;
    let mut files = stream::iter(names)
        .map(move |name| prepare(notary.clone(), job, name))
        .buffered(READ_AHEAD_FILES)
        .then(|opening| opening)
        .boxed();
    // Only the first file's failure can still be told as a status.
    let first = files.try_next().await?;
    let chunks =
        stream::iter(first.map(Ok)).chain(files).map_ok(|file| file.chunks.err_into::<Error>()).try_flatten();
    Ok(respond(api, slot, chunks))
}

pub(super) fn respond(
    api: &NotaryApi,
    slot: DownloadSlot,
    chunks: impl Stream<Item = Result<Bytes, Error>> + Send + 'static,
) -> Response {
    let sent = api.notary.metrics.download_bytes.clone();
    let chunks =
        api.notary.store.link.up.pace(chunks).inspect_ok(move |chunk| _ = sent.inc_by(chunk.len() as u64));
    ([(header::CONTENT_TYPE, "application/octet-stream")], slot.send(chunks.boxed())).into_response()
}

/// Reads a small file now, and leaves a large one to be opened when its turn comes.
///
/// The read has a task of its own, since nothing polls it while an earlier file is sent. If it stood still in the queue of the
/// notary's link, so would all else that the notary takes in, which may include that earlier file.
async fn prepare(
    notary: Arc<Notary>,
    job: JobId,
    name: PieceRef,
) -> BoxFuture<'static, Result<Object, Error>> {
    let opening = async move {
        let file = open(&notary, job, name).await?;
        if file.bytes != name.bytes {
            return Err(Error::Invalid(format!("file {} has {} bytes", name.hash, file.bytes)));
        }
        Ok(file)
    };
    if name.bytes > SMALL_BYTES_MAX {
        return opening.boxed();
    }
    let read = AbortOnDropHandle::new(tokio::spawn(opening)).await;
    future::ready(read.unwrap_or_else(|failure| Err(Error::Local(failure.to_string())))).boxed()
}

/// A client may ask for any name, so a file that nobody has is lost only if the listing names it.
async fn open(notary: &Notary, job: JobId, name: PieceRef) -> Result<Object, Error> {
    let error = match notary.store.read(Kind::Result.key(job, name.hash), name.bytes).await {
        Ok(file) => return Ok(file),
        Err(error @ (assay_store::Error::Missing(_) | assay_store::Error::Corrupt(_))) => error,
        Err(error) => return Err(error.into()),
    };
    notary.check_not_deleted(job).await?;
    match notary.listing(job).await {
        Ok(listing) if listing.files().iter().any(|file| file.piece == name) => Err(notary.lost_or(error)),
        Err(lost @ Error::Lost(_)) => Err(lost),
        _ => Err(error.into()),
    }
}

async fn open_part(notary: &Notary, job: JobId, name: PieceRef) -> Result<Object, Error> {
    match notary.store.read(Kind::Input.key(job, name.hash), name.bytes).await {
        Ok(part) => Ok(part),
        Err(error) => notary.check_has_input(job).await.and_then(|()| Err(notary.lost_or(error))),
    }
}

/// A failure in mid-answer can only cut the connection. So where a job is known to have lost something, every file
/// is looked for first, and the client is told which is lost.
async fn check_for_loss(notary: &Notary, job: JobId, names: &[PieceRef]) -> Result<(), Error> {
    if notary.store.health().lost.contains_key(&job) {
        for &name in names {
            open(notary, job, name).await?;
        }
    }
    Ok(())
}
