//! How long each output may claim to be. Without these limits a liar could pad one, and send it slowly.
//!
//! Each follows from a size that no worker chooses, which travels with the tallies: for pieces and tables, the bits
//! of the super-k-mers that a notary found in the reads; for shards, the bits of the proven table that was read.
//!
//! The limit for a mapper's piece is proven. The other two cannot be both proven and tight: in barcoded reads, or where
//! solid and weak k-mers alternate, many k-mers need paths of their own, and the table can be several times its
//! input. So they are set above what ordinary reads give, and a task that exceeds one is run by a notary, which convicts
//! its worker only if the output was false.

use crate::{format::super_kmers, job::KmerJob};

/// A block's frame and header. A bucket with a single super-k-mer pays for them where a piece does not.
const BLOCK_OVERHEAD_BYTES: u64 = 4;
/// The end of a table's piece, with a short spectrum.
const PIECE_OVERHEAD_BYTES: u64 = 64;
/// A shard's header, and the degrees and hashes of its digest.
const FIXED_BYTES: u64 = 4 << 10;
/// A shard ends its paths at every branch, where a table's go on.
const SHARD_BYTES_PER_TABLE_BYTE: u64 = 4;

/// The longest that an honest mapper's piece for this reducer can be.
pub fn piece_bytes_max(job: &KmerJob, reducer: u32, super_kmer_bits: u64) -> u64 {
    super_kmers::piece_bytes_max(super_kmer_bits, job.reducer_buckets(reducer).len() as u64, job.geometry)
}

/// A table with its witness may be half as long again as one piece of all its super-k-mers.
pub fn table_bytes_max(job: &KmerJob, reducer: u32, super_kmer_bits: u64) -> u64 {
    let buckets = job.reducer_buckets(reducer).len() as u64;
    let blocks = super_kmers::super_kmers_max(super_kmer_bits, job.geometry).min(2 * buckets);
    let overhead =
        blocks * BLOCK_OVERHEAD_BYTES + job.table_pieces(reducer).len() as u64 * PIECE_OVERHEAD_BYTES;
    piece_bytes_max(job, reducer, super_kmer_bits) / 2 * 3 + overhead + FIXED_BYTES
}

/// A reducer's shards and witnesses hold what its table does, and each has a header and a digest.
pub fn joint_bytes_max(job: &KmerJob, reducer: u32, super_kmer_bits: u64) -> u64 {
    table_bytes_max(job, reducer, super_kmer_bits) + job.table_pieces(reducer).len() as u64 * FIXED_BYTES
}

/// The limit for a shard with its digest.
pub fn shard_bytes_max(table_bits: u64) -> u64 {
    table_bits / 8 * SHARD_BYTES_PER_TABLE_BYTE + FIXED_BYTES
}
