//! Whether qualities whose encoding nobody has stated may be taken for Phred+33. `journal/quality-encodings.md` says why so.

use std::ops::RangeInclusive;

use assay_program::{
    CutError, InputFile,
    text::{InputContents, Line, Records, StopReading, read_records},
};

use crate::params::{PHRED_33, PHRED_64};

/// The letters that Phred+64 can have: from Solexa's -5, to 50.
pub const PHRED_64_LETTERS: RangeInclusive<u8> = b';'..=b'r';
/// The best that Illumina's instruments give in Phred+33. In Phred+64 it is 11.
const COMMON_PHRED_33_BEST: u8 = b'K';
/// Phred+64 marks the failed end of a read with it.
const FAILED: u8 = b'B';
/// The best letters of ordinary runs in Phred+64. In Phred+33 they are 58 to 74.
const COMMON_PHRED_64_BEST: RangeInclusive<u8> = b'['..=b'k';
/// So many qualities in a row may be a file of their own, that was joined to others.
const STRETCH_QUALITIES_MIN: u64 = 100_000;

/// What is known of some qualities.
#[derive(Clone, Copy)]
pub struct Qualities {
    lowest: u8,
    highest: u8,
    count: u64,
}

impl Qualities {
    pub const NONE: Self = Self { lowest: u8::MAX, highest: 0, count: 0 };

    #[inline]
    pub fn of(letters: &[u8]) -> Self {
        let lowest = letters.iter().copied().fold(u8::MAX, u8::min);
        Self { lowest, highest: letters.iter().copied().fold(0, u8::max), count: letters.len() as u64 }
    }

    /// Those of a whole file, or of as much as it takes to rule Phred+64 out.
    pub fn of_file(file: &InputFile) -> Result<Self, CutError> {
        let (file, mut found) = (file.clone().on_progress(drop).with_checksum(false), Self::NONE);
        let read = read_records(InputContents::open(&file)?, None, &mut found);
        if found.rule_out_phred_64() { Ok(found) } else { read.map(|_| found) }
    }

    pub fn add(&mut self, other: Self) {
        self.lowest = self.lowest.min(other.lowest);
        self.highest = self.highest.max(other.highest);
        self.count += other.count;
    }

    pub fn rule_out_phred_64(self) -> bool {
        self.lowest < *PHRED_64_LETTERS.start() || self.highest > *PHRED_64_LETTERS.end()
    }

    /// If this holds for a file, it holds for the slice with its best letter.
    pub fn may_be_phred_64(self) -> bool {
        !self.rule_out_phred_64() && (self.highest > COMMON_PHRED_33_BEST || self.highest == FAILED)
    }

    /// Whether they may be in either encoding, and the two could mask different bases.
    pub fn are_ambiguous(self, min_quality: u8) -> bool {
        self.may_be_phred_64()
            && self.lowest < PHRED_64 + min_quality
            && self.highest >= PHRED_33 + min_quality
    }

    /// Whether they are so like Phred+64 that nothing else in their file could vouch for them.
    pub fn are_typical_of_phred_64(self) -> bool {
        self.count >= STRETCH_QUALITIES_MIN
            && self.may_be_phred_64()
            && self.lowest <= FAILED
            && COMMON_PHRED_64_BEST.contains(&self.highest)
    }

    pub fn refusal(self) -> String {
        let [lowest, highest] = [self.lowest, self.highest].map(i16::from);
        let in_encoding = |zero: u8| format!("{} to {}", lowest - i16::from(zero), highest - i16::from(zero));
        format!(
            "its qualities look like Phred+64, from {}, but could be Phred+33, from {}. Say which, with --quality-offset 64 \
             or --quality-offset 33",
            in_encoding(PHRED_64),
            in_encoding(PHRED_33),
        )
    }
}

impl Records for Qualities {
    fn text(&mut self, line: Line, text: &[u8]) -> Result<(), StopReading> {
        if line == Line::Qualities {
            self.add(Self::of(text));
        }
        Ok(())
    }

    fn end_record(&mut self) -> Result<(), StopReading> {
        if self.rule_out_phred_64() { Err(StopReading::Refused("enough was read".into())) } else { Ok(()) }
    }
}
