//! Planning a job's pipeline from its input: the interface, and its implementations for k-mer counting and for
//! users' pipelines.

use std::collections::BTreeSet;

use anyhow::{bail, ensure};
use assay_api::Fleet;
use assay_commitment::{Piece, PieceRef};
use assay_dataflow::{PARTS_MAX, Pipeline};
use assay_program::{CutOptions, ProgramFile};
use assay_sandbox::{StoredSide, UserPipeline};
use assay_tidewater::{Params, plan};
use indicatif::DecimalBytes;

/// A file's size, unless it is a pipe, and its first byte if it has one.
pub type InputSample = (Option<u64>, Vec<u8>);

/// A part, and its unpacked size.
pub type SizedPart = (PieceRef, u64);

/// How the planner is told that the input's size is not known.
pub(crate) const UNKNOWN_SIZE: &[InputSample] = &[(None, Vec::new())];
/// So many bases are stored in so many bytes, unless grouping shrinks them. The reads' lengths add about a tenth.
const LIKELY_PACKING: (u64, u64) = (40, 11);
/// What notaries fetch for a thousand bases of a large job, in bytes: for reads of high coverage, and for a soil's. See docs/sizing.md.
const CHECKED_PER_KILOBASE: [u64; 2] = [63, 253];
/// Likewise, their grouped parts. See journal/read-coder.md.
const GROUPED_PER_KILOBASE: [u64; 2] = [42, 161];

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

    /// As [`draft`](Self::draft), for an input whose size is only its submitter's word.
    fn draft_for_declared(&self, declared: &[InputSample], fleet: Fleet) -> Pipeline {
        self.draft(declared, fleet)
    }

    /// As [`cutting`](Self::cutting), for such an input, of which the files and pipes are `_measured`.
    fn cutting_for_declared(
        &self,
        draft: &Pipeline,
        declared: &[InputSample],
        _measured: &[InputSample],
    ) -> CutOptions {
        self.cutting(draft, declared)
    }

    /// Puts the parts in the order in which the job reads them. The order must depend only on `parts`.
    fn arrange(&self, parts: Vec<SizedPart>) -> Vec<SizedPart> {
        parts
    }

    /// The pipeline for the parts that were really cut, given their unpacked sizes.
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
        file_bytes(input) / 10 * 9 + self.attachments().iter().map(|piece| piece.name().bytes).sum::<u64>()
    }

    /// The likeliest size of what the upload will store. The grid grants that much before the first byte is sent.
    fn likely_stored_bytes(&self, input: &[InputSample]) -> u64 {
        file_bytes(input).saturating_add(self.attachments().iter().map(|piece| piece.name().bytes).sum())
    }

    /// The least and the most that notaries are likely to read from the workers, if that can be told.
    fn checked_bytes(&self, _input: &[InputSample]) -> Option<[u64; 2]> {
        None
    }

    /// What the parts of so much text take at least, however small it is declared to be.
    fn bytes_despite_declaration(&self, _text_bytes: u64) -> u64 {
        0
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

    fn draft_for_declared(&self, declared: &[InputSample], fleet: Fleet) -> Pipeline {
        plan::draft_for_declared(self.params, bases(declared), narrow(fleet), self.widths)
    }

    fn cutting_for_declared(
        &self,
        draft: &Pipeline,
        declared: &[InputSample],
        measured: &[InputSample],
    ) -> CutOptions {
        declared_cutting(draft, bases(declared), measured, 1)
    }

    fn arrange(&self, parts: Vec<SizedPart>) -> Vec<SizedPart> {
        plan::interleave(parts, |&(_, unpacked_bytes)| unpacked_bytes)
    }

    fn finish(&self, draft: &Pipeline, input: &[InputSample], fleet: Fleet, part_sizes: &[u64]) -> Pipeline {
        let mut pipeline = match pipes(input) {
            0 => plan::finish(draft, self.widths, part_sizes),
            _ => plan::finish_for_pipes(draft, self.params, narrow(fleet), self.widths, part_sizes),
        };
        plan::pack_only_if_link_is_scarce(&mut pipeline, fleet.notary_core_bytes_per_second);
        pipeline
    }

    /// Four bases pack into a byte. But their number is a guess, which long names and poor compression can make three
    /// times too high.
    fn guess_stored_bytes(&self, input: &[InputSample]) -> u64 {
        bases(input) / 4 / 3
    }

    fn likely_stored_bytes(&self, input: &[InputSample]) -> u64 {
        bases(input) / LIKELY_PACKING.0 * LIKELY_PACKING.1
    }

    fn checked_bytes(&self, input: &[InputSample]) -> Option<[u64; 2]> {
        Some(CHECKED_PER_KILOBASE.map(|bytes| bases(input) / 1000 * bytes))
    }

    fn choices(&self) -> String {
        format!("{:?}", [self.widths.mappers, self.widths.reducers, self.widths.graph_tasks])
    }
}

