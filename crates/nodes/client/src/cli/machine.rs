//! The flags that say how much of this machine an export or a merge may use, and the bar that shows its progress.

use std::{num::NonZero, path::PathBuf};

use anyhow::ensure;
use assay_tidewater::{Machine, Resources};
use bytesize::ByteSize;

use super::output::bar;

const BAR_STEPS: u64 = 10_000;

#[derive(clap::Args)]
pub struct MachineArgs {
    /// The most memory to use, from 32MB up. A result of any size fits: the rest goes to scratch files
    #[arg(long, value_name = "SIZE", default_value = "4GB")]
    memory: ByteSize,
    /// How many threads to use [default: one for each core]
    #[arg(long, value_name = "N")]
    threads: Option<NonZero<usize>>,
    /// The folder for scratch files. Unitigs need about 4 bytes there for each solid k-mer, and up to 200 at a k of 15 or less [default: $TMPDIR]
    #[arg(long, value_name = "DIR")]
    scratch: Option<PathBuf>,
}

impl MachineArgs {
    pub(super) fn run<T>(&self, work: impl FnOnce(&Machine) -> anyhow::Result<T>) -> anyhow::Result<T> {
        ensure!(self.memory.0 >= Machine::MEMORY_BYTES_MIN, "--memory must be at least 32MB");
        let bar = bar("{prefix:>10} {bar:32.cyan/dim} {percent}%  {eta} left", BAR_STEPS);
        let progress = |step: &'static str, share: f64| {
            if bar.prefix() != step {
                bar.set_prefix(step);
                bar.reset();
            }
            bar.set_position((share * BAR_STEPS as f64) as u64);
        };
        let usual = Machine::default();
        let threads = super::threads::count(self.threads);
        let scratch = self.scratch.clone().unwrap_or(usual.scratch);
        let resources = Resources { threads, memory_bytes: self.memory.0 };
        work(&Machine { resources, scratch, progress: &progress }).map_err(|error| {
            match error.downcast_ref() {
                Some(assay_tidewater::Error::Scratch(..)) => {
                    anyhow::anyhow!("{error}. Name another folder with --scratch")
                }
                _ => error,
            }
        })
    }
}
