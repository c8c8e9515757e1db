//! Proofs of what some buckets hold, against a result's root.
//!
//! A proof is the graph's tree from left to right, pruned: some buckets are *shown* whole, and every subtree between them is
//! *hidden* behind its hash. If that gives the root, the parts are truly the tree's, in their true order.
//!
//! The numbers that a proof gives to hidden subtrees prove nothing, since parents do not hash them. A server could hide the
//! wanted bucket under another number, and call it empty. Only a shown bucket's number is in its hash. So a bucket is empty
//! only if nothing is hidden between the shown buckets on its two sides, or between one of them and the tree's end.
//!
//! The encoding is how many of the wanted buckets are answered, the hashes of the spectrum and the summary, and a list of
//! frames. Each payload is a byte for its kind, and then a block or a hash.

use std::{
    io::{self, BufRead, Write},
    ops::Range,
};

use assay_commitment::{Hash, Piece};
use assay_program::Fault;

use super::{
    index::{GraphIndex, SpanPlace},
    lookup::Lookup,
};
use crate::{
    format::{
        frame::{FrameReader, FrameWriter, get_bytes, get_varint, put_varint},
        malformed, require,
    },
    kmer::BUCKETS,
    result::{
        root,
        tree::{Leaf, MerkleForest},
    },
};

pub(crate) const SHOWN: u8 = 0;
pub(crate) const HIDDEN: u8 = 1;

impl Lookup {
    /// Takes counts from a proof for the [`unanswered`](Self::unanswered) buckets, or for the first few of them. Unless the
    /// proof leads to `signed_root`, nothing is taken.
    pub fn check_proof(&mut self, mut proof: impl BufRead, signed_root: Hash) -> Result<(), Fault> {
        let answered = usize::try_from(get_varint(&mut proof)?).unwrap_or(usize::MAX);
        require((1..=self.unanswered().len()).contains(&answered), "it answers another query")?;
        let spectrum = get_hash(&mut proof)?;
        let summary = get_hash(&mut proof)?;
        let mut tree = PrunedTree::new(&self.unanswered()[..answered]);
        let mut reading = self.reading(answered);
        let mut frames = FrameReader::new(proof, 0..BUCKETS);
        while let Some(bucket) = frames.advance()? {
            match frames.payload() {
                [SHOWN, block @ ..] => {
                    tree.show(bucket, block)?;
                    reading.add_block(bucket, block)?;
                }
                [HIDDEN, hash @ ..] if hash.len() == size_of::<Hash>() => {
                    tree.hide(bucket, get_hash(&mut &*hash)?)?
                }
                _ => return Err(malformed("it has a part of no known kind")),
            }
        }
        frames.finish()?;
        require(
            root(spectrum, summary, tree.finish()?) == signed_root,
            "it does not lead to the receipt's root",
        )?;
        let answer = reading.finish()?;
        self.accept(answer);
        Ok(())
    }
}

fn get_hash(source: &mut impl BufRead) -> Result<Hash, Fault> {
    let mut bytes = Vec::new();
    get_bytes(source, size_of::<Hash>(), &mut bytes)?;
    Ok(Hash(bytes.try_into().expect("as many bytes as were asked for")))
}

/// Whether any of the sorted `wanted` is in `range`.
fn has_any(wanted: &[u32], range: Range<u32>) -> bool {
    wanted
        .get(wanted.partition_point(|&bucket| bucket < range.start))
        .is_some_and(|&bucket| bucket < range.end)
}

/// Hashes the parts of a proof, and refuses one that might be hiding a wanted bucket.
struct PrunedTree<'a> {
    wanted: &'a [u32],
    forest: MerkleForest,
    /// The bucket after the last one that was shown.
    gap_start: u32,
    last: LastPart,
}

enum LastPart {
    None,
    /// More of its blocks may follow, so it is not in the forest yet.
    Shown(Leaf),
    Hidden,
}

impl<'a> PrunedTree<'a> {
    fn new(wanted: &'a [u32]) -> Self {
        Self { wanted, forest: MerkleForest::new(0..BUCKETS), gap_start: 0, last: LastPart::None }
    }

    fn show(&mut self, bucket: u32, block: &[u8]) -> Result<(), Fault> {
        let mut leaf = match self.last {
            LastPart::Shown(leaf) if leaf.bucket == bucket => leaf,
            _ => self.end_gap(bucket).map(|()| Leaf::new(bucket))?,
        };
        leaf.add_block(block);
        self.last = LastPart::Shown(leaf);
        self.gap_start = bucket + 1;
        Ok(())
    }

    fn hide(&mut self, bucket: u32, hash: Hash) -> Result<(), Fault> {
        if let LastPart::Shown(leaf) = std::mem::replace(&mut self.last, LastPart::Hidden) {
            self.push(leaf.bucket, leaf.hash)?;
        }
        self.push(bucket, hash)
    }

    fn finish(mut self) -> Result<MerkleForest, Fault> {
        self.end_gap(BUCKETS)?;
        Ok(self.forest)
    }

    fn end_gap(&mut self, end: u32) -> Result<(), Fault> {
        match self.last {
            LastPart::None => Ok(()),
            LastPart::Shown(leaf) => self.push(leaf.bucket, leaf.hash),
            LastPart::Hidden => {
                require(!has_any(self.wanted, self.gap_start..end), "it does not show that a bucket is empty")
            }
        }
    }

    fn push(&mut self, bucket: u32, hash: Hash) -> Result<(), Fault> {
        require(self.forest.accepts(bucket), "its parts are out of order")?;
        self.forest.push(bucket, hash);
        Ok(())
    }
}

