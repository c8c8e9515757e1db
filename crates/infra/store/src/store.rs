//! Saving and reading objects.
//!
//! A save writes to the object's owners at once, and returns when a quorum of copies is synced: two, or three in a grid
//! of five. A read takes the first copy that matches its name. A store in a bucket is the special case of one volume and
//! no peers.

use std::{
    collections::BTreeSet,
    path::Path,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
};

use assay_commitment::{Hash, NodeId, Piece, PieceRef, SecretKey};
use assay_dataflow::JobId;
use assay_https::{Client, ClientOptions};
use assay_limits::DiskReserve;
use assay_limits::Link;
use assay_protocol::{Peer, placement::spread_over_sites};
use bytes::Bytes;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use object_store::ObjectStoreExt;
use tokio::{
    sync::{Notify, Semaphore, broadcast, watch},
    time::timeout,
};

use crate::{
    Bucket, Error, Excerpt, Key, Kind, LedgerQueries, Object, OwnFile, Withdrawal,
    bucket_probe::BucketProbe,
    disk_probe::DiskProbe,
    health::RepairState,
    incoming::Takers,
    multipart::UploadNotes,
    object::{CHECKSUM_BYTES, CHUNK_BYTES, with_checksum},
    params::FIND_TIMEOUT,
    peer::{OWN_SITE, PeerStore},
    placement::Location,
    quorum::{Hedges, QuorumRequest},
    sites::Crossings,
    surplus::SHED_KINDS,
    trailing::TrailingCopies,
    volume::Volume,
};

/// By itself, TLS would make a system call for every 16 KiB that it reads.
const READ_BUFFER_BYTES: usize = 64 << 10;
/// The owners, and two that may have stood in for them.
const LIKELY_HOLDERS: usize = 5;
/// Each reads a whole object on a quorum of disks. More at once would only make each of them slow.
const CONFIRMATIONS_AT_ONCE: usize = 4;
const REFUSED_SAVES_KEPT: usize = 64;
/// On a link that is limited to fewer bytes a second, a write is given more time in proportion before another notary is asked too.
const FULL_SPEED_LINK: u64 = 16 << 20;

/// One notary's access to the store: its own volume, and those of the other notaries.
pub struct Store {
    pub(crate) me: NodeId,
    pub(crate) volume: Arc<Volume>,
    pub(crate) peers: Vec<Arc<PeerStore>>,
    /// The notaries that are to hold nothing, which may include this one.
    pub(crate) draining: Vec<NodeId>,
    /// What the operator chose, if anything.
    pub(crate) input_copies: Option<usize>,
    /// The revision of the settings that named the peers.
    pub(crate) revision: u64,
    pub(crate) takers: Takers,
    pub(crate) collection_wanted: Notify,
    pub(crate) room_wanted: Notify,
    /// When the last round of shedding began that left only what no witness will ever vouch for.
    pub(crate) last_full_shedding: Mutex<Option<std::time::Instant>>,
    refused_saves: broadcast::Sender<(JobId, u64)>,
    /// How many rounds of garbage collection have begun.
    pub(crate) collections: AtomicUsize,
    pub(crate) repair_state: Mutex<RepairState>,
    pub(crate) disk: DiskProbe,
    pub(crate) bucket: BucketProbe,
    pub(crate) split: Mutex<Option<Withdrawal>>,
    /// Whether `split` has been worked out since every other notary had the time to answer.
    pub(crate) has_looked_for_split: AtomicBool,
    pub(crate) other_incarnation: Mutex<Option<Withdrawal>>,
    pub(crate) withdrawal: watch::Sender<Option<Withdrawal>>,
    /// The bytes of objects that other notaries have read from this one.
    pub(crate) served_bytes: AtomicU64,
    /// The format that the volume's stamp file names, or 0 until that has been read.
    pub(crate) format: AtomicU32,
    pub(crate) trailing: TrailingCopies,
    /// Objects of our share that a read did not find here, and got from another notary.
    pub(crate) read_misses: Mutex<BTreeSet<Key>>,
    /// Copies to and from other sites keep within it. It has no limit until the notary sets one, for all its traffic.
    pub link: Link,
    /// When it last used half of the link's limit, in the direction of each kind of complaint.
    pub(crate) busy_at: Mutex<[Option<tokio::time::Instant>; 2]>,
    confirmations: Semaphore,
    hedges: Hedges,
}

