//! The job as the engine sees it: which kernel runs for which stage.

use assay_commitment::Piece;
use assay_dataflow::TaskId;
use assay_program::{
    CutError, CutOptions, Emit, Fault, InputFile, InputSummary, Program, Seal, Sink, Workspace,
};

use crate::{
    format::text,
    job::KmerJob,
    plan::{COUNT, GRAPH, SHUFFLE},
    stage::{count, graph, shuffle, summarize},
};

impl Program for KmerJob {
    fn cut(
        &self,
        files: &[InputFile],
        cutting: &CutOptions,
        emit: &Emit,
    ) -> Result<Vec<InputSummary>, CutError> {
        text::cut(self.params, self.packing, files, cutting, emit)
    }

    fn run(
        &self,
        task: TaskId,
        inputs: &[Piece],
        output: &mut dyn Sink,
        workspace: &Workspace,
    ) -> Result<(), Fault> {
        match task.stage {
            COUNT => count::run(self, inputs, output, workspace),
            SHUFFLE => shuffle::run(self, task.index, inputs, output, workspace),
            GRAPH => graph::run(self, task.index, inputs, output, workspace),
            _ => summarize::run(self, task, inputs, output),
        }
    }

    fn seal(&self) -> Option<&dyn Seal> {
        Some(self)
    }
}
