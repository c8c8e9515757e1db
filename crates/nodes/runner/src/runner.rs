//! A running runner: starting it, and the handle to it.

use std::{
    io,
    panic::AssertUnwindSafe,
    sync::{Arc, RwLock},
    time::Instant,
};

use assay_fetch::params::REPORT_INTERVAL_MIN;
use assay_protocol::{Build, Incompatible, ProgramVersion, Report};
use futures::FutureExt;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio_util::task::AbortOnDropHandle;

use crate::{
    FairCpu, JoinError, Limits, RunnerSetup, RunningAttempt, attempt_table::AttemptTable, links::PeerLinks,
    node::RunnerNode, output_store::OutputStore, programs::ProgramCache, roster::SavedRoster, session,
    session_state::SessionState, transfer::MemoryPool,
};

/// A running worker's or notary's data plane.
///
/// Dropping it is like a crash: attempts stop, peers are told nothing, and its outputs stay on disk.
pub struct Runner {
    node: Arc<RunnerNode>,
    _tasks: [AbortOnDropHandle<()>; 5],
}

/// What a runner is doing.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RunnerStatus {
    /// Why it has no session with a coordinator, if it has none.
    pub offline: Option<String>,
    /// Set while the grid cannot work with this release. `offline` then says the same in words.
    pub incompatible: Option<Incompatible>,
    /// The release of the coordinator that last admitted it.
    pub grid_release: Option<String>,
    /// The programs that this coordinator has and this runner lacks. It gets no tasks of jobs that use them.
    pub missing_programs: Vec<ProgramVersion>,
    /// The attempts under way.
    pub attempts: Vec<RunningAttempt>,
    /// Attempts finished since it started, whether or not they have been proven.
    pub finished: u64,
    /// How many outputs it holds.
    pub outputs: u64,
    /// What outputs, fetched pieces and scratch files take up now.
    pub disk_bytes: u64,
    /// Sent to peers since it started, without headers. Traffic between notaries is left out.
    pub sent_bytes: u64,
    /// Read from peers since it started, counted likewise.
    pub received_bytes: u64,
}

/// The name of this release. In a build with the lab, `ASSAY_LAB_RELEASE` lets a test pose as another.
pub fn release() -> String {
    let pose = if cfg!(feature = "lab") { std::env::var("ASSAY_LAB_RELEASE").ok() } else { None };
    pose.unwrap_or_else(|| assay_protocol::RELEASE.to_owned())
}

/// The leader gives a task back to a PC that has rebooted within minutes, or not at all. Splits are of use until their job ends.
async fn drop_unclaimed_inputs(node: Arc<RunnerNode>) {
    let verifying = node.clone();
    let _ = tokio::task::spawn_blocking(move || verifying.output_store.verify_splits()).await;
    tokio::time::sleep(std::time::Duration::from_secs(3600)).await;
    let _ = tokio::task::spawn_blocking(move || node.output_store.drop_unclaimed_inputs()).await;
    std::future::pending().await
}

