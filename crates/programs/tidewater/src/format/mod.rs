//! Every byte that the job reads or writes.
//!
//! | Module | Holds | From, to |
//! |---|---|---|
//! | [`text`] | FASTA and FASTQ | the user, the client |
//! | [`part`] | reads, at two bits a base or against their consensus | the client, a mapper |
//! | [`super_kmers`] | sorted, weighted super-k-mers | a mapper, a reducer |
//! | [`block`] | counted k-mers, as paths | a reducer, a graph task; and the shards of the result |
//! | [`packed`] | the same, as whole paths with entropy coding | a graph task, a notary |
//! | [`spectrum`], [`digest`] | figures and hashes | a graph task, the summary |
//!
//! Decoders take hostile bytes. They hold one bounded frame at a time, do work in proportion to the bytes read,
//! and reject what they cannot make sense of. Those of sealed outputs accept only one encoding of each value.

pub mod bits;
pub mod block;
pub mod digest;
pub mod frame;
pub mod packed;
pub mod part;
mod quality;
pub mod sequence_sum;
pub mod shape;
pub mod shard;
pub mod spectrum;
pub mod super_kmers;
mod symbols;
pub mod text;
pub mod trimming;
pub mod variant;

use assay_program::Fault;

/// The rejection of bytes that no honest task writes.
#[cold]
pub fn malformed(why: &str) -> Fault {
    Fault::Rejected(why.into())
}

/// Rejects the bytes being read, for this reason, unless the condition holds.
#[inline(always)]
pub fn require(holds: bool, otherwise: &str) -> Result<(), Fault> {
    if holds { Ok(()) } else { Err(malformed(otherwise)) }
}

/// No input is large enough to overflow a count, so one that does is a lie. Weights are never negative, so
/// whether a sum overflows does not depend on the order of its terms.
#[inline(always)]
pub fn add(count: u64, more: u64) -> Result<u64, Fault> {
    count.checked_add(more).ok_or_else(|| malformed("a count passes 64 bits"))
}
