//! How often runners must speak. The leader sets it, and each gateway holds its sessions to it.

use std::time::Duration;

/// The beat lengthens to keep the whole grid's beats to this many: 2.5 s for 25,000 workers.
const BEATS_PER_SECOND: u32 = 10_000;
const BEAT_MIN: Duration = Duration::from_millis(400);
const BEAT_MAX: Duration = Duration::from_secs(10);

pub(crate) fn beat_for(runners: u64) -> Duration {
    // Whole thousands, so that one worker's coming or going is no news for the rest.
    (Duration::from_secs(runners.next_multiple_of(1000)) / BEATS_PER_SECOND).clamp(BEAT_MIN, BEAT_MAX)
}
