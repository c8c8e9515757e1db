//! Who fetches a job's input while it is still being uploaded, and how its tasks then find it.
//!
//! During an upload the notaries' outbound link and the whole fleet are idle, and afterwards that link is what every task
//! waits for. So **each part goes to one idle worker as soon as it is saved,** and the tasks read it from there. Large
//! attachments (a user's modules and side inputs) go to one worker, and each worker that has them passes them on.
//!
//! A prefetch is only a hint. Nothing waits for one, every byte is checked against its hash, and the notaries still have
//! everything. Holding a part earns a worker no task either: it only decides which task the worker gets in its turn.
//!
//! A *lease* is the leader's record of one prefetch, from its order until the worker may delete the bytes. It is *under
//! way* until they have arrived. [`SlotPool::Narrow`] is the workers' pool for tasks that do not read across a shuffle,
//! which includes all that read the input.
//!
//! These functions only answer questions. `step::prefetch` acts on the answers, and offers each prefetch to the accounts
//! in turn.

use std::{collections::BTreeMap, ops::Bound};

use assay_commitment::{NodeId, PieceRef};
use assay_dataflow::{JobId, Pipeline, TaskId};
use assay_ledger::{Job, Upload};
use assay_protocol::{AttemptKind, PrefetchItem, is_shared_attachment};

use crate::{
    params::{
        CANDIDATES_MAX, PREFETCH_ACTIVE_FOR, PREFETCH_AFTER, PREFETCH_DISK_ONE_IN, PREFETCHES_PER_NOTARY,
        PREFETCHES_PER_WORKER, WORKERS_PER_MAPPER_TO_SPARE,
    },
    state::{Queued, RunnerState, SlotPool, State},
};

/// The next thing that a worker should prefetch.
pub(crate) struct PrefetchOrder {
    pub item: PrefetchItem,
    pub names: Vec<PieceRef>,
    /// The worker to fetch it from, if not a notary.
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

/// How many more prefetches may start in the whole grid. One that has been under way for [`PREFETCH_ACTIVE_FOR`] no
/// longer counts, so workers that stall cannot block the rest.
pub(crate) fn room(state: &State) -> usize {
    let active = state.prefetches.under_way().filter(|(_, it)| state.now < it.started + PREFETCH_ACTIVE_FOR);
    (PREFETCHES_PER_NOTARY * serving(state, SlotPool::Notary)).saturating_sub(active.count())
}

/// How many runners take this kind of work. It visits them all.
pub(crate) fn serving(state: &State, pool: SlotPool) -> usize {
    state.fleet.iter().filter(|runner| runner.serves(pool)).count()
}

/// The upload's next part, if one is worth prefetching in a fleet of this many workers.
///
/// A mapper reads a prefetched part either from its own disk or over the holder's uplink. In a fleet that is not much
/// larger than the shuffle, the shuffle needs every uplink. A part is then of use only to a mapper that runs where
/// it lies, so no more parts are prefetched than there are mappers. They are simply the first to be saved, and two may
/// turn out to belong to one mapper: which mapper reads which part is not known until the upload has ended.
pub(crate) fn next_part(state: &State, upload: &Upload, workers: usize) -> Option<PrefetchOrder> {
    let (input, stage) = (state.prefetches.inputs.get(&upload.job)?, upload.draft.input_stage());
    let mappers = upload.draft.stage(stage).tasks as usize;
    let are_uplinks_scarce =
        upload.draft.shuffled_to(stage).is_some() && workers < WORKERS_PER_MAPPER_TO_SPARE * mappers;
    // `waiting` has the saved parts that no worker has been given.
    let given = input.parts.len().saturating_sub(input.waiting.len());
    let part = *input.waiting.front().filter(|_| !are_uplinks_scarce || given < mappers)?;
    has_lasted(state, upload.job).then(|| PrefetchOrder {
        item: PrefetchItem::Part(part),
        names: vec![part],
        source: None,
    })
}

/// The upload's attachments, if more workers will need them and a holder is free to send them. Each holder serves one
/// worker at a time, so their number doubles with each round, and the notaries send only the first copy.
pub(crate) fn next_attachments(state: &State, upload: &Upload) -> Option<PrefetchOrder> {
    let (input, names) = (state.prefetches.inputs.get(&upload.job)?, shared_attachments(&upload.draft));
    if names.is_empty() || !has_lasted(state, upload.job) {
        return None;
    }
    let under_way = state.prefetches.under_way().map(|(_, lease)| lease);
    let mut sending: Vec<_> = under_way
        .filter(|it| (it.job, it.item) == (upload.job, PrefetchItem::Attachments))
        .map(|lease| lease.source)
        .collect();
    sending.sort();
    let source =
        input.attachment_holders.iter().copied().find(|&it| sending.binary_search(&Some(it)).is_err());
    let copies = input.attachment_holders.len() + sending.len();
    let widest = upload.draft.stages.iter().map(|stage| stage.tasks as usize).max()?;
    (copies < widest && (source.is_some() || copies == 0)).then_some(PrefetchOrder {
        item: PrefetchItem::Attachments,
        names,
        source,
    })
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
        && !worker.is_on_probation
        && worker.is_connectable()
        && worker.attempts.is_empty()
        && bytes <= worker.free_disk_bytes() / PREFETCH_DISK_ONE_IN
        && leases.clone().count() < PREFETCHES_PER_WORKER
        && leases
            .all(|(id, it)| !state.prefetches.is_under_way(id) && (it.job, it.item) != (job, wanted.item))
}

/// The task to give a worker that has been chosen for `head`, the entry of the job's queue that is being placed.
///
/// First tries in the first stage are interchangeable. So the worker gets the one of which it has prefetched the most, or
/// failing that, one whose parts nobody has prefetched. Hadoop picks a map task for a free node in the same way. If that
/// is another task, `head` stays in the queue.
pub(crate) fn most_local(state: &State, job: &Job, head: Queued, worker: NodeId) -> Queued {
    let is_like_head = |it: &Queued| {
        it.is_routine && it.kind == AttemptKind::Produce && it.task.stage == job.pipeline.input_stage()
    };
    let input = state.prefetches.inputs.get(&job.id).filter(|it| is_like_head(&head) && !it.parts.is_empty());
    let Some(input) = input else { return head };
    let queue = &state.jobs[&job.id].queues[SlotPool::Narrow as usize];

    let mut local_bytes = BTreeMap::<TaskId, u64>::new();
    for (_, lease) in state.prefetches.of_worker(worker).filter(|(_, lease)| lease.job == job.id) {
        if let PrefetchItem::Part(part) = lease.item
            && let Some(&task) =
                input.readers.get(&part).filter(|&&task| queue.contains(&head.with_task(task)))
        {
            *local_bytes.entry(task).or_default() += part.bytes;
        }
    }
    let is_unheld = |it: &&Queued| {
        let mut parts = job.pipeline.reads(it.task).producers;
        parts.all(|part| state.prefetches.holder(job.id, job.parts[part as usize]).is_none())
    };
    let unheld = || queue.iter().take(CANDIDATES_MAX).filter(|it| is_like_head(it)).find(is_unheld).copied();
    let local = local_bytes.into_iter().max_by_key(|&(_, bytes)| bytes);
    local.map(|(task, _)| head.with_task(task)).or_else(unheld).unwrap_or(head)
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
