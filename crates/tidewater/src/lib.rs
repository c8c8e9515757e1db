//! The Tidewater job: k-mer counts and an overlap graph.

mod params;
pub mod plan;

use std::{
    io::{self, Write},
    path::{Path, PathBuf},
    sync::Arc,
};

use assay_commit::Hash;
use assay_dataflow::Pipeline;
use assay_kernel::{CutError, Fault, InputFile, Program};
pub use params::{BadParams, Params};

pub const NAME: &str = "tidewater";
/// Changes whenever any output byte could.
pub const VERSION: u32 = 1;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Input(#[from] CutError),
    #[error("{}: {cause}", path.display())]
    File { path: PathBuf, cause: Fault },
    #[error(transparent)]
    Kernel(#[from] Fault),
    #[error(transparent)]
    Output(io::Error),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Export {
    Graph,
    Kmers,
    Gfa,
}

fn pending() -> Fault {
    Fault::Local(io::Error::other("this build has no k-mer kernels"))
}

pub fn load(_pipeline: &Pipeline) -> Result<Arc<dyn Program>, Fault> {
    Err(pending())
}

pub fn reference(_files: &[InputFile], _params: Params, _out: &Path, _threads: usize) -> Result<Hash, Error> {
    Err(pending().into())
}

pub fn root_of(_result: &Path) -> Result<Hash, Error> {
    Err(pending().into())
}

pub fn export(_what: Export, _result: &Path, _to: &mut dyn Write) -> Result<(), Error> {
    Err(pending().into())
}

#[cfg(feature = "lab")]
pub mod lab;
