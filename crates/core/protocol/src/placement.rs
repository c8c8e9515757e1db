//! Which notaries hold an object, worked out from its hash alone.
//!
//! This is rendezvous hashing (Thaler and Ravishankar, 1998): every notary gets a pseudo-random score for the object,
//! and the lowest scores hold it. Clients, workers and notaries all reach the same answer without asking anybody, and
//! adding or removing a notary moves only that notary's share. It is a preference, not a guarantee: any notary
//! accepts and serves any object, at the cost of passing it on.

use assay_commitment::{Hash, NodeId};

use crate::{Member, Roster};

/// The fewest notaries that keep each part of a job's input, which survives the loss of any one. A grid of five or more
/// keeps a third copy, unless its operator says otherwise. Only the notaries need to know that.
pub const INPUT_COPIES_MIN: usize = 2;

/// A notary's score for an object. The notaries with the lowest scores hold it.
pub fn score(notary: NodeId, object: Hash) -> Hash {
    blake3::keyed_hash(notary.as_bytes(), &object.0).into()
}

impl Roster {
    /// Every notary, in the order in which to ask for this input part. The first [`INPUT_COPIES_MIN`] hold it, and are
    /// equally good. The rest must first fetch it, unless they stood in for a holder that was down.
    pub fn notaries_for(&self, part: Hash) -> Vec<&Member> {
        let mut notaries: Vec<_> = self.notaries.iter().collect();
        notaries.sort_by_cached_key(|notary| (self.is_draining(notary.peer.id), score(notary.peer.id, part)));
        notaries
    }
}
