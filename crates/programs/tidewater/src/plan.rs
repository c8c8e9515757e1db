//! The planner: how wide each stage should be, for this input and this fleet.
//!
//! Planning has two steps, because notaries tally the reads for each reducer while they are uploaded. [`draft`]
//! fixes the reducers from an estimate, and [`finish`] fits the rest to the parts that were really cut. No plan
//! changes the result.
//!
//! A pipe has no size to estimate. Its reads are tallied for `PIPE_REDUCERS`, and [`finish_for_pipes`] chooses a
//! divisor of that: the tallies of neighbouring reducers add up to that of one that has the buckets of them all.

mod early;
mod part_sizes;

use std::ops::RangeInclusive;

use assay_dataflow::{Edge, Extra, Pipeline, ProgramRef, ProofMethod, Risk, Stage};

pub use self::{
    early::{EarlyPlan, InputSize, PIPE_WATCHED_FOR, early, head_start_s, mappers_ceiling},
    part_sizes::{PIPE_PART_BYTES_MIN, cutting, cutting_for_declared, cutting_for_source, part_bytes_min},
};
use crate::{ONE_K_VERSION, Params, UNGROUPED_VERSION, job::Witnesses};

/// How many mappers there are for each worker. With several, they can be shared out in proportion to uneven uplinks, and
/// a lost one is cheap. There are more than the minimum only if each piece still holds `PIECE_BASES_COMFORTABLE`. A holder
/// sends a reducer all its pieces in one request, so that need cover only a piece's framing and its line in a table.
const TASKS_PER_SLOT: RangeInclusive<u64> = 3..=6;
const PIECE_BASES_COMFORTABLE: u64 = 16_000;
/// The job ends with one reducer's output going up one line, and each reducer costs every holder a request. The two are least in
/// sum when the reducers are the square root of the bases over this, however fast the lines are.
const REQUEST_BASES: u64 = 6_500;
/// With this many reducers for each worker, tables are sealed all through the shuffle. See journal/small-reducers.md.
const REDUCERS_PER_WORKER: u64 = 4;
/// A worker with several cores gets more than that only if each is worth a dial of 8 kB.
const DIAL_BASES: u64 = 80_000;
/// Below about a million bases, a task costs more to schedule than to run.
const TASK_BASES_MIN: u64 = 1_000_000;
/// A small fleet still gets tasks that sort in memory: 64 million bases are about 160 MB of super-k-mers.
const TASK_BASES_COMFORTABLE: u64 = 64_000_000;
/// The bytes of a volunteer's disk for each base of a task, which then takes under half of it. A mapper has its input and, for
/// a moment, its output twice. A reducer has its input and its table. See journal/large-inputs.md.
const DISK_PER_MAPPED_BASE: u64 = 4;
const DISK_PER_REDUCED_BASE: u64 = 2;
/// What a worker offers by default. It stands in while none is online.
const DISK_BYTES_ASSUMED: u64 = 20_000_000_000;
/// The most tasks on either side of the shuffle that are made for the sake of memory, or on a guess of the size.
const SHUFFLE_WIDTH_MAX: u64 = 2_000;
/// There is a piece for each mapper and reducer, and each costs a request. With this many bases, that is a hundredth of the piece's work.
const PIECE_BASES_AMPLE: u64 = 595_000;
/// Pieces are smaller than that only for the sake of tasks that are quick on one line, of which there may be so many.
const SMALL_TASKS: RangeInclusive<u64> = 1_000..=4_000;
/// Where the notaries' links are the limit, this many tasks for each line that they carry are quick enough: one takes its line a few
/// hundredths of the job's time. See journal/widths.md.
const TASKS_PER_LINE_OF_LINK: u64 = 24;
const MAPPERS_MAX: u64 = 8_000;
/// An early job may get this many mappers, or twice those that were planned.
const MAPPERS_CEILING_MIN: u64 = 10_000;
/// The ledger takes a job of this many pieces. The reducers leave room for an early job's mappers.
const PIECES_MAX: u64 = 64_000_000;
const REDUCERS_MAX: u64 = PIECES_MAX / MAPPERS_CEILING_MIN;
/// A shuffle is about this many times the tables and shards that notaries read. So with as many times the lines that fill
/// their links, it keeps up with them. More mappers than that only give a job more holders to lose.
const SHUFFLE_OVER_TABLES: u64 = 3;
/// The 9.5 trillion bases of 20 TB of FASTQ make 396,000 graph tasks.
const GRAPH_TASK_BASES: u64 = 24_000_000;
const GRAPH_TASKS_MAX: u64 = 1_600_000;
/// The most graph tasks that share a seal. They run on their reducer's worker, and one lie can have a notary run them all.
const JOINT_GRAPH_TASKS_MAX: u32 = 1_024;
/// A core seals packed witnesses as fast as a link of this rate brings plain ones. See journal/packed-witness.md.
const PACKED_BELOW_BYTES_PER_SECOND: u64 = 30_000_000;
/// Digests are a few kilobytes each, so the summary of 400,000 takes two levels.
const SUMMARY_FAN_IN: u32 = 1_024;

