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

fn allowed() -> Result<Vec<usize>> {
    let allowed = sched_getaffinity(THIS_THREAD)?;
    Ok((0..CpuSet::count()).filter(|&core| allowed.is_set(core) == Ok(true)).collect())
}

fn allow(cores: &[usize]) -> Result<()> {
    let mut set = CpuSet::new();
    cores.iter().try_for_each(|&core| set.set(core))?;
    Ok(sched_setaffinity(THIS_THREAD, &set)?)
}
