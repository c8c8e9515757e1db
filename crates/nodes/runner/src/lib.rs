//! Running attempts: what workers and notaries have in common.
//!
//! A [`Runner`] keeps a session with some coordinator, which assigns it attempts. An [`Attempt`] fetches its inputs
//! from their holders, runs a kernel, keeps the output on disk and signs its root. Meanwhile the runner serves its
//! outputs to readers that show a fetch capability. Its [`Role`] says how it is reached, and what else it can do.
//!
//! A runner decides nothing, and trusts only coordinators and notaries. It has no threads or globals of its own, so
//! thousands can share one process.
//!
//! To read the crate, follow an attempt: `session` receives it, `attempt_table` starts it, `attempt` has its steps,
//! `fetch` gets the inputs, `kernel` runs the task, and `output_store` keeps the result. [`transfer`] is how a piece
//! travels, `peers` carries it between workers, and `links` shares this node's bandwidth.

#![warn(missing_docs)]

mod attempt;
mod attempt_table;
mod error;
mod fair_cpu;
#[cfg(feature = "lab")]
mod fault_hooks;
mod fetch;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod inventory;
mod kernel;
mod links;
mod node;
mod output_store;
mod params;
mod peers;
mod prefetch;
mod programs;
mod progress;
mod replaced;
mod role;
mod roster;
mod runner;
mod scratch_limit;
mod session;
mod session_state;
mod setup;
pub mod transfer;

pub use async_trait::async_trait;
pub use attempt::{Attempt, FetchedOutput, TaskInputs};
pub use attempt_table::RunningAttempt;
pub use fair_cpu::FairCpu;
#[cfg(feature = "lab")]
pub use fault_hooks::{FaultHooks, ServingBehaviour, TransferDirection};
pub use kernel::KernelOutcome;
pub use node::RunnerNode;
pub use output_store::{HeldOutput, check_job_folders, delete_job_data};
pub use peers::{CLOCK_PATH, Peers};
pub use role::{LocalStore, Role};
pub use runner::{Runner, RunnerStatus, release};
pub use scratch_limit::ScratchLimit;
pub use session_state::JoinError;
pub use setup::{Limits, Membership, RunnerSetup};
