//! Real notaries and workers on loopback, driven one attempt at a time.

use std::{
    collections::BTreeMap,
    fs,
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use assay_api::{
    Problem,
    notary::{HEALTH_PATH, Health, bearer, part_path},
};
use assay_commitment::{Hash, PieceRef, SecretKey, Signed};
use assay_dataflow::{JobId, Pipeline, TaskId};
use assay_notary::{Config, NotaryNode};
use assay_p2p::Endpoint;
use assay_ports::free_address;
use assay_protocol::{
    Access, Answer, Assignment, AttemptId, AttemptKind, ClientCapability, Finding, Member, Peer, Report,
    Roster, Source, StorageAck, StorageState, TableLocation, ToRunner,
};
use assay_runner::{Membership, Peers, Runner, RunnerSetup};
use assay_store::Kind;
use reqwest::{Method, RequestBuilder};
use tempfile::TempDir;
use tokio::{runtime::Runtime, sync::oneshot};

use crate::{
    coordinator::{self, Awaited, Coordinator},
    toy::{self, Lie, Toy},
};

/// It only turns a hang into a failure.
pub const TIMEOUT: Duration = Duration::from_secs(180);

pub struct Grid {
    pub job: JobId,
    pub key: SecretKey,
    pub configs: Vec<Config>,
    pub coordinator: Arc<Mutex<Coordinator>>,
    pub pipeline: Arc<Pipeline>,
    /// How many the next job will have.
    pub mappers: u32,
    pub has_joint_seals: bool,
    pub parts: Vec<PieceRef>,
    pub outputs: BTreeMap<TaskId, Source>,
    pub tally_round: u8,
    pub is_patient: bool,
    pub granted_bytes: u64,
    notaries: Vec<Option<Process>>,
    workers: Vec<Runner>,
    http: reqwest::Client,
    dir: TempDir,
}

/// A notary on a runtime of its own, so that dropping it stops all of it at once, as a kill does.
struct Process(Option<Runtime>);

impl Drop for Process {
    fn drop(&mut self) {
        let runtime = self.0.take();
        std::thread::spawn(|| drop(runtime)).join().unwrap();
    }
}

pub fn new_key() -> SecretKey {
    SecretKey::from_bytes(rand::random())
}

impl Grid {
    pub async fn start(notaries: usize) -> Self {
        let mut grid = Self::plan(notaries).await;
        for at in 0..notaries {
            grid.start_notary(at).await.unwrap();
        }
        grid
    }

    /// Leaves the notaries to be configured and started.
    pub async fn plan(notaries: usize) -> Self {
        #[allow(deprecated, reason = "the provider that the binary uses")]
        rustls::crypto::ring::default_provider().install_default().ok();
        let (key, dir, job) = (new_key(), TempDir::new().unwrap(), JobId::new(rand::random(), 0, 0));
        let (server, coordinator_key) =
            (assay_https::Server::bind(([127, 0, 0, 1], 0).into(), None).await.unwrap(), new_key());
        let member = |peer| Member { name: String::new(), peer, url: String::new() };
        let identities: Vec<_> = (0..notaries).map(|_| (new_key(), free_address())).collect();
        let roster = Roster {
            changes: Default::default(),
            permanent_address: None,
            grid_key: key.id(),
            coordinators: vec![member(Peer::open(coordinator_key.id(), vec![server.address().unwrap()]))],
            notaries: identities.iter().map(|(key, at)| member(Peer::open(key.id(), vec![*at]))).collect(),
        };
        let configure = |(key, at): (SecretKey, SocketAddr)| {
            let dir = dir.path().join(key.id().to_string());
            Config { cores: Some(2), ..Config::new(key, Hash([9; 32]), dir, at, at, roster.clone()) }
        };
        let (coordinator, pipeline) = (Arc::<Mutex<Coordinator>>::default(), Arc::new(toy::pipeline(0)));
        tokio::spawn(coordinator::serve(coordinator.clone(), server, coordinator_key, roster.clone()));
        let grid = Self {
            job,
            key,
            configs: identities.into_iter().map(configure).collect(),
            coordinator,
            mappers: pipeline.stage(0).tasks,
            has_joint_seals: false,
            pipeline,
            parts: Vec::new(),
            outputs: BTreeMap::new(),
            tally_round: 0,
            is_patient: false,
            granted_bytes: u64::MAX,
            notaries: (0..notaries).map(|_| None).collect(),
            workers: Vec::new(),
            http: reqwest::Client::builder().no_proxy().pool_max_idle_per_host(0).build().unwrap(),
            dir,
        };
        grid.set_state(StorageState::Uploading { draft: grid.pipeline.clone() });
        grid
    }

    /// If all notaries then run, it waits until each takes requests. They may still be catching up.
    pub async fn start_notary(&mut self, at: usize) -> anyhow::Result<()> {
        self.launch_notary(at).await?;
        let is_catching_up =
            |why: &str| why.starts_with("catching up") || why.starts_with("checking which copies");
        if self.notaries.iter().all(Option::is_some) {
            for at in 0..self.notaries.len() {
                self.until_health(at, |why| why.is_none_or(is_catching_up)).await;
            }
        }
        Ok(())
    }

    /// `is_awaited` is told why the notary is not ready.
    pub async fn until_health(&self, at: usize, is_awaited: impl Fn(Option<&str>) -> bool) {
        let deadline = Instant::now() + TIMEOUT;
        loop {
            let health = self.bare_request(at, Method::GET, HEALTH_PATH).send().await.unwrap();
            let Health { not_ready, .. } = health.json().await.unwrap();
            if is_awaited(not_ready.as_deref()) {
                return;
            }
            assert!(Instant::now() < deadline, "notary {at} still says {not_ready:?}");
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }

    pub async fn launch_notary(&mut self, at: usize) -> anyhow::Result<()> {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        let (config, process) = (self.configs[at].clone(), Process(Some(runtime)));
        let started = process.0.as_ref().unwrap().spawn(async {
            NotaryNode::start(config, Arc::new(Toy::default()))
                .await
                .map(|node| drop(tokio::spawn(node.run())))
        });
        started.await??;
        self.notaries[at] = Some(process);
        Ok(())
    }

    pub fn stop_notary(&mut self, at: usize) {
        self.notaries[at] = None;
        assay_ports::await_spawns();
        self.coordinator.lock().unwrap().sessions.remove(&self.notary(at).id);
    }

    pub fn destroy_notary(&mut self, at: usize) {
        self.stop_notary(at);
        fs::remove_dir_all(&self.configs[at].dir).unwrap();
    }

    pub fn notary(&self, at: usize) -> Peer {
        self.configs[0].roster.notaries[at].peer.clone()
    }

    pub async fn worker(&mut self, lie: Option<Lie>) -> Peer {
        let key = new_key();
        let endpoint = Endpoint::bind(&assay_p2p::Config::loopback(), &key).unwrap();
        let (peer, dir) = (endpoint.peer(), self.dir.path().join(key.id().to_string()));
        let membership = Membership::Invited(self.configs[0].roster.invitation(Hash([0; 32])));
        let role = Arc::new(Peers::new(endpoint.clone()));
        self.workers.push(
            Runner::start(RunnerSetup::new(key, dir, Arc::new(Toy(lie)), membership, role)).await.unwrap(),
        );
        peer
    }

    pub fn set_state(&self, state: StorageState) {
        self.coordinator.lock().unwrap().jobs.insert(self.job, state);
    }

    pub fn capability(&self, access: Access) -> ClientCapability {
        ClientCapability { job: self.job, access, submitter: "lab".into(), expires: u64::MAX }
    }

    pub fn bare_request(&self, notary: usize, method: Method, path: &str) -> RequestBuilder {
        self.http.request(method, format!("http://{}{path}", self.configs[notary].http))
    }

    pub fn request(&self, notary: usize, method: Method, path: &str, access: Access) -> RequestBuilder {
        self.bare_request(notary, method, path).bearer_auth(bearer(&self.key.sign(self.capability(access))))
    }

    /// Sends a part, and checks the storage acknowledgement.
    pub async fn upload(&self, notary: usize, part: &[u8]) -> Result<PieceRef, Problem> {
        let (job, piece) = (self.job, PieceRef::of(part));
        let request = self.request(notary, Method::PUT, &part_path(job, piece), Access::Upload);
        let response = request.body(part.to_vec()).send().await.unwrap();
        if !response.status().is_success() {
            return Err(response.json().await.unwrap());
        }
        let ack: Signed<StorageAck> = response.json().await.unwrap();
        assert_eq!(ack.verify(self.notary(notary).id).unwrap(), &StorageAck::bare(job, piece));
        Ok(piece)
    }

    /// Uploads the parts to each notary in turn, and starts the job.
    pub async fn submit(&mut self, parts: &[Vec<u8>]) {
        let mut names = Vec::new();
        for (at, part) in parts.iter().enumerate() {
            names.push(self.upload(at % self.configs.len(), part).await.unwrap());
        }
        self.begin(names);
    }

    pub fn begin(&mut self, parts: Vec<PieceRef>) {
        let mut pipeline = toy::pipeline(parts.len() as u32);
        pipeline.stages[0].tasks = self.mappers;
        if self.has_joint_seals {
            toy::seal_jointly(&mut pipeline);
        }
        self.pipeline = Arc::new(pipeline);
        self.parts = parts;
        self.set_state(StorageState::Running {
            included: Vec::new(),
            draft: self.pipeline.clone(),
            pipeline: self.pipeline.clone(),
            splits: assay_dataflow::Splits::planned(&self.pipeline, self.parts.clone()).into(),
        });
    }

    pub fn assignment(&self, kind: AttemptKind, task: TaskId) -> Assignment {
        let part = |index| {
            let table = assay_commitment::PieceTable(vec![self.parts[index as usize]]);
            Source { index, root: table.root(), table: Some(table), holders: Vec::new() }
        };
        let sources: Vec<_> = match (kind.runs_kernel(), task.stage) {
            (false, _) if kind.is_joint_seal(&self.pipeline, task) => {
                self.pipeline.consumers(task).map(|consumer| self.outputs[&consumer].clone()).collect()
            }
            (false, _) => self.outputs.get(&task).cloned().into_iter().collect(),
            (true, 0) => self.pipeline.reads(task).producers.map(part).collect(),
            (true, _) => {
                self.pipeline.producers(task).map(|producer| self.outputs[&producer].clone()).collect()
            }
        };
        Assignment {
            job: self.job,
            task,
            attempt: AttemptId(rand::random()),
            kind,
            pipeline: self.pipeline.clone(),
            awaits_close: false,
            sources: sources.into(),
            replaces: self.outputs.get(&task).map(|output| output.root),
            tally_round: self.tally_round,
            diagnose: kind == AttemptKind::Adjudicate,
            is_patient: self.is_patient,
            granted_bytes: self.granted_bytes,
            kept: Default::default(),
            attachment_holders: Vec::new(),
            plan: Default::default(),
        }
    }

    pub async fn tell(&self, runner: &Peer, message: ToRunner) {
        until(|| self.coordinator.lock().unwrap().sessions.contains_key(&runner.id)).await;
        self.coordinator.lock().unwrap().sessions[&runner.id].send(message).unwrap();
    }

    pub async fn attempt(&self, runner: &Peer, kind: AttemptKind, task: TaskId) -> Report {
        let report = self.assign(runner, kind, task).await;
        tokio::time::timeout(TIMEOUT, report).await.expect("the attempt hangs").unwrap()
    }

    async fn assign(&self, runner: &Peer, kind: AttemptKind, task: TaskId) -> oneshot::Receiver<Report> {
        let (assignment, (waiter, report)) = (Box::new(self.assignment(kind, task)), oneshot::channel());
        let capability = Box::new(self.key.sign(assignment.capability(runner.id, 0)));
        until(|| self.coordinator.lock().unwrap().sessions.contains_key(&runner.id)).await;
        let (attempt, message) = (assignment.attempt, ToRunner::Assign { assignment, capability });
        let mut coordinator = self.coordinator.lock().unwrap();
        coordinator.sessions[&runner.id].send(message.clone()).unwrap();
        coordinator.awaited.insert(attempt, Awaited { runner: runner.id, message, waiter });
        report
    }

    /// Has a worker run a task, and takes its answer for the task's output.
    pub async fn produce(&mut self, worker: &Peer, task: TaskId) -> Answer {
        let answer = match self.attempt(worker, AttemptKind::Produce, task).await {
            Report::Answer(answer) => *answer,
            other => panic!("{other:?}"),
        };
        let table = if let TableLocation::Inline(table) = &answer.table { Some(table.clone()) } else { None };
        let (root, holders) = (answer.commitment.body.root, vec![worker.clone()]);
        self.outputs.insert(task, Source { index: task.index, root, table, holders });
        answer
    }

    pub async fn produce_stage(&mut self, worker: &Peer, stage: u8) {
        for task in self.stage(stage) {
            self.produce(worker, task).await;
        }
    }

    pub fn stage(&self, stage: u8) -> Vec<TaskId> {
        self.pipeline.tasks().filter(|task| task.stage == stage).collect()
    }

    pub async fn finding(&self, notary: usize, kind: AttemptKind, task: TaskId) -> Finding {
        match self.attempt(&self.notary(notary), kind, task).await {
            Report::Finding { finding, .. } => finding,
            other => panic!("{other:?}"),
        }
    }

    pub async fn seal_holds(&self, notary: usize, task: TaskId) -> bool {
        let Finding::Sealed { root, tally_round, holds } =
            self.finding(notary, AttemptKind::Seal, task).await
        else {
            panic!("a seal ends in another finding")
        };
        assert_eq!((root, tally_round), (self.outputs[&task].root, self.tally_round));
        holds
    }

    /// The names of the objects of one kind in a notary's store.
    pub fn stored(&self, notary: usize, kind: Kind) -> Vec<Hash> {
        let keys = assay_store::inventory(&self.configs[notary].dir.join("store")).into_iter();
        keys.filter(|key| (key.job, key.kind) == (self.job, kind)).map(|key| key.name).collect()
    }

    /// The files that hold them.
    pub fn files(&self, notary: usize, kind: &str) -> Vec<PathBuf> {
        files_under(&self.configs[notary].dir.join(format!("store/{}/{kind}", self.job)))
    }
}

pub fn files_under(path: &Path) -> Vec<PathBuf> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().flat_map(|entry| files_under(&entry.path())).collect(),
        Err(_) => path.is_file().then(|| path.to_owned()).into_iter().collect(),
    }
}