/// The reducers that a pipe's reads are tallied for. The job gets a divisor of this, so it should have many: it has 32,
/// and from 2 to 960 each is at most 1.5 times the one before. A part's tallies take 40 bytes for each, which is a third of the
/// smallest part, so only a fleet that could use more gets twice as many.
const PIPE_REDUCERS: u32 = 1_920;
/// A declared input may be tallied for a multiple of this instead. That has divisors too, in case the input is far smaller.
const DECLARED_REDUCERS_STEP: u32 = 120;
/// Volunteers may come while a pipe is read, so it is cut for at least this many mappers.
const PIPE_MAPPERS_MIN: u32 = 16;

/// Every size of a part in this module is its [unpacked](assay_dataflow::PartContents::unpacked_bytes) one, which has so many bases a byte.
pub(crate) const BASES_PER_BYTE: u64 = 4;

/// A k-mer is written at most twice, each time in under 32 bytes with its framing and its line of the spectrum.
const OUTPUT_BYTES_PER_BASE_MAX: u64 = 64;
/// The headers of up to 65,536 pieces, and the hashes of a digest.
const OUTPUT_BYTES_FIXED: u64 = 1 << 20;
/// The longest spectrum, at 42 bytes a line.
const SUMMARY_BYTES_MAX: u64 = 256 << 20;

/// The numbers of the stages. All later ones summarize.
pub(crate) const COUNT: u8 = 0;
pub(crate) const SHUFFLE: u8 = 1;
pub(crate) const GRAPH: u8 = 2;

pub(crate) const SPECTRUM_FILE: &str = "spectrum.histo";
pub(crate) const SUMMARY_FILE: &str = "summary.json";
pub(crate) const SHARD_FOLDER: &str = "graph";
pub(crate) const SHARD_FILES: &str = "graph/{}.shard";

/// How many volunteers are online to do the work.
#[derive(Clone, Copy, Debug, Default)]
pub struct FleetSize {
    /// The number of workers.
    pub workers: u32,
    /// The cores of all those workers together.
    pub cores: u32,
    /// How many of their median uplinks it takes to fill the notaries' links.
    pub lines_per_link: u32,
    /// The disk that the median worker offers, if there is one.
    pub disk_bytes: Option<u64>,
}

impl FleetSize {
    /// How many reducers a pipe's reads are tallied for.
    fn pipe_reducers(self) -> u32 {
        let usable = u64::from(self.workers.max(self.cores)) * TASKS_PER_SLOT.end();
        if usable > PIPE_REDUCERS.into() { 2 * PIPE_REDUCERS } else { PIPE_REDUCERS }
    }

    /// The most tasks on either side of a shuffle that are worth their pieces.
    fn width_worthwhile(self, bases: u64) -> u64 {
        let for_link = u64::from(self.lines_per_link) * TASKS_PER_LINE_OF_LINK;
        (bases / PIECE_BASES_AMPLE).isqrt().max(for_link.clamp(*SMALL_TASKS.start(), *SMALL_TASKS.end()))
    }

