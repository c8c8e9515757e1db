//! The scheduler's commands into the log, in order, and their outcomes back.
//!
//! One batch is on its way at a time, and the next is whatever piled up meanwhile. The queues need no bound of
//! their own: the scheduler has at most one proposal open for each attempt, draw or audit.

use assay_ledger::{Command, Outcome};
use assay_schedule::Proposal;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender};

use crate::shared::Shared;

/// An answer is about 400 bytes. At 10 ms a commit, this allows 200,000 commands a second.
const BATCH_COMMANDS_MAX: usize = 2048;
/// Far below what the log takes, even with one more command of the largest size.
const BATCH_BYTES: usize = 1 << 20;

pub(super) type Decisions = Vec<(Proposal, Option<Outcome>)>;

pub(super) async fn run(
    shared: &Shared,
    mut queue: UnboundedReceiver<(Proposal, Command)>,
    decided: UnboundedSender<Decisions>,
) {
    while let Some(first) = queue.recv().await {
        let ((proposals, commands), bytes) = fill_batch(first, &mut queue);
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

fn fill_batch(
    first: (Proposal, Command),
    queue: &mut UnboundedReceiver<(Proposal, Command)>,
) -> ((Vec<Proposal>, Vec<Command>), usize) {
    let size = |command: &Command| postcard::experimental::serialized_size(command).unwrap_or(0);
    let (mut bytes, mut batch) = (size(&first.1), vec![first]);
    while batch.len() < BATCH_COMMANDS_MAX
        && bytes < BATCH_BYTES
        && let Ok(next) = queue.try_recv()
    {
        bytes += size(&next.1);
        batch.push(next);
    }
    (batch.into_iter().unzip(), bytes)
}
