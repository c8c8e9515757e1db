//! A program that keeps each sequence as a line, so that a lost, doubled or torn record shows.

use std::{
    io::{Cursor, Read, Write},
    sync::Arc,
};

use proptest::prelude::*;
use sirocco::deflate::Level;

use super::*;
use crate::text::{Line, Records, StopReading, read_records};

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

fn cut_to(files: &[InputFile], cutting: CutOptions, emit: &Emit) -> Result<Vec<InputSummary>, CutError> {
    cut_in_parallel(files, &cutting, emit, |contents, parts| {
        read_records(contents, None, &mut Sequences(parts, Vec::new()))
    })
}

fn cut(files: &[InputFile], cutting: CutOptions) -> Result<Vec<Vec<u8>>, String> {
    collect_parts(|emit| cut_to(files, cutting, emit)).map_err(|error| error.to_string())
}

fn finely(slice_bytes_min: u64, threads: usize) -> CutOptions {
    CutOptions { slice_bytes_min, threads, ..CutOptions::new(300) }
}

fn sorted_lines(parts: &[Vec<u8>]) -> Vec<String> {
    let mut lines: Vec<_> = parts.iter().flat_map(|part| str::from_utf8(part).unwrap().lines()).collect();
    lines.sort();
    lines.into_iter().map(String::from).collect()
}

fn gzip(text: &[u8]) -> Vec<u8> {
    sirocco::compress(sirocco::Format::Gzip, Level::DEFAULT, text)
}

fn bgzip(text: &[u8], block_bytes: usize) -> Vec<u8> {
    let block = |text: &[u8]| {
        let member = gzip(text);
        let size = (member.len() as u16 + 7).to_le_bytes();
        [b"\x1f\x8b\x08\x04\0\0\0\0\0\xff\x06\0BC\x02\0", &size[..], &member[10..]].concat()
    };
    text.chunks(block_bytes).chain([&[][..]]).flat_map(block).collect()
}

/// Each line of qualities starts as a header or a separator does.
fn fastq(sequences: &[String], line_end: &str) -> String {
    let record = |(at, bases): (usize, &String)| {
        format!("@r{at}\n{bases}\n+\n{}\n", ["@", "+"][at % 3 % 2].repeat(bases.len()))
    };
    sequences.iter().enumerate().map(record).collect::<String>().replace('\n', line_end)
}

fn fasta(sequences: &[String]) -> String {
    let wrap = |bases: &String| {
        bases.as_bytes().chunks(60).map(String::from_utf8_lossy).collect::<Vec<_>>().join("\n")
    };
    sequences.iter().map(|bases| format!(">r > s\n{}\n", wrap(bases))).collect()
}

fn numbered(count: usize) -> Vec<String> {
    (0..count)
        .map(|at| format!("{:016b}", at * 40_503 % 65_536).replace('0', "AC").replace('1', "GT"))
        .collect()
}

