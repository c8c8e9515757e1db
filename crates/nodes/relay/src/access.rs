//! Who may use the relay: trusted nodes, workers whose account is not suspended, and newcomers with a valid invitation.
//!
//! The coordinators decide, each time that a node connects and every few minutes while it stays. While no coordinator
//! can answer, only trusted nodes get in, and nobody is disconnected. That costs little, since no work is handed out
//! then either.

use std::{collections::HashMap, fmt, sync::Mutex};

use assay_commitment::{Hash, NodeId};
use assay_https::{Asker, Client};
use assay_protocol::{Ask, Reply, Roster};
use iroh::EndpointId;
use iroh_relay::server::{Access, AccessControl, ClientRequest, ConnectionId, clients::Clients};
use tokio::sync::Semaphore;

/// The most admission questions that may wait for the coordinators at once. Further clients are refused, and try again.
const QUESTIONS_MAX: usize = 1024;
/// A node needs one. The rest is room for dead connections, which take 20 s to be noticed after it changes network.
const CONNECTIONS_PER_KEY_MAX: usize = 8;
/// A newcomer can make any number of keys, so its invitation has a limit too: two for each worker that it can enrol.
const CONNECTIONS_PER_INVITATION_MAX: usize = 20_000;

/// The relay's access control, which the library consults for each connection.
pub(crate) struct MemberAccess {
    own_id: NodeId,
    roster: Roster,
    former_coordinators: Vec<NodeId>,
    coordinators: Asker,
    questions: Semaphore,
    connected: Mutex<HashMap<ConnectionId, ClientIdentity>>,
}

/// What a client shows when it connects.
#[derive(Clone, Copy)]
struct ClientIdentity {
    key: EndpointId,
    /// The secret of its invitation, if it is a worker.
    invitation: Option<Hash>,
}

/// Why a client is not admitted.
#[derive(Debug)]
enum AccessError {
    /// It has no right to the relay. If it is connected, it is disconnected.
    Refused(String),
    /// The question cannot be settled now. A new connection is refused, but an existing one is kept.
    Undecided(String),
}

impl MemberAccess {
    pub fn new(key: &assay_commitment::SecretKey, roster: Roster, former_coordinators: Vec<NodeId>) -> Self {
        let own_id = key.id();
        let coordinators = Asker::new(
            Client::new(key, Default::default()),
            roster.coordinators.iter().map(|member| member.peer.clone()),
        );
        Self {
            own_id,
            roster,
            former_coordinators,
            coordinators,
            questions: Semaphore::new(QUESTIONS_MAX),
            connected: Mutex::default(),
        }
    }

    /// Disconnects the clients that are now refused. It asks about one at a time, to spare the coordinators.
    pub async fn disconnect_revoked(&self, clients: &Clients) {
        let connected = self.connected.lock().unwrap().clone();
        for (connection, client) in connected {
            if let Err(AccessError::Refused(why)) = self.admits(client).await {
                tracing::debug!(node = %client.key, why, "disconnected a revoked member");
                clients.disconnect(client.key, Some(connection));
            }
        }
    }

    /// Records an admitted connection, unless its key or its invitation has too many.
    fn register(&self, connection: ConnectionId, client: ClientIdentity) -> Result<(), AccessError> {
        let mut connected = self.connected.lock().unwrap();
        if !client.has_room_among(connected.values()) {
            return Err(AccessError::Undecided(
                "this key, or its invitation, has too many connections".into(),
            ));
        }
        connected.insert(connection, client);
        Ok(())
    }

    async fn admits(&self, ClientIdentity { key, invitation }: ClientIdentity) -> Result<(), AccessError> {
        let node = NodeId::from_bytes(*key.as_bytes());
        if node == self.own_id || self.roster.is_coordinator(node) || self.roster.is_notary(node) {
            return Ok(());
        }
        // Workers with an old invitation or roster dial these keys, believe whoever answers, and hand over their
        // invitation. Through the relay, the key alone would be enough to answer.
        if self.former_coordinators.contains(&node) {
            return Err(AccessError::Refused("this is the key of a former coordinator".into()));
        }
        let _permit =
            self.questions.try_acquire().map_err(|_| AccessError::Undecided("the relay is busy".into()))?;
        match self.coordinators.ask(&Ask::Admits { node, invitation }).await {
            Ok(Reply::Admits(decision)) => decision.map_err(AccessError::Refused),
            Ok(_) => Err(AccessError::Undecided("a coordinator answered another question".into())),
            Err(error) => Err(AccessError::Undecided(error.to_string())),
        }
    }
}

impl ClientIdentity {
    fn has_room_among<'a>(&self, connected: impl Iterator<Item = &'a Self>) -> bool {
        let (mut same_key, mut same_invitation) = (0, 0);
        for other in connected {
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
        match self.admits(client).await.and_then(|()| self.register(request.connection_id(), client)) {
            Ok(()) => Access::Allow,
            Err(AccessError::Refused(why) | AccessError::Undecided(why)) => {
                tracing::debug!(node = %client.key, why, "refused a connection");
                Access::Deny { reason: Some(why) }
            }
        }
    }

    fn on_disconnect(&self, _: EndpointId, connection: ConnectionId) {
        self.connected.lock().unwrap().remove(&connection);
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
        let (exhausted, other) = (Some(Hash([1; 32])), Some(Hash([2; 32])));
        let connected = [client(0, exhausted), client(1, None)].repeat(CONNECTIONS_PER_INVITATION_MAX);
        let has_room = |invitation| client(2, invitation).has_room_among(connected.iter());
        assert_eq!([exhausted, other, None].map(has_room), [false, true, true]);
    }
}
