//! Several stores in one process. Each has a real server, in which a test can refuse or hold up requests.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    net::SocketAddr,
    path::PathBuf,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use assay_commitment::{Hash, NodeId, Piece, PieceRef, SecretKey};
use assay_dataflow::JobId;
use assay_https::{Caller, NodeRoutes, Server};
use assay_protocol::{Fate, Finalization, Peer};
use assay_store::{Error, Key, Kind, LedgerQueries, Needed, Store};
use axum::{
    Router,
    body::Body,
    extract::Request,
    http::StatusCode,
    response::{IntoResponse, Response},
};
use futures::{FutureExt, StreamExt, future::BoxFuture, stream};
use tempfile::TempDir;
use tokio::{sync::oneshot, task::JoinHandle};
use tower::ServiceExt;

pub const JOB: JobId = JobId(7);

pub struct Cluster {
    dir: TempDir,
    pub ids: Vec<NodeId>,
    pub peers: Vec<Peer>,
    nodes: Vec<Option<Arc<Store>>>,
    maintenance: BTreeMap<usize, JoinHandle<()>>,
    input_copies: Option<usize>,
    sites: Vec<Vec<NodeId>>,
    pub world: Arc<World>,
}

#[derive(Default)]
pub struct World {
    links: Mutex<BTreeMap<usize, Link>>,
    /// What the ledger says of `JOB`. `None` while it cannot be reached.
    pub needed: Mutex<Option<Needed>>,
    /// Finalized jobs other than [`JOB`], with their listings.
    pub results: Mutex<BTreeMap<JobId, PieceRef>>,
    pub is_backing_up: AtomicBool,
    /// How long the ledger takes to list its jobs.
    pub listing_takes: Mutex<Duration>,
    /// A question about the fate of one of these jobs is reported to the first channel, and waits for the second to close.
    pub held_fates: Mutex<BTreeMap<JobId, HeldQuestion>>,
    /// The parts of `JOB`, once it runs.
    pub input: Mutex<Vec<PieceRef>>,
    /// Whether the ledger goes back to before `JOB` just when it is asked for those parts.
    pub forgets_before_input: AtomicBool,
    /// Whether `JOB` has ended without anybody's order to delete it.
    pub has_failed: AtomicBool,
    pub is_input_deleted: AtomicBool,
    /// The plan of `JOB`, if a restore has taken it back. That of its record is its listing's hash.
    pub awaited_plan: Mutex<Option<Hash>>,
    /// Uploads that the ledger knows beside `JOB`.
    pub uploads: Mutex<Vec<JobId>>,
    /// How many requests have been made in all, and over which connections.
    pub requests: AtomicUsize,
    pub connections: Mutex<BTreeSet<SocketAddr>>,
    /// Those over which nothing is answered any more.
    pub dropped_connections: Mutex<BTreeSet<SocketAddr>>,
    /// Who has pinged whom.
    pub pings: Mutex<BTreeSet<(NodeId, usize)>>,
    /// Who cannot connect to whom.
    pub blocked: Mutex<BTreeSet<(NodeId, usize)>>,
    /// From whom to whom requests arrive at once, and their objects never.
    pub stalled_writes: Mutex<BTreeSet<(NodeId, usize)>>,
    /// The requests that have reached frozen nodes. Their bodies are not read.
    pub held_requests: Mutex<Vec<(usize, HeldRequest)>>,
}

type HeldQuestion = (oneshot::Sender<()>, oneshot::Receiver<()>);

pub struct HeldRequest {
    request: Request,
    reply: oneshot::Sender<Response>,
}

/// A node's answer to a request that it has carried out, on its way back. Dropping it fails the request instead.
pub struct ReplyInFlight {
    response: Response,
    reply: oneshot::Sender<Response>,
}

impl ReplyInFlight {
    pub fn with_header(mut self, name: &'static str, value: String) -> Self {
        self.response.headers_mut().insert(name, value.try_into().unwrap());
        self
    }

    pub fn deliver(self) {
        assert!(self.reply.send(self.response).is_ok(), "the request was given up");
    }
}

#[derive(Clone)]
enum Link {
    Up(Router),
    Frozen,
    /// It answers everything but the requests under this path.
    Holding(&'static str, Router),
}

pub fn key(at: usize) -> SecretKey {
    SecretKey::from_bytes([at as u8; 32])
}

impl World {
    /// Starts the server of node `at`, which outlives its restarts.
    fn serve(self: Arc<Self>, at: usize) -> Peer {
        let router =
            Router::new().fallback(move |caller: Caller, request| self.clone().route(at, caller, request));
        let is_trusted = Arc::new(|_| true);
        let routes =
            NodeRoutes { key: key(at), router, is_trusted, connections_max: 1024, read_buffer_bytes: 0 };
        let server = Server::bind(([127, 0, 0, 1], 0).into(), None).now_or_never().unwrap().unwrap();
        let peer = Peer::open(key(at).id(), vec![server.address().unwrap()]);
        tokio::spawn(server.with_nodes(routes).serve(Router::new()));
        peer
    }

