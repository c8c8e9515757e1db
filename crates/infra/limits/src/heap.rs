//! Keeps glibc from holding on to memory that has been freed. Other systems' allocators are left as they are.
//!
//! Without the two settings below, a node looks from outside as if it leaked. `journal/memory.md` has the measurements.

use std::{ffi::c_int, thread::available_parallelism, time::Duration};

const RELEASE_EVERY: Duration = Duration::from_secs(15);
/// From `malloc.h`.
const M_ARENA_MAX: c_int = -8;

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
/// Each arena also reserves 64 MiB of addresses, which count under `ulimit -v`.
pub fn limit_arenas() {
    let cores = available_parallelism().map_or(1, usize::from);
    mallopt(M_ARENA_MAX, (cores / 2).max(2).try_into().unwrap_or(c_int::MAX));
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
