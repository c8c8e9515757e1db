//! Workers' messages, all the way through a leader: decoding, validation, the scheduler and the ledger.
//!
//! A panic in the scheduler would kill each leader in turn, and one in the ledger every coordinator at once.
//!
//! Random bytes would seldom name an open attempt, and never carry a valid signature. So an input is a list of
//! [`Step`]s. A hostile worker starts from the message that an honest one would send, edits its bytes, and signs the
//! outcome with its own key. The notary and one of the workers are honest.

use std::{
    collections::BTreeMap,
    sync::{Arc, LazyLock},
    time::Duration,
};

use assay_commitment::{Hash, NodeId, PieceRef, PieceTable, Root};
use assay_dataflow::{Edge, Extra, JobId, Pipeline, ProgramRef, ProofMethod, Risk, Stage, TaskId};
use assay_ledger::{Admin, AuditPolicy, Command, Ending, Ledger, Submission, Upload};
use assay_protocol::{
    Answer, Assignment, AttemptId, AttemptKind, Build, Commitment, FailureKind, Finding, Holding,
    INLINE_PIECES_MAX, Inventory, Member, Missing, Peer, Progress, Report, Roster, TableAck, TableLocation,
    ToCoordinator, ToRunner,
};
use assay_scheduler::{Effect, Scheduler, SchedulerEvent, TermStart};
use serde::{Deserialize, Serialize};

use crate::{Edit, FuzzTarget, decode_each, encode, key};

pub const JOB: JobId = JobId(1);
/// The numbers of the runners' keys. The workers after the honest one are hostile.
const NOTARY: u8 = 1;
const HONEST: u8 = 2;
const LAST_WORKER: u8 = 5;
const PIPELINES: u8 = 3;
const STEPS_MAX: usize = 300;

pub static ROSTER: LazyLock<Roster> = LazyLock::new(|| {
    let notary = Member { name: "notary".into(), peer: peer(NOTARY), url: "https://notary.test".into() };
    Roster::new(key(0).id(), Vec::new(), vec![notary])
});

/// The first byte chooses the job's pipeline. The honest worker must never be convicted, and a job that has no full
/// audit must never finalize with a false output. An input counts as accepted if the job finalizes.
pub const SESSION: FuzzTarget = FuzzTarget {
    name: "session",
    seeds: || {
        (0..PIPELINES)
            .flat_map(|choice| [seed(choice, false), seed(choice, true), literal_seed(choice)])
            .collect()
    },
    run: |input| FuzzedLeader::play(input).is_finalized(),
};

/// What happens next. `attempt` chooses among the open attempts, and `worker` among the hostile workers.
#[derive(Serialize, Deserialize)]
enum Step {
    /// An attempt ends honestly.
    Finish {
        attempt: u8,
    },
    /// A hostile worker answers with a well-formed false output, whose first piece it claims to have this size.
    Lie {
        attempt: u8,
        bytes: u64,
    },
    /// A hostile worker sends an edited report about an attempt: its outcome, its progress or its failure.
    Report {
        attempt: u8,
        kind: u8,
        edits: Vec<Edit>,
    },
    /// A hostile worker sends an edited inventory.
    Inventory {
        worker: u8,
        edits: Vec<Edit>,
    },
    /// A hostile worker sends any bytes.
    Send {
        worker: u8,
        bytes: Vec<u8>,
    },
    Disconnect {
        worker: u8,
    },
    Wait {
        seconds: u16,
    },
    /// A new leader starts from a snapshot of the ledger.
    FailOver,
}

/// A leader with its scheduler and ledger, and what its runners have been given.
struct FuzzedLeader {
    ledger: Ledger,
    /// Every command that the ledger has applied.
    log: Vec<Command>,
    scheduler: Scheduler,
    term: u64,
    /// Since the leader was elected.
    now: Duration,
    /// The open attempts, each with the number of its runner.
    attempts: BTreeMap<AttemptId, (u8, Assignment)>,
    holdings: Vec<(u8, Holding)>,
    /// The piece table behind each root that a runner has made.
    tables: BTreeMap<Root, PieceTable>,
}

impl FuzzedLeader {
    fn play(input: &[u8]) -> Self {
        let (&choice, steps) = input.split_first().unwrap_or((&0, &[]));
        let mut leader = Self::new(choice);
        decode_each(steps).take(STEPS_MAX).for_each(|step| leader.take(step));
        leader
    }

