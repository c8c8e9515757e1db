//! A job that begins while its input is still being uploaded.
//!
//! An open upload may have an *early job*. The scheduler runs it like any other, but nobody can look it up. Its first stage has
//! one mapper for each split, and grows as each [`Extension`] brings saved parts. Reducers collect the mappers' pieces meanwhile.
//! The submission *closes* the input: the remaining parts get the last mappers, and the later stages get their final plan.
//!
//! Three rules keep a result what it would have been without any of this:
//!
//! 1. **Only mappers [can finish](Job::can_finish) before the close.** No other task has a manifest, an output, an audit, a seal
//!    or a proof. So no table can be signed or sealed that lacks the last parts.
//! 2. **The mappers read exactly the submitted parts,** each as often as it was submitted. The ledger deals them out itself.
//!    If a mapper has a part that is not submitted after all, the job begins afresh.
//! 3. **What decides a mapper's output never changes:** its stage, and the number of reducers. Otherwise a worker could be
//!    convicted for an answer that was right when it was asked for.

use std::{collections::BTreeMap, sync::Arc};

use assay_commitment::PieceRef;
use assay_dataflow::{JobId, PARTS_MAX, PIECES_PER_TASK_MAX, Pipeline, Splits, Stage, TaskId, share};
use imbl::{OrdSet, Vector};
use serde::{Deserialize, Serialize};

use crate::{
    AuditPolicy, Change, Job, Ledger, Outcome, Refusal, StageCounts, Submission, UnixTime, Upload,
    load::Load, unpacked::Savings,
};

/// How many mappers the close may have to add. They can read all the parts that a job may have.
const CLOSING_MAPPERS: u32 = PARTS_MAX / PIECES_PER_TASK_MAX;

/// More saved parts for an upload's early job. The proposer has checked their storage acknowledgements.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Extension {
    /// The upload's id.
    pub upload: JobId,
    /// As in [`OpenInput::plan`]. Only that of an upload's first extension counts.
    pub pipeline: Pipeline,
    /// As in [`Submission::audits`].
    pub audits: AuditPolicy,
    /// Any of them that an earlier extension had are ignored.
    pub parts: Vec<PieceRef>,
    /// About how much each of the next mappers should read, unpacked.
    pub split_bytes: u64,
    /// The submitter's guess of the whole input's unpacked size, for the scheduler's estimates.
    pub expected_bytes: u64,
    /// By which the scheduler tells that an upload has been left.
    pub at: UnixTime,
}

/// What an early job has that an acknowledged one does not.
#[derive(Clone, Serialize, Deserialize)]
pub struct OpenInput {
    /// The pipeline that runners and notaries are given until the close, so that none of them has to follow the job's growth.
    /// The width of its first stage is only a ceiling, which the job stays below.
    pub plan: Arc<Pipeline>,
    /// When it last got a new part.
    pub extended: UnixTime,
    /// How many mappers it would have if the submitter's guess were right.
    pub(crate) expected_mappers: u32,
    pub(crate) split_bytes: u64,
    /// Every part that it has got, and their unpacked size.
    pub(crate) known: OrdSet<PieceRef>,
    pub(crate) known_bytes: u64,
    /// Those of them that do not yet fill a split, and their unpacked size.
    pub(crate) waiting: Vector<PieceRef>,
    pub(crate) waiting_bytes: u64,
}

impl OpenInput {
    fn new(plan: Arc<Pipeline>) -> Self {
        Self {
            plan,
            extended: 0,
            expected_mappers: 0,
            split_bytes: 0,
            known: OrdSet::new(),
            known_bytes: 0,
            waiting: Vector::new(),
            waiting_bytes: 0,
        }
    }

    fn mappers_max(&self) -> u32 {
        self.plan.stage(0).tasks - 1
    }

    /// Deals the parts that no mapper has among as many more as they fill.
    fn deal(&self, rest: &[PieceRef], savings: &Savings, splits: &mut Splits) {
        let (parts, room) = (rest.len() as u32, self.mappers_max() - splits.count());
        let unpacked = rest.iter().fold(0u64, |sum, &part| sum.saturating_add(savings.unpacked_bytes(part)));
        let filled = unpacked.div_ceil(self.split_bytes.max(1));
        let filled = filled.min(parts.min(room).into()) as u32;
        let ways = filled.max(parts.div_ceil(PIECES_PER_TASK_MAX)).max((splits.count() == 0).into());
        for range in (0..ways).map(|index| share(index, ways, parts)) {
            splits.push(rest[range.start as usize..range.end as usize].iter().copied());
        }
    }
}

impl Ledger {
    /// An open upload's early job, also if that has failed.
    pub fn early_job(&self, upload: JobId) -> Option<&Job> {
        self.jobs.get(&upload).map(Arc::as_ref).filter(|job| job.is_open())
    }

