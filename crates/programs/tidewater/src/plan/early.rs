//! Planning the mappers and reducers of a job that begins while its input is still being uploaded.
//!
//! The number of reducers is then fixed for good, from what is known of the input's size so far. The mappers are as many as
//! the parts turn out to fill. `journal/early-work.md` has the figures behind these rules.

use std::time::Duration;

use assay_dataflow::Pipeline;

use super::{
    BASES_PER_BYTE, COUNT, DISK_PER_MAPPED_BASE, FleetSize, MAPPERS_CEILING_MIN, MAPPERS_MAX,
    OUTPUT_BYTES_PER_BASE_MAX, Overrides, PIECE_BASES_COMFORTABLE, PIECES_MAX, SHUFFLE, SHUFFLE_OVER_TABLES,
    SHUFFLE_WIDTH_MAX, TASK_BASES_MIN, assemble, draft, reducers_among,
};
use crate::Params;

/// Few volunteers leave in this time, so work is never too early by less.
const HEAD_START_MIN: Duration = Duration::from_secs(3600);
/// Some input is sent twice, and no link is full all the time.
const HEAD_START_OVER_WORK: f64 = 2.0;
/// The mappers write about this many times what they read.
const SHUFFLE_OVER_INPUT: f64 = 2.3;
/// A pipe's rate is watched for this long before its job is planned.
pub const PIPE_WATCHED_FOR: Duration = Duration::from_secs(10);
/// It is taken to last this long in all, or half as long again as it has lasted.
const PIPE_LASTS: Duration = Duration::from_secs(240);

/// A mapper's limit on output cannot change once it has run, so it is that of the largest split: a 40th of the largest input.
const SPLIT_BYTES_MAX: u64 = 64 << 30;
/// A guessed size may be far too low, and too few reducers cannot be mended. So there are this many for each worker, and
/// no fewer than `REDUCERS_MIN`. A declared size that is too small for as many is not acted on.
const REDUCERS_PER_WORKER_MIN: u32 = 2;
const REDUCERS_MIN: u32 = 8;
/// It may also be far too high. So splits are as for an input of at most this many times what has come, and one that ends at
/// once still has mappers for every uplink.
const GUESS_OVER_SAVED_MAX: u64 = 3;
/// The same for a declared size, which is more often right. Then this adds a tenth to the mappers.
const DECLARED_OVER_SAVED_MAX: u64 = 10;
/// While splits grow, each doubling of the input takes about half as many mappers as it is shared among. So that is no more than
/// the notaries' link needs, or this many. Otherwise a long input uses up the [ceiling](mappers_ceiling) on small splits.
const GROWING_AMONG_MIN: u64 = 1_000;
/// An input that has brought this many times what was declared is planned as if nothing had been.
const SAVED_OVER_DECLARED_MAX: u64 = 2;

/// What is known of an input's size during its upload.
#[derive(Clone, Copy, Debug)]
pub enum InputSize {
    /// It is files, with about this many bases.
    Estimated(u64),
    /// Its submitter has said how large it is.
    Declared {
        /// The bases that it is said to have.
        bases: u64,
        /// The size of the parts that have been saved so far.
        saved_bytes: u64,
    },
    /// It has pipes that are still being read.
    Piped {
        /// The bases that it is taken to have, from their rate.
        bases: u64,
        /// The size of the parts that have been saved so far.
        saved_bytes: u64,
    },
    /// It has other machines' files, or pipes that have ended.
    Guessed {
        /// The bases that it is taken to have.
        bases: u64,
        /// The size of the parts that have been saved so far.
        saved_bytes: u64,
    },
}

impl InputSize {
    /// Whether a declared size still says anything, now that this much has been saved.
    pub fn is_credible(declared_bases: u64, saved_bytes: u64) -> bool {
        saved_bytes.saturating_mul(BASES_PER_BYTE) / SAVED_OVER_DECLARED_MAX <= declared_bases
    }

    /// The guess for pipes that have brought this much in this time.
    pub fn of_pipes(saved_bytes: u64, elapsed: Duration) -> Self {
        let times = PIPE_LASTS.div_duration_f64(elapsed.max(PIPE_WATCHED_FOR)).max(1.5);
        Self::Piped { bases: (saved_bytes as f64 * BASES_PER_BYTE as f64 * times) as u64, saved_bytes }
    }

    /// The guess that no more will come.
    pub fn of_saved(saved_bytes: u64) -> Self {
        Self::Guessed { bases: saved_bytes.saturating_mul(BASES_PER_BYTE), saved_bytes }
    }
}

/// How long before the end of an upload its mappers should begin, if all their `input_bytes` are to leave the notaries and be shuffled
/// by then. What volunteers did sooner would only leave with them. The rates are in bytes a second, of all notaries and of all workers.
pub fn head_start_s(input_bytes: u64, notaries_rate: f64, uplinks_rate: f64) -> f64 {
    let shuffled = SHUFFLE_OVER_INPUT * input_bytes as f64 / uplinks_rate.max(1.0);
    let work_s = shuffled.max(input_bytes as f64 / notaries_rate.max(1.0));
    (HEAD_START_OVER_WORK * work_s).max(HEAD_START_MIN.as_secs_f64())
}

