//! Reads the blocks of a packed witness.

use std::{io::BufRead, ops::Range};

use assay_program::Fault;

use super::{
    BLOCK_KMERS, CHANGES_SHIFT, COUNT_CLASSES, ExpectedSteps, IS_SINGLE, Lead, bytes_min,
    context::{self, class},
    ends_of, window_of_key, with_ends,
};
use crate::{
    cpu,
    format::{
        bits::unzigzag,
        frame::FrameReader,
        require,
        symbols::{Frequencies, SymbolReader},
        variant::{self, Flanks},
    },
    kmer::{Geometry, Paths, SPREAD, SuperKmer, append},
};

const TOO_LARGE: &str = "a block is too large";

/// Decodes a block at a time. It does not check that the k-mers are distinct.
pub struct PackedReader<R> {
    geometry: Geometry,
    frames: FrameReader<R>,
    contexts: Vec<Frequencies>,
    block: Paths,
}

impl<R: BufRead> PackedReader<R> {
    pub fn new(source: R, buckets: Range<u32>, geometry: Geometry) -> Self {
        let (frames, contexts) = (FrameReader::new(source, buckets), Frequencies::unknown(context::ALL));
        Self { geometry, frames, contexts, block: Paths::default() }
    }

    /// The next block's paths, none of whose counts is zero. Buckets come in order.
    pub fn next(&mut self) -> Result<Option<&Paths>, Fault> {
        let Some(bucket) = self.frames.advance()? else { return self.frames.finish().map(|()| None) };
        let (payload, block) = (self.frames.payload(), &mut self.block);
        block.clear();
        let symbols = SymbolReader::new(payload, &mut self.contexts)?;
        cpu::fastest(
            #[inline(always)]
            || {
                BlockDecoder { geometry: self.geometry, bucket, symbols, block }.decode()?;
                require(!block.counts.contains(&0), "a count is zero")?;
                require(payload.len() >= bytes_min(block), "a block unpacks to too much")
            },
        )?;
        Ok(Some(&self.block))
    }
}

struct BlockDecoder<'a> {
    geometry: Geometry,
    bucket: u32,
    symbols: SymbolReader<'a>,
    block: &'a mut Paths,
}

impl BlockDecoder<'_> {
    #[inline(always)]
    fn decode(mut self) -> Result<(), Fault> {
        let (last_family, plain_bits) = (self.symbols.bits.get_number(0), self.symbols.bits.get(6) as u32);
        require(plain_bits <= 2 * self.geometry.flank, "a block's gaps are too long")?;
        let mut key = 0u64;
        for _ in 0..=last_family {
            let high = self.symbols.get_number(context::GAP);
            key = key.wrapping_add(high << plain_bits | self.symbols.bits.get(plain_bits));
            self.get_family(key)?;
        }
        require(self.symbols.is_at_end(), "a block does not end with its last path")
    }

    #[inline(always)]
    fn get_family(&mut self, key: u64) -> Result<(), Fault> {
        let (geometry, first_count) = (self.geometry, self.symbols.get_number(context::FIRST_COUNT));
        let (count, leans_right) = (first_count.max(1), key >> (2 * geometry.flank) != 0);
        let left = self.symbols.get(context::left_end(leans_right, count));
        let right = self.symbols.get(context::right_end(leans_right, left, count));
        let mut original = with_ends(self.bucket, [left, right], geometry)?;
        original.head.0 |= window_of_key(key, original.head.place(), geometry);
        original.tail = self.symbols.bits.get(2 * original.more);
        if first_count == 0 {
            return self.push(original, 1);
        }
        let variants = self.symbols.get_number(context::VARIANTS + class(count));
        require(variants <= BLOCK_KMERS as u64, TOO_LARGE)?;
        let (mut lead, mut steps) = (Lead(0), ExpectedSteps::NONE);
        for left in (1..variants as u32 + 1).rev() {
            let room = Lead::none(geometry).0 - lead.0;
            let (context, plain_bits) = context::lead(room, left);
            let gap = self.symbols.get_number(context) << plain_bits | self.symbols.bits.get(plain_bits);
            require(gap <= room.into(), "a substitution is out of place")?;
            lead.0 += gap as u32;
            let start = self.block.counts.len();
            let path = self.get_variant(lead, original, class(count))?;
            steps.add(lead, path, &self.block.counts[start..], geometry);
        }
        self.push(original, count)?;
        self.get_steps(false, steps.along(original));
        Ok(())
    }

    #[inline(always)]
    fn get_variant(&mut self, lead: Lead, original: SuperKmer, class: usize) -> Result<SuperKmer, Fault> {
        let (geometry, side) = (self.geometry, lead.place(self.geometry).0);
        let kind = self.symbols.get(context::KIND + side * COUNT_CLASSES + class);
        let mut ends = lead.expected_ends(ends_of(original, geometry), geometry);
        for (at, end) in ends.iter_mut().enumerate() {
            if kind >> at & 1 == 1 {
                *end = self.symbols.get(context::OTHER_END + 2 * side + at);
            }
        }
        let mut path = with_ends(self.bucket, ends, geometry)?;
        let model = lead.applied_to(Flanks::of(original, geometry), geometry);
        variant::get_changes(&mut self.symbols.bits, &mut path, model, kind >> CHANGES_SHIFT, geometry)?;
        if kind & IS_SINGLE != 0 {
            self.push(path, 1)?;
        } else {
            let count = self.symbols.get_number(context::VARIANT_COUNT + class);
            self.push(path, count)?;
            self.get_steps(true, ExpectedSteps::NONE.along(path));
        }
        Ok(path)
    }

    /// Adds a path, whose k-mers all have this count so far.
    #[inline(always)]
    fn push(&mut self, path: SuperKmer, count: u64) -> Result<(), Fault> {
        self.block.paths.push(path);
        append(&mut self.block.counts, [count; SPREAD], path.len());
        require(self.block.counts.len() <= BLOCK_KMERS, TOO_LARGE)
    }

    /// Corrects the counts of the last path, after its first.
    #[inline(always)]
    fn get_steps(&mut self, is_variant: bool, expected: &[u64]) {
        let start = self.block.counts.len() - expected.len() - 1;
        let counts = &mut self.block.counts[start..];
        let has_steps = counts.len() > 1 && self.symbols.get(context::has_steps(is_variant, counts)) != 0;
        let mut count = counts[0];
        for (next, &step) in counts[1..].iter_mut().zip(expected) {
            let surprise =
                if has_steps { self.symbols.get_number(context::step(is_variant, count)) } else { 0 };
            count = count.wrapping_add(step).wrapping_add(unzigzag(surprise));
            *next = count;
        }
    }
}
