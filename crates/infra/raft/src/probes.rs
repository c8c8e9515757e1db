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

mod driver;

use std::{collections::BTreeMap, sync::Mutex, time::Duration};

use tokio::time::Instant;

use crate::{
    params::{CUT_OFF_MIN, DEMOTE_AFTER, SLOW_SYNC_MAX, SLOW_SYNC_MIN},
    recovery::{MemberId, MemberSet},
    wire::ProbeAnswer,
};

/// A call may wait for a sync that is under way, for that of a vote, and for that of its entries.
const SYNCS_IN_A_CALL: u32 = 3;
/// From one member's vote until the next is written or the leader is acknowledged: the candidate and the voter each
/// sync twice, and may each have to wait for an earlier sync.
const SYNCS_IN_AN_ELECTION: u32 = 6;

/// The outcome of the last probe of each member, and what has followed from those.
#[derive(Default)]
pub struct Probes(Mutex<Findings>);

#[derive(Default)]
struct Findings {
    /// `None` if the probe has failed.
    answers: BTreeMap<MemberId, Option<ProbeAnswer>>,
    /// When each member last answered a probe, or any other call of this process.
    answered_at: BTreeMap<MemberId, Instant>,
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

    pub fn note_answer(&self, member_id: MemberId) {
        self.0.lock().unwrap().answered_at.insert(member_id, Instant::now());
    }

    /// Whether probes of `member_id` fail, and it has long given no answer. One that has given none since we started counts too:
    /// otherwise members that restart in turn would never find anybody long gone.
    pub fn is_long_gone(&self, member_id: MemberId) -> bool {
        let findings = self.0.lock().unwrap();
        findings.answers.get(&member_id).is_some_and(Option::is_none)
            && findings.answered_at.get(&member_id).is_none_or(|at| at.elapsed() > DEMOTE_AFTER)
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
