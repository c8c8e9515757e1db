//! A whole grid on this machine, each node a process of its own.
//!
//! ```text
//! cluster.json   the nodes, and how to restart each     lies.jsonl   every lie that was told
//! config/        keys and configuration                 logs/        a file for each node
//! nodes/NAME/    a node's disk                          pids/        see `pid_registry`
//! ```

mod changes;
mod churn;
pub(crate) mod cores;
mod faults;
mod jobs;
mod kept_logs;
mod manifest;
mod metrics;
pub(crate) mod pid_registry;
mod ports;
pub(crate) mod process;
pub(crate) mod provisioning;
pub(crate) mod scratch;
mod spec;
pub(crate) mod supervisor;
mod worker_faults;
mod workers;

use std::{
    collections::BTreeMap,
    fs::{self, File},
    ops::Range,
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Command, Stdio},
    thread,
    time::Duration,
};

use anyhow::{Context, Result, bail};
use assay_api::{NodeHealth, NodeState};
use assay_client::{Client, ClientSettings};
use assay_deploy::Grid;
use assay_protocol::Roster;
pub use changes::GridChange;
pub use churn::{Churn, ChurnRate};
pub use manifest::{Manifest, Node, Role};
pub use metrics::Metrics;
use pid_registry::PidRegistry;
pub(crate) use ports::Ports;
pub use process::Process;
use rand::{SeedableRng, rngs::StdRng};
pub use scratch::ScratchDir;
pub use spec::{LinkRates, Spec, bytes_per_second};
pub use worker_faults::WorkerFaults;

use crate::{
    Assay,
    reads::WorkShare,
    waiting::{block_on, pause, until},
};

const START_TIMEOUT: Duration = Duration::from_secs(300);
/// Hundreds of hosts may be asking at once.
const HOST_POLL: Duration = Duration::from_secs(1);
const LOG_TAIL_LINES: usize = 12;

/// What one host runs of a grid.
pub(crate) struct HostSpec {
    pub spec: Spec,
    pub grid: Grid,
    /// The names of the trusted nodes that run here.
    pub trusted: Vec<String>,
    /// This host's place among those that run workers, if it is one.
    pub workers: Option<WorkShare>,
    /// The UDP ports that workers use in turn. With none, the system chooses.
    pub worker_ports: Option<Range<u16>>,
}

/// A running grid whose nodes are children of this process. Dropping it kills every node.
pub struct Cluster {
    assay: Assay,
    dir: PathBuf,
    spec: Spec,
    roster: Roster,
    manifest: Manifest,
    client: Client,
    /// Every process that was ever started, oldest first, by node name. Dead ones are kept for their CPU time.
    processes: BTreeMap<String, Vec<(Role, Process)>>,
    workers_started: usize,
    random: StdRng,
    /// Which of the workers run on this machine.
    share: WorkShare,
    worker_ports: Option<Range<u16>>,
    ports: Option<Ports>,
    scratch: Option<ScratchDir>,
}

impl Cluster {
    /// Starts a cluster in a temporary folder, and returns when every node is ready. Nothing is left behind,
    /// even if this process is killed.
    pub fn start(assay: &Assay, spec: &Spec) -> Result<Self> {
        let scratch = ScratchDir::new(assay)?;
        let mut cluster = Self::start_in(assay, scratch.path(), spec)?;
        cluster.scratch = Some(scratch);
        Ok(cluster)
    }

    pub(crate) fn start_in(assay: &Assay, dir: &Path, spec: &Spec) -> Result<Self> {
        let roles = spec.roles()?;
        let mut ports = Ports::claim()?;
        let grid = provisioning::on_loopback(dir, spec, &mut ports)?;
        let trusted = grid.nodes().map(|node| node.name.clone()).collect();
        let host_spec = HostSpec {
            spec: spec.clone(),
            grid,
            trusted,
            workers: Some(WorkShare::WHOLE),
            worker_ports: None,
        };
        let mut cluster = Self::start_trusted(assay, dir, host_spec)?;
        cluster.ports = Some(ports);
        cluster.await_trusted()?;
        cluster.add_workers(&roles)?;
        cluster.await_workers(
            roles.iter().map(|liar| liar.as_ref().map_or(1, |it| it.kind.identities())).sum(),
        )?;
        Ok(cluster)
    }

