//! Saving and reading. A bucket is simply a store with one volume and no peers.

use std::{
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex,
        atomic::{AtomicU32, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use assay_commitment::{Hash, NodeId, Piece, PieceRef};
use assay_dataflow::JobId;
use bytes::Bytes;
use futures::{FutureExt, StreamExt, future};
use object_store::ObjectStoreExt;
use tokio::{
    sync::{Notify, Semaphore, watch},
    time::timeout,
};

use crate::{
    Bucket, Dial, Error, Key, Kind, Needs, Object, Unfit,
    fitness::DiskProbe,
    health::Findings,
    object::{CHECKSUM_BYTES, CHUNK_BYTES, with_checksum},
    peer::Peer,
    placement::{Canvass, Holder},
    volume::Volume,
};

/// Third copies finish after their save has returned. Beyond this many, a slow notary is left to repair itself.
const TRAILING_KIB_MAX: u32 = 256 << 10;
/// What a trailing copy counts for at the least, so that there are at most 1,024.
const TRAILING_KIB_MIN: u32 = 256;
/// How long to look for something that the caller can do without.
const FIND_PATIENCE: Duration = Duration::from_secs(5);

pub struct Store {
    pub(crate) me: NodeId,
    pub(crate) volume: Arc<Volume>,
    pub(crate) peers: Vec<Arc<Peer>>,
    /// The notaries that are to hold nothing, which may include this one.
    pub(crate) draining: Vec<NodeId>,
    pub(crate) job_ended: Notify,
    pub(crate) findings: Mutex<Findings>,
    pub(crate) disk: DiskProbe,
    pub(crate) unfit: watch::Sender<Option<Unfit>>,
    /// Of the objects that other notaries have read from us.
    pub(crate) served_bytes: AtomicU64,
    /// What the stamp says. 0 until it has been read.
    pub(crate) format: AtomicU32,
    trailing_kib: Arc<Semaphore>,
}

impl Store {
    /// A store spread over `notaries`, of which this is `me`, with its share in `dir`.
    pub fn on_disks(dir: &Path, me: NodeId, notaries: &[NodeId], dial: Arc<dyn Dial>) -> Result<Self, Error> {
        let peers = notaries.iter().filter(|&&id| id != me).map(|&id| Arc::new(Peer::new(id, dial.clone())));
        Ok(Self::new(me, Volume::on_disk(dir)?, peers.collect()))
    }

    /// Drains these notaries: they own nothing and are sent nothing, but are still read from. So the others copy their
    /// shares, and once every notary's [`Health`](crate::Health) is complete, they can be taken away.
    pub fn without(self, draining: &[NodeId]) -> Self {
        Self { draining: draining.to_vec(), ..self }
    }

    /// Fails unless the bucket can be both read and written.
    pub async fn in_bucket(bucket: &Bucket, me: NodeId) -> Result<Self, Error> {
        let objects = bucket.connect().await?;
        let probe = format!("probe-{me}").into();
        let written = async { objects.put(&probe, "".into()).await.and(objects.delete(&probe).await) };
        written.await.map_err(|cause| bucket.unusable(&cause))?;
        Ok(Self::new(me, Volume::in_bucket(objects), Vec::new()))
    }

    fn new(me: NodeId, volume: Volume, peers: Vec<Arc<Peer>>) -> Self {
        let trailing_kib = Arc::new(Semaphore::new(TRAILING_KIB_MAX as usize));
        Self {
            me,
            volume: Arc::new(volume),
            peers,
            draining: Vec::new(),
            job_ended: Notify::new(),
            findings: Mutex::default(),
            disk: DiskProbe::default(),
            served_bytes: AtomicU64::new(0),
            format: AtomicU32::new(0),
            unfit: watch::Sender::new(None),
            trailing_kib,
        }
    }

    /// Watches the other notaries, restores copies and collects garbage. It never returns.
    pub async fn maintain(&self, needs: &dyn Needs) {
        let watching = future::join_all(self.peers.iter().map(|peer| peer.watch(self.me, &self.volume)));
        tokio::join!(
            watching,
            self.keep_repairing(needs),
            self.keep_scrubbing(),
            self.keep_collecting(needs)
        );
    }

    /// How many notaries answer, this one included, and how many must for a save to succeed.
    pub fn reach(&self) -> (usize, usize) {
        (1 + self.peers.iter().filter(|peer| !peer.is_silent()).count(), self.quorum())
    }

    /// How many bytes of objects this notary has sent to the others since it started.
    pub fn sent_bytes(&self) -> u64 {
        self.served_bytes.load(Relaxed)
            + self.peers.iter().map(|peer| peer.sent_bytes.load(Relaxed)).sum::<u64>()
    }

    /// Saves a piece under its hash.
    pub async fn save(&self, job: JobId, kind: Kind, piece: &Piece) -> Result<(), Error> {
        assert_ne!(kind, Kind::Tally, "tallies are not named by their hash");
        self.replicate(kind.key(job, piece.name().hash), piece).await
    }

    /// Saves a tally. All that is ever saved under one name must be interchangeable, since any copy may be read.
    pub async fn save_tally(&self, job: JobId, name: Hash, ciphertext: &[u8]) -> Result<(), Error> {
        let key = Kind::Tally.key(job, name);
        self.replicate(key, &Piece::from_bytes(with_checksum(key, ciphertext))).await
    }

    async fn replicate(&self, key: Key, piece: &Piece) -> Result<(), Error> {
        while !self.write_copies(key, piece).await? {}
        Ok(())
    }

    /// Says whether the copies count. They do not if a notary restarted after we began to write to it, and before the
    /// other copy was synced: it may have come back on an empty disk.
    async fn write_copies(&self, key: Key, piece: &Piece) -> Result<bool, Error> {
        let mut holders = self.writable(key.name);
        // Holders that miss this write are told so when this function ends. If they were told at once, they could look
        // for the object before any copy of it exists, find nothing, and report their share complete.
        let silent_owners = holders.iter().take(key.kind.copies()).filter(|owner| owner.is_silent());
        let missed = Arc::new(Mutex::new(Vec::from_iter(silent_owners.cloned().map(UnfinishedCopy::on))));
        holders.sort_by_key(Holder::is_silent);
        // Silent notaries are tried only once the others are slow or fail: what we know of both may be stale.
        let (answering, quorum) = (holders.iter().filter(|it| !it.is_silent()).count(), self.quorum());
        let mut copies = Canvass::start(holders, answering.clamp(quorum, key.kind.copies()), |holder| {
            let (copy, object) = (UnfinishedCopy::on(holder.clone()), Object::from_piece(piece));
            let (restarts, missed) = (holder.restarts(), Arc::downgrade(&missed));
            async move {
                if let Err(error) = holder.put(key, object).await {
                    missed.upgrade().inspect(|missed| missed.lock().unwrap().push(copy));
                    return Err(error);
                }
                copy.finish();
                Ok((holder, restarts))
            }
            .boxed()
        })
        .of_size(piece.name().bytes);
        let mut synced = Vec::new();
        while synced.len() < quorum {
            synced.push(copies.next().await?);
        }
        if synced.iter().any(|(holder, restarts)| holder.restarts() != *restarts) {
            return Ok(false);
        }
        let kib = (piece.name().bytes >> 10).clamp(TRAILING_KIB_MIN.into(), (TRAILING_KIB_MAX / 4).into());
        if let Ok(room) = self.trailing_kib.clone().try_acquire_many_owned(kib as u32) {
            tokio::spawn(copies.running.count().map(|_| drop(room)));
        }
        Ok(true)
    }

    /// Whether enough good copies exist to count as saved. In doubt it says no, and the caller saves again.
    pub async fn is_saved(&self, job: JobId, kind: Kind, name: PieceRef) -> bool {
        let key = kind.key(job, name.hash);
        let mut copies = Canvass::start(self.readable(key, Effort::Brief), self.quorum(), |holder| {
            async move { holder.confirm(key, name.bytes).await }.boxed()
        });
        let confirmed = async {
            for _ in 0..self.quorum() {
                copies.next().await?;
            }
            Ok::<_, Error>(())
        };
        matches!(timeout(FIND_PATIENCE, confirmed).await, Ok(Ok(())))
    }

    /// Streams an object of any size. If a long one breaks off, reading again gets it from another copy.
    pub async fn read(&self, key: Key) -> Result<Object, Error> {
        self.first_good(key, Effort::Full, |object| async move {
            if object.bytes > CHUNK_BYTES {
                return Ok(object);
            }
            object.gather().await.map(Object::from_chunk)
        })
        .await
    }

    /// Reads a whole object into memory.
    pub async fn load(&self, key: Key) -> Result<Bytes, Error> {
        self.gather(key, Effort::Full).await
    }

    /// Like [`load`](Self::load), for what the caller can do without: it waits for no silent notary.
    pub async fn find(&self, key: Key) -> Option<Bytes> {
        timeout(FIND_PATIENCE, self.gather(key, Effort::Brief)).await.ok()?.ok()
    }

    /// Where our own copy would be, unless it is packed, for a caller that checks what it reads and reports to [`Store::distrust`].
    pub fn file(&self, key: Key) -> Option<PathBuf> {
        self.volume.file(key).filter(|_| !self.volume.is_rotten(key))
    }

    /// Brings the next round of repair forward, as when something that should be here could not be found.
    pub fn survey_soon(&self) {
        self.volume.damage.look_again();
    }

    pub fn distrust(&self, key: Key, cause: &dyn std::error::Error) {
        self.volume.distrust(key, cause);
    }

    async fn gather(&self, key: Key, effort: Effort) -> Result<Bytes, Error> {
        let stored = self.first_good(key, effort, Object::gather).await?;
        Ok(if key.kind == Kind::Tally { stored.slice(CHECKSUM_BYTES..) } else { stored })
    }

    /// Offers one copy after another to `take`, until it succeeds.
    pub(crate) async fn first_good<T, F: Future<Output = Result<T, Error>>>(
        &self,
        key: Key,
        effort: Effort,
        take: impl Fn(Object) -> F,
    ) -> Result<T, Error> {
        let mut copies = Canvass::start(self.readable(key, effort), 1, |holder| {
            async move { holder.get(key).await }.boxed()
        });
        loop {
            match take(copies.next().await?).await {
                Ok(taken) => return Ok(taken),
                Err(error) => copies.failed(error),
            }
        }
    }

    /// Whom to ask for an object: our own volume first, unless its copy is known to be bad.
    fn readable(&self, key: Key, effort: Effort) -> Vec<Holder> {
        let mut holders = self.ranked(key.name);
        holders.retain(|holder| effort == Effort::Full || !holder.is_silent());
        holders.sort_by_key(|holder| match holder {
            Holder::Here(volume) if volume.is_rotten(key) => 2,
            Holder::Here(_) => 0,
            Holder::There(peer) if peer.is_silent() => 3,
            Holder::There(_) => 1,
        });
        holders
    }
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Effort {
    /// Silent notaries are left out, so a failure does not show that the object is missing.
    Brief,
    Full,
}

/// A write under way. However it ends short, by failing or by being dropped, its holder is told to catch up.
struct UnfinishedCopy(Option<Holder>);

impl UnfinishedCopy {
    fn on(holder: Holder) -> Self {
        Self(Some(holder))
    }

    fn finish(mut self) {
        self.0 = None;
    }
}

impl Drop for UnfinishedCopy {
    fn drop(&mut self) {
        self.0.iter().for_each(Holder::missed_a_write);
    }
}