    /// Every early job that has not failed.
    pub fn early_jobs(&self) -> impl Iterator<Item = &Job> {
        self.datasets.uploads().iter().filter_map(|&id| self.running_job(id))
    }

    pub(crate) fn extend(
        &mut self,
        extension: Extension,
        changes: &mut Vec<Change>,
    ) -> Result<Outcome, Refusal> {
        let Extension { upload: id, pipeline, audits, parts, split_bytes, expected_bytes, at } = extension;
        self.keep_upload(id);
        let upload = self.open_upload(id)?.1.upload.clone();
        if self.included_in_upload(id).next().is_some() {
            return Err(Refusal::InvalidJob("one that reads datasets begins when it is acknowledged".into()));
        }
        if self.early_job(id).is_none() {
            let empty = Submission::bare(id, pipeline, Vec::new(), audits);
            empty.check_against(&upload.draft).map_err(Refusal::InvalidJob)?;
            check_early(&empty.pipeline).map_err(Refusal::InvalidJob)?;
            self.set_upload_load(id, Load::of_upload(&upload, Some((&empty.pipeline, parts.len()))))?;
            let job = Job::new(self.job_count, &upload, empty.pipeline.into(), audits, at);
            let mut job = Job { open: Some(OpenInput::new(job.pipeline.clone())), ..job };
            job.fit_mappers_to_splits();
            self.job_count += 1;
            self.jobs.insert(id, Arc::new(job));
            self.running.insert(id);
            changes.push(Change::Job(id));
        }
        let grown = self.early_load(id).map(|(pipeline, known)| (pipeline, known + parts.len()));
        self.set_upload_load(id, Load::of_upload(&upload, grown))?;
        if self.running.contains(&id) {
            let mut savings = self.savings(id);
            let job = self.job_mut(id);
            let before = job.splits.count();
            job.append(parts, &mut savings, split_bytes, expected_bytes, at);
            changes.extend((before..job.splits.count()).map(|index| Change::Task(id, TaskId::new(0, index))));
            self.keep_savings(id, savings);
        }
        Ok(Outcome::Done)
    }

    /// The job that has `begun` on an upload, with its input closed.
    pub(crate) fn closed(
        &self,
        begun: &Job,
        upload: &Upload,
        submission: &Submission,
    ) -> Result<Job, String> {
        begun.check_same_mappers(&submission.pipeline)?;
        let unread = without(&submission.parts, begun.splits.parts()).filter(|_| begun.ending.is_none());
        let mut job = match unread {
            Some(_) => begun.clone(),
            None => {
                let afresh =
                    Job::new(self.job_count, upload, begun.pipeline.clone(), begun.audits, submission.at);
                Job { open: begun.open.clone(), ..afresh }
            }
        };
        job.close(
            &submission.pipeline,
            unread.as_deref().unwrap_or(&submission.parts),
            &self.savings(upload.job),
        );
        // It may have gained mappers. Every runner rejects an invalid pipeline's tasks, also those that were run before.
        job.pipeline.validate().map_err(|invalid| invalid.to_string())?;
        Ok(job)
    }
}

fn check_early(pipeline: &Pipeline) -> Result<(), String> {
    // A submitter's own code could put volunteers' time to any use, and never be acknowledged or charged for its outputs.
    let is_built_in = pipeline.program.attachments.is_empty();
    let mappers = pipeline.stage(0);
    if is_built_in
        && pipeline.shuffled_to(0).is_some()
        && mappers.extras.is_empty()
        && mappers.tasks - 1 > CLOSING_MAPPERS
    {
        return Ok(());
    }
    let least = CLOSING_MAPPERS + 2;
    Err(format!(
        "only the mappers of a built-in program can run during its upload, and it must allow for {least} or more"
    ))
}

impl Job {
    /// Whether this is an early job, whose input is still being uploaded.
    pub fn is_open(&self) -> bool {
        self.open.is_some()
    }

    /// Whether the job has this task, and the task has all the inputs that it ever will.
    pub fn can_finish(&self, task: TaskId) -> bool {
        self.pipeline.contains(task) && (!self.is_open() || task.stage == self.pipeline.input_stage())
    }

    /// Whether `count` of a stage's tasks are all that it will ever have.
    pub fn is_every_task(&self, stage: u8, count: u32) -> bool {
        !self.is_open() && count == self.pipeline.stage(stage).tasks
    }

    /// The pipeline that the job's attempts are given. An early job's is its [plan](OpenInput::plan).
    pub fn assigned_pipeline(&self) -> &Arc<Pipeline> {
        self.open.as_ref().map_or(&self.pipeline, |open| &open.plan)
    }

    /// How many tasks a stage has, or for an early job's mappers, is expected to have. It is for estimates.
    pub fn expected_tasks(&self, stage: u8) -> u32 {
        match &self.open {
            Some(open) if stage == self.pipeline.input_stage() => open.expected_mappers,
            _ => self.pipeline.stage(stage).tasks,
        }
    }

