//! What the submit path needs to know about a kind of job, and the answers for Tidewater and for users' own.

use assay_api::Fleet;
use assay_commit::Piece;
use assay_dataflow::Pipeline;
use assay_sandbox::UserPipeline;
use assay_tidewater::{Params, plan};

/// A file's size, and its first byte if it has one.
pub type Sample = (u64, Vec<u8>);

/// A pipeline is planned in two steps, because notaries tally the input while it is still being cut.
pub trait Plan: Send + Sync {
    /// The pipeline for about this much input, before it is cut.
    fn draft(&self, input: &[Sample], fleet: Fleet) -> Pipeline;

    /// The size to cut parts to. It must depend on nothing else, so that a resumed upload is cut as before.
    fn part_bytes(&self, draft: &Pipeline, input: &[Sample]) -> usize;

    /// The pipeline for the parts that were really cut.
    fn finish(&self, draft: &Pipeline, part_sizes: &[u64]) -> Pipeline;

    /// The user's choices that the program's parameters do not show. A retry must make the same ones.
    fn choices(&self) -> String;

    /// The bytes of the program's attachments, in order.
    fn attachments(&self) -> &[Piece] {
        &[]
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct TidewaterPlan {
    pub params: Params,
    pub widths: plan::Overrides,
}

impl Plan for TidewaterPlan {
    fn draft(&self, input: &[Sample], fleet: Fleet) -> Pipeline {
        let narrow = |count: u64| count.try_into().unwrap_or(u32::MAX);
        let fleet = plan::Fleet { workers: narrow(fleet.workers), cores: narrow(fleet.cores) };
        plan::draft(self.params, bases(input), fleet, self.widths).pipeline
    }

    fn part_bytes(&self, draft: &Pipeline, input: &[Sample]) -> usize {
        plan::part_bytes(draft, bases(input))
    }

    fn finish(&self, draft: &Pipeline, part_sizes: &[u64]) -> Pipeline {
        plan::finish(draft, self.widths, part_sizes)
    }

    fn choices(&self) -> String {
        format!("{:?}", [self.widths.mappers, self.widths.reducers, self.widths.graph_tasks])
    }
}

fn bases(input: &[Sample]) -> u64 {
    input.iter().map(|(bytes, head)| plan::estimate_bases(*bytes, head)).sum()
}

/// The user has chosen every width, and the size of a part too, so there is nothing left to plan.
impl Plan for UserPipeline {
    fn draft(&self, _: &[Sample], _: Fleet) -> Pipeline {
        self.draft.clone()
    }

    fn part_bytes(&self, _: &Pipeline, _: &[Sample]) -> usize {
        self.part_bytes
    }

    fn finish(&self, _: &Pipeline, part_sizes: &[u64]) -> Pipeline {
        Pipeline { parts: part_sizes.len().try_into().unwrap_or(u32::MAX), ..self.draft.clone() }
    }

    fn choices(&self) -> String {
        serde_json::to_string(&self.draft.stages).expect("stages always serialize")
    }

    fn attachments(&self) -> &[Piece] {
        &self.attachments
    }
}
