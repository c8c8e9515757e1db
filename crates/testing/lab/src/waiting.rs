//! Sleeping and polling. The lab is blocking code, and all its waits pass through here. After Ctrl-C they fail, so the
//! caller unwinds and stops the processes that it started.

use std::{
    sync::{
        LazyLock,
        atomic::{AtomicBool, Ordering},
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use tokio::runtime::{Builder, Runtime};

/// The interval between polls. It is short enough to time a job of a few seconds.
pub const POLL: Duration = Duration::from_millis(20);

static INTERRUPTED: AtomicBool = AtomicBool::new(false);

/// Makes every wait fail from now on.
pub fn interrupt() {
    INTERRUPTED.store(true, Ordering::Relaxed);
}

/// Sleeps, and then fails if the process has been interrupted.
pub fn pause(time: Duration) -> Result<()> {
    thread::sleep(time);
    ensure!(!INTERRUPTED.load(Ordering::Relaxed), "interrupted");
    Ok(())
}

/// Polls `look` until it returns a value. `timeout` only turns a hang into an error, so make it generous.
pub fn until<T>(what: &str, timeout: Duration, mut look: impl FnMut() -> Result<Option<T>>) -> Result<T> {
    let began = Instant::now();
    loop {
        if let Some(found) = look()? {
            return Ok(found);
        }
        ensure!(began.elapsed() < timeout, "waited {} s for {what}", timeout.as_secs());
        pause(POLL)?;
    }
}

/// Runs a future, such as a call of the client library, on a runtime that the whole lab shares.
pub fn block_on<F: Future>(call: F) -> F::Output {
    static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build();
        runtime.expect("the system lets us start threads")
    });
    RUNTIME.block_on(call)
}
