//! The numbers that, with the reads, decide a result.

use std::{fmt, ops::Not};

use assay_dataflow::ProgramRef;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::{NAME, VERSION};

pub(crate) const K_MIN: u32 = 11;
pub(crate) const K_MAX: u32 = 31;
/// The highest quality that FASTQ can write.
pub(crate) const QUALITY_MAX: u8 = b'~' - b'!';
/// The letters that stand for quality 0: today, and in Illumina's files until 2011.
pub(crate) const PHRED_33: u8 = b'!';
pub(crate) const PHRED_64: u8 = b'@';
/// The number of the rules in [`trimming`](crate::format::trimming). Statuses and pages show only parameters that are numbers.
const TRIMMING_RULE: u64 = 1;

/// What a user chooses for a k-mer job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Params {
    /// The bases in a k-mer: an odd number from 11 to 31. It is odd so that no k-mer is its own reverse complement, and
    /// at most 31 so that one fits in 64 bits. See the crate's documentation before raising that.
    pub k: u32,
    /// A k-mer is solid, and part of the graph, if it was seen at least this often.
    pub min_count: u64,
    /// A base of a lower quality counts as `N`, so 0 keeps them all. It acts when reads are packed. A result's files do not
    /// record it, and so give 0.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub min_quality: u8,
    /// The code of the letter for quality 0, if the user has stated it. Like `min_quality`, it acts when reads are packed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub quality_offset: Option<u8>,
    /// Whether adapters are cut off when reads are packed. It is written as the number of the rule.
    #[serde(default, skip_serializing_if = "Not::not")]
    #[serde(serialize_with = "write_rule::<'a', _>", deserialize_with = "read_rule")]
    pub trim_adapters: bool,
    /// The same, for tails.
    #[serde(default, skip_serializing_if = "Not::not")]
    #[serde(serialize_with = "write_rule::<'t', _>", deserialize_with = "read_rule")]
    pub trim_tails: bool,
}

/// What is cut off the ends of reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Trimming {
    /// `--trim-adapters`.
    pub adapters: bool,
    /// `--trim-tails`.
    pub tails: bool,
}

impl Trimming {
    /// Reads stay whole.
    pub const NONE: Self = Self { adapters: false, tails: false };
}

impl fmt::Display for Trimming {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(match (self.adapters, self.tails) {
            (true, true) => "--trim-adapters --trim-tails",
            (true, false) => "--trim-adapters",
            (false, true) => "--trim-tails",
            (false, false) => "no trimming",
        })
    }
}

/// Keys are hashed from an encoding that has no names of fields. There, a bare number would be that of another field.
fn write_rule<const TAG: char, S: Serializer>(_: &bool, to: S) -> Result<S::Ok, S::Error> {
    if to.is_human_readable() {
        TRIMMING_RULE.serialize(to)
    } else {
        ("trim", TAG, TRIMMING_RULE).serialize(to)
    }
}

fn read_rule<'de, D: Deserializer<'de>>(from: D) -> Result<bool, D::Error> {
    match u64::deserialize(from)? {
        TRIMMING_RULE => Ok(true),
        other => Err(de::Error::custom(format!("rule {other} for trimming needs a later release"))),
    }
}

/// Parameters as a pipeline has them. Release 0.5.0 ignores fields that it does not know, and reads all letters as Phred+33. So
/// `min_quality` is always on that scale, and such a client or notary masks the same letters.
#[derive(Serialize, Deserialize)]
struct InPipeline {
    #[serde(flatten)]
    params: Params,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    min_quality_in_phred_64: Option<u8>,
}

fn is_zero(number: &u8) -> bool {
    *number == 0
}

