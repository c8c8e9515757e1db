//! The state that a runner's parts share.

use std::{
    io,
    sync::{Arc, RwLock},
    time::{Duration, Instant},
};

use assay_commitment::{NodeId, SecretKey};
use assay_net::Endpoint;
use assay_protocol::{Build, Report, Roster};
use tokio::sync::watch;

use crate::{
    FairCpu, HeldOutput, Limits, NotaryService, RunnerRole,
    attempt_table::AttemptTable,
    links::{PeerLink, PeerLinks},
    output_store::OutputStore,
    programs::ProgramCache,
    roster::SavedRoster,
    session_state::SessionState,
};

/// The state of one runner, which its background tasks and attempts share.
pub(crate) struct RunnerNode {
    pub key: SecretKey,
    /// Where peers reach this runner.
    pub endpoint: Endpoint,
    /// Calls the operator's servers.
    pub https: assay_https::Client,
    pub role: RunnerRole,
    pub build: Build,
    pub limits: RwLock<Limits>,
    pub roster: RwLock<Arc<Roster>>,
    pub saved_roster: Option<SavedRoster>,
    pub session_state: watch::Sender<SessionState>,
    pub attempt_table: AttemptTable,
    pub output_store: OutputStore,
    pub peers: PeerLinks,
    pub programs: ProgramCache,
    pub cpu: FairCpu,
    /// The origin of the times that plans and reports go by.
    pub started: Instant,
    #[cfg(feature = "lab")]
    pub fault_hooks: Option<Arc<dyn crate::FaultHooks>>,
}

impl RunnerNode {
    pub fn roster(&self) -> Arc<Roster> {
        self.roster.read().unwrap().clone()
    }

    pub fn limits(&self) -> Limits {
        self.limits.read().unwrap().clone()
    }

    pub fn set_roster(&self, roster: Roster) {
        if *self.roster() != roster {
            self.saved_roster.iter().for_each(|saved| saved.save(&roster));
            *self.roster.write().unwrap() = Arc::new(roster);
        }
    }

    /// The session's heartbeat interval, which the coordinator sets.
    pub fn heartbeat(&self) -> Duration {
        self.session_state.borrow().heartbeat
    }

    /// `None` on a worker.
    pub fn notary_service(&self) -> Option<&dyn NotaryService> {
        match &self.role {
            RunnerRole::Worker(_) => None,
            RunnerRole::Notary { notary_service, .. } => Some(&**notary_service),
        }
    }

    /// Gives up an output whose file turned out to be damaged. Other errors, such as a shortage of
    /// descriptors, say nothing about the file.
    pub fn note_unreadable(&self, output: &Arc<HeldOutput>, error: &io::Error) {
        let is_damage = matches!(
            error.kind(),
            io::ErrorKind::InvalidData | io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof
        );
        if is_damage && self.output_store.discard(output) {
            tracing::warn!(job = %output.job(), task = ?output.task(), %error, "an output is damaged on disk");
            self.attempt_table.send(Report::Dropped { job: output.job(), task: output.task() });
        }
    }

    /// Whether traffic with this peer counts against our rate limits. Only that between two notaries does not.
    fn is_metered(&self, peer: NodeId) -> bool {
        self.notary_service().is_none() || !self.roster().is_notary(peer)
    }

    /// The rate limiters through which traffic with this peer must pass.
    pub fn link_with(&self, peer: NodeId) -> &PeerLink {
        if self.is_metered(peer) { &self.peers.metered } else { &self.peers.unmetered }
    }
}
