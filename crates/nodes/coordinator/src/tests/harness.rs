//! Three real coordinators in one process, and runners that say only what a test tells them to.

use std::{sync::Arc, time::Duration};

use assay_commitment::{Hash, Piece, PieceRef, PieceTable, SecretKey};
use assay_dataflow::{Edge, Extra, JobId, Pipeline, ProgramRef, ProofMethod, Risk, Stage};
use assay_https::{Client, Stream, read_frame, write_frame};
use assay_ledger::{Admin, AuditPolicy, Command, Outcome, Submission, UnixTime, Upload};
use assay_ports::free_address;
use assay_program::{Catalog, Fault, Program};
use assay_protocol::{
    Answer, Assignment, Build, Commitment, Inventory, Join, Member, Peer, Report, Roster, TableLocation,
    ToCoordinator, ToRunner, coordinator_path, manifest,
};
use tokio::{
    io::ReadHalf,
    sync::{mpsc, watch},
    time::timeout,
};
use tokio_util::task::AbortOnDropHandle;

use crate::{Config, Coordinator, shared::Shared};

pub const JOB: JobId = JobId(1);
pub const TEST_TIMEOUT: Duration = Duration::from_secs(60);
const HEARTBEAT: Duration = Duration::from_millis(100);

pub fn fresh_key() -> SecretKey {
    SecretKey::from_bytes(rand::random())
}

