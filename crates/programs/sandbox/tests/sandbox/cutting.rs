//! From files to parts.

use std::io::Cursor;

use assay_program::{CutError, CutOptions, InputFile, collect_parts};

use super::*;

fn cut(input: &str, files: &[&[u8]]) -> Result<Vec<Vec<u8>>, CutError> {
    let program = load(&read(&ONE_STAGE.replace("split = \"lines\"", input), &module("", "")).unwrap());
    let file = |(at, bytes): (usize, &&[u8])| {
        let bytes = bytes.to_vec();
        InputFile::new(format!("file{at}"), move || Ok(Box::new(Cursor::new(bytes.clone()))))
    };
    let files: Vec<_> = files.iter().enumerate().map(file).collect();
    collect_parts(|emit| program.cut(&files, &CutOptions::new(1 << 20), emit))
}

#[test]
fn parts_hold_whole_lines_and_files_do_not_run_together() {
    let parts = cut("split = 'lines'\npart_bytes = 4", &[b"a long line\nb", b"", b"c\nd\n"]).unwrap();
    assert_eq!(parts, [&b"a long line\n"[..], b"b\nc\n", b"d\n"]);
}

#[test]
fn parts_hold_whole_records() {
    let parts = cut("split.record_bytes = 3\npart_bytes = 4", &[b"aaabbbccc"]).unwrap();
    assert_eq!(parts, [&b"aaabbb"[..], b"ccc"]);
}

#[test]
fn every_file_must_begin_with_the_header_which_is_left_out() {
    let input = "split.record_bytes = 2\nheader = [0x68]";
    assert_eq!(cut(input, &[b"haa", b"hbb"]).unwrap(), [b"aabb"]);
    let error = cut(input, &[b"haa", b"bb"]).unwrap_err().to_string();
    assert_eq!(error, "file1: byte 0: begins with [62], and not with the header [68]");
}

#[test]
fn a_torn_record_and_an_endless_line_are_named() {
    let torn = cut("split.record_bytes = 3", &[b"aaa", b"bbbc"]).unwrap_err();
    assert_eq!(torn.to_string(), "file1: record 2: ends after 1 of its 3 bytes");
    let endless = cut("split = 'lines'", &[&vec![b'x'; 40 << 20]]).unwrap_err();
    assert_eq!(endless.to_string(), "file0: line 1: is over 33554432 bytes long");
}

#[test]
fn lines_are_refused_from_a_pipe_that_broke_off_and_with_a_block_of_zeros() {
    let program = load(&read(ONE_STAGE, &module("", "")).unwrap());
    let broken = [InputFile::pipe("pipe", || Ok(Box::new(Cursor::new("a\nb"))))];
    let error = collect_parts(|emit| program.cut(&broken, &CutOptions::new(1 << 20), emit)).unwrap_err();
    assert!(error.to_string().starts_with("pipe: line 2: the pipe broke off"), "{error}");
    let error = cut("split = 'lines'", &[&[&b"a\0\nb"[..], &[0; 4096]].concat()]).unwrap_err();
    assert!(error.to_string().starts_with("file0: line 2: it has a block of zeros"), "{error}");
}

#[test]
fn one_program_can_write_short_reads_and_their_long_mates_to_two_pipes() {
    let toml = ONE_STAGE.replace("split = \"lines\"", "split = 'fastq-pairs'");
    let program = load(&read(&toml, &module("", "")).unwrap());
    let pipe = |name| {
        let (reader, writer) = std::io::pipe().unwrap();
        (InputFile::pipe(name, move || Ok(Box::new(reader.try_clone()?))), writer)
    };
    let (files, mut writers): (Vec<_>, Vec<_>) = ["1", "2"].map(pipe).into_iter().unzip();
    let records = [28, 1000].map(|bases| format!("@a\n{0}\n+\n{0}\n", "A".repeat(bases)));
    let expected = records.concat().repeat(5000);
    std::thread::spawn(move || {
        for at in [0, 1].repeat(5000) {
            std::io::Write::write_all(&mut writers[at], records[at].as_bytes()).unwrap();
        }
    });
    let (done, parts) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        done.send(collect_parts(|emit| program.cut(&files, &CutOptions::new(1), emit)))
    });
    let parts = parts.recv_timeout(std::time::Duration::from_secs(60)).expect("writer and reader are stuck");
    assert!(parts.unwrap().concat() == expected.as_bytes());
}

#[cfg(unix)]
#[test]
fn a_side_input_that_is_slow_to_come_is_waited_for() {
    let dir = tempfile::tempdir().unwrap();
    let side = dir.path().join("side");
    assert!(std::process::Command::new("mkfifo").arg(&side).status().unwrap().success());
    let toml = ONE_STAGE.replace("tasks = 1", &format!("tasks = 1\nside_inputs = [{side:?}]"));
    std::thread::spawn(move || {
        let mut pipe = fs::File::create(side).unwrap();
        std::thread::sleep(std::time::Duration::from_millis(500));
        std::io::Write::write_all(&mut pipe, b"late").unwrap();
    });
    let user = read(&toml, &module("", "")).unwrap();
    assert_eq!(user.attachments[1].to_bytes().unwrap(), &b"late"[..]);
}