impl Store {
    /// A store spread over `notaries`, with the share of the one that has this `key` in `dir`.
    pub fn on_disks(dir: &Path, key: &SecretKey, notaries: &[Peer]) -> Result<Self, Error> {
        Self::on_disks_with_checklist(dir, None, key, notaries)
    }

    /// Like [`on_disks`](Self::on_disks). It keeps in the file `checklist` which jobs it has looked through, so that a restart need
    /// look only at those that have changed.
    pub fn on_disks_with_checklist(
        dir: &Path,
        checklist: Option<&Path>,
        key: &SecretKey,
        notaries: &[Peer],
    ) -> Result<Self, Error> {
        Ok(Self::among(notaries, key, Volume::on_disk(dir, checklist)?))
    }

    /// Like [`on_disks`](Self::on_disks), for a process that only reads, beside the notary that runs in `dir`.
    pub fn read_only(dir: &Path, key: &SecretKey, notaries: &[Peer]) -> Result<Self, Error> {
        Ok(Self::among(notaries, key, Volume::read_only(dir)?))
    }

    fn among(notaries: &[Peer], key: &SecretKey, volume: Volume) -> Self {
        let client =
            Client::new(key, ClientOptions { read_buffer_bytes: READ_BUFFER_BYTES, ..Default::default() });
        let others = notaries.iter().filter(|notary| notary.id != key.id());
        let link = Link::default();
        let peer =
            |(notary, site): (&Peer, _)| PeerStore::new(notary.clone(), client.clone(), site, link.clone());
        let peers = others.zip(OWN_SITE + 1..).map(peer).map(Arc::new).collect();
        Self { link, ..Self::new(key.id(), volume, peers) }
    }

    /// Drains these notaries: they own nothing and are sent nothing, but are still read from. So the others copy their
    /// shares, and once every notary's [`ShareHealth`](crate::ShareHealth) is complete, they can be taken away.
    pub fn without(self, draining: &[NodeId]) -> Self {
        Self { draining: draining.to_vec(), ..self }
    }

    /// Keeps the input on two or three notaries. `None` leaves it to [`default_input_copies`](crate::default_input_copies).
    pub fn with_input_copies(self, input_copies: Option<usize>) -> Self {
        assert!(matches!(input_copies, None | Some(2 | 3)), "the configuration was checked");
        Self { input_copies, ..self }
    }

    /// Says which revision of the grid's settings named the notaries. A later one may have added some, so while another notary
    /// runs that, this one calls nothing missing or lost.
    pub fn at_revision(self, revision: u64) -> Self {
        self.peers.iter().for_each(|peer| peer.own_revision.store(revision, Relaxed));
        Self { revision, ..self }
    }

    /// A store in an S3 bucket, which all notaries share. Fails unless the bucket can be read and, if it is new, written.
    pub async fn in_bucket(bucket: &Bucket, me: NodeId) -> Result<Self, Error> {
        let objects = bucket.connect_as_owner().await?;
        let probe = format!("probe-{me}").into();
        let written = async { objects.put(&probe, "".into()).await.and(objects.delete(&probe).await) };
        let (written, mut volume) = (written.await, Volume::in_bucket(objects.clone()));
        match written {
            // A bucket that has filled up must still serve its results, and only a notary can free it.
            Err(error) if volume.is_stamped().await => tracing::error!(%error, "the bucket takes no writes"),
            written => written.map_err(|cause| bucket.unusable(&cause))?,
        }
        let uploads = UploadNotes::new(objects, me);
        if let Err(error) = uploads.abort_all().await {
            tracing::warn!(%error, "cannot abort the uploads that a crash has left in the bucket");
        }
        volume.uploads = Some(uploads);
        Ok(Self::new(me, volume, Vec::new()))
    }

    fn new(me: NodeId, volume: Volume, peers: Vec<Arc<PeerStore>>) -> Self {
        Self {
            me,
            volume: Arc::new(volume),
            peers,
            draining: Vec::new(),
            input_copies: None,
            revision: 0,
            takers: Takers::default(),
            collection_wanted: Notify::new(),
            room_wanted: Notify::new(),
            last_full_shedding: Mutex::default(),
            refused_saves: broadcast::Sender::new(REFUSED_SAVES_KEPT),
            collections: AtomicUsize::new(0),
            repair_state: Mutex::default(),
            disk: DiskProbe::default(),
            bucket: BucketProbe::default(),
            split: Mutex::default(),
            has_looked_for_split: AtomicBool::new(false),
            other_incarnation: Mutex::default(),
            served_bytes: AtomicU64::new(0),
            format: AtomicU32::new(0),
            withdrawal: watch::Sender::new(None),
            trailing: TrailingCopies::new(),
            read_misses: Mutex::default(),
            busy_at: Mutex::default(),
            confirmations: Semaphore::new(CONFIRMATIONS_AT_ONCE),
            hedges: Hedges::new(),
            link: Link::default(),
        }
    }

