//! Whatever the door admits fits the disks, as the store really places its copies.

use assay_ledger::StoreMeasure;
use assay_protocol::{
    Copies,
    placement::{score, spread_over_sites},
};

use super::{
    room::{DISK_BYTES, MB, begin_backup, given},
    *,
};

/// Each notary's free bytes, and its site.
struct Disks(Vec<(u64, usize)>);

fn notary(at: usize) -> NodeId {
    NodeId::from_bytes([at as u8; 32])
}

impl Disks {
    fn copies(&self) -> Copies {
        let input = if self.0.len() < 5 { 2 } else { 3 };
        Copies { quorum: input, input, other: 3 }
    }

    fn report(&self, grid: &mut Grid, at: usize, copies: Copies) -> bool {
        let (bytes, site) = self.0[at];
        let measure = StoreMeasure { notary: notary(at), disk_bytes: Some(bytes), copies, gone: Vec::new() };
        grid.ledger
            .news_of(measure, Some(assay_ledger::DiskFacts { site: notary(site), empty_bytes: bytes }))
            .map(|command| grid.apply(command))
            .is_some()
    }

    /// Says whether a quorum has taken the object. Another of its site stands in for a notary that is full, or else the next in rank.
    fn save(&mut self, object: PieceRef, copies: u8) -> bool {
        let mut ranked = Vec::from_iter(0..self.0.len());
        ranked.sort_by_key(|&at| score(notary(at), object.hash));
        spread_over_sites(&mut ranked, |&at| self.0[at].1);
        let mut saved = 0;
        while saved < copies && !ranked.is_empty() {
            let (free, site) = &mut self.0[ranked.remove(0)];
            let site = *site;
            if *free >= object.bytes {
                *free -= object.bytes;
                saved += 1;
            } else if let Some(beside) = ranked.iter().position(|&at| self.0[at].1 == site) {
                ranked[..=beside].rotate_right(1);
            }
        }
        saved >= self.copies().quorum
    }
}

/// Whether the largest claim that is admitted beside this input can be stored, if any is admitted.
fn does_claim_fit(
    format: u32,
    layout: &[(u64, usize)],
    input_mb: u64,
    parts: u64,
    seed: u64,
) -> Option<bool> {
    let mut disks = Disks(layout.iter().map(|&(mb, site)| (mb * MB, site)).collect());
    let (mut grid, copies) = (Grid::in_format(format), disks.copies());
    (0..layout.len()).for_each(|at| _ = disks.report(&mut grid, at, copies));
    let object = |at, bytes| PieceRef { hash: Hash::of_value("object", &(seed, at)), bytes };
    let input = Vec::from_iter((0..parts).map(|at| object(at, input_mb * MB / parts)));
    grid.begin(1, given(input_mb, 0));
    if !input.iter().all(|&part| grid.charge(1, part) && disks.save(part, copies.input)) {
        return None;
    }
    assert_eq!(grid.submit(1, &input), Outcome::Done);
    grid.reload();
    Some((0..grid.free_mb() as u64 / 4).all(|at| disks.save(object(parts + at, 4 * MB), copies.other)))
}

#[test]
fn a_claim_fits_however_unequal_the_sites_and_however_few_the_parts() {
    let layouts: [&[(u64, usize)]; 7] = [
        &[(1000, 0), (1000, 1), (1000, 2)],
        &[(1000, 0), (1000, 1), (1000, 0)],
        &[(1000, 0), (1000, 1), (500, 0)],
        &[(600, 0), (2000, 1), (600, 0)],
        &[(1000, 0), (400, 0), (300, 0), (900, 3)],
        &[(1000, 0), (1000, 1), (1000, 2), (1000, 3), (1000, 4)],
        &[(1000, 0), (1000, 0), (300, 0), (1000, 3), (400, 3)],
    ];
    let outcomes = |format| {
        let mut outcomes = Vec::new();
        for layout in layouts {
            for (seed, input_mb) in (0..).zip([300, 500, 700, 850, 900, 1100]) {
                for parts in [1, 2, 3, 5, 8, 20, 300] {
                    let fits = does_claim_fit(format, layout, input_mb, parts, seed);
                    outcomes.extend(fits.map(|fits| (fits, layout, input_mb, parts)));
                }
            }
        }
        outcomes.into_iter().partition::<Vec<_>, _>(|it| it.0)
    };
    let ((fitted_before, stuck_before), (fitted, stuck)) = (outcomes(5), outcomes(6));
    assert_eq!(stuck, []);
    assert!(stuck_before.iter().any(|it| it.3 == 300) && stuck_before.iter().any(|it| it.1 == layouts[0]));
    assert!(fitted.len() >= fitted_before.len(), "the door refuses too much");
}

