//! Deletion, retention and quotas, and the bounds on what the ledger remembers.

mod ages;
mod ancestry;
mod authority;
mod cold_starts;
mod crowding;
mod datasets;
mod disks;
mod loads;
mod orders;
mod protection;
mod queue;
mod room;
mod statuses;
mod studies;
mod unpacked;

use assay_commitment::{Hash, NodeId, PieceRef, PieceTable, Signed};
use assay_dataflow::{Budget, Edge, Extra, JobId, Pipeline, ProgramRef, ProofMethod, Risk, Stage, TaskId};
use assay_ledger::{
    Action, Admin, AuditPolicy, Command, IDS_KEPT_MAX, Ledger, Order, Outcome, Phase, Quota, Refusal,
    Retention, STATUSES_KEPT_MAX, Scope, Submission, Upload, Usage,
};
use assay_protocol::{Answer, AttemptId, Commitment, Finding, StorageState, TableLocation};

const OWNER: &str = "ada";
const TASK: TaskId = TaskId::new(0, 0);
const RESULT_BYTES: u64 = 300;
const DAY: u64 = 86_400;

/// Jobs of one task, which a notary runs.
struct Grid {
    ledger: Ledger,
    pipeline: Pipeline,
    requests: u64,
}

fn piece(name: u8, bytes: u64) -> PieceRef {
    PieceRef { hash: Hash([name; 32]), bytes }
}

impl Grid {
    fn new() -> Self {
        let program = ProgramRef {
            name: "test".into(),
            version: 1,
            params: String::new(),
            attachments: vec![],
            seals: vec![],
        };
        let stage = Stage {
            name: "stage".into(),
            tasks: 1,
            edge: Edge::FanIn,
            extras: vec![Extra::File("file".into())],
            output_bytes_max: u64::MAX,
            budget: None,
            proof_method: ProofMethod::NotaryRun,
        };
        let pipeline = Pipeline {
            program,
            parts: 0,
            input_ends: Vec::new(),
            stages: vec![stage],
            risk: Risk::default(),
        };
        let mut grid = Self { ledger: Ledger::default(), pipeline, requests: 0 };
        grid.apply(Command::Admin(Admin::IssueToken {
            token: Hash([1; 32]),
            name: OWNER.into(),
            scope: Scope::Submit,
            root: Hash([2; 32]),
        }));
        grid
    }

    /// One whose ledger is that of release 0.5.0.
    fn in_format_4() -> Self {
        Self::in_format(4)
    }

    fn in_format(number: u32) -> Self {
        let mut grid = Self { ledger: Ledger::at_start_of_log(), ..Self::new() };
        grid.activate(number);
        grid
    }

    fn activate(&mut self, number: u32) {
        self.apply(Command::Activate(assay_ledger::Format::numbered(number).unwrap()));
    }

    /// Goes on from a snapshot, as a coordinator that restarts does.
    fn reload(&mut self) {
        let room = self.ledger.room();
        let snapshot = postcard::to_stdvec(&assay_ledger::Snapshot(self.ledger.clone())).unwrap();
        self.ledger = postcard::from_bytes::<assay_ledger::Snapshot>(&snapshot).unwrap().0;
        self.ledger.assert_invariants();
        assert_eq!(self.ledger.room(), room);
    }

    fn apply(&mut self, command: Command) -> Outcome {
        self.ledger.apply(command, &mut Vec::new())
    }

    fn limit(&mut self, bytes: Option<u64>, jobs: Option<u32>) {
        assert_eq!(
            self.apply(Command::SetQuota {
                owner: OWNER.into(),
                quota: Quota { bytes, jobs, heavy_tasks: false }
            }),
            Outcome::Done
        );
    }

    fn upload(&self, job: u64, key: &str, expected_bytes: u64) -> Upload {
        let (job, owner, key, draft) = (JobId(job), OWNER.into(), key.into(), self.pipeline.clone().into());
        Upload {
            job,
            owner,
            key,
            fingerprint: Hash([0; 32]),
            draft,
            opened: 0,
            expected_bytes,
            sources: Vec::new(),
        }
    }

    fn open_as(&mut self, job: u64, key: &str, expected_bytes: u64) -> Outcome {
        self.apply(Command::Open(self.upload(job, key, expected_bytes).into()))
    }

    fn open(&mut self, job: u64) -> Outcome {
        self.open_as(job, &job.to_string(), 0)
    }

