//! Input that lies in a bucket. The notary streams and cuts it, so terabytes need not pass through a laptop.
//!
//! Only the buckets in the notary's configuration can be named: a URL never chooses a host or a key to use.

mod share;

use std::{
    convert::Infallible,
    io::{self, Read},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use assay_api::{
    Cause, Problem,
    notary::{Import, Imported, PART_BYTES_MAX},
};
use assay_commit::{Piece, Signed};
use assay_dataflow::{JobId, PARTS_MAX, Pipeline};
use assay_kernel::{CutError, InputFile, InputSummary};
use assay_protocol::Saved;
use axum::{
    Json,
    body::Body,
    extract::{State, rejection::JsonRejection},
    http::header,
    response::{IntoResponse, Response},
};
use futures::{StreamExt, TryStreamExt, stream};
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt, path::Path};
use tokio::{runtime::Handle, sync::mpsc};
use tokio_util::io::{StreamReader, SyncIoBridge};

use self::share::Patience;
pub use self::share::Turns;
use super::{Api, Buckets, Uploading, invalid};
use crate::{
    error::Error,
    notary::{Notary, blocking},
};

const PARTS_AT_ONCE: usize = 4;
/// The names and summaries of this many take about 50 MB.
const FILES_MAX: usize = 200_000;
const PROGRESS_EVERY: Duration = Duration::from_secs(1);

type News = mpsc::Sender<Imported>;

pub async fn start(
    State(api): State<Arc<Api>>,
    Uploading { job, submitter }: Uploading,
    request: Result<Json<Import>, JsonRejection>,
) -> Result<Response, Problem> {
    let Json(Import { urls, part_bytes }) = request.map_err(invalid)?;
    if !(1..=PART_BYTES_MAX).contains(&part_bytes) {
        return Err(invalid(format!("part_bytes must be between 1 and {PART_BYTES_MAX}")));
    }
    let turn = api.imports.take(submitter)?;
    let read_bytes = Arc::default();
    let (files, total_bytes) = find(&api.buckets, &urls, &read_bytes).await?;
    let importer = Importer { draft: api.notary.draft(job).await?, notary: api.notary.clone(), job };
    let (news, mut lines) = mpsc::channel(PARTS_AT_ONCE);
    tokio::spawn(async move {
        let outcome = tokio::select! {
            biased;
            () = news.closed() => return,
            () = tell_progress(&news, &read_bytes, total_bytes) => return,
            outcome = importer.run(files, part_bytes as usize, &news) => outcome,
        };
        drop(turn);
        news.send(outcome.map_or_else(failure, Imported::Done)).await.ok();
    });
    let lines = stream::poll_fn(move |context| lines.poll_recv(context)).map(|news| {
        Ok::<_, Infallible>(serde_json::to_string(&news).expect("news always serializes") + "\n")
    });
    Ok(([(header::CONTENT_TYPE, "application/x-ndjson")], Body::from_stream(lines)).into_response())
}

fn failure(error: Error) -> Imported {
    Imported::Failed {
        retry: Problem::from(error.clone()).cause == Cause::Unavailable,
        error: error.to_string(),
    }
}

async fn tell_progress(news: &News, read_bytes: &AtomicU64, total_bytes: u64) {
    while news.send(Imported::Progress { read_bytes: read_bytes.load(Relaxed), total_bytes }).await.is_ok() {
        tokio::time::sleep(PROGRESS_EVERY).await;
    }
}

struct Importer {
    notary: Arc<Notary>,
    job: JobId,
    draft: Arc<Pipeline>,
}

