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
    /// Waits until the next request is due, or returns the failure if there is to be none. A busy server is waited for as
    /// long as it is busy, and any other for `allowed`.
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
            SourceFailure::Busy { why, pause } => {
                self.failing_since = None;
                due = due.max(now + pause);
                let told_at = *self.busy_since.get_or_insert(now) + SILENT_WAIT_MAX;
                if due > told_at {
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
