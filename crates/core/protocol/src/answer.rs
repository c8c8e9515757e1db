//! What comes of an attempt: a worker's signed answer, or a notary's finding.

use assay_commitment::{Hash, PieceRef, PieceTable, Root, Signed, Statement};
use assay_dataflow::{JobId, TaskId};
use serde::{Deserialize, Serialize};

use crate::AttemptId;

/// Piece tables up to this length are kept in the ledger, and longer ones in the store. Nearly all of a job's 400,000
/// tasks write two pieces, and so commit without contacting a notary.
pub const INLINE_PIECES_MAX: u32 = 4;

/// A runner's claim that this program, on these inputs, gives this root. Signed, it is the evidence that convicts a
/// liar.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commitment {
    /// The job that the task belongs to.
    pub job: JobId,
    /// The task that was run.
    pub task: TaskId,
    /// The attempt in which it was run.
    pub attempt: AttemptId,
    /// `ProgramRef::digest`: the kernel, its version and its parameters.
    pub program: Hash,
    /// The [`manifest()`] of the inputs that it read.
    pub manifest: Hash,
    /// The root of its output, or [`Root::REJECTED`].
    pub root: Root,
}

impl Statement for Commitment {
    const DOMAIN: &'static str = "assay commitment";
}

/// One hash that identifies every input of a task: the hash of its sources' roots, in order.
pub fn manifest(roots: impl IntoIterator<Item = Root>) -> Hash {
    let bytes: Vec<[u8; 32]> = roots.into_iter().map(|root| root.0.0).collect();
    Hash::of(bytes.as_flattened())
}

/// The result of running a task: a signed commitment, and where to find the table behind its root.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answer {
    /// Signed by the runner that ran the task.
    pub commitment: Signed<Commitment>,
    /// The piece table whose hash is the commitment's root.
    pub table: TableLocation,
}

/// Where the piece table behind a root can be had.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TableLocation {
    /// In the answer itself. It has at most [`INLINE_PIECES_MAX`] pieces.
    Inline(PieceTable),
    /// In the store, as this acknowledgement shows.
    Stored(Box<Signed<TableAck>>),
    /// A rejection has no table, and a run that only confirms a root needs none.
    Omitted,
}

/// A notary's acknowledgement that a piece table is saved in the store. It tells the ledger all that it needs to know
/// of the table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableAck {
    /// The job under which the table is stored.
    pub job: JobId,
    /// The table's hash.
    pub root: Root,
    /// How many pieces it lists.
    pub pieces: u32,
    /// Their total size.
    pub bytes: u64,
    /// The part of it that is witnesses, which are never stored.
    pub witness_bytes: u64,
    /// The root of an earlier table of the same task, and which pieces differ from it. From this the ledger knows which
    /// readers to run again, without ever seeing a table. `None` if the earlier root was `Root::REJECTED`, or there was
    /// none.
    pub changed: Option<(Root, Vec<u32>)>,
}

impl Statement for TableAck {
    const DOMAIN: &'static str = "assay deposit";
}

/// What a notary found. Each names the root or the manifest that it is about, so one that arrives late does no harm.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Finding {
    /// The true output for the inputs in the answer's manifest. The notary now holds it.
    Ran {
        /// The notary's own signed answer.
        answer: Box<Answer>,
        /// When asked to diagnose: the producers whose pieces do not tally with the input.
        blame: Option<Vec<u32>>,
        /// Why the kernel rejected its input, if it did.
        rejection: Option<String>,
    },
    /// Whether the pieces that were drawn tally with the input.
    SpotChecked {
        /// The output that was checked.
        root: Root,
        /// False if any drawn piece did not tally.
        passed: bool,
    },
    /// If the seal holds, the task's result files and the tallies that it implies are in the store, and the
    /// notary holds the pieces that the next stage reads.
    Sealed {
        /// The output that was checked. For a joint seal, the [`manifest()`] of those that were.
        root: Root,
        /// Which of the job's tally keys was used.
        tally_round: u8,
        /// Whether the output passed the check.
        holds: bool,
    },
    /// In place of `Sealed`: the output claims to be longer than its inputs should make it, and was not fetched. Or it unpacks
    /// to far more than a true one is likely to, and was not read to its end.
    Oversized {
        /// What was refused, as in `Sealed`.
        root: Root,
    },
    /// The task's result files are in the store, and the notary holds its output.
    Persisted {
        /// The output that was stored.
        root: Root,
    },
    /// The listing of the result's files is in the store.
    Published {
        /// The job's revision when its outputs were listed. If they have changed since, the listing is ignored.
        revision: u64,
        /// The root of the whole result.
        root: Hash,
        /// The name of the listing in the store.
        listing: PieceRef,
        /// The size of the listing and of the distinct files that it names.
        bytes: u64,
    },
    /// In place of `Published` or `Sealed`: no notary has what was once stored for these tasks, be it a file, a tally or
    /// a piece that a seal reads. Their outputs have to be checked and stored again.
    Lost {
        /// At most [`Finding::LOST_TASKS_MAX`].
        tasks: Vec<TaskId>,
    },
    /// No notary has the piece table with this root. The tasks whose output it is have to be run again.
    TableLost {
        /// The table's hash.
        root: Root,
    },
}

impl Finding {
    /// Keeps one entry of the log short. If more tasks are lost, the next try at publishing finds the rest.
    pub const LOST_TASKS_MAX: usize = 16_384;
}
