//! Refusing at the door what the grid's servers could not hold.
//!
//! A job of a few bytes can have millions of tasks, and quotas count only bytes and jobs. So the ledger also adds up what
//! uploads and jobs cost the servers, for each submitter and for the grid. An upload counts for its draft from the start, so
//! that nearly every refusal comes before its input is sent. Nothing that was accepted is taken back.
//! An upload whose size is unknown has no plan yet, and counts only for its early job.

use assay_commitment::PieceRef;
use assay_dataflow::{JobId, Pipeline, ProofMethod};
use assay_program::{InputSummary, ReadSample};
use serde::{Deserialize, Serialize};

use crate::{ClosedInput, Job, Ledger, Refusal, Upload};

/// Something of which the grid can hold only so much.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Resource {
    /// Tasks of unfinished jobs. They take memory only once their job has its turn.
    Tasks,
    /// Pieces of unfinished jobs' shuffles. Each takes the leader a bit, and the store 40 bytes.
    Pieces,
    /// Bytes of the ledger's lists of files and parts. A result's list of files stays until it is deleted.
    ListBytes,
}

/// How much of a [`Resource`] may be in use.
#[derive(Clone, Copy)]
pub struct Bounds {
    /// By one upload or job.
    pub job: u64,
    /// By one submitter.
    pub submitter: u64,
    /// By all together.
    pub grid: u64,
    /// What every submitter may have even on a full grid, so that a few cannot keep out the rest.
    pub assured: u64,
}

impl Resource {
    const ALL: [Self; 3] = [Self::Tasks, Self::Pieces, Self::ListBytes];

    /// The k-mer job has 400,000 tasks for 20 TB of reads, and 1.6 million for 80 TB. Its plans have up to 20 million pieces.
    pub const fn bounds(self) -> Bounds {
        match self {
            Self::Tasks => {
                Bounds { job: 2_000_000, submitter: 12_000_000, grid: 15_000_000, assured: 100_000 }
            }
            Self::Pieces => {
                Bounds { job: 64_000_000, submitter: 1_000_000_000, grid: 2_000_000_000, assured: 32_000_000 }
            }
            Self::ListBytes => {
                Bounds { job: 64 << 20, submitter: 256 << 20, grid: 512 << 20, assured: 16 << 20 }
            }
        }
    }

    /// A log of format 3 must be replayed with the refusals that it had.
    fn bounds_in(self, format: u32) -> Bounds {
        match self {
            Self::Tasks if format < 4 => Bounds { submitter: 2_100_000, grid: 3_000_000, ..self.bounds() },
            _ => self.bounds(),
        }
    }

    pub(crate) fn words(self) -> &'static str {
        match self {
            Self::Tasks => "tasks",
            Self::Pieces => "shuffled pieces (each shuffle's two widths multiplied)",
            Self::ListBytes => "bytes in lists of files and parts",
        }
    }

    pub(crate) fn remedy(self) -> &'static str {
        match self {
            Self::Tasks | Self::Pieces => {
                "jobs have ended, or unfinished uploads are given up (see `assay quota list`)"
            }
            Self::ListBytes => "jobs have ended, or results or datasets are deleted",
        }
    }
}

/// What a job's plan and status take of the servers' memory, in tasks.
const TASKS_FOR_A_JOB: u64 = 100;
/// What a file takes in a list besides its name: two numbers and a checksum.
const FILE_BYTES: usize = 48;
/// What a kept input counts for, however empty it is. A submitter can keep 65,000.
const KEPT_INPUT_BYTES: usize = 4096;
/// What it counts for each input that it includes. Listing and expiry visit all of those, and the grid can have four million.
const INCLUDED_BYTES: usize = 128;

/// An amount of each [`Resource`], in their order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Load([u64; 3]);

impl Load {
    fn new(pipeline: &Pipeline, list_bytes: u64) -> Self {
        let tasks = |stage| u64::from(pipeline.stage(stage).tasks);
        let pieces = |stage| Some(tasks(pipeline.shuffled_from(stage)?) * tasks(stage));
        let pieces = (0..pipeline.stages.len() as u8).filter_map(pieces).sum();
        Self([pipeline.task_count() + TASKS_FOR_A_JOB, pieces, list_bytes])
    }

    /// `early` is its early job's pipeline, and how many parts that has.
    pub fn of_upload(upload: &Upload, early: Option<(&Pipeline, usize)>) -> Self {
        let sources = upload.sources.iter().flatten().map(|it| list_bytes(&it.inputs, it.parts.len())).sum();
        let mut drafted = Self::new(&upload.draft, sources);
        // A draft that no job may have still counts, so that it is refused before any input is sent.
        if upload.has_unknown_size() && drafted.fits_one_job() {
            drafted = Self([TASKS_FOR_A_JOB, 0, sources]);
        }
        let Some((pipeline, parts)) = early else { return drafted };
        drafted.with(Self::new(pipeline, sources + list_bytes(&[], parts)), u64::max)
    }

