//! Founding a grid: its keys, its certificates, and a folder to install on each of its hosts.
//!
//! Each host runs a coordinator and a notary, and the first also runs the relay. All that is written follows from
//! one [`Grid`], which is saved too, so that a host can be replaced later.

mod authority;
pub mod cli;
mod edits;
mod folder;
mod grid;
mod host;

pub use grid::{Grid, Node};
