//! Tallies the k-mers of super-k-mers. Nearly all of a job's items pass through here.
//!
//! Super-k-mers wait until there are enough of one length to go side by side through the cipher. So no lane is idle,
//! and no loop has a length that the processor must guess.

use assay_program::{LANES, Lanes, Tallier, Tally, TallyKey};

use crate::{
    cpu,
    format::super_kmers::super_kmer_bits_max,
    kmer::{Geometry, Kmer, SuperKmer},
};

/// Adds the k-mers of super-k-mers to several tallies.
pub struct SuperKmerTallier {
    geometry: Geometry,
    tallier: Tallier,
    /// One for each length.
    batches: Vec<LaneBatch>,
}

/// Super-k-mers of one length that wait for the cipher.
#[derive(Clone)]
#[repr(C, align(64))]
struct LaneBatch {
    heads: [u64; LANES],
    tails: [u64; LANES],
    lanes: Lanes,
}

impl SuperKmerTallier {
    pub fn new(key: &TallyKey, accounts: usize, geometry: Geometry) -> Self {
        let batch = LaneBatch { heads: [0; _], tails: [0; _], lanes: Lanes::default() };
        Self {
            geometry,
            tallier: Tallier::new(key, accounts),
            batches: vec![batch; geometry.flank as usize + 1],
        }
    }

    #[inline(always)]
    pub fn add(&mut self, account: u32, super_kmer: SuperKmer, weight: u64) {
        let batch = &mut self.batches[super_kmer.more as usize];
        let lane = batch.lanes.push(account, super_kmer.bucket.into(), weight);
        (batch.heads[lane], batch.tails[lane]) = (super_kmer.head.0, super_kmer.tail);
        if lane == LANES - 1 {
            self.settle(super_kmer.more);
        }
    }

    pub fn finish(mut self) -> Vec<Tally> {
        (0..=self.geometry.flank).for_each(|more| self.settle(more));
        self.tallier.finish()
    }

    #[inline(never)]
    fn settle(&mut self, more: u32) {
        let (geometry, LaneBatch { heads, tails, lanes }) = (self.geometry, &mut self.batches[more as usize]);
        cpu::fastest(
            #[inline(always)]
            || {
                self.tallier.add_lanes(
                    lanes,
                    more + 1,
                    |weight| super_kmer_bits_max(more, weight, geometry),
                    #[inline(always)]
                    |lane, index| {
                        let super_kmer =
                            SuperKmer { bucket: 0, head: Kmer(heads[lane]), more, tail: tails[lane] };
                        super_kmer.kmer(index, geometry).0
                    },
                )
            },
        );
    }
}
