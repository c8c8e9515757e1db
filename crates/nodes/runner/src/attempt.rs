//! One attempt, and the steps from which every kind of attempt is put together.
//!
//! An error from any step gives the attempt up, and nothing is signed. It is never a finding about the task's output.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    io,
    panic::AssertUnwindSafe,
    sync::{Arc, Mutex, OnceLock},
    time::{Duration, Instant},
};

use assay_commitment::{Hash, Piece, PieceTable, Root, Signed};
use assay_dataflow::TaskId;
use assay_program::{Program, Scratch, Workspace};
use assay_protocol::{
    Answer, Assignment, AttemptKind, Commitment, FetchCapability, INLINE_PIECES_MAX, LargePiece, PieceRange,
    Report, TableAck, TableLocation, TimeSpent,
};
use futures::FutureExt;
use tokio::{
    sync::{OwnedMutexGuard, mpsc},
    task::JoinHandle,
};
use tokio_util::sync::CancellationToken;

use crate::{
    HeldOutput, KernelOutcome, ScratchLimit,
    error::StepError,
    fair_cpu::{Bounds, Lender},
    fetch::{Fetcher, SourceUpdate, Sources},
    kernel::KernelRun,
    node::RunnerNode,
    output_store::{InputCache, JobOutputs, OutputWriter},
    params::{BACKGROUND_DELAY, BORROWER_BYTES_MIN, SAVE_PERIOD},
    transfer::PeerClient,
};

/// One try by this runner at one thing that a task needs. Its methods are the steps: fetch, run, store and sign.
pub struct Attempt {
    node: Arc<RunnerNode>,
    assignment: Arc<Assignment>,
    capability: Signed<FetchCapability>,
    /// Among the attempts of one job, the earliest gets a core first.
    priority: Instant,
    sources: Sources,
    job_outputs: Arc<JobOutputs>,
    input_cache: Arc<InputCache>,
    /// Keeps the job's program loaded, from its first use to the end of this attempt.
    attachment_cache: OnceLock<Arc<InputCache>>,
    /// The roots of the outputs that fetched ones may take the place of.
    superseded: BTreeMap<TaskId, Root>,
    spent: Arc<Mutex<TimeSpent>>,
    scratch_limit: Arc<ScratchLimit>,
}

/// A task's inputs, in their producers' order.
#[derive(Clone)]
pub struct TaskInputs {
    /// One piece from each producer.
    pub pieces: Arc<[Piece]>,
    /// Pins the roots that the pieces really came from, which may be newer than the assignment's.
    pub manifest: Hash,
}

/// A task's committed output, or those of its pieces that were asked for.
pub struct FetchedOutput {
    /// The output's root.
    pub root: Root,
    /// The names of all of its pieces.
    pub table: Arc<PieceTable>,
    /// Where each of `pieces` is in the table.
    pub places: Vec<u32>,
    /// The pieces that were asked for, verified.
    pub pieces: Vec<Piece>,
}

impl Attempt {
    pub(crate) fn new(
        node: Arc<RunnerNode>,
        assignment: Assignment,
        capability: Signed<FetchCapability>,
        updates: mpsc::UnboundedReceiver<SourceUpdate>,
    ) -> Self {
        // A task with many inputs is often run again with one of them changed, so the rest are kept. Input parts are
        // kept for the task's other runners, who would otherwise ask a notary.
        let is_worth_keeping = assignment.kind.reads_inputs()
            && (capability.body.fetched_stage().is_none()
                || assignment.pipeline.producers(assignment.task).count() > 1);
        let is_background = matches!(assignment.kind, AttemptKind::Audit | AttemptKind::Copy);
        Self {
            priority: Instant::now() + if is_background { BACKGROUND_DELAY } else { Duration::ZERO },
            sources: Sources::new(&assignment, updates),
            job_outputs: node.output_store.job_outputs(assignment.job),
            input_cache: node
                .output_store
                .input_cache(is_worth_keeping.then_some((assignment.job, assignment.task))),
            attachment_cache: OnceLock::new(),
            superseded: BTreeMap::new(),
            spent: Arc::default(),
            scratch_limit: Arc::new(ScratchLimit::none()),
            assignment: Arc::new(assignment),
            capability,
            node,
        }
    }

