//! Runs every kernel and seal on one thread, and prints what each costs in time and in bytes.
//!
//!     cargo run --release --example stages -- genome 450000000 24 24 [READS.fq]
//!
//! The arguments are the shape, the bases, the mappers and the reducers. The reads are made if the file is missing.

use std::{env, error::Error, fs::File, path::PathBuf, time::Instant};

use assay_commitment::Piece;
use assay_dataflow::{ProofMethod, TaskId};
use assay_program::{CutOptions, InputFile, Scratch, TallyKey, Workspace, collect_parts};
use assay_tidewater::{Params, lab, load, plan};

fn main() -> Result<(), Box<dyn Error>> {
    let args: Vec<String> = env::args().skip(1).collect();
    let [shape, bases, mappers, reducers, path @ ..] = &args[..] else {
        return Err("usage: stages SHAPE BASES MAPPERS REDUCERS [READS.fq]".into());
    };
    let scratch = tempfile::tempdir()?;
    let bases: u64 = bases.parse()?;
    let path = path.first().map_or(scratch.path().join("reads.fq"), PathBuf::from);
    if !path.exists() {
        lab::write_reads(shape.parse()?, bases, 1, &mut File::create(&path)?)?;
    }
    let report = |what: &str, seconds: f64, bytes: u64| {
        println!("{what:<16}{seconds:>7.3} s {:>7.4} bytes a base", bytes as f64 / bases as f64);
    };

    let widths = plan::Overrides {
        mappers: Some(mappers.parse()?),
        reducers: Some(reducers.parse()?),
        graph_tasks: None,
    };
    let draft = plan::draft(Params::default(), bases, plan::FleetSize::default(), widths);
    let (files, program, mut seconds) = ([InputFile::at(&path)?], load(&draft.pipeline)?, 0.0);
    let cutting = CutOptions::new(draft.part_bytes);
    let parts = timed(&mut seconds, || collect_parts(|emit| program.cut(&files, &cutting, emit)))?;
    let sizes: Vec<u64> = parts.iter().map(|part| part.len() as u64).collect();
    report("cut", seconds, sizes.iter().sum());

    let pipeline = plan::finish(&draft.pipeline, widths, &sizes);
    let program = load(&pipeline)?;
    let (seal, key) = (program.seal().ok_or("no seal")?, TallyKey::new([7; 16]));
    let workspace = Workspace { memory_bytes: 1 << 30, scratch: Scratch::unlimited(scratch.path()) };
    let mut outputs: Vec<Vec<Piece>> = parts.into_iter().map(|part| vec![Piece::from_bytes(part)]).collect();
    let mut seconds = 0.0;
    timed(&mut seconds, || outputs.iter().try_for_each(|part| seal.tally_part(&key, &part[0]).map(drop)))?;
    report("  tally", seconds, 0);

    for (stage, spec) in (0..).zip(&pipeline.stages) {
        let (mut running, mut sealing, mut passed_on, mut extra) = (0.0, 0.0, 0, 0);
        let before = std::mem::take(&mut outputs);
        for task in (0..spec.tasks).map(|index| TaskId::new(stage, index)) {
            let reads = pipeline.reads(task);
            let inputs: Vec<_> =
                reads.producers.map(|from| before[from as usize][reads.piece as usize].clone()).collect();
            let mut output = vec![Vec::new(); pipeline.pieces(task) as usize];
            timed(&mut running, || program.run(task, &inputs, &mut output, &workspace))?;
            let (read_next, extras) = output.split_at(pipeline.consumers(task).len());
            passed_on += read_next.iter().map(Vec::len).sum::<usize>() as u64;
            extra += extras.iter().map(Vec::len).sum::<usize>() as u64;
            let output: Vec<_> = output.into_iter().map(Piece::from_bytes).collect();
            outputs.push(output);
        }
        report(&spec.name, running, passed_on);
        if spec.proof_method == ProofMethod::JointSeal {
            for reducer in (0..before.len() as u32).map(|index| TaskId::new(stage - 1, index)) {
                let (_, members) = pipeline.sealed_tasks(reducer);
                let mut pieces = outputs[members.start as usize..members.end as usize].concat();
                timed(&mut sealing, || seal.tally_jointly(&key, reducer, &mut pieces, &workspace))?;
            }
            report("  seal, extra", sealing, extra);
        }
    }
    let summary = outputs[0][1].to_bytes()?;
    print!("{}", String::from_utf8_lossy(&summary));
    Ok(())
}

fn timed<T>(seconds: &mut f64, work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let done = work();
    *seconds += start.elapsed().as_secs_f64();
    done
}