    fn charge(&mut self, job: u64, piece: PieceRef) -> bool {
        self.apply(Command::Charge { upload: JobId(job), piece }) == Outcome::Done
    }

    fn submit(&mut self, job: u64, parts: &[PieceRef]) -> Outcome {
        let pipeline = Pipeline { parts: parts.len() as u32, ..self.pipeline.clone() };
        let (job, parts, audits) = (JobId(job), parts.to_vec(), AuditPolicy::Weighted);
        self.apply(Command::Submit(Submission::bare(job, pipeline, parts, audits).into()))
    }

    /// A notary runs the task, and stores its output.
    fn store(&mut self, job: u64, at: u64) {
        let (job, table) = (JobId(job), PieceTable(vec![piece(9, RESULT_BYTES)]));
        let (manifest, root) = (self.ledger.job(job).unwrap().manifest(TASK).unwrap(), table.root());
        let body = Commitment {
            job,
            task: TASK,
            attempt: AttemptId(1),
            program: self.pipeline.program.digest(),
            manifest,
            root,
        };
        let commitment = Signed { body, signer: NodeId::from_bytes([9; 32]), signature: [Hash([0; 32]); 2] };
        let answer = Answer { commitment, table: TableLocation::Inline(table) }.into();
        for finding in [Finding::Ran { answer, blame: None, rejection: None }, Finding::Persisted { root }] {
            self.apply(Command::Finding { job, task: TASK, finding, at });
        }
    }

    /// A notary runs the task, stores its output, and publishes it.
    fn finish(&mut self, job: u64, at: u64) {
        self.store(job, at);
        let (job, root) = (JobId(job), Hash([7; 32]));
        let revision = self.ledger.job(job).unwrap().revision;
        let finding = Finding::Published { revision, root, listing: piece(8, 1), bytes: RESULT_BYTES };
        self.apply(Command::Finding { job, task: TASK, finding, at });
    }

    fn run(&mut self, job: u64, at: u64) {
        self.open(job);
        self.submit(job, &[]);
        self.finish(job, at);
    }

    fn cancel(&mut self, job: u64) {
        self.open(job);
        self.submit(job, &[]);
        self.apply(Command::Fail { job: JobId(job), reason: "cancelled".into(), at: 0 });
    }

    /// A new request by the root token, whose sender has seen all that there is now.
    fn draft(&mut self, action: Action) -> Command {
        self.requests += 1;
        let (request, edits_seen) = (Hash::of_value("request", &self.requests), self.ledger.edit_mark());
        Command::Order(Box::new(Order { token: Hash([2; 32]), request, edits_seen, is_tagged: true, action }))
    }

    fn order(&mut self, action: Action) -> Outcome {
        let command = self.draft(action);
        self.apply(command)
    }

    fn has_result(&self, job: u64) -> bool {
        self.ledger.stored_jobs().any(|(id, needed)| id == JobId(job) && needed.listing().is_some())
    }

    fn usage(&self) -> (u64, u32) {
        let Usage { bytes, jobs } = self.ledger.usage(OWNER);
        (bytes, jobs)
    }
}

#[test]
fn only_an_ended_job_is_deleted_and_then_its_key_makes_a_new_job() {
    let mut grid = Grid::new();
    grid.open(1);
    grid.submit(1, &[]);
    assert_eq!(grid.apply(Command::Delete(JobId(1))), Outcome::Refused(Refusal::JobRunning));
    grid.finish(1, 0);
    assert_eq!(grid.open_as(2, "1", 0), Outcome::Opened(JobId(1)));

    grid.apply(Command::Delete(JobId(1)));
    assert_eq!(grid.ledger.storage_state(JobId(1)), StorageState::Discarded);
    assert_eq!(grid.ledger.job(JobId(1)).unwrap().phase, Phase::Finalized);
    assert_eq!(grid.open_as(2, "1", 0), Outcome::Opened(JobId(2)));
    // Commands may be applied twice.
    assert_eq!(grid.apply(Command::Delete(JobId(1))), Outcome::Done);
    assert_eq!((grid.open_as(3, "1", 0), grid.usage()), (Outcome::Opened(JobId(2)), (0, 1)));
}

