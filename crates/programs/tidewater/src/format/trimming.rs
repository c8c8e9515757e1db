//! `--trim-tails` and `--trim-adapters`: the rules by which the end of a read is cut off before it is packed.
//!
//! They decide results, so they never change: another rule needs another number. Each looks at one read's letters alone, in integers.
//! So it gives the same on any machine, however the input is divided. `journal/read-trimming.md` has the rules that lost.

mod adapters;

use assay_program::{
    CutError, InputSummary,
    text::{InputContents, Line, Records, StopReading, read_records},
};

use self::adapters::HeldRead;
use crate::Trimming;

/// No machine that reads on into these adapters makes a longer read. In a genome or a long read, a cut would lose all that follows.
const READ_LETTERS_MAX: usize = 1000;
/// A tail is looked for only if this many last letters have [`TAIL_SCORE_MIN`] G among them.
const TAIL_GLANCE: usize = 16;
/// Each G of a tail scores 1, and any other letter loses this much.
const TAIL_PENALTY: i32 = 3;
const TAIL_SCORE_MIN: i32 = 10;

/// Feeds every record to `records`, with its sequence trimmed. The summary is of the file as it is.
pub fn read_trimmed(
    contents: InputContents,
    trimming: Trimming,
    records: &mut impl Records,
) -> Result<InputSummary, CutError> {
    match trimming {
        Trimming::NONE => read_records(contents, None, records),
        _ => read_records(contents, None, &mut Trimmer::new(trimming, records)),
    }
}

/// Passes records on without the ends of their sequences. Qualities are passed on whole.
pub struct Trimmer<'r, R> {
    trimming: Trimming,
    next: &'r mut R,
    /// The read so far, unless it is long.
    held: HeldRead,
    is_long: bool,
}

impl<'r, R: Records> Trimmer<'r, R> {
    pub fn new(trimming: Trimming, next: &'r mut R) -> Self {
        Self { trimming, next, held: HeldRead::new(), is_long: false }
    }

    #[inline(always)]
    fn hold(&mut self, letters: &[u8]) -> Result<(), StopReading> {
        self.is_long |= self.held.letters().len() + letters.len() > READ_LETTERS_MAX;
        if self.is_long {
            self.pass_on()?;
            return self.next.text(Line::Sequence, letters);
        }
        self.held.extend(letters);
        Ok(())
    }

    #[inline(always)]
    fn end_sequence(&mut self) -> Result<(), StopReading> {
        if self.held.letters().is_empty() {
            return Ok(());
        }
        // The tail goes first, since it may follow a part of an adapter.
        if self.trimming.tails {
            self.held.truncate(start_of_tail(self.held.letters()));
        }
        if self.trimming.adapters {
            self.held.cut_adapter();
        }
        self.pass_on()
    }

    #[inline(always)]
    fn pass_on(&mut self) -> Result<(), StopReading> {
        let passed = self.next.text(Line::Sequence, self.held.letters());
        self.held.truncate(0);
        passed
    }
}

impl<R: Records> Records for Trimmer<'_, R> {
    #[inline(always)]
    fn text(&mut self, line: Line, text: &[u8]) -> Result<(), StopReading> {
        match line {
            Line::Sequence => self.hold(text),
            Line::Header | Line::Separator => self.next.text(line, text),
            Line::Qualities => self.end_sequence().and_then(|()| self.next.text(line, text)),
        }
    }

    fn end_record(&mut self) -> Result<(), StopReading> {
        self.end_sequence()?;
        self.is_long = false;
        self.next.end_record()
    }
}

/// Where the end with the highest score begins, and the shortest of several. It is the read's length if that is no tail.
#[inline(always)]
fn start_of_tail(read: &[u8]) -> usize {
    let is_g = |letter: &u8| letter & !0x20 == b'G';
    if let Some(last) = read.last_chunk::<TAIL_GLANCE>()
        && last.iter().map(|letter| u8::from(is_g(letter))).sum::<u8>() < TAIL_SCORE_MIN as u8
    {
        return read.len();
    }
    let (mut score, mut best, mut start) = (0, TAIL_SCORE_MIN - 1, read.len());
    for (at, letter) in read.iter().enumerate().rev() {
        score += if is_g(letter) { 1 } else { -TAIL_PENALTY };
        if score > best {
            (best, start) = (score, at);
        }
    }
    start
}
