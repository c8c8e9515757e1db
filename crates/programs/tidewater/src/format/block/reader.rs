//! Reads a list of blocks.
//!
//! It accepts only one encoding of any list of originals and variants. It does not check that those are the paths and
//! models that an honest task would have chosen: `seal::form` does that.

use std::{io::BufRead, ops::Range};

use assay_program::Fault;

use super::{KmerClass, SLICE_KMERS, counts::CountCode, models::ORIGINAL};
use crate::{
    Params, cpu,
    format::{
        bits::{BitReader, gap_bits},
        frame::FrameReader,
        malformed, require,
        shape::ShapeCode,
        variant,
    },
    kmer::{Geometry, Kmer, Paths, SuperKmer, append, dna::mask},
};

const OUT_OF_ORDER: &str = "a block's paths are out of order";

/// One block, both as paths and as k-mers.
#[derive(Default)]
pub struct DecodedBlock {
    pub bucket: u32,
    pub paths: Paths,
    /// The k-mers of all the paths, path after path.
    pub kmers: Vec<Kmer>,
    /// The number of each path's model, as [`ModelChooser`](super::ModelChooser) counts them.
    pub models: Vec<u32>,
}

impl DecodedBlock {
    /// Whether all its paths are originals, and so in the order of their first windows.
    pub fn has_no_variants(&self) -> bool {
        self.models.last().is_none_or(|&model| model == ORIGINAL)
    }

    #[cfg(any(test, feature = "lab"))]
    pub fn iter(&self) -> impl Iterator<Item = (Kmer, u64)> {
        self.kmers.iter().copied().zip(self.paths.counts.iter().copied())
    }
}

/// Decodes the blocks of one class, one at a time.
pub struct BlockReader<R> {
    frames: FrameReader<R>,
    /// The bucket of the frame that has been read but not decoded.
    upcoming: Option<u32>,
    /// What `block` was decoded from.
    payload: Vec<u8>,
    decoder: BlockDecoder,
}

/// Turns a frame's payload into a block.
struct BlockDecoder {
    geometry: Geometry,
    counts: CountCode,
    /// For whole buckets, and for cut ones.
    shapes: [ShapeCode; 2],
    block: DecodedBlock,
}

impl<R: BufRead> BlockReader<R> {
    pub fn new(source: R, buckets: Range<u32>, params: Params, class: KmerClass) -> Result<Self, Fault> {
        Self::of_frames(FrameReader::new(source, buckets), params, class)
    }

    /// Reads one class of a list that has, for each slice, a solid block and then a weak one.
    pub fn of_pairs(source: R, buckets: Range<u32>, params: Params, class: KmerClass) -> Result<Self, Fault> {
        Self::of_frames(FrameReader::new(source, buckets).alternating(class as u8), params, class)
    }

    fn of_frames(mut frames: FrameReader<R>, params: Params, class: KmerClass) -> Result<Self, Fault> {
        let (geometry, counts) = (Geometry::new(params.k), CountCode::new(class, params.min_count));
        Ok(Self {
            upcoming: frames.advance()?,
            frames,
            payload: Vec::new(),
            decoder: BlockDecoder {
                geometry,
                counts,
                shapes: [ShapeCode::whole(), ShapeCode::cut(geometry)],
                block: DecodedBlock::default(),
            },
        })
    }

    /// The bucket of the next block.
    pub fn peek(&self) -> Option<u32> {
        self.upcoming
    }

    /// For a weak block, `solid` is the paths of its slice's solid block.
    pub fn next(&mut self, solid: &[SuperKmer]) -> Result<Option<&DecodedBlock>, Fault> {
        let Some(bucket) = self.upcoming else { return Ok(None) };
        self.frames.swap_payload(&mut self.payload);
        cpu::fastest(
            #[inline(always)]
            || self.decoder.decode(bucket, &self.payload, solid),
        )?;
        self.upcoming = self.frames.advance()?;
        Ok(Some(self.last()))
    }

