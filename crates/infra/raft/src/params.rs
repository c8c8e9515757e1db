//! The constants of time of a member, and the relations between them.

use std::time::Duration;

// Calls and elections.

/// How often a leader sends its followers a heartbeat.
pub(crate) const HEARTBEAT: Duration = Duration::from_millis(100);
/// Raft's election timeout is drawn from between this and twice as much.
pub(crate) const ELECTION_TIMEOUT_MIN: Duration = Duration::from_millis(400);
/// For a message that carries nothing. Missing it also makes the transport dial afresh.
pub(crate) const CALL_TIMEOUT: Duration = Duration::from_secs(1);
/// A follower gives up a leader that it has not heard for this long, and a leader resigns if it has heard no majority.
/// It is longer than an election takes.
pub(crate) const LEADER_SILENCE_MAX: Duration = Duration::from_secs(2);
/// How long a call may take. It outlasts two failed elections, and a client still hears within ten seconds.
pub(crate) const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// The pause before a proposal or a read is sent again.
pub(crate) const REQUEST_RETRY: Duration = Duration::from_millis(25);
/// A deposed leader that is alive may still answer for what it had taken on.
pub(crate) const DEPOSED_LEADER_GRACE: Duration = Duration::from_millis(250);
/// How often a member looks again at what raises no event: its peers' silence, the probes, the voters and its own recovery.
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(100);

// Probes.

/// How often each member probes each other one.
pub(crate) const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// Probes must fail for this long while heartbeats pass, since after an outage heartbeats may be the first to.
pub(crate) const CUT_OFF_MIN: Duration = Duration::from_secs(4);
/// A leader that has made way does not campaign for this long, which leaves the others several elections.
pub(crate) const WAY_MADE_FOR: Duration = Duration::from_secs(15);

// Joining and leaving.

/// The hosts of a new cluster may not be up yet, and drop every packet.
pub(crate) const FOUNDING_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a member that rejoins waits for the leader to let it in.
pub(crate) const ADMIT_TIMEOUT: Duration = Duration::from_secs(3);
/// A member that has just started is normally let in by now, even if an election has to come first.
pub(crate) const ADMISSION_EXPECTED: Duration = Duration::from_secs(5);
/// Longer than a restart or a brief cut. Demoting has a price: until the others have taken the member back, it cannot
/// help to make a majority. Safety does not depend on this time.
pub(crate) const DEMOTE_AFTER: Duration = Duration::from_secs(10);
/// Long enough for several rounds of reports that wait for a dead member, and shorter than a client waits.
pub(crate) const FORCE_TIMEOUT: Duration = Duration::from_secs(15);
/// The least time between two warnings of an old member.
pub(crate) const OLD_MEMBER_WARNING_INTERVAL: Duration = Duration::from_secs(10);

// The disk.

/// Faster syncs fit into the ordinary timeouts.
pub(crate) const SLOW_SYNC_MIN: Duration = Duration::from_millis(200);
/// A slower disk is hung, and nobody waits longer for it.
pub(crate) const SLOW_SYNC_MAX: Duration = Duration::from_secs(5);
/// A member whose disk takes this long over one write says that it is not ready. It stays in Raft, which needs only a
/// majority of disks: if all were slow at once, leaving would turn a delay into an outage.
pub(crate) const HUNG_AFTER: Duration = Duration::from_secs(3);
/// How often compaction is considered. Also how long entries outlive their snapshot, which spares a follower just behind
/// from being sent it.
pub(crate) const COMPACTION_TICK: Duration = Duration::from_secs(1);
/// An idle member takes a snapshot, as the machine may have shrunk. It waits at least this long.
pub(crate) const IDLE_SNAPSHOT_AFTER: Duration = Duration::from_secs(5);
/// How often the ballast is fitted to the room on the disk.
pub(crate) const BALLAST_CHECK_EVERY: Duration = Duration::from_millis(500);
/// The pause before a write that lacked room, or a file descriptor, is tried again.
pub(crate) const SHORTAGE_PAUSE: Duration = Duration::from_millis(200);

const _: () = {
    let election_ms = 2 * ELECTION_TIMEOUT_MIN.as_millis();
    // A follower misses several heartbeats before it campaigns.
    assert!(3 * HEARTBEAT.as_millis() < ELECTION_TIMEOUT_MIN.as_millis());
    // Neither an election nor one lost call makes a member give its leader up.
    assert!(election_ms < LEADER_SILENCE_MAX.as_millis());
    assert!(CALL_TIMEOUT.as_millis() < LEADER_SILENCE_MAX.as_millis());
    // A request outlasts the loss of the leader and two failed elections.
    assert!(LEADER_SILENCE_MAX.as_millis() + 3 * election_ms < REQUEST_TIMEOUT.as_millis());
    // One lost probe deposes nobody, and the others have several elections once it has.
    assert!(PROBE_INTERVAL.as_millis() + CALL_TIMEOUT.as_millis() < CUT_OFF_MIN.as_millis());
    assert!(LEADER_SILENCE_MAX.as_millis() + 3 * election_ms < WAY_MADE_FOR.as_millis());
    // A member that restarts is back before it loses its vote.
    assert!(ADMISSION_EXPECTED.as_millis() < DEMOTE_AFTER.as_millis());
    // A member says that its disk is hung before the others stop waiting for it.
    assert!(HUNG_AFTER.as_millis() < SLOW_SYNC_MAX.as_millis());
};