    fn new(choice: u8) -> Self {
        let log = opening_commands(choice);
        let mut ledger = Ledger::default();
        log.iter().for_each(|command| _ = ledger.apply(command.clone(), &mut Vec::new()));
        let scheduler = scheduler(1, &ledger);
        let (now, attempts, holdings, tables) = Default::default();
        let mut leader = Self { ledger, log, scheduler, term: 1, now, attempts, holdings, tables };
        leader.connect_all();
        leader
    }

    fn take(&mut self, step: Step) {
        let hostile = |worker: u8| HONEST + 1 + worker % (LAST_WORKER - HONEST);
        match step {
            Step::Finish { attempt } => {
                let Some((runner, assignment)) = self.attempt(attempt, |_| true) else { return };
                let report = self.outcome(runner, &assignment, None);
                self.send(runner, ToCoordinator::Report(report), &[]);
            }
            Step::Lie { attempt, bytes } => {
                let Some((runner, assignment)) = self.attempt(attempt, |runner| runner > HONEST) else {
                    return;
                };
                let report = self.outcome(runner, &assignment, Some(bytes));
                self.send(runner, ToCoordinator::Report(report), &[]);
            }
            Step::Report { attempt, kind, edits } => {
                let Some((runner, assignment)) = self.attempt(attempt, |runner| runner > HONEST) else {
                    return;
                };
                let (attempt, mut missing) =
                    (assignment.attempt, Missing::all(assignment.sources.len() as u32));
                missing.set(0, 1000);
                let report = match kind % 3 {
                    0 => self.outcome(runner, &assignment, None),
                    1 => Report::Progress(vec![Progress { attempt, missing }]),
                    _ => Report::GaveUp { attempt, error: FailureKind::Machine.because("why") },
                };
                self.send(runner, ToCoordinator::Report(report), &edits);
            }
            Step::Inventory { worker, edits } => {
                self.send(hostile(worker), self.inventory(hostile(worker)), &edits)
            }
            Step::Send { worker, bytes } => self.receive(hostile(worker), &bytes),
            Step::Disconnect { worker } => self.handle(SchedulerEvent::Gone(key(hostile(worker)).id())),
            Step::Wait { seconds } => {
                self.now += Duration::from_secs(seconds.into());
                self.settle();
            }
            Step::FailOver => {
                self.ledger = postcard::from_bytes(&encode(&self.ledger)).expect("a snapshot loads");
                (self.term, self.now) = (self.term + 1, Duration::ZERO);
                self.scheduler = scheduler(self.term, &self.ledger);
                self.connect_all();
            }
        }
    }

    fn attempt(&self, choice: u8, is_by: fn(u8) -> bool) -> Option<(u8, Assignment)> {
        self.attempts.values().filter(|(runner, _)| is_by(*runner)).cycle().nth(choice.into()).cloned()
    }

    fn connect_all(&mut self) {
        (NOTARY..=LAST_WORKER).for_each(|runner| self.send(runner, self.inventory(runner), &[]));
    }

    fn inventory(&self, runner: u8) -> ToCoordinator {
        let own = self.attempts.values().filter(|(owner, _)| *owner == runner);
        let running =
            own.map(|(_, assignment)| key(0).sign(assignment.capability(key(runner).id(), 0))).collect();
        let holding =
            self.holdings.iter().filter(|(owner, _)| *owner == runner).map(|&(_, held)| held).collect();
        ToCoordinator::Inventory(Inventory {
            peer: peer(runner),
            cores: 2,
            disk_bytes: 1 << 40,
            offer: Default::default(),
            running,
            holding,
        })
    }

    fn send(&mut self, runner: u8, message: ToCoordinator, edits: &[Edit]) {
        let mut bytes = encode(&message);
        edits.iter().for_each(|edit| edit.apply(&mut bytes));
        self.receive(runner, &bytes);
    }

