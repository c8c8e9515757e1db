//! A sample of a file's reads shows its partial copies, and takes no two honest files for one.

use assay_program::ReadSample;

use super::*;

#[derive(Clone)]
struct Read {
    name: String,
    bases: String,
    qualities: String,
}

/// SplitMix64.
struct Random(u64);

impl Random {
    fn below(&mut self, bound: usize) -> usize {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let mixed = (self.0 ^ self.0 >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        ((mixed ^ mixed >> 27).wrapping_mul(0x94d0_49bb_1331_11eb) >> 32) as usize % bound
    }

    fn letters(&mut self, of: &str, count: usize) -> String {
        (0..count).map(|_| char::from(of.as_bytes()[self.below(of.len())])).collect()
    }
}

const ILLUMINA: &str = "A00123:45:HXXXXDSXX:1:1101:";

/// The two mates of 3,000 inserts of 200 bases, from one genome of this size. Their names are `prefix` and a number.
fn sequence(genome_bases: usize, prefix: &str, seed: u64) -> [Vec<Read>; 2] {
    let (genome, mut random) = (Random(0).letters("ACGT", genome_bases), Random(seed << 32));
    let starts = Vec::from_iter((0..3000).map(|_| random.below(genome_bases - 199)));
    [false, true].map(|is_second| {
        let read = |(number, &at): (usize, &usize)| {
            let complement = |base| b"TGCA"["ACGT".find(base).unwrap()] as char;
            let bases = match is_second {
                true => genome[at + 50..at + 200].chars().rev().map(complement).collect(),
                false => genome[at..at + 150].into(),
            };
            Read {
                name: format!("{prefix}{number}"),
                bases,
                qualities: random.letters("FFFFFFFFFFFFFF:,", 150),
            }
        };
        starts.iter().enumerate().map(read).collect()
    })
}

fn fastq<'a>(reads: impl IntoIterator<Item = &'a Read>) -> InputSummary {
    read(String::from_iter(
        reads.into_iter().map(|it| format!("@{}\n{}\n+\n{}\n", it.name, it.bases, it.qualities)),
    ))
}

fn fasta<'a>(reads: impl IntoIterator<Item = &'a Read>) -> InputSummary {
    read(String::from_iter(reads.into_iter().map(|it| format!(">{}\n{}\n", it.name, it.bases))))
}

fn changed(reads: &[Read], change: impl Fn(&mut Read)) -> Vec<Read> {
    let mut reads = reads.to_vec();
    reads.iter_mut().for_each(change);
    reads
}

/// What is found among these files, which must not depend on their order.
#[track_caller]
fn evidence(files: &[&InputSummary]) -> Option<Evidence> {
    let mut files = Vec::from_iter(files.iter().copied().cloned());
    let found = SeenFiles::shared_by(files.chunks(1)).map(|it| it.2.evidence);
    files.reverse();
    assert_eq!(SeenFiles::shared_by(files.chunks(1)).map(|it| it.2.evidence), found);
    found
}

#[test]
fn a_trimmed_filtered_renamed_or_joined_copy_is_found() {
    for prefix in [&format!("{ILLUMINA}1:"), "SRR1.", ""] {
        let ([first, second], [lane, _]) = (sequence(100_000, prefix, 1), sequence(100_000, "lane", 2));
        let trimmed = changed(&first, |it| {
            (it.bases, it.qualities) = (it.bases[15..130].into(), it.qualities[15..130].into())
        });
        let copies = [
            fastq(&trimmed),
            fasta(&trimmed),
            fastq(first.iter().step_by(10)),
            fastq(&changed(&first, |it| it.name.insert(0, 'x'))),
            fastq(&changed(&first, |it| it.qualities = "?".repeat(150))),
            fasta(&changed(&first, |it| it.name.insert(0, 'x'))),
            fastq(first.iter().chain(&second).chain(&lane).skip(1)),
        ];
        for (at, copy) in copies.iter().enumerate() {
            assert_eq!(evidence(&[&fastq(&first), copy]), Some(Evidence::SharedReads), "{prefix} {at}");
        }
    }
    let [amplicons, _] = sequence(1000, "SRR1.", 1);
    assert_eq!(evidence(&[&fasta(&amplicons), &fasta(&amplicons[..1000])]), Some(Evidence::SharedReads));
}

#[test]
fn mates_lanes_and_deep_amplicons_with_the_same_numbers_are_no_copies() {
    for genome_bases in [200, 300, 5000, 100_000] {
        let runs = [("SRR1.", 1), ("SRR2.", 2), ("", 3), ("", 4), ("", 5)];
        let runs = runs.map(|(prefix, seed)| sequence(genome_bases, prefix, seed));
        let flat = |reads: &Vec<Read>| fastq(&changed(reads, |it| it.qualities = "FF:,F".repeat(30)));
        let mut files = Vec::from_iter(runs[..4].iter().flatten().map(fastq));
        files.extend(runs[4].iter().map(flat));
        assert_eq!(evidence(&Vec::from_iter(&files)), None, "{genome_bases}");
    }
}

