//! The recovery protocol, which decides when a member that has just booted may take part in Raft.
//!
//! Raft assumes that a disk remembers every vote and acknowledgement. A disk that was wiped, or restored from a backup,
//! does not, and its member cannot tell. As in the recovery protocol of Viewstamped Replication (Liskov and Cowling,
//! 2012), a member therefore distrusts itself after every boot:
//!
//! - It starts **fenced**: it neither sends nor answers any Raft message.
//! - It obtains a *barrier*: a log position that is committed after the boot, and that no forgotten vote or
//!   acknowledgement can undo. It then **follows** leaders of the barrier's term or later.
//! - Once it has applied the barrier it is **active**: it votes, and answers clients.
//!
//! There are two ways to obtain a barrier.
//!
//! - **Admission**, when the cluster has a leader. The leader commits an empty entry while the member is fenced, and so
//!   without its help. That majority overlaps every quorum that the member was part of before its boot, even one that
//!   is still being gathered.
//! - **A recovery quorum**, when too few members are active to elect a leader. The active ones fence themselves too. A
//!   member that hears from [enough](is_enough) fenced members twice, with unchanged nonces, knows that they were all
//!   fenced at one instant. Nothing could be committed at that instant, and at least one of them remembers each earlier
//!   commit and election. The member with the newest log becomes the *candidate*: it campaigns in a term above every
//!   reported term, and that term is the barrier. Its vote request to each member carries the [`RecoveryToken`] that
//!   the member gave in the second round, so a quorum cannot be used again after a later loss.
//!
//! An absent member may hold the only copy of a write, so a recovery quorum usually has to wait for it. The exception
//! is a member that the log had already removed from the [`Voters`].
//!
//! The voters change as a cluster grows, and an old disk names old voters: a backup from when there was one member says
//! that this one is a majority. So a recovery quorum also counts the members that the *configuration files* list. Those
//! files are not on the disks that are backed up, and they list a member before the log does. Only the newest
//! revision counts. A voter that it does not list has been replaced, or retired after the log was backed up, and counts
//! as one lost disk.
//!
//! After a whole restore, an old disk may hold a [`History`] that the cluster has given up, and even look newest. So
//! the candidate's log must have all that any of the members has applied. If none has, a member that a majority
//! contradicts is [forked](DiskTrust::Forked), and the rest go on as if its disk were empty. Without such a majority
//! they wait for the operator. So they do if members that are [newer than the restore](newer_than_restore) would undo it.
//!
//! A recovery that [may have forgotten](may_have_forgotten) a commit begins a new [`epoch`].
//!
//! This module does no I/O, so the model checker in `tests/model` runs this very code. `rejoin` drives it.

use serde::{Deserialize, Serialize};

pub use crate::{
    history::{History, LogPosition, epoch},
    member_set::{MemberId, MemberSet},
    quorum::*,
};

/// Identifies one period of being fenced. It is random, since a counter on disk would roll back with the disk.
pub type Nonce = u64;

/// How far a member's disk can be believed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum DiskTrust {
    /// The disk was found empty, or only formatted, and the member has not caught up since.
    Wiped,
    /// The disk looks complete, but its files are copies. They may be a backup, or may only have been moved.
    Restored,
    /// The disk looks complete, but so would an old backup.
    Unproven,
    /// The member has been active since this process started, so its disk has lost nothing that matters.
    Proven,
    /// The member has applied entries that the cluster has lost. It keeps them, and stays fenced.
    Forked,
    /// Like `Unproven`, but release 0.3 wrote the disk, so nothing would show it if its files were copied by hand.
    Unmarked,
}

impl DiskTrust {
    /// Whether the disk may have all that its member has acknowledged.
    pub fn is_whole(self) -> bool {
        matches!(self, Self::Restored | Self::Unproven | Self::Unmarked | Self::Proven)
    }
}

/// Whose votes and acknowledgements count, according to the last membership entry of a log. A quorum is a [`majority`]
/// of each of the two sets. They differ only in Raft's joint configuration.
///
/// A joint entry does not tell a recovering member that `old` is out of date, since it may never have been committed.
/// The entry that ends the change does, even uncommitted: it is written only once the joint one is committed.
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
        reports.iter().max_by_key(|report| report.last()).map_or(Self::default(), |report| report.voters)
    }

    pub(crate) fn sets(self) -> impl Iterator<Item = MemberSet> {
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

/// How far one member has come in the recovery protocol. Every Raft message, in or out, is checked against it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct RecoveryState {
    phase: RecoveryPhase,
    trust: DiskTrust,
    /// Tells this process from the member's earlier and later ones.
    boot: Nonce,
    force: Option<Force>,
}

/// Lets a fenced member leave that state once, by an admission or by a recovery vote. Each
/// [promise](RecoveryState::promise) replaces the token, which invalidates any message that carries the old one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RecoveryToken {
    nonce: Nonce,
    promises: u64,
}

impl RecoveryToken {
    pub(crate) fn nonce(self) -> Nonce {
        self.nonce
    }
}

/// What to do with a request for a vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum VoteHandling {
    /// Do not answer: this member is still recovering.
    Ignore,
    /// Pass the request to Raft.
    Consider,
    /// Pass it to Raft, and do not wait for a leader's lease to end: the recovery quorum shows that no leader is alive.
    Recovery,
}

impl RecoveryState {
    /// The state of a member that has just started: fenced, under a fresh nonce.
    pub fn boot(nonce: Nonce, trust: DiskTrust) -> Self {
        Self {
            phase: RecoveryPhase::Fenced(RecoveryToken { nonce, promises: 0 }),
            trust,
            boot: nonce,
            force: None,
        }
    }

