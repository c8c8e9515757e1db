//! The rejoin gate: when a member that has just booted may take part in Raft. Pure, so that the model checker
//! runs this very code.
//!
//! Raft assumes that a disk remembers every vote and acknowledgement. A wiped or restored one does not, and
//! looks valid from inside. So every boot starts **closed**, and says nothing to Raft. It ends with a *barrier*:
//! a place in the log that is committed after the boot, and that no forgotten promise can undo. The member
//! then **follows** leaders of the barrier's term or later, and **opens**, to vote and answer, once it has applied
//! the barrier. There are two ways to get one.
//!
//! - **Admission**, in a live cluster. The leader commits an empty entry while the member is closed, and so
//!   without it. That majority overlaps every quorum in which the member promised anything, even one that is
//!   still being gathered.
//! - **A roll**, when too few are open for that. The open ones close too. A member that hears from
//!   [enough](is_enough) closed members twice, with unchanged nonces, knows that they were all closed at one
//!   instant. Nothing could be committed then, and at least one of them remembers each earlier commit and
//!   election. The newest log *convenes*: it stands for election above every reported term, and its term is the
//!   barrier. Its *summons* to vote names the [`RecoveryToken`] that each member pledged, so a roll cannot be used again
//!   after a later loss.
//!
//! An absent member may hold the only copy of a write, so a roll usually has to wait for it. The exception is a member
//! that the log had already struck from the [`Voters`].
//!
//! The voters change as a cluster grows, and an old disk names old voters: a backup from when there was one member says
//! that this one is a majority. So a roll also goes by the members that the *configurations* list. Those are not on the
//! disks that are backed up, and they list a member before the log does.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};

pub use crate::member_set::{MemberId, MemberSet};

/// Names one spell of being closed. Random, since a counter on disk would roll back with the disk.
pub type Nonce = u64;

/// A place in the log. The greater is the newer, as in an election.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LogPosition {
    pub term: u64,
    pub index: u64,
}

/// How far a member's disk can be believed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum DiskTrust {
    /// Was found empty, and has not caught up since.
    Wiped,
    /// Looks whole, and so would a backup.
    Unproven,
    /// Has been open since this process started.
    Proven,
}

/// Whose votes and acknowledgements count, according to the last membership entry of a log. A quorum is a
/// [`majority`] of each of the two sets. They differ only in Raft's joint configuration.
///
/// A joint entry does not tell a roll that `old` is out of date, since it may never have been committed. The steady entry
/// after it does, even uncommitted: it is written only once the joint one is committed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Voters {
    /// The voters before the change that is under way.
    pub old: MemberSet,
    /// The voters after it.
    pub new: MemberSet,
}

impl Voters {
    /// These voters, with no change under way.
    pub fn steady(voters: MemberSet) -> Self {
        Self { old: voters, new: voters }
    }

    /// Whether a change is under way.
    pub fn is_joint(self) -> bool {
        self.old != self.new
    }

    /// The members of either set. The rest are learners, and hold nothing that these lack.
    pub fn any(self) -> MemberSet {
        self.old | self.new
    }

    /// The voters in the newest of these members' logs.
    pub fn newest(reports: &[MemberReport]) -> Self {
        reports.iter().max_by_key(|report| report.last).map_or(Self::default(), |report| report.voters)
    }

    fn sets(self) -> impl Iterator<Item = MemberSet> {
        [self.old, self.new].into_iter()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum RecoveryPhase {
    Fenced(RecoveryToken),
    Campaigning(RecoveryQuorum),
    Following { barrier: LogPosition },
    Active,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct RecoveryState {
    phase: RecoveryPhase,
    trust: DiskTrust,
    forced: bool,
}

/// Lets a closed member in once, by an admission or by a summons. Each pledge replaces it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RecoveryToken {
    nonce: Nonce,
    promises: u64,
}

/// What to do with a request for a vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum VoteHandling {
    Ignore,
    /// Leave it to Raft.
    Consider,
    /// Likewise, but no leader is alive, so do not wait for one's lease to end.
    Recovery,
}

impl RecoveryState {
    pub fn boot(nonce: Nonce, trust: DiskTrust) -> Self {
        Self { phase: RecoveryPhase::Fenced(RecoveryToken { nonce, promises: 0 }), trust, forced: false }
    }

    pub fn is_active(&self) -> bool {
        self.phase == RecoveryPhase::Active
    }

