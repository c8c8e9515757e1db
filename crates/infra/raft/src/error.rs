//! What can go wrong, sorted by what the caller may do next.

use std::{io, path::PathBuf};

use assay_commitment::NodeId;

use crate::{
    member_set::{MEMBER_IDS_MAX, MemberId},
    types::MEMBERS_MAX,
};

/// Nothing happened. Try another member, or this one later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unavailable {
    #[error("this member has restarted and has not yet caught up; try another, or again shortly")]
    CatchingUp,
    #[error("no majority of the members can be reached; try again once more of them are up")]
    NoMajority,
    #[error("this member's disk does not answer; try another")]
    DiskHung,
    #[error("this member has stopped; try another")]
    Stopped,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProposeError {
    /// The commands have not been applied, and never will be.
    #[error(transparent)]
    NotApplied(#[from] Unavailable),
    /// The commands may have been applied, or may yet be. Retry only those that are safe to repeat.
    #[error("no majority confirmed the change in time, so it may or may not take effect")]
    Unknown,
    #[error("the change is too large for the log; split it")]
    TooLarge,
}

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("a cluster has 1 to {MEMBERS_MAX} members, not {0}")]
    MemberCount(usize),
    #[error("this node's key, {0}, is not among the members; check its configuration")]
    NotAMember(NodeId),
    #[error("{0} is listed as a member twice; give each member a key of its own")]
    Duplicate(NodeId),
    #[error(
        "member id {0} is given twice, or is not below {MEMBER_IDS_MAX}; use the configuration that was made for this host"
    )]
    BadMemberId(MemberId),
    #[error("{0} already holds a member's data; formatting is only for a brand-new cluster")]
    AlreadyFormatted(PathBuf),
    #[error("{0} is in use by another process; stop that one first")]
    InUse(PathBuf),
    #[error(
        "cannot use {dir}: {source}. Check the disk, and that this is the version of assay that wrote it"
    )]
    Storage { dir: PathBuf, source: io::Error },
}
