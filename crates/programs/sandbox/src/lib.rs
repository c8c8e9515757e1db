//! Users' own pipelines: a TOML file that describes stages, each a WebAssembly module.
//!
//! A differing answer convicts, so a module's outcome must be a function of the job alone, even when its author
//! is trying to frame a volunteer. Each way for the host to show through is closed in one place:
//!
//! | What could differ | Closed by |
//! |---|---|
//! | threads, clocks, randomness, files, network | `admit`: a module that could reach them is refused |
//! | floating-point arithmetic; how deep the native stack goes | `rewrite`: the first traps, and the module counts its own frames |
//! | where a buffer ends, how long I/O takes | `abi`: reads are always whole, and priced by their arguments |
//! | time and free memory | `guest`, `memory`: the job's limits reject; the host's are local faults, never signed |
//!
//! A stage may also bring a seal, which notaries run in the same sandbox (`seal`), and which its author can try out
//! on mutated outputs first ([`check`]).

mod abi;
mod accounts;
mod admit;
mod allowance;
mod check;
mod compiler;
mod cut;
mod fault;
mod file;
mod guest;
mod interrupt;
mod log;
mod memory;
mod params;
mod program;
mod reference;
mod rewrite;
mod seal;
mod self_test;
mod side;
mod streams;

pub use check::{SealFlaw, StageReport, check};
pub use file::{PipelineFileError, UserPipeline};
pub use params::{NAME, VERSION};
pub use program::Sandbox;
pub use reference::{ReferenceError, reference};
pub use self_test::{SelfTestJob, self_test_job};
