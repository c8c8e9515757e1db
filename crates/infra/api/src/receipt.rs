//! The receipt: the grid's signed statement of a finalized job's result, and of how it was proven.
//!
//! A receipt is computed from the ledger's frozen record of the job, and Ed25519 signs deterministically. So every
//! coordinator gives the same bytes, for as long as the grid keeps its key. The file has one canonical encoding, so no
//! byte of it can change unnoticed, not even white space.
//!
//! The sentences in this file are part of what is signed. They must never change: see `contributing/compatibility.md`.

mod format_1;
mod risk;

use assay_commitment::{Hash, NodeId, PieceRef, SecretKey, Signed, Statement};
use assay_dataflow::{JobId, Listing, Pipeline, ProgramRef, ProofMethod, ResultFile};
use assay_program::{InputSummary, ProgramFile};
use assay_protocol::{Commitment, KeyChain};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use utoipa::ToSchema;

pub use self::{
    format_1::Receipt1,
    risk::{Ancestor, RemainingRisk},
};

/// The name of the receipt in a folder of fetched results.
pub const RECEIPT_FILE: &str = "receipt.json";

/// What the grid signs about a finalized job.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Receipt {
    /// As [`Receipt::format_for`] says, unless this was read from the file of an earlier release.
    pub format: u64,
    /// The job's id.
    #[schema(value_type = String)]
    pub job: JobId,
    /// The checksum of the whole result.
    #[schema(value_type = String)]
    pub root: Hash,
    /// The hash and size of the listing, which names every file of the result with its own hash and size.
    #[schema(value_type = Object)]
    pub listing: PieceRef,
    /// The program that was run, with its version and parameters.
    #[schema(value_type = Object)]
    pub program: ProgramRef,
    /// Its modules and side inputs, as the submitter described them.
    #[schema(value_type = Vec<Object>)]
    pub program_files: Vec<ProgramFile>,
    /// The input files, as the submitter described them.
    #[schema(value_type = Vec<Object>)]
    pub inputs: Vec<InputSummary>,
    /// The Merkle root of the table of input parts. It identifies the input that the grid really read.
    #[schema(value_type = String)]
    pub input_root: Hash,
    /// How each stage was proven, in pipeline order.
    pub stages: Vec<StageProof>,
    /// The chance that the result is wrong all the same, and the assumptions behind that figure.
    pub risk: RemainingRisk,
    /// The evidence for each conviction that affected this job.
    pub convictions: Vec<Evidence>,
}

impl Receipt {
    /// The format of a receipt that has no [ancestors](SignedReceipt::ancestors).
    pub const FORMAT: u64 = 2;
    /// The format of one that has.
    pub const FORMAT_WITH_ANCESTORS: u64 = 3;
    /// The format of one whose inputs have fingerprints, with ancestors or without.
    pub const FORMAT_WITH_FINGERPRINTS: u64 = 4;

    /// The format of a receipt with these inputs and ancestors.
    pub fn format_for(inputs: &[InputSummary], ancestors: &[Ancestor]) -> u64 {
        if inputs.iter().any(|file| !file.fingerprints.is_empty()) {
            Self::FORMAT_WITH_FINGERPRINTS
        } else if ancestors.is_empty() {
            Self::FORMAT
        } else {
            Self::FORMAT_WITH_ANCESTORS
        }
    }

    /// The names of the files that its job read: the inputs, then the modules and side inputs.
    pub fn file_names_mut(&mut self) -> impl Iterator<Item = &mut String> {
        let program_files = self.program_files.iter_mut().map(|file| &mut file.name);
        self.inputs.iter_mut().map(|file| &mut file.name).chain(program_files)
    }

    /// Whether its job read a result whose risk it leaves out, as the receipts of releases up to 0.4.0 do.
    pub fn omits_ancestors(&self) -> bool {
        self.format < Self::FORMAT_WITH_ANCESTORS
            && self.inputs.iter().any(|file| JobId::of_result_file(&file.name).is_some())
    }

    /// The risk to show to people. It is `risk`, unless the receipt [omits ancestors](Self::omits_ancestors).
    pub fn shown_risk(&self) -> RemainingRisk {
        let mut risk = self.risk.clone();
        if self.omits_ancestors() {
            risk.collusion = 1.0;
            risk.forgery_per_try = None;
            risk.assumptions.push(
                "The earlier results among its inputs are right. This receipt is from a release that left out their \
                 risk; `assay job explain` has it."
                    .into(),
            );
        }
        risk
    }
}

impl Statement for Receipt {
    const DOMAIN: &'static str = "assay receipt 2";
}

/// What the grid signs about a job that has read other jobs' results.
#[derive(Serialize, Deserialize)]
pub struct ReceiptWithAncestors {
    receipt: Receipt,
    ancestors: Vec<Ancestor>,
}

impl Statement for ReceiptWithAncestors {
    const DOMAIN: &'static str = "assay receipt 3";
}

