//! Which jobs the leader has memory for. A task takes it 300 bytes once its job is active, and 1.4 kB when it has run.
//!
//! The ledger accepts several times more. The jobs that do not fit have no state here, and begin in the order of their
//! submission as others end. Only a submitter's first few small jobs pass them.

use std::collections::BTreeMap;

use assay_dataflow::JobId;
use assay_ledger::Job;

use crate::params::{ACTIVE_TASKS_ASSURED, ACTIVE_TASKS_MAX, ACTIVE_TASKS_OF_SUBMITTER_MAX};

/// The tasks of the active jobs, and the jobs that wait for room.
#[derive(Default)]
pub(crate) struct TaskRoom {
    taken: BTreeMap<JobId, (Account, u64)>,
    sums: BTreeMap<Account, u64>,
    /// The sum of all [`Account::Shared`].
    shared: u64,
    /// By [`Job::number`]. With each goes its submitter, if only their own jobs are in its way.
    deferred: BTreeMap<u64, (JobId, Option<String>)>,
}

/// The two kinds of room that each submitter has.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Account {
    Assured(String),
    Shared(String),
}

impl TaskRoom {
    /// Takes room for a job, or notes that it waits. One that has room keeps it, unless it has grown at its acknowledgement.
    pub fn take(&mut self, job: &Job) -> bool {
        let (owner, tasks) = (job.owner_name(), job.progress.tasks);
        if self.taken.get(&job.id).is_some_and(|&(_, taken)| taken >= tasks || job.is_open()) {
            return true;
        }
        self.release(job.id);
        let [assured, shared] = [Account::Assured, Account::Shared].map(|kind| kind(owner.into()));
        let with_job = |account| self.sums.get(account).unwrap_or(&0) + tasks;
        let is_assured = with_job(&assured) <= ACTIVE_TASKS_ASSURED;
        // A job from format 2 may be larger than any limit, and runs alone.
        let is_over_own_limit = with_job(&shared) > ACTIVE_TASKS_OF_SUBMITTER_MAX.max(tasks);
        let is_grid_full = self.shared + tasks > ACTIVE_TASKS_MAX.max(tasks);
        let earlier = || self.deferred.range(..job.number).map(|(_, (_, hindered_by))| hindered_by);
        let awaits_own = is_over_own_limit || earlier().any(|it| it.as_deref() == Some(owner));
        if !is_assured && (awaits_own || is_grid_full || earlier().any(Option::is_none)) {
            self.deferred.insert(job.number, (job.id, awaits_own.then(|| owner.into())));
            return false;
        }
        let account = if is_assured { assured } else { shared };
        self.shared += if is_assured { 0 } else { tasks };
        *self.sums.entry(account.clone()).or_default() += tasks;
        self.taken.insert(job.id, (account, tasks));
        true
    }

    /// Frees a job's room, or ends its wait.
    pub fn release(&mut self, job: JobId) {
        self.deferred.retain(|_, &mut (other, _)| other != job);
        let Some((account, tasks)) = self.taken.remove(&job) else { return };
        self.shared -= if matches!(account, Account::Shared(_)) { tasks } else { 0 };
        let sum = self.sums.entry(account.clone()).or_default();
        *sum -= tasks;
        if *sum == 0 {
            self.sums.remove(&account);
        }
    }

    /// The jobs that there was no room for, oldest first.
    pub fn take_deferred(&mut self) -> impl Iterator<Item = JobId> + use<> {
        std::mem::take(&mut self.deferred).into_values().map(|(job, _)| job)
    }
}
