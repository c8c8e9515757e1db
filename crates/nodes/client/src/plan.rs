//! Planning a job's pipeline from its input: the interface, and its implementations for k-mer counting and for
//! users' pipelines.

use assay_api::Fleet;
use assay_commitment::{Piece, PieceRef};
use assay_dataflow::Pipeline;
use assay_program::{CutOptions, ProgramFile};
use assay_sandbox::{StoredSide, UserPipeline};
use assay_tidewater::{Params, plan};

/// A file's size, unless it is a pipe, and its first byte if it has one.
pub type InputSample = (Option<u64>, Vec<u8>);

/// Chooses the pipeline for one kind of job.
///
/// It plans in two steps. Notaries tally the input while it is still being cut into parts, and need a draft for
/// that. The pipeline is finished once the parts are known.
pub trait JobPlanner: Send + Sync {
    /// The pipeline for about this much input, before it is cut.
    fn draft(&self, input: &[InputSample], fleet: Fleet) -> Pipeline;

    /// How to cut the input into parts. It must depend only on the arguments, so that a resumed upload is cut as
    /// before.
    fn cutting(&self, draft: &Pipeline, input: &[InputSample]) -> CutOptions;

    /// Puts the parts in the order in which the job reads them. The order must depend only on `parts`.
    fn arrange(&self, parts: Vec<PieceRef>) -> Vec<PieceRef> {
        parts
    }

    /// The pipeline for the parts that were really cut.
    fn finish(&self, draft: &Pipeline, input: &[InputSample], fleet: Fleet, part_sizes: &[u64]) -> Pipeline;

    /// The planner for work during the upload, if this kind of job has any.
    fn early(&self) -> Option<TidewaterPlanner> {
        None
    }

    /// The user's choices that the program's parameters do not show. A retry must make the same ones.
    fn choices(&self) -> String;

    /// A low estimate of the bytes that the upload will store, from the files' sizes. An input is measured before its upload
    /// only if this does not fit in the submitter's quota. Cutting drops a little, such as blank lines, and compressed files only grow.
    fn guess_stored_bytes(&self, input: &[InputSample]) -> u64 {
        let files: u64 = input.iter().filter_map(|(bytes, _)| *bytes).sum();
        files / 10 * 9 + self.attachments().iter().map(|piece| piece.name().bytes).sum::<u64>()
    }

    /// The likeliest size of what the upload will store. The grid grants that much before the first byte is sent.
    fn likely_stored_bytes(&self, input: &[InputSample]) -> u64 {
        let files: u64 = input.iter().filter_map(|(bytes, _)| *bytes).sum();
        files + self.attachments().iter().map(|piece| piece.name().bytes).sum::<u64>()
    }

    /// The bytes of the program's attachments, in order.
    fn attachments(&self) -> &[Piece] {
        &[]
    }

    /// The side inputs that the notaries copy from earlier results.
    fn stored_sides(&self) -> &[StoredSide] {
        &[]
    }

    /// The files that the attachments were read from.
    fn program_files(&self) -> &[ProgramFile] {
        &[]
    }
}

/// Plans a k-mer counting job.
#[derive(Clone, Copy, Debug, Default)]
pub struct TidewaterPlanner {
    /// k, and the minimum count.
    pub params: Params,
    /// The numbers of tasks that the user has fixed. The others are chosen from the input and the fleet.
    pub widths: plan::Overrides,
}

impl TidewaterPlanner {
    /// The same, for a job whose reducers have begun under this pipeline.
    pub(crate) fn with_reducers_of(self, early: &Pipeline) -> Self {
        let reducers = early.shuffled_to(early.input_stage()).map(|stage| early.stage(stage).tasks);
        Self { widths: plan::Overrides { reducers, ..self.widths }, ..self }
    }
}

impl JobPlanner for TidewaterPlanner {
    fn early(&self) -> Option<Self> {
        Some(*self)
    }

    fn draft(&self, input: &[InputSample], fleet: Fleet) -> Pipeline {
        match pipes(input) {
            0 => plan::draft(self.params, bases(input), narrow(fleet), self.widths).pipeline,
            _ => plan::draft_for_pipes(self.params, narrow(fleet), self.widths),
        }
    }

    fn cutting(&self, draft: &Pipeline, input: &[InputSample]) -> CutOptions {
        plan::cutting(draft, bases(input), pipes(input), 1)
    }

    fn arrange(&self, parts: Vec<PieceRef>) -> Vec<PieceRef> {
        plan::interleave(parts, |part| part.bytes)
    }

    fn finish(&self, draft: &Pipeline, input: &[InputSample], fleet: Fleet, part_sizes: &[u64]) -> Pipeline {
        match pipes(input) {
            0 => plan::finish(draft, self.widths, part_sizes),
            _ => plan::finish_for_pipes(draft, self.params, narrow(fleet), self.widths, part_sizes),
        }
    }

    /// Four bases pack into a byte. But their number is a guess, which long names and poor compression can make three
    /// times too high.
    fn guess_stored_bytes(&self, input: &[InputSample]) -> u64 {
        bases(input) / 4 / 3
    }

    /// The reads' lengths add about a tenth.
    fn likely_stored_bytes(&self, input: &[InputSample]) -> u64 {
        bases(input) / 40 * 11
    }

    fn choices(&self) -> String {
        format!("{:?}", [self.widths.mappers, self.widths.reducers, self.widths.graph_tasks])
    }
}

pub(crate) fn narrow(fleet: Fleet) -> plan::FleetSize {
    let narrow = |count: u64| count.try_into().unwrap_or(u32::MAX);
    let lines_per_link = narrow(fleet.notary_bytes_per_second / fleet.uplink_bytes_per_second.max(1));
    let disk_bytes = Some(fleet.disk_bytes).filter(|&bytes| bytes > 0);
    plan::FleetSize { workers: narrow(fleet.workers), cores: narrow(fleet.cores), lines_per_link, disk_bytes }
}

/// An estimate of the bases in the files. Pipes count as empty.
pub(crate) fn bases(input: &[InputSample]) -> u64 {
    input.iter().map(|(bytes, head)| plan::estimate_bases(bytes.unwrap_or(0), head)).sum()
}

/// A dataset as the planner sees it: like FASTA with as many bases.
pub(crate) fn sample_of(dataset: &assay_api::Dataset) -> InputSample {
    (Some(dataset.bytes.saturating_mul(4)), vec![b'>'])
}

pub(crate) fn pipes(input: &[InputSample]) -> usize {
    input.iter().filter(|(bytes, _)| bytes.is_none()).count()
}

/// The user has chosen every width, and the size of a part too, so there is nothing left to plan.
impl JobPlanner for UserPipeline {
    fn draft(&self, _: &[InputSample], _: Fleet) -> Pipeline {
        self.draft.clone()
    }

    fn cutting(&self, _: &Pipeline, _: &[InputSample]) -> CutOptions {
        CutOptions::new(self.part_bytes)
    }

    fn finish(&self, _: &Pipeline, _: &[InputSample], _: Fleet, part_sizes: &[u64]) -> Pipeline {
        self.with_parts(part_sizes)
    }

    fn choices(&self) -> String {
        serde_json::to_string(&self.draft.stages).expect("stages always serialize")
    }

    fn attachments(&self) -> &[Piece] {
        &self.attachments
    }

    fn stored_sides(&self) -> &[StoredSide] {
        &self.stored_sides
    }

    fn program_files(&self) -> &[ProgramFile] {
        &self.program_files
    }
}
