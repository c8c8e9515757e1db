//! The constants of time of the store, and the relations between them.

use std::time::Duration;

use assay_liveness::HEARTBEATS_MISSED_MAX;

// Other notaries.

/// How often a notary is pinged, while there is a reason.
pub(crate) const PING_EVERY: Duration = Duration::from_millis(750);
/// How long the detector takes to suspect a notary.
pub(crate) const SUSPECT_AFTER: Duration = PING_EVERY.checked_mul(HEARTBEATS_MISSED_MAX).unwrap();
/// A read that has had no answer for this long is also sent over a new connection.
pub(crate) const REDIAL_AFTER: Duration = SUSPECT_AFTER.checked_div(2).unwrap();
/// A notary that is silent for this long is written off. It is longer than a reboot, since copying its share takes hours.
pub(crate) const WRITE_OFF_AFTER: Duration = Duration::from_secs(600);
/// When no notary has answered for this long, one more is asked beside those that are slow.
pub(crate) const HEDGE_AFTER: Duration = Duration::from_secs(1);
/// How long to look for something that the caller can do without, such as what another notary is still sending.
pub(crate) const FIND_TIMEOUT: Duration = Duration::from_secs(5);
/// How often a notary that lists its copies says that the work goes on.
pub(crate) const LISTING_HEARTBEAT: Duration = Duration::from_secs(1);
/// A busy notary always has some last copies under way. One that takes longer than this counts as missing.
pub(crate) const TRAILING_LATE_AFTER: Duration = Duration::from_millis(500);
/// No write lags before this, since a notary that has frozen is not yet silent.
pub(crate) const LAG_MIN: Duration = SUSPECT_AFTER.checked_add(PING_EVERY.checked_mul(2).unwrap()).unwrap();
/// A complaint that a notary lags is repeated at each ping, and its slow line may lose a few.
pub(crate) const COMPLAINT_LASTS: Duration = SUSPECT_AFTER.checked_mul(3).unwrap();
/// A slow notary may return once it has kept up with the writes that it misses for this long.
pub(crate) const KEEP_UP_FOR: Duration = Duration::from_secs(30);
/// If it lags again within this time, it had not recovered. It can take half a minute to find that it lags.
pub(crate) const RELAPSE_WITHIN: Duration = KEEP_UP_FOR.checked_mul(4).unwrap();

// Repair.

/// After a report of damage, rounds follow at growing intervals. They find damage that nobody has reported, such as
/// a write that was missed because its writer crashed.
pub(crate) const REPAIR_INTERVAL_MIN: Duration = Duration::from_secs(8);
pub(crate) const REPAIR_INTERVAL_MAX: Duration = Duration::from_secs(3600);
/// A survey lists whole folders, so constant reports must not keep one running all the time. After each, the loop
/// pauses for as long as the survey took, within these bounds.
pub(crate) const SURVEY_REST_MIN: Duration = Duration::from_millis(100);
pub(crate) const SURVEY_REST_MAX: Duration = Duration::from_secs(5);
/// A read may overtake the last copy of an object that has just been saved. This is the time that such a copy gets to arrive.
pub(crate) const READ_MISS_GRACE: Duration = Duration::from_secs(1);
/// If the other notaries' lists take longer than this, copying begins without them.
pub(crate) const LISTS_LATE_AFTER: Duration = Duration::from_secs(2);
/// The longest pause between two shared listings of a folder.
pub(crate) const LISTING_REST_MAX: Duration = Duration::from_millis(1500);

// Chores.

/// From the beginning of one pass of the scrubber to that of the next.
pub(crate) const SCRUB_EVERY: Duration = Duration::from_secs(7 * 24 * 3600);
/// The scrubber saves its pauses up until they come to this.
pub(crate) const SCRUB_REST_MIN: Duration = Duration::from_millis(100);
pub(crate) const VOUCH_EVERY: Duration = Duration::from_secs(10);
pub(crate) const CHECKLIST_SAVE_EVERY: Duration = Duration::from_secs(5);
/// Periodic collection covers deleted results, jobs whose end was not announced, and writes that landed after the
/// end.
pub(crate) const COLLECT_EVERY: Duration = Duration::from_secs(15);
/// How often a notary looks for surplus copies, while its disk has room.
pub(crate) const SHED_EVERY: Duration = Duration::from_secs(30);
/// While room is wanted, it pauses after each round for one to four times as long as that took, taken within these bounds.
pub(crate) const SHED_REST_MIN: Duration = Duration::from_secs(1);
pub(crate) const SHED_REST_MAX: Duration = Duration::from_secs(30);
/// A write that was given up may still land. After this long, it is looked for ever more seldom.
pub(crate) const LANDS_WITHIN: Duration = Duration::from_secs(600);

// The disk.

pub(crate) const DISK_PROBE_EVERY: Duration = Duration::from_millis(500);
pub(crate) const SELF_CHECK_EVERY: Duration = Duration::from_millis(250);
/// A disk that takes this long to sync one block is hung, provided that the other notaries' disks are quick.
pub(crate) const HUNG_ALONE: Duration = Duration::from_secs(3);
/// Another notary's disk counts as quick if it syncs within this time. It is well below [`HUNG_ALONE`] because we
/// hear of the others' delays one probe and one ping late. If all disks stall together, none then counts as quick.
pub(crate) const QUICK_SYNC: Duration = Duration::from_secs(1);
/// Beyond this it is hung, however the others fare.
pub(crate) const HUNG: Duration = Duration::from_secs(15);
/// A second change within the same tick of a file system's clock would not show, and the coarsest ticks are this long.
pub(crate) const FILE_CLOCK_TICK_MAX: Duration = Duration::from_secs(2);
/// How long an unused pack stays open. One of 400,000 objects takes about 35 MB of memory.
pub(crate) const PACK_IDLE_TIMEOUT: Duration = Duration::from_secs(15);
/// The least time before a pack that could not be read whole is scanned again.
pub(crate) const PACK_RESCAN_REST_MIN: Duration = Duration::from_secs(1);

// The bucket.

pub(crate) const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a silent server is waited for. There is no limit on a whole request, as a file may be terabytes.
pub(crate) const BUCKET_SILENCE_MAX: Duration = Duration::from_secs(30);
/// Each round sends a probe, and an answer is prompt if it comes within the round.
pub(crate) const BUCKET_PROBE_ROUND: Duration = Duration::from_secs(1);
/// The most that a write to the bucket is allowed. 256 writes of 300 kB take this long at 1 Mbit/s.
pub(crate) const WRITE_ALLOWANCE_MAX: Duration = Duration::from_secs(600);
pub(crate) const LONG_WRITES_LOOK_EVERY: Duration = Duration::from_secs(1);

const _: () = {
    // A slow notary is passed before it is suspected, and suspected before a search ends.
    assert!(HEDGE_AFTER.as_millis() < SUSPECT_AFTER.as_millis());
    assert!(SUSPECT_AFTER.as_millis() < FIND_TIMEOUT.as_millis());
    // When all disks stall together, we hear of the others' before we call ours hung.
    assert!(
        QUICK_SYNC.as_millis() + DISK_PROBE_EVERY.as_millis() + PING_EVERY.as_millis()
            < HUNG_ALONE.as_millis()
    );
    assert!(HUNG_ALONE.as_millis() < HUNG.as_millis());
    // These are the bounds of a `clamp`, which would panic.
    assert!(SURVEY_REST_MIN.as_millis() <= SURVEY_REST_MAX.as_millis());
    assert!(SHED_REST_MIN.as_millis() <= SHED_REST_MAX.as_millis());
};
