//! The constants of time of the governor, and the relations between them.

use std::time::Duration;

/// The shortest round trip is remembered for between one and two of these. A longer route is believed after that.
pub(crate) const MEMORY: Duration = Duration::from_secs(300);
/// How often a line that is in use should be probed. The rate moves once for each answer.
pub const PROBE_PERIOD: Duration = Duration::from_millis(100);
/// A longer wait than this is a queue. Less may be one burst of our own, or Wi-Fi.
pub(crate) const QUEUE_MAX: Duration = Duration::from_millis(15);
/// A cut aims to drain the queue in this time, which must be longer than it takes to see the effect.
pub(crate) const DRAIN_TIME: Duration = Duration::from_millis(500);
/// A turn whose probes have gone unanswered for this long is left out.
pub(crate) const STALE_AFTER: Duration = Duration::from_secs(1);
/// A worker's report counts towards a site's queue for this long. A busy worker sends each server one in every three periods.
pub(crate) const REPORT_LIFETIME: Duration = Duration::from_millis(400);
/// A site's queue is taken to be as long as it was at its longest in this time.
pub(crate) const SITE_QUEUE_HELD: Duration = Duration::from_secs(2);

const _: () = {
    // A cut is seen by several probes before the next, and one lost probe leaves no turn out.
    assert!(2 * PROBE_PERIOD.as_millis() < DRAIN_TIME.as_millis());
    assert!(2 * PROBE_PERIOD.as_millis() < STALE_AFTER.as_millis());
};
