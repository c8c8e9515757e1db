//! Users' own pipelines: a TOML file that describes stages, each a WebAssembly module.
//!
//! A worker whose answer differs from a notary's is convicted. So a module's outcome must depend on the job alone, even if
//! its author is trying to get an honest volunteer convicted. Each way in which two hosts could differ is closed in one place:
//!
//! | What could differ | Closed by |
//! |---|---|
//! | threads, and all else that the host has | `admit`: a module that could reach them is refused |
//! | clocks, randomness, files, network | `wasi`: the first two are fixed, the files are the task's own, and there is no network |
//! | file systems, and how full a disk is | `scratch`: names and sizes are kept by the sandbox, and a failing disk is a local fault |
//! | floating-point arithmetic | `floats`: integer code carries it out |
//! | how deep the native stack goes | `rewrite`: the module counts its own frames |
//! | where a buffer ends, how long I/O takes | `abi`: reads are always whole, and priced by their arguments |
//! | time and free memory | `guest`, `memory`: exceeding the job's limits is a rejection, and exceeding the host's is a local fault, which is never signed |
//!
//! Work is measured in *fuel*: a unit is about one WebAssembly instruction, and every host counts the same.
//!
//! A stage may also bring a seal, which notaries run in the same sandbox (`seal`), and which its author can try out
//! on false outputs first ([`check()`]).

#![warn(missing_docs)]

mod abi;
mod accounts;
mod address_space;
mod admit;
mod allowance;
mod auditors;
mod check;
mod compiler;
mod compiling_cost;
mod cut;
mod fault;
mod file;
mod floats;
mod guest;
mod interrupt;
mod log;
mod memory;
mod params;
mod process;
mod program;
mod reference;
mod rewrite;
mod samples;
mod scratch;
mod seal;
mod self_test;
mod shares;
mod side;
pub mod storage;
mod streams;
mod wasi;

pub use address_space::address_limit;
pub use check::{SealFlaw, Share, StageReport, check};
pub use compiler::CountingAllocator;
pub use file::{PipelineFileError, UserPipeline};
pub use params::{NAME, PART_BYTES_MAX, PLAIN_VERSION, VERSION, side_paths};
pub use program::Sandbox;
pub use reference::{ReferenceError, reference};
pub use samples::sheet::{
    SampleSheet, Samples, SheetOptions, beside as beside_sheet, ignoring as flag_to_ignore,
};
pub use self_test::{SelfTestJob, self_test_job};
pub use side::StoredSide;
