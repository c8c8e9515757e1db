//! Takes callers' proposals and reads to the leader, many in one message.
//!
//! No request is held back to fill a batch: a batch is whatever queued up while the earlier ones were in flight. A
//! proposal is sent again only when it surely never reached a log, so none is applied twice.

use std::sync::Arc;

use tokio::{
    sync::{mpsc, oneshot},
    task::JoinSet,
    time::{Instant, sleep_until, timeout_at},
};

use crate::{
    Leader, ProposeError, StateMachine,
    node::RaftNode,
    params::{DEPOSED_LEADER_GRACE, REQUEST_RETRY, REQUEST_TIMEOUT},
    recovery::LogPosition,
    transport::CallFailure,
    types::EncodedBatch,
    wire::{MESSAGE_BYTES, Reply, Request},
};

/// Callers beyond this wait to queue, within their timeout. It is one for each of 25,000 workers, and more.
pub const QUEUED_MAX: usize = 32_768;
/// Enough to keep the leader's disk, the network and the followers' disks all busy.
const IN_FLIGHT_MAX: usize = 8;

/// One caller's commands, waiting to be sent to the leader.
pub struct QueuedProposal {
    pub commands: EncodedBatch,
    pub deadline: Instant,
    pub outcomes: oneshot::Sender<Result<EncodedBatch, ProposeError>>,
}

/// A linearizable read that waits to be told how far the log must be applied. It is dropped if no leader could say.
pub type QueuedRead = oneshot::Sender<LogPosition>;

/// Takes from `queue` in batches, each up to a message's worth by `bytes`, and runs `handle` on a few at a time.
async fn in_batches<T, F: Future<Output = ()> + Send + 'static>(
    mut queue: mpsc::Receiver<T>,
    bytes: impl Fn(&T) -> usize,
    handle: impl Fn(Vec<T>) -> F,
) {
    let mut in_flight = JoinSet::new();
    while let Some(first) = queue.recv().await {
        if in_flight.len() >= IN_FLIGHT_MAX {
            in_flight.join_next().await;
        }
        let (mut total, mut batch) = (bytes(&first), vec![first]);
        while total < MESSAGE_BYTES
            && let Ok(next) = queue.try_recv()
        {
            total += bytes(&next);
            batch.push(next);
        }
        in_flight.spawn(handle(batch));
    }
}

impl<M: StateMachine> RaftNode<M> {
    pub async fn forward_proposals(self: Arc<Self>, queue: mpsc::Receiver<QueuedProposal>) {
        in_batches(queue, |proposal| proposal.commands.bytes(), |batch| self.clone().propose(batch)).await;
    }

    pub async fn forward_reads(self: Arc<Self>, queue: mpsc::Receiver<QueuedRead>) {
        in_batches(queue, |_| size_of::<QueuedRead>(), |batch| self.clone().locate(batch)).await;
    }

    async fn propose(self: Arc<Self>, mut batch: Vec<QueuedProposal>) {
        loop {
            let now = Instant::now();
            for late in batch.extract_if(.., |proposal| proposal.deadline <= now) {
                let _ = late.outcomes.send(Err(self.unavailable().into()));
            }
            let Some(first) = batch.iter().map(|proposal| proposal.deadline).min() else { return };
            let Some(leader) = self.await_leader(first).await else { continue };
            let commands =
                EncodedBatch(batch.iter().flat_map(|proposal| proposal.commands.0.clone()).collect());
            let count = commands.0.len();
            match self
                .ask(leader, Request::Propose(commands), first.max(Instant::now() + REQUEST_TIMEOUT / 2))
                .await
            {
                Ok(Reply::Outcomes(outcomes)) if outcomes.0.len() == count => return share(outcomes, batch),
                Ok(Reply::Refused) | Err(CallFailure::NotSent) => {
                    sleep_until(first.min(Instant::now() + REQUEST_RETRY)).await
                }
                _ => break,
            }
        }
        for proposal in batch {
            let _ = proposal.outcomes.send(Err(ProposeError::Unknown));
        }
    }

    /// Every read in the batch began before the leader is asked, so one answer serves them all.
    async fn locate(self: Arc<Self>, batch: Vec<QueuedRead>) {
        while batch.iter().any(|read| !read.is_closed()) {
            let Some(leader) = self.await_leader(Instant::now() + REQUEST_RETRY).await else { continue };
            if let Ok(Reply::Position(at)) =
                self.ask(leader, Request::ReadIndex, Instant::now() + REQUEST_TIMEOUT / 2).await
            {
                return batch.into_iter().for_each(|read| _ = read.send(at));
            }
            tokio::time::sleep(REQUEST_RETRY).await;
        }
    }

    async fn await_leader(&self, deadline: Instant) -> Option<Leader> {
        let mut leader = self.leader.subscribe();
        *timeout_at(deadline, leader.wait_for(Option::is_some)).await.ok()?.ok()?
    }

    /// Gives up soon after the leader is replaced: a dead one would keep us waiting until the deadline.
    async fn ask(&self, leader: Leader, request: Request, deadline: Instant) -> Result<Reply, CallFailure> {
        let replaced = async {
            let _ = self.leader.subscribe().wait_for(|now| *now != Some(leader)).await;
            tokio::time::sleep(DEPOSED_LEADER_GRACE).await;
        };
        tokio::select! {
            biased;
            reply = self.call(leader.member_id, request, deadline - Instant::now()) => reply,
            () = replaced => Err(CallFailure::NoReply),
        }
    }
}

fn share(outcomes: EncodedBatch, batch: Vec<QueuedProposal>) {
    let mut outcomes = outcomes.0.into_iter();
    for proposal in batch {
        let theirs = outcomes.by_ref().take(proposal.commands.0.len()).collect();
        let _ = proposal.outcomes.send(Ok(EncodedBatch(theirs)));
    }
}
