//! What members say to each other: one request, one reply.

use std::time::Duration;

use bytes::Bytes;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, SnapshotResponse, VoteRequest,
    VoteResponse,
};
use serde::{Deserialize, Serialize};

use crate::{
    recovery::{History, LogPosition, MemberReport, MemberSet, RecoveryToken},
    types::{EncodedBatch, LogId, Types, Vote},
};

/// The most that one call may propose. A job of 400,000 tasks is described in a few megabytes.
pub const ENTRY_BYTES_MAX: usize = 32 << 20;
/// Small things are sent together up to this size, and large ones cut to it, so that no message holds up a
/// heartbeat for long: it is 80 ms at 100 Mbit/s.
pub const MESSAGE_BYTES: usize = 1 << 20;
/// A full message, the largest entry on top, and room for headers.
pub const FRAME_BYTES_MAX: usize = ENTRY_BYTES_MAX + 3 * MESSAGE_BYTES;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    Append(AppendEntriesRequest<Types>),
    /// A candidate shows what it has applied, since its last entry alone can make a forked log look newest.
    PreVote(VoteRequest<Types>, History),
    Vote {
        request: VoteRequest<Types>,
        applied: History,
        recovery_vote: Option<RecoveryToken>,
    },
    Snapshot(SnapshotChunk),
    Propose(EncodedBatch),
    /// Where must a read wait, to be linearizable?
    ReadIndex,
    /// Commit a barrier for the sender, which is recovering.
    Admit,
    Report,
    /// Report again, as the second round of a recovery quorum.
    Promise,
    /// Say how you are, and send this padding back.
    Probe(Bytes),
}

/// A stretch of a snapshot's file. They are sent in order, and an empty one ends the file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SnapshotChunk {
    pub vote: Vote,
    pub transfer: u64,
    pub offset: u64,
    pub bytes: Bytes,
    /// With the last chunk: what the leader has applied, which includes the snapshot.
    pub applied: History,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Reply {
    /// This member is still recovering, or is not the leader. A proposal that is refused was never in the log.
    Refused,
    /// The request was begun, and its fate is unknown.
    Failed,
    Appended(Appended),
    Voted(VoteResponse<Types>),
    ChunkSaved,
    Installed(SnapshotResponse<Types>),
    Outcomes(EncodedBatch),
    Position(LogPosition),
    /// A barrier, and what the leader has applied, which includes it.
    Admitted(LogPosition, History),
    Report(MemberReport),
    Probed(ProbeAnswer),
}

/// openraft's [`AppendResult`], which has no encoding of its own.
#[derive(Debug, Serialize, Deserialize)]
pub enum Appended {
    UpTo(Option<LogId>),
    Conflict { log_id: LogId, hint: Option<Vec<LogId>> },
    HigherVote(Vote),
}

impl From<AppendResult<Types>> for Appended {
    fn from(result: AppendResult<Types>) -> Self {
        match result {
            Ok(last) => Self::UpTo(last),
            Err(AppendError::Conflict { log_id, hint }) => {
                Self::Conflict { log_id, hint: hint.map(|h| h.log_ids) }
            }
            Err(AppendError::HigherVote(vote)) => Self::HigherVote(vote),
        }
    }
}

impl From<Appended> for AppendResult<Types> {
    fn from(appended: Appended) -> Self {
        match appended {
            Appended::UpTo(last) => Ok(last),
            Appended::Conflict { log_id, hint } => {
                Err(AppendError::Conflict { log_id, hint: hint.map(ConflictHint::new) })
            }
            Appended::HigherVote(vote) => Err(AppendError::HigherVote(vote)),
        }
    }
}

/// What a member answers to a probe. It does not ask Raft, which may be waiting for the disk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProbeAnswer {
    pub is_active: bool,
    pub sync_time: Duration,
    /// The members that have not answered its own last probe.
    pub unreached: MemberSet,
    pub padding: Bytes,
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn no_bytes_make_a_decoder_panic(variant in 0u8..12, rest: Vec<u8>) {
            let bytes = [&[variant][..], &rest].concat();
            let _ = postcard::from_bytes::<Request>(&bytes);
            let _ = postcard::from_bytes::<Reply>(&bytes);
        }
    }
}
