//! Runs one mapper of a very large job on one thread, and prints what it costs for each base.
//!
//!     assay lab reads --shape natural --bases 9600G --share 0/4000 --fasta --out - |
//!         cargo run --release --example one_mapper -- /dev/stdin 4000 [MEMORY_MIB]
//!
//! The arguments are the mapper's reads, the job's reducers, and the task's memory.

use std::{env, error::Error, time::Instant};

use assay_commitment::Piece;
use assay_dataflow::TaskId;
use assay_program::{CutOptions, InputFile, Scratch, Workspace, collect_parts};
use assay_tidewater::{Params, load, plan};

/// Parts take two bits a base, and a little for the reads' lengths.
const PART_BYTES_PER_BASE: f64 = 0.2517;

fn main() -> Result<(), Box<dyn Error>> {
    let args: Vec<String> = env::args().skip(1).collect();
    let [reads, reducers, memory_mib @ ..] = &args[..] else {
        return Err("usage: one_mapper READS REDUCERS [MEMORY_MIB]".into());
    };
    let reducers: u32 = reducers.parse()?;
    let memory_bytes = memory_mib.first().map_or(Ok(512), |mib| mib.parse::<usize>())? << 20;
    let widths = plan::Overrides { mappers: Some(1), reducers: Some(reducers), graph_tasks: None };
    let draft = plan::draft(Params::default(), 1 << 32, plan::FleetSize::default(), widths).pipeline;
    let (files, program) = ([InputFile::at(reads.as_ref())?], load(&draft)?);
    let parts = collect_parts(|emit| program.cut(&files, &CutOptions::new(32 << 20), emit))?;
    let sizes: Vec<u64> = parts.iter().map(|part| part.len() as u64).collect();
    let parts: Vec<Piece> = parts.into_iter().map(Piece::from_bytes).collect();

    let program = load(&plan::finish(&draft, widths, &sizes))?;
    let workspace = Workspace { memory_bytes, scratch: Scratch::unlimited(env::temp_dir()) };
    let (mut pieces, start) = (vec![Vec::new(); reducers as usize], Instant::now());
    program.run(TaskId::new(0, 0), &parts, &mut pieces, &workspace)?;
    let ns = start.elapsed().as_nanos() as f64;
    let bases = sizes.iter().sum::<u64>() as f64 / PART_BYTES_PER_BASE;
    let bytes = pieces.iter().map(Vec::len).sum::<usize>() as f64;
    println!("{:.0} Mbases: {:.2} ns and {:.4} bytes a base", bases / 1e6, ns / bases, bytes / bases);
    Ok(())
}
