//! The state that a runner's parts share.

use std::{
    io,
    sync::{Arc, RwLock},
    time::{Duration, Instant},
};

use assay_commitment::{NodeId, SecretKey};
use assay_protocol::{Build, Report, Roster};
use tokio::sync::watch;

use crate::{
    Limits, Office, Output, Role,
    agenda::Agenda,
    contact::Contact,
    gate::Gate,
    links::{Link, Peers},
    programs::Programs,
    roster::SavedRoster,
    shelf::Shelf,
};

pub(crate) struct Node {
    pub key: SecretKey,
    pub role: Role,
    pub build: Build,
    pub limits: RwLock<Limits>,
    pub roster: RwLock<Arc<Roster>>,
    pub saved_roster: Option<SavedRoster>,
    pub contact: watch::Sender<Contact>,
    pub agenda: Agenda,
    pub shelf: Shelf,
    pub peers: Peers,
    pub programs: Programs,
    pub cores: Gate,
    /// The origin of the times that plans and reports go by.
    pub started: Instant,
    #[cfg(feature = "lab")]
    pub mischief: Option<Arc<dyn crate::Mischief>>,
}

impl Node {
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

    pub fn beat(&self) -> Duration {
        self.contact.borrow().beat
    }

    pub fn office(&self) -> Option<&dyn Office> {
        match &self.role {
            Role::Worker(_) => None,
            Role::Notary { office, .. } => Some(&**office),
        }
    }

    /// Gives up an output whose file turned out to be damaged. Other errors, such as a shortage of
    /// descriptors, say nothing about the file.
    pub fn note_unreadable(&self, output: &Arc<Output>, error: &io::Error) {
        let is_damage = matches!(
            error.kind(),
            io::ErrorKind::InvalidData | io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof
        );
        if is_damage && self.shelf.discard(output) {
            tracing::warn!(job = %output.job(), task = ?output.task(), %error, "an output is damaged on disk");
            self.agenda.send(Report::Dropped { job: output.job(), task: output.task() });
        }
    }

    fn is_metered(&self, peer: NodeId) -> bool {
        self.office().is_none() || !self.roster().is_notary(peer)
    }

    pub fn link_with(&self, peer: NodeId) -> &Link {
        if self.is_metered(peer) { &self.peers.metered } else { &self.peers.unmetered }
    }
}