fn pipe(name: &str, bytes: Vec<u8>) -> InputFile {
    InputFile::new(name, move || Ok(Box::new(Cursor::new(bytes.clone()))))
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn every_record_is_cut_once_and_alike_whatever_the_threads_slices_and_shares(
        sequences in prop::collection::vec(prop_oneof![9 => "[ACGT]{0,40}", 1 => "[ACGT]{300,900}"], 1..120),
        slice_bytes in 20..1500u64,
        block_bytes in 20..900usize,
        count in 1..4u16,
    ) {
        let texts = [fastq(&sequences, "\n"), fastq(&sequences, "\r\n"), fasta(&sequences)].map(String::into_bytes);
        let (head, tail) = texts[0].split_at(texts[0].len() / 2);
        let mut stored = vec![gzip(&texts[0]), [bgzip(head, block_bytes), gzip(tail)].concat(), Vec::new()];
        stored.extend(texts.iter().flat_map(|text| [text.clone(), bgzip(text, block_bytes)]));
        let mut files: Vec<_> = stored.iter().map(|bytes| InputFile::in_memory("file", bytes)).collect();
        files.push(pipe("pipe", stored[0].clone()));

        let (mut parts, mut read) = (Vec::new(), vec![(0, 0); files.len()]);
        for index in 0..count {
            let cutting = |threads| CutOptions { share: InputShare { index, count }, ..finely(slice_bytes, threads) };
            let ours = cut(&files, cutting(1)).unwrap();
            prop_assert_eq!(&ours, &cut(&files, cutting(5)).unwrap());
            // A pipe's last part may be short too.
            prop_assert!(ours.iter().filter(|part| part.len() < 300).count() <= 2);
            parts.extend(ours);
            for (sum, summary) in read.iter_mut().zip(cut_to(&files, cutting(2), &|_, _| Ok(())).unwrap()) {
                *sum = (sum.0 + summary.bytes as usize, sum.1 + summary.records as usize);
            }
        }
        let mut expected = [&sequences[..]; 9].concat();
        expected.sort();
        prop_assert_eq!(sorted_lines(&parts), expected);
        for (bytes, read) in stored.iter().zip(read) {
            prop_assert_eq!(read, (bytes.len(), if bytes.is_empty() { 0 } else { sequences.len() }));
        }
    }

    #[test]
    fn a_mangled_file_is_refused_in_slices_if_and_where_it_is_refused_whole(
        at: prop::sample::Index,
        length in 0..60usize,
        other in "[@+A\n]{0,3}",
        slice_bytes in 200..900u64,
        is_bgzipped: bool,
    ) {
        let mut text = fastq(&numbered(100), "\n").into_bytes();
        let at = at.index(text.len());
        text.splice(at..text.len().min(at + length), other.bytes());
        let files = [InputFile::in_memory("file", &if is_bgzipped { bgzip(&text, 300) } else { text })];
        match (cut(&files, CutOptions::new(300)), cut(&files, finely(slice_bytes, 3))) {
            (Ok(whole), Ok(sliced)) => prop_assert_eq!(sorted_lines(&whole), sorted_lines(&sliced)),
            (Err(whole), Err(sliced)) => {
                let line = |error: &str| error.split([' ', ':']).nth(3).unwrap().parse::<u64>().unwrap();
                prop_assert!(line(&whole).abs_diff(line(&sliced)) <= 4, "{whole}; {sliced}");
            }
            (whole, sliced) => prop_assert!(false, "{whole:?}; {sliced:?}"),
        }
    }
}

#[test]
fn large_files_really_are_split() {
    let text = fastq(&numbered(2000), "\n").into_bytes();
    for bytes in [bgzip(&text, 2000), text, fasta(&numbered(2000)).into_bytes()] {
        let files = [InputFile::in_memory("file", &bytes)];
        let third = CutOptions { share: InputShare { index: 1, count: 3 }, ..finely(1000, 2) };
        assert!((550..800).contains(&sorted_lines(&cut(&files, third).unwrap()).len()));
    }
}

#[test]
fn an_error_deep_in_a_split_file_names_its_line() {
    let text = fastq(&numbered(2000), "\n").replace("@r1500\n", "r1500\n").into_bytes();
    let files = [InputFile::in_memory("deep", &text)];
    for threads in [1, 8] {
        let error = cut(&files, finely(1000, threads)).unwrap_err();
        assert_eq!(error, "deep: line 6001: a FASTQ record must start with '@'");
    }
    // A share has not seen the lines before it.
    let share =
        |index| cut(&files, CutOptions { share: InputShare { index, count: 2 }, ..finely(1000, 2) }).err();
    let error = share(0).xor(share(1)).unwrap();
    let words: Vec<_> = error.split([' ', ':']).collect();
    let (line, byte): (usize, usize) = (words[3].parse().unwrap(), words[6].parse().unwrap());
    assert_eq!(text[byte..].split(|&byte| byte == b'\n').nth(line - 1).unwrap(), b"r1500", "{error}");
}

