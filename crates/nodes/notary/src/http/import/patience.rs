//! How long a server that fails is waited for.

use std::time::Duration;

use assay_api::notary::Imported;
use assay_liveness::backoff;
use assay_program::shown_name;
use tokio::time::{Instant, sleep_until};

use super::{Updates, source::SourceFailure};

/// So that a blip of a few seconds costs little more than it lasts.
const PAUSE_MAX: Duration = Duration::from_secs(4);
/// The user is told of a wait that is longer.
const SILENT_WAIT_MAX: Duration = Duration::from_secs(30);

/// The failures in a row of the requests for one file.
#[derive(Default)]
pub struct Patience {
    failures: u32,
    failing_since: Option<Instant>,
    busy_since: Option<Instant>,
}

impl Patience {
    /// Waits until the next request is due, or returns the failure if there is to be none. A server that does not say
    /// that it is busy is waited for as long as is `allowed`.
    pub async fn wait_after(
        &mut self,
        failure: SourceFailure,
        allowed: Duration,
        url: &str,
        updates: &Updates,
    ) -> Result<(), SourceFailure> {
        let now = Instant::now();
        // Tasks that were refused together must not all come back together.
        let mut due = now + backoff(self.failures).min(PAUSE_MAX).mul_f64(rand::random_range(0.5..1.0));
        self.failures += 1;
        match failure {
            SourceFailure::Busy { why, pause, longest } => {
                self.failing_since = None;
                due = due.max(now + pause);
                let wait = due - *self.busy_since.get_or_insert(now);
                if wait > longest {
                    let minutes = longest.as_secs() / 60;
                    let why = format!("{why}, and puts it off for over {minutes} minutes. Try again later");
                    return Err(SourceFailure::Unusable(why));
                }
                if wait > SILENT_WAIT_MAX {
                    let site = shown_name(url).split_inclusive('/').take(3).collect::<String>();
                    _ = updates.send(Imported::Warning(format!("{site}: {why}. Waiting for it"))).await;
                }
            }
            SourceFailure::Passing(_) | SourceFailure::Absent(_)
                if now - *self.failing_since.get_or_insert(now) < allowed => {}
            failure => return Err(failure),
        }
        sleep_until(due).await;
        Ok(())
    }
}

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn a_server_that_is_busy_for_ever_is_given_up() {
    let (updates, _) = tokio::sync::mpsc::channel(1);
    let (pause, longest) = (Duration::from_secs(60), Duration::from_secs(600));
    let mut patience = Patience::default();
    for minute in 1..=11 {
        let busy = SourceFailure::Busy { why: String::new(), pause, longest };
        assert_eq!(patience.wait_after(busy, Duration::ZERO, "", &updates).await.is_ok(), minute <= 10);
    }
}
