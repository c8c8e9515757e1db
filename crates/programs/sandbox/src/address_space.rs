//! Running under `ulimit -v`, by which some clusters' schedulers limit memory.
//!
//! wasmtime reserves 4 GiB of addresses for each running task, so that compiled code needs no checks of bounds. Under a limit
//! it reserves little more than the task uses, and checks. Fuel and results are the same: see `journal/bugs/address-limit.md`.

use wasmtime::Config;

/// A memory is moved each time that it has grown by this much.
const SPARE_BYTES: u64 = 32 << 20;
/// Neighbouring accesses within this distance share one check.
const GUARD_BYTES: u64 = 64 << 10;

/// How many bytes of addresses this process may have, those that it merely reserves included.
pub fn address_limit() -> Option<u64> {
    #[cfg(unix)]
    return rustix::process::getrlimit(rustix::process::Resource::As).current;
    #[cfg(not(unix))]
    None
}

pub(crate) fn fit(config: &mut Config) {
    if address_limit().is_some() {
        config
            .memory_reservation(0)
            .memory_reservation_for_growth(SPARE_BYTES)
            .memory_guard_size(GUARD_BYTES);
    }
}
