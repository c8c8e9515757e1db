//! Brings together the counts that several results have for each k-mer.
//!
//! A k-mer's bucket, and its form within it, depend on its bases alone. So the results are read side by side, one block
//! of each at a time, and nothing is sorted or shuffled.

use std::{
    ops::{Range, RangeInclusive},
    path::Path,
};

use super::{
    ResultFolder,
    machine::{Machine, Pool},
    sections::{Blocks, Graph, Section},
};
use crate::{
    Error, Params,
    format::block::{DecodedBlock, SLICE_KMERS},
    kmer::{CountedKmers, Geometry, Kmer},
    stage::{
        index::KeyIndex,
        slicer::{neighbourhood, slice_order},
    },
};

/// What a thread needs to join a slice's worth of rows, and to write them as a block.
const ROWS_BYTES_MAX: u64 = 24 << 20;
/// And for each result: a full block, decoded.
const INPUT_BYTES_MAX: u64 = 4 << 20;
/// Results that are too small to fill those take at most this many times their size on disk.
const BYTES_PER_SHARD_BYTE: u64 = 256;

/// Results with the same k.
pub struct Inputs {
    pub params: Vec<Params>,
    pub graphs: Vec<Graph>,
    pub geometry: Geometry,
}

impl Inputs {
    /// There is at least one result.
    pub fn open(results: &[impl AsRef<Path>]) -> Result<Self, Error> {
        let folders: Vec<_> =
            results.iter().map(|it| ResultFolder::open(it.as_ref())).collect::<Result<_, _>>()?;
        let params = Vec::from_iter(folders.iter().map(|folder| folder.params));
        if let Some(other) = params.iter().position(|other| other.k != params[0].k) {
            return Err(Error::DifferentK([0, other].map(|at| (results[at].as_ref().into(), params[at].k))));
        }
        let graphs = folders.iter().map(ResultFolder::whole_graph).collect::<Result<_, _>>()?;
        Ok(Self { geometry: Geometry::new(params[0].k), params, graphs })
    }

    pub fn bytes(&self) -> u64 {
        self.graphs.iter().map(Graph::bytes).sum()
    }

    /// Threads, each with the memory that it has left besides the blocks and rows.
    pub fn pool<'a>(&self, machine: &'a Machine) -> Result<Pool<'a>, Error> {
        let blocks =
            self.graphs.iter().map(|graph| INPUT_BYTES_MAX.min(BYTES_PER_SHARD_BYTE * graph.bytes()));
        machine.pool_besides(ROWS_BYTES_MAX.min(BYTES_PER_SHARD_BYTE * self.bytes()) + blocks.sum::<u64>())
    }
}

/// Up to a slice of one bucket's k-mers, with every count that any result has for them. Further rows of the same bucket are later
/// in [`slice_order`].
pub struct Rows<'a> {
    pub bucket: u32,
    pub kmers: &'a [Kmer],
    cells: &'a Cells,
}

impl Rows<'_> {
    /// For each result, the counts that it has, each with its k-mer's place in `kmers`.
    pub fn columns(&self) -> impl Iterator<Item = impl Iterator<Item = (usize, u64)>> {
        let Cells { counted, rows, bounds } = self.cells;
        bounds.array_windows().map(|&[start, end]| {
            rows[start..end]
                .iter()
                .zip(&counted.counts[start..end])
                .map(|(&row, &count)| (row as usize, count))
        })
    }
}

/// The counts of some rows, result after result.
#[derive(Default)]
struct Cells {
    counted: CountedKmers,
    rows: Vec<u32>,
    /// Where each result's start, and where the last one's end.
    bounds: Vec<usize>,
}

/// The buffers for joining results.
pub struct Joiner {
    geometry: Geometry,
    index: KeyIndex<u32>,
    keys: Vec<u128>,
    kmers: Vec<Kmer>,
    cells: Cells,
}

impl Joiner {
    pub fn new(geometry: Geometry) -> Self {
        Self {
            geometry,
            index: KeyIndex::new(),
            keys: Vec::new(),
            kmers: Vec::new(),
            cells: Cells::default(),
        }
    }

    /// Hands over every k-mer of the sections once.
    pub fn join(
        &mut self,
        sections: Vec<Section>,
        mut each: impl FnMut(Rows) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let mut inputs =
            Vec::from_iter(sections.into_iter().map(|it| Input { blocks: Blocks::new(it), cut: LAST }));
        inputs.iter_mut().try_for_each(|input| input.advance(self.geometry))?;
        let mut first = 0;
        while let Some(bucket) = inputs.iter().filter_map(|input| Some(input.blocks.last()?.0.bucket)).min() {
            // Results cut a bucket in different places. All counts are at hand up to the first of those cuts.
            let cuts = inputs.iter().filter(|input| input.block_of(bucket).is_some()).map(|input| input.cut);
            let last = self.last_that_fits(&inputs, bucket, first..=cuts.min().unwrap_or(LAST));
            each(self.rows(&inputs, bucket, first..=last))?;
            first = if last == LAST { 0 } else { last + 1 };
            for input in &mut inputs {
                if input.block_of(bucket).is_some() && input.cut == last {
                    input.advance(self.geometry)?;
                }
            }
        }
        Ok(())
    }

