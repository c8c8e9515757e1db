//! The two numbers that, with the reads, decide a result.

use assay_dataflow::ProgramRef;
use serde::{Deserialize, Serialize};

use crate::{NAME, VERSION};

/// What a user chooses for a k-mer job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Params {
    /// The bases in a k-mer: an odd number from 11 to 31. It is odd so that no k-mer is its own reverse complement, and
    /// at most 31 so that one fits in 64 bits. See the crate's documentation before raising that.
    pub k: u32,
    /// A k-mer is solid, and part of the graph, if it was seen at least this often.
    pub min_count: u64,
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
    /// The JSON is malformed, or lacks a field.
    #[error("unreadable parameters: {0}")]
    Unreadable(String),
}

impl Default for Params {
    fn default() -> Self {
        Self { k: 31, min_count: 2 }
    }
}

impl Params {
    /// Checks the two numbers.
    pub fn new(k: u32, min_count: u64) -> Result<Self, BadParams> {
        if !(11..=31).contains(&k) || k.is_multiple_of(2) {
            return Err(BadParams::K(k));
        }
        if min_count == 0 {
            return Err(BadParams::MinCount);
        }
        Ok(Self { k, min_count })
    }

    /// Reads them from a JSON object: a pipeline's `params`, or a result's summary.
    pub fn from_json(text: &str) -> Result<Self, BadParams> {
        let read: Self =
            serde_json::from_str(text).map_err(|cause| BadParams::Unreadable(cause.to_string()))?;
        Self::new(read.k, read.min_count)
    }

    pub(crate) fn program(self) -> ProgramRef {
        let params = serde_json::to_string(&self).expect("two numbers always serialize");
        ProgramRef { name: NAME.into(), version: VERSION, params, attachments: Vec::new(), seals: Vec::new() }
    }
}
