//! What a benchmark runs on, and what one command costs.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    process::{Command, Stdio},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use assay_commitment::Hash;
use serde_json::Value;

use crate::{Assay, Process, ScratchDir};

/// New reads, and the root that they must give.
pub struct Workload {
    pub reads: PathBuf,
    pub root: Hash,
    pub reference: Cost,
    pub scratch: ScratchDir,
}

impl Workload {
    pub fn make(assay: &Assay, bases: &str, shape: &str, seed: u64) -> Result<Self> {
        let scratch = ScratchDir::new(assay)?;
        let reads = scratch.path().join("reads.fq");
        // Always by this build, so that another one is measured on the same reads.
        Assay::current()?.reads(bases, shape, seed, &reads)?;
        eprintln!("made {bases} bases ({shape})");
        Self::of(assay, reads, scratch)
    }

    /// Runs the reference on reads that are in `scratch` already.
    pub fn of(assay: &Assay, reads: PathBuf, scratch: ScratchDir) -> Result<Self> {
        // Otherwise the kernel writes the file back in the middle of somebody's timing.
        File::open(&reads)?.sync_all()?;
        let (root, reference) = reference(assay, std::slice::from_ref(&reads), scratch.path())?;
        eprintln!("the reference took {:.1} s", reference.wall.as_secs_f64());
        Ok(Self { reads, root, reference, scratch })
    }
}

/// The root that `assay reference` gives for these files, and what that cost.
pub fn reference(assay: &Assay, files: &[PathBuf], scratch: &Path) -> Result<(Hash, Cost)> {
    let out = tempfile::tempdir_in(scratch)?;
    let mut command = assay.command(["reference", "--json", "--out"]);
    let (cost, printed) = Cost::of(command.arg(out.path().join("result")).args(files), out.path())?;
    Ok((serde_json::from_value(serde_json::from_str::<Value>(&printed)?["root"].take())?, cost))
}

#[derive(Clone, Copy, Debug)]
pub struct Cost {
    pub wall: Duration,
    pub cpu: Duration,
}

impl Cost {
    /// Runs a command that must succeed. Returns what it cost, and what it printed.
    pub fn of(command: &mut Command, scratch: &Path) -> Result<(Self, String)> {
        let (out, said) = (scratch.join("stdout"), scratch.join("stderr"));
        command.stdin(Stdio::null()).stdout(File::create(&out)?).stderr(File::create(&said)?);
        let name = command.get_program().display().to_string();
        let began = Instant::now();
        let mut process = Process::spawn(command).with_context(|| format!("`{name}` cannot be run"))?;
        let (status, wall) = (process.wait(), began.elapsed());
        ensure!(status.success(), "`{name}` ended with {status}: {}", fs::read_to_string(said)?.trim());
        Ok((Self { wall, cpu: process.cpu() }, fs::read_to_string(out)?))
    }
}
