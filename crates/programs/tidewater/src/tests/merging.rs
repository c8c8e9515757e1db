//! A sum is a recount, and the other rules and the matrix are their definitions, whatever the plans were.

use proptest::prelude::*;

use super::{
    lookups::random_bases,
    other_tools::run,
    plans::{awkward_reads, reads_of_one_bucket},
    *,
};
use crate::{Error, Matrix, Merge, MergeRule, root_of, unchecked_root_of};

fn counted(sequences: &[String], k: u32, min_count: u64, shards: u32) -> TempDir {
    TestJob::plan(&fasta(sequences), Params::new(k, min_count).unwrap(), [1, 1, shards], 50_000)
        .finished()
        .fetch()
}

fn merged(rule: MergeRule, results: &[impl AsRef<Path>], min_count: u64) -> Result<TempDir, Error> {
    let out = tempfile::tempdir().unwrap();
    let root = Merge::new(rule, results, min_count)?.write(&Machine::default(), out.path())?;
    assert_eq!(root, root_of(out.path()).unwrap());
    assert_eq!(root, unchecked_root_of(out.path(), &Machine::default()).unwrap());
    Ok(out)
}

/// Each k-mer's count in each result, from their own exports.
fn table_of(results: &[TempDir]) -> BTreeMap<String, Vec<u64>> {
    let mut table = BTreeMap::new();
    for (column, result) in results.iter().enumerate() {
        for line in exported(Export::Kmers, result.path()) {
            let (kmer, count) = line.split_once('\t').unwrap();
            table.entry(kmer.into()).or_insert(vec![0; results.len()])[column] = count.parse().unwrap();
        }
    }
    table
}

fn assert_rules_hold(results: &[TempDir], min_count: u64) {
    let table = table_of(results);
    let mut matrix = Vec::new();
    Matrix::default().write(results, &Machine::default(), &mut matrix).unwrap();
    let row = |(kmer, counts): (&String, &Vec<u64>)| {
        counts.iter().fold(kmer.clone(), |row, it| format!("{row}\t{it}"))
    };
    assert!(sorted_lines(&matrix).into_iter().eq(table.iter().map(row)));
    for rule in [MergeRule::Intersect, MergeRule::Subtract] {
        let count_of = |counts: &[u64]| match rule {
            MergeRule::Intersect => *counts.iter().min().unwrap(),
            _ => counts[0] * u64::from(counts[1..].iter().all(|&count| count == 0)),
        };
        let kept = table.iter().filter(|(_, counts)| count_of(counts) >= min_count);
        let expected = kept.map(|(kmer, counts)| format!("{kmer}\t{}", count_of(counts)));
        assert!(
            expected.eq(exported(Export::Kmers, merged(rule, results, min_count).unwrap().path())),
            "{rule:?}"
        );
    }
}

fn assert_sum_is_a_recount(samples: &[&[String]], k: u32, min_count: u64) -> Vec<TempDir> {
    let results =
        Vec::from_iter(samples.iter().zip([1, 7, 3]).map(|(reads, shards)| counted(reads, k, 1, shards)));
    let sum = merged(MergeRule::Sum, &results, min_count).unwrap();
    assert_eq!(
        root_of(sum.path()).unwrap(),
        root_of(counted(&samples.concat(), k, min_count, 2).path()).unwrap()
    );
    results
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn a_sum_has_the_root_of_a_recount_and_the_other_rules_are_their_definitions(
        reads in awkward_reads(),
        k in prop_oneof![Just(31), (5..16u32).prop_map(|half| 2 * half + 1)],
        min_counts in [1..4u64, 1..4u64, 1..4u64],
        min_count in 1..4u64,
    ) {
        let third = reads.len() / 3;
        let samples = [&reads[..2 * third], &reads[third..], &reads[third..2 * third]];
        assert_sum_is_a_recount(&samples, k, min_count);
        assert_rules_hold(&[0, 1, 2].map(|at| counted(samples[at], k, min_counts[at], 1 + at as u32)), min_count);
    }
}

#[test]
fn a_bucket_that_each_result_cuts_in_other_places_is_merged_rightly() {
    let reads = reads_of_one_bucket(12_000);
    let results = assert_sum_is_a_recount(&[&reads[..9000], &reads[4000..], &reads[3500..6000]], 31, 1);
    assert_rules_hold(&results, 1);
    // Only the sum is cut.
    assert_sum_is_a_recount(&[&reads[..2900], &reads[2500..5400], &reads[5000..7900]], 31, 1);
}

#[test]
fn the_three_rules_are_those_of_kmc_tools() {
    let folder = tempfile::tempdir().unwrap();
    let text = String::from_utf8(reads(Shape::Metagenome, 900_000)).unwrap();
    let reads = Vec::from_iter(text.lines().skip(1).step_by(4).map(String::from));
    let results = [("a", &reads[..2500]), ("b", &reads[2500..])].map(|(name, reads)| {
        fs::write(folder.path().join("reads.fa"), fasta(reads)).unwrap();
        run(&folder, &format!("kmc -k25 -ci1 -cs65535 -t2 -m2 -fa reads.fa {name} ."));
        counted(reads, 25, 1, 5)
    });
    for (rule, theirs) in [
        (MergeRule::Sum, "union"),
        (MergeRule::Intersect, "intersect"),
        (MergeRule::Subtract, "kmers_subtract"),
    ] {
        run(&folder, &format!("kmc_tools -t2 simple a b {theirs} theirs -ci1 -cs65535"));
        run(&folder, "kmc_dump theirs theirs.tsv");
        let theirs = sorted_lines(&fs::read(folder.path().join("theirs.tsv")).unwrap());
        assert!(
            !theirs.is_empty()
                && theirs == exported(Export::Kmers, merged(rule, &results, 1).unwrap().path())
        );
    }
}