    /// Makes the attempt, and reports how it ended.
    pub(crate) async fn run_to_end(mut self) {
        let attempt = self.assignment.attempt;
        let outcome = AssertUnwindSafe(self.perform()).catch_unwind().await;
        let report = match outcome.unwrap_or_else(|_| Err(StepError::Panicked.into())) {
            Ok(report) => report,
            Err(error) => {
                let Assignment { job, task, kind, .. } = *self.assignment;
                tracing::warn!(%job, ?task, ?kind, %error, "gave up an attempt");
                self.drop_corrupt_inputs().await;
                self.report_if_no_room(&error);
                Report::GaveUp { attempt, error: error.into() }
            }
        };
        #[cfg(feature = "lab")]
        let report = match &self.node.fault_hooks {
            Some(fault_hooks) => match fault_hooks.report(report) {
                Some(report) => report,
                None => return,
            },
            None => report,
        };
        let time = *self.spent.lock().unwrap();
        if time.is_worth_reporting() {
            self.node.report(Report::Spent { attempt, time });
        }
        self.node.attempt_table.finish(attempt, report);
    }

    async fn perform(&mut self) -> io::Result<Report> {
        let (node, attempt) = (self.node.clone(), self.assignment.attempt);
        // The scheduler chose this attempt without knowing of any output that is stored later, or whose run is still open.
        let Assignment { job, task, kind, ref pipeline, .. } = *self.assignment;
        let (stage, read) = kind.outputs_read(pipeline, task);
        for task in read.map(|index| TaskId::new(stage, index)) {
            let held = self.job_outputs.get(task).filter(|_| !node.attempt_table.has_open_output(job, task));
            self.superseded.extend(held.map(|output| (task, output.root())));
        }
        #[cfg(feature = "lab")]
        if let Some(fault_hooks) = &node.fault_hooks
            && let Some(outcome) = fault_hooks.perform(self).await
        {
            return outcome;
        }
        match self.assignment.kind {
            AttemptKind::Produce | AttemptKind::Audit | AttemptKind::Restore => self.run_and_answer().await,
            AttemptKind::Copy => {
                let kept = self.assignment.kept;
                let FetchedOutput { root, table, pieces, .. } =
                    self.some_of_output(|table| kept.among(table.0.len() as u32).collect()).await?;
                self.hold(self.assignment.task, table, kept, pieces).await?;
                Ok(Report::Copied { attempt, root })
            }
            AttemptKind::Prefetch => {
                self.keep_split().await?;
                self.inputs().await?;
                tracing::debug!(task = ?self.assignment.task, "copied a mapper's input");
                Ok(Report::Prefetched(attempt))
            }
            _ => {
                // A notary reads its tallies before it asks for an output.
                node.attempt_table.note_awaits_store(attempt, true);
                node.role.perform(self).await
            }
        }
    }

    /// A cached input that is corrupt on our disk would fail the next attempt too, so this finds and drops it.
    async fn drop_corrupt_inputs(&self) {
        let (node, input_cache) = (self.node.clone(), self.input_cache.clone());
        let _ = tokio::task::spawn_blocking(move || {
            input_cache.drop_unreadable(|output, error| node.note_unreadable(output, error));
        })
        .await;
    }

