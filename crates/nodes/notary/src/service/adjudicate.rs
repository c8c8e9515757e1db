//! Running a task to settle what its output is.

use assay_protocol::{Assignment, Finding, Report};
use assay_runner::{Attempt, KernelOutcome, TaskInputs};

use crate::{error::Error, notary::Notary};

/// The reason goes into the ledger, and a user's kernel chooses it.
const REJECTION_CHARS_MAX: usize = 2000;

impl Notary {
    pub(super) async fn adjudicate(&self, attempt: &mut Attempt) -> Result<Finding, Error> {
        let inputs = attempt.inputs().await?;
        let diagnosis = async {
            if attempt.assignment().diagnose { self.diagnose(attempt, &inputs).await } else { Ok(None) }
        };
        let (outcome, blame) = tokio::try_join!(self.run_or_name_suspects(attempt, &inputs), diagnosis)?;
        let answer = Box::new(attempt.answer(inputs.manifest, &outcome).await?);
        let rejection = match outcome {
            KernelOutcome::Output(_) => None,
            KernelOutcome::Rejected(why) => Some(why.chars().take(REJECTION_CHARS_MAX).collect()),
        };
        self.metrics.tasks_adjudicated.inc();
        Ok(Finding::Ran { answer, blame, rejection })
    }

    /// Mappers' pieces, and what the members of a joint seal read, are proven only after their readers have run. So if such a run fails,
    /// nothing else would show that its input is false.
    async fn run_or_name_suspects(
        &self,
        attempt: &Attempt,
        inputs: &TaskInputs,
    ) -> Result<KernelOutcome, Error> {
        let Assignment { attempt: id, task, ref pipeline, is_patient, .. } = *attempt.assignment();
        let sealer = pipeline.joint_sealer(task);
        let reads_mappers =
            pipeline.is_sealed_against_input(task.stage) && pipeline.producer_stage(task.stage).is_some();
        if is_patient || !reads_mappers && sealer.is_none() || self.store.format() < 9 {
            return Ok(attempt.run(inputs).await?);
        }
        // A user's task has the scratch space that it declares.
        if pipeline.stage(task.stage).budget.is_none() {
            attempt.scratch_limit().set_for(&inputs.pieces);
        }
        let failure = match attempt.run(inputs).await {
            Ok(outcome) => return Ok(outcome),
            Err(failure) => failure,
        };
        let has_swollen = attempt.scratch_limit().lift();
        let producers = match sealer {
            Some(sealer) => Vec::from_iter(has_swollen.then_some(sealer.index)),
            None if has_swollen => self.diagnose(attempt, inputs).await?.unwrap_or_default(),
            // The leader must hear of a full disk, even if the diagnosis has met it too.
            None => self.diagnose(attempt, inputs).await.ok().flatten().unwrap_or_default(),
        };
        if !producers.is_empty() {
            tracing::warn!(?task, ?producers, "a run has failed on inputs that are probably false");
            attempt.report(Report::Suspects { attempt: id, producers });
        } else if has_swollen {
            return Ok(attempt.run(inputs).await?);
        }
        Err(failure.into())
    }
}
