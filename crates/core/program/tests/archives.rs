//! A tar or a zip gives exactly its members' reads, or is refused.

use std::{
    io::{self, Cursor, Read, Write},
    sync::{Arc, Mutex},
};

use assay_program::{
    CutError, InputFile, Sha256,
    text::{InputContents, Line, Records, StopReading, read_records},
};
use rawzip::CompressionMethod;
use sirocco::{Format, deflate::Level};
use tar::EntryType;

type Member<'a> = (&'a str, &'a [u8]);

const FASTQ: &[u8] = b"@a\nGATTACA\n+\nIIIIIII\n";
const FASTA: &[u8] = b">b\nCCAT\n";
const TWO: [Member; 2] = [("a.fq", FASTQ), ("b.fa", FASTA)];

struct Sequences(Vec<u8>);

impl Records for Sequences {
    fn text(&mut self, line: Line, text: &[u8]) -> Result<(), StopReading> {
        self.0.extend(if line == Line::Sequence { text } else { &[] });
        Ok(())
    }

    fn end_record(&mut self) -> Result<(), StopReading> {
        self.0.push(b' ');
        Ok(())
    }
}

fn read(file: &InputFile) -> Result<String, CutError> {
    let mut reads = Sequences(Vec::new());
    InputContents::read_sequences(file, |contents| read_records(contents, None, &mut reads))?;
    Ok(String::from_utf8_lossy(&reads.0).into())
}

fn file(bytes: &[u8]) -> InputFile {
    InputFile::in_memory("all", bytes)
}

fn pipe(bytes: &[u8]) -> InputFile {
    let bytes = bytes.to_vec();
    InputFile::pipe("all", move || Ok(Box::new(Cursor::new(bytes.clone()))))
}

#[track_caller]
fn expect_refusal(file: InputFile, cause: &str) {
    let error = read(&file).expect_err(cause);
    assert!(matches!(error, CutError::Malformed { .. }) && error.to_string().contains(cause), "{error}");
}

fn gzip(bytes: &[u8]) -> Vec<u8> {
    sirocco::compress(Format::Gzip, Level::DEFAULT, bytes)
}

fn tar(members: &[Member]) -> Vec<u8> {
    tar_ending_with(EntryType::Regular, members)
}

fn tar_ending_with(last: EntryType, members: &[Member]) -> Vec<u8> {
    let mut archive = tar::Builder::new(Vec::new());
    for (number, &(path, data)) in (1..).zip(members) {
        let mut header = tar::Header::new_gnu();
        header.set_size(data.len() as u64);
        header.set_entry_type(if number == members.len() { last } else { EntryType::Regular });
        archive.append_data(&mut header, path, data).unwrap();
    }
    archive.into_inner().unwrap()
}

/// Its members have data descriptors.
fn zip(method: CompressionMethod, members: &[Member]) -> Vec<u8> {
    let mut archive = rawzip::ZipArchiveWriter::new(Vec::new());
    archive.new_dir("run/").create().unwrap();
    for &(path, data) in members {
        let (mut entry, config) = archive.new_file(path).compression_method(method).start().unwrap();
        let mut summed = config.wrap(io::sink());
        summed.write_all(data).unwrap();
        // Without long matches, Deflate is Deflate64 too.
        let packed = sirocco::compress(Format::Deflate, Level::DEFAULT, data);
        entry.write_all(if method == CompressionMethod::STORE { data } else { &packed }).unwrap();
        entry.finish(summed.finish().unwrap().1).unwrap();
    }
    archive.finish().unwrap()
}

fn every_form(members: &[Member]) -> Vec<Vec<u8>> {
    let zips = [CompressionMethod::STORE, CompressionMethod::DEFLATE, CompressionMethod::DEFLATE64];
    [tar(members), gzip(&tar(members))].into_iter().chain(zips.map(|method| zip(method, members))).collect()
}

