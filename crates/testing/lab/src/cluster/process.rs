//! A child process whose costs can be read at any time, also after it has died.

use std::{
    fs, io,
    process::{Child, Command, ExitStatus},
    thread,
    time::Duration,
};

use nix::{
    sys::wait::{Id, WaitPidFlag, WaitStatus, waitid},
    time::ClockId,
    unistd::Pid,
};

/// A child process that is killed when this is dropped.
pub struct Process {
    child: Child,
    ended: Option<(ExitStatus, Duration)>,
}

impl Process {
    /// Starts `command`.
    pub fn spawn(command: &mut Command) -> io::Result<Self> {
        Ok(Self { child: command.spawn()?, ended: None })
    }

    /// Its process id. Once it has been reaped, the system may give that to another process.
    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    /// User and system time of all its threads, so far.
    pub fn cpu(&self) -> Duration {
        let running = || ClockId::pid_cpu_clock_id(Pid::from_raw(self.pid() as i32))?.now();
        self.ended.map_or_else(|| running().map_or(Duration::ZERO, Duration::from), |(_, cpu)| cpu)
    }

    /// The most memory that it has had resident. Unknown once it has died.
    pub fn peak_rss_bytes(&self) -> Option<u64> {
        memory_bytes(self.pid(), "VmHWM")
    }

    /// How it ended, if it has.
    pub fn poll(&mut self) -> Option<ExitStatus> {
        self.reap(WaitPidFlag::WNOHANG)
    }

    /// Blocks until it has ended.
    pub fn wait(&mut self) -> ExitStatus {
        loop {
            match self.reap(WaitPidFlag::empty()) {
                Some(status) => return status,
                None => thread::sleep(Duration::from_millis(1)),
            }
        }
    }

    /// Sends SIGKILL, and waits until it has ended.
    pub fn kill(&mut self) {
        let _ = self.child.kill();
        self.wait();
    }

    /// Reaping a process destroys its CPU clock, so we first only look whether it has ended.
    fn reap(&mut self, flags: WaitPidFlag) -> Option<ExitStatus> {
        if self.ended.is_none() {
            let id = Id::Pid(Pid::from_raw(self.pid() as i32));
            let seen = waitid(id, flags | WaitPidFlag::WEXITED | WaitPidFlag::WNOWAIT).ok()?;
            if seen != WaitStatus::StillAlive {
                let cpu = self.cpu();
                self.ended = Some((self.child.wait().ok()?, cpu));
            }
        }
        self.ended.map(|(status, _)| status)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.kill();
    }
}

/// One figure of a living process's `/proc/PID/status`.
pub fn memory_bytes(pid: u32, figure: &str) -> Option<u64> {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let line = status.lines().find_map(|line| line.strip_prefix(figure)?.strip_prefix(':'))?;
    Some(line.trim().strip_suffix(" kB")?.parse::<u64>().ok()? * 1024)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_killed_process_still_accounts_for_its_cpu() {
        let mut spinner = Process::spawn(Command::new("sh").args(["-c", "while :; do :; done"])).unwrap();
        let spent = Duration::from_millis(30);
        while spinner.cpu() < spent {
            thread::sleep(Duration::from_millis(5));
        }
        spinner.kill();
        assert!(spinner.cpu() >= spent);
    }
}