    /// Fetches the inputs, runs the kernel and signs the outcome. This is the whole of a worker's produce, audit or
    /// restore.
    pub async fn run_and_answer(&mut self) -> io::Result<Report> {
        let inputs = self.inputs().await?;
        let Assignment { task, kind, attempt, ref pipeline, .. } = *self.assignment;
        let is_mapper = task.stage == pipeline.input_stage() && pipeline.shuffled_to(task.stage).is_some();
        // An input that came at once costs less to fetch again than to write down.
        let keeps_split = is_mapper && self.spent.lock().unwrap().fetching >= SAVE_PERIOD;
        if keeps_split {
            self.node.report(Report::Prefetched(attempt));
        }
        let outcome = self.run(&inputs).await?;
        let input_cache = self.input_cache.clone();
        tokio::task::spawn_blocking(move || input_cache.drop_spare_copies());
        if keeps_split {
            drop(self.keep_split());
        }
        tracing::debug!(?task, ?kind, spent = ?self.spent.lock().unwrap(), "finished an attempt");
        Ok(Report::Answer(Box::new(self.answer(inputs.manifest, &outcome).await?)))
    }

    /// Begins to move the task's input to disk, where other workers can copy it for as long as there is room.
    fn keep_split(&self) -> JoinHandle<()> {
        let (node, input_cache) = (self.node.clone(), self.input_cache.clone());
        tokio::task::spawn_blocking(move || input_cache.move_to_disk(&node.output_store))
    }

    /// What the scheduler asked for.
    pub fn assignment(&self) -> &Assignment {
        &self.assignment
    }

    /// The job's program, loaded once for all its attempts.
    pub async fn program(&self) -> io::Result<Arc<dyn Program>> {
        let Assignment { job, pipeline, attachment_holders, .. } = &*self.assignment;
        let fetch_into = |cache: Arc<InputCache>| async move {
            let fetcher = Fetcher { input_cache: &cache, ..self.fetcher() };
            Box::pin(fetcher.attachments(&pipeline.program.attachments, attachment_holders)).await
        };
        let (program, attachment_cache) = self.node.programs.get(*job, pipeline, fetch_into).await?;
        self.attachment_cache.get_or_init(|| attachment_cache);
        Ok(program)
    }

    /// Fetches what the task reads, waiting for as long as some of it has no holder. Only for attempts that run the
    /// kernel, and for prefetches.
    pub async fn inputs(&mut self) -> io::Result<TaskInputs> {
        let Self { node, assignment, capability, sources, input_cache, .. } = self;
        let fetcher = Fetcher { client: PeerClient { node, capability }, input_cache };
        let began = Instant::now();
        if input_cache.is_unclaimed() {
            let input_cache = input_cache.clone();
            tokio::task::spawn_blocking(move || input_cache.verify_recovered()).await?;
        }
        let inputs = tokio::select! {
            inputs = Box::pin(fetcher.inputs(assignment, sources)) => inputs?,
            never = keep_saving(node, input_cache) => match never {},
        };
        self.spent.lock().unwrap().fetching += began.elapsed();
        if let Some(pipeline) = sources.final_pipeline() {
            Arc::make_mut(assignment).pipeline = pipeline.clone();
        }
        Ok(inputs)
    }

    /// Fetches what the task wrote. Only for attempts that do not run the kernel.
    pub async fn output(&mut self) -> io::Result<FetchedOutput> {
        self.some_of_output(|table| (0..table.0.len() as u32).collect()).await
    }

    /// Fetches the pieces of it that are chosen from its table.
    pub async fn some_of_output(
        &mut self,
        choose: impl Fn(&PieceTable) -> Vec<u32>,
    ) -> io::Result<FetchedOutput> {
        let Self { node, assignment, capability, sources, input_cache, .. } = self;
        let fetcher = Fetcher { client: PeerClient { node, capability }, input_cache };
        Box::pin(fetcher.output(assignment.task, choose, sources)).await
    }

