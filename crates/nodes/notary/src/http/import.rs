//! Input that lies in a bucket or on a web archive. The notary streams and cuts it, so terabytes need not pass through a laptop.
//! The client gives each notary a share of the input, and each reads its share on all its cores.
//!
//! Only the buckets and archives in the notary's configuration can be named: a URL never chooses a host or a key to use.

mod archive;
mod limits;

use std::{
    collections::BTreeMap,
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
    notary::{Import, Imported, Measured, PART_BYTES_MAX},
};
use assay_commitment::{Hash, Piece, Signed};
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
use self::{archive::Archives, limits::WaitBudget};
use super::{Measuring, NotaryApi, Uploading, invalid};
use crate::{
    Config,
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
/// Each may list a whole folder, and a public archive is shared with others.
const LOOKUPS_AT_ONCE: usize = 4;
const PROGRESS_EVERY: Duration = Duration::from_secs(1);

type Updates = mpsc::Sender<Imported>;

/// Where the operator lets input be imported from.
pub struct ImportOrigins {
    buckets: BTreeMap<String, Arc<dyn ObjectStore>>,
    archives: Archives,
}

impl ImportOrigins {
    pub async fn open(config: &Config) -> anyhow::Result<Self> {
        let mut buckets = BTreeMap::new();
        for bucket in &config.imports {
            buckets.insert(bucket.name.clone(), bucket.connect().await?);
        }
        Ok(Self { buckets, archives: Archives::new(&config.archives)? })
    }
}

/// Listing a large folder is much of an import's cost, so it takes an import's slot.
pub async fn size(
    State(api): State<Arc<NotaryApi>>,
    Measuring(submitter): Measuring,
    urls: Result<Json<Vec<String>>, JsonRejection>,
) -> Result<Json<Measured>, Problem> {
    let _slot = api.imports.take(submitter)?;
    let (_, measured) = find(&api.origins, &urls.map_err(invalid)?, &Arc::default()).await?;
    Ok(Json(measured))
}

pub async fn start(
    State(api): State<Arc<NotaryApi>>,
    Uploading { job, submitter }: Uploading,
    request: Result<Json<Import>, JsonRejection>,
) -> Result<Response, Problem> {
    let Json(Import { urls, version, part_bytes, share, checksums }) = request.map_err(invalid)?;
    if !(1..=PART_BYTES_MAX).contains(&part_bytes) {
        return Err(invalid(format!("part_bytes must be between 1 and {PART_BYTES_MAX}")));
    }
    if share.index >= share.count {
        return Err(invalid("a share's index must be below the count of shares"));
    }
    let slot = api.imports.take(submitter)?;
    let read_bytes = Arc::default();
    let (files, Measured { bytes: total_bytes, version: found }) =
        find(&api.origins, &urls, &read_bytes).await?;
    if found != version {
        return Err(Cause::Conflict.because("the files have changed since their import began"));
    }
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

/// A file, and a text that changes whenever its contents do.
type Versioned = (InputFile, String);

/// The files that `urls` stand for. Reading them adds to `read_bytes`.
async fn find(
    origins: &ImportOrigins,
    urls: &[String],
    read_bytes: &Arc<AtomicU64>,
) -> Result<(Vec<InputFile>, Measured), Problem> {
    let (mut files, lookups) =
        (Vec::new(), urls.iter().map(|url| find_one(origins, url)).collect::<Vec<_>>());
    let mut found = stream::iter(lookups).buffered(LOOKUPS_AT_ONCE);
    while let Some(more) = found.try_next().await? {
        files.extend(more);
        if files.len() > FILES_MAX {
            return Err(invalid(format!("at most {FILES_MAX} files can be imported")));
        }
    }
    let versions: Vec<_> = files.iter().map(|(file, version)| (&file.name, file.bytes(), version)).collect();
    let bytes = files.iter().filter_map(|(file, _)| file.bytes()).fold(0, u64::saturating_add);
    let measured = Measured { bytes, version: Hash::of_value("assay import", &versions) };
    let counted = |(file, _): Versioned| {
        let read_bytes = read_bytes.clone();
        file.on_progress(move |bytes| _ = read_bytes.fetch_add(bytes, Relaxed))
    };
    Ok((files.into_iter().map(counted).collect(), measured))
}

async fn find_one(origins: &ImportOrigins, url: &str) -> Result<Vec<Versioned>, Problem> {
    let Some(rest) = url.strip_prefix("s3://") else {
        let (file, runtime) = (origins.archives.find(url).await?, Handle::current());
        let version = file.version.clone();
        return Ok(vec![(
            remote(url.into(), file.bytes, move |range| runtime.block_on(file.open(range))),
            version,
        )]);
    };
    let (name, key) =
        rest.split_once('/').ok_or_else(|| invalid(format!("{url} is not of the form s3://BUCKET/KEY")))?;
    let unknown = || invalid(format!("{url}: ask the operator to add \"{name}\" to the notaries' imports"));
    let bucket = origins.buckets.get(name).ok_or_else(unknown)?;
    let versioned = |object: ObjectMeta| {
        let (bucket, runtime, version) =
            (bucket.clone(), Handle::current(), object.e_tag.clone().unwrap_or_default());
        let name = format!("s3://{name}/{}", object.location);
        (remote(name, object.size, move |range| runtime.block_on(open(&*bucket, &object, range))), version)
    };
    Ok(list(&**bucket, url, key).await?.into_iter().map(versioned).collect())
}

/// A file on a server, of which `open` is asked only for ranges that it has.
fn remote(
    name: String,
    bytes: u64,
    open: impl Fn(Range<u64>) -> io::Result<Box<dyn Read + Send>> + Send + Sync + 'static,
) -> InputFile {
    InputFile::seekable(name, bytes, move |range| match range.start..range.end.min(bytes) {
        range if range.is_empty() => Ok(Box::new(io::empty())),
        range => open(range),
    })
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
    let options =
        GetOptions { range: Some(range.into()), if_match: object.e_tag.clone(), ..GetOptions::default() };
    let chunks = bucket.get_opts(&object.location, options).await?.into_stream();
    Ok(Box::new(SyncIoBridge::new(StreamReader::new(chunks))))
}
