//! How a sheet changes a study: it reads the study's rows, asks before its upload, and settles after it.

use std::collections::BTreeMap;

use assay_commitment::Hash;
use assay_dataflow::{DatasetName, JobId};
use assay_program::{SampleFile, UnsentFile};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::StudySummary;

/// What a sheet needs to know of one sample, which may have been removed or never been listed. Only the study's owner sees it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SampleRow {
    /// It rises with each change, and with each sheet that asks for one.
    pub revision: u64,
    /// The files that sheets have asked for, and that are in no job of the study.
    #[schema(value_type = Vec<Object>)]
    pub unsent: Vec<UnsentFile>,
    /// Whether a sheet has asked to replace the sample's files, and has not done so.
    pub is_replacing: bool,
    /// Those of its jobs whose files are known, oldest first.
    pub jobs: Vec<SampleJobFiles>,
}

/// The files of one of a sample's jobs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SampleJobFiles {
    /// The job.
    #[schema(value_type = String)]
    pub job: JobId,
    /// Its parameters as JSON, unless the grid has forgotten it.
    pub params: Option<String>,
    /// The dataset that has all its reads, if they are kept.
    #[schema(value_type = Option<String>)]
    pub dataset: Option<DatasetName>,
    /// In the order in which it read them.
    #[schema(value_type = Vec<Object>)]
    pub files: Vec<SampleFile>,
}

/// One of a sheet's two requests.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Sheet {
    /// The k-mer job's parameters, as JSON. They must be the study's.
    pub params: String,
    /// Whether two samples may have the same reads.
    pub allow_repeats: bool,
    /// The samples that are not listed stay as they are.
    pub rows: Vec<SheetRow>,
}

/// What a sheet says of one sample.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct SheetRow {
    /// Its name.
    pub name: String,
    /// Its [revision](SampleRow::revision) when the sheet read it, or 0 if it had no row.
    pub revision: u64,
    /// The job that it had then.
    #[schema(value_type = Option<String>)]
    pub earlier_job: Option<JobId>,
    /// A hash of what it is to become, the same in both requests. Without one, the row gives way to any sheet that is under way.
    #[schema(value_type = Option<String>)]
    pub wish: Option<Hash>,
    /// All the fields that it is to have.
    pub fields: BTreeMap<String, String>,
    /// When asking: the files that it adds.
    #[schema(value_type = Vec<Object>)]
    pub unsent: Vec<UnsentFile>,
    /// When asking: whether those are to take the place of the sample's.
    pub replaces: bool,
    /// When settling: the job that has all its files.
    #[schema(value_type = Option<String>)]
    pub job: Option<JobId>,
    /// When settling: one for each file of that job, in order. The grid compares what is given of their contents, and fills the rest in.
    #[schema(value_type = Vec<Object>)]
    pub files: Vec<SampleFile>,
    /// When settling: the addresses of the unsent files that the job has, or that are given up.
    #[schema(value_type = Vec<String>)]
    pub settles: Vec<Hash>,
    /// When settling: whether the job's reads must be kept.
    pub is_kept: bool,
    /// When settling: why it has no job.
    pub problem: Option<String>,
}

/// The reply to either request.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct SheetOutcome {
    /// The study as it is now.
    pub study: StudySummary,
    /// The samples whose rows had no effect, each with the reason.
    pub refused: BTreeMap<String, String>,
}
