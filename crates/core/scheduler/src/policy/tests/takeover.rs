//! What a leader lets workers keep: side inputs, and the work that they bring from an earlier leader.
//!
//! These drive a whole [`Scheduler`] through its events, since the simulator models neither side inputs nor a leader with other rules.

use assay_ledger::Change;
use assay_protocol::{FetchCapability, Holding, Inventory, Prefetch, Report, ToRunner};

use super::*;
use crate::{ACTIVE_JOBS_MAX, Effect, Scheduler, SchedulerEvent, params::TAKEOVER_TASKS_PER_STEP};

const SIDE_INPUT: PieceRef = PieceRef { hash: Hash([2; 32]), bytes: 10 * MB };
const DATE: u64 = 1000;

/// A ledger with eight enrolled workers and no job, and its leader, to which a notary has reported.
struct Grid {
    ledger: Ledger,
    scheduler: Scheduler,
    term: u64,
    now: Duration,
}

impl Grid {
    fn new() -> Self {
        let mut fixture = Fixture::sealed(1);
        fixture.apply(Command::Fail { job: JOB, reason: "cancelled".into(), at: 0 });
        let scheduler = Self::leader(1, &fixture.ledger);
        let mut grid = Self { ledger: fixture.ledger, scheduler, term: 0, now: Duration::ZERO };
        grid.fail_over();
        grid
    }

    fn leader(term: u64, ledger: &Ledger) -> Scheduler {
        Scheduler::new(
            TermStart { term, predecessors: (1..term).collect(), seed: [0; 32], unix_time: DATE },
            ledger,
        )
    }

    fn fail_over(&mut self) {
        (self.term, self.now) = (self.term + 1, Duration::ZERO);
        self.scheduler = Self::leader(self.term, &self.ledger);
        self.join(NOTARY, DISK_BYTES, Vec::new(), Vec::new());
    }

    fn tell(&mut self, event: SchedulerEvent) {
        self.scheduler.handle(&self.ledger, self.now, event);
    }

    fn apply(&mut self, command: Command) {
        let mut changes: Vec<Change> = Vec::new();
        let outcome = self.ledger.apply(command, &mut changes);
        assert!(matches!(outcome, Outcome::Done | Outcome::Opened(_)), "{outcome:?}");
        changes.into_iter().for_each(|change| self.tell(SchedulerEvent::Changed(change)));
    }

    fn join(&mut self, runner: u8, disk_bytes: u64, running: Vec<FetchCapability>, holding: Vec<Holding>) {
        let sign = |body| Signed { body, signer: node(NOTARY), signature: [Hash([0; 32]); 2] };
        let (peer, running) = (Peer::open(node(runner), Vec::new()), running.into_iter().map(sign).collect());
        let inventory = Inventory { peer, cores: 1, disk_bytes, offer: Default::default(), running, holding };
        let notary = runner == NOTARY;
        self.tell(SchedulerEvent::Present { runner: node(runner), notary, build: build(1), inventory });
    }

    fn open(&mut self, job: JobId, pipeline: &Pipeline) {
        self.apply(Command::Open(Upload { job, key: job.to_string(), ..upload(pipeline) }.into()));
    }

    /// Opens an upload with a side input, and saves its first part.
    fn upload(&mut self, job: JobId) {
        let mut pipeline = pipeline(2, [ProofMethod::FullAudit(2); 3]);
        pipeline.program.attachments = vec![SIDE_INPUT];
        self.open(job, &pipeline);
        self.report(NOTARY, Report::Saved(job));
    }

    fn report(&mut self, runner: u8, report: Report) {
        self.tell(SchedulerEvent::Report { runner: node(runner), report });
    }

    fn run_for(&mut self, span_s: u64) -> Vec<Effect> {
        let step = |_| {
            self.now += seconds(1);
            self.scheduler.step(&self.ledger, self.now)
        };
        let effects = (0..span_s).flat_map(step).collect();
        self.scheduler.check_invariants();
        effects
    }

    /// The prefetches that are ordered in the next seconds.
    fn prefetches(&mut self) -> Vec<Prefetch> {
        let prefetch =
            |effect| if let Effect::Prefetch { prefetch, .. } = effect { Some(prefetch) } else { None };
        self.run_for(5).into_iter().filter_map(prefetch).collect()
    }

    /// A grid in which worker 0 has fetched the side input of an open upload.
    fn prefetched(disk_bytes: u64) -> (Self, Prefetch) {
        let mut grid = Self::new();
        grid.join(0, disk_bytes, Vec::new(), Vec::new());
        grid.upload(JobId(2));
        let [prefetch] = grid.prefetches().try_into().unwrap();
        grid.report(0, Report::Prefetched(prefetch.attempt));
        (grid, prefetch)
    }
}

fn ends(effects: &[Effect], attempt: AttemptId) -> bool {
    effects
        .iter()
        .any(|effect| matches!(effect, Effect::Send { message: ToRunner::End(id), .. } if *id == attempt))
}

