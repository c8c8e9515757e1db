//! The harness: real runners on loopback, with the test playing both coordinators.

use std::{
    collections::HashMap,
    fs,
    path::PathBuf,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use assay_commitment::{Hash, NodeId, Piece, PieceTable, SecretKey, Signed};
use assay_dataflow::{JobId, TaskId};
use assay_https::{NodeRoutes, Server, Stream, StreamListener, read_frame, write_frame};
use assay_limits::RateLimiter;
use assay_notary::NotaryRole;
use assay_p2p::{Config, Endpoint};
use assay_protocol::{
    Answer, Assignment, AttemptId, AttemptKind, FailureKind, FetchCapability, Inventory, Member, Missing,
    Peer, Report, Roster, Source, TableLocation, ToCoordinator, ToRunner, Welcome, coordinator_path,
};
use assay_runner::{Limits, Membership, Peers, Role, Runner, RunnerSetup};
use axum::Router;
use tempfile::TempDir;
use tokio::{sync::mpsc, time::timeout};
use tokio_util::task::AbortOnDropHandle;

use super::toy::{self, MemoryNotary, Toy};

pub const JOB: JobId = JobId(7);
/// The grid's clock, which is decades from that of the machine.
pub const TIME: u64 = 1_000_000;
const HEARTBEAT: Duration = Duration::from_millis(500);
/// Only turns a hang into a failure.
pub const HANG: Duration = Duration::from_secs(120);

pub struct Grid {
    pub key: SecretKey,
    pub roster: Roster,
    pub notary_service: Arc<MemoryNotary>,
    coordinators: [(Peer, StreamListener); 2],
    attempts: AtomicU64,
    pub sessions: Sessions,
    /// The upload limit of the next runner.
    upload: RateLimiter,
}

/// Where to pass a summons on to each runner, and who has been summoned without having a session.
#[derive(Clone, Default)]
pub struct Sessions {
    down: Arc<Mutex<HashMap<NodeId, mpsc::UnboundedSender<ToRunner>>>>,
    pub summoned_in_vain: Arc<Mutex<Vec<NodeId>>>,
}

/// A runner, and the coordinator's end of its session.
pub struct Node {
    pub runner: Runner,
    pub key: SecretKey,
    pub inventory: Inventory,
    pub coordinator: usize,
    pub dir: TempDir,
    toy: Toy,
    session: Session,
}

pub struct Session {
    down: mpsc::UnboundedSender<ToRunner>,
    up: mpsc::UnboundedReceiver<ToCoordinator>,
    is_muted: Arc<AtomicBool>,
    pump: AbortOnDropHandle<()>,
}

pub fn new_key() -> SecretKey {
    SecretKey::from_bytes(rand::random())
}

pub async fn bind(key: &SecretKey) -> Endpoint {
    Endpoint::bind(&Config::loopback(), key).unwrap()
}

async fn coordinator() -> (Peer, StreamListener) {
    let (key, (listener, route)) = (new_key(), StreamListener::new(64));
    let server = Server::bind(([127, 0, 0, 1], 0).into(), None).await.unwrap();
    let peer = Peer::open(key.id(), vec![server.address().unwrap()]);
    let routes = NodeRoutes::new(key, Router::new().route(coordinator_path::SESSION, route));
    tokio::spawn(server.with_nodes(routes).serve(Router::new()));
    (peer, listener)
}

/// The setup of a worker that the harness does not start.
pub async fn worker_setup(
    key: SecretKey,
    dir: PathBuf,
    invitation: assay_protocol::Invitation,
) -> RunnerSetup {
    let role = Arc::new(Peers::new(bind(&key).await));
    RunnerSetup::new(key, dir, Arc::new(Toy::default()), Membership::Invited(invitation), role)
}

pub fn noise(seed: u32, bytes: usize) -> Vec<u8> {
    let mut noise = vec![0; bytes];
    blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof().fill(&mut noise);
    noise
}

/// So little memory that every piece goes through the disk.
pub fn low_memory() -> Limits {
    Limits { memory_bytes: 80_000, ..Limits::worker() }
}

impl Grid {
    /// The grid, and its one notary.
    pub async fn start() -> (Self, Node) {
        let coordinators = [coordinator().await, coordinator().await];
        let (key, notary_key) = (new_key(), new_key());
        let server = Server::bind(([127, 0, 0, 1], 0).into(), None).await.unwrap();
        let notary = Peer::open(notary_key.id(), vec![server.address().unwrap()]);
        let member = |peer| Member { name: "node".into(), peer, url: String::new() };
        let roster = Roster {
            changes: Default::default(),
            permanent_address: None,
            grid_key: key.id(),
            coordinators: coordinators.iter().map(|(peer, _)| member(peer.clone())).collect(),
            notaries: vec![member(notary.clone())],
        };
        let notary_service = Arc::new(MemoryNotary {
            key: notary_key.clone(),
            parts: Default::default(),
            tables: Default::default(),
            saving_time: Default::default(),
            disk: Default::default(),
        });
        let (role, router) = NotaryRole::new(notary, notary_service.clone(), 1);
        let routes = NodeRoutes::new(notary_key.clone(), router);
        tokio::spawn(server.with_nodes(routes).serve(Default::default()));
        let (membership, limits) =
            (Membership::Listed(roster.clone()), Limits { cores: 4, ..Limits::worker() });
        let (attempts, sessions, upload) = Default::default();
        let mut grid = Self { key, roster, notary_service, coordinators, attempts, sessions, upload };
        let notary = grid.launch(notary_key, TempDir::new().unwrap(), (membership, role), limits).await;
        (grid, notary)
    }

    pub async fn worker(&mut self) -> Node {
        self.worker_with(Limits::worker()).await
    }

    pub async fn worker_with(&mut self, limits: Limits) -> Node {
        self.worker_from(new_key(), TempDir::new().unwrap(), limits).await
    }

    /// Another worker, with the scratch files that this one would have left.
    pub async fn after_power_cut(&mut self, worker: &Node) -> Node {
        let dir = TempDir::new().unwrap();
        let scratch = dir.path().join("scratch");
        fs::create_dir(&scratch).unwrap();
        for file in worker.files("scratch") {
            fs::copy(&file, scratch.join(file.file_name().unwrap())).unwrap();
        }
        self.worker_from(new_key(), dir, Limits::worker()).await
    }

    pub async fn worker_with_upload(&mut self, bytes_per_second: u64) -> Node {
        self.upload = RateLimiter::new(Some(bytes_per_second));
        self.worker().await
    }

    /// A worker with this role and this upload limiter.
    pub async fn worker_as(&mut self, key: SecretKey, role: Arc<dyn Role>, up: &RateLimiter) -> Node {
        self.upload = up.clone();
        let invited = Membership::Invited(self.roster.invitation(Hash([0; 32])));
        self.launch(key, TempDir::new().unwrap(), (invited, role), Limits::worker()).await
    }

    /// Crashes a worker, and starts it again on its folder.
    pub async fn restart(&mut self, Node { runner, key, dir, .. }: Node) -> Node {
        drop(runner);
        self.worker_from(key, dir, Limits::worker()).await
    }

    async fn worker_from(&mut self, key: SecretKey, dir: TempDir, limits: Limits) -> Node {
        let (endpoint, invited) =
            (bind(&key).await, Membership::Invited(self.roster.invitation(Hash([0; 32]))));
        let role = Arc::new(Peers::new(endpoint.clone()));
        self.launch(key, dir, (invited, role), limits).await
    }

    async fn launch(
        &mut self,
        key: SecretKey,
        dir: TempDir,
        (membership, role): (Membership, Arc<dyn Role>),
        limits: Limits,
    ) -> Node {
        let toy = Toy::default();
        let setup = RunnerSetup::new(key.clone(), dir.path().into(), Arc::new(toy.clone()), membership, role);
        let runner = Runner::start(RunnerSetup { limits, up: std::mem::take(&mut self.upload), ..setup })
            .await
            .unwrap();
        let (coordinator, session, inventory) = self.admit().await;
        Node { runner, key, inventory, coordinator, dir, toy, session }
    }

    /// Ends a runner's session, and lets it find another.
    pub async fn fail_over(&mut self, node: &mut Node) {
        node.session.pump.abort();
        (node.coordinator, node.session, node.inventory) = self.admit().await;
    }

    /// Makes a runner's coordinator fall silent, and lets it find another. Returns the silent session.
    pub async fn fall_silent(&mut self, node: &mut Node) -> Session {
        node.session.is_muted.store(true, Relaxed);
        let (coordinator, session, inventory) = self.admit().await;
        (node.coordinator, node.inventory) = (coordinator, inventory);
        std::mem::replace(&mut node.session, session)
    }

    /// Welcomes the next runner that dials.
    pub async fn admit(&mut self) -> (usize, Session, Inventory) {
        loop {
            let [(_, first), (_, second)] = &mut self.coordinators;
            let (coordinator, (caller, stream)) = tokio::select! {
                opened = first.accept() => (0, opened.unwrap()),
                opened = second.accept() => (1, opened.unwrap()),
            };
            let mut session = Session::over(caller.id, stream, self.sessions.clone());
            let _ = session.down.send(ToRunner::Welcome(Welcome {
                protocol: assay_protocol::PROTOCOLS.newest,
                build: assay_protocol::Build::current([]),
                roster: self.roster.clone().into(),
                heartbeat: HEARTBEAT,
                time: TIME,
            }));
            let _ = session.down.send(ToRunner::TakeInventory);
            // On a busy machine a runner may have tired of this dial already.
            if let Some(ToCoordinator::Inventory(inventory)) = session.up.recv().await {
                return (coordinator, session, inventory);
            }
        }
    }

    pub fn assignment(&self, task: TaskId, kind: AttemptKind, sources: &[Source]) -> Assignment {
        Assignment {
            job: JOB,
            task,
            attempt: AttemptId(self.attempts.fetch_add(1, Relaxed)),
            kind,
            pipeline: toy::pipeline(),
            awaits_close: false,
            sources: Arc::new(sources.to_vec()),
            replaces: None,
            tally_round: 0,
            diagnose: false,
            is_patient: false,
            granted_bytes: 0,
            kept: Default::default(),
            attachment_holders: Vec::new(),
            plan: Default::default(),
        }
    }

    pub fn capability(&self, bearer: &SecretKey, task: TaskId, kind: AttemptKind) -> Signed<FetchCapability> {
        self.key.sign(self.assignment(task, kind, &[]).capability(bearer.id(), TIME))
    }

    pub fn assign(&self, to: &Node, task: TaskId, kind: AttemptKind, sources: &[Source]) -> AttemptId {
        self.give(to, self.assignment(task, kind, sources))
    }

    pub fn give(&self, to: &Node, assignment: Assignment) -> AttemptId {
        let assignment = Box::new(assignment);
        let (attempt, capability) =
            (assignment.attempt, Box::new(self.key.sign(assignment.capability(to.key.id(), TIME))));
        to.tell(ToRunner::Assign { assignment, capability });
        attempt
    }

    pub fn upload(&self, index: u32, part: &[u8]) -> Source {
        let part = Piece::from_bytes(part.to_vec());
        let table = PieceTable(vec![part.name()]);
        self.notary_service.parts.lock().unwrap().insert(part.name(), part);
        Source { index, root: table.root(), table: Some(table), holders: Vec::new() }
    }

    /// Has a worker run one mapper, and returns its output as the consumers would be told of it.
    pub async fn map(&self, worker: &mut Node, index: u32, part: &[u8]) -> Source {
        let attempt =
            self.assign(worker, TaskId::new(0, index), AttemptKind::Produce, &[self.upload(index, part)]);
        let root = worker.answer().await.commitment.body.root;
        worker.tell(ToRunner::End(attempt));
        Source { index, root, table: None, holders: vec![worker.peer()] }
    }
}

impl Sessions {
    fn summon(&self, notary: NodeId, worker: NodeId, id: u64) {
        match self.down.lock().unwrap().get(&worker) {
            Some(down) => drop(down.send(ToRunner::Summoned { notary, id })),
            None => self.summoned_in_vain.lock().unwrap().push(worker),
        }
    }
}

impl Session {
    pub fn is_open(&self) -> bool {
        !self.pump.is_finished()
    }

    fn over(runner: NodeId, stream: Stream, sessions: Sessions) -> Self {
        let ((down, mut to_runner), (from_runner, up)) =
            (mpsc::unbounded_channel(), mpsc::unbounded_channel());
        sessions.down.lock().unwrap().insert(runner, down.clone());
        let is_muted = Arc::new(AtomicBool::new(false));
        let muted = is_muted.clone();
        let pump = tokio::spawn(async move {
            let (mut receive, mut send) = tokio::io::split(stream);
            let listen = async {
                while let Ok(message) = read_frame(&mut receive, 1 << 20).await {
                    match message {
                        ToCoordinator::Heartbeat | ToCoordinator::Join(_) => {}
                        ToCoordinator::Report(Report::Summon { worker, id }) => {
                            sessions.summon(runner, worker, id)
                        }
                        message => drop(from_runner.send(message)),
                    }
                }
            };
            let speak = async {
                loop {
                    let message = timeout(HEARTBEAT / 2, to_runner.recv()).await.ok().flatten();
                    if !muted.load(Relaxed) {
                        let _ =
                            write_frame(&mut send, &message.unwrap_or(ToRunner::Heartbeat(HEARTBEAT))).await;
                    }
                }
            };
            tokio::select! { () = listen => {}, () = speak => {} }
        });
        Self { down, up, is_muted, pump: AbortOnDropHandle::new(pump) }
    }
}

impl Node {
    pub fn peer(&self) -> Peer {
        self.inventory.peer.clone()
    }

    pub fn tell(&self, message: ToRunner) {
        self.session.down.send(message).unwrap();
    }

    pub fn tell_sources(&self, sources: &[Source]) {
        self.tell(ToRunner::Sources { job: JOB, stage: 0, sources: Arc::new(sources.to_vec()) });
    }

    /// The next report, but for those on who can be reached, which come whenever a peer is slow to answer.
    async fn any_report(&mut self) -> Report {
        loop {
            match timeout(HANG, self.session.up.recv()).await {
                Ok(Some(ToCoordinator::Report(Report::Called(_) | Report::Passed(_)))) => {}
                Ok(Some(ToCoordinator::Report(report))) => return report,
                other => panic!("expected a report, and got {other:?}"),
            }
        }
    }

    /// What a notary next says that it has passed between workers.
    pub async fn next_passed(&mut self) -> Vec<assay_protocol::Passed> {
        loop {
            let message = timeout(HANG, self.session.up.recv()).await.unwrap().unwrap();
            if let ToCoordinator::Report(Report::Passed(passed)) = message {
                return passed;
            }
        }
    }

    /// The next report that is not of progress, of pieces' sizes, or of time spent.
    pub async fn report(&mut self) -> Report {
        loop {
            match self.any_report().await {
                Report::Progress(_) | Report::LargePieces { .. } | Report::Spent { .. } => {}
                report => return report,
            }
        }
    }

    /// What the attempt next says that it lacks. Any other kind of report is a failure.
    pub async fn next_progress(&mut self, attempt: AttemptId) -> Missing {
        loop {
            let Report::Progress(reports) = self.any_report().await else { panic!("the attempt went on") };
            if let Some(report) = reports.into_iter().find(|report| report.attempt == attempt) {
                return report.missing;
            }
        }
    }

    /// Waits until the attempt says that it lacks exactly these sources.
    pub async fn expect_missing(&mut self, attempt: AttemptId, sources: &[u32]) {
        while !self.next_progress(attempt).await.sources().eq(sources.iter().copied()) {}
    }

    pub async fn answer(&mut self) -> Answer {
        match self.report().await {
            Report::Answer(answer) => *answer,
            other => panic!("expected an answer, and got {other:?}"),
        }
    }

    /// Why the next attempt was given up. Any other report is a failure.
    pub async fn failure(&mut self) -> FailureKind {
        match self.report().await {
            Report::GaveUp { error, .. } => error.kind,
            other => panic!("expected a failure, and got {other:?}"),
        }
    }

    /// Asserts that the next answer is a reducer's, and has exactly these bytes.
    pub async fn expect_output(&mut self, bytes: &[u8]) -> Answer {
        let answer = self.answer().await;
        assert_eq!(
            answer.table,
            TableLocation::Inline(PieceTable(vec![Piece::from_bytes(bytes.to_vec()).name()]))
        );
        answer
    }

    pub fn runs(&self) -> usize {
        self.toy.0.load(Relaxed)
    }

    pub fn loads(&self) -> usize {
        self.toy.1.load(Relaxed)
    }

    pub fn files(&self, folder: &str) -> Vec<PathBuf> {
        fs::read_dir(self.dir.path().join(folder)).unwrap().map(|entry| entry.unwrap().path()).collect()
    }

    /// Changes a bit in every kilobyte of every file, past the first.
    pub fn corrupt(&self, folder: &str) {
        for path in self.files(folder) {
            let mut bytes = fs::read(&path).unwrap();
            bytes.iter_mut().step_by(1000).skip(1).for_each(|byte| *byte ^= 1);
            fs::write(path, bytes).unwrap();
        }
    }
}

pub async fn eventually(mut holds: impl FnMut() -> bool) {
    let wait = async {
        while !holds() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(HANG, wait).await.expect("it never came about");
}