    /// Watches the other notaries, restores copies and collects garbage. It never returns.
    pub async fn maintain(&self, ledger: &dyn LedgerQueries) {
        tokio::join!(
            self.keep_watching(),
            self.keep_finding_laggards(),
            self.keep_noting_when_busy(),
            self.keep_probing_bucket(),
            self.keep_repairing(ledger),
            self.keep_scrubbing(),
            self.volume.checklist.keep_saving(),
            self.keep_shedding(ledger),
            self.keep_checking_read_misses(ledger),
            self.keep_collecting_garbage(ledger)
        );
    }

    /// Hears of each write for which this notary's disk has no room: whose it is, and its size.
    pub fn refused_writes(&self) -> broadcast::Receiver<(JobId, u64)> {
        self.volume.refused_writes.subscribe()
    }

    /// Likewise, of each save of this notary's that has missed its quorum since a disk was full.
    pub fn refused_saves(&self) -> broadcast::Receiver<(JobId, u64)> {
        self.refused_saves.subscribe()
    }

    /// The reserve of the disk that holds this notary's share. `None` for a bucket.
    pub fn disk_reserve(&self) -> Option<DiskReserve> {
        self.volume.reserve()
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
        let tell = |error: &Error| {
            if *error == Error::Full {
                self.refused_saves.send((key.job, piece.name().bytes)).ok();
            }
        };
        while !self.write_copies(key, piece).await.inspect_err(tell)? {}
        Ok(())
    }

    /// Writes until a quorum of copies is synced, and returns whether those copies count. They do not if one of
    /// their notaries has restarted since its write began: it may have come back on an empty disk, and finished its
    /// repair before another copy existed.
    async fn write_copies(&self, key: Key, piece: &Piece) -> Result<bool, Error> {
        let mut locations = self.writable(key.name);
        // Notaries that miss this write are told so when this function ends. If they were told at once, they could
        // look for the object before any copy of it exists, find nothing, and report their share complete.
        let absent_owners = locations.iter().take(self.copies(key.kind)).filter(|owner| owner.is_absent());
        let missed = Arc::new(Mutex::new(Vec::from_iter(absent_owners.cloned().map(UnfinishedCopy::on))));
        locations.sort_by_key(|location| (location.is_silent(), location.is_absent()));
        // A silent notary is tried last, but it is tried: it may be back already, and one that seemed alive may have
        // died.
        let (answering, quorum) = (locations.iter().filter(|it| !it.is_absent()).count(), self.quorum());
        spread_over_sites(&mut locations[..answering], Location::site);
        let crossings = Crossings::default();
        let write = |location: Location| {
            let copy = UnfinishedCopy::on(location.clone());
            let put = crossings.put(location.clone(), key, piece.clone());
            let (restarts, missed) = (location.restarts(), Arc::downgrade(&missed));
            async move {
                if let Err(error) = put.await {
                    missed.upgrade().inspect(|missed| missed.lock().unwrap().push(copy));
                    return Err(error);
                }
                copy.finish();
                Ok((location, restarts))
            }
        };
        let at_once = answering.clamp(quorum, self.copies(key.kind));
        let slowdown = self.link.up.bytes_per_second().map_or(1, |rate| (FULL_SPEED_LINK / rate).max(1));
        let bytes = piece.name().bytes.saturating_mul(slowdown);
        let mut copies =
            QuorumRequest::start(locations, at_once, bytes, &self.hedges, write).keeping_to_sites();
        let (mut synced, mut sites) = (Vec::new(), Vec::new());
        while !self.is_enough(&sites) {
            if sites.len() >= quorum {
                copies.avoid(sites[0]);
            }
            match copies.next().await {
                Ok((location, restarts)) => {
                    sites.push(location.site());
                    synced.push((location, restarts));
                }
                // No other site has taken a copy. Its owner there has been told that it missed the write.
                Err(_) if sites.len() >= quorum => break,
                Err(error) => return Err(error),
            }
        }
        if synced.iter().any(|(location, restarts)| location.restarts() != *restarts) {
            return Ok(false);
        }
        self.trailing.spawn(piece.name().bytes, copies.finish_running());
        Ok(true)
    }

