//! Reading a range of a file on a server: every byte of it once, and all of one version.
//!
//! A terabyte takes over 16,000 requests, so some will fail. A read then goes on from the byte that it had reached.

use std::{
    io::{self, Read},
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use assay_api::signed_url::{is_signed, is_signed_by_a_store};
use assay_limits::RateLimiter;
use assay_liveness::backoff;
use assay_program::{CutError, InputFile};
use bytes::Bytes;
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use tokio::{
    runtime::Handle,
    sync::{SetOnce, watch},
    time::{Instant, sleep},
};
use tokio_util::sync::CancellationToken;

use super::{archive::ArchivedFile, bucket::BucketObject};

/// How long one read may keep failing without gaining a byte. Starting the share again costs all that it has read.
const PATIENCE: Duration = Duration::from_secs(30);
/// So that a blip of a few seconds costs little more than it lasts.
const PAUSE_MAX: Duration = Duration::from_secs(4);
/// About as many requests as a small notary has open while it reads.
const CHECKS_AT_ONCE: usize = 8;

pub type Chunks = BoxStream<'static, Result<Bytes, SourceFailure>>;

/// Why a server did not give a file's bytes. None of these says that the file is malformed.
#[derive(Debug, thiserror::Error)]
pub enum SourceFailure {
    /// The same request may succeed in a moment.
    #[error("{0}")]
    Passing(String),
    /// The server has told us to come back later. It may limit our connections, which our other reads then have.
    #[error("{0}")]
    Busy(String),
    /// The answer was not to the question, so nothing that came with it can be trusted.
    #[error(
        "the server did not send the range of it that was asked for. If it knows no ranges, use a pipe from curl"
    )]
    WrongRange,
    /// We may not read it, and only a person can change that.
    #[error("{0}")]
    Denied(String),
    #[error("it has changed since the import began")]
    Changed,
}

/// One version of one file.
pub enum RemoteFile {
    Archived(ArchivedFile),
    InBucket(BucketObject),
}

impl RemoteFile {
    pub fn bytes(&self) -> u64 {
        match self {
            Self::Archived(file) => file.bytes,
            Self::InBucket(object) => object.bytes(),
        }
    }

    /// A text that changes whenever the file's contents do.
    pub fn version(&self) -> String {
        match self {
            Self::Archived(file) => file.version.clone(),
            Self::InBucket(object) => object.version(),
        }
    }

    /// For an object in a bucket, in milliseconds of Unix time.
    pub fn written_ms(&self) -> Option<i64> {
        if let Self::InBucket(object) = self { Some(object.written_ms()) } else { None }
    }

    /// An object is replaced whole, so each reply is of the version that it names.
    fn is_an_object(&self) -> bool {
        match self {
            Self::Archived(file) => is_signed_by_a_store(file.url()),
            Self::InBucket(_) => true,
        }
    }

    pub fn is_signed(&self) -> bool {
        matches!(self, Self::Archived(file) if is_signed(file.url()))
    }

    async fn open(&self, range: Range<u64>) -> Result<Chunks, SourceFailure> {
        match self {
            Self::Archived(file) => file.open(range).await,
            Self::InBucket(object) => object.open(range).await,
        }
    }
}

/// Where an import's files are read from just now.
#[derive(Clone)]
pub enum Sources {
    /// Each time the same versions of the same files, in the same order. Only the signatures may differ.
    Given(Arc<[RemoteFile]>),
    /// Every read waits, since a signed URL has been refused in these words.
    Refused(String),
    /// Every read waits, since the client has gone.
    Withdrawn,
}

impl Sources {
    fn given(&self) -> Option<Arc<[RemoteFile]>> {
        if let Self::Given(files) = self { Some(files.clone()) } else { None }
    }
}

/// The files of one share of an import, as they are read.
pub struct Reading {
    link: RateLimiter,
    files: Vec<Arc<NamedFile>>,
    pub sources: watch::Sender<Sources>,
    /// What to tell the user, once a read has waited long for a busy server.
    pub busy_server: Arc<SetOnce<String>>,
    /// Makes every read fail.
    pub stop: CancellationToken,
}

struct NamedFile {
    name: String,
    /// Its place among the `sources`.
    at: usize,
    sources: watch::Sender<Sources>,
    busy_server: Arc<SetOnce<String>>,
    bytes: u64,
    is_archived: bool,
    is_an_object: bool,
    link: RateLimiter,
    was_opened: AtomicBool,
}

impl Reading {
    /// Reads of `files` that keep within the notary's inbound `link`.
    pub fn within(link: RateLimiter, files: Arc<[RemoteFile]>) -> Self {
        let sources = watch::Sender::new(Sources::Given(files));
        Self { link, files: Vec::new(), sources, busy_server: Arc::default(), stop: CancellationToken::new() }
    }

    /// Returns the next of those files, for threads that may block.
    pub fn add(&mut self, name: String, remote: &RemoteFile) -> InputFile {
        let (bytes, runtime, stop) = (remote.bytes(), Handle::current(), self.stop.clone());
        let file = Arc::new(NamedFile {
            name: name.clone(),
            at: self.files.len(),
            sources: self.sources.clone(),
            busy_server: self.busy_server.clone(),
            bytes,
            is_archived: matches!(remote, RemoteFile::Archived(_)),
            is_an_object: remote.is_an_object(),
            link: self.link.clone(),
            was_opened: false.into(),
        });
        self.files.push(file.clone());
        InputFile::seekable(name, bytes, move |range| {
            file.was_opened.store(true, Relaxed);
            let download = Download::of(&file, range);
            Ok(Box::new(Reader {
                download,
                chunk: Bytes::new(),
                runtime: runtime.clone(),
                stop: stop.clone(),
            }))
        })
    }

