//! Programs that try to change what they have written.
//!
//! An output can only be appended to, but `/out/N` looks like a file. A program that empties it, or goes back to fill in a
//! header, would go on with an output that differs from its native one. Few programs check `rewind`, so an error code is
//! not enough, and the task is rejected. The standard output is left to behave as a pipe does.

use std::collections::{BTreeMap, BTreeSet};

use assay_program::Fault;

use crate::fault::rejected;

/// What one run has done to its outputs.
#[derive(Default)]
pub struct Rewrites {
    /// For jobs of [`LENIENT_VERSION`](crate::params::LENIENT_VERSION).
    pub are_ignored: bool,
    /// The length of each output that has any bytes.
    written: BTreeMap<u32, u64>,
    /// The program takes its place in these to be elsewhere than the end.
    misplaced: BTreeSet<u32>,
}

impl Rewrites {
    pub fn note_write(&mut self, output: u32, bytes: &[u8]) -> Result<(), Fault> {
        if bytes.is_empty() {
            return Ok(());
        }
        *self.written.entry(output).or_default() += bytes.len() as u64;
        if self.misplaced.contains(&output) { self.refuse("wrote after seeking in", output) } else { Ok(()) }
    }

    pub fn note_failed_seek(&mut self, output: u32) {
        self.misplaced.insert(output);
    }

    /// The program has opened the output in a way that does not append.
    pub fn note_reopening(&self, output: u32) -> Result<(), Fault> {
        if self.written.contains_key(&output) { self.refuse("began again with", output) } else { Ok(()) }
    }

    /// Where the output ends, as a program that has opened it as a file is told.
    pub fn length(&self, output: u32) -> Option<u64> {
        (!self.are_ignored).then(|| self.written.get(&output).copied().unwrap_or(0))
    }

    pub fn refuse(&self, deed: &str, output: u32) -> Result<(), Fault> {
        if self.are_ignored {
            return Ok(());
        }
        Err(rejected(format!("{deed} /out/{output}, which can only be appended to")))
    }
}