#[test]
fn results_expire_only_under_a_retention_period_and_no_wrong_clock_hurries_that() {
    let (mut grid, start) = (Grid::new(), 1000 * DAY);
    grid.run(1, start);
    grid.apply(Command::Expire { now: u64::MAX });
    assert!(grid.has_result(1), "retention is off by default");

    let retention = Retention { seconds: 30 * DAY, clock: start };
    grid.apply(Command::SetRetention(Some(retention)));
    let periods = |days| days * DAY / retention.period_s();
    (0..periods(14)).for_each(|_| _ = grid.apply(Command::Expire { now: u64::MAX }));
    assert!(grid.has_result(1), "a clock that is far ahead can at most halve the period");
    grid.run(2, 0);
    (0..periods(2)).for_each(|_| _ = grid.apply(Command::Expire { now: start + 30 * DAY - 1 }));
    assert!(grid.has_result(1));
    grid.apply(Command::Expire { now: start + 30 * DAY });
    assert!(!grid.has_result(1));
    assert!(grid.has_result(2), "it was finalized by a clock that was far behind");
}

#[test]
fn heavy_tasks_need_the_operators_leave_and_cannot_hide_behind_a_light_draft() {
    let (ordinary, refused) = (Budget::ORDINARY, Outcome::Refused(Refusal::HeavyTasks));
    for heavy in [
        Budget { kernel_seconds: ordinary.kernel_seconds + 1, ..ordinary },
        Budget { seal_seconds: ordinary.seal_seconds + 1, ..ordinary },
        Budget { memory_bytes: ordinary.memory_bytes + 1, ..ordinary },
    ] {
        let mut grid = Grid::new();
        grid.pipeline.stages[0].budget = Some(ordinary);
        assert_eq!(grid.open(1), Outcome::Opened(JobId(1)));
        grid.pipeline.stages[0].budget = Some(heavy);
        assert_eq!([&grid.open(2), &grid.submit(1, &[])], [&refused; 2]);

        grid.apply(Command::SetQuota {
            owner: OWNER.into(),
            quota: Quota { heavy_tasks: true, ..Quota::default() },
        });
        assert_eq!(grid.submit(1, &[]), Outcome::Done);
    }
}

#[test]
fn a_quota_counts_uploads_running_jobs_and_results_until_they_are_gone() {
    let mut grid = Grid::new();
    grid.limit(Some(1000), Some(2));
    assert!(matches!(grid.open_as(1, "1", 1001), Outcome::Refused(Refusal::OverByteQuota { .. })));
    grid.open(1);
    grid.open(2);
    assert_eq!(grid.open(3), Outcome::Refused(Refusal::OverJobQuota { limit: 2 }));
    assert_eq!(grid.open(2), Outcome::Opened(JobId(2)), "a retry takes no more room");

    assert!(grid.charge(1, piece(1, 500)) && grid.charge(1, piece(2, 100)) && grid.charge(2, piece(1, 400)));
    assert!(grid.charge(1, piece(1, 500)) && !grid.charge(2, piece(3, 1)));
    // A part that was uploaded and left out is stored all the same.
    assert_eq!((grid.submit(1, &[piece(1, 500); 2]), grid.usage()), (Outcome::Done, (1000, 2)));
    grid.apply(Command::Abandon(JobId(2)));
    assert_eq!((grid.usage(), grid.ledger.input_bytes(JobId(2))), ((600, 1), 0));
    grid.finish(1, 0);
    assert_eq!(grid.usage(), (RESULT_BYTES, 0));
    grid.apply(Command::Delete(JobId(1)));
    assert_eq!(grid.usage(), (0, 0));

    grid.open(4);
    assert!(matches!(grid.submit(4, &[piece(1, 1001)]), Outcome::Refused(Refusal::OverByteQuota { .. })));
    grid.submit(4, &[piece(1, 10)]);
    grid.apply(Command::Fail { job: JobId(4), reason: "cancelled".into(), at: 0 });
    assert_eq!(grid.usage(), (0, 0));
}

#[test]
fn a_users_pipeline_fails_once_its_outputs_pass_the_quota_but_a_built_in_one_finishes() {
    for (attachments, phase) in [(vec![], Phase::Finalized), (vec![piece(1, 10)], Phase::Failed)] {
        let mut grid = Grid::new();
        grid.pipeline.program.attachments = attachments;
        grid.limit(Some(RESULT_BYTES - 1), None);
        grid.run(1, 0);
        assert_eq!(grid.ledger.job(JobId(1)).unwrap().phase, phase);
    }
}