    /// Asks for one more byte of each file that was read. A reply's version comes before its body, so only a later reply
    /// shows that the file was overwritten meanwhile.
    pub async fn check_unchanged(&self) -> Result<(), CutError> {
        // Async closures here crash incremental builds with Rust 1.95.
        let check = |file: Arc<NamedFile>| async move {
            let mut download = Download { waits_if_denied: !file.is_an_object, ..Download::of(&file, 0..1) };
            let why = match download.next_chunk().await {
                Ok(_) => return Ok(()),
                // A signature may expire during a long download, and would again during the next.
                Err(SourceFailure::Denied(_)) if file.is_an_object => return Ok(()),
                Err(SourceFailure::Denied(why)) => SourceFailure::Denied(format!(
                    "{why} now, so nothing shows that it stayed the same while it was read. \
                     Use a URL that lasts longer than the download, or a pipe from curl"
                )),
                Err(why) => why,
            };
            Err(CutError::Unreadable { file: file.name.clone(), cause: io::Error::other(why) })
        };
        let opened: Vec<_> =
            self.files.iter().filter(|file| file.was_opened.load(Relaxed)).cloned().collect();
        let checks = stream::iter(opened).map(check).buffer_unordered(CHECKS_AT_ONCE);
        checks.try_collect().await
    }
}

struct Download {
    file: Arc<NamedFile>,
    due: Range<u64>,
    body: Option<Chunks>,
    /// Whether a signed URL that is refused pauses the import, instead of failing it.
    waits_if_denied: bool,
}

impl Download {
    fn of(file: &Arc<NamedFile>, range: Range<u64>) -> Self {
        Self {
            file: file.clone(),
            due: range.start..range.end.min(file.bytes),
            body: None,
            waits_if_denied: true,
        }
    }

    /// The next bytes of the range. They are empty only at its end.
    async fn next_chunk(&mut self) -> Result<Bytes, SourceFailure> {
        let (mut failing_since, mut busy_since, mut retries) = (None, None, 0);
        loop {
            let given = self.file.sources.borrow().given();
            let Some(files) = given else {
                (self.body, failing_since) = (None, None);
                _ = self.file.sources.subscribe().wait_for(|now| now.given().is_some()).await;
                continue;
            };
            let remote = &files[self.file.at];
            match self.try_next_chunk(remote).await {
                Err(SourceFailure::Denied(why)) if self.waits_if_denied && remote.is_signed() => {
                    self.file.sources.send_modify(|now| {
                        // New signatures may have come while this request was under way.
                        if now.given().is_some_and(|now| Arc::ptr_eq(&now, &files)) {
                            *now = Sources::Refused(format!("{}: {why}", self.file.name));
                        }
                    });
                }
                Err(SourceFailure::Passing(_))
                    if failing_since.get_or_insert_with(Instant::now).elapsed() < PATIENCE =>
                {
                    self.body = None;
                    sleep(backoff(retries).min(PAUSE_MAX)).await;
                    retries += 1;
                }
                Err(SourceFailure::Busy(why)) => {
                    failing_since = None;
                    if busy_since.get_or_insert_with(Instant::now).elapsed() > PATIENCE {
                        self.file.busy_server.set(format!("{}: {why}. Waiting for it", self.file.name)).ok();
                    }
                    sleep(backoff(retries).min(PAUSE_MAX)).await;
                    retries += 1;
                }
                outcome => return outcome,
            }
        }
    }

    async fn try_next_chunk(&mut self, remote: &RemoteFile) -> Result<Bytes, SourceFailure> {
        let body = match &mut self.body {
            Some(body) => body,
            None if self.due.is_empty() => return Ok(Bytes::new()),
            None => self.body.insert(self.file.link.pace(remote.open(self.due.clone()).await?)),
        };
        while let Some(chunk) = body.try_next().await? {
            if chunk.len() as u64 > self.due.end - self.due.start {
                return Err(SourceFailure::WrongRange);
            }
            self.due.start += chunk.len() as u64;
            if !chunk.is_empty() {
                return Ok(chunk);
            }
        }
        self.body = None;
        if self.due.is_empty() { Ok(Bytes::new()) } else { Err(SourceFailure::WrongRange) }
    }
}

struct Reader {
    download: Download,
    chunk: Bytes,
    runtime: Handle,
    stop: CancellationToken,
}

impl Read for Reader {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        if self.chunk.is_empty() {
            let next = self.runtime.block_on(self.stop.run_until_cancelled(self.download.next_chunk()));
            let advised = |why| match why {
                SourceFailure::Denied(why) if self.download.file.is_archived => {
                    SourceFailure::Denied(format!(
                        "{why}. If its signature has expired, use one that lasts for the whole import, which reads every file from its start again"
                    ))
                }
                why => why,
            };
            let next = next.ok_or_else(|| io::Error::other("the import has stopped"))?;
            self.chunk = next.map_err(advised).map_err(io::Error::other)?;
        }
        let given = self.chunk.split_to(into.len().min(self.chunk.len()));
        into[..given.len()].copy_from_slice(&given);
        Ok(given.len())
    }
}
