//! The graph task: from solid k-mers to a *shard* of the de Bruijn graph, and a digest of it.
//!
//! A shard holds the graph compacted within each bucket: its paths are pieces of unitigs. Every junction inside a path
//! has exactly one k-mer on each side, and all other junctions are ends of paths. So the result's record for each
//! junction can be derived from the shard, which is a tenth of their size, and whole unitigs are made by gluing paths.

use std::ops::Range;

use assay_commitment::Piece;
use assay_program::{Fault, Sink, Workspace};

use super::{
    linker::{LinkRule, Linker},
    packed_witness,
    slicer::{BucketSlice, SliceSink, Slicer},
    witness::WitnessWriter,
};
use crate::{
    Params, cpu,
    format::{
        block::{BlockReader, BlockWriter, KmerClass},
        digest::Digest,
        frame::{FrameWriter, at_end},
        require,
        shard::ShardHeader,
        spectrum::Spectrum,
    },
    job::{KmerJob, Witnesses},
    kmer::{Geometry, Paths},
    result::{junctions::Junctions, tree::Leaf},
};

pub const DIGEST_PIECE: u32 = 0;
pub const SHARD_PIECE: u32 = 1;
pub const WITNESS_PIECE: u32 = 2;
/// If a task [has this piece](KmerJob::may_pack), it writes either this or the one before.
pub const PACKED_PIECE: u32 = 3;

pub fn run(
    job: &KmerJob,
    index: u32,
    tables: &[Piece],
    output: &mut dyn Sink,
    workspace: &Workspace,
) -> Result<(), Fault> {
    let has_witness = job.witnesses() == Witnesses::OfGraphTasks;
    // Such a task reads one piece.
    let table = tables.first().filter(|_| has_witness);
    let witness = match table {
        Some(table) if packed_witness::is_worthwhile(job, index, table)? => {
            packed_witness::write(job, index, table, output, workspace)?;
            None
        }
        table => table.map(|table| WitnessWriter::new(job, index, table)).transpose()?,
    };
    let read = if has_witness { BlockReader::of_pairs } else { BlockReader::new };
    let mut shard =
        ShardWriter::with_witness(job.params, job.graph_buckets(index), witness, output, workspace)?;
    let (mut spectrum, mut kmers) = (Spectrum::default(), 0);
    for (table, buckets) in tables.iter().zip(job.graph_inputs(index)) {
        let mut blocks = read(table.reader(), buckets, job.params, KmerClass::Solid)?;
        while let Some(block) = blocks.next(&[])? {
            kmers += block.kmers.len() as u64;
            require(kmers <= job.kmers_max(), "it has more k-mers than the whole input")?;
            // A true table has each k-mer once, in order, so nothing is counted again. A false one gives a false shard,
            // but the same one in every run.
            shard.add(block.bucket, |[solid, _]| {
                solid.kmers.extend(&block.kmers);
                solid.counts.extend(&block.paths.counts);
            })?;
        }
        let mut rest = blocks.rest()?;
        spectrum.absorb(&mut rest)?;
        require(at_end(&mut rest)?, "bytes follow a table's spectrum")?;
    }
    shard.finish()?.finish(spectrum)
}

/// Writes the one shard, and the one digest, that a set of solid k-mers has.
pub struct ShardWriter<'a> {
    output: &'a mut dyn Sink,
    linker: Linker,
    writer: BlockWriter,
    frames: FrameWriter,
    digester: Digester<'a>,
    witness: Option<WitnessWriter<'a>>,
}

impl<'a> ShardWriter<'a> {
    pub fn start(
        params: Params,
        buckets: Range<u32>,
        output: &'a mut dyn Sink,
        workspace: &'a Workspace,
    ) -> Result<Slicer<Self>, Fault> {
        Self::with_witness(params, buckets, None, output, workspace)
    }

    pub fn with_witness(
        params: Params,
        buckets: Range<u32>,
        witness: Option<WitnessWriter<'a>>,
        output: &'a mut dyn Sink,
        workspace: &'a Workspace,
    ) -> Result<Slicer<Self>, Fault> {
        let geometry = Geometry::new(params.k);
        output.write(SHARD_PIECE, &ShardHeader { params, buckets: buckets.clone() }.encode())?;
        let shard = Self {
            output,
            linker: Linker::new(geometry),
            writer: BlockWriter::new(params, KmerClass::Solid),
            frames: FrameWriter::new(buckets.start),
            digester: Digester::new(geometry, buckets, workspace),
            witness,
        };
        Ok(Slicer::new(geometry, shard))
    }

    /// The spectrum passes through, since it counts weak k-mers too.
    pub fn finish(self, spectrum: Spectrum) -> Result<(), Fault> {
        if let Some(witness) = self.witness {
            witness.finish(self.output)?;
        }
        self.output.write(DIGEST_PIECE, &Digest { spectrum, ..self.digester.finish()? }.encode())
    }
}

impl SliceSink for ShardWriter<'_> {
    fn take(&mut self, slice: BucketSlice) -> Result<(), Fault> {
        let (paths, writer) =
            (self.linker.link(&slice, KmerClass::Solid, LinkRule::Unbranched), &mut self.writer);
        let payload = cpu::fastest(
            #[inline(always)]
            || writer.encode(paths, &[]),
        );
        self.digester.add_block(slice.bucket, paths, payload)?;
        self.output.write(SHARD_PIECE, self.frames.frame(slice.bucket, payload))?;
        match &mut self.witness {
            Some(witness) => witness.follow(&slice, self.writer.written(), self.output),
            None => Ok(()),
        }
    }
}

/// Derives the degrees, overlaps and hashes of a shard from its blocks.
pub struct Digester<'a> {
    geometry: Geometry,
    leaf: Option<Leaf>,
    /// The junctions at which paths end.
    ends: Junctions<'a>,
    digest: Digest,
}

impl<'a> Digester<'a> {
    pub fn new(geometry: Geometry, buckets: Range<u32>, workspace: &'a Workspace) -> Self {
        Self { geometry, leaf: None, ends: Junctions::new(geometry, workspace), digest: Digest::new(buckets) }
    }

    pub fn add_block(&mut self, bucket: u32, paths: &Paths, payload: &[u8]) -> Result<(), Fault> {
        if self.leaf.is_some_and(|leaf| leaf.bucket != bucket) {
            self.end_bucket()?;
        }
        if self.leaf.is_none() {
            self.ends.start_bucket(paths.is_cut);
        }
        let inner_junctions = (paths.counts.len() - paths.paths.len()) as u64;
        self.digest.degrees[1][1] += inner_junctions;
        self.digest.overlaps += inner_junctions;
        self.leaf.get_or_insert_with(|| Leaf::new(bucket)).add_block(payload);
        paths.iter().try_for_each(|(path, counts)| self.ends.add_ends(path, counts))
    }

    /// Its spectrum is empty.
    pub fn finish(mut self) -> Result<Digest, Fault> {
        self.end_bucket()?;
        Ok(self.digest)
    }

    fn end_bucket(&mut self) -> Result<(), Fault> {
        if let Some(leaf) = self.leaf.take() {
            self.digest.forest.push(leaf.bucket, leaf.hash);
        }
        self.ends.drain(|junction| {
            let [left, right] = junction.degrees();
            self.digest.degrees[left][right] += 1;
            self.digest.overlaps += junction.overlaps(self.geometry);
            Ok(())
        })
    }
}