    /// The block that `next` last returned, or an empty one.
    pub fn last(&self) -> &DecodedBlock {
        &self.decoder.block
    }

    pub fn last_payload(&self) -> &[u8] {
        &self.payload
    }

    /// What follows a list that has been read to its end mark.
    pub fn rest(self) -> Result<R, Fault> {
        self.frames.rest()
    }

    /// For a list that ends with its source.
    pub fn finish(self) -> Result<(), Fault> {
        self.frames.finish()
    }
}

impl BlockDecoder {
    #[inline(always)]
    fn decode(&mut self, bucket: u32, payload: &[u8], solid: &[SuperKmer]) -> Result<(), Fault> {
        self.block.bucket = bucket;
        self.block.paths.clear();
        self.block.kmers.clear();
        self.block.models.clear();
        let mut bits = BitReader::new(payload);
        self.block.paths.is_cut = payload.is_empty() || bits.get(1) == 1;
        if payload.is_empty() {
            return Ok(());
        }
        let (originals, variants) = (bits.get_number(2), bits.get_number(2));
        require(originals.max(variants) <= SLICE_KMERS as u64, "a block is too large")?;
        require(originals + variants > 0, "a block is empty")?;
        self.get_originals(&mut bits, originals as usize)?;
        self.get_variants(&mut bits, variants as usize, solid)?;
        require(bits.is_at_padding(), "a block does not end with its last path")
    }

    #[inline(always)]
    fn get_originals(&mut self, bits: &mut BitReader, originals: usize) -> Result<(), Fault> {
        let last_window = mask(self.geometry.flank);
        let (gap_bits, mut window, mut least) = (gap_bits(last_window + 1, originals), 0, 0);
        for _ in 0..originals {
            window += bits.get_gap(gap_bits);
            require(window <= last_window, "a k-mer is too long")?;
            let mut path = self.get_shape(bits)?;
            path.head.0 |= window;
            path.tail = bits.get(2 * path.more);
            require(path.first().by_window() >= least, OUT_OF_ORDER)?;
            least = path.first().by_window() + 1;
            self.finish_path(bits, path, ORIGINAL)?;
        }
        Ok(())
    }

    #[inline(always)]
    fn get_variants(
        &mut self,
        bits: &mut BitReader,
        variants: usize,
        solid: &[SuperKmer],
    ) -> Result<(), Fault> {
        let originals = self.block.paths.paths.len();
        let (gap_bits, mut index) = (gap_bits((solid.len() + originals) as u64, variants), 0usize);
        let mut least = 0;
        for _ in 0..variants {
            index = index.saturating_add(bits.get_gap(gap_bits).try_into().unwrap_or(usize::MAX));
            let model =
                solid.get(index).or_else(|| self.block.paths.paths[..originals].get(index - solid.len()));
            let model = *model.ok_or_else(|| malformed("a variant has no model"))?;
            let mut path = self.get_shape(bits)?;
            variant::get(bits, &mut path, model, self.geometry)?;
            let key = (index as u64) << Kmer::BITS | path.first().by_window();
            require(key >= least, OUT_OF_ORDER)?;
            least = key + 1;
            self.finish_path(bits, path, index as u32)?;
        }
        Ok(())
    }

    #[inline(always)]
    fn get_shape(&self, bits: &mut BitReader) -> Result<SuperKmer, Fault> {
        self.shapes[usize::from(self.block.paths.is_cut)].get(bits, self.block.bucket, self.geometry)
    }

    #[inline(always)]
    fn finish_path(&mut self, bits: &mut BitReader, path: SuperKmer, model: u32) -> Result<(), Fault> {
        let DecodedBlock { paths, kmers, models, .. } = &mut self.block;
        paths.paths.push(path);
        models.push(model);
        append(kmers, path.spread(self.geometry), path.len());
        self.counts.get(bits, path.len(), &mut paths.counts)?;
        require(!bits.has_overrun(), "a block ends too soon")?;
        require(paths.counts.len() <= SLICE_KMERS, "a block is too large")
    }
}