    /// The most bases with which a task fits a volunteer's disk.
    fn task_bases_max(self, disk_per_base: u64) -> u64 {
        (self.disk_bytes.unwrap_or(DISK_BYTES_ASSUMED) / disk_per_base).max(1)
    }

    /// How many tasks must share so many bases, for each to fit.
    fn tasks_for(self, bases: u64, disk_per_base: u64) -> u64 {
        bases.div_ceil(self.task_bases_max(disk_per_base))
    }
}

/// Widths that the user chose. They are used exactly as given, so validate the pipeline that comes of them.
#[derive(Clone, Copy, Debug, Default)]
pub struct Overrides {
    /// The number of tasks in the `count` stage.
    pub mappers: Option<u32>,
    /// The number of tasks in the `shuffle` stage.
    pub reducers: Option<u32>,
    /// The number of tasks in the `graph` stage, and so of shards in the result.
    pub graph_tasks: Option<u32>,
}

/// A plan that was made before the input was cut.
pub struct DraftPlan {
    /// Its number of reducers is final. [`finish`] fits the other stages to the input.
    pub pipeline: Pipeline,
    /// The size that the input should be cut to.
    pub part_bytes: usize,
}

/// Guesses how many bases a file holds, from its size and its first bytes (one is enough).
pub fn estimate_bases(file_bytes: u64, head: &[u8]) -> u64 {
    match head.first() {
        // gzip, zstd, xz and bzip2.
        Some(0x1f | 0x28 | 0xfd | b'B') => file_bytes.saturating_mul(2),
        Some(b'>') => file_bytes,
        _ => file_bytes / 21 * 10,
    }
}

/// Plans a job of about `bases` bases, before its input is cut.
pub fn draft(params: Params, bases: u64, fleet: FleetSize, overrides: Overrides) -> DraftPlan {
    let (workers, slots) = (u64::from(fleet.workers), u64::from(fleet.workers.max(fleet.cores)));
    let worthwhile = fleet.width_worthwhile(bases);
    let for_memory = bases.div_ceil(TASK_BASES_COMFORTABLE).min(SHUFFLE_WIDTH_MAX).min(worthwhile);
    let within_bounds = |tasks: u64, most| tasks.min(bases / TASK_BASES_MIN).clamp(1, most) as u32;
    let most_for_fleet = slots * TASKS_PER_SLOT.end();

    let for_lines = (bases / REQUEST_BASES).isqrt().min(workers * REDUCERS_PER_WORKER);
    let for_cores = (bases / DIAL_BASES).isqrt().min(most_for_fleet);
    let for_disks = fleet.tasks_for(bases, DISK_PER_MAPPED_BASE);
    // An early job's mappers fit the disks only if there is room among the pieces for twice as many.
    let beside_mappers = PIECES_MAX / (2 * for_disks.clamp(1, MAPPERS_MAX));
    let reducers = for_lines.max(for_cores).max(for_memory).min(worthwhile).min(beside_mappers);
    let reducers = reducers.max(fleet.tasks_for(bases, DISK_PER_REDUCED_BASE));
    let reducers = overrides.reducers.unwrap_or(within_bounds(reducers, REDUCERS_MAX));

    let affordable = bases / PIECE_BASES_COMFORTABLE / u64::from(reducers.max(1));
    let for_fleet = affordable.clamp(workers * TASKS_PER_SLOT.start(), most_for_fleet);
    // With 80 mappers on 25 equal workers, the shuffle waits for the five uplinks that have a fourth.
    let even = for_fleet.max(for_memory).max(for_disks).next_multiple_of(workers.max(1));
    let most = most_for_fleet.min(u64::from(fleet.lines_per_link) * SHUFFLE_OVER_TABLES);
    let most = most.max(SHUFFLE_WIDTH_MAX.max(reducers.into()).min(worthwhile));
    let most = most.max(for_disks).min(MAPPERS_MAX);
    let mappers = overrides.mappers.unwrap_or(within_bounds(even, most));
    let graph_tasks = overrides.graph_tasks.unwrap_or(graph_width(bases, reducers));
    let pipeline = assemble(params.program(), Risk::default(), [mappers, reducers, graph_tasks], &[]);
    DraftPlan { part_bytes: cutting(&pipeline, bases, 0, 1).part_bytes, pipeline }
}