/// Why some parameters cannot be used.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadParams {
    /// This k is even, or out of range.
    #[error("k must be odd and from 11 to 31, not {0}")]
    K(u32),
    /// The least count of a solid k-mer is zero.
    #[error("min-count must be at least 1")]
    MinCount,
    /// No base can have this quality.
    #[error("min-quality must be from 0 to {QUALITY_MAX}, not {0}")]
    MinQuality(u8),
    /// No encoding of qualities has this offset.
    #[error("quality-offset must be 33 or 64, not {0}")]
    QualityOffset(u8),
    /// Phred+64 has no letter for the least quality.
    #[error("with quality-offset 64, min-quality must be at most 62")]
    BeyondPhred64,
    /// The JSON is malformed, or lacks a field.
    #[error("unreadable parameters: {0}")]
    Unreadable(String),
}

impl Default for Params {
    fn default() -> Self {
        Self {
            k: 31,
            min_count: 2,
            min_quality: 0,
            quality_offset: None,
            trim_adapters: false,
            trim_tails: false,
        }
    }
}

impl Params {
    /// Checks the two numbers.
    pub fn new(k: u32, min_count: u64) -> Result<Self, BadParams> {
        if !(K_MIN..=K_MAX).contains(&k) || k.is_multiple_of(2) {
            return Err(BadParams::K(k));
        }
        if min_count == 0 {
            return Err(BadParams::MinCount);
        }
        Ok(Self { k, min_count, ..Self::default() })
    }

    /// The same, with bases below this Phred quality masked.
    pub fn with_min_quality(self, min_quality: u8) -> Result<Self, BadParams> {
        if min_quality > QUALITY_MAX {
            return Err(BadParams::MinQuality(min_quality));
        }
        Ok(Self { min_quality, ..self })
    }

    /// The same, with the encoding of qualities stated, or else left to be judged from each file.
    pub fn with_quality_offset(self, quality_offset: Option<u8>) -> Result<Self, BadParams> {
        match quality_offset {
            Some(PHRED_64) if self.min_quality > b'~' - PHRED_64 => Err(BadParams::BeyondPhred64),
            None | Some(PHRED_33 | PHRED_64) => {
                Ok(Self { quality_offset: quality_offset.filter(|_| self.min_quality > 0), ..self })
            }
            Some(other) => Err(BadParams::QualityOffset(other)),
        }
    }

    /// The same, with this cut off each read.
    pub fn with_trimming(self, Trimming { adapters, tails }: Trimming) -> Self {
        Self { trim_adapters: adapters, trim_tails: tails, ..self }
    }

    /// What is cut off each read.
    pub fn trimming(self) -> Trimming {
        Trimming { adapters: self.trim_adapters, tails: self.trim_tails }
    }

    /// What a result's files record of them.
    pub fn in_result(self) -> Self {
        Self { k: self.k, min_count: self.min_count, ..Self::default() }
    }

    /// The least quality that is kept, if every letter is read as Phred+33.
    pub(crate) fn min_quality_in_phred_33(self) -> u8 {
        self.min_quality + self.quality_offset.unwrap_or(PHRED_33) - PHRED_33
    }

    /// Reads them from a JSON object: a pipeline's `params`, or a result's summary.
    pub fn from_json(text: &str) -> Result<Self, BadParams> {
        let InPipeline { params: read, min_quality_in_phred_64 } =
            serde_json::from_str(text).map_err(|cause| BadParams::Unreadable(cause.to_string()))?;
        let unmasked = Self::new(read.k, read.min_count)?.with_trimming(read.trimming());
        match min_quality_in_phred_64 {
            Some(quality) => unmasked.with_min_quality(quality)?.with_quality_offset(Some(PHRED_64)),
            None => unmasked.with_min_quality(read.min_quality)?.with_quality_offset(read.quality_offset),
        }
    }

    pub(crate) fn program(self) -> ProgramRef {
        let written = match self.quality_offset {
            Some(PHRED_64) => InPipeline {
                params: Self { min_quality: self.min_quality_in_phred_33(), quality_offset: None, ..self },
                min_quality_in_phred_64: Some(self.min_quality),
            },
            _ => InPipeline { params: self, min_quality_in_phred_64: None },
        };
        let params = serde_json::to_string(&written).expect("numbers always serialize");
        ProgramRef { name: NAME.into(), version: VERSION, params, attachments: Vec::new(), seals: Vec::new() }
    }
}