#[test]
fn a_sum_of_results_that_dropped_kmers_or_differ_in_k_is_refused() {
    let reads = ["GATTACAGGCCATGACGTTCATTGACCGTAAGC".to_string()];
    let [whole, solid, shorter] =
        [(31, 1), (31, 2), (21, 1)].map(|(k, min_count)| counted(&reads, k, min_count, 1));
    assert!(matches!(merged(MergeRule::Sum, &[&whole, &solid], 2), Err(Error::Incomplete(_, 2))));
    assert!(matches!(merged(MergeRule::Subtract, &[&whole, &shorter], 1), Err(Error::DifferentK(_))));
    // Another rule does not bring the dropped k-mers back, whatever it is asked for.
    let rest = merged(MergeRule::Subtract, &[&solid, &whole], 1).unwrap();
    assert!(matches!(merged(MergeRule::Sum, &[&whole, &rest], 1), Err(Error::Incomplete(_, 2))));
}

#[test]
fn counts_are_exact_up_to_64_bits_and_a_unitigs_sum_beyond_them() {
    let mut result = counted(&["GATTACAGGCCATGACGTTCATTGACCGTAAGC".into()], 21, 1, 1);
    for _ in 0..63 {
        result = merged(MergeRule::Sum, &[&result, &result], 1).unwrap();
    }
    let header = format!(">0 LN:i:33 KC:i:{} km:f:{}.0", 13u128 << 63, 1u64 << 63);
    assert_eq!(exported(Export::Unitigs, result.path())[0], header);
    let error = merged(MergeRule::Sum, &[&result, &result], 1).unwrap_err();
    assert_eq!(error.to_string(), "a count passes 64 bits");
}

#[test]
fn results_too_many_for_the_memory_are_refused_with_the_size_that_would_do() {
    let result = counted(&reads_of_one_bucket(100), 31, 1, 1);
    let within = |memory_bytes| {
        let machine =
            Machine { resources: crate::Resources { threads: 2, memory_bytes }, ..Machine::default() };
        Merge::new(MergeRule::Sum, &[&result; 1100], 1)?.write(&machine, tempfile::tempdir().unwrap().path())
    };
    let Err(Error::TooLittleMemory(bytes)) = within(Machine::MEMORY_BYTES_MIN) else { panic!("they fitted") };
    assert!(within(bytes - 1).is_err());
    within(bytes).unwrap();
}

fn matrix_of(matrix: Matrix, results: &[&TempDir], threads: usize, memory_bytes: u64) -> String {
    let machine = Machine { resources: crate::Resources { threads, memory_bytes }, ..Machine::default() };
    let mut text = Vec::new();
    matrix.write(results, &machine, &mut text).unwrap();
    String::from_utf8(text).unwrap()
}

#[test]
fn a_matrix_market_file_has_the_tables_rows_and_both_leave_out_rare_kmers() {
    let genome = random_bases(400_000, 5);
    let results = [0..250_000, 100_000..400_000, 0..0, 200_000..300_000]
        .map(|range| counted(&[genome[range].into(), "ACGT".into()], 25, 1, 3));
    let names = ["a", "b b", "empty", "d"].map(String::from);
    let table = table_of(&results);
    for min_samples in [1, 3, 5] {
        let matrix = Matrix { names: Some(&names), min_samples };
        let (tsv, mut sparse, mut kmers) =
            (matrix_of(matrix, &results.each_ref(), 1, 1 << 30), Vec::new(), Vec::new());
        matrix.write_sparse(&results, &Machine::default(), &mut sparse, &mut kmers).unwrap();
        let [sparse, kmers] = [sparse, kmers].map(|text| String::from_utf8(text).unwrap());
        let mut rows = Vec::from_iter(kmers.lines().map(|kmer| (kmer.to_owned(), vec![0; 4])));
        let numbers = |line: &str| Vec::from_iter(line.split(' ').map(|it| it.parse::<usize>().unwrap()));
        let lines = Vec::from_iter(sparse.lines().filter(|line| !line.starts_with('%')).map(numbers));
        assert_eq!(lines[0], [rows.len(), 4, lines.len() - 1]);
        lines[1..].iter().for_each(|entry| rows[entry[0] - 1].1[entry[1] - 1] = entry[2] as u64);
        assert!(sparse.lines().filter_map(|line| line.strip_prefix("%column ")).eq(&names));

        let line =
            |(kmer, n): &(String, Vec<u64>)| format!("{kmer}\t{}\t{}\t{}\t{}\n", n[0], n[1], n[2], n[3]);
        assert!(tsv == format!("kmer\ta\tb b\tempty\td\n{}", String::from_iter(rows.iter().map(line))));
        let is_common =
            |(_, counts): &(_, Vec<u64>)| counts.iter().filter(|&&it| it > 0).count() >= min_samples;
        rows.sort();
        assert!(rows.into_iter().eq(table.clone().into_iter().filter(is_common)));
    }
}

/// The counts of the one bucket take more than the memory, and no section is less than a bucket.
#[test]
fn a_matrix_of_thousands_of_results_needs_only_the_least_memory() {
    let result = counted(&reads_of_one_bucket(100), 31, 1, 1);
    let wide = matrix_of(Matrix::default(), &[&result; 3000], 2, Machine::MEMORY_BYTES_MIN);
    let narrow = matrix_of(Matrix::default(), &[&result], 1, 1 << 30);
    assert!(3000 * 16 * narrow.lines().count() as u64 > Machine::MEMORY_BYTES_MIN);
    assert!(wide.lines().eq(narrow.lines().map(|line| format!(
        "{}{}",
        &line[..31],
        line[31..].repeat(3000)
    ))));
}
