//! The mechanisms by which a node shares out what it has too little of. Each is written once, here, and knows
//! nothing of the protocol that it protects.
//!
//! - [`ConnectionLimiter`] bounds a server's connections, and shares them fairly among source addresses.
//! - [`DiskReserve`] keeps a notary out of the room that the ledger needs.
//! - [`failover`] tries one server after another, and bounds how many requests a slow server causes.
//! - `heap` gives freed memory back to the system.
//! - [`Lender`] lets servers that share a link use what the others leave of it.
//! - [`TokenBucket`] is the arithmetic of every limit on a rate.
//! - [`RateLimiter`] holds a link to a number of bytes a second, and shares it among streams.

#![warn(missing_docs)]

mod connections;
mod disk;
pub mod failover;
#[cfg(all(target_os = "linux", target_env = "gnu"))]
pub mod heap;
mod lending;
mod params;
mod rate;
mod token_bucket;
mod wire;

pub use connections::{ConnectionLimiter, Origin};
pub use disk::{DiskCache, DiskClaim, DiskReserve};
pub use lending::{Lender, Loan, LoanRequest};
pub use rate::{Link, LinkDirection, RateLimiter};
pub use token_bucket::TokenBucket;
pub use wire::WireBytes;

pub use crate::params::BURST;
