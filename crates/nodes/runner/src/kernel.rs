//! Running a kernel, so that whatever is signed is what every honest machine would have signed.

use std::{io, sync::Arc, time::Duration};

use assay_commitment::{Hash, Piece};
use assay_program::{Fault, IdleCores, Program, Sink, Workspace};
use assay_protocol::{Assignment, Report};
use tokio_util::sync::CancellationToken;

use crate::{
    HeldOutput,
    error::StepError,
    fair_cpu::Lender,
    node::RunnerNode,
    output_store::{JobOutputs, OutputWriter, check},
};

/// The result of running a kernel. Every honest run on the same inputs has the same one.
pub enum KernelOutcome {
    /// The task wrote this output, which the runner now holds.
    Output(Arc<HeldOutput>),
    /// The program refused its input. The reason is for people, and is not signed.
    Rejected(String),
}

/// One run of a kernel, with all that it needs on its own thread.
pub struct KernelRun {
    pub node: Arc<RunnerNode>,
    pub job_outputs: Arc<JobOutputs>,
    pub assignment: Arc<Assignment>,
    pub inputs: Arc<[Piece]>,
    pub stopped: CancellationToken,
}

impl KernelRun {
    /// The output of an earlier run of our own. One that was merely copied here never counts, or an auditor
    /// could end up vouching for bytes that it did not compute.
    pub fn earlier_output(&self) -> Option<Arc<HeldOutput>> {
        self.job_outputs.get(self.assignment.task).filter(|output| {
            output.made_from() == Some(self.identity()) && output.kept().covers(self.assignment.kept)
        })
    }

    /// A hash of the program, the plan and the inputs, which together decide the output. An upload keeps its id through a
    /// restore of the grid, and may then be planned with other widths.
    fn identity(&self) -> Hash {
        let (names, pipeline): (Vec<_>, _) =
            (self.inputs.iter().map(Piece::name).collect(), &self.assignment.pipeline);
        Hash::of_value(
            "assay run",
            &(pipeline.program.digest(), &pipeline.stages, &pipeline.input_ends, names),
        )
    }

    /// Runs the kernel, and stores its output. Blocks.
    pub fn execute(
        self,
        program: &dyn Program,
        workspace: &Workspace,
        lender: Option<Lender>,
    ) -> io::Result<KernelOutcome> {
        let (task, pipeline) = (self.assignment.task, &self.assignment.pipeline);
        let bytes_max = pipeline.stage(task.stage).output_bytes_max;
        let mut writer =
            OutputWriter::new(&self.node.output_store, pipeline.pieces(task), bytes_max, &self.stopped)
                .keeping(self.assignment.kept);
        let ran = program.run(
            task,
            &self.inputs,
            &mut KernelHost { writer: &mut writer, run: &self, lender: lender.map(Arc::new) },
            workspace,
        );
        // An error of the writer's takes precedence, in case the kernel ignored it or replaced it with its own.
        match writer.fault().map_or(ran, Err) {
            // By now the output store may hold a newer output of the task, which this one must not displace.
            Ok(()) if self.stopped.is_cancelled() => Err(StepError::Cancelled.into()),
            Ok(()) => {
                let output = writer.finish(&self.job_outputs, task, self.identity())?;
                #[cfg(feature = "lab")]
                let output = self.apply_fault_hooks(output)?;
                Ok(KernelOutcome::Output(output))
            }
            Err(Fault::Local(error)) => Err(error),
            Err(Fault::Rejected(why)) => {
                // A kernel that mistook a corrupt file for malformed input would get this worker convicted.
                self.inputs.iter().try_for_each(check)?;
                Ok(KernelOutcome::Rejected(why))
            }
        }
    }

    #[cfg(feature = "lab")]
    fn apply_fault_hooks(&self, honest: Arc<HeldOutput>) -> io::Result<Arc<HeldOutput>> {
        let is_whole = honest.kept() == assay_protocol::PieceRange::ALL;
        let Some(fault_hooks) = self.node.fault_hooks.as_ref().filter(|_| is_whole) else {
            return Ok(honest);
        };
        let mut pieces = honest.pieces()?;
        fault_hooks.alter(&self.assignment, &self.inputs, &mut pieces);
        if assay_commitment::PieceTable(pieces.iter().map(Piece::name).collect()).root() == honest.root() {
            return Ok(honest);
        }
        self.node.output_store.put(&self.job_outputs, self.assignment.task, Some(self.identity()), pieces)
    }
}

/// Passes a kernel's output on to `writer`, and its use of fuel to the leader, and lends it idle cores.
struct KernelHost<'a> {
    writer: &'a mut dyn Sink,
    run: &'a KernelRun,
    lender: Option<Arc<Lender>>,
}

impl Sink for KernelHost<'_> {
    fn write(&mut self, piece: u32, bytes: &[u8]) -> Result<(), Fault> {
        self.writer.write(piece, bytes)
    }

    fn is_wanted(&self) -> bool {
        self.writer.is_wanted()
    }

    fn note_fuel(&mut self, used: Duration) {
        self.run.node.report(Report::Fuel { attempt: self.run.assignment.attempt, used });
    }

    fn idle_cores(&self) -> Option<Arc<dyn IdleCores>> {
        Some(self.lender.clone()?)
    }
}
