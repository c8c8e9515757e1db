//! Writes a graph task's [packed witness](crate::format::packed), from its piece of the table.
//!
//! A table has the two halves of a large bucket's locus in different slices, and that locus's errors in yet others. To be written as a
//! family they must come into one block, though the bucket may be larger than memory. So its paths are sorted twice:
//!
//! 1. **By the half flank on the right** of the minimizer. That brings each left half to its right half, and brings a path with an error
//!    near the minimizer on the left to its original. Each joined path is given a *home*: the neighbourhood in which its original starts.
//! 2. **By home.** That adds the paths with any other error. Those of a few homes are then joined again, and written as a block.
//!
//! What is sorted is runs of equal counts, and the blocks depend on the table alone: not on the memory at hand.

use assay_commitment::Piece;
use assay_program::{Fault, Sink, Workspace};

use super::{
    graph::PACKED_PIECE,
    linker::{LinkRule, Linker},
    slicer::{BucketSlice, neighbourhood},
};
use crate::{
    cpu,
    format::{
        block::{BlockReader, KmerClass, is_of_cut_bucket},
        frame::{FrameReader, FrameWriter},
        packed::{BLOCK_KMERS, FamilyChooser, PackedWriter},
        require,
        variant::Flanks,
    },
    job::KmerJob,
    kmer::{CountedKmers, Geometry, Paths, SPREAD, SuperKmer},
    sorter::Sorter,
};

/// A block ends with the neighbourhood in which it reaches this many k-mers.
const BLOCK_KMERS_MIN: usize = 1 << 13;
/// A guess at the runs of a large bucket. It only sets how many partitions they are scattered to.
const RUNS_EXPECTED: u64 = 1 << 20;

/// Whether the task that reads this piece writes a packed witness. That is so if cut buckets have three quarters of its bytes.
///
/// Other buckets have whole paths in a shard too, so packing them would cost a notary much more time for each byte that it saves.
/// See journal/packed-witness.md.
pub fn is_worthwhile(job: &KmerJob, index: u32, table: &Piece) -> Result<bool, Fault> {
    #[cfg(test)]
    if job.packs_always {
        return Ok(true);
    }
    if !job.may_pack() {
        return Ok(false);
    }
    let (mut frames, mut bytes) = (FrameReader::new(table.reader(), job.graph_buckets(index)), [0; 2]);
    while frames.advance()?.is_some() {
        bytes[usize::from(is_of_cut_bucket(frames.payload()))] += frames.payload().len() as u64;
    }
    Ok(bytes[1] > 3 * bytes[0])
}

pub fn write(
    job: &KmerJob,
    index: u32,
    table: &Piece,
    output: &mut dyn Sink,
    workspace: &Workspace,
) -> Result<(), Fault> {
    let (geometry, buckets) = (job.geometry, job.graph_buckets(index));
    let read = |class| BlockReader::of_pairs(table.reader(), buckets.clone(), job.params, class);
    let mut classes = [read(KmerClass::Solid)?, read(KmerClass::Weak)?];
    let [mut by_right, mut by_home] = [(); 2].map(|()| RunSorter::new(geometry, workspace));
    let (mut joiner, mut kmers) = (Joiner::new(geometry), 0);
    let (mut writer, mut frames) = (PackedWriter::new(geometry), FrameWriter::new(buckets.start));
    while let Some(bucket) = classes.iter().filter_map(BlockReader::peek).min() {
        for blocks in &mut classes {
            while blocks.peek() == Some(bucket)
                && let Some(block) = blocks.next(&[])?
            {
                kmers += block.kmers.len() as u64;
                require(kmers <= job.kmers_max(), "it has more k-mers than the whole input")?;
                for (path, counts) in block.paths.iter() {
                    match Flanks::of(path, geometry).near(1, geometry.middle(), geometry) {
                        (right, true) if block.paths.is_cut => by_right.push(right as u32, path, counts)?,
                        _ if block.paths.is_cut => {
                            by_home.push(neighbourhood(path.head, geometry), path, counts)?
                        }
                        // A bucket that is not cut is small enough to be one home.
                        _ => by_home.push(0, path, counts)?,
                    }
                }
            }
        }
        joiner.drain(&mut by_right, bucket, |block, originals| {
            block.iter().zip(originals).try_for_each(|((path, counts), &original)| {
                by_home.push(neighbourhood(block.paths[original as usize].head, geometry), path, counts)
            })
        })?;
        joiner.drain(&mut by_home, bucket, |block, originals| {
            let writer = &mut writer;
            let payload = cpu::fastest(
                #[inline(always)]
                || writer.encode(block, originals),
            );
            output.write(PACKED_PIECE, frames.frame(bucket, payload))
        })?;
    }
    Ok(())
}

