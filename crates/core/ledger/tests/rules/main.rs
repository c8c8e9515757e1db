//! The ledger's rules, against commands that no well-behaved scheduler would send. Whole jobs run in `assay-sim`.

mod answers;
mod audits;
mod credit;
mod early;
mod intake;
mod joint_seals;
mod lineage;
mod proofs;
mod publication;
mod quotas;
mod standing;
mod verdicts;

use assay_commitment::{Hash, NodeId, PieceRef, PieceTable, Root, Signed};
use assay_dataflow::{Edge, Extra, JobId, Pipeline, ProgramRef, ProofMethod, Risk, Stage, TaskId};
use assay_ledger::{
    AccountId, Admin, AuditPolicy, CaughtBy, Command, Ending, Job, Ledger, Outcome, OutputStatus, Phase,
    Refusal, SealState, Silence, Submission, Task, Upload,
};
use assay_protocol::{Answer, AttemptId, AttemptKind, Commitment, Finding, StorageState, TableLocation};
use proptest::prelude::*;
use rand::{RngExt, SeedableRng, rngs::StdRng};

const JOB: JobId = JobId(1);
const FIRST: TaskId = TaskId::new(0, 0);
const LAST: TaskId = TaskId::new(1, 0);
const NOTARY: u8 = 99;
const TRUTH: u8 = 0;
const LIE: u8 = 1;

/// A job of two tasks, one reading the other, and workers 0 to 4, each with the account of that number.
struct Grid {
    ledger: Ledger,
    attempts: u64,
}

fn node(number: u8) -> NodeId {
    NodeId::from_bytes([number; 32])
}

fn table(variant: u8) -> PieceTable {
    PieceTable(vec![PieceRef::of(&[variant])])
}

fn pipeline(first: ProofMethod, last: ProofMethod) -> Pipeline {
    let stage = |edge, extras, proof_method| Stage {
        name: "stage".into(),
        tasks: 1,
        edge,
        extras,
        output_bytes_max: 9,
        budget: None,
        proof_method,
    };
    let program = ProgramRef {
        name: "test".into(),
        version: 1,
        params: String::new(),
        attachments: Vec::new(),
        seals: Vec::new(),
    };
    let stages = vec![stage(Edge::FanIn, vec![], first), stage(Edge::AllToAll, vec![Extra::Root], last)];
    Pipeline { program, parts: 0, input_ends: Vec::new(), stages, risk: Risk::default() }
}

/// A chain of stages, given as each one's width, edge and proof method. Only the last writes a result.
fn chain(stages: &[(u32, Edge, ProofMethod)]) -> Pipeline {
    let mut pipeline = pipeline(ProofMethod::NotaryRun, ProofMethod::NotaryRun);
    let model = pipeline.stages[0].clone();
    let stage = |&(tasks, edge, proof_method)| Stage { tasks, edge, proof_method, ..model.clone() };
    pipeline.stages = stages.iter().map(stage).collect();
    pipeline.stages.last_mut().unwrap().extras.push(Extra::File("{}".into()));
    pipeline
}

/// A table with one piece for each variant.
fn pieces(variants: &[u8]) -> PieceTable {
    PieceTable(variants.iter().map(|&variant| PieceRef::of(&[variant])).collect())
}

fn with_users_seal(mut pipeline: Pipeline) -> Pipeline {
    let module = PieceRef::of(b"module");
    (pipeline.program.attachments, pipeline.program.seals) = (vec![module], vec![module.hash]);
    pipeline
}

fn open(job: JobId, fingerprint: u8) -> Command {
    let draft = pipeline(ProofMethod::NotaryRun, ProofMethod::NotaryRun).into();
    Command::Open(
        Upload {
            job,
            key: "key".into(),
            fingerprint: Hash([fingerprint; 32]),
            draft,
            owner: String::new(),
            opened: 0,
            expected_bytes: 0,
            sources: Vec::new(),
        }
        .into(),
    )
}

impl Grid {
    fn new(first: ProofMethod, last: ProofMethod) -> Self {
        Self::running(pipeline(first, last))
    }

    /// The last stage has a seal that the submitter wrote.
    fn users(first: ProofMethod) -> Self {
        Self::running(with_users_seal(pipeline(first, ProofMethod::Seal)))
    }

