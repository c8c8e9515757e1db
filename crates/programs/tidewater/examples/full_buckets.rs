//! Runs a slice of a very large job on one thread, and prints what each stage and seal costs for each base.
//!
//!     cargo run --release --example full_buckets -- 9500000000000 64 [MEMORY_MIB [MAPPERS]] [SHAPE]
//!
//! The arguments are the bases of the whole job (these are 20 TB of FASTQ), how many of its 2,097,152 buckets to
//! run, each task's memory, the mappers (2,000), and the reads (`genome`). The slice is one reducer with its graph tasks.

use std::{env, error::Error, thread, time::Instant};

use assay_commitment::Piece;
use assay_dataflow::TaskId;
use assay_program::{Scratch, TallyKey, Workspace};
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
    let program = load(&pipeline)?;
    let (seal, key) = (program.seal().ok_or("no seal")?, TallyKey::new([7; 16]));
    let memory_bytes = (*optional.first().unwrap_or(&512) as usize) << 20;
    let workspace = Workspace { memory_bytes, scratch: Scratch::unlimited(env::temp_dir()) };

    let mut inputs = lab::first_reducers_pieces(
        &pipeline,
        shape.unwrap_or_default(),
        job_bases,
        thread::available_parallelism()?.get(),
    )?;
    let mut costs = vec![("count", 0.0, inputs.iter().map(|piece| piece.name().bytes).sum())];
    for (stage, name) in [(1, "shuffle"), (2, "graph")] {
        let task = TaskId::new(stage, 0);
        let (mut output, start) = (vec![Vec::new(); pipeline.pieces(task) as usize], Instant::now());
        program.run(task, &inputs, &mut output, &workspace)?;
        costs.push((name, start.elapsed().as_secs_f64(), output.iter().map(|it| it.len() as u64).sum()));
        inputs = output.into_iter().map(Piece::from_bytes).collect();
    }
    let start = Instant::now();
    seal.tally_jointly(&key, TaskId::new(1, 0), &inputs, &workspace)?;
    let [digest, shard, witness] = &inputs[..] else { return Err("a graph task writes three pieces".into()) };
    costs.push(("  seal", start.elapsed().as_secs_f64(), shard.name().bytes + witness.name().bytes));

    // A digest starts with its spectrum, whose k-mers tell how many bases the slice stands for.
    let lines = lab::spectrum_of(&digest.to_bytes()?)?;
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
    println!(
        "{:.3} bytes a weak k-mer, {:.3} a solid one",
        witness.name().bytes as f64 / weak,
        shard.name().bytes as f64 / solid
    );
    Ok(())
}