    async fn route(self: Arc<Self>, at: usize, caller: Caller, mut request: Request) -> Response {
        if request.method() == "PUT" && self.stalled_writes.lock().unwrap().contains(&(caller.id, at)) {
            request = request.map(|body| Body::from_stream(stream::pending().chain(body.into_data_stream())));
        }
        self.requests.fetch_add(1, Relaxed);
        self.connections.lock().unwrap().insert(caller.address);
        if request.uri().path() == "/store/ping" {
            self.pings.lock().unwrap().insert((caller.id, at));
        }
        let is_blocked = self.blocked.lock().unwrap().contains(&(caller.id, at));
        if is_blocked || self.dropped_connections.lock().unwrap().contains(&caller.address) {
            return std::future::pending().await;
        }
        let link = self.links.lock().unwrap().get(&at).cloned();
        let response = match link {
            Some(Link::Up(routes)) => routes.oneshot(request).await.ok(),
            // A write that a test holds up has arrived, however long that takes.
            Some(_) if request.uri().path() == "/store/receiving" => None,
            Some(Link::Holding(path, routes)) if !request.uri().path().starts_with(path) => {
                routes.oneshot(request).await.ok()
            }
            Some(Link::Frozen | Link::Holding(..)) => {
                let (reply, response) = oneshot::channel();
                self.held_requests.lock().unwrap().push((at, HeldRequest { request, reply }));
                response.await.ok()
            }
            None => None,
        };
        response.unwrap_or(StatusCode::BAD_GATEWAY.into_response())
    }
}

impl LedgerQueries for World {
    fn of(&self, job: JobId) -> BoxFuture<'_, Result<Needed, Error>> {
        let listing = self.results.lock().unwrap().get(&job).copied();
        let other = listing.map_or(Needed::Everything, |listing| Needed::Result { listing });
        let needed = if job == JOB { *self.needed.lock().unwrap() } else { Some(other) };
        async move { needed.ok_or(Error::Unavailable("no majority".into())) }.boxed()
    }

    fn jobs(&self) -> BoxFuture<'_, Result<Vec<(JobId, Needed)>, Error>> {
        let uploads = self.uploads.lock().unwrap().clone().into_iter().map(|job| (job, Needed::Everything));
        let results = self.results.lock().unwrap().clone().into_iter();
        let others = uploads.chain(results.map(|(job, listing)| (job, Needed::Result { listing })));
        let (needed, delay) = (self.of(JOB), *self.listing_takes.lock().unwrap());
        Box::pin(async move {
            if !delay.is_zero() {
                tokio::time::sleep(delay).await;
            }
            Ok(others.chain([(JOB, needed.await?)]).collect())
        })
    }

    fn fate(&self, job: JobId) -> BoxFuture<'_, Result<Fate, Error>> {
        Box::pin(async move {
            let held = self.held_fates.lock().unwrap().remove(&job);
            if let Some((asked, release)) = held {
                asked.send(()).ok();
                release.await.ok();
            }
            Ok(match self.of(job).await? {
                Needed::Everything => self.awaited_plan.lock().unwrap().map_or(Fate::NoResult, Fate::Awaited),
                Needed::Result { listing } | Needed::Input { listing: Some(listing) } => {
                    Fate::Finalized(Finalization {
                        job,
                        plan: listing.hash,
                        root: listing.hash,
                        listing,
                        bytes: 0,
                    })
                }
                _ if self.is_input_deleted.load(Relaxed) => Fate::InputDeleted,
                _ if self.has_failed.load(Relaxed) => Fate::NoResult,
                Needed::Nothing | Needed::Input { listing: None } => Fate::Deleted,
            })
        })
    }

    fn finalize_again(&self, record: Finalization) -> BoxFuture<'_, Result<(), Error>> {
        *self.needed.lock().unwrap() = Some(Needed::Result { listing: record.listing });
        Box::pin(async { Ok(()) })
    }

    fn is_contested(&self) -> BoxFuture<'_, bool> {
        Box::pin(async { false })
    }

    fn is_backing_up(&self) -> BoxFuture<'_, Result<bool, Error>> {
        async { Ok(self.is_backing_up.load(Relaxed)) }.boxed()
    }

    fn input(&self, job: JobId) -> BoxFuture<'_, Result<(Needed, Vec<PieceRef>), Error>> {
        if self.forgets_before_input.load(Relaxed) {
            return async { Ok((Needed::Everything, Vec::new())) }.boxed();
        }
        let input = if job == JOB { self.input.lock().unwrap().clone() } else { Vec::new() };
        async move { Ok((self.of(job).await?, input)) }.boxed()
    }
}

