//! Creating and changing a grid: its keys, its certificates, and a folder to install on each of its hosts.
//!
//! Each host runs a coordinator and a notary. All that is written follows from
//! one [`Grid`], which is saved too, so that hosts can be added, drained and replaced later, and secrets rotated.

#![warn(missing_docs)]

mod authority;
mod backup;
mod backup_contents;
mod changes;
pub mod cli;
mod draft;
mod edits;
mod folder;
mod grid;
mod host;
mod host_settings;
mod install;
#[cfg(all(test, unix))]
mod mended_tests;
mod restore;
mod status;
mod store_watch;

pub use changes::Secret;
pub use grid::{Grid, Node};
pub use install::check_start;
pub use status::GridStatus;