/// Bytes that the toy accepts.
pub fn parts(count: usize, bytes: usize) -> Vec<Vec<u8>> {
    let part = |seed: usize| {
        let mut part = vec![0; bytes];
        blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof().fill(&mut part);
        part.iter().map(|&byte| byte.max(1)).collect()
    };
    (0..count).map(part).collect()
}

pub async fn until(holds: impl Fn() -> bool) {
    let waiting = async {
        while !holds() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, waiting).await.expect("it never came to pass");
}

#[tokio::test]
async fn a_grid_has_started_only_once_its_notaries_know_the_keys() {
    let mut grid = Grid::plan(1).await;
    grid.coordinator.lock().unwrap().rosters_to_withhold = 30;
    grid.start_notary(0).await.unwrap();
    grid.upload(0, b"part").await.unwrap();
}

#[tokio::test]
async fn an_attempt_that_was_lost_with_a_session_is_assigned_again() {
    let mut grid = Grid::start(1).await;
    grid.submit(&parts(5, 100)).await;
    grid.stop_notary(0);
    let (dead_session, _unread) = tokio::sync::mpsc::unbounded_channel();
    grid.coordinator.lock().unwrap().sessions.insert(grid.notary(0).id, dead_session);
    let report = grid.assign(&grid.notary(0), AttemptKind::Adjudicate, TaskId::new(0, 0)).await;
    grid.start_notary(0).await.unwrap();
    let report = tokio::time::timeout(TIMEOUT, report).await.expect("the attempt hangs").unwrap();
    assert!(matches!(report, Report::Finding { finding: Finding::Ran { .. }, .. }), "{report:?}");
}
