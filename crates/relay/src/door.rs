//! Who may use the relay: trusted nodes, workers in good standing, and newcomers with a valid invitation.
//!
//! The coordinators decide, each time that a node connects. While none can answer, only trusted nodes get in;
//! no work is handed out then either.

use std::fmt;

use assay_commit::{Hash, NodeId};
use assay_net::{Asker, Endpoint};
use assay_protocol::{Ask, Reply, Roster};
use iroh_relay::server::{Access, AccessControl, ClientRequest};
use tokio::sync::Semaphore;

/// Strangers cannot make more questions than this wait. Those turned away connect again.
const QUESTIONS_MAX: usize = 1024;

pub(crate) struct Door {
    roster: Roster,
    coordinators: Asker,
    questions: Semaphore,
}

impl Door {
    pub fn new(endpoint: Endpoint, roster: Roster) -> Self {
        let coordinators = Asker::new(endpoint, roster.coordinators.iter().map(|member| member.peer.clone()));
        Self { roster, coordinators, questions: Semaphore::new(QUESTIONS_MAX) }
    }

    async fn admits(&self, node: NodeId, invitation: Option<Hash>) -> Result<(), String> {
        if self.roster.is_coordinator(node) || self.roster.is_notary(node) {
            return Ok(());
        }
        let _turn = self.questions.try_acquire().map_err(|_| "the relay is busy")?;
        match self.coordinators.ask(&Ask::Admits { node, invitation }).await {
            Ok(Reply::Admits(verdict)) => verdict,
            Ok(_) => Err("a coordinator answered another question".to_owned()),
            Err(error) => Err(error.to_string()),
        }
    }
}

impl AccessControl for Door {
    async fn on_connect(&self, request: &ClientRequest) -> Access {
        let node = NodeId::from_bytes(*request.endpoint_id().as_bytes());
        let invitation = request.auth_token().and_then(|token| token.parse().ok());
        match self.admits(node, invitation).await {
            Ok(()) => Access::Allow,
            Err(why) => {
                tracing::debug!(%node, why, "turned away");
                Access::Deny { reason: Some(why) }
            }
        }
    }
}

impl fmt::Debug for Door {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_struct("Door").finish_non_exhaustive()
    }
}
