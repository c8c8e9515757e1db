//! The secrets that the operator has replaced, so that a coordinator which missed a rotation learns of it.
//!
//! The ledger says what is over, and not what is current. A thief on a host could claim any revision for a secret of
//! their own, but cannot name one that is drawn after they are gone.

use std::collections::BTreeSet;

use assay_commitment::Hash;
use serde::{Deserialize, Serialize};

use crate::{Ledger, Outcome};

/// What rotations have ended. It only grows, so the order in which coordinators report does not matter.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retired {
    /// The hashes of former root tokens and signing keys.
    pub secrets: BTreeSet<Hash>,
    /// No new job may have a tally secret with a lower number.
    pub tally_generation: u8,
    /// How often the store has been moved. A notary whose settings know of fewer moves has a store that was left.
    pub store_moves: u32,
}

impl Retired {
    /// Whether this has all that `other` has.
    pub fn includes(&self, other: &Self) -> bool {
        self.secrets.is_superset(&other.secrets)
            && self.tally_generation >= other.tally_generation
            && self.store_moves >= other.store_moves
    }
}

impl Ledger {
    /// All that any coordinator's settings have retired.
    pub fn retired(&self) -> &Retired {
        &self.retired
    }

    pub(crate) fn retire(&mut self, more: Retired) -> Outcome {
        let retired = &mut self.retired;
        retired.secrets.extend(more.secrets);
        retired.tally_generation = retired.tally_generation.max(more.tally_generation);
        retired.store_moves = retired.store_moves.max(more.store_moves);
        Outcome::Done
    }
}