impl Runner {
    /// Returns once the output store is read. The session is made, and remade, in the background.
    pub async fn start(setup: RunnerSetup) -> io::Result<Self> {
        let saved_roster = SavedRoster::of(&setup.membership, &setup.dir);
        let roster = saved_roster
            .as_ref()
            .and_then(SavedRoster::load)
            .unwrap_or_else(|| setup.membership.first_roster());
        let (dir, limits) = (setup.dir, setup.limits.clone());
        let output_store = tokio::task::spawn_blocking(move || OutputStore::open(&dir, &limits)).await??;
        let programs = Arc::new(ProgramCache::new(setup.catalog.clone()));
        let output_store = output_store
            .keeping(setup.disk_reserve)
            .beside_store(setup.role.store().is_some())
            .evicting(programs.clone());
        let limits = setup.limits;
        let (started, cpu) = (Instant::now(), FairCpu::new(limits.cores));
        cpu.resize(limits.cores, limits.kernels_bytes());
        let node = Arc::new(RunnerNode {
            key: setup.key,
            is_key_chosen: setup.is_key_chosen,
            https: setup.https,
            membership: setup.membership,
            roster: watch::Sender::new(Arc::new(roster)),
            saved_roster,
            cpu,
            memory: MemoryPool::new(limits.buffer_bytes),
            wide_writer_turn: Arc::default(),
            column_turn: Default::default(),
            stopped: Default::default(),
            role: setup.role,
            build: Build { release: release(), ..Build::current(setup.catalog.programs()) },
            session_state: watch::Sender::new(SessionState::default()),
            attempt_table: AttemptTable::new(limits.cores, started),
            output_store,
            peers: PeerLinks::new(setup.up, setup.down),
            programs,
            started,
            limits: RwLock::new(limits),
            #[cfg(feature = "lab")]
            fault_hooks: setup.fault_hooks,
        });
        let (uplink_owner, served) = (node.clone(), node.clone());
        let tasks = [
            watched(&node, "uplink", async move { uplink_owner.peers.dispatch().await }),
            watched(&node, "progress reports", report_progress(node.clone())),
            watched(&node, "unclaimed inputs", drop_unclaimed_inputs(node.clone())),
            watched(&node, "session", session::maintain(node.clone())),
            watched(&node, "serving", async move { served.role.serve(served.clone()).await }),
        ];
        Ok(Self { node, _tasks: tasks.map(AbortOnDropHandle::new) })
    }

    /// Gives the coordinators as they are known at each call, which may no longer be those of the invitation.
    pub fn coordinators(&self) -> impl Fn() -> Vec<assay_protocol::Peer> + use<> {
        let node = Arc::downgrade(&self.node);
        move || {
            let roster = node.upgrade().map(|node| node.roster());
            roster.iter().flat_map(|roster| &roster.coordinators).map(|member| member.peer.clone()).collect()
        }
    }

    /// Waits for a session.
    pub async fn joined(&self) -> Result<(), JoinError> {
        self.wait_for(|session_state| {
            session_state.refusal.clone().map(Err).or(session_state.offline.is_none().then_some(Ok(())))
        })
        .await
    }

    /// Waits until the grid turns the runner away for good, or a part of it has panicked. Nothing else stops it.
    pub async fn stopped(&self) -> JoinError {
        self.wait_for(|session_state| session_state.refusal.clone()).await
    }

    /// Waits until the runner has a session, or until it has none.
    pub async fn until_online_is(&self, is_online: bool) {
        self.wait_for(|session_state| (session_state.offline.is_none() == is_online).then_some(())).await;
    }

    /// While paused it runs no kernel, and gives up those that were under way. It still serves its output store.
    pub fn set_paused(&self, paused: bool) {
        self.node.attempt_table.set_cores(if paused { 0 } else { self.node.limits().cores });
        self.node.cpu.stop_compiling(|_| paused);
    }

    /// Asks for no more work, and finishes what is under way. The next [`set_paused`](Self::set_paused) ends this.
    pub fn drain(&self) {
        self.node.attempt_table.drain();
    }

    /// Changes the limits on cores, memory, disk and time. Running kernels and held outputs are left alone, so a lower
    /// limit is reached as those end. The grid hears of the cores at the next [`set_paused`](Self::set_paused).
    pub fn set_limits(&self, cores: u32, memory_bytes: u64, disk_bytes: u64, long_tasks: bool) {
        let before = self.node.limits();
        self.replace_limits(Limits {
            cores,
            memory_bytes,
            disk_bytes,
            task_time: Limits::task_time(long_tasks),
            ..before
        });
    }

    /// Raises the limit on disk to this, if it is lower.
    pub fn raise_disk_limit(&self, disk_bytes: u64) {
        let before = self.node.limits();
        if disk_bytes > before.disk_bytes {
            self.replace_limits(Limits { disk_bytes, ..before });
        }
    }

    fn replace_limits(&self, limits: Limits) {
        let before = self.node.limits();
        let (cores, disk_bytes, offer) = (limits.cores, limits.disk_bytes, limits.offer());
        self.node.cpu.resize(cores, limits.kernels_bytes());
        self.node.output_store.set_limits(&limits);
        *self.node.limits.write().unwrap() = limits;
        if disk_bytes != before.disk_bytes {
            self.node.attempt_table.send(Report::DiskLimit(disk_bytes));
        }
        if offer != before.offer() {
            self.node.attempt_table.send(Report::Offer(offer));
        }
    }