    /// Fetches the outputs that the task's joint seal reads, in order. If they claim more than `bytes_max`, only their tables.
    /// It also returns the bytes that they claim. A piece that the seal restores is there only by name.
    pub async fn joint_outputs(&mut self, bytes_max: u64) -> io::Result<(Vec<FetchedOutput>, u64)> {
        let Self { node, assignment, capability, sources, input_cache, .. } = self;
        let fetcher = Fetcher { client: PeerClient { node, capability }, input_cache };
        let (stage, members) = assignment.pipeline.sealed_tasks(assignment.task);
        let first = TaskId::new(stage, members.start);
        let pieces = assignment.pipeline.pieces(first);
        let restored = |table: &PieceTable| assignment.pipeline.restored_piece(first, table);
        let outputs = Box::pin(fetcher.joint_outputs(stage, pieces, bytes_max, &restored, sources)).await?;
        let bytes = crate::fetch::claimed_bytes(&outputs, restored);
        Ok((outputs, bytes))
    }

    /// Runs the kernel and stores its output, unless this runner has already run it on these very pieces.
    pub async fn run(&self, inputs: &TaskInputs) -> io::Result<KernelOutcome> {
        let stopped = CancellationToken::new();
        let _stop_when_dropped = stopped.clone().drop_guard();
        let run = KernelRun {
            node: self.node.clone(),
            job_outputs: self.job_outputs.clone(),
            assignment: self.assignment.clone(),
            inputs: inputs.pieces.clone(),
            stopped,
        };
        let outcome = match run.earlier_output() {
            Some(output) => KernelOutcome::Output(output),
            None => {
                let _turn = self.turn_of_wide_writer().await;
                // A wide writer is using the idle cores' memory already.
                let may_borrow = _turn.is_none()
                    && inputs.pieces.iter().map(|piece| piece.name().bytes).sum::<u64>()
                        >= BORROWER_BYTES_MIN;
                self.compute_with_lender(move |program, workspace, lender| {
                    // The thread may outlast the attempt.
                    let _turn = _turn;
                    run.execute(program, workspace, may_borrow.then_some(lender))
                })
                .await??
            }
        };
        if matches!(outcome, KernelOutcome::Output(_)) {
            self.node.attempt_table.note_output(self.assignment.attempt);
        }
        Ok(outcome)
    }

    /// The memory that the writer of its output takes, which counts as its kernel's.
    fn writer_bytes(&self) -> u64 {
        let Assignment { task, kind, ref pipeline, .. } = *self.assignment;
        if kind.runs_kernel() { OutputWriter::overhead_bytes(pipeline.pieces(task)) } else { 0 }
    }

    /// Built-in kernels whose writers need other cores' memory too run one at a time. Users' kernels wait for memory in the CPU's queue.
    async fn turn_of_wide_writer(&self) -> Option<OwnedMutexGuard<()>> {
        let is_built_in = self.assignment.pipeline.stage(self.assignment.task.stage).budget.is_none();
        if is_built_in && self.writer_bytes() > self.node.limits().writer_bytes_max() {
            return Some(self.node.wide_writer_turn.clone().lock_owned().await);
        }
        None
    }

    /// Tells the leader something at once.
    pub fn report(&self, report: Report) {
        self.node.attempt_table.send(report);
    }

    /// The limit on the temporary files of what it runs and computes.
    pub fn scratch_limit(&self) -> &ScratchLimit {
        &self.scratch_limit
    }

