//! Known answers, checked before joining.
//!
//! The grid cannot tell a faulty processor or a miscompiled build from a liar, and convicts both for good. So a
//! worker first runs a small job whose result is known, and stays out if it gets another.

use std::{path::PathBuf, sync::Arc};

use assay_commit::Piece;
use assay_dataflow::{Extra, Pipeline, ResultFile};
use assay_kernel::{Catalog, Fault, Room};

const MEMORY_BYTES: usize = 64 << 20;

/// A job that takes milliseconds, and files that its result must contain.
#[derive(Clone)]
pub struct KnownAnswer {
    pub pipeline: Pipeline,
    pub parts: Vec<Piece>,
    pub files: Vec<ResultFile>,
}

#[derive(Debug, thiserror::Error)]
#[error(
    "this PC failed the self-test of \"{program}\": {cause}. It will not join, since wrong answers would get \
     your account suspended. Install assay afresh; if that does not help, test the PC's memory and undo any \
     overclocking"
)]
pub struct SelfTestError {
    program: String,
    cause: String,
}

impl KnownAnswer {
    pub async fn check(self, catalog: Arc<dyn Catalog>, scratch: PathBuf) -> Result<(), SelfTestError> {
        let (program, expected) = (self.pipeline.program.name.clone(), self.files.clone());
        let room = Room { memory_bytes: MEMORY_BYTES, scratch };
        let cause = match tokio::task::spawn_blocking(move || self.compute(&*catalog, &room)).await {
            Ok(Ok(files)) => match expected.iter().find(|file| !files.contains(file)) {
                Some(wrong) => format!("it computed a wrong {}", wrong.path),
                None => return Ok(()),
            },
            Ok(Err(fault)) => fault.to_string(),
            Err(crash) => crash.to_string(),
        };
        Err(SelfTestError { program, cause })
    }

    fn compute(&self, catalog: &dyn Catalog, room: &Room) -> Result<Vec<ResultFile>, Fault> {
        let pipeline = &self.pipeline;
        let program = catalog.load(pipeline, &[])?;
        // The outputs of each stage, after those of an imaginary stage that wrote the input.
        let mut outputs = vec![Vec::new(); pipeline.stages.len() + 1];
        outputs[0] = self.parts.iter().map(|part| vec![part.clone()]).collect();
        let mut files = Vec::new();
        for task in pipeline.tasks() {
            let (reads, stage) = (pipeline.reads(task), usize::from(task.stage));
            let read = |producer: u32| outputs[stage][producer as usize][reads.piece as usize].clone();
            let inputs: Vec<_> = reads.producers.clone().map(read).collect();
            let mut written = vec![Vec::new(); pipeline.pieces(task) as usize];
            program.run(task, &inputs, &mut written, room)?;

            let pieces: Vec<_> = written.into_iter().map(Piece::from_bytes).collect();
            for (at, extra) in pipeline.extras(task) {
                if let Extra::File(path) = extra {
                    files.push(ResultFile::new(path, task.index, pieces[at as usize].name()));
                }
            }
            outputs[stage + 1].push(pieces);
        }
        Ok(files)
    }
}
