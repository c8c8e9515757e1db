//! Who fetches a program's large attachments (a user's modules and side inputs) while the job's input is being uploaded.
//!
//! Every task needs them, and the notaries' link would be what all wait for. So **they go to one idle worker, and each worker
//! that has them passes them on.**
//!
//! A prefetch is only a hint. Nothing waits for one, every byte is checked against its hash, and the notaries still have
//! everything. It earns a worker no task either.
//!
//! A *lease* is the leader's record of one prefetch, from its order until the worker may delete the bytes. It is *under
//! way* until they have arrived. [`SlotPool::Narrow`] is the workers' pool for tasks that do not read across a shuffle.
//!
//! These functions only answer questions. `step::prefetch` acts on the answers, and offers each prefetch to the accounts
//! in turn.

use std::ops::Bound;

use assay_commitment::{NodeId, PieceRef};
use assay_dataflow::{JobId, Pipeline};
use assay_ledger::Upload;
use assay_protocol::is_shared_attachment;

use crate::{
    params::{OVERDUE_MIN, PREFETCH_AFTER, PREFETCHES_PER_NOTARY, PREFETCHES_PER_WORKER, SPARE_DISK_ONE_IN},
    state::{RunnerState, SlotPool, State},
};

/// The next thing that a worker should prefetch.
pub(crate) struct PrefetchOrder {
    pub names: Vec<PieceRef>,
    /// The worker to fetch them from, if not a notary.
    pub source: Option<NodeId>,
}

impl PrefetchOrder {
    pub fn bytes(&self) -> u64 {
        total_bytes(&self.names)
    }
}

/// The attachments that workers pass to each other.
pub(crate) fn shared_attachments(pipeline: &Pipeline) -> Vec<PieceRef> {
    pipeline.program.attachments.iter().copied().filter(is_shared_attachment).collect()
}

/// The sum of the sizes. It saturates, since the sizes in a draft are whatever the submitter claims.
pub(crate) fn total_bytes(names: &[PieceRef]) -> u64 {
    names.iter().fold(0, |sum, name| name.bytes.saturating_add(sum))
}

/// How many more prefetches may start in the whole grid. One that has been under way for [`OVERDUE_MIN`] no
/// longer counts, so workers that stall cannot block the rest.
pub(crate) fn room(state: &State) -> usize {
    let active = state.prefetches.under_way().filter(|(_, it)| state.now < it.started + OVERDUE_MIN);
    let notaries = state.fleet.notaries().filter(|runner| runner.serves(SlotPool::Notary)).count();
    (PREFETCHES_PER_NOTARY * notaries).saturating_sub(active.count())
}

/// The upload's attachments, if more workers will need them and a holder is free to send them. Each holder serves one
/// worker at a time, so their number doubles with each round, and the notaries send only the first copy.
pub(crate) fn next_attachments(state: &State, upload: &Upload) -> Option<PrefetchOrder> {
    let (input, names) = (state.prefetches.inputs.get(&upload.job)?, shared_attachments(&upload.draft));
    if names.is_empty() || !has_lasted(state, upload.job) {
        return None;
    }
    let under_way = state.prefetches.under_way().map(|(_, lease)| lease);
    let mut sending: Vec<_> = under_way.filter(|it| it.job == upload.job).map(|lease| lease.source).collect();
    sending.sort();
    let source =
        input.attachment_holders.iter().copied().find(|&it| sending.binary_search(&Some(it)).is_err());
    let copies = input.attachment_holders.len() + sending.len();
    let widest = upload.draft.stages.iter().map(|stage| stage.tasks as usize).max()?;
    (copies < widest && (source.is_some() || copies == 0)).then_some(PrefetchOrder { names, source })
}

/// Whether the upload has gone on long enough to be worth prefetching. One that is over in a moment would gain nothing.
fn has_lasted(state: &State, job: JobId) -> bool {
    state.prefetches.inputs.get(&job).is_some_and(|input| state.now >= input.first_seen + PREFETCH_AFTER)
}

/// Whether a worker is idle, with no attempt or prefetch under way, has room for `wanted`, and does not have it yet.
pub(crate) fn may_take(state: &State, job: JobId, wanted: &PrefetchOrder, worker: &RunnerState) -> bool {
    let mut leases = state.prefetches.of_worker(worker.id());
    let bytes = leases.clone().fold(wanted.bytes(), |sum, (_, lease)| lease.bytes.saturating_add(sum));
    worker.serves(SlotPool::Narrow)
        && !state.fleet.is_blamed(worker.id())
        && worker.is_connectable()
        && worker.attempts.is_empty()
        && bytes <= worker.free_disk_bytes() / SPARE_DISK_ONE_IN
        && leases.clone().count() < PREFETCHES_PER_WORKER
        && leases.all(|(id, it)| !state.prefetches.is_under_way(id) && it.job != job)
}

/// The workers that have a job's attachments, in an order that spreads readers over them. There are none to name if the
/// reader is one of them.
pub(crate) fn attachment_holders(state: &State, job: JobId, reader: NodeId) -> impl Iterator<Item = NodeId> {
    let holders = state.prefetches.inputs.get(&job).map(|input| &input.attachment_holders);
    let holders = holders.filter(|holders| !holders.contains(&reader)).into_iter();
    holders
        .flat_map(move |it| it.range((Bound::Excluded(reader), Bound::Unbounded)).chain(it.range(..reader)))
        .copied()
}
