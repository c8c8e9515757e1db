//! What compiling a module is taken to cost, by its size.

const COMPILING_SECONDS_PER_MIB: u64 = 30;

const COMPILING_BYTES_PER_MIB: u64 = 64 << 20;

/// What compiling a module can take, beyond what every worker allows for.
pub struct CompilingCost {
    pub seconds: u64,
    pub memory_bytes: u64,
}

/// A module of up to one MiB is compiled for free.
pub fn cost_to_compile(module_bytes: u64) -> CompilingCost {
    let mib = match size_in_mib(module_bytes) {
        1 => 0,
        mib => u64::from(mib),
    };
    CompilingCost { seconds: mib * COMPILING_SECONDS_PER_MIB, memory_bytes: mib * COMPILING_BYTES_PER_MIB }
}

pub(crate) fn size_in_mib(module_bytes: u64) -> u32 {
    module_bytes.clamp(1, MODULE_BYTES_MAX).div_ceil(1 << 20) as u32
}

pub const MODULE_BYTES_MAX: u64 = 64 << 20;
