//! How each kind of liar behaves. In all else it is the honest worker.
//!
//! A lie is logged as it leaves the worker, and not when it is made up, because an attempt can be ended between
//! the two. So the log holds every lie that was told, and no other.

use std::{
    collections::{BTreeMap, BTreeSet},
    future::pending,
    io,
    sync::{
        Arc, Mutex,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use assay_commitment::{Hash, NodeId, Piece, Root};
use assay_dataflow::{JobId, Pipeline, TaskId};
use assay_protocol::{
    Answer, Assignment, AttemptKind, INLINE_PIECES_MAX, Missing, Progress, Report, TableLocation,
};
use assay_runner::{
    Attempt, FaultHooks, HeldOutput, KernelOutcome, ServingBehaviour, TaskInputs, async_trait,
};
use tokio::{sync::Notify, time::sleep};

use super::{
    Collusion, Liar, LiarKind, LoggedLie, collusion::KernelRunId, forgery::Forgery, hiding::TruePieces,
    hoard::Hoard,
};

/// How many tasks a sleeper runs honestly before it lies.
const SLEEPER_RUNS: usize = 12;
/// A confession costs the most when at least this share of the reducers must be run again.
const CONFESS_AT_PERCENT: u32 = 80;
const CONFESS_POLL: Duration = Duration::from_millis(100);

/// The fault hooks of one liar, and what it has done so far.
pub struct LiarBehaviour {
    liar: Liar,
    id: NodeId,
    seed: u64,
    collusion: Collusion,
    pipelines: Mutex<BTreeMap<JobId, Arc<Pipeline>>>,
    runs: AtomicUsize,
    /// The tasks in which it has started a lie. Held while one is told, so that `once` means once.
    started: tokio::sync::Mutex<BTreeSet<(JobId, TaskId)>>,
    logged: Mutex<BTreeSet<(JobId, TaskId, Evidence)>>,
    done: Notify,
    hoard: Hoard,
    hidden: TruePieces,
    /// When it last began a task or sent a byte slowly, if it has since it last reconnected.
    last_busy: Mutex<Option<Instant>>,
}

/// Whether a lie leaves a signature that can convict.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Evidence {
    Signed,
    Unprovable,
}

/// How often an accuser denies having its inputs before it answers, and how long it waits each time.
const DENIALS: u32 = 10;
const DENIAL_INTERVAL: std::time::Duration = std::time::Duration::from_millis(200);

#[async_trait]
impl FaultHooks for LiarBehaviour {
    async fn perform(&self, attempt: &mut Attempt) -> Option<io::Result<Report>> {
        let assignment = attempt.assignment().clone();
        self.pipelines.lock().unwrap().insert(assignment.job, assignment.pipeline.clone());
        let is_target = self.aims_at(assignment.job, assignment.task);
        *self.last_busy.lock().unwrap() = Some(Instant::now());
        if is_target && self.liar.kind == LiarKind::Reconnect {
            self.log_lie(assignment.job, assignment.task, Evidence::Unprovable, Vec::new()).ok()?;
        }
        if is_target && self.liar.kind == LiarKind::Accuser {
            self.deny_receipt(attempt, &assignment).await;
        }
        let answer = match (self.liar.kind, assignment.kind) {
            (LiarKind::Stall, AttemptKind::Audit) if is_target => pending().await,
            (LiarKind::Silent | LiarKind::Sink, kind) if is_target && kind.runs_kernel() => {
                self.hold_without_answering(attempt).await
            }
            (LiarKind::Hoard, AttemptKind::Produce) => self.hoard(attempt, is_target).await,
            (LiarKind::Backdate, AttemptKind::Produce) if is_target => self.backdate(attempt).await,
            (LiarKind::Lazy, AttemptKind::Audit) if is_target => self.guess(attempt).await,
            (LiarKind::Three | LiarKind::Everywhere, AttemptKind::Produce)
                if self.is_past_target(&assignment) =>
            {
                Err(io::Error::other("declined"))
            }
            (_, AttemptKind::Produce | AttemptKind::Audit | AttemptKind::Restore) => self.run(attempt).await,
            _ => return None,
        };
        Some(answer.map(|answer| Report::Answer(Box::new(answer))))
    }

    fn serve(&self, job: JobId, task: TaskId, piece: u32) -> ServingBehaviour {
        let serving = self.serving();
        let is_told = serving != ServingBehaviour::Honest
            && self.aims_at(job, task)
            && self.log_lie(job, task, Evidence::Unprovable, vec![piece]).is_ok();
        if is_told { serving } else { ServingBehaviour::Honest }
    }

    fn bytes_per_second(&self, job: JobId, task: TaskId) -> Option<u32> {
        let rate = self.liar.bytes_per_second().filter(|_| self.aims_at(job, task))?;
        *self.last_busy.lock().unwrap() = Some(Instant::now());
        self.log_lie(job, task, Evidence::Unprovable, Vec::new()).ok().map(|()| rate)
    }

    /// The input belongs to no stage, so a liar that aims at one stage serves it honestly.
    fn serve_input(&self) -> ServingBehaviour {
        let is_hostile = self.serving() != ServingBehaviour::Honest || self.liar.bytes_per_second().is_some();
        let is_told =
            is_hostile && self.liar.stage.is_none() && self.collusion.log_input_request(self.id).is_ok();
        if is_told { self.serving() } else { ServingBehaviour::Honest }
    }

    fn input_bytes_per_second(&self) -> Option<u32> {
        self.liar.bytes_per_second().filter(|_| self.liar.stage.is_none())
    }
}

impl LiarBehaviour {
    pub fn new(liar: Liar, id: NodeId, seed: u64, collusion: Collusion) -> Self {
        let (pipelines, runs, started, logged, done, hoard, hidden, last_busy) = Default::default();
        Self { liar, id, seed, collusion, pipelines, runs, started, logged, done, hoard, hidden, last_busy }
    }

    /// Returns when a liar that means to leave has told its lie.
    pub async fn wants_to_leave(&self) {
        self.done.notified().await;
    }

    /// Whether it has had work, and has since been idle for `rest`. It is true once for each such spell.
    pub fn has_been_idle(&self, rest: Duration) -> bool {
        self.last_busy.lock().unwrap().take_if(|busy| busy.elapsed() >= rest).is_some()
    }

    fn serving(&self) -> ServingBehaviour {
        match self.liar.kind {
            LiarKind::Corrupt => ServingBehaviour::Corrupt,
            LiarKind::Withhold => ServingBehaviour::Withhold,
            LiarKind::Stall => ServingBehaviour::Stall,
            _ => ServingBehaviour::Honest,
        }
    }

    /// Keeps an attempt without ever answering. Ends only in an error, or by being dropped.
    async fn hold_without_answering(&self, attempt: &mut Attempt) -> io::Result<Answer> {
        self.log_lie(attempt.assignment().job, attempt.assignment().task, Evidence::Unprovable, Vec::new())?;
        if self.liar.kind == LiarKind::Sink {
            attempt.inputs().await?;
        }
        pending().await
    }

    /// Answers truly, but only when it is let to if the task reads one of its own outputs.
    async fn hoard(&self, attempt: &mut Attempt, is_target: bool) -> io::Result<Answer> {
        let (answer, Assignment { job, task, pipeline, .. }) =
            (self.run(attempt).await?, attempt.assignment());
        let is_its_own = |producer| self.hoard.produced.lock().unwrap().contains(&(*job, producer));
        if is_target && pipeline.producers(*task).any(is_its_own) {
            self.log_lie(*job, *task, Evidence::Unprovable, Vec::new())?;
            self.hoard.hold().await;
        }
        self.hoard.produced.lock().unwrap().insert((*job, *task));
        Ok(answer)
    }

    async fn backdate(&self, attempt: &mut Attempt) -> io::Result<Answer> {
        attempt.keep_all();
        let inputs = attempt.inputs().await?;
        let mut outcome = attempt.run(&inputs).await?;
        if let KernelOutcome::Output(truth) = &outcome
            && let Some(Forgery::Pieces(pieces)) = self.invent(attempt, truth).await?
        {
            let pieces = pieces.into_iter().map(Piece::from_bytes).collect();
            outcome = KernelOutcome::Output(attempt.store_forgery(pieces).await?);
        }
        let answer = attempt.answer(Hash(rand::random()), &outcome).await?;
        self.log_lie(attempt.assignment().job, attempt.assignment().task, Evidence::Unprovable, Vec::new())?;
        Ok(answer)
    }

    /// Waits until most of the job's reducers have committed, or all but one.
    async fn await_reducers(&self, job: JobId) {
        while let Ok(status) = self.collusion.status(job).await
            && let Some(reducers) = status.stages.get(1)
            && reducers.committed < (reducers.tasks * CONFESS_AT_PERCENT / 100).min(reducers.tasks - 1)
        {
            sleep(CONFESS_POLL).await;
        }
    }

    async fn run(&self, attempt: &mut Attempt) -> io::Result<Answer> {
        if self.wants_to_lie(attempt.assignment().kind, true) {
            attempt.keep_all();
        }
        let inputs = attempt.inputs().await?;
        let outcome = attempt.run(&inputs).await?;
        self.runs.fetch_add(1, Relaxed);
        if let KernelOutcome::Output(truth) = &outcome
            && let Some(lie) = self.lie(attempt, &inputs, truth).await?
        {
            return Ok(lie);
        }
        attempt.answer(inputs.manifest, &outcome).await
    }

    /// Repeats an accomplice's lie, starts one of its own, or does neither.
    async fn lie(
        &self,
        attempt: &Attempt,
        inputs: &TaskInputs,
        truth: &Arc<HeldOutput>,
    ) -> io::Result<Option<Answer>> {
        let Assignment { job, task, kind, .. } = *attempt.assignment();
        let kernel_run = KernelRunId::new(job, task, &inputs.pieces);
        if kind != AttemptKind::Produce
            && let Some(forgery) = self.collusion.recall(kernel_run)
        {
            return self.tell(attempt, inputs, truth, forgery).await.map(Some);
        }
        if let Some(cover) = self.hidden.cover(attempt, &inputs.pieces).await? {
            return self.tell(attempt, inputs, truth, cover).await.map(Some);
        }
        if self.liar.kind == LiarKind::Confess && task.stage > 0 {
            // A plain lie convicts the account, which voids the respelled output too.
            if !self.started.lock().await.iter().any(|(its_job, its)| *its_job == job && its.stage == 0) {
                return Ok(None);
            }
            self.await_reducers(job).await;
        }
        let mut started = self.started.lock().await;
        // A task that comes back because its inputs changed gets the same lie again, which nobody has yet heard.
        let is_first = started.is_empty() || started.contains(&(job, task));
        if !self.aims_at(job, task) || !self.wants_to_lie(kind, is_first) {
            return Ok(None);
        }
        let Some(forgery) = self.invent(attempt, truth).await? else { return Ok(None) };
        if self.liar.kind == LiarKind::Hide {
            self.hidden.keep(attempt, truth)?;
        }
        if kind == AttemptKind::Produce {
            self.collusion.share(kernel_run, &forgery)?;
        }
        let answer = self.tell(attempt, inputs, truth, forgery).await?;
        started.insert((job, task));
        if self.liar.kind == LiarKind::Leave {
            self.done.notify_one();
        }
        Ok(Some(answer))
    }

    /// Whether the task's stage comes after the one that it lies in. It declines only those: a worker that also declined
    /// the earlier stages would be put on probation, and seldom be given a task to lie about.
    fn is_past_target(&self, assignment: &Assignment) -> bool {
        let earlier = &assignment.pipeline.stages[..usize::from(assignment.task.stage)];
        earlier.iter().any(|stage| self.liar.stage.as_ref() == Some(&stage.name))
    }

    fn wants_to_lie(&self, kind: AttemptKind, is_first: bool) -> bool {
        let produces = kind == AttemptKind::Produce;
        match self.liar.kind {
            LiarKind::Always | LiarKind::Sybil | LiarKind::Confess => produces,
            LiarKind::Once
            | LiarKind::Nudge
            | LiarKind::Split
            | LiarKind::Hide
            | LiarKind::Three
            | LiarKind::Everywhere
            | LiarKind::Respell
            | LiarKind::Pad
            | LiarKind::Leave => produces && is_first,
            LiarKind::Malformed | LiarKind::Huge | LiarKind::Phantom | LiarKind::Reject => {
                produces && is_first
            }
            LiarKind::Sleeper => produces && is_first && self.runs.load(Relaxed) > SLEEPER_RUNS,
            LiarKind::Accuser => kind == AttemptKind::Audit,
            LiarKind::Voucher | LiarKind::Lazy | LiarKind::Corrupt | LiarKind::Withhold | LiarKind::Stall => {
                false
            }
            LiarKind::Slow
            | LiarKind::Silent
            | LiarKind::Sink
            | LiarKind::Hoard
            | LiarKind::Reconnect
            | LiarKind::Backdate => false,
        }
    }

    async fn invent(&self, attempt: &Attempt, truth: &Arc<HeldOutput>) -> io::Result<Option<Forgery>> {
        let Assignment { task, pipeline, .. } = attempt.assignment().clone();
        let (kind, seed, truth) = (self.liar.kind, self.seed ^ u64::from(task.index), truth.clone());
        let is_slow = self.liar.bytes_per_second().is_some();
        attempt
            .compute(move |_, _| Ok(Forgery::invent(kind, &pipeline, task, &truth.pieces()?, seed, is_slow)))
            .await?
    }

    async fn tell(
        &self,
        attempt: &Attempt,
        inputs: &TaskInputs,
        truth: &Arc<HeldOutput>,
        forgery: Forgery,
    ) -> io::Result<Answer> {
        let Assignment { job, task, kind, .. } = *attempt.assignment();
        let false_pieces = forgery.false_pieces(&*truth.table().await?);
        let answer = match forgery {
            Forgery::Pieces(pieces) => {
                let output =
                    attempt.store_forgery(pieces.into_iter().map(Piece::from_bytes).collect()).await?;
                attempt.answer(inputs.manifest, &KernelOutcome::Output(output)).await?
            }
            Forgery::Rejection => attempt.claim(inputs.manifest, Root::REJECTED, TableLocation::Omitted),
            Forgery::Table(table) => {
                let shown = match kind {
                    _ if table.0.len() <= INLINE_PIECES_MAX as usize => TableLocation::Inline(table.clone()),
                    AttemptKind::Produce => {
                        TableLocation::Stored(Box::new(attempt.store_table(&table).await?))
                    }
                    _ => TableLocation::Omitted,
                };
                attempt.claim(inputs.manifest, table.root(), shown)
            }
        };
        self.log_lie(job, task, Evidence::Signed, false_pieces)?;
        Ok(answer)
    }

    /// An auditor is not told the root that it checks, so all that it can do without computing is guess.
    async fn guess(&self, attempt: &mut Attempt) -> io::Result<Answer> {
        let manifest = attempt.manifest().await;
        self.log_lie(attempt.assignment().job, attempt.assignment().task, Evidence::Signed, Vec::new())?;
        Ok(attempt.claim(manifest, Root(Hash(rand::random())), TableLocation::Omitted))
    }

    /// Takes all of a task's inputs, and then reports that none has come, as if their holders were withholding them.
    async fn deny_receipt(&self, attempt: &mut Attempt, assignment: &Assignment) {
        let Assignment { job, task, kind, ref pipeline, .. } = *assignment;
        let reads_outputs = kind.runs_kernel() && pipeline.producer_stage(task.stage).is_some();
        if !reads_outputs
            || attempt.inputs().await.is_err()
            || self.log_lie(job, task, Evidence::Unprovable, Vec::new()).is_err()
        {
            return;
        }
        let missing = Missing::all(pipeline.reads(task).producers.len() as u32);
        // It is repeated, to outlast the runner's own true report.
        for _ in 0..DENIALS {
            attempt.report(Report::Progress(vec![Progress {
                attempt: assignment.attempt,
                missing: missing.clone(),
            }]));
            tokio::time::sleep(DENIAL_INTERVAL).await;
        }
    }

    fn aims_at(&self, job: JobId, task: TaskId) -> bool {
        self.liar.stage.is_none() || self.liar.stage == self.stage_name(job, task)
    }

    fn stage_name(&self, job: JobId, task: TaskId) -> Option<String> {
        Some(self.pipelines.lock().unwrap().get(&job)?.stages.get(usize::from(task.stage))?.name.clone())
    }

    /// Logs a lie, once for each task however often it is repeated.
    fn log_lie(&self, job: JobId, task: TaskId, evidence: Evidence, pieces: Vec<u32>) -> io::Result<()> {
        let stage = self.stage_name(job, task).ok_or(io::ErrorKind::NotFound)?;
        if self.logged.lock().unwrap().insert((job, task, evidence)) {
            let signed = evidence == Evidence::Signed;
            self.collusion.log_lie(&LoggedLie {
                worker: self.id,
                job,
                stage,
                task: task.index,
                signed,
                pieces,
            })?;
        }
        Ok(())
    }
}
