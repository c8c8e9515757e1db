//! What a user's stage declares that one of its tasks may use.
//!
//! The sandbox counts *fuel*, which is the same on every machine. People, the scheduler and volunteers think in seconds,
//! so a [`Budget`] gives that fuel as the time of a desktop core. The submitter declares it, and no worker can change it.
//!
//! A task that may use more than [`Budget::ORDINARY`] is *heavy*. Its submitter needs the operator's leave, and it goes only
//! to workers that offer the [`Capacity`] for it.

use std::{fmt, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{Pipeline, ProgramRef};

/// The most that one task of a user's stage may use.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Budget {
    /// The kernel's fuel, in seconds of a desktop core, rounded up. It includes the time to compile a large module.
    pub kernel_seconds: u32,
    /// Likewise, the fuel that its seal is given besides what it earns by the bytes that it reads.
    pub seal_seconds: u32,
    /// The kernel's memory, or the compiler's if that is more.
    pub memory_bytes: u64,
}

impl Budget {
    /// An honest kernel on an old PC may take this many times its `kernel_seconds`.
    pub const SLOWDOWN: u32 = 3;
    /// What every grid allows, and every worker takes on.
    pub const ORDINARY: Self = Self { kernel_seconds: 600, seal_seconds: 60, memory_bytes: 448 << 20 };
    /// The most that an operator can allow.
    pub const MAX: Self = Self { kernel_seconds: 3600, seal_seconds: 3600, memory_bytes: 4 << 30 };

    /// How long the kernel may take on an old PC.
    pub const fn kernel_time_max(self) -> Duration {
        Duration::from_secs(self.kernel_seconds as u64 * Self::SLOWDOWN as u64)
    }
}

/// What a worker offers, or a job needs, beyond [`Budget::ORDINARY`]. The default is nothing. It has few values, so that
/// the scheduler can keep a list of the workers for each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Capacity {
    /// Kernels that compute for longer, up to [`Budget::MAX`].
    pub long_tasks: bool,
    /// Memory for one kernel, in GiB.
    pub memory_gib: u8,
}

impl Capacity {
    /// Enough for any task.
    pub const MAX: Self = Self { long_tasks: true, memory_gib: (Budget::MAX.memory_bytes >> 30) as u8 };

    /// Whether this is at least what is `needed`.
    pub fn covers(self, needed: Self) -> bool {
        (self.long_tasks || !needed.long_tasks) && self.memory_gib >= needed.memory_gib
    }
}

impl fmt::Display for Capacity {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match (self.long_tasks, self.memory_gib) {
            (false, 0) => write!(f, "ordinary tasks"),
            (true, 0) => write!(f, "long tasks"),
            (false, gib) => write!(f, "tasks of {gib} GiB"),
            (true, gib) => write!(f, "long tasks of {gib} GiB"),
        }
    }
}

impl ProgramRef {
    /// For each stage of a user's pipeline, the disk that a task sets aside for scratch files. It is empty for a built-in program.
    ///
    /// This belongs in [`Budget`], but that is sent to workers of release 0.8.0, which could not read another field. So it is the
    /// one thing that the engine reads of a program's parameters. Keep the answer, since they are parsed each time.
    pub fn scratch_bytes(&self) -> Vec<u64> {
        #[derive(Deserialize)]
        struct Params {
            kernels: Vec<Kernel>,
        }
        #[derive(Deserialize)]
        struct Kernel {
            #[serde(default)]
            scratch_bytes: u64,
        }
        let kernels = serde_json::from_str(&self.params).map_or(Vec::new(), |params: Params| params.kernels);
        kernels.iter().map(|kernel| kernel.scratch_bytes).collect()
    }
}

impl Pipeline {
    /// The most that any stage declares, of each resource. A built-in program declares none.
    pub fn budget(&self) -> Budget {
        let budgets = || self.stages.iter().filter_map(|stage| stage.budget);
        Budget {
            kernel_seconds: budgets().map(|it| it.kernel_seconds).max().unwrap_or(0),
            seal_seconds: budgets().map(|it| it.seal_seconds).max().unwrap_or(0),
            memory_bytes: budgets().map(|it| it.memory_bytes).max().unwrap_or(0),
        }
    }

    /// What a worker must offer to be given any of this job's tasks.
    pub fn capacity_needed(&self) -> Capacity {
        let Budget { kernel_seconds, memory_bytes, .. } = self.budget();
        let is_large = memory_bytes > Budget::ORDINARY.memory_bytes;
        Capacity {
            long_tasks: kernel_seconds > Budget::ORDINARY.kernel_seconds,
            memory_gib: if is_large {
                memory_bytes.min(Budget::MAX.memory_bytes).div_ceil(1 << 30) as u8
            } else {
                0
            },
        }
    }

    /// Whether a kernel or a seal may use more than [`Budget::ORDINARY`].
    pub fn is_heavy(&self) -> bool {
        self.capacity_needed() != Capacity::default()
            || self.budget().seal_seconds > Budget::ORDINARY.seal_seconds
    }
}
