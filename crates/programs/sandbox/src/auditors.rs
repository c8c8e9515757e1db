//! Choosing a pipeline's number of auditors again, once the risk of the results that it reads is known.

use assay_dataflow::{ProofMethod, Risk};

use crate::UserPipeline;

impl UserPipeline {
    /// The same pipeline, as if it had been read with `risk`. `None` if no number of auditors reaches that.
    pub fn with_risk(mut self, risk: Risk) -> Option<Self> {
        let audited = self.draft.proof_terms().audits;
        self.auditors = risk.auditors(audited.iter().map(|stage| u64::from(stage.tasks)).sum())?;
        self.draft.risk = risk;
        for stage in &mut self.draft.stages {
            if let ProofMethod::FullAudit(auditors) = &mut stage.proof_method {
                *auditors = self.auditors;
            }
        }
        Some(self)
    }
}
