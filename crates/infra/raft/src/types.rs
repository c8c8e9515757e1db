//! openraft's vocabulary, fixed for this crate. Commands are opaque bytes until they are applied.

use std::fmt;

use bytes::Bytes;
use openraft::{
    EntryPayload,
    impls::{EmptyNode, leader_id_std},
    type_config::alias,
};
use serde::{Deserialize, Serialize};

use crate::recovery::{LogPosition, Voters};

pub const MEMBERS_MAX: usize = 9;

openraft::declare_raft_types!(
    pub Types:
        D = EncodedBatch,
        R = EncodedBatch,
        Node = EmptyNode,
        // Textbook Raft, with one leader a term: callers use the term to tell leaders apart.
        LeaderId = leader_id_std::LeaderId<u64, u64>,
);

pub type Entry = alias::EntryOf<Types>;
pub type LogId = alias::LogIdOf<Types>;
pub type Membership = openraft::Membership<u64, EmptyNode>;
pub type Vote = alias::VoteOf<Types>;
pub type SnapshotMeta = alias::SnapshotMetaOf<Types>;
pub type Snapshot = alias::SnapshotOf<Types, std::fs::File>;

/// Encoded commands that share a log entry, or their encoded outcomes.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EncodedBatch(pub Vec<Bytes>);

impl EncodedBatch {
    /// No less than its size on the wire.
    pub fn bytes(&self) -> usize {
        self.0.iter().map(|item| item.len() + 4).sum()
    }
}

// openraft logs entries. What is in ours is neither short nor public.
impl fmt::Debug for EncodedBatch {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "batch of {}", self.0.len())
    }
}

impl fmt::Display for EncodedBatch {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        fmt::Debug::fmt(self, f)
    }
}

pub fn entry_bytes(entry: &Entry) -> usize {
    const OVERHEAD: usize = 64;
    match &entry.payload {
        EntryPayload::Normal(batch) => OVERHEAD + batch.bytes(),
        _ => OVERHEAD,
    }
}

pub fn position(id: LogId) -> LogPosition {
    LogPosition { term: id.leader_id.term, index: id.index }
}

/// The first entry of every log. It is the same on every member, so each can be formatted on its own.
pub fn genesis(members: usize) -> Entry {
    let founders = (0..members).collect();
    let membership = Voters::steady(founders).membership(founders);
    Entry { log_id: LogId::new_term_index(0, 0), payload: EntryPayload::Membership(membership) }
}

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Bytes {
    // The log keeps it for minutes, so it should have no spare capacity.
    postcard::to_stdvec(value).expect("whatever is replicated can be encoded").into_boxed_slice().into()
}
