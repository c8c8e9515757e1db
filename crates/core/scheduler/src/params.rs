//! Every number of the scheduler that could be tuned, and the relations that must hold between them.
//!
//! No result depends on any of them. None is a rate below which a worker is too slow: workers are compared with each
//! other, never with a constant.

use std::time::Duration;

const fn seconds(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

const fn millis(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

// Redoing work (`policy::speculation`).

/// Work is redone when waiting for it is expected to take this many times as long as a fresh attempt.
pub const SPECULATION_MARGIN: f64 = 2.0;
/// Each time that one in this many of a stage's tasks has been redone, the margin grows by its first value again.
pub const SPECULATION_BUDGET_ONE_IN: u32 = 16;
/// The same budget for a small stage, in tasks. It covers all the slots of one worker.
pub const SPECULATION_BUDGET_MIN: u32 = 4;
/// No fresh attempt is expected to be quicker than this, so that a busy machine's hiccup is not taken for a stall.
pub const FRESH_ATTEMPT_MIN: Duration = millis(1500);
/// At the end of a stage, a second on an idle core counts as this much waste.
pub const IDLE_CORE_PRICE: f64 = 0.1;
/// A holder's rate is projected over what is left of the job's transfers, so it is watched for this share of that time.
pub const EVIDENCE_SHARE: f64 = 0.1;
/// Links count as full while a stage's bytes flow at this share of their best rate.
pub const CONGESTED_SHARE: f64 = 0.75;
/// An account whose work had to be redone is passed over for this many times the delay that it caused, within bounds.
pub const PROBATION_FACTOR: u32 = 20;
pub const PROBATION_MIN: Duration = seconds(60);
pub const PROBATION_MAX: Duration = seconds(24 * 3600);

// Measuring (`state::meter`, `state::demand`).

/// A holder's rate is measured over this many heartbeats. Readers report at least once in two.
pub const RATE_WINDOW_HEARTBEATS: u32 = 5;
/// What an uplink is taken to carry until it has been measured, in bytes a second: a volunteer's default limit.
pub const UPLINK_ASSUMED: f64 = 10e6 / 8.0;
/// At most this many unmeasured workers count at that rate towards the fleet's typical one.
pub const UPLINKS_ASSUMED_MAX: usize = 4;
/// The least that a fresh worker's uplink is taken to carry, even if most of the fleet has been measured as slower.
pub const TYPICAL_UPLINK_MIN: f64 = UPLINK_ASSUMED / 20.0;
/// The weight of a new measurement in a worker's record.
pub const RATE_SMOOTHING: f64 = 0.3;
/// A slow worker is given no bulk, and so would never be measured again. After this long it gets another chance.
pub const MEASUREMENT_LIFETIME: Duration = seconds(600);
/// A stage's typical time and output size are the medians of this many of the latest.
pub const SAMPLES: usize = 31;
/// A stage's time is trusted once one account in so many has given a sample of it, or this many have.
pub const ACCOUNTS_PER_SAMPLE: usize = 16;
pub const SAMPLES_TRUSTED: usize = 5;
/// Readers of up to one part in this many of an output may be lying about it, so that much demand is not believed.
pub const UNBELIEVED_ONE_IN: u32 = 16;
/// A replacement for a late attempt is believed by itself, if it lacks no more than that share of its sources, or this many.
pub const FEW_SOURCES_MIN: u32 = 4;
/// An output that one worker alone has signed is taken to be at most this many times its stage's typical size.
pub const CREDIBLE_SIZE_FACTOR: u64 = 4;
/// Until a stage has an output, the first is taken to write this many times what it reads, and a later one to divide by it.
pub const GROWTH_ASSUMED: u64 = 4;
/// Estimates take a stage to write at most this many times what it reads, or else this many bytes a task.
pub const GROWTH_BELIEVED: u64 = 16;
pub const OUTPUT_BYTES_BELIEVED: u64 = 1 << 20;
/// Until a task has finished, a core is taken to compute on this many bytes a second.
pub const COMPUTE_RATE_ASSUMED: f64 = 50e6;

// Placing work (`policy::placement`, `state::fleet`).

/// Attempts for each core, so that a worker fetches and reports while it computes.
pub const ATTEMPTS_PER_CORE: u32 = 4;
/// Reducers mostly wait for their last pieces, and the fastest uplink deserves several times its share of them.
pub const REDUCERS_PER_CORE: u32 = 12;
/// A notary's attempts mostly wait on home uplinks. It takes 500 of 20 Mbit/s to fill 10 Gbit/s.
pub const NOTARY_ATTEMPTS_PER_CORE: u32 = 32;
pub const NOTARY_ATTEMPTS_MIN: u32 = 128;
/// When notaries read outputs, holders take turns of this much of their uplinks. That is many times what a dial costs.
pub const READ_TURN: Duration = seconds(1);
/// A worker's core count is its own claim, and must not buy it the whole job.
pub const CORES_MAX: u32 = 64;
/// An account may have this many times as many workers at work as the median account has here, and one more for each so many
/// of its tasks that have been proven. A PC does about that many in a full-size job, so a large account doubles with each.
pub const WORKERS_OVER_MEDIAN: usize = 2;
pub const PROVEN_TASKS_PER_WORKER: u64 = 16;
/// How far past its usual load a runner may be taken: because it has the connections, because others wait for the
/// task, or because it holds the task's input and sending that elsewhere would take longer than running it.
pub const OVERCOMMIT_FOR_GROUP: u32 = 4;
pub const OVERCOMMIT_FOR_REPAIR: u32 = 8;
pub const OVERCOMMIT_FOR_LOCALITY: u32 = 64;
/// The least busy this many workers that have room are compared for a task, out of at most so many that are looked at.
pub const CANDIDATES_MAX: usize = 64;
pub const SCANNED_MAX: usize = 1024;
/// A task whose bytes take less than this to send goes to the least busy worker, without comparing uplinks.
pub const NEGLIGIBLE_TRANSFER: Duration = millis(10);
/// How many of a worker's mappers may be running or unsent: one to send while the next is made.
pub const MAPPERS_AHEAD: u32 = 2;
/// One reducer is kept fetching for this many holders. A home downlink is about five uplinks wide, so that fills them.
pub const HOLDERS_PER_REDUCER: u32 = 3;
pub const REDUCER_WINDOW_MIN: u32 = 16;
/// This many pieces that are yet to be made take the room of one in that window.
pub const UNMADE_PIECES_PER_PIECE: u64 = 6;
/// Tiny tasks are handed out in runs only where there are enough to keep everybody busy, and to matter.
pub const BATCH_FROM_TASKS_PER_ACCOUNT: usize = 8;
pub const BATCH_FROM_TASKS: usize = 4096;
/// A worker with less than one part in this many of its disk free gives up its spare copies.
pub const DISK_RESERVE_ONE_IN: u64 = 4;
/// A piece this small costs less than the request for it, so reducers wait until they can ask for dozens at once.
pub const TINY_PIECE_BYTES: u64 = 512;
/// Dialling this many takes a tenth of a second, so a small job is spread for its CPU whatever its bytes.
pub const SHUFFLE_GROUP_MIN: usize = 32;
/// A home downlink is about this many uplinks wide.
pub const DOWNLINK_WIDTH: u64 = 4;

// Prefetching (`policy::prefetch`).

/// Prefetching starts once an upload has gone on for this long.
pub const PREFETCH_AFTER: Duration = seconds(2);
/// This many prefetches may be under way for each notary. They fill 3 Gbit/s at 100 Mbit/s each. Those that are under way
/// when the job is acknowledged are wasted.
pub const PREFETCHES_PER_NOTARY: usize = 32;
/// An older one no longer counts. The largest part takes this long at 9 Mbit/s.
pub const PREFETCH_ACTIVE_FOR: Duration = seconds(60);
/// A worker keeps at most this many prefetches, in at most one part in so many of its free disk.
pub const PREFETCHES_PER_WORKER: usize = 64;
pub const PREFETCH_DISK_ONE_IN: u64 = 4;
/// What was prefetched of an upload is deleted once no part has been added to it for this long.
pub const PREFETCH_IDLE_MAX: Duration = seconds(3600);
/// With this many workers for each mapper, most uplinks have no part in a shuffle, and are free to serve the input.
pub const WORKERS_PER_MAPPER_TO_SPARE: usize = 4;

// Failures (`policy::needs`, `policy::retry`).

/// After workers have failed at a task this often, by leaving, stalling or losing it, a notary runs it.
pub const WORKER_FAILURES_MAX: u8 = 5;
/// Even a notary's failure that looks permanent is retried for about ten minutes, in case it was taken for the wrong kind.
pub const NOTARY_FAILURES_MAX: u8 = 26;
pub const RETRY_DELAY_MIN: Duration = millis(250);
pub const RETRY_DELAY_MAX: Duration = seconds(30);
/// Answers overtaken by a change of inputs are nobody's fault, but a worker could also send them on purpose.
pub const STALE_ANSWERS_FORGIVEN: u8 = 3;
/// When many seals break, one mapper is the likely cause of all. Reading more tables would only waste the link.
pub const BROKEN_SEALS_TOLERATED: u32 = 8;

// Audits (`policy::audits`).

/// The share of ordinary commitments that is audited.
pub const AUDIT_RATE: f64 = 0.03;
/// An account with no proven work has its first commitment audited at this rate. Those on either side of a shuffle
/// are passed over, since each would move a 2,000th of the job again, and a notary is about to look at them anyway.
pub const NEWCOMER_AUDIT_RATE: f64 = 0.25;
/// A shuffle has churn once one in this many of its workers has gone. Home PCs do that in six minutes, and servers never.
pub const CHURN_ONE_IN: usize = 100;
/// An output that awaits a seal is outsized beyond this many times its task's share of the job's input, and this
/// many bytes. On 30x reads a k-mer table is about 3 shares.
pub const OUTSIZED_SHARES: u64 = 64;
pub const OUTSIZED_BYTES_MIN: u64 = 64 << 20;
/// With 2% hostile, a liar then gives up 2,500 accounts for each such output that reaches a notary.
pub const OUTSIZED_AUDITORS: usize = 2;

// Bounds on the leader's own work (`step`, `state::takeover`).

/// A tick visits every attempt, runner and awaited output, so a large grid ticks less often: 100,000 of them every 2 s.
pub const TICK_MIN: Duration = millis(40);
pub const TICK_EACH: Duration = Duration::from_micros(20);
/// Source updates are spaced by this much for each reader: 2,000 readers get five a second, however much happens.
pub const UPDATE_GAP_PER_READER: Duration = Duration::from_micros(100);
/// A full audit leaves a holder for each auditor. Readers need no more than a few to choose from.
pub const HOLDERS_LISTED_MAX: usize = 4;
/// A new leader acts once inventories have stopped coming for a moment, but within these bounds.
pub const LISTENING_MIN: Duration = millis(500);
pub const LISTENING_MAX: Duration = millis(1500);
pub const LISTENING_LULL: Duration = millis(250);
/// Until all runners have had time to report, a task that seems to need one may well be running. So few are
/// handed out: in those 15 s, a sixth of what 25,000 workers can have under way.
pub const TAKEOVER_ASSIGNMENTS_PER_SECOND: u64 = 2000;
/// A new leader has to look at every task, which for 400,000 takes over a second. Work resumes after this many.
pub const TAKEOVER_TASKS_PER_STEP: usize = 25_000;
/// A claim to hold an output calls off its restoration, so a withholder could keep an output out of reach for ever by
/// leaving and returning, were it believed more often than this.
pub const CLAIMS_MAX: usize = 3;
/// Each ended job in an inventory gets a reply, and a worker can invent 200,000. The rest wait for its next.
pub const FORGETTINGS_MAX: usize = 64;

const _: () = {
    // At a margin of one, a copy that gains nothing would be worth making.
    assert!(SPECULATION_MARGIN > 1.0);
    // What 2% of the workers spoil must fit in the budget, and what they say within what is not believed.
    assert!(SPECULATION_BUDGET_ONE_IN < 50 && UNBELIEVED_ONE_IN < 50);
    assert!(SPECULATION_BUDGET_MIN >= ATTEMPTS_PER_CORE);
    // A window must hold two reports from each reader, or a holder would seem to deliver in bursts.
    assert!(RATE_WINDOW_HEARTBEATS >= 4);
    // Fewer reducers than this could not take all that their holders can send.
    assert!((HOLDERS_PER_REDUCER as u64) < DOWNLINK_WIDTH);
    assert!(MAPPERS_AHEAD <= ATTEMPTS_PER_CORE && CANDIDATES_MAX <= SCANNED_MAX);
    assert!(
        OVERCOMMIT_FOR_GROUP <= OVERCOMMIT_FOR_REPAIR && OVERCOMMIT_FOR_REPAIR <= OVERCOMMIT_FOR_LOCALITY
    );
    assert!(LISTENING_MIN.as_millis() <= LISTENING_MAX.as_millis());
};
