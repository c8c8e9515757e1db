//! The packs of one volume, with group commit.
//!
//! Each open pack has one writer task. It takes all the operations that arrived during its last sync, and runs them
//! as one batch. So a single save waits for one sync, and a thousand at once wait for two.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    path::Path,
    sync::{Arc, Mutex},
};

use assay_commitment::{Hash, PieceRef};
use assay_dataflow::JobId;
use assay_limits::DiskReserve;
use bytes::Bytes;
use tokio::{
    sync::{mpsc, oneshot},
    task::spawn_blocking,
    time::{Instant, timeout},
};

use crate::{
    Error, Key, Kind,
    checklist::Checklist,
    failed_reads::FailedReads,
    health::RepairTrigger,
    pack::Pack,
    params::{PACK_IDLE_TIMEOUT, PACK_RESCAN_REST_MIN},
};

/// At most 16 MiB between two syncs.
const BATCH_OPS_MAX: usize = 1024;
/// A pack with a bad sector rests this many times as long as its scan took.
const RESCAN_REST_FACTOR: u32 = 10;

/// [`Pack::open`], or [`Pack::read`] for packs that nothing is added to.
pub(crate) type PackOpener = fn(&Path, JobId, Kind) -> io::Result<Pack>;
type PackWriter = mpsc::UnboundedSender<PackOp>;
type Responder<T> = oneshot::Sender<Result<T, Error>>;
type Visit = Box<dyn FnOnce(Result<&mut Pack, Error>) + Send>;

/// An operation on a pack. Its sender waits for it, so the queue is no longer than the requests that the notary
/// admits.
enum PackOp {
    Add(Hash, Bytes, Responder<()>),
    Visit(Visit),
}

#[derive(Clone)]
pub(crate) struct Packs {
    dir: Arc<Path>,
    open_pack: PackOpener,
    writers: Arc<Mutex<BTreeMap<(JobId, Kind), PackWriter>>>,
    /// The damage that has been reported of each pack that has any. It stays in the file after repair, and is no news then.
    skipped_bytes: Arc<Mutex<BTreeMap<(JobId, Kind), u64>>>,
    repair_trigger: Arc<RepairTrigger>,
    checklist: Checklist,
    failed_reads: FailedReads,
}

/// A pack whose index is in memory, and the length at which we left its file.
struct OpenPack {
    pack: Pack,
    file_bytes: u64,
    /// When it may be scanned again, if part of it could not be read.
    next_scan: Instant,
}

impl Packs {
    pub fn new(
        dir: &Path,
        open_pack: PackOpener,
        repair_trigger: Arc<RepairTrigger>,
        checklist: Checklist,
        failed_reads: FailedReads,
    ) -> Self {
        Self {
            dir: dir.into(),
            open_pack,
            writers: Arc::default(),
            skipped_bytes: Arc::default(),
            repair_trigger,
            checklist,
            failed_reads,
        }
    }

    /// Returns once the object is synced.
    pub async fn add(&self, key: Key, object: Bytes) -> Result<(), Error> {
        self.send(key.job, key.kind, |reply| PackOp::Add(key.name, object, reply)).await
    }

    /// Unchecked bytes, of an object that is synced.
    pub async fn get(&self, key: Key) -> Result<Option<io::Result<Bytes>>, Error> {
        self.visit(key.job, key.kind, move |pack| Ok(pack.get(key.name))).await
    }

    pub async fn names(&self, job: JobId, kind: Kind) -> Result<Vec<PieceRef>, Error> {
        self.visit(job, kind, |pack| Ok(pack.objects().collect())).await
    }

    /// Whether a read failed, so that it may have more objects than it names.
    pub async fn has_unread(&self, job: JobId, kind: Kind) -> Result<bool, Error> {
        self.visit(job, kind, |pack| Ok(pack.has_unread())).await
    }

    pub async fn has_dead_records(&self, job: JobId, kind: Kind) -> Result<bool, Error> {
        self.visit(job, kind, |pack| Ok(pack.has_dead_records())).await
    }

    pub async fn read_again(&self, job: JobId, kind: Kind) -> Result<(), Error> {
        let this = self.clone();
        self.visit(job, kind, move |pack| this.scan_again(job, kind, pack)).await
    }

    pub async fn remove(
        &self,
        job: JobId,
        kind: Kind,
        names: BTreeSet<Hash>,
        reserve: DiskReserve,
    ) -> Result<(), Error> {
        self.visit(job, kind, move |pack| pack.retain(|name| !names.contains(&name), &reserve)).await
    }

