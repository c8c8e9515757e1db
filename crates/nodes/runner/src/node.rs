//! The state that a runner's parts share.

use std::{
    io,
    sync::{Arc, RwLock},
    time::{Duration, Instant},
};

use assay_commitment::{NodeId, SecretKey};
use assay_https::Client;
use assay_protocol::{Build, Report, Roster};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use crate::{
    FairCpu, HeldOutput, Limits, Membership, Role,
    attempt_table::AttemptTable,
    links::{PeerLink, PeerLinks},
    output_store::{NotKept, OutputStore},
    programs::ProgramCache,
    roster::SavedRoster,
    session_state::SessionState,
    transfer::{MemoryPool, Quota},
};

/// The state of one runner, which its background tasks, its attempts and its [`Role`] share.
pub struct RunnerNode {
    pub(crate) key: SecretKey,
    pub(crate) is_key_chosen: bool,
    pub(crate) https: Client,
    pub(crate) membership: Membership,
    pub(crate) role: Arc<dyn Role>,
    pub(crate) build: Build,
    pub(crate) limits: RwLock<Limits>,
    pub(crate) roster: watch::Sender<Arc<Roster>>,
    pub(crate) saved_roster: Option<SavedRoster>,
    pub(crate) session_state: watch::Sender<SessionState>,
    pub(crate) attempt_table: AttemptTable,
    pub(crate) output_store: OutputStore,
    /// The rate limiters. Connections with other workers are kept by the role.
    pub(crate) peers: PeerLinks,
    pub(crate) programs: Arc<ProgramCache>,
    pub(crate) cpu: FairCpu,
    pub(crate) memory: MemoryPool,
    /// Held by the attempt that is asking a notary for pieces' names.
    pub(crate) column_turn: tokio::sync::Mutex<()>,
    /// Held by the built-in kernel that writes more pieces than one core has the memory for.
    pub(crate) wide_writer_turn: Arc<tokio::sync::Mutex<()>>,
    /// Cancelled when the runner is dropped.
    pub(crate) stopped: CancellationToken,
    /// The origin of the times that plans and reports go by.
    pub(crate) started: Instant,
    #[cfg(feature = "lab")]
    pub(crate) fault_hooks: Option<Arc<dyn crate::FaultHooks>>,
}

/// What a role may do with its runner.
impl RunnerNode {
    /// Tells the leader something, if there is a session.
    pub fn report(&self, report: Report) {
        self.attempt_table.send(report);
    }

    /// The memory that a new connection's requests may use.
    pub fn quota(&self) -> Quota {
        self.memory.quota()
    }

    /// The limit on what it takes in, in bytes a second.
    pub fn download_limit(&self) -> Option<u64> {
        self.peers.metered.down.limiter.bytes_per_second()
    }

    /// Waits until its limits allow for bytes that it passes from one worker to another.
    pub async fn pay_for_passing_on(&self, bytes: usize) {
        let link = &self.peers.metered;
        tokio::join!(link.down.limiter.take(bytes), link.up.limiter.take(bytes));
    }

    /// Waits until its download limit allows for bytes that were read outside any attempt.
    pub async fn pay_for_reading(&self, bytes: usize) {
        self.peers.metered.down.limiter.take(bytes).await;
    }

    /// Runs `work` in a task that ends with the runner.
    pub fn spawn(&self, work: impl Future<Output = ()> + Send + 'static) {
        tokio::spawn(self.stopped.clone().run_until_cancelled_owned(work));
    }

    /// Runs `work` until it is done, or the runner is dropped.
    pub async fn until_stopped(&self, work: impl Future) {
        self.stopped.run_until_cancelled(work).await;
    }

    /// Whether the runner has been dropped.
    pub fn is_stopped(&self) -> bool {
        self.stopped.is_cancelled()
    }
}

impl RunnerNode {
    pub(crate) fn roster(&self) -> Arc<Roster> {
        self.roster.borrow().clone()
    }

    pub(crate) fn limits(&self) -> Limits {
        self.limits.read().unwrap().clone()
    }

    pub(crate) fn set_roster(&self, roster: Roster) {
        let known = self.roster();
        let roster = roster.without_undoing_rotations_of(&known);
        if *known != roster {
            self.saved_roster.iter().for_each(|saved| saved.save(&roster));
            self.roster.send_replace(Arc::new(roster));
        }
    }

    /// The session's heartbeat interval, which the coordinator sets.
    pub(crate) fn heartbeat(&self) -> Duration {
        self.session_state.borrow().heartbeat
    }

    /// The grid's time in seconds since 1970, once a coordinator has told it.
    pub(crate) async fn grid_time(&self) -> u64 {
        let mut session_state = self.session_state.subscribe();
        let known = session_state.wait_for(|it| it.time().is_some()).await;
        known.ok().and_then(|it| it.time()).expect("the node holds the sender")
    }

    /// Gives up an output whose file turned out to be damaged, or to lack a piece that is wanted. Other errors, such as a shortage of
    /// descriptors, say nothing about the file.
    pub(crate) fn note_unreadable(&self, output: &Arc<HeldOutput>, error: &io::Error) {
        let is_damage = matches!(
            error.kind(),
            io::ErrorKind::InvalidData | io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof
        );
        if is_damage && self.output_store.discard(output) {
            let (job, task) = (output.job(), output.task());
            if error.get_ref().is_some_and(|cause| cause.is::<NotKept>()) {
                tracing::info!(%job, ?task, %error, "an output is needed whole again, and only part of it is here");
            } else {
                tracing::warn!(%job, ?task, %error, "an output is damaged on disk");
            }
            self.attempt_table.send(Report::Dropped { job, task });
        }
    }

    /// Whether traffic with this peer is counted. Only that between two notaries is not.
    fn is_metered(&self, peer: NodeId) -> bool {
        let roster = self.roster();
        !(roster.is_notary(peer) && roster.is_notary(self.key.id()))
    }

    /// The rate limiters through which traffic with this peer must pass.
    pub(crate) fn link_with(&self, peer: NodeId) -> &PeerLink {
        if self.is_metered(peer) { &self.peers.metered } else { &self.peers.unmetered }
    }
}
