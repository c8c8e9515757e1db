//! Checks that lists of blocks are the ones that an honest task would write for their k-mers.
//!
//! Writing takes four steps, and each has its check. Counting leaves no k-mer twice, and linking makes paths:
//! [`Links`] checks both. A large bucket is cut into blocks, and each path gets a model: both are checked here.
//! Last, the block is spelled in bits, and its reader takes no other spelling.

use std::{io::BufRead, ops::RangeInclusive};

use assay_kernel::Fault;

use super::links::{Links, Pair};
use crate::{
    cpu,
    format::{
        block::{BLOCK_KMERS_MAX, BlockReader, Class, Decoded, Models},
        require,
    },
    kmer::{Geometry, Kmer},
    stage::{
        counter::block_order,
        linker::{Rule, closed_junctions},
    },
};

pub struct Form {
    geometry: Geometry,
    rule: Rule,
    links: Links,
    models: Models,
    /// How many more k-mers there may be. A few hostile bytes can stand for many.
    allowance: u64,
}

/// How far one class of a bucket has been read.
#[derive(Default)]
struct Progress {
    blocks: usize,
    has_more: bool,
    /// The first and last of the latest block in [`block_order`], if the class has several blocks.
    span: Option<RangeInclusive<u128>>,
}

impl Progress {
    fn is_whole(&self) -> bool {
        self.blocks == 1 && !self.has_more
    }
}

impl Form {
    pub fn new(geometry: Geometry, rule: Rule, kmers_max: u64) -> Self {
        let (links, models) = (Links::new(geometry, rule), Models::new(geometry));
        Self { geometry, rule, links, models, allowance: kmers_max }
    }

    /// Checks every block below the bucket `end`, and hands each to `each`, with its payload.
    pub fn check<S: BufRead, W: BufRead>(
        &mut self,
        solid: &mut BlockReader<S>,
        weak: &mut BlockReader<W>,
        end: u32,
        mut each: impl FnMut(Class, &Decoded, &[u8]) -> Result<(), Fault>,
    ) -> Result<(), Fault> {
        while let Some(bucket) = solid.peek().into_iter().chain(weak.peek()).min().filter(|&next| next < end)
        {
            self.check_bucket(bucket, solid, weak, &mut each)?;
        }
        Ok(())
    }

    /// Holds one block of each class at a time. As in a merge, the one that ends first makes way for its
    /// successor, so any two blocks that could share a k-mer are checked together.
    fn check_bucket<S: BufRead, W: BufRead>(
        &mut self,
        bucket: u32,
        solid: &mut BlockReader<S>,
        weak: &mut BlockReader<W>,
        each: &mut impl FnMut(Class, &Decoded, &[u8]) -> Result<(), Fault>,
    ) -> Result<(), Fault> {
        let (mut solids, mut weaks, none) = (Progress::default(), Progress::default(), Decoded::default());
        let (mut solid_is_due, mut weak_is_due) = (solid.peek() == Some(bucket), weak.peek() == Some(bucket));
        while solid_is_due || weak_is_due {
            if solid_is_due {
                self.read(solid, &mut solids, None)?;
                each(Class::Solid, solid.last(), solid.last_payload())?;
            }
            if weak_is_due {
                self.read(weak, &mut weaks, solids.is_whole().then(|| solid.last()))?;
                each(Class::Weak, weak.last(), weak.last_payload())?;
            }
            let [solid, weak] = [(&solids, solid.last()), (&weaks, weak.last())]
                .map(|(progress, block)| if progress.blocks > 0 { block } else { &none });
            self.check_links(solid, weak, solids.span.as_ref())?;
            let ends = [&solids, &weaks].map(|progress| progress.span.as_ref().map(RangeInclusive::end));
            solid_is_due = solids.has_more && (!weaks.has_more || ends[0] <= ends[1]);
            weak_is_due = weaks.has_more && !solid_is_due;
        }
        Ok(())
    }

    /// Reads a block, and checks its place among its bucket's others, and its models.
    fn read(
        &mut self,
        blocks: &mut BlockReader<impl BufRead>,
        progress: &mut Progress,
        solid: Option<&Decoded>,
    ) -> Result<(), Fault> {
        blocks.next(solid)?;
        let block = blocks.last();
        require(block.kmers.len() as u64 <= self.allowance, "it has more k-mers than the whole input")?;
        self.allowance -= block.kmers.len() as u64;
        (progress.blocks, progress.has_more) = (progress.blocks + 1, blocks.peek() == Some(block.bucket));
        if !progress.is_whole() {
            self.check_cut(block, progress)?;
        }
        let solid = solid.filter(|_| progress.is_whole()).map_or(&[][..], |solid| &solid.paths.paths);
        let has_its_models = block.has_solid_models != solid.is_empty()
            && cpu::fastest(
                #[inline(always)]
                || self.models.choose(&block.paths, solid) == block.models,
            );
        require(has_its_models, "a path has the wrong model")
    }

    fn check_cut(&self, block: &Decoded, progress: &mut Progress) -> Result<(), Fault> {
        let keys = block.kmers.iter().map(|&kmer| block_order(kmer, self.geometry));
        let (first, last) = keys.fold((u128::MAX, 0), |(first, last), key| (first.min(key), last.max(key)));
        let follows = progress.span.replace(first..=last).is_none_or(|previous| *previous.end() < first);
        let is_full = block.kmers.len() == BLOCK_KMERS_MAX;
        require(follows && (is_full || !progress.has_more), "a bucket is cut in the wrong place")
    }

    fn check_links(
        &mut self,
        solid: &Decoded,
        weak: &Decoded,
        solid_span: Option<&RangeInclusive<u128>>,
    ) -> Result<(), Fault> {
        let closed = solid_span.filter(|_| self.rule == Rule::Unbranched).map(|span| {
            closed_junctions([span.start(), span.end()].map(|&key| Kmer::of_low_bits(key)), self.geometry)
        });
        if let Some(is_closed) = &closed {
            let mut inner =
                solid.paths.paths.iter().flat_map(|path| path.kmers(self.geometry).take(path.more as usize));
            require(!inner.any(is_closed), "a path goes through a junction that is not all in its block")?;
        }
        let is_closed = &|kmer| closed.as_ref().is_some_and(|is_closed| is_closed(kmer));
        self.links.check(&Pair { solid, weak, is_closed })
    }
}
