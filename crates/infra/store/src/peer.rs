//! The client side of the protocol between notaries' stores, and the failure detector for each other notary.
//!
//! A notary is *silent* from a missed ping until it answers one, and *gone* after ten minutes of silence.

use std::{
    io,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use assay_commitment::NodeId;
use assay_dataflow::JobId;
use futures::future::BoxFuture;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    sync::Notify,
    time::{Instant, sleep, timeout},
};

use crate::{
    Error, Key, Object,
    liveness::{Liveness, WatchedStream, until_gone},
    volume::{Objects, Volume},
    wire::{self, StoreReply, StoreRequest},
};

const PING_EVERY: Duration = Duration::from_secs(1);
const PING_TIMEOUT: Duration = Duration::from_secs(3);
const DIAL_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a stream for large objects is kept for the next. The other end waits much longer.
const IDLE_MAX: Duration = Duration::from_secs(5);
/// Each takes one of the few hundred connections that the other notary's HTTP port allows.
const IDLE_STREAMS_MAX: usize = 8;
/// A notary that is silent for this long, which is longer than a reboot, counts as gone: the others copy its share.
const GONE_AFTER: Duration = Duration::from_secs(600);

/// A two-way byte stream between two notaries.
pub trait Duplex: AsyncRead + AsyncWrite + Send + Unpin + 'static {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin + 'static> Duplex for T {}

/// Opens a stream to a notary, which hands its end to [`Store::answer`](crate::Store::answer). Each side must have authenticated
/// the other: an impostor could not forge an object, but could claim to have saved one.
pub trait Dial: Send + Sync {
    /// Opens a stream for one request.
    fn dial(&self, notary: NodeId) -> BoxFuture<'_, io::Result<Box<dyn Duplex>>>;

    /// For a stream that will carry a large object, and so is worth more trouble to open.
    fn dial_for_bulk(&self, notary: NodeId) -> BoxFuture<'_, io::Result<Box<dyn Duplex>>> {
        self.dial(notary)
    }

    /// The notary missed a ping. If it restarted, a connection kept from before will never answer.
    fn start_afresh(&self, _notary: NodeId) {}
}

/// Another notary's part of the store, as this notary sees it.
pub(crate) struct PeerStore {
    pub id: NodeId,
    dial: Arc<dyn Dial>,
    silent_since: Mutex<Option<Instant>>,
    liveness: Arc<Mutex<Liveness>>,
    /// How long its disk takes to sync, according to its answer to the last ping.
    disk_delay: Mutex<Option<Duration>>,
    /// How many writes of ours it has missed, and not been told of yet.
    missed_writes: AtomicU64,
    restarts: AtomicU64,
    /// Streams that have carried a large object, and when. The newest is last.
    idle: Mutex<Vec<(Instant, WatchedStream)>>,
    /// The bytes of objects that we have written to it.
    pub sent_bytes: AtomicU64,
    /// Brings the next ping forward.
    ping_now: Notify,
}

impl PeerStore {
    pub fn new(id: NodeId, dial: Arc<dyn Dial>) -> Self {
        // This process may have crashed before it could report a missed write, so one is assumed.
        Self {
            id,
            dial,
            silent_since: Mutex::new(None),
            liveness: Arc::default(),
            disk_delay: Mutex::default(),
            missed_writes: AtomicU64::new(1),
            restarts: AtomicU64::new(0),
            idle: Mutex::default(),
            sent_bytes: AtomicU64::new(0),
            ping_now: Notify::new(),
        }
    }

    pub fn is_silent(&self) -> bool {
        self.silent_since.lock().unwrap().is_some()
    }

    /// Whether it answers pings, or at least sends us data.
    pub fn shows_life(&self) -> bool {
        !self.is_silent()
            || self.liveness.lock().unwrap().sent_data.is_some_and(|at| at.elapsed() < PING_TIMEOUT)
    }

    /// How long its disk takes to sync a block, unless it is silent.
    pub fn disk_delay(&self) -> Option<Duration> {
        *self.disk_delay.lock().unwrap()
    }

    pub fn is_gone(&self) -> bool {
        self.silent_since.lock().unwrap().is_some_and(|since| since.elapsed() > GONE_AFTER)
    }

    pub fn missed_a_write(&self) {
        self.missed_writes.fetch_add(1, Relaxed);
    }

    pub fn restarts(&self) -> u64 {
        self.restarts.load(Relaxed)
    }

    /// Records that the notary has restarted, possibly on an empty disk.
    ///
    /// A save that is under way no longer counts that notary's copy, and writes again. For saves that have returned,
    /// the next ping makes it survey its volume. Until that ping is answered, we do not confirm that every object
    /// has its copies.
    pub fn has_restarted(&self) {
        self.restarts.fetch_add(1, Relaxed);
        self.idle.lock().unwrap().clear();
        self.missed_a_write();
        self.ping_now.notify_one();
    }

    /// Whether it may lack something, and does not know that yet.
    pub fn is_behind(&self) -> bool {
        self.missed_writes.load(Relaxed) > 0
    }