    /// Whether enough good copies exist to count as saved. In doubt it says no, and the caller saves again.
    pub async fn is_saved(&self, job: JobId, kind: Kind, name: PieceRef) -> bool {
        timeout(FIND_TIMEOUT, self.has_quorum(kind.key(job, name.hash), name.bytes, ReadScope::Likely))
            .await
            .unwrap_or(false)
    }

    /// Like [`is_saved`](Self::is_saved), for a caller that has no bytes to save again. It takes as long as the disks need.
    pub async fn confirm(&self, job: JobId, kind: Kind, name: PieceRef) -> bool {
        let _turn = self.confirmations.acquire().await;
        self.has_quorum(kind.key(job, name.hash), name.bytes, ReadScope::SkipSilent).await
    }

    async fn has_quorum(&self, key: Key, bytes: u64, scope: ReadScope) -> bool {
        let confirm = |location: Location| async move {
            let confirming = location.confirm(key, bytes).map_ok(|()| location.site());
            let Some(peer) = location.peer() else { return confirming.await };
            tokio::select! {
                confirmed = confirming => confirmed,
                () = peer.presence.until_silent() => Err(Error::Unavailable("a notary is silent".into())),
            }
        };
        let locations = self.readable(key, scope);
        let mut copies = QuorumRequest::start(locations, self.quorum(), 0, &self.hedges, confirm);
        let mut sites = Vec::new();
        while !self.is_enough(&sites) {
            let needed = self.quorum().saturating_sub(sites.len()).max(1);
            let Ok(site) = copies.next_of(needed).await else { return false };
            sites.push(site);
        }
        true
    }

    /// Streams an object of any size. If a long one breaks off, reading again gets it from another copy.
    ///
    /// A copy that is not `bytes` long is read through, so that a bad one is marked and passed over. If it is good, `bytes` is
    /// wrong, and the object comes with its true length and no contents.
    pub async fn read(&self, key: Key, bytes: u64) -> Result<Object, Error> {
        self.first_good(key, ReadScope::Everywhere, |object| async move {
            match object.bytes {
                found if found != bytes => {
                    object.drain().await.map(|()| Object { bytes: found, chunks: stream::empty().boxed() })
                }
                ..=CHUNK_BYTES => object.gather().await.map(Object::from_chunk),
                // One copy that fails on its way says nothing of the others.
                _ => Ok(Object { bytes, chunks: object.chunks.map_err(Error::of_one_copy).boxed() }),
            }
        })
        .await
    }

    /// Reads a whole object into memory.
    pub async fn load(&self, key: Key) -> Result<Bytes, Error> {
        self.gather(key, ReadScope::Everywhere).await
    }

    /// Like [`load`](Self::load), for what can be made again. It is missing if enough notaries answer to save it anew, and none has it.
    pub async fn load_replaceable(&self, key: Key) -> Result<Bytes, Error> {
        let (answering, needed) = self.reach();
        self.gather(key, if answering >= needed { ReadScope::SkipSilent } else { ReadScope::Everywhere })
            .await
    }

    /// Like [`load`](Self::load), for what the caller can do without: it asks only those that are likely to have it.
    pub async fn find(&self, key: Key) -> Option<Bytes> {
        timeout(FIND_TIMEOUT, self.gather(key, ReadScope::Likely)).await.ok()?.ok()
    }

    /// The path of this notary's own copy, for a caller that reads it directly. There may be no file there, since
    /// small objects are packed. The caller must check what it reads, and report a mismatch to
    /// [`Store::mark_corrupt`].
    pub fn file(&self, key: Key) -> Option<OwnFile> {
        let path = self.volume.file(key).filter(|_| !self.volume.is_corrupt(key))?;
        self.volume.departures.hold(key, path)
    }

    /// Brings the next round of repair forward, as when something that should be here could not be found.
    pub fn survey_soon(&self) {
        self.volume.repair_trigger.look_again();
    }

    /// Records that this notary's copy failed a check, so that repair replaces it.
    pub fn mark_corrupt(&self, key: Key, cause: &dyn std::error::Error) {
        self.volume.mark_corrupt(key, cause);
    }

