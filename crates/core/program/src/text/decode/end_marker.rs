//! Tells whether bgzip data that lacks its end marker is whole.
//!
//! `bgzip` and `samtools` write whole blocks, so one that is killed leaves valid gzip. They end with an empty block, to show
//! that they had finished. But Illumina's bcl2fastq2 never writes that. So FASTQ may lack it, if its last two blocks show
//! that neither of those programs can have left it. `journal/compressed-input.md` says why.

use std::{io, mem};

use crate::text::{bgzip::BLOCK_BYTES_MAX, decoded::Damaged};

/// The text at which htslib's blocks are full. Those of bcl2fastq2 hold 214 bytes more.
const FULL_BLOCK_BYTES: usize = 0xff00;
const NO_END_MARKER: &str = "the bgzip or BAM data is cut short: it lacks the empty block that marks its end. \
                             Fetch it again. If you know it to be whole, unpack it";

/// The text of the latest blocks. An end marker has none.
#[derive(Default)]
pub struct UnmarkedBlocks {
    before_last: Vec<u8>,
    last: Vec<u8>,
    open: Vec<u8>,
}

impl UnmarkedBlocks {
    pub fn add_text(&mut self, text: &[u8]) {
        self.open.extend_from_slice(text);
        // Only a member that falsely calls itself a block has more.
        self.open.drain(..self.open.len().saturating_sub(BLOCK_BYTES_MAX as usize));
    }

    pub fn end_block(&mut self) {
        mem::swap(&mut self.before_last, &mut self.last);
        mem::swap(&mut self.last, &mut self.open);
        self.open.clear();
    }

    /// Requires that the blocks, if there were any, have ended with the marker.
    pub fn check_marked(&self) -> io::Result<()> {
        if self.last.is_empty() { Ok(()) } else { Err(Damaged(NO_END_MARKER.into()).into()) }
    }

    /// Requires that, or else that they are FASTQ whose writer had finished. Call it when no block follows.
    pub fn check_whole(&mut self) -> io::Result<()> {
        let ended = mem::take(self);
        if ended.is_finished_fastq() { Ok(()) } else { ended.check_marked() }
    }

    /// `samtools` ends a block when the next record would not fit, and a recent `bgzip` when the next line would not. That
    /// may be of any length, so room in the last block proves nothing until they are ruled out.
    fn is_finished_fastq(&self) -> bool {
        let Self { before_last, last, .. } = self;
        let both = [&before_last[..], last].concat();
        let Some(header) = header_of_last_record(&both) else { return false };
        let record_bytes_max =
            4 * both.split(|&byte| byte == b'\n').map(|line| line.len() + 1).max().unwrap_or(0);
        let has_room = |block: &[u8]| block.len() + record_bytes_max < FULL_BLOCK_BYTES;
        let splits_needlessly = before_last.last().is_some_and(|&byte| byte != b'\n') && has_room(&[]);
        if splits_needlessly || before_last.len() > FULL_BLOCK_BYTES {
            // This writer fills each block to the byte, as an older `bgzip` does.
            return last.len() < FULL_BLOCK_BYTES.max(before_last.len()) && last.len() != before_last.len();
        }
        let ends_needlessly = has_room(before_last) && header_of_last_record(before_last).is_some();
        (ends_needlessly || is_from_illumina(header)) && has_room(last)
    }
}

/// Whether its second word begins like `1:N:0:`. Such reads are short, so no record that would not fit can have followed.
fn is_from_illumina(header: &[u8]) -> bool {
    let comment = header.split(|&byte| byte == b' ').nth(1);
    matches!(comment, Some([b'1'..=b'9', b':', b'N' | b'Y', b':', b'0'..=b'9', ..]))
}

/// `None` unless `text` ends with a whole record. Blank lines may follow that, and its own sequence and qualities may be empty too.
fn header_of_last_record(text: &[u8]) -> Option<&[u8]> {
    let mut lines = Vec::from_iter(text.split(|&byte| byte == b'\n').map(<[u8]>::trim_ascii_end));
    while let [.., header, bases, separator, qualities] = lines[..] {
        if header.starts_with(b"@") && separator.starts_with(b"+") && bases.len() == qualities.len() {
            return Some(header);
        }
        lines.pop_if(|line| line.is_empty())?;
    }
    None
}