    fn running(pipeline: Pipeline) -> Self {
        Self::running_on(pipeline, Vec::new())
    }

    fn running_on(pipeline: Pipeline, inputs: Vec<assay_program::InputSummary>) -> Self {
        let mut grid = Self { ledger: Ledger::default(), attempts: 0 };
        for worker in 0..5 {
            grid.invite(worker, worker, None);
            grid.enroll(worker, worker, 0);
        }
        let (draft, fingerprint) = (pipeline.clone().into(), Hash([0; 32]));
        grid.apply(Command::Open(
            Upload {
                job: JOB,
                key: "key".into(),
                fingerprint,
                draft,
                owner: String::new(),
                opened: 0,
                expected_bytes: 0,
                sources: Vec::new(),
            }
            .into(),
        ));
        let audits = AuditPolicy::Weighted;
        grid.apply(Command::Submit(
            Submission { inputs, ..Submission::bare(JOB, pipeline, vec![], audits) }.into(),
        ));
        grid
    }

    fn sealed() -> Self {
        Self::new(ProofMethod::NextSeal, ProofMethod::Seal)
    }

    fn apply(&mut self, command: Command) -> Outcome {
        self.ledger.apply(command, &mut Vec::new())
    }

    fn job(&self) -> &Job {
        self.ledger.job(JOB).or(self.ledger.early_job(JOB)).unwrap()
    }

    fn invite(&mut self, invitation: u8, account: u8, expires: Option<u64>) {
        let (invitation, account) = (Hash([invitation; 32]), account.to_string());
        self.apply(Command::Admin(Admin::Invite { invitation, account, expires }));
    }

    fn enroll(&mut self, worker: u8, invitation: u8, at: u64) -> Outcome {
        self.apply(Command::Enroll { worker: node(worker), invitation: Hash([invitation; 32]), at })
    }

    /// An answer on the inputs as they are now.
    fn signed(&mut self, who: u8, task: TaskId, variant: u8) -> Box<Answer> {
        self.attempts += 1;
        let job = self.job();
        let manifest =
            self.ledger.running_job(JOB).and_then(|job| job.manifest(task)).unwrap_or(Hash([0; 32]));
        let (attempt, program, root) =
            (AttemptId(self.attempts), job.pipeline.program.digest(), table(variant).root());
        let body = Commitment { job: JOB, task, attempt, program, manifest, root };
        let commitment = Signed { body, signer: node(who), signature: [Hash([0; 32]); 2] };
        Answer { commitment, table: TableLocation::Inline(table(variant)) }.into()
    }

    /// An answer with any table, on the inputs as they are now.
    fn signed_table(&mut self, who: u8, task: TaskId, table: PieceTable) -> Box<Answer> {
        let mut answer = self.signed(who, task, TRUTH);
        (answer.commitment.body.root, answer.table) = (table.root(), TableLocation::Inline(table));
        answer
    }

    /// An answer which says that the kernel refuses its input.
    fn rejection(&mut self, who: u8, task: TaskId) -> Box<Answer> {
        let mut answer = self.signed(who, task, TRUTH);
        (answer.commitment.body.root, answer.table) = (Root::REJECTED, TableLocation::Omitted);
        answer
    }

    /// Applies an answer: as a verdict if the notary signed it, and otherwise as a worker's.
    fn deliver(&mut self, answer: Box<Answer>) -> Outcome {
        match answer.commitment.signer == node(NOTARY) {
            true => {
                self.find(answer.commitment.body.task, Finding::Ran { answer, blame: None, rejection: None })
            }
            false => self.apply(Command::Answer { answer, kind: AttemptKind::Produce }),
        }
    }

    /// A run that writes one piece for each variant.
    fn write(&mut self, who: u8, task: TaskId, variants: &[u8]) -> Outcome {
        let answer = self.signed_table(who, task, pieces(variants));
        self.deliver(answer)
    }

    fn reject(&mut self, who: u8, task: TaskId) -> Outcome {
        let answer = self.rejection(who, task);
        self.deliver(answer)
    }

    /// Checks the seal of the task's current output, under the tally key that is in force.
    fn seal_task(&mut self, task: TaskId, holds: bool) -> Outcome {
        let (root, tally_round) = (self.task(task).root().unwrap(), self.job().tally_round);
        self.find(task, Finding::Sealed { root, tally_round, holds })
    }

