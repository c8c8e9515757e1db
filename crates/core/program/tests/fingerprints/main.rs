//! A fingerprint depends on a file's records, and on nothing else.

mod samples;

use assay_program::{
    CutOptions, Evidence, InputFile, InputShare, InputSummary, SeenFiles, Sha256, cut_in_parallel,
    text::{Line, Records, StopReading, read_records},
};

struct Ignored;

impl Records for Ignored {
    fn text(&mut self, _: Line, _: &[u8]) -> Result<(), StopReading> {
        Ok(())
    }

    fn end_record(&mut self) -> Result<(), StopReading> {
        Ok(())
    }
}

fn read_with(bytes: &[u8], cutting: CutOptions) -> InputSummary {
    let files = [InputFile::in_memory("reads", bytes)];
    let read =
        cut_in_parallel(&files, &cutting, &|_, _| Ok(()), |it, _| read_records(it, None, &mut Ignored));
    read.unwrap().remove(0)
}

fn read(bytes: impl AsRef<[u8]>) -> InputSummary {
    read_with(bytes.as_ref(), CutOptions::new(1000))
}

/// Reads of every length up to 2,000, which takes the hash through all its cases.
fn reads(record: impl Fn(usize, String) -> String) -> Vec<String> {
    (0..2000).map(|length| record(length, "GATTACA".chars().cycle().take(length).collect())).collect()
}

#[test]
fn slices_shares_packing_order_and_line_ends_change_no_fingerprint() {
    let fastq = reads(|name, bases| format!("@{name}\n{bases}\n+\n{}\n", "I".repeat(bases.len())));
    for records in [fastq, reads(|name, bases| format!(">{name}\n{bases}\n"))] {
        let (text, reversed) = (records.concat(), String::from_iter(records.into_iter().rev()));
        let in_shares = (0..3).fold(InputSummary::default(), |mut all, index| {
            let share = InputShare { index, count: 3 };
            let cutting = CutOptions { share, slice_bytes_min: 10_000, ..CutOptions::new(1000).threads(3) };
            all.add(&read_with(text.as_bytes(), cutting));
            all
        });
        let packed = zstd::encode_all(text.as_bytes(), 1).unwrap();
        for same in [in_shares, read(packed), read(reversed), read(text.replace('\n', " \r\n"))] {
            assert_eq!(same.fingerprints, read(&text).fingerprints);
            assert_eq!(same.samples, read(&text).samples);
        }
    }
    assert_eq!(read(";note\n>a\nAC\n;note\n\nGT").fingerprints, read(">a\nACGT\n").fingerprints);
}

#[test]
fn a_name_after_the_plus_changes_no_fingerprint() {
    let fastq = |after: fn(usize) -> String| {
        reads(|name, bases| format!("@{name}\n{bases}\n+{}\n{}\n", after(name), "I".repeat(bases.len())))
            .concat()
    };
    let (bare, named) = (fastq(|_| String::new()), fastq(|name| format!("{name} length={name}")));
    for same in [named.replace('\n', "\r\n"), named, fastq(|_| "+".repeat(1000) + " ")] {
        assert_eq!(read(same).fingerprints, read(&bare).fingerprints);
    }
}

#[test]
fn comments_and_the_marks_of_mates_change_no_fingerprint_of_fastq() {
    let file = |after: &str| reads(|name, bases| format!("@{name}{after}\n{bases}\n+\n{bases}\n")).concat();
    for after in [" 1:N:0:ACGT", "/1", "/2\tRG:Z:a", &" long".repeat(300)] {
        for same in [file(after), file(after).replace('\n', "\r\n")] {
            assert_eq!(read(same).fingerprints, read(file("")).fingerprints, "{after}");
        }
    }
    assert_ne!(read(file("/3")).fingerprints, read(file("")).fingerprints);
    assert_ne!(read(">virus isolate A\nACGT\n").fingerprints, read(">virus isolate B\nACGT\n").fingerprints);
}

#[test]
fn a_file_that_has_both_mates_repeats_their_two_files() {
    let [first, second, both, other] =
        ["@a 1\nAC\n+\nII\n", "@a 2\nGT\n+\nII\n", "@a/1\nAC\n+\nII\n@a/2\nGT\n+\nII\n", "@b\nAC\n+\nII\n"]
            .map(read);
    let joined = read("@c\nAC\n+\nII\n@d\nGT\n+\nII\n");
    for files in [
        [&first, &second, &other, &both],
        [&first, &joined, &second, &both],
        [&both, &other, &first, &second],
        [&other, &both, &second, &first],
    ] {
        assert!(SeenFiles::shared_by(files.map(Clone::clone).chunks(1)).is_some());
    }
    assert_eq!(SeenFiles::shared_by([first, second, other].chunks(1)), None);
}

#[test]
fn a_file_repeats_no_other_whose_names_bases_or_qualities_differ_and_an_empty_one_none() {
    let files = [
        "@a\nAC\n+\nII\n@b\nGT\n+\nII\n",
        "@a\nGT\n+\nII\n@b\nAC\n+\nII\n",
        "@a\nAC\n+\nII\n@c\nGT\n+\nII\n",
        "@a\nAC\n+\nII\n@b\nGT\n+\nI#\n",
        ">a\nACGT\n",
        ">aA\nCGT\n",
        ">a\nACGT\n>a\nACGT\n",
        "",
        "",
    ];
    assert_eq!(SeenFiles::shared_by(files.map(read).chunks(1)), None);
}

#[test]
fn what_was_stored_without_a_fingerprint_is_compared_by_what_it_has() {
    let new = InputSummary { sha256: Some(Sha256::of(b"a")), ..read(">a\nACGT\n") };
    let old =
        |records, sha256| InputSummary { name: "old".into(), records, sha256, ..InputSummary::default() };
    for (old, evidence) in [
        (old(1, new.sha256), Some(Evidence::SameRecords)),
        (old(1, Some(Sha256::of(b"b"))), Some(Evidence::EqualCounts)),
        (old(1, None), Some(Evidence::EqualCounts)),
        (old(2, None), None),
        (read(">b\nACGT\n"), None),
    ] {
        for both in [[old.clone(), new.clone()], [new.clone(), old]] {
            assert_eq!(SeenFiles::shared_by(both.chunks(1)).map(|it| it.2.evidence), evidence, "{both:?}");
        }
    }
    for [mut all, share] in [[new.clone(), old(1, None)], [old(1, None), new.clone()]] {
        all.add(&share);
        all.add(&new);
        assert_eq!(all.fingerprints, []);
    }
}

/// Grids and receipts have stored fingerprints. This one is the XXH3-128 of the record without its last line end.
#[test]
fn a_fingerprint_never_changes() {
    let json = serde_json::to_value(read("@a\nACGT\n+\nIIII\n")).unwrap();
    assert_eq!(json["fingerprints"][0], "26cad8677e0d1e0fb622d9475963cdab");
}
