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

use super::{Cabal, Kind, Liar, Lie, cabal::Subject, forgery::Forgery};

/// The honest runs with which a sleeper earns its good name.
const SLEEPER_RUNS: usize = 12;
/// A confession costs the most when at least this share of the reducers must be run again.
const CONFESS_AT_PERCENT: u32 = 80;
const CONFESS_POLL: Duration = Duration::from_millis(100);

pub struct Conduct {
    liar: Liar,
    id: NodeId,
    seed: u64,
    cabal: Cabal,
    pipelines: Mutex<BTreeMap<JobId, Arc<Pipeline>>>,
    runs: AtomicUsize,
    /// The tasks in which it has started a lie. Held while one is told, so that `once` means once.
    started: tokio::sync::Mutex<BTreeSet<(JobId, TaskId)>>,
    logged: Mutex<BTreeSet<(JobId, TaskId, Form)>>,
    done: Notify,
    /// When it last began a task or sent a byte slowly, if it has since it last reconnected.
    last_busy: Mutex<Option<Instant>>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Form {
    Signed,
    Unprovable,
}

/// How often an accuser denies having its inputs before it answers, and how long it waits each time.
const DENIALS: u32 = 10;
const DENIAL_INTERVAL: std::time::Duration = std::time::Duration::from_millis(200);

#[async_trait]
impl FaultHooks for Conduct {
    async fn perform(&self, attempt: &mut Attempt) -> Option<io::Result<Report>> {
        let assignment = attempt.assignment().clone();
        self.pipelines.lock().unwrap().insert(assignment.job, assignment.pipeline.clone());
        let is_target = self.aims_at(assignment.job, assignment.task);
        *self.last_busy.lock().unwrap() = Some(Instant::now());
        if is_target && self.liar.kind == Kind::Reconnect {
            self.confess(assignment.job, assignment.task, Form::Unprovable, Vec::new()).ok()?;
        }
        if is_target && self.liar.kind == Kind::Accuser {
            self.deny_receipt(attempt, &assignment).await;
        }
        let answer = match (self.liar.kind, assignment.kind) {
            (Kind::Stall, AttemptKind::Audit) if is_target => pending().await,
            (Kind::Silent | Kind::Sink, kind) if is_target && kind.runs_kernel() => {
                self.sit_on(attempt).await
            }
            (Kind::Lazy, AttemptKind::Audit) if is_target => self.guess(attempt).await,
            (Kind::Three | Kind::Everywhere, AttemptKind::Produce) if self.is_past_target(&assignment) => {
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
            && self.confess(job, task, Form::Unprovable, vec![piece]).is_ok();
        if is_told { serving } else { ServingBehaviour::Honest }
    }

    fn bytes_per_second(&self, job: JobId, task: TaskId) -> Option<u32> {
        let rate = self.liar.bytes_per_second().filter(|_| self.aims_at(job, task))?;
        *self.last_busy.lock().unwrap() = Some(Instant::now());
        self.confess(job, task, Form::Unprovable, Vec::new()).ok().map(|()| rate)
    }

    /// The input belongs to no stage, so a liar that aims at one stage serves it honestly.
    fn serve_input(&self) -> ServingBehaviour {
        if self.liar.stage.is_none() { self.serving() } else { ServingBehaviour::Honest }
    }

    fn input_bytes_per_second(&self) -> Option<u32> {
        self.liar.bytes_per_second().filter(|_| self.liar.stage.is_none())
    }
}

impl Conduct {
    pub fn new(liar: Liar, id: NodeId, seed: u64, cabal: Cabal) -> Self {
        let (pipelines, runs, started, logged, done, last_busy) = Default::default();
        Self { liar, id, seed, cabal, pipelines, runs, started, logged, done, last_busy }
    }

    /// Returns when a liar that means to leave has told its lie.
    pub async fn wants_to_leave(&self) {
        self.done.notified().await;
    }

    /// Whether it has been busy, but not for this long. It says so once.
    pub fn has_rested(&self, rest: Duration) -> bool {
        self.last_busy.lock().unwrap().take_if(|busy| busy.elapsed() >= rest).is_some()
    }

    fn serving(&self) -> ServingBehaviour {
        match self.liar.kind {
            Kind::Corrupt => ServingBehaviour::Corrupt,
            Kind::Withhold => ServingBehaviour::Withhold,
            Kind::Stall => ServingBehaviour::Stall,
            _ => ServingBehaviour::Honest,
        }
    }

    /// Ends only in an error, or by being dropped.
    async fn sit_on(&self, attempt: &mut Attempt) -> io::Result<Answer> {
        self.confess(attempt.assignment().job, attempt.assignment().task, Form::Unprovable, Vec::new())?;
        if self.liar.kind == Kind::Sink {
            attempt.inputs().await?;
        }
        pending().await
    }

    /// Waits until most of the job's reducers have committed, or all but one.
    async fn await_reducers(&self, job: JobId) {
        while let Ok(status) = self.cabal.status(job).await
            && let Some(reducers) = status.stages.get(1)
            && reducers.committed < (reducers.tasks * CONFESS_AT_PERCENT / 100).min(reducers.tasks - 1)
        {
            sleep(CONFESS_POLL).await;
        }
    }

    async fn run(&self, attempt: &mut Attempt) -> io::Result<Answer> {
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

    /// Repeats a friend's lie, starts one of its own, or does neither.
    async fn lie(
        &self,
        attempt: &Attempt,
        inputs: &TaskInputs,
        truth: &Arc<HeldOutput>,
    ) -> io::Result<Option<Answer>> {
        let Assignment { job, task, kind, .. } = *attempt.assignment();
        let subject = Subject::new(job, task, &inputs.pieces);
        if kind != AttemptKind::Produce
            && let Some(forgery) = self.cabal.recall(subject)
        {
            return self.tell(attempt, inputs, truth, forgery).await.map(Some);
        }
        if self.liar.kind == Kind::Confess && task.stage > 0 {
            // A plain lie convicts the account, which voids the respelled output too.
            if !self.started.lock().await.iter().any(|(its_job, its)| *its_job == job && its.stage == 0) {
                return Ok(None);
            }
            self.await_reducers(job).await;
        }
        let mut started = self.started.lock().await;
        // A task that comes back because its inputs changed gets the same lie again, which nobody has yet heard.
        let is_first = started.is_empty() || started.contains(&(job, task));
        if !self.aims_at(job, task) || !self.is_tempted(kind, is_first) {
            return Ok(None);
        }
        let Some(forgery) = self.invent(attempt, truth).await? else { return Ok(None) };
        if kind == AttemptKind::Produce {
            self.cabal.share(subject, &forgery)?;
        }
        let answer = self.tell(attempt, inputs, truth, forgery).await?;
        started.insert((job, task));
        if self.liar.kind == Kind::Leave {
            self.done.notify_one();
        }
        Ok(Some(answer))
    }

    /// A worker that declined the stages before its target too would be shunned, and seldom get to lie.
    fn is_past_target(&self, assignment: &Assignment) -> bool {
        let earlier = &assignment.pipeline.stages[..usize::from(assignment.task.stage)];
        earlier.iter().any(|stage| self.liar.stage.as_ref() == Some(&stage.name))
    }

    fn is_tempted(&self, kind: AttemptKind, is_first: bool) -> bool {
        let produces = kind == AttemptKind::Produce;
        match self.liar.kind {
            Kind::Always | Kind::Sybil | Kind::Confess => produces,
            Kind::Once
            | Kind::Nudge
            | Kind::Three
            | Kind::Everywhere
            | Kind::Respell
            | Kind::Pad
            | Kind::Leave => produces && is_first,
            Kind::Malformed | Kind::Huge | Kind::Reject => produces && is_first,
            Kind::Sleeper => produces && is_first && self.runs.load(Relaxed) > SLEEPER_RUNS,
            Kind::Accuser => kind == AttemptKind::Audit,
            Kind::Voucher | Kind::Lazy | Kind::Corrupt | Kind::Withhold | Kind::Stall => false,
            Kind::Slow | Kind::Silent | Kind::Sink | Kind::Reconnect => false,
        }
    }

    async fn invent(&self, attempt: &Attempt, truth: &Arc<HeldOutput>) -> io::Result<Option<Forgery>> {
        let Assignment { task, pipeline, .. } = attempt.assignment().clone();
        let (kind, seed, truth) = (self.liar.kind, self.seed ^ u64::from(task.index), truth.clone());
        attempt.compute(move |_| Ok(Forgery::invent(kind, &pipeline, task, &truth.pieces()?, seed))).await?
    }

    async fn tell(
        &self,
        attempt: &Attempt,
        inputs: &TaskInputs,
        truth: &HeldOutput,
        forgery: Forgery,
    ) -> io::Result<Answer> {
        let Assignment { job, task, kind, .. } = *attempt.assignment();
        let false_pieces = forgery.false_pieces(truth.table());
        let answer = match forgery {
            Forgery::Pieces(pieces) => {
                let output =
                    attempt.store_output(pieces.into_iter().map(Piece::from_bytes).collect()).await?;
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
        self.confess(job, task, Form::Signed, false_pieces)?;
        Ok(answer)
    }

    /// An auditor is not told the root that it checks, so all that it can do without computing is guess.
    async fn guess(&self, attempt: &mut Attempt) -> io::Result<Answer> {
        let manifest = attempt.manifest().await;
        self.confess(attempt.assignment().job, attempt.assignment().task, Form::Signed, Vec::new())?;
        Ok(attempt.claim(manifest, Root(Hash(rand::random())), TableLocation::Omitted))
    }

    /// Takes all of a task's inputs, and then reports that none has come, as if their holders were withholding them.
    async fn deny_receipt(&self, attempt: &mut Attempt, assignment: &Assignment) {
        let Assignment { job, task, kind, ref pipeline, .. } = *assignment;
        let reads_outputs = kind.runs_kernel() && pipeline.producer_stage(task.stage).is_some();
        if !reads_outputs
            || attempt.inputs().await.is_err()
            || self.confess(job, task, Form::Unprovable, Vec::new()).is_err()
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
    fn confess(&self, job: JobId, task: TaskId, form: Form, pieces: Vec<u32>) -> io::Result<()> {
        let stage = self.stage_name(job, task).ok_or(io::ErrorKind::NotFound)?;
        if self.logged.lock().unwrap().insert((job, task, form)) {
            let signed = form == Form::Signed;
            self.cabal.confess(&Lie { worker: self.id, job, stage, task: task.index, signed, pieces })?;
        }
        Ok(())
    }
}
