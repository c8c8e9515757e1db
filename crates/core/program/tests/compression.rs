//! Every legal form of each compression format is read, or refused with its true cause and a way round that works.
//!
//! The files are written by the formats' own programs: `apt-get install zstd xz-utils bzip2 tabix samtools`.

use std::{
    fs,
    io::{self, Cursor, Read},
    process::Command,
};

use assay_program::{
    CutError, CutOptions, InputFile, cut_in_parallel,
    text::{Line, Records, StopReading, read_records},
};

const TOOLS: [&str; 5] = ["gzip", "bgzip", "zstd", "xz", "bzip2"];
const BLOCK_BYTES: usize = 0xff00;

fn fastq(reads: usize, bases: usize) -> Vec<u8> {
    let record = |number: usize| {
        let read =
            String::from_iter((0..bases).map(|at| ['A', 'C', 'G', 'T'][(number + at) * at % 1009 % 4]));
        format!("@r{number}\n{read}\n+\n{}\n", "F".repeat(bases)).into_bytes()
    };
    (0..reads).flat_map(record).collect()
}

/// What a command prints, if `FILE` holds these bytes. Tools exit with a warning after trailing bytes, and no pipe tells.
fn shell(command: &str, file: &[u8]) -> Vec<u8> {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("FILE"), file).unwrap();
    let output = Command::new("sh").args(["-c", command]).current_dir(&folder).output().unwrap();
    assert!(!output.stdout.is_empty(), "{command}: {}", String::from_utf8_lossy(&output.stderr));
    output.stdout
}

struct Ignore;

impl Records for Ignore {
    fn text(&mut self, _: Line, _: &[u8]) -> Result<(), StopReading> {
        Ok(())
    }

    fn end_record(&mut self) -> Result<(), StopReading> {
        Ok(())
    }
}

struct Trickle(Cursor<Vec<u8>>);

impl Read for Trickle {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        self.0.by_ref().take(1).read(into)
    }
}

/// The number of records, or the cause of a refusal. It must be the same in slices, and from a pipe a byte at a time.
fn count(bytes: &[u8]) -> Result<u64, String> {
    let owned = bytes.to_vec();
    let pipe = InputFile::pipe("reads", move || Ok(Box::new(Trickle(Cursor::new(owned.clone())))));
    let cutting = CutOptions { slice_bytes_min: 3000, ..CutOptions::new(300) };
    let [sliced, piped] = [InputFile::in_memory("reads", bytes), pipe].map(|file| {
        match cut_in_parallel(&[file], &cutting, &|_, _| Ok(()), |text, _| {
            read_records(text, None, &mut Ignore)
        }) {
            Ok(summaries) => {
                assert_eq!(summaries[0].bytes, bytes.len() as u64);
                Ok(summaries[0].records)
            }
            Err(CutError::Malformed { cause, .. }) => Err(cause),
            Err(other) => panic!("{other}"),
        }
    });
    assert_eq!(sliced, piped);
    sliced
}

#[track_caller]
fn assert_refused(bytes: &[u8], words: &str) {
    let cause = count(bytes).unwrap_err();
    assert!(cause.contains(words), "{cause}");
}

/// Follows the advice in a file's refusal.
#[track_caller]
fn count_as_advised(bytes: &[u8], words: &str) -> u64 {
    let cause = count(bytes).unwrap_err();
    assert!(cause.contains(words) && !cause.contains("corrupt"), "{cause}");
    let command = match cause.split_once("--from-command ") {
        // It is of no use unless it succeeds.
        Some((_, quoted)) => &format!("{} || echo failed", &quoted[1..quoted.len() - 1]),
        None => cause.split('`').nth(1).unwrap().strip_suffix(" > NEW").unwrap(),
    };
    count(&shell(command, bytes)).unwrap()
}

#[test]
fn streams_may_be_joined_or_empty_and_zeros_may_follow_them() {
    for tool in TOOLS {
        let [whole, empty] = [fastq(9, 50), Vec::new()].map(|text| shell(&format!("{tool} -c FILE"), &text));
        assert_eq!(count(&empty), Ok(0), "{tool}");
        for zeros in [0, 1, 700, 10_240] {
            let joined = [&empty, &whole, &empty, &whole, &vec![0; zeros]].map(Vec::as_slice).concat();
            assert_eq!(count(&joined), Ok(18), "{tool}");
        }
    }
}