#[test]
fn the_side_inputs_of_all_uploads_together_take_at_most_a_quarter_of_a_disk() {
    for (disk_bytes, further) in [(8 * SIDE_INPUT.bytes, 1), (8 * SIDE_INPUT.bytes - 1, 0)] {
        let (mut grid, _) = Grid::prefetched(disk_bytes);
        grid.upload(JobId(3));
        assert_eq!(grid.prefetches().len(), further, "on a disk of {disk_bytes} bytes");
    }
}

#[test]
fn a_side_input_is_deleted_an_hour_after_its_uploads_last_part() {
    let (mut grid, prefetch) = Grid::prefetched(DISK_BYTES);
    assert!(!ends(&grid.run_for(1800), prefetch.attempt));
    grid.report(NOTARY, Report::Saved(prefetch.job));
    assert!(!ends(&grid.run_for(3595), prefetch.attempt));
    assert!(ends(&grid.run_for(10), prefetch.attempt));
    assert_eq!(grid.prefetches().len(), 0);
}

#[test]
fn a_new_leader_adopts_a_prefetch_once_and_has_its_worker_pass_the_side_input_on() {
    let (mut grid, prefetch) = Grid::prefetched(DISK_BYTES);
    let brought = || vec![prefetch.capability(node(0), DATE)];
    grid.fail_over();
    grid.join(0, DISK_BYTES, brought(), Vec::new());
    grid.report(0, Report::Prefetched(prefetch.attempt));
    assert!(!ends(&grid.run_for(5), prefetch.attempt));

    grid.join(1, DISK_BYTES, Vec::new(), Vec::new());
    let [second] = grid.prefetches().try_into().unwrap();
    assert_eq!(second.holders, [Peer::open(node(0), Vec::new())]);

    // A capability that has been given up is spent.
    grid.join(0, DISK_BYTES, Vec::new(), Vec::new());
    grid.run_for(1);
    grid.join(0, DISK_BYTES, brought(), Vec::new());
    assert!(ends(&grid.run_for(1), prefetch.attempt));
}

/// The ledger is put back from snapshots of whole disks, so the forgotten leader's term is still among its predecessors.
#[test]
fn a_new_leader_adopts_no_attempt_for_another_closing_of_the_upload() {
    let (job, pipeline) = (JobId(2), pipeline(2, [ProofMethod::FullAudit(0); 3]));
    let close = |grid: &mut Grid, input: u8| {
        let parts = vec![PieceRef { hash: Hash([input; 32]), bytes: PART_BYTES }; 2];
        grid.apply(Command::Submit(
            Submission::bare(job, pipeline.clone(), parts, AuditPolicy::Fixed(0.0)).into(),
        ));
    };
    for second_input in [1, 2] {
        let mut grid = Grid::new();
        grid.open(job, &pipeline);
        let snapshot = grid.ledger.clone();
        grid.join(0, DISK_BYTES, Vec::new(), Vec::new());
        close(&mut grid, 1);
        let assigned =
            |effect| if let Effect::Assign { assignment, .. } = effect { Some(assignment) } else { None };
        let running = grid.run_for(3).into_iter().find_map(assigned).unwrap().capability(node(0), DATE);

        grid.ledger = snapshot;
        grid.fail_over();
        close(&mut grid, second_input);
        grid.join(0, DISK_BYTES, vec![running.clone()], Vec::new());
        assert_eq!(ends(&grid.run_for(1), running.attempt), second_input != 1);
    }
}

/// A leader of an earlier release ran all of a submitter's jobs at once.
#[test]
fn work_that_is_brought_for_a_job_beyond_the_active_ones_is_set_aside_and_done_again_in_its_turn() {
    let (mut grid, pipeline) = (Grid::new(), pipeline(2, [ProofMethod::FullAudit(0); 3]));
    let jobs: Vec<_> = (2..).map(JobId).take(ACTIVE_JOBS_MAX + 1).collect();
    for &job in &jobs {
        grid.open(job, &pipeline);
        let parts = vec![PieceRef { hash: Hash([0; 32]), bytes: PART_BYTES }; 2];
        grid.apply(Command::Submit(
            Submission::bare(job, pipeline.clone(), parts, AuditPolicy::Fixed(0.0)).into(),
        ));
    }
    let (&job, earlier) = jobs.split_last().unwrap();
    let mut answer = Fixture::new(pipeline).answer(0, MAPPER, MB);
    answer.commitment.body.job = job;
    let holding = Holding { job, task: MAPPER, root: answer.commitment.body.root, kept: Default::default() };
    grid.apply(Command::Answer { answer, kind: AttemptKind::Produce });
    let running = FetchCapability {
        job,
        plan: grid.ledger.job(job).unwrap().plan_id(),
        task: TaskId::new(0, 1),
        attempt: AttemptId(1 << 40 | 1 << 20),
        kind: AttemptKind::Produce,
        bearer: node(0),
        grant: assay_protocol::Grant::Output,
        is_background: false,
        expires: 2 * DATE,
    };
    let mappers_assigned = |effects: &[Effect]| {
        let assignments = effects.iter().filter_map(|effect| match effect {
            Effect::Assign { assignment, .. } if (assignment.job, assignment.task.stage) == (job, 0) => {
                Some((assignment.task.index, assignment.kind))
            }
            _ => None,
        });
        assignments.collect::<Vec<_>>()
    };

    grid.fail_over();
    grid.join(0, DISK_BYTES, vec![running.clone()], vec![holding]);
    let effects = grid.run_for(3);
    assert!(ends(&effects, running.attempt) && mappers_assigned(&effects).is_empty());

    for &job in earlier {
        grid.apply(Command::Fail { job, reason: "cancelled".into(), at: 0 });
    }
    (1..4).for_each(|worker| grid.join(worker, DISK_BYTES, Vec::new(), Vec::new()));
    let assigned = mappers_assigned(&grid.run_for(40));
    let again = [(0, AttemptKind::Restore), (1, AttemptKind::Produce)];
    assert!(again.iter().all(|attempt| assigned.contains(attempt)), "{assigned:?}");
}