pub async fn until(mut holds: impl FnMut() -> bool) {
    let waiting = async {
        while !holds() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(TEST_TIMEOUT, waiting).await.expect("it never came true");
}

pub struct Grid {
    pub roster: Roster,
    pub notary: SecretKey,
    coordinators: Vec<Option<Coordinator>>,
    _dir: tempfile::TempDir,
}

pub struct NoPrograms;

impl Catalog for NoPrograms {
    fn programs(&self) -> Vec<(&'static str, u32)> {
        Vec::new()
    }

    fn load(&self, _: &Pipeline, _: &[Piece]) -> Result<Arc<dyn Program>, Fault> {
        Err(std::io::Error::other("these tests run nothing").into())
    }
}

impl Grid {
    pub async fn start() -> Self {
        let (dir, grid_key, notary) = (tempfile::tempdir().unwrap(), fresh_key(), fresh_key());
        let keys = [fresh_key(), fresh_key(), fresh_key()];
        let (coordinators, notaries) = (keys.iter().map(member).collect(), vec![member(&notary)]);
        let roster = Roster::new(grid_key.id(), coordinators, notaries);
        let (mut coordinators, raft_peers) = (Vec::new(), [(); 3].map(|()| free_address()));
        for (key, member) in keys.into_iter().zip(&roster.coordinators) {
            let (dir, bind) = (dir.path().join(&member.name), member.peer.addresses[0]);
            let config = Config::new(
                key,
                grid_key.clone(),
                "x".repeat(16),
                dir,
                bind,
                raft_peers.into(),
                roster.clone(),
            );
            crate::format(&config).unwrap();
            coordinators.push(Some(Coordinator::start(config, Arc::new(NoPrograms)).await.unwrap()));
        }
        let grid = Self { roster, notary, coordinators, _dir: dir };
        until(|| (0..3).all(|member_id| grid.node(member_id).view().gateways.len() == 3)).await;
        grid
    }

    pub fn node(&self, member_id: usize) -> &Shared {
        &self.coordinators[member_id].as_ref().unwrap().shared
    }

    pub fn leader(&self) -> usize {
        self.node(0).replica.leader().borrow().unwrap().member_id
    }

    pub fn follower(&self) -> usize {
        (self.leader() + 1) % 3
    }

    pub fn crash(&mut self, member_id: usize) {
        self.coordinators[member_id] = None;
    }

    pub fn take(&mut self, member_id: usize) -> Coordinator {
        self.coordinators[member_id].take().unwrap()
    }

    /// Stops every coordinator, does `meanwhile` to each one's folder, and starts them again.
    pub async fn restart(&mut self, meanwhile: impl Fn(&std::path::Path)) {
        let mut configs = Vec::new();
        for coordinator in self.coordinators.drain(..).flatten() {
            configs.push(coordinator.shared.config.clone());
            coordinator.shutdown().await;
        }
        for config in configs {
            meanwhile(&config.dir);
            // The threads that held its ports end in their own time.
            let start = async || loop {
                match Coordinator::start(config.clone(), Arc::new(NoPrograms)).await {
                    Ok(coordinator) => break coordinator,
                    Err(_) => tokio::time::sleep(Duration::from_millis(50)).await,
                }
            };
            self.coordinators
                .push(Some(tokio::time::timeout(Duration::from_secs(30), start()).await.unwrap()));
        }
        until(|| (0..3).all(|member_id| self.node(member_id).view().gateways.len() == 3)).await;
    }

    /// Keeps every thread that serves runners busy, on all coordinators but one, until the result is dropped.
    pub async fn swamp_all_but(&self, spared: usize) -> impl Sized + use<> {
        let mut releases = Vec::new();
        let swamped =
            self.coordinators.iter().flatten().filter(|node| node.shared.config.member_id() != spared);
        for threads in swamped.map(|node| node._threads.runners()) {
            for _ in 0..threads.metrics().num_workers() {
                let ((release, released), (begin, begun)) =
                    (std::sync::mpsc::channel::<()>(), tokio::sync::oneshot::channel());
                threads.spawn(async move { _ = (begin.send(()), released.recv()) });
                begun.await.unwrap();
                releases.push(release);
            }
        }
        releases
    }

    pub async fn commit(&self, command: Command) {
        let outcome = self.node(0).replica.propose(command).await.unwrap();
        assert!(matches!(outcome, Outcome::Done | Outcome::Opened(_)), "{outcome:?}");
    }

    /// Returns the secret.
    pub async fn invite(&self, expires: Option<UnixTime>) -> Hash {
        let secret = Hash(rand::random());
        let (invitation, account) = (Hash::of(&secret.0), secret.to_string());
        self.commit(Command::Admin(Admin::Invite { invitation, account, expires })).await;
        secret
    }

    /// Submits [`JOB`]: one stage, never audited.
    pub async fn submit(&self, tasks: u32) {
        self.submit_proven_by(tasks, ProofMethod::FullAudit(0)).await;
    }

    pub async fn submit_proven_by(&self, tasks: u32, proof_method: ProofMethod) {
        let (edge, extras) = (Edge::FanIn, vec![Extra::File("{}".into())]);
        let stage = Stage {
            name: "only".into(),
            tasks,
            edge,
            extras,
            output_bytes_max: 1,
            budget: None,
            proof_method,
        };
        let program = ProgramRef {
            name: "none".into(),
            version: 1,
            params: "{}".into(),
            attachments: vec![],
            seals: Vec::new(),
        };
        let pipeline = Pipeline {
            program,
            parts: tasks,
            input_ends: Vec::new(),
            stages: vec![stage],
            risk: Risk::default(),
        };
        let (draft, fingerprint) = (Arc::new(pipeline.clone()), Hash::of(b""));
        self.commit(Command::Open(
            Upload {
                job: JOB,
                key: "key".into(),
                fingerprint,
                draft,
                owner: String::new(),
                opened: 0,
                expected_bytes: 0,
                sources: Vec::new(),
            }
            .into(),
        ))
        .await;
        let (parts, audits) = (vec![PieceRef::of(b""); tasks as usize], AuditPolicy::Fixed(0.0));
        self.commit(Command::Submit(Submission::bare(JOB, pipeline, parts, audits).into())).await;
    }

    pub async fn dial(&self, member_id: usize, key: SecretKey, join: Join) -> Runner {
        let client = Client::new(&key, Default::default());
        let stream =
            client.open_stream(&self.roster.coordinators[member_id].peer, coordinator_path::SESSION).await;
        let (from, mut to) = tokio::io::split(stream.unwrap());
        let (outbox, mut queue) = mpsc::unbounded_channel();
        outbox.send(ToCoordinator::Join(join)).unwrap();
        let (speaks, mut may_speak) = watch::channel(true);
        let voice = AbortOnDropHandle::new(tokio::spawn(async move {
            while let Some(message) =
                timeout(HEARTBEAT, queue.recv()).await.unwrap_or(Some(ToCoordinator::Heartbeat))
            {
                let _ = may_speak.wait_for(|&may| may).await;
                let _ = write_frame(&mut to, &message).await;
            }
        }));
        Runner { key, client, speaks, outbox, from, _voice: voice }
    }

    /// A runner that has been welcomed, and has given an empty inventory.
    pub async fn join(&self, member_id: usize, key: SecretKey, invitation: Option<Hash>) -> Runner {
        let mut runner = self.dial(member_id, key, Join { build: build(), invitation }).await;
        assert!(matches!(runner.hear().await, Some(ToRunner::Welcome(_))));
        assert_eq!(runner.hear().await, Some(ToRunner::TakeInventory));
        runner.say(ToCoordinator::Inventory(runner.inventory()));
        runner
    }
}

/// The build of a runner that has the program of [`JOB`].
pub fn build() -> Build {
    Build::current([("none", 1)])
}

fn member(key: &SecretKey) -> Member {
    let peer = Peer::open(key.id(), vec![free_address()]);
    Member { name: key.id().to_string(), peer, url: String::new() }
}

pub struct Runner {
    pub key: SecretKey,
    pub client: Client,
    pub speaks: watch::Sender<bool>,
    outbox: mpsc::UnboundedSender<ToCoordinator>,
    from: ReadHalf<Stream>,
    _voice: AbortOnDropHandle<()>,
}

impl Runner {
    pub fn say(&self, message: ToCoordinator) {
        self.outbox.send(message).unwrap();
    }

    /// The next message that is not a heartbeat, or `None` once the session has ended.
    pub async fn hear(&mut self) -> Option<ToRunner> {
        let next = async {
            loop {
                match read_frame(&mut self.from, 1 << 20).await.ok() {
                    Some(ToRunner::Heartbeat(_)) => {}
                    message => return message,
                }
            }
        };
        timeout(TEST_TIMEOUT, next).await.expect("nothing was heard")
    }

    /// Waits until it is told a heartbeat interval that `is_awaited`.
    pub async fn await_heartbeat(&mut self, is_awaited: impl Fn(Duration) -> bool) {
        let told = async {
            while !matches!(read_frame(&mut self.from, 1 << 20).await.unwrap(), ToRunner::Heartbeat(it) if is_awaited(it))
            {
            }
        };
        timeout(TEST_TIMEOUT, told).await.expect("it was never told")
    }

    pub fn inventory(&self) -> Inventory {
        Inventory {
            peer: Peer::open(self.key.id(), Vec::new()),
            cores: 1,
            disk_bytes: u64::MAX,
            offer: Default::default(),
            running: vec![],
            holding: vec![],
        }
    }
}

pub fn answer(signer: &SecretKey, assignment: &Assignment) -> ToCoordinator {
    let Assignment { job, task, attempt, .. } = *assignment;
    let table = PieceTable(vec![PieceRef::of(b"")]);
    let (program, manifest) =
        (assignment.pipeline.program.digest(), manifest(assignment.sources.iter().map(|s| s.root)));
    let commitment = signer.sign(Commitment { job, task, attempt, program, manifest, root: table.root() });
    ToCoordinator::Report(Report::Answer(Box::new(Answer {
        commitment,
        table: TableLocation::Inline(table),
    })))
}