    /// Starts one host's nodes of a larger grid. If it has workers, it waits for coordinators to invite them.
    pub(crate) fn start_host(assay: &Assay, dir: &Path, host_spec: HostSpec) -> Result<Self> {
        let has_workers = host_spec.workers.is_some();
        let mut cluster = Self::start_trusted(assay, dir, host_spec)?;
        let roles =
            if has_workers { cluster.spec.roles()?[cluster.first_workers()].to_vec() } else { Vec::new() };
        until("the coordinators to answer", START_TIMEOUT, || {
            pause(HOST_POLL)?;
            cluster.check_running(|_| true)?;
            Ok((!has_workers || block_on(cluster.client.fleet()).is_ok()).then_some(()))
        })?;
        cluster.add_workers(&roles)?;
        Ok(cluster)
    }

    fn start_trusted(assay: &Assay, dir: &Path, host_spec: HostSpec) -> Result<Self> {
        let manifest = provisioning::provision(assay, dir, &host_spec)?;
        let settings = ClientSettings { api: manifest.api.clone(), token: manifest.token.clone(), ca: None };
        let mut cluster = Self {
            assay: assay.clone(),
            dir: dir.into(),
            client: Client::new(settings)?,
            roster: host_spec.grid.roster(),
            manifest,
            processes: BTreeMap::new(),
            workers_started: 0,
            random: StdRng::seed_from_u64(host_spec.spec.seed),
            spec: host_spec.spec,
            share: host_spec.workers.unwrap_or(WorkShare::WHOLE),
            worker_ports: host_spec.worker_ports,
            ports: None,
            scratch: None,
        };
        for at in 0..cluster.manifest.nodes.len() {
            cluster.launch(at)?;
        }
        cluster.manifest.write(dir)?;
        Ok(cluster)
    }

    /// The executable that the nodes were started with.
    pub fn assay(&self) -> &Assay {
        &self.assay
    }

    /// The lab's folder, with `cluster.json` and every node's configuration, disk and log.
    pub fn dir(&self) -> &Path {
        &self.dir
    }

    /// What the cluster was started with.
    pub fn spec(&self) -> &Spec {
        &self.spec
    }

    /// The trusted nodes' keys and addresses, as of the last change.
    pub fn roster(&self) -> &Roster {
        &self.roster
    }

    /// The current contents of `cluster.json`.
    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// A client with the root token. Its calls are asynchronous: see [`block_on`].
    pub fn client(&self) -> &Client {
        &self.client
    }

    /// The nodes with this role, running or not.
    pub fn nodes(&self, role: Role) -> impl Iterator<Item = &Node> {
        self.manifest.nodes.iter().filter(move |node| node.role == role)
    }

    /// The names of [`Self::nodes`].
    pub fn names(&self, role: Role) -> Vec<String> {
        self.nodes(role).map(|node| node.name.clone()).collect()
    }

    /// The node with this name, such as `notary-0`.
    pub fn node(&self, name: &str) -> Result<&Node> {
        Ok(&self.manifest.nodes[self.index_of(name)?])
    }

    /// The file to which all of a node's processes write their output.
    pub fn log(&self, name: &str) -> PathBuf {
        self.dir.join("logs").join(format!("{name}.log"))
    }

    /// The CPU time of every process that ever had this role.
    pub fn cpu(&self, role: Role) -> Duration {
        self.processes_in(role).map(Process::cpu).sum()
    }

    /// The CPU time of every process that was ever started for this node.
    pub fn cpu_of(&self, name: &str) -> Duration {
        self.processes.get(name).into_iter().flatten().map(|(_, process)| process.cpu()).sum()
    }

    /// The highest peak of resident memory among the running processes in this role.
    pub fn peak_rss_bytes(&self, role: Role) -> u64 {
        self.processes_in(role).filter_map(Process::peak_rss_bytes).max().unwrap_or(0)
    }

    fn processes_in(&self, role: Role) -> impl Iterator<Item = &Process> {
        self.processes.values().flatten().filter(move |(its, _)| *its == role).map(|(_, process)| process)
    }

    fn index_of(&self, name: &str) -> Result<usize> {
        let index = self.manifest.nodes.iter().position(|node| node.name == name);
        index.with_context(|| format!("there is no node called {name}"))
    }

    fn launch(&mut self, at: usize) -> Result<()> {
        let Node { name, role, argv, .. } = self.manifest.nodes[at].clone();
        let mut command = Command::new(&argv[0]);
        self.manifest.nodes[at].pid =
            self.spawn(&name, role, command.args(&argv[1..]).stdin(Stdio::null()))?;
        Ok(())
    }

