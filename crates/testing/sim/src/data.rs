//! Data without bytes. An output is known by which of its pieces are wrong, and how.
//!
//! That is all that the grid can tell of real data too: equal outputs have equal roots, a wrong input gives a wrong
//! output, and a seal breaks on anything wrong.

use std::{collections::BTreeMap, sync::Arc};

use assay_commitment::{Hash, PieceRef, PieceTable, Root};
use assay_dataflow::{JobId, Pipeline, Splits, TaskId};
use assay_protocol::{Assignment, INLINE_PIECES_MAX};

use crate::JobModel;

/// How a piece differs from the right one. 0 if it does not.
pub(crate) type PieceFlaw = u64;

/// A flaw that makes its reader reject it.
pub(crate) const MALFORMED: PieceFlaw = u64::MAX;

/// A flaw of every piece of an output that is [`PADDING`] times its honest size. A notary refuses to read a longer one.
pub(crate) const PADDED: PieceFlaw = MALFORMED - 1;
const PADDING: u64 = 9;

/// A flaw that spells the right items in another way. It changes the root, and neither a tally nor a reader's output.
pub(crate) const RESPELLED: PieceFlaw = MALFORMED - 2;

/// The least of the flaws that have a meaning.
pub(crate) const NAMED_FLAWS: PieceFlaw = RESPELLED - 1 - u16::MAX as u64;

/// The flaw of a piece that exists only in its table: a hash that no bytes have, and `times` the true length.
pub(crate) const fn unknown(times: u16) -> PieceFlaw {
    NAMED_FLAWS + times as u64
}

/// A flaw that unpacks to more than any disk holds. A kernel or a seal that reads it fills its own, but it can be tallied as a stream.
pub(crate) const SWOLLEN: PieceFlaw = NAMED_FLAWS - 1;

/// A flaw that its reader takes in its stride, and that makes that one's output [`SWOLLEN`].
pub(crate) const SWELLS_LATER: PieceFlaw = SWOLLEN - 1;

/// Whether nobody can ever deliver a piece.
pub(crate) fn is_unknown(flaw: PieceFlaw) -> bool {
    (NAMED_FLAWS..RESPELLED).contains(&flaw)
}

/// Whether a piece says something false.
pub(crate) fn is_harmful(flaw: PieceFlaw) -> bool {
    flaw != 0 && flaw != RESPELLED
}

/// The wrong pieces of one output.
pub(crate) type Flaws = BTreeMap<u32, PieceFlaw>;

/// The truth about one job: its model, and the flaws of every false output that was made for it.
pub(crate) struct JobData {
    id: JobId,
    pub model: JobModel,
    pub pipeline: Pipeline,
    pub program: Hash,
    /// If it began during its upload: the splits that its mappers have, in place of the model's equal ones.
    pub splits: Option<Arc<Splits>>,
    wrong: BTreeMap<Root, Flaws>,
}

impl JobData {
    pub fn new(id: JobId, model: JobModel) -> Self {
        let pipeline = model.pipeline();
        Self { id, program: pipeline.program.digest(), pipeline, model, splits: None, wrong: BTreeMap::new() }
    }

    /// How many times the size of its stage's tasks in the model this one is.
    pub fn scale(&self, task: TaskId) -> f64 {
        if self.model.hot_share > 0.0 && matches!(task.stage, 1 | 2) {
            let of_each = self.model.stages[usize::from(task.stage)].tasks / self.model.stages[1].tasks;
            return self.heat(task.index / of_each);
        }
        let split =
            self.splits.as_ref().filter(|_| task.stage == 0).and_then(|splits| splits.range(task.index));
        split.map_or(1.0, |split| {
            split.len() as f64 * f64::from(self.model.stages[0].tasks) / f64::from(self.model.parts)
        })
    }

    /// How many times an even share of the bytes a reducer has.
    fn heat(&self, reducer: u32) -> f64 {
        let hot = self.model.hot_share;
        1.0 - hot + if reducer == 0 && hot > 0.0 { hot * f64::from(self.model.stages[1].tasks) } else { 0.0 }
    }

    pub fn piece_bytes(&self, task: TaskId, piece: u32) -> u64 {
        let heat = if task.stage == 0 { self.heat(piece) } else { 1.0 };
        (self.model.piece_bytes(&self.pipeline, task, piece) as f64 * self.scale(task) * heat) as u64
    }

    pub fn output_bytes(&self, task: TaskId) -> u64 {
        (self.model.output_bytes(task) as f64 * self.scale(task)) as u64
    }

