//! Brings together the counts that several results have for each k-mer.
//!
//! A k-mer's bucket, and its form within it, depend on its bases alone. So the results are read side by side, one block
//! of each at a time, and nothing is sorted or shuffled.

use std::path::Path;

use super::{
    ResultFolder,
    machine::{Machine, Pool},
    sections::{Blocks, Graph, Section},
};
use crate::{
    Error, Params,
    kmer::{Geometry, Kmer},
    stage::{index::KeyIndex, slicer::slice_order},
};

/// What a thread needs to write a full block, or text.
const THREAD_BYTES_MIN: usize = 16 << 20;
/// And for each result: a full block, decoded, with its rows. Three eighths of a thread's memory are for text.
const INPUT_BYTES_MAX: u64 = 12 << 20;
/// A small result has no full block, unless it takes under this share of [`INPUT_BYTES_MAX`] on disk.
const INPUT_BYTES_PER_SHARD_BYTE: u64 = 256;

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

    pub fn pool<'a>(&self, machine: &'a Machine) -> Pool<'a> {
        let needed = |graph: &Graph| INPUT_BYTES_MAX.min(INPUT_BYTES_PER_SHARD_BYTE * graph.bytes()) as usize;
        machine.pool(THREAD_BYTES_MIN + self.graphs.iter().map(needed).sum::<usize>())
    }
}

/// The count that one result has for one k-mer.
#[derive(Clone, Copy)]
pub struct Cell {
    /// The k-mer's place in [`Rows::kmers`].
    pub row: u32,
    pub result: u32,
    pub count: u64,
}

/// Some k-mers of one bucket, with every count that any result has for them. Further rows of the same bucket are later
/// in [`slice_order`].
pub struct Rows<'a> {
    pub bucket: u32,
    pub kmers: &'a [Kmer],
    /// In the order of the results.
    pub cells: &'a mut [Cell],
}

/// The buffers for joining results.
pub struct Joiner {
    geometry: Geometry,
    index: KeyIndex<u32>,
    kmers: Vec<Kmer>,
    cells: Vec<Cell>,
}

impl Joiner {
    pub fn new(geometry: Geometry) -> Self {
        Self { geometry, index: KeyIndex::new(), kmers: Vec::new(), cells: Vec::new() }
    }

    /// Hands over every k-mer of the sections once.
    pub fn join(
        &mut self,
        sections: Vec<Section>,
        mut each: impl FnMut(Rows) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let mut inputs = Vec::from_iter(sections.into_iter().map(Blocks::new));
        inputs.iter_mut().try_for_each(|input| input.next().map(drop))?;
        // How far into a cut bucket the rows have come.
        let mut reached = None;
        while let Some(bucket) = inputs.iter().flat_map(Blocks::last).map(|(block, _)| block.bucket).min() {
            // Results cut a bucket in different places. All counts are at hand up to the first of those cuts.
            let geometry = self.geometry;
            let cut_of = |input: &Blocks| match input.last()? {
                (block, true) if block.bucket == bucket => {
                    Some(block.kmers.iter().map(|&kmer| slice_order(kmer, geometry)).max().unwrap_or(0))
                }
                _ => None,
            };
            let cut = inputs.iter().filter_map(cut_of).min();
            each(self.rows(&inputs, bucket, reached, cut))?;
            reached = cut;
            for input in &mut inputs {
                if input.last().is_some_and(|(block, _)| block.bucket == bucket) && cut_of(input) == cut {
                    input.next()?;
                }
            }
        }
        Ok(())
    }

    /// The k-mers of the bucket that come after `reached`, and not after `cut`.
    fn rows(&mut self, inputs: &[Blocks], bucket: u32, reached: Option<u128>, cut: Option<u128>) -> Rows<'_> {
        let blocks = (0..).zip(inputs).filter_map(|(result, input)| Some((result, input.last()?.0)));
        let blocks = blocks.filter(|(_, block)| block.bucket == bucket);
        let mut numbering = self.index.start(blocks.clone().map(|(_, block)| block.kmers.len()).sum());
        let is_whole = reached.is_none() && cut.is_none();
        let wanted = reached.map_or(0, |reached| reached + 1)..=cut.unwrap_or(u128::MAX);
        self.cells.clear();
        for (result, block) in blocks {
            for (&kmer, &count) in block.kmers.iter().zip(&block.paths.counts) {
                if is_whole || wanted.contains(&slice_order(kmer, self.geometry)) {
                    self.cells.push(Cell { row: numbering.number(kmer.0) as u32 - 1, result, count });
                }
            }
        }
        self.kmers.clear();
        self.kmers.extend(numbering.keys().iter().copied().map(Kmer));
        Rows { bucket, kmers: &self.kmers, cells: &mut self.cells }
    }
}
