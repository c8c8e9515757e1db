//! The policies for moving pieces between runners: which holder a reader asks, and which reader a holder serves first.
//!
//! A shuffle keeps every uplink full for many minutes. Waiting is therefore a reader's normal state, and a slow holder
//! is not a faulty one. A reader never gives up on a holder for being slow. It asks, waits, and *hedges* by also asking
//! another holder when that should be much quicker ([`FetchPlan`]). It reports what it still lacks ([`ReportTimer`]),
//! and only the scheduler decides to redo work. A holder sends whole pieces one after another, to the oldest attempt
//! first ([`FairQueue`]). A client has only so many parts on their way to the notaries ([`UploadWindow`]).
//!
//! The crate has no I/O, clock or ambient randomness, so the real runner and the simulator run the same code. A time is
//! a [`Duration`](std::time::Duration) since any origin that the caller keeps fixed.

#![warn(missing_docs)]

pub mod params;
mod plan;
mod queue;
mod rank;
mod report;
mod upload_window;

use std::hash::{DefaultHasher, Hash, Hasher};

pub use self::{
    plan::{DownlinkLoad, FetchAction, FetchPlan, ListedHolder},
    queue::{FairQueue, ReaderClass, SendHistory, ServingPriority},
    rank::{HolderKind, rank_input_holders, rank_output_holders},
    report::ReportTimer,
    upload_window::{SaveTime, UploadWindow},
};

/// A pseudo-random number that depends only on the key.
fn pseudo_random(key: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    key.hash(&mut hasher);
    hasher.finish()
}