    async fn visit<T: Send + 'static>(
        &self,
        job: JobId,
        kind: Kind,
        work: impl FnOnce(&mut Pack) -> io::Result<T> + Send + 'static,
    ) -> Result<T, Error> {
        let op = |reply: Responder<T>| {
            PackOp::Visit(Box::new(|pack| drop(reply.send(pack.and_then(|pack| Ok(work(pack)?))))))
        };
        self.send(job, kind, op).await
    }

    async fn send<T>(
        &self,
        job: JobId,
        kind: Kind,
        op: impl FnOnce(Responder<T>) -> PackOp,
    ) -> Result<T, Error> {
        let (reply, answer) = oneshot::channel();
        let spawn_writer = || {
            let (writer, ops) = mpsc::unbounded_channel();
            tokio::spawn(self.clone().run_writer(job, kind, ops));
            writer
        };
        self.writers.lock().unwrap().entry((job, kind)).or_insert_with(spawn_writer).send(op(reply)).ok();
        answer.await.map_err(io::Error::other)?
    }

    async fn run_writer(self, job: JobId, kind: Kind, mut ops: mpsc::UnboundedReceiver<PackOp>) {
        let mut pack = None;
        loop {
            let mut batch = Vec::new();
            if timeout(PACK_IDLE_TIMEOUT, ops.recv_many(&mut batch, BATCH_OPS_MAX)).await.is_ok() {
                let this = self.clone();
                let work = move || {
                    let opened = this.open(job, kind, pack);
                    let next_scan = opened.as_ref().ok().map(|&(_, next_scan)| next_scan);
                    let pack = run(opened.map(|(pack, _)| pack), batch)?;
                    Some(OpenPack { file_bytes: pack.file_bytes(), pack, next_scan: next_scan? })
                };
                pack = spawn_blocking(work).await.ok().flatten();
                continue;
            }
            // Operations are sent under this lock, so none is lost, and a pack never has two writers.
            let mut writers = self.writers.lock().unwrap();
            if ops.is_empty() {
                writers.remove(&(job, kind));
                return;
            }
        }
    }

    /// An index is believed only while nobody else has cut, removed or replaced its file, and if a read failed, not for long.
    /// It also returns when the pack may next be scanned for that reason.
    fn open(&self, job: JobId, kind: Kind, open: Option<OpenPack>) -> Result<(Pack, Instant), Error> {
        let began = Instant::now();
        let after_a_rest = || Instant::now() + PACK_RESCAN_REST_MIN.max(began.elapsed() * RESCAN_REST_FACTOR);
        if let Some(OpenPack { mut pack, file_bytes, next_scan }) = open {
            if pack.file_bytes() == file_bytes {
                if !pack.has_unread() || began < next_scan {
                    return Ok((pack, next_scan));
                }
                self.scan_again(job, kind, &mut pack)?;
                return Ok((pack, after_a_rest()));
            }
            tracing::warn!(%job, ?kind, "a pack has been changed from outside");
            self.checklist.forget(job);
            self.repair_trigger.report();
        }
        let pack = (self.open_pack)(&self.dir, job, kind)?;
        self.report_damage(job, kind, &pack);
        Ok((pack, after_a_rest()))
    }

    fn scan_again(&self, job: JobId, kind: Kind, pack: &mut Pack) -> io::Result<()> {
        pack.update((self.open_pack)(&self.dir, job, kind)?);
        self.report_damage(job, kind, pack);
        Ok(())
    }

    fn report_damage(&self, job: JobId, kind: Kind, pack: &Pack) {
        if pack.has_unread() {
            self.failed_reads.note(job);
        }
        let (bytes, mut reported) = (pack.skipped_bytes(), self.skipped_bytes.lock().unwrap());
        if bytes == 0 {
            // What was called lost may be back.
            reported.remove(&(job, kind)).inspect(|_| self.repair_trigger.look_again());
        } else if reported.insert((job, kind), bytes) != Some(bytes) {
            tracing::warn!(%job, ?kind, bytes, "part of a pack is damaged, or was never finished");
            self.checklist.forget(job);
            self.repair_trigger.report();
        }
    }
}

/// Gives the pack back, if it could be opened.
fn run(mut pack: Result<Pack, Error>, ops: Vec<PackOp>) -> Option<Pack> {
    let (mut objects, mut savers) = (BTreeMap::new(), Vec::new());
    for op in ops {
        match op {
            PackOp::Visit(visit) => visit(pack.as_mut().map_err(|error| error.clone())),
            PackOp::Add(name, object, reply) => {
                objects.insert(name, object);
                savers.push(reply);
            }
        }
    }
    let added = pack.as_mut().map_err(|error| error.clone()).and_then(|pack| Ok(pack.add(objects)?));
    savers.into_iter().for_each(|reply| drop(reply.send(added.clone())));
    pack.ok()
}
