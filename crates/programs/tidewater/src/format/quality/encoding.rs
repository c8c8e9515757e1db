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
    /// Whether one read both rules Phred+64 out and reaches its usual best. The file's other high letters are then Phred+33 too.
    has_high_phred_33: bool,
    /// The lowest letter of the reads that may each be Phred+64, and the highest of those that are typical of it.
    of_older_reads: (u8, u8),
}

impl Qualities {
    pub const NONE: Self = Self {
        lowest: u8::MAX,
        highest: 0,
        count: 0,
        has_high_phred_33: false,
        of_older_reads: (u8::MAX, 0),
    };

    #[inline]
    fn of(letters: &[u8]) -> Self {
        let lowest = letters.iter().copied().fold(u8::MAX, u8::min);
        let highest = letters.iter().copied().fold(0, u8::max);
        Self { lowest, highest, count: letters.len() as u64, ..Self::NONE }
    }

    /// Those of a whole file, or of as much as it takes to remove every doubt.
    pub fn of_file(file: &InputFile) -> Result<Self, CutError> {
        let (file, mut reader) = (file.clone().on_progress(drop).with_checksum(false), QualityReader::NEW);
        let read = read_records(InputContents::open(&file)?, None, &mut reader);
        if reader.all.has_high_phred_33 { Ok(reader.all) } else { read.map(|_| reader.all) }
    }

    pub fn add(&mut self, other: Self) {
        self.lowest = self.lowest.min(other.lowest);
        self.highest = self.highest.max(other.highest);
        self.count += other.count;
        self.has_high_phred_33 |= other.has_high_phred_33;
        let ((lowest, highest), (other_lowest, other_highest)) = (self.of_older_reads, other.of_older_reads);
        self.of_older_reads = (lowest.min(other_lowest), highest.max(other_highest));
    }

    pub fn has_high_phred_33(self) -> bool {
        self.has_high_phred_33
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

    /// Those of the reads that may be Phred+64, wherever they stand, if one of them is typical of it.
    pub fn of_older_reads(self) -> Option<Self> {
        let (lowest, highest) = self.of_older_reads;
        (highest > 0).then_some(Self { lowest, highest, ..Self::NONE })
    }

    /// Whether they could be a whole file in Phred+64, some of whose reads have failed.
    pub fn are_a_run_in_phred_64(self) -> bool {
        self.count >= STRETCH_QUALITIES_MIN
            && COMMON_PHRED_64_BEST.contains(&self.highest)
            && self.lowest <= FAILED
    }

    pub fn refusal(self) -> String {
        let [lowest, highest] = [self.lowest, self.highest].map(i16::from);
        let in_encoding = |zero: u8| format!("{} to {}", lowest - i16::from(zero), highest - i16::from(zero));
        format!(
            "its qualities look like Phred+64, from {}, but could be Phred+33, from {}. Say which, with --quality-offset 64 \
             or --quality-offset 33. If files of both kinds were joined, convert the older to Phred+33 first",
            in_encoding(PHRED_64),
            in_encoding(PHRED_33),
        )
    }
}

/// Gathers qualities read by read.
pub struct QualityReader {
    /// Those of the reads that have ended.
    pub all: Qualities,
    of_read: Qualities,
}

impl QualityReader {
    pub const NEW: Self = Self { all: Qualities::NONE, of_read: Qualities::NONE };

    #[inline]
    pub fn add(&mut self, letters: &[u8]) {
        self.of_read.add(Qualities::of(letters));
    }

    /// Returns the qualities of the read.
    pub fn end_read(&mut self) -> Qualities {
        let mut read = std::mem::replace(&mut self.of_read, Qualities::NONE);
        read.has_high_phred_33 = read.rule_out_phred_64() && read.highest >= *COMMON_PHRED_64_BEST.start();
        if read.may_be_phred_64() {
            let typical = Some(read.highest).filter(|best| COMMON_PHRED_64_BEST.contains(best));
            read.of_older_reads = (read.lowest, typical.unwrap_or(0));
        }
        self.all.add(read);
        read
    }
}

impl Records for QualityReader {
    fn text(&mut self, line: Line, text: &[u8]) -> Result<(), StopReading> {
        if line == Line::Qualities {
            self.add(text);
        }
        Ok(())
    }

    fn end_record(&mut self) -> Result<(), StopReading> {
        if self.end_read().has_high_phred_33 {
            Err(StopReading::Refused("enough was read".into()))
        } else {
            Ok(())
        }
    }
}
