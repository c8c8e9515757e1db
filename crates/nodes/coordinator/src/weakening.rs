//! Less assurance than a pipeline asks for, so that the lab can show what the checks catch and what they cost.

use std::{fmt, str::FromStr};

use assay_dataflow::{Extra, Pipeline, ProofMethod};
use assay_ledger::AuditPolicy;
use assay_scheduler::Scheduler;
use serde::{Deserialize, Serialize};

/// The `[lab]` section of a coordinator's configuration.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Weakening {
    /// What replaces each pipeline's own proof methods.
    pub assurance: Assurance,
    /// Audit every task with this chance, whoever made it.
    pub audit_rate: Option<f64>,
    /// Fail a job once notaries have failed this often at one task, in a way that waiting cannot mend.
    pub failures_max: Option<u8>,
    /// Be full with this many sessions, so that one machine can overfill a grid.
    pub sessions_max: Option<u32>,
    /// Have the scheduler panic at each job that has this many mappers.
    pub fatal_mappers: Option<u32>,
}

/// How strictly a grid in the lab checks its workers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub enum Assurance {
    /// Each stage is proven as its pipeline says.
    #[default]
    Sealed,
    /// No seals: this many auditors run every task again.
    Audited(u8),
    /// Sampled audits, and nothing else.
    Sampled,
    /// Every answer is believed.
    None,
}

impl Weakening {
    pub(crate) fn is_none(&self) -> bool {
        *self == Self::default()
    }

    pub(crate) fn configure(&self, scheduler: &mut Scheduler) {
        if let Some(failures) = self.failures_max {
            scheduler.set_failures_max(failures);
        }
        scheduler.panic_at_jobs_with(self.fatal_mappers);
    }

    pub(crate) fn apply(&self, pipeline: &mut Pipeline) -> AuditPolicy {
        let audits = self.audit_rate.map_or(AuditPolicy::Weighted, AuditPolicy::Fixed);
        let (auditors, audits) = match self.assurance {
            Assurance::Sealed => return audits,
            Assurance::Audited(auditors) => (auditors, audits),
            Assurance::Sampled => (0, audits),
            Assurance::None => (0, AuditPolicy::Fixed(0.0)),
        };
        for stage in &mut pipeline.stages {
            if stage.proof_method == ProofMethod::JointSeal {
                // It would be stored with the shards, and nobody would read it.
                stage.extras.retain(|extra| *extra != Extra::Witness);
            }
            stage.proof_method = ProofMethod::FullAudit(auditors);
        }
        audits
    }
}

/// The error of parsing an [`Assurance`].
#[derive(Debug, thiserror::Error)]
#[error("expected sealed, audited:D, sampled or none")]
pub struct BadAssurance;

impl FromStr for Assurance {
    type Err = BadAssurance;

    fn from_str(text: &str) -> Result<Self, BadAssurance> {
        match text {
            "sealed" => Ok(Self::Sealed),
            "sampled" => Ok(Self::Sampled),
            "none" => Ok(Self::None),
            _ => text
                .strip_prefix("audited:")
                .and_then(|d| d.parse().ok())
                .map(Self::Audited)
                .ok_or(BadAssurance),
        }
    }
}

impl fmt::Display for Assurance {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Sealed => f.write_str("sealed"),
            Self::Audited(auditors) => write!(f, "audited:{auditors}"),
            Self::Sampled => f.write_str("sampled"),
            Self::None => f.write_str("none"),
        }
    }
}

impl From<Assurance> for String {
    fn from(assurance: Assurance) -> Self {
        assurance.to_string()
    }
}

impl TryFrom<String> for Assurance {
    type Error = BadAssurance;

    fn try_from(text: String) -> Result<Self, BadAssurance> {
        text.parse()
    }
}
