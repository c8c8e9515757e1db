//! The policies one at a time, on states that are built by hand.
//!
//! The simulator shows what the policies achieve together. But they overlap, so a whole job often ends in good time with
//! one of them broken. These tests pin down the rules on which trust and the bound on delay rest.

mod audits;
mod backstop;
mod caps;
mod claims;
mod eviction;
mod idle_fleet;
mod inflow;
mod inventory;
mod needs;
mod placement;
mod prefetch;
mod probation;
mod redo;
mod retry;
mod standstill;
mod suspects;
mod sybils;
mod takeover;
mod unpacked;

use std::{sync::Arc, time::Duration};

use assay_commitment::{Hash, NodeId, PieceRef, PieceTable, Root, Signed};
use assay_dataflow::{Edge, Extra, JobId, Pipeline, ProgramRef, ProofMethod, Risk, Stage, TaskId};
use assay_ledger::{
    AccountId, Action, Admin, AuditPolicy, Command, Job, Ledger, Order, Outcome, Submission, Upload,
};
use assay_protocol::{
    Answer, AttemptId, AttemptKind, Build, Commitment, Finding, INLINE_PIECES_MAX, Peer, TableAck,
    TableLocation,
};

use crate::{
    TermStart,
    state::{AttemptState, RunnerState, StageState, State},
    step::attempts,
};

const JOB: JobId = JobId(1);
const MAPPER: TaskId = TaskId::new(0, 0);
const REDUCER: TaskId = TaskId::new(1, 0);
const SHARD: TaskId = TaskId::new(2, 0);
const NOTARY: u8 = 255;
const MB: u64 = 1_000_000;
/// The size of each mapper's input.
const PART_BYTES: u64 = 5 * MB;
const DISK_BYTES: u64 = 100_000 * MB;

/// A ledger with one job, and a leader's state. Workers 0 to 7 are here, each with the account of its number, and a notary.
struct Fixture {
    ledger: Ledger,
    state: State,
    /// A copy of the ledger's job. A test may change its figures, to stand for tasks that it did not run.
    job: Job,
}

fn node(number: u8) -> NodeId {
    NodeId::from_bytes([number; 32])
}

