//! A deterministic simulator of a whole grid, in virtual time.
//!
//! The ledger and the scheduler are the ones that coordinators run, and the policies for fetching and serving are the
//! ones that runners run. Everything around them is modelled: the log, the sessions, the runners, their links and
//! their data. A seed replays exactly, and every promise is checked after every step. All figures that come from here
//! are simulated.
//!
//! A test builds a [`Sim`], gives its workers a [`Behaviour`], and submits a [`JobModel`]. For whole benchmark scenarios,
//! see [`profile::Profile`], and for attacks that nobody has thought of, [`search`].
//! With `ASSAY_TRACE` set, a run prints every assignment and its outcome.

#![warn(missing_docs)]

mod behaviour;
mod check;
mod compute;
mod connections;
mod data;
pub mod days;
pub mod deadlocks;
mod disk;
mod door;
mod eta;
mod event;
mod grid;
mod leader;
pub mod lines;
mod misuse;
mod model;
mod network;
mod node;
pub mod profile;
mod progress;
mod reader;
pub mod roofline;
mod run;
pub mod search;
mod sender;
mod session;
mod sites;
mod store;
pub mod strategy;
mod through;
mod timeline;
mod timing;
mod upload;
mod waste;

pub use behaviour::{ATTACKS, Behaviour, Spread};
pub use eta::EtaErrors;
pub use grid::{Assigned, Sim, Totals};
pub use model::{JobModel, MachineModel, StageModel, Timing, WireOverhead};
pub use node::NodeIndex;
pub use timeline::TimelineRow;
pub use waste::MapperRuns;
