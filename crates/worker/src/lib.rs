//! The volunteer's daemon: a runner kept within the limits that its PC's owner sets.
//!
//! [`Worker`] is the library's entry, and thousands can share a process. [`cli`] adds what one PC needs: a low
//! priority, a ceiling on memory, hours of the day, signals, and the commands that pause, query and stop it.

mod ceiling;
pub mod cli;
mod daemon;
mod home;
mod limits;
mod report;
mod self_test;
mod worker;

pub use limits::{Hours, Rate};
pub use self_test::{KnownAnswer, SelfTestError};
pub use worker::{Config, Error, Worker};
