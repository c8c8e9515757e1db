//! Tallies a graph task's [packed witness](crate::format::packed), and makes its shard and its digest from that.
//!
//! Nothing rests on how the witness was written. Whatever it decodes to goes through a [`PathSorter`], which refuses a k-mer that occurs
//! twice. Those that come out are tallied, and the solid ones go to the graph task's own writer. So if the tally holds, that writes the
//! one true shard, and the hash that the worker signed is right or it is not.

use assay_commitment::Piece;
use assay_program::{Fault, ScratchPiece, Sink, Tallier, Workspace};

use super::path_sorter::{DistinctBatch, PathSorter};
use crate::{
    cpu,
    format::{packed::PackedReader, require, spectrum::Spectrum},
    job::KmerJob,
    stage::graph::{DIGEST_PIECE, PACKED_PIECE, SHARD_PIECE, ShardWriter, WITNESS_PIECE},
};

const OTHER_SHARD: &str = "its shard is not that of its witness";

/// Adds the k-mers to the first account, and puts the shard in its place in `output`. Only the name of what was there is read.
pub fn tally_and_restore(
    job: &KmerJob,
    index: u32,
    output: &mut [Piece],
    tallier: &mut Tallier,
    sorter: &mut PathSorter,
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
    let mut shard = ShardWriter::start(job.params, buckets.clone(), &mut restored, workspace)?;
    let mut spectrum = Spectrum::default();
    let mut take = |DistinctBatch { bucket, classes, starts_neighbourhood }: DistinctBatch| {
        cpu::fastest(
            #[inline(always)]
            || {
                for class in classes {
                    tallier.add_each(0, bucket.into(), &class.kmers, &class.counts);
                    spectrum.add_all(&class.kmers, &class.counts)?;
                }
                Ok::<_, Fault>(())
            },
        )?;
        shard.add(bucket, |[solid, _]| {
            if starts_neighbourhood {
                solid.note_seam();
            }
            solid.kmers.extend(&classes[0].kmers);
            solid.counts.extend(&classes[0].counts);
        })
    };
    let (mut blocks, mut kmers) =
        (PackedReader::new(output[PACKED_PIECE as usize].reader(), buckets, job.geometry), 0);
    while let Some(block) = blocks.next()? {
        kmers += block.counts.len() as u64;
        require(kmers <= job.kmers_max(), "it has more k-mers than the whole input")?;
        sorter.add(block, &mut take)?;
    }
    sorter.end_bucket(&mut take)?;
    shard.finish()?.finish(spectrum)?;
    let shard = restored.shard.finish()?;
    require(shard.name() == name(SHARD_PIECE), OTHER_SHARD)?;
    super::check_digest(output, &restored.digest)?;
    output[SHARD_PIECE as usize] = shard;
    Ok(())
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
