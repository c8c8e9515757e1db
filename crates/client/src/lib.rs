//! The user's side of the grid: a library, and the commands built on it.
//!
//! A [`Client`] knows several coordinators and finds one that answers. Job data never passes through them: it
//! goes to and comes from notaries, and all that comes back is checked against the grid's signed receipt.

mod client;
mod error;
mod failover;

pub use client::{Client, Settings};
pub use error::Error;
