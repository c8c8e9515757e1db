//! Which workers hold copies of the mappers' input, and which copies are on their way.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use assay_commitment::NodeId;
use assay_dataflow::JobId;
use assay_ledger::UnixTime;
use assay_protocol::AttemptId;

use crate::params::SPLIT_HOLDERS_REMEMBERED;

/// The parts that one mapper reads: its job, and its index.
pub(crate) type Split = (JobId, u32);

/// The copies of every active job's splits.
#[derive(Default)]
pub(crate) struct SplitCopies {
    /// Oldest first. A worker that has left stays listed, since it may come back with its disk.
    holders: BTreeMap<Split, Vec<NodeId>>,
    /// The same, with each copy's size.
    by_worker: BTreeMap<NodeId, BTreeMap<Split, u64>>,
    pub transfers: BTreeMap<AttemptId, SplitTransfer>,
    /// How many transfers of a split have failed since the last that ended well.
    pub failures: BTreeMap<Split, u32>,
    /// The place, among the eligible accounts, of the next to be offered a copy.
    pub next_account: usize,
}

/// A copy that has been ordered, and has not arrived.
pub(crate) struct SplitTransfer {
    pub split: Split,
    pub worker: NodeId,
    /// The holders that it may ask, the first of them first.
    pub sources: Vec<NodeId>,
    pub due: Duration,
    pub capability_expires: UnixTime,
}

impl SplitCopies {
    /// They need not be here.
    pub fn holders(&self, split: Split) -> &[NodeId] {
        self.holders.get(&split).map_or(&[], Vec::as_slice)
    }

    /// Each split that a worker holds, with its size.
    pub fn of_worker(&self, worker: NodeId) -> impl Iterator<Item = (Split, u64)> + Clone {
        self.by_worker.get(&worker).into_iter().flatten().map(|(&split, &bytes)| (split, bytes))
    }

    /// If the list is full, the holder that has been on it longest without being here makes room.
    pub fn add(&mut self, split: Split, worker: NodeId, bytes: u64, is_here: impl Fn(NodeId) -> bool) {
        self.remove(split, worker);
        let holders = self.holders(split);
        if holders.len() >= SPLIT_HOLDERS_REMEMBERED {
            self.remove(split, holders.iter().copied().find(|&it| !is_here(it)).unwrap_or(holders[0]));
        }
        self.holders.entry(split).or_default().push(worker);
        self.by_worker.entry(worker).or_default().insert(split, bytes);
    }

    fn remove(&mut self, split: Split, worker: NodeId) {
        self.retain_of(worker, |other| other != split);
    }

    /// Forgets a worker's copies, but for those that it `has`.
    pub fn retain_of(&mut self, worker: NodeId, has: impl Fn(Split) -> bool) {
        let Some(splits) = self.by_worker.get_mut(&worker) else { return };
        for (split, _) in splits.extract_if(.., |&split, _| !has(split)) {
            self.holders.entry(split).and_modify(|holders| holders.retain(|&it| it != worker));
        }
        if splits.is_empty() {
            self.by_worker.remove(&worker);
        }
    }

    pub fn forget_job(&mut self, job: JobId) {
        let splits = (job, 0)..=(job, u32::MAX);
        let holders = self.holders.extract_if(splits.clone(), |_, _| true).flat_map(|(_, holders)| holders);
        for worker in holders.collect::<BTreeSet<_>>() {
            self.retain_of(worker, |(of, _)| of != job);
        }
        self.failures.extract_if(splits, |_, _| true).for_each(drop);
        self.transfers.retain(|_, transfer| transfer.split.0 != job);
    }
}