#[test]
fn each_member_is_a_file_of_its_own_and_notes_are_left_out_aloud() {
    let long = format!("{}/c.fa.gz", "folder".repeat(30));
    let members: &[Member] = &[
        ("@run/a.fq", FASTQ.trim_ascii_end()),
        ("__MACOSX/run/._a.fq", b"\0\x05\x16\x07"),
        (".DS_Store", b"\0\0\0\x01Bud1"),
        ("README.md", b"# Run 7\n> a quote\n"),
        ("s_1_sequence.txt", b"@b\nCCAT\n+\nIIII\n"),
        ("empty.fq", b""),
        (&long, &gzip(b">c\nTT\n")),
        ("sums.txt", b"d41d8cd9  empty.fq\n"),
        ("qc.txt", b"##FastQC\t0.12.1\n>>Overrepresented sequences\twarn\nGATTACA\t9\n"),
        ("._d.fa", b">d\nG\n"),
    ];
    for bytes in every_form(members).into_iter().chain([zstd::encode_all(&tar(members)[..], 1).unwrap()]) {
        let warnings = Arc::new(Mutex::new(Vec::new()));
        let told = warnings.clone();
        let all = file(&bytes).on_warning(move |warning| told.lock().unwrap().push(warning));
        assert_eq!(read(&all).unwrap(), "GATTACA CCAT TT G ");
        assert_eq!(*warnings.lock().unwrap(), ["all: left out, as no reads: README.md, sums.txt, qc.txt"]);

        let (all, mut reads) = (all.with_checksum(true), Sequences(Vec::new()));
        let summary = InputContents::read_sequences(&all, |it| read_records(it, None, &mut reads)).unwrap();
        assert_eq!((summary.bytes, summary.records), (bytes.len() as u64, 4));
        assert_eq!(summary.sha256, Some(Sha256::of(&bytes)));
    }
    assert_eq!(read(&pipe(&gzip(&tar(members)))).unwrap(), "GATTACA CCAT TT G ");
}

#[test]
fn what_may_hold_reads_is_never_left_out() {
    let qseq = [&b"M\t1\t"[..], &[b'A'; 36]].concat();
    let cases: [(Member, &str); 11] = [
        (("b.fq", &FASTQ[1..]), "all(b.fq): line 1: neither FASTA nor FASTQ"),
        (("b.txt", &[&FASTQ[1..], FASTQ].concat()), "all(b.txt): line 1: neither FASTA nor FASTQ"),
        (("qseq.txt", &qseq), "(unpack the archive"),
        (("b.bai", &gzip(FASTQ)), "named like a note, but begins like reads"),
        (("b.fq", &FASTQ[..10]), "the file ends within this record"),
        (("b.fq.gz", &gzip(FASTQ)[..20]), "the gzip data is cut short"),
        (("b.cram", b"CRAM\x03"), "is CRAM"),
        (("b.log", FASTQ), "named like a note, but begins like reads"),
        (("README", b"> Read this\n"), "named like a note, but begins like reads"),
        (("a.fq", FASTA), "a.fq is there twice"),
        (("b.tgz", &gzip(&tar(&TWO))), "not within another"),
    ];
    for (member, cause) in cases {
        every_form(&[TWO[0], member]).iter().for_each(|bytes| expect_refusal(file(bytes), cause));
    }
    for (kind, cause) in
        [(EntryType::Symlink, "a link"), (EntryType::Link, "a link"), (EntryType::Fifo, "no ordinary")]
    {
        for name in ["b.fq", "s_1_2_sequence.txt"] {
            expect_refusal(file(&tar_ending_with(kind, &[TWO[0], (name, b"")])), cause);
        }
        assert!(read(&file(&tar_ending_with(kind, &[TWO[0], ("README.txt", b"")]))).is_ok());
    }
    every_form(&[("README", b"Soon.\n")])
        .iter()
        .for_each(|bytes| expect_refusal(file(bytes), "no file of reads"));
    expect_refusal(file(&zip(CompressionMethod::LZMA, &TWO)), "method 14");
    expect_refusal(pipe(&zip(CompressionMethod::STORE, &TWO)), "give it as a file");
    expect_refusal(file(&gzip(&zip(CompressionMethod::STORE, &TWO))), "give it as a file");
    for bytes in every_form(&TWO) {
        expect_refusal(file(&bytes.repeat(2)), "");
        expect_refusal(file(&[&bytes, FASTQ].concat()), "other bytes follow");
    }
}

#[test]
fn no_flipped_bit_changes_the_reads() {
    // A plain tar has no checksum of its contents, unless they have their own.
    let of_gzip = tar(&[("a.fq.gz", &gzip(FASTQ)), ("b.fa.gz", &gzip(FASTA))]);
    for bytes in every_form(&TWO).into_iter().skip(1).chain([of_gzip]) {
        // Of a run of zeros, one bit a byte will do.
        for bit in (0..8 * bytes.len()).filter(|bit| bytes[bit / 8] != 0 || bit % 8 == bit / 8 % 8) {
            let mut flipped = bytes.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            match read(&file(&flipped)) {
                Ok(reads) => assert_eq!(reads, "GATTACA CCAT ", "bit {bit}"),
                Err(error) => assert!(matches!(error, CutError::Malformed { .. }), "bit {bit}: {error}"),
            }
        }
    }
}

#[test]
fn a_zip_whose_directory_gives_reads_the_name_of_an_index_is_refused() {
    let mut bytes = zip(CompressionMethod::STORE, &[TWO[0], ("b.fsi", &gzip(FASTA))]);
    let in_directory = bytes.windows(5).rposition(|it| it == b"b.fsi").unwrap();
    bytes[in_directory + 2] = b'c';
    expect_refusal(file(&bytes), "another name in the directory");
}

