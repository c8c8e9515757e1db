//! The program on a volunteer's PC: a runner that keeps to the limits that the PC's owner sets.
//!
//! [`Worker`] is one worker, and thousands can share a process in tests. [`cli`] adds what a real PC needs: a daemon
//! that follows the owner's saved settings, its local web page, and the commands that install, configure, pause,
//! query and stop it.

#![warn(missing_docs)]

mod autostart;
pub mod cli;
mod control;
mod daemon;
mod data_usage;
#[cfg(unix)]
mod exposure;
mod floods;
mod folder;
mod grid_info;
mod limits;
mod memory_limit;
mod new_key;
mod page;
mod params;
mod progress_log;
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