#[test]
fn the_ledger_stops_growing_however_many_jobs_are_deleted_or_uploads_abandoned() {
    let mut grid = Grid::new();
    grid.run(0, 0);
    let deleted = 1..=STATUSES_KEPT_MAX as u64 + 5;
    for job in deleted.clone() {
        grid.run(job, 0);
        grid.apply(Command::Delete(JobId(job)));
    }
    assert_eq!(grid.ledger.jobs().count(), STATUSES_KEPT_MAX + 1);
    assert_eq!(grid.ledger.job(JobId(*deleted.end())).unwrap().number, *deleted.end());
    assert!(grid.has_result(0) && grid.ledger.job(JobId(1)).is_none());
    assert_eq!(grid.ledger.storage_state(JobId(1)), StorageState::Discarded, "an old disk may still hold it");

    for job in (1 << 32..).take(IDS_KEPT_MAX) {
        grid.open(job);
        grid.apply(Command::Abandon(JobId(job)));
    }
    assert_eq!(
        [1, 1 << 32].map(|job| grid.ledger.storage_state(JobId(job))),
        [StorageState::Unknown, StorageState::Discarded]
    );
    assert!(grid.has_result(0));
}

#[test]
fn forgetting_an_old_job_frees_its_key_but_not_one_that_a_newer_job_has_taken() {
    let mut grid = Grid::new();
    let cancel = |grid: &mut Grid, job| {
        grid.open(job);
        grid.submit(job, &[]);
        grid.apply(Command::Fail { job: JobId(job), reason: "cancelled".into(), at: 0 });
    };
    cancel(&mut grid, 1);
    grid.run(2, 0);
    grid.apply(Command::Delete(JobId(2)));
    grid.open_as(3, "2", 0);
    (10..).take(STATUSES_KEPT_MAX).for_each(|job| cancel(&mut grid, job));
    assert_eq!(grid.open_as(4, "1", 0), Outcome::Opened(JobId(4)));
    assert_eq!(grid.open_as(5, "2", 0), Outcome::Opened(JobId(3)), "a retry must find its upload");
}

#[test]
fn the_retention_clock_gains_at_most_a_fifth_of_the_period_or_twenty_minutes_at_a_step() {
    for (seconds, step) in [(100, 20), (30 * DAY, 1200)] {
        let mut grid = Grid::new();
        grid.apply(Command::SetRetention(Some(Retention { seconds, clock: 0 })));
        grid.apply(Command::Expire { now: u64::MAX });
        assert_eq!(grid.ledger.retention(), Some(Retention { seconds, clock: step }));
    }
}

#[test]
fn a_job_that_exactly_fills_its_quota_is_not_failed_and_a_lowered_quota_spares_what_was_charged() {
    let mut grid = Grid::new();
    grid.pipeline.program.attachments = vec![piece(1, 10)];
    grid.limit(Some(10 + RESULT_BYTES), None);
    grid.run(1, 0);
    assert!(grid.has_result(1));

    grid.limit(Some(1000), None);
    grid.open(2);
    assert!(grid.charge(2, piece(1, 10)));
    grid.limit(Some(1), None);
    assert_eq!(grid.submit(2, &[]), Outcome::Done);
}

#[test]
fn a_built_in_jobs_outputs_do_not_use_up_the_quota_of_its_submitters_other_jobs() {
    let mut grid = Grid::new();
    grid.open(1);
    grid.submit(1, &[piece(1, 10)]);
    grid.store(1, 0);
    assert_eq!(grid.usage(), (10, 1));
}

#[test]
fn a_users_pipeline_is_not_failed_for_a_built_in_result_that_came_after_it_was_accepted() {
    for (limit, phase) in [(RESULT_BYTES + 10, Phase::Finalized), (RESULT_BYTES + 9, Phase::Failed)] {
        let mut grid = Grid::new();
        let built_in = grid.pipeline.clone();
        grid.limit(Some(limit), None);
        grid.pipeline.program.attachments = vec![piece(1, 10)];
        grid.open(1);
        grid.submit(1, &[]);
        let users = std::mem::replace(&mut grid.pipeline, built_in);
        grid.run(2, 5);
        grid.pipeline = users;
        grid.finish(1, 6);
        assert_eq!(grid.ledger.job(JobId(1)).unwrap().phase, phase);
    }
}
