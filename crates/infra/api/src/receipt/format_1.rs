//! The receipts of release 0.2.0, which are read and no longer written. Nothing here may change.

use assay_commitment::{Hash, NodeId, PieceRef, Signed, Statement};
use assay_dataflow::{JobId, ProgramRef, ResultFile};
use assay_program::InputSummary;
use assay_protocol::{Commitment, KeyChain};
use serde::{Deserialize, Serialize};

use super::{
    BadReceipt, Evidence, GridSignature, Receipt, RemainingRisk, SignedReceipt, StageProof, decode_canonical,
};

/// What a grid of release 0.2.0 signed. Unlike a [`Receipt`], it has no checksums of files, and names accounts.
#[derive(Serialize, Deserialize)]
pub struct Receipt1 {
    job: JobId,
    root: Hash,
    listing: PieceRef,
    program: ProgramRef,
    inputs: Vec<Input>,
    input_root: Hash,
    stages: Vec<StageProof>,
    risk: RemainingRisk,
    convictions: Vec<Conviction>,
}

impl Statement for Receipt1 {
    const DOMAIN: &'static str = "assay receipt";
}

#[derive(Serialize, Deserialize)]
struct Input {
    name: String,
    bytes: u64,
    records: u64,
}

#[derive(Serialize, Deserialize)]
struct Conviction {
    worker: NodeId,
    account: String,
    job: JobId,
    stage: String,
    task: u32,
    caught_by: String,
    at: u64,
    lie: Signed<Commitment>,
    truth: Signed<Commitment>,
}

#[derive(Serialize, Deserialize)]
struct ReceiptFile {
    #[serde(flatten)]
    receipt: Receipt1,
    grid_key: NodeId,
    signature: [Hash; 2],
    #[serde(default, skip_serializing_if = "KeyChain::is_empty")]
    key_changes: KeyChain,
    files: Vec<ResultFile>,
}

/// Checks the encoding and the signature, and converts the receipt.
pub(super) fn decode(bytes: &[u8], pinned: Option<NodeId>) -> Result<SignedReceipt, BadReceipt> {
    let ReceiptFile { receipt, grid_key, signature, key_changes, files } = decode_canonical(bytes)?;
    let by = GridSignature { grid_key, signature, key_changes };
    let receipt = by.verify(receipt, pinned)?;
    Ok(SignedReceipt { receipt: receipt.into(), ancestors: Vec::new(), by, files })
}

impl From<Receipt1> for Receipt {
    fn from(old: Receipt1) -> Self {
        let input =
            |Input { name, bytes, records }| InputSummary { name, bytes, records, ..Default::default() };
        let evidence = |Conviction { worker, job, stage, task, caught_by, at, lie, truth, .. }| Evidence {
            worker,
            job,
            stage,
            task,
            caught_by,
            at,
            lie,
            truth,
        };
        Self {
            format: 1,
            job: old.job,
            root: old.root,
            listing: old.listing,
            program: old.program,
            program_files: Vec::new(),
            inputs: old.inputs.into_iter().map(input).collect(),
            input_root: old.input_root,
            stages: old.stages,
            risk: old.risk,
            convictions: old.convictions.into_iter().map(evidence).collect(),
        }
    }
}
