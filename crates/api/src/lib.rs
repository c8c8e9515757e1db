//! The JSON that clients exchange with coordinators and notaries. Only data: both sides compile against it.

mod problem;
#[cfg(feature = "axum")]
pub mod server;

pub use problem::{Cause, Problem};
