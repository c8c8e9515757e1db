//! The constants of time of a coordinator, and the relations between them.

use std::time::Duration;

use assay_liveness::HEARTBEATS_MISSED_MAX;
use assay_protocol::Trouble;

// The leader.

pub(crate) const TICK: Duration = Duration::from_millis(50);
pub(crate) const VIEW_PERIOD: Duration = Duration::from_millis(200);
/// The least time between the starts of two proposals.
pub(crate) const PROPOSAL_GAP: Duration = Duration::from_millis(25);
/// Longer than an election. A node that has had no leader for this long is probably cut off, and its runners are better
/// served elsewhere.
pub(crate) const ELECTION_MAX: Duration = Duration::from_secs(5);
/// The heartbeat between a gateway and the leader.
pub(crate) const LINK_HEARTBEAT: Duration = Duration::from_millis(500);
pub(crate) const DIAL_TIMEOUT: Duration = LINK_HEARTBEAT.saturating_mul(HEARTBEATS_MISSED_MAX);
pub(crate) const REDIAL_PAUSE: Duration = Duration::from_millis(50);

// The ledger.

/// How soon a node notices that something is due: a tick of the clock, a migration, or its part in a backup.
pub(crate) const LEDGER_POLL: Duration = Duration::from_millis(250);
/// How soon a coordinator notes a revocation that another has taken, or a conviction, for a restore. It visits every account.
pub(crate) const BARRED_SAVED_EVERY: Duration = Duration::from_secs(2);
/// How long a withdrawal or a revocation waits for a majority to save theirs.
pub(crate) const BARRED_SAVE_WAIT_MAX: Duration = Duration::from_secs(5);
/// A public download goes on for this long on one reading of the ledger that a majority has confirmed.
pub(crate) const PUBLIC_CONFIRMED_FOR: Duration = Duration::from_secs(1);
pub(crate) const BACKUP_RETRY_AFTER: Duration = Duration::from_secs(3);
pub(crate) const ROTATION_RETRY_AFTER: Duration = Duration::from_millis(100);
/// How long a silent coordinator's word on the root token is awaited. It takes three round trips.
pub(crate) const PEERS_TIMEOUT: Duration = Duration::from_secs(2);
/// By this time after a change, nobody still looks at the ledger from before it.
pub(crate) const READERS_GONE: Duration = Duration::from_secs(1);

// Runners.

pub(crate) const HEARTBEAT_MIN: Duration = Duration::from_millis(400);
/// The time that an unknown peer has to send its `Join` and, if it is refused, to read why.
pub(crate) const JOIN_TIMEOUT: Duration = Duration::from_secs(10);
/// The time between waiting workers' returns. Fifty a second fill places far faster than churn frees them.
pub(crate) const RETURN_GAP: Duration = Duration::from_millis(20);
/// Long enough that a few missed reports hide nothing.
pub(crate) const ALERT_LIFETIME: Duration = Trouble::TOLD_EVERY.saturating_mul(5);

// Questions to notaries about an input.

/// How long a notary is kept waiting for a question.
pub(crate) const QUESTION_POLL: Duration = Duration::from_secs(2);
/// A client gives a short request 7 s, in which two frozen notaries must be passed.
pub(crate) const HEDGE_AFTER: Duration = Duration::from_secs(1);
/// If no notary comes for this long, the client is sent on to another coordinator.
pub(crate) const UNTAKEN_MAX: Duration = Duration::from_secs(3);
/// A notary may have to save parts again, or list a slow store, and goes on with that for whoever asks next. The client is told
/// to ask again before it would give up, which for a long request is later.
pub(crate) const ANSWER_WAIT_MIN: Duration = Duration::from_secs(4);
pub(crate) const ANSWER_WAIT_PER_PIECE: Duration = Duration::from_millis(10);

// Clients.

/// How long a diagnosis waits for a majority before it makes do with this node's own ledger.
pub(crate) const DIAGNOSIS_TIMEOUT: Duration = Duration::from_millis(300);
pub(crate) const TOKEN_CHECK_PERIOD: Duration = Duration::from_secs(1);
/// The longest that a request for a job's status is held.
pub(crate) const STATUS_WAIT_MAX: Duration = Duration::from_secs(30);
/// A socket may take nothing until its reader has read a megabyte, so this allows for readers down to about 100 kbit/s.
pub(crate) const DOWNLOAD_STALL_MAX: Duration = Duration::from_secs(120);
/// A scrape waits this long for the ledger's size. A large ledger is reported with its last weight.
pub(crate) const WEIGHING_TIMEOUT: Duration = Duration::from_millis(20);
/// Computing the public figures takes a few milliseconds for 25,000 accounts, so this holds it to under 1% of a core.
pub(crate) const PUBLIC_CACHE_LIFETIME: Duration = Duration::from_secs(1);

// The website's certificate.

/// How long a challenge that is unknown here waits for this node's copy of the ledger to catch up with the leader's.
pub(crate) const REPLICATION_WAIT: Duration = Duration::from_secs(2);
pub(crate) const ACME_CHECK_PERIOD: Duration = Duration::from_secs(1);
pub(crate) const ACME_ORDER_TIMEOUT: Duration = Duration::from_secs(300);
/// The waits after failures are 15 s, then 1, 4, 16 and 60 minutes. Let's Encrypt allows five failures an hour, and ten new
/// accounts in three hours.
pub(crate) const ACME_BACKOFF_FIRST: Duration = Duration::from_secs(15);
pub(crate) const ACME_BACKOFF_MAX: Duration = Duration::from_secs(3600);
/// Let's Encrypt's longest limits are by the week.
pub(crate) const ACME_PAUSE_MAX: Duration = Duration::from_secs(7 * 86_400);

const _: () = {
    // A gateway dials more than once before it sends its runners away.
    assert!(2 * DIAL_TIMEOUT.as_millis() + REDIAL_PAUSE.as_millis() < ELECTION_MAX.as_millis());
    // A question gets past two frozen notaries before its client is told to ask again.
    assert!(2 * HEDGE_AFTER.as_millis() < ANSWER_WAIT_MIN.as_millis());
    // These are the bounds of a `clamp`, which would panic.
    assert!(HEARTBEAT_MIN.as_millis() <= assay_liveness::HEARTBEAT_MAX.as_millis());
};