    /// Starts a process that the cluster logs, measures and kills. Its arguments must include [`PidRegistry::flag`].
    pub(crate) fn spawn(&mut self, name: &str, role: Role, command: &mut Command) -> Result<u32> {
        fs::create_dir_all(self.dir.join("logs"))?;
        let log = File::options().create(true).append(true).open(self.log(name))?;
        // In its own process group it does not get our Ctrl-C, at which a worker would begin a slow, graceful stop.
        command.stdout(log.try_clone()?).stderr(log).process_group(0);
        let mut start = || Process::spawn(command);
        let process = if self.spec.cores_apart { cores::apart(role, start)? } else { start() };
        let process = process.with_context(|| format!("{name} could not be started"))?;
        let pid = process.pid();
        self.processes.entry(name.into()).or_default().push((role, process));
        PidRegistry::of(&self.dir).add(pid)?;
        Ok(pid)
    }

    /// Collects the processes that have ended, so that they do not linger as zombies.
    pub fn reap(&mut self) {
        for (_, process) in self.processes.values_mut().flatten() {
            process.poll();
        }
    }

    /// Whether the process that we last started for this node still runs.
    pub fn is_running(&mut self, name: &str) -> bool {
        let latest = self.processes.get_mut(name).and_then(|started| started.last_mut());
        latest.is_some_and(|(_, process)| process.poll().is_none())
    }

    /// Waits until every coordinator and notary is ready, and every object that is not lost has all its copies.
    pub fn await_trusted(&mut self) -> Result<()> {
        until("the coordinators and notaries to be ready", START_TIMEOUT, || {
            self.check_running(|node| node.role != Role::Worker)?;
            let Ok(grid) = block_on(self.client.cluster()) else { return Ok(None) };
            let mut nodes = grid.coordinators.iter().chain(&grid.notaries);
            let is_retired = |node: &NodeHealth| node.draining && node.votes == Some(false);
            let newest = nodes.clone().filter_map(|node| node.revision).max();
            let all_ready = nodes.all(|node| {
                is_retired(node)
                    || matches!(node.state, NodeState::Leader | NodeState::Ready)
                    || node.state == NodeState::VotesOnly && node.revision < newest
            });
            let all_copies = grid.store.is_some_and(|store| {
                store.all_copies || store.lost_jobs > 0 && store.missing_objects + store.unread_disks == 0
            });
            Ok((all_ready && all_copies && grid.fleet.notaries == grid.notaries.len() as u64).then_some(()))
        })
    }

    /// Waits until the leader knows of at least so many workers.
    pub fn await_workers(&mut self, workers: usize) -> Result<()> {
        let running: Vec<_> = self.names(Role::Worker).into_iter().filter(|it| self.is_running(it)).collect();
        until(&format!("{workers} workers to join"), START_TIMEOUT, || {
            self.check_running(|node| running.contains(&node.name))?;
            Ok(block_on(self.client.fleet()).ok().filter(|fleet| fleet.workers >= workers as u64).map(drop))
        })
    }

    fn check_running(&mut self, which: impl Fn(&Node) -> bool) -> Result<()> {
        let nodes = self.manifest.nodes.iter().filter(|node| which(node));
        for name in nodes.map(|node| node.name.clone()).collect::<Vec<_>>() {
            if !self.is_running(&name) {
                bail!("{name} has stopped:\n{}", self.log_tail(&name));
            }
        }
        Ok(())
    }

    fn log_tail(&self, name: &str) -> String {
        let log = fs::read_to_string(self.log(name)).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        lines[lines.len().saturating_sub(LOG_TAIL_LINES)..].join("\n")
    }

    /// The nodes whose logs show a panic. No peer, however hostile, may cause one.
    pub fn panicked(&self) -> Vec<&str> {
        let log = |name| fs::read_to_string(self.log(name)).unwrap_or_default();
        self.processes.keys().filter(|name| log(name).contains("panicked at")).map(String::as_str).collect()
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if thread::panicking() {
            for name in self.processes.keys() {
                eprintln!("--- {name}\n{}", self.log_tail(name));
            }
        }
        let _ = PidRegistry::of(&self.dir).stop_all();
        kept_logs::keep(&self.dir);
    }
}
