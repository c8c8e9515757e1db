//! Tallies the k-mers of segments. Nearly all of a job's items pass through here.
//!
//! Segments wait until there are enough of one length to go side by side through the cipher. So no lane is idle,
//! and no loop has a length that the processor must guess.

use assay_program::{LANES, Lanes, Tallier, Tally, TallyKey};

use crate::{
    cpu,
    format::segments::segment_bits_max,
    kmer::{Geometry, Kmer, Segment},
};

pub struct SegmentTallier {
    geometry: Geometry,
    tallier: Tallier,
    /// One for each length.
    batches: Vec<Batch>,
}

#[derive(Clone)]
#[repr(C, align(64))]
struct Batch {
    heads: [u64; LANES],
    tails: [u64; LANES],
    lanes: Lanes,
}

impl SegmentTallier {
    pub fn new(key: &TallyKey, accounts: usize, geometry: Geometry) -> Self {
        let batch = Batch { heads: [0; _], tails: [0; _], lanes: Lanes::default() };
        Self {
            geometry,
            tallier: Tallier::new(key, accounts),
            batches: vec![batch; geometry.flank as usize + 1],
        }
    }

    #[inline(always)]
    pub fn add(&mut self, account: u32, segment: Segment, weight: u64) {
        let batch = &mut self.batches[segment.more as usize];
        let lane = batch.lanes.push(account, segment.bucket.into(), weight);
        (batch.heads[lane], batch.tails[lane]) = (segment.head.0, segment.tail);
        if lane == LANES - 1 {
            self.settle(segment.more);
        }
    }

    pub fn finish(mut self) -> Vec<Tally> {
        (0..=self.geometry.flank).for_each(|more| self.settle(more));
        self.tallier.finish()
    }

    #[inline(never)]
    fn settle(&mut self, more: u32) {
        let (geometry, Batch { heads, tails, lanes }) = (self.geometry, &mut self.batches[more as usize]);
        cpu::fastest(
            #[inline(always)]
            || {
                self.tallier.add_lanes(
                    lanes,
                    more + 1,
                    |weight| segment_bits_max(more, weight, geometry),
                    #[inline(always)]
                    |lane, index| {
                        let segment = Segment { bucket: 0, head: Kmer(heads[lane]), more, tail: tails[lane] };
                        segment.kmer(index, geometry).0
                    },
                )
            },
        );
    }
}
