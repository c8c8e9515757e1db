//! What the operator has changed in a grid since it was founded, as far as every node needs to know.
//!
//! A change reaches the hosts one at a time, and a host may come back with old settings. So nodes with different
//! [revisions](RosterChanges::revision) of the roster must be able to work together, and everything here is made for
//! that.

use assay_commitment::{BadSignature, NodeId, Signed, Statement};
use serde::{Deserialize, Serialize};

use crate::{ClientCapability, FetchCapability, Roster};

/// The part of a [`Roster`] that is empty in a new grid.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RosterChanges {
    /// Counts the operator's changes, so that a node with old settings can be told from the rest.
    pub revision: u64,
    /// The nodes that are on their way out. A coordinator gives up its vote, and a notary its share of the store.
    pub draining: Vec<NodeId>,
    /// The number of the tally secret that new jobs get.
    pub tally_generation: u8,
    /// From the grid's first signing key to its newest. That is one beyond the key in use, while a rotation is under
    /// way.
    pub key_changes: KeyChain,
    /// The keys that are no longer in use.
    pub retired_keys: Vec<RetiredKey>,
    /// One for each coordinator that has been replaced or retired, except by release 0.3.
    #[serde(default)]
    pub revocations: Vec<Signed<Revocation>>,
}

/// A coordinator's statement that its own key is no longer the grid's. The operator's folder has that key, and signs for it.
///
/// The thief of one host can sign anything with the grid's key, but cannot say this for any other host.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocation {
    /// The grid's coordinators once this one had left. It is its last vote on who else has left.
    pub remaining: Vec<NodeId>,
}

impl Statement for Revocation {
    const DOMAIN: &'static str = "assay coordinator revocation";
}

/// A grid key's signed statement that another has taken its place.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyChange {
    /// The new key.
    pub successor: NodeId,
}

impl Statement for KeyChange {
    const DOMAIN: &'static str = "assay key change";
}

/// A grid's changes of key, oldest first. Whoever trusts one key can follow it to the later ones.
///
/// Trust does not flow backward. That is what makes a new key worth having when the old one was stolen.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct KeyChain(pub Vec<Signed<KeyChange>>);

impl KeyChain {
    /// Whether the grid has never changed its key.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether `key` is `trusted` itself, or follows from it by an unbroken line of genuine changes.
    pub fn leads(&self, trusted: NodeId, key: NodeId) -> bool {
        let mut reached = trusted;
        for change in self.0.iter().skip_while(|change| change.signer != trusted) {
            match change.verify(reached) {
                Ok(change) if reached != key => reached = change.successor,
                _ => break,
            }
        }
        reached == key
    }

    /// The changes that came before `key`.
    pub fn up_to(&self, key: NodeId) -> Self {
        Self(self.0.iter().take_while(|change| change.signer != key).cloned().collect())
    }
}

/// A former grid key. Capabilities that it signed are still around for a while after a rotation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetiredKey {
    /// Its public half.
    pub key: NodeId,
    /// Its capabilities count only if they expire by this Unix time. After that a thief has no use for it here.
    pub until: u64,
}

/// A coordinator signs the roster with the grid key, for workers that do not know its own key.
impl Statement for Roster {
    const DOMAIN: &'static str = "assay roster";
}

impl Roster {
    /// The key that the grid was founded with. It names the grid for good.
    pub fn first_key(&self) -> NodeId {
        self.changes.key_changes.0.first().map_or(self.grid_key, |change| change.signer)
    }

    /// Whether this is the grid that has, or once had, the key `trusted`.
    pub fn descends_from(&self, trusted: NodeId) -> bool {
        self.changes.key_changes.leads(trusted, self.grid_key)
    }

    /// The greater for the later of two rosters. Rotations count first, so that a new key overrules any revision that a
    /// thief has claimed under the old one.
    pub fn recency(&self) -> (usize, u64) {
        (self.changes.retired_keys.len(), self.changes.revision)
    }

    /// This roster, but with the keys of `known` if a rotation lies between them. So whoever has heard of a rotation
    /// neither forgets the new key nor trusts the old one again.
    pub fn without_undoing_rotations_of(mut self, known: &Self) -> Self {
        if known.grid_key != self.grid_key
            && known.has_retired(self.grid_key)
            && known.descends_from(self.grid_key)
        {
            self.grid_key = known.grid_key;
            self.changes.key_changes = known.changes.key_changes.clone();
            self.changes.retired_keys = known.changes.retired_keys.clone();
        }
        self
    }

    /// Whether this coordinator or notary is on its way out.
    pub fn is_draining(&self, node: NodeId) -> bool {
        self.changes.draining.contains(&node)
    }

    /// The proof that the coordinator has left, which holds whoever the roster came from.
    pub fn revocation_of(&self, coordinator: NodeId) -> Option<&Revocation> {
        self.changes.revocations.iter().find(|it| it.signer == coordinator)?.verify(coordinator).ok()
    }