fn gzip(text: &[u8]) -> Vec<u8> {
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    std::io::Write::write_all(&mut encoder, text).unwrap();
    encoder.finish().unwrap()
}

#[test]
fn gzip_is_inflated_for_every_split_unless_the_pipeline_says_not_to() {
    for (split, text) in [("= 'lines'", "a\n"), (".record_bytes = 2", "ab"), ("= 'fasta'", ">a\nAC\n")] {
        let (input, whole) = (format!("split {split}"), gzip(text.as_bytes()));
        assert_eq!(cut(&input, &[&whole]).unwrap(), [text.as_bytes()]);
        let error = cut(&input, &[&whole[..whole.len() - 1]]).unwrap_err().to_string();
        assert!(error.ends_with("the gzip data is cut short"), "{error}");
    }
    assert_eq!(cut("split.record_bytes = 1\ninflate = false", &[&gzip(b"a")]).unwrap(), [gzip(b"a")]);
    let zip = cut("split = 'lines'", &[b"PK\x03\x04..."]).unwrap_err().to_string();
    assert!(zip.starts_with("file0: line 1: is a zip archive, which is read only as"), "{zip}");
}

#[test]
fn sequences_reach_kernels_whole_and_in_one_form() {
    let fastq =
        cut("split = 'fastq'\npart_bytes = 1", &[b"\n@a\r\nAC\r\n+a\r\n@+\r\n\n@empty\n\n+"]).unwrap();
    assert_eq!(fastq, [&b"@a\nAC\n+a\n@+\n"[..], b"@empty\n\n+\n\n"]);
    let fasta = cut("split = 'fasta'\npart_bytes = 1", &[b">a\nAC\r\n\nGT\n>empty", b">b\nT"]).unwrap();
    assert_eq!(fasta, [&b">a\nACGT\n"[..], b">empty\n\n", b">b\nT\n"]);
}

#[test]
fn malformed_sequences_are_refused_with_the_file_the_place_and_the_cause() {
    let chromosome = [&b">a\n"[..], &vec![b'A'; 40 << 20]].concat();
    let tar = gzip(&[&[b'a'; 257][..], b"ustar  \0"].concat());
    for (split, text, message) in [
        (
            "fastq",
            &tar[..],
            "file0: as an archive: the tar data is damaged or cut short (the archive stops before its end marker)",
        ),
        (
            "fastq",
            b"@HD\tVN:1.6\n@SQ\tSN:a\n@PG\n",
            "file0: line 1: is SAM, in which samtools may not see a cut. Once you know it to be whole, convert it to BAM",
        ),
        (
            "fastq",
            &gzip(&gzip(b"BAM\x01")),
            "file0: line 1: is compressed twice, as a .bam.gz is; read it with --from-command 'gzip -dc FILE'",
        ),
        ("fastq", b"@a\nAC\n+\nII\n@b\nAC\n", "file0: line 5: the file ends within this record"),
        ("fastq", b"@a\nAC\n+\nI\n", "file0: line 4: 1 qualities for 2 bases"),
        ("fastq", b">a\nAC\n", "file0: line 1: not FASTQ, which starts with '@'"),
        ("fasta", b"@a\nAC\n+\nII\n", "file0: line 1: not FASTA, which starts with '>'"),
        ("fasta", &chromosome, "file0: line 2: the record is over 33554432 bytes long"),
    ] {
        assert_eq!(cut(&format!("split = '{split}'"), &[text]).unwrap_err().to_string(), message);
    }
}

proptest::proptest! {
    #[test]
    fn any_text_is_cut_between_its_lines_and_loses_none(text in "([ab\r]{0,9}\n){0,9}", part_bytes in 1..20) {
        let parts = cut(&format!("split = 'lines'\npart_bytes = {part_bytes}"), &[text.as_bytes()]).unwrap();
        assert!(parts.concat() == text.as_bytes() && parts.iter().all(|part| part.ends_with(b"\n")));
    }
}

#[test]
fn lines_in_a_wide_encoding_or_compressed_twice_are_refused_unless_bytes_are_wanted_as_they_are() {
    let twice = gzip(&gzip(b"a\n"));
    for (bytes, cause) in
        [(&b"\xff\xfea\0\n\0"[..], "UTF-16"), (b"\0\0\xfe\xff\0\0\0\n", "UTF-32"), (&twice, "twice")]
    {
        assert!(cut("split = 'lines'", &[bytes]).unwrap_err().to_string().contains(cause));
        assert!(cut("split = 'lines'\ninflate = false", &[bytes]).unwrap().concat().starts_with(bytes));
    }
}
