//! A grid in virtual time.
//!
//! The ledger and the scheduler are the ones that coordinators run. Everything around them is modelled: the log,
//! the sessions, the runners, their links and their data. A seed replays exactly, and every promise is checked
//! after every step. All figures that come from here are simulated.

mod check;
mod conduct;
mod data;
mod due;
mod duties;
mod grid;
mod leader;
mod model;
mod network;
mod node;
mod planner;
pub mod profile;
mod reader;
mod timeline;
mod tricks;

pub use conduct::{Conduct, Spread};
pub use grid::{Sim, Totals};
pub use model::{JobModel, Machine, StageModel, Timing, Wire};
pub use node::NodeIndex;
pub use timeline::Sample;
