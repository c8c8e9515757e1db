//! Who the trusted nodes are, and how a volunteer first finds them.

use std::{
    fmt,
    net::{IpAddr, Ipv6Addr, SocketAddr},
    str::FromStr,
};

use assay_commitment::{Hash, NodeId};
use data_encoding::BASE64URL_NOPAD;
use serde::{Deserialize, Serialize};

use crate::{Handle, Reach, RosterChanges};

/// The bytes that each end sends to open a connection between peers. It takes 1 ms of each one's CPU too.
pub const DIAL_BYTES: u64 = 3 << 10;
/// How many connections with other workers a worker keeps until their job ends, unless its owner says otherwise. Each takes
/// one entry of a home router's table. Among so many workers, every pair dials once.
pub const KEPT_CONNECTIONS: usize = 512;

/// The most addresses that a node advertises, or is dialled at.
pub const ADDRESSES_MAX: usize = 4;

/// A node, and where it may be reached.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Peer {
    /// The node's public key, which every connection to it is checked against.
    pub id: NodeId,
    /// Where to dial it. A server's are TCP addresses. A worker's are UDP: its public one, and then its local one.
    pub addresses: Vec<SocketAddr>,
    /// Who can connect to it: see [`can_connect`](crate::can_connect).
    #[serde(default)]
    pub reach: Reach,
    /// By which a worker can be called through its NAT: one for each introducer.
    #[serde(default)]
    pub handles: Vec<Handle>,
}

impl Peer {
    /// A node that anybody can dial at these addresses.
    pub fn open(id: NodeId, addresses: Vec<SocketAddr>) -> Self {
        Self { id, addresses, reach: Reach::Open, handles: Vec::new() }
    }

    /// A worker that no other can connect to.
    pub fn unreachable(id: NodeId) -> Self {
        Self { reach: Reach::None, ..Self::open(id, Vec::new()) }
    }
}

/// The address that stands for one client in limits and quotas. One IPv6 subscriber may have a whole /48, so the rest
/// is cleared.
pub fn network_of(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 80 << 80).into(),
        address => address,
    }
}

/// The public part of a grid's configuration, the same on every trusted node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    /// The public key that capabilities and receipts are signed with.
    pub grid_key: NodeId,
    /// A `NAME:PORT` that the operator keeps pointed at some coordinator, whichever hosts are retired.
    pub permanent_address: Option<String>,
    /// The nodes that keep the ledger.
    pub coordinators: Vec<Member>,
    /// The nodes that keep the store, and check results.
    pub notaries: Vec<Member>,
    /// What the operator has changed since the grid was founded.
    #[serde(default)]
    pub changes: RosterChanges,
}

/// One coordinator or notary in the [`Roster`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// What operators call it.
    pub name: String,
    /// Its key, and where other nodes reach it.
    pub peer: Peer,
    /// Where clients reach its HTTP API.
    pub url: String,
}

impl Roster {
    /// The roster of a grid that has not been changed.
    pub fn new(grid_key: NodeId, coordinators: Vec<Member>, notaries: Vec<Member>) -> Self {
        Self { grid_key, permanent_address: None, coordinators, notaries, changes: RosterChanges::default() }
    }

    /// Whether this is the key of one of the notaries, draining or not.
    pub fn is_notary(&self, id: NodeId) -> bool {
        self.notaries.iter().any(|member| member.peer.id == id)
    }

    /// Whether this is the key of one of the coordinators, draining or not.
    pub fn is_coordinator(&self, id: NodeId) -> bool {
        self.coordinators.iter().any(|member| member.peer.id == id)
    }

    /// The invitation to this grid that has this secret.
    pub fn invitation(&self, secret: Hash) -> Invitation {
        let coordinators = self.coordinators.iter().map(|member| member.peer.clone()).collect();
        Invitation {
            grid_key: self.first_key(),
            permanent_address: self.permanent_address.clone(),
            coordinators,
            secret,
        }
    }
}

/// All that a volunteer needs, as one word to paste. The ledger knows only the hash of the secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Invitation {
    /// The grid's first key, from which a worker can follow any later changes.
    pub grid_key: NodeId,
    /// As in [`Roster::permanent_address`].
    pub permanent_address: Option<String>,
    /// Where the coordinators were when the invitation was issued.
    pub coordinators: Vec<Peer>,
    /// What proves to the grid that a worker belongs to the account.
    pub secret: Hash,
}

const INVITATION_PREFIX: &str = "assay1-";

/// The error of parsing an [`Invitation`].
#[derive(Debug, thiserror::Error)]
#[error(
    "this is not a whole invitation: paste all of it, starting with \"{INVITATION_PREFIX}\". One that starts with \
     a higher number needs a later release of assay"
)]
pub struct BadInvitation;

impl fmt::Display for Invitation {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let bytes = postcard::to_stdvec(self).map_err(|_| fmt::Error)?;
        write!(f, "{INVITATION_PREFIX}{}", BASE64URL_NOPAD.encode(&bytes))
    }
}

impl FromStr for Invitation {
    type Err = BadInvitation;

    fn from_str(text: &str) -> Result<Self, BadInvitation> {
        let encoded = text.trim().strip_prefix(INVITATION_PREFIX).ok_or(BadInvitation)?;
        let bytes = BASE64URL_NOPAD.decode(encoded.as_bytes()).map_err(|_| BadInvitation)?;
        postcard::from_bytes(&bytes).map_err(|_| BadInvitation)
    }
}

#[cfg(test)]
mod tests {
    use proptest::{prelude::*, sample::Index};

    use super::*;

    proptest! {
        #[test]
        fn a_mistyped_invitation_makes_no_panic_and_half_of_one_is_refused(at: Index, typo: char) {
            let id = NodeId::from_bytes([1; 32]);
            let coordinators = vec![Peer::open(id, vec![([127, 0, 0, 1], 7400).into()])];
            let mut text = Invitation { grid_key: id, permanent_address: None, coordinators, secret: Hash([2; 32]) }.to_string();
            let at = at.index(text.len());
            prop_assert!(text.parse::<Invitation>().is_ok() && text[..at].parse::<Invitation>().is_err());
            text.replace_range(at..=at, &typo.to_string());
            let _ = text.parse::<Invitation>();
        }
    }
}
