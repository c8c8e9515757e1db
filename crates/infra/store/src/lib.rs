//! The store keeps what a grid cannot recompute: a job's input, piece tables, tallies and result.
//!
//! It lies either on the notaries' own disks or in an S3 bucket. Either way:
//!
//! - Objects never change, and every read is checked against the object's name.
//! - A save returns once the object would survive a power cut and the loss of any one notary.
//! - Each notary knows whether it holds its share, and what is lost for good: see [`Health`].
//! - A notary whose disk hangs, or that is cut off from the others, says so within seconds: see [`Unfit`].
//! - Nothing is deleted unless the ledger has said, of that job, that it is no longer [`Needed`].
//!
//! The store opens no socket between notaries. It is given a way to [`Dial`] them, and [`Store::answer`]s theirs.

mod answer;
mod bucket;
mod error;
mod fitness;
mod folders;
mod format;
mod garbage;
mod health;
mod inventory;
mod key;
mod object;
mod pack;
mod packs;
mod peer;
mod placement;
mod repair;
mod store;
mod survey;
mod volume;
mod watched;
mod wire;

pub use bucket::Bucket;
pub use error::Error;
pub use fitness::Unfit;
pub use format::OpenError;
pub use garbage::{Needed, Needs};
pub use health::Health;
pub use inventory::inventory;
pub use key::{Key, Kind};
pub use object::Object;
pub use peer::{Dial, Duplex};
pub use store::Store;