fn seconds(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

fn build(program_version: u32) -> Arc<Build> {
    Arc::new(Build::current([("test", program_version)]))
}

/// Mappers, reducers and shards, with `width` tasks each.
fn pipeline(width: u32, proof_methods: [ProofMethod; 3]) -> Pipeline {
    let shapes = [
        (Edge::FanIn, vec![]),
        (Edge::AllToAll, vec![]),
        (Edge::FanOut, vec![Extra::File("shard/{}".into())]),
    ];
    let stage = |((edge, extras), proof_method)| Stage {
        name: "stage".into(),
        tasks: width,
        edge,
        extras,
        output_bytes_max: u64::MAX / 2,
        budget: None,
        proof_method,
    };
    let (name, params) = ("test".into(), String::new());
    let program = ProgramRef { name, version: 1, params, attachments: Vec::new(), seals: Vec::new() };
    let stages = shapes.into_iter().zip(proof_methods).map(stage).collect();
    Pipeline { program, parts: width, input_ends: Vec::new(), stages, risk: Risk::default() }
}

fn upload(pipeline: &Pipeline) -> Upload {
    let (key, owner, draft) = ("key".into(), String::new(), pipeline.clone().into());
    Upload {
        job: JOB,
        key,
        fingerprint: Hash([0; 32]),
        draft,
        owner,
        opened: 0,
        expected_bytes: 0,
        sources: Vec::new(),
    }
}

impl Fixture {
    fn sealed(width: u32) -> Self {
        Self::new(pipeline(width, [ProofMethod::NextSeal, ProofMethod::Seal, ProofMethod::Seal]))
    }

    /// Two auditors must agree with each output.
    fn fully_audited(width: u32) -> Self {
        Self::new(pipeline(width, [ProofMethod::FullAudit(2); 3]))
    }

    /// Its mappers declare scratch files of this size.
    fn with_scratch(bytes: u64) -> Self {
        let mut pipeline = pipeline(1, [ProofMethod::FullAudit(2); 3]);
        pipeline.program.params = format!(r#"{{"kernels": [{{"scratch_bytes": {bytes}}}, {{}}, {{}}]}}"#);
        Self::new(pipeline)
    }

    fn new(pipeline: Pipeline) -> Self {
        Self::unpacking(pipeline, PART_BYTES)
    }

    /// Each of its parts has this unpacked size.
    fn unpacking(pipeline: Pipeline, unpacked_bytes: u64) -> Self {
        let mut ledger = Ledger::default();
        let start = TermStart { term: 1, predecessors: Vec::new(), seed: [0; 32], unix_time: 1000 };
        let mut state = State::new(&start, &ledger);
        let upload = upload(&pipeline);
        let part = PieceRef { hash: Hash([0; 32]), bytes: PART_BYTES };
        let (parts, action) =
            (vec![part; pipeline.parts as usize], Action::NoteUnpacked(JOB, vec![(part, unpacked_bytes)]));
        let note =
            Order { token: Hash([0; 32]), request: Hash([0; 32]), edits_seen: 0, is_tagged: true, action };
        let audits = AuditPolicy::Fixed(0.0);
        let submission = Submission::bare(JOB, pipeline, parts, audits);
        for command in
            [Command::Open(upload.into()), Command::Order(note.into()), Command::Submit(submission.into())]
        {
            ledger.apply(command, &mut Vec::new());
        }
        let job = ledger.job(JOB).expect("the pipeline is valid").clone();
        state.open_job(&job);
        let mut fixture = Self { ledger, state, job };
        (0..8).for_each(|worker| fixture.add_worker(worker, worker));
        fixture.add_runner(NOTARY, None);
        fixture
    }

    #[track_caller]
    fn apply(&mut self, command: Command) {
        assert_eq!(self.ledger.apply(command, &mut Vec::new()), Outcome::Done);
        self.job = self.ledger.job(JOB).unwrap().clone();
    }

    fn add_worker(&mut self, worker: u8, account: u8) {
        let invitation = Hash([worker; 32]);
        self.apply(Command::Admin(Admin::Invite { invitation, account: account.to_string(), expires: None }));
        self.apply(Command::Enroll { worker: node(worker), invitation, at: 0 });
        self.add_runner(worker, Some(AccountId(account.into())));
    }

    fn add_runner(&mut self, runner: u8, account: Option<AccountId>) {
        let peer = Peer::open(node(runner), Vec::new());
        self.state.fleet.insert(peer, build(1), account, [0; 3], self.state.throughput.fleet());
        self.change(runner, |runner| (runner.cores, runner.disk_bytes) = (1, DISK_BYTES));
    }

    fn runner(&self, runner: u8) -> &RunnerState {
        self.state.fleet.get(node(runner)).unwrap()
    }

    fn change(&mut self, runner: u8, change: impl FnOnce(&mut RunnerState)) {
        self.state.fleet.update(node(runner), change);
    }

    fn stage(&mut self, task: TaskId) -> &mut StageState {
        self.state.stage_mut(JOB, task.stage)
    }

    /// A worker's signed output of about this size. Different sizes give different roots.
    fn answer(&self, worker: u8, task: TaskId, bytes: u64) -> Box<Answer> {
        fn sign<T>(body: T, signer: u8) -> Signed<T> {
            Signed { body, signer: node(signer), signature: [Hash([0; 32]); 2] }
        }
        let pieces = self.job.pipeline.pieces(task);
        let piece = PieceRef { hash: Hash([1; 32]), bytes: bytes / u64::from(pieces) };
        let table = PieceTable(vec![piece; pieces as usize]);
        let (root, program) = (table.root(), self.job.pipeline.program.digest());
        let table = if pieces <= INLINE_PIECES_MAX {
            TableLocation::Inline(table)
        } else {
            TableLocation::Stored(
                sign(TableAck { job: JOB, root, pieces, bytes, witness_bytes: 0, changed: None }, NOTARY)
                    .into(),
            )
        };
        let (attempt, manifest) = (AttemptId(worker.into()), self.job.manifest(task).unwrap());
        let commitment = sign(Commitment { job: JOB, task, attempt, program, manifest, root }, worker);
        Answer { commitment, table }.into()
    }

    /// The worker commits to an output of this size, and holds it.
    #[track_caller]
    fn commit(&mut self, worker: u8, task: TaskId, bytes: u64) {
        self.apply(Command::Answer { answer: self.answer(worker, task, bytes), kind: AttemptKind::Produce });
        self.hold(worker, task);
    }

    /// Worker 0 commits to every task of a stage.
    fn commit_stage(&mut self, stage: u8) {
        let tasks = self.job.pipeline.stage(stage).tasks;
        (0..tasks).for_each(|index| self.commit(0, TaskId::new(stage, index), MB));
        let summary = &mut self.state.stage_mut(JOB, stage).summary;
        (summary.all_committed, summary.all_current, summary.all_available) = (true, true, true);
    }

    fn hold(&mut self, runner: u8, task: TaskId) {
        let output = self.job.task(task).output.as_ref().unwrap();
        self.state.add_holder(JOB, task, node(runner), output.root, output.bytes);
        let soft = self.state.task_mut(JOB, task);
        (soft.is_held, soft.available) = (true, true);
    }

    fn root(&self, task: TaskId) -> Root {
        self.job.task(task).root().unwrap()
    }

    fn log_draw(&mut self, task: TaskId, auditors: &[u32]) {
        let auditors = auditors.iter().copied().map(AccountId).collect();
        self.apply(Command::Draw { job: JOB, task, root: self.root(task), auditors });
    }

    fn seal(&mut self, task: TaskId) {
        let finding = Finding::Sealed { root: self.root(task), tally_round: 0, holds: true };
        self.apply(Command::Finding { job: JOB, task, finding, at: 0 });
    }

    fn begin(&mut self, runner: u8, task: TaskId, kind: AttemptKind) -> AttemptId {
        self.state.last_attempt.0 += 1;
        let id = self.state.last_attempt;
        attempts::begin(&mut self.state, &self.job, task, kind, node(runner), id);
        id
    }

    fn attempt(&mut self, id: AttemptId) -> &mut AttemptState {
        self.state.attempts.get_mut(&id).unwrap()
    }
}
