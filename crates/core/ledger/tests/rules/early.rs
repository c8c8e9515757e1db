//! A job that begins during its upload, against colluders, and a client that says anything.

use assay_ledger::{Extension, Quota, Scope};

use super::*;

const MAPPERS: u32 = 12;
const REDUCER: TaskId = LAST;

fn sealed(mappers: u32, reducers: u32) -> Pipeline {
    chain(&[(mappers, Edge::FanIn, ProofMethod::NextSeal), (reducers, Edge::AllToAll, ProofMethod::Seal)])
}

/// Parts of one byte, each named by that byte.
fn parts(names: impl IntoIterator<Item = u8>) -> Vec<PieceRef> {
    names.into_iter().map(|name| PieceRef::of(&[name])).collect()
}

fn mapper(index: u32) -> TaskId {
    TaskId::new(0, index)
}

impl Grid {
    pub fn uploading(draft: Pipeline) -> Self {
        let mut grid = Self { ledger: Ledger::default(), attempts: 0 };
        for worker in 0..5 {
            grid.invite(worker, worker, None);
            grid.enroll(worker, worker, 0);
        }
        let Command::Open(upload) = open(JOB, 0) else { unreachable!() };
        grid.apply(Command::Open(Upload { draft: draft.into(), owner: "ann".into(), ..*upload }.into()));
        grid
    }

    /// An upload whose mappers have been given these parts, one each.
    fn early(names: impl IntoIterator<Item = u8>) -> Self {
        let mut grid = Self::uploading(sealed(MAPPERS, 1));
        assert_eq!(grid.extend(parts(names), 1), Outcome::Done);
        grid
    }

    fn extend(&mut self, parts: Vec<PieceRef>, split_bytes: u64) -> Outcome {
        let pipeline = self.ledger.upload(JOB).map_or(sealed(MAPPERS, 1), |it| Pipeline::clone(&it.draft));
        self.extend_under(pipeline, parts, split_bytes)
    }

    fn extend_under(&mut self, pipeline: Pipeline, parts: Vec<PieceRef>, split_bytes: u64) -> Outcome {
        let audits = AuditPolicy::Weighted;
        let extension =
            Extension { upload: JOB, pipeline, audits, parts, split_bytes, expected_bytes: 0, at: 0 };
        self.apply(Command::Extend(extension.into()))
    }

    fn close(&mut self, parts: Vec<PieceRef>) -> Outcome {
        self.close_under(sealed(1, 1), parts)
    }

    fn close_under(&mut self, pipeline: Pipeline, parts: Vec<PieceRef>) -> Outcome {
        let (pipeline, audits) = (Pipeline { parts: parts.len() as u32, ..pipeline }, AuditPolicy::Weighted);
        let (inputs, program_files) = Default::default();
        let submission =
            Submission { job: JOB, pipeline, parts, inputs, program_files, audits, at: 0, name: None };
        self.apply(Command::Submit(submission.into()))
    }

    fn map_all(&mut self) {
        for index in 0..self.job().pipeline.stage(0).tasks {
            self.answer(0, mapper(index), TRUTH);
        }
    }

    /// What all mappers read together, sorted.
    fn read(&self) -> Vec<PieceRef> {
        let splits =
            (0..self.job().pipeline.stage(0).tasks).map(|index| self.job().splits.get(index).unwrap());
        sorted(splits.flatten().copied().collect())
    }
}

fn sorted(mut parts: Vec<PieceRef>) -> Vec<PieceRef> {
    parts.sort();
    parts
}

/// The client offers a part for every mapper, and colluders sign for each mapper and for the reducer.
#[test]
fn no_table_is_signed_or_sealed_before_the_close() {
    let mut grid = Grid::uploading(sealed(MAPPERS, 1));
    // Empty parts fill a split each, however few mappers are left.
    let empty = |name| PieceRef { hash: Hash([name; 32]), bytes: 0 };
    grid.extend((0..100).map(empty).collect(), 0);
    grid.map_all();
    assert!(grid.job().counts(0).committed > 0);
    assert_eq!(grid.job().manifest(REDUCER), None);
    assert_eq!(
        (grid.answer(1, REDUCER, LIE), grid.adjudicate(REDUCER, LIE)),
        (Outcome::Stale, Outcome::Stale)
    );
    assert_eq!(grid.seal(LIE, true), Outcome::Stale);
    assert!(!grid.finalizes());

    grid.close((0..100).map(empty).collect());
    assert!(
        grid.job().pipeline.stage(0).tasks < MAPPERS,
        "an early reducer's capability would not cover them"
    );
    grid.map_all();
    assert_eq!((grid.answer(1, REDUCER, TRUTH), grid.seal(TRUTH, true)), (Outcome::Done, Outcome::Done));
    assert!(grid.finalizes());
}

