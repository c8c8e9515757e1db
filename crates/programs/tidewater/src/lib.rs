//! The built-in k-mer job. From DNA reads it makes the exact count of every k-mer, the histogram of those counts (the
//! *spectrum*), and the de Bruijn graph of the k-mers that are frequent enough to be believed (the *solid* ones).
//!
//! It is a MapReduce job that partitions by minimizer, as the k-mer counter KMC and the graph builder BCALM do:
//!
//! ```text
//! reads --cut--> parts --count--> super-k-mers --shuffle--> tables --graph--> shards --summarize--> Merkle root
//!                  |                                          |                 |
//!                  +--------------- one tally ----------------+--- one tally ---+
//! ```
//!
//! A *tally* is a keyed multiset hash of the k-mers. Notaries compute it on both sides of a stage, and so prove that
//! stage's output without running it.
//!
//! Start with `kmer`, which defines the terms that the rest uses. `format` has the encodings, `stage` the kernels, and
//! `seal` the notaries' checks. The result depends on the reads and the [`Params`] alone: not on the [`plan`], the
//! processor or the memory at hand.
//!
//! **k is at most 31.** That limit is built into the formats and the tally, and is not just a check in [`Params`].
//! `journal/kmer-formats.md` says what raising it would take.

#![warn(missing_docs)]

mod cpu;
mod format;
pub mod group;
mod job;
mod kmer;
#[cfg(feature = "lab")]
pub mod lab;
mod packing;
mod params;
pub mod plan;
mod program;
mod reference;
mod result;
mod seal;
mod sorter;
mod stage;
pub mod storage;
#[cfg(test)]
mod tests;

use std::{io, path::PathBuf, sync::Arc};

use assay_dataflow::Pipeline;
use assay_program::{CutError, Fault, Program};
pub use packing::{PackedFor, Packing, WrongPacking};
pub use params::{BadParams, Params, Trimming};
pub use reference::{Resources, reference, reference_with_inputs};
pub use result::query::{
    Coverage, CoverageTable, GraphIndex, LocalGraph, Lookup, ProofPlan, Search, ShardIndex, SpanPlace, query,
};
pub use result::{Export, Machine, Matrix, Merge, MergeRule, export, root_of, unchecked_root_of};

/// The name by which pipelines, runners and receipts refer to this program.
pub const NAME: &str = "tidewater";
/// The version of the kernels. It changes whenever any byte of any task's output could.
pub const VERSION: u32 = 7;
/// The version of release 0.8.0. It lacks [grouped reads](Packing::may_be_grouped).
pub const UNGROUPED_VERSION: u32 = 6;
/// The versions that this build runs.
pub const VERSIONS: [u32; 3] = [ONE_K_VERSION, UNGROUPED_VERSION, VERSION];
/// The version whose parts are [packed for one k](PackedFor::OneK), and whose tables have seals of their own. Stored parts of that
/// kind do not say which k that was, so only a job of this version reads them.
pub const ONE_K_VERSION: u32 = 5;
/// The version of a result's files, and of how its root is computed. It is apart from [`VERSION`] so that a kernel can
/// change, and its results still have the same root. Published results must verify for ever, so code for an earlier
/// value is never removed.
const RESULT_FORMAT: u32 = 5;

/// The kernels for a pipeline that [`plan`] made. Any other pipeline is rejected.
pub fn load(pipeline: &Pipeline) -> Result<Arc<dyn Program>, Fault> {
    Ok(Arc::new(job::KmerJob::new(pipeline)?))
}

/// Refuses a pipeline unless its stages are proven as [`plan`] prescribes.
///
/// The kernels would also run under weaker proof methods. But a receipt that names this program promises a right result
/// even if every worker lies, and only these methods keep that promise.
pub fn validate(pipeline: &Pipeline) -> Result<(), Fault> {
    load(pipeline)?;
    format::require(
        plan::has_our_proof_methods(pipeline),
        "the stages are not proven as the Tidewater job's must be",
    )
}

/// Why [`reference()`], [`root_of`], [`export`] or [`query`] failed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// An input file could not be read, or holds no reads.
    #[error(transparent)]
    Input(#[from] CutError),
    /// A file of the result is damaged, or could not be read or written.
    #[error("{}: {cause}", path.display())]
    File {
        /// The file or folder.
        path: PathBuf,
        /// What is wrong with it.
        cause: Fault,
    },
    /// The folder for a new result already has files in it.
    #[error("{} is not empty; name a new folder for the result", .0.display())]
    NotEmpty(PathBuf),
    /// A kernel failed, usually for lack of scratch space.
    #[error(transparent)]
    Kernel(#[from] Fault),
    /// Scratch files could not be written in this folder, or read back.
    #[error("cannot keep scratch files in {}: {}", .0.display(), .1)]
    Scratch(PathBuf, io::Error),
    /// Reading so many results side by side takes at least these bytes of memory.
    #[error("reading these results side by side needs --memory {}MB", .0.div_ceil(1_000_000))]
    TooLittleMemory(u64),
    /// These two results cannot be merged or compared. Each comes with its k.
    #[error("{} has k = {}, but {} has k = {}; count both with the same k", .0[0].0.display(), .0[0].1, .0[1].0.display(), .0[1].1)]
    DifferentK([(PathBuf, u32); 2]),
    /// This result cannot be part of a sum, because of its least count.
    #[error(
        "{} was made with --min-count {}, so it has dropped its rarer k-mers, and a sum would lose or miscount those that \
         are solid only together. Make it again with --min-count 1", .0.display(), .1
    )]
    Incomplete(PathBuf, u64),
    /// The writer that an export was given failed, as when a pipe is closed.
    #[error(transparent)]
    Output(io::Error),
    /// A query named something other than a k-mer of the result.
    #[error("\"{text}\" is not a k-mer of this result: give {k} letters or more, each A, C, G, T or N")]
    NotAKmer {
        /// What was asked for.
        text: String,
        /// The length of the result's k-mers.
        k: u32,
    },
    /// A query needs a shard that is not in this folder.
    #[error("{} lacks a shard that the query needs; fetch the whole graph", .0.display())]
    ShardAbsent(PathBuf),
}