/// Completes a draft, now that the size of each part is known.
pub fn finish(draft: &Pipeline, overrides: Overrides, part_sizes: &[u64]) -> Pipeline {
    let parts = part_sizes.len().max(1) as u32;
    let drafted = draft.stage(COUNT).tasks.max(1);
    // Every mapper gets as many parts as the next, or some would take twice as long.
    let parts_each = ((parts + drafted / 2) / drafted).max(1);
    let mappers = overrides.mappers.unwrap_or(parts.div_ceil(parts_each));
    let reducers = draft.stage(SHUFFLE).tasks;
    let graph_tasks = overrides.graph_tasks.unwrap_or(graph_width(bases_max(part_sizes), reducers));
    assemble(draft.program.clone(), draft.risk, [mappers, reducers, graph_tasks], part_sizes)
}

/// Plans a job whose size will be known only once it is cut. Its mappers say only how finely to cut.
pub fn draft_for_pipes(params: Params, fleet: FleetSize, overrides: Overrides) -> Pipeline {
    let for_fleet =
        (u64::from(fleet.workers.max(fleet.cores)) * TASKS_PER_SLOT.end()).min(SHUFFLE_WIDTH_MAX) as u32;
    let mappers = overrides.mappers.or(Some(for_fleet.max(PIPE_MAPPERS_MIN)));
    let reducers = overrides.reducers.or(Some(fleet.pipe_reducers()));
    draft(params, 0, fleet, Overrides { mappers, reducers, ..overrides }).pipeline
}

/// The same for pipes or sources that are said to bring about `bases` bases. If that is wrong, the job only takes longer.
pub fn draft_for_declared(params: Params, bases: u64, fleet: FleetSize, overrides: Overrides) -> Pipeline {
    let wanted = draft(params, bases, fleet, overrides).pipeline;
    let mappers = overrides.mappers.or(Some(wanted.stage(COUNT).tasks.max(PIPE_MAPPERS_MIN)));
    let (wanted, most) = (wanted.stage(SHUFFLE).tasks, fleet.pipe_reducers());
    // No divisor lies between a number and its half, so such a job would get up to twice the reducers that it should.
    let tallied = if fewest_for(wanted) > most / 2 {
        wanted.next_multiple_of(DECLARED_REDUCERS_STEP).min(most)
    } else {
        most
    };
    let reducers = overrides.reducers.or(Some(tallied.max(wanted)));
    draft_for_pipes(params, fleet, Overrides { mappers, reducers, ..overrides })
}

/// Plans the job anew for its true size, with a number of reducers that divides the one that was tallied for.
pub fn finish_for_pipes(
    tallied: &Pipeline,
    params: Params,
    fleet: FleetSize,
    overrides: Overrides,
    part_sizes: &[u64],
) -> Pipeline {
    let wanted = draft(params, bases_max(part_sizes), fleet, overrides).pipeline;
    let reducers = reducers_among(tallied, wanted.stage(SHUFFLE).tasks);
    // The parts were cut for no more mappers than this, and more would be uneven.
    let cut_for = u64::from(tallied.stage(COUNT).tasks).max(*SMALL_TASKS.end());
    let most_mappers = cut_for.max(fleet.tasks_for(bases_max(part_sizes), DISK_PER_MAPPED_BASE));
    let most_mappers = most_mappers.min(wanted.stage(COUNT).tasks.into()) as u32;
    let mappers = overrides.mappers.unwrap_or(most_mappers.min(part_sizes.len().max(1) as u32));
    let graph_tasks = overrides.graph_tasks.unwrap_or(graph_width(bases_max(part_sizes), reducers));
    assemble(tallied.program.clone(), tallied.risk, [mappers, reducers, graph_tasks], part_sizes)
}

