//! Model-checks the real [`RecoveryState`] around a sketch of Raft, with five members or three.
//!
//! A vote or an acknowledgement is one step, and stays with whoever received it even when the giver's disk forgets it.
//! An admission may arrive however late. The two rounds of a recovery quorum are taken as the one instant that they
//! establish; its recovery votes may then arrive however late. At any time that Raft allows, a leader may take the vote
//! from any other member or give it back, and give all new members theirs. The only limit on faults is the promise's
//! own: the disks that have lost something are a minority, of all members and of the voters.
//!
//! Some stories also have an operator, who may put in a disk of another history, replace a member that still runs, and
//! force a recovery whenever no disk that answers was restored. Such a force is never withdrawn. Two leaders that both
//! acknowledge would show as a committed entry that is overwritten.

mod raft;
mod recovery;
mod search;
mod stories;

use std::{
    fmt,
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash, Hasher},
};

use assay_raft::recovery::{
    DiskTrust, Force, History, LogPosition, MemberId, MemberReport, MemberSet, RecoveryQuorum, RecoveryState,
    RecoveryToken, VoteHandling, Voters, is_outvoted, majority,
};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use stateright::{Checker, Model, Property};

const CAMPAIGNS_MAX: usize = 6;
const LOG_MAX: usize = 20;
const SAFE: &str = "no committed entry is lost";

/// Tells campaigns apart even if a forgetful member uses a term twice.
type Campaign = u8;

/// Logs speak of a member by name, so that members can be sorted. It is given one when it first loses its vote.
/// New members share one, and so get their votes together.
type Name = u8;

const NEW_MEMBERS: Name = 1;
/// The member that a new one replaces, in the stories that have one.
const REPLACED: Name = 7;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Entry {
    term: u8,
    /// The campaign whose winner wrote it.
    campaign: Campaign,
    /// The [`Voters`] from this entry on, old and new: a bit for each name that is left out.
    left_out: [u8; 2],
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Log {
    len: u8,
    entries: [Entry; LOG_MAX],
}

/// Hashing is most of what the checker does, so it gets one word for each entry that is in use.
impl Hash for Log {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        hasher.write_u8(self.len);
        for entry in &self.entries[..usize::from(self.len)] {
            hasher.write(&[entry.term, entry.campaign, entry.left_out[0], entry.left_out[1]]);
        }
    }
}

impl fmt::Debug for Log {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.entries[..usize::from(self.len)].fmt(f)
    }
}

impl Log {
    fn push(&mut self, entry: Entry) {
        self.entries[usize::from(self.len)] = entry;
        self.len += 1;
    }

    fn last_entry(&self) -> Entry {
        self.entries[usize::from(self.len.saturating_sub(1))]
    }

    fn prefix(&self, len: u8) -> Self {
        let mut prefix = Self { len, ..*self };
        prefix.entries[usize::from(len)..].fill(Entry::default());
        prefix
    }

    fn extends(&self, other: &Self) -> bool {
        self.len >= other.len && self.prefix(other.len) == *other
    }

    fn last(&self) -> Option<LogPosition> {
        let index = self.len.checked_sub(1)?;
        Some(LogPosition { term: self.last_entry().term.into(), index: index.into() })
    }

    fn history(&self) -> History {
        let entries = (0..).zip(&self.entries[..usize::from(self.len)]);
        entries.map(|(index, entry)| LogPosition { term: entry.term.into(), index }).collect()
    }
}

/// A member is only ever in a term by having voted in it, or by following its leader.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    term: u8,
    log: Log,
    whole: bool,
    /// How much of the log has been applied.
    applied: u8,
    /// Whether the member has marked it as forked.
    forked: bool,
}

impl Disk {
    fn applied(&self) -> Log {
        self.log.prefix(self.applied)
    }

    fn is_foreign(&self) -> bool {
        self.log.entries[0].campaign == Campaign::MAX
    }

    /// From another grid, or from a history that a restore has given up. Its one entry looks newest, or oldest.
    fn foreign(term: u8) -> Self {
        let mut log = Log::default();
        log.push(Entry { term, campaign: Campaign::MAX, left_out: [0; 2] });
        Self { term, log, whole: true, applied: 1, forked: false }
    }
}

