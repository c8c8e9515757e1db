//! The constants of time of the limits, and the relations between them.

use std::time::Duration;

/// A connection younger than this is evicted only to make the shares more equal.
pub(crate) const CONNECTION_AGE_MIN: Duration = Duration::from_secs(30);
/// How much idle time is saved up. It makes up for timers that fire late, and for nothing more.
pub const BURST: Duration = Duration::from_millis(25);
/// Twice what 2,000 dials cost at 2 Mbit/s. More is written off, or a stranger's flood could slow us for days.
pub(crate) const DEFICIT_MAX: Duration = Duration::from_secs(120);
/// The line does not remember: by this time, its queue has either drained or overflowed.
pub(crate) const LINE_DEFICIT_MAX: Duration = Duration::from_millis(250);
/// The period over which [`spare_bytes`](crate::RateLimiter::spare_bytes) holds the wire against the limit.
pub(crate) const AVERAGING_PERIOD: Duration = Duration::from_secs(10);
/// How long a loan of a shared link lasts. Each server that is at work sends each lender one request in this time.
pub(crate) const LOAN_PERIOD: Duration = Duration::from_millis(100);

const _: () = {
    // The line forgets a deficit before the limit does.
    assert!(LINE_DEFICIT_MAX.as_millis() < DEFICIT_MAX.as_millis());
};