#[test]
fn whatever_else_follows_a_whole_stream_is_named() {
    let text = fastq(9, 50);
    for tool in TOOLS {
        let whole = &shell(&format!("{tool} -c FILE"), &text)[..];
        for trailer in [&b"\n"[..], b"\0\0\0\x01an index"] {
            assert_eq!(count_as_advised(&[whole, trailer].concat(), "other bytes follow"), 9);
        }
        let other = shell(if tool == "xz" { "gzip -c FILE" } else { "xz -c FILE" }, &text);
        assert_refused(&[whole, &other].concat(), "was joined to its");
        for length in 1..whole.len().min(20) {
            assert_refused(&[whole, &whole[..length]].concat(), "cut short");
        }
        let with_hole = [whole, &[0; 512], whole].concat();
        match tool {
            "xz" => assert_eq!(count(&with_hole), Ok(18)),
            _ => assert_refused(&with_hole, "zero bytes stand between"),
        }
        assert_eq!(count_as_advised(&shell(&format!("{tool} -c FILE"), &other), "compressed twice"), 9);
    }
}

#[test]
fn the_formats_options_are_read() {
    let text = fastq(900, 100);
    for options in [
        "gzip -9 --rsyncable",
        "bgzip -l0",
        "zstd --long=27 --no-check",
        "pzstd -q",
        "xz -9 --check=sha256",
        "xz --check=none --block-size=9999 -T2",
        "xz --delta --x86 --lzma2=preset=0",
        "bzip2 -1",
    ] {
        assert_eq!(count(&shell(&format!("cat FILE | {options} -c"), &text)), Ok(900), "{options}");
    }
    let zstd = shell("zstd -c FILE", &text);
    for first in 0x50..=0x5f {
        let skippable = [first, 0x2a, 0x4d, 0x18, 2, 0, 0, 0, b'h', b'i'];
        assert_eq!(count(&[&skippable, &zstd[..], &skippable].concat()), Ok(900));
    }
    let with_every_field = b"\x1f\x8b\x08\x1d\0\0\0\0\0\x03\x04\0RA\0\0name\0comment\0";
    assert_eq!(count(&[with_every_field, &shell("gzip -nc FILE", &text)[10..]].concat()), Ok(900));
}

#[test]
fn what_cannot_be_read_is_refused_with_a_way_round() {
    let text = fastq(900, 100);
    for (command, words) in [
        ("cat FILE | zstd --long=28", "over 128 MiB"),
        ("xz -c --lzma2=preset=0,dict=192MiB FILE", "over 128 MiB"),
        ("xz -c --format=lzma FILE", "LZMA"),
        ("xz -c --format=lzma --lzma1=lc=0,pb=0 FILE", "LZMA"),
        ("xz -c --format=lzma --lzma1=lc=1,lp=2,pb=1 FILE", "LZMA"),
        ("iconv -t UTF-16 FILE", "UTF-16"),
        (r"tr '\n' '\r' < FILE", "carriage return"),
    ] {
        assert_eq!(count_as_advised(&shell(command, &text), words), 900);
    }
    let with_dictionary =
        shell("zstd -q --train -B999 --maxdict=999 FILE -o words && zstd -c -D words FILE", &text);
    assert_refused(&with_dictionary, "was compressed with a dictionary");
    assert_refused(&[b"\x78\x9c", &shell("gzip -nc FILE", &text)[10..]].concat(), "is compressed with zlib");
}

/// Each start of some bgzip data that ends with a block, but for the whole.
fn cuts_between_blocks(bgzip: &[u8]) -> Vec<&[u8]> {
    let next =
        |&at: &usize| Some(at + 1 + usize::from(u16::from_le_bytes(*bgzip.get(at + 16..)?.first_chunk()?)));
    std::iter::successors(next(&0), next).filter(|&end| end < bgzip.len()).map(|end| &bgzip[..end]).collect()
}

