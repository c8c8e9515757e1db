//! The receipt that comes with a published result, which anybody may have edited.

use std::sync::LazyLock;

use assay_api::{Receipt, RemainingRisk, SignedReceipt, StageProof};
use assay_commitment::{Hash, PieceRef};
use assay_dataflow::{Listing, ResultFile};
use assay_program::InputSummary;
use assay_protocol::{KeyChain, KeyChange};

use crate::{
    FuzzTarget,
    coordinator::{JOB, pipeline},
    key,
};

/// With the grid's first key pinned, a change to any byte of a receipt must be refused.
pub const RECEIPT: FuzzTarget = FuzzTarget {
    name: "receipt",
    seeds: || GENUINE.to_vec(),
    run: |input| {
        let is_accepted = SignedReceipt::decode(input, Some(key(0).id())).is_ok();
        assert_eq!(is_accepted, GENUINE.iter().any(|genuine| genuine == input), "a forged receipt");
        is_accepted
    },
};

/// Receipts of two jobs. The second was signed after the grid had changed its key.
static GENUINE: LazyLock<[Vec<u8>; 2]> = LazyLock::new(|| {
    let rotated = KeyChain(vec![key(0).sign(KeyChange { successor: key(1).id() })]);
    [(0, KeyChain::default()), (1, rotated)].map(|(number, key_changes)| {
        let (pipeline, files) = (pipeline(number), vec![ResultFile::new("{}", 0, PieceRef::of(b"file"))]);
        let receipt = Receipt {
            format: Receipt::FORMAT,
            program_files: Vec::new(),
            job: JOB,
            root: Hash([1; 32]),
            listing: PieceRef::of(&Listing::new(files.clone()).encode()),
            inputs: vec![InputSummary {
                name: "reads.fq".into(),
                bytes: 1000,
                records: 3,
                ..Default::default()
            }],
            input_root: Hash([2; 32]),
            stages: StageProof::of(&pipeline),
            risk: RemainingRisk::of(&pipeline),
            convictions: Vec::new(),
            program: pipeline.program,
        };
        let mut signed = SignedReceipt { files, ..SignedReceipt::sign(receipt, key(number)) };
        signed.by.key_changes = key_changes;
        signed.encode()
    })
});
