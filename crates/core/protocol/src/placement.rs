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

/// Reorders notaries that are sorted by [`score`], so that the first two are at different sites, and the third is at one of those.
/// An object then survives the loss of any site, and need cross between sites only once. Nothing moves if all notaries share one
/// site, or each has its own.
///
/// Clients and workers need not know of sites: each of the two best scores is at a site that has a copy.
pub fn spread_over_sites<T>(ranked: &mut [T], site: impl Fn(&T) -> usize) {
    let Some(away) = ranked.iter().position(|it| site(it) != site(&ranked[0])) else { return };
    ranked[1..=away].rotate_right(1);
    let (two, rest) = ranked.split_at_mut(2);
    if let Some(beside) = rest.iter().position(|it| two.iter().any(|owner| site(owner) == site(it))) {
        rest[..=beside].rotate_right(1);
    }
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