#[test]
fn damage_to_any_block_of_a_split_bgzip_is_noticed() {
    let whole = bgzip(fastq(&numbered(300), "\n").as_bytes(), 1500);
    let expected = sorted_lines(&cut(&[InputFile::in_memory("file", &whole)], finely(400, 1)).unwrap());
    for at in (0..whole.len()).step_by(7) {
        let mut damaged = whole.clone();
        damaged[at] ^= 0x10;
        // Some of a header's bytes mean nothing.
        let parts = cut(&[InputFile::in_memory("file", &damaged)], finely(400, 2));
        assert!(parts.map_or(true, |parts| sorted_lines(&parts) == expected), "byte {at}");
    }
}

#[test]
fn a_file_that_shrinks_while_it_is_read_is_refused() {
    let text = fasta(&numbered(100));
    let (bytes, shrunk) = (text.len() as u64, InputFile::in_memory("file", &text.as_bytes()[..2000]));
    let files = [InputFile::seekable("file", bytes, move |range| shrunk.open_range(range))];
    assert_eq!(cut(&files, finely(500, 2)).unwrap_err(), "file: it became shorter while it was read");
}

fn real_pipe(name: &str) -> (InputFile, io::PipeWriter) {
    let (reader, writer) = io::pipe().unwrap();
    (InputFile::new(name, move || Ok(Box::new(reader.try_clone()?))), writer)
}

#[test]
fn pipes_that_one_program_writes_to_are_all_read_at_once() {
    let (files, mut writers): (Vec<_>, Vec<_>) = (0..5).map(|_| real_pipe("pipe")).unzip();
    let writing = thread::spawn(move || {
        let text = fasta(&numbered(5000));
        writers.iter_mut().rev().for_each(|pipe| pipe.write_all(text.as_bytes()).unwrap());
    });
    assert_eq!(sorted_lines(&cut(&files, finely(1000, 1)).unwrap()).len(), 25_000);
    writing.join().unwrap();
}

#[test]
fn an_error_does_not_wait_for_a_silent_pipe() {
    let (silent, _writer) = real_pipe("silent");
    let error = cut(&[silent, InputFile::in_memory("bad", b"hello")], finely(1000, 1)).unwrap_err();
    assert!(error.starts_with("bad: line 1: neither FASTA nor FASTQ"), "{error}");
}

#[test]
fn a_pipes_parts_grow_so_that_they_stay_few() {
    let files = [pipe("pipe", fasta(&numbered(60_000)).into_bytes())];
    let pipe_growth = [Growth { one_in: 20, bytes_max: u64::MAX }, Growth::NONE];
    let parts = cut(&files, CutOptions { pipe_growth, ..CutOptions::new(300) }).unwrap();
    let total: usize = parts.iter().map(Vec::len).sum();
    assert!(parts.len() < 150 && parts.iter().all(|part| part.len() < total / 19), "{}", parts.len());
}

/// The first file does not come until the other thread has stopped opening files, or has opened them all.
#[test]
fn a_stuck_file_does_not_let_the_others_pile_up_in_memory() {
    let text = InputFile::in_memory("file", format!(">r\n{}\n", "A".repeat(1 << 20)).as_bytes());
    let opened = Arc::new(AtomicUsize::new(0));
    let file = |at| {
        let (text, opened) = (text.clone(), opened.clone());
        InputFile::seekable("file", 1 << 20, move |_| {
            let mut before = opened.fetch_add(1, Relaxed);
            while at == 0 && before != opened.load(Relaxed) {
                before = opened.load(Relaxed);
                thread::sleep(std::time::Duration::from_millis(200));
                assert!(opened.load(Relaxed) < 12, "the others ran on without it");
            }
            text.open().map(|text| Box::new(text.take(u64::MAX)) as _)
        })
    };
    let files: Vec<_> = (0..40).map(file).collect();
    cut_to(&files, CutOptions::new(2 << 20).threads(2), &|_, _| Ok(())).unwrap();
}

