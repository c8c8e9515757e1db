//! The programs that this binary can run. No other crate knows them all.

use std::{io, sync::Arc};

use assay_commitment::Piece;
use assay_dataflow::{PartContents, Pipeline, ProgramRef, ResultSize};
use assay_program::{Catalog, Fault, InputUse, Program};
use assay_sandbox::Sandbox;

#[derive(Default)]
pub struct BuiltInCatalog {
    sandbox: Sandbox,
}

impl Catalog for BuiltInCatalog {
    fn programs(&self) -> Vec<(&'static str, u32)> {
        let versions = assay_tidewater::VERSIONS;
        [versions.map(|version| (assay_tidewater::NAME, version)).into(), self.sandbox.programs()].concat()
    }

    fn purpose(&self, program: &str) -> Option<&'static str> {
        match program {
            assay_tidewater::NAME => Some(
                "Counting short pieces of DNA (k-mers) in sequencing data and finding how they overlap, a first \
                 step in assembling a genome.",
            ),
            assay_sandbox::NAME => Some(
                "Running a scientist's own analysis, in a sandbox that cannot reach your files or the network.",
            ),
            _ => None,
        }
    }

    fn load(&self, pipeline: &Pipeline, attachments: &[Piece]) -> Result<Arc<dyn Program>, Fault> {
        match pipeline.program.name.as_str() {
            assay_tidewater::NAME => assay_tidewater::load(pipeline),
            assay_sandbox::NAME => self.sandbox.load(pipeline, attachments),
            other => {
                Err(io::Error::other(format!("this build has no program \"{other}\"; upgrade assay")).into())
            }
        }
    }

    fn validate(&self, pipeline: &Pipeline, at_hand: &[Piece]) -> Result<(), Fault> {
        match pipeline.program.name.as_str() {
            assay_tidewater::NAME => assay_tidewater::validate(pipeline),
            assay_sandbox::NAME => self.sandbox.validate(pipeline, at_hand),
            _ => self.load(pipeline, &[]).map(drop),
        }
    }

    fn contents_of(&self, draft: &Pipeline, part: &Piece) -> Result<Option<PartContents>, Fault> {
        self.sandbox.contents_of(draft, part)
    }

    fn result_size(&self, draft: &Pipeline) -> ResultSize {
        match draft.program.name.as_str() {
            assay_tidewater::NAME => assay_tidewater::storage::result_size(draft),
            _ => assay_sandbox::storage::result_size(draft),
        }
    }

    fn can_read(&self, reader: &ProgramRef, packed_by: &ProgramRef, used: InputUse) -> Result<(), String> {
        match reader.name.as_str() {
            assay_tidewater::NAME => assay_tidewater::storage::can_read(reader, packed_by),
            _ => assay_sandbox::storage::can_read(reader, packed_by, used),
        }
    }
}

#[cfg(test)]
mod tests {
    use assay_dataflow::{ProofMethod, Risk};
    use assay_tidewater::{Params, plan};

    use super::*;

    /// With a few colluding workers, its submitter could get the grid's signature on any k-mers at all.
    #[test]
    fn a_tidewater_job_cannot_trade_its_seals_for_audits() {
        let mut job = plan::draft(Params::default(), 0, Default::default(), Default::default()).pipeline;
        BuiltInCatalog::default().validate(&job, &[]).unwrap();
        job.risk = Risk { accepted: 0.5, hostile_share: 1e-9 };
        job.stages.iter_mut().for_each(|stage| stage.proof_method = ProofMethod::FullAudit(1));
        assert!(job.validate().is_ok() && job.collusion_risk() < job.risk.accepted);
        assert!(BuiltInCatalog::default().validate(&job, &[]).is_err());
    }
}