    /// Changes how many idle connections with other workers it keeps.
    pub fn set_kept_connections(&self, count: usize) {
        self.node.limits.write().unwrap().kept_connections = count;
        self.node.role.follow_limits(&self.node.limits());
    }

    /// Stops the runner, as dropping it would. The future ends once its last kernel has, and only then may another
    /// runner in this process take over the folder.
    pub fn stop(self) -> impl Future<Output = ()> + use<> {
        self.node.cpu.emptied()
    }

    /// Tells the grid that it wants to leave, and waits until nothing depends on its outputs. That may be never, so set
    /// a deadline.
    pub async fn leave(&self) {
        self.node.attempt_table.leave();
        self.wait_for(|session_state| {
            (session_state.released || session_state.refusal.is_some()).then_some(())
        })
        .await;
    }

    /// Tells the leader something, if there is a session.
    pub fn report(&self, report: Report) {
        self.node.report(report);
    }

    /// A snapshot of what it is doing.
    pub fn status(&self) -> RunnerStatus {
        let node = &self.node;
        let (attempts, finished) = node.attempt_table.activity();
        let (sent_bytes, received_bytes) = node.peers.traffic();
        let (outputs, disk_bytes) = node.output_store.usage();
        let session_state = node.session_state.borrow();
        let grid_programs = session_state.coordinator.iter().flat_map(|build| &build.programs);
        RunnerStatus {
            offline: session_state.offline.clone(),
            incompatible: session_state.incompatible.clone(),
            grid_release: session_state.coordinator.as_ref().map(|build| build.release.clone()),
            missing_programs: grid_programs.filter(|it| !node.build.programs.contains(it)).cloned().collect(),
            attempts,
            finished,
            outputs,
            disk_bytes,
            sent_bytes,
            received_bytes,
        }
    }

    async fn wait_for<T>(&self, found: impl Fn(&SessionState) -> Option<T>) -> T {
        let mut session_state = self.node.session_state.subscribe();
        loop {
            if let Some(found) = found(&session_state.borrow_and_update()) {
                return found;
            }
            session_state.changed().await.expect("the node holds the sender");
        }
    }
}

/// Spawns a task without which the runner is of no use. If it panics, the runner stops, so that its owner can start another.
fn watched(
    node: &Arc<RunnerNode>,
    part: &'static str,
    task: impl Future<Output = ()> + Send + 'static,
) -> JoinHandle<()> {
    let node = node.clone();
    tokio::spawn(async move {
        if AssertUnwindSafe(task).catch_unwind().await.is_err() {
            let broken = JoinError::Broken(part);
            node.session_state.send_modify(|session_state| {
                session_state.offline = Some(broken.to_string());
                session_state.refusal.get_or_insert(broken);
            });
        }
    })
}

impl Drop for Runner {
    fn drop(&mut self) {
        self.node.attempt_table.close();
        self.node.cpu.stop_compiling(|_| true);
        self.node.stopped.cancel();
    }
}

/// After a message, the pause before the next is one shortest interval, plus one more for each this many bytes. A
/// coordinator counts each kilobyte as a message, so reports then take at most 20 of the 50 messages a second that it
/// allows a worker.
const BYTES_PER_INTERVAL: usize = 2048;

/// Sends one message whenever a report is due, with all that are nearly so.
async fn report_progress(node: Arc<RunnerNode>) {
    loop {
        let (now, heartbeat) = (node.started.elapsed(), node.heartbeat());
        match node.attempt_table.progress_due(heartbeat) {
            None => node.attempt_table.progressed().await,
            Some(due) if due > now => {
                drop(tokio::time::timeout(due - now, node.attempt_table.progressed()).await)
            }
            Some(_) => {
                let bytes = node.attempt_table.send_progress(now, heartbeat);
                let intervals = 1.0 + bytes as f64 / BYTES_PER_INTERVAL as f64;
                tokio::time::sleep(REPORT_INTERVAL_MIN.mul_f64(intervals)).await;
            }
        }
    }
}
