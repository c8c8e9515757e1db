//! Runs one mapper, or a slice of one reducer, of a 20 TB job on more and more cores, and prints what they gain.
//!
//!     cargo run --release --example idle_cores -- ocean 64 1 2 4
//!     cargo run --release --example idle_cores -- READS.fa 4000 1 2 4
//!
//! A shape and a number of buckets make a reducer. A file and the job's reducers make a mapper. The rest are the cores.

use std::{env, error::Error, path::Path, thread, time::Instant};

use assay_commitment::Piece;
use assay_dataflow::TaskId;
use assay_program::{CutOptions, FixedCores, InputFile, Scratch, Workspace, collect_parts};
use assay_tidewater::{Params, lab, load, plan};

const JOB_BASES: u64 = 9_500_000_000_000;
const MAPPERS: u32 = 4000;
const BUCKETS: u32 = 1 << 21;

fn main() -> Result<(), Box<dyn Error>> {
    let args: Vec<String> = env::args().skip(1).collect();
    let [reads, width, cores @ ..] = &args[..] else {
        return Err("usage: idle_cores (SHAPE BUCKETS | READS REDUCERS) CORES...".into());
    };
    let (width, shape): (u32, _) = (width.parse()?, reads.parse().ok());
    let (mappers, reducers) = if shape.is_some() { (MAPPERS, BUCKETS / width) } else { (1, width) };
    let widths =
        plan::Overrides { mappers: Some(mappers), reducers: Some(reducers), graph_tasks: Some(reducers) };
    let draft = plan::draft(Params::default(), JOB_BASES, plan::FleetSize::default(), widths).pipeline;
    let (task, pipeline, inputs) = if let Some(shape) = shape {
        let pipeline = plan::finish(&draft, widths, &[JOB_BASES / 4 / MAPPERS as u64; MAPPERS as usize]);
        let pieces =
            lab::first_reducers_pieces(&pipeline, shape, JOB_BASES, thread::available_parallelism()?.get())?;
        (TaskId::new(1, 0), pipeline, pieces)
    } else {
        let (files, program) = ([InputFile::at(Path::new(reads))?], load(&draft)?);
        let parts = collect_parts(|emit| program.cut(&files, &CutOptions::new(32 << 20), emit))?;
        let sizes: Vec<u64> = parts.iter().map(|part| part.len() as u64).collect();
        (
            TaskId::new(0, 0),
            plan::finish(&draft, widths, &sizes),
            parts.into_iter().map(Piece::from_bytes).collect(),
        )
    };
    let workspace = Workspace { memory_bytes: 500_000_000, scratch: Scratch::unlimited(env::temp_dir()) };
    let program = load(&pipeline)?;
    println!("{} MB of input", inputs.iter().map(|piece| piece.name().bytes).sum::<u64>() / 1_000_000);
    for cores in cores {
        let mut output = FixedCores::new(pipeline.pieces(task), cores.parse::<usize>()? - 1, u32::MAX);
        let start = Instant::now();
        program.run(task, &inputs, &mut output, &workspace)?;
        let (seconds, mut hasher) = (start.elapsed().as_secs_f64(), blake3::Hasher::new());
        output.pieces.iter().for_each(|piece| _ = hasher.update(piece));
        println!("{cores:>3} cores {seconds:>8.3} s, output {:.16}", hasher.finalize().to_hex());
    }
    Ok(())
}
