//! A job, as readers see it. Only `work` changes one.

use std::{iter::repeat, sync::Arc};

use assay_commitment::{Hash, PieceRef, PieceTable, Root};
use assay_dataflow::{DatasetName, JobId, Pipeline, ProofMethod, Splits, TaskId};
use assay_program::{InputSummary, ProgramFile};
use assay_protocol::{PersistedOutput, manifest};
use imbl::{OrdMap, OrdSet, Vector};
use serde::{Deserialize, Serialize};

use crate::{
    AccountId, ClosedInput, Contributions, OpenInput, OutputStatus, Publication, SealState, Submission,
    Taint, Task, UnixTime, Upload,
    room::Claim,
    task::{BLANK, SignedRuns},
};

/// The longest name of an input file. No path is longer.
pub const FILE_NAME_BYTES_MAX: usize = 4096;

/// A job: its pipeline, the state of each task, and how it ended.
#[derive(Clone, Serialize, Deserialize)]
pub struct Job {
    /// The id that its upload was given.
    pub id: JobId,
    /// Its place in the order of submission.
    pub number: u64,
    /// What its submitter calls it. Names need not be unique.
    pub name: Option<String>,
    pub(crate) owner: String,
    /// The [fingerprint](Upload::fingerprint) of its upload.
    pub fingerprint: Hash,
    /// What its upload was cut by. A retry under the same key must cut alike to recognise its input.
    pub draft: Arc<Pipeline>,
    /// When it was acknowledged.
    pub submitted: UnixTime,
    /// Its stages and program. They never change once it is acknowledged.
    pub pipeline: Arc<Pipeline>,
    /// The names and sizes of its input files.
    pub inputs: Arc<Vec<InputSummary>>,
    /// The names of its modules and side inputs.
    pub program_files: Arc<Vec<ProgramFile>>,
    /// What each task of its first stage reads. Empty once the job has ended.
    pub splits: Arc<Splits>,
    /// For an early job, which is not acknowledged: how far its input has come.
    pub open: Option<OpenInput>,
    /// If it had an early job, how many of its mappers had run by the close.
    pub mapped_early: Option<u32>,
    /// The hash of the submitted list of parts, and their size in all. An early job has only an estimate of the size.
    pub input: PieceRef,
    /// How its commitments are sampled for audit.
    pub audits: AuditPolicy,
    /// How far it has come.
    pub phase: Phase,
    /// Its result or its failure. Once set, it never changes.
    pub ending: Option<Ending>,
    /// Its totals.
    pub progress: JobProgress,
    /// The counts for each stage, in order.
    pub stages: Vec<StageCounts>,
    /// One for each conviction that was made in this job, or touched it. It only grows.
    pub taints: Vector<Taint>,
    /// Counts the changes to outputs that belong to the result, so that a listing can be dated.
    pub revision: u64,
    /// Which tally key is in force. It rises when a seal breaks and nobody has lied.
    pub tally_round: u8,
    pub(crate) program: Hash,
    /// By stage, then by index, as far as the last task that anything has happened to. Empty once the job has ended.
    #[serde(deserialize_with = "crate::task::read_stages")]
    pub(crate) tasks: Vec<Vector<Arc<Task>>>,
    /// The tasks that each account has ever had a say on, so that a conviction need not visit all 400,000.
    pub(crate) involvements: OrdSet<(AccountId, TaskId)>,
    /// What each account is credited with if the job finalizes as it stands, so that need not visit them either.
    pub(crate) earnings: OrdMap<AccountId, Earned>,
    /// How many tasks of each stage each account has produced, or audited when drawn. These earn points.
    pub(crate) vouching_runs: OrdMap<(AccountId, u8), u64>,
    /// Who earned points for its result. Empty until it is finalized, and again once it is deleted.
    pub contributions: Arc<Contributions>,
    /// Its public page, if it has one.
    pub publication: Option<Arc<Publication>>,
    /// The client's idempotency key.
    pub(crate) key: String,
    /// How many files its input had. `inputs` keeps only the first once the job has no data.
    pub input_files: u64,
    /// The total size of those files.
    pub input_file_bytes: u64,
    /// The size of one copy of its result, once it is finalized.
    pub(crate) result_bytes: u64,
    /// Its owner, an operator or the retention period has deleted it. Nothing else in its status changes.
    pub is_deleted: bool,
    pub(crate) claim: Claim,
    /// The name under which its whole input was kept, if it was.
    pub dataset: Option<DatasetName>,
    /// By how much its [unpacked](Self::unpacked_bytes) input is larger than `input`. It is 0 once the job has ended.
    #[serde(skip)]
    pub(crate) saved_bytes: u64,
}