    fn task(&self, id: TaskId) -> &Task {
        self.job().task(id)
    }

    fn answer(&mut self, who: u8, task: TaskId, variant: u8) -> Outcome {
        let answer = self.signed(who, task, variant);
        self.apply(Command::Answer { answer, kind: AttemptKind::Produce })
    }

    fn find(&mut self, task: TaskId, finding: Finding) -> Outcome {
        self.apply(Command::Finding { job: JOB, task, finding, at: 0 })
    }

    fn adjudicate(&mut self, task: TaskId, variant: u8) -> Outcome {
        let answer = self.signed(NOTARY, task, variant);
        self.find(task, Finding::Ran { answer, blame: None, rejection: None })
    }

    fn seal(&mut self, variant: u8, holds: bool) -> Outcome {
        self.find(LAST, Finding::Sealed { root: table(variant).root(), tally_round: 0, holds })
    }

    fn draw(&mut self, task: TaskId, variant: u8, auditors: &[u32]) -> Outcome {
        let auditors = auditors.iter().copied().map(AccountId).collect();
        self.apply(Command::Draw { job: JOB, task, root: table(variant).root(), auditors })
    }

    fn end_audit(&mut self, task: TaskId, auditor: u32, why: Silence) -> Outcome {
        self.apply(Command::EndAudit { job: JOB, task, auditor: AccountId(auditor), why })
    }

    fn publish(&mut self, revision: u64) -> bool {
        self.find(
            LAST,
            Finding::Published { revision, root: Hash([7; 32]), listing: PieceRef::of(&[]), bytes: 1000 },
        );
        self.job().phase == Phase::Finalized
    }

    fn finalizes(&mut self) -> bool {
        self.publish(self.job().revision)
    }

    fn failure(&self) -> &str {
        match &self.job().ending {
            Some(Ending::Failed { reason, .. }) => reason,
            _ => "",
        }
    }

    fn convicted(&self) -> Vec<NodeId> {
        self.ledger.convictions().iter().map(|conviction| conviction.worker()).collect()
    }
}

#[test]
fn a_users_seal_that_accepts_two_outputs_fails_its_job() {
    let mut grid = Grid::users(ProofMethod::NextSeal);
    grid.answer(0, FIRST, TRUTH);
    grid.answer(1, LAST, LIE);
    grid.draw(LAST, LIE, &[2]);
    grid.seal(LIE, true);
    assert_eq!(grid.end_audit(LAST, 2, Silence::Overdue), Outcome::Stale, "this seal waives no audit");
    assert!(!grid.finalizes());
    grid.answer(2, LAST, TRUTH);
    grid.adjudicate(LAST, TRUTH);
    assert!(!grid.finalizes());
    grid.seal(TRUTH, true);
    assert!(
        grid.failure().starts_with("this pipeline's check is unsound: it accepts two"),
        "{}",
        grid.failure()
    );
    assert_eq!(grid.convicted(), [node(1)]);
}

/// A mapper lies, and its friend signs the true output for the false input. The notary's run then contradicts a sealed
/// output, though the seal is sound.
#[test]
fn colluders_cannot_make_a_sound_seal_look_unsound() {
    let mut grid = Grid::users(ProofMethod::NextSeal);
    grid.answer(0, FIRST, LIE);
    grid.answer(1, LAST, TRUTH);
    grid.seal(TRUTH, true);
    grid.adjudicate(LAST, LIE);
    grid.seal(LIE, false);
    let answer = grid.signed(NOTARY, LAST, LIE);
    grid.find(LAST, Finding::Ran { answer, blame: Some(vec![0]), rejection: None });
    grid.adjudicate(FIRST, TRUTH);
    grid.answer(2, LAST, TRUTH);
    grid.seal(TRUTH, true);
    assert!(grid.finalizes(), "{}", grid.failure());
}