/// How one of a k-mer job's `sources` cuts what it has `measured`. If that alone is more than was declared, the declaration must not
/// make it into more parts than a job may have.
pub(crate) fn declared_cutting(
    draft: &Pipeline,
    declared_bases: u64,
    measured: &[InputSample],
    sources: usize,
) -> CutOptions {
    let mut cutting = plan::cutting_for_declared(draft, declared_bases, pipes(measured) * sources);
    if bases(measured) > declared_bases {
        let least = plan::part_bytes_min(bases(measured).saturating_mul(sources as u64));
        cutting.part_bytes = cutting.part_bytes.max(least);
    }
    cutting
}

pub(crate) fn narrow(fleet: Fleet) -> plan::FleetSize {
    let narrow = |count: u64| count.try_into().unwrap_or(u32::MAX);
    let lines_per_link = narrow(fleet.notary_bytes_per_second / fleet.uplink_bytes_per_second.max(1));
    let disk_bytes = Some(fleet.disk_bytes).filter(|&bytes| bytes > 0);
    plan::FleetSize { workers: narrow(fleet.workers), cores: narrow(fleet.cores), lines_per_link, disk_bytes }
}

/// An estimate of the bases in the files. Pipes count as empty.
pub(crate) fn bases(input: &[InputSample]) -> u64 {
    input
        .iter()
        .map(|(bytes, head)| plan::estimate_bases(bytes.unwrap_or(0), head))
        .fold(0, u64::saturating_add)
}

/// The least and the most that the files' reads are likely to take once they are grouped.
pub(crate) fn grouped_bytes(input: &[InputSample]) -> [u64; 2] {
    GROUPED_PER_KILOBASE.map(|bytes| bases(input) / 1000 * bytes)
}

/// A file's size may be an archive's word, or the user's.
fn file_bytes(input: &[InputSample]) -> u64 {
    input.iter().filter_map(|(bytes, _)| *bytes).fold(0, u64::saturating_add)
}

/// The bases that an upload was declared to have, if it has asked for this much room.
pub(crate) fn declared_bases(likely_stored_bytes: u64) -> Option<u64> {
    Some((likely_stored_bytes / LIKELY_PACKING.1).saturating_mul(LIKELY_PACKING.0)).filter(|&bases| bases > 0)
}

/// A declared size as the planner sees it: like one plain file.
pub(crate) fn declared_sample(bytes: u64) -> InputSample {
    (Some(bytes), Vec::new())
}

/// Refuses an input that will store about `bytes`, if its job could never run. Otherwise that would show only after its upload.
pub(crate) fn check_size(
    draft: &Pipeline,
    cutting: CutOptions,
    bytes: u64,
    fleet: Fleet,
) -> anyhow::Result<()> {
    check_parts(draft, cutting, (bytes / cutting.part_bytes as u64, bytes), fleet)
}