/// Two signed answers for the same program and inputs: a worker's, and a notary's that differs.
///
/// It names the worker's key and not its account. A receipt is published, and cannot be edited or withdrawn, while a
/// wrong answer may come of a volunteer's bad memory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Evidence {
    /// The worker that signed the wrong answer.
    #[schema(value_type = String)]
    pub worker: NodeId,
    /// The job that the task belongs to.
    #[schema(value_type = String)]
    pub job: JobId,
    /// The name of the task's stage.
    pub stage: String,
    /// The task's index in that stage.
    pub task: u32,
    /// What brought the task before a notary: `audit`, `spot-check`, `seal` or `notary-run`.
    pub caught_by: String,
    /// When the ledger recorded the conviction, in Unix time.
    pub at: u64,
    /// The worker's signed commitment.
    #[schema(value_type = Object)]
    pub lie: Signed<Commitment>,
    /// The notary's signed commitment.
    #[schema(value_type = Object)]
    pub truth: Signed<Commitment>,
}

impl Evidence {
    /// Whether the two signatures are genuine, and contradict each other about one task. Their manifests
    /// may differ, if a producer was redone in between and changed only pieces that this task does not read.
    pub fn is_evident(&self) -> bool {
        let (Ok(lie), Ok(truth)) = (self.lie.verify(self.worker), self.truth.verify(self.truth.signer))
        else {
            return false;
        };
        let subject = |signed: &Commitment| (signed.job, signed.task, signed.program);
        subject(lie) == subject(truth) && lie.root != truth.root
    }
}

/// How one stage of a job was proven.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StageProof {
    /// The stage's name.
    pub name: String,
    /// How many tasks it has.
    pub tasks: u32,
    /// The proof method, for programs: a word, or an object for an audit.
    #[schema(value_type = Value)]
    #[serde(rename = "cover")]
    pub proof_method: ProofMethod,
    /// The proof method in words, to follow "proven by".
    pub proven_by: String,
}

impl StageProof {
    /// One entry for each stage of `pipeline`.
    pub fn of(pipeline: &Pipeline) -> Vec<Self> {
        let proof = |stage: &assay_dataflow::Stage| Self {
            name: stage.name.clone(),
            tasks: stage.tasks,
            // Older clients can read a receipt only if it names methods that they know.
            proof_method: match stage.proof_method {
                ProofMethod::JointSeal => ProofMethod::Seal,
                proof_method => proof_method,
            },
            proven_by: match stage.proof_method {
                ProofMethod::Seal if pipeline.has_user_seals() => {
                    "the submitter's own seal, run by a notary on every output".into()
                }
                proof_method => Self::describe(proof_method),
            },
        };
        pipeline.stages.iter().map(proof).collect()
    }

    /// A proof method in words, to follow "proven by".
    pub fn describe(proof_method: ProofMethod) -> String {
        match proof_method {
            ProofMethod::NextSeal => {
                "the grid's own servers, which check the next stage's output against the input".into()
            }
            ProofMethod::Seal | ProofMethod::JointSeal => {
                "the grid's own servers, which check every output".into()
            }
            ProofMethod::NotaryRun => "the grid's own servers, which run every task again".into(),
            ProofMethod::FullAudit(0) => "nothing: the workers were taken at their word".into(),
            ProofMethod::FullAudit(1) => "1 audit of every task".into(),
            ProofMethod::FullAudit(auditors) => format!("{auditors} agreeing audits of every task"),
        }
    }
}

/// A receipt with the grid's signature: the contents of `receipt.json`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SignedReceipt {
    /// What is signed.
    #[serde(flatten)]
    pub receipt: Receipt,
    /// The jobs whose results this one depends on, its parents first. They are signed too, and `risk` includes theirs.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub ancestors: Vec<Ancestor>,
    /// The grid's signature.
    #[serde(flatten)]
    pub by: GridSignature,
    /// The listing spelled out, so that a check can name the file at fault. Coordinators never see it, so
    /// they leave this empty; it is signed through its hash.
    #[schema(value_type = Vec<Object>)]
    pub files: Vec<ResultFile>,
}

/// The grid's signature on a receipt, or on a study.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct GridSignature {
    /// The public key that signed it.
    #[schema(value_type = String)]
    pub grid_key: NodeId,
    /// The two halves of the Ed25519 signature.
    #[schema(value_type = Vec<String>)]
    pub signature: [Hash; 2],
    /// How `grid_key` follows from the grid's earlier keys, for those who have pinned one of them.
    #[serde(default, skip_serializing_if = "KeyChain::is_empty")]
    #[schema(value_type = Vec<Object>)]
    pub key_changes: KeyChain,
}

impl GridSignature {
    /// It has no `key_changes` yet.
    pub(crate) fn of(body: impl Statement, grid: &SecretKey) -> Self {
        Self { grid_key: grid.id(), signature: grid.sign(body).signature, key_changes: KeyChain::default() }
    }

