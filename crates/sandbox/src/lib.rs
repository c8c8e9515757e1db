//! Users' own pipelines: a TOML file that describes stages, each a WebAssembly module.
//!
//! A differing answer convicts, so a module's outcome must be a function of the job alone, even when its author
//! is trying to frame a volunteer. Each way for the host to show through is closed in one place:
//!
//! | What could differ | Closed by |
//! |---|---|
//! | floats, threads, clocks, randomness, files, network | `admit`: a module that could reach them is refused |
//! | how deep the native stack goes | `depth`: the module counts its own frames |
//! | where a buffer ends, how long I/O takes | `abi`: reads are always whole, and priced by their arguments |
//! | time and free memory | `guest`, `memory`: the job's limits reject; the host's are local faults, never signed |

mod abi;
mod admit;
mod cut;
mod depth;
mod engine;
mod fault;
mod file;
mod guest;
mod memory;
mod params;
mod program;
mod reference;
mod sample;

pub use file::{Refusal, UserPipeline};
pub use params::{NAME, VERSION};
pub use program::Sandbox;
pub use reference::{ReferenceError, reference};
pub use sample::{Sample, sample};
