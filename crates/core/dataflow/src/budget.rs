//! What a user's stage declares that one of its tasks may use.
//!
//! The sandbox counts *fuel*, which is the same on every machine. People, the scheduler and volunteers think in seconds,
//! so a [`Budget`] gives that fuel as the time of a desktop core. The submitter declares it, and no worker can change it.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The most that one task of a user's stage may use.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Budget {
    /// The kernel's fuel, in seconds of a desktop core, rounded up.
    pub kernel_seconds: u32,
    /// Likewise, the fuel that its seal is given besides what it earns by the bytes that it reads.
    pub seal_seconds: u32,
    /// The kernel's memory.
    pub memory_bytes: u64,
}

impl Budget {
    /// An honest kernel on an old PC may take this many times its `kernel_seconds`.
    pub const SLOWDOWN: u32 = 3;
    /// What every grid allows, and every worker offers unless its owner says otherwise.
    pub const ORDINARY: Self = Self { kernel_seconds: 600, seal_seconds: 60, memory_bytes: 448 << 20 };
    /// The most that an operator can allow.
    pub const MAX: Self = Self { kernel_seconds: 3600, seal_seconds: 3600, memory_bytes: 4 << 30 };

    /// How long the kernel may take on an old PC.
    pub const fn kernel_time_max(self) -> Duration {
        Duration::from_secs(self.kernel_seconds as u64 * Self::SLOWDOWN as u64)
    }
}