impl Importer {
    async fn run(
        &self,
        files: Vec<InputFile>,
        part_bytes: usize,
        news: &News,
    ) -> Result<Vec<InputSummary>, Error> {
        let program = self.notary.program(self.job, &self.draft).await?;
        let telling = |file: InputFile| {
            let news = news.clone();
            file.on_warning(move |warning| drop(news.blocking_send(Imported::Warning(warning))))
        };
        let files: Vec<_> = files.into_iter().map(telling).collect();
        let (cut, mut parts) = mpsc::channel(1);
        let cutting = blocking(move || {
            let mut emit = |part| cut.blocking_send(Piece::from_bytes(part)).map_err(io::Error::other);
            program.cut(&files, part_bytes, &mut emit).map_err(|why| match why {
                CutError::Malformed { .. } => Error::Invalid(why.to_string()),
                CutError::Unreadable { .. } | CutError::Emit(_) => Error::Local(why.to_string()),
            })
        });
        let saving = async move {
            let parts = stream::poll_fn(move |context| parts.poll_recv(context));
            let mut slips = parts.enumerate().map(|(at, part)| self.save(at, part)).buffered(PARTS_AT_ONCE);
            let mut patience = Patience::new();
            while let Some(slip) = slips.try_next().await? {
                patience.wait_for(news.send(Imported::Part(slip))).await?;
            }
            Ok(())
        };
        // If saving fails, cutting fails too, for want of a receiver. The first is the cause.
        let (saved, summaries) = tokio::join!(saving, cutting);
        saved.and(summaries)
    }

    async fn save(&self, at: usize, part: Piece) -> Result<Signed<Saved>, Error> {
        if at >= PARTS_MAX as usize || part.name().bytes > PART_BYTES_MAX {
            return Err(Error::Invalid(format!("the input does not fit {PARTS_MAX} parts of this size")));
        }
        match self.notary.already_saved(self.job, part.name()).await {
            Some(slip) => Ok(slip),
            None => self.notary.take_part(self.job, &self.draft, part).await,
        }
    }
}

/// The files that `urls` stand for, and their total size. Reading them adds to `read_bytes`.
async fn find(
    buckets: &Buckets,
    urls: &[String],
    read_bytes: &Arc<AtomicU64>,
) -> Result<(Vec<InputFile>, u64), Problem> {
    let (mut files, mut total_bytes) = (Vec::new(), 0);
    for url in urls {
        let parsed = url.strip_prefix("s3://").and_then(|rest| rest.split_once('/'));
        let (name, key) =
            parsed.ok_or_else(|| invalid(format!("{url} is not of the form s3://BUCKET/KEY")))?;
        let unknown =
            || invalid(format!("{url}: ask the operator to add \"{name}\" to the notaries' imports"));
        let bucket = buckets.get(name).ok_or_else(unknown)?;
        for object in list(&**bucket, url, key).await? {
            total_bytes += object.size;
            let (bucket, read_bytes) = (bucket.clone(), read_bytes.clone());
            let (name, runtime) = (format!("s3://{name}/{}", object.location), Handle::current());
            let open =
                Box::new(move || runtime.block_on(open(&*bucket, &object.location, read_bytes.clone())));
            files.push(InputFile::new(name, open));
        }
        if files.len() > FILES_MAX {
            return Err(invalid(format!("at most {FILES_MAX} files can be imported")));
        }
    }
    Ok((files, total_bytes))
}

async fn list(bucket: &dyn ObjectStore, url: &str, key: &str) -> Result<Vec<ObjectMeta>, Problem> {
    let path = Path::parse(key).map_err(|why| invalid(format!("{url}: {why}")))?;
    let listed = if url.ends_with('/') {
        bucket.list(Some(&path)).take(FILES_MAX + 1).try_collect().await
    } else {
        bucket.head(&path).await.map(|object| vec![object])
    };
    match listed {
        Ok(mut objects) if !objects.is_empty() => {
            objects.sort_by(|one, other| one.location.cmp(&other.location));
            Ok(objects)
        }
        Ok(_) | Err(object_store::Error::NotFound { .. }) => Err(invalid(format!("{url}: no such object"))),
        Err(why) => Err(Cause::Unavailable.because(format!("{url}: {why}"))),
    }
}

async fn open(
    bucket: &dyn ObjectStore,
    path: &Path,
    read_bytes: Arc<AtomicU64>,
) -> io::Result<Box<dyn Read + Send>> {
    let chunks = bucket.get(path).await?.into_stream().inspect_ok(move |chunk| {
        read_bytes.fetch_add(chunk.len() as u64, Relaxed);
    });
    Ok(Box::new(SyncIoBridge::new(StreamReader::new(chunks))))
}