/// The number of reducers that is nearest to `ideal`, and at most a twentieth less, among those that can use a draft's tallies.
fn reducers_among(tallied: &Pipeline, ideal: u32) -> u32 {
    let most = tallied.stage(SHUFFLE).tasks;
    let usable = (fewest_for(ideal)..=most).filter(|&reducers| most.is_multiple_of(reducers));
    usable.min_by_key(|reducers| reducers.abs_diff(ideal)).unwrap_or(most)
}

fn fewest_for(ideal_reducers: u32) -> u32 {
    ideal_reducers - ideal_reducers / 20
}

/// Orders parts of uneven sizes so that any run of them, such as a mapper reads, has its share of the large ones.
///
/// They are ranked by size, and placed by the fraction of their rank times the golden ratio, which spreads the ranks
/// evenly at every scale. So the order does not depend on the number of mappers.
pub fn interleave<T>(mut parts: Vec<T>, size: impl Fn(&T) -> u64) -> Vec<T> {
    const GOLDEN_FRACTION: u64 = 0x9e37_79b9_7f4a_7c15;
    parts.sort_by_key(size);
    let mut ranked: Vec<(u64, T)> = (0..).zip(parts).collect();
    ranked.sort_by_key(|(rank, _)| rank.wrapping_mul(GOLDEN_FRACTION));
    ranked.into_iter().map(|(_, part)| part).collect()
}

/// Whether a pipeline is one that [`finish`] could have made, whatever its widths, limits and proof methods.
pub(crate) fn has_our_shape(pipeline: &Pipeline) -> bool {
    is_like_ours(pipeline, |ours, theirs| {
        (ours.tasks, ours.edge, &ours.extras, ours.budget)
            == (theirs.tasks, theirs.edge, &theirs.extras, theirs.budget)
    })
}

pub(crate) fn has_our_proof_methods(pipeline: &Pipeline) -> bool {
    is_like_ours(pipeline, |ours, theirs| ours.proof_method == theirs.proof_method)
        && match Witnesses::of(pipeline) {
            Witnesses::None => false,
            Witnesses::OfReducers => true,
            Witnesses::OfGraphTasks => {
                is_sealed_jointly(pipeline.stage(SHUFFLE).tasks, pipeline.stage(GRAPH).tasks)
            }
        }
}

fn is_like_ours(pipeline: &Pipeline, are_alike: impl Fn(&Stage, &Stage) -> bool) -> bool {
    let [count, shuffle, graph, .., _] = &pipeline.stages[..] else { return false };
    let mut ours =
        assemble(pipeline.program.clone(), pipeline.risk, [count.tasks, shuffle.tasks, graph.tasks], &[]);
    set_witnesses(&mut ours, Witnesses::of(pipeline));
    if has_packed_witnesses(pipeline) {
        allow_packed_witnesses(&mut ours);
    }
    ours.stages.len() == pipeline.stages.len()
        && ours.stages.iter().zip(&pipeline.stages).all(|(ours, theirs)| are_alike(ours, theirs))
}

/// Whether a job of these widths has one seal for each table and its shards.
pub fn is_sealed_jointly(reducers: u32, graph_tasks: u32) -> bool {
    (reducers..=reducers.saturating_mul(JOINT_GRAPH_TASKS_MAX)).contains(&graph_tasks)
}

/// Says which tasks write witnesses, and so how tables and shards are sealed.
pub(crate) fn set_witnesses(pipeline: &mut Pipeline, witnesses: Witnesses) {
    for (stage, writers) in [(SHUFFLE, Witnesses::OfReducers), (GRAPH, Witnesses::OfGraphTasks)] {
        let extras = &mut pipeline.stages[usize::from(stage)].extras;
        extras.retain(|extra| *extra != Extra::Witness);
        extras.extend((witnesses == writers).then_some(Extra::Witness));
    }
    let is_joint = witnesses == Witnesses::OfGraphTasks;
    pipeline.stages[usize::from(GRAPH)].proof_method =
        if is_joint { ProofMethod::JointSeal } else { ProofMethod::Seal };
}

