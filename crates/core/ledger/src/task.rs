//! What the ledger knows of one task.
//!
//! One invariant keeps honest workers safe: **every signer and dissenter listed on a task signed for exactly
//! the pieces that the task's inputs hold now.** When an input piece changes, all of them are removed. So a notary's
//! run on the current inputs is a run on the signed inputs, and whoever signed another root has lied.

use std::sync::{Arc, LazyLock};

use assay_commitment::{PieceTable, Root, Signed};
use assay_protocol::Commitment;
use imbl::Vector;
use serde::{Deserialize, Deserializer, Serialize};

use crate::AccountId;

/// One task's output, who signed it, and how far it has been checked.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Task {
    /// The latest output. It is kept while the task is redone, so that the new one can be compared with it.
    pub output: Option<Output>,
    /// Whether that output still counts.
    pub status: OutputStatus,
    /// Workers who signed the output's root. The first to do so produced it.
    pub signers: Vec<Signer>,
    /// Workers who signed another.
    pub dissenters: Vec<Signer>,
    /// Whether the output is in doubt, so that a notary has to run the task.
    pub disputed: bool,
    /// Whether a notary ran the task on the current inputs, and got this output.
    pub adjudicated: bool,
    /// How many accounts must vouch for the output, producer included. `None` until the draw.
    pub promised: Option<u8>,
    /// Accounts that were drawn to audit it and have not answered.
    pub auditors: Vec<AccountId>,
    /// How many auditors of this output failed to answer.
    pub silences: u8,
    /// How many outputs it had before this one. Each gave colluders another chance of a draw with no honest auditor.
    pub retries: u8,
    /// The result of a notary's spot check of this output.
    pub spot_check: SpotCheck,
    /// The result of checking this output's seal.
    pub seal: SealState,
    /// The seal counts as broken only because the output was too long to be fetched on a worker's word.
    pub(crate) is_oversized: bool,
    /// A notary's run put this output in the place of a different one whose seal held. If this one's holds too, the
    /// seal admits two outputs.
    pub(crate) has_displaced_sealed: bool,
    /// Its result files are in the store, and so are the pieces that the next stage's seal has to read.
    pub stored: bool,
    /// Whether the output meets its stage's proof method. It is brought up to date whenever the task or its inputs
    /// change.
    pub proven: bool,
    /// Which of the job's taints made it stale or void.
    pub(crate) taint: Option<u32>,
    /// Every taint that has counted it. One cascade may reach a task twice, along paths of different length.
    pub(crate) counted_by: Vec<u32>,
}

/// A task that nothing has happened to. All such share this allocation.
pub(crate) static BLANK: LazyLock<Arc<Task>> = LazyLock::new(Arc::default);

/// Reads a job's tasks from a snapshot.
pub(crate) fn read_stages<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<Vector<Arc<Task>>>, D::Error> {
    #[derive(Deserialize)]
    #[serde(from = "Task")]
    struct Shared(Arc<Task>);

    impl From<Task> for Shared {
        fn from(task: Task) -> Self {
            Self(if task == **BLANK { BLANK.clone() } else { Arc::new(task) })
        }
    }

    let stages = Vec::<Vec<Shared>>::deserialize(from)?;
    Ok(stages.into_iter().map(|tasks| tasks.into_iter().map(|task| task.0).collect()).collect())
}

/// What the ledger keeps of a task's output.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Output {
    /// The hash of its piece table, or [`Root::REJECTED`].
    pub root: Root,
    /// The piece table, if it is short. Longer ones are in the store.
    pub table: Option<PieceTable>,
    /// The total size of its pieces.
    pub bytes: u64,
    /// The part of that which is witnesses.
    pub witness_bytes: u64,
}

/// Whether a task has an output that still counts. Only a `Current` one can be proven.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum OutputStatus {
    /// The task has never had an output.
    #[default]
    Uncommitted,
    /// The output has not been invalidated. It may still be disputed, or unproven.
    Current,
    /// A piece that it was computed from has been replaced, or the store has lost its piece table.
    Stale,
    /// All who signed it have been convicted.
    Void,
}

/// The result of a notary's tally of a few of a mapper's pieces.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum SpotCheck {
    /// No check has been made of this output.
    #[default]
    NotMade,
    /// A piece did not tally, so a notary runs the task.
    Failed,
    /// All the drawn pieces tallied, so reducers may read the output. That proves nothing.
    Passed,
}

/// The result of checking an output's seal.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum SealState {
    /// It has not been checked under the job's present tally key.
    #[default]
    Unchecked,
    /// The check failed: the output is wrong, or one of its inputs is.
    Broken,
    /// The check passed.
    Holds,
}

/// A worker that signed a root for a task.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Signer {
    /// The worker's account.
    pub account: AccountId,
    /// Whether it counts toward a full audit. The producer and drawn auditors do. A worker that happened to run the
    /// task too does not.
    pub vouches: bool,
    /// What it signed, kept as evidence.
    pub commitment: Signed<Commitment>,
}

/// The accounts that signed an output, whether each [vouches](Signer::vouches) for it, and its size.
pub(crate) type SignedRuns = (Vec<(AccountId, bool)>, u64);

impl Task {
    /// The root of the output, if that is [current](OutputStatus::Current).
    pub fn root(&self) -> Option<Root> {
        self.output.as_ref().filter(|_| self.status == OutputStatus::Current).map(|output| output.root)
    }

    /// Whether the current output says that the kernel refused its input.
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

    /// Whether `account` has signed a root for this task, or has been drawn to audit it.
    pub fn involves(&self, account: AccountId) -> bool {
        self.accounts().any(|involved| involved == account)
    }

    pub(crate) fn runs(&self) -> SignedRuns {
        let accounts = self.signers.iter().map(|signer| (signer.account, signer.vouches)).collect();
        (accounts, self.output.as_ref().map_or(0, |output| output.bytes))
    }

    pub(crate) fn accounts(&self) -> impl Iterator<Item = AccountId> {
        let signers = self.signers.iter().chain(&self.dissenters).map(|signer| signer.account);
        signers.chain(self.auditors.iter().copied())
    }

    /// Forgets every answer and audit, because they were for inputs that the task no longer has, or have been settled.
    pub(crate) fn clear_answers(&mut self) {
        (self.signers, self.dissenters, self.auditors) = Default::default();
        (self.disputed, self.adjudicated) = (false, false);
        (self.promised, self.silences) = (None, 0);
    }
}