    /// Returns `body`, if that is what was signed.
    pub(crate) fn verify<S: Statement>(&self, body: S, pinned: Option<NodeId>) -> Result<S, BadReceipt> {
        let (signer, key_changes) = (self.grid_key, &self.key_changes);
        let signed = Signed { body, signer, signature: self.signature };
        signed.verify(signer).map_err(|_| BadReceipt::Forged)?;
        let first = key_changes.0.first().map_or(signer, |change| change.signer);
        let is_whole = key_changes.up_to(signer) == *key_changes && key_changes.leads(first, signer);
        match pinned {
            _ if !is_whole => Err(BadReceipt::Forged),
            Some(pinned) if !key_changes.leads(pinned, signer) => {
                Err(BadReceipt::OtherGrid { signer, pinned })
            }
            _ => Ok(signed.body),
        }
    }
}

/// Why a receipt was rejected.
#[derive(Debug, thiserror::Error)]
pub enum BadReceipt {
    /// It is not JSON of the right shape.
    #[error("it is not a receipt ({0})")]
    Malformed(#[from] serde_json::Error),
    /// It declares this format number, which only a later release can check.
    #[error("it is in receipt format {0}, which this release of assay lacks; check it with a later one")]
    LaterFormat(u64),
    /// The encoding is not canonical, or `files` does not match the listing.
    #[error("it was edited after it was fetched")]
    Rewritten,
    /// The signature, or the chain of key changes, does not verify.
    #[error("its signature does not match its contents")]
    Forged,
    /// It is validly signed, but by a key that does not follow from the pinned one.
    #[error("it is signed by grid key {signer}, not by the pinned key {pinned} or a successor of it")]
    OtherGrid {
        /// The key that signed it.
        signer: NodeId,
        /// The key that the verifier trusts.
        pinned: NodeId,
    },
}

impl SignedReceipt {
    /// Signs with the grid's key. The caller fills in `key_changes` and `files`.
    pub fn sign(receipt: Receipt, grid: &SecretKey) -> Self {
        Self::sign_with_ancestors(receipt, Vec::new(), grid)
    }

    /// As [`sign`](Self::sign), for a job that may have read other jobs' results.
    pub fn sign_with_ancestors(receipt: Receipt, ancestors: Vec<Ancestor>, grid: &SecretKey) -> Self {
        let by = if ancestors.is_empty() {
            GridSignature::of(receipt.clone(), grid)
        } else {
            GridSignature::of(
                ReceiptWithAncestors { receipt: receipt.clone(), ancestors: ancestors.clone() },
                grid,
            )
        };
        Self { receipt, ancestors, by, files: Vec::new() }
    }

    /// Checks the signature, and the chain of key changes.
    ///
    /// Without a `pinned` key, this shows only that the key named in the receipt signed it. A pinned key accepts its
    /// own receipts and those of its successors, but not those of the keys before it.
    pub fn verify(&self, pinned: Option<NodeId>) -> Result<(), BadReceipt> {
        let receipt = self.receipt.clone();
        if self.ancestors.is_empty() {
            return self.by.verify(receipt, pinned).map(drop);
        }
        self.by.verify(ReceiptWithAncestors { receipt, ancestors: self.ancestors.clone() }, pinned).map(drop)
    }

    /// The contents of `receipt.json`.
    pub fn encode(&self) -> Vec<u8> {
        canonical(self)
    }

    /// Accepts exactly what [`Self::encode`] writes, or wrote in an earlier release, genuinely signed.
    ///
    /// A receipt of an earlier format is converted, so what is returned cannot be verified or encoded again.
    pub fn decode(bytes: &[u8], pinned: Option<NodeId>) -> Result<Self, BadReceipt> {
        #[derive(Deserialize)]
        struct Versioned {
            format: Option<u64>,
        }
        let signed = match serde_json::from_slice::<Versioned>(bytes)?.format {
            None => format_1::decode(bytes, pinned)?,
            Some(Receipt::FORMAT..=Receipt::FORMAT_WITH_FINGERPRINTS) => {
                let signed: Self = decode_canonical(bytes)?;
                signed.verify(pinned).map(|()| signed)?
            }
            Some(other) => return Err(BadReceipt::LaterFormat(other)),
        };
        let listing = Listing::new(signed.files.clone());
        let is_listed =
            listing.files() == signed.files && PieceRef::of(&listing.encode()) == signed.receipt.listing;
        if is_listed { Ok(signed) } else { Err(BadReceipt::Rewritten) }
    }
}

pub(crate) fn canonical(receipt: &impl Serialize) -> Vec<u8> {
    let mut bytes = serde_json::to_vec_pretty(receipt).expect("a receipt always serializes");
    bytes.push(b'\n');
    bytes
}

pub(crate) fn decode_canonical<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> Result<T, BadReceipt> {
    let receipt = serde_json::from_slice(bytes)?;
    if canonical(&receipt) == bytes { Ok(receipt) } else { Err(BadReceipt::Rewritten) }
}
