//! Enforcing the limit on the memory of the whole worker process.
//!
//! Tasks keep to their budgets by spilling to disk, and this is the safeguard for one that does not. A thread
//! watches the resident size, which includes stacks, buffers and what the allocator wastes. A running thread cannot
//! be stopped to take its memory back, so at the limit the process restarts itself. The grid sees an ordinary
//! restart: nothing was signed, the stored outputs are offered again, and the tasks that were under way go to other
//! machines.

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
/// An upper bound on how fast one core can touch new pages. The watcher sleeps for as long as the room that is left
/// would take to fill at this rate.
const GROWTH_BYTES_PER_SECOND: f64 = 4e9;
const SLEEP_MIN: Duration = Duration::from_millis(2);
const SLEEP_MAX: Duration = Duration::from_secs(1);
/// Within this share of the limit, freed memory is given back at once.
const RELEASE_WITHIN_ONE_IN: u64 = 4;
/// It is given back again when the process has grown by this share of the limit since.
const RELEASE_AGAIN_ONE_IN: u64 = 16;

/// The limit, shared between the daemon and the watching thread.
pub struct MemoryLimit {
    bytes: AtomicU64,
    cores: AtomicU32,
    is_leaving: AtomicBool,
}

impl MemoryLimit {
    pub fn over(settings: &Settings) -> Self {
        let memory_limit = Self { bytes: 0.into(), cores: 0.into(), is_leaving: false.into() };
        memory_limit.follow(settings);
        memory_limit
    }

    /// Applies new settings. A higher limit applies at once. A lower one applies as soon as the process is below it,
    /// so that tasks which began under the old limit can finish.
    pub fn follow(&self, Settings { cores, memory, .. }: &Settings) {
        self.bytes.store(memory.0.saturating_mul((*cores).into()).saturating_add(PROGRAM_BYTES), Relaxed);
        self.cores.store(*cores, Relaxed);
    }

    /// Starts the watching thread, which runs for as long as the process.
    pub fn enforce(self: &Arc<Self>) -> io::Result<()> {
        resident_bytes().ok_or_else(|| io::Error::other("the system does not say how much memory we use"))?;
        // Asked now, since Linux answers differently once an upgrade has replaced the file.
        let (memory_limit, program) = (self.clone(), env::current_exe()?);
        thread::Builder::new()
            .name("memory-limit".into())
            .spawn(move || memory_limit.watch(&program))
            .map(drop)
    }

    /// From now on, reaching the limit ends the worker instead of restarting it. Returns whether that was so already.
    pub fn begin_leaving(&self) -> bool {
        self.is_leaving.swap(true, Relaxed)
    }

    fn watch(&self, program: &Path) -> ! {
        let mut enforced = self.bytes.load(Relaxed);
        let mut gauge = Gauge::default();
        loop {
            let wanted = self.bytes.load(Relaxed);
            let resident = gauge.read(wanted, || resident_bytes().unwrap_or(0), release_freed_memory);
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

/// Reads the resident size, and keeps freed memory from counting against the limit.
///
/// The allocator keeps what a kernel has freed, which spares the next one its page faults. But it keeps that for each thread, so a few
/// kernels that ran one after another can look like several at once.
#[derive(Default)]
struct Gauge {
    /// The lowest reading since memory was last given back.
    lowest: u64,
}

impl Gauge {
    fn read(&mut self, limit: u64, resident: impl Fn() -> u64, release: impl FnOnce()) -> u64 {
        let bytes = resident();
        self.lowest = self.lowest.min(bytes);
        let is_near = bytes > limit - limit / RELEASE_WITHIN_ONE_IN;
        let has_grown = bytes - self.lowest > limit / RELEASE_AGAIN_ONE_IN;
        if !(bytes > limit || is_near && has_grown) {
            return bytes;
        }
        release();
        self.lowest = resident();
        self.lowest
    }
}

fn release_freed_memory() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    assay_limits::heap::release();
}

fn resident_bytes() -> Option<u64> {
    memory_stats::memory_stats().map(|memory| memory.physical_mem as u64)
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use assay_runner::Limits;

    use super::*;

    #[test]
    fn freed_memory_is_given_back_before_it_counts_and_only_near_the_limit() {
        let (mut gauge, freed, releases) = (Gauge::default(), Cell::new(0), Cell::new(0));
        let mut read = |used: u64, newly_freed: u64| {
            freed.set(freed.get() + newly_freed);
            let release = || {
                freed.set(0);
                releases.set(releases.get() + 1);
            };
            (gauge.read(1600, || used + freed.get(), release), releases.get())
        };
        assert_eq!(read(400, 400), (800, 0));
        assert_eq!(read(400, 900), (400, 1));
        assert_eq!(read(1550, 0), (1550, 2));
        assert_eq!(
            read(1550, 20),
            (1570, 2),
            "a process that is really large is not searched at every reading"
        );
        assert_eq!(read(1550, 40), (1550, 3));
        assert_eq!(read(1700, 0), (1700, 4));
    }

    #[test]
    fn peers_alone_cannot_bring_a_worker_to_its_memory_limit() {
        let idle_bytes = 40_000_000;
        assert!(idle_bytes + Limits::worker().peers_bytes_max() < PROGRAM_BYTES);
    }
}