impl Cluster {
    /// Nothing happens in the background until [`Cluster::maintain`].
    pub fn of(notaries: u8) -> Self {
        Self::with_input_copies(notaries, None)
    }

    pub fn with_input_copies(notaries: u8, input_copies: Option<usize>) -> Self {
        let world = Arc::<World>::default();
        let peers: Vec<_> = (0..notaries).map(|at| world.clone().serve(at.into())).collect();
        let (dir, ids, nodes) =
            (TempDir::new().unwrap(), peers.iter().map(|peer| peer.id).collect(), vec![None; peers.len()]);
        let mut cluster = Self {
            dir,
            ids,
            peers,
            nodes,
            maintenance: BTreeMap::new(),
            input_copies,
            sites: Vec::new(),
            world,
        };
        cluster.ledger_says(Some(Needed::Everything));
        (0..notaries).for_each(|at| cluster.start(at.into()));
        cluster
    }

    /// The notaries are dealt to the sites in turn.
    pub fn at_sites(notaries: u8, sites: usize) -> Self {
        let mut cluster = Self::of(notaries);
        cluster.sites =
            (0..sites).map(|site| cluster.ids[site..].iter().step_by(sites).copied().collect()).collect();
        (0..notaries).for_each(|at| cluster.start(at.into()));
        cluster
    }

    pub fn start(&mut self, at: usize) {
        let store =
            Store::on_disks_with_checklist(&self.dir(at), Some(&self.checklist(at)), &key(at), &self.peers)
                .unwrap();
        self.nodes[at] = Some(Arc::new(store.with_input_copies(self.input_copies).at_sites(&self.sites)));
        self.thaw(at);
    }

    /// Restarts a node with settings of this revision, which name only the first `known` notaries.
    pub fn start_with_settings(&mut self, at: usize, revision: u64, known: usize) {
        let store = Store::on_disks(&self.dir(at), &key(at), &self.peers[..known]).unwrap();
        self.nodes[at] = Some(Arc::new(store.at_revision(revision)));
        self.thaw(at);
    }

    pub fn maintain(&mut self, at: usize) {
        let (store, world) = (self.nodes[at].clone().unwrap(), self.world.clone());
        self.maintenance.insert(at, tokio::spawn(async move { store.maintain(&*world).await }));
    }

    pub fn stop(&mut self, at: usize) {
        self.world.links.lock().unwrap().remove(&at);
        self.maintenance.remove(&at).iter().for_each(JoinHandle::abort);
        self.nodes[at] = None;
    }

    /// The disk is moved aside, since writes in flight may still be landing on it.
    pub fn destroy(&mut self, at: usize) {
        self.stop(at);
        fs::rename(self.dir(at), TempDir::new_in(&self.dir).unwrap().keep()).unwrap();
    }

    pub fn freeze(&self, at: usize) {
        self.world.links.lock().unwrap().insert(at, Link::Frozen);
    }

    pub fn hold_listings(&self, at: usize) {
        self.world.links.lock().unwrap().insert(at, Link::Holding("/store/copies", self.node(at).routes()));
    }

    pub fn hold_departures(&self, at: usize) {
        self.world
            .links
            .lock()
            .unwrap()
            .insert(at, Link::Holding("/store/departures", self.node(at).routes()));
    }

    pub fn hold_writes(&self, at: usize) {
        self.world.links.lock().unwrap().insert(at, Link::Holding("/store/objects", self.node(at).routes()));
    }

    /// Waits until a request has reached the frozen node `at`, and takes it.
    pub async fn stalled_request(&self, at: usize) -> HeldRequest {
        let held = &self.world.held_requests;
        let position = || held.lock().unwrap().iter().position(|(to, _)| *to == at);
        until(|| position().is_some()).await;
        let position = position().unwrap();
        held.lock().unwrap().remove(position).1
    }

    /// Has node `at` answer this request.
    pub fn answer(&self, at: usize, HeldRequest { request, reply }: HeldRequest) {
        tokio::spawn(self.node(at).routes().oneshot(request).map(|Ok(response)| reply.send(response)));
    }

    /// Has node `at` carry out one request, and leaves it to the test whether the reply arrives.
    pub async fn carry_out(&self, at: usize, HeldRequest { request, reply }: HeldRequest) -> ReplyInFlight {
        let Ok(response) = self.node(at).routes().oneshot(request).await;
        ReplyInFlight { response, reply }
    }

    /// Whether each of these nodes says that it holds all of its share.
    pub fn are_complete(&self, nodes: impl IntoIterator<Item = usize>) -> bool {
        nodes.into_iter().all(|at| self.node(at).health().is_complete())
    }

    pub fn thaw(&self, at: usize) {
        self.world.links.lock().unwrap().insert(at, Link::Up(self.node(at).routes()));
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

    pub fn checklist(&self, at: usize) -> PathBuf {
        self.dir(at).with_extension("checklist")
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
