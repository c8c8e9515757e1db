//! Good files are damaged and joined, and must then be refused or read rightly.
//!
//! No test here asks our parser what is right. The truth is the reads that a file was written from, or samtools.

use std::{
    fs,
    io::{Cursor, Read, Write},
    process::Command,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use assay_program::{
    CutError, CutOptions, InputFile, PartWriter, collect_parts, cut_in_parallel,
    text::{InputContents, Line, Records, SequenceFormat, StopReading, read_records},
};
use proptest::{prelude::*, sample::Index};
use sirocco::deflate::Level;

/// Keeps each sequence as a line.
struct Sequences<'a, 'p>(&'a mut PartWriter<'p>, Vec<u8>);

impl Records for Sequences<'_, '_> {
    fn text(&mut self, line: Line, text: &[u8]) -> Result<(), StopReading> {
        self.1.extend(text.iter().filter(|_| line == Line::Sequence));
        Ok(())
    }

    fn end_record(&mut self) -> Result<(), StopReading> {
        self.1.push(b'\n');
        self.0.push(|part| part.append(&mut self.1)).map_err(StopReading::Emit)
    }
}

/// The reads that have any bases, sorted.
fn read(file: InputFile, slice_bytes_min: u64) -> Result<Vec<String>, CutError> {
    let cutting = CutOptions { slice_bytes_min, ..CutOptions::new(300) };
    let parts = collect_parts(|emit| {
        cut_in_parallel(&[file], &cutting, emit, |contents, parts| {
            read_records(contents, None, &mut Sequences(parts, Vec::new()))
        })
    })?;
    Ok(sorted(String::from_utf8_lossy(&parts.concat()).lines().map(String::from)))
}

fn sorted(reads: impl IntoIterator<Item = String>) -> Vec<String> {
    let mut reads: Vec<_> = reads.into_iter().filter(|read| !read.is_empty()).collect();
    reads.sort();
    reads
}

fn pipe(bytes: &[u8]) -> InputFile {
    let bytes = bytes.to_vec();
    InputFile::pipe("reads", move || Ok(Box::new(Cursor::new(bytes.clone()))))
}

fn file(bytes: &[u8]) -> InputFile {
    InputFile::in_memory("reads", bytes)
}

#[track_caller]
fn refusal(file: InputFile) -> String {
    let error = read(file, 100).unwrap_err();
    assert!(matches!(error, CutError::Malformed { .. }), "{error}");
    error.to_string()
}

fn gzip(text: &[u8]) -> Vec<u8> {
    sirocco::compress(sirocco::Format::Gzip, Level::DEFAULT, text)
}

fn block(text: &[u8]) -> Vec<u8> {
    let member = gzip(text);
    let size = (member.len() as u16 + 7).to_le_bytes();
    [b"\x1f\x8b\x08\x04\0\0\0\0\0\xff\x06\0BC\x02\0", &size[..], &member[10..]].concat()
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Format {
    Fasta { width: usize },
    Fastq,
    Bam,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Packing {
    Plain,
    Gzip,
    Bgzip,
    Zstd,
}

/// A legal file.
#[derive(Clone, Debug)]
struct Good {
    reads: Vec<String>,
    format: Format,
    packing: Packing,
    line_end: &'static str,
    has_last_line_end: bool,
}

fn good() -> impl Strategy<Value = Good> {
    let reads = prop::collection::vec(prop_oneof![8 => "[ACGT]{1,90}", 1 => "[ACGTNRY]{0,40}"], 1..25);
    let format = prop::sample::select(
        &[Format::Fasta { width: 20 }, Format::Fasta { width: 99 }, Format::Fastq, Format::Bam][..],
    );
    let packing = prop::sample::select(
        &[Packing::Plain, Packing::Plain, Packing::Gzip, Packing::Bgzip, Packing::Zstd][..],
    );
    let line_end = prop::sample::select(&["\n", "\n", "\r\n"][..]);
    (reads, format, packing, line_end, prop::bool::weighted(0.7)).prop_map(
        |(reads, format, packing, line_end, has_last_line_end)| {
            let packing = if format == Format::Bam { Packing::Bgzip } else { packing };
            Good { reads, format, packing, line_end, has_last_line_end }
        },
    )
}

impl Good {
    fn records(&self) -> Vec<Vec<u8>> {
        let record = |(at, bases): (usize, &String)| {
            let text = match self.format {
                Format::Bam => return bam_record(&format!("r{at}"), bases),
                Format::Fastq => format!("@r{at}\n{bases}\n+\n{}\n", "G".repeat(bases.len())),
                Format::Fasta { width } => {
                    let lines = bases.as_bytes().chunks(width).map(|line| str::from_utf8(line).unwrap());
                    format!(">r{at} GATTACA\n{}", lines.flat_map(|line| [line, "\n"]).collect::<String>())
                }
            };
            text.replace('\n', self.line_end).into_bytes()
        };
        let mut records: Vec<_> = self.reads.iter().enumerate().map(record).collect();
        if self.format == Format::Bam {
            records.insert(0, b"BAM\x01\0\0\0\0\0\0\0\0".into());
        } else if let Some(last) = records.last_mut().filter(|_| !self.has_last_line_end) {
            last.truncate(last.len() - self.line_end.len());
        }
        records
    }

    /// The file, in the pieces that its writer would write. A block ends with a record, as in BAM.
    fn writes(&self) -> Vec<Vec<u8>> {
        let records = self.records();
        match self.packing {
            Packing::Plain => records,
            Packing::Gzip => vec![gzip(&records.concat())],
            Packing::Bgzip => {
                records.chunks(3).map(|some| block(&some.concat())).chain([block(b"")]).collect()
            }
            Packing::Zstd => {
                let mut encoder = zstd::Encoder::new(Vec::new(), 1).unwrap();
                encoder.include_checksum(true).and_then(|()| encoder.write_all(&records.concat())).unwrap();
                vec![encoder.finish().unwrap()]
            }
        }
    }

    fn is_plain_fasta(&self) -> bool {
        self.packing == Packing::Plain && matches!(self.format, Format::Fasta { .. })
    }

    /// Whether the first `bytes` of it are themselves a whole file, so that no reader can see the cut.
    fn hides_cut_at(&self, bytes: usize) -> bool {
        let (writes, whole) = (self.writes(), self.writes().concat());
        let left = &whole[..bytes];
        if self.is_plain_fasta() {
            return left.ends_with(b"\n");
        }
        let is_records = |count| writes[..count].concat().trim_ascii_end() == left.trim_ascii_end();
        // These blocks are far from full, as the last one is that bcl2fastq2 writes.
        if (self.packing, self.format) == (Packing::Bgzip, Format::Fastq) {
            return (1..=writes.len()).any(|count| writes[..count].concat() == left);
        }
        self.packing == Packing::Plain && (1..=writes.len()).any(is_records)
    }
}

fn bam_record(name: &str, bases: &str) -> Vec<u8> {
    let mut fixed = [0; 32];
    (fixed[8], fixed[14], fixed[16]) = (name.len() as u8 + 1, 4, bases.len() as u8);
    let code =
        |base: Option<&u8>| b"=ACMGRSVTWYHKDBN".iter().position(|it| Some(it) == base).unwrap_or(0) as u8;
    let packed: Vec<_> =
        bases.as_bytes().chunks(2).map(|two| code(two.first()) << 4 | code(two.get(1))).collect();
    let body = [&fixed, name.as_bytes(), b"\0", &packed, &vec![30; bases.len()]].concat();
    [&(body.len() as u32).to_le_bytes()[..], &body].concat()
}

#[derive(Clone, Debug)]
enum Damage {
    Cut(Index),
    WriterKilled(Index),
    Zeros(Index, usize),
    Joined(Good),
}

fn damage() -> impl Strategy<Value = Damage> {
    prop_oneof![
        any::<Index>().prop_map(Damage::Cut),
        any::<Index>().prop_map(Damage::WriterKilled),
        (any::<Index>(), prop_oneof![1..9usize, 9..3000usize])
            .prop_map(|(at, bytes)| Damage::Zeros(at, bytes)),
        good().prop_map(Damage::Joined),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(3000))]

    #[test]
    fn a_legal_file_gives_its_reads_and_so_do_two_of_a_kind_that_are_joined(
        good in good(),
        slice_bytes in 100..3000u64,
    ) {
        let (bytes, truth) = (good.writes().concat(), sorted(good.reads.clone()));
        prop_assert_eq!(&read(file(&bytes), slice_bytes).unwrap(), &truth);
        if good.has_last_line_end || !good.is_plain_fasta() {
            prop_assert_eq!(&read(pipe(&bytes), slice_bytes).unwrap(), &truth);
        }
        if good.has_last_line_end && good.format != Format::Bam {
            let twice = sorted([truth.clone(), truth].concat());
            prop_assert_eq!(read(file(&bytes.repeat(2)), slice_bytes).unwrap(), twice);
        }
    }

    #[test]
    fn a_file_that_is_damaged_or_joined_at_random_is_refused_or_read_rightly(
        good in good(),
        damage in damage(),
        slice_bytes in 100..3000u64,
        is_piped: bool,
    ) {
        let (writes, mut truth) = (good.writes(), good.reads.clone());
        let (mut bytes, mut cut) = (writes.concat(), None);
        match damage {
            Damage::Cut(at) => cut = Some(1 + at.index(bytes.len())),
            Damage::WriterKilled(at) => cut = Some(writes[..=at.index(writes.len())].concat().len()),
            Damage::Zeros(at, length) => {
                let at = at.index(bytes.len());
                bytes.iter_mut().skip(at).take(length).for_each(|byte| *byte = 0);
            }
            Damage::Joined(other) => {
                // A name may have any letters, so another file cannot be seen to begin within one.
                let ends_in_name = !good.has_last_line_end && good.reads.last().unwrap().is_empty();
                if !ends_in_name {
                    bytes.extend(other.writes().concat());
                    truth.extend(other.reads);
                }
            }
        }
        bytes.truncate(cut.unwrap_or(usize::MAX));
        let is_warned = Arc::new(AtomicBool::new(false));
        let warned = is_warned.clone();
        let input = if is_piped { pipe(&bytes) } else { file(&bytes) };
        match read(input.on_warning(move |_| warned.store(true, Relaxed)), slice_bytes) {
            Err(error) => prop_assert!(matches!(error, CutError::Malformed { .. }), "{error}"),
            Ok(_) if cut.is_some_and(|cut| good.hides_cut_at(cut)) => {}
            // A file with no last line end is legal.
            Ok(_) if cut.is_some() && good.is_plain_fasta() && !is_piped && is_warned.load(Relaxed) => {}
            Ok(reads) => prop_assert_eq!(reads, sorted(truth)),
        }
    }
}

#[test]
fn bgzip_whose_writer_was_killed_is_refused() {
    let blocks = block(b">a\nACGT\n").repeat(20);
    let bam = block(&[&b"BAM\x01\0\0\0\0\0\0\0\0"[..], &bam_record("a", "ACGT")].concat());
    for bytes in [[&blocks[..], &gzip(b">b\nA\n")].concat(), blocks, bam] {
        for input in [file(&bytes), pipe(&bytes)] {
            assert!(refusal(input).contains("the bgzip or BAM data is cut short"));
        }
    }
}

#[test]
fn fastq_after_fasta_is_refused_at_its_line() {
    for after in ["@b\nAC\n+\nGG\n", "+\nGG\n>b\nAC\n"] {
        let error = refusal(pipe(format!(">a\nACGT\n{after}").as_bytes()));
        assert!(error.starts_with("reads: line 3: a FASTQ record stands where a sequence should"), "{error}");
    }
}

#[test]
fn zeros_and_binary_bytes_are_refused_at_their_line_and_odd_letters_are_not() {
    assert!(refusal(file(b">a\nAC\0\0\0\n>b\nAC\n")).starts_with("reads: line 2: it has zero bytes"));
    assert!(refusal(file(b">a\nAC\n>b\0\0\0")).starts_with("reads: line 3: it has zero bytes"));
    assert!(refusal(file(b"@a\nAC\n+\0\0\nII\n")).starts_with("reads: line 3: it has zero bytes"));
    assert!(refusal(file(b">a\nAC\x8b\n")).starts_with("reads: line 2: a sequence has the byte 0x8b"));
    let odd = "nRy-*.=+ \t9?";
    assert_eq!(read(file(format!(">a\u{1}\u{e9} > @\n{odd}\n").as_bytes()), 100).unwrap(), [odd]);
}

#[test]
fn a_pipe_that_ends_within_a_line_of_fasta_or_brings_nothing_is_refused() {
    assert!(refusal(pipe(b">a\nACGT\n>b\nAC")).starts_with("reads: line 4: the pipe broke off"));
    assert!(refusal(pipe(b"")).contains("the pipe brought no reads"));
}

#[test]
fn a_file_that_is_replaced_rewritten_or_grown_is_not_read_on() {
    let folder = tempfile::tempdir().unwrap();
    let (path, next) = (folder.path().join("reads"), folder.path().join("next"));
    let changes: [&dyn Fn(); 3] = [
        &|| fs::write(&next, ">a\nCCCC\n").and_then(|()| fs::rename(&next, &path)).unwrap(),
        &|| fs::write(&path, ">a\nCCCC\n").unwrap(),
        &|| fs::File::options().append(true).open(&path).unwrap().write_all(b"CCCC\n").unwrap(),
    ];
    for change in changes {
        let mut old = fs::File::create(&path).unwrap();
        old.write_all(b">a\nAAAA\n").and_then(|()| old.set_modified(std::time::UNIX_EPOCH)).unwrap();
        let input = InputFile::at(&path).unwrap();
        assert_eq!(read(input.clone(), 100).unwrap(), ["AAAA"]);
        change();
        let error = read(input, 100).unwrap_err();
        assert!(matches!(error, CutError::Unreadable { .. }), "its saved parts would be discarded");
        assert!(error.to_string().ends_with("it changed while it was read"), "{error}");
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(8))]

    /// Few names, so that neighbours share them: as mates in either order, or as several primary alignments.
    #[test]
    fn bam_is_read_as_samtools_fastq_reads_it(
        records in prop::collection::vec(("[abc]", 0..0x1000u16, "[ACGTNRYKM]{1,9}", any::<bool>()), 500),
    ) {
        let folder = tempfile::tempdir().unwrap();
        let line = |(name, flags, bases, is_rare): &(String, u16, String, bool)| {
            let (flags, qualities) = (flags & if *is_rare { 0xfff } else { 0xff }, &"!5I~#@+>A"[..bases.len()]);
            format!("{name}\t{flags}\t*\t0\t0\t*\t*\t0\t0\t{bases}\t{qualities}\n")
        };
        fs::write(folder.path().join("sam"), records.iter().map(line).collect::<String>()).unwrap();
        let script = "samtools view -b -o bam sam && samtools fastq bam";
        let theirs = Command::new("sh").args(["-c", script]).current_dir(&folder).output().unwrap();
        prop_assert!(theirs.status.success(), "{theirs:?}; try apt-get install samtools");

        let (bam, mut ours) = (InputFile::at(&folder.path().join("bam")).unwrap(), String::new());
        InputContents::open(&bam).unwrap().reader().read_to_string(&mut ours).unwrap();
        prop_assert_eq!(ours, String::from_utf8(theirs.stdout).unwrap());
    }
}

/// Otherwise an outage of an archive would discard an upload's saved parts.
#[test]
fn a_failure_to_read_is_never_taken_for_damage() {
    struct Failing;
    impl Read for Failing {
        fn read(&mut self, _: &mut [u8]) -> std::io::Result<usize> {
            Err(std::io::Error::other("the line is down"))
        }
    }
    let text = b">a\nGATTACAGGCCATGACGTTCATTGACC\n".repeat(20);
    let mut xz = lzma_rust2::XzWriter::new(Vec::new(), lzma_rust2::XzOptions::with_preset(0)).unwrap();
    xz.write_all(&text).unwrap();
    let mut bzip2 = Vec::new();
    bzip2::read::BzEncoder::new(&text[..], bzip2::Compression::fast()).read_to_end(&mut bzip2).unwrap();
    let bam = block(&[&b"BAM\x01\0\0\0\0\0\0\0\0"[..], &bam_record("a", "ACGT")].concat());
    for whole in
        [gzip(&text), zstd::encode_all(&text[..], 1).unwrap(), xz.finish().unwrap(), bzip2, bam, text]
    {
        for length in 0..=whole.len() {
            let start = whole[..length].to_vec();
            let input =
                InputFile::new("reads", move || Ok(Box::new(Cursor::new(start.clone()).chain(Failing))));
            let outcome = read(input, 100);
            assert!(
                matches!(outcome, Err(CutError::Unreadable { .. })),
                "{length} of {whole:x?}: {outcome:?}"
            );
        }
    }
}

#[test]
fn every_refusal_names_its_cause() {
    let bam = [&b"BAM\x01\0\0\0\0\0\0\0\0"[..], &bam_record("a", "ACGT")].concat();
    let cases: [(&[u8], &str); 26] = [
        (b"reads.fq\n", "neither FASTA nor FASTQ"),
        (b"@HD\tVN:1.6\n", "is SAM"),
        (b"@SQ\tSN:chr1\n", "is SAM"),
        (b"@a\nAC\n+\nII\n>b\nAC\n", "line 5: a FASTQ record must start with '@'"),
        (b"@a\nAC\nGT\n+\nIIII\n", "line 3: expected '+'"),
        (b"@a\nAC\n+\nIII\n", "line 4: 3 qualities for 2 bases"),
        (b"@a\nAC\n", "line 1: the file ends within this record"),
        (b"@a\nAC\n+\n", "line 1: the file ends within this record"),
        (b">a\nAC\n@b\nAC\n+\nII\n", "line 3: a FASTQ record stands where"),
        (b">a\nAC>b\nAC\n", "line 2: a sequence runs into a '>'"),
        (b">a\nAC\x01\n", "line 2: a sequence has the byte 0x01"),
        (b"@a\0\nAC\n+\nII\n", "it has zero bytes"),
        (b"@a\nAC\n+\0\nII\n", "it has zero bytes"),
        (b"@a\nAC\n+\nI\0\n", "it has zero bytes"),
        (b"7z\xbc\xaf\x27\x1c", "is a 7z archive"),
        (b"\x04\x22\x4d\x18", "is compressed with LZ4"),
        (b"CRAM\x03\0", "is CRAM"),
        (b"NCBI.sra", "is an SRA archive"),
        (&[&[b'a'; 257][..], b"ustar  \0"].concat(), "the tar data is damaged or cut short"),
        (&gzip(&gzip(b">a\nAC\n")), "is compressed twice"),
        (&gzip(b">a\nAC\n")[..20], "the gzip data is cut short"),
        (&[&gzip(b">a\nAC\n")[..10], &[0xff; 30]].concat(), "the gzip data is corrupt"),
        (&block(b">a\nAC\n"), "it lacks the empty block"),
        (&bam[..bam.len() - 1], "the BAM data is cut short"),
        (&[&bam[..], b"\x01\0\0\0\0"].concat(), "the BAM data is corrupt"),
        (&bam.repeat(2), "another BAM file was joined to it"),
    ];
    for (bytes, cause) in cases {
        for said in [refusal(file(bytes)), refusal(pipe(bytes))] {
            assert!(said.contains(cause), "{cause}: {said}");
        }
    }
    let shrunk = InputFile::seekable("reads", 99, |_| Ok(Box::new(&b">a\nAC\n"[..])));
    assert!(read(shrunk, 100).unwrap_err().to_string().contains("it became shorter"));
    for (text, only) in
        [(&b">a\nAC\n"[..], SequenceFormat::Fastq), (b"@a\nAC\n+\nII\n", SequenceFormat::Fasta)]
    {
        let outcome =
            cut_in_parallel(&[file(text)], &CutOptions::new(300), &|_, _| Ok(()), |contents, parts| {
                read_records(contents, Some(only), &mut Sequences(parts, Vec::new()))
            });
        assert!(outcome.unwrap_err().to_string().contains("line 1: not FAST"));
    }
}