    /// What a coordinator's session does with a frame.
    fn receive(&mut self, number: u8, frame: &[u8]) {
        let runner = key(number).id();
        let Ok(mut message) = assay_https::decode(frame) else {
            return self.handle(SchedulerEvent::Gone(runner));
        };
        if let ToCoordinator::Report(Report::Answer(answer)) = &mut message {
            answer.commitment = key(number).sign(answer.commitment.body.clone());
        }
        if !futures::executor::block_on(assay_coordinator::fuzzing::validate(&ROSTER, runner, &mut message)) {
            assert!(number > HONEST, "an honest runner's message is refused");
            return self.handle(SchedulerEvent::Gone(runner));
        }
        match message {
            ToCoordinator::Inventory(inventory) => {
                let build = Arc::new(Build::current([("fuzz", 1)]));
                self.handle(SchedulerEvent::Present { runner, notary: number == NOTARY, build, inventory });
            }
            ToCoordinator::Report(report) => self.handle(SchedulerEvent::Report { runner, report }),
            _ => {}
        }
    }

    fn handle(&mut self, event: SchedulerEvent) {
        self.scheduler.handle(&self.ledger, self.now, event);
        self.settle();
    }

    /// Steps the scheduler, and carries out its effects, until it proposes no more.
    fn settle(&mut self) {
        for _ in 0..100 {
            let mut events = Vec::new();
            for effect in self.scheduler.step(&self.ledger, self.now) {
                match effect {
                    Effect::Assign { to, assignment } => {
                        self.attempts.insert(assignment.attempt, (number_of(to), assignment));
                    }
                    Effect::Send { to, message: ToRunner::End(attempt) } => {
                        self.attempts
                            .retain(|&id, (runner, _)| id != attempt || !to.contains(&key(*runner).id()));
                    }
                    Effect::Propose { proposal, command } => {
                        let mut changes = Vec::new();
                        let outcome = Some(self.apply(command, &mut changes));
                        events.extend(changes.into_iter().map(SchedulerEvent::Changed));
                        events.push(SchedulerEvent::Decided { proposal, outcome });
                    }
                    _ => {}
                }
            }
            if events.is_empty() {
                return drop(self.scheduler.activity());
            }
            events.into_iter().for_each(|event| self.scheduler.handle(&self.ledger, self.now, event));
        }
        panic!("the scheduler fills the log, although nothing happens");
    }

    fn apply(&mut self, command: Command, changes: &mut Vec<assay_ledger::Change>) -> assay_ledger::Outcome {
        let has_false_result = self.ledger.running_job(JOB).is_some_and(|job| {
            let is_audited = job
                .pipeline
                .stages
                .iter()
                .any(|stage| matches!(stage.proof_method, ProofMethod::FullAudit(_)));
            !is_audited
                && job
                    .persisted_outputs(0)
                    .any(|kept| kept.root != table(&job.pipeline, kept.task, None).root())
        });
        self.log.push(command.clone());
        let outcome = self.ledger.apply(command, changes);
        assert!(!(has_false_result && self.is_finalized()), "a false result is final");
        let is_of_hostile = |conviction: &assay_ledger::Conviction| number_of(conviction.worker()) > HONEST;
        assert!(self.ledger.convictions().iter().all(is_of_hostile), "an honest worker is convicted");
        outcome
    }

    fn is_finalized(&self) -> bool {
        matches!(self.ledger.job(JOB).unwrap().ending, Some(Ending::Finalized { .. }))
    }

    /// The report with which an attempt ends. A task's true output does not depend on its inputs here, and a seal
    /// holds exactly for the true output.
    fn outcome(&mut self, runner: u8, assignment: &Assignment, lie: Option<u64>) -> Report {
        let &Assignment { attempt, task, kind, tally_round, .. } = assignment;
        let give_up = Report::GaveUp { attempt, error: FailureKind::InputsUnreachable.because("not there") };
        let Some(job) = self.ledger.running_job(JOB) else { return give_up };
        let (revision, manifest) = (job.revision, job.manifest(task));
        let root = assignment.sources.first().map_or(Root::REJECTED, |source| source.root);
        let is_true = root == table(&job.pipeline, task, None).root();
        let finding = match (kind, manifest) {
            (AttemptKind::Produce | AttemptKind::Audit | AttemptKind::Restore, Some(manifest)) => {
                return Report::Answer(self.answer(runner, assignment, manifest, lie));
            }
            (AttemptKind::Adjudicate, Some(manifest)) => {
                let is_false = |producer: &TaskId| {
                    job.task(*producer).root() != Some(table(&job.pipeline, *producer, None).root())
                };
                let liars = job.pipeline.producers(task).filter(is_false).map(|producer| producer.index);
                let blame = assignment.diagnose.then(|| liars.collect());
                Finding::Ran {
                    answer: self.answer(runner, assignment, manifest, None),
                    blame,
                    rejection: None,
                }
            }
            (AttemptKind::Copy, _) => return Report::Copied { attempt, root },
            (AttemptKind::SpotCheck, _) => Finding::SpotChecked { root, passed: is_true },
            (AttemptKind::Seal, _) => Finding::Sealed { root, tally_round, holds: is_true },
            (AttemptKind::Persist, _) => Finding::Persisted { root },
            (AttemptKind::Publish, _) => {
                Finding::Published { revision, root: root.0, listing: PieceRef::of(&[]), bytes: 0 }
            }
            _ => return give_up,
        };
        Report::Finding { attempt, finding }
    }

