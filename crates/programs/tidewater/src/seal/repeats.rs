//! Tallies a part. In a grouped part of deep reads, neighbours overlap, so most super-k-mers have just been seen.
//!
//! A tally is linear in the weights. So equal super-k-mers are counted first, and pass through the cipher once. The tallies are
//! bit for bit those of [`SuperKmerTallier`] alone (`journal/cheaper-trust.md`).

use std::hint::select_unpredictable as select;

use assay_commitment::Piece;
use assay_program::{Tally, TallyKey};

use super::batches::SuperKmerTallier;
use crate::{
    format::part::unpacked_bytes,
    job::KmerJob,
    kmer::{Kmer, SuperKmer},
};

/// So many distinct super-k-mers are held at a time. They and their slots stay in the fastest cache.
const HELD: usize = 512;
const SLOTS: usize = 8 * HELD;
/// Super-k-mers whose slots collide are only tallied one by one, so the hash need not be secret.
const SLOT_FACTOR: u64 = 0x9e37_79b9_7f4a_7c15;
/// Counting pays in a part that grouping has shrunk this many times. At 2.6 times it costs what it saves.
const SHRINKING_MIN: u64 = 4;

/// Adds a part's super-k-mers to the tallies of their reducers.
pub struct PartTallier {
    counts_repeats: bool,
    held: Box<[Held; HELD]>,
    length: usize,
    /// For each hash, where the latest super-k-mer that had it is.
    slots: Box<[u16; SLOTS]>,
    repeated: SuperKmerTallier,
    /// For the rest. One that came with a weight is among them, since its [bits](Tally::bits) are counted in another way.
    direct: SuperKmerTallier,
}

#[derive(Clone, Copy, Default)]
struct Held {
    head: u64,
    tail: u64,
    bucket_and_more: u64,
    times: u64,
}

impl PartTallier {
    pub fn new(key: &TallyKey, job: &KmerJob, part: &Piece) -> Self {
        // The scan will meet any fault again.
        let unpacked_bytes = unpacked_bytes(part, job.packing).unwrap_or(0);
        let counts_repeats = unpacked_bytes / SHRINKING_MIN >= part.name().bytes;
        let tallier = || SuperKmerTallier::new(key, job.reducers(), job.geometry);
        let (held, slots) = (Box::new([Held::default(); _]), Box::new([0; _]));
        Self { counts_repeats, held, length: 0, slots, repeated: tallier().of_repeats(), direct: tallier() }
    }

    /// No branch depends on whether it is a repeat, since that cannot be guessed.
    #[inline(always)]
    pub fn add(&mut self, super_kmer: SuperKmer, weight: u64) {
        if !self.counts_repeats || weight != 1 {
            return self.direct.add(super_kmer, weight);
        }
        let SuperKmer { bucket, head: Kmer(head), more, tail } = super_kmer;
        let bucket_and_more = u64::from(bucket) << 32 | u64::from(more);
        let hash = (head ^ tail.rotate_left(23) ^ u64::from(more)).wrapping_mul(SLOT_FACTOR);
        let slot = &mut self.slots[(hash >> (64 - SLOTS.ilog2())) as usize];
        let at = usize::from(*slot) % HELD;
        let other = self.held[at];
        let differs = (other.head ^ head) | (other.tail ^ tail) | (other.bucket_and_more ^ bucket_and_more);
        let is_repeat = (differs == 0) & (at < self.length);
        let to = select(is_repeat, at, self.length) % HELD;
        self.held[to] = Held { head, tail, bucket_and_more, times: select(is_repeat, other.times, 0) + 1 };
        *slot = to as u16;
        self.length += usize::from(!is_repeat);
        if self.length == HELD {
            self.pass_on();
        }
    }

    pub fn finish(mut self) -> Vec<Tally> {
        self.pass_on();
        self.repeated.finish().into_iter().zip(self.direct.finish()).map(|(one, other)| one + other).collect()
    }

    #[inline(never)]
    fn pass_on(&mut self) {
        for &Held { head, tail, bucket_and_more, times } in &self.held[..std::mem::take(&mut self.length)] {
            let (bucket, more) = ((bucket_and_more >> 32) as u32, bucket_and_more as u32);
            self.repeated.add_weighted(SuperKmer { bucket, head: Kmer(head), more, tail }, times);
        }
    }
}
