//! Which members of an archive are left out.
//!
//! Contents alone cannot tell, since reads whose first byte is damaged look like a note, and a note may begin with `>`. So a member
//! is left out only if its name and its contents agree. Any other is read, and refused if it holds no reads.

use crate::text::{BYTE_ORDER_MARK, decode::Compression};

/// So much of a member is looked at.
pub const HEAD_BYTES: u64 = 64 << 10;

/// How the names of checksums, reports, tables and indexes end.
const NOTE_ENDINGS: &str = ".md5 .md5sum .sha1 .sha256 .sha256sum .sha512 .md .rst .pdf .doc .docx .htm .html .css .js .png .jpg .svg _fastqc.zip \
                            .csv .tsv .xls .xlsx .json .xml .yaml .yml .log .bai .csi .fai .gzi .pbi .dict .gff .gff3 .gtf .bed .jsonl";
const NOTE_NAMES: &str =
    "readme license md5 md5sum md5sums sha1sums sha256sums checksums manifest thumbs.db desktop.ini";

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    /// It may hold reads.
    Reads,
    Note,
    /// What macOS adds unasked: a file's attributes, or a folder's layout.
    OfMacOs,
    /// Its name and its contents disagree.
    Doubtful,
}

impl Kind {
    pub fn of(path: &[u8], head: &[u8]) -> Self {
        let name = file_name(path);
        if name.starts_with(b"._") && head.starts_with(b"\0\x05\x16\x07")
            || name == b".ds_store" && head.starts_with(b"\0\0\0\x01Bud1")
        {
            return Self::OfMacOs;
        }
        let begins_record = |line: &[u8]| matches!(line.first(), Some(b'>' | b'@'));
        let head = head.strip_prefix(BYTE_ORDER_MARK).unwrap_or(head);
        if is_named_as_note(path) {
            // A sequence dictionary is a header of SAM, and two kinds of index are always compressed.
            let is_doubtful = begins_record(head) && !name.ends_with(b".dict")
                || Compression::of(head).is_some() && !name.ends_with(b".csi") && !name.ends_with(b".pbi");
            return if is_doubtful { Self::Doubtful } else { Self::Note };
        }
        // Older instruments called their FASTQ `s_1_sequence.txt`.
        let is_prose = name.ends_with(b".txt")
            && Compression::of(head).is_none()
            && !head.contains(&0)
            && !head.split(|byte| b"\r\n".contains(byte)).any(|line| begins_record(line) || has_bases(line));
        // FastQC's sections begin with `>>`, and it lists sequences.
        if is_prose || head.starts_with(b"##FastQC\t") { Self::Note } else { Self::Reads }
    }
}

/// Whether its name alone says that it holds no reads. That of a `.txt` does not.
pub fn is_named_as_note(path: &[u8]) -> bool {
    let name = file_name(path);
    let stem = name.strip_suffix(b".txt").unwrap_or(&name);
    NOTE_ENDINGS.split(' ').any(|ending| name.ends_with(ending.as_bytes()))
        || NOTE_NAMES.split(' ').any(|note| stem == note.as_bytes())
}

fn file_name(path: &[u8]) -> Vec<u8> {
    path.rsplit(|byte| b"/\\".contains(byte)).next().unwrap_or(path).to_ascii_lowercase()
}

/// Whether it has as many bases in a row as a short read, as do tables of reads such as Illumina's `qseq.txt`.
fn has_bases(line: &[u8]) -> bool {
    line.split(|byte| !b"ACGTNacgtn".contains(byte)).any(|run| run.len() >= 25)
}
