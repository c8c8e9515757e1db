//! The Merkle tree over the graph. Its shape depends on the buckets alone, so every plan gives the same root.
//!
//! It is the binary trie of the buckets' numbers, with empty buckets left out and every node that has one child
//! replaced by that child. A task hashes the subtrees that lie wholly in its range, at most 40, and passes them on.

use std::ops::Range;

use assay_commitment::Hash;

const LEAF_KEY: &[u8; 32] = b"....assay tidewater graph bucket";
const PARENT_KEY: &[u8; 32] = b"assay tidewater 1: graph parent ";

/// The hash of one bucket: a chain over its blocks, that starts from its number.
#[derive(Clone, Copy)]
pub struct Leaf {
    pub bucket: u32,
    pub hash: Hash,
}

impl Leaf {
    pub fn new(bucket: u32) -> Self {
        let mut start = *LEAF_KEY;
        start[..4].copy_from_slice(&bucket.to_le_bytes());
        Self { bucket, hash: Hash(start) }
    }

    pub fn add_block(&mut self, block: &[u8]) {
        self.hash = blake3::keyed_hash(&self.hash.0, block).into();
    }
}

/// The subtrees of a range of buckets, built from left to right.
pub struct MerkleForest {
    buckets: Range<u32>,
    /// Each with the last bucket that was pushed into it.
    subtrees: Vec<(u32, Hash)>,
}

impl MerkleForest {
    pub fn new(buckets: Range<u32>) -> Self {
        Self { buckets, subtrees: Vec::new() }
    }

    pub fn accepts(&self, bucket: u32) -> bool {
        self.buckets.contains(&bucket) && self.subtrees.last().is_none_or(|&(last, _)| last < bucket)
    }

    /// Adds a leaf, or a subtree of a narrower range that holds `bucket`.
    pub fn push(&mut self, bucket: u32, hash: Hash) {
        assert!(self.accepts(bucket), "buckets come in order");
        self.join_before(bucket);
        self.subtrees.push((bucket, hash));
    }

    /// For the range of all buckets, this is one tree, or none if the graph is empty.
    pub fn finish(self) -> Vec<(u32, Hash)> {
        let end = self.buckets.end;
        self.finish_before(end)
    }

    /// As [`finish`](Self::finish), had the range ended at `bucket`.
    pub fn finish_before(mut self, bucket: u32) -> Vec<(u32, Hash)> {
        self.join_before(bucket);
        self.subtrees
    }

    /// Joins siblings whose parent can gain nothing more, as it lies within the range and ends before `bucket`.
    fn join_before(&mut self, bucket: u32) {
        while let [.., (left, left_hash), (right, right_hash)] = self.subtrees[..] {
            let below_parent = u32::MAX >> (left ^ right).leading_zeros();
            if left & !below_parent < self.buckets.start || right | below_parent >= bucket {
                return;
            }
            let parent = blake3::keyed_hash(PARENT_KEY, [left_hash.0, right_hash.0].as_flattened());
            self.subtrees.truncate(self.subtrees.len() - 2);
            self.subtrees.push((right, parent.into()));
        }
    }
}
