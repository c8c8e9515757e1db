//! Which workers hold a job's parts and attachments ahead of the tasks that read them.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use assay_commitment::{NodeId, PieceRef};
use assay_dataflow::{JobId, TaskId};
use assay_ledger::Job;
use assay_protocol::{AttemptId, PrefetchItem};

/// Every open prefetch, and where each job's input is as a result.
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
    pub item: PrefetchItem,
    pub bytes: u64,
    pub worker: NodeId,
    /// The worker that it was told to fetch from, if not a notary.
    pub source: Option<NodeId>,
    pub started: Duration,
}

/// Where one job's input is, besides on the notaries.
pub(crate) struct PrefetchedInput {
    /// When this leader first heard of the upload, and when it last heard of a new part.
    pub first_seen: Duration,
    pub last_saved: Duration,
    /// Every part that it has heard of, and the worker that has all of it, if any.
    pub parts: BTreeMap<PieceRef, Option<NodeId>>,
    /// Saved parts that no worker has been given, the oldest first.
    pub waiting: VecDeque<PieceRef>,
    /// Workers that have prefetched the attachments, or have run one of the job's tasks.
    pub attachment_holders: BTreeSet<NodeId>,
    /// The place, among the eligible accounts, of the next to be offered a prefetch.
    pub next_account: usize,
    /// The task that reads each part. It is empty until the job is acknowledged.
    pub readers: BTreeMap<PieceRef, TaskId>,
}

impl PrefetchedInput {
    /// Records which task reads each part, unless that is known already.
    pub fn learn_readers(&mut self, job: &Job) {
        if self.readers.is_empty() {
            let stage = job.pipeline.input_stage();
            for task in (0..job.pipeline.stage(stage).tasks).map(|index| TaskId::new(stage, index)) {
                let parts = job.pipeline.reads(task).producers;
                self.readers.extend(parts.map(|part| (job.parts[part as usize], task)));
            }
        }
    }
}

impl Prefetches {
    pub fn input_mut(&mut self, job: JobId, now: Duration) -> &mut PrefetchedInput {
        self.inputs.entry(job).or_insert_with(|| PrefetchedInput {
            first_seen: now,
            last_saved: now,
            parts: BTreeMap::new(),
            waiting: VecDeque::new(),
            attachment_holders: BTreeSet::new(),
            // A job's id is random, so no account can arrange to be first.
            next_account: job.0 as u32 as usize,
            readers: BTreeMap::new(),
        })
    }

    /// The worker that has prefetched this part.
    pub fn holder(&self, job: JobId, part: PieceRef) -> Option<NodeId> {
        *self.inputs.get(&job)?.parts.get(&part)?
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
        let input = self.input_mut(lease.job, lease.started);
        if let PrefetchItem::Part(part) = lease.item {
            input.parts.entry(part).or_default();
        }
        self.leases.insert(id, lease);
        self.by_worker.insert((lease.worker, id));
        self.under_way.insert(id);
    }

    /// The worker says that it has all the bytes, and is a holder from now on.
    pub fn complete(&mut self, id: AttemptId) {
        let Some(lease) = self.leases.get(&id).filter(|_| self.under_way.remove(&id)) else { return };
        let Some(input) = self.inputs.get_mut(&lease.job) else { return };
        match lease.item {
            PrefetchItem::Part(part) => _ = input.parts.insert(part, Some(lease.worker)),
            PrefetchItem::Attachments => _ = input.attachment_holders.insert(lease.worker),
        }
    }

    /// Forgets a lease. A part that is left without a holder waits for another.
    pub fn end(&mut self, id: AttemptId) -> Option<PrefetchLease> {
        let lease = self.leases.remove(&id)?;
        self.by_worker.remove(&(lease.worker, id));
        self.under_way.remove(&id);
        match (self.inputs.get_mut(&lease.job), lease.item) {
            (Some(input), PrefetchItem::Part(part)) => {
                let holder = input.parts.entry(part).or_default();
                holder.take_if(|holder| *holder == lease.worker);
                input.waiting.extend(holder.is_none().then_some(part));
            }
            (Some(input), PrefetchItem::Attachments) => _ = input.attachment_holders.remove(&lease.worker),
            (None, _) => {}
        }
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