/// The same for an input that is known to make so many `parts`.
pub(crate) fn check_parts(
    draft: &Pipeline,
    cutting: CutOptions,
    (parts, bytes): (u64, u64),
    fleet: Fleet,
) -> anyhow::Result<()> {
    let is_built_in = draft.program.attachments.is_empty();
    let part_bytes = cutting.part_bytes as u64;
    if parts > PARTS_MAX.into() {
        let part_bytes_max = if is_built_in { part_bytes } else { assay_sandbox::PART_BYTES_MAX };
        let advice = match bytes.div_ceil(u64::from(PARTS_MAX) / 32 * 31) {
            enough if enough <= part_bytes_max => {
                format!("Set `part_bytes = {enough}` or more, under [input]")
            }
            _ => "Divide it among several jobs, or give --input-size if it is smaller than it seems".into(),
        };
        bail!(
            "the input would be over the {PARTS_MAX} parts that a job may have, at {} each. {advice}",
            DecimalBytes(part_bytes)
        );
    }
    Pipeline { parts: parts as u32, ..draft.clone() }.validate()?;
    let first = draft.stage(draft.input_stage());
    let each = bytes / u64::from(first.tasks);
    // A grid without volunteers says nothing of those who will come.
    ensure!(
        fleet.workers == 0 || fleet.largest_disk_bytes == 0 || each <= fleet.largest_disk_bytes,
        "each task of the stage \"{}\" would read {}, and no worker or notary has a disk of over {}. Give the stage more tasks",
        first.name,
        DecimalBytes(each),
        DecimalBytes(fleet.largest_disk_bytes)
    );
    Ok(())
}

/// A dataset as the planner sees it: like FASTA with as many bases. That goes by its parts, which never change. Its size in the
/// store drops when its own job ends.
pub(crate) fn sample_of(dataset: &assay_api::DatasetContents) -> InputSample {
    let bytes: u64 = BTreeSet::from_iter(dataset.sized_parts()).iter().map(|(_, unpacked)| unpacked).sum();
    (Some(bytes.saturating_mul(4)), vec![b'>'])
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

    fn finish(&self, draft: &Pipeline, _: &[InputSample], _: Fleet, part_sizes: &[u64]) -> Pipeline {
        let mut pipeline = self.with_parts(part_sizes);
        pipeline.program.version = draft.program.version;
        pipeline
    }

    fn choices(&self) -> String {
        serde_json::to_string(&self.draft.stages).expect("stages always serialize")
    }

    /// Its records are stored whole.
    fn bytes_despite_declaration(&self, text_bytes: u64) -> u64 {
        text_bytes / 10 * 9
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

#[test]
fn sizes_that_add_up_to_more_than_can_be_counted_do_not_look_small() {
    let input = [(Some(u64::MAX), b">".to_vec()), (Some(1000), b">".to_vec())];
    assert_eq!([bases(&input), file_bytes(&input)], [u64::MAX; 2]);
}

#[test]
fn files_that_are_far_larger_than_declared_make_a_job_that_can_run() {
    let (planner, fleet) = (TidewaterPlanner::default(), Fleet::default());
    let (declared, measured) = ([declared_sample(1 << 20)], [(Some(1 << 40), b"@".to_vec())]);
    let draft = planner.draft_for_declared(&declared, fleet);
    let part_bytes = planner.cutting_for_declared(&draft, &declared, &measured).part_bytes as u64;
    let sizes = vec![part_bytes; (planner.likely_stored_bytes(&measured) / part_bytes) as usize];
    assert!(sizes.len() <= PARTS_MAX as usize, "{} parts", sizes.len());
    assert_eq!(planner.finish(&draft, UNKNOWN_SIZE, fleet, &sizes).validate(), Ok(()));
}

#[test]
fn witnesses_are_packed_unless_the_notaries_cores_would_be_the_limit() {
    let (planner, input) = (TidewaterPlanner::default(), [(Some(1 << 40), b"@".to_vec())]);
    let witnesses = |notary_core_bytes_per_second| {
        let fleet = Fleet { notary_core_bytes_per_second, ..Fleet::default() };
        let pipeline = planner.finish(&planner.draft(&input, fleet), &input, fleet, &[1 << 26; 2000]);
        assert!(pipeline.validate().is_ok() && assay_tidewater::load(&pipeline).is_ok());
        pipeline.stage(2).extras.iter().filter(|&it| *it == assay_dataflow::Extra::Witness).count()
    };
    // No line has been timed; a gigabit for 16 cores; a gigabit for each core.
    assert_eq!([0, 7_800_000, 125_000_000].map(witnesses), [2, 2, 1]);
}