#[test]
fn another_witness_for_the_same_output_is_no_sign_of_an_unsound_seal() {
    let mut pipeline = with_users_seal(pipeline(ProofMethod::NextSeal, ProofMethod::Seal));
    pipeline.stages[1].extras.push(Extra::Witness);
    let mut grid = Grid::running(pipeline);
    grid.answer(0, FIRST, TRUTH);
    for (who, witness) in [(1, LIE), (NOTARY, TRUTH)] {
        let table = PieceTable([table(TRUTH).0, table(witness).0].concat());
        let (mut answer, root) = (grid.signed(who, LAST, TRUTH), table.root());
        (answer.commitment.body.root, answer.table) = (root, TableLocation::Inline(table));
        match who {
            NOTARY => grid.find(LAST, Finding::Ran { answer, blame: None, rejection: None }),
            _ => grid.apply(Command::Answer { answer, kind: AttemptKind::Produce }),
        };
        assert_eq!(grid.find(LAST, Finding::Sealed { root, tally_round: 0, holds: true }), Outcome::Done);
    }
    assert!(grid.finalizes(), "{}", grid.failure());
}

#[test]
fn a_users_seal_that_refuses_a_notarys_own_output_fails_its_job_and_convicts_nobody() {
    let mut grid = Grid::users(ProofMethod::NextSeal);
    grid.answer(0, FIRST, TRUTH);
    grid.find(FIRST, Finding::SpotChecked { root: table(TRUTH).root(), passed: false });
    grid.adjudicate(FIRST, TRUTH);
    assert_eq!((grid.failure(), grid.job().tally_round), ("", 1), "once, it may be a fault of the notary's");
    grid.answer(1, LAST, TRUTH);
    grid.find(LAST, Finding::Sealed { root: table(TRUTH).root(), tally_round: 1, holds: false });
    let answer = grid.signed(NOTARY, LAST, TRUTH);
    grid.find(LAST, Finding::Ran { answer, blame: Some(Vec::new()), rejection: None });
    assert!(grid.failure().starts_with("this pipeline's check is unsound: it refuses"), "{}", grid.failure());
    assert_eq!(grid.convicted(), []);
}

#[test]
fn a_seal_after_an_audited_stage_waits_for_its_proof_and_falls_with_it() {
    let mut grid = Grid::users(ProofMethod::FullAudit(1));
    grid.answer(0, FIRST, LIE);
    grid.answer(2, LAST, LIE);
    grid.draw(FIRST, LIE, &[1]);
    assert_eq!(grid.seal(LIE, true), Outcome::Stale, "its input is not proven");
    grid.answer(1, FIRST, LIE);
    assert_eq!(grid.seal(LIE, true), Outcome::Stale, "no notary can read its input");
    assert!(grid.job().proven_producers(LAST).is_none());
    grid.find(FIRST, Finding::Persisted { root: table(LIE).root() });
    assert_eq!(grid.seal(LIE, true), Outcome::Done);

    grid.adjudicate(FIRST, TRUTH);
    grid.find(FIRST, Finding::Persisted { root: table(TRUTH).root() });
    assert!(!grid.finalizes(), "the seal was held against a lie");
    grid.answer(3, LAST, TRUTH);
    grid.seal(TRUTH, true);
    assert!(grid.finalizes(), "{}", grid.failure());
}

#[test]
fn an_oversized_output_is_run_by_a_notary_and_convicts_only_if_it_is_false() {
    for claimed in [TRUTH, LIE] {
        let (mut grid, root) = (Grid::sealed(), table(claimed).root());
        grid.answer(0, FIRST, TRUTH);
        grid.answer(1, LAST, claimed);
        grid.find(LAST, Finding::Oversized { root });
        assert_eq!(grid.job().task(LAST).seal, SealState::Broken);
        grid.adjudicate(LAST, TRUTH);
        assert!(!grid.finalizes(), "a notary's run on unproven inputs proves nothing");
        assert_eq!(grid.find(LAST, Finding::Oversized { root }), Outcome::Stale, "it would never end");
        grid.seal(TRUTH, true);
        assert_eq!(grid.convicted(), Vec::from_iter((claimed == LIE).then(|| node(1))));
        assert!(grid.finalizes());
    }
}

