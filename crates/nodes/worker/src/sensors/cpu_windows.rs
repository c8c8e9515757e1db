//! The processor's load on Windows.
//!
//! The library that the other systems use reads performance counters here, and that aborts the process under Wine,
//! which is where we can try it. The kernel's own totals are all that we need.

use windows_sys::Win32::{
    Foundation::FILETIME,
    System::Threading::{GetCurrentProcess, GetProcessTimes, GetSystemTimes},
};

/// The previous sample, which the next is compared with. Times are summed over all cores.
pub struct CpuMeter {
    elapsed_ticks: i128,
    others_ticks: i128,
}

impl CpuMeter {
    #[expect(unsafe_code, reason = "the standard library does not report processor time")]
    pub fn new() -> Option<Self> {
        let [mut idle, mut kernel, mut user, mut created, mut exited, mut own_kernel, mut own_user] =
            [FILETIME::default(); 7];
        // SAFETY: each pointer is to a `FILETIME` of our own, and the handle of the current process is always valid.
        let succeeded = unsafe {
            GetSystemTimes(&mut idle, &mut kernel, &mut user) != 0
                && GetProcessTimes(
                    GetCurrentProcess(),
                    &mut created,
                    &mut exited,
                    &mut own_kernel,
                    &mut own_user,
                ) != 0
        };
        // Idle time is part of the kernel's.
        let elapsed_ticks = ticks(kernel) + ticks(user);
        let others_ticks = elapsed_ticks - ticks(idle) - ticks(own_kernel) - ticks(own_user);
        succeeded.then_some(Self { elapsed_ticks, others_ticks })
    }

    /// The share of the whole processor that everything but this process has used since the last call.
    pub fn others_percent(&mut self) -> Option<f32> {
        let before = std::mem::replace(self, Self::new()?);
        let elapsed = self.elapsed_ticks - before.elapsed_ticks;
        (elapsed > 0).then(|| 100.0 * (self.others_ticks - before.others_ticks) as f32 / elapsed as f32)
    }
}

fn ticks(time: FILETIME) -> i128 {
    i128::from(time.dwHighDateTime) << 32 | i128::from(time.dwLowDateTime)
}
