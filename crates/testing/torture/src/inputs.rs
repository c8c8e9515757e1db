//! What clients submit, and what must come of it.

mod pipeline;
mod reads;
mod samples;

use std::rc::Rc;

pub use self::{
    pipeline::{double_shuffles, pipelines},
    reads::{GROUPED_BASES, KEEP_INPUT, grouped_reads, kept_reads, large_bucket, piped_reads, reads},
    samples::{Sample, Samples},
};
use crate::record::Terms;

/// A job's arguments, and what one honest machine makes of them.
pub struct JobInput {
    pub args: Vec<String>,
    /// `None` if a kernel traps, so that the job must fail.
    pub root: Option<String>,
    pub files: Files,
    /// Only a pipeline with no seals has any.
    pub terms: Option<Terms>,
}

impl JobInput {
    /// The file that a k-mer job reads.
    pub fn file(&self) -> &str {
        self.args.last().expect("it names a file")
    }
}

/// The files that a fetched result is compared with, by name.
pub type Files = Rc<[(String, Vec<u8>)]>;