    /// The size of those pieces of its task's output that an attempt keeps.
    pub fn kept_bytes(&self, of: &Assignment, task: TaskId) -> u64 {
        of.kept.share_of(self.output_bytes(task), self.pipeline.pieces(task))
    }

    /// An honest run. Each wrong input spoils one piece of the output; `None` is a rejection.
    pub fn run(&self, task: TaskId, inputs: impl Iterator<Item = PieceFlaw>) -> Option<Flaws> {
        let mut flaws = Flaws::new();
        for (at, input) in inputs.enumerate().filter(|&(_, flaw)| is_harmful(flaw)) {
            if input == MALFORMED {
                return None;
            }
            let flaw = mix(&(at, input));
            // Its lowest bit is always set.
            let spoiled =
                flaws.entry(((flaw >> 1) % u64::from(self.pipeline.pieces(task))) as u32).or_default();
            *spoiled = if input == SWELLS_LATER { SWOLLEN } else { mix(&(*spoiled, flaw)) };
        }
        Some(flaws)
    }

    /// Gives an output its root, and its table if that is short.
    pub fn commit(&mut self, task: TaskId, flaws: Option<Flaws>) -> (Root, Option<PieceTable>) {
        let Some(flaws) = flaws else { return (Root::REJECTED, None) };
        let pieces = self.pipeline.pieces(task);
        let piece = |piece| match (self.claimed_bytes(task, &flaws, piece), flaws.get(&piece)) {
            (0, None) => PieceRef::of(&[]),
            (bytes, flaw) => PieceRef { hash: Hash::of_value("piece", &(self.id, task, piece, flaw)), bytes },
        };
        let table = (pieces <= INLINE_PIECES_MAX).then(|| PieceTable((0..pieces).map(piece).collect()));
        let root = table
            .as_ref()
            .map_or_else(|| Root(Hash::of_value("table", &(self.id, task, &flaws))), PieceTable::root);
        if !flaws.is_empty() {
            self.wrong.insert(root, flaws);
        }
        (root, table)
    }

    /// The length that its table gives a piece.
    fn claimed_bytes(&self, task: TaskId, flaws: &Flaws, piece: u32) -> u64 {
        let bytes = self.piece_bytes(task, piece) * padding(flaws);
        match flaws.get(&piece) {
            None => bytes,
            Some(&flaw) if is_unknown(flaw) => bytes.max(1) * (flaw - NAMED_FLAWS),
            Some(_) => bytes.max(1),
        }
    }

    /// The size that its table gives an output.
    pub fn claimed_output_bytes(&self, task: TaskId, root: Root) -> u64 {
        let unknown = self.flaws(root).filter(|&(_, flaw)| is_unknown(flaw));
        unknown.fold(self.output_bytes(task) * self.padding(root), |sum, (piece, _)| {
            let true_bytes = self.piece_bytes(task, piece);
            (sum + self.claimed_bytes(task, &self.wrong[&root], piece)).saturating_sub(true_bytes)
        })
    }

    /// The wrong pieces of an output.
    pub fn flaws(&self, root: Root) -> impl Iterator<Item = (u32, PieceFlaw)> {
        self.wrong.get(&root).into_iter().flatten().map(|(&piece, &flaw)| (piece, flaw))
    }

    pub fn flaw(&self, root: Root, piece: u32) -> PieceFlaw {
        self.wrong.get(&root).and_then(|flaws| flaws.get(&piece)).copied().unwrap_or(0)
    }

    pub fn is_right(&self, root: Root) -> bool {
        let says_something_false = |flaws: &Flaws| flaws.values().copied().any(is_harmful);
        root != Root::REJECTED && !self.wrong.get(&root).is_some_and(says_something_false)
    }

    /// How many times its honest size an output is.
    pub fn padding(&self, root: Root) -> u64 {
        self.wrong.get(&root).map_or(1, padding)
    }

    pub fn changed(&self, task: TaskId, earlier: Root, later: Root) -> Vec<u32> {
        (0..self.pipeline.pieces(task))
            .filter(|&piece| self.flaw(earlier, piece) != self.flaw(later, piece))
            .collect()
    }
}

fn padding(flaws: &Flaws) -> u64 {
    if flaws.get(&0) == Some(&PADDED) { PADDING } else { 1 }
}

/// A number that depends on `value`, and is neither 0 nor one of the named flaws.
pub(crate) fn mix(value: &impl serde::Serialize) -> u64 {
    let bytes = Hash::of_value("mix", value).0;
    u64::from_le_bytes(*bytes.first_chunk().expect("a hash is longer")) >> 1 | 1
}