#[test]
fn only_a_few_files_with_large_windows_are_decoded_at_once() {
    static DECODING: AtomicUsize = AtomicUsize::new(0);
    /// It stands after the bytes that tell the format, and takes a while.
    struct Body;
    impl Read for Body {
        fn read(&mut self, _: &mut [u8]) -> io::Result<usize> {
            let others = DECODING.fetch_add(1, Relaxed);
            thread::sleep(std::time::Duration::from_millis(100));
            DECODING.fetch_sub(1, Relaxed);
            if others < 8 { Ok(0) } else { Err(io::Error::other("too many decoders")) }
        }
    }
    let packed = zstd::encode_all(fasta(&numbered(10)).as_bytes(), 1).unwrap();
    let file = InputFile::seekable("file", packed.len() as u64, move |_| {
        let [head, rest] = [&packed[..10], &packed[10..]].map(|bytes| Cursor::new(bytes.to_vec()));
        Ok(Box::new(head.chain(Body).chain(rest)))
    });
    let parts = cut(&vec![file; 32], CutOptions::new(300).threads(32)).unwrap();
    assert_eq!(sorted_lines(&parts).len(), 320);
}

#[test]
fn other_compressions_are_read_and_refused_if_cut_short() {
    let text = fastq(&numbered(50), "\n").into_bytes();
    let (head, tail) = text.split_at(1001);
    let expected = cut(&[InputFile::in_memory("file", &text)], CutOptions::new(300));
    let zstd = |text: &[u8]| zstd::encode_all(text, 3).unwrap();
    let bzip2 = |text: &[u8]| {
        let mut encoder = bzip2::write::BzEncoder::new(Vec::new(), bzip2::Compression::fast());
        encoder.write_all(text).and_then(|()| encoder.finish()).unwrap()
    };
    let xz = |text: &[u8]| {
        let mut encoder =
            lzma_rust2::XzWriter::new(Vec::new(), lzma_rust2::XzOptions::with_preset(0)).unwrap();
        encoder.write_all(text).and_then(|()| encoder.finish()).unwrap()
    };
    for compress in [zstd as fn(&[u8]) -> Vec<u8>, bzip2, xz, gzip] {
        let (first, second) = (compress(head), compress(tail));
        let both = [&first[..], &second].concat();
        assert_eq!(cut(&[InputFile::in_memory("file", &both)], CutOptions::new(300)), expected);
        let whole = compress(&text);
        for length in 10..whole.len() {
            let error =
                cut(&[InputFile::in_memory("file", &whole[..length])], CutOptions::new(300)).unwrap_err();
            assert!(error.contains(" data is c"), "{length}: {error}");
        }
    }
}

#[test]
fn a_format_that_is_not_read_is_named_with_the_way_round_it() {
    let error = cut(&[pipe("reads", b"CRAM\x03\x00...".into())], CutOptions::new(300)).unwrap_err();
    assert_eq!(error, format!("reads: line 1: is CRAM; {}", crate::advice::CRAM));
}

#[test]
fn bam_gives_each_read_once_as_it_was_sequenced_and_is_refused_if_cut_short() {
    let record = |flags: u16, packed: &[u8]| {
        let mut fixed = [0; 32];
        (fixed[8], fixed[12], fixed[16]) = (2, 1, 5);
        fixed[14..16].copy_from_slice(&flags.to_le_bytes());
        [&[46, 0, 0, 0][..], &fixed, &[b'a' + (flags >> 4) as u8, 0], b"P\0\0\0", packed, &[30; 5]].concat()
    };
    let header = b"BAM\x01\x03\0\0\0@CO\x01\0\0\0\x02\0\0\0c\0\x09\0\0\0";
    // AACGN, mapped forwards, backwards, and a second time.
    let records = [0, 0x10, 0x100].map(|flags| record(flags, &[0x11, 0x24, 0xf0]));
    let bam = [&header[..], &records.concat()].concat();
    let read = |bam| cut(&[InputFile::in_memory("file", &bgzip(bam, 30))], finely(20, 2));
    assert_eq!(read(&bam).unwrap(), [b"AACGN\nNCGTT\n"]);
    for length in (4..bam.len()).filter(|&length| length < header.len() || (bam.len() - length) % 50 > 0) {
        assert!(read(&bam[..length]).unwrap_err().ends_with("the BAM data is cut short"), "{length}");
    }
}