    /// What must be applied before the gate opens, once that is known.
    pub fn barrier(&self) -> Option<LogPosition> {
        match &self.phase {
            RecoveryPhase::Campaigning(quorum) => Some(LogPosition { term: quorum.term, index: 0 }),
            RecoveryPhase::Following { barrier } => Some(*barrier),
            RecoveryPhase::Fenced(_) | RecoveryPhase::Active => None,
        }
    }

    /// Whether a leader of this term may replicate to us, or we as that leader to others.
    pub fn may_replicate(&self, term: u64) -> bool {
        self.is_active() || self.barrier().is_some_and(|barrier| term >= barrier.term)
    }

    /// Whether we may ask for votes in this term.
    pub fn may_campaign(&self, term: u64) -> bool {
        self.is_active() || matches!(&self.phase, RecoveryPhase::Campaigning(quorum) if quorum.term == term)
    }

    /// The ticket to send to `voter` with our request for its vote, if it is on our roll.
    pub fn token_for(&self, voter: MemberId) -> Option<RecoveryToken> {
        let RecoveryPhase::Campaigning(quorum) = &self.phase else { return None };
        quorum.present.iter().find(|(member_id, _)| *member_id == voter).map(|&(_, token)| token)
    }

    pub fn on_vote_request(&mut self, term: u64, recovery_vote: Option<RecoveryToken>) -> VoteHandling {
        if self.is_active() {
            return VoteHandling::Consider;
        }
        if recovery_vote.is_none() || recovery_vote != self.token() {
            return VoteHandling::Ignore;
        }
        self.phase = RecoveryPhase::Following { barrier: LogPosition { term, index: 0 } };
        VoteHandling::Recovery
    }

    /// Take this before asking a leader for admission. `None` unless the gate is closed.
    pub fn token(&self) -> Option<RecoveryToken> {
        let RecoveryPhase::Fenced(token) = self.phase else { return None };
        Some(token)
    }

    /// A leader has committed `barrier` at our request.
    pub fn admit(&mut self, token: RecoveryToken, barrier: LogPosition) {
        if self.token() == Some(token) {
            self.phase = RecoveryPhase::Following { barrier };
        }
    }

    /// We are being counted on a roll. An admission or an earlier summons may still be on its way, from a member
    /// that this roll has missed and that holds a forgotten promise. It could then win or commit behind the
    /// convener's back, so void it.
    pub fn promise(&mut self) {
        if let RecoveryPhase::Fenced(token) = &mut self.phase {
            token.promises += 1;
        }
    }

    /// Becomes the convener of a confirmed roll, unless we have moved on since it was taken.
    pub fn campaign(&mut self, quorum: RecoveryQuorum) -> bool {
        let current = self.token().is_some_and(|token| quorum.present.contains(&(quorum.candidate, token)));
        if current {
            self.phase = RecoveryPhase::Campaigning(quorum);
        }
        current
    }

    /// Returns whether this opened the gate.
    pub fn on_applied(&mut self, applied: LogPosition) -> bool {
        let reached = self.barrier().is_some_and(|barrier| applied >= barrier);
        if reached {
            *self = Self { phase: RecoveryPhase::Active, trust: DiskTrust::Proven, forced: false };
        }
        reached
    }

    /// Always safe: it is a reboot that forgets nothing.
    pub fn fence(&mut self, nonce: Nonce) {
        self.phase = RecoveryPhase::Fenced(RecoveryToken { nonce, promises: 0 });
    }

    /// The operator vouches that the members which are up have every acknowledged write. Holds until we open.
    pub fn force(&mut self) {
        self.forced = !self.is_active();
    }

    pub fn report(
        &self,
        member_id: MemberId,
        listed: MemberSet,
        term: u64,
        last: Option<LogPosition>,
        voters: Voters,
    ) -> MemberReport {
        let (fenced, active) = (self.token(), self.is_active());
        MemberReport {
            member_id,
            listed,
            fenced,
            active,
            trust: self.trust,
            forced: self.forced,
            term,
            last,
            voters,
        }
    }
}

/// What a member says of itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MemberReport {
    pub member_id: MemberId,
    /// The members in its configuration.
    pub listed: MemberSet,
    pub fenced: Option<RecoveryToken>,
    pub active: bool,
    pub trust: DiskTrust,
    pub forced: bool,
    pub term: u64,
    pub last: Option<LogPosition>,
    pub voters: Voters,
}

pub fn majority(members: usize) -> usize {
    members / 2 + 1
}

/// The members whose reports satisfy `counts`.
fn members(reports: &[MemberReport], counts: impl Fn(&MemberReport) -> bool) -> MemberSet {
    reports.iter().filter(|report| counts(report)).map(|report| report.member_id).collect()
}

