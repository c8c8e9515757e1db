//! Which workers hold a job's attachments ahead of the tasks that read them.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use assay_commitment::NodeId;
use assay_dataflow::JobId;
use assay_protocol::AttemptId;

/// Every open prefetch, and where each job's attachments are as a result.
#[derive(Default)]
pub(crate) struct Prefetches {
    /// For uploads that are still open, and for the jobs that they have become.
    pub inputs: BTreeMap<JobId, PrefetchedInput>,
    leases: BTreeMap<AttemptId, PrefetchLease>,
    by_worker: BTreeSet<(NodeId, AttemptId)>,
    /// The leases whose bytes have not all arrived.
    under_way: BTreeSet<AttemptId>,
}

/// One prefetch, from when it is ordered until the worker may delete what it fetched.
#[derive(Clone, Copy)]
pub(crate) struct PrefetchLease {
    pub job: JobId,
    pub bytes: u64,
    pub worker: NodeId,
    /// The worker that it was told to fetch from, if not a notary.
    pub source: Option<NodeId>,
    pub started: Duration,
}

/// Where one job's attachments are, besides on the notaries.
pub(crate) struct PrefetchedInput {
    /// When this leader first heard of the upload, and when it last heard of a new part.
    pub first_seen: Duration,
    pub last_saved: Duration,
    /// Workers that have prefetched the attachments, or have run one of the job's tasks.
    pub attachment_holders: BTreeSet<NodeId>,
    /// The place, among the eligible accounts, of the next to be offered a prefetch.
    pub next_account: usize,
}

impl Prefetches {
    pub fn input_mut(&mut self, job: JobId, now: Duration) -> &mut PrefetchedInput {
        self.inputs.entry(job).or_insert_with(|| PrefetchedInput {
            first_seen: now,
            last_saved: now,
            attachment_holders: BTreeSet::new(),
            // A job's id is random, so no account can arrange to be first.
            next_account: job.0 as u32 as usize,
        })
    }

    pub fn get(&self, id: AttemptId) -> Option<&PrefetchLease> {
        self.leases.get(&id)
    }

    pub fn of_worker(&self, worker: NodeId) -> impl Iterator<Item = (AttemptId, &PrefetchLease)> + Clone {
        let ids = self.by_worker.range((worker, AttemptId(0))..=(worker, AttemptId(u64::MAX)));
        ids.map(|&(_, id)| (id, &self.leases[&id]))
    }

    pub fn of_job(&self, job: JobId) -> Vec<AttemptId> {
        self.leases.iter().filter(|(_, lease)| lease.job == job).map(|(&id, _)| id).collect()
    }

    pub fn under_way(&self) -> impl Iterator<Item = (AttemptId, &PrefetchLease)> + Clone {
        self.under_way.iter().map(|&id| (id, &self.leases[&id]))
    }

    pub fn is_under_way(&self, id: AttemptId) -> bool {
        self.under_way.contains(&id)
    }

    /// Records a prefetch: a new one, or one that a worker brings from an earlier leader.
    pub fn begin(&mut self, id: AttemptId, lease: PrefetchLease) {
        self.input_mut(lease.job, lease.started);
        self.leases.insert(id, lease);
        self.by_worker.insert((lease.worker, id));
        self.under_way.insert(id);
    }

    /// The worker says that it has all the bytes, and is a holder from now on.
    pub fn complete(&mut self, id: AttemptId) {
        let Some(lease) = self.leases.get(&id).filter(|_| self.under_way.remove(&id)) else { return };
        self.inputs.entry(lease.job).and_modify(|input| _ = input.attachment_holders.insert(lease.worker));
    }

    /// Forgets a lease.
    pub fn end(&mut self, id: AttemptId) -> Option<PrefetchLease> {
        let lease = self.leases.remove(&id)?;
        self.by_worker.remove(&(lease.worker, id));
        self.under_way.remove(&id);
        self.inputs.entry(lease.job).and_modify(|input| _ = input.attachment_holders.remove(&lease.worker));
        Some(lease)
    }

    /// Forgets all about a job, and returns the leases that this ends.
    pub fn forget_job(&mut self, job: JobId) -> Vec<(AttemptId, PrefetchLease)> {
        if self.inputs.remove(&job).is_none() {
            return Vec::new();
        }
        self.of_job(job).into_iter().filter_map(|id| Some((id, self.end(id)?))).collect()
    }
}