/// A proof that is yet to be written.
pub struct ProofPlan<'a> {
    index: &'a GraphIndex,
    wanted: &'a [u32],
    /// The spans to read, in order.
    spans: Vec<usize>,
    bytes: u64,
}

impl GraphIndex {
    /// Plans a proof for the first of `wanted`, and for as many more as it takes to have read `bytes_max`.
    pub fn plan<'a>(&'a self, wanted: &'a [u32], bytes_max: u64) -> Result<ProofPlan<'a>, Fault> {
        let is_sound = wanted.is_sorted_by(|a, b| a < b) && wanted.last().is_some_and(|&last| last < BUCKETS);
        require(is_sound, "ask for one bucket or more, in ascending order, each below 2097152")?;
        let mut plan = ProofPlan { index: self, wanted, spans: Vec::new(), bytes: 0 };
        for (at, &bucket) in wanted.iter().enumerate() {
            // A bucket that lies between two spans is empty, and has a neighbour in each.
            let first = self.spans.partition_point(|span| span.buckets.start <= bucket).saturating_sub(1);
            let last = self.spans.partition_point(|span| span.buckets.end <= bucket);
            for span in first..self.spans.len().min(last + 1) {
                if plan.spans.last() < Some(&span) {
                    plan.spans.push(span);
                    plan.bytes += self.spans[span].place.name.bytes;
                }
            }
            if plan.bytes >= bytes_max {
                plan.wanted = &wanted[..=at];
                break;
            }
        }
        Ok(plan)
    }
}

impl ProofPlan<'_> {
    /// The spans that it reads, in order.
    pub fn spans(&self) -> Vec<SpanPlace> {
        self.spans.iter().map(|&span| self.index.spans[span].place).collect()
    }

    /// The size of them all.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Writes the proof. `next_span` must give each of [`spans`](Self::spans) in turn.
    pub fn write(
        &self,
        mut next_span: impl FnMut() -> io::Result<Piece>,
        out: &mut impl Write,
    ) -> Result<(), Fault> {
        let mut head = Vec::new();
        put_varint(&mut head, self.wanted.len() as u64);
        head.extend(self.index.text_hashes.iter().flat_map(|hash| hash.0));
        out.write_all(&head)?;
        let mut proof =
            ProofWriter { out, frames: FrameWriter::new(0), hidden: MerkleForest::new(0..BUCKETS) };
        let spans = &self.index.spans;
        let mut unread = 0;
        for &span in &self.spans {
            self.hide_spans(unread..span, &mut proof.hidden);
            self.read_span(span, &next_span()?, &mut proof)?;
            unread = span + 1;
        }
        self.hide_spans(unread..spans.len(), &mut proof.hidden);
        Ok(proof.end_gap(BUCKETS)?)
    }

    fn hide_spans(&self, spans: Range<usize>, hidden: &mut MerkleForest) {
        let subtrees = self.index.spans[spans].iter().flat_map(|span| &span.subtrees);
        subtrees.for_each(|&(bucket, hash)| hidden.push(bucket, hash));
    }

    /// Shows each bucket that is wanted, or is next to an empty one that is. Only their own subtrees are hashed again.
    fn read_span(&self, at: usize, span: &Piece, proof: &mut ProofWriter<impl Write>) -> Result<(), Fault> {
        let spans = &self.index.spans;
        let mut buckets = Vec::new();
        let mut frames = spans[at].frames(span);
        while let Some(bucket) = frames.advance()? {
            buckets.push(bucket);
        }
        buckets.dedup();
        buckets.push(spans.get(at + 1).map_or(BUCKETS, |span| span.buckets.start));
        let mut buckets = &buckets[..];
        let mut after_previous = spans[..at].last().map_or(0, |span| span.buckets.end);
        let mut frames = spans[at].frames(span);
        let mut upcoming = frames.advance()?;
        for &(last, hash) in &spans[at].subtrees {
            let held = buckets.partition_point(|&bucket| bucket <= last);
            let is_opened = has_any(self.wanted, after_previous..buckets[held]);
            if !is_opened {
                proof.hidden.push(last, hash);
            }
            for &[bucket, next] in buckets[..=held].array_windows() {
                let is_shown = is_opened && has_any(self.wanted, after_previous..next);
                if is_shown {
                    proof.end_gap(bucket)?;
                }
                let mut hidden = (is_opened && !is_shown).then(|| Leaf::new(bucket));
                while upcoming == Some(bucket) {
                    match &mut hidden {
                        Some(leaf) => leaf.add_block(frames.payload()),
                        None if is_shown => proof.put(bucket, SHOWN, frames.payload())?,
                        None => {}
                    }
                    upcoming = frames.advance()?;
                }
                if let Some(leaf) = hidden {
                    proof.hidden.push(bucket, leaf.hash);
                }
                after_previous = bucket + 1;
            }
            buckets = &buckets[held..];
        }
        Ok(())
    }
}

struct ProofWriter<W> {
    out: W,
    frames: FrameWriter,
    /// What has been passed over since the last bucket that was shown.
    hidden: MerkleForest,
}

impl<W: Write> ProofWriter<W> {
    fn end_gap(&mut self, shown: u32) -> io::Result<()> {
        let hidden = std::mem::replace(&mut self.hidden, MerkleForest::new(shown + 1..BUCKETS));
        hidden
            .finish_before(shown)
            .into_iter()
            .try_for_each(|(bucket, hash)| self.put(bucket, HIDDEN, &hash.0))
    }

    fn put(&mut self, bucket: u32, kind: u8, bytes: &[u8]) -> io::Result<()> {
        self.out.write_all(self.frames.frame(bucket, &[&[kind], bytes].concat()))
    }
}
