//! The programs that this binary can run. No other crate knows them all.

use std::{io, sync::Arc};

use assay_commit::Piece;
use assay_dataflow::Pipeline;
use assay_kernel::{Catalog, Fault, Program};
use assay_sandbox::Sandbox;

#[derive(Default)]
pub struct Programs {
    sandbox: Sandbox,
}

impl Catalog for Programs {
    fn load(&self, pipeline: &Pipeline, attachments: &[Piece]) -> Result<Arc<dyn Program>, Fault> {
        match pipeline.program.name.as_str() {
            assay_tidewater::NAME => assay_tidewater::load(pipeline),
            assay_sandbox::NAME => self.sandbox.load(pipeline, attachments),
            other => {
                Err(io::Error::other(format!("this build has no program \"{other}\"; upgrade assay")).into())
            }
        }
    }

    fn vet(&self, pipeline: &Pipeline, at_hand: &[Piece]) -> Result<(), Fault> {
        match pipeline.program.name.as_str() {
            assay_sandbox::NAME => self.sandbox.vet(pipeline, at_hand),
            _ => self.load(pipeline, &[]).map(drop),
        }
    }
}