    /// How far into a range of [`slice_order`] the rows can go, if they are to be at most a slice.
    fn last_that_fits(&mut self, inputs: &[Input], bucket: u32, mut wanted: RangeInclusive<u128>) -> u128 {
        let blocks = inputs.iter().filter_map(|input| input.block_of(bucket));
        if blocks.clone().map(|block| block.kmers.len()).sum::<usize>() <= SLICE_KMERS {
            return *wanted.end();
        }
        let last_of_slice = |keys: &mut Vec<u128>| *keys.select_nth_unstable(SLICE_KMERS - 1).1;
        self.keys.clear();
        for input in inputs {
            input.each_run(bucket, &wanted, self.geometry, |kmers, _| {
                self.keys.extend(kmers.iter().map(|&kmer| slice_order(kmer, self.geometry)));
            });
            if self.keys.len() > 2 * SLICE_KMERS {
                wanted = *wanted.start()..=last_of_slice(&mut self.keys);
                self.keys.truncate(SLICE_KMERS);
            }
        }
        if self.keys.len() > SLICE_KMERS { last_of_slice(&mut self.keys) } else { *wanted.end() }
    }

    fn rows(&mut self, inputs: &[Input], bucket: u32, wanted: RangeInclusive<u128>) -> Rows<'_> {
        let Cells { counted, rows, bounds } = &mut self.cells;
        counted.clear();
        bounds.clear();
        bounds.push(0);
        for input in inputs {
            input.each_run(bucket, &wanted, self.geometry, |kmers, counts| {
                counted.kmers.extend(kmers);
                counted.counts.extend(counts);
            });
            bounds.push(counted.len());
        }
        let mut numbering = self.index.start(counted.len());
        rows.clear();
        rows.extend(counted.kmers.iter().map(|kmer| numbering.number(kmer.0) as u32 - 1));
        self.kmers.clear();
        self.kmers.extend(numbering.keys().iter().copied().map(Kmer));
        Rows { bucket, kmers: &self.kmers, cells: &self.cells }
    }
}

/// Beyond every k-mer, in [`slice_order`].
const LAST: u128 = u128::MAX;

/// One result's section, of which one block is decoded.
struct Input {
    blocks: Blocks,
    /// Where in [`slice_order`] that block ends, or [`LAST`] if it is its bucket's last.
    cut: u128,
}

impl Input {
    fn advance(&mut self, geometry: Geometry) -> Result<(), Error> {
        self.blocks.next()?;
        self.cut = match self.blocks.last() {
            Some((block, true)) => {
                block.kmers.iter().map(|&kmer| slice_order(kmer, geometry)).max().unwrap_or(0)
            }
            _ => LAST,
        };
        Ok(())
    }

    /// Hands over the block's k-mers that are in a range of [`slice_order`], with their counts, some at a time.
    #[inline(always)]
    fn each_run(
        &self,
        bucket: u32,
        wanted: &RangeInclusive<u128>,
        geometry: Geometry,
        mut each: impl FnMut(&[Kmer], &[u64]),
    ) {
        let Some(block) = self.block_of(bucket) else { return };
        if *wanted == (0..=LAST) {
            return each(&block.kmers, &block.paths.counts);
        }
        let mut hand_over = |run: Range<usize>| each(&block.kmers[run.clone()], &block.paths.counts[run]);
        let [least, most] = [wanted.start(), wanted.end()].map(|key| (key >> Kmer::BITS) as u32);
        let mut start = 0;
        for path in &block.paths.paths {
            // A path's k-mers up to the middle place share a neighbourhood, and so do those after it.
            let middle =
                start + (geometry.middle() + 1).saturating_sub(path.head.place()).min(path.len()) as usize;
            let end = start + path.len() as usize;
            for run in [start..middle, middle..end].into_iter().filter(|run| !run.is_empty()) {
                let shared = neighbourhood(block.kmers[run.start], geometry);
                if shared == least || shared == most {
                    let is_wanted = |&at: &usize| wanted.contains(&slice_order(block.kmers[at], geometry));
                    run.filter(is_wanted).for_each(|at| hand_over(at..at + 1));
                } else if (least..most).contains(&shared) {
                    hand_over(run);
                }
            }
            start = end;
        }
    }

    fn block_of(&self, bucket: u32) -> Option<&DecodedBlock> {
        self.blocks.last().map(|(block, _)| block).filter(|block| block.bucket == bucket)
    }
}
