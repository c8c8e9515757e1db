//! A graph task's witness: the weak k-mers of its buckets, written as variants of its shard's paths.
//!
//! It is a list of weak blocks. Each belongs to the shard's block of its bucket, whose paths are its models, or to none if there is
//! none. A cut bucket has several of both. There the weak blocks of each slice end with an empty one, and hold the k-mers up to that
//! slice's last, in [`slice_order`]. Those after the last slice belong to none.
//!
//! A false table gives a false witness, but the same one in every run.

use std::io::BufRead;

use assay_commitment::Piece;
use assay_program::{Fault, Sink};

use super::{
    graph::WITNESS_PIECE,
    slicer::{BucketSlice, slice_order, span},
};
use crate::{
    cpu,
    format::{
        block::{BlockReader, BlockWriter, KmerClass, SLICE_KMERS},
        frame::FrameWriter,
        require,
    },
    job::KmerJob,
    kmer::{Geometry, Paths, SuperKmer},
};

/// Counts the weak blocks of one slice of a shard. Each costs a pass over that slice, so a liar must not make many small ones.
///
/// A true one is a part of a slice of the table. All but the first and the last are whole slices, whose solid k-mers together fit in
/// the shard's one.
#[derive(Default)]
pub struct WeakBlockCount {
    blocks: usize,
    kmers: usize,
}

impl WeakBlockCount {
    pub fn add(&mut self, kmers: usize) -> Result<(), Fault> {
        (self.blocks, self.kmers) = (self.blocks + 1, self.kmers + kmers);
        require(self.blocks <= 3 + self.kmers / SLICE_KMERS, "its weak k-mers are in too many blocks")
    }
}

/// Reads the table's weak blocks a little behind the shard's writer, so that it never holds more than one.
pub struct WitnessWriter<'a> {
    geometry: Geometry,
    table: BlockReader<Box<dyn BufRead + 'a>>,
    /// What the table's last block has beyond the shard's last slice.
    rest: Option<Paths>,
    kmers_left: u64,
    writer: BlockWriter,
    frames: FrameWriter,
}

impl<'a> WitnessWriter<'a> {
    pub fn new(job: &KmerJob, index: u32, table: &'a Piece) -> Result<Self, Fault> {
        let (buckets, table) = (job.graph_buckets(index), Box::new(table.reader()) as Box<dyn BufRead>);
        Ok(Self {
            geometry: job.geometry,
            frames: FrameWriter::new(buckets.start),
            table: BlockReader::of_pairs(table, buckets, job.params, KmerClass::Weak)?,
            rest: None,
            kmers_left: job.kmers_max(),
            writer: BlockWriter::new(job.params, KmerClass::Weak),
        })
    }

    /// Writes the weak k-mers up to the end of a slice of the shard, which was written as these paths.
    pub fn follow(
        &mut self,
        slice: &BucketSlice,
        solid: &[SuperKmer],
        output: &mut dyn Sink,
    ) -> Result<(), Fault> {
        let last = slice.is_cut.then(|| *span(solid, self.geometry).end());
        self.write_until(slice.bucket, last, solid, output)?;
        if slice.is_cut {
            output.write(WITNESS_PIECE, self.frames.frame(slice.bucket, &[]))?;
        }
        Ok(())
    }

    pub fn finish(mut self, output: &mut dyn Sink) -> Result<(), Fault> {
        self.write_until(u32::MAX, None, &[], output)
    }

    /// Writes all of the earlier buckets, and this one up to the key `last`, if there is one.
    fn write_until(
        &mut self,
        bucket: u32,
        last: Option<u128>,
        solid: &[SuperKmer],
        output: &mut dyn Sink,
    ) -> Result<(), Fault> {
        let mut count = WeakBlockCount::default();
        while self.rest.is_some() || self.read_until(bucket)? {
            let (geometry, rest, block) = (self.geometry, self.rest.take(), self.table.last());
            let (weak, is_earlier) = (rest.as_ref().unwrap_or(&block.paths), block.bucket < bucket);
            let beyond = last.filter(|&last| !is_earlier && *span(&weak.paths, geometry).end() > last);
            let halves = beyond.map(|last| split(weak, last, geometry));
            let weak = halves.as_ref().map_or(weak, |[lower, _]| lower);
            if !weak.paths.is_empty() {
                if !is_earlier {
                    count.add(weak.counts.len())?;
                }
                let writer = &mut self.writer;
                let payload = cpu::fastest(
                    #[inline(always)]
                    || writer.encode(weak, if is_earlier { &[] } else { solid }),
                );
                output.write(WITNESS_PIECE, self.frames.frame(block.bucket, payload))?;
            }
            if let Some([_, upper]) = halves {
                self.rest = Some(upper);
                break;
            }
        }
        Ok(())
    }

    /// Reads the table's next weak block, unless it lies beyond this bucket.
    fn read_until(&mut self, bucket: u32) -> Result<bool, Fault> {
        if self.table.peek().is_none_or(|next| next > bucket) {
            return Ok(false);
        }
        self.table.next(&[])?;
        let block = self.table.last();
        require(block.has_no_variants(), "a table's weak block has variants")?;
        require(block.kmers.len() as u64 <= self.kmers_left, "it has more k-mers than the whole input")?;
        self.kmers_left -= block.kmers.len() as u64;
        Ok(true)
    }
}

/// The k-mers up to the key `last`, and those after it, each as paths in the order of their first windows.
fn split(weak: &Paths, last: u128, geometry: Geometry) -> [Paths; 2] {
    let mut halves = [Vec::new(), Vec::new()];
    for (path, counts) in weak.iter() {
        let is_beyond = |at: u32| slice_order(path.kmer(at, geometry), geometry) > last;
        let mut start = 0;
        for end in (0..=path.more).filter(|&at| at == path.more || is_beyond(at) != is_beyond(at + 1)) {
            let part = SuperKmer::between(
                path.bucket,
                path.kmer(start, geometry),
                path.kmer(end, geometry),
                geometry,
            );
            halves[usize::from(is_beyond(end))].push((part, &counts[start as usize..=end as usize]));
            start = end + 1;
        }
    }
    halves.map(|mut parts| {
        parts.sort_by_key(|(path, _)| path.first().by_window());
        let counts = parts.iter().flat_map(|&(_, counts)| counts).copied().collect();
        Paths { paths: parts.iter().map(|&(path, _)| path).collect(), counts, is_cut: weak.is_cut }
    })
}
