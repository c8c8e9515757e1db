//! The data plane: what workers and notaries have in common.
//!
//! A [`Runner`] keeps a session with some coordinator, which gives it attempts. An [`Attempt`] fetches its
//! inputs from their holders, runs a kernel, puts the output on the shelf and signs its root. Meanwhile the
//! runner serves its shelf to the bearers of tickets. A notary is a runner with an [`Office`].
//!
//! A runner decides nothing and trusts only coordinators and notaries. It has no threads or globals of its own,
//! so thousands can share one process.

mod agenda;
mod attempt;
mod contact;
mod fetch;
mod gate;
mod kernel;
mod links;
#[cfg(feature = "lab")]
mod mischief;
mod node;
mod office;
mod peer;
mod prefetch;
mod programs;
mod progress;
mod roster;
mod runner;
mod session;
mod setup;
mod shelf;
#[cfg(test)]
mod tests;

pub use agenda::Activity;
pub use async_trait::async_trait;
pub use attempt::{Attempt, Fetched, Inputs};
pub use contact::Refusal;
pub use kernel::Outcome;
#[cfg(feature = "lab")]
pub use mischief::{Direction, Mischief, Serving};
pub use office::{Input, Office};
pub use runner::{Runner, Status, release};
pub use setup::{Limits, Role, Setup};
pub use shelf::Output;