    fn answer(
        &mut self,
        runner: u8,
        assignment: &Assignment,
        manifest: Hash,
        lie: Option<u64>,
    ) -> Box<Answer> {
        let &Assignment { job, task, attempt, replaces, ref pipeline, .. } = assignment;
        let table = table(pipeline, task, lie);
        let (root, pieces, bytes) = (table.root(), table.0.len() as u32, table.bytes());
        self.holdings.push((runner, Holding { job, task, root, kept: Default::default() }));
        self.tables.insert(root, table.clone());
        let changed =
            replaces.and_then(|earlier| Some((earlier, table.changed_since(self.tables.get(&earlier)?))));
        let commitment =
            Commitment { job, task, attempt, program: pipeline.program.digest(), manifest, root };
        let table = match pieces {
            ..=INLINE_PIECES_MAX => TableLocation::Inline(table),
            _ => TableLocation::Stored(Box::new(key(NOTARY).sign(TableAck {
                job,
                root,
                pieces,
                bytes,
                witness_bytes: 0,
                changed,
            }))),
        };
        Box::new(Answer { commitment: key(runner).sign(commitment), table })
    }
}

fn scheduler(term: u64, ledger: &Ledger) -> Scheduler {
    Scheduler::new(
        TermStart { term, predecessors: (0..term).collect(), seed: [term as u8; 32], unix_time: 0 },
        ledger,
    )
}

fn peer(number: u8) -> Peer {
    Peer::open(key(number).id(), vec![([127, 0, 0, number], 1).into()])
}

fn number_of(id: NodeId) -> u8 {
    (NOTARY..=LAST_WORKER).find(|&number| key(number).id() == id).expect("only our runners have sessions")
}

/// A task's true piece table, or a false one whose first piece has the size `lie`.
fn table(pipeline: &Pipeline, task: TaskId, lie: Option<u64>) -> PieceTable {
    let name = |piece| PieceRef { hash: Hash::of(&encode(&(task, piece))), bytes: 1000 };
    let mut table = PieceTable((0..pipeline.pieces(task)).map(name).collect());
    lie.into_iter().for_each(|bytes| table.0[0] = PieceRef { hash: Hash([1; 32]), bytes });
    table
}

/// One of three pipelines: like the k-mer job's, fully audited, or with a submitter's own seal and no limit on sizes.
pub fn pipeline(choice: u8) -> Pipeline {
    let stage = |tasks, edge, proof_method, extras| Stage {
        name: "stage".into(),
        tasks,
        edge,
        extras,
        output_bytes_max: 1 << 40,
        budget: None,
        proof_method,
    };
    let (attachments, seals) = Default::default();
    let mut program =
        ProgramRef { name: "fuzz".into(), version: 1, params: String::new(), attachments, seals };
    let files = vec![Extra::File("{}".into())];
    let stages = match choice % PIPELINES {
        0 => vec![
            stage(2, Edge::FanIn, ProofMethod::NextSeal, vec![]),
            stage(5, Edge::AllToAll, ProofMethod::Seal, vec![Extra::Witness]),
            stage(5, Edge::FanOut, ProofMethod::Seal, files),
            stage(1, Edge::FanIn, ProofMethod::NotaryRun, vec![Extra::Root]),
        ],
        1 => vec![
            stage(2, Edge::FanIn, ProofMethod::FullAudit(2), vec![]),
            stage(2, Edge::AllToAll, ProofMethod::FullAudit(1), files),
        ],
        _ => {
            let module = PieceRef::of(b"module");
            (program.attachments, program.seals) = (vec![module], vec![module.hash]);
            let stages = [
                stage(2, Edge::FanIn, ProofMethod::NextSeal, vec![]),
                stage(3, Edge::AllToAll, ProofMethod::Seal, files),
            ];
            stages.map(|stage| Stage { output_bytes_max: u64::MAX, ..stage }).into()
        }
    };
    Pipeline { program, parts: 2, input_ends: Vec::new(), stages, risk: Risk::default() }
}