    /// Waits for a core, and runs `work` with the job's program on a thread that may block. A panic is an error.
    ///
    /// A user's code in that program is paused while other jobs are due the core, and is stopped if the
    /// future is dropped.
    pub async fn compute<R: Send + 'static>(
        &self,
        work: impl FnOnce(&dyn Program, &Workspace) -> R + Send + 'static,
    ) -> io::Result<R> {
        self.compute_with_lender(|program, workspace, _| work(program, workspace)).await
    }

    async fn compute_with_lender<R: Send + 'static>(
        &self,
        work: impl FnOnce(&dyn Program, &Workspace, Lender) -> R + Send + 'static,
    ) -> io::Result<R> {
        let (program, node, limit) = (self.program().await?, self.node.clone(), self.scratch_limit.clone());
        let scratch = Scratch::limited(self.node.output_store.scratch(), move |bytes| {
            let allowed = limit.allocate(bytes)?;
            // The lease lasts as long as its file, and the block is written at once.
            node.output_store.allocate_disk(bytes).map(|mut lease| {
                lease.note_written();
                (allowed, lease)
            })
        });
        let (Assignment { job, task, kind, pipeline, .. }, limits) = (&*self.assignment, self.node.limits());
        let budget = pipeline.stage(task.stage).budget.filter(|_| kind.runs_kernel());
        let writer_bytes = self.writer_bytes();
        let memory_bytes = budget.map_or(0, |it| it.memory_bytes.saturating_add(writer_bytes));
        let bounds = Bounds { memory_bytes, time: limits.task_time };
        let (cpu, attachment_cache) = (self.node.cpu.clone(), self.attachment_cache.get().cloned());
        let spent = self.spent.clone();
        let work = move |program: &dyn Program, lender| {
            // The thread may outlast the attempt.
            let _in_use = attachment_cache;
            let bytes = match budget {
                Some(_) => limits.kernels_bytes(),
                None => limits.built_in_bytes(cpu.held_bytes(), writer_bytes),
            };
            let began = Instant::now();
            let result = work(
                program,
                &Workspace { memory_bytes: bytes.try_into().unwrap_or(usize::MAX), scratch },
                lender,
            );
            spent.lock().unwrap().computing += began.elapsed();
            result
        };
        self.node.cpu.run_within(bounds, *job, self.priority, program, work).await
    }

    /// Holds these pieces as the task's output, and serves them. It fails rather than displace an output that may be newer,
    /// since the scheduler would go on sending that one's readers here.
    ///
    /// After a seal or a save, only the next stage's pieces are kept. The witnesses have done their work, and they are most of
    /// what a notary takes in. The result's files are in the store.
    pub async fn store_output(&self, task: TaskId, mut pieces: Vec<Piece>) -> io::Result<Arc<HeldOutput>> {
        let table = Arc::new(PieceTable(pieces.iter().map(Piece::name).collect()));
        let kept = self.kept_after_check(task);
        pieces.truncate(kept.end as usize);
        self.hold(task, table, kept, pieces).await
    }

    async fn hold(
        &self,
        task: TaskId,
        table: Arc<PieceTable>,
        kept: PieceRange,
        pieces: Vec<Piece>,
    ) -> io::Result<Arc<HeldOutput>> {
        let (node, job_outputs) = (self.node.clone(), self.job_outputs.clone());
        let superseded = self.superseded.get(&task).copied();
        tokio::task::spawn_blocking(move || {
            node.output_store.put_fetched(&job_outputs, task, table, kept, pieces, superseded)
        })
        .await?
    }

    /// Like [`store_output`](Self::store_output), for a notary's copy that the job can do without. The leader hears if it has no room.
    pub async fn store_output_if_room(&self, task: TaskId, pieces: Vec<Piece>) -> io::Result<()> {
        match self.store_output(task, pieces).await {
            Err(error) if !self.report_if_no_room(&error) => Err(error),
            _ => Ok(()),
        }
    }

    /// Returns whether this is a notary, and the error is for want of room.
    fn report_if_no_room(&self, error: &io::Error) -> bool {
        let is_full = matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded);
        let Some(store) = self.node.role.store().filter(|_| is_full) else { return false };
        let attempt = self.assignment.attempt;
        self.node.report(Report::NoRoom { attempt, upload_bytes: store.open_upload_bytes() });
        true
    }

    fn kept_after_check(&self, task: TaskId) -> PieceRange {
        let Assignment { kind, ref pipeline, .. } = *self.assignment;
        // A whole copy that is here already is cut down only if it would take the room of its files a second time.
        let stays_whole = !pipeline.must_store(task.stage)
            && self.job_outputs.get(task).is_some_and(|held| held.kept() == PieceRange::ALL);
        match kind {
            AttemptKind::Seal | AttemptKind::Persist
                if !stays_whole && pipeline.extras(task).next().is_some() =>
            {
                PieceRange { start: 0, end: pipeline.consumers(task).len() as u32 }
            }
            _ => PieceRange::ALL,
        }
    }

    /// Signs an outcome. A table that the ledger needs, and that is too long for it, goes to a notary first.
    pub async fn answer(&self, manifest: Hash, outcome: &KernelOutcome) -> io::Result<Answer> {
        let KernelOutcome::Output(output) = outcome else {
            return Ok(self.sign(manifest, Root::REJECTED, TableLocation::Omitted));
        };
        let table = output.table().await.inspect_err(|error| self.node.note_unreadable(output, error))?;
        if let Some(reducers) = self.assignment.pipeline.shuffled_to(self.assignment.task.stage) {
            let shuffled = table.0.iter().take(self.assignment.pipeline.stage(reducers).tasks as usize);
            let pieces = LargePiece::among(shuffled.map(|piece| piece.bytes));
            if !pieces.is_empty() {
                self.node.report(Report::LargePieces { attempt: self.assignment.attempt, pieces });
            }
        }
        let table = if table.0.len() <= INLINE_PIECES_MAX as usize {
            TableLocation::Inline(PieceTable::clone(&table))
        } else if matches!(self.assignment.kind, AttemptKind::Produce | AttemptKind::Adjudicate) {
            TableLocation::Stored(Box::new(self.store_table(&table).await?))
        } else {
            TableLocation::Omitted
        };
        Ok(self.sign(manifest, output.root(), table))
    }

    /// Has a notary save a piece table, and returns the notary's acknowledgement.
    pub async fn store_table(&self, table: &PieceTable) -> io::Result<Signed<TableAck>> {
        Box::pin(self.fetcher().client.store_table(table, self.assignment.replaces)).await
    }

    fn sign(&self, manifest: Hash, root: Root, table: TableLocation) -> Answer {
        let Assignment { job, task, attempt, ref pipeline, .. } = *self.assignment;
        let commitment =
            Commitment { job, task, attempt, program: pipeline.program.digest(), manifest, root };
        Answer { commitment: self.node.key.sign(commitment), table }
    }

    fn fetcher(&self) -> Fetcher<'_> {
        Fetcher {
            client: PeerClient { node: &self.node, capability: &self.capability },
            input_cache: &self.input_cache,
        }
    }
}

