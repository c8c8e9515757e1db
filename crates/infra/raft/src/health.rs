//! What a member says about itself, for callers and for operators.

use std::fmt;

use assay_protocol::Incarnation;
use serde::{Deserialize, Serialize};

use crate::recovery::MemberId;

/// What a member that has forked tells its operator.
pub(crate) const FORKED: &str = "this member's ledger has entries that the others lost in a restore or a forced recovery, \
    and its files are untouched. To give those entries up, move this coordinator's folder away, and restart it. To go back to \
    them, stop every host, delete the file FORKED in that folder, move the other coordinators' folders away, start every \
    host, and run `assay cluster recover`";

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
    /// It hears this leader, but cannot call it, or large packets between the two are lost.
    LeaderUnreached(Leader),
    /// It was up to date when it last heard, but is in touch with no leader now.
    NoLeader,
    /// It can reach enough members, and is asking to be admitted.
    Rejoining,
    /// It has not been let in, and these members have an older configuration.
    AwaitingSettings(Vec<MemberId>),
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
        /// The voters whose disks are empty, damaged, of another history, or taken off the list.
        lost: Vec<MemberId>,
        /// Whether a [forced recovery](crate::Replica::force_recovery) would work, and would lose nothing unless a disk
        /// has been restored.
        can_force: bool,
    },
    /// Every member answers, but too few of them vote, or the newest log is not a voter's.
    WithoutVoters,
    /// The members have applied different histories, and neither has a majority.
    Disagreeing {
        /// The member whose log looks newest.
        newest: MemberId,
        /// The members that have applied something which that log lacks.
        others: Vec<MemberId>,
    },
    /// It has applied entries that the others lost. It stays out until the operator decides.
    Forked,
    /// Most disks are empty: the cluster is new, or has lost more than it can survive.
    Unformatted,
    /// A write to the log has been waiting for seconds, so this member cannot help to make a majority.
    DiskHung,
    /// It has stopped for good, for this reason.
    Stopped(String),
    /// It is listed as leaving, and has given up its vote.
    Retired,
    /// It is formatted, and so are the others that answer, or empty.
    Founding {
        /// The members that do not answer, and might know that the cluster is not new.
        absent: Vec<MemberId>,
    },
    /// Most disks are restored from before some members came, and those have kept their logs.
    PartlyRestored {
        /// Those members.
        newer: Vec<MemberId>,
    },
    /// The whole cluster has been restored, and some members have been left out of that.
    OtherIncarnation {
        /// This member's incarnation.
        ours: Incarnation,
        /// The members that have another.
        others: Vec<MemberId>,
    },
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
            Self::LeaderUnreached(Leader { member_id, .. }) => write!(
                f,
                "it hears the leader, member {member_id}, but cannot call it, or large packets between the two are lost. \
                 Check the firewalls and the MTU"
            ),
            Self::NoLeader => write!(f, "no leader: an election is under way, or no majority can be reached"),
            Self::Rejoining => {
                write!(
                    f,
                    "is new, restarted or was out of touch, and is asking the other members to let it in"
                )
            }
            Self::AwaitingSettings(members) => write!(
                f,
                "waiting: no leader has let it in, and members {members:?} (counted from 0) have older settings, so \
                 install the next host now"
            ),
            Self::CatchingUp { applied: 0, .. } => {
                write!(
                    f,
                    "catching up from an empty disk. A new host begins once all the others are installed: if some \
                     are not, install the next one now"
                )
            }
            Self::CatchingUp { applied, needed } => write!(f, "catching up: at entry {applied} of {needed}"),
            Self::Waiting { absent, lost, can_force } => {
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
                if !lost.is_empty() {
                    let effect = if *can_force {
                        "the rest are a majority without them"
                    } else {
                        "going on could lose jobs"
                    };
                    write!(f, ". The disks of members {lost:?} are empty, damaged or gone, and {effect}")?;
                }
                Ok(())
            }
            Self::WithoutVoters => write!(
                f,
                "waiting: the ledgers here are from before hosts were retired or replaced, and their voters cannot go \
                 on. If you are changing hosts, install the next one now. If these are all the disks that are left, \
                 `assay cluster recover` goes on from the newest, and whatever came after that is lost"
            ),
            Self::Disagreeing { newest, others } => write!(
                f,
                "waiting: members {others:?} (counted from 0) have applied entries that the ledger of member {newest} \
                 lacks, though that looks newest. One side is from a history that a restore or a forced recovery gave \
                 up. Start any member that is down. If that settles nothing, move the coordinator's folder away on the \
                 side that you do not want, and restart it"
            ),
            Self::PartlyRestored { newer } => write!(
                f,
                "waiting: most ledgers are restored from before members {newer:?} (counted from 0) could vote, and those \
                 still have their newer ones. To go back to the backup, stop those hosts, move their folders away, and start \
                 them. To keep their ledger, though the restored stores may lack its files, start every host and run \
                 `assay cluster recover --accept-data-loss`"
            ),
            Self::OtherIncarnation { ours, others } => write!(
                f,
                "waiting: members {others:?} (counted from 0) are of another incarnation than this one's, {ours}, so a \
                 restore of the whole grid has left some hosts out. Stop those, and run `assay restore --whole-grid \
                 --incarnation NAME` on each, with the restored hosts' incarnation, and its file if it has one"
            ),
            Self::Forked => write!(f, "stays out: {FORKED}"),
            Self::Unformatted => write!(
                f,
                "waiting: most members have empty disks. For a new cluster, stop and format every member. \
                 Otherwise restore their disks from backups. Going on without them can lose acknowledged jobs: see \
                 `assay cluster recover --help`"
            ),
            Self::Founding { absent } => write!(
                f,
                "waiting: a new grid begins once every host is installed, and members {absent:?} (counted from 0) do \
                 not answer. Install or start them"
            ),
            Self::DiskHung => {
                write!(f, "its disk does not answer or is full, so it cannot help to make a majority")
            }
            Self::Retired => write!(f, "retired: it no longer votes or answers"),
            Self::Stopped(why) => write!(f, "stopped: {why}"),
        }
    }
}
