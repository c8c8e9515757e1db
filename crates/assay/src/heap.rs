//! Tuning glibc's allocator for the nodes that move bulk: workers and notaries.
//!
//! Left alone, it hands them memory in 4 KiB pages, whose faults take a tenth of a worker's CPU, and after a job it
//! keeps most of what was freed. Other allocators are left as they are.

use std::{env, os::unix::process::CommandExt, process::Command, time::Duration};

const SETTINGS_VARIABLE: &str = "GLIBC_TUNABLES";
/// Huge pages. Only the first arena gets them, and only if it grows by more than one at a time. Blocks of up to
/// 32 MiB come from it, and up to 64 MiB that were freed stay for the next task.
const SETTINGS: &str = "glibc.malloc.hugetlb=1:glibc.malloc.arena_max=1:glibc.malloc.top_pad=0x400000:\
                        glibc.malloc.mmap_threshold=0x2000000:glibc.malloc.trim_threshold=0x4000000";
/// glibc erases its own variable from a program with capabilities, which would then start afresh for ever.
const RESTARTED_VARIABLE: &str = "ASSAY_RESTARTED";
/// More cores than this would queue for the one arena's lock.
const CORES_MAX: usize = 8;
const RELEASE_EVERY: Duration = Duration::from_secs(15);

/// Call it first: glibc reads its settings only as a program starts, so this starts the program afresh, in the same
/// process. Settings that the operator has made are left alone. The future is a chore for as long as the node runs.
pub fn tune(cores: usize) -> impl Future<Output = ()> {
    if cores <= CORES_MAX
        && [SETTINGS_VARIABLE, RESTARTED_VARIABLE].iter().all(|name| env::var_os(name).is_none())
    {
        restart_with_settings();
    }
    keep_releasing()
}

/// If this fails, the program goes on as it is.
fn restart_with_settings() {
    let mut args = env::args_os();
    if let (Ok(program), Some(name)) = (env::current_exe(), args.next()) {
        let variables = [(SETTINGS_VARIABLE, SETTINGS), (RESTARTED_VARIABLE, "1")];
        let _ = Command::new(program).arg0(name).args(args).envs(variables).exec();
    }
}

/// Gives free pages back to the system, also those in the middle of the heap.
async fn keep_releasing() {
    #[expect(unsafe_code, reason = "glibc takes its own locks, and touches only memory that is free")]
    unsafe extern "C" {
        safe fn malloc_trim(keep_bytes: usize) -> std::ffi::c_int;
    }
    loop {
        tokio::time::sleep(RELEASE_EVERY).await;
        tokio::task::spawn_blocking(|| malloc_trim(0)).await.ok();
    }
}
