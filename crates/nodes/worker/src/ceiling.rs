//! The most memory that the worker's process may ever hold.
//!
//! Tasks keep to their budgets by spilling, and this is for when one does not. A thread watches the resident size,
//! which takes in everything: stacks, buffers, what the allocator wastes. A running thread cannot be stopped and its
//! memory taken back, so at the ceiling the program starts afresh. To the grid that is an ordinary restart: nothing
//! was signed, the output store is offered again, and the tasks that were under way go to other machines.

use std::{
    env, io,
    path::Path,
    process,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use bytesize::ByteSize;

use crate::{restart, settings::Settings};

/// Beyond the tasks' budgets: the program, and all that peers can take up.
const PROGRAM_BYTES: u64 = 500_000_000;
/// Faster than one core can touch new pages. The watcher sleeps for as long as that would take to fill the room left.
const GROWTH_BYTES_PER_SECOND: f64 = 4e9;
const SLEEP_MIN: Duration = Duration::from_millis(2);
const SLEEP_MAX: Duration = Duration::from_secs(1);

pub struct Ceiling {
    bytes: AtomicU64,
    cores: AtomicU32,
    is_leaving: AtomicBool,
}

impl Ceiling {
    pub fn over(settings: &Settings) -> Self {
        let ceiling = Self { bytes: 0.into(), cores: 0.into(), is_leaving: false.into() };
        ceiling.follow(settings);
        ceiling
    }

    /// A higher ceiling applies at once, and a lower one as soon as the process is beneath it, so that tasks which
    /// began under the old limit can end.
    pub fn follow(&self, Settings { cores, memory, .. }: &Settings) {
        self.bytes.store(memory.0.saturating_mul((*cores).into()).saturating_add(PROGRAM_BYTES), Relaxed);
        self.cores.store(*cores, Relaxed);
    }

    /// For as long as the process lives.
    pub fn enforce(self: &Arc<Self>) -> io::Result<()> {
        resident_bytes().ok_or_else(|| io::Error::other("the system does not say how much memory we use"))?;
        // Asked now, since Linux answers differently once an upgrade has replaced the file.
        let (ceiling, program) = (self.clone(), env::current_exe()?);
        thread::Builder::new().name("ceiling".into()).spawn(move || ceiling.watch(&program)).map(drop)
    }

    /// From now on, reaching the ceiling ends the worker instead of restarting it. Returns whether that was so already.
    pub fn begin_leaving(&self) -> bool {
        self.is_leaving.swap(true, Relaxed)
    }

    fn watch(&self, program: &Path) -> ! {
        let mut enforced = self.bytes.load(Relaxed);
        loop {
            let (resident, wanted) = (resident_bytes().unwrap_or(0), self.bytes.load(Relaxed));
            enforced = if resident <= wanted { wanted } else { enforced.max(wanted) };
            let Some(room) = enforced.checked_sub(resident) else { break };
            let seconds = room as f64 / (GROWTH_BYTES_PER_SECOND * f64::from(self.cores.load(Relaxed)));
            thread::sleep(Duration::from_secs_f64(seconds).clamp(SLEEP_MIN, SLEEP_MAX));
        }
        if self.is_leaving.load(Relaxed) {
            process::exit(0);
        }
        tracing::warn!(
            "the worker has reached its {} of memory, and starts afresh. Its tasks go to other PCs, and nothing is \
             held against you. If this happens often, give it more with --memory",
            ByteSize(enforced).display().si()
        );
        let error = restart::exec(program);
        tracing::error!("cannot start {} again: {error}", program.display());
        process::exit(1)
    }
}

fn resident_bytes() -> Option<u64> {
    memory_stats::memory_stats().map(|memory| memory.physical_mem as u64)
}

#[cfg(test)]
mod tests {
    use assay_runner::Limits;

    use super::*;

    #[test]
    fn peers_alone_cannot_bring_a_worker_to_its_ceiling() {
        let idle_bytes = 40_000_000;
        assert!(idle_bytes + Limits::worker().peers_bytes_max() < PROGRAM_BYTES);
    }
}
