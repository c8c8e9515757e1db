//! The constants of time of the client, and the relations between them.

use std::time::Duration;

use assay_liveness::LEASE;

// Coordinators.

/// Longer than an election, and short enough that a grid with no majority refuses within 10 s.
pub(crate) const REQUEST_TIMEOUT: Duration = Duration::from_secs(7);
/// How long a coordinator holds a request for a job's status (long polling). It answers at once when the job ends,
/// so this only sets how often progress is reported.
pub(crate) const STATUS_POLL: Duration = Duration::from_millis(400);
pub(crate) const HEALTH_TIMEOUT: Duration = Duration::from_secs(2);
/// A healthy coordinator answers within a few round trips. Four frozen ones in a row cost 2 s.
pub(crate) const HEDGE_AFTER: Duration = Duration::from_millis(500);
/// The pause before a coordinator that was unavailable is asked again. An election takes a few of these.
pub(crate) const RETRY_AFTER: Duration = Duration::from_millis(150);

// Notaries.

/// How long one transfer may keep failing on every notary.
pub(crate) const GIVE_UP_AFTER: Duration = Duration::from_secs(7);
/// The time between probes. It doubles with each round of the notaries, in case our own upload is what delays the probes.
pub(crate) const PROBE_EVERY: Duration = Duration::from_millis(750);
/// How long an outage is left alone before it is tried again, and how often the list of notaries is renewed.
pub(crate) const RECHECK_EVERY: Duration = Duration::from_secs(5);
/// How long a notary that answers probes may leave a request without news, before another is asked. It doubles with each round of the
/// notaries, in case the work is slow on all of them.
pub(crate) const FIRST_SILENCE_MAX: Duration = LEASE;
pub(crate) const SILENCE_DOUBLINGS_MAX: u32 = 5;
/// An import may wait this many times as long. It queues behind others, and one that moves loses what it has downloaded.
pub(crate) const IMPORT_SILENCE_FACTOR: u32 = 60;
/// A stranger's look-up waits for those of other addresses, and perhaps for a notary that has frozen.
pub(crate) const PUBLIC_SILENCE_MAX: Duration = LEASE.saturating_mul(3);

// Uploads.

/// How often the coordinators are told of new parts. An upload that ends sooner would gain nothing.
pub(crate) const PARTS_TOLD_EVERY: Duration = Duration::from_secs(1);

// Commands.

/// How often `job wait` reports progress when stderr is not a terminal.
pub(crate) const LOG_PERIOD: Duration = Duration::from_secs(30);
/// A notary waits minutes for a bucket that does not answer, and the user should hear of it sooner.
pub(crate) const SOURCE_SILENCE_MAX: Duration = Duration::from_secs(8);
/// Enough for a slow disk to copy a large ledger.
pub(crate) const LEDGERS_WAIT_MAX: Duration = Duration::from_secs(120);
pub(crate) const LEDGERS_POLL_EVERY: Duration = Duration::from_millis(200);

const _: () = {
    // A request gets past four frozen coordinators, and one that is held on purpose is not taken for frozen.
    assert!(4 * HEDGE_AFTER.as_millis() < REQUEST_TIMEOUT.as_millis());
    assert!(STATUS_POLL.as_millis() < HEDGE_AFTER.as_millis());
    // A notary that was out is tried again before a transfer is given up.
    assert!(RECHECK_EVERY.as_millis() < GIVE_UP_AFTER.as_millis());
};
