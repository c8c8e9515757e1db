//! The scheduler's commands into the log, in order, and their outcomes back.
//!
//! One batch is on its way at a time, and the next is whatever piled up meanwhile. A trickle is gathered a little
//! longer, but the first command after a lull never waits. The queues need no bound of their own: the scheduler has
//! at most one proposal open for each attempt, draw or audit.

use assay_ledger::{Command, Outcome};
use assay_scheduler::ProposalId;
use tokio::{
    sync::mpsc::{UnboundedReceiver, UnboundedSender},
    time::{Instant, timeout_at},
};

use crate::{params::PROPOSAL_GAP, shared::Shared};

/// An answer is about 400 bytes. At 10 ms a commit, this allows 200,000 commands a second.
const BATCH_COMMANDS_MAX: usize = 2048;
/// Far below what the log takes, even with one more command of the largest size.
const BATCH_BYTES: usize = 1 << 20;
/// A commit costs three coordinators milliseconds of CPU, however little it holds. So batches smaller than this
/// start at least `PROPOSAL_GAP` apart. The bound on size keeps the gap from slowing a grid whose tasks are very short.
const FEW_COMMANDS: usize = 32;

pub(super) type Decisions = Vec<(ProposalId, Option<Outcome>)>;

pub(super) async fn run(
    shared: &Shared,
    mut queue: UnboundedReceiver<(ProposalId, Command)>,
    decided: UnboundedSender<Decisions>,
) {
    let mut not_before = Instant::now();
    while let Some(first) = queue.recv().await {
        let ((proposals, commands), bytes) = fill_batch(first, &mut queue, not_before).await;
        not_before = Instant::now() + PROPOSAL_GAP;
        let outcomes = shared.replica.propose_many(commands).await;
        match &outcomes {
            Ok(outcomes) => {
                shared.metrics.proposals.inc_by(outcomes.len() as u64);
                shared.metrics.proposal_bytes.inc_by(bytes as u64);
            }
            Err(why) => tracing::warn!(%why, commands = proposals.len(), "the log did not confirm a batch"),
        }
        let mut outcomes = outcomes.into_iter().flatten();
        let _ = decided.send(proposals.into_iter().map(|proposal| (proposal, outcomes.next())).collect());
    }
}

async fn fill_batch(
    first: (ProposalId, Command),
    queue: &mut UnboundedReceiver<(ProposalId, Command)>,
    not_before: Instant,
) -> ((Vec<ProposalId>, Vec<Command>), usize) {
    let size = |command: &Command| postcard::experimental::serialized_size(command).unwrap_or(0);
    let (mut bytes, mut batch) = (size(&first.1), vec![first]);
    while batch.len() < BATCH_COMMANDS_MAX && bytes < BATCH_BYTES {
        let may_wait = batch.len() < FEW_COMMANDS && Instant::now() < not_before;
        let next = match queue.try_recv() {
            Err(_) if may_wait => timeout_at(not_before, queue.recv()).await.ok().flatten(),
            next => next.ok(),
        };
        let Some(next) = next else { break };
        bytes += size(&next.1);
        batch.push(next);
    }
    (batch.into_iter().unzip(), bytes)
}
