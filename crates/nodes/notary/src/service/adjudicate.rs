//! Running a task to settle what its output is.

use assay_protocol::Finding;
use assay_runner::{Attempt, KernelOutcome};

use crate::{error::Error, notary::Notary};

/// The reason goes into the ledger, and a user's kernel chooses it.
const REJECTION_CHARS_MAX: usize = 2000;

impl Notary {
    pub(super) async fn adjudicate(&self, attempt: &mut Attempt) -> Result<Finding, Error> {
        let inputs = attempt.inputs().await?;
        let running = async { Ok(attempt.run(&inputs).await?) };
        let (outcome, blame) = tokio::try_join!(running, self.diagnose(attempt, &inputs))?;
        let answer = Box::new(attempt.answer(inputs.manifest, &outcome).await?);
        let rejection = match outcome {
            KernelOutcome::Output(_) => None,
            KernelOutcome::Rejected(why) => Some(why.chars().take(REJECTION_CHARS_MAX).collect()),
        };
        self.metrics.tasks_adjudicated.inc();
        Ok(Finding::Ran { answer, blame, rejection })
    }
}