#[test]
fn an_open_job_has_one_mapper_for_each_split_and_gives_runners_one_pipeline() {
    let mut grid = Grid::uploading(sealed(MAPPERS, 1));
    for (name, mappers) in [(0, 0), (1, 1), (2, 1), (3, 2)] {
        grid.extend(parts([name]), 2);
        let job = grid.job();
        assert_eq!((job.pipeline.stage(0).tasks, job.splits.count()), (mappers, mappers));
        assert_eq!(job.tasks().map(|(id, _)| id).last(), Some(REDUCER));
        assert_eq!(job.progress.tasks, u64::from(mappers) + 1);
        assert_eq!(**job.assigned_pipeline(), sealed(MAPPERS, 1));
    }
}

#[test]
fn mappers_that_are_all_proven_prove_nothing_for_a_reducer_before_the_close() {
    let stages = [(MAPPERS, Edge::FanIn, ProofMethod::NotaryRun), (1, Edge::AllToAll, ProofMethod::Seal)];
    let mut grid = Grid::uploading(chain(&stages));
    grid.extend(parts(0..2), 1);
    for index in 0..2 {
        grid.adjudicate(mapper(index), TRUTH);
        grid.find(mapper(index), Finding::Persisted { root: table(TRUTH).root() });
    }
    assert_eq!(grid.job().counts(0).proven, 2);
    assert!(!grid.job().is_anchored(REDUCER) && grid.job().proven_producers(REDUCER).is_none());
    assert_eq!(grid.find(mapper(0), Finding::Lost { tasks: vec![REDUCER] }), Outcome::Done);

    assert_eq!(grid.close_under(chain(&stages), parts(0..2)), Outcome::Done);
    assert!(grid.job().is_anchored(REDUCER));
}

#[test]
fn the_acknowledged_job_keeps_what_its_mappers_have_done() {
    let mut grid = Grid::early(0..2);
    grid.map_all();
    grid.close(parts([2, 1, 0]));
    let job = grid.job();
    assert_eq!((job.phase, job.progress.committed, job.progress.tasks), (Phase::Running, 2, 4));
    assert_eq!(job.input.hash, PieceTable(parts([2, 1, 0])).root().0, "a retry would not know its input");
}

#[test]
fn a_part_that_is_offered_twice_is_mapped_once_and_one_that_is_submitted_twice_is_read_twice() {
    let mut grid = Grid::early([0, 0, 1]);
    grid.extend(parts([1, 0]), 1);
    assert_eq!(grid.job().splits.parts(), parts([0, 1]));
    grid.close(parts([1, 0, 1]));
    assert_eq!(grid.read(), sorted(parts([0, 1, 1])));
}

/// As when a pipe broke, and the same key was used again with other reads.
#[test]
fn a_mapped_part_that_is_not_submitted_is_not_counted() {
    let mut grid = Grid::early([0, 9]);
    let late = grid.signed(1, mapper(1), LIE);
    grid.map_all();
    grid.close(parts([0, 1]));
    assert_eq!((grid.read(), grid.job().progress.committed), (sorted(parts([0, 1])), 0));
    assert_eq!(grid.deliver(late), Outcome::Stale);
}

/// Otherwise a submitter could have any worker convicted, for an answer that was right under the first pipeline.
#[test]
fn what_decides_a_mappers_output_cannot_change_at_the_close() {
    let mut grid = Grid::uploading(sealed(MAPPERS, 4));
    grid.extend(parts([0]), 1);
    let mut with_witness = sealed(1, 4);
    with_witness.stages[0].extras.push(Extra::Witness);
    for other in [sealed(1, 2), with_witness] {
        assert!(matches!(grid.close_under(other, parts([0])), Outcome::Refused(Refusal::InvalidJob(_))));
    }
    let mut stingy = sealed(1, 4);
    stingy.stages[0].output_bytes_max = 0;
    assert_eq!(grid.close_under(stingy, parts([0])), Outcome::Done);
    assert_eq!(grid.job().pipeline.stage(0).output_bytes_max, sealed(1, 4).stage(0).output_bytes_max);
}

#[test]
fn an_abandoned_upload_leaves_nothing_but_its_convictions() {
    let mut grid = Grid::early(0..2);
    grid.answer(0, mapper(0), TRUTH);
    grid.answer(1, mapper(1), LIE);
    grid.adjudicate(mapper(1), TRUTH);
    let late = grid.signed(2, mapper(0), TRUTH);
    assert!(grid.ledger.job(JOB).is_none() && grid.ledger.jobs().count() == 0);

    grid.apply(Command::Abandon(JOB));
    assert!(grid.ledger.running_jobs().count() == 0 && grid.ledger.early_job(JOB).is_none());
    let refused = Outcome::Refused(Refusal::UnknownJob);
    assert_eq!(
        [grid.deliver(late), grid.extend(parts([2]), 1), grid.close(parts([0]))],
        [(); 3].map(|()| refused.clone())
    );
    assert_eq!((grid.convicted(), grid.ledger.members().account(AccountId(0)).points), (vec![node(1)], 0));
    assert_eq!(grid.ledger.storage_state(JOB), StorageState::Discarded);
}

