//! Tells whether bgzip data that lacks its end marker is whole.
//!
//! `bgzip` and `samtools` write whole blocks, so one that is killed leaves valid gzip. They end with an empty block, to show
//! that they had finished. But Illumina's bcl2fastq2 never writes that. So FASTQ may lack it, if it ends as no killed writer
//! would leave it: with a whole record, in a block that had room for more. `journal/compressed-input.md` says why.

use std::{collections::VecDeque, io, mem};

use crate::text::decoded::Damaged;

/// The text at which htslib's blocks are full. Other writers' hold up to 256 bytes more.
const FULL_BLOCK_BYTES: usize = 0xff00;
/// The text that is kept, to find the last record in.
const TAIL_BYTES: usize = 128 << 10;
const NO_END_MARKER: &str = "the bgzip or BAM data is cut short: it lacks the empty block that marks its end. \
                             If you know that it is whole, read it as <(gzip -dc FILE)";

/// What is remembered of the blocks since the last end marker.
#[derive(Default)]
pub struct UnmarkedBlocks {
    tail: VecDeque<u8>,
    /// The text so far of the block that is being read.
    open_bytes: usize,
    last: Block,
    before_last: Block,
}

#[derive(Clone, Copy, Default)]
struct Block {
    text_bytes: usize,
    ends_within_line: bool,
}

impl UnmarkedBlocks {
    pub fn add_text(&mut self, text: &[u8]) {
        self.tail.drain(..self.tail.len().saturating_sub(TAIL_BYTES.saturating_sub(text.len())));
        self.tail.extend(text);
        self.open_bytes += text.len();
    }

    pub fn end_block(&mut self) {
        let text_bytes = mem::take(&mut self.open_bytes);
        if text_bytes == 0 {
            self.tail.clear();
        }
        self.before_last = self.last;
        self.last =
            Block { text_bytes, ends_within_line: self.tail.back().is_some_and(|&byte| byte != b'\n') };
    }

    /// Requires that the blocks, if there were any, have ended with the marker.
    pub fn check_marked(&self) -> io::Result<()> {
        if self.last.text_bytes == 0 { Ok(()) } else { Err(Damaged(NO_END_MARKER.into()).into()) }
    }

    /// Requires that, or else that they are FASTQ whose writer had finished. Call it when no block follows.
    pub fn check_whole(&mut self) -> io::Result<()> {
        let mut ended = mem::take(self);
        if ended.is_finished_fastq() { Ok(()) } else { ended.check_marked() }
    }

    fn is_finished_fastq(&mut self) -> bool {
        let lines = self.tail.make_contiguous().split(|&byte| byte == b'\n');
        let lines = Vec::from_iter(lines.map(<[u8]>::trim_ascii_end));
        let record_bytes_max = 4 * lines.iter().map(|line| line.len() + 1).max().unwrap_or(0);
        // Some writers fill each block to the byte. Others end it when the next line or record would not fit, and split only
        // one that fits in no block.
        let is_full = if self.before_last.ends_within_line && record_bytes_max / 2 < FULL_BLOCK_BYTES {
            self.last.text_bytes >= FULL_BLOCK_BYTES || self.last.text_bytes == self.before_last.text_bytes
        } else {
            self.last.text_bytes + record_bytes_max >= FULL_BLOCK_BYTES
        };
        !is_full && ends_with_record(&lines)
    }
}

/// Blank lines may follow the record, and its own sequence and qualities may be empty too.
fn ends_with_record(mut lines: &[&[u8]]) -> bool {
    while let [.., header, bases, separator, qualities] = lines {
        if header.starts_with(b"@") && separator.starts_with(b"+") && bases.len() == qualities.len() {
            return true;
        }
        if !qualities.is_empty() {
            break;
        }
        lines = &lines[..lines.len() - 1];
    }
    false
}
