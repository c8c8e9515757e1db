//! The BLAKE3 Merkle tree over one piece, so that any 16 KiB of it can be checked alone.

use std::io::{self, BufRead};

use bao_tree::{
    BaoTree, BlockSize, ChunkRanges,
    iter::{BaoChunk, ResponseIter},
};
use blake3::hazmat::{ChainingValue, HasherExt, Mode, merge_subtrees_non_root, merge_subtrees_root};

use crate::{Hash, PieceRef};

/// The unit of verification. It is the least that fills the widest SIMD lanes of BLAKE3.
pub const CHUNK_BYTES: usize = 16 * 1024;
pub(crate) const PARENT_BYTES: usize = 64;
const BLOCK: BlockSize = BlockSize::from_chunk_log(4);

/// Verified hashes, kept in memory at 0.6% of the piece. A piece of one chunk needs none but its name.
#[derive(Default)]
pub(crate) struct Tree {
    /// The inner nodes, in the order in which they are sent.
    pub parents: Vec<[ChainingValue; 2]>,
    pub chunks: Vec<ChainingValue>,
}

/// One item of a piece's bao encoding.
#[derive(Clone, Copy)]
pub(crate) enum TreeItem {
    Parent,
    Chunk { bytes: usize },
}

/// The items that encode a piece of this size, parents before their children.
pub(crate) fn walk(bytes: u64) -> impl Iterator<Item = TreeItem> + Send + Sync {
    ResponseIter::new(BaoTree::new(bytes, BLOCK), ChunkRanges::all()).map(|item| match item {
        BaoChunk::Parent { .. } => TreeItem::Parent,
        BaoChunk::Leaf { size, .. } => TreeItem::Chunk { bytes: size },
    })
}

impl Tree {
    /// Hashes exactly `bytes` of `data`, where they lie in its buffer.
    pub fn build(mut data: impl BufRead, bytes: u64) -> io::Result<(PieceRef, Self)> {
        if bytes <= CHUNK_BYTES as u64 {
            return Ok((with_next(&mut data, bytes as usize, PieceRef::of)?, Self::default()));
        }
        let count = bytes.div_ceil(CHUNK_BYTES as u64) as usize;
        let mut chunks = Vec::with_capacity(count);
        for (index, start) in (0..bytes).step_by(CHUNK_BYTES).enumerate() {
            let length = (bytes - start).min(CHUNK_BYTES as u64) as usize;
            chunks.push(with_next(&mut data, length, |chunk| hash_chunk(index, chunk))?);
        }
        let mut parents = Vec::with_capacity(count - 1);
        let [left, right] = add_parents(&chunks, &mut parents);
        let hash = merge_subtrees_root(&left, &right, Mode::Hash).into();
        Ok((PieceRef { hash, bytes }, Self { parents, chunks }))
    }

    pub fn matches(&self, name: PieceRef, index: usize, chunk: &[u8]) -> bool {
        if self.parents.is_empty() {
            return PieceRef::of(chunk) == name;
        }
        self.chunks.get(index) == Some(&hash_chunk(index, chunk))
    }
}

/// Shows `look` the next `bytes` of `data`. They are copied only if its buffer ends among them.
fn with_next<T>(data: &mut impl BufRead, bytes: usize, look: impl FnOnce(&[u8]) -> T) -> io::Result<T> {
    if let Some(next) = data.fill_buf()?.get(..bytes) {
        let seen = look(next);
        data.consume(bytes);
        return Ok(seen);
    }
    let mut next = vec![0; bytes];
    data.read_exact(&mut next)?;
    Ok(look(&next))
}

/// Appends the inner nodes above two or more chunks, parents before their children, and returns the topmost. As in
/// BLAKE3, the left side takes the largest power of two that leaves something for the right.
fn add_parents(chunks: &[ChainingValue], parents: &mut Vec<[ChainingValue; 2]>) -> [ChainingValue; 2] {
    let place = parents.len();
    parents.push(Default::default());
    let (left, right) = chunks.split_at(chunks.len().next_power_of_two() / 2);
    let children = [left, right].map(|side| match side {
        [chunk] => *chunk,
        _ => {
            let [left, right] = add_parents(side, parents);
            merge_subtrees_non_root(&left, &right, Mode::Hash)
        }
    });
    parents[place] = children;
    children
}

fn hash_chunk(index: usize, chunk: &[u8]) -> ChainingValue {
    let offset = index as u64 * CHUNK_BYTES as u64;
    blake3::Hasher::new().set_input_offset(offset).update(chunk).finalize_non_root()
}

/// Verifies a tree from the root down as it arrives, in the order of [`walk`]. Each node must match the hash that its
/// parent gave.
pub(crate) struct TreeVerifier {
    expected: Vec<ChainingValue>,
    pub tree: Tree,
}

impl From<Hash> for TreeVerifier {
    fn from(root: Hash) -> Self {
        Self { expected: vec![root.0], tree: Tree::default() }
    }
}

impl TreeVerifier {
    #[must_use]
    pub fn accepts_parent(&mut self, [left, right]: [ChainingValue; 2]) -> bool {
        let hash = if self.tree.parents.is_empty() {
            merge_subtrees_root(&left, &right, Mode::Hash).into()
        } else {
            merge_subtrees_non_root(&left, &right, Mode::Hash)
        };
        self.take(Some([left, right])) == Some(hash)
    }

    #[must_use]
    pub fn accepts_chunk(&mut self, chunk: &[u8]) -> bool {
        let is_root = self.tree.parents.is_empty();
        let hash = if is_root { Hash::of(chunk).0 } else { hash_chunk(self.tree.chunks.len(), chunk) };
        self.take(None) == Some(hash)
    }

    /// Steps past a parent with these children, or else a chunk, and returns the hash that it must have.
    fn take(&mut self, children: Option<[ChainingValue; 2]>) -> Option<ChainingValue> {
        let expected = self.expected.pop()?;
        match children {
            Some([left, right]) => {
                self.expected.extend([right, left]);
                self.tree.parents.push([left, right]);
            }
            None => self.tree.chunks.push(expected),
        }
        Some(expected)
    }
}
