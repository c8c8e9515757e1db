//! Who may use the relay: trusted nodes, workers in good standing, and newcomers with a valid invitation.
//!
//! The coordinators decide, each time that a node connects and now and then while it stays. While none can answer,
//! only trusted nodes get in, and nobody is put out; no work is handed out then either.

use std::{collections::HashMap, fmt, sync::Mutex};

use assay_commitment::{Hash, NodeId};
use assay_net::{Asker, Endpoint};
use assay_protocol::{Ask, Reply, Roster};
use iroh::EndpointId;
use iroh_relay::server::{Access, AccessControl, ClientRequest, ConnectionId, clients::Clients};
use tokio::sync::Semaphore;

/// Strangers cannot make more questions than this wait. Those turned away connect again.
const QUESTIONS_MAX: usize = 1024;
/// A node needs one. Those that it left behind on another network take 20 s to be noticed.
const CONNECTIONS_PER_KEY_MAX: usize = 8;
/// A newcomer's keys are free. This is two for each of the workers that an invitation can enrol.
const CONNECTIONS_PER_INVITATION_MAX: usize = 20_000;

pub(crate) struct MemberAccess {
    own_id: NodeId,
    roster: Roster,
    former_coordinators: Vec<NodeId>,
    coordinators: Asker,
    questions: Semaphore,
    inside: Mutex<HashMap<ConnectionId, ClientIdentity>>,
}

#[derive(Clone, Copy)]
struct ClientIdentity {
    key: EndpointId,
    invitation: Option<Hash>,
}

#[derive(Debug)]
enum Denial {
    Refused(String),
    Undecided(String),
}

impl MemberAccess {
    pub fn new(endpoint: Endpoint, roster: Roster, former_coordinators: Vec<NodeId>) -> Self {
        let own_id = endpoint.id();
        let coordinators = Asker::new(endpoint, roster.coordinators.iter().map(|member| member.peer.clone()));
        Self {
            own_id,
            roster,
            former_coordinators,
            coordinators,
            questions: Semaphore::new(QUESTIONS_MAX),
            inside: Mutex::default(),
        }
    }

    /// Asks about one connection at a time, so that a whole fleet is no burden to the coordinators.
    pub async fn disconnect_revoked(&self, clients: &Clients) {
        let inside = self.inside.lock().unwrap().clone();
        for (connection, client) in inside {
            if let Err(Denial::Refused(why)) = self.admits(client).await {
                tracing::debug!(node = %client.key, why, "put out");
                clients.disconnect(client.key, Some(connection));
            }
        }
    }

    fn seat(&self, connection: ConnectionId, client: ClientIdentity) -> Result<(), Denial> {
        let mut inside = self.inside.lock().unwrap();
        if !client.has_room_among(inside.values()) {
            return Err(Denial::Undecided("this key, or its invitation, has too many connections".into()));
        }
        inside.insert(connection, client);
        Ok(())
    }

    async fn admits(&self, ClientIdentity { key, invitation }: ClientIdentity) -> Result<(), Denial> {
        let node = NodeId::from_bytes(*key.as_bytes());
        if node == self.own_id || self.roster.is_coordinator(node) || self.roster.is_notary(node) {
            return Ok(());
        }
        // Workers with an old invitation or roster dial these keys, believe whoever answers, and hand over their
        // invitation. Through the relay, the key alone would be enough to answer.
        if self.former_coordinators.contains(&node) {
            return Err(Denial::Refused("this is the key of a former coordinator".into()));
        }
        let _turn =
            self.questions.try_acquire().map_err(|_| Denial::Undecided("the relay is busy".into()))?;
        match self.coordinators.ask(&Ask::Admits { node, invitation }).await {
            Ok(Reply::Admits(verdict)) => verdict.map_err(Denial::Refused),
            Ok(_) => Err(Denial::Undecided("a coordinator answered another question".into())),
            Err(error) => Err(Denial::Undecided(error.to_string())),
        }
    }
}

impl ClientIdentity {
    fn has_room_among<'a>(&self, inside: impl Iterator<Item = &'a Self>) -> bool {
        let (mut same_key, mut same_invitation) = (0, 0);
        for other in inside {
            same_key += usize::from(other.key == self.key);
            same_invitation += usize::from(self.invitation.is_some() && other.invitation == self.invitation);
        }
        same_key < CONNECTIONS_PER_KEY_MAX && same_invitation < CONNECTIONS_PER_INVITATION_MAX
    }
}

impl AccessControl for MemberAccess {
    async fn on_connect(&self, request: &ClientRequest) -> Access {
        let invitation = request.auth_token().and_then(|token| token.parse().ok());
        let client = ClientIdentity { key: request.endpoint_id(), invitation };
        match self.admits(client).await.and_then(|()| self.seat(request.connection_id(), client)) {
            Ok(()) => Access::Allow,
            Err(Denial::Refused(why) | Denial::Undecided(why)) => {
                tracing::debug!(node = %client.key, why, "turned away");
                Access::Deny { reason: Some(why) }
            }
        }
    }

    fn on_disconnect(&self, _: EndpointId, connection: ConnectionId) {
        self.inside.lock().unwrap().remove(&connection);
    }
}

impl fmt::Debug for MemberAccess {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_struct("MemberAccess").finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn client(seed: u8, invitation: Option<Hash>) -> ClientIdentity {
        ClientIdentity { key: iroh::SecretKey::from_bytes(&[seed; 32]).public(), invitation }
    }

    #[test]
    fn fresh_keys_get_an_invitation_no_more_connections() {
        let (crowded, other) = (Some(Hash([1; 32])), Some(Hash([2; 32])));
        let inside = [client(0, crowded), client(1, None)].repeat(CONNECTIONS_PER_INVITATION_MAX);
        let has_room = |invitation| client(2, invitation).has_room_among(inside.iter());
        assert_eq!([crowded, other, None].map(has_room), [false, true, true]);
    }
}