#[test]
fn a_job_finalizes_only_when_proven_stored_and_settled() {
    let mut grid = Grid::new(ProofMethod::NotaryRun, ProofMethod::NotaryRun);
    grid.answer(0, FIRST, TRUTH);
    grid.adjudicate(LAST, TRUTH);
    grid.find(LAST, Finding::Persisted { root: table(TRUTH).root() });
    assert!(!grid.finalizes(), "a notary's run on unproven inputs proves nothing");

    let mut grid = Grid::new(ProofMethod::NotaryRun, ProofMethod::NotaryRun);
    grid.adjudicate(FIRST, TRUTH);
    grid.adjudicate(LAST, TRUTH);
    assert!(!grid.finalizes(), "the result is not in the store");
    grid.find(LAST, Finding::Persisted { root: table(TRUTH).root() });
    grid.answer(1, FIRST, LIE);
    assert!(!grid.finalizes(), "a dispute is open");
    grid.adjudicate(FIRST, TRUTH);
    assert!(grid.finalizes());
}

#[test]
fn a_verdict_on_another_commitment_proves_nothing() {
    let mut grid = Grid::sealed();
    grid.answer(0, FIRST, TRUTH);
    grid.answer(1, LAST, LIE);
    let listed_lie = grid.job().revision;
    assert_eq!(grid.seal(TRUTH, true), Outcome::Stale);
    grid.adjudicate(LAST, TRUTH);
    grid.seal(TRUTH, true);
    assert!(!grid.publish(listed_lie), "the listing names the output that was replaced");
    assert!(grid.finalizes());
    assert_eq!(
        grid.apply(Command::Fail { job: JOB, reason: "late".into(), at: 0 }),
        Outcome::Refused(Refusal::JobEnded)
    );
}

#[test]
fn an_open_audit_holds_a_job_until_a_seal_has_spoken() {
    let mut grid = Grid::sealed();
    grid.answer(0, FIRST, TRUTH);
    grid.draw(FIRST, TRUTH, &[2]);
    grid.answer(1, LAST, TRUTH);
    assert_eq!(grid.end_audit(FIRST, 2, Silence::Overdue), Outcome::Stale);
    grid.seal(TRUTH, true);
    assert!(!grid.finalizes());
    grid.end_audit(FIRST, 2, Silence::Overdue);
    assert!(grid.finalizes());
}

#[test]
fn an_honest_run_on_a_lie_is_not_convicted() {
    let mut grid = Grid::sealed();
    grid.answer(0, FIRST, LIE);
    grid.answer(1, LAST, LIE);
    let in_flight = grid.signed(2, LAST, LIE);
    grid.adjudicate(FIRST, TRUTH);
    assert_eq!(grid.apply(Command::Answer { answer: in_flight, kind: AttemptKind::Audit }), Outcome::Stale);
    grid.adjudicate(LAST, TRUTH);
    assert_eq!(grid.convicted(), [node(0)]);
}

#[test]
fn only_the_first_draw_counts_and_never_the_producer() {
    let mut grid = Grid::sealed();
    grid.answer(0, FIRST, TRUTH);
    grid.draw(FIRST, TRUTH, &[0, 1]);
    assert_eq!(grid.draw(FIRST, TRUTH, &[2]), Outcome::Stale);
    assert_eq!(grid.job().task(FIRST).auditors, [AccountId(1)]);
}

#[test]
fn silence_is_no_pass_and_twice_goes_to_a_notary() {
    let mut grid = Grid::new(ProofMethod::FullAudit(1), ProofMethod::NotaryRun);
    grid.answer(0, FIRST, LIE);
    grid.draw(FIRST, LIE, &[1]);
    grid.end_audit(FIRST, 1, Silence::Unanswered);
    assert_eq!((grid.job().task(FIRST).proven, grid.job().auditors_owed(FIRST)), (false, Some(1)));
    grid.draw(FIRST, LIE, &[2]);
    grid.end_audit(FIRST, 2, Silence::Unanswered);
    assert!(grid.job().task(FIRST).disputed && !grid.job().task(FIRST).proven);
}

#[test]
fn only_drawn_auditors_vouch_and_a_conviction_takes_their_word_back() {
    let mut grid = Grid::new(ProofMethod::FullAudit(1), ProofMethod::NotaryRun);
    grid.answer(0, FIRST, LIE);
    grid.answer(3, FIRST, LIE);
    assert_eq!(grid.job().auditors_owed(FIRST), Some(1), "a friend who was not drawn does not count");
    grid.draw(FIRST, LIE, &[1]);
    grid.answer(1, FIRST, LIE);
    grid.answer(1, LAST, 2);
    assert!(grid.job().task(FIRST).proven);
    grid.adjudicate(LAST, 3);
    assert!(!grid.job().task(FIRST).proven && !grid.job().task(LAST).proven);
}

