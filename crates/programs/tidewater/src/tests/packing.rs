//! One set of parts serves every k, and parts that were stored for one k serve only that.

use super::{naive::Naive, other_tools::run, *};
use crate::{ONE_K_VERSION, Packing, WrongPacking, reference};

/// Reads of up to 12,000 bases. Some have no `N`, and some so many that their stretches are about as long as a k-mer.
fn long_reads() -> Vec<String> {
    let text = String::from_utf8(reads(Shape::Genome, 40_000)).unwrap();
    let genome: String = text.lines().skip(1).step_by(4).collect();
    let read = |number: usize| {
        let gap = [usize::MAX, 20, 700][number % 3];
        let letters = genome[number * 997..][..1 + number * 7919 % 12_000].chars().enumerate();
        letters
            .map(|(at, base)| if (1 + at * at + number) % 10_007 % gap == 1 { 'N' } else { base })
            .collect()
    };
    (0..18).map(read).collect()
}

fn cut_for_one_k(text: &[u8], params: Params) -> Vec<Vec<u8>> {
    let job = cutter(ONE_K_VERSION, params);
    collect_parts(|emit| job.cut(&[file(text)], &CutOptions::new(3000), emit)).unwrap()
}

/// What both a mapper and a notary say of a job's first part.
pub fn rejection(grid: &TestJob) -> String {
    let mapped = grid.attempt(TaskId::new(0, 0), &grid.parts[..1]);
    let tallied = grid.job.tally_part(&TallyKey::new(SECRET), &grid.parts[0]);
    let (Err(Fault::Rejected(mapper)), Err(Fault::Rejected(notary))) = (mapped, tallied) else {
        panic!("the part was taken");
    };
    assert_eq!(mapper, notary);
    mapper
}

#[test]
fn the_same_parts_give_kmcs_counts_at_every_k_and_are_sealed() {
    let folder = tempfile::tempdir().unwrap();
    let text = fasta(&long_reads());
    fs::write(folder.path().join("reads.fa"), &text).unwrap();
    let parts = cut(&text, Params::default(), 3000);
    for k in (11..=31).step_by(2) {
        let params = Params::new(k, 1).unwrap();
        assert!(cut(&text, params, 3000) == parts);
        let grid = TestJob::of_parts(parts.clone(), VERSION, params, [3, 2, 2]).finished();
        assert_eq!(grid.unproven(), []);
        run(&folder, &format!("kmc -k{k} -fm -ci1 -cs65535 -t2 -m2 -n64 reads.fa theirs ."));
        run(&folder, "kmc_dump theirs theirs.tsv");
        let theirs = sorted_lines(&fs::read(folder.path().join("theirs.tsv")).unwrap());
        assert!(exported(Export::Kmers, grid.fetch().path()) == theirs, "k = {k}");
    }
}

proptest::proptest! {
    #![proptest_config(proptest::test_runner::Config::with_cases(64))]

    /// Chunks of 128 to 160 bases, so that stretches begin and end at every distance from a chunk's end.
    #[test]
    fn no_kmer_is_lost_or_doubled_where_a_chunk_ends(
        sequences in proptest::collection::vec("([ACGT]{0,45}N|[ACGT]{90,260}N?){1,8}", 1..6),
        half_k in 5..16u32,
        part_bytes in 32..=40usize,
    ) {
        let k = 2 * half_k + 1;
        let parts = cut(&fasta(&sequences), Params::default(), part_bytes);
        proptest::prop_assume!(!parts.is_empty());
        let grid = TestJob::of_parts(parts, VERSION, Params::new(k, 1).unwrap(), [1, 1, 1]).finished();
        assert_eq!(exported(Export::Kmers, grid.fetch().path()), Naive::count(&sequences, k, 1).kmers());
    }
}

#[test]
fn parts_for_one_k_give_the_same_root_alone_and_beside_parts_for_every_k() {
    let text = fasta(&long_reads());
    let params = Params::new(21, 2).unwrap();
    let stored = cut_for_one_k(&text, params);
    let mixed = [stored.clone(), cut(&text, Params::default(), 3000)].concat();
    for (parts, files) in [(stored, vec![file(&text)]), (mixed, vec![file(&text); 2])] {
        let grid = TestJob::of_parts(parts, ONE_K_VERSION, params, [3, 2, 2]).finished();
        assert_eq!(grid.unproven(), []);
        let out = tempfile::tempdir().unwrap();
        assert_eq!(
            grid.root(),
            reference(&files, params, out.path(), crate::Resources::with_threads(1)).unwrap()
        );
    }
}

#[test]
fn parts_for_one_k_are_refused_at_another() {
    let stored = Params::new(21, 2).unwrap();
    let packing = Packing::of(&cutter(ONE_K_VERSION, stored).pipeline.program).unwrap();
    assert_eq!(packing.serves(&Params::new(21, 1).unwrap()), Ok(()));
    assert_eq!(packing.version_max(), ONE_K_VERSION);
    for k in [11, 31] {
        let params = Params::new(k, 2).unwrap();
        assert_eq!(packing.serves(&params), Err(WrongPacking::K { stored: 21, wanted: k }));
        assert_eq!(Packing::of(&stored.program()).unwrap().serves(&params), Ok(()));
        let grid =
            TestJob::of_parts(cut_for_one_k(&fasta(&long_reads()), stored), VERSION, params, [1, 1, 1]);
        assert_eq!(rejection(&grid), "the input is not packed reads for every k");
    }
}

#[test]
fn stored_parts_are_read_by_their_own_version_and_by_those_that_know_all_their_chunks() {
    let program = |version| cutter(version, Params::default()).pipeline.program;
    let readers =
        |stored| crate::VERSIONS.map(|it| crate::storage::can_read(&program(it), &program(stored)).is_ok());
    assert_eq!(
        crate::VERSIONS.map(readers),
        [[true, false, false], [true, true, true], [false, false, true]]
    );
}
