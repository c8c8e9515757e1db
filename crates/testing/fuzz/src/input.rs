//! A job's input files, which notaries read when they import from a stranger's bucket.

use std::io::{self, Cursor, Read, Write};

use assay_program::{CutError, CutOptions, InputFile, Tally, collect_parts, text::InputContents};
use flate2::{Compression, bufread::GzDecoder, write::GzEncoder};

use crate::{FuzzTarget, kmers::JOBS};

/// A few bytes of bzip2 can stand for gigabytes of text, which would only waste the fuzzer's time.
const TEXT_BYTES_MAX: u64 = 256 << 10;

/// FASTA, FASTQ and BAM, plain, compressed or in an archive. A file that is read in slices must give the same k-mers as when it is
/// read from start to end, and our gzip decoder must give the same text as another.
pub const FILES: FuzzTarget = FuzzTarget { name: "input-file", run, seeds };

fn run(bytes: &[u8]) -> bool {
    let file = InputFile::in_memory("reads", bytes);
    let mut text = Vec::new();
    let read =
        InputContents::open(&file).map(|mut file| file.reader().take(TEXT_BYTES_MAX).read_to_end(&mut text));
    if text.len() as u64 == TEXT_BYTES_MAX || has_long_members(&file) {
        return false;
    }
    if matches!(read, Ok(Ok(_))) && bytes.starts_with(&[0x1f, 0x8b]) {
        let mut expected = Vec::new();
        let mut rest = bytes;
        while rest.iter().any(|&byte| byte != 0) {
            GzDecoder::new(&mut rest).read_to_end(&mut expected).expect("we accept damaged gzip data");
        }
        assert!(text == expected || expected.starts_with(b"BAM\x01"), "the two gzip decoders differ");
    }
    if bytes.starts_with(b"PK") {
        // No zip is read from a pipe.
        return cut(file).is_some();
    }
    let owned = bytes.to_vec();
    let pipe = InputFile::new("reads", move || Ok(Box::new(Cursor::new(owned.clone()))));
    let (whole, sliced) = (cut(pipe), cut(file));
    // A file that was made to mislead the search for a record's start may be refused, but never miscounted.
    assert!(sliced.is_none() || sliced == whole, "the slices differ from the whole file");
    sliced.is_some()
}

fn has_long_members(file: &InputFile) -> bool {
    let mut left = TEXT_BYTES_MAX;
    _ = InputContents::read_sequences(file, |mut member| {
        left -= io::copy(&mut member.reader().take(left), &mut io::sink()).map_err(CutError::Emit)?;
        if left == 0 {
            Err(file.malformed("its members", "they are too long"))
        } else {
            Ok(member.summary(0))
        }
    });
    left == 0
}

/// The number of records, and the tally of all k-mers.
fn cut(file: InputFile) -> Option<(u64, Tally)> {
    let (job, mut records) = (&JOBS[1], 0);
    let cutting = CutOptions { slice_bytes_min: 128, ..CutOptions::new(32) };
    let parts = collect_parts(|emit| {
        job.program.cut(&[file], &cutting, emit).map(|summaries| records = summaries[0].records)
    });
    match parts {
        Ok(parts) => {
            Some((records, job.tally_part(&parts.concat()).expect("a notary refuses our own parts")))
        }
        Err(CutError::Malformed { .. }) => None,
        Err(other) => panic!("a damaged file is taken for a passing failure: {other}"),
    }
}

fn seeds() -> Vec<Vec<u8>> {
    const READ: &str = "GATTACAGGCCATGACGTTCANTGACCGTAAGCTTacgt";
    let record =
        |number| format!("@r{number}\n{}\n+\n{}\n", &READ[number..], "@".repeat(READ.len() - number));
    let fastq: String = (0..8).map(record).collect();
    let fasta = format!(">a b\r\n{READ}\r\n{READ}\r\n\r\n>c\n{READ}\n").repeat(3);
    let text = fastq.as_bytes();
    let mut xz = lzma_rust2::XzWriter::new(Vec::new(), lzma_rust2::XzOptions::with_preset(0)).unwrap();
    xz.write_all(text).unwrap();
    let mut bzip2 = Vec::new();
    io::copy(&mut bzip2::read::BzEncoder::new(text, bzip2::Compression::fast()), &mut bzip2).unwrap();
    let zstd = zstd::encode_all(text, 1).unwrap();
    let members = [("a.fq", text), ("README", b"Hello"), ("run/b.fa.gz", &gzip(fasta.as_bytes()))];
    vec![
        tar(&members),
        gzip(&tar(&members)),
        zip(&members),
        text.into(),
        fasta.into(),
        gzip(text),
        bgzip(text),
        bam(),
        bgzip(&bam()),
        zstd,
        xz.finish().unwrap(),
        bzip2,
    ]
}

fn tar(members: &[(&str, &[u8])]) -> Vec<u8> {
    let mut archive = tar::Builder::new(Vec::new());
    for &(path, data) in members {
        let mut header = tar::Header::new_gnu();
        header.set_size(data.len() as u64);
        archive.append_data(&mut header, path, data).unwrap();
    }
    archive.into_inner().unwrap()
}

/// One member of each method. Without long matches, Deflate is Deflate64 too.
fn zip(members: &[(&str, &[u8]); 3]) -> Vec<u8> {
    use rawzip::CompressionMethod as Method;
    let mut archive = rawzip::ZipArchiveWriter::new(Vec::new());
    for (&(path, data), method) in members.iter().zip([Method::DEFLATE, Method::DEFLATE64, Method::STORE]) {
        let (mut entry, config) = archive.new_file(path).compression_method(method).start().unwrap();
        let (mut summed, packed) = (config.wrap(io::sink()), gzip(data));
        summed.write_all(data).unwrap();
        entry.write_all(if method == Method::STORE { data } else { &packed[10..packed.len() - 8] }).unwrap();
        entry.finish(summed.finish().unwrap().1).unwrap();
    }
    archive.finish().unwrap()
}

fn gzip(text: &[u8]) -> Vec<u8> {
    let mut encoder = GzEncoder::new(Vec::new(), Compression::best());
    encoder.write_all(text).unwrap();
    encoder.finish().unwrap()
}

/// Gzip members that each say how long they are.
fn bgzip(text: &[u8]) -> Vec<u8> {
    let block = |text: &[u8]| {
        let member = gzip(text);
        let size = (member.len() as u16 + 7).to_le_bytes();
        [b"\x1f\x8b\x08\x04\0\0\0\0\0\xff\x06\0BC\x02\0", &size[..], &member[10..]].concat()
    };
    text.chunks(150).chain([&[][..]]).flat_map(block).collect()
}

/// One read of 16 bases: mapped forwards, backwards, and a second time. It is not compressed, so no checksum stands
/// between the fuzzer and the parser.
fn bam() -> Vec<u8> {
    let record = |flags: u16| {
        let mut fixed = [0; 32];
        (fixed[8], fixed[12], fixed[16]) = (2, 1, 16);
        fixed[14..16].copy_from_slice(&flags.to_le_bytes());
        [&[62, 0, 0, 0][..], &fixed, b"r\0", b"P\0\0\0", &[0x12, 0x48].repeat(4), &[30; 16]].concat()
    };
    let header = b"BAM\x01\x03\0\0\0@CO\x01\0\0\0\x02\0\0\0c\0\x09\0\0\0";
    [&header[..], &[0, 0x10, 0x100].map(record).concat()].concat()
}
