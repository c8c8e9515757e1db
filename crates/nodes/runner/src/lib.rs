//! The data plane: what workers and notaries have in common.
//!
//! A [`Runner`] keeps a session with some coordinator, which gives it attempts. An [`Attempt`] fetches its
//! inputs from their holders, runs a kernel, puts the output in the output store and signs its root. Meanwhile the
//! runner serves its output store to the bearers of fetch capabilities. A notary is a runner with an [`NotaryService`].
//!
//! A runner decides nothing and trusts only coordinators and notaries. It has no threads or globals of its own,
//! so thousands can share one process.

mod attempt;
mod attempt_table;
mod error;
mod fair_cpu;
#[cfg(feature = "lab")]
mod fault_hooks;
mod fetch;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod kernel;
mod links;
mod node;
mod notary_service;
mod output_store;
mod peer;
mod prefetch;
mod programs;
mod progress;
mod roster;
mod runner;
mod semaphore;
mod session;
mod session_state;
mod setup;
#[cfg(test)]
mod tests;

pub use async_trait::async_trait;
pub use attempt::{Attempt, FetchedOutput, TaskInputs};
pub use attempt_table::RunningAttempt;
pub use fair_cpu::FairCpu;
#[cfg(feature = "lab")]
pub use fault_hooks::{FaultHooks, ServingBehaviour, TransferDirection};
pub use kernel::KernelOutcome;
pub use notary_service::{NotaryService, UploadKind};
pub use output_store::HeldOutput;
pub use runner::{Runner, RunnerStatus, release};
pub use session_state::JoinError;
pub use setup::{Limits, RunnerRole, RunnerSetup};
