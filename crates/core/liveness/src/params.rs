//! Every number of this crate, and the relations between them.

use std::time::Duration;

/// A peer that has been silent for this many of its heartbeat intervals is suspect.
pub const HEARTBEATS_MISSED_MAX: u32 = 4;
/// The longest heartbeat interval. A heartbeat each way, with TCP's acknowledgements, is under 400 bytes, so an idle
/// session moves under 210 MB a month.
pub const HEARTBEAT_MAX: Duration = Duration::from_secs(5);
/// A peer that has been silent for this long is gone. It outlasts a Wi-Fi dropout, a router's full queue or a spell of
/// swapping. The price is paid only for a PC that loses its power or its line, since any other closes its connection.
pub const LEASE: Duration = Duration::from_secs(30);

/// So many successes earn one retry.
pub const SUCCESSES_PER_RETRY: u32 = 10;
/// The most retries that can be saved up. They get a caller past a few dead servers at once.
pub const RETRIES_SAVED_MAX: u32 = 10;
/// The longest pause after a first failure.
pub const BACKOFF_MIN: Duration = Duration::from_millis(250);
/// The longest pause after any number of failures. Time alone earns one retry in half of this, which is the mean pause,
/// so a caller with no successes finds out when its peer is back.
pub const BACKOFF_MAX: Duration = Duration::from_secs(8);
/// The longest that a full coordinator makes a worker stay away, beyond that pause.
pub const PUT_OFF_MAX: Duration = Duration::from_secs(3600);

const _: () = {
    // A peer is suspect before it is gone, and then has time to dial again.
    let suspect_ms = HEARTBEAT_MAX.as_millis() * HEARTBEATS_MISSED_MAX as u128;
    assert!(suspect_ms + BACKOFF_MAX.as_millis() < LEASE.as_millis());
};
