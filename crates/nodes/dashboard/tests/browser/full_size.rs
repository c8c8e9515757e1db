//! A ledger at the size of the Tidewater job, part of the way through, just after a mapper's late conviction.

use assay_commitment::{Hash, PieceRef, PieceTable, Root, SecretKey, Signed};
use assay_dataflow::{Edge, Extra, JobId, Pipeline, ProgramRef, ProofMethod, Risk, Stage, TaskId};
use assay_ledger::{Admin, Command, Ledger, Outcome, Submission, Upload};
use assay_protocol::{
    Answer, AttemptId, AttemptKind, Commitment, Finding, INLINE_PIECES_MAX, TableAck, TableLocation,
};

pub const JOB: JobId = JobId(0x7a11_e5ca_1e00_0001);
pub const LIAR: &str = "<img src=x onerror=alert(1)>";
const ACCOUNTS: u32 = 25_000;
pub const NOW: u64 = 1_800_000_000;

pub fn ledger() -> Ledger {
    let mut grid = Grid(Ledger::default(), JOB);
    for number in 0..ACCOUNTS {
        let account = if number == 0 { LIAR.into() } else { format!("volunteer-{number}") };
        let invitation = Hash::of(&number.to_le_bytes());
        grid.apply(Command::Admin(Admin::Invite { invitation, account, expires: None }));
    }
    let [liar, honest, notary] = [0, 1, 2].map(|number| grid.enroll(number));
    grid.submit();

    let lie = TaskId::new(0, 700);
    let started = pipeline().tasks().take(4000 + 150_000).collect::<Vec<_>>();
    for task in started {
        let answer = grid.answer(if task == lie { &liar } else { &honest }, task, None);
        grid.apply(Command::Answer { answer, kind: AttemptKind::Produce });
    }
    let answer = grid.answer(&notary, lie, Some(vec![90, 310, 640]));
    let finding = Finding::Ran { answer, blame: None, rejection: None };
    grid.apply(Command::Finding { job: JOB, task: lie, finding, at: NOW });
    let answer = grid.answer(&honest, TaskId::new(1, 310), Some((0..197).collect()));
    grid.apply(Command::Answer { answer, kind: AttemptKind::Produce });
    grid.0
}

/// A worker has an output in [`JOB`] when it is convicted of a lie in another job.
pub fn ledger_with_a_lie_elsewhere() -> Ledger {
    let (mut grid, other, task) = (Grid(Ledger::default(), JOB), JobId(2), TaskId::new(0, 0));
    let [liar, notary] = [0_u32, 1].map(|number| {
        let (invitation, account) = (Hash::of(&number.to_le_bytes()), format!("volunteer-{number}"));
        grid.apply(Command::Admin(Admin::Invite { invitation, account, expires: None }));
        grid.enroll(number)
    });
    for job in [JOB, other] {
        grid.1 = job;
        grid.submit();
        grid.apply(Command::Answer { answer: grid.answer(&liar, task, None), kind: AttemptKind::Produce });
    }
    let answer = grid.answer(&notary, task, Some(vec![0]));
    let finding = Finding::Ran { answer, blame: None, rejection: None };
    grid.apply(Command::Finding { job: other, task, finding, at: NOW });
    grid.0
}

fn pipeline() -> Pipeline {
    let stage = |name: &str, tasks, edge, proof_method, extras| Stage {
        name: name.into(),
        tasks,
        edge,
        proof_method,
        extras,
        output_bytes_max: u64::MAX,
        budget: None,
    };
    let params = r#"{"k":31,"min_count":2}"#.into();
    Pipeline {
        program: ProgramRef {
            name: "tidewater".into(),
            version: 1,
            params,
            attachments: vec![],
            seals: Vec::new(),
        },
        parts: 2000,
        input_ends: Vec::new(),
        risk: Risk::default(),
        stages: vec![
            stage("count", 2000, Edge::FanIn, ProofMethod::NextSeal, vec![]),
            stage("shuffle", 2000, Edge::AllToAll, ProofMethod::Seal, vec![]),
            stage("graph", 394_000, Edge::FanOut, ProofMethod::Seal, vec![]),
            stage("summarize", 2000, Edge::FanIn, ProofMethod::NotaryRun, vec![Extra::File("{}".into())]),
        ],
    }
}

/// A ledger, and the job that the commands are for.
struct Grid(Ledger, JobId);

/// The ledger keeps signatures and does not check them, so these are blank.
struct Worker(assay_commitment::NodeId);

impl Worker {
    fn sign<T>(&self, body: T) -> Signed<T> {
        Signed { body, signer: self.0, signature: [Hash([0; 32]); 2] }
    }
}

impl Grid {
    fn apply(&mut self, command: Command) {
        let outcome = self.0.apply(command, &mut Vec::new());
        assert!(matches!(outcome, Outcome::Done | Outcome::Opened(_)), "{outcome:?}");
    }

    fn enroll(&mut self, number: u32) -> Worker {
        let invitation = Hash::of(&number.to_le_bytes());
        let worker = SecretKey::from_bytes(invitation.0).id();
        self.apply(Command::Enroll { worker, invitation, at: NOW });
        Worker(worker)
    }

    fn submit(&mut self) {
        let (key, fingerprint, draft) = (self.1.to_string(), Hash::of(b""), pipeline().into());
        self.apply(Command::Open(Box::new(Upload {
            expected_bytes: 0,
            sources: Vec::new(),
            job: self.1,
            key,
            fingerprint,
            draft,
            owner: String::new(),
            opened: NOW,
        })));
        self.apply(Command::Submit(Box::new(Submission {
            program_files: Vec::new(),
            job: self.1,
            pipeline: pipeline(),
            parts: vec![PieceRef::of(b"reads"); 2000],
            inputs: vec![],
            audits: Default::default(),
            at: NOW,
            name: Some("Estuary survey".into()),
        })));
    }

    /// A task's first output, or else one that differs from that in the `changed` pieces.
    fn answer(&self, worker: &Worker, task: TaskId, changed: Option<Vec<u32>>) -> Box<Answer> {
        let job = self.0.job(self.1).unwrap();
        let (pieces, first) = (job.pipeline.pieces(task), PieceTable(vec![PieceRef::of(b"first")]));
        let attempt = AttemptId(changed.is_some().into());
        let root = if changed.is_some() { Root(Hash::of(b"second")) } else { first.root() };
        let changed = changed.map(|pieces| (first.root(), pieces));
        let table = match pieces {
            ..=INLINE_PIECES_MAX => TableLocation::Inline(first),
            _ => TableLocation::Stored(
                worker
                    .sign(TableAck { job: self.1, root, pieces, bytes: 3 << 30, witness_bytes: 0, changed })
                    .into(),
            ),
        };
        let (program, manifest) = (job.pipeline.program.digest(), job.manifest(task).unwrap());
        let commitment = worker.sign(Commitment { job: self.1, task, attempt, program, manifest, root });
        Box::new(Answer { commitment, table })
    }
}
