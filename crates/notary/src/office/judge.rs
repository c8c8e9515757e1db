//! Running a task to settle what its output is, and tracing a broken seal to the mappers that broke it.

use assay_dataflow::TaskId;
use assay_kernel::{Fault, Tally};
use assay_protocol::{Assignment, Finding};
use assay_runner::{Attempt, Inputs, Outcome};
use futures::{StreamExt, TryStreamExt, stream};

use crate::{
    error::Error,
    notary::Notary,
    tallies::{is_first_sealed, seal_of},
    vault::Vault,
};

/// A mapper has few parts, so several mappers' tallies are read at once.
const MAPPERS_AT_ONCE: usize = 8;
/// The reason goes into the ledger, and a user's kernel chooses it.
const REJECTION_CHARS_MAX: usize = 500;

impl Notary {
    pub(super) async fn judge(&self, attempt: &mut Attempt) -> Result<Finding, Error> {
        let inputs = attempt.inputs().await?;
        let running = async { Ok(attempt.run(&inputs).await?) };
        let (outcome, blame) = tokio::try_join!(running, self.diagnose(attempt, &inputs))?;
        let answer = Box::new(attempt.answer(inputs.manifest, &outcome).await?);
        let rejection = match outcome {
            Outcome::Output(_) => None,
            Outcome::Rejected(why) => Some(why.chars().take(REJECTION_CHARS_MAX).collect()),
        };
        self.metrics.tasks_judged.inc();
        Ok(Finding::Ran { answer, blame, rejection })
    }

    /// The mappers whose piece for this task differs from what their own parts imply. Blame convicts nobody: it
    /// says whose task to run next. Later stages need none, as their producers have seals of their own.
    async fn diagnose(&self, attempt: &Attempt, inputs: &Inputs) -> Result<Option<Vec<u32>>, Error> {
        let Assignment { job, task, ref pipeline, tally_round, diagnose, .. } = *attempt.assignment();
        if !diagnose || !is_first_sealed(pipeline, task.stage) {
            return Ok(None);
        }
        let (job, vault) = (&self.job(job).await?, &self.vault(job, tally_round));
        let implied_by = |mapper| async move {
            let parts = pipeline.reads(TaskId::new(0, mapper)).producers;
            let parts = &job.parts[parts.start as usize..parts.end as usize];
            Ok(self.implied_by_parts(job, vault, parts).await?[task.index as usize])
        };
        let mappers = 0..pipeline.stage(0).tasks;
        let due =
            stream::iter(mappers.clone()).map(implied_by).buffered(MAPPERS_AT_ONCE).try_collect::<Vec<_>>();
        let (due, found) = tokio::try_join!(due, tally_each(attempt, vault, inputs.clone()))?;
        Ok(Some(mappers.filter(|&at| found[at as usize] != Some(due[at as usize])).collect()))
    }
}

/// `None` for each piece that is malformed.
async fn tally_each(attempt: &Attempt, vault: &Vault, inputs: Inputs) -> Result<Vec<Option<Tally>>, Error> {
    let (program, key, task) = (attempt.program().await?, vault.tally_key(), attempt.assignment().task);
    let tallying = attempt.compute(move |_| {
        let seal = seal_of(&*program)?;
        let tally = |piece| match seal.tally_input(&key, task, piece) {
            Ok(tally) => Ok(Some(tally)),
            Err(Fault::Rejected(_)) => Ok(None),
            Err(Fault::Local(cause)) => Err(cause.into()),
        };
        inputs.pieces.iter().map(tally).collect()
    });
    tallying.await?
}