    pub fn of_job(job: &Job) -> Self {
        let program_files = job.program_files.iter().map(|file| (file.name.len() + FILE_BYTES) as u64);
        let lists = list_bytes(&job.inputs, job.splits.parts().len()) + program_files.sum::<u64>();
        if job.ending.is_none() { Self::new(&job.pipeline, lists) } else { Self([0, 0, lists]) }
    }

    pub fn of_lists(files: &[InputSummary], parts: usize) -> Self {
        Self([0, 0, list_bytes(files, parts)])
    }

    /// What it takes to keep an input, besides its lists of files and parts.
    pub fn of_keeping(input: &ClosedInput) -> Self {
        let program =
            input.packed_by.params.len() + input.packed_by.attachments.len() * size_of::<PieceRef>();
        Self([0, 0, (KEPT_INPUT_BYTES + program + input.includes.len() * INCLUDED_BYTES) as u64])
    }

    fn fits_one_job(self) -> bool {
        Resource::ALL.into_iter().zip(self.0).all(|(resource, amount)| amount <= resource.bounds().job)
    }

    pub fn with(self, other: Self, combine: fn(u64, u64) -> u64) -> Self {
        Self(std::array::from_fn(|at| combine(self.0[at], other.0[at])))
    }
}

fn list_bytes(files: &[InputSummary], parts: usize) -> u64 {
    let file_bytes = |file: &InputSummary| {
        let samples: usize = file.samples.iter().map(ReadSample::bytes).sum();
        file.name.len() + FILE_BYTES + size_of_val(&file.fingerprints[..]) + samples
    };
    (files.iter().map(file_bytes).sum::<usize>() + parts * size_of::<PieceRef>()) as u64
}

impl Ledger {
    /// The [`Resource::Tasks`] of all uploads and jobs.
    pub fn unfinished_tasks(&self) -> u64 {
        self.datasets.total().load.0[Resource::Tasks as usize]
    }

    /// What the samples of the reads of one more job of `owner` may take. They get smaller as its lists, or the grid's, near half of their
    /// bound, and so never have a job refused.
    pub fn room_for_samples(&self, owner: &str) -> usize {
        let Bounds { submitter, grid, .. } = Resource::ListBytes.bounds();
        let spare = |bound: u64, load: Load| (bound / 2).saturating_sub(load.0[Resource::ListBytes as usize]);
        let spare =
            spare(submitter, self.datasets.of_owner(owner).load).min(spare(grid, self.datasets.total().load));
        if self.format() < 9 { 0 } else { ReadSample::STORED_BYTES_MAX.min(spare as usize / 8) }
    }

    /// Whether a dataset's load may go from `before` to `load`. Only what grows is checked, so an upload that was accepted can always
    /// become the job that it drafted.
    pub(crate) fn check_load(&self, owner: &str, before: Load, load: Load) -> Result<(), Refusal> {
        if self.format() < 3 {
            return Ok(());
        }
        let sums = [before, self.datasets.of_owner(owner).load, self.datasets.total().load];
        for (at, resource) in Resource::ALL.into_iter().enumerate() {
            let [before, own, all] = sums.map(|load| load.0[at]);
            let (wanted, bounds) = (load.0[at], resource.bounds_in(self.format()));
            let Some(more @ 1..) = wanted.checked_sub(before) else { continue };
            let allowance = if resource == Resource::Tasks { TASKS_FOR_A_JOB } else { 0 };
            if wanted - allowance > bounds.job {
                return Err(Refusal::TooLarge { resource, wanted: wanted - allowance });
            }
            if own + more > bounds.submitter {
                return Err(Refusal::SubmitterFull { resource, wanted, used: own - before });
            }
            if all + more > bounds.grid && own + more > bounds.assured {
                return Err(Refusal::GridFull { resource, wanted, used: all - before });
            }
        }
        Ok(())
    }

    /// An upload's early job, as [`Load::of_upload`] takes it. Earlier formats counted every mapper that it might get.
    pub(crate) fn early_load(&self, id: JobId) -> Option<(&Pipeline, usize)> {
        let job = self.early_job(id)?;
        let pipeline = if self.format() < 4 { job.assigned_pipeline() } else { &job.pipeline };
        Some((pipeline, job.splits.parts().len()))
    }
}

impl Upload {
    /// Whether it comes from sources or pipes. Its draft then says only how wide to tally, and is never scheduled.
    pub(crate) fn has_unknown_size(&self) -> bool {
        let is_tallied = self.draft.stages.iter().any(|stage| stage.proof_method == ProofMethod::Seal);
        !self.sources.is_empty() || self.expected_bytes == 0 && is_tallied
    }
}
