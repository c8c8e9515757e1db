//! The volunteer's daemon: a runner kept within the limits that its PC's owner sets.
//!
//! [`Worker`] is the library's entry, and thousands can share a process. [`cli`] adds what one PC needs: a daemon
//! that keeps to the owner's remembered settings, its local web page, and the commands that install, change, pause,
//! query and stop it.

mod autostart;
mod ceiling;
pub mod cli;
mod control;
mod daemon;
mod data_usage;
mod grid_info;
mod home;
mod limits;
mod narrator;
mod page;
mod report;
mod restart;
mod self_test;
mod sensors;
mod settings;
mod signals;
mod update;
mod worker;

pub use limits::{Hours, Rate};
pub use self_test::{KnownAnswer, SelfTestError};
#[cfg(feature = "fuzzing")]
pub use update::fuzzing;
pub use worker::{Closed, Config, Error, Worker};