fn block(text: &[u8]) -> Vec<u8> {
    let member = sirocco::compress(sirocco::Format::Gzip, sirocco::deflate::Level::DEFAULT, text);
    let size = (member.len() as u16 + 7).to_le_bytes();
    [b"\x1f\x8b\x08\x04\0\0\0\0\0\xff\x06\0BC\x02\0", &size[..], &member[10..]].concat()
}

/// Blocks that are filled to the byte, with no end marker.
fn unmarked(text: &[u8]) -> Vec<u8> {
    text.chunks(BLOCK_BYTES).flat_map(block).collect()
}

fn in_blocks_of_lines(text: &[u8]) -> Vec<u8> {
    let Some(last) = text[..text.len().min(BLOCK_BYTES)].iter().rposition(|&byte| byte == b'\n') else {
        return block(b"");
    };
    [block(&text[..=last]), in_blocks_of_lines(&text[last + 1..])].concat()
}

fn by_samtools(text: &[u8]) -> Vec<u8> {
    shell("samtools import FILE | samtools fastq -0 out.fq.gz && cat out.fq.gz", text)
}

#[test]
fn fastq_may_lack_the_end_marker_unless_its_writer_was_killed() {
    for (reads, bases) in [(3000, 122), (2000, 151), (94, 2500)] {
        let text = fastq(reads, bases);
        assert_eq!(count(&unmarked(&text)), Ok(reads as u64));
        for bgzip in [unmarked(&text), in_blocks_of_lines(&text), by_samtools(&text)] {
            let cuts = cuts_between_blocks(&bgzip);
            assert!(cuts.len() > 5);
            cuts.iter().for_each(|cut| assert_refused(cut, "cut short"));
        }
    }
}

#[test]
fn samtools_that_is_killed_before_a_long_read_is_not_taken_to_have_finished() {
    let runs =
        [(3, 100), (1, 40_000), (700, 100), (1, 30_000), (900, 150), (1, 90_000), (2, 500), (1, 32_000)];
    let bgzip = by_samtools(&runs.map(|(reads, bases)| fastq(reads, bases)).concat());
    cuts_between_blocks(&bgzip).iter().for_each(|cut| assert_refused(cut, "cut short"));
}

#[test]
fn the_files_of_bcl2fastq2_are_read_with_one_block_or_many() {
    let record = format!("@M1:7:FC:1:1101:15:13 1:N:0:ACGT\n{}\n+\n{}\n", "A".repeat(151), "F".repeat(151));
    // The last block of 385 reads has more than htslib's can.
    for reads in [1, 30, 180, 385, 2000] {
        let blocks = Vec::from_iter(record.repeat(reads).as_bytes().chunks(65_494).flat_map(block));
        assert_eq!(count(&blocks), Ok(reads as u64));
    }
}

#[test]
fn without_its_marker_the_last_block_must_have_room_and_end_a_record_of_fastq() {
    let records = |count| fastq(1, 252).repeat(count);
    assert_eq!(records(255).len(), 2 * BLOCK_BYTES);
    assert_eq!(count(&unmarked(&records(254))), Ok(254));
    assert_refused(&unmarked(&records(255)), "cut short");

    let whole = unmarked(&records(3));
    let after_whole = |text: &[u8]| [whole.clone(), unmarked(text)].concat();
    assert_eq!(count(&[whole.clone(), whole.clone(), shell("gzip -c FILE", &records(1))].concat()), Ok(7));
    assert_eq!(count(&after_whole(b"@a\r\nAC\r\n+\r\nII\r\n\r\n")), Ok(4));
    assert_eq!(count(&after_whole(b"@a\nAC\n+\nII")), Ok(4));
    assert_refused(&[after_whole(&records(3)), vec![0; 999]].concat(), "cut short");
    for torn in ["@b\n", "@b\nAC\n", "@b\nAC\n+\n", "@b\nAC\n+\nI"] {
        assert_refused(&after_whole(&[&records(3), torn.as_bytes()].concat()), "cut short");
    }
}
