//! Every tunable of fetching and serving, and the relations between them.

use std::time::Duration;

use assay_liveness::BACKOFF_MAX;

/// No more pieces are added to a request once it has this many bytes, so that a failure or a hedge wastes little.
pub const BATCH_BYTES: u64 = 2 << 20;
/// The most pieces in one request.
pub const BATCH_PIECES_MAX: usize = 256;

/// How many of an attempt's requests may be *active*: just sent, or delivering at a good rate. This paces dials, and
/// bounds the bytes in flight. Requests that are queued, silent or slow do not count, so they cannot use up the slots.
pub const ACTIVE_REQUESTS_MAX: usize = 32;
/// An attempt that has this many requests open sends no more, except hedges and retries. A reducer of 2,000 mappers
/// thus keeps an eighth of their connections open at a time.
pub const OPEN_REQUESTS_MAX: usize = 256;
/// One with more pieces may keep as large a share open. During an upload, half of all holders are sending a new output at any time,
/// oldest reader first. A young reader that could wait at only some of them would fall ever further behind.
pub const PIECES_PER_OPEN_REQUEST: usize = 8;

/// How long a request may bring nothing before another holder is asked too. It covers a dial and a request across an
/// ocean. It is also the shortest period over which a transfer's rate is measured.
pub const HEDGE_DELAY: Duration = Duration::from_secs(1);
/// A holder acknowledges a request that it has not begun to serve in this time. Most in a small job never need it.
pub const ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_millis(250);
/// A request fails if its holder has not even acknowledged it in this time, which includes the dial and any wait for
/// it. Once it is acknowledged, it has no deadline.
pub const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(10);
/// After a dial has failed, its holder is asked through a notary for this long.
pub const REDIAL_AFTER: Duration = Duration::from_secs(60);

/// A transfer is hedged when a fresh one is expected to finish this many times sooner.
pub const HEDGE_SPEEDUP: f64 = 2.0;
/// What a fresh transfer is expected to get from its holder, in bytes a second: a home uplink of 2 Mbit/s.
pub const ORDINARY_UPLINK: u64 = 250_000;
/// What a reader that has no download limit takes its own downlink to be, in bytes a second: 20 Mbit/s.
pub const ORDINARY_DOWNLINK: u64 = 2_500_000;
/// A piece waits in the queues of at most this many notaries. They are trusted to serve it in its turn, and two store
/// it; any other would first have to fetch it from those.
pub const NOTARY_QUEUES_MAX: usize = 2;

/// An attempt has at most this many requests open with notaries, whatever their state, and the last is kept for a hedge.
/// All of a job's mappers start at the same moment. If each asked every notary that has one of its parts, or went on to
/// the next whenever one was slow to answer, the dials alone would overload them all.
pub const NOTARY_REQUESTS_MAX: usize = 4;

/// How often a holder begins to send a piece to one attempt before further requests for it go last. One broken
/// transfer is bad luck.
pub const SENDS_BEFORE_REPEAT: u8 = 2;
/// A holder remembers at least this many of its latest sends: eight mappers' outputs in the widest shuffle.
pub const SENDS_REMEMBERED: usize = 16_384;

/// An attempt reports its progress at intervals of its age divided by this, so a short attempt is watched closely and
/// a long one costs few messages.
pub const REPORT_AGE_DIVISOR: u32 = 8;
/// The shortest interval between an attempt's reports.
pub const REPORT_INTERVAL_MIN: Duration = Duration::from_millis(100);
/// The longest interval, in heartbeats. The heartbeat lengthens as the fleet grows.
pub const REPORT_INTERVAL_HEARTBEATS_MAX: u32 = 2;

const _: () = {
    assert!(ACTIVE_REQUESTS_MAX < OPEN_REQUESTS_MAX);
    // A piece can wait at both of its notaries while a dead one has yet to time out.
    assert!(NOTARY_QUEUES_MAX < NOTARY_REQUESTS_MAX);
    // A live holder is heard from before its reader turns to another.
    assert!(ACKNOWLEDGEMENT_DELAY.as_millis() * 2 <= HEDGE_DELAY.as_millis());
    // A dead holder's pieces are asked of another long before its request fails.
    assert!(HEDGE_DELAY.as_millis() * 4 < ACKNOWLEDGEMENT_TIMEOUT.as_millis());
    // A dead holder takes an active slot for one hedge delay in each cycle of timeout and back-off. Even as many dead
    // holders as there may be open requests must leave slots over.
    let cycle = ACKNOWLEDGEMENT_TIMEOUT.as_millis() + BACKOFF_MAX.as_millis() / 2;
    assert!(OPEN_REQUESTS_MAX as u128 * HEDGE_DELAY.as_millis() < ACTIVE_REQUESTS_MAX as u128 * cycle);
    // Otherwise transfers between ordinary lines would be hedged all the time.
    assert!(HEDGE_SPEEDUP > 1.0 && ORDINARY_UPLINK <= ORDINARY_DOWNLINK);
};