/// The runs for which one account will be credited, and the size of their outputs.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Earned {
    pub tasks: u64,
    pub bytes: u64,
}

/// How commitments are sampled for audit, apart from what a full audit demands.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum AuditPolicy {
    /// A base rate, raised for newcomers, and a spot check of every mapper.
    #[default]
    Weighted,
    /// This rate for every task, and no spot checks: for experiments.
    Fixed(f64),
}

/// How far a job has come. It only ever moves to a later variant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Phase {
    /// It is acknowledged, and no task has a commitment yet.
    Accepted,
    /// Some of its tasks have had a commitment.
    Running,
    /// Every task has had a commitment.
    Verifying,
    /// Its whole result is proven and stored.
    Finalized,
    /// It has ended without a result.
    Failed,
}

/// How a job ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ending {
    /// With a result, all of which is proven and stored.
    Finalized {
        /// The checksum of the whole result.
        root: Hash,
        /// The name in the store of the list of the result's files.
        listing: PieceRef,
        /// When it was finalized. Retention counts from here.
        at: UnixTime,
    },
    /// Without a result: it was cancelled, or cannot be computed.
    Failed {
        /// Why, in words for its submitter.
        reason: String,
        /// When it ended.
        at: UnixTime,
    },
}

/// A job's totals. None of them ever falls.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobProgress {
    /// How many tasks the pipeline has.
    pub tasks: u64,
    /// Tasks that have ever had a commitment.
    pub committed: u64,
    /// Workers' answers of every kind.
    pub runs: u64,
    /// Audits answered.
    pub audits: u64,
    /// Outputs made again, because of a lie.
    pub recomputed: u64,
    /// Outputs made again, because they were lost.
    pub regenerated: u64,
    /// Runs by a notary.
    pub notary_runs: u64,
}

/// How many of a stage's tasks are in each state. `committed`, `recomputed` and `convictions` never fall.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StageCounts {
    /// Tasks whose output is [current](OutputStatus::Current).
    #[serde(rename = "standing")]
    pub current: u32,
    /// Tasks that are [proven](Task::proven).
    pub proven: u32,
    /// Tasks whose output is [in the store](Task::stored).
    pub stored: u32,
    /// Tasks whose output a notary's own run gave.
    #[serde(rename = "judged")]
    pub adjudicated: u32,
    /// Tasks that wait for an auditor's answer.
    pub auditing: u32,
    /// Tasks that wait for a notary to run them.
    pub disputed: u32,
    /// Tasks whose seal is broken.
    pub broken: u32,
    /// The size of the current outputs.
    pub bytes: u64,
    /// Tasks that have ever had an output.
    pub committed: u32,
    /// How often an output was replaced.
    pub recomputed: u32,
    /// Convictions for lies in this stage.
    pub convictions: u32,
    /// The size of the proven outputs that notaries have sealed or stored. Witnesses are left out, because a seal need not
    /// read all of one, so a worker could choose its size.
    pub held_bytes: u64,
}

impl StageCounts {
    /// Adds a task's share to the figures, or with `-1` takes it away.
    pub(crate) fn count(&mut self, task: &Task, sign: i32) {
        let add = |figure: &mut u32, is: bool| *figure = figure.strict_add_signed(sign * i32::from(is));
        add(&mut self.current, task.status == OutputStatus::Current);
        add(&mut self.proven, task.proven);
        add(&mut self.stored, task.stored);
        add(&mut self.adjudicated, task.adjudicated);
        add(&mut self.auditing, !task.auditors.is_empty());
        add(&mut self.disputed, task.disputed);
        add(&mut self.broken, task.seal == SealState::Broken);
        let bytes = task.root().and(task.output.as_ref()).map_or(0, |output| output.bytes);
        self.bytes = if sign > 0 { self.bytes.wrapping_add(bytes) } else { self.bytes.wrapping_sub(bytes) };
        if let Some(output) = &task.output
            && task.proven
            && (task.stored || task.seal == SealState::Holds)
        {
            let bytes = output.bytes.saturating_sub(output.witness_bytes);
            self.held_bytes = self.held_bytes.wrapping_add(bytes.wrapping_mul(i64::from(sign) as u64));
        }
    }
}

