//! The chance that a finalized result is wrong, by a fault in its own job or in one whose result it has read.
//!
//! The sentences in this file are part of what is signed. They must never change: see `contributing/compatibility.md`.

use assay_commitment::Hash;
use assay_dataflow::{JobId, Pipeline, ProofTerms, Risk, Seals};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

const TWO_TO_THE_MINUS_64: f64 = 1.0 / u64::MAX as f64;

/// The chance that a finalized result is wrong, and the assumptions behind that figure. Those of its ancestors are included.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RemainingRisk {
    /// A bound on the chance that some task's producer and auditors all colluded. 0 if no proof rests on a worker.
    pub collusion: f64,
    /// The chance that one forged output passes a seal. 0 if nothing is sealed, and null if some seals are a
    /// submitter's own, since the grid cannot know how strong those are.
    pub forgery_per_try: Option<f64>,
    /// What must be true for these figures to hold, in sentences.
    pub assumptions: Vec<String>,
}

/// A job whose result another has read, directly or through further jobs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Ancestor {
    /// Its id.
    #[schema(value_type = String)]
    pub job: JobId,
    /// 1 for a parent, 2 for a parent's parent, and so on.
    pub generation: u32,
    /// The checksum of its whole result. Null if the grid had no record of that.
    #[schema(value_type = Option<String>)]
    pub root: Option<Hash>,
    /// The risk of collusion in its own stages.
    pub collusion: f64,
    /// Its audits and its seals. Null if `root` is.
    #[schema(value_type = Option<Object>)]
    pub proof: Option<ProofTerms>,
    /// Whether a release that kept no record of parents deleted its list of inputs.
    pub has_lost_inputs: bool,
}

impl RemainingRisk {
    /// Among the assumptions of a job that is [stated to be sound](crate::JobStatus::stated_sound).
    pub const STATED_SOUND: &str = "Release 0.5.0 or earlier, which may have read some of the input, read it rightly. A submitter \
                                    has stated so, and the grid cannot check it.";
    /// Among the assumptions of a job that has [a trusted pipe](crate::JobStatus::trusted_pipe).
    pub const TRUSTED_PIPE: &str = "The input that came through a pipe, or from a server that told no size, is whole. A submitter \
                                    has stated so, and the grid cannot check it.";

    /// The risk that is left once every stage of `pipeline` has been proven by its method, if its input is right.
    pub fn of(pipeline: &Pipeline) -> Self {
        Self::on(&pipeline.proof_terms())
    }

    /// Adds the risk that the input is wrong already.
    pub fn inheriting(self, ancestors: &[Ancestor]) -> Self {
        if ancestors.is_empty() {
            return self;
        }
        Self::of_any([self].into_iter().chain(ancestors.iter().map(Self::of_ancestor)).collect())
    }

    /// The risk that any of several results is wrong.
    pub fn of_any(risks: Vec<Self>) -> Self {
        Self {
            collusion: Risk::of_any(risks.iter().map(|risk| risk.collusion)),
            forgery_per_try: risks.iter().try_fold(0.0, |most, risk| Some(risk.forgery_per_try?.max(most))),
            assumptions: risks.into_iter().flat_map(|risk| risk.assumptions).unique().collect(),
        }
    }

    fn of_ancestor(Ancestor { job, proof, has_lost_inputs, .. }: &Ancestor) -> Self {
        let Some(terms) = proof else {
            let assumption =
                format!("The result of job {job} is right. The grid has no record of its proof.");
            return Self { collusion: 1.0, forgery_per_try: None, assumptions: vec![assumption] };
        };
        let mut risk = Self::on(terms);
        if *has_lost_inputs {
            risk.assumptions
                .push(format!("Job {job}, whose list of inputs is deleted, read no further result."));
        }
        risk
    }

    fn on(terms: &ProofTerms) -> Self {
        let collusion = terms.collusion();
        let mut assumptions = vec![
            "The grid's coordinators and notaries are honest, and their keys are secret.".into(),
            "BLAKE3 and Ed25519 are sound.".into(),
        ];
        let forgery_per_try = match &terms.seals {
            Seals::None => Some(0.0),
            Seals::BuiltIn => {
                assumptions
                    .push("AES is sound, and no worker learned the job's tally key or tallies.".into());
                Some(TWO_TO_THE_MINUS_64)
            }
            Seals::Submitters(modules) => {
                assumptions.push("No worker learned the job's secret keys or tallies.".into());
                assumptions.extend(modules.iter().map(|module| {
                    format!("The submitter's own seal, in module {module}, admits exactly one output of each task.")
                }));
                None
            }
        };
        if terms.has_unproven_stage() {
            assumptions.push("No worker lied. Some stages were not proven at all.".into());
        } else if collusion > 0.0 {
            let percent = terms.hostile_share * 100.0;
            assumptions.push(format!("At most {percent:.1}% of the accounts that answer audits collude."));
        }
        Self { collusion, forgery_per_try, assumptions }
    }
}

#[test]
fn a_receipt_carries_its_ancestors_seals_and_unproven_stages() {
    let terms = |audits, seals| ProofTerms { hostile_share: 0.02, audits, seals };
    let own = RemainingRisk::on(&terms(vec![], Seals::BuiltIn));
    let with = |proof| {
        let job = JobId(1);
        own.clone().inheriting(&[Ancestor {
            job,
            generation: 3,
            root: None,
            collusion: 0.0,
            proof,
            has_lost_inputs: false,
        }])
    };
    assert_eq!(with(Some(terms(vec![], Seals::BuiltIn))), own);

    let module = Hash::of(b"module");
    let sealed = with(Some(terms(vec![], Seals::Submitters(vec![module]))));
    assert_eq!((sealed.collusion, sealed.forgery_per_try), (0.0, None));
    assert!(sealed.assumptions.concat().contains(&format!("{module}, admits exactly one output")));

    let unproven =
        with(Some(terms(vec![assay_dataflow::AuditedStage { tasks: 1, auditors: 0 }], Seals::None)));
    assert_eq!((unproven.collusion, unproven.forgery_per_try), (1.0, own.forgery_per_try));
    assert!(unproven.assumptions.concat().contains("not proven at all"));
    assert_eq!(with(None).collusion, 1.0);
}
