//! Running a kernel, so that whatever is signed is what every honest machine would have signed.

use std::{io, sync::Arc};

use assay_commitment::{Hash, Piece};
use assay_program::{Fault, Program, Workspace};
use assay_protocol::Assignment;
use tokio_util::sync::CancellationToken;

use crate::{
    HeldOutput,
    error::StepError,
    node::Node,
    output_store::{JobOutputs, OutputWriter, check},
};

/// What every honest run on the same inputs comes to.
pub enum KernelOutcome {
    Output(Arc<HeldOutput>),
    /// The reason is for people, and is not signed.
    Rejected(String),
}

pub struct Run {
    pub node: Arc<Node>,
    pub job_outputs: Arc<JobOutputs>,
    pub assignment: Arc<Assignment>,
    pub inputs: Arc<[Piece]>,
    pub stopped: CancellationToken,
}

impl Run {
    /// The output of an earlier run of our own. One that was merely copied here never counts, or an auditor
    /// could end up vouching for bytes that it did not compute.
    pub fn remembered(&self) -> Option<Arc<HeldOutput>> {
        self.job_outputs
            .get(self.assignment.task)
            .filter(|output| output.made_from() == Some(self.identity()))
    }

    fn identity(&self) -> Hash {
        let names: Vec<_> = self.inputs.iter().map(Piece::name).collect();
        Hash::of_value("assay run", &(self.assignment.pipeline.program.digest(), names))
    }

    pub fn execute(self, program: &dyn Program, workspace: &Workspace) -> io::Result<KernelOutcome> {
        let (task, pipeline) = (self.assignment.task, &self.assignment.pipeline);
        let bytes_max = pipeline.stage(task.stage).output_bytes_max;
        let mut writer =
            OutputWriter::new(&self.node.output_store, pipeline.pieces(task), bytes_max, &self.stopped);
        let ran = program.run(task, &self.inputs, &mut writer, workspace);
        // The sink's word comes first, in case the kernel swallowed or reworded its refusal.
        match writer.fault().map_or(ran, Err) {
            // By now the output store may hold a newer output of the task, which this one must not displace.
            Ok(()) if self.stopped.is_cancelled() => Err(StepError::Cancelled.into()),
            Ok(()) => {
                let output = writer.finish(&self.job_outputs, task, self.identity())?;
                #[cfg(feature = "lab")]
                let output = self.let_alter(output)?;
                Ok(KernelOutcome::Output(output))
            }
            Err(Fault::Local(error)) => Err(error),
            Err(Fault::Rejected(why)) => {
                // A kernel that mistook a rotten file for malformed input would get this worker convicted.
                self.inputs.iter().try_for_each(check)?;
                Ok(KernelOutcome::Rejected(why))
            }
        }
    }

    #[cfg(feature = "lab")]
    fn let_alter(&self, honest: Arc<HeldOutput>) -> io::Result<Arc<HeldOutput>> {
        let Some(fault_hooks) = &self.node.fault_hooks else { return Ok(honest) };
        let mut pieces = honest.pieces()?;
        fault_hooks.alter(&self.assignment, &self.inputs, &mut pieces);
        if pieces.iter().map(Piece::name).eq(honest.table().0.iter().copied()) {
            return Ok(honest);
        }
        self.node.output_store.put(&self.job_outputs, self.assignment.task, Some(self.identity()), pieces)
    }
}