    /// Whether its mappers began during its upload.
    pub fn has_begun_early(&self) -> bool {
        self.is_open() || self.mapped_early.is_some()
    }

    fn append(
        &mut self,
        parts: Vec<PieceRef>,
        savings: &mut Savings,
        split_bytes: u64,
        expected_bytes: u64,
        at: UnixTime,
    ) {
        let open = self.open.as_mut().expect("an early job is open");
        let usable = open.mappers_max() - CLOSING_MAPPERS;
        for part in parts {
            let room = usable - self.splits.count();
            if room == 0 || open.known.len() == PARTS_MAX as usize || open.known.insert(part).is_some() {
                continue;
            }
            let bytes = savings.unpacked_bytes(part);
            savings.of_early_parts += savings.of(part);
            (open.extended, open.known_bytes) = (at, open.known_bytes.saturating_add(bytes));
            // However wrong the guess of its size was, there is always room for the input to double.
            open.split_bytes = split_bytes.max(open.known_bytes / u64::from(room));
            open.waiting.push_back(part);
            open.waiting_bytes = open.waiting_bytes.saturating_add(bytes);
            let is_full = open.waiting_bytes.saturating_add(bytes / 2) >= open.split_bytes;
            if is_full || open.waiting.len() == PIECES_PER_TASK_MAX as usize {
                Arc::make_mut(&mut self.splits).push(std::mem::take(&mut open.waiting));
                open.waiting_bytes = 0;
            }
        }
        let (count, mapped_bytes) = (u64::from(self.splits.count()), open.known_bytes - open.waiting_bytes);
        let each = mapped_bytes.checked_div(count).unwrap_or(0).max(open.split_bytes).max(1);
        let expected = (expected_bytes.max(open.known_bytes) / each).clamp(1, usable.into());
        // The parts to come are taken to shrink as those so far.
        let unpacked = expected.saturating_mul(each);
        let saved =
            u128::from(unpacked) * u128::from(savings.of_early_parts) / u128::from(open.known_bytes.max(1));
        self.saved_bytes = saved as u64;
        (open.expected_mappers, self.input.bytes) = (expected as u32, unpacked - self.saved_bytes);
        self.fit_mappers_to_splits();
    }

    /// Gives the first stage one task for each split.
    pub(crate) fn fit_mappers_to_splits(&mut self) {
        let count = self.splits.count();
        Arc::make_mut(&mut self.pipeline).stages[0].tasks = count;
        self.progress.tasks = self.pipeline.task_count();
        // A job that has ended has no tasks.
        if let Some(mappers) = self.tasks.first_mut() {
            mappers.truncate(mappers.len().min(count as usize));
        }
    }

    /// Checks that an early job's mappers would write the same under the `submitted` pipeline.
    fn check_same_mappers(&self, submitted: &Pipeline) -> Result<(), String> {
        let mappers = |of: &Pipeline| Stage { tasks: 0, output_bytes_max: 0, ..of.stage(0).clone() };
        let reducers = |of: &Pipeline| of.stages.get(1).map(|it| (it.tasks, it.edge, it.proof_method));
        if (mappers(&self.pipeline), reducers(&self.pipeline)) == (mappers(submitted), reducers(submitted)) {
            return Ok(());
        }
        Err("its mappers have begun under another plan; run the same command again".into())
    }

    /// Gives the `unread` parts to its last mappers, and the later stages their `submitted` plan. None of those has an output yet.
    fn close(&mut self, submitted: &Pipeline, unread: &[PieceRef], savings: &Savings) {
        let open = self.open.take().expect("an early job is open");
        open.deal(unread, savings, Arc::make_mut(&mut self.splits));
        let mut pipeline = Pipeline { input_ends: Vec::new(), ..submitted.clone() };
        pipeline.stages[0] = open.plan.stage(0).clone();
        self.tasks.splice(1.., pipeline.stages[1..].iter().map(|_| Vector::new()));
        self.stages.truncate(1);
        self.stages.resize(pipeline.stages.len(), StageCounts::default());
        self.taints.iter_mut().for_each(|taint| taint.tainted.resize(pipeline.stages.len(), 0));
        self.mapped_early = Some(self.stages[0].committed);
        self.pipeline = pipeline.into();
        self.fit_mappers_to_splits();
    }
}

/// `all` without `some`, counting repeats. `None` unless it has them all.
pub(crate) fn without(all: &[PieceRef], some: &[PieceRef]) -> Option<Vec<PieceRef>> {
    let mut owed = BTreeMap::<_, u32>::new();
    some.iter().for_each(|part| *owed.entry(part).or_default() += 1);
    let mut rest = Vec::new();
    for part in all {
        match owed.get_mut(part) {
            Some(count @ 1..) => *count -= 1,
            _ => rest.push(*part),
        }
    }
    owed.values().all(|&count| count == 0).then_some(rest)
}
