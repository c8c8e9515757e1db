//! A second holder for each mapper's output, while a shuffle ends on a fleet that is losing workers.
//!
//! The last reducers are repairs, and each needs every mapper. An output with one holder is out of reach from that
//! holder's death until the death is noticed and the mapper has run again. Among hundreds of such outputs, one always
//! is. Audits give each a second holder to begin with, and this keeps it so. Nothing waits for a spare.

use assay_dataflow::TaskId;
use assay_ledger::{AuditPolicy, Job};

use crate::Scheduler;

impl Scheduler {
    /// Only a first stage has spares, since its input is always there to make them from.
    pub(crate) fn needs_spare(&self, job: &Job, id: TaskId) -> bool {
        let board = &self.boards[&job.id];
        let is_policy = id.stage == 0 && job.audits == AuditPolicy::Weighted;
        let has_auditor = || !job.task(id).auditors.is_empty() || job.auditors_owed(id).is_some();
        is_policy
            && board.stage(id.stage).is_ending
            && board.crew.has_churn()
            && board.slot(id).available
            && self.is_wanted(job, id)
            && self.holders(job, id).count() == 1
            && !has_auditor()
    }

    /// Outputs that are really lost go first. After a storm they would share the notaries' links with many more spares.
    pub(crate) fn spare_must_wait(&self, job: &Job, id: TaskId) -> bool {
        let board = &self.boards[&job.id];
        board.slot(id).is_held && !board.stage(id.stage).outlook.all_available
    }
}
