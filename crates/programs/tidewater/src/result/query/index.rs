//! What a server keeps in order to write proofs: where a result's buckets lie, and the upper hashes of its tree.
//!
//! It is worked out from the shards, and nobody has to trust it. A wrong index only gives proofs that fail.

use std::{io::BufRead, ops::Range, path::Path};

use assay_commitment::{Hash, Piece, PieceRef};
use assay_dataflow::Listing;
use assay_program::Fault;

use crate::{
    Params,
    format::{
        frame::{FrameReader, FrameWriter},
        malformed, require,
        shard::ShardHeader,
    },
    kmer::BUCKETS,
    plan::{SHARD_FOLDER, SPECTRUM_FILE, SUMMARY_FILE},
    result::{
        root,
        tree::{Leaf, MerkleForest},
    },
};

/// A span ends with the bucket that brings it to this size. Its hashes take 0.5% to 2% of that, the more the smaller its buckets are.
const SPAN_BYTES: u64 = if cfg!(test) { 200 } else { 64 << 10 };
/// A span's subtrees have from about this many buckets to twice as many. A proof hashes again each one that it shows a bucket of,
/// and joins all the others. For a gene in a million buckets, the two take equally long.
const SUBTREE_BUCKETS: usize = if cfg!(test) { 2 } else { 64 };

/// The index of a whole result.
pub struct GraphIndex {
    params: Params,
    root: Hash,
    /// Of the spectrum and of the summary.
    pub(super) text_hashes: [Hash; 2],
    pub(super) spans: Vec<Span>,
}

/// The index of one shard.
pub struct ShardIndex {
    header: ShardHeader,
    spans: Vec<Span>,
}

/// Some whole buckets that follow each other in a shard. A proof reads a span, or else uses its hashes.
pub(super) struct Span {
    pub place: SpanPlace,
    /// The bucket that its first frame counts from.
    base: u32,
    /// The first and the last of these are not empty.
    pub buckets: Range<u32>,
    /// Each with the last bucket that it has.
    pub subtrees: Box<[(u32, Hash)]>,
}

/// A range of a shard that a proof reads.
#[derive(Clone, Copy)]
pub struct SpanPlace {
    /// The shard's number.
    pub shard: usize,
    /// Where in the shard it begins.
    pub offset: u64,
    /// Its own hash and size, by which it is checked without the rest of the shard.
    pub name: PieceRef,
}

impl Span {
    pub fn frames(&self, bytes: &Piece) -> FrameReader<impl BufRead> {
        FrameReader::new(bytes.reader(), self.base..self.buckets.end)
    }
}

/// Adds a block to the last of `leaves`, or to a new one.
fn add_to_leaves(leaves: &mut Vec<Leaf>, bucket: u32, block: &[u8]) {
    let mut leaf = leaves.pop_if(|leaf| leaf.bucket == bucket).unwrap_or(Leaf::new(bucket));
    leaf.add_block(block);
    leaves.push(leaf);
}

impl ShardIndex {
    /// Hashes a shard's blocks, without decoding them.
    pub fn read(mut shard: impl BufRead) -> Result<Self, Fault> {
        let header = ShardHeader::read(&mut shard)?;
        let mut frames = FrameReader::new(shard, header.buckets.clone());
        let mut framing = FrameWriter::new(header.buckets.start);
        let mut offset = header.encode().len() as u64;
        let mut bytes = blake3::Hasher::new();
        let mut index = Self { header, spans: Vec::new() };
        let mut leaves: Vec<Leaf> = Vec::new();
        while let Some(bucket) = frames.advance()? {
            if bytes.count() >= SPAN_BYTES && leaves.last().is_some_and(|leaf| leaf.bucket != bucket) {
                index.add_span(offset, &bytes, &leaves);
                leaves.clear();
                offset += bytes.count();
                bytes.reset();
            }
            add_to_leaves(&mut leaves, bucket, frames.payload());
            bytes.update(framing.frame(bucket, frames.payload()));
        }
        frames.finish()?;
        index.add_span(offset, &bytes, &leaves);
        Ok(index)
    }

