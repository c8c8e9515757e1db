//! What a member says about itself, for callers and for operators.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::gate::{Seat, majority};

/// A term has one leader only, and a term that has ended is never announced again by its leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leader {
    pub seat: Seat,
    pub term: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Health {
    Ready(Leader),
    /// Up to date when it last heard, but in touch with no leader now.
    NoLeader,
    /// Has enough peers, and is asking to be let back in.
    Rejoining,
    CatchingUp {
        applied: u64,
        needed: u64,
    },
    /// Too few members are up to tell whether this one's disk is an old copy.
    Waiting {
        members: usize,
        absent: Vec<Seat>,
        needed: usize,
    },
    /// Most disks are empty: the cluster is new, or has lost more than it can survive.
    Unformatted,
    Stopped(String),
}

impl Health {
    pub fn is_ready(&self) -> bool {
        matches!(self, Self::Ready(_))
    }
}

impl fmt::Display for Health {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Ready(Leader { seat, term }) => write!(f, "ready; seat {seat} leads in term {term}"),
            Self::NoLeader => write!(f, "no leader: an election is under way, or no majority can be reached"),
            Self::Rejoining => write!(f, "restarted, and asking the other members to let it back in"),
            Self::CatchingUp { applied, needed } => write!(f, "catching up: at entry {applied} of {needed}"),
            Self::Waiting { members, absent, needed } => {
                let up = members - absent.len();
                write!(
                    f,
                    "waiting: a restarted member may have an old disk, and it takes {needed} of {members} members \
                     to tell, but {up} answer. Start the members in seats {absent:?} (counted from 0), on empty \
                     disks if need be"
                )?;
                if up >= majority(*members) {
                    write!(f, "; or, if no disk here was wiped or restored, force recovery")?;
                }
                Ok(())
            }
            Self::Unformatted => write!(
                f,
                "waiting: most members have empty disks. For a new cluster, stop and format every member. \
                 Otherwise restore their disks, or force recovery to go on from the newest that is left"
            ),
            Self::Stopped(why) => write!(f, "stopped: {why}"),
        }
    }
}