    /// The fetch capability, if the grid signed it. Whether it has expired is left to the caller.
    pub fn verify_fetch_capability<'a>(
        &self,
        capability: &'a Signed<FetchCapability>,
    ) -> Result<&'a FetchCapability, BadSignature> {
        capability.verify(self.expected_signer(capability.signer, capability.body.expires))
    }

    /// The client capability, if the grid signed it. Whether it has expired is left to the caller.
    pub fn verify_client_capability<'a>(
        &self,
        capability: &'a Signed<ClientCapability>,
    ) -> Result<&'a ClientCapability, BadSignature> {
        capability.verify(self.expected_signer(capability.signer, capability.body.expires))
    }

    /// Whether `key` was once the grid's, and is no more.
    pub fn has_retired(&self, key: NodeId) -> bool {
        self.changes.retired_keys.iter().any(|retired| retired.key == key)
    }

    /// Whether `key` may sign a capability that expires at this time.
    pub fn may_sign(&self, key: NodeId, expires: u64) -> bool {
        let RosterChanges { key_changes, retired_keys, .. } = &self.changes;
        key == self.grid_key
            || key_changes.0.last().is_some_and(|change| change.body.successor == key)
            || retired_keys.iter().any(|retired| retired.key == key && expires <= retired.until)
    }

    fn expected_signer(&self, claimed: NodeId, expires: u64) -> NodeId {
        if self.may_sign(claimed, expires) { claimed } else { self.grid_key }
    }
}

#[cfg(test)]
mod tests {
    use assay_commitment::SecretKey;
    use assay_dataflow::JobId;

    use super::*;
    use crate::Access;

    fn key(seed: u8) -> SecretKey {
        SecretKey::from_bytes([seed; 32])
    }

    fn chain(changes: &[(u8, u8)]) -> KeyChain {
        KeyChain(
            changes.iter().map(|&(old, new)| key(old).sign(KeyChange { successor: key(new).id() })).collect(),
        )
    }

    #[test]
    fn trust_follows_genuine_changes_and_only_forward() {
        let leads = |chain: &KeyChain, trusted, to| chain.leads(key(trusted).id(), key(to).id());
        let whole = chain(&[(0, 1), (1, 2)]);
        assert!([(0, 0), (0, 1), (0, 2), (1, 2), (2, 2)].iter().all(|&(from, to)| leads(&whole, from, to)));
        assert!(![(1, 0), (2, 1), (9, 2), (0, 9)].iter().any(|&(from, to)| leads(&whole, from, to)));
        assert!(!leads(&chain(&[(0, 1), (9, 2)]), 0, 2));

        let mut forged = whole;
        forged.0[1].body.successor = key(9).id();
        assert!(!leads(&forged, 0, 9));
    }

    #[test]
    fn an_old_roster_undoes_no_rotation_and_a_rotation_undoes_a_thiefs() {
        let first = Roster::new(key(0).id(), Vec::new(), Vec::new());
        let rotated = |to| {
            let mut roster = Roster::new(key(to).id(), Vec::new(), Vec::new());
            roster.changes.key_changes = chain(&[(0, to)]);
            roster.changes.retired_keys = vec![RetiredKey { key: key(0).id(), until: 100 }];
            roster
        };
        assert_eq!(first.clone().without_undoing_rotations_of(&rotated(1)), rotated(1));
        assert_eq!(rotated(1).without_undoing_rotations_of(&first), rotated(1));
        assert_eq!(rotated(1).without_undoing_rotations_of(&rotated(9)), rotated(1));

        let mut retires_its_own_key = rotated(9);
        retires_its_own_key.grid_key = first.grid_key;
        assert_eq!(first.clone().without_undoing_rotations_of(&retires_its_own_key), first);
    }

    #[test]
    fn only_a_coordinators_own_key_revokes_it() {
        let signed = |seed| key(seed).sign(Revocation { remaining: Vec::new() });
        let mut roster = Roster::new(key(0).id(), Vec::new(), Vec::new());
        roster.changes.revocations = vec![signed(1), Signed { signer: key(2).id(), ..signed(1) }];
        assert_eq!(
            [1, 2, 3].map(|seed| roster.revocation_of(key(seed).id()).is_some()),
            [true, false, false]
        );
    }

    #[test]
    fn a_capability_counts_from_the_key_in_use_the_next_one_and_for_a_while_the_last() {
        let mut roster = Roster::new(key(1).id(), Vec::new(), Vec::new());
        roster.changes.key_changes = chain(&[(0, 1), (1, 2)]);
        roster.changes.retired_keys = vec![RetiredKey { key: key(0).id(), until: 100 }];
        let counts = |(signer, expires)| {
            let capability =
                ClientCapability { job: JobId(0), access: Access::Upload, submitter: String::new(), expires };
            roster.verify_client_capability(&key(signer).sign(capability)).is_ok()
        };
        assert_eq!(
            [(1, 101), (2, 101), (0, 100), (0, 101), (9, 0)].map(counts),
            [true, true, true, false, false]
        );
    }
}
