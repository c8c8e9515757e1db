//! A state machine that Raft replicates across a few members. It knows nothing of what the machine is for.
//!
//! A [`Replica`] guarantees that
//! - a command whose outcome was returned is on a majority of disks, and is applied once, in the same order,
//!   everywhere;
//! - a [read](Replica::read) on any member sees every command that was acknowledged before it began;
//! - both still hold when members come back with an empty or an old disk, as long as those members are a
//!   minority, whoever else is down or unreachable. Where the rest cannot tell, they [wait](MemberHealth::Waiting);
//! - whatever is restored or forced, no member replaces what it has applied with another history. It keeps its files,
//!   and [stays out](MemberHealth::Forked). Nor does it follow a member of [another incarnation](MemberHealth::OtherIncarnation).
//!
//! Raft itself is openraft's. The last two are not Raft's: they come from the [recovery] protocol, which keeps a
//! member out of Raft after every boot, until whatever its disk may have lost no longer matters.
//!
//! # Changing the members
//! Change [`Config::members`] on each member, and restart them one at a time.
//!
//! - To add a member, list it under a new id and start it with an empty folder. It votes once it has caught up.
//! - To remove one, list it as [leaving](RaftMember::is_leaving), and drop it from the lists once it no longer
//!   [votes](Replica::voters). At least three must stay.
//! - To replace a dead one, take it off every list, which locks its key out, and add another under a new id. The log
//!   gives the one's vote to the other. An id must never pass to another key: the old host might still vote under it.

#![warn(missing_docs)]

mod error;
mod feed;
mod force;
mod founding;
mod health;
mod history;
mod https;
mod incarnation;
mod incoming;
mod link;
mod maintenance;
mod member_set;
mod node;
mod params;
mod probes;
mod quorum;
pub mod recovery;
mod rejoin;
mod replica;
mod requests;
mod serve;
mod storage;
#[cfg(test)]
mod tests;
mod transport;
mod types;
mod unreadable;
mod voters;
mod wire;

use serde::{Serialize, de::DeserializeOwned};

#[cfg(feature = "fuzzing")]
pub use crate::storage::fuzzing;
pub use crate::{
    error::{ForceError, ProposeError, StartError, Unavailable},
    feed::{Feed, Lagged},
    founding::has_begun,
    health::{Leader, MemberHealth},
    member_set::MEMBER_IDS_MAX,
    replica::{Config, RaftMember, Replica},
    storage::{LogEnd, check_copy, format, holds_data, is_copy, lock, mark_copy, restore_blank},
    unreadable::set_aside_if_unreadable,
};

/// The state that is replicated. It is cloned after every batch of commands, so cloning must be cheap.
pub trait StateMachine: Clone + Default + Serialize + DeserializeOwned + Send + Sync + 'static {
    /// One change to the state, as it is written in the log.
    type Command: Serialize + DeserializeOwned + Send;
    /// What the proposer of a command gets back.
    type Outcome: Serialize + DeserializeOwned + Send;
    /// What a [`Feed`] tells of a command.
    type Change: Send;

    /// Applies one command, and appends what it changed to `changes`. It must be deterministic and must never panic,
    /// since every member replays every command.
    fn apply(&mut self, command: Self::Command, changes: &mut Vec<Self::Change>) -> Self::Outcome;

    /// The commands that must be applied before any other, given the log's latest [cold start](Replica::cold_start). The leader
    /// logs them in front of each batch for as long as its machine names them, so applying them again must be harmless.
    fn preamble(&self, _cold_start: u64) -> Vec<Self::Command> {
        Vec::new()
    }
}
