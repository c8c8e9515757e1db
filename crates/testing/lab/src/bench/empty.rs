//! A program whose tasks do nothing, so that all that is left to measure is the grid.

use std::sync::Arc;

use assay_commitment::{Hash, Piece, PieceRef};
use assay_dataflow::{
    Edge, Extra, Listing, Pipeline, ProgramRef, ProofMethod, ResultFile, ResultSize, Risk, Stage, TaskId,
};
use assay_program::{
    Catalog, CutError, CutOptions, Emit, Fault, InputFile, InputSummary, InputUse, Program, Sink, Workspace,
};

const NAME: &str = "empty";
const RESULT_FILE: &str = "nothing";
const FAN_IN: u32 = 1_000;

/// A catalog with this program added.
pub struct WithEmpty<C>(pub C);

impl<C: Catalog> Catalog for WithEmpty<C> {
    fn programs(&self) -> Vec<(&'static str, u32)> {
        [self.0.programs(), vec![(NAME, 1)]].concat()
    }

    fn purpose(&self, program: &str) -> Option<&'static str> {
        self.0.purpose(program)
    }

    fn load(&self, pipeline: &Pipeline, attachments: &[Piece]) -> Result<Arc<dyn Program>, Fault> {
        if pipeline.program.name == NAME { Ok(Arc::new(Empty)) } else { self.0.load(pipeline, attachments) }
    }

    fn validate(&self, pipeline: &Pipeline, at_hand: &[Piece]) -> Result<(), Fault> {
        if pipeline.program.name == NAME { Ok(()) } else { self.0.validate(pipeline, at_hand) }
    }

    fn contents_of(
        &self,
        draft: &Pipeline,
        part: &Piece,
    ) -> Result<Option<assay_dataflow::PartContents>, Fault> {
        self.0.contents_of(draft, part)
    }

    fn result_size(&self, draft: &Pipeline) -> ResultSize {
        self.0.result_size(draft)
    }

    fn can_read(&self, reader: &ProgramRef, packed_by: &ProgramRef, used: InputUse) -> Result<(), String> {
        self.0.can_read(reader, packed_by, used)
    }
}

struct Empty;

impl Program for Empty {
    fn cut(&self, _: &[InputFile], _: &CutOptions, _: &Emit) -> Result<Vec<InputSummary>, CutError> {
        Ok(Vec::new())
    }

    fn run(&self, _: TaskId, _: &[Piece], _: &mut dyn Sink, _: &Workspace) -> Result<(), Fault> {
        Ok(())
    }
}

/// So many tasks with no input, and a tree that gathers them into one empty file.
pub(super) fn pipeline(tasks: u32) -> Pipeline {
    let stage = |tasks| Stage {
        name: NAME.into(),
        tasks,
        edge: Edge::FanIn,
        extras: if tasks == 1 { vec![Extra::File(RESULT_FILE.into())] } else { Vec::new() },
        output_bytes_max: 0,
        budget: None,
        proof_method: ProofMethod::NotaryRun,
    };
    let widths = std::iter::successors(Some(tasks), |&width| (width > 1).then(|| width.div_ceil(FAN_IN)));
    let program = ProgramRef {
        name: NAME.into(),
        version: 1,
        params: "{}".into(),
        attachments: Vec::new(),
        seals: Vec::new(),
    };
    Pipeline {
        program,
        parts: 0,
        input_ends: Vec::new(),
        stages: widths.map(stage).collect(),
        risk: Risk::default(),
    }
}

pub(super) fn reference_root() -> Hash {
    Listing::new(vec![ResultFile::new(RESULT_FILE, 0, PieceRef::of(&[]))]).hash()
}