    async fn gather(&self, key: Key, scope: ReadScope) -> Result<Bytes, Error> {
        let stored = self.first_good(key, scope, Object::gather).await?;
        Ok(if key.kind == Kind::Tally { stored.slice(CHECKSUM_BYTES..) } else { stored })
    }

    /// Offers one copy after another to `take`, until it succeeds.
    pub(crate) async fn first_good<T, F: Future<Output = Result<T, Error>>>(
        &self,
        key: Key,
        scope: ReadScope,
        take: impl Fn(Object) -> F,
    ) -> Result<T, Error> {
        self.first_good_of(key, None, scope, take).await
    }

    /// Offers an excerpt of each copy, if one is given.
    pub(crate) async fn first_good_of<T, F: Future<Output = Result<T, Error>>>(
        &self,
        key: Key,
        excerpt: Option<Excerpt>,
        scope: ReadScope,
        take: impl Fn(Object) -> F,
    ) -> Result<T, Error> {
        match self.offer_copies(key, excerpt, scope, &take).await {
            Err(Error::Missing(_) | Error::Corrupt(_))
                if scope == ReadScope::Everywhere
                    && (self.can_move(key.kind) || SHED_KINDS.contains(&key.kind)) => {}
            outcome => return outcome,
        }
        let (jobs, again) = ([key.job], Box::pin(self.offer_copies(key, excerpt, scope, &take)));
        match Box::pin(self.with_unread_jobs(&jobs, self.while_nothing_moves(&jobs, again))).await? {
            (Err(Error::Missing(_) | Error::Corrupt(_)), unread) if !unread.is_empty() => {
                Err(Error::unread())
            }
            (outcome, _) => outcome,
        }
    }

    async fn offer_copies<T, F: Future<Output = Result<T, Error>>>(
        &self,
        key: Key,
        excerpt: Option<Excerpt>,
        scope: ReadScope,
        take: impl Fn(Object) -> F,
    ) -> Result<T, Error> {
        let is_missing_here = Arc::new(AtomicBool::new(false));
        let get = |location: Location| {
            let is_missing_here = is_missing_here.clone();
            async move {
                let found = location.get(key, excerpt).await;
                if location.peer().is_none() && matches!(found, Err(Error::Missing(_))) {
                    is_missing_here.store(true, Relaxed);
                }
                found
            }
        };
        let mut copies = QuorumRequest::start(self.readable(key, scope), 1, 0, &self.hedges, get);
        loop {
            match take(copies.next().await?).await {
                Ok(taken) => {
                    if is_missing_here.load(Relaxed) {
                        self.note_read_miss(key);
                    }
                    return Ok(taken);
                }
                Err(error) => copies.failed(error),
            }
        }
    }

    /// The order in which to ask for an object: our own volume first, unless its copy is known to be corrupt, and
    /// then an owner at our own site.
    fn readable(&self, key: Key, scope: ReadScope) -> Vec<Location> {
        let mut locations = self.ranked(key.name);
        let owners = self.copies(key.kind).min(locations.len());
        locations[..owners].sort_by_key(|owner| owner.site() != OWN_SITE);
        locations.retain(|location| scope == ReadScope::Everywhere || !location.is_silent());
        if scope == ReadScope::Likely {
            locations.truncate(LIKELY_HOLDERS);
        }
        locations.sort_by_key(|location| match location {
            Location::Local(volume) if volume.is_corrupt(key) => 2,
            Location::Local(_) => 0,
            Location::Remote(peer) if peer.is_silent() => 3,
            Location::Remote(peer) if peer.presence.is_slow() => 2,
            Location::Remote(_) => 1,
        });
        locations
    }
}

/// Which notaries a read may ask.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum ReadScope {
    /// Only the first few that answer are asked. Each part of an upload is looked for in vain, and must not cost every notary a request.
    Likely,
    /// Silent notaries are left out, so a failure does not show that the object is missing.
    SkipSilent,
    /// Every notary is asked, the silent ones last.
    Everywhere,
}

/// A write under way. If it is dropped before [`finish`](Self::finish), its notary is told to look for what it
/// lacks.
struct UnfinishedCopy(Option<Location>);

impl UnfinishedCopy {
    fn on(location: Location) -> Self {
        Self(Some(location))
    }

    fn finish(mut self) {
        self.0 = None;
    }
}

impl Drop for UnfinishedCopy {
    fn drop(&mut self) {
        self.0.iter().for_each(Location::missed_a_write);
    }
}
