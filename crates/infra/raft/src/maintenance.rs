//! A member's background tasks: ending its recovery, announcing the leader, and compacting the log.

use std::time::Duration;

use openraft::{ServerState, async_runtime::WatchReceiver};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    Leader, StateMachine,
    node::RaftNode,
    params::{COMPACTION_TICK, IDLE_SNAPSHOT_AFTER, LEADER_SILENCE_MAX, POLL_INTERVAL},
};

/// A snapshot is taken once the log outgrows both this and the last snapshot, so writes at most double.
pub const LOG_BYTES_MIN: u64 = 16 << 20;
/// An idle member waits a second longer for each of these in the last snapshot, so that a trickle of commands does not
/// rewrite a gigabyte each time.
const IDLE_BYTES: u64 = 4 << 20;

impl<M: StateMachine> RaftNode<M> {
    /// Returns when Raft has stopped.
    pub async fn watch_raft(&self) {
        let mut metrics = self.raft.metrics();
        let mut last_not_leading = Instant::now();
        let why = loop {
            if let Err(fatal) = self.metrics(|metrics| metrics.running_state.clone()) {
                break fatal.to_string();
            }
            if self.metrics(|metrics| metrics.state) != ServerState::Leader {
                last_not_leading = Instant::now();
            } else if self.silence().unwrap_or_else(|| last_not_leading.elapsed()) > LEADER_SILENCE_MAX
                && !self.awaits_slow_election()
            {
                // Followers may still hear us, and would never elect another.
                tracing::warn!("no majority answers");
                self.resign().await;
            }
            self.activate_if_caught_up();
            self.announce();
            if let Ok(Err(_)) = timeout(POLL_INTERVAL, metrics.changed()).await {
                let state = self.metrics(|metrics| metrics.running_state.clone());
                break state.map_or_else(|fatal| fatal.to_string(), |()| "Raft has panicked".into());
            }
        };
        self.stop(why);
    }

    pub async fn resign(&self) {
        let (state, vote) = self.metrics(|metrics| (metrics.state, metrics.vote));
        if state == ServerState::Leader {
            tracing::info!(term = vote.leader_id.term, "no longer leading");
            self.abstain(vote, vote.leader_id.term + 1).await;
        }
    }

    fn activate_if_caught_up(&self) {
        let applied = *self.published.applied().borrow();
        if applied.is_some_and(|applied| self.with_recovery(|recovery| recovery.on_applied(applied))) {
            tracing::info!(member_id = self.member_id, "caught up; voting and answering from now on");
            self.log.mark_whole();
        }
    }

    /// A leader counts once we have applied an entry of its term, and with it all of earlier terms.
    fn announce(&self) {
        let vote = self.metrics(|metrics| metrics.vote);
        let leader = Leader { member_id: vote.leader_id.voted_for as usize, term: vote.leader_id.term };
        let established = vote.is_committed()
            && self.recovery.borrow().is_active()
            // An operator who sees every member ready may take two of them down.
            && self.is_voter()
            && self.published.applied().borrow().is_some_and(|applied| applied.term == leader.term)
            && self.silence().is_some_and(|silence| silence <= LEADER_SILENCE_MAX);
        let leader = established.then_some(leader);
        if self.leader.send_if_modified(|known| std::mem::replace(known, leader) != leader) {
            tracing::info!(?leader, "the leader has changed");
        }
    }

    pub async fn compact(&self, log_bytes_min: u64) {
        let (mut seen, mut seen_at, mut saved) = (None, Instant::now(), None);
        loop {
            sleep(COMPACTION_TICK).await;
            let (applied, snapshot, purged) = self.metrics(|m| (m.last_applied, m.snapshot, m.purged));
            // Errors mean that Raft has stopped, which `watch_raft` reports.
            if let Some(saved) = std::mem::replace(&mut saved, snapshot).filter(|&saved| Some(saved) > purged)
            {
                let _ = self.raft.trigger().purge_log(saved.index).await;
            }
            if std::mem::replace(&mut seen, applied) != applied {
                seen_at = Instant::now();
                // We are moving again, so a half-received snapshot is one whose sender gave up.
                self.incoming.abandon();
            } else {
                self.log.save_applied();
            }
            let snapshot_bytes = self.snapshots.bytes();
            let idle =
                seen_at.elapsed() >= IDLE_SNAPSHOT_AFTER + Duration::from_secs(snapshot_bytes / IDLE_BYTES);
            let grown = purged >= snapshot && self.log.bytes() >= log_bytes_min.max(snapshot_bytes);
            if applied > snapshot && (idle || grown) {
                let _ = self.raft.trigger().snapshot().await;
            }
        }
    }
}
