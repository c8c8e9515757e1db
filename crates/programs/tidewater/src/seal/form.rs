//! Checks that lists of blocks are the ones that an honest task would write for their k-mers.
//!
//! An honest task takes four steps, and each has its check:
//!
//! 1. It counts each k-mer once, and cuts a large bucket into slices. [`LinkChecker`] finds a k-mer that occurs twice,
//!    and the slices are checked here.
//! 2. It joins k-mers into paths. [`LinkChecker`] checks those too.
//! 3. It chooses a model for each path. They are chosen again here, and compared.
//! 4. It encodes each block in bits. The block's reader accepts no other encoding.

use std::{io::BufRead, ops::RangeInclusive};

use assay_program::Fault;

use super::links::{LinkChecker, SliceBlocks};
use crate::{
    cpu,
    format::{
        block::{BlockReader, DecodedBlock, KmerClass, ModelChooser, SLICE_KMERS},
        require,
    },
    kmer::{Geometry, Kmer, SuperKmer},
    stage::{
        linker::{LinkRule, closed_junctions},
        slicer::{neighbourhood, span},
    },
};

const MISCUT: &str = "a bucket is cut in the wrong place";

/// Checks the blocks of one table or shard.
pub struct FormChecker {
    geometry: Geometry,
    rule: LinkRule,
    links: LinkChecker,
    models: ModelChooser,
    /// How many more k-mers there may be. A few hostile bytes can stand for many.
    kmers_left: u64,
}

impl FormChecker {
    /// A table is linked by [`LinkRule::Heaviest`], and has both classes. A shard has no weak blocks.
    pub fn new(geometry: Geometry, rule: LinkRule, kmers_max: u64) -> Self {
        let (links, models) = (LinkChecker::new(geometry, rule), ModelChooser::new(geometry));
        Self { geometry, rule, links, models, kmers_left: kmers_max }
    }

    /// Checks every block below the bucket `end`, and hands each to `each`, with its payload.
    pub fn check<S: BufRead, W: BufRead>(
        &mut self,
        solid: &mut BlockReader<S>,
        weak: &mut BlockReader<W>,
        end: u32,
        mut each: impl FnMut(KmerClass, &DecodedBlock, &[u8]) -> Result<(), Fault>,
    ) -> Result<(), Fault> {
        let none = &DecodedBlock::default();
        // Where the bucket's previous slice ended, in `slice_order`.
        let mut previous = None;
        while let Some(bucket) = solid.peek().into_iter().chain(weak.peek()).min().filter(|&next| next < end)
        {
            let (has_solid, has_weak) = (solid.peek() == Some(bucket), weak.peek() == Some(bucket));
            if has_solid {
                self.read(solid, none)?;
                each(KmerClass::Solid, solid.last(), solid.last_payload())?;
            }
            let solid_block = if has_solid { solid.last() } else { none };
            if has_weak {
                self.read(weak, solid_block)?;
                each(KmerClass::Weak, weak.last(), weak.last_payload())?;
            }
            let blocks = [solid_block, if has_weak { weak.last() } else { none }];
            let has_more = solid.peek() == Some(bucket) || weak.peek() == Some(bucket);
            let is_cut = has_more || previous.is_some();
            // In a cut bucket each list has a block for every slice, even an empty one. That is what pairs them.
            let are_due = [is_cut, is_cut && self.rule == LinkRule::Heaviest];
            require(blocks.map(|block| block.paths.is_cut) == are_due, MISCUT)?;
            let kmers = blocks[0].kmers.len() + blocks[1].kmers.len();
            require(
                if has_more { kmers == SLICE_KMERS } else { (1..=SLICE_KMERS).contains(&kmers) },
                MISCUT,
            )?;
            let span =
                is_cut.then(|| span(blocks.into_iter().flat_map(|block| &block.paths.paths), self.geometry));
            if let Some(span) = &span {
                require(previous < Some(*span.start()), MISCUT)?;
                previous = has_more.then_some(*span.end());
            }
            self.check_links(blocks, span)?;
        }
        Ok(())
    }

    /// Reads a block, and checks its models.
    fn read(&mut self, blocks: &mut BlockReader<impl BufRead>, solid: &DecodedBlock) -> Result<(), Fault> {
        blocks.next(&solid.paths.paths)?;
        let block = blocks.last();
        require(block.kmers.len() as u64 <= self.kmers_left, "it has more k-mers than the whole input")?;
        self.kmers_left -= block.kmers.len() as u64;
        let has_its_models = cpu::fastest(
            #[inline(always)]
            || self.models.choose(&block.paths, &solid.paths.paths) == block.models,
        );
        require(has_its_models, "a path has the wrong model")
    }

    fn check_links(
        &mut self,
        [solid, weak]: [&DecodedBlock; 2],
        span: Option<RangeInclusive<u128>>,
    ) -> Result<(), Fault> {
        let geometry = self.geometry;
        let closed = span.filter(|_| self.rule == LinkRule::Unbranched).map(|span| {
            let outermost = [span.start(), span.end()].map(|&key| Kmer::of_low_bits(key));
            closed_junctions(outermost.map(|kmer| neighbourhood(kmer, geometry)), geometry)
        });
        if let Some(is_closed) = &closed {
            // Unless it passes the middle, all of a path's k-mers have the neighbourhood of its first.
            let is_open = |path: &SuperKmer| {
                path.more == 0
                    || !is_closed(path.head) && path.split_after(geometry.middle(), geometry).is_none()
            };
            let are_open = solid.paths.paths.iter().all(is_open);
            require(are_open, "a path goes through a junction that is not all in its slice")?;
        }
        let is_closed = &|kmer| closed.as_ref().is_some_and(|is_closed| is_closed(kmer));
        self.links.check(&SliceBlocks { solid, weak, is_closed })
    }
}
