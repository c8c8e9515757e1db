//! How large a job's parts are: small enough to share out evenly among its mappers, and for a notary to take, but large
//! enough that there are not too many.

use assay_dataflow::{PARTS_MAX, Pipeline};
use assay_program::{CutOptions, Growth};

use super::{BASES_PER_BYTE, COUNT, PIPE_MAPPERS_MIN, SHUFFLE, TASK_BASES_COMFORTABLE, TASK_BASES_MIN};

const PART_BYTES_MIN: u64 = 1 << 10;
/// Files' parts are larger than this only if there would otherwise be too many.
const PART_BYTES_COMFORTABLE: u64 = 64 << 20;
/// A notary takes 128 MiB, and a part ends with the chunk that takes it past its size. As many such parts as a job may have
/// hold 140 trillion bases.
const PART_BYTES_MAX: u64 = (128 << 20) - (16 << 10);
/// Leaves room for an input four times its estimate.
const PARTS_WANTED_MAX: u64 = PARTS_MAX as u64 / 4;
/// Where sizes are uneven, as among sources or along a pipe, a part is this fraction of a mapper's input. Mappers can then be
/// given about the same.
const PARTS_PER_MAPPER: u64 = 4;
/// A long pipe's parts grow as for this many mappers. With more, those on the way up would be half of all that a job may have.
const GROWN_FOR_MAPPERS: u64 = 3_000;
/// A part's tallies take 40 bytes for each reducer. With this much of the part for each, they add an eighth to it.
const SOURCE_PART_BYTES_PER_REDUCER: usize = 8 * 40;
/// The size that a pipe's parts start at: the input of the smallest task.
pub const PIPE_PART_BYTES_MIN: usize = (TASK_BASES_MIN / BASES_PER_BYTE) as usize;

/// How one of a job's `sources` cuts its input: files of about `bases` bases, and `pipes` pipes. The other sources are taken
/// to be like it. A resumed upload calls this on the first draft, and so cuts identically.
pub fn cutting(draft: &Pipeline, bases: u64, pipes: usize, sources: usize) -> CutOptions {
    let mappers = u64::from(draft.stage(COUNT).tasks.max(1));
    let sources = sources as u64;
    // Counting fewer sources gives finer parts. The limit on their number must count them all.
    let counted_sources = sources.div_ceil(PARTS_PER_MAPPER);
    let bytes_of = |sources| bases.saturating_mul(sources) / BASES_PER_BYTE;
    let part_bytes = even_part_bytes(bytes_of(counted_sources).div_ceil(mappers))
        .max(bytes_of(sources) / PARTS_WANTED_MAX)
        .clamp(PART_BYTES_MIN, PART_BYTES_MAX) as usize;
    if pipes == 0 {
        return CutOptions::new(part_bytes);
    }
    // A mapper should read several parts wherever a pipe ends. Mappers first grow to a comfortable size, then in number, and
    // once they are as many as can be, in size again.
    let comfortable = TASK_BASES_COMFORTABLE / BASES_PER_BYTE / PARTS_PER_MAPPER;
    let parts_each =
        |mappers: u64, sources: u64| (mappers * PARTS_PER_MAPPER).div_ceil(pipes as u64 * sources);
    let pipe_growth = [
        Growth {
            one_in: parts_each(mappers, counted_sources).max(PIPE_MAPPERS_MIN.into()),
            bytes_max: comfortable,
        },
        Growth { one_in: parts_each(GROWN_FOR_MAPPERS, sources), bytes_max: PART_BYTES_MAX },
    ];
    CutOptions { pipe_growth, ..CutOptions::new(part_bytes.max(PIPE_PART_BYTES_MIN)) }
}

/// The same under a draft for an input of unknown size. That has the mappers and reducers of a large job, so a small source's
/// files would be cut into parts that are hardly larger than their tallies.
pub fn cutting_for_source(draft: &Pipeline, bases: u64, pipes: usize, sources: usize) -> CutOptions {
    let mut options = cutting(draft, bases, pipes, sources);
    if pipes == 0 {
        let least = draft.stage(SHUFFLE).tasks as usize * SOURCE_PART_BYTES_PER_REDUCER;
        options.part_bytes = options.part_bytes.max(least);
    }
    options
}

/// The same for one of so many `streams`, which are said to bring `bases` bases in all.
pub fn cutting_for_declared(draft: &Pipeline, bases: u64, streams: usize) -> CutOptions {
    let (bytes, mappers) = (bases / BASES_PER_BYTE, u64::from(draft.stage(COUNT).tasks.max(1)));
    let part_bytes = even_part_bytes(bytes.div_ceil(mappers * PARTS_PER_MAPPER))
        .max(bytes / PARTS_WANTED_MAX)
        .clamp(PIPE_PART_BYTES_MIN as u64, PART_BYTES_MAX);
    // A pipe that brings over twice its share goes on as one of unknown size.
    let one_in = (2 * bytes / part_bytes / streams.max(1) as u64).max(PIPE_MAPPERS_MIN.into());
    let pipe_growth = [Growth::NONE, Growth { one_in, bytes_max: PART_BYTES_MAX }];
    CutOptions { pipe_growth, ..CutOptions::new(part_bytes as usize) }
}

/// The least size of a part, if files of about `bases` bases are not to make too many. Unlike a pipe's, their parts do not grow.
pub fn part_bytes_min(bases: u64) -> usize {
    (bases / BASES_PER_BYTE / PARTS_WANTED_MAX).min(PART_BYTES_MAX) as usize
}

/// The size at which a mapper's input, of `split` bytes, is a whole number of parts.
fn even_part_bytes(split: u64) -> u64 {
    match split.div_ceil(PART_BYTES_COMFORTABLE) {
        // A little over, since with one part too many some worker gets one mapper more, and every reducer waits for it.
        0 | 1 => (split + split / 32).min(PART_BYTES_COMFORTABLE),
        parts => split.div_ceil(parts),
    }
}