impl Job {
    /// A job that has no input yet.
    pub(crate) fn new(
        number: u64,
        upload: &Upload,
        pipeline: Arc<Pipeline>,
        audits: AuditPolicy,
        at: UnixTime,
    ) -> Self {
        Self {
            id: upload.job,
            number,
            name: None,
            owner: upload.owner.clone(),
            fingerprint: upload.fingerprint,
            draft: upload.draft.clone(),
            submitted: at,
            key: upload.key.clone(),
            input_files: 0,
            input_file_bytes: 0,
            result_bytes: 0,
            is_deleted: false,
            claim: Claim::default(),
            dataset: None,
            saved_bytes: 0,
            inputs: Arc::default(),
            program_files: Arc::default(),
            input: PieceRef { hash: PieceTable(Vec::new()).root().0, bytes: 0 },
            splits: Arc::default(),
            open: None,
            mapped_early: None,
            audits,
            phase: Phase::Accepted,
            ending: None,
            progress: JobProgress { tasks: pipeline.task_count(), ..JobProgress::default() },
            stages: vec![StageCounts::default(); pipeline.stages.len()],
            taints: Vector::new(),
            revision: 0,
            tally_round: 0,
            program: pipeline.program.digest(),
            tasks: vec![Vector::new(); pipeline.stages.len()],
            involvements: OrdSet::new(),
            earnings: OrdMap::new(),
            vouching_runs: OrdMap::new(),
            contributions: Arc::default(),
            publication: None,
            pipeline,
        }
    }

    /// Records what the submission says of the job. Its input's `files` so far are those of its datasets. Returns the others.
    pub(crate) fn acknowledge(
        &mut self,
        submission: Submission,
        mut files: Vec<InputSummary>,
    ) -> Arc<Vec<InputSummary>> {
        let Submission { parts, inputs, program_files, audits, at, name, .. } = submission;
        let uploaded = Arc::new(inputs);
        self.inputs = if files.is_empty() {
            uploaded.clone()
        } else {
            files.extend(uploaded.iter().cloned());
            files.into()
        };
        self.input_files = self.inputs.len() as u64;
        self.input_file_bytes = self.inputs.iter().fold(0, |sum, file| sum.saturating_add(file.bytes));
        let parts = PieceTable(parts);
        self.input = PieceRef { hash: parts.root().0, bytes: parts.bytes() };
        self.program_files = program_files.into();
        self.audits = audits;
        self.submitted = at;
        self.name = name;
        uploaded
    }

    /// The input that was uploaded for it, which goes when it ends.
    pub(crate) fn own_input(&self, parts: Vec<PieceRef>, files: Arc<Vec<InputSummary>>) -> ClosedInput {
        ClosedInput {
            name: DatasetName::of(self.id, self.input.hash),
            packed_by: self.pipeline.program.clone(),
            parts: parts.into(),
            files,
            includes: Vec::new(),
            is_kept: false,
        }
    }

    /// The name of the token that submitted it, for people to read. The root token has no name, and is shown as "root".
    pub fn owner_name(&self) -> &str {
        if self.owner.is_empty() { "root" } else { &self.owner }
    }

    /// A task of a job that is still running.
    pub fn task(&self, id: TaskId) -> &Task {
        assert!(self.pipeline.contains(id), "the job has no such task");
        self.tasks[usize::from(id.stage)].get(id.index as usize).unwrap_or_else(|| &BLANK)
    }

    /// Every task, producers first. There are none once the job has ended.
    pub fn tasks(&self) -> impl Iterator<Item = (TaskId, &Task)> {
        let stages = self.tasks.iter().zip(&self.pipeline.stages);
        let tasks =
            stages.flat_map(|(begun, stage)| begun.iter().chain(repeat(&*BLANK)).take(stage.tasks as usize));
        self.pipeline.tasks().zip(tasks.map(Arc::as_ref))
    }

    /// A task's name in a message for people.
    pub(crate) fn describe(&self, id: TaskId) -> String {
        format!("task {} of stage \"{}\"", id.index, self.pipeline.stage(id.stage).name)
    }

    /// A task's producers, if each is proven. They are in the store if the task's seal has to read them.
    pub fn proven_producers(&self, id: TaskId) -> Option<impl Iterator<Item = PersistedOutput>> {
        let is_proven = self.pipeline.contains(id) && self.inputs_proven(id);
        is_proven.then(|| self.pipeline.producers(id).filter_map(|producer| self.output_of(producer)))
    }

