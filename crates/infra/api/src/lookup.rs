//! Looking up k-mers in a stored result, without downloading it.

use assay_dataflow::JobId;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The most buckets that one proof is asked for.
pub const PROOF_BUCKETS_MAX: usize = 4096;
/// The most letters in the sequences of a [`SequenceSearch`].
pub const SEARCH_LETTERS_MAX: usize = 20_000;
/// The longest request for a proof or a search, as JSON.
pub const REQUEST_BYTES_MAX: usize = 60_000;
/// How the message of a 503 begins while a notary reads a result for its first look-up. Ask the same server again.
pub const INDEXING: &str = "the result is being indexed";

/// Where a notary is posted the numbers of some buckets, in ascending order. It answers with a proof for the first few or all.
pub fn proof_path(job: JobId) -> String {
    format!("/v1/jobs/{job}/proof")
}

/// Where a notary is posted a [`SequenceSearch`]. It answers with a [`SequenceFound`] for each sequence.
pub fn search_path(job: JobId) -> String {
    format!("/v1/jobs/{job}/search")
}

/// Sequences for the grid to look up. Its answer comes with no proof.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct SequenceSearch {
    /// One bare sequence, or FASTA.
    pub text: String,
}

/// What a result has of one sequence.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SequenceFound {
    /// The first word of its header.
    pub name: String,
    /// How many k-mers it has that are all A, C, G and T.
    pub kmers: u64,
    /// How many of them are solid.
    pub solid: u64,
    /// The median of their counts, with 0 for each that is not solid.
    pub median_count: u64,
}
