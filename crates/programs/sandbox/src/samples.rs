//! A job's samples, as its tasks know them.
//!
//! The table of samples is one of the job's attachments, so it is pinned as the modules are. Each input part begins with a
//! *label*, the number of its sample, which kernels do not see. The label is in the part because a notary tallies a part
//! during the upload, alone, before it has a place in the job.
//!
//! A sample's last part is its only one that is not full, and may hold nothing but the label. So the parts' sizes show
//! where each sample ends.

mod narrowed;
pub mod sheet;
mod table;

use std::{collections::BTreeSet, io::Read};

use assay_commitment::Piece;
use assay_program::Fault;
use serde::{Deserialize, Serialize};

use crate::fault::rejected;

pub const LABEL_BYTES: usize = size_of::<u32>();
/// The first column.
pub const NAME: &str = "sample";

/// Every runner of the job holds the table in memory.
const TABLE_BYTES_MAX: u64 = 4 << 20;
const COLUMNS_MAX: usize = 64;
const FIELD_BYTES_MAX: usize = 1024;

/// What volunteers get of a sample sheet: never its paths, and only the columns that the pipeline asks for.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SampleTable {
    pub columns: Vec<String>,
    pub samples: Vec<Sample>,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Sample {
    /// One for each column.
    pub fields: Vec<String>,
    /// How many of the job's files are this sample's. Those come in the order of the samples.
    pub files: u32,
}

impl SampleTable {
    pub fn with_only(&self, shared: &BTreeSet<&str>) -> Self {
        let narrow = |fields: &[String]| {
            let kept = self.columns.iter().zip(fields).filter(|(column, _)| shared.contains(column.as_str()));
            kept.map(|(_, field)| field.clone()).collect()
        };
        let samples = self.samples.iter().map(|it| Sample { fields: narrow(&it.fields), files: it.files });
        Self { columns: narrow(&self.columns), samples: samples.collect() }
    }

    pub fn encode(&self) -> Result<Piece, String> {
        let piece = Piece::from_bytes(self.to_json());
        Self::check_size(&piece).and_then(|()| self.check()).map(|()| piece)
    }

    fn to_json(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("a table always serializes")
    }

    /// A client may have written anything.
    pub fn decode(piece: &Piece) -> Result<Self, Fault> {
        Self::check_size(piece).map_err(Fault::Rejected)?;
        let table: Self = serde_json::from_slice(&piece.to_bytes()?)
            .map_err(|_| Fault::Rejected("the table of samples is malformed".into()))?;
        table.check().map(|()| table).map_err(Fault::Rejected)
    }

    fn check_size(piece: &Piece) -> Result<(), String> {
        if piece.name().bytes > TABLE_BYTES_MAX {
            return Err(format!("the samples' names and fields are over {} MiB", TABLE_BYTES_MAX >> 20));
        }
        Ok(())
    }

    fn check(&self) -> Result<(), String> {
        let is_short = |fields: &[String]| fields.iter().all(|field| field.len() <= FIELD_BYTES_MAX);
        let is_fit = |sample: &Sample| sample.fields.len() == self.columns.len() && is_short(&sample.fields);
        if self.columns.len() > COLUMNS_MAX || !is_short(&self.columns) || !self.samples.iter().all(is_fit) {
            return Err(format!(
                "a sample may have {COLUMNS_MAX} fields, of up to {FIELD_BYTES_MAX} bytes each"
            ));
        }
        Ok(())
    }

    pub fn field(&self, sample: u32, column: &[u8]) -> Option<&str> {
        let at = self.columns.iter().position(|name| name.as_bytes() == column)?;
        Some(&self.samples.get(sample as usize)?.fields[at])
    }

    /// The sample to which an input part belongs.
    pub fn sample_of(&self, part: &Piece) -> Result<u32, Fault> {
        let mut label = Vec::new();
        part.reader().take(LABEL_BYTES as u64).read_to_end(&mut label)?;
        let sample = label.try_into().ok().map(u32::from_le_bytes);
        sample
            .filter(|&it| (it as usize) < self.samples.len())
            .ok_or_else(|| rejected("was given a part of no sample"))
    }
}

/// For each sample, how many parts there are up to its end.
pub fn sample_ends(part_sizes: &[u64], part_bytes: usize) -> Vec<u32> {
    let is_short = |size: u64| size < (LABEL_BYTES + part_bytes) as u64;
    (1..).zip(part_sizes).filter(|&(_, &size)| is_short(size)).map(|(end, _)| end).collect()
}