/// Gives each graph task a second piece for a witness, if the version and the seals allow that.
pub(crate) fn allow_packed_witnesses(pipeline: &mut Pipeline) {
    if pipeline.program.version > UNGROUPED_VERSION && Witnesses::of(pipeline) == Witnesses::OfGraphTasks {
        pipeline.stages[usize::from(GRAPH)].extras.push(Extra::Witness);
    }
}

/// Takes that piece away again, if workers can send each of the notaries' cores so many bytes a second that it would be the limit.
pub fn pack_only_if_link_is_scarce(pipeline: &mut Pipeline, notary_core_bytes_per_second: u64) {
    if notary_core_bytes_per_second > PACKED_BELOW_BYTES_PER_SECOND && has_packed_witnesses(pipeline) {
        pipeline.stages[usize::from(GRAPH)].extras.pop();
    }
}

pub(crate) fn has_packed_witnesses(pipeline: &Pipeline) -> bool {
    pipeline.stage(GRAPH).extras.ends_with(&[Extra::Witness, Extra::Witness])
}

/// A whole number of graph tasks for each reducer, and no more than share a seal. Seals of their own are many times slower.
fn graph_width(bases: u64, reducers: u32) -> u32 {
    let wanted = (bases / GRAPH_TASK_BASES).min(GRAPH_TASKS_MAX) as u32;
    (wanted / reducers.max(1)).clamp(1, JOINT_GRAPH_TASKS_MAX) * reducers
}

fn bases_max(part_sizes: &[u64]) -> u64 {
    part_sizes.iter().sum::<u64>().saturating_mul(BASES_PER_BYTE)
}

fn assemble(program: ProgramRef, risk: Risk, widths: [u32; 3], part_sizes: &[u64]) -> Pipeline {
    let [mappers, reducers, graph_tasks] = widths;
    let parts = part_sizes.len() as u32;
    let largest_part = part_sizes.iter().copied().max().unwrap_or(0);
    let split_bases = largest_part * u64::from(parts.div_ceil(mappers.max(1))) * BASES_PER_BYTE;
    let room_for =
        |bases: u64| bases.saturating_mul(OUTPUT_BYTES_PER_BASE_MAX).saturating_add(OUTPUT_BYTES_FIXED);
    // In the worst case, one bucket takes the whole input.
    let whole = room_for(bases_max(part_sizes));
    let to_graph = if graph_tasks < reducers { Edge::FanIn } else { Edge::FanOut };

    let stage = |name: &str, tasks, edge, extras, output_bytes_max, proof_method| Stage {
        name: name.into(),
        tasks,
        edge,
        extras,
        output_bytes_max,
        budget: None,
        proof_method,
    };
    let mut stages = vec![
        stage("count", mappers, Edge::FanIn, vec![], room_for(split_bases), ProofMethod::NextSeal),
        stage("shuffle", reducers, Edge::AllToAll, vec![], whole, ProofMethod::Seal),
        stage(
            "graph",
            graph_tasks,
            to_graph,
            vec![Extra::File(SHARD_FILES.into())],
            whole,
            ProofMethod::Seal,
        ),
    ];
    let mut digests = graph_tasks;
    while digests > SUMMARY_FAN_IN {
        digests = digests.div_ceil(SUMMARY_FAN_IN);
        stages.push(stage(
            "summarize",
            digests,
            Edge::FanIn,
            vec![],
            SUMMARY_BYTES_MAX,
            ProofMethod::NotaryRun,
        ));
    }
    let result = vec![Extra::File(SPECTRUM_FILE.into()), Extra::File(SUMMARY_FILE.into()), Extra::Root];
    stages.push(stage("summarize", 1, Edge::FanIn, result, SUMMARY_BYTES_MAX, ProofMethod::NotaryRun));
    let mut pipeline = Pipeline { program, parts, input_ends: Vec::new(), stages, risk };
    let is_joint = pipeline.program.version > ONE_K_VERSION && is_sealed_jointly(reducers, graph_tasks);
    set_witnesses(&mut pipeline, if is_joint { Witnesses::OfGraphTasks } else { Witnesses::OfReducers });
    // A draft has no parts, and may yet be given an earlier version.
    if parts > 0 {
        allow_packed_witnesses(&mut pipeline);
    }
    pipeline
}