#[test]
fn notaries_that_disagree_about_copies_do_not_keep_changing_the_room() {
    let (mut grid, disks) = (Grid::new(), Disks((0..3).map(|site| (800 * MB, site)).collect()));
    let mut round = || {
        [0, 1, 2].map(|at| {
            disks.report(&mut grid, at, Copies { input: if at == 0 { 3 } else { 2 }, ..disks.copies() })
        })
    };
    assert_eq!([round(), round()], [[true; 3], [false; 3]]);
    assert!(matches!(grid.begin(1, given(800, 0)), Outcome::Refused(Refusal::NoRoom { .. })));
}

#[test]
fn a_large_part_that_a_backup_keeps_takes_the_same_room_after_a_restart() {
    let (mut grid, disks) = (Grid::new(), Disks((0..3).map(|site| (800 * MB, site)).collect()));
    (0..3).for_each(|at| _ = disks.report(&mut grid, at, disks.copies()));
    grid.acknowledge(1, 300, 0);
    begin_backup(&mut grid, 7);
    grid.stop(1);
    grid.reload();
}

#[test]
fn what_is_free_beside_a_result_of_one_large_file_can_be_stored() {
    let fits_in = |format| {
        let (mut grid, mut disks) =
            (Grid::in_format(format), Disks((0..5).map(|site| (1000 * MB, site)).collect()));
        (0..5).for_each(|at| _ = disks.report(&mut grid, at, disks.copies()));
        let empty_mb = grid.free_mb();
        grid.acknowledge(1, 0, 450);
        grid.apply(Command::Grow { job: JobId(1), task: TASK, bytes: 450 * MB, at: 0 });
        assert!(disks.save(piece(1, 450 * MB), 3));
        grid.store(1, 0);
        let (root, revision) = (Hash([7; 32]), grid.ledger.job(JobId(1)).unwrap().revision);
        let finding = Finding::Published { revision, root, listing: piece(8, 1), bytes: 450 * MB };
        grid.apply(Command::Finding { job: JobId(1), task: TASK, finding, at: 0 });
        grid.reload();
        let fits = (0..grid.free_mb())
            .all(|at| disks.save(PieceRef { hash: Hash::of_value("file", &at), bytes: MB }, 3));
        grid.apply(Command::Delete(JobId(1)));
        assert_eq!(grid.free_mb(), empty_mb);
        fits
    };
    assert_eq!([5, 6].map(fits_in), [false, true]);
}

/// Expected to fail: see journal/bugs/claim-is-not-there.md.
#[test]
#[should_panic(expected = "the disk is full")]
fn a_claim_for_small_files_fits_a_disk_with_blocks_of_64_kib() {
    let mut grid = Grid::with_store();
    grid.pipeline.stages[0].tasks = 20_000;
    grid.pipeline.stages[0].extras = vec![Extra::File("{}".into())];
    let is_admitted = grid.begin(1, given(0, 400)) == Outcome::Opened(JobId(1));
    assert!(!is_admitted || 20_000 * (64 << 10) <= DISK_BYTES, "the disk is full");
}

/// Expected to fail: see journal/bugs/claim-is-not-there.md.
#[test]
#[should_panic(expected = "a second round has no room")]
fn a_part_is_granted_room_for_both_rounds_of_its_tallies() {
    let (mut grid, one_round_bytes) = (Grid::with_store(), 2000 * 40);
    grid.plan(&[1, 2000]);
    grid.begin(1, given(1, 0));
    let [before, after] = [1, 2].map(|name| {
        assert!(grid.charge(1, piece(name, 1)));
        grid.ledger.room().granted_bytes
    });
    assert!(after - before >= one_round_bytes);
    assert!(after - before >= 2 * one_round_bytes, "a second round has no room");
}

#[test]
fn the_largest_sizes_that_are_accepted_overflow_no_sum_on_the_largest_disks() {
    let (mut grid, disks) = (Grid::new(), Disks((0..5).map(|at| (u64::MAX, at % 2)).collect()));
    (0..5).for_each(|at| _ = disks.report(&mut grid, at, disks.copies()));
    begin_backup(&mut grid, 7);
    let bytes = (1 << 50) - MB;
    let accepted = (1..20_000).take_while(|&job| {
        let grow = Command::Grow { job: JobId(job), task: TASK, bytes, at: 0 };
        grid.begin(job, given(0, 0));
        let has_room = grid.charge(job, piece(1, bytes))
            && grid.submit(job, &[piece(1, bytes)]) == Outcome::Done
            && grid.apply(grow) == Outcome::Done;
        grid.apply(Command::Fail { job: JobId(job), reason: "cancelled".into(), at: 0 });
        has_room
    });
    assert!((1000..10_000).contains(&accepted.count()));
    grid.reload();
}
