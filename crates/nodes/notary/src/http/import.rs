//! Input that lies in a bucket. The notary streams and cuts it, so terabytes need not pass through a laptop.
//! The client gives each notary a share of the input, and each reads its share on all its cores.
//!
//! Only the buckets in the notary's configuration can be named: a URL never chooses a host or a key to use.

mod limits;

use std::{
    convert::Infallible,
    io::{self, Read},
    ops::Range,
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
use assay_commitment::{Piece, Signed};
use assay_dataflow::PARTS_MAX;
use assay_program::{CutError, CutOptions, InputFile, InputSummary};
use assay_protocol::StorageAck;
use axum::{
    Json,
    body::Body,
    extract::{State, rejection::JsonRejection},
    http::header,
    response::{IntoResponse, Response},
};
use futures::{Stream, StreamExt, TryFutureExt, TryStreamExt, future, stream};
use globset::GlobBuilder;
use object_store::{GetOptions, ObjectMeta, ObjectStore, ObjectStoreExt, path::Path};
use tokio::{runtime::Handle, sync::mpsc};
use tokio_util::io::{StreamReader, SyncIoBridge};

pub use self::limits::ImportSlots;
use self::limits::WaitBudget;
use super::{ImportBuckets, Measuring, NotaryApi, Uploading, invalid};
use crate::{
    error::Error,
    jobs::OpenUpload,
    notary::{Notary, blocking},
};

/// A part that is being saved waits for disks and peers, and a slice that is being read waits for the bucket. So
/// there are more of each than there are cores.
const PARTS_PER_CORE: usize = 4;
const SLICES_PER_CORE: usize = 2;
/// The most that the parts being saved take up. As much again is being filled.
const SAVING_BYTES_MAX: usize = 1 << 30;
const UPDATES_QUEUED_MAX: usize = 4;
/// A pattern may be matched against this many keys.
const KEYS_LISTED_MAX: usize = 10 * FILES_MAX;
/// The names and summaries of this many take about 50 MB.
const FILES_MAX: usize = 200_000;
const PROGRESS_EVERY: Duration = Duration::from_secs(1);

type Updates = mpsc::Sender<Imported>;

/// Listing a large folder is much of an import's cost, so it takes an import's slot.
pub async fn size(
    State(api): State<Arc<NotaryApi>>,
    Measuring(submitter): Measuring,
    urls: Result<Json<Vec<String>>, JsonRejection>,
) -> Result<Json<u64>, Problem> {
    let _slot = api.imports.take(submitter)?;
    let (_, total_bytes) = find(&api.buckets, &urls.map_err(invalid)?, &Arc::default()).await?;
    Ok(Json(total_bytes))
}

pub async fn start(
    State(api): State<Arc<NotaryApi>>,
    Uploading { job, submitter }: Uploading,
    request: Result<Json<Import>, JsonRejection>,
) -> Result<Response, Problem> {
    let Json(Import { urls, part_bytes, share, checksums }) = request.map_err(invalid)?;
    if !(1..=PART_BYTES_MAX).contains(&part_bytes) {
        return Err(invalid(format!("part_bytes must be between 1 and {PART_BYTES_MAX}")));
    }
    if share.index >= share.count {
        return Err(invalid("a share's index must be below the count of shares"));
    }
    let slot = api.imports.take(submitter)?;
    let read_bytes = Arc::default();
    let (files, total_bytes) = find(&api.buckets, &urls, &read_bytes).await?;
    let files = files.into_iter().map(|file| file.with_checksum(checksums)).collect();
    let importer = Importer { upload: api.notary.open_upload(job).await?, notary: api.notary.clone() };
    let threads = SLICES_PER_CORE * api.notary.core_count;
    let cutting = CutOptions { share, threads, ..CutOptions::new(part_bytes as usize) };
    let (updates, mut lines) = mpsc::channel(UPDATES_QUEUED_MAX);
    tokio::spawn(async move {
        let outcome = tokio::select! {
            biased;
            () = updates.closed() => return,
            () = send_progress(&updates, &read_bytes, total_bytes) => return,
            outcome = importer.run(files, cutting, &updates) => outcome,
        };
        drop(slot);
        updates.send(outcome.map_or_else(|error| Imported::Failed(error.into()), Imported::Done)).await.ok();
    });
    Ok(respond(stream::poll_fn(move |context| lines.poll_recv(context))))
}

fn respond(updates: impl Stream<Item = Imported> + Send + 'static) -> Response {
    let lines = updates.map(|update| {
        Ok::<_, Infallible>(serde_json::to_string(&update).expect("an update always serializes") + "\n")
    });
    ([(header::CONTENT_TYPE, "application/x-ndjson")], Body::from_stream(lines)).into_response()
}

async fn send_progress(updates: &Updates, read_bytes: &AtomicU64, total_bytes: u64) {
    while updates.send(Imported::Progress { read_bytes: read_bytes.load(Relaxed), total_bytes }).await.is_ok()
    {
        tokio::time::sleep(PROGRESS_EVERY).await;
    }
}

struct Importer {
    notary: Arc<Notary>,
    upload: OpenUpload,
}

impl Importer {
    async fn run(
        &self,
        files: Vec<InputFile>,
        cutting: CutOptions,
        updates: &Updates,
    ) -> Result<Vec<InputSummary>, Error> {
        let program = self.notary.program(self.upload.job, &self.upload.draft).await?;
        let telling = |file: InputFile| {
            let updates = updates.clone();
            file.on_warning(move |warning| drop(updates.blocking_send(Imported::Warning(warning))))
        };
        let files: Vec<_> = files.into_iter().map(telling).collect();
        let (cut, mut parts) = mpsc::channel(1);
        let reading = blocking(move || {
            let stopped = |_| io::Error::other("the import has stopped");
            let emit = |place, part| cut.blocking_send((place, Piece::from_bytes(part))).map_err(stopped);
            program.cut(&files, &cutting, &emit).map_err(|why| match why {
                CutError::Malformed { .. } => Error::Invalid(why.to_string()),
                CutError::Unreadable { .. } | CutError::Emit(_) => Error::Local(why.to_string()),
            })
        });
        let saving = async move {
            let parts = stream::poll_fn(move |context| parts.poll_recv(context));
            let at_once =
                (PARTS_PER_CORE * self.notary.core_count).min(SAVING_BYTES_MAX / cutting.part_bytes);
            let save =
                |(at, (place, part))| self.save(at, part).map_ok(move |ack| Imported::Part(place, ack));
            let mut acks = parts.enumerate().map(save).buffer_unordered(at_once);
            let mut wait_budget = WaitBudget::new();
            while let Some(ack) = acks.try_next().await? {
                wait_budget.wait_for(updates.send(ack)).await?;
            }
            Ok(())
        };
        // If saving fails, cutting fails too, for want of a receiver. The first is the cause.
        let (saved, summaries) = tokio::join!(saving, reading);
        saved.and(summaries)
    }

    async fn save(&self, at: usize, part: Piece) -> Result<Signed<StorageAck>, Error> {
        if at >= PARTS_MAX as usize || part.name().bytes > PART_BYTES_MAX {
            return Err(Error::Invalid(format!("the input does not fit {PARTS_MAX} parts of this size")));
        }
        match self.notary.already_saved(self.upload.job, part.name()).await {
            Some(ack) => Ok(ack),
            None => {
                self.notary.charge(&self.upload, part.name()).await?;
                self.notary.take_part(self.upload.job, &self.upload.draft, part).await
            }
        }
    }
}

/// The files that `urls` stand for, and their total size. Reading them adds to `read_bytes`.
async fn find(
    buckets: &ImportBuckets,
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
            let (bucket, read_bytes, runtime) = (bucket.clone(), read_bytes.clone(), Handle::current());
            let (name, bytes) = (format!("s3://{name}/{}", object.location), object.size);
            let file = InputFile::seekable(name, bytes, move |range| {
                runtime.block_on(open(&*bucket, &object, range))
            });
            files.push(file.on_progress(move |bytes| _ = read_bytes.fetch_add(bytes, Relaxed)));
        }
        if files.len() > FILES_MAX {
            return Err(invalid(format!("at most {FILES_MAX} files can be imported")));
        }
    }
    Ok((files, total_bytes))
}

