//! What is accepted as reads, and what is said of the rest.

use std::io::{self, Cursor, Read, Write};

use assay_program::CutError;
use flate2::{Compression, write::GzEncoder};

use super::{naive::Naive, *};
use crate::reference;

const READ: &str = "GATTACAGGCCATGACGTTCATTGACCGTAAGCTT";

fn gzip(text: &[u8]) -> Vec<u8> {
    let mut encoder = GzEncoder::new(Vec::new(), Compression::fast());
    encoder.write_all(text).unwrap();
    encoder.finish().unwrap()
}

fn fastq() -> String {
    format!("@a\n{READ}\n+\n{}\n", "@".repeat(READ.len()))
}

fn refusal(text: &[u8]) -> String {
    let error = cutter(VERSION, Params::default())
        .cut(&[file(text)], &CutOptions::new(1000), &|_, _| Ok(()))
        .unwrap_err();
    assert!(matches!(error, CutError::Malformed { .. }));
    error.to_string()
}

#[test]
fn bad_input_is_refused_with_the_file_the_place_and_the_cause() {
    let good = fastq();
    let cases = [
        (
            "\n\nhello".into(),
            "reads: line 3: neither FASTA nor FASTQ, which start with '>' and '@' (give a list of files as @LIST)",
        ),
        (format!("{good}@b"), "reads: line 5: the file ends within this record"),
        (format!("{good}@b\nACGT\n+\n"), "reads: line 5: the file ends within this record"),
        (format!("{good}@b\nACGT\n+\nII"), "reads: line 8: 2 qualities for 4 bases"),
        (
            format!("{good}@b\nAC\nGT\n+\nIIII\n"),
            "reads: line 7: expected '+': a FASTQ record has four lines",
        ),
        (format!("{good}\n>b\nACGT\n"), "reads: line 6: a FASTQ record must start with '@'"),
    ];
    for (text, message) in cases {
        assert_eq!(refusal(text.as_bytes()), message);
    }
}

#[test]
fn a_gzip_that_is_cut_anywhere_or_corrupt_is_refused() {
    let whole = gzip(fastq().repeat(3).as_bytes());
    for length in 2..whole.len() {
        assert!(refusal(&whole[..length]).contains("the gzip data is"), "{length}");
    }
    let mut bad_checksum = whole.clone();
    bad_checksum[whole.len() - 6] ^= 1;
    assert!(refusal(&bad_checksum).contains("the gzip data is corrupt"));
    assert!(refusal(&[&whole[..], b"and then some rubbish"].concat()).contains("the gzip data is"));
}

#[test]
fn harmless_variations_give_the_same_parts() {
    let (good, wrapped) = (fastq(), format!(">a\r\n{}\r\n\r\n{}\r\n", &READ[..9], READ[9..].to_lowercase()));
    let variations = [
        format!("\n{good}\r\n\n{}", good.trim_end()).into_bytes(),
        format!("{good}@empty\n\n+\n\n{good}").replace('\n', "\r\n").into_bytes(),
        format!("{wrapped}>empty\n{}", wrapped.trim_end()).into_bytes(),
        format!(">a\n{READ} \t{READ}").into_bytes(),
        wrapped.repeat(2).replace('\r', "\r\r").into_bytes(),
        wrapped.repeat(2).replace('\r', " ").into_bytes(),
        format!("\u{feff}{wrapped}").repeat(2).replace('\r', "\t \r ").into_bytes(),
        format!("\u{feff}{good}  \n").repeat(2).replace('\n', " \r\r\n").into_bytes(),
        [gzip(&good.as_bytes()[..20]), gzip(b""), gzip((good[20..].to_string() + &good).as_bytes())].concat(),
    ];
    let expected = cut(good.repeat(2).as_bytes(), Params::default(), 1000);
    for text in variations {
        assert_eq!(cut(&text, Params::default(), 1000), expected);
        // A byte at a time, so that every line end straddles two buffers.
        let parts = std::sync::Mutex::new(Vec::new());
        let bytes = text.len() as u64;
        let open = move || Ok(Box::new(Trickle(Cursor::new(text.clone()))) as Box<dyn Read + Send>);
        let files = [InputFile::seekable("slow", bytes, move |_| open())];
        let summaries = cutter(VERSION, Params::default())
            .cut(&files, &CutOptions::new(1000), &|_, part| parts.lock().unwrap().write_all(&part))
            .unwrap();
        assert_eq!((parts.into_inner().unwrap(), summaries[0].bytes), (expected.concat(), bytes));
    }
}

struct Trickle<R>(R);

impl<R: Read> Read for Trickle<R> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        self.0.by_ref().take(1).read(into)
    }
}

#[test]
fn a_long_record_is_split_over_parts_and_loses_no_kmer() {
    let text = String::from_utf8(reads(Shape::Genome, 30_000)).unwrap();
    let chromosome = [text.lines().skip(1).step_by(4).collect::<String>()];
    let grid = TestJob::run(&fasta(&chromosome), Params::default(), [4, 1, 1]);
    assert!(grid.parts.len() >= 4 && grid.parts.iter().all(|part| part.name().bytes < 2100));
    assert_eq!(grid.summary(), Naive::count(&chromosome, 31, 2).summary());
}