    /// Pings for ever, so that no reader or writer has to find out by waiting that this notary is down.
    pub async fn watch(&self, me: NodeId, volume: &Volume) {
        let (mut was_gone, mut started) = (false, Some(me));
        loop {
            let (missed, next) = (self.missed_writes.load(Relaxed), sleep(PING_EVERY));
            let disk_delay =
                timeout(PING_TIMEOUT, self.ping(StoreRequest::Ping { behind: missed > 0, started }))
                    .await
                    .ok()
                    .flatten();
            *self.disk_delay.lock().unwrap() = disk_delay;
            self.idle.lock().unwrap().retain(|(since, _)| disk_delay.is_some() && since.elapsed() < IDLE_MAX);
            if disk_delay.is_some() {
                started = None;
                self.missed_writes.fetch_sub(missed, Relaxed);
                if self.silent_since.lock().unwrap().take().is_some() {
                    tracing::info!(notary = %self.id, "a notary is back");
                    volume.repair_trigger.look_again();
                }
            } else {
                self.dial.start_afresh(self.id);
                self.liveness.lock().unwrap().missed_ping = Some(Instant::now());
                self.silent_since.lock().unwrap().get_or_insert_with(|| {
                    tracing::warn!(notary = %self.id, "a notary is silent");
                    Instant::now()
                });
            }
            if self.is_gone() && !was_gone {
                volume.repair_trigger.report();
            }
            was_gone = self.is_gone();
            tokio::select! {
                () = next => {}
                () = self.ping_now.notified() => {}
            }
        }
    }

    /// A notary that has withdrawn because of its disk refuses pings, and so counts as silent.
    async fn ping(&self, ping: StoreRequest) -> Option<Duration> {
        let mut stream = self.dial.dial(self.id).await.ok()?;
        wire::send(&mut stream, &ping).await.ok()?;
        match wire::receive(&mut stream).await {
            Ok(StoreReply::Pong { disk_delay }) => Some(disk_delay),
            _ => None,
        }
    }

    async fn open(&self, request: StoreRequest) -> Result<WatchedStream, Error> {
        // A silent notary is dialled as pings dial it, and not through a connection for bulk.
        let is_bulk = request.is_bulk() && !self.is_silent();
        let idle = is_bulk.then(|| self.idle.lock().unwrap().pop()).flatten();
        let mut stream = match idle {
            Some((_, stream)) => stream,
            None => self.connect(is_bulk).await?,
        };
        wire::send(&mut stream, &request).await?;
        Ok(stream)
    }

    async fn connect(&self, is_bulk: bool) -> Result<WatchedStream, Error> {
        let dial = if is_bulk { self.dial.dial_for_bulk(self.id) } else { self.dial.dial(self.id) };
        let dialled = tokio::select! {
            dialled = timeout(DIAL_TIMEOUT, dial) => dialled.unwrap_or_else(|late| Err(late.into())),
            gone = until_gone(&self.liveness) => Err(gone),
        };
        let stream = dialled
            .map_err(|cause| Error::Unavailable(format!("cannot reach notary {:.10}: {cause}", self.id)))?;
        Ok(WatchedStream::new(stream, self.liveness.clone()))
    }

    async fn ask(&self, request: StoreRequest) -> Result<StoreReply, Error> {
        wire::receive(&mut self.open(request).await?).await
    }

    pub async fn put(&self, key: Key, object: Object) -> Result<(), Error> {
        let request = StoreRequest::Put { key, bytes: object.bytes };
        let is_bulk = request.is_bulk();
        let mut stream = self.open(request).await?;
        if let Err(error) = wire::send_object(&mut stream, object, &self.sent_bytes).await {
            // If it hung up, it said why: its disk may be full.
            let why = timeout(PING_TIMEOUT, wire::receive::<StoreReply>(&mut stream)).await;
            return Err(if let Ok(Ok(StoreReply::Failed(why))) = why { why } else { error });
        }
        match wire::receive(&mut stream).await? {
            StoreReply::Done => {}
            other => return Err(other.into_error()),
        }
        let mut idle = self.idle.lock().unwrap();
        if is_bulk && idle.len() < IDLE_STREAMS_MAX {
            idle.push((Instant::now(), stream));
        }
        Ok(())
    }

    pub async fn get(&self, key: Key) -> Result<Object, Error> {
        let mut stream = self.open(StoreRequest::Get(key)).await?;
        match wire::receive(&mut stream).await? {
            StoreReply::Object { bytes } => Ok(wire::receive_object(Box::new(stream), key, bytes)),
            other => Err(other.into_error()),
        }
    }

    pub async fn confirm(&self, key: Key, bytes: u64) -> Result<(), Error> {
        match self.ask(StoreRequest::Confirm { key, bytes }).await? {
            StoreReply::Done => Ok(()),
            other => Err(other.into_error()),
        }
    }

    /// What [`Volume::holdings`] says there.
    pub async fn holdings(&self, jobs: Vec<JobId>) -> Result<Vec<Result<Objects, Error>>, Error> {
        match self.ask(StoreRequest::Holdings(jobs)).await? {
            StoreReply::Holdings(holdings) => Ok(holdings),
            other => Err(other.into_error()),
        }
    }
}