async fn list(bucket: &dyn ObjectStore, url: &str, key: &str) -> Result<Vec<ObjectMeta>, Problem> {
    let misspelt = |why: &dyn std::fmt::Display| invalid(format!("{url}: {why}"));
    let wildcard = key.find(['*', '?']);
    let folder = wildcard.map(|at| key[..at].rsplit_once('/').map_or("", |(folder, _)| folder));
    let path = Path::parse(folder.unwrap_or(key)).map_err(|why| misspelt(&why))?;
    let listed = if wildcard.is_some() {
        let pattern = GlobBuilder::new(key).literal_separator(true).build().map_err(|why| misspelt(&why))?;
        let (pattern, mut seen) = (pattern.compile_matcher(), 0);
        let keys = bucket.list(Some(&path)).take(KEYS_LISTED_MAX + 1).inspect(|_| seen += 1);
        let matches = keys.try_filter(|object| future::ready(pattern.is_match(object.location.as_ref())));
        let listed = matches.take(FILES_MAX + 1).try_collect().await;
        if seen > KEYS_LISTED_MAX {
            return Err(misspelt(&format!(
                "a pattern may start in a folder of at most {KEYS_LISTED_MAX} objects"
            )));
        }
        listed
    } else if url.ends_with('/') {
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

/// Reads a range of the very version of an object that was listed, since its slices must fit together.
async fn open(
    bucket: &dyn ObjectStore,
    object: &ObjectMeta,
    range: Range<u64>,
) -> io::Result<Box<dyn Read + Send>> {
    let range = range.start..range.end.min(object.size);
    if range.is_empty() {
        return Ok(Box::new(io::empty()));
    }
    let options =
        GetOptions { range: Some(range.into()), if_match: object.e_tag.clone(), ..GetOptions::default() };
    let chunks = bucket.get_opts(&object.location, options).await?.into_stream();
    Ok(Box::new(SyncIoBridge::new(StreamReader::new(chunks))))
}
