//! Looking up k-mers in a stored result, without downloading it.

use assay_commitment::Hash;
use assay_dataflow::JobId;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The most buckets that one proof is asked for.
pub const PROOF_BUCKETS_MAX: usize = 4096;
/// The most letters in the sequences of a [`SequenceSearch`].
pub const SEARCH_LETTERS_MAX: usize = 20_000;
/// The longest request for a proof or a search, as JSON.
pub const REQUEST_BYTES_MAX: usize = 60_000;
/// The most results that a [`ProofBatch`] or a [`SearchBatch`] may name.
pub const BATCH_RESULTS_MAX: usize = 64;
/// The longest answer about one result of a batch. A longer one takes so long to send that a batch would save nothing.
pub const BATCH_ANSWER_BYTES_MAX: usize = 256 << 10;
/// Where a coordinator is posted a [`ProofBatch`].
pub const PROOF_BATCH_PATH: &str = "/v1/public/proofs";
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
    /// The root that the grid has signed, against which the notary proves each count to itself. The coordinator fills it in.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub root: Option<Hash>,
}

/// What a result has of one sequence.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SequenceFound {
    /// The first word of its header.
    pub name: String,
    /// How many k-mers it has that are all A, C, G and T.
    pub kmers: u64,
    /// How many of them are solid. A sequence with no k-mer has neither this nor a median, since 0 would say that it is absent.
    pub solid: Option<u64>,
    /// The median of their counts, with 0 for each that is not solid.
    pub median_count: Option<u64>,
}

impl SequenceFound {
    /// Leaves out the figures if there are no `kmers`.
    pub fn new(name: String, kmers: u64, solid: u64, median_count: u64) -> Self {
        let [solid, median_count] = [solid, median_count].map(|it| (kmers > 0).then_some(it));
        Self { name, kmers, solid, median_count }
    }
}

/// Asks for proofs of the same buckets in several published results, such as a study's samples.
///
/// The reply has a proof for the first few results or all, each after its length in four bytes, little-endian. One that is empty
/// could not be given here, and must be asked for by itself.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ProofBatch {
    /// The results' ids.
    #[schema(value_type = Vec<String>)]
    pub jobs: Vec<JobId>,
    /// In ascending order.
    pub buckets: Vec<u32>,
}

impl ProofBatch {
    /// Adds a proof to a reply.
    pub fn append(reply: &mut Vec<u8>, proof: &[u8]) {
        reply.extend((proof.len() as u32).to_le_bytes());
        reply.extend(proof);
    }

    /// The proofs in a reply, as far as they are whole.
    pub fn proofs(mut reply: &[u8]) -> impl Iterator<Item = &[u8]> {
        std::iter::from_fn(move || {
            let (length, rest) = reply.split_first_chunk()?;
            let proof;
            (proof, reply) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
            Some(proof)
        })
    }
}

/// Asks for the same sequences in several published results. The reply is a [`SearchAnswer`] for the first few or all.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct SearchBatch {
    /// The results' ids.
    #[schema(value_type = Vec<String>)]
    pub jobs: Vec<JobId>,
    /// One bare sequence, or FASTA.
    pub text: String,
}

/// What one result of a [`SearchBatch`] has.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum SearchAnswer {
    /// Of each sequence.
    Found(Vec<SequenceFound>),
    /// Why it could not be searched.
    Error(String),
}
