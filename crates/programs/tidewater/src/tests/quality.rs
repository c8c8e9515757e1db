//! `--min-quality`.

use std::sync::Mutex;

use super::{other_tools::run, packing::rejection, *};
use crate::{Packing, WrongPacking};

const READ: &str = "GATTACAGGCCATGACGTTCATTGACCGTAAGCTTGGATC";

fn params(min_quality: u8) -> Params {
    Params::new(15, 1).unwrap().with_min_quality(min_quality).unwrap()
}

/// Reads of which about one base in ten has any quality from 0 to 40. The last is longer than the parser's buffer.
fn uneven_reads() -> Vec<u8> {
    let text = String::from_utf8(reads(Shape::Genome, 30_000)).unwrap();
    let mut reads = Vec::from_iter(text.lines().skip(1).step_by(4).map(String::from));
    reads.push(reads.concat().repeat(10));
    let mut qualities = (0u64..).map(|at| char::from(b'!' + (at * at % 100_003 % 400).min(40) as u8));
    let record = |read: &String| {
        format!("@r\n{read}\n+\n{}\n", String::from_iter(qualities.by_ref().take(read.len()))).into_bytes()
    };
    reads.iter().flat_map(record).collect()
}

/// The refusal of a file at quality 20, or else its warnings.
fn said_of(text: &str) -> Result<String, String> {
    let said = Arc::new(Mutex::new(String::new()));
    let heard = said.clone();
    let files = [file(text.as_bytes()).on_warning(move |warning| heard.lock().unwrap().push_str(&warning))];
    let outcome = cutter(VERSION, params(20)).cut(&files, &CutOptions::new(1000), &|_, _| Ok(()));
    outcome.map(|_| said.lock().unwrap().clone()).map_err(|error| error.to_string())
}

#[test]
fn poor_bases_are_masked_as_jellyfish_masks_them_and_the_job_is_sealed() {
    let folder = tempfile::tempdir().unwrap();
    let text = uneven_reads();
    fs::write(folder.path().join("reads.fq"), &text).unwrap();
    for quality in [1, 20, 40] {
        let grid = TestJob::run(&text, params(quality), [2, 2, 2]);
        assert_eq!(grid.unproven(), []);
        let flags = format!("-C -m 15 -s 1M --quality-start 33 --min-quality {quality}");
        run(&folder, &format!("jellyfish count {flags} -o theirs.jf reads.fq"));
        let theirs = sorted_lines(&run(&folder, "jellyfish dump -c -t theirs.jf"));
        assert!(exported(Export::Kmers, grid.fetch().path()) == theirs, "quality {quality}");
    }
}

#[test]
fn bam_is_masked_on_either_strand_and_a_read_without_qualities_is_kept() {
    let folder = tempfile::tempdir().unwrap();
    let qualities = format!("{}4{}", "5".repeat(16), "I".repeat(23));
    let record =
        |name, flags, qualities| format!("{name}\t{flags}\t*\t0\t0\t*\t*\t0\t0\t{READ}\t{qualities}\n");
    let sam = [record("a", 4, &*qualities), record("b", 20, &qualities), record("c", 4, "*")].concat();
    fs::write(folder.path().join("sam"), sam).unwrap();
    let bam = run(&folder, "samtools view -b sam");
    let forward = [&READ[..16], &READ[17..]];
    let masked = [forward.join("N"), [forward[1], forward[0]].map(naive::mirror).join("N"), READ.into()];
    for params in [params(20), params(20).with_quality_offset(Some(64)).unwrap()] {
        assert_eq!(cut(&bam, params, 1000), cut(&fasta(&masked), params, 1000));
    }
}