/// Sorts the runs of one bucket's paths by a number of up to 21 bits, which takes the place of their bucket.
struct RunSorter<'a> {
    geometry: Geometry,
    sorter: Sorter<'a>,
}

impl<'a> RunSorter<'a> {
    /// Takes three eighths of the memory.
    fn new(geometry: Geometry, workspace: &'a Workspace) -> Self {
        let mut sorter = Sorter::new(workspace.memory_bytes / 8 * 3, &workspace.scratch);
        sorter.expect(RUNS_EXPECTED, SuperKmer::keys(0..2 << geometry.flank));
        Self { geometry, sorter }
    }

    #[inline(always)]
    fn push(&mut self, number: u32, path: SuperKmer, counts: &[u64]) -> Result<(), Fault> {
        let mut runs = SuperKmer { bucket: number, ..path }.runs(counts, self.geometry);
        Ok(runs.try_for_each(|(run, count)| self.sorter.push(run.sort_key(self.geometry), count))?)
    }
}

/// Joins sorted runs into paths and families, a block at a time.
struct Joiner {
    geometry: Geometry,
    /// Both classes are in the place of the solid one.
    kmers: [CountedKmers; 2],
    linker: Linker,
    families: FamilyChooser,
}

impl Joiner {
    fn new(geometry: Geometry) -> Self {
        let (kmers, families) = Default::default();
        Self { geometry, kmers, linker: Linker::new(geometry), families }
    }

    /// Hands `each` the paths of a block, and the number of each one's original.
    fn drain(
        &mut self,
        runs: &mut RunSorter,
        bucket: u32,
        mut each: impl FnMut(&Paths, &[u32]) -> Result<(), Fault>,
    ) -> Result<(), Fault> {
        let mut previous = 0;
        cpu::fastest(
            #[inline(always)]
            || {
                runs.sorter.drain(
                    #[inline(always)]
                    |key, count| {
                        let (number, head, rest) = SuperKmer::split_key(key);
                        let is_new = std::mem::replace(&mut previous, number) != number;
                        if self.kmers[0].len() >= if is_new { BLOCK_KMERS_MIN } else { BLOCK_KMERS - SPREAD }
                        {
                            self.end_block(bucket, &mut each)?;
                        }
                        let run = SuperKmer::from_sort_fields(bucket, head, rest, self.geometry);
                        self.kmers[0].push_super_kmer(run, count, self.geometry);
                        Ok(())
                    },
                )
            },
        )?;
        if self.kmers[0].is_empty() { Ok(()) } else { self.end_block(bucket, &mut each) }
    }

    #[inline(never)]
    fn end_block(
        &mut self,
        bucket: u32,
        each: &mut impl FnMut(&Paths, &[u32]) -> Result<(), Fault>,
    ) -> Result<(), Fault> {
        let slice = BucketSlice { bucket, classes: &self.kmers, is_cut: false };
        let (block, families) =
            (self.linker.link(&slice, KmerClass::Solid, LinkRule::Heaviest), &mut self.families);
        let originals = cpu::fastest(
            #[inline(always)]
            || families.choose(block, self.geometry),
        );
        self.kmers[0].clear();
        each(block, originals)
    }
}
