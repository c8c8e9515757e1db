//! Reading a range of a file on a server: every byte of it once, and all of one version.
//!
//! A reply names its version before its body, and the file may be overwritten while the body is sent. It may even be put back
//! later, with its old version. So bytes are *believed* only if
//!
//! - a request that is made as soon as they have come shows the same version, or
//! - a second reply brings the same bytes, or
//! - that request is refused because a store's signature has expired. A store replaces its objects whole.
//!
//! A file is fetched in `blocks`, which a reader sees once they are believed. Where its server allows only one `stream` of it, the
//! reader does not see the end until all is believed.

mod blocks;
mod stream;

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, Read},
    ops::Range,
    sync::{
        Arc, Mutex, OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use assay_api::signed_url::is_signed_by_a_store;
use assay_program::{ChecksumHasher, InputFile, StatedChecksum};
use bytes::Bytes;
use futures::TryStreamExt;
use tokio::{
    runtime::Handle,
    sync::{Notify, mpsc},
    time::Instant,
};
use tokio_util::sync::{CancellationToken, DropGuard};

use super::{
    Updates,
    lanes::Lane,
    patience::Patience,
    source::{Reply, Source, SourceFailure},
    spool::TaskSpool,
};
use crate::notary::Notary;

/// How long requests may keep failing before the task is left to another notary. A task that has run for longer waits as long as that.
const PATIENCE_MIN: Duration = Duration::from_secs(30);
/// One is being fetched while one waits for the reader.
const BLOCKS_AHEAD: usize = 2;

/// What the downloads of one task share.
pub struct Downloads {
    notary: Arc<Notary>,
    sources: Vec<Source>,
    /// For each file of which a reply has come, the checksum that its server states.
    checksums: Mutex<BTreeMap<usize, Option<StatedChecksum>>>,
    /// The files that have been read from their starts, and are compressed.
    compressed: Mutex<BTreeSet<usize>>,
    spool: TaskSpool,
    /// Whether the blocks are kept for the task's next try.
    keeps_blocks: bool,
    updates: Updates,
    began: Instant,
    /// Wakes streams whose connections another download may be waiting for.
    server_is_busy: Notify,
    /// The files of which a reader has had bytes that are not believed yet.
    streaming: Mutex<BTreeSet<usize>>,
    /// How many bytes have been passed to readers.
    pub read_bytes: AtomicU64,
    /// Whether a request for a range has been answered with the whole file.
    pub lacks_ranges: AtomicBool,
    /// Whether a file without a version has been read. Nothing will show later whether it is still the same.
    pub lacks_versions: AtomicBool,
    /// The first download to fail: the number of its file, and why.
    pub failure: OnceLock<(usize, SourceFailure)>,
    /// Ends every download.
    pub stop: CancellationToken,
    /// The threads that read have the memory, and may outlive their request. So they hold the lane.
    _lane: Lane,
}

/// The bytes of one range of a file.
pub struct Reader {
    blocks: mpsc::Receiver<Bytes>,
    /// What is left of the last block, or `None` after the end.
    block: Option<Bytes>,
    /// The file's number, until its first block comes, if the range is all of it.
    unbegun_file: Option<usize>,
    /// From then on, unless its server is known to state no checksum.
    hasher: Option<(usize, ChecksumHasher)>,
    _stop: DropGuard,
    downloads: Arc<Downloads>,
}

/// Fetches one range for its [`Reader`].
struct Download {
    shared: Arc<Downloads>,
    file: usize,
    /// What the reader has yet to be given.
    due: Range<u64>,
    /// An empty block marks the end.
    reader: mpsc::Sender<Bytes>,
    patience: Patience,
    last_gain: Instant,
    stop: CancellationToken,
}

impl Downloads {
    pub fn new(
        notary: Arc<Notary>,
        sources: Vec<Source>,
        spool: TaskSpool,
        keeps_blocks: bool,
        lane: Lane,
        updates: Updates,
    ) -> Arc<Self> {
        Arc::new(Self {
            notary,
            sources,
            checksums: Mutex::default(),
            compressed: Mutex::default(),
            spool,
            keeps_blocks,
            updates,
            began: Instant::now(),
            server_is_busy: Notify::new(),
            streaming: Mutex::default(),
            read_bytes: AtomicU64::new(0),
            lacks_ranges: AtomicBool::new(false),
            lacks_versions: AtomicBool::new(false),
            failure: OnceLock::new(),
            stop: CancellationToken::new(),
            _lane: lane,
        })
    }

    pub fn sources(&self) -> &[Source] {
        &self.sources
    }

    /// The file of this number, for threads that may block.
    pub fn input_file(self: &Arc<Self>, file: usize) -> InputFile {
        let downloads = self.clone();
        let runtime = Handle::current();
        let open = move |range| -> io::Result<Box<dyn Read + Send>> {
            let _runtime = runtime.enter();
            Ok(Box::new(downloads.read(file, range)))
        };
        let listed = &self.sources[file].listed;
        match listed.bytes {
            Some(bytes) => InputFile::seekable(listed.url.to_string(), bytes, open),
            None => InputFile::new(listed.url.to_string(), move || open(0..u64::MAX)),
        }
    }

    /// For streams that were not read to their ends. One that seems malformed may have been overwritten instead, and then that
    /// is the task's failure.
    pub async fn check_streams(&self) {
        let streaming = self.streaming.lock().unwrap().clone();
        for file in streaming {
            if let Err(failure) = self.sources[file].open(Some(0..1)).await {
                _ = self.failure.set((file, failure));
            }
        }
    }

    /// Starts to fetch a range, which may reach past the file's end.
    pub fn read(self: &Arc<Self>, file: usize, range: Range<u64>) -> Reader {
        self.lacks_versions.fetch_or(!self.sources[file].listed.version.is_known(), Relaxed);
        let (reader, blocks) = mpsc::channel(BLOCKS_AHEAD);
        let unbegun_file = (range == (0..u64::MAX) && self.sources[file].is_downloaded()).then_some(file);
        let stop = self.stop.child_token();
        let download = Download {
            shared: self.clone(),
            file,
            due: range.start..range.end.min(self.sources[file].listed.bytes.unwrap_or(u64::MAX)),
            reader,
            patience: Patience::default(),
            last_gain: Instant::now(),
            stop: stop.clone(),
        };
        tokio::spawn(download.run());
        Reader {
            blocks,
            block: Some(Bytes::new()),
            unbegun_file,
            hasher: None,
            _stop: stop.drop_guard(),
            downloads: self.clone(),
        }
    }

    /// Whether nothing shows where this file, which has been read, should have ended.
    pub fn may_end_early(&self, file: usize) -> bool {
        self.sources[file].listed.bytes.is_none()
            && !self.has_checksum(file)
            && !self.compressed.lock().unwrap().contains(&file)
    }

    /// A file that takes several replies needs this question, since some checksums come with no range.
    pub async fn ask_checksum(&self, file: usize) {
        let source = &self.sources[file];
        if source.listed.bytes > Some(blocks::FIRST_BLOCK_BYTES)
            && !self.has_checksum(file)
            && let Some(stated) = source.stated_checksum().await
        {
            self.checksums.lock().unwrap().insert(file, Some(stated));
        }
    }

    /// Whether a reply has stated this file's checksum.
    pub fn has_checksum(&self, file: usize) -> bool {
        matches!(self.checksums.lock().unwrap().get(&file), Some(Some(_)))
    }
}

impl Reader {
    /// Takes each block of the file, and fails at its end unless they have the checksum that its server states.
    fn compare(&mut self, block: &[u8]) -> Result<(), SourceFailure> {
        let stated = |file| self.downloads.checksums.lock().unwrap().get(&file).cloned();
        if let Some(file) = self.unbegun_file.take() {
            self.downloads
                .compressed
                .lock()
                .unwrap()
                .extend(assay_program::text::is_compressed(block).then_some(file));
            self.hasher = match stated(file) {
                Some(stated) => stated.map(|stated| (file, ChecksumHasher::new(Some(&stated)))),
                // These blocks are from an earlier try, and the server has yet to be asked for the rest.
                None => Some((file, ChecksumHasher::new(None))),
            };
        }
        self.hasher.iter_mut().for_each(|(_, hasher)| hasher.update(block));
        if let Some((file, hasher)) = self.hasher.take_if(|_| block.is_empty())
            && stated(file).flatten().is_some_and(|stated| stated.and(&hasher.finish()).is_none())
        {
            _ = self.downloads.failure.set((file, SourceFailure::WrongChecksum));
            return Err(SourceFailure::WrongChecksum);
        }
        Ok(())
    }
}

impl Read for Reader {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        if self.block.as_ref().is_some_and(Bytes::is_empty) {
            self.block = Some(Bytes::new());
            let next = self.blocks.blocking_recv().ok_or_else(|| io::Error::other(stopped()))?;
            self.compare(&next).map_err(io::Error::other)?;
            self.block = Some(next).filter(|block| !block.is_empty());
        }
        let Some(block) = &mut self.block else { return Ok(0) };
        let given = block.split_to(into.len().min(block.len()));
        into[..given.len()].copy_from_slice(&given);
        Ok(given.len())
    }
}

