//! Bytes that no line of FASTA or FASTQ has, and what they are a sign of.
//!
//! A sequence may have any printable letter, and one that is no base only breaks it. So without these checks a run of
//! zeros, a gzip file or another file's qualities would all pass for sequence.

use super::Line;

pub const FASTQ_IN_FASTA: &str =
    "a FASTQ record stands where a sequence should; give FASTA and FASTQ as separate files or pipes";
const JOINED: &str = "a sequence runs into a '>': was a file with no last line end joined to another?";
const COMMENT: &str =
    "a sequence has a ';' or a '#'. If a comment follows, it must begin a line of its own, in FASTA";
pub const HEADER_IN_COMMENT: &str =
    "a comment has a '>': was a header commented out, or a file with no last line end joined to another?";
const ZEROS: &str = "it has zero bytes: the file is unfinished or damaged, or a binary file was joined to it";
const STRAY_CR: &str = "it has a carriage return (CR) within a line. If CRs end its lines,";

/// Whether every byte is a letter or near one in ASCII, as in almost every sequence. It compiles to vector code.
#[inline(always)]
pub fn are_letters(text: &[u8]) -> bool {
    are_between(b'A', b'~', text)
}

/// Whether all of `text` is printable and not blank, as qualities are.
#[inline(always)]
pub fn are_graphic(text: &[u8]) -> bool {
    are_between(b'!', b'~', text)
}

/// The last block overlaps the one before, since a read is too short to pay for a scalar loop over the remainder.
#[inline(always)]
fn are_between(least: u8, most: u8, text: &[u8]) -> bool {
    let Some(last) = text.last_chunk::<16>() else {
        return text.iter().all(|byte| (least..=most).contains(byte));
    };
    let mut furthest = last.map(|byte| byte.wrapping_sub(least));
    for block in text.as_chunks::<16>().0 {
        furthest = std::array::from_fn(|lane| furthest[lane].max(block[lane].wrapping_sub(least)));
    }
    furthest.into_iter().fold(0, u8::max) <= most - least
}

/// Why `text` cannot be part of such a line, if it cannot. A name may have any byte but zero and CR: NCBI's have Ctrl-A.
#[inline(always)]
pub fn find(line: Line, text: &[u8]) -> Option<String> {
    match line {
        Line::Sequence if are_letters(text) => None,
        Line::Sequence => text.iter().find_map(|&byte| in_sequence(byte)),
        _ => memchr::memchr2(0, b'\r', text).and_then(|at| in_sequence(text[at])),
    }
}

fn in_sequence(byte: u8) -> Option<String> {
    match byte {
        0 => Some(ZEROS.into()),
        b'@' => Some(FASTQ_IN_FASTA.into()),
        b'>' => Some(JOINED.into()),
        b'\r' => Some(format!("{STRAY_CR} {}", crate::advice::CARRIAGE_RETURNS)),
        _ if super::begins_comment(byte) => Some(COMMENT.into()),
        b'\t' | b' '..=b'~' => None,
        _ => Some(binary(byte)),
    }
}

pub fn binary(byte: u8) -> String {
    format!("a sequence has the byte {byte:#04x}: the file is damaged, or a binary file was joined to it")
}
