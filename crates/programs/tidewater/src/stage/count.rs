//! The mapper: from reads to a piece of super-k-mers for each reducer.
//!
//! While they are sorted, super-k-mers take five times the room of their reads. So a mapper whose input is far larger
//! than its memory scans it in several *passes*, and each pass sorts and writes one range of buckets. The output is in
//! the order of buckets, so it does not depend on the number of passes.

use assay_commitment::Piece;
use assay_program::{Fault, Sink, Workspace};

use super::bytes;
use crate::{
    cpu,
    format::{part::ReadChunk, super_kmers::SuperKmerWriter},
    job::{KmerJob, reducer_of},
    kmer::{BUCKETS, Scanner, SuperKmer},
    sorter::{RECORD_BYTES, Sorter},
};

/// A little under the usual, for k = 31.
const PART_BYTES_PER_SUPER_KMER: u64 = 3;
/// One pass may spill this many times the kernel's memory. With less, scanning again would cost more than it saves.
const SPILLED_PER_MEMORY_BYTE: u64 = 4;
/// With this many passes, each spills no more than the size of the input, which is what the scheduler allows for.
const PASSES_MAX: u64 = (RECORD_BYTES as u64).div_ceil(PART_BYTES_PER_SUPER_KMER);

pub fn run(
    job: &KmerJob,
    parts: &[Piece],
    output: &mut dyn Sink,
    workspace: &Workspace,
) -> Result<(), Fault> {
    let super_kmers = bytes(parts) / PART_BYTES_PER_SUPER_KMER;
    let passes = passes(super_kmers, workspace.memory_bytes);
    let first_bucket = |pass: u64| (u64::from(BUCKETS) * pass / passes) as u32;
    let (mut writer, mut writer_end) = (SuperKmerWriter::new(job.geometry, 0, 0), 0);
    for pass in 0..passes {
        let buckets = first_bucket(pass)..first_bucket(pass + 1);
        let mut sorter = Sorter::new(workspace.memory_bytes, &workspace.scratch);
        sorter.expect(super_kmers / passes, SuperKmer::keys(buckets.clone()));
        for part in parts {
            scan(
                job,
                part,
                #[inline(always)]
                |super_kmer, weight| {
                    if buckets.contains(&super_kmer.bucket) {
                        sorter.push(super_kmer.sort_key(job.geometry), weight)?;
                    }
                    Ok(())
                },
            )?;
        }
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
    }
    writer.flush(output)
}

/// How many times to scan the input.
fn passes(super_kmers: u64, memory_bytes: usize) -> u64 {
    let spilled_max = (memory_bytes as u64).saturating_mul(SPILLED_PER_MEMORY_BYTE).max(1);
    super_kmers.saturating_mul(RECORD_BYTES as u64).div_ceil(spilled_max).clamp(1, PASSES_MAX)
}

/// Hands each super-k-mer of a part to `each`, with its weight.
#[inline(always)]
pub fn scan(
    job: &KmerJob,
    part: &Piece,
    mut each: impl FnMut(SuperKmer, u64) -> Result<(), Fault>,
) -> Result<(), Fault> {
    let (mut reader, mut chunk, mut scanner) =
        (part.reader(), ReadChunk::default(), Scanner::new(job.geometry));
    while chunk.read(&mut reader, job.params.k, job.packing)? {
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
