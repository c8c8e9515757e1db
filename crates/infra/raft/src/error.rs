//! What can go wrong, sorted by what the caller may do next.

use std::{io, path::PathBuf};

use assay_commitment::NodeId;

use crate::{
    MemberHealth,
    member_set::{MEMBER_IDS_MAX, MemberId},
    types::MEMBERS_MAX,
};

/// Why a request was not served. It has had no effect, so try another member, or this one later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unavailable {
    /// This member has not finished recovering.
    #[error("this member has restarted and has not yet caught up; try another, or again shortly")]
    CatchingUp,
    /// There is no leader that a majority follows.
    #[error("no majority of the members can be reached; try again once more of them are up")]
    NoMajority,
    /// A write to this member's log has been waiting for seconds.
    #[error("this member's disk does not answer; try another")]
    DiskHung,
    /// This member has stopped for good.
    #[error("this member has stopped; try another")]
    Stopped,
}

/// Why a proposal has no outcome.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProposeError {
    /// The commands have not been applied, and never will be.
    #[error(transparent)]
    NotApplied(#[from] Unavailable),
    /// The commands may have been applied, or may yet be. Retry only those that are safe to repeat.
    #[error("no majority confirmed the change in time, so it may or may not take effect")]
    Unknown,
    /// The commands exceed the size of one log entry, and were not sent.
    #[error("the change is too large for the log; split it")]
    TooLarge,
}

/// Why a recovery was not forced. Nothing of the attempt remains.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ForceError {
    /// The members that answer can go on by themselves.
    #[error("there is nothing to force: the members that answer are going on by themselves")]
    NotNeeded,
    /// This member has another history than the rest, and takes no part.
    #[error("this member stays out of any recovery, as its status says")]
    Forked,
    /// Every disk that answers is empty.
    #[error("no member that answers has a ledger to go on from. Restore their disks from backups")]
    NoLog,
    /// The members that answer are no quorum.
    #[error(
        "the members that answer are too few to elect a leader. Start members {absent:?}, with their own disks if you can"
    )]
    TooFew {
        /// The members that do not answer.
        absent: Vec<MemberId>,
    },
    /// Writes may be lost even though nothing was restored, and the operator has not said that this is known.
    #[error(
        "the disks of members {lost:?} are empty, damaged or gone, and the rest are no majority, so going on may lose \
         acknowledged jobs. Bring back any other disk that you can. If there is none, add: --lost-disks {}",
        .lost.iter().map(MemberId::to_string).collect::<Vec<_>>().join(",")
    )]
    LostDisks {
        /// The voters whose disks are of no use.
        lost: Vec<MemberId>,
    },
    /// No log has all that has been applied.
    #[error("{}", MemberHealth::Disagreeing { newest: *.newest, others: .others.clone() })]
    Disagreement {
        /// The member whose log looks newest.
        newest: MemberId,
        /// The members that have applied something else.
        others: Vec<MemberId>,
    },
    /// The force was accepted, and has been withdrawn since no election began.
    #[error(
        "no election began, perhaps since a member has started or stopped meanwhile. Look at the status again"
    )]
    Lapsed,
}

/// Why a member cannot be started or formatted.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// The list of members is empty, or too long.
    #[error("a cluster has 1 to {MEMBERS_MAX} members, not {0}")]
    MemberCount(usize),
    /// The list lacks this node's own key.
    #[error("this node's key, {0}, is not among the members; check its configuration")]
    NotAMember(NodeId),
    /// The list has this key twice.
    #[error("{0} is listed as a member twice; give each member a key of its own")]
    Duplicate(NodeId),
    /// The list has this id twice, or the id is too high.
    #[error(
        "member id {0} is given twice, or is not below {MEMBER_IDS_MAX}; use the configuration that was made for this host"
    )]
    BadMemberId(MemberId),
    /// The folder that was to be formatted has data in it.
    #[error("{0} already holds a member's data; formatting is only for a brand-new cluster")]
    AlreadyFormatted(PathBuf),
    /// Another process has locked the folder.
    #[error("{0} is in use by another process; stop that one first")]
    InUse(PathBuf),
    /// The folder cannot be read or written.
    #[error(
        "cannot use {dir}: {source}. Check the disk, and that this is the version of assay that wrote it"
    )]
    Storage {
        /// The member's folder.
        dir: PathBuf,
        /// What the file system or the database said.
        source: io::Error,
    },
}
