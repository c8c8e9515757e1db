//! Input that lies in a bucket or on a web archive. The notary streams and cuts it, so terabytes need not pass through a laptop.
//! The client gives each notary a share of the input, and each reads its share on all its cores.
//!
//! Only the buckets and archives in the notary's configuration can be named: a URL never chooses a host or a key to use.

mod archive;
mod bucket;
mod limits;
mod pattern;
mod remote;
mod resumable;

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use assay_api::{
    Cause, Problem, Submission,
    notary::{Import, Imported, Measured, PART_BYTES_MAX},
    signed_url::without_signature,
};
use assay_commitment::{Hash, Piece, Signed};
use assay_dataflow::PARTS_MAX;
use assay_program::{CutError, CutOptions, InputFile, InputSummary, shown_name};
use assay_protocol::StorageAck;
use axum::{
    Json,
    body::Body,
    extract::State,
    http::header,
    response::{IntoResponse, Response},
};
use futures::{Stream, StreamExt, TryFutureExt, TryStreamExt, stream};
use object_store::ObjectStore;
use serde::de::DeserializeOwned;
use tokio::{
    sync::{SetOnce, mpsc},
    time::{Instant, timeout_at},
};

use self::{
    archive::Archives,
    bucket::BucketObject,
    limits::WaitBudget,
    remote::{Reading, RemoteFile, SourceFailure},
    resumable::ResumableImport,
};
pub use self::{limits::ImportSlots, resumable::PausedImports};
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
/// The names and summaries of this many take about 50 MB.
const FILES_MAX: usize = 200_000;
/// Each may list a whole folder, and a public archive is shared with others.
const LOOKUPS_AT_ONCE: usize = 4;
/// Room for 100,000 signed URLs.
const REQUEST_BYTES_MAX: usize = 64 << 20;
/// A request may take this long for each MiB, so a client needs 140 kbit/s.
const REQUEST_WAIT_PER_MIB: Duration = Duration::from_secs(60);
/// After this another notary is tried, in case only this one lacks room.
const ROOM_WAIT_MAX: Duration = Duration::from_secs(3600);
const ROOM_CHECK_EVERY: Duration = Duration::from_secs(5);
const PROGRESS_EVERY: Duration = Duration::from_secs(1);

type Updates = mpsc::Sender<Imported>;

/// Where the operator lets input be imported from.
pub struct ImportOrigins {
    buckets: BTreeMap<String, Arc<dyn ObjectStore>>,
    archives: Archives,
}

impl ImportOrigins {
    /// Asks nothing of them. They are other people's, and a notary must start while they are down.
    pub fn open(config: &Config) -> anyhow::Result<Self> {
        let mut buckets = BTreeMap::new();
        for bucket in &config.imports {
            buckets.insert(bucket.name.clone(), bucket.client()?);
        }
        Ok(Self { buckets, archives: Archives::new(&config.archives)? })
    }
}

/// Listing a large folder is much of an import's cost, so it takes an import's slot.
pub async fn size(
    State(api): State<Arc<NotaryApi>>,
    Measuring(submitter): Measuring,
    body: Body,
) -> Result<Json<Measured>, Problem> {
    let _slot = api.imports.take(submitter)?;
    let (_, measured) = find(&api.origins, &read_request::<Vec<String>>(body).await?, None).await?;
    Ok(Json(measured))
}

