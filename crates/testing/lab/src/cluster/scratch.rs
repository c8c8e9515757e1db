//! A temporary folder that is deleted, and whose processes are killed, however its owner ends.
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

use super::pid_registry::PidRegistry;
use crate::Assay;

/// Set this variable to keep the folders, and so the nodes' logs.
const KEEP: &str = "ASSAY_LAB_KEEP";

/// A temporary lab folder. When this is dropped or its owner dies, the folder and its processes are removed.
pub struct ScratchDir {
    dir: PathBuf,
    guard: Child,
}

impl ScratchDir {
    /// Makes the folder under `TMPDIR`, and starts its guard from the executable `assay`.
    pub fn new(assay: &Assay) -> Result<Self> {
        let dir = tempfile::Builder::new().prefix("assay-lab-").tempdir()?;
        let mut guard = assay.command(["lab", "guard"]);
        guard.arg(dir.path()).stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
        // In a group of its own, it outlives a Ctrl-C.
        let guard = guard.process_group(0).spawn().context("the lab's guard could not be started")?;
        Ok(Self { dir: dir.keep(), guard })
    }

    /// The folder.
    pub fn path(&self) -> &Path {
        &self.dir
    }
}

impl Drop for ScratchDir {
    fn drop(&mut self) {
        // Waiting closes the pipe.
        let _ = self.guard.wait();
        if env::var_os(KEEP).is_some() {
            eprintln!("kept {}", self.dir.display());
        }
    }
}

/// The main function of the guard process.
pub fn guard(dir: &Path) -> Result<()> {
    let _ = io::copy(&mut io::stdin(), &mut io::sink());
    PidRegistry::of(dir).stop_all()?;
    if env::var_os(KEEP).is_none() {
        fs::remove_dir_all(dir)?;
    }
    Ok(())
}