#[test]
fn a_tar_with_a_label_or_of_the_oldest_kind_is_read() {
    let old = |kind, data: &[u8]| {
        let mut header = tar::Header::new_old();
        header.set_path("@a.fq").unwrap();
        header.set_entry_type(EntryType::new(kind));
        header.as_old_mut().size = [0; 12];
        if !data.is_empty() {
            header.set_size(data.len() as u64);
        }
        header.set_cksum();
        [header.as_bytes(), data].concat()
    };
    let (labelled, mut oldest) = ([old(b'V', b""), tar(&TWO[..1])].concat(), old(0, FASTQ));
    oldest.resize(4 * 512, 0);
    for bytes in [gzip(&labelled), labelled, oldest] {
        assert_eq!(read(&file(&bytes)).unwrap(), "GATTACA ");
    }
}

#[test]
fn a_size_is_found_behind_an_attribute_of_two_lines() {
    let mut archive = tar::Builder::new(Vec::new());
    let size = FASTQ.len().to_string();
    archive.append_pax_extensions([("note", &b"lane 1\nrerun"[..]), ("size", size.as_bytes())]).unwrap();
    let mut header = tar::Header::new_ustar();
    header.set_size(0);
    archive.append_data(&mut header, "a.fq", FASTQ).unwrap();
    assert_eq!(read(&file(&archive.into_inner().unwrap())).unwrap(), "GATTACA ");
}

#[test]
fn a_zip_member_whose_size_is_off_by_four_gibibytes_is_judged_by_its_checksum() {
    let dir = tempfile::tempdir().unwrap();
    std::fs::write(dir.path().join("a.fq"), FASTQ).unwrap();
    let made =
        std::process::Command::new("zip").args(["-q", "-fz", "a.zip", "a.fq"]).current_dir(&dir).status();
    assert!(made.unwrap().success());
    let mut bytes = std::fs::read(dir.path().join("a.zip")).unwrap();
    let field = [&[1, 0, 8, 0][..], &(FASTQ.len() as u64).to_le_bytes()].concat();
    let size = bytes.windows(12).rposition(|it| it == field).unwrap() + 4;
    bytes[size + 4] = 1;
    assert_eq!(read(&file(&bytes)).unwrap(), "GATTACA ");
    bytes[size] += 1;
    expect_refusal(file(&bytes), "does not have its size");
}

#[test]
fn every_cut_is_refused_also_between_two_members() {
    for (form, bytes) in every_form(&TWO).iter().enumerate() {
        // A tar is whole once it has the first of its two blocks of zeros.
        let whole = if form == 0 { bytes.len() - 512 } else { bytes.len() };
        (1..whole).for_each(|cut| expect_refusal(file(&bytes[..cut]), ""));
    }
    expect_refusal(file(&gzip(&tar(&TWO)[..1024])), "stops before its end marker");
}

#[test]
fn a_tar_whose_last_members_are_still_zeros_is_refused() {
    let mut whole = tar(&[TWO[0], ("a.bai", &[1; 2000]), ("b.fa", &FASTA.repeat(600_000))]);
    whole[2048..].fill(0);
    expect_refusal(file(&whole), "unfinished download");

    whole.truncate(3 * 10_240);
    expect_refusal(file(&whole), "unfinished download");

    // These would fill a record of `tar -b 64`.
    whole.resize(32 << 10, 0);
    expect_refusal(file(&whole), "unfinished download");
    expect_refusal(file(&[gzip(FASTQ), vec![0; 10_241]].concat()), "unfinished download");

    for record_bytes in [512, 4096, 5120, 10_240] {
        // The end marker falls at each place in a record.
        for blocks in 0..21 {
            let mut padded = tar(&[TWO[0], TWO[1], ("a.bai", &vec![1; 512 * blocks])]);
            padded.resize(padded.len().next_multiple_of(record_bytes), 0);
            assert_eq!(read(&file(&padded)).unwrap(), "GATTACA CCAT ");
        }
    }
}

#[test]
fn a_failure_to_read_is_not_taken_for_damage() {
    struct Failing;
    impl Read for Failing {
        fn read(&mut self, _: &mut [u8]) -> io::Result<usize> {
            Err(io::Error::other("the line is down"))
        }
    }
    for bytes in every_form(&[TWO[0], ("b.fa.gz", &gzip(FASTA))]) {
        for good in (0..=bytes.len() as u64).step_by(7) {
            let failing = file(&bytes).read_through(move |raw| Box::new(raw.take(good).chain(Failing)));
            let error = read(&failing).unwrap_err();
            assert!(
                matches!(error, CutError::Unreadable { .. }) && error.to_string().ends_with("is down"),
                "{error}"
            );
        }
    }
}
