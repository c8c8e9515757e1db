//! The mapper: from reads to a piece of segments for each reducer.

use assay_commitment::Piece;
use assay_program::{Fault, Room, Sink};

use super::bytes;
use crate::{
    cpu,
    format::{part::Chunk, segments::SegmentWriter},
    job::{Job, reducer_of},
    kmer::{BUCKETS, Geometry, Scanner, Segment},
    sorter::Sorter,
};

/// A little under the usual, for k = 31.
const PART_BYTES_PER_SEGMENT: u64 = 3;

pub fn run(job: &Job, parts: &[Piece], output: &mut dyn Sink, room: &Room) -> Result<(), Fault> {
    let mut sorter = Sorter::new(room.memory_bytes, &room.scratch);
    sorter.expect(bytes(parts) / PART_BYTES_PER_SEGMENT, Segment::keys(0..BUCKETS));
    for part in parts {
        scan(
            part,
            job.geometry,
            #[inline(always)]
            |segment, weight| Ok(sorter.push(segment.sort_key(job.geometry), weight)?),
        )?;
    }
    let (mut writer, mut writer_end) = (SegmentWriter::new(job.geometry, 0, 0), 0);
    cpu::fastest(
        #[inline(always)]
        || {
            sorter.drain(
                #[inline(always)]
                |key, weight| {
                    let segment = Segment::from_sort_key(key, job.geometry);
                    if segment.bucket >= writer_end {
                        let reducer = reducer_of(segment.bucket, job.reducers());
                        let buckets = job.reducer_buckets(reducer);
                        writer.switch(reducer, buckets.start, output)?;
                        writer_end = buckets.end;
                    }
                    writer.push(segment, weight, output)
                },
            )
        },
    )?;
    writer.flush(output)
}

/// Hands each segment of a part to `each`, with its weight.
#[inline(always)]
pub fn scan(
    part: &Piece,
    geometry: Geometry,
    mut each: impl FnMut(Segment, u64) -> Result<(), Fault>,
) -> Result<(), Fault> {
    let (mut reader, mut chunk, mut scanner) = (part.reader(), Chunk::default(), Scanner::new(geometry));
    while chunk.read(&mut reader, geometry.k)? {
        let segments = scanner.scan(&chunk);
        cpu::fastest(
            #[inline(always)]
            || {
                for (segment, weight) in segments {
                    each(segment, weight)?;
                }
                Ok::<_, Fault>(())
            },
        )?;
    }
    Ok(())
}
