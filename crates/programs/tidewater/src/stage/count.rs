//! The mapper: from reads to a piece of super-k-mers for each reducer.
//!
//! It scans its reads into [`Bins`], and then sorts and writes a bin at a time. Each part can be scanned on another core, and
//! each few bins sorted on one. If the bins have no room for all buckets, as with a small k or a full disk, it scans again for
//! the rest. The output is in the order of buckets, so it does not depend on the number of scans or of cores.

use assay_commitment::Piece;
use assay_program::{Fault, Sharing, Sink, Units, Workspace};

use super::{
    bins::Bins,
    pieces::{Output, PieceWriter, UnitEncoder},
};
use crate::{
    cpu,
    format::part::{ReadChunk, unpacked_bytes},
    job::KmerJob,
    kmer::{BUCKETS, Scanner, SuperKmer},
    sorter::Sorter,
};

/// A little under the usual, for k = 31.
const PART_BYTES_PER_SUPER_KMER: u64 = 3;
/// About what the bins take for k = 31. No more is spilled, since the scheduler allows this much for scratch and output.
const BINNED_PER_PART_BYTE: u64 = 3;
/// A thread sorts this many bins in a row. At full size they hold about 16 whole pieces, which it can encode by itself.
const UNIT_BINS: usize = 4;

pub fn run(
    job: &KmerJob,
    parts: &[Piece],
    output: &mut dyn Sink,
    workspace: &Workspace,
) -> Result<(), Fault> {
    let plain_bytes = parts.iter().map(|part| unpacked_bytes(part, job.packing)).sum::<Result<u64, _>>()?;
    let super_kmers = plain_bytes / PART_BYTES_PER_SUPER_KMER;
    let binned_bytes = plain_bytes * BINNED_PER_PART_BYTE;
    let (idle_cores, backlog_bytes) = (output.idle_cores(), workspace.memory_bytes / 16);
    let sharing = Sharing { idle_cores: idle_cores.as_deref(), backlog_bytes };
    let mut writer = PieceWriter::new(job);
    let mut unwritten = 0..BUCKETS;
    while !unwritten.is_empty() {
        let bins =
            Bins::new(unwritten.clone(), binned_bytes, workspace.memory_bytes / 4 * 3, &workspace.scratch);
        sharing.run(parts.len() as u32, Ok, |units| fill(job, parts, &bins, units))?;
        let ranges: Vec<_> = bins.ranges().collect();
        let sort = |units: &Units<Output>| {
            let mut sorter = Sorter::new(workspace.memory_bytes / 8, &workspace.scratch);
            let mut encoder = UnitEncoder::new(job, units);
            while let Some(unit) = units.take() {
                let ranges = ranges.chunks(UNIT_BINS).nth(unit as usize).expect("units were counted so");
                encoder.start(ranges[0].start..ranges[ranges.len() - 1].end);
                for buckets in ranges {
                    let expected = super_kmers * buckets.len() as u64 / u64::from(BUCKETS);
                    sorter.expect(expected, SuperKmer::keys(buckets.clone()));
                    cpu::fastest(
                        #[inline(always)]
                        || {
                            bins.take(
                                buckets.clone(),
                                #[inline(always)]
                                |super_kmer, weight| sorter.push(super_kmer.sort_key(job.geometry), weight),
                            )?;
                            sorter.drain(
                                #[inline(always)]
                                |key, weight| encoder.push(key, weight),
                            )
                        },
                    )?;
                }
                encoder.end()?;
            }
            Ok(())
        };
        sharing.run(ranges.len().div_ceil(UNIT_BINS) as u32, |next| writer.write(next, output), sort)?;
        unwritten.start = ranges.last().expect("one group of bins is always kept").end;
    }
    writer.flush(output)
}

/// Scans whichever parts this thread can take.
fn fill(job: &KmerJob, parts: &[Piece], bins: &Bins, units: &Units<()>) -> Result<(), Fault> {
    let mut filler = bins.filler();
    while let Some(part) = units.take() {
        scan(
            job,
            &parts[part as usize],
            |_| Ok(()),
            #[inline(always)]
            |super_kmer, weight| Ok(filler.push(super_kmer, weight)?),
        )?;
    }
    Ok(filler.finish()?)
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