/// Enrols the workers, each with an account of its own, and submits the job.
fn opening_commands(choice: u8) -> Vec<Command> {
    let enrol = |number: u8| {
        let invitation = Hash([number; 32]);
        let invite = Admin::Invite { invitation, account: number.to_string(), expires: None };
        [Command::Admin(invite), Command::Enroll { worker: key(number).id(), invitation, at: 0 }]
    };
    let (pipeline, parts) = (pipeline(choice), vec![PieceRef::of(b"one"), PieceRef::of(b"two")]);
    let (draft, fingerprint) = (Arc::new(pipeline.clone()), Hash([0; 32]));
    let upload = Upload {
        job: JOB,
        owner: "ada".into(),
        key: "key".into(),
        fingerprint,
        draft,
        opened: 0,
        expected_bytes: 0,
        sources: Vec::new(),
    };
    let submission = Submission::bare(JOB, pipeline, parts, AuditPolicy::Weighted);
    let submit = [Command::Open(upload.into()), Command::Submit(submission.into())];
    (HONEST..=LAST_WORKER).flat_map(enrol).chain(submit).collect()
}

/// Steps that take a job to its end. With `lies`, they also show the fuzzer each thing that a hostile worker can do.
fn seed(choice: u8, lies: bool) -> Vec<u8> {
    let (mut leader, mut input) = (FuzzedLeader::new(choice), vec![choice]);
    for turn in (0..STEPS_MAX).map(|turn| turn as u8) {
        let step = match turn {
            _ if leader.is_finalized() => break,
            2 | 9 if lies => Step::Lie { attempt: 0, bytes: 999 },
            3..6 if lies => Step::Report { attempt: 0, kind: turn, edits: Edit::harmless() },
            10 if lies => Step::Inventory { worker: 1, edits: vec![Edit::Number { at: 41, value: 4 }] },
            6 if lies => Step::Disconnect { worker: 0 },
            7 if lies => Step::Inventory { worker: 0, edits: Edit::harmless() },
            8 if lies => {
                Step::Send { worker: 1, bytes: encode(&ToCoordinator::Report(Report::DiskLimit(1 << 30))) }
            }
            12 if lies => Step::FailOver,
            _ if leader.attempts.is_empty() => Step::Wait { seconds: 30 },
            _ => Step::Finish { attempt: 0 },
        };
        input.extend(encode(&step));
        leader.take(step);
    }
    input
}

/// Like an honest seed, but the hostile workers' messages are written out in it. The fuzzer then mutates their fields
/// directly, where an [`Edit`] has to hit them by luck.
fn literal_seed(choice: u8) -> Vec<u8> {
    let (mut leader, mut input) = (FuzzedLeader::new(choice), vec![choice]);
    let mut has_sent_all_kinds = false;
    while !leader.is_finalized() {
        let steps = match leader.attempt(0, |_| true) {
            None => vec![Step::Wait { seconds: 30 }],
            Some((..=HONEST, _)) => vec![Step::Finish { attempt: 0 }],
            Some((runner, assignment)) => {
                let Assignment { job, task, attempt, .. } = assignment;
                let mut messages = vec![ToCoordinator::Report(leader.outcome(runner, &assignment, None))];
                if !std::mem::replace(&mut has_sent_all_kinds, true) {
                    let progress = Report::Progress(vec![Progress { attempt, missing: Missing::all(2) }]);
                    let (inventory, dropped) = (leader.inventory(runner), Report::Dropped { job, task });
                    messages.insert(0, ToCoordinator::Report(progress));
                    messages.extend([inventory.clone(), ToCoordinator::Report(dropped), inventory]);
                }
                let send = |message| Step::Send { worker: runner - HONEST - 1, bytes: encode(message) };
                messages.iter().map(send).collect()
            }
        };
        for step in steps {
            input.extend(encode(&step));
            leader.take(step);
        }
        assert!(input.len() < 100_000, "an honest job does not end");
    }
    input
}

/// The log of each seed's run.
pub fn logs() -> impl Iterator<Item = Vec<Command>> {
    (SESSION.seeds)().into_iter().map(|seed| FuzzedLeader::play(&seed).log)
}