impl Download {
    async fn run(mut self) {
        let listed = &self.source().listed;
        if self.due == (0..listed.bytes.unwrap_or(0)) {
            self.stop.run_until_cancelled(self.shared.ask_checksum(self.file)).await;
        }
        // Nothing would show that two ranges of a file without a version belong together.
        let outcome = match listed.bytes.is_some() && listed.version.is_known() {
            _ if self.due.is_empty() => Ok(()),
            true => self.fetch_blocks().await,
            false => self.fetch_stream(None).await,
        };
        match outcome {
            Ok(()) => _ = self.reader.send(Bytes::new()).await,
            Err(_) if self.stop.is_cancelled() => {}
            Err(failure) => {
                _ = self.shared.failure.set((self.file, failure));
                self.shared.stop.cancel();
            }
        }
    }

    fn source(&self) -> &Source {
        &self.shared.sources[self.file]
    }

    async fn open(&self, range: Option<Range<u64>>) -> Result<Reply, SourceFailure> {
        let reply = self.source().open(range).await?;
        if !self.source().is_downloaded() {
            return Ok(reply);
        }
        let note = |stated: &mut Option<_>| *stated = stated.take().or(reply.checksum.clone());
        note(self.shared.checksums.lock().unwrap().entry(self.file).or_default());
        self.shared.lacks_ranges.fetch_or(reply.range.is_none(), Relaxed);
        Ok(Reply { chunks: self.shared.notary.store.link.down.pace(reply.chunks), ..reply })
    }

