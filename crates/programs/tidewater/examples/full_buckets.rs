//! Runs a slice of a very large job on one thread, and prints what each stage and seal costs for each base.
//!
//!     cargo run --release --example full_buckets -- 9500000000000 64 [MEMORY_MIB [MAPPERS]] [SHAPE]
//!
//! The arguments are the bases of the whole job (these are 20 TB of FASTQ), how many of its 2,097,152 buckets to
//! run, each task's memory, the mappers (2,000), and the reads (`genome`). The slice is one reducer with its graph tasks.
//! Beside a graph task stand the bytes of its shard, and beside a seal those that a notary fetches.

use std::{env, error::Error, thread, time::UNIX_EPOCH};

use assay_commitment::{Piece, PieceTable};
use assay_dataflow::{Pipeline, TaskId};
use assay_program::{Fault, Scratch, TallyKey, Workspace};
use assay_tidewater::{Params, lab, load, plan};

const BUCKETS: u32 = 1 << 21;
/// A read of 150 bases has 120 k-mers.
const KMERS_PER_BASE: f64 = 0.8;

fn main() -> Result<(), Box<dyn Error>> {
    let mut args: Vec<_> = env::args().skip(1).collect();
    let shape =
        args.pop_if(|last| last.starts_with(char::is_alphabetic)).map(|name| name.parse()).transpose()?;
    let args = args.iter().map(|arg| arg.parse()).collect::<Result<Vec<u64>, _>>()?;
    let [job_bases, buckets, ref optional @ ..] = args[..] else {
        return Err("usage: full_buckets BASES BUCKETS [MEMORY_MIB [MAPPERS]] [SHAPE]".into());
    };
    let mappers = *optional.get(1).unwrap_or(&2000);
    let reducers = Some(BUCKETS / buckets as u32);
    let widths = plan::Overrides { mappers: Some(mappers as u32), reducers, graph_tasks: reducers };
    let draft = plan::draft(Params::default(), job_bases, plan::FleetSize::default(), widths);
    let pipeline = plan::finish(&draft.pipeline, widths, &vec![job_bases / 4 / mappers; mappers as usize]);
    let memory_bytes = (*optional.first().unwrap_or(&512) as usize) << 20;
    let workspace = Workspace { memory_bytes, scratch: Scratch::unlimited(env::temp_dir()) };

    let mut inputs = lab::first_reducers_pieces(
        &pipeline,
        shape.unwrap_or_default(),
        job_bases,
        thread::available_parallelism()?.get(),
    )?;
    let mut costs = vec![("count", 0.0, inputs.iter().map(|piece| piece.name().bytes).sum())];
    let (table, seconds) = run(&pipeline, 1, &inputs, &workspace)?;
    costs.push(("shuffle", seconds, table[0].name().bytes));
    // Without its second piece for a witness, a graph task writes a plain one.
    let mut plain = pipeline.clone();
    plain.stages[2].extras.pop();
    for (pipeline, name) in [(&plain, "graph, plain"), (&pipeline, "graph")] {
        let (seconds, program);
        ((inputs, seconds), program) = (run(pipeline, 2, &table, &workspace)?, load(pipeline)?);
        let (seal, start) = (program.seal().ok_or("no seal")?, busy_seconds());
        seal.tally_jointly(&TallyKey::new([7; 16]), TaskId::new(1, 0), &mut inputs, &workspace)?;
        let names = PieceTable(inputs.iter().map(Piece::name).collect());
        let restored = pipeline.restored_bytes(TaskId::new(2, 0), &names);
        costs.push((name, seconds, names.0[1].bytes));
        costs.push(("  seal", busy_seconds() - start, names.bytes() - restored));
    }

    // A digest starts with its spectrum, whose k-mers tell how many bases the slice stands for.
    let lines = lab::spectrum_of(&inputs[0].to_bytes()?)?;
    let sum = |weight: fn(u64) -> u64| {
        lines.iter().map(|&(count, kmers)| (weight(count) * kmers) as f64).sum::<f64>()
    };
    let (bases, weak, solid) = (
        sum(|count| count) / KMERS_PER_BASE,
        sum(|count| (count < 2).into()),
        sum(|count| (count >= 2).into()),
    );
    println!(
        "{:.0} Mbases, {:.1} million weak k-mers, {:.1} million solid",
        bases / 1e6,
        weak / 1e6,
        solid / 1e6
    );
    for &(what, seconds, bytes) in &costs {
        println!("{what:<16}{:>7.2} ns {:>7.4} bytes a base", 1e9 * seconds / bases, bytes as f64 / bases);
    }
    Ok(())
}

/// The output of a stage's first task, and the seconds that it took.
fn run(
    pipeline: &Pipeline,
    stage: u8,
    inputs: &[Piece],
    workspace: &Workspace,
) -> Result<(Vec<Piece>, f64), Fault> {
    let task = TaskId::new(stage, 0);
    let (mut output, start) = (vec![Vec::new(); pipeline.pieces(task) as usize], busy_seconds());
    load(pipeline)?.run(task, inputs, &mut output, workspace)?;
    let seconds = busy_seconds() - start;
    Ok((output.into_iter().map(Piece::from_bytes).collect(), seconds))
}

/// This thread's time on a core, so that a busy machine changes little. Where Linux does not tell that, it is the time of day.
fn busy_seconds() -> f64 {
    let told = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap_or_default();
    let nanoseconds = told.split(' ').next().and_then(|it| it.parse::<f64>().ok());
    nanoseconds.map_or_else(|| UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64(), |it| it / 1e9)
}
