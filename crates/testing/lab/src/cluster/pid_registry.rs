//! Which processes belong to a lab, whoever started them.
//!
//! Each is started with `--lab-pids DIR`, and leaves a file named after its pid there. Pids are reused, so a
//! process is stopped only if its command line names that folder too.

use std::{
    ffi::OsString,
    fs, io,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};

const STOP_TIMEOUT: Duration = Duration::from_secs(60);

/// A lab's `pids` folder.
pub struct PidRegistry(PathBuf);

/// Adds the calling process to the registry in the folder `pids`, so that `lab down` will stop it.
pub fn register(pids: &Path) -> io::Result<()> {
    PidRegistry(pids.into()).add(std::process::id())
}

impl PidRegistry {
    pub fn of(lab: &Path) -> Self {
        Self(lab.join("pids"))
    }

    /// What a command line needs for its process to be counted.
    pub fn flag(&self) -> [OsString; 2] {
        ["--lab-pids".into(), self.0.clone().into()]
    }

    pub fn add(&self, pid: u32) -> io::Result<()> {
        fs::create_dir_all(&self.0)?;
        fs::write(self.0.join(pid.to_string()), "")
    }

    pub fn remove(&self, pid: u32) {
        let _ = fs::remove_file(self.0.join(pid.to_string()));
    }

    /// The registered processes that are running, apart from the caller.
    pub fn running(&self) -> Vec<u32> {
        let entries = fs::read_dir(&self.0).into_iter().flatten().flatten();
        let pids = entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
        pids.filter(|&pid| pid != std::process::id() && self.owns(pid)).collect()
    }

    fn owns(&self, pid: u32) -> bool {
        let command_line = fs::read(format!("/proc/{pid}/cmdline")).unwrap_or_default();
        command_line.split(|&byte| byte == 0).any(|word| word == self.0.as_os_str().as_bytes())
    }

    /// Kills every member, and returns when none is left. It looks again after each round, because a member may
    /// have been starting another.
    pub fn stop_all(&self) -> Result<()> {
        let deadline = Instant::now() + STOP_TIMEOUT;
        let mut killed = Vec::new();
        loop {
            let running = self.running();
            running.iter().for_each(|&pid| signal(pid, Signal::SIGKILL));
            killed.extend(&running);
            killed.retain(|&pid| holds_resources(pid));
            if running.is_empty() && killed.is_empty() {
                return Ok(());
            }
            ensure!(Instant::now() < deadline, "processes {killed:?} survive being killed");
            thread::sleep(Duration::from_millis(50));
        }
    }
}

/// A process that is gone already needs no signal, so that is no error.
pub fn signal(pid: u32, signal: Signal) {
    let _ = kill(Pid::from_raw(pid as i32), signal);
}

/// Whether a killed process may still have sockets or files open. It loses its command line before it closes those.
fn holds_resources(pid: u32) -> bool {
    let status = fs::read_to_string(format!("/proc/{pid}/status"));
    status.is_ok_and(|status| !(status.contains("State:\tZ") && status.contains("Threads:\t1\n")))
}

#[cfg(test)]
mod tests {
    use std::process::{Command, Stdio};

    use super::*;

    #[test]
    fn a_stranger_with_a_members_old_pid_is_left_alone() {
        let lab = tempfile::tempdir().unwrap();
        let pid_registry = PidRegistry::of(lab.path());
        let start = |words: &[OsString]| {
            let mut shell = Command::new("sh");
            let child = shell.args(["-c", "read line"]).args(words).stdin(Stdio::piped()).spawn().unwrap();
            pid_registry.add(child.id()).unwrap();
            child
        };
        let (mut member, mut stranger) = (start(&pid_registry.flag()), start(&[]));
        while pid_registry.running().is_empty() {
            thread::yield_now();
        }

        pid_registry.stop_all().unwrap();

        assert!(member.try_wait().unwrap().is_some());
        assert!(stranger.try_wait().unwrap().is_none());
        stranger.wait().unwrap();
    }
}
