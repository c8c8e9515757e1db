//! A temporary folder that takes its processes with it, however its owner ends.
//!
//! Destructors do not run in a process that is killed. So a guard process holds the other end of a pipe from the
//! owner, and cleans up when the pipe closes.

use std::{
    env, fs, io,
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Child, Stdio},
};

use anyhow::{Context, Result};

use super::census::Census;
use crate::Assay;

/// Set this variable to keep the folders, and so the nodes' logs.
const KEEP: &str = "ASSAY_LAB_KEEP";

pub struct Scratch {
    dir: PathBuf,
    guard: Child,
}

impl Scratch {
    pub fn new(assay: &Assay) -> Result<Self> {
        let dir = tempfile::Builder::new().prefix("assay-lab-").tempdir()?;
        let mut guard = assay.command(["lab", "guard"]);
        guard.arg(dir.path()).stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
        // In a group of its own, it outlives a Ctrl-C.
        let guard = guard.process_group(0).spawn().context("the lab's guard could not be started")?;
        Ok(Self { dir: dir.keep(), guard })
    }

    pub fn path(&self) -> &Path {
        &self.dir
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        // Waiting closes the pipe.
        let _ = self.guard.wait();
        if env::var_os(KEEP).is_some() {
            eprintln!("kept {}", self.dir.display());
        }
    }
}

/// The guard's whole life.
pub fn guard(dir: &Path) -> Result<()> {
    let _ = io::copy(&mut io::stdin(), &mut io::sink());
    Census::of(dir).stop_all()?;
    if env::var_os(KEEP).is_none() {
        fs::remove_dir_all(dir)?;
    }
    Ok(())
}
