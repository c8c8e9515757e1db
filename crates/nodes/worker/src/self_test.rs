//! The known-answer test that a worker passes before it joins.
//!
//! The grid cannot tell a faulty processor or a miscompiled build from a liar, and convicts both. So a worker first
//! runs a few small jobs, and does not join unless every root that it would have signed is the known one.

use std::{io, path::PathBuf, sync::Arc};

use assay_commitment::{Hash, Piece, PieceTable, Root};
use assay_dataflow::Pipeline;
use assay_program::{Catalog, Fault, Scratch, Workspace};

const MEMORY_BYTES: usize = 64 << 20;

/// A job that takes milliseconds, and the fingerprint of its right outputs.
#[derive(Clone)]
pub struct KnownAnswer {
    /// The job's stages and program.
    pub pipeline: Pipeline,
    /// The program's attachments, such as a WebAssembly module.
    pub attachments: Vec<Piece>,
    /// The job's input.
    pub parts: Vec<Piece>,
    /// The hash of the program's name and version, and of every task's root.
    pub fingerprint: Hash,
    /// Whether a PC that cannot run this at all may still join. It will give up such tasks, and sign nothing.
    pub is_optional: bool,
}

/// Why a PC may not join.
#[derive(Debug, thiserror::Error)]
pub enum SelfTestError {
    /// The outputs were wrong, or the kernel crashed.
    #[error(
        "this PC failed the self-test of \"{program}\": {cause}. It will not join, since wrong answers would \
         get your account suspended. Install assay afresh; if that does not help, test the PC's memory and \
         undo any overclocking"
    )]
    Wrong {
        /// The program's name.
        program: String,
        /// How the outputs differed, or how it crashed.
        cause: String,
    },
    /// The test could not finish, as on a full disk.
    #[error("this PC could not run the self-test of \"{program}\": {cause}")]
    Unfinished {
        /// The program's name.
        program: String,
        /// What stopped it.
        cause: io::Error,
    },
}

impl KnownAnswer {
    /// Runs the job, with its scratch files in the folder `scratch`, and compares the outputs with the known ones.
    pub async fn check(self, catalog: Arc<dyn Catalog>, scratch: PathBuf) -> Result<(), SelfTestError> {
        let (program, expected, is_optional) =
            (self.pipeline.program.name.clone(), self.fingerprint, self.is_optional);
        let workspace = Workspace { memory_bytes: MEMORY_BYTES, scratch: Scratch::unlimited(scratch) };
        let cause = match tokio::task::spawn_blocking(move || self.compute(&*catalog, &workspace)).await {
            Ok(Ok(fingerprint)) if fingerprint == expected => return Ok(()),
            Ok(Ok(fingerprint)) => format!("its outputs hash to {fingerprint}, and not {expected:.12}"),
            Ok(Err(Fault::Local(cause))) if is_optional => {
                tracing::warn!("this PC cannot run \"{program}\" jobs, and will pass them on: {cause}");
                return Ok(());
            }
            Ok(Err(Fault::Local(cause))) => return Err(SelfTestError::Unfinished { program, cause }),
            Ok(Err(Fault::Rejected(why))) => why,
            Err(crash) => crash.to_string(),
        };
        Err(SelfTestError::Wrong { program, cause })
    }

    /// As on the grid, a rejection is an answer like any other, and ends the job.
    fn compute(&self, catalog: &dyn Catalog, workspace: &Workspace) -> Result<Hash, Fault> {
        let pipeline = &self.pipeline;
        let program = catalog.load(pipeline, &self.attachments)?;
        let parts: Vec<_> = self.parts.iter().map(|part| vec![part.clone()]).collect();
        let mut outputs: Vec<Vec<Vec<Piece>>> = vec![Vec::new(); pipeline.stages.len()];
        let mut roots = Vec::new();
        for task in pipeline.tasks() {
            let (reads, from) = (pipeline.reads(task), pipeline.producer_stage(task.stage));
            let from = from.map_or(&parts, |stage| &outputs[usize::from(stage)]);
            let read = |producer: u32| from[producer as usize][reads.piece as usize].clone();
            let inputs: Vec<_> = reads.producers.clone().map(read).collect();
            let mut written = vec![Vec::new(); pipeline.pieces(task) as usize];
            match program.run(task, &inputs, &mut written, workspace) {
                Err(Fault::Rejected(_)) => {
                    roots.push(Root::REJECTED);
                    break;
                }
                ran => ran?,
            }
            let pieces: Vec<_> = written.into_iter().map(Piece::from_bytes).collect();
            roots.push(PieceTable(pieces.iter().map(Piece::name).collect()).root());
            outputs[usize::from(task.stage)].push(pieces);
        }
        Ok(Hash::of_value("assay self-test", &(&pipeline.program.name, pipeline.program.version, roots)))
    }
}
