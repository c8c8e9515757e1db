//! Checks a graph task's witness beside its shard: no weak k-mer occurs twice, and none is in the shard too.
//!
//! Otherwise a liar could split a count, as 7 into a solid 6 and a weak 1, or 2 into two weak ones, and keep the tally. Beyond
//! that, only its cost is bounded. A witness is no part of the result, so it may have any paths and models.
//!
//! The blocks of a bucket come in *groups*: a solid block with its weak ones, or one weak block alone. Each group must lie after the
//! one before, in [`slice_order`](crate::stage::slicer::slice_order), and so must each weak block. So two equal k-mers can only be
//! in one weak block, or in that and its group's solid block. Those are compared.

use std::{io::BufRead, ops::RangeInclusive};

use assay_program::Fault;

use super::distinct::DistinctChecker;
use crate::{
    cpu,
    format::{
        block::{BlockReader, DecodedBlock},
        require,
    },
    kmer::{Geometry, Kmer},
    stage::{
        slicer::{neighbourhoods, span},
        witness::WeakBlockCount,
    },
};

const OUT_OF_ORDER: &str = "a witness's blocks overlap";

/// A place among all k-mers: a bucket, and a key in the order of its slices.
type Place = Option<(u32, u128)>;

/// Reads one witness.
pub struct WitnessChecker<'a, R> {
    geometry: Geometry,
    blocks: BlockReader<R>,
    distinct: &'a mut DistinctChecker,
    /// Where the last group ended.
    end: Place,
    /// How many more k-mers there may be. A few hostile bytes can stand for many.
    kmers_left: &'a mut u64,
}

impl<'a, R: BufRead> WitnessChecker<'a, R> {
    pub fn new(
        geometry: Geometry,
        blocks: BlockReader<R>,
        distinct: &'a mut DistinctChecker,
        kmers_left: &'a mut u64,
    ) -> Self {
        Self { geometry, blocks, distinct, end: None, kmers_left }
    }

    /// Checks the weak blocks up to the end of the group of the shard's next block, and hands each to `each`.
    pub fn check_beside(
        &mut self,
        solid: &DecodedBlock,
        mut each: impl FnMut(&DecodedBlock) -> Result<(), Fault>,
    ) -> Result<(), Fault> {
        self.check_below(solid.bucket, &mut each)?;
        let (bucket, solid_span) = (solid.bucket, self.span_of(solid));
        require(self.end < Some((bucket, *solid_span.start())), OUT_OF_ORDER)?;
        let mut count = WeakBlockCount::default();
        while self.blocks.peek() == Some(bucket) && self.check_next(solid)? {
            count.add(self.blocks.last().kmers.len())?;
            each(self.blocks.last())?;
        }
        self.end = self.end.max(Some((bucket, *solid_span.end())));
        Ok(())
    }

    /// The same for all that follow the shard's last block.
    pub fn finish(mut self, each: impl FnMut(&DecodedBlock) -> Result<(), Fault>) -> Result<(), Fault> {
        self.check_below(u32::MAX, each)?;
        self.blocks.finish()
    }

    fn check_below(
        &mut self,
        bucket: u32,
        mut each: impl FnMut(&DecodedBlock) -> Result<(), Fault>,
    ) -> Result<(), Fault> {
        while self.blocks.peek().is_some_and(|next| next < bucket) {
            require(self.check_next(&DecodedBlock::default())?, "a witness has an empty block")?;
            each(self.blocks.last())?;
        }
        Ok(())
    }

    /// Reads and checks a weak block. Returns false for the empty one that ends a group.
    fn check_next(&mut self, solid: &DecodedBlock) -> Result<bool, Fault> {
        self.blocks.next(&solid.paths.paths)?;
        let weak = self.blocks.last();
        if weak.kmers.is_empty() {
            return Ok(false);
        }
        require(weak.kmers.len() as u64 <= *self.kmers_left, "it has more k-mers than the whole input")?;
        *self.kmers_left -= weak.kmers.len() as u64;
        let span = self.span_of(weak);
        require(self.end < Some((weak.bucket, *span.start())), OUT_OF_ORDER)?;
        self.end = Some((weak.bucket, *span.end()));
        let (distinct, geometry) = (&mut *self.distinct, self.geometry);
        let are_distinct = cpu::fastest(
            #[inline(always)]
            || {
                distinct.kmers.clone_from(&weak.kmers);
                if weak.paths.is_cut {
                    add_those_near(&mut distinct.kmers, solid, &span, geometry);
                } else {
                    distinct.kmers.extend(&solid.kmers);
                }
                distinct.are_distinct()
            },
        );
        require(are_distinct, "a k-mer occurs twice")?;
        Ok(true)
    }

    /// A block that says that its bucket is not cut takes up all of that bucket.
    fn span_of(&self, block: &DecodedBlock) -> RangeInclusive<u128> {
        if block.paths.is_cut { span(&block.paths.paths, self.geometry) } else { 0..=u128::MAX }
    }
}

/// Adds the k-mers of every path that may have one within `span`.
#[inline(always)]
fn add_those_near(
    kmers: &mut Vec<Kmer>,
    block: &DecodedBlock,
    span: &RangeInclusive<u128>,
    geometry: Geometry,
) {
    let (near, mut start) = (span.start() >> Kmer::BITS..=span.end() >> Kmer::BITS, 0);
    for &path in &block.paths.paths {
        let [least, most] = neighbourhoods(path, geometry);
        if near.contains(&least) | near.contains(&most) {
            kmers.extend(&block.kmers[start..][..path.len() as usize]);
        }
        start += path.len() as usize;
    }
}
