//! The part of the store that one notary need know of.
//!
//! A notary holds an object only if at most two of its *rivals* have a better [`score`] for it. Scores are uniform, so with many
//! rivals it holds only objects for which its own is very low. Anybody can test that with one hash, and without knowing the grid.
//! So a survey asks for those alone, and costs in proportion to the notary's share, however large the grid.

use assay_commitment::{Hash, NodeId};
use assay_protocol::placement::score;
use serde::{Deserialize, Serialize};

/// How many rivals are expected to have a score within the horizon. Fewer than three do for one object in 10^14.
const RIVALS_WITHIN: u64 = 40;

/// The names for which a notary's score begins with at most this number.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Horizon {
    notary: NodeId,
    score_max: u32,
}

impl Horizon {
    pub fn among(notary: NodeId, rivals: usize) -> Self {
        let score_max = (RIVALS_WITHIN << u32::BITS) / rivals.max(1) as u64;
        Self { notary, score_max: score_max.try_into().unwrap_or(u32::MAX) }
    }

    /// About how many objects there are in all, if this many are within it.
    pub fn whole_of(self, objects: usize) -> usize {
        objects * (u32::MAX / self.score_max.max(1)) as usize
    }

    pub fn has(self, name: Hash) -> bool {
        self.score_max == u32::MAX
            || score(self.notary, name).0[..size_of::<u32>()] <= self.score_max.to_be_bytes()[..]
    }
}

#[cfg(test)]
mod tests {
    use assay_commitment::SecretKey;
    use assay_dataflow::JobId;
    use assay_protocol::Peer;

    use super::*;
    use crate::Kind;
    use crate::Store;

    #[test]
    fn a_horizon_has_all_that_its_notary_owns_and_little_else_however_the_sites_lie() {
        let keys: Vec<_> = (0..=255).map(|seed| SecretKey::from_bytes([seed; 32])).collect();
        let ids: Vec<_> = keys.iter().map(SecretKey::id).collect();
        let peers: Vec<_> = ids.iter().map(|&id| Peer::open(id, Vec::new())).collect();
        let names: Vec<_> = (0..2000u32).map(|number| Hash::of(&number.to_le_bytes())).collect();
        // Each has the ranges of notaries that share a site, and a share of the names that the first one's horizon stays under.
        let layouts: [(&[_], _); 6] = [
            (&[], 0.2),
            (&[0..128, 128..256], 0.4),
            (&[1..64, 64..128], 0.25),
            (&[0..2, 2..256], 1.0),
            (&[1..250, 250..255], 1.0),
            (&[0..2, 2..4], 1.0),
        ];
        for (sites, share_max) in layouts {
            let dir = tempfile::tempdir().unwrap();
            let sites: Vec<_> = sites.iter().map(|site| ids[site.clone()].to_vec()).collect();
            let store = Store::on_disks(dir.path(), &keys[0], &peers).unwrap().at_sites(&sites);
            let (horizon, mut owned) = (store.horizon(), 0);
            for &name in &names {
                let is_owner = store.writable(name)[..3].iter().any(|owner| owner.peer().is_none());
                assert_eq!(store.owns(Kind::Result.key(JobId(1), name)), is_owner);
                assert!(horizon.has(name) || !is_owner);
                owned += usize::from(is_owner);
            }
            let within = names.iter().filter(|&&name| horizon.has(name)).count();
            assert!(owned > 0 && within as f64 <= share_max * names.len() as f64, "{owned}, {within}");
        }
    }
}
