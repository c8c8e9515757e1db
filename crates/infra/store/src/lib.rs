//! The store keeps what a grid cannot recompute: a job's input, piece tables, tallies and result.
//!
//! Objects are kept either on the notaries' own disks or in an S3 bucket. Either way:
//!
//! - Objects never change, and every read is checked against the object's name.
//! - A save returns once the object would survive a power cut and the loss of any one notary, or any two of five.
//!   It survives the loss of a whole site too, if a second one could take a copy.
//! - Each notary knows whether it holds its share, and what is lost for good: see [`ShareHealth`].
//! - A notary whose disk hangs, or that is cut off from the others or from their bucket, says so within seconds: see [`Withdrawal`].
//! - Nothing is deleted unless the ledger has said, of that job, that it is no longer [`Needed`], or every notary
//!   that should have a copy has confirmed its own.
//!
//! On disks, the design is Dynamo's for immutable objects: rendezvous hashing, a sloppy write quorum, and
//! anti-entropy repair. Read `store` for saving and reading, then `survey` and `repair`.
//!
//! Notaries reach each other over HTTPS, by their keys. The caller serves [`Store::routes`] to the others.

#![warn(missing_docs)]

mod absence;
mod accounting;
mod arriving;
mod backup_needs;
mod body;
mod bucket;
mod bucket_doubts;
mod bucket_owner;
mod bucket_probe;
mod bucket_replies;
mod checklist;
mod departures;
mod disk_probe;
mod error;
mod excerpt;
mod failed_reads;
mod finalizations;
mod folder_digest;
mod folders;
mod format;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod garbage;
mod given_up;
mod health;
mod holdings;
mod horizon;
mod incoming;
mod inventory;
mod keeping_up;
mod kept_marks;
mod key;
mod laggards;
mod late_lists;
mod listing;
mod long_writes;
mod multipart;
mod object;
mod pack;
mod packs;
mod params;
mod peer;
mod placement;
mod presence;
mod quorum;
mod repair;
mod routes;
mod scrub;
mod self_check;
mod shared_lists;
mod shortfall;
mod sites;
mod store;
mod surplus;
mod survey;
mod trailing;
mod twins;
mod unfinished;
mod volume;
mod watch;
mod whole_listings;
mod wire;

pub use assay_protocol::Needed;
pub use backup_needs::BackupAudit;
pub use bucket::Bucket;
pub use departures::OwnFile;
pub use error::Error;
pub use excerpt::Excerpt;
pub use folders::{LOCK_FILE, is_job_folder};
pub use format::OpenError;
pub use garbage::LedgerQueries;
pub use health::ShareHealth;
pub use inventory::inventory;
pub use key::{Key, Kind};
pub use object::Object;
pub use placement::default_input_copies;
pub use self_check::Withdrawal;
pub use store::Store;
pub use whole_listings::ODD_KEY_MARK;

pub use crate::shortfall::Shortfall;