/// Every member that may be a voter by now, however old the logs in these reports are.
fn everybody(reports: &[MemberReport]) -> MemberSet {
    reports.iter().fold(Voters::newest(reports).any(), |all, report| all | report.listed)
}

/// Whether most voters' disks are plainly empty: the cluster is new, or has lost more than it can survive.
pub fn is_mostly_wiped(reports: &[MemberReport]) -> bool {
    let (voters, wiped) =
        (Voters::newest(reports), members(reports, |report| report.trust == DiskTrust::Wiped));
    let voters = if voters.any().is_empty() { Voters::steady(everybody(reports)) } else { voters };
    voters.sets().any(|set| (set & wiped).len() >= majority(set.len()))
}

/// The members that a roll is waiting for: the absent voters, or if there are none, all who might have become voters.
pub fn absent(reports: &[MemberReport]) -> Vec<MemberId> {
    let present = members(reports, |_| true);
    let voters = Voters::newest(reports).any() - present;
    if voters.is_empty() { everybody(reports) - present } else { voters }.iter().collect()
}

/// Whether these members between them remember everything that was ever committed.
///
/// They do if nobody is absent. Otherwise they do unless a whole quorum could consist of voters that are absent and
/// voters that have forgotten. Any minority of *everybody's* disks may have been rolled back, and only a
/// [proven](DiskTrust::Proven) one is known not to be among them. The same count shows that the list of voters is current:
/// a change to it would have been committed by such a quorum.
pub fn is_enough(reports: &[MemberReport]) -> bool {
    let (everybody, present) = (everybody(reports), members(reports, |_| true));
    let unproven = members(reports, |report| report.trust != DiskTrust::Proven);
    // Two members have no minority to spare, but neither may go on alone from a backup of when it was the only one.
    let forgetful_max = if everybody.len() == 2 { 1 } else { everybody.len().saturating_sub(1) / 2 };
    let remembers = |set: MemberSet| {
        (set - present).len() + (set & unproven).len().min(forgetful_max) < majority(set.len())
    };
    let is_safe =
        (everybody == present || Voters::newest(reports).sets().all(remembers)) && !is_mostly_wiped(reports);
    (is_safe || reports.iter().any(|report| report.forced)) && can_elect(reports)
}

/// Whether these members could elect a leader, if their disks were taken on trust.
pub fn can_elect(reports: &[MemberReport]) -> bool {
    has_quorum(reports, |_| true) && reports.iter().any(|report| report.last.is_some())
}

/// Whether the members that are not closed should close: they cannot elect a leader, but a roll could.
pub fn needs_joint_recovery(reports: &[MemberReport]) -> bool {
    !has_quorum(reports, |report| report.active) && is_enough(reports)
}

fn has_quorum(reports: &[MemberReport], counts: impl Fn(&MemberReport) -> bool) -> bool {
    let counted = members(reports, counts);
    Voters::newest(reports).sets().all(|set| (set & counted).len() >= majority(set.len()))
}

/// Enough members that were closed, and the election that they are to hold.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct RecoveryQuorum {
    pub candidate: MemberId,
    pub term: u64,
    pub present: Vec<(MemberId, RecoveryToken)>,
}

impl RecoveryQuorum {
    pub fn find(reports: &[MemberReport]) -> Option<Self> {
        let fenced: Vec<_> = reports.iter().copied().filter(|report| report.fenced.is_some()).collect();
        if !is_enough(&fenced) {
            return None;
        }
        let voters = Voters::newest(&fenced);
        let eligible = fenced.iter().filter(|report| voters.any().contains(report.member_id));
        Some(Self {
            candidate: eligible.max_by_key(|report| (report.last, Reverse(report.member_id)))?.member_id,
            // The convener needs the term in between to get there: see `RaftNode::abstain`.
            term: fenced.iter().map(|report| report.term).max()?.saturating_add(2),
            present: fenced.iter().filter_map(|report| Some((report.member_id, report.fenced?))).collect(),
        })
    }

    /// The roll as the pledges give it, counting only members that have stayed closed since it was called.
    pub fn confirm(&self, promises: &[MemberReport]) -> Option<Self> {
        let unmoved = |report: &MemberReport| {
            let now = report.fenced.map(|token| (report.member_id, token.nonce));
            self.present.iter().any(|&(member_id, then)| now == Some((member_id, then.nonce)))
        };
        let promises: Vec<_> = promises.iter().copied().filter(unmoved).collect();
        Self::find(&promises).filter(|quorum| quorum.candidate == self.candidate)
    }
}