    /// Whether the bytes that have just come are to be believed. This makes one try, and never waits for another.
    async fn is_unchanged(&self) -> Result<bool, SourceFailure> {
        let source = self.source();
        if !source.listed.version.is_known() {
            return Ok(false);
        }
        match source.open(Some(0..1)).await {
            Ok(mut reply) => {
                // A connection is used again only if its last body was read.
                _ = self.stop.run_until_cancelled(reply.chunks.try_next()).await;
                Ok(true)
            }
            Err(failure) => self.is_unchanged_despite(failure).await,
        }
    }

    /// A server that limits downloads may still answer a question.
    async fn is_unchanged_despite(&self, failure: SourceFailure) -> Result<bool, SourceFailure> {
        match failure {
            SourceFailure::Denied(_) if is_signed_by_a_store(self.source().listed.url.expose()) => Ok(true),
            SourceFailure::Changed | SourceFailure::Denied(_) => Err(failure),
            _ => Ok(self.source().is_still_listed().await),
        }
    }

    /// Notes that the reader has been given this much.
    fn advance(&mut self, bytes: usize) {
        self.due.start += bytes as u64;
        self.shared.read_bytes.fetch_add(bytes as u64, Relaxed);
        self.patience = Patience::default();
        self.last_gain = Instant::now();
    }

    /// Waits until the next request is due, unless there is to be none.
    async fn wait_after(&mut self, failure: SourceFailure) -> Result<(), SourceFailure> {
        let Downloads { sources, updates, began, read_bytes, server_is_busy, .. } = &*self.shared;
        match failure {
            SourceFailure::Busy { .. } => server_is_busy.notify_waiters(),
            // There is nothing to lose, and only the client knows whether the server has ever sent anything.
            SourceFailure::Absent(_) if read_bytes.load(Relaxed) == 0 => return Err(failure),
            _ => {}
        }
        let allowed = PATIENCE_MIN.max(self.last_gain - *began);
        let waiting =
            self.patience.wait_after(failure, allowed, sources[self.file].listed.url.expose(), updates);
        self.stop.run_until_cancelled(waiting).await.ok_or_else(stopped)?
    }
}

fn stopped() -> SourceFailure {
    SourceFailure::Local("the import has stopped".into())
}
