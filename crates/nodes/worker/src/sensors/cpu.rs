//! The processor's load on Linux and macOS.

use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System};

/// Holds the previous sample, which the next is compared with.
pub struct CpuMeter(System);

impl CpuMeter {
    pub fn new() -> Option<Self> {
        System::new().ok().map(Self)
    }

    /// The share of the whole processor that everything but this process has used since the last call.
    pub fn others_percent(&mut self) -> Option<f32> {
        let (Self(system), own) = (self, sysinfo::get_current_pid().ok()?);
        system.refresh_cpu_usage();
        let only_cpu = ProcessRefreshKind::nothing().with_cpu().without_tasks();
        system.refresh_processes_specifics(ProcessesToUpdate::Some(&[own]), false, only_cpu);
        // A process's figure is a percentage of one core.
        Some(system.global_cpu_usage() - system.process(own)?.cpu_usage() / system.cpus().len() as f32)
    }
}
