//! Giving freed memory back after a job.
//!
//! glibc keeps free pages that lie between blocks in use, so a node would stay as large as its busiest moment
//! left it. Other systems' allocators are left as they are.

use std::{ffi::c_int, time::Duration};

const RELEASE_EVERY: Duration = Duration::from_secs(15);

#[expect(unsafe_code, reason = "glibc takes its own locks, and touches only memory that is free")]
unsafe extern "C" {
    safe fn malloc_trim(keep_bytes: usize) -> c_int;
}

pub async fn keep_releasing() {
    loop {
        tokio::time::sleep(RELEASE_EVERY).await;
        tokio::task::spawn_blocking(|| malloc_trim(0)).await.ok();
    }
}