    /// Whether the member [stays out](DiskTrust::Forked), since its history is not the cluster's.
    pub fn is_forked(&self) -> bool {
        self.trust == DiskTrust::Forked
    }

    /// Whether the member has recovered, and takes full part in Raft.
    pub fn is_active(&self) -> bool {
        self.phase == RecoveryPhase::Active
    }

    /// What must be applied before the member becomes active, once that is known.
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

    /// The token to send to `voter` with our vote request, if we are the candidate of a quorum that includes it.
    pub fn token_for(&self, voter: MemberId) -> Option<RecoveryToken> {
        let RecoveryPhase::Campaigning(quorum) = &self.phase else { return None };
        quorum.present.iter().find(|(member_id, _)| *member_id == voter).map(|&(_, token)| token)
    }

    /// Decides what to do with a vote request for `term`. A fenced member answers only a request that carries its
    /// present token, and then follows that term.
    pub fn on_vote_request(&mut self, term: u64, recovery_vote: Option<RecoveryToken>) -> VoteHandling {
        if self.is_active() {
            return VoteHandling::Consider;
        }
        if recovery_vote.is_none() || recovery_vote != self.token() || self.is_forked() {
            return VoteHandling::Ignore;
        }
        self.phase = RecoveryPhase::Following { barrier: LogPosition { term, index: 0 } };
        VoteHandling::Recovery
    }

    /// The token to present when a leader admits us. Take it before asking. `None` unless the member is fenced.
    pub fn token(&self) -> Option<RecoveryToken> {
        let RecoveryPhase::Fenced(token) = self.phase else { return None };
        Some(token)
    }

    /// Records that a leader has committed `barrier` at our request. It does nothing if `token` has been replaced
    /// since.
    pub fn admit(&mut self, token: RecoveryToken, barrier: LogPosition) {
        if self.token() == Some(token) && !self.is_forked() {
            self.phase = RecoveryPhase::Following { barrier };
        }
    }

    /// Answers the second round of a recovery quorum, by promising to ignore all earlier admissions and recovery votes.
    ///
    /// One of those may still be on its way, from a member that this quorum has missed and that counts on a vote or an
    /// acknowledgement which we have forgotten. That member could otherwise win or commit without the candidate's
    /// knowledge.
    pub fn promise(&mut self) {
        if let RecoveryPhase::Fenced(token) = &mut self.phase {
            token.promises += 1;
        }
    }

    /// Becomes the candidate of a confirmed quorum, unless our token has changed since. Returns whether it did.
    pub fn campaign(&mut self, quorum: RecoveryQuorum) -> bool {
        let current = self.token().is_some_and(|token| quorum.present.contains(&(quorum.candidate, token)));
        if current {
            self.phase = RecoveryPhase::Campaigning(quorum);
        }
        current
    }

    /// Records that the log is applied up to `applied`. Returns whether that made the member active.
    pub fn on_applied(&mut self, applied: LogPosition) -> bool {
        let reached = self.barrier().is_some_and(|barrier| applied >= barrier);
        if reached {
            (self.phase, self.trust, self.force) = (RecoveryPhase::Active, DiskTrust::Proven, None);
        }
        reached
    }

    /// Fences the member again. That is always safe: it is like a reboot that forgets nothing.
    pub fn fence(&mut self, nonce: Nonce) {
        self.phase = RecoveryPhase::Fenced(RecoveryToken { nonce, promises: 0 });
    }

    /// Trusts a formatted disk, now that [the cluster is new](is_new). Returns whether it did not before.
    pub fn found(&mut self) -> bool {
        let is_formatted = self.trust == DiskTrust::Wiped;
        if is_formatted {
            self.trust = DiskTrust::Unproven;
        }
        is_formatted
    }

    /// Takes the operator's word, or with `None` withdraws it. It holds at most until this member next becomes active.
    pub fn force(&mut self, force: Option<Force>) {
        self.force = force;
    }

    /// This member's report, given what its configuration and its disk say. To the others, a forked member's log is
    /// as good as empty.
    pub fn report(
        &self,
        member_id: MemberId,
        (revision, listed): (u64, MemberSet),
        term: u64,
        (log, applied): (History, Option<LogPosition>),
        voters: Voters,
    ) -> MemberReport {
        let (fenced, active) = (self.token(), self.is_active());
        let Self { trust, boot, force, .. } = *self;
        let (log, applied, voters) =
            if self.is_forked() { Default::default() } else { (log, applied, voters) };
        MemberReport {
            member_id,
            boot,
            revision,
            listed,
            fenced,
            active,
            trust,
            force,
            term,
            log,
            applied,
            voters,
        }
    }
}

/// What a member says of itself to one that is looking for a recovery quorum.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MemberReport {
    /// The member that reports.
    pub member_id: MemberId,
    /// The random number of its process.
    pub boot: Nonce,
    /// The revision of its configuration.
    pub revision: u64,
    /// The members in its configuration.
    pub listed: MemberSet,
    /// Its present token, if it is fenced.
    pub fenced: Option<RecoveryToken>,
    /// Whether it has recovered. A member that is catching up is neither fenced nor active.
    pub active: bool,
    /// How far its disk can be believed.
    pub trust: DiskTrust,
    /// The recovery that the operator is forcing through it, if any.
    pub force: Option<Force>,
    /// The highest term that it has seen.
    pub term: u64,
    /// Its whole log.
    pub log: History,
    /// The last entry of that which it has ever applied.
    pub applied: Option<LogPosition>,
    /// The voters, according to its log.
    pub voters: Voters,
}

impl MemberReport {
    /// The last entry of its log, if it has any.
    pub fn last(&self) -> Option<LogPosition> {
        self.log.last()
    }

    pub(crate) fn applied_history(&self) -> History {
        self.log.up_to(self.applied)
    }
}
