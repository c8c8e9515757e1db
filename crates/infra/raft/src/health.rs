//! What a member says about itself, for callers and for operators.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::recovery::MemberId;

/// Who leads, and in which term. A term has only one leader, and is never announced again once it has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leader {
    /// The member that leads.
    pub member_id: MemberId,
    /// The Raft term in which it was elected.
    pub term: u64,
}

/// Whether a member can serve, and if not, why not. Its `Display` is written for operators.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MemberHealth {
    /// It is up to date, and in touch with this leader.
    Ready(Leader),
    /// It was up to date when it last heard, but is in touch with no leader now.
    NoLeader,
    /// It can reach enough members, and is asking to be admitted.
    Rejoining,
    /// It has been admitted, and is applying the entries that it missed.
    CatchingUp {
        /// The index of the last entry that it has applied.
        applied: u64,
        /// The index that it must reach, as far as it knows.
        needed: u64,
    },
    /// Members have restarted, and those that are up cannot tell whether their disks are old copies.
    Waiting {
        /// The members that do not answer, and might know better.
        absent: Vec<MemberId>,
        /// Whether enough are up for a [forced recovery](crate::Replica::force_recovery).
        can_force: bool,
    },
    /// Most disks are empty: the cluster is new, or has lost more than it can survive.
    Unformatted,
    /// A write to the log has been waiting for seconds, so this member cannot help to make a majority.
    DiskHung,
    /// It has stopped for good, for this reason.
    Stopped(String),
    /// It is listed as leaving, and has given up its vote.
    Retired,
}

impl MemberHealth {
    /// Whether the member can serve reads and proposals.
    pub fn is_ready(&self) -> bool {
        matches!(self, Self::Ready(_))
    }
}

impl fmt::Display for MemberHealth {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Ready(Leader { member_id, term }) => {
                write!(f, "ready; member {member_id} leads in term {term}")
            }
            Self::NoLeader => write!(f, "no leader: an election is under way, or no majority can be reached"),
            Self::Rejoining => {
                write!(
                    f,
                    "is new, restarted or was out of touch, and is asking the other members to let it in"
                )
            }
            Self::CatchingUp { applied: 0, .. } => {
                write!(
                    f,
                    "catching up from an empty disk. A new host begins once all the others are installed"
                )
            }
            Self::CatchingUp { applied, needed } => write!(f, "catching up: at entry {applied} of {needed}"),
            Self::Waiting { absent, can_force } => {
                write!(
                    f,
                    "waiting: a restarted member may have an old disk, and members {absent:?} (counted \
                     from 0) do not answer, so they may hold the only copy of something acknowledged. If you are \
                     adding, replacing or removing hosts, install the next one now. Otherwise start them, on empty disks \
                     if need be"
                )?;
                if *can_force {
                    write!(
                        f,
                        "; or, if no disk here was wiped or restored, force recovery: `assay cluster recover --help`"
                    )?;
                }
                Ok(())
            }
            Self::Unformatted => write!(
                f,
                "waiting: most members have empty disks. For a new cluster, stop and format every member. \
                 Otherwise restore their disks, or force recovery to go on from the newest that is left"
            ),
            Self::DiskHung => write!(f, "its disk does not answer, so it cannot help to make a majority"),
            Self::Retired => write!(f, "retired: it no longer votes or answers"),
            Self::Stopped(why) => write!(f, "stopped: {why}"),
        }
    }
}