    fn output_of(&self, task: TaskId) -> Option<PersistedOutput> {
        let output = self.task(task).output.as_ref()?;
        Some(PersistedOutput { task, root: output.root, table: output.table.clone() })
    }

    /// The counts of one stage.
    pub fn counts(&self, stage: u8) -> &StageCounts {
        &self.stages[usize::from(stage)]
    }

    /// The counts to show to people. A task that relies on the next stage's seals is never proven by itself, so once
    /// those all hold, its whole stage is shown as proven.
    pub fn shown_counts(&self, stage: u8) -> StageCounts {
        let (plan, counts) = (self.pipeline.stage(stage), *self.counts(stage));
        if self.is_proven_by_next(stage) { StageCounts { proven: plan.tasks, ..counts } } else { counts }
    }

    /// Whether this stage relies on the next stage's seals, and all of those tasks are proven.
    pub fn is_proven_by_next(&self, stage: u8) -> bool {
        self.pipeline.stage(stage).proof_method == ProofMethod::NextSeal
            && self.pipeline.consumer_stage(stage).is_some_and(|next| self.stage_proven(next))
    }

    /// An input part as a table of one piece, so that the first stage can read it like any task's output.
    pub fn part(&self, index: u32) -> PieceTable {
        PieceTable(vec![self.splits.parts()[index as usize]])
    }

    /// The manifest that an answer must have signed. There is none until every producer of the task has a readable
    /// output, and no more producers can come.
    pub fn manifest(&self, task: TaskId) -> Option<Hash> {
        if !self.can_finish(task) {
            return None;
        }
        let Some(stage) = self.pipeline.producer_stage(task.stage) else {
            return Some(manifest(self.splits.range(task.index)?.map(|index| self.part(index).root())));
        };
        let producers = self.pipeline.reads(task).producers;
        let pinned =
            |task: &Arc<Task>| Some(task.output.as_ref()?.root).filter(|&root| root != Root::REJECTED);
        let mut tasks = self.tasks[usize::from(stage)].focus();
        producers.map(|index| pinned(tasks.get(index as usize)?)).collect::<Option<Vec<_>>>().map(manifest)
    }

    /// Whether all that the task reads is proven. The job's own input counts as proven.
    pub fn inputs_proven(&self, task: TaskId) -> bool {
        if let Some(mappers) = self.pipeline.shuffled_from(task.stage) {
            return self.stage_proven(mappers);
        }
        // A joint seal says nothing of what its members read.
        self.pipeline.joint_sealer(task).is_none()
            && self.pipeline.producers(task).all(|producer| self.task(producer).proven)
    }

    /// Whether every task of the stage is proven.
    pub fn stage_proven(&self, stage: u8) -> bool {
        self.is_every_task(stage, self.counts(stage).proven)
    }

    /// The outputs of the stages that write the result, in task order, from the one at `first` on.
    pub fn persisted_outputs(&self, first: usize) -> impl Iterator<Item = PersistedOutput> {
        let kept = self.tasks().map(|(id, _)| id).filter(|id| self.pipeline.stage(id.stage).writes_result());
        kept.skip(first).filter_map(|id| self.output_of(id))
    }

    /// Adds a task's runs to their accounts' earnings, or with `-1` takes them away.
    pub(crate) fn earn(&mut self, stage: u8, (accounts, bytes): &SignedRuns, sign: i64) {
        for &(account, vouches) in accounts {
            if vouches {
                let runs = self.vouching_runs.entry((account, stage)).or_default();
                *runs = runs.strict_add_signed(sign);
            }
            let earned = self.earnings.entry(account).or_default();
            earned.tasks = earned.tasks.strict_add_signed(sign);
            earned.bytes = earned.bytes.wrapping_add(bytes.wrapping_mul(sign as u64));
        }
    }

    /// Frees the tasks of a job that has ended. It keeps its counts and its taints, which take a few kilobytes.
    pub(crate) fn drop_tasks(&mut self) {
        (self.tasks, self.involvements, self.earnings, self.vouching_runs, self.splits) = Default::default();
        (self.claim, self.saved_bytes) = Default::default();
        if self.phase == Phase::Failed {
            self.drop_data();
        }
    }

    /// The list of input files can take 12 MB, and only a receipt needs more than the first.
    pub(crate) fn drop_data(&mut self) {
        self.inputs = Arc::new(self.inputs.iter().take(1).cloned().collect());
        (self.program_files, self.contributions) = Default::default();
    }
}