#[test]
fn no_kmer_spans_two_files_and_their_order_does_not_show() {
    let root = |texts: &[&[u8]]| {
        let files: Vec<_> = texts.iter().copied().map(file).collect();
        reference(
            &files,
            Params::default(),
            tempfile::tempdir().unwrap().path(),
            crate::Resources::with_threads(1),
        )
        .unwrap()
    };
    let (a, b) = (format!(">a\n{READ}"), fastq());
    let together = root(&[format!("{a}\n{a}\n{a}").as_bytes()]);
    assert_eq!(root(&[a.as_bytes(), b"", a.as_bytes(), b.as_bytes()]), together);
    assert_eq!(root(&[b.as_bytes(), a.as_bytes(), a.as_bytes()]), together);
}

#[test]
fn a_refused_input_leaves_nothing_behind() {
    let folder = tempfile::tempdir().unwrap();
    let files = [file(fastq().as_bytes()), file(b"neither")];
    assert!(
        reference(&files, Params::default(), &folder.path().join("out"), crate::Resources::with_threads(1))
            .is_err()
    );
    assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 0);
}

/// The parser's fast paths take only records that are whole in its buffer.
fn assert_is_read_alike_whole_and_slowly(text: Vec<u8>) {
    // The start of a file is always gathered, to tell its format.
    let text = [vec![b'\n'; 300], text].concat();
    let (bytes, copy) = (text.len() as u64, text.clone());
    let slow = InputFile::seekable("reads", bytes, move |_| Ok(Box::new(Trickle(Cursor::new(copy.clone())))));
    let [whole, slow] = [file(&text), slow].map(|file| {
        let parts = std::sync::Mutex::new(Vec::new());
        let emit = |_, part: Vec<u8>| parts.lock().unwrap().write_all(&part);
        let summaries = cutter(VERSION, Params::default()).cut(&[file], &CutOptions::new(1000), &emit);
        (summaries.map_err(|error| error.to_string()), parts.into_inner().unwrap())
    });
    assert_eq!(whole, slow);
}

#[test]
fn the_fast_paths_overlook_no_wrong_byte_wherever_it_is() {
    for record in [fastq(), format!(">a\n{READ}\n")] {
        for at in 0..record.len() {
            for wrong in *b"\0\n\r >" {
                let mut text = record.repeat(2).into_bytes();
                text[at] = wrong;
                assert_is_read_alike_whole_and_slowly(text);
            }
        }
    }
}

proptest::proptest! {
    #[test]
    fn text_is_read_in_the_same_way_whole_and_a_byte_at_a_time(
        edits in proptest::collection::vec((0..300usize, 0..40usize, "[>@+AN\r\n \t\u{feff}]{0,3}"), 0..4),
        is_fasta: bool,
    ) {
        let mut text = if is_fasta { format!(">{READ}\n{READ}\n") } else { fastq() }.repeat(5).into_bytes();
        for (at, length, other) in edits {
            let at = at.min(text.len());
            text.splice(at..text.len().min(at + length), other.bytes());
        }
        assert_is_read_alike_whole_and_slowly(text);
    }

    #[test]
    fn mangled_text_is_cut_or_refused(
        edits in proptest::collection::vec((0..200usize, 0..40usize, "[>@+ACGTNacgt\r\n \u{0}\u{e9}]{0,3}"), 0..5),
        is_fasta: bool,
        is_gzipped: bool,
    ) {
        let mut text = if is_fasta { format!(">a\n{READ}\n{READ}\n") } else { fastq() }.repeat(3).into_bytes();
        for (at, length, other) in edits {
            let at = at.min(text.len());
            text.splice(at..text.len().min(at + length), other.bytes());
        }
        let text = if is_gzipped { gzip(&text) } else { text };
        let outcome = cutter(VERSION, Params::default()).cut(&[file(&text)], &CutOptions::new(1000), &|_, _| Ok(()));
        assert!(matches!(outcome, Ok(_) | Err(CutError::Malformed { .. })));
    }
}

#[test]
fn comment_lines_of_fasta_are_not_bases() {
    let params = Params::new(11, 1).unwrap();
    let clean = cut(b">a\nGATTACAGGCCATG\nACGTTCATTGACC\n>b\nGTAAGCTTGGATC\n", params, 1000);
    let commented = ";old\n\n# a tag\n>a\n;that\nGATTACAGGCCATG\n; a cat\r\nACGTTCATTGACC\n>b\nGTAAGCTTGGATC\n;gattacagattaca\n";
    assert_eq!(cut(commented.as_bytes(), params, 1000), clean);
    for (text, cause) in [
        (">a\nGATTACA ;that\nGGCCATG\n", "it must begin a line"),
        (";a name\nGATTACAGGCCATG\n", "neither FASTA nor FASTQ"),
        (">a\nGATTACA\n# end>b\nGGCCATG\n", "a comment has a '>'"),
        (">a\nGATTACA\n;>b\nGGCCATG\n", "a comment has a '>'"),
        ("# nothing else\n", "neither FASTA nor FASTQ"),
        (">a\n;\0\0\0\n", "zero bytes"),
    ] {
        let outcome =
            cutter(VERSION, params).cut(&[file(text.as_bytes())], &CutOptions::new(1000), &|_, _| Ok(()));
        assert!(outcome.unwrap_err().to_string().contains(cause), "{text}");
    }
}
