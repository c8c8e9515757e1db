//! The mapper: from reads to a piece of super-k-mers for each reducer.

use assay_commitment::Piece;
use assay_program::{Fault, Sink, Workspace};

use super::bytes;
use crate::{
    cpu,
    format::{part::ReadChunk, super_kmers::SuperKmerWriter},
    job::{KmerJob, reducer_of},
    kmer::{BUCKETS, Geometry, Scanner, SuperKmer},
    sorter::Sorter,
};

/// A little under the usual, for k = 31.
const PART_BYTES_PER_SUPER_KMER: u64 = 3;

pub fn run(
    job: &KmerJob,
    parts: &[Piece],
    output: &mut dyn Sink,
    workspace: &Workspace,
) -> Result<(), Fault> {
    let mut sorter = Sorter::new(workspace.memory_bytes, &workspace.scratch);
    sorter.expect(bytes(parts) / PART_BYTES_PER_SUPER_KMER, SuperKmer::keys(0..BUCKETS));
    for part in parts {
        scan(
            part,
            job.geometry,
            #[inline(always)]
            |super_kmer, weight| Ok(sorter.push(super_kmer.sort_key(job.geometry), weight)?),
        )?;
    }
    let (mut writer, mut writer_end) = (SuperKmerWriter::new(job.geometry, 0, 0), 0);
    cpu::fastest(
        #[inline(always)]
        || {
            sorter.drain(
                #[inline(always)]
                |key, weight| {
                    let super_kmer = SuperKmer::from_sort_key(key, job.geometry);
                    if super_kmer.bucket >= writer_end {
                        let reducer = reducer_of(super_kmer.bucket, job.reducers());
                        let buckets = job.reducer_buckets(reducer);
                        writer.switch(reducer, buckets.start, output)?;
                        writer_end = buckets.end;
                    }
                    writer.push(super_kmer, weight, output)
                },
            )
        },
    )?;
    writer.flush(output)
}

/// Hands each super-k-mer of a part to `each`, with its weight.
#[inline(always)]
pub fn scan(
    part: &Piece,
    geometry: Geometry,
    mut each: impl FnMut(SuperKmer, u64) -> Result<(), Fault>,
) -> Result<(), Fault> {
    let (mut reader, mut chunk, mut scanner) = (part.reader(), ReadChunk::default(), Scanner::new(geometry));
    while chunk.read(&mut reader, geometry.k)? {
        let super_kmers = scanner.scan(&chunk);
        cpu::fastest(
            #[inline(always)]
            || {
                for (super_kmer, weight) in super_kmers {
                    each(super_kmer, weight)?;
                }
                Ok::<_, Fault>(())
            },
        )?;
    }
    Ok(())
}
