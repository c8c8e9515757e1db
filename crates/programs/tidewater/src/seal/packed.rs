//! Tallies a graph task's [packed witness](crate::format::packed), and makes its shard and its digest from that.
//!
//! Nothing rests on how the witness was written. Whatever it decodes to is sorted and merged as a reducer's input is, so each k-mer comes
//! out once. If fewer come out than went in, one occurred twice. Those that come out are tallied, and the solid ones go to the graph
//! task's own writer. So if the tally holds, that writes the one true shard, and the hash that the worker signed is right or it is not.

use assay_commitment::Piece;
use assay_program::{Fault, ScratchPiece, Sink, Tallier, Workspace};

use crate::{
    cpu,
    format::{packed::PackedReader, require, spectrum::Spectrum},
    job::KmerJob,
    stage::{
        counter::KmerCounter,
        graph::{DIGEST_PIECE, PACKED_PIECE, SHARD_PIECE, ShardWriter, WITNESS_PIECE},
        slicer::{BucketSlice, SliceSink, Slicer},
    },
};

const OTHER_SHARD: &str = "its shard is not that of its witness";

/// Adds the k-mers to the first account, and puts the shard in its place in `output`. Only the name of what was there is read.
pub fn tally_and_restore(
    job: &KmerJob,
    index: u32,
    output: &mut [Piece],
    tallier: &mut Tallier,
    workspace: &Workspace,
) -> Result<(), Fault> {
    let name = |piece: u32| output[piece as usize].name();
    require(name(WITNESS_PIECE).bytes == 0, "it has two witnesses")?;
    let buckets = job.graph_buckets(index);
    let mut restored = Restored {
        shard: workspace.scratch.piece()?,
        shard_bytes_left: name(SHARD_PIECE).bytes,
        digest: Vec::new(),
    };
    let shard = ShardWriter::start(job.params, buckets.clone(), &mut restored, workspace)?;
    let sink = TallyingSink { tallier, spectrum: Spectrum::default(), kmers: 0, shard };
    let kmers_left = job.kmers_max().into();
    let mut counter = KmerCounter::new(job.params, &kmers_left, workspace, sink);
    let (mut blocks, mut kmers) =
        (PackedReader::new(output[PACKED_PIECE as usize].reader(), buckets, job.geometry), 0);
    while let Some(block) = blocks.next()? {
        kmers += block.counts.len() as u64;
        require(kmers <= job.kmers_max(), "it has more k-mers than the whole input")?;
        cpu::fastest(
            #[inline(always)]
            || {
                for (path, counts) in block.iter() {
                    for (run, count) in path.runs(counts, job.geometry) {
                        counter.add_super_kmer(run, count)?;
                    }
                }
                Ok::<_, Fault>(())
            },
        )?;
    }
    let TallyingSink { spectrum, kmers: distinct, shard, .. } = counter.finish()?;
    require(distinct == kmers, "a k-mer occurs twice")?;
    shard.finish()?.finish(spectrum)?;
    let shard = restored.shard.finish()?;
    require(shard.name() == name(SHARD_PIECE), OTHER_SHARD)?;
    super::check_digest(output, &restored.digest)?;
    output[SHARD_PIECE as usize] = shard;
    Ok(())
}

/// Tallies distinct k-mers, and passes the solid ones on.
struct TallyingSink<'a> {
    tallier: &'a mut Tallier,
    spectrum: Spectrum,
    kmers: u64,
    shard: Slicer<ShardWriter<'a>>,
}

impl SliceSink for TallyingSink<'_> {
    fn take(&mut self, BucketSlice { bucket, classes, .. }: BucketSlice) -> Result<(), Fault> {
        for class in classes {
            self.kmers += class.len() as u64;
            cpu::fastest(
                #[inline(always)]
                || {
                    self.tallier.add_each(0, bucket.into(), &class.kmers, &class.counts);
                    self.spectrum.add_all(&class.kmers, &class.counts)
                },
            )?;
        }
        // With its seams, the linker works in the fastest cache.
        let (all, mut start) = (&classes[0], 0);
        for end in all.seams.iter().map(|&seam| seam as usize).chain([all.len()]) {
            self.shard.add(bucket, |[solid, _]| {
                solid.seams.extend((start > 0).then_some(solid.len() as u32));
                solid.kmers.extend(&all.kmers[start..end]);
                solid.counts.extend(&all.counts[start..end]);
            })?;
            start = end;
        }
        Ok(())
    }
}

/// What the shard's writer writes. The shard may be no longer than its worker said.
struct Restored {
    shard: ScratchPiece,
    shard_bytes_left: u64,
    digest: Vec<u8>,
}

impl Sink for Restored {
    fn write(&mut self, piece: u32, bytes: &[u8]) -> Result<(), Fault> {
        if piece == DIGEST_PIECE {
            self.digest.extend(bytes);
            return Ok(());
        }
        require(bytes.len() as u64 <= self.shard_bytes_left, OTHER_SHARD)?;
        self.shard_bytes_left -= bytes.len() as u64;
        Ok(self.shard.append(bytes)?)
    }
}