pub async fn start(
    State(api): State<Arc<NotaryApi>>,
    Uploading { job, submitter }: Uploading,
    body: Body,
) -> Result<Response, Problem> {
    let slot = api.imports.take(submitter)?;
    let Import { urls, version, newest_ms, part_bytes, share, checksums, has_begun } =
        read_request(body).await?;
    if !(1..=PART_BYTES_MAX).contains(&part_bytes) {
        return Err(invalid(format!("part_bytes must be between 1 and {PART_BYTES_MAX}")));
    }
    if share.index >= share.count {
        return Err(invalid("a share's index must be below the count of shares"));
    }
    let (files, Measured { bytes: total_bytes, version: found, .. }) =
        find(&api.origins, &urls, newest_ms).await.map_err(keeping_parts)?;
    if found != version {
        let why = "the files have changed since their import began: one has been added, removed or replaced";
        return Err(Cause::Conflict.because(why));
    }
    let upload = api.notary.open_upload(job).await?;
    let identity = (job, &upload.draft, upload.is_metered, version, part_bytes, share, checksums);
    let identity = Hash::of_value("assay import share", &identity);
    let (names, remotes): (Vec<_>, Vec<_>) =
        files.into_iter().map(|(url, file)| (shown_name(&url), file)).unzip();
    let remotes = Arc::<[RemoteFile]>::from(remotes);
    let (updates, mut lines) = mpsc::channel(UPDATES_QUEUED_MAX);
    let reply = respond(stream::poll_fn(move |context| lines.poll_recv(context)));
    if let Some(paused) = api.paused_imports.resume(identity, &remotes) {
        tokio::spawn(paused.follow(api, updates, total_bytes, slot));
        return Ok(reply);
    }

    let (read_bytes, mut reading) =
        (Arc::<AtomicU64>::default(), Reading::within(api.notary.store.link.down.clone(), remotes.clone()));
    let input = |(name, file)| {
        let (file, read_bytes) = (reading.add(name, file), read_bytes.clone());
        file.with_checksum(checksums).on_progress(move |bytes| _ = read_bytes.fetch_add(bytes, Relaxed))
    };
    let files = names.into_iter().zip(&*remotes).map(input).collect();
    let importer = Importer {
        upload,
        notary: api.notary.clone(),
        reading,
        has_begun: has_begun.into(),
        full_store: SetOnce::new(),
    };
    let threads = SLICES_PER_CORE * api.notary.core_count;
    let cutting = CutOptions { share, threads, ..CutOptions::new(part_bytes as usize) };
    let memory = api.paused_imports.make_room().await;
    if remotes.iter().any(RemoteFile::is_signed) {
        let import = ResumableImport::start(identity, importer, files, cutting, read_bytes, memory);
        tokio::spawn(import.follow(api, updates, total_bytes, slot));
        return Ok(reply);
    }
    tokio::spawn(async move {
        let outcome = tokio::select! {
            biased;
            () = updates.closed() => return,
            () = send_progress(&updates, &read_bytes, total_bytes) => return,
            outcome = importer.run(files, cutting, &updates, (memory, slot)) => outcome,
        };
        updates.send(outcome.map_or_else(Imported::Failed, Imported::Done)).await.ok();
    });
    Ok(reply)
}

/// A list of URLs may be large. So it is read only by the holder of a slot, who may not be slow about it.
async fn read_request<T: DeserializeOwned>(body: Body) -> Result<T, Problem> {
    let (mut chunks, mut json, began) = (body.into_data_stream(), Vec::new(), Instant::now());
    let deadline = |bytes: usize| began + REQUEST_WAIT_PER_MIB * (1 + (bytes >> 20) as u32);
    let too_slow = |_| Cause::Unavailable.because("the list of URLs came too slowly");
    while let Some(chunk) = timeout_at(deadline(json.len()), chunks.next()).await.map_err(too_slow)? {
        json.extend_from_slice(&chunk.map_err(|why| Cause::Unavailable.because(why))?);
        if json.len() > REQUEST_BYTES_MAX {
            return Err(invalid("the list of URLs is too long; share it among sources of `assay job open`"));
        }
    }
    serde_json::from_slice(&json)
        .map_err(|why| invalid(format!("the request is malformed at byte {}", why.column())))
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
    reading: Reading,
    /// Whether some of the upload is saved. A store that is full before that refuses the import.
    has_begun: AtomicBool,
    /// What to tell the user, once a part has waited for room.
    full_store: SetOnce<String>,
}

