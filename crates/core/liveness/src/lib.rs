//! When a peer counts as dead, and when a request may be tried again.
//!
//! An overloaded peer looks like a dead one. If its work were redone, or its requests repeated, the grid would answer
//! overload with more load, and might never recover. Two rules prevent that:
//!
//! - [`FailureDetector`]: a short silence makes a peer *suspect*, which only stops new work from going to it. Its work
//!   ends when its connection is closed, or when it has been silent for a whole [`LEASE`].
//! - [`RetryBudget`]: retries, hedges and repeated dials together are a bounded share of successes. [`backoff`] spaces
//!   them out. Requests for pieces use only the back-off: `assay_fetch` bounds how many are open instead.
//!
//! Both are pure. Time comes in as a `Duration` since any fixed moment, so the simulator runs them too.

#![warn(missing_docs)]

mod detector;
mod params;
mod retry;

pub use detector::{FailureDetector, Liveness};
pub use params::{BACKOFF_MAX, HEARTBEAT_MAX, HEARTBEATS_MISSED_MAX, LEASE, PUT_OFF_MAX};
pub use retry::{RetryBudget, backoff};
