//! Takes the vote away from a member that has long been silent, and gives it back when it returns.
//!
//! After a restart, the others must wait for an absent member if it may hold the only copy of a write. Once the log
//! records that it is no voter, every write is on a majority *of the rest*, and they can recover without it. Kafka's
//! in-sync replicas serve the same end. The change is an ordinary Raft membership change, by joint consensus, and the
//! member stays on as a learner.
//!
//! Only one member is ever demoted, and only from an odd number of five or more. A quorum is then as large as before,
//! and the cluster survives as many further failures.

use std::{collections::BTreeSet, time::Duration};

use openraft::{EntryPayload, Instant as _, Precondition, ServerState};
use tokio::time::{Instant, sleep};

use crate::{
    Machine,
    gate::{Seat, Voters},
    node::{Node, SILENCE_MAX},
    types::Membership,
};

/// Longer than a restart or a brief cut. Demoting has a price: until the others have taken the member back, it cannot
/// help to make a majority. Safety does not depend on this time.
pub const DEMOTE_AFTER: Duration = Duration::from_secs(10);
const CHECK_EVERY: Duration = Duration::from_millis(100);

impl<M: Machine> Node<M> {
    /// While this member leads, keeps the voters in line with who answers.
    pub async fn manage_voters(&self) {
        let mut leading_since = Instant::now();
        loop {
            sleep(CHECK_EVERY).await;
            let (state, current) = self.metrics(|metrics| (metrics.state, metrics.membership_config.clone()));
            if state != ServerState::Leader || !self.gate.borrow().is_open() {
                leading_since = Instant::now();
                continue;
            }
            let voters = Voters::of(current.membership());
            let Some(next) = voters.step_toward(self.who_should_not_vote(voters, leading_since)) else {
                continue;
            };
            // Raft refuses until the last change, and an entry of our own term, are committed. We then try again.
            let unchanged = Precondition::LastMembershipLogId { last_membership_log_id: *current.log_id() };
            let membership = next.membership(self.members);
            if self.raft.append_membership(membership, EntryPayload::Blank, [unchanged]).await.is_ok() {
                tracing::info!(voters = ?next, "the voters have changed");
            }
        }
    }

    fn who_should_not_vote(&self, voters: Voters, leading_since: Instant) -> Option<Seat> {
        let heard = self.metrics(|metrics| metrics.heartbeat.clone()).unwrap_or_default();
        let silence = |seat: Seat| Some(heard.get(&(seat as u64))?.as_ref()?.into_inner().elapsed());
        let silent: Vec<_> = (0..self.members)
            .filter(|&seat| seat != self.seat && silence(seat).is_none_or(|silence| silence > SILENCE_MAX))
            .collect();
        if let Some(demoted) = voters.left_out() {
            return silent.contains(&demoted).then_some(demoted);
        }
        // When several are silent, the network may be split, and the next majority may need any of them.
        let [seat] = silent[..] else { return None };
        let is_gone = silence(seat).unwrap_or_else(|| leading_since.elapsed()) > DEMOTE_AFTER;
        (is_gone && self.members >= 5 && self.members % 2 == 1).then_some(seat)
    }
}

impl Voters {
    pub(crate) fn of(membership: &Membership) -> Self {
        let configs = membership.get_joint_config();
        let is_left_out = |seat: &&u64| configs.iter().any(|config| !config.contains(seat));
        match membership.nodes().map(|(seat, _)| seat).find(is_left_out) {
            None => Self::All,
            Some(&seat) if configs.len() > 1 => Self::Joint(seat as Seat),
            Some(&seat) => Self::Without(seat as Seat),
        }
    }

    pub(crate) fn membership(self, members: usize) -> Membership {
        let all: BTreeSet<u64> = (0..members as u64).collect();
        let without = |seat: Seat| &all - &BTreeSet::from([seat as u64]);
        let configs = match self {
            Self::All => vec![all.clone()],
            Self::Joint(seat) => vec![all.clone(), without(seat)],
            Self::Without(seat) => vec![without(seat)],
        };
        Membership::new_with_defaults(configs, all)
    }
}
