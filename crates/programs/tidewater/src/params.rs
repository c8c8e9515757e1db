//! The two numbers that, with the reads, decide a result.

use assay_dataflow::ProgramRef;
use serde::{Deserialize, Serialize};

use crate::{NAME, VERSION};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Params {
    pub k: u32,
    /// A k-mer is solid, and part of the graph, if it was seen at least this often.
    pub min_count: u64,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadParams {
    #[error("k must be odd and from 11 to 31, not {0}")]
    K(u32),
    #[error("min-count must be at least 1")]
    MinCount,
    #[error("unreadable parameters: {0}")]
    Unreadable(String),
}

impl Default for Params {
    fn default() -> Self {
        Self { k: 31, min_count: 2 }
    }
}

impl Params {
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