/// How to go on with an upload's mappers.
pub struct EarlyPlan {
    /// It has no parts, and the [ceiling](mappers_ceiling) in place of the number of mappers.
    pub pipeline: Pipeline,
    /// How much each of the next mappers should read.
    pub split_bytes: u64,
    /// The size that all parts together are taken to have.
    pub expected_bytes: u64,
}

/// A job gets fewer mappers than this, however long its upload turns out. Past half of it, the ledger makes their splits grow.
pub fn mappers_ceiling(planned: u32, reducers: u32) -> u32 {
    (2 * u64::from(planned)).min(PIECES_MAX / u64::from(reducers)).max(MAPPERS_CEILING_MIN) as u32
}

/// Plans the work on an upload whose parts are `tallied` for this draft. `None` if it should wait for the close, because the
/// user has fixed the number of mappers, or the input seems small.
pub fn early(
    tallied: &Pipeline,
    params: Params,
    fleet: FleetSize,
    overrides: Overrides,
    size: InputSize,
) -> Option<EarlyPlan> {
    let (InputSize::Estimated(bases)
    | InputSize::Declared { bases, .. }
    | InputSize::Guessed { bases, .. }
    | InputSize::Piped { bases, .. }) = size;
    let ideal = draft(params, bases, fleet, overrides).pipeline.stage(SHUFFLE).tasks;
    let least = match (size, overrides.reducers) {
        (InputSize::Estimated(_), _) | (_, Some(_)) => 0,
        _ => fleet.workers.saturating_mul(REDUCERS_PER_WORKER_MIN).max(REDUCERS_MIN),
    };
    let least = least.min(tallied.stage(SHUFFLE).tasks);
    if overrides.mappers.is_some() || bases < u64::from(least) * TASK_BASES_MIN {
        return None;
    }
    let reducers = match size {
        InputSize::Estimated(_) => tallied.stage(SHUFFLE).tasks,
        InputSize::Declared { .. } => reducers_among(tallied, ideal),
        InputSize::Guessed { .. } | InputSize::Piped { .. } => reducers_among(tallied, ideal.max(least)),
    };
    let mappers = draft(params, bases, fleet, Overrides { reducers: Some(reducers), ..overrides });
    let mappers = mappers.pipeline.stage(COUNT).tasks;
    let split_bases = split_bases(size, fleet, mappers, reducers);
    let planned = if matches!(size, InputSize::Estimated(_)) { mappers } else { MAPPERS_MAX as u32 };
    // Passes that are cut for too high a guess send the input again for nothing. A guess that is too low only has them cut later.
    let expected_bytes = match size {
        InputSize::Piped { saved_bytes, .. } => saved_bytes,
        _ => bases / BASES_PER_BYTE,
    };
    let widths = [mappers_ceiling(planned, reducers), reducers, reducers];
    let mut pipeline = assemble(tallied.program.clone(), tallied.risk, widths, &[]);
    pipeline.stages[usize::from(COUNT)].output_bytes_max =
        SPLIT_BYTES_MAX * BASES_PER_BYTE * OUTPUT_BYTES_PER_BASE_MAX;
    Some(EarlyPlan { pipeline, split_bytes: split_bases / BASES_PER_BYTE, expected_bytes })
}

/// How much the next mappers should read. Unless the input was measured, that grows with what has come, and the job ends with more
/// than the planned `mappers`.
fn split_bases(size: InputSize, fleet: FleetSize, mappers: u32, reducers: u32) -> u64 {
    let for_lines = u64::from(fleet.lines_per_link) * SHUFFLE_OVER_TABLES;
    let among = for_lines.clamp(GROWING_AMONG_MIN, SHUFFLE_WIDTH_MAX).min(mappers.into());
    let least = (PIECE_BASES_COMFORTABLE * u64::from(reducers)).max(TASK_BASES_MIN);
    let share_of = |bases: u64| (bases / among).max(least);
    let fitting = |bases: u64| bases.min(fleet.task_bases_max(DISK_PER_MAPPED_BASE));
    let times = |saved_bytes: u64, times: u64| saved_bytes.saturating_mul(BASES_PER_BYTE * times);
    match size {
        InputSize::Estimated(bases) => bases / u64::from(mappers),
        InputSize::Declared { bases, saved_bytes } if times(saved_bytes, 1) <= bases => {
            share_of(times(saved_bytes, DECLARED_OVER_SAVED_MAX)).min(bases / u64::from(mappers))
        }
        InputSize::Declared { bases, saved_bytes } => {
            fitting(times(saved_bytes, 1) / among).max(bases / u64::from(mappers))
        }
        InputSize::Guessed { bases, saved_bytes } | InputSize::Piped { bases, saved_bytes } => {
            fitting(share_of(bases.min(times(saved_bytes, GUESS_OVER_SAVED_MAX))))
        }
    }
}
