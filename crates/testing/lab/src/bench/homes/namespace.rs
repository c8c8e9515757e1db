//! Network namespaces that have no name.
//!
//! The kernel removes such a namespace, with its devices and rules, when the last process, socket or descriptor in
//! it is gone. So there is nothing to clean up, however the benchmark ends.

use std::{
    fs::{self, File},
    io::Write,
    os::fd::AsRawFd,
    process::{Command, Stdio},
    thread,
};

use anyhow::{Context, Result, ensure};
use nix::sched::{CloneFlags, setns, unshare};

pub struct Namespace(File);

impl Namespace {
    /// A namespace with no devices but a loopback, which is down.
    pub fn new() -> Result<Self> {
        on_new_thread(|| {
            leave_the_machines_network()?;
            Ok(Self(File::open("/proc/thread-self/ns/net")?))
        })
    }

    /// The namespace of the calling thread.
    pub fn current() -> Result<Self> {
        Ok(Self(File::open("/proc/thread-self/ns/net")?))
    }

    /// How `ip link` names this namespace.
    pub fn path(&self) -> String {
        format!("/proc/{}/fd/{}", std::process::id(), self.0.as_raw_fd())
    }

    /// Runs `work` inside. The sockets that it opens, and the processes that it starts, stay there.
    pub fn enter<T: Send>(&self, work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
        on_new_thread(|| {
            setns(&self.0, CloneFlags::CLONE_NEWNET)?;
            work()
        })
    }

    /// Lets it forward packets, whichever device they come from.
    pub fn make_router(&self) -> Result<()> {
        self.set("ipv4/ip_forward", 1)?;
        self.set("ipv4/conf/all/rp_filter", 0)?;
        self.set("ipv4/conf/default/rp_filter", 0)
    }

    /// Writes one of its settings under `/proc/sys/net`.
    pub fn set(&self, setting: &str, value: u32) -> Result<()> {
        self.enter(|| Ok(fs::write(format!("/proc/sys/net/{setting}"), value.to_string())?))
    }

    /// Runs commands of `ip`, one a line.
    pub fn ip(&self, commands: &str) -> Result<()> {
        self.run("ip -batch -", commands).map(drop)
    }

    /// Runs `command` with this standard input, which must fit in a pipe. Returns what it printed.
    pub fn run(&self, command: &str, input: &str) -> Result<String> {
        self.enter(|| {
            let mut words = command.split(' ');
            let mut child = Command::new(words.next().unwrap_or_default())
                .args(words)
                .stdin(Stdio::piped())
                .stdout(Stdio::piped())
                .stderr(Stdio::piped())
                .spawn()
                .with_context(|| format!("`{command}` cannot be run: install iproute2 and nftables"))?;
            child.stdin.take().context("no standard input")?.write_all(input.as_bytes())?;
            let output = child.wait_with_output()?;
            ensure!(
                output.status.success(),
                "`{command}` failed: {}",
                String::from_utf8_lossy(&output.stderr)
            );
            Ok(String::from_utf8(output.stdout)?)
        })
    }
}

/// Moves the calling thread to a new namespace, and with it the threads and processes that it starts from now on.
pub fn leave_the_machines_network() -> Result<()> {
    unshare(CloneFlags::CLONE_NEWNET).context("network namespaces cannot be made: this needs root")?;
    // Otherwise each device announces a link-local address. A kernel without IPv6 has no such file.
    let _ = fs::write("/proc/sys/net/ipv6/conf/default/disable_ipv6", "1");
    Ok(())
}

fn on_new_thread<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    thread::scope(|scope| scope.spawn(work).join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
}