#[test]
fn a_conviction_during_the_upload_voids_the_liars_other_outputs() {
    let mut grid = Grid::early(0..2);
    (0..2).for_each(|index| _ = grid.answer(1, mapper(index), LIE));
    grid.adjudicate(mapper(0), TRUTH);
    grid.close(parts(0..2));
    assert_eq!((grid.task(mapper(1)).status, grid.job().taints.len()), (OutputStatus::Void, 1));
}

#[test]
fn an_early_job_that_fails_leaves_its_upload_open() {
    let mut grid = Grid::early(0..2);
    grid.map_all();
    grid.apply(Command::Fail { job: JOB, reason: "a notary cannot run it".into(), at: 0 });
    assert!(matches!(grid.ledger.storage_state(JOB), StorageState::Uploading { .. }));
    assert_eq!((grid.extend(parts([2]), 1), grid.ledger.running_jobs().count()), (Outcome::Done, 0));
    grid.close(parts(0..3));
    assert_eq!((grid.job().phase, grid.read()), (Phase::Accepted, sorted(parts(0..3))));
}

#[test]
fn a_submitters_own_code_does_not_run_before_it_is_acknowledged() {
    let mut grid = Grid::uploading(with_users_seal(sealed(MAPPERS, 1)));
    assert!(matches!(grid.extend(parts([0]), 1), Outcome::Refused(Refusal::InvalidJob(_))));

    let mut grid = Grid::uploading(sealed(MAPPERS, 1));
    let swapped = grid.extend_under(with_users_seal(sealed(MAPPERS, 1)), parts([0]), 1);
    assert!(matches!(swapped, Outcome::Refused(Refusal::InvalidJob(_))));
}

#[test]
fn an_early_job_takes_one_place_in_its_submitters_quota() {
    let mut grid = Grid::early([0]);
    let (token, root) = (Hash([1; 32]), Hash([2; 32]));
    grid.apply(Command::Admin(Admin::IssueToken { token, name: "ann".into(), scope: Scope::Submit, root }));
    grid.apply(Command::SetQuota { owner: "ann".into(), quota: Quota { jobs: Some(1), ..Quota::default() } });
    let Command::Open(second) = open(JobId(2), 0) else { unreachable!() };
    let second = Upload { owner: "ann".into(), key: "second".into(), ..*second };
    assert_eq!(
        grid.apply(Command::Open(second.into())),
        Outcome::Refused(Refusal::OverJobQuota { limit: 1 })
    );
    assert_eq!(grid.ledger.usage("ann").jobs, 1);
}

proptest! {
    #[test]
    fn mappers_read_exactly_the_submitted_parts_whatever_was_offered(
        offers in prop::collection::vec((prop::collection::vec(0..24u8, 0..8), prop_oneof![0..4u64, any::<u64>()]), 1..6),
        submitted in prop::collection::vec(0..24u8, 0..40),
        has_all_offered: bool,
    ) {
        let mut grid = Grid::uploading(sealed(MAPPERS, 1));
        let mut submitted = parts(submitted);
        for (names, split_bytes) in offers {
            submitted.extend(parts(names.clone()).into_iter().filter(|_| has_all_offered));
            grid.extend(parts(names), split_bytes);
        }
        prop_assert_eq!(grid.close(submitted.clone()), Outcome::Done);
        prop_assert_eq!(grid.read(), sorted(submitted));
        prop_assert!(grid.job().pipeline.validate().is_ok() && grid.job().pipeline.stage(0).tasks < MAPPERS);
    }
}

/// The close gives the submitted pipeline the early job's mappers. If that made it invalid, every runner would reject its
/// tasks, and a notary's rejection would convict the workers who had mapped honestly.
#[test]
fn the_mappers_that_are_taken_over_count_towards_a_pipelines_limits() {
    let with_shards = |mappers, shards| {
        let (map, reduce) =
            ((mappers, Edge::FanIn, ProofMethod::NextSeal), (64, Edge::AllToAll, ProofMethod::Seal));
        chain(&[map, reduce, (shards, Edge::FanOut, ProofMethod::Seal)])
    };
    let mut grid = Grid::uploading(with_shards(MAPPERS, 64));
    grid.extend(parts(0..2), 1);
    let largest = with_shards(1, 4_000_000 - 65);
    assert!(largest.validate().is_ok());
    assert!(matches!(grid.close_under(largest, parts(0..2)), Outcome::Refused(Refusal::InvalidJob(_))));
    assert_eq!(grid.close_under(with_shards(1, 64), parts(0..2)), Outcome::Done);
    assert!(grid.job().mapped_early.is_some(), "the refusal took the early job with it");
}