#[test]
fn a_table_that_does_not_fit_is_evidence_and_never_an_output() {
    let mut grid = Grid::sealed();
    let mut answer = grid.signed(0, FIRST, LIE);
    let huge = PieceTable(vec![PieceRef { hash: Hash([0; 32]), bytes: u64::MAX }]);
    (answer.commitment.body.root, answer.table) = (huge.root(), TableLocation::Inline(huge));
    grid.apply(Command::Answer { answer, kind: AttemptKind::Produce });
    assert_eq!(grid.job().task(FIRST).root(), None);
    grid.adjudicate(FIRST, TRUTH);
    assert_eq!(grid.convicted(), [node(0)]);
}

#[test]
fn the_true_root_with_another_table_does_not_buy_a_notarys_run() {
    let mut grid = Grid::sealed();
    let mut answer = grid.signed(0, FIRST, TRUTH);
    answer.table = TableLocation::Inline(table(LIE));
    assert_eq!(grid.apply(Command::Answer { answer, kind: AttemptKind::Produce }), Outcome::Stale);
    assert!(!grid.job().task(FIRST).disputed);
}

#[test]
fn an_operators_suspension_accuses_nobody_and_outlasts_an_older_pardon() {
    let mut grid = Grid::sealed();
    grid.answer(0, FIRST, TRUTH);
    grid.apply(Command::Admin(Admin::Suspend { account: "0".into() }));
    let suspended = Outcome::Refused(Refusal::SuspendedByOperator);
    assert_eq!(grid.enroll(10, 0, 0), suspended);
    let pardon =
        |suspensions| Command::Admin(Admin::Pardon { account: "0".into(), convictions: 0, suspensions });
    grid.apply(pardon(0));
    assert_eq!(grid.answer(0, LAST, TRUTH), suspended, "the pardon is older than the suspension");
    grid.apply(pardon(1));
    assert_eq!((grid.answer(0, LAST, TRUTH), grid.convicted()), (Outcome::Done, vec![]));
}

#[test]
fn a_conviction_suspends_every_identity_of_the_account_until_a_pardon() {
    let mut grid = Grid::sealed();
    grid.enroll(10, 0, 0);
    grid.answer(0, FIRST, LIE);
    grid.adjudicate(FIRST, TRUTH);
    let suspended = Outcome::Refused(Refusal::Suspended);
    assert_eq!(grid.answer(10, LAST, TRUTH), suspended);
    assert_eq!(grid.enroll(11, 0, 0), suspended);
    assert_eq!(grid.enroll(0, 1, 0), suspended, "another invitation does not launder a worker");
    let pardon =
        |convictions| Command::Admin(Admin::Pardon { account: "0".into(), convictions, suspensions: 0 });
    grid.apply(pardon(0));
    assert_eq!(grid.answer(10, LAST, TRUTH), suspended, "the pardon is older than the conviction");
    grid.apply(pardon(1));
    assert_eq!((grid.answer(10, LAST, TRUTH), grid.convicted()), (Outcome::Done, vec![node(0)]));
}

#[test]
fn an_invitation_admits_ten_thousand_keys_and_no_more() {
    let (mut grid, invitation) = (Grid::sealed(), Hash([20; 32]));
    grid.invite(20, 20, None);
    let mut enroll = |number: u32| {
        let worker = NodeId::from_bytes(Hash::of(&number.to_le_bytes()).0);
        grid.apply(Command::Enroll { worker, invitation, at: 0 })
    };
    assert!((0..10_000).all(|number| enroll(number) == Outcome::Done));
    assert_eq!((enroll(10_000), enroll(0)), (Outcome::Refused(Refusal::InvitationSpent), Outcome::Done));
}

