//! Several stores in one process, joined by pipes that a test can cut or freeze.

use std::{
    collections::BTreeMap,
    fs, io,
    path::PathBuf,
    sync::{
        Arc, Mutex, Weak,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use assay_commitment::{Hash, NodeId, Piece, PieceRef};
use assay_dataflow::JobId;
use assay_store::{Dial, Duplex, Error, Key, Kind, LedgerQueries, Needed, Store};
use futures::{FutureExt, future::BoxFuture};
use tempfile::TempDir;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, DuplexStream},
    task::JoinHandle,
};

pub const JOB: JobId = JobId(7);

pub struct Cluster {
    dir: TempDir,
    pub ids: Vec<NodeId>,
    nodes: Vec<Option<Arc<Store>>>,
    maintenance: BTreeMap<usize, JoinHandle<()>>,
    input_copies: Option<usize>,
    pub world: Arc<World>,
}

#[derive(Default)]
pub struct World {
    links: Mutex<BTreeMap<NodeId, Link>>,
    /// What the ledger says of `JOB`. `None` while it cannot be reached.
    pub needed: Mutex<Option<Needed>>,
    /// The parts of `JOB`, once it runs.
    pub input: Mutex<Vec<PieceRef>>,
    /// Uploads that the ledger knows beside `JOB`.
    pub uploads: Mutex<Vec<JobId>>,
    /// How many streams have been opened in all.
    pub dials: AtomicUsize,
    /// The streams that have been opened to frozen nodes. They are held open, and not read.
    pub frozen_streams: Mutex<Vec<(NodeId, DuplexStream)>>,
}

/// A node's answer to a request that it has carried out, on its way back. Dropping it breaks the stream instead.
pub struct ReplyInFlight {
    frame: Vec<u8>,
    stream: DuplexStream,
}

impl ReplyInFlight {
    pub async fn deliver(mut self) {
        self.stream.write_all(&self.frame).await.unwrap();
    }
}

enum Link {
    Up(Weak<Store>),
    Frozen,
}

impl Dial for World {
    fn dial(&self, notary: NodeId) -> BoxFuture<'_, io::Result<Box<dyn Duplex>>> {
        self.dials.fetch_add(1, Relaxed);
        let (ours, theirs) = tokio::io::duplex(1 << 16);
        match self.links.lock().unwrap().get(&notary) {
            Some(Link::Up(store)) => {
                let store = store.upgrade().unwrap();
                tokio::spawn(async move { store.answer(theirs).await });
            }
            Some(Link::Frozen) => self.frozen_streams.lock().unwrap().push((notary, theirs)),
            None => return async { Err(io::ErrorKind::ConnectionRefused.into()) }.boxed(),
        }
        async { Ok(Box::new(ours) as _) }.boxed()
    }
}

impl LedgerQueries for World {
    fn of(&self, job: JobId) -> BoxFuture<'_, Result<Needed, Error>> {
        let needed = if job == JOB { *self.needed.lock().unwrap() } else { Some(Needed::Everything) };
        async move { needed.ok_or(Error::Unavailable("no majority".into())) }.boxed()
    }

    fn jobs(&self) -> BoxFuture<'_, Result<Vec<(JobId, Needed)>, Error>> {
        let uploads = self.uploads.lock().unwrap().clone().into_iter().map(|job| (job, Needed::Everything));
        self.of(JOB).map(|needed| Ok(uploads.chain([(JOB, needed?)]).collect())).boxed()
    }

    fn input(&self, job: JobId) -> BoxFuture<'_, Result<Vec<PieceRef>, Error>> {
        let input = if job == JOB { self.input.lock().unwrap().clone() } else { Vec::new() };
        async { Ok(input) }.boxed()
    }
}

impl Cluster {
    /// Nothing happens in the background until [`Cluster::maintain`].
    pub fn of(notaries: u8) -> Self {
        Self::with_input_copies(notaries, None)
    }

    pub fn with_input_copies(notaries: u8, input_copies: Option<usize>) -> Self {
        let ids: Vec<_> = (0..notaries).map(|at| NodeId::from_bytes([at; 32])).collect();
        let (dir, nodes) = (TempDir::new().unwrap(), vec![None; ids.len()]);
        let mut cluster =
            Self { dir, ids, nodes, maintenance: BTreeMap::new(), input_copies, world: Arc::default() };
        cluster.ledger_says(Some(Needed::Everything));
        (0..notaries).for_each(|at| cluster.start(at.into()));
        cluster
    }

    pub fn start(&mut self, at: usize) {
        let store = Store::on_disks(&self.dir(at), self.ids[at], &self.ids, self.world.clone());
        let store = self.nodes[at].insert(Arc::new(store.unwrap().with_input_copies(self.input_copies)));
        self.world.links.lock().unwrap().insert(self.ids[at], Link::Up(Arc::downgrade(store)));
    }

    pub fn maintain(&mut self, at: usize) {
        let (store, world) = (self.nodes[at].clone().unwrap(), self.world.clone());
        self.maintenance.insert(at, tokio::spawn(async move { store.maintain(&*world).await }));
    }