async fn keep_saving(node: &Arc<RunnerNode>, input_cache: &Arc<InputCache>) -> Infallible {
    loop {
        tokio::time::sleep(SAVE_PERIOD).await;
        let (node, input_cache) = (node.clone(), input_cache.clone());
        let saved =
            tokio::task::spawn_blocking(move || input_cache.save_from_memory(&node.output_store)).await;
        if let Ok(Err(error)) = saved {
            tracing::debug!(%error, "could not save fetched pieces");
        }
    }
}

#[cfg(feature = "lab")]
impl Attempt {
    /// Has its kernel keep every piece, so that a lie can be made of them.
    pub fn keep_all(&mut self) {
        Arc::make_mut(&mut self.assignment).kept = PieceRange::ALL;
    }

    /// Signs anything at all.
    pub fn claim(&self, manifest: Hash, root: Root, table: TableLocation) -> Answer {
        self.sign(manifest, root, table)
    }

    /// Holds anything at all as the task's output, in place of what its kernel wrote.
    pub async fn store_forgery(&self, pieces: Vec<Piece>) -> io::Result<Arc<HeldOutput>> {
        let (node, job_outputs, task) = (self.node.clone(), self.job_outputs.clone(), self.assignment.task);
        tokio::task::spawn_blocking(move || node.output_store.put(&job_outputs, task, None, pieces)).await?
    }

    /// Waits to hear of every source, and fetches none. Gives the manifest that an honest run would sign.
    pub async fn manifest(&mut self) -> Hash {
        self.sources.manifest().await
    }
}
