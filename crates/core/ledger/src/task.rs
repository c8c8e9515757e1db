//! What the ledger knows of one task.
//!
//! One invariant keeps honest workers safe: **every signer and dissenter listed on a task signed for exactly
//! the pieces that the task's inputs hold now.** When an input piece changes, all are struck off. So a notary's
//! run on the current inputs is a run on the signed inputs, and whoever signed another root has lied.

use assay_commitment::{PieceTable, Root, Signed};
use assay_protocol::Commitment;
use serde::{Deserialize, Serialize};

use crate::AccountId;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Task {
    /// The latest commitment. It stays pinned while it is redone, so that the two can be compared.
    pub output: Option<Output>,
    pub status: OutputStatus,
    /// Workers who signed the output's root. The first to do so produced it.
    pub signers: Vec<Signer>,
    /// Workers who signed another.
    pub dissenters: Vec<Signer>,
    /// A notary has to run the task.
    pub disputed: bool,
    /// A notary ran it on the current inputs, and got this output.
    pub adjudicated: bool,
    /// How many accounts must vouch for the output, producer included. `None` until the draw.
    pub promised: Option<u8>,
    /// Accounts that were drawn to audit it and have not answered.
    pub auditors: Vec<AccountId>,
    pub silences: u8,
    /// How many outputs it had before this one. Each was a chance to draw nothing but friends.
    pub retries: u8,
    pub spot_check: SpotCheck,
    pub seal: SealState,
    /// The seal counts as broken only because the output was too long to be fetched on a worker's word.
    pub(crate) is_oversized: bool,
    /// A notary's run put this output in the place of a different one whose seal held. If this one's holds too, the
    /// seal admits two outputs.
    pub(crate) has_displaced_sealed: bool,
    /// Its result files are in the store, and so are the pieces that the next stage's seal has to read.
    pub stored: bool,
    /// Kept equal to what its stage's cover says of it.
    pub proven: bool,
    /// Which of the job's taints made it stale or void.
    pub(crate) taint: Option<u32>,
    /// Every taint that has counted it. One cascade may reach a task twice, along paths of different length.
    pub(crate) counted_by: Vec<u32>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Output {
    pub root: Root,
    /// Only short tables are kept here. The rest are in the store.
    pub table: Option<PieceTable>,
    pub bytes: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum OutputStatus {
    #[default]
    Uncommitted,
    /// Nothing is known against the output.
    Current,
    /// A piece that it was computed from has been replaced.
    Stale,
    /// All who signed it have been convicted.
    Void,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum SpotCheck {
    #[default]
    NotMade,
    Failed,
    Passed,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum SealState {
    #[default]
    Unchecked,
    Broken,
    Holds,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Signer {
    pub account: AccountId,
    /// Whether it counts toward a full audit: the producer and drawn auditors do, a chance second run does not.
    pub vouches: bool,
    pub commitment: Signed<Commitment>,
}

/// The accounts that signed an output, and its size.
pub(crate) type SignedRuns = (Vec<AccountId>, u64);

impl Task {
    /// The root of an output in good standing.
    pub fn root(&self) -> Option<Root> {
        self.output.as_ref().filter(|_| self.status == OutputStatus::Current).map(|output| output.root)
    }

    pub fn is_rejection(&self) -> bool {
        self.root() == Some(Root::REJECTED)
    }

    /// Whether the next stage may be started on its output.
    pub fn is_readable(&self) -> bool {
        self.root().is_some_and(|root| root != Root::REJECTED)
    }

    /// How many accounts vouch for the output. No account is drawn for a task that it has signed.
    pub fn vouchers(&self) -> usize {
        self.signers.iter().filter(|signer| signer.vouches).count()
    }

    /// Whether `account` has had, or is to have, a say on this output.
    pub fn involves(&self, account: AccountId) -> bool {
        self.accounts().any(|involved| involved == account)
    }

    pub(crate) fn runs(&self) -> SignedRuns {
        let accounts = self.signers.iter().map(|signer| signer.account).collect();
        (accounts, self.output.as_ref().map_or(0, |output| output.bytes))
    }

    pub(crate) fn accounts(&self) -> impl Iterator<Item = AccountId> {
        let signers = self.signers.iter().chain(&self.dissenters).map(|signer| signer.account);
        signers.chain(self.auditors.iter().copied())
    }

    /// Strikes off all that was said of the task on inputs that it no longer has.
    pub(crate) fn clear_answers(&mut self) {
        (self.signers, self.dissenters, self.auditors) = Default::default();
        (self.disputed, self.adjudicated) = (false, false);
        (self.promised, self.silences) = (None, 0);
    }
}
