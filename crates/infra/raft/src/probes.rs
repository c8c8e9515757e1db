//! What Raft's heartbeats cannot show: whether a leader is of use to its followers, and how slow each disk is.
//!
//! Heartbeats are small, and travel on connections that the leader dials. Proposals, reads and the callers' own links
//! are large, and go the other way. So each member probes each other one, and to or from the leader with more than a
//! packet. A leader makes way if a quorum takes its heartbeats, but cannot exchange probes with it.
//!
//! A vote is synced before it is answered, so an election among slow disks outlasts every timeout that suits fast ones.
//! The answer to a probe says how long a sync takes, and the timeouts grow by that.
//!
//! No safety property rests on this module.

use std::{collections::BTreeMap, sync::Mutex, time::Duration};

use bytes::Bytes;
use futures::future::join_all;
use openraft::{Instant as _, ServerState};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    StateMachine,
    link::CALL_TIMEOUT,
    node::{LEADER_SILENCE_MAX, RaftNode},
    recovery::{MemberId, MemberSet, RecoveryState, majority},
    wire::{Reply, Request},
};

const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// More than a jumbo frame of Ethernet, which is the largest packet that a real line carries.
static PADDING: [u8; 9216] = [0; 9216];
/// Probes must fail for this long while heartbeats pass, since after an outage heartbeats may be the first to.
const CUT_OFF_MIN: Duration = Duration::from_secs(4);
/// A leader that has made way does not campaign for this long, which leaves the others several elections.
const WAY_MADE_FOR: Duration = Duration::from_secs(15);
/// Faster syncs fit into the ordinary timeouts.
pub const SLOW_SYNC_MIN: Duration = Duration::from_millis(200);
/// A slower disk is hung, and nobody waits longer for it.
const SLOW_SYNC_MAX: Duration = Duration::from_secs(5);
/// A call may wait for a sync that is under way, for that of a vote, and for that of its entries.
const SYNCS_IN_A_CALL: u32 = 3;
/// From one member's vote until the next is written or the leader is acknowledged: the candidate and the voter each
/// sync twice, and may each have to wait for an earlier sync.
const SYNCS_IN_AN_ELECTION: u32 = 6;
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// What a member answers to a probe. It does not ask Raft, which may be waiting for the disk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProbeAnswer {
    is_active: bool,
    sync_time: Duration,
    /// The members that have not answered its own last probe.
    unreached: MemberSet,
    padding: Bytes,
}

/// The outcome of the last probe of each member, and what has followed from those.
#[derive(Default)]
pub struct Probes(Mutex<Findings>);

#[derive(Default)]
struct Findings {
    /// `None` if the probe has failed.
    answers: BTreeMap<MemberId, Option<ProbeAnswer>>,
    /// Since when this member has had a leader that its probes do not reach.
    leader_unreached_since: Option<Instant>,
    made_way_at: Option<Instant>,
    /// The last term that is known to have had a leader.
    led_term: u64,
}

fn slowness(sync_time: Duration) -> Duration {
    if sync_time < SLOW_SYNC_MIN { Duration::ZERO } else { sync_time.min(SLOW_SYNC_MAX) }
}

impl Probes {
    /// How much longer than usual a call to `member_id` may take, because of its disk.
    pub fn allowance_for(&self, member_id: MemberId) -> Duration {
        let findings = self.0.lock().unwrap();
        let answer = findings.answers.get(&member_id).and_then(Option::as_ref);
        answer.map_or(Duration::ZERO, |answer| slowness(answer.sync_time) * SYNCS_IN_A_CALL)
    }

    /// Whether our leader has long been out of reach, though it reaches us.
    pub fn is_leader_unreached(&self) -> bool {
        self.0.lock().unwrap().leader_unreached_since.is_some_and(|since| since.elapsed() > CUT_OFF_MIN)
    }

    fn members(&self, counts: impl Fn(Option<&ProbeAnswer>) -> bool) -> MemberSet {
        let findings = self.0.lock().unwrap();
        findings
            .answers
            .iter()
            .filter(|(_, answer)| counts(answer.as_ref()))
            .map(|(&member_id, _)| member_id)
            .collect()
    }
}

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
