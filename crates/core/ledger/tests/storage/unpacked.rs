//! Compressed parts: the store goes by their lengths, and the work by what they hold.

use assay_dataflow::ResultSize;
use assay_ledger::{Extension, Terms};

use super::{room::MB, *};

impl Grid {
    fn note_unpacked(&mut self, job: u64, sizes: &[(PieceRef, u64)]) -> Outcome {
        self.order(Action::NoteUnpacked(JobId(job), sizes.into()))
    }

    /// The job's packed and unpacked input, which a restart does not change.
    fn sizes(&mut self, job: u64) -> [u64; 2] {
        let of =
            |ledger: &Ledger| ledger.running_job(JobId(job)).map(|it| [it.input.bytes, it.unpacked_bytes()]);
        let before = of(&self.ledger).expect("it runs");
        self.reload();
        assert_eq!(of(&self.ledger), Some(before));
        before
    }
}

#[test]
fn a_dataset_keeps_its_parts_sizes_for_later_jobs_until_it_is_deleted() {
    let mut grid = Grid::with_store();
    let [coded, plain, unlisted, later] = [1, 2, 3, 4].map(|name| piece(name, 100));
    grid.begin(1, Terms { keeps_input: true, ..Terms::default() });
    grid.note_unpacked(1, &[(coded, 700), (unlisted, 900)]);
    grid.submit(1, &[coded, plain, coded]);
    assert_eq!(grid.sizes(1), [300, 1500]);
    grid.stop(1);
    grid.reload();
    assert_eq!([coded, plain, unlisted].map(|it| grid.ledger.unpacked_bytes(JobId(1), it)), [700, 100, 100]);

    let dataset = grid.ledger.job(JobId(1)).unwrap().dataset.unwrap();
    for (job, own, sizes) in [(2, None, [300, 1500]), (3, Some(later), [400, 1700])] {
        grid.begin(job, Terms { datasets: vec![dataset], ..Terms::default() });
        grid.note_unpacked(job, own.map(|part| (part, 200)).as_slice());
        grid.submit(job, &[&[coded, plain, coded], own.as_slice()].concat());
        assert_eq!(grid.sizes(job), sizes);
        grid.stop(job);
    }
    assert_eq!(grid.order(Action::DeleteDataset(dataset)), Outcome::Done);
    grid.open(4);
    grid.note_unpacked(4, &[(coded, 700)]);
    grid.apply(Command::Abandon(JobId(4)));
    grid.reload();
}

#[test]
fn a_result_is_claimed_by_the_unpacked_size_and_the_input_by_its_length() {
    let mut grid = Grid::with_store();
    let (part, result) = (piece(1, 10 * MB), ResultSize::Estimated { bytes: 0, percent_of_input: 100 });
    grid.begin(1, Terms { keeps_input: true, result, ..Terms::default() });
    grid.note_unpacked(1, &[(part, 80 * MB)]);
    assert!(grid.charge(1, part));
    grid.submit(1, &[part]);
    let taken_mb = 700 - grid.free_mb();
    assert!((90..110).contains(&taken_mb) && grid.usage().0 == 10 * MB, "{taken_mb}");
    grid.stop(1);

    let datasets = Vec::from_iter(grid.ledger.job(JobId(1)).unwrap().dataset);
    grid.begin(2, Terms { datasets, result, ..Terms::default() });
    assert_eq!(700 - grid.free_mb(), taken_mb);
}

#[test]
fn early_mappers_are_dealt_equal_work_however_unevenly_their_parts_have_shrunk() {
    let mut grid = Grid::new();
    let last =
        Stage { edge: Edge::AllToAll, proof_method: ProofMethod::Seal, ..grid.pipeline.stage(0).clone() };
    let first = Stage {
        tasks: 1000,
        edge: Edge::FanIn,
        extras: vec![],
        proof_method: ProofMethod::NextSeal,
        ..last.clone()
    };
    grid.pipeline.stages = vec![first, last];
    grid.open(1);
    let parts = Vec::from_iter((0..16).map(|name| piece(name, if name % 8 < 4 { 100 } else { 900 })));
    grid.note_unpacked(1, &Vec::from_iter(parts.iter().map(|&part| (part, 1000))));
    let extension = Extension {
        upload: JobId(1),
        pipeline: grid.pipeline.clone(),
        audits: AuditPolicy::Weighted,
        parts: parts[..8].into(),
        split_bytes: 2000,
        expected_bytes: 20_000,
        at: 0,
    };
    assert_eq!(grid.apply(Command::Extend(extension.into())), Outcome::Done);
    assert_eq!(grid.sizes(1), [10_000, 20_000]);

    grid.pipeline.stages[0].tasks = 1;
    assert_eq!(grid.submit(1, &parts), Outcome::Done);
    assert_eq!(grid.sizes(1), [8000, 16_000]);
    let splits = &grid.ledger.job(JobId(1)).unwrap().splits;
    assert_eq!(Vec::from_iter((0..splits.count()).map(|it| splits.get(it).unwrap().len())), [2; 8]);
}

#[test]
fn nothing_is_noted_before_format_8_or_beyond_any_store() {
    let (mut grid, part) = (Grid::in_format(7), piece(1, 100));
    grid.open(1);
    assert_eq!(grid.note_unpacked(1, &[(part, 700)]), Outcome::Stale);
    grid.activate(8);
    assert_eq!(grid.note_unpacked(1, &[(part, u64::MAX)]), Outcome::Refused(Refusal::BeyondAnyStore));
    grid.submit(1, &[part]);
    assert_eq!(grid.sizes(1), [100, 100]);
}