/// The members that a configuration lists.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Settings {
    All,
    BeforeReplacement,
    AfterReplacement,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Role {
    Follower,
    Candidate(Campaign),
    Leader(Campaign),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Member {
    name: Name,
    settings: Settings,
    disk: Disk,
    backup: Disk,
    recovery: RecoveryState,
    role: Role,
    nonce: u8,
    /// Its disk has lost something, and it has not been active since.
    forgetful: bool,
    /// The leader's log up to the barrier that this member asked for.
    admission: Option<(RecoveryToken, Log)>,
    /// The term of a recovery vote on its way here. It may arrive after its election is over.
    recovery_vote: Option<(RecoveryToken, u8)>,
    /// What each campaign's owner remembers of this member: 1 for a vote, and once it has won, the length
    /// acknowledged. Kept here so that members can be sorted, but no crash of this member erases it.
    promised: [u8; CAMPAIGNS_MAX],
}

/// How many more of each thing may happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Budget {
    writes: u8,
    crashes: u8,
    /// Crashes that leave a backup in place of the disk, and lead straight into a recovery: once they begin nothing
    /// else is spent, before the recovery or after it. That is the hardest order, and far cheaper to explore than every
    /// order.
    rollbacks: u8,
    admissions: u8,
    elections: u8,
    recoveries: u8,
    voter_changes: u8,
    /// Beyond the one that every member has from the start.
    backups: u8,
    forces: u8,
    foreign_disks: u8,
}

const NOTHING: Budget = Budget {
    writes: 0,
    crashes: 0,
    rollbacks: 0,
    admissions: 0,
    elections: 0,
    recoveries: 0,
    voter_changes: 0,
    backups: 0,
    forces: 0,
    foreign_disks: 0,
};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State<const MEMBERS: usize> {
    members: [Member; MEMBERS],
    committed: Log,
    committed_in: u8,
    overwritten: bool,
    campaigns: Campaign,
    left: Budget,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Loss {
    Nothing,
    Everything,
    SinceBackup,
    /// Everything, and a foreign disk of this term takes its place.
    ToForeign(u8),
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Write(MemberId),
    Replicate {
        leader: MemberId,
        to: MemberId,
    },
    Stand(MemberId),
    RequestVote {
        candidate: MemberId,
        voter: MemberId,
    },
    Crash(MemberId, Loss),
    AskAdmission {
        leader: MemberId,
        by: MemberId,
    },
    HearAdmission(MemberId),
    HearLateRecoveryVote(MemberId),
    Recover {
        absent: u8,
    },
    /// Begins to change whether `of` votes, or with `None`, ends the change.
    ChangeVoters {
        leader: MemberId,
        of: Option<MemberId>,
    },
    BackUp(MemberId),
    Force {
        absent: u8,
    },
    /// Restarts a member with the settings that list the new member in place of the replaced one.
    Install(MemberId),
}

/// Where a story starts. Member 0 leads term 1, and every disk has just been backed up.
#[derive(Clone, Copy, Debug)]
enum Start {
    AllVote,
    /// The last member has been demoted, and has not heard of it.
    OneDemoted,
    /// Only this many members vote. The rest have just caught up as learners, and their backups are empty.
    Founders(usize),
    /// The last member is new and empty, and only its own settings list it. It is to replace the one before it.
    Replacing,
}

fn active_state() -> RecoveryState {
    let (mut recovery, start) =
        (RecoveryState::boot(0, DiskTrust::Unproven), LogPosition { term: 0, index: 0 });
    recovery.admit(recovery.token().unwrap(), start);
    recovery.on_applied(start);
    recovery
}

fn spend(left: &mut u8) -> Option<()> {
    left.checked_sub(1).map(|rest| *left = rest)
}

fn require(holds: bool) -> Option<()> {
    holds.then_some(())
}

impl Member {
    fn apply(&mut self, log: Log) {
        self.disk.applied = self.disk.applied.max(log.len);
        if log.last().is_some_and(|last| self.recovery.on_applied(last)) {
            (self.forgetful, self.disk.whole) = (false, true);
        }
    }

    fn fence(&mut self) {
        if self.recovery.token().is_none() {
            self.nonce += 1;
            self.recovery.fence(self.nonce.into());
        }
    }
}

struct Rejoin<const MEMBERS: usize> {
    has_recovery: bool,
    start: Start,
    budget: Budget,
}

impl<const MEMBERS: usize> Rejoin<MEMBERS> {
    fn has_operator(&self) -> bool {
        self.budget.forces + self.budget.foreign_disks > 0 || matches!(self.start, Start::Replacing)
    }
}
