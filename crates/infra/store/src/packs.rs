//! The packs of one volume. Each has a keeper, which takes all the errands that have come during its last sync
//! and runs them together. So a lone save waits for one sync, and a thousand at once wait for two.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    path::Path,
    sync::{Arc, Mutex},
    time::Duration,
};

use assay_commitment::{Hash, PieceRef};
use assay_dataflow::JobId;
use bytes::Bytes;
use tokio::{
    sync::{mpsc, oneshot},
    task::spawn_blocking,
    time::timeout,
};

use crate::{Error, Key, Kind, pack::Pack};

/// How long an unused pack stays open. One of 400,000 objects takes about 35 MB of memory.
const LINGER: Duration = Duration::from_secs(15);
/// At most 16 MiB between two syncs.
const ERRANDS_AT_ONCE_MAX: usize = 1024;

type Keeper = mpsc::UnboundedSender<Errand>;
type Reply<T> = oneshot::Sender<Result<T, Error>>;
type Visit = Box<dyn FnOnce(Result<&mut Pack, Error>) + Send>;

/// Whoever sends one waits for it, so the queue is no longer than the requests that the notary admits.
enum Errand {
    Add(Hash, Bytes, Reply<()>),
    Visit(Visit),
}

#[derive(Clone)]
pub(crate) struct Packs {
    dir: Arc<Path>,
    keepers: Arc<Mutex<BTreeMap<(JobId, Kind), Keeper>>>,
}

impl Packs {
    pub fn new(dir: &Path) -> Self {
        Self { dir: dir.into(), keepers: Arc::default() }
    }

    /// Returns once the object is synced.
    pub async fn add(&self, key: Key, object: Bytes) -> Result<(), Error> {
        self.send(key.job, key.kind, |reply| Errand::Add(key.name, object, reply)).await
    }

    /// Unchecked bytes, of an object that is synced.
    pub async fn get(&self, key: Key) -> Result<Option<io::Result<Bytes>>, Error> {
        self.visit(key.job, key.kind, move |pack| Ok(pack.get(key.name))).await
    }

    pub async fn names(&self, job: JobId, kind: Kind) -> Result<Vec<PieceRef>, Error> {
        self.visit(job, kind, |pack| Ok(pack.objects().collect())).await
    }

    pub async fn remove(&self, job: JobId, kind: Kind, names: BTreeSet<Hash>) -> Result<(), Error> {
        self.visit(job, kind, move |pack| pack.retain(|name| !names.contains(&name))).await
    }

    async fn visit<T: Send + 'static>(
        &self,
        job: JobId,
        kind: Kind,
        work: impl FnOnce(&mut Pack) -> io::Result<T> + Send + 'static,
    ) -> Result<T, Error> {
        let errand = |reply: Reply<T>| {
            Errand::Visit(Box::new(|pack| drop(reply.send(pack.and_then(|pack| Ok(work(pack)?))))))
        };
        self.send(job, kind, errand).await
    }

    async fn send<T>(
        &self,
        job: JobId,
        kind: Kind,
        errand: impl FnOnce(Reply<T>) -> Errand,
    ) -> Result<T, Error> {
        let (reply, answer) = oneshot::channel();
        let hire = || {
            let (keeper, errands) = mpsc::unbounded_channel();
            tokio::spawn(self.clone().keep(job, kind, errands));
            keeper
        };
        self.keepers.lock().unwrap().entry((job, kind)).or_insert_with(hire).send(errand(reply)).ok();
        answer.await.map_err(io::Error::other)?
    }

    async fn keep(self, job: JobId, kind: Kind, mut errands: mpsc::UnboundedReceiver<Errand>) {
        let mut pack = None;
        loop {
            let mut batch = Vec::new();
            if timeout(LINGER, errands.recv_many(&mut batch, ERRANDS_AT_ONCE_MAX)).await.is_ok() {
                let dir = self.dir.clone();
                let open = move || pack.map_or_else(|| Pack::open(&dir, job, kind), Ok).map_err(Error::from);
                pack = spawn_blocking(move || run(open(), batch)).await.ok().flatten();
                continue;
            }
            // Errands are sent under this lock, so none is lost, and a pack never has two keepers.
            let mut keepers = self.keepers.lock().unwrap();
            if errands.is_empty() {
                keepers.remove(&(job, kind));
                return;
            }
        }
    }
}

/// Gives the pack back, if it could be opened.
fn run(mut pack: Result<Pack, Error>, errands: Vec<Errand>) -> Option<Pack> {
    let (mut objects, mut savers) = (BTreeMap::new(), Vec::new());
    for errand in errands {
        match errand {
            Errand::Visit(visit) => visit(pack.as_mut().map_err(|error| error.clone())),
            Errand::Add(name, object, reply) => {
                objects.insert(name, object);
                savers.push(reply);
            }
        }
    }
    let added = pack.as_mut().map_err(|error| error.clone()).and_then(|pack| Ok(pack.add(objects)?));
    savers.into_iter().for_each(|reply| drop(reply.send(added.clone())));
    pack.ok()
}
