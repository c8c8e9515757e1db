//! Times the first task of a pipeline on one file: `overhead PIPELINE INPUT OUTPUT`.
//!
//! `examples/pipeline/overhead` compares it with `native.c`, which does the same without a sandbox.

use std::{env, error::Error, fs, path::Path, time::Instant};

use assay_commitment::Piece;
use assay_dataflow::{Risk, TaskId};
use assay_program::{Catalog, Scratch, Workspace};
use assay_sandbox::{Sandbox, UserPipeline};

fn main() -> Result<(), Box<dyn Error>> {
    let [_, pipeline, input, output] = &env::args().collect::<Vec<_>>()[..] else {
        return Err("usage: overhead PIPELINE INPUT OUTPUT".into());
    };
    let UserPipeline { mut draft, attachments, .. } =
        UserPipeline::read(Path::new(pipeline), Risk::default())?;
    draft.parts = draft.stages[0].tasks;
    let task = TaskId::new(0, 0);
    let input = Piece::from_bytes(fs::read(input)?);
    let mut pieces = vec![Vec::new(); draft.pieces(task) as usize];
    let workspace = Workspace { memory_bytes: 1 << 30, scratch: Scratch::unlimited(env::temp_dir()) };

    let start = Instant::now();
    Sandbox::default().load(&draft, &attachments)?.run(task, &[input], &mut pieces, &workspace)?;
    println!("{:.3}", start.elapsed().as_secs_f64());
    Ok(fs::write(output, pieces.concat())?)
}