#[test]
fn mates_that_begin_with_one_primer_are_no_copies() {
    let mates = sequence(100_000, "SRR1.", 1).map(|reads| changed(&reads[..300], |it| it.bases.truncate(60)));
    for seed in 0..20 {
        let primer = Random(seed << 32 | 1).letters("ACGT", 30);
        let [first, second] =
            mates.each_ref().map(|reads| fasta(&changed(reads, |it| it.bases.insert_str(0, &primer))));
        assert_eq!(evidence(&[&first, &second]), None, "{primer}");
    }
}

#[test]
fn related_assemblies_are_no_copies_but_a_file_that_joins_others_is() {
    let [contigs, _] = sequence(100_000, "contig_", 1);
    assert_eq!(evidence(&[&fasta(&contigs), &fasta(&contigs[1..])]), None);
    let consensus = |letter: &str| fastq(&changed(&contigs[..100], |it| it.qualities = letter.repeat(150)));
    assert_eq!(evidence(&[&consensus("I"), &consensus("J")]), None);
    let ([one, two, three], other) =
        ([0, 1, 2].map(|at| fasta(&contigs[at * 1000..][..1000])), read(">a\nAC\n"));
    assert_eq!(evidence(&[&one, &other, &two, &fasta(&contigs), &three]), Some(Evidence::SameRecords));
}

#[test]
fn a_file_that_joins_thousands_or_has_its_reads_twice_is_found() {
    let ([reads, mates], other) = (sequence(100_000, "SRR1.", 1), read(">a\nAC\n"));
    let mut files = Vec::from_iter(reads.chunks(1).map(fastq).chain([other]));
    files.push(fastq(&reads));
    assert_eq!(evidence(&Vec::from_iter(&files)), Some(Evidence::SharedReads));
    let [contigs, _] = sequence(100_000, "contig_", 1);
    let files = Vec::from_iter(contigs.chunks(5).chain([&contigs[..]]).map(fasta));
    assert_eq!(evidence(&Vec::from_iter(&files)), Some(Evidence::SameRecords));

    assert!(fastq(reads.iter().chain(&reads[..1500])).samples[0].repeats_itself());
    assert!(!fastq(reads.iter().chain(&mates)).samples[0].repeats_itself());
}

#[test]
fn an_amplicon_without_its_primers_is_a_copy_and_its_mate_is_none() {
    let [first, second] = sequence(200, &format!("{ILLUMINA}1:"), 1);
    let [first, second] =
        [(first, " 1:N"), (second, " 2:N")].map(|(reads, side)| changed(&reads, |it| it.name += side));
    for cut in [0..75, 75..150] {
        let trimmed =
            changed(&first, |it| (it.bases, it.qualities) = (it.bases[cut.clone()].into(), "F".repeat(75)));
        assert_eq!(evidence(&[&fastq(&first), &fastq(&trimmed)]), Some(Evidence::SharedReads));
    }
    assert_eq!(evidence(&[&fastq(&first), &fastq(&second)]), None);
}

#[test]
fn the_samples_of_a_job_of_100_000_files_fit_their_room_and_still_show_a_copy() {
    let [reads, mates] = sequence(100_000, &format!("{ILLUMINA}1:"), 1);
    let mut files = [fastq(&reads), fastq(&mates), fastq(&reads[1..])];
    let each = ReadSample::STORED_BYTES_MAX / 100_000;
    InputSummary::shrink_samples(&mut files, 3 * each);
    assert!(files.iter().all(|file| file.samples[0].bytes() <= each));
    assert_eq!(evidence(&[&files[0], &files[1]]), None);
    assert_eq!(evidence(&[&files[0], &files[2]]), Some(Evidence::SharedReads));
}

/// Grids have stored samples.
#[test]
fn a_sample_never_changes() {
    let file = read(format!("@SRR1.1/1 x\n{}\n+\n{}\n", "GATTACA".repeat(4), "F:,F".repeat(7)));
    let json = serde_json::to_string(&file).unwrap();
    assert_eq!(serde_json::from_str::<InputSummary>(&json).unwrap().samples, file.samples);
    let sample = serde_json::to_value(&file.samples[0]).unwrap();
    assert_eq!(
        [&sample["by_name"]["keys"], &sample["by_qualities"]["keys"]],
        ["ypiWdaJ/5HU=", "XSmBSk4VG3A="]
    );
}