impl Importer {
    async fn run(
        &self,
        files: Vec<InputFile>,
        cutting: CutOptions,
        updates: &Updates,
        slot: impl Send + 'static,
    ) -> Result<Vec<InputSummary>, Problem> {
        let program =
            self.notary.program(self.upload.job, &self.upload.draft).await.map_err(keeping_parts)?;
        let telling = |file: InputFile| {
            let updates = updates.clone();
            file.on_warning(move |warning| drop(updates.blocking_send(Imported::Warning(warning))))
        };
        let files: Vec<_> = files.into_iter().map(telling).collect();
        let (cut, mut parts) = mpsc::channel(1);
        let reading = blocking(move || {
            let stopped = |_| io::Error::other("the import has stopped");
            let emit = |place, part| cut.blocking_send((place, Piece::from_bytes(part))).map_err(stopped);
            // These threads have the memory and the connections, and outlive a client that goes. So they hold the slot.
            Ok((program.cut(&files, &cutting, &emit), slot))
        });
        let stop_reading = self.reading.stop.clone().drop_guard();
        let saving = async move {
            let _stop_reading = stop_reading;
            let parts = stream::poll_fn(move |context| parts.poll_recv(context));
            let at_once =
                (PARTS_PER_CORE * self.notary.core_count).min(SAVING_BYTES_MAX / cutting.part_bytes);
            let save = |(at, (place, part))| {
                self.save_when_there_is_room(at, part).map_ok(move |ack| Imported::Part(place, ack))
            };
            let mut acks = parts.enumerate().map(save).buffer_unordered(at_once);
            let mut wait_budget = WaitBudget::new();
            while let Some(ack) = acks.try_next().await? {
                wait_budget.wait_for(updates.send(ack)).await?;
            }
            Ok::<_, Error>(())
        };
        // If saving fails, cutting fails too, for want of a receiver. The first is the cause.
        let (saved, summaries) = tokio::select! {
            ended = async { tokio::join!(saving, reading) } => ended,
            (never, _) = async { tokio::join!(tell(&self.reading.busy_server, updates), tell(&self.full_store, updates)) } => match never {},
        };
        let (summaries, _slot) = saved.and(summaries).map_err(keeping_parts)?;
        if matches!(summaries, Ok(_) | Err(CutError::Malformed { .. })) {
            self.reading.check_unchanged().await.map_err(cut_problem)?;
        }
        summaries.map_err(cut_problem)
    }

