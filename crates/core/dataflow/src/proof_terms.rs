//! All that a pipeline's risk depends on, in a few bytes, so that it can outlive the pipeline.

use assay_commitment::Hash;
use serde::{Deserialize, Serialize};

use crate::{Pipeline, ProofMethod, Risk};

/// How well one job's own stages are proven. Receipts sign it, so its encoding must never change.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ProofTerms {
    /// The share of answering accounts that its submitter assumed to collude.
    pub hostile_share: f64,
    /// The stages whose proof rests on workers.
    pub audits: Vec<AuditedStage>,
    /// Whose code checks its sealed stages.
    pub seals: Seals,
}

/// A stage that is proven by a [full audit](ProofMethod::FullAudit).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditedStage {
    /// How many tasks it has.
    pub tasks: u32,
    /// How many accounts repeat each. With none, the stage is not proven at all.
    pub auditors: u8,
}

/// Whose code checks a job's sealed stages.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Seals {
    /// It has no sealed stage.
    None,
    /// The grid's own.
    BuiltIn,
    /// Its submitter's, in the modules with these hashes.
    Submitters(Vec<Hash>),
}

impl Pipeline {
    /// How well its stages are proven.
    pub fn proof_terms(&self) -> ProofTerms {
        let audits = self.stages.iter().filter_map(|stage| match stage.proof_method {
            ProofMethod::FullAudit(auditors) => Some(AuditedStage { tasks: stage.tasks, auditors }),
            _ => None,
        });
        let seals = if self.stages.iter().all(|stage| stage.proof_method != ProofMethod::Seal) {
            Seals::None
        } else if self.has_user_seals() {
            Seals::Submitters(self.program.seals.clone())
        } else {
            Seals::BuiltIn
        };
        ProofTerms { hostile_share: self.risk.hostile_share, audits: audits.collect(), seals }
    }
}

impl ProofTerms {
    /// Whether workers were taken at their word in some stage.
    pub fn has_unproven_stage(&self) -> bool {
        self.audits.iter().any(|stage| stage.auditors == 0)
    }

    /// A bound on the chance that colluding auditors get a wrong result finalized. It is 1 if a stage is unproven.
    pub fn collusion(&self) -> f64 {
        self.collusion_if(self.hostile_share)
    }

    /// The same bound, for another share of hostile accounts. Draws were narrowed only as far as was safe at the job's own share, so at a greater
    /// one, those that would not have been safe count besides.
    pub fn collusion_if(&self, hostile_share: f64) -> f64 {
        let risk = Risk { hostile_share, ..Risk::default() };
        let own = Risk { hostile_share: self.hostile_share, ..risk };
        Risk::of_any(self.audits.iter().map(|&AuditedStage { tasks, auditors }| {
            // Retries have more auditors, and narrowing pays less with each.
            let uncovered = (auditors.max(1)..=u8::MAX).find(|&it| !risk.allows_narrowing(it.into()));
            let uncovered = uncovered.filter(|&it| auditors > 0 && own.allows_narrowing(it.into()));
            let narrowed = uncovered.map_or(0.0, |it| risk.with_narrowed(tasks.into(), it));
            risk.with(tasks.into(), auditors) + narrowed
        }))
    }
}

#[test]
fn draws_are_narrowed_only_where_the_bound_covers_them_and_a_greater_share_counts_them_besides() {
    let risk = |hostile_share| Risk { hostile_share, ..Risk::default() };
    assert_eq!(
        [0, 1, 16, 17].map(|auditors| risk(0.02).allows_narrowing(auditors)),
        [false, true, true, false]
    );
    assert_eq!([0.14, 0.15].map(|share| risk(share).allows_narrowing(7)), [true, false]);

    let terms = ProofTerms {
        hostile_share: 0.02,
        audits: vec![AuditedStage { tasks: 1, auditors: 7 }],
        seals: Seals::None,
    };
    assert_eq!(terms.collusion(), risk(0.02).with(1, 7));
    assert!(risk(0.2).with_narrowed(1, 7) > risk(0.2).with(1, 7));
    assert!(terms.collusion_if(0.05) < 1.001 * risk(0.05).with(1, 7));
    assert!(terms.collusion_if(0.2) > risk(0.2).with_narrowed(1, 7));
}
