//! What coordinators, notaries and workers say to each other. Only data: `assay-https` carries it.
//!
//! Workers and notaries are both *runners*. Each keeps one [session](ToCoordinator) with any coordinator, which sends
//! it [`Assignment`]s. No message to a coordinator names a piece of an output, and only a [`Progress`] report grows
//! with their number, by one bit for each that its attempt reads.

#![warn(missing_docs)]

mod answer;
mod ask;
mod assignment;
mod backup;
mod changes;
mod failure;
mod fields;
mod grid;
mod incarnation;
mod piece_range;
pub mod placement;
mod prefetch;
mod progress;
mod project;
mod reach;
mod session;
mod skew;
pub mod stamp;
mod storage;
mod time_spent;
mod version;

pub use answer::{Answer, Commitment, Finding, INLINE_PIECES_MAX, TableAck, TableLocation, manifest};
pub use ask::{
    Access, Ask, ClientCapability, Credit, Denial, EarlyMapper, Fate, Finalization, OpenBackup,
    PersistedOutput, Reply, Standing, StorageAck, Trouble, barred_workers_hash,
};
pub use assignment::{
    Assignment, AttemptId, AttemptKind, FetchCapability, Grant, PlanId, Source, spot_check_pieces,
};
pub use backup::{BackupContents, Need};
pub use changes::{KeyChain, KeyChange, RetiredKey, Revocation, RosterChanges};
pub use failure::{AttemptError, FailureKind};
pub use fields::{ProjectField, QuotaField};
pub use grid::{
    ADDRESSES_MAX, BadInvitation, DIAL_BYTES, Invitation, KEPT_CONNECTIONS, Member, Peer, Roster, network_of,
};
pub use incarnation::{BadIncarnation, Incarnation};
pub use piece_range::PieceRange;
pub use prefetch::{Prefetch, is_shared_attachment};
pub use progress::{Missing, Progress};
pub use project::Project;
pub use reach::{Handle, INTRODUCERS_MAX, Reach, can_connect};
pub use session::{
    Holding, Inventory, Join, KEY_IN_USE, KEY_OF_ANOTHER_ACCOUNT, Passed, Report, ToCoordinator, ToRunner,
    UPLINK_TIMING, UPLINK_TIMING_BYTES_MAX, Welcome,
};
pub use skew::LargePiece;
pub use storage::{Copies, DISK_BLOCK_BYTES, Needed, StorageState, in_whole_blocks};
pub use time_spent::TimeSpent;
pub use version::{
    Build, FORMATS, Incompatible, OLDEST_SUPPORTED_RELEASE, OLDEST_WRITTEN_FORMAT, PROTOCOLS, ProgramVersion,
    RELEASE, SPLIT_COPIES_SINCE, Versions,
};

/// The paths at which a coordinator answers nodes.
pub mod coordinator_path {
    /// One long-lived stream: [`ToCoordinator`](crate::ToCoordinator) up, [`ToRunner`](crate::ToRunner) down.
    pub const SESSION: &str = "/session";
    /// Takes an [`Ask`](crate::Ask), and returns its [`Reply`](crate::Reply).
    pub const ASK: &str = "/ask";
    /// Notaries only. Takes nothing, and returns within two seconds, with a question if one has come: its number, an upload, and
    /// the pieces that are to be stored for it.
    pub const INPUT_QUESTION: &str = "/input-question";
    /// Notaries only. Takes a question's number, and a `Result<(), Problem>` that says whether those pieces are stored.
    pub const INPUT_ANSWER: &str = "/input-answer";
    /// Notaries only. Takes a backup's id, and returns the [`Need`](crate::Need)s of the ledger that is set aside for it, if one is.
    pub const BACKUP_NEEDS: &str = "/backup-needs";
    /// Notaries only. Takes a backup's id, and the [`BackupContents`](crate::BackupContents) of the caller's file.
    pub const BACKUP_CONTENTS: &str = "/backup-contents";
    /// Takes nothing, and returns the [`Roster`](crate::Roster), signed with the grid key. Any key may call it.
    pub const ROSTER: &str = "/roster-2";
}