#[test]
fn invitations_expire_for_newcomers_and_are_revoked_for_all() {
    let mut grid = Grid::sealed();
    grid.invite(20, 20, Some(100));
    assert_eq!(grid.enroll(20, 20, 99), Outcome::Done);
    assert_eq!(
        (grid.enroll(20, 20, 100), grid.enroll(21, 20, 100)),
        (Outcome::Done, Outcome::Refused(Refusal::InvitationExpired))
    );
    grid.apply(Command::Admin(Admin::RevokeInvitation(Hash([20; 32]))));
    assert_eq!(grid.answer(20, FIRST, TRUTH), Outcome::Refused(Refusal::InvitationRevoked));
}

#[test]
fn a_worker_whose_invitation_was_revoked_comes_back_only_under_its_own_account() {
    let mut grid = Grid::sealed();
    grid.apply(Command::Admin(Admin::RevokeInvitation(Hash([0; 32]))));
    assert_eq!(grid.enroll(0, 1, 0), Outcome::Refused(Refusal::InvitationRevoked));
    grid.invite(20, 0, None);
    assert_eq!(grid.enroll(0, 20, 0), Outcome::Done);
    let members = grid.ledger.members();
    assert_eq!((members.admit(node(0)), members.account(AccountId(0)).workers), (Ok(AccountId(0)), 1));
}

#[test]
fn an_enrolled_worker_keeps_its_account_whatever_invitation_it_shows_later() {
    let mut grid = Grid::sealed();
    for invitation in [1, 77] {
        assert_eq!(grid.enroll(0, invitation, 0), Outcome::Done);
        assert_eq!(grid.ledger.members().admit(node(0)), Ok(AccountId(0)));
    }
}

#[test]
fn a_key_names_one_job_until_its_upload_is_abandoned() {
    let mut grid = Grid { ledger: Ledger::default(), attempts: 0 };
    assert_eq!(grid.apply(open(JobId(1), 0)), Outcome::Opened(JobId(1)));
    assert_eq!(grid.apply(open(JobId(2), 0)), Outcome::Opened(JobId(1)));
    assert_eq!(grid.apply(open(JobId(2), 1)), Outcome::Refused(Refusal::KeyReused));
    grid.apply(Command::Abandon(JobId(1)));
    assert_eq!(
        (grid.ledger.storage_state(JobId(1)), grid.ledger.jobs().count()),
        (StorageState::Discarded, 0)
    );
    assert_eq!(grid.apply(open(JobId(2), 1)), Outcome::Opened(JobId(2)));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(3000))]

    /// A panic here would take down every coordinator, each time that it replayed its log.
    #[test]
    fn no_order_of_commands_panics_or_changes_an_ending(
        proof_methods in prop::sample::select(vec![(ProofMethod::NextSeal, ProofMethod::Seal), (ProofMethod::FullAudit(1), ProofMethod::NotaryRun)]),
        steps in prop::collection::vec((0..9u8, 0..6u8, 0..3u8, 0..2u32, 0..3u8), 0..60),
    ) {
        let mut grid = Grid::new(proof_methods.0, proof_methods.1);
        for (kind, who, stage, index, variant) in steps {
            let (task, ending) = (TaskId::new(stage, index & u32::from(who == 5)), grid.job().ending.clone());
            let mut answer = grid.signed(who, if stage == 0 { FIRST } else { LAST }, variant);
            answer.commitment.body.task = task;
            if variant == 2 {
                answer.commitment.body.root = Root::REJECTED;
            }
            match kind {
                0..3 => grid.apply(Command::Answer { answer, kind: AttemptKind::Produce }),
                3 => grid.find(task, Finding::Ran { answer, blame: Some(vec![index, u32::MAX]), rejection: None }),
                4 => grid.draw(task, variant, &[who.into(), u32::MAX]),
                5 => grid.end_audit(task, who.into(), Silence::Unanswered),
                6 => grid.find(task, Finding::Sealed { root: table(variant).root(), tally_round: 0, holds: index == 0 }),
                7 => grid.find(task, Finding::Persisted { root: table(variant).root() }),
                _ => grid.find(task, Finding::Published { revision: who.into(), root: Hash([who; 32]), listing: PieceRef::of(&[]), bytes: 1000 }),
            };
            prop_assert!(ending.is_none() || ending == grid.job().ending);
        }
        let snapshot = postcard::to_stdvec(&grid.ledger).unwrap();
        prop_assert_eq!(postcard::to_stdvec(&postcard::from_bytes::<Ledger>(&snapshot).unwrap()).unwrap(), snapshot);
    }
}

