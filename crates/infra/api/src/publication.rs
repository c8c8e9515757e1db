//! Publishing a result, and what anybody may then see of it.

use std::collections::BTreeMap;

use assay_commitment::{Hash, NodeId};
use assay_dataflow::JobId;
use assay_program::InputSummary;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Ancestor, RemainingRisk, StageProof};

/// Publishes a result, or edits its page. What is left out stays as it was.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct NewPublication {
    /// One line. At first it is the job's name.
    pub title: Option<String>,
    /// Plain text, with blank lines between paragraphs.
    pub description: Option<String>,
}

/// Where a published result's page is.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct PublishedAt {
    /// The job's id.
    #[schema(value_type = String)]
    pub id: JobId,
    /// Under the grid's public name, if it has one.
    pub url: String,
    /// For a study: the versions that a restore had hidden, and that stay private. Their results can expire again.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub still_hidden: Vec<u32>,
}

/// All that is published, newest first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Published {
    /// Each has its page at `/studies/ID`.
    pub studies: Vec<ResultLink>,
    /// Each has its page at `/results/ID`. A study's samples are not among them.
    pub results: Vec<ResultLink>,
}

/// A published result or study, as the public page lists it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ResultLink {
    /// The job's id, or the study's.
    #[schema(value_type = String)]
    pub id: JobId,
    /// The title of its page.
    pub title: String,
    /// In Unix time.
    pub published_at: u64,
}

/// All that a published result's page shows. Long lists are cut short, and their totals are given.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct PublicResult {
    /// The job's id.
    #[schema(value_type = String)]
    pub id: JobId,
    /// One line.
    pub title: String,
    /// Plain text, with blank lines between paragraphs.
    pub description: String,
    /// In Unix time.
    pub published_at: u64,
    /// The checksum of the whole result.
    #[schema(value_type = String)]
    pub root: Hash,
    /// The public key that signed the receipt.
    #[schema(value_type = String)]
    pub grid_key: NodeId,
    /// The name of the program that was run.
    pub program: String,
    /// Its numeric parameters. The receipt has all of them.
    pub params: BTreeMap<String, u64>,
    /// How each stage was proven.
    pub stages: Vec<StageProof>,
    /// The chance that the result is wrong all the same.
    pub risk: RemainingRisk,
    /// The nearest of the jobs whose results it depends on. `risk` includes that of all.
    pub ancestors: Vec<Ancestor>,
    /// How many of those there are.
    pub ancestors_total: u64,
    /// The first input files, with their checksums, as the submitter described them. The grid has not checked that.
    #[schema(value_type = Vec<Object>)]
    pub inputs: Vec<InputSummary>,
    /// How many input files there were.
    pub inputs_total: u64,
    /// Some files of the result, those at the top of its folder first.
    pub files: Vec<PublicFile>,
    /// How many files the result has.
    pub files_total: u64,
    /// Their size in all.
    pub bytes: u64,
    /// The accounts that did the most work, best first.
    pub contributors: Vec<Contributor>,
    /// How many accounts did any.
    pub contributors_total: u64,
    /// What all their work was worth.
    pub points: u64,
}

/// One file of a published result.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PublicFile {
    /// Relative to the result's folder.
    pub path: String,
    /// Its size.
    pub bytes: u64,
}

/// An account that worked on a published result.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Contributor {
    /// The account's name, or null if it is anonymous.
    pub name: Option<String>,
    /// Its team, if any.
    pub team: Option<String>,
    /// What its work on this result was worth.
    pub points: u64,
}
