//! The constants of time of a runner, and the relations between them.

use std::time::Duration;

// Attempts and cores.

/// How long newer work may overtake an attempt that no consumer waits for. It is finite so that audits are answered even
/// by a runner that is never idle.
pub(crate) const BACKGROUND_DELAY: Duration = Duration::from_secs(10);
/// A kernel with less input than this ends in about a tenth of a second, and keeps to its own core (`journal/idle-cores.md`).
pub(crate) const BORROWER_BYTES_MIN: u64 = 4 << 20;
/// A restart loses what has been fetched for at most this long. Inputs that come sooner never touch the disk for its sake.
pub(crate) const SAVE_PERIOD: Duration = Duration::from_secs(2);
/// How long a user's code runs before its core is given out again. A switch of threads costs a thousandth of this.
pub(crate) const TIME_SLICE: Duration = Duration::from_millis(10);
/// How long it takes for the use of a core to count half as much.
pub(crate) const HALF_LIFE: Duration = Duration::from_secs(10);
/// A submitter's only computation is displaced no sooner than this after its start.
pub(crate) const TENURE: Duration = Duration::from_secs(10);

// Transfers.

/// While mappers are still finishing one by one, a reducer asks about them at most this often, on average over the
/// partitions. For 2,000 reducers that is 8,000 queries a second, shared among the notaries.
pub(crate) const QUERY_GAP: Duration = Duration::from_millis(250);
/// How far requests may run ahead of the limit, and the wire ahead of what has been paid for.
pub(crate) const DOWNLINK_BURST: Duration = Duration::from_millis(200);
/// A holder that has this much of the reader's line in unused credit gets no more. It must exceed any round trip.
pub(crate) const UNUSED_CREDIT_MAX: Duration = assay_fetch::params::HEDGE_DELAY;
/// By then an idle connection's pings have cost as much as a dial. It matters if neither end hears that the job has ended.
pub(crate) const CONNECTION_IDLE_MAX: Duration = Duration::from_secs(600);
/// Probes go on for this long after the last transfer, so that some of them find the line empty.
pub(crate) const PROBING_LASTS: Duration = Duration::from_secs(2);
/// An introducer that can be reached at all has usually answered by this time.
pub(crate) const INTRODUCTION_TIME: Duration = Duration::from_millis(400);
/// An unused entry is dropped after one or two of these. That is long enough for a task's next request to the same holder.
pub(crate) const LINGER: Duration = Duration::from_secs(4);

// Asking whether the grid's keys have been replaced.

/// On average, like the next three. 25,000 workers then put seven questions a second to each coordinator.
pub(crate) const ASK_EVERY: Duration = Duration::from_secs(3600);
/// While the roster is not the trusted one, as when a change is half installed: 80 questions a second.
pub(crate) const ASK_EVERY_IN_DOUBT: Duration = Duration::from_secs(300);
/// The same with no session. Such a worker dials more often than this anyway.
pub(crate) const ASK_EVERY_WHILE_LOST: Duration = Duration::from_secs(10);
/// How long the coordinators' answers are awaited. It passes only if most of them are gone.
pub(crate) const ASK_PATIENCE: Duration = Duration::from_secs(5);

const _: () = {
    // A runner asks more often, the more reason it has to doubt.
    assert!(ASK_EVERY_WHILE_LOST.as_millis() < ASK_EVERY_IN_DOUBT.as_millis());
    assert!(ASK_EVERY_IN_DOUBT.as_millis() < ASK_EVERY.as_millis());
};

/// A read of unproven bytes may write this many times their size in temporary files (journal/reads-of-unproven-bytes.md).
pub const SCRATCH_OVER_READ_MAX: u64 = 16;
/// It may always write so much, which harms no disk.
pub const SCRATCH_BYTES_MIN: u64 = 64 << 20;
