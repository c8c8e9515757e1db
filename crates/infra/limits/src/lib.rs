//! The mechanisms by which a node shares out what it has too little of. Each is written once, here, and knows
//! nothing of the protocol that it protects.
//!
//! - [`ConnectionLimiter`] bounds a server's connections, and shares them fairly among source addresses.
//! - [`failover`] tries one server after another, and bounds how many requests a slow server causes.

#![warn(missing_docs)]

mod connections;
pub mod failover;

pub use connections::{ConnectionLimiter, Origin};