impl Grid {
    /// Submits a job whose last stage has so many tasks.
    fn submit(&mut self, job: u64, owner: &str, tasks: u32) {
        let (job, mut pipeline) = (JobId(job), pipeline(1, [ProofMethod::FullAudit(0); 3]));
        pipeline.stages.truncate(1);
        (pipeline.parts, pipeline.stages[0].tasks) = (0, tasks);
        pipeline.stages[0].extras = vec![Extra::File("{}".into())];
        let upload = Upload { job, key: job.to_string(), owner: owner.into(), ..upload(&pipeline) };
        self.apply(Command::Open(upload.into()));
        self.apply(Command::Submit(
            Submission::bare(job, pipeline, Vec::new(), AuditPolicy::Fixed(0.0)).into(),
        ));
    }

    fn cancel(&mut self, job: u64) {
        self.apply(Command::Fail { job: JobId(job), reason: "cancelled".into(), at: 0 });
    }

    fn active(&self) -> Vec<u64> {
        self.scheduler.activity().jobs.into_keys().map(|job| job.0).collect()
    }
}

#[test]
fn jobs_that_the_leader_has_no_memory_for_wait_in_order_and_only_small_ones_pass_them() {
    let mut grid = Grid::new();
    grid.submit(2, "ada", 1_500_000);
    grid.submit(3, "ada", 600_000);
    grid.submit(4, "ada", 200_000);
    grid.submit(5, "bob", 200_000);
    grid.submit(6, "eve", 1_400_000);
    grid.submit(7, "bob", 200_000);
    grid.submit(8, "ada", 1_000);
    assert_eq!(grid.active(), [2, 5, 8]);
    grid.fail_over();
    assert_eq!(grid.active(), [2, 5, 8]);
    grid.cancel(6);
    assert_eq!(grid.active(), [2, 5, 7, 8]);
    grid.cancel(2);
    assert_eq!(grid.active(), [3, 4, 5, 7, 8]);
}

/// A job whose first stage is wide, and proven but for its last task. Worker 0 made it all.
fn wide_and_nearly_proven() -> (Grid, Vec<Holding>) {
    const TASKS: u32 = TAKEOVER_TASKS_PER_STEP as u32 + 2;
    let mut pipeline = pipeline(TASKS, [ProofMethod::FullAudit(0); 3]);
    pipeline.stages.remove(1);
    (pipeline.stages[1].tasks, pipeline.stages[1].edge) = (TASKS.div_ceil(1000), Edge::FanIn);
    let mut fixture = Fixture::new(pipeline);
    let hold = |index| {
        let task = TaskId::new(0, index);
        fixture.commit(0, task, 1);
        fixture.log_draw(task, &[]);
        assert!(fixture.job.task(task).proven);
        Holding { job: JOB, task, root: fixture.root(task), kept: Default::default() }
    };
    let holdings = (0..TASKS - 1).map(hold).collect();
    let scheduler = Grid::leader(1, &fixture.ledger);
    let mut grid = Grid { ledger: fixture.ledger, scheduler, term: 1, now: Duration::ZERO };
    grid.fail_over();
    (grid, holdings)
}

#[test]
fn a_new_leader_begins_with_the_unproven_tasks_and_restores_only_what_no_page_lists() {
    let (mut grid, mut holdings) = wide_and_nearly_proven();
    let (unproven, lost) = (TaskId::new(0, holdings.len() as u32), holdings.swap_remove(7).task);
    assert!(grid.scheduler.state.dirty.len() < 100);
    grid.join(0, DISK_BYTES, Vec::new(), holdings[..Inventory::PAGE].to_vec());
    grid.join(1, DISK_BYTES, Vec::new(), Vec::new());
    holdings.chunks(Inventory::PAGE).skip(1).for_each(|page| grid.report(0, Report::Holdings(page.to_vec())));
    let mut assigned = |span_s, wanted| -> Vec<_> {
        let of_kind = |effect| match effect {
            Effect::Assign { assignment, .. } if assignment.kind == wanted => Some(assignment.task),
            _ => None,
        };
        grid.run_for(span_s).into_iter().filter_map(of_kind).collect()
    };
    assert_eq!(assigned(1, AttemptKind::Produce).first(), Some(&unproven));
    assert_eq!(assigned(5, AttemptKind::Restore), [lost]);
}