    fn add_span(&mut self, offset: u64, bytes: &blake3::Hasher, leaves: &[Leaf]) {
        let (Some(first), Some(last)) = (leaves.first(), leaves.last()) else { return };
        let buckets = first.bucket..last.bucket + 1;
        let width = (buckets.len() * SUBTREE_BUCKETS / leaves.len()).next_power_of_two() as u32;
        let subtrees = leaves.chunk_by(|a, b| a.bucket / width == b.bucket / width).flat_map(|leaves| {
            let start = leaves[0].bucket / width * width;
            let mut forest = MerkleForest::new(start.max(buckets.start)..(start + width).min(buckets.end));
            leaves.iter().for_each(|leaf| forest.push(leaf.bucket, leaf.hash));
            forest.finish()
        });
        let subtrees = subtrees.collect();
        let base = self.spans.last().map_or(self.header.buckets.start, |span| span.buckets.end - 1);
        let name = PieceRef { hash: bytes.finalize().into(), bytes: bytes.count() };
        let place = SpanPlace { shard: 0, offset, name };
        self.spans.push(Span { place, base, buckets, subtrees });
    }
}

impl GraphIndex {
    /// The most [memory](Self::memory_bytes) that the index of any result takes. No two spans or subtrees share a bucket.
    pub const MEMORY_BYTES_MAX: usize = BUCKETS as usize * (size_of::<Span>() + size_of::<(u32, Hash)>());

    /// The hashes of a result's spectrum and summary, and its shards in order.
    pub fn files_in(listing: &Listing) -> Result<([Hash; 2], Vec<PieceRef>), Fault> {
        let hash_of = |path| {
            let file = listing.files().iter().rfind(|file| file.path == path);
            file.map(|file| file.piece.hash).ok_or_else(|| malformed("this is not a result of the k-mer job"))
        };
        let shards = listing.files().iter().filter(|file| Path::new(&file.path).starts_with(SHARD_FOLDER));
        Ok(([hash_of(SPECTRUM_FILE)?, hash_of(SUMMARY_FILE)?], shards.map(|file| file.piece).collect()))
    }

    /// Takes what [`files_in`](Self::files_in) gave, with the index of each shard.
    pub fn new([spectrum, summary]: [Hash; 2], shards: Vec<ShardIndex>) -> Result<Self, Fault> {
        let params = shards.first().ok_or_else(|| malformed("it has no shards"))?.header.params;
        let mut spans = Vec::with_capacity(shards.iter().map(|shard| shard.spans.len()).sum());
        let mut covered = 0;
        for (shard, index) in shards.into_iter().enumerate() {
            require(
                index.header.buckets.start == covered,
                "a shard does not start where the previous one ends",
            )?;
            covered = index.header.buckets.end;
            spans.extend(
                index.spans.into_iter().map(|span| Span { place: SpanPlace { shard, ..span.place }, ..span }),
            );
        }
        require(covered == BUCKETS, "the last shards are missing")?;
        let mut forest = MerkleForest::new(0..BUCKETS);
        spans.iter().flat_map(|span| &span.subtrees).for_each(|&(bucket, hash)| forest.push(bucket, hash));
        Ok(Self { params, root: root(spectrum, summary, forest), text_hashes: [spectrum, summary], spans })
    }

    /// What the result was counted with.
    pub fn params(&self) -> Params {
        self.params
    }

    /// The root that its proofs lead to.
    pub fn root(&self) -> Hash {
        self.root
    }

    /// The memory that it takes.
    pub fn memory_bytes(&self) -> usize {
        self.spans.iter().map(|span| size_of::<Span>() + size_of_val(&*span.subtrees)).sum()
    }
}