    /// The client would wait for room too, but each of its tries downloads the share from its start.
    async fn save_when_there_is_room(&self, at: usize, part: Piece) -> Result<Signed<StorageAck>, Error> {
        let began = Instant::now();
        loop {
            match self.save(at, part.clone()).await {
                Err(full @ Error::Store(assay_store::Error::Full))
                    if self.has_begun.load(Relaxed) && began.elapsed() < ROOM_WAIT_MAX =>
                {
                    self.full_store.set(format!("{full}. What was imported is safe. Waiting to go on.")).ok();
                }
                saved => return saved.inspect(|_| self.has_begun.store(true, Relaxed)),
            }
            tokio::time::sleep(ROOM_CHECK_EVERY).await;
            // The user may have given up the upload meanwhile.
            if let Err(closed @ Error::Phase { .. }) = self.notary.open_upload(self.upload.job).await {
                return Err(closed);
            }
        }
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

/// Passes a warning on, once there is one. It never returns.
async fn tell(warning: &SetOnce<String>, updates: &Updates) -> Infallible {
    updates.send(Imported::Warning(warning.wait().await.clone())).await.ok();
    std::future::pending().await
}

/// Tells the client what to do about an import that failed. See [`Imported::Failed`].
fn cut_problem(error: CutError) -> Problem {
    let cause = match &error {
        CutError::Malformed { .. } => Cause::Invalid,
        CutError::Unreadable { cause, .. } => match cause.get_ref().and_then(|cause| cause.downcast_ref()) {
            Some(SourceFailure::Denied(_) | SourceFailure::Changed) => Cause::Conflict,
            Some(SourceFailure::Passing(_) | SourceFailure::Busy(_) | SourceFailure::WrongRange) => {
                Cause::NotFound
            }
            None => Cause::Unavailable,
        },
        CutError::Emit(_) => Cause::Unavailable,
    };
    cause.because(error)
}

/// For a refusal in the middle of an upload that does not prove a file malformed, such as that of a URL which leads to a
/// maintenance page just now.
fn keeping_parts(problem: impl Into<Problem>) -> Problem {
    let problem = problem.into();
    if problem.cause == Cause::Invalid { Problem { cause: Cause::Conflict, ..problem } } else { problem }
}

/// The files that `urls` stand for, each with its own URL, but for objects that were written after `newest_ms`.
async fn find(
    origins: &ImportOrigins,
    urls: &[String],
    newest_ms: Option<i64>,
) -> Result<(Vec<(String, RemoteFile)>, Measured), Problem> {
    let (mut files, lookups) =
        (Vec::new(), urls.iter().map(|url| find_one(origins, url)).collect::<Vec<_>>());
    let mut found = stream::iter(lookups).buffered(LOOKUPS_AT_ONCE);
    while let Some(more) = found.try_next().await? {
        let is_older = |file: &RemoteFile| newest_ms.is_none() || file.written_ms() <= newest_ms;
        files.extend(more.into_iter().filter(|(_, file)| is_older(file)));
        if files.len() > FILES_MAX {
            return Err(invalid(format!("at most {FILES_MAX} files can be imported")));
        }
    }
    let list = Submission::file_list(files.iter().map(|(url, _)| shown_name(url)))?;
    Submission::check_file_list(list)?;
    let versions: Vec<_> = files
        .iter()
        .map(|(url, file)| (without_signature(url), Some(file.bytes()), file.version()))
        .collect();
    let bytes = files.iter().map(|(_, file)| file.bytes()).fold(0, u64::saturating_add);
    let measured = Measured {
        bytes,
        version: Hash::of_value("assay import", &versions),
        newest_ms: files.iter().filter_map(|(_, file)| file.written_ms()).max(),
        repeated: repeated(&files),
        list,
    };
    Ok((files, measured))
}

/// The name of a file that is there twice. URLs that differ in their queries, other than by a signature, may be of different files.
fn repeated(files: &[(String, RemoteFile)]) -> Option<String> {
    let mut seen = BTreeSet::new();
    let mut is_new = |url: &str, file: &RemoteFile| {
        let place = if let RemoteFile::Archived(file) = file { file.url() } else { url };
        file.bytes() == 0 || seen.insert(without_signature(place))
    };
    files.iter().find(|(url, file)| !is_new(url, file)).map(|(url, _)| shown_name(url))
}

async fn find_one(origins: &ImportOrigins, url: &str) -> Result<Vec<(String, RemoteFile)>, Problem> {
    let Some(rest) = url.strip_prefix("s3://") else {
        return Ok(vec![(url.into(), RemoteFile::Archived(origins.archives.find(url).await?))]);
    };
    let (name, key) = rest
        .split_once('/')
        .ok_or_else(|| invalid(format!("{} is not of the form s3://BUCKET/KEY", shown_name(url))))?;
    let unknown = || {
        invalid(format!("{}: ask the operator to add its bucket to the notaries' imports", shown_name(url)))
    };
    let objects = BucketObject::find(origins.buckets.get(name).ok_or_else(unknown)?, url, key).await?;
    let named =
        |object: BucketObject| (format!("s3://{name}/{}", object.key()), RemoteFile::InBucket(object));
    Ok(objects.into_iter().map(named).collect())
}