    pub fn stop(&mut self, at: usize) {
        self.world.links.lock().unwrap().remove(&self.ids[at]);
        self.maintenance.remove(&at).iter().for_each(JoinHandle::abort);
        self.nodes[at] = None;
    }

    /// The disk is moved aside, since writes in flight may still be landing on it.
    pub fn destroy(&mut self, at: usize) {
        self.stop(at);
        fs::rename(self.dir(at), TempDir::new_in(&self.dir).unwrap().keep()).unwrap();
    }

    pub fn freeze(&self, at: usize) {
        self.world.links.lock().unwrap().insert(self.ids[at], Link::Frozen);
    }

    /// Waits until a request has reached the frozen node `at`, and takes its stream.
    pub async fn stalled_request(&self, at: usize) -> DuplexStream {
        let streams = &self.world.frozen_streams;
        let position = || streams.lock().unwrap().iter().position(|(to, _)| *to == self.ids[at]);
        until(|| position().is_some()).await;
        let position = position().unwrap();
        streams.lock().unwrap().remove(position).1
    }

    /// Has node `at` answer whatever is asked on this stream.
    pub fn answer(&self, at: usize, stream: DuplexStream) {
        let store = self.node(at).clone();
        tokio::spawn(async move { store.answer(stream).await });
    }

    /// Has node `at` carry out one request, and leaves it to the test whether the reply arrives.
    pub async fn carry_out(&self, at: usize, mut stream: DuplexStream) -> ReplyInFlight {
        let (ours, theirs) = tokio::io::duplex(1 << 16);
        self.answer(at, theirs);
        let (mut from_node, mut to_node) = tokio::io::split(ours);
        let reply = async {
            let length = from_node.read_u32().await.unwrap();
            let mut frame = length.to_be_bytes().to_vec();
            from_node.take(length.into()).read_to_end(&mut frame).await.unwrap();
            frame
        };
        let frame = tokio::select! {
            frame = reply => frame,
            _ = tokio::io::copy(&mut stream, &mut to_node) => panic!("the request was given up"),
        };
        ReplyInFlight { frame, stream }
    }

    /// Whether each of these nodes says that it holds all of its share.
    pub fn are_complete(&self, nodes: impl IntoIterator<Item = usize>) -> bool {
        nodes.into_iter().all(|at| self.node(at).health().is_complete())
    }

    pub fn thaw(&self, at: usize) {
        self.world.links.lock().unwrap().insert(self.ids[at], Link::Up(Arc::downgrade(self.node(at))));
    }

    pub fn ledger_says(&self, needed: Option<Needed>) {
        *self.world.needed.lock().unwrap() = needed;
    }

    pub fn node(&self, at: usize) -> &Arc<Store> {
        self.nodes[at].as_ref().unwrap()
    }

    pub fn dir(&self, at: usize) -> PathBuf {
        self.dir.path().join(at.to_string())
    }

    pub fn path(&self, at: usize, key: Key) -> PathBuf {
        self.dir(at).join(key.to_string())
    }

    /// The file in which a node keeps a good copy, and where in it, judged without the store's help.
    fn find(&self, at: usize, key: Key) -> Option<(PathBuf, usize)> {
        let alone = self.path(at, key);
        if let Ok(bytes) = fs::read(&alone) {
            return (Hash::of(&bytes) == key.name).then_some((alone, 0));
        }
        let path = alone.with_file_name("pack");
        let pack = fs::read(&path).ok()?;
        let is_copy = |&start: &usize| {
            let bytes = || u32::from_le_bytes(pack[start - 36..start - 32].try_into().unwrap()) as usize;
            pack[start - 32..start] == key.name.0
                && pack.get(start..start + bytes()).is_some_and(|object| Hash::of(object) == key.name)
        };
        Some((path, (36..=pack.len()).find(is_copy)?))
    }

    pub fn holders(&self, key: Key) -> Vec<usize> {
        (0..self.ids.len()).filter(|&at| self.find(at, key).is_some()).collect()
    }

    pub fn corrupt(&self, at: usize, key: Key) {
        let (path, start) = self.find(at, key).unwrap();
        let mut bytes = fs::read(&path).unwrap();
        bytes[start] ^= 1;
        fs::write(path, bytes).unwrap();
    }

    /// Saves a piece, and waits for its last copy.
    pub async fn save_fully(&self, kind: Kind, piece: &Piece) -> Key {
        self.node(0).save(JOB, kind, piece).await.unwrap();
        let key = kind.key(JOB, piece.name().hash);
        until(|| self.holders(key).len() >= self.ids.len().min(if kind == Kind::Input { 2 } else { 3 }))
            .await;
        key
    }
}

pub fn piece(seed: u64, bytes: usize) -> Piece {
    let mut contents = vec![0; bytes];
    blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof().fill(&mut contents);
    Piece::from_bytes(contents)
}

/// The deadline only turns a hang into a failure.
pub async fn until(holds: impl Fn() -> bool) {
    let waiting = async {
        while !holds() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(120), waiting).await.expect("the condition never became true");
}
