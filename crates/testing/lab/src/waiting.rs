//! The lab is plain blocking code. All its waits pass through here, so that Ctrl-C unwinds it in good order.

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

/// Fine enough to time a job of a few seconds.
pub const POLL: Duration = Duration::from_millis(20);

static INTERRUPTED: AtomicBool = AtomicBool::new(false);

/// Makes every wait fail from now on.
pub fn interrupt() {
    INTERRUPTED.store(true, Ordering::Relaxed);
}

pub fn pause(time: Duration) -> Result<()> {
    thread::sleep(time);
    ensure!(!INTERRUPTED.load(Ordering::Relaxed), "interrupted");
    Ok(())
}

/// Asks `look` until it has something. `patience` turns a hang into an error; it is no measure of speed.
pub fn until<T>(what: &str, patience: Duration, mut look: impl FnMut() -> Result<Option<T>>) -> Result<T> {
    let began = Instant::now();
    loop {
        if let Some(found) = look()? {
            return Ok(found);
        }
        ensure!(began.elapsed() < patience, "waited {} s for {what}", patience.as_secs());
        pause(POLL)?;
    }
}

/// Runs a call of the client's to its end.
pub fn block_on<F: Future>(call: F) -> F::Output {
    static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build();
        runtime.expect("the system lets us start threads")
    });
    RUNTIME.block_on(call)
}