#[test]
fn parts_serve_only_the_quality_that_they_were_masked_at() {
    assert_eq!(params(0).program().params, r#"{"k":15,"min_count":1}"#);
    assert_eq!(params(20).program().params, r#"{"k":15,"min_count":1,"min_quality":20}"#);
    for (stored, wanted) in [(0, 20), (20, 0), (93, 30)] {
        let packing = Packing::of(&params(stored).program()).unwrap();
        assert_eq!(packing.serves(&params(stored)), Ok(()));
        assert_eq!(packing.serves(&params(wanted)), Err(WrongPacking::MinQuality { stored, wanted }));
        let parts = cut(&fasta(&[READ.into()]), params(stored), 1000);
        let grid = TestJob::of_parts(parts, VERSION, params(wanted), [1, 1, 1]);
        assert_eq!(rejection(&grid), "the reads were packed with another min-quality");
    }
}

#[test]
fn phred_64_is_refused_and_a_mask_that_takes_nothing_or_most_draws_a_warning() {
    let fastq = |two: &str, reads| format!("@r\n{READ}\n+\n{}\n", two.repeat(20)).repeat(reads);
    assert!(
        said_of(&fastq("Bh", 1)).unwrap_err().starts_with("reads: line 4: its qualities look like Phred+64")
    );
    assert!(said_of(&(fastq("Bh", 5000) + "torn")).unwrap_err().contains("Phred+64"), "it is refused early");
    for good in ["II", "@K", "F~", "hh"] {
        assert_eq!(said_of(&fastq(good, 5000)).unwrap(), "");
    }
    assert!(said_of(&fastq("I#", 9)).unwrap().contains("100% of its k-mers are skipped, for a base below"));
    assert!(said_of(&fastq("III", 1)).unwrap_err().contains("60 qualities for 40 bases"));
    assert!(said_of(&format!(">a\n{READ}\n")).unwrap().contains("FASTA has no qualities"));
    assert!(
        said_of(&format!(">a\n {READ}\n {READ}\n")).unwrap().contains("spaces or tabs within its sequences")
    );
}

/// So many reads whose qualities are these two letters in turn, and then so many more.
fn runs_of(runs: &[(&str, usize)]) -> Vec<u8> {
    let run = |&(two, reads): &(&str, usize)| format!("@r\n{READ}\n+\n{}\n", two.repeat(20)).repeat(reads);
    String::from_iter(runs.iter().map(run)).into_bytes()
}

/// Whether the encoding is refused. That must be the same for a whole file, for slices, and for three machines' shares.
fn is_encoding_refused(text: &[u8]) -> bool {
    let is_refused = |slice_bytes_min, count| {
        (0..count).any(|index| {
            let share = assay_program::InputShare { index, count };
            let cutting = CutOptions { slice_bytes_min, share, ..CutOptions::new(1000) };
            let outcome = cutter(VERSION, params(20)).cut(&[file(text)], &cutting, &|_, _| Ok(()));
            outcome.inspect_err(|error| assert!(error.to_string().contains("--quality-offset 64"))).is_err()
        })
    };
    let whole = is_refused(1 << 30, 1);
    assert_eq!([is_refused(3000, 1), is_refused(3000, 3)], [whole; 2]);
    whole
}

#[test]
fn the_encoding_is_judged_by_the_whole_file_however_that_is_read() {
    let doubtful: [&[_]; 12] = [
        &[("B`", 100)],
        &[("Bk", 100)],
        &[("BT", 100)],
        &[("BB", 100)],
        &[("BB", 3000), ("hh", 1)],
        &[("hh", 3000), ("II", 100)],
        &[("#I", 3000), ("Bh", 1), ("#I", 3000)],
        &[("hh", 1), ("#I", 3000), ("BT", 1)],
        &[("Bh", 3000), ("#I", 3000)],
        &[("#I", 3000), ("Bh", 3000)],
        &[("Ch", 3000), ("#I", 100)],
        &[("#I", 100), ("Nh", 3000)],
    ];
    for runs in doubtful {
        assert!(is_encoding_refused(&runs_of(runs)), "{runs:?}");
    }
    let beside_pacbio = runs_of(&[("#~", 1), ("Bh", 3000)]);
    assert!(said_of(str::from_utf8(&beside_pacbio).unwrap()).unwrap_err().contains("Phred+64"));
    for runs in [[("Ih", 3000), ("5h", 1)], [("#S", 1), ("?S", 3000)], [("Ih", 3000), ("~~", 1)]] {
        assert!(!is_encoding_refused(&runs_of(&runs)), "{runs:?}");
    }
}

#[test]
fn a_stated_encoding_is_masked_by_its_own_scale() {
    let stated = |offset, quality| params(quality).with_quality_offset(Some(offset)).unwrap();
    let text = format!("@r\n{READ}\n+\n{}I{}\n", "h".repeat(16), "T".repeat(23)).into_bytes();
    let (whole, masked) = (fasta(&[READ.into()]), fasta(&[[&READ[..16], &READ[17..]].join("N")]));
    for (offset, quality, same) in [(64, 20, &masked), (64, 9, &whole), (33, 20, &whole), (33, 41, &masked)] {
        assert_eq!(cut(&text, stated(offset, quality), 1000), cut(same, stated(offset, quality), 1000));
    }
    let modern = [file(&runs_of(&[("#I", 1)]))];
    let refusal = cutter(VERSION, stated(64, 20)).cut(&modern, &CutOptions::new(1000), &|_, _| Ok(()));
    assert!(refusal.unwrap_err().to_string().contains("that Phred+64 cannot have"));
}

#[test]
fn parts_serve_only_the_encoding_that_they_were_masked_in() {
    let [modern, old] = [33, 64].map(|offset| params(20).with_quality_offset(Some(offset)).unwrap());
    let serves = |stored: Params, wanted| Packing::of(&stored.program()).unwrap().serves(&wanted);
    assert_eq!([serves(old, old), serves(modern, params(20))], [Ok(()), Ok(())]);
    assert_eq!(serves(modern, old), Err(WrongPacking::QualityOffset(33)));
    assert_eq!(serves(old, params(20)), Err(WrongPacking::QualityOffset(64)));
}

#[test]
fn a_release_that_knows_only_phred_33_is_given_the_same_threshold() {
    let old = params(20).with_quality_offset(Some(64)).unwrap();
    assert_eq!(
        old.program().params,
        r#"{"k":15,"min_count":1,"min_quality":51,"min_quality_in_phred_64":20}"#
    );
    assert_eq!(Params::from_json(&old.program().params), Ok(old));
}
