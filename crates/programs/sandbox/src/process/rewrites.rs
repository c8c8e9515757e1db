//! Programs that try to change what they have written.
//!
//! An output can only be appended to, but `/out/N` looks like a file. A program that empties it, or goes back to fill in a
//! header, would go on with an output that differs from its native one. Few programs check `rewind`, so an error code is
//! not enough, and the task is rejected. The standard output is left to behave as a pipe does.

use std::collections::BTreeMap;

use crate::fault::rejected;

/// What one run has done to its outputs.
#[derive(Default)]
pub struct Rewrites {
    /// For jobs of [`LENIENT_VERSION`](crate::params::LENIENT_VERSION).
    pub are_ignored: bool,
    /// The length of each output that has been created, or written to.
    lengths: BTreeMap<u32, u64>,
}

impl Rewrites {
    /// With no bytes, this only creates the output.
    pub fn note_write(&mut self, output: u32, bytes: usize) {
        *self.lengths.entry(output).or_default() += bytes as u64;
    }

    /// Until it does, a program that looks for it must not find it: it might skip its work, or its header.
    pub fn exists(&self, output: u32) -> bool {
        self.lengths.contains_key(&output)
    }

    pub fn forget(&mut self, output: u32) {
        self.lengths.remove(&output);
    }

    /// Where the output ends, as a program that has opened it as a file is told.
    pub fn length(&self, output: u32) -> Option<u64> {
        (!self.are_ignored).then(|| self.lengths.get(&output).copied().unwrap_or(0))
    }

    /// Refuses a `deed` that would be right only if the output had this length.
    pub fn require_length(&self, output: u32, length: u64, deed: &str) -> wasmtime::Result<()> {
        if self.length(output) == Some(length) { Ok(()) } else { self.refuse(deed, output) }
    }

    pub fn refuse(&self, deed: &str, output: u32) -> wasmtime::Result<()> {
        if self.are_ignored {
            return Ok(());
        }
        Err(rejected(format!("{deed} /out/{output}, which can only be appended to")).into())
    }
}
