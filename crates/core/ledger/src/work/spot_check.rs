//! Spot checks of mappers, before any reducer is told where their outputs are.
//!
//! One mapper that spoils every piece breaks every seal, and the whole shuffle has to be merged again. An auditor
//! would see that only by reading the whole split, and might be a colluder. But the notaries know what each piece must
//! tally to, so one of them tallies a few, drawn after the commitment. A wide lie fails, and a narrow one that
//! passes costs only its own few reducers. Like an audit, a pass proves nothing.

use assay_commitment::Root;
use assay_dataflow::{ProofMethod, TaskId};

use super::Work;
use crate::{AuditPolicy, Job, Outcome, SealState, SpotCheck};

impl Job {
    /// Whether the task's readers may be told of its output. One that would convict nobody has to be sealed first.
    pub fn is_cleared(&self, id: TaskId) -> bool {
        let is_in_doubt = self.is_unsigned(id) && self.task(id).seal != SealState::Holds;
        !self.lacks_spot_check(id) && !is_in_doubt
    }

    fn lacks_spot_check(&self, id: TaskId) -> bool {
        let task = self.task(id);
        let is_checked = self.audits == AuditPolicy::Weighted
            && self.pipeline.stage(id.stage).proof_method == ProofMethod::NextSeal;
        is_checked && !task.adjudicated && task.spot_check != SpotCheck::Passed
    }

    /// Whether a notary should spot-check the task's output now.
    pub fn awaits_spot_check(&self, id: TaskId) -> bool {
        self.task(id).is_readable() && !self.task(id).disputed && self.lacks_spot_check(id)
    }
}

impl Work<'_> {
    /// A failure convicts nobody. It has a notary run the task.
    pub fn spot_checked(&mut self, id: TaskId, root: Root, passed: bool) -> Outcome {
        if self.job.task(id).root() != Some(root) || !self.job.awaits_spot_check(id) {
            return Outcome::Stale;
        }
        self.update(id, |task| {
            task.spot_check = if passed { SpotCheck::Passed } else { SpotCheck::Failed };
            task.disputed = !passed;
        });
        Outcome::Done
    }
}
