//! What comes of an attempt: a worker's signed answer, or a notary's finding.

use assay_commitment::{Hash, PieceRef, PieceTable, Root, Signed, Statement};
use assay_dataflow::{JobId, TaskId};
use serde::{Deserialize, Serialize};

use crate::AttemptId;

/// Tables up to this size live in the ledger, and longer ones in the store. Nearly all of a job's 400,000
/// tasks write two pieces, and so commit without a visit to a notary.
pub const INLINE_PIECES_MAX: u32 = 4;

/// "This program, on these inputs, gives this root." Signed, it is the evidence that convicts a liar.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commitment {
    pub job: JobId,
    pub task: TaskId,
    pub attempt: AttemptId,
    /// `ProgramRef::digest`: the kernel, its version and its parameters.
    pub program: Hash,
    pub manifest: Hash,
    pub root: Root,
}

impl Statement for Commitment {
    const DOMAIN: &'static str = "assay commitment";
}

/// One hash that pins every input of a task: that of its sources' roots, in order.
pub fn manifest(roots: impl IntoIterator<Item = Root>) -> Hash {
    let bytes: Vec<[u8; 32]> = roots.into_iter().map(|root| root.0.0).collect();
    Hash::of(bytes.as_flattened())
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answer {
    pub commitment: Signed<Commitment>,
    pub table: TableLocation,
}

/// Where the piece table behind a root can be had.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TableLocation {
    Inline(PieceTable),
    Stored(Box<Signed<TableAck>>),
    /// A rejection has no table, and a run that only confirms a root needs none.
    Omitted,
}

/// A notary's word that a piece table is saved in the store.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableAck {
    pub job: JobId,
    pub root: Root,
    pub pieces: u32,
    pub bytes: u64,
    /// An earlier table of the same task, and which pieces differ from it. This is how the ledger spares the
    /// other consumers without ever seeing a table. `None` if that was `Root::REJECTED`, or there was none.
    pub changed: Option<(Root, Vec<u32>)>,
}

impl Statement for TableAck {
    const DOMAIN: &'static str = "assay deposit";
}

/// What a notary found. Each names the root or the manifest that it is about, so a late one does no harm.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Finding {
    /// The true output for the inputs in the answer's manifest. The notary now holds it.
    Ran {
        answer: Box<Answer>,
        /// When asked to diagnose: the producers whose pieces do not tally with the input.
        blame: Option<Vec<u32>>,
        /// Why the kernel rejected its input, if it did.
        rejection: Option<String>,
    },
    /// Whether the pieces that were drawn tally with the input.
    SpotChecked { root: Root, passed: bool },
    /// If the seal holds, the task's result files and the tallies that it implies are in the store, and the
    /// notary holds the pieces that the next stage reads.
    Sealed { root: Root, tally_round: u8, holds: bool },
    /// In place of `Sealed`: the output claims to be longer than its inputs should make it, and was not fetched.
    Oversized { root: Root },
    /// The task's result files are in the store, and the notary holds its output.
    Persisted { root: Root },
    /// The listing of the kept outputs, as they stood at `revision`, is in the store.
    Published {
        revision: u64,
        root: Hash,
        listing: PieceRef,
        /// The size of the listing and of the distinct files that it names.
        bytes: u64,
    },
}
