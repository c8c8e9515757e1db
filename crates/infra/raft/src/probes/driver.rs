//! Sends the probes, answers them, and acts on what they find.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use openraft::{Instant as _, ServerState};
use tokio::time::{Instant, sleep, timeout};

use super::{SYNCS_IN_AN_ELECTION, slowness};
use crate::{
    StateMachine,
    node::RaftNode,
    params::{CALL_TIMEOUT, CUT_OFF_MIN, LEADER_SILENCE_MAX, POLL_INTERVAL, PROBE_INTERVAL, WAY_MADE_FOR},
    recovery::{MemberId, MemberSet, RecoveryState, majority},
    wire::{ProbeAnswer, Reply, Request},
};

/// More than a jumbo frame of Ethernet, which is the largest packet that a real line carries.
static PADDING: [u8; 9216] = [0; 9216];

impl<M: StateMachine> RaftNode<M> {
    pub async fn probe_members(&self) {
        let others = (self.plan.listed - MemberSet::only(self.member_id)).iter();
        tokio::join!(join_all(others.map(|member_id| self.probe(member_id))), self.heed_probes());
    }

    async fn probe(&self, member_id: MemberId) {
        loop {
            let leader = self.leader.borrow().map(|leader| leader.member_id);
            let is_padded = leader.is_some_and(|leader| [self.member_id, member_id].contains(&leader));
            let request = Request::Probe(Bytes::from_static(if is_padded { &PADDING } else { &[] }));
            let ask = async {
                let answer = match self.call(member_id, request, CALL_TIMEOUT).await {
                    Ok(Reply::Probed(answer)) => Some(answer),
                    _ => None,
                };
                self.probes.0.lock().unwrap().answers.insert(member_id, answer);
            };
            tokio::join!(ask, sleep(PROBE_INTERVAL));
        }
    }

    pub fn answer_probe(&self, padding: Bytes) -> ProbeAnswer {
        let (is_active, unreached) =
            (self.recovery.borrow().is_active(), self.probes.members(|it| it.is_none()));
        ProbeAnswer { is_active, sync_time: self.log.sync_time(), unreached, padding }
    }

    async fn heed_probes(&self) {
        let (mut votes, mut last_of_use) = (self.log.votes(), Instant::now());
        loop {
            // At once after a vote: Raft's election timer runs on while the vote is synced.
            if let Ok(Err(_)) = timeout(POLL_INTERVAL, votes.changed()).await {
                return;
            }
            if !self.is_cut_off_from_followers() {
                last_of_use = Instant::now();
            } else if last_of_use.elapsed() > CUT_OFF_MIN {
                tracing::warn!(
                    "a majority hears this leader, but cannot call it, or loses its large packets"
                );
                self.probes.0.lock().unwrap().made_way_at = Some(Instant::now());
                self.allow_campaigns_if_due(&self.recovery.borrow());
                self.resign().await;
            }
            self.allow_campaigns_if_due(&self.recovery.borrow());

            let unreached = self.probes.members(|answer| answer.is_none());
            let leader = *self.leader.borrow();
            let mut findings = self.probes.0.lock().unwrap();
            let since = findings.leader_unreached_since.unwrap_or_else(Instant::now);
            findings.leader_unreached_since =
                leader.filter(|it| unreached.contains(it.member_id)).map(|_| since);
            findings.led_term = leader.map_or(findings.led_term, |leader| leader.term);
        }
    }

    /// Whether we lead, and enough voters to elect another take our heartbeats but cannot exchange probes with us.
    fn is_cut_off_from_followers(&self) -> bool {
        if self.metrics(|metrics| metrics.state) != ServerState::Leader {
            return false;
        }
        let voters = self.possible_voters();
        let cut_off =
            self.probes.members(|answer| answer.is_none_or(|it| it.unreached.contains(self.member_id)));
        let heard = self.metrics(|metrics| metrics.heartbeat.clone()).unwrap_or_default();
        let is_heard = |member_id: &MemberId| {
            let at = heard.get(&(*member_id as u64)).and_then(Option::as_ref);
            at.is_some_and(|at| at.into_inner().elapsed() <= LEADER_SILENCE_MAX)
        };
        (voters & cut_off).iter().filter(is_heard).count() >= majority(voters.len())
    }

    /// Lets Raft's election timer run, or stops it. `recovery` must be the present state, and still borrowed.
    pub fn allow_campaigns_if_due(&self, recovery: &RecoveryState) {
        let has_made_way =
            self.probes.0.lock().unwrap().made_way_at.is_some_and(|at| at.elapsed() < WAY_MADE_FOR);
        // A slow disk makes a slow leader, so such a member lets the others campaign first.
        let own_slowness = slowness(self.log.sync_time());
        let head_start = LEADER_SILENCE_MAX + own_slowness * (1 + self.rank());
        let is_deferring =
            !own_slowness.is_zero() && self.silence().is_some_and(|silence| silence < head_start);
        let must_wait = has_made_way || is_deferring || self.awaits_slow_election();
        self.raft.runtime_config().elect(recovery.is_active() && !must_wait);
    }

    /// Whether the election in which we last voted may still be waiting for disks. Until it cannot be, silence means
    /// nothing.
    pub fn awaits_slow_election(&self) -> bool {
        let Some((term, voted_at)) = *self.log.votes().borrow() else { return false };
        let is_decided = term <= self.probes.0.lock().unwrap().led_term;
        !is_decided && voted_at.elapsed() < self.quorum_slowness() * (SYNCS_IN_AN_ELECTION + 2 * self.rank())
    }

    /// Our place in the list. It staggers the waits, so that two members do not split the vote again and again.
    fn rank(&self) -> u32 {
        self.plan.listed.iter().take_while(|&member_id| member_id != self.member_id).count() as u32
    }

    /// How much longer than usual the others may take to commit without us.
    pub fn commit_allowance(&self) -> Duration {
        self.plan
            .listed
            .iter()
            .map(|member_id| self.probes.allowance_for(member_id))
            .max()
            .unwrap_or_default()
    }

    /// The slowness of our own disk, or of the slowest of the others that a majority needs, if that is more.
    fn quorum_slowness(&self) -> Duration {
        let findings = self.probes.0.lock().unwrap();
        let mut others: Vec<_> =
            findings.answers.values().flatten().map(|it| (!it.is_active, it.sync_time)).collect();
        others.sort_unstable();
        let needed =
            others.into_iter().take(majority(self.plan.listed.len()) - 1).map(|(_, sync_time)| sync_time);
        slowness(needed.fold(self.log.sync_time(), Duration::max))
    }
}
