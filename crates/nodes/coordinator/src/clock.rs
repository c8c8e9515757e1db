//! A clock that runs only while this process does.
//!
//! A coordinator that was paused, swapped out or starved has heard nothing from anybody. By the wall clock all
//! its workers would be overdue at once, and their outputs would be regenerated for no reason. So silence is
//! measured in time during which we were able to listen.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use tokio::time::{Instant, sleep};

/// How often the clock is advanced.
const TICK: Duration = Duration::from_millis(50);
/// A tick that takes this long shows a stall, and advances the clock only by [`TICK`].
const STALL: Duration = Duration::from_millis(200);
/// How long it takes to work through what piled up during a stall.
const RECOVERY: Duration = Duration::from_secs(3);
/// If this many runners that were declared gone speak again within one tick, the fault was ours, and counts as a stall.
const FALSE_ALARMS_MAX: u64 = 4;

/// Time that excludes this process's stalls. It advances only while [`run`](Self::run) is polled.
#[derive(Default)]
pub(crate) struct PauseAwareClock {
    awake_ms: AtomicU64,
    recovered_at_ms: AtomicU64,
    false_alarms: AtomicU64,
}

impl PauseAwareClock {
    pub async fn run(&self) {
        loop {
            let before = Instant::now();
            sleep(TICK).await;
            let took = before.elapsed();
            let awake = if took < STALL { took } else { TICK };
            self.awake_ms.fetch_add(awake.as_millis() as u64, Relaxed);
            let false_alarms = self.false_alarms.swap(0, Relaxed);
            if took >= STALL || false_alarms >= FALSE_ALARMS_MAX {
                tracing::debug!(?took, false_alarms, "this process was stalled");
                self.recovered_at_ms.store((self.now() + RECOVERY).as_millis() as u64, Relaxed);
            }
        }
    }

    fn now(&self) -> Duration {
        Duration::from_millis(self.awake_ms.load(Relaxed))
    }

    /// A runner that was given up for gone has spoken. Its packets may have been lost at our own socket.
    pub fn note_false_alarm(&self) {
        self.false_alarms.fetch_add(1, Relaxed);
    }

    /// Whether peers may lately have given up on us, through no fault of theirs.
    pub fn stalled_lately(&self) -> bool {
        self.awake_ms.load(Relaxed) < self.recovered_at_ms.load(Relaxed)
    }

    /// Waits for `future`, or returns `None` once `time_limit` has passed on this clock. The limit may change
    /// meanwhile.
    pub async fn within<T>(
        &self,
        time_limit: impl Fn() -> Duration,
        future: impl Future<Output = T>,
    ) -> Option<T> {
        let start = self.now();
        let expiry = async {
            while let Some(left) = (start + time_limit()).checked_sub(self.now()) {
                sleep(left.max(TICK)).await;
            }
        };
        tokio::select! {
            biased;
            output = future => Some(output),
            () = expiry => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{future::pending, sync::Arc};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_burst_of_false_alarms_counts_as_a_stall_and_a_trickle_does_not() {
        let clock = PauseAwareClock::default();
        let story = async {
            for burst in [1, 1, 1, 1, 1, FALSE_ALARMS_MAX] {
                assert!(!clock.stalled_lately());
                (0..burst).for_each(|_| clock.note_false_alarm());
                sleep(2 * TICK).await;
            }
            assert!(clock.stalled_lately());
        };
        tokio::select! {
            () = clock.run() => {}
            () = story => {}
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_freeze_uses_up_none_of_a_time_limit() {
        let clock = Arc::new(PauseAwareClock::default());
        let (ticking, waiting) = (clock.clone(), clock.clone());
        tokio::spawn(async move { ticking.run().await });
        let wait =
            tokio::spawn(async move { waiting.within(|| Duration::from_secs(2), pending::<()>()).await });
        sleep(Duration::from_secs(1)).await;
        assert!(!clock.stalled_lately());

        tokio::time::advance(Duration::from_secs(60)).await;
        sleep(Duration::from_millis(500)).await;
        assert!(clock.stalled_lately() && !wait.is_finished());

        sleep(Duration::from_secs(1)).await;
        assert!(wait.is_finished());
    }
}