/// Colluders produce every output, knock an honest auditor off where that may help, and give up the producer's
/// account whenever the draw is against them. Returns whether their lie is ever proven. Each first draw has so many `further` auditors.
fn collude(auditors: u8, further: usize, hostile_share: f64, rng: &mut StdRng) -> bool {
    let mut grid = Grid::new(ProofMethod::FullAudit(auditors), ProofMethod::NotaryRun);
    let mut accounts = 5..NOTARY;
    let mut recruit = |grid: &mut Grid| {
        let who = accounts.next().expect("seven tries take fewer");
        grid.invite(who, who, None);
        grid.enroll(who, who, 0);
        who
    };
    for _ in 0..7 {
        let producer = recruit(&mut grid);
        grid.answer(producer, FIRST, LIE);
        let (mut friends, mut honest) = (Vec::new(), Vec::new());
        while let Some(owed) = grid.job().auditors_owed(FIRST) {
            let owed = owed + if grid.job().task(FIRST).promised.is_none() { further } else { 0 };
            let drawn: Vec<_> = (0..owed).map(|_| recruit(&mut grid)).collect();
            grid.draw(FIRST, LIE, &drawn.iter().map(|&who| who.into()).collect::<Vec<_>>());
            for who in drawn {
                if rng.random_bool(hostile_share) { friends.push(who) } else { honest.push(who) }
            }
            if let ([only], 0) = (&honest[..], grid.job().task(FIRST).silences) {
                grid.end_audit(FIRST, (*only).into(), Silence::Unanswered);
                honest.clear();
            }
        }
        if honest.is_empty() {
            friends.into_iter().for_each(|friend| _ = grid.answer(friend, FIRST, LIE));
            return grid.job().task(FIRST).proven;
        }
        // A second lie, elsewhere, has the producer convicted before its auditors answer.
        grid.answer(producer, LAST, LIE);
        grid.adjudicate(LAST, TRUTH);
    }
    false
}

#[test]
fn colluders_who_produce_everything_and_burn_accounts_stay_under_the_stated_risk() {
    const JOBS: usize = 4000;
    let (risk, rng) = (Risk { accepted: 0.5, hostile_share: 0.1 }, &mut StdRng::seed_from_u64(1));
    let poisoned = (0..JOBS).filter(|_| collude(2, 0, risk.hostile_share, rng)).count() as f64 / JOBS as f64;
    let stated = risk.with(1, 2);
    println!("{poisoned} of the jobs were poisoned, against a bound of {stated}");
    assert!((stated / 2.0..stated).contains(&poisoned));
}

#[test]
fn they_do_so_too_if_every_draw_is_narrowed_as_far_as_is_allowed() {
    const JOBS: usize = 4000;
    let (risk, rng) = (Risk { accepted: 0.5, hostile_share: 0.1 }, &mut StdRng::seed_from_u64(1));
    let share = risk.hostile_share / Risk::NARROWED_SHARE_MIN;
    for auditors in [1, 2] {
        let poisoned = (0..JOBS).filter(|_| collude(auditors, 1, share, rng)).count() as f64 / JOBS as f64;
        let (narrowed, stated) = (risk.with_narrowed(1, auditors), risk.with(1, auditors));
        println!("{poisoned} of the jobs were poisoned, against {narrowed} and {stated}");
        assert!((narrowed / 2.0..narrowed).contains(&poisoned) && narrowed < stated);
    }
}

#[test]
fn a_further_auditor_is_not_waived_by_its_silence_or_by_a_short_draw() {
    let mut grid = Grid::new(ProofMethod::FullAudit(1), ProofMethod::NotaryRun);
    grid.answer(0, FIRST, LIE);
    grid.draw(FIRST, LIE, &[1, 2]);
    grid.answer(1, FIRST, LIE);
    grid.end_audit(FIRST, 2, Silence::Unanswered);
    assert_eq!((grid.job().task(FIRST).proven, grid.job().auditors_owed(FIRST)), (false, Some(1)));
    grid.draw(FIRST, LIE, &[]);
    assert!(grid.job().task(FIRST).disputed && !grid.job().task(FIRST).proven);
}
