//! The mapper: from reads to a piece of super-k-mers for each reducer.
//!
//! It scans its reads into [`Bins`], and then sorts and writes a bin at a time. If the bins have no room for all buckets,
//! as with a small k or a full disk, it scans again for the rest. The output is in the order of buckets, so it does not
//! depend on the number of scans.

use assay_commitment::Piece;
use assay_program::{Fault, Sink, Workspace};

use super::bins::Bins;
use crate::{
    cpu,
    format::{
        part::{ReadChunk, unpacked_bytes},
        super_kmers::SuperKmerWriter,
    },
    job::{KmerJob, reducer_of},
    kmer::{BUCKETS, Scanner, SuperKmer},
    sorter::Sorter,
};

/// A little under the usual, for k = 31.
const PART_BYTES_PER_SUPER_KMER: u64 = 3;
/// About what the bins take for k = 31. No more is spilled, since the scheduler allows this much for scratch and output.
const BINNED_PER_PART_BYTE: u64 = 3;

pub fn run(
    job: &KmerJob,
    parts: &[Piece],
    output: &mut dyn Sink,
    workspace: &Workspace,
) -> Result<(), Fault> {
    let plain_bytes = parts.iter().map(|part| unpacked_bytes(part, job.packing)).sum::<Result<u64, _>>()?;
    let super_kmers = plain_bytes / PART_BYTES_PER_SUPER_KMER;
    let binned_bytes = plain_bytes * BINNED_PER_PART_BYTE;
    let mut sorter = Sorter::new(workspace.memory_bytes / 8, &workspace.scratch);
    let (mut writer, mut writer_end) = (SuperKmerWriter::new(job.geometry, 0, 0), 0);
    let mut unwritten = 0..BUCKETS;
    while !unwritten.is_empty() {
        let memory_bytes = workspace.memory_bytes / 4 * 3;
        let mut bins = Bins::new(unwritten.clone(), binned_bytes, memory_bytes, &workspace.scratch);
        for part in parts {
            scan(
                job,
                part,
                |_| Ok(()),
                #[inline(always)]
                |super_kmer, weight| Ok(bins.push(super_kmer, weight)?),
            )?;
        }
        for buckets in bins.ranges() {
            let expected = super_kmers * buckets.len() as u64 / u64::from(BUCKETS);
            sorter.expect(expected, SuperKmer::keys(buckets.clone()));
            unwritten.start = buckets.end;
            cpu::fastest(
                #[inline(always)]
                || {
                    bins.take(
                        buckets,
                        #[inline(always)]
                        |super_kmer, weight| sorter.push(super_kmer.sort_key(job.geometry), weight),
                    )?;
                    sorter.drain(
                        #[inline(always)]
                        |key, weight| {
                            let (bucket, ..) = SuperKmer::split_key(key);
                            if bucket >= writer_end {
                                let reducer = reducer_of(bucket, job.reducers());
                                let buckets = job.reducer_buckets(reducer);
                                writer.switch(reducer, buckets.start, output)?;
                                writer_end = buckets.end;
                            }
                            writer.push_key(key, weight, output)
                        },
                    )
                },
            )?;
        }
    }
    writer.flush(output)
}

/// Hands each super-k-mer of a part to `each`, with its weight. `decoded` sees each chunk first, as the part holds it.
#[inline(always)]
pub fn scan(
    job: &KmerJob,
    part: &Piece,
    mut decoded: impl FnMut(&ReadChunk) -> Result<(), Fault>,
    mut each: impl FnMut(SuperKmer, u64) -> Result<(), Fault>,
) -> Result<(), Fault> {
    let (mut reader, mut chunk, mut scanner) =
        (part.reader(), ReadChunk::default(), Scanner::new(job.geometry));
    while chunk.read_whole(&mut reader, job.packing)? {
        decoded(&chunk)?;
        if !chunk.narrow(job.params.k) {
            continue;
        }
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
