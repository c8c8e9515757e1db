//! Result files, to a client. If one cannot be read in mid-answer the connection is cut, never padded.

use std::sync::Arc;

use assay_api::{Cause, Problem, notary::BATCH_FILES_MAX};
use assay_commit::PieceRef;
use assay_dataflow::JobId;
use assay_store::{Kind, Object, Store};
use axum::{
    Json,
    body::Body,
    extract::{Path, State, rejection::JsonRejection},
    http::header,
    response::{IntoResponse, Response},
};
use futures::{
    FutureExt, StreamExt, TryStreamExt,
    future::{self, BoxFuture},
    stream,
};

use super::{Api, Downloading, Named, invalid};
use crate::error::Error;

/// Small files are read ahead, since their cost is all waiting. That holds 1 MiB for each download.
const READ_AHEAD_FILES: usize = 16;
const SMALL_BYTES_MAX: u64 = 64 << 10;

pub async fn one(
    State(api): State<Arc<Api>>,
    Downloading(job): Downloading,
    Named(name): Named,
) -> Result<Response, Problem> {
    send(&api, job, vec![name]).await
}

pub async fn many(
    State(api): State<Arc<Api>>,
    Downloading(job): Downloading,
    names: Result<Json<Vec<PieceRef>>, JsonRejection>,
) -> Result<Response, Problem> {
    let Json(names) = names.map_err(invalid)?;
    if names.len() > BATCH_FILES_MAX {
        return Err(invalid(format!("ask for at most {BATCH_FILES_MAX} files at once")));
    }
    send(&api, job, names).await
}

pub async fn by_path(
    State(api): State<Arc<Api>>,
    Downloading(job): Downloading,
    Path((_, path)): Path<(String, String)>,
) -> Result<Response, Problem> {
    let listing = api.notary.listing(job).await?;
    let found = listing.files().binary_search_by(|file| file.path.cmp(&path));
    let at = found.map_err(|_| Cause::NotFound.because("the result has no such file"))?;
    send(&api, job, vec![listing.files()[at].piece]).await
}

async fn send(api: &Api, job: JobId, names: Vec<PieceRef>) -> Result<Response, Problem> {
    let store = api.notary.store.clone();
    let mut files = stream::iter(names)
        .map(move |name| prepare(store.clone(), job, name))
        .buffered(READ_AHEAD_FILES)
        .then(|opening| opening)
        .boxed();
    // Only the first file's failure can still be told as a status.
    let first = files.try_next().await?;
    let chunks =
        stream::iter(first.map(Ok)).chain(files).map_ok(|file| file.chunks.err_into::<Error>()).try_flatten();
    Ok(([(header::CONTENT_TYPE, "application/octet-stream")], Body::from_stream(chunks)).into_response())
}

/// Reads a small file now, and leaves a large one to be opened when its turn comes.
async fn prepare(store: Arc<Store>, job: JobId, name: PieceRef) -> BoxFuture<'static, Result<Object, Error>> {
    let open = async move {
        let file = store.read(Kind::Result.key(job, name.hash)).await?;
        if file.bytes != name.bytes {
            return Err(Error::Invalid(format!("file {} has {} bytes", name.hash, file.bytes)));
        }
        Ok(file)
    };
    if name.bytes <= SMALL_BYTES_MAX { future::ready(open.await).boxed() } else { open.boxed() }
}
