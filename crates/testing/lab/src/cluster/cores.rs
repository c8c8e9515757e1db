//! Which of this machine's cores a process may use.

use anyhow::Result;
use nix::{
    sched::{CpuSet, sched_getaffinity, sched_setaffinity},
    unistd::Pid,
};

use super::Role;

const THIS_THREAD: Pid = Pid::from_raw(0);
/// Of 32 cores, the coordinators get six, and so do the notaries.
const TRUSTED_SIXTEENTHS: usize = 3;

/// Confines this thread, and all that it starts from now on, to the first so many of its cores. Returns how many
/// it has. Run under `taskset` to choose which.
pub(crate) fn confine(cores: usize) -> Result<usize> {
    let mut chosen = allowed()?;
    chosen.truncate(cores);
    allow(&chosen).map(|()| chosen.len())
}

/// Whatever `start` starts gets its role's share of the cores, as if each role had machines of its own. A small
/// machine is left whole.
pub(super) fn apart<T>(role: Role, start: impl FnOnce() -> T) -> Result<T> {
    let all = allowed()?;
    let trusted = all.len() * TRUSTED_SIXTEENTHS / 16;
    allow(match role {
        _ if trusted == 0 => &all,
        Role::Coordinator => &all[..trusted],
        Role::Worker => &all[2 * trusted..],
        _ => &all[trusted..2 * trusted],
    })?;
    let started = start();
    allow(&all).map(|()| started)
}

/// The time that this thread's cores have spent since the machine started, in clock ticks.
#[derive(Clone, Copy, Default)]
pub(crate) struct Ticks {
    all: u64,
    idle: u64,
}

impl Ticks {
    pub fn now() -> Self {
        let stat = std::fs::read_to_string("/proc/stat").unwrap_or_default();
        let names: Vec<_> = allowed().into_iter().flatten().map(|core| format!("cpu{core} ")).collect();
        let mut sum = Self::default();
        for line in stat.lines().filter(|line| names.iter().any(|name| line.starts_with(name))) {
            // User, nice, system, idle, waiting for I/O, hard and soft interrupts, and stolen.
            let ticks: Vec<u64> = line.split(' ').skip(1).take(8).flat_map(str::parse).collect();
            sum.all += ticks.iter().sum::<u64>();
            sum.idle += ticks.iter().skip(3).take(2).sum::<u64>();
        }
        sum
    }

    pub fn busy_share_since(self, earlier: Self) -> f64 {
        1.0 - self.idle.saturating_sub(earlier.idle) as f64
            / self.all.saturating_sub(earlier.all).max(1) as f64
    }
}

/// Confines every thread of a running process to one core.
pub(crate) fn pin(pid: u32, core: usize) -> Result<()> {
    let mut set = CpuSet::new();
    set.set(core)?;
    for thread in std::fs::read_dir(format!("/proc/{pid}/task"))? {
        // A thread may have ended since it was listed.
        sched_setaffinity(Pid::from_raw(thread?.file_name().to_string_lossy().parse()?), &set).ok();
    }
    Ok(())
}

pub(crate) fn allowed() -> Result<Vec<usize>> {
    let allowed = sched_getaffinity(THIS_THREAD)?;
    Ok((0..CpuSet::count()).filter(|&core| allowed.is_set(core) == Ok(true)).collect())
}

/// Moves this thread, and all that it starts from now on, to these cores.
pub(crate) fn allow(cores: &[usize]) -> Result<()> {
    let mut set = CpuSet::new();
    cores.iter().try_for_each(|&core| set.set(core))?;
    Ok(sched_setaffinity(THIS_THREAD, &set)?)
}
