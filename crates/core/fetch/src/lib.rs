//! The policies for moving pieces between runners: whom a reader asks, and whom a holder serves first.
//!
//! A shuffle keeps every uplink full for many minutes, so waiting is the normal state of a reader, and no rate is too
//! slow. A reader therefore never judges a holder. It asks, waits, also asks another listed holder when that should be
//! much quicker ([`Plan`]), and reports what it still lacks ([`ReportTimer`]). A holder sends whole pieces one after
//! another, to the oldest attempt first ([`Queue`]). Only the scheduler decides to redo work.
//!
//! The crate has no I/O, clock or ambient randomness, so the real runner and the simulator run the same code. A time
//! is a [`Duration`](std::time::Duration) since any origin that the caller keeps fixed.

#![warn(missing_docs)]

pub mod params;
mod plan;
mod queue;
mod report;

use std::hash::{DefaultHasher, Hash, Hasher};

pub use self::{
    plan::{Action, Downlink, Holder, Plan},
    queue::{Class, History, Priority, Queue},
    report::ReportTimer,
};

/// A pseudo-random number that depends only on the key.
fn scramble(key: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    key.hash(&mut hasher);
    hasher.finish()
}
