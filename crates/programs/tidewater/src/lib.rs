//! The Tidewater job: exact k-mer counts, their spectrum, and the overlap graph of the solid k-mers.
//!
//! ```text
//! reads --cut--> parts --count--> segments --shuffle--> tables --graph--> shards --summarize--> root
//!                  |                                      |                 |
//!                  +------------- one tally --------------+--- one tally ---+
//! ```
//!
//! Start with `kmer`, which has the idea that the rest builds on. `format` has the bytes, `stage` the kernels,
//! and `seal` the proof that a table or a shard is right. The result depends on the reads and the [`Params`]
//! alone: not on the [`plan`], the processor or the memory at hand.

mod cpu;
mod format;
mod job;
mod kmer;
#[cfg(feature = "lab")]
pub mod lab;
mod params;
pub mod plan;
mod program;
mod reference;
mod result;
mod seal;
mod sorter;
mod stage;
#[cfg(test)]
mod tests;

use std::{io, path::PathBuf, sync::Arc};

use assay_dataflow::Pipeline;
use assay_program::{CutError, Fault, Program};
pub use params::{BadParams, Params};
pub use reference::{Machine, reference};
pub use result::{Export, export, query, root_of};

pub const NAME: &str = "tidewater";
/// Changes whenever any output byte could.
pub const VERSION: u32 = 5;
/// The version of a result's files, and of how its root is computed. It is apart from [`VERSION`] so that a kernel can
/// change, and its results still have the same root. Published results must verify for ever, so code for an earlier
/// value is never removed.
const RESULT_FORMAT: u32 = 5;

/// The kernels for a pipeline that [`plan`] made. Any other pipeline is rejected.
pub fn load(pipeline: &Pipeline) -> Result<Arc<dyn Program>, Fault> {
    Ok(Arc::new(job::Job::new(pipeline)?))
}

/// Whether a grid may sign for this pipeline's result as a Tidewater result. The kernels would run under any covers,
/// but only those that [`plan`] gives hold against every worker at once.
pub fn vet(pipeline: &Pipeline) -> Result<(), Fault> {
    load(pipeline)?;
    format::require(
        plan::has_our_proof_methods(pipeline),
        "the stages are not proven as the Tidewater job's must be",
    )
}

/// Why [`reference()`], [`root_of`], [`export`] or [`query`] failed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Input(#[from] CutError),
    #[error("{}: {cause}", path.display())]
    File { path: PathBuf, cause: Fault },
    #[error(transparent)]
    Kernel(#[from] Fault),
    #[error("the graph needs {bytes} bytes of memory")]
    TooLarge { bytes: u64 },
    /// The writer that an export was given failed, as when a pipe is closed.
    #[error(transparent)]
    Output(io::Error),
    /// A query named something other than a k-mer of the result.
    #[error("\"{text}\" is not a k-mer of this result: give {k} letters, each A, C, G or T")]
    NotAKmer { text: String, k: u32 },
    /// A query needs a shard that is not in this folder.
    #[error("{} lacks a shard that the query needs; fetch the whole graph", .0.display())]
    ShardAbsent(PathBuf),
}
