//! Keeps glibc from holding on to memory that has been freed. Other systems' allocators are left as they are.
//!
//! Without the two settings below, a node looks from outside as if it leaked. `journal/memory.md` has the measurements.

use std::{ffi::c_int, thread::available_parallelism, time::Duration};

const RELEASE_EVERY: Duration = Duration::from_secs(15);
/// From `malloc.h`.
const M_ARENA_MAX: c_int = -8;
/// The addresses that each arena but the first reserves.
const ARENA_ADDRESS_BYTES: u64 = 64 << 20;

#[expect(
    unsafe_code,
    reason = "glibc takes its own locks, and touches only its settings and memory that is free"
)]
unsafe extern "C" {
    safe fn malloc_trim(keep_bytes: usize) -> c_int;
    safe fn mallopt(setting: c_int, value: c_int) -> c_int;
}

/// Allows one arena for every two cores, and at least two. Call it before any thread is started.
///
/// glibc would make eight for each core, and what is freed in one arena cannot be used by another. A notary's
/// short-lived threads use all of them in turn, so its memory grew for thousands of jobs as each arena reached a new peak.
/// Under `ulimit -v` they may reserve a sixteenth of `address_limit`, however many cores there are.
pub fn limit_arenas(address_limit: Option<u64>) {
    let by_cores = (available_parallelism().map_or(1, usize::from) as u64 / 2).max(2);
    let by_addresses = address_limit.map_or(u64::MAX, |bytes| 1 + bytes / 16 / ARENA_ADDRESS_BYTES);
    mallopt(M_ARENA_MAX, by_cores.min(by_addresses).try_into().unwrap_or(c_int::MAX));
}

/// Gives back the free pages that lie between blocks in use. It blocks.
pub fn release() {
    malloc_trim(0);
}

/// Does so now and then. Otherwise a node stays as large as its busiest moment.
pub async fn keep_releasing() {
    loop {
        tokio::time::sleep(RELEASE_EVERY).await;
        tokio::task::spawn_blocking(release).await.ok();
    }
}
