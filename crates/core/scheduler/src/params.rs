//! Every number of the scheduler that could be tuned, and the relations that must hold between them.
//!
//! No result depends on any of them. Only the backstop has a rate below which work is too slow. Elsewhere, workers are
//! compared with each other, never with a constant.

use std::time::Duration;

const fn seconds(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

const fn millis(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

// How far workers are believed. Many rules rest on these.

/// Up to one in this many workers may be hostile. So that share of what readers report is not believed, and that share of a stage
/// can be redone or rescued at once. A stage's *last* tasks, which get rivals sooner, are as many.
pub const HOSTILE_ONE_IN: u32 = 16;
/// A figure that only workers vouch for counts as at most this many times a trusted one: an account's workers, their cores and their
/// disks against the fleet's median, and a line's rate against a notary's timing of it.
pub const CLAIMED_OVER_KNOWN_MAX: u32 = 2;
/// How often in a row an excuse is believed that nobody can check: that a worker holds an output after all (`state::absence`), or that
/// its answer was overtaken by a change of inputs.
pub const CLAIMS_MAX: u8 = 3;
/// An honest size may be this many times what was expected, be it of an output, an account's reads or an upload.
pub const CREDIBLE_SIZE_FACTOR: u64 = 4;
/// So many bytes harm no disk and no link. An output of this size needs no audit before it is read, and a job need not wait for room.
pub const HARMLESS_BYTES: u64 = 64 << 20;
/// A worker that was measured as slow, or went over its caps, gets no large transfers, and so could never show that it has mended. After
/// this long it starts afresh.
pub const MEASUREMENT_LIFETIME: Duration = seconds(600);

/// How many of these tasks hostile workers may have: their share, or all the slots of a worker with one core.
pub fn few_of(tasks: u32) -> u32 {
    ATTEMPTS_PER_CORE.max(tasks / HOSTILE_ONE_IN)
}

// Redoing work (`policy::redo`).

/// Work is redone when waiting for it is expected to take this many times as long as a fresh attempt, and as what the job's other
/// transfers have left. Shares are fitted to lines only so well, and those that finish a little late are not worth copying.
pub const SPECULATION_MARGIN: f64 = 2.0;
/// No fresh attempt is expected to be quicker than this, so that a busy machine's hiccup is not taken for a stall.
pub const FRESH_ATTEMPT_MIN: Duration = millis(1500);
/// Late attempts double the guess at a stage's time, but never beyond this.
pub const GUESS_MAX: Duration = Duration::from_hours(6);
/// No estimate stands for a longer time, whatever workers claim.
pub const ESTIMATE_MAX: Duration = Duration::from_hours(24 * 30);
/// A job at which the scheduler panics is left alone for this long for each earlier panic, up to [`QUARANTINE_MAX`]. It is several
/// times what a takeover can cost the other jobs.
pub const QUARANTINE_STEP: Duration = Duration::from_mins(5);
pub const QUARANTINE_MAX: Duration = Duration::from_hours(1);
/// At the end of a stage, a second that a rival spends on an idle core counts as this many seconds of waste.
pub const IDLE_CORE_PRICE: f64 = 0.1;
/// A slow holder must stay slow for this share of the job's remaining transfer time before its output is copied. The
/// longer the time over which a rate is projected, the more evidence it needs.
pub const EVIDENCE_SHARE: f64 = 0.1;
/// A holder that is this many times slower than another holder of an output has no say in whether that is copied.
pub const MINOR_HOLDER_FACTOR: f64 = 16.0;
/// Links count as full while a stage's bytes flow at this share of their best rate.
pub const CONGESTED_SHARE: f64 = 0.75;
/// An account whose work had to be redone is passed over for this many times the delay that it caused, within bounds. One that held a
/// job still is left out of it for as many of the job's patiences.
pub const PROBATION_FACTOR: u32 = 20;
pub const PROBATION_MIN: Duration = seconds(60);
pub const PROBATION_MAX: Duration = seconds(24 * 3600);
/// If most accounts have lately been blamed, and at least this many, the cause is taken to be an outage.
pub const BLAMED_IN_OUTAGE_MIN: usize = 4;
/// An account's delays are kept apart up to this many. Earlier ones are merged, and can no longer be excused one by one.
pub const BLAMES_MAX: usize = 64;

// Notaries that workers cannot connect to (`step::cut_off`).

/// While a notary's summonses go unanswered, this many random accounts are asked to call it, at least this far apart.
pub const CALLS_PER_ROUND: usize = 2;
pub const CALL_ROUND_MIN: Duration = seconds(1);
/// It is cut off once this many rounds have brought no call. With 2% of the accounts hostile, that is never by their doing.
pub const CALL_ROUNDS: u32 = 3;
/// The rounds are this many times as far apart from then on.
pub const CUT_OFF_ROUND_FACTOR: u32 = 5;

// The deadlines that hold whatever workers do (`backstop`).

/// Nothing is overdue sooner than this, however small: no task, no job that stands still, and no prefetch. It is twice a lease, and twice
/// the longest back-off.
pub const OVERDUE_MIN: Duration = seconds(60);
/// An account is taken to get through a job's input at this many bytes a second. A k-mer job sends 2.4 times its input,
/// so this is an uplink of 0.15 Mbit/s that is never idle.
pub const ALLOWANCE_INPUT_RATE: f64 = 8000.0;
/// Busy coordinators are taken to get through this many tasks a second. Quiet ones manage over ten times as many.
pub const ALLOWANCE_TASK_RATE: u64 = 1000;

// A job that has stopped moving (`standstill`).

/// A job's patience allows for one task's part of the input to come over a home line, or over a slow one for up to three minutes. The rates
/// are in bytes a second.
pub const PATIENCE_HOME_RATE: u64 = 4_000_000;
pub const PATIENCE_SLOW_RATE: u64 = 100_000;
pub const PATIENCE_SLOW_MAX: Duration = seconds(180);
/// A worker that holds up a job can feign false alarms, so they double its patience only so often.
pub const PATIENCE_DOUBLINGS_MAX: u32 = 3;
/// A job moves while notaries receive so many bytes a second of it. A volunteer may offer no less than 12,500.
pub const MOVING_RATE_MIN: f64 = 4000.0;
/// How often the notaries' reads are looked at.
pub const WATCH_PERIOD: Duration = seconds(2);
/// A job has one helper for each `HOSTILE_ONE_IN` accounts, or this many, as far as there are notaries for them.
pub const HELPERS_MIN: usize = 3;
pub const HELPERS_PER_NOTARY: usize = 2;
/// A worker that is given a task during an alarm has this long before it gets a helper.
pub const HEAD_START: Duration = seconds(10);
/// The first step may leave out this many accounts, however small the job or the fleet.
pub const LEFT_OUT_PER_STEP_MIN: usize = 2;

// What a leader notes for its successor (`step::handover`).

/// Waits are noted whenever the term has grown by a quarter: at most this often, and at least once in [`OVERDUE_MIN`].
pub const NOTE_PERIOD_MIN: Duration = seconds(1);
/// So many waits take about 500 kB. One job on 25,000 workers has 1,563 for each stage.
pub const NOTED_WAITS_MAX: usize = 16_384;
/// The accounts are noted once over one in this many have come or gone. That takes 3 kB a second of the log at most.
pub const UNNOTED_ACCOUNTS_ONE_IN: usize = 100;
pub const NOTE_PERIOD_PER_ACCOUNT: Duration = millis(1);

// Measuring (`meter`, `state::demand`).

/// A holder's rate is measured over this many heartbeats. Readers report at least once in two.
pub const RATE_WINDOW_HEARTBEATS: u32 = 5;
/// What an uplink is taken to carry until it has been measured, in bytes a second: a volunteer's default limit.
pub const UPLINK_ASSUMED: f64 = 10e6 / 8.0;
/// The least that a fresh worker's uplink is taken to carry, even if most of the fleet has been measured as slower.
pub const TYPICAL_UPLINK_MIN: f64 = UPLINK_ASSUMED / 20.0;
/// The weight of a new measurement in a worker's record.
pub const RATE_SMOOTHING: f64 = 0.3;
/// A stage's typical time and output size are medians over this many accounts, the latest to have finished a task.
pub const SAMPLES: usize = 31;
/// A median is trusted once so many accounts have given a sample. Until then, assumed values can outvote theirs.
pub const SAMPLES_TRUSTED: usize = 5;
/// Until a stage has an output, the first stage is taken to write this many times what it reads, and a later stage
/// this many times less.
pub const GROWTH_ASSUMED: u64 = 4;
/// Until then, seals are taken to read this share of a job's unpacked input. For k-mers it is from a quarter to all of it.
pub const SEALED_OVER_INPUT_ASSUMED: f64 = 0.55;
/// Estimates take a stage to write at most this many times what it reads, or else this many bytes a task.
pub const GROWTH_BELIEVED: u64 = 16;
pub const OUTPUT_BYTES_BELIEVED: u64 = 1 << 20;
/// Until a task has finished, a core is taken to compute on this many bytes a second.
pub const COMPUTE_RATE_ASSUMED: f64 = 50e6;

// Timing uplinks (`throughput::timing`).

/// Timings take at most one part in this many of a notary's link, if the lines are as fast as the fastest third.
pub const TIMING_LINK_ONE_IN: f64 = 2.0;
/// A timing that a notary has not reported by then is given up. A shuffle waits no longer for one either.
pub const TIMING_TIMEOUT: Duration = seconds(10);
/// Two rates that are this many times apart differ for some other cause than the usual spread of lines and of measurements.
pub const FAR_SLOWER_BY: f64 = 4.0;
/// A worker is timed again after this long. One that is far slower than the median is timed when its
/// measurement expires, which costs it little, and is its only way back to work.
pub const TIMING_LIFETIME: Duration = seconds(24 * 3600);
/// The weight of readers' measurement in the record of a worker that has been timed. It is small, because they see less
/// than the line carries while that is busy with dials, which is just when a shuffle is placed.
pub const TIMED_RATE_SMOOTHING: f64 = 0.06;
/// However fast its line is, a worker's share of a stage is at most this many times the median worker's. So 2% of the
/// workers get at most 6%, and a log-normal fleet loses 1% of its capacity.
pub const SHARE_OVER_MEDIAN_MAX: f64 = 3.0;

// Placing work (`policy::placement`, `state::fleet`).

/// Attempts for each core, so that a worker fetches and reports while it computes.
pub const ATTEMPTS_PER_CORE: u32 = 4;
/// A notary's attempts mostly wait on home uplinks. It takes 500 of 20 Mbit/s to fill 10 Gbit/s.
pub const NOTARY_ATTEMPTS_PER_CORE: u32 = 32;
pub const NOTARY_ATTEMPTS_MIN: u32 = 128;
/// A notary's reads, and the reducers before them, could fill its link this many times (`policy::inflow`, `policy::pace`). Their times vary.
pub const INFLOW_OVER_LINK: u64 = 2;
/// The mappers under way could take this many times what the notaries' links carry (`policy::outflow`). Some have slow lines, or stall.
pub const OUTFLOW_OVER_LINK: f64 = 4.0;
/// A worker's core count is its own claim, and must not buy it the whole job.
pub const CORES_MAX: u32 = 64;
/// An account may have one more worker at work, or one more core, for each so many of its tasks that have been proven. A PC does about
/// that many in a full-size job, so a large account's limit doubles with each such job.
pub const PROVEN_TASKS_PER_WORKER: u64 = 16;
/// How many times its usual number of attempts a runner may be given: if others are waiting for the task, and if
/// running the task elsewhere would take longer than waiting, because of transfers or dials.
pub const OVERCOMMIT_FOR_REPAIR: u32 = 8;
pub const OVERCOMMIT_FOR_LOCALITY: u32 = 64;
/// A task is placed by comparing the `CANDIDATES_MAX` least busy workers that have room. At most `SCANNED_MAX`
/// workers are looked at to find them, and as many are remembered for having served a notary well (`policy::redo::withheld`).
pub const CANDIDATES_MAX: usize = 64;
pub const SCANNED_MAX: usize = 1024;
/// A task whose bytes take less than this to send goes to the least busy worker, without comparing uplinks.
pub const NEGLIGIBLE_TRANSFER: Duration = millis(10);
/// Quotas of reducers, and of mappers that run during an upload, are this many times what would just do.
pub const QUOTA_SLACK: f64 = 1.5;
/// At least this many reducers are kept fetching.
pub const REDUCER_WINDOW_MIN: u32 = 16;
/// Copies that a worker could do without take at most one part in this many of its free disk, and go when no more of the disk is free.
pub const SPARE_DISK_ONE_IN: u64 = 4;
/// A piece this small costs less than the request for it, so reducers wait until they can ask for dozens at once.
pub const TINY_PIECE_BYTES: u64 = 512;
/// A shuffle is not crowded onto fewer workers than this. Connecting to so many takes only a tenth of a second, and a
/// small job needs their cores.
pub const SHUFFLE_WORKERS_MIN: usize = 32;
/// Tiny tasks are batched (`policy::tiny`) only in a stage that has [`TINY_ATTEMPTS_MAX`], and this many for each account. In a smaller
/// one the dials take no time worth saving, and batches would leave workers idle.
pub const BATCH_FROM_TASKS_PER_ACCOUNT: usize = 8;
/// The tasks of a batch. A notary reads as many tiny outputs in one turn.
pub const BATCH_TASKS: u32 = ATTEMPTS_PER_CORE * OVERCOMMIT_FOR_REPAIR;
/// A stage of batches has at most this many attempts under way. At a second each, that is as many as notaries can seal. More
/// would only queue for the leader, and the notaries' summonses and findings would wait behind them.
pub const TINY_ATTEMPTS_MAX: u32 = 4096;
/// The hundreds of members of a joint seal queue for one worker's core, and not for the leader. So it takes this many to keep a
/// few dozen workers busy.
pub const JOINT_ATTEMPTS_MAX: u32 = 4 * TINY_ATTEMPTS_MAX;
/// The attempts that gather their outputs read at most about this many at once. An assignment lists its sources, and listing all
/// 396,000 in the same second took 250 MB of the leader's memory.
pub const TINY_SOURCES_MAX: u32 = 32_768;
/// A home downlink is about this many uplinks wide.
pub const DOWNLINK_WIDTH: u64 = 4;

// Shuffles that do not fit on the disks (`policy::passes`).

/// A pass is planned to take this share of the room for it. The rest is for pieces that are uneven, and outputs that await a seal.
pub const PASS_FILL: f64 = 0.8;
/// Running the mappers again may make a job this many times as long, before notaries take the tasks that do not fit.
pub const PASSES_SLOWDOWN_MAX: f64 = 4.0;

// Jobs that do not fit on the disks together (`policy::admit`).

/// What takes one part in this many of a disk is in nobody's way. So small jobs are admitted to that much beside a large one, and a full
/// disk halves a pass only if that takes more.
pub const MINOR_DISK_ONE_IN: u64 = 8;
/// A job that fits there is tiny if it writes only [`HARMLESS_BYTES`], and declares no more fuel than this.
pub const TINY_JOB_FUEL_MAX: Duration = seconds(60);

// Workers that others cannot connect to (`policy::reach`).

/// A job keeps to connectable workers, if the notaries' links are scarce, while one worker in this many is.
pub const CONNECTABLE_ONE_IN_MIN: usize = 4;
/// What a notary's link is taken to carry unless its operator has set a limit, in bytes a second.
pub const NOTARY_LINK_ASSUMED: f64 = 1e9 / 8.0;
/// Working out an account's caps visits all its attempts, so one that is within them is not looked at again for this long.
pub const CAPS_LIFETIME: Duration = seconds(10);

// Sharing the grid (`state::submitters`, `step::attempts`).

/// Only this many of one submitter's jobs are active at once, and as many of their open uploads. The later ones wait, in order, and cost the leader's steps
/// nothing. Each active job may have an attempt on a notary that is full, so it takes 32 submitters to reach a runner's
/// limit of 8,192 attempts.
pub const ACTIVE_JOBS_MAX: usize = 256;
/// The tasks of all active jobs, and of one submitter's. At the most they take the leader 4 GB.
pub const ACTIVE_TASKS_MAX: u64 = 3_000_000;
pub const ACTIVE_TASKS_OF_SUBMITTER_MAX: u64 = 2_000_000;
/// Each submitter may have so many more, so that nobody's small job waits for another's large one.
pub const ACTIVE_TASKS_ASSURED: u64 = 100_000;
/// A job does not wait for its submitter's earlier ones if one of those is this many times as large (`policy::turns`).
pub const PASSING_FACTOR: f64 = 8.0;
/// A core is busy with one attempt to compute, and one that is being fetched or checked. A worker has so many of an apportioned stage's
/// mappers at a time.
pub const BUSY_ATTEMPTS_PER_CORE: u64 = 2;
/// A small fleet takes this many, since a tiny job mostly waits for messages.
pub const BUSY_ATTEMPTS_MIN: u64 = 16;
/// As many jobs for each of the notaries' cores may wait for their first proof, and at least this many.
pub const BUSY_UNPROVEN_JOBS_MIN: u64 = 5;

/// What workers keep for an upload is deleted once it has had no new part for this long. An early job's outputs are made
/// again if it resumes.
pub const UPLOAD_IDLE_MAX: Duration = seconds(3600);

// Prefetching (`policy::prefetch`).

/// Prefetching starts once an upload has gone on for this long.
pub const PREFETCH_AFTER: Duration = seconds(2);
/// This many prefetches may be under way for each notary. Those that are under way when the job is acknowledged are wasted.
pub const PREFETCHES_PER_NOTARY: usize = 32;
/// A worker keeps at most this many prefetches.
pub const PREFETCHES_PER_WORKER: usize = 64;

// Copies of the mappers' input (`policy::splits`).

/// How many workers hold a split. When 40% of the fleet vanish at once, 6% of the splits lose all three.
pub const SPLIT_HOLDERS: usize = 3;
/// The leader remembers this many, so that those who have left for a night can come back with their disks.
pub const SPLIT_HOLDERS_REMEMBERED: usize = 3 * SPLIT_HOLDERS;
/// The grid has one transfer under way for this many accounts, at most.
pub const SPLIT_TRANSFERS_ONE_IN: usize = 4;
/// A worker keeps the inputs of 256 tasks, and lists its splits on the first page of its inventory.
pub const SPLITS_PER_WORKER: usize = 128;

// Failures (`policy::needs`, `policy::retry`).

/// After workers have failed at a task this often, by leaving, stalling or losing it, a notary runs it.
pub const WORKER_FAILURES_MAX: u8 = 5;
/// Even a notary's failure that looks permanent is retried for about ten minutes, in case it was taken for the wrong kind.
pub const NOTARY_FAILURES_MAX: u8 = 26;
/// An output is checked once notaries have failed to read it this often, which takes about eight seconds of back-offs.
pub const FAILED_READS_MAX: u8 = 6;
pub const RETRY_DELAY_MIN: Duration = millis(250);
pub const RETRY_DELAY_MAX: Duration = seconds(30);
/// When many seals break, one mapper is the likely cause of all. Reading more tables would only waste the link.
pub const BROKEN_SEALS_TOLERATED: u32 = 8;

// Audits (`policy::audits`).

/// The share of ordinary commitments that is audited.
pub const AUDIT_RATE: f64 = 0.03;
/// An account with no proven work has its first commitment audited at this rate. Mappers and reducers are exempt:
/// auditing one would move a 2,000th of the full-size job again, and a notary is about to check them anyway.
pub const NEWCOMER_AUDIT_RATE: f64 = 0.25;
/// How many auditors must agree with an outsized output before a notary reads it. With 2% of the accounts hostile,
/// attackers lose 2,500 accounts for each false one that gets through.
pub const OUTSIZED_AUDITORS: usize = 2;

// Bounds on the leader's own work (`step`, `state::takeover`).

/// A tick visits every attempt, busy runner and awaited output, so a busy grid ticks less often: 100,000 of them every 2 s.
pub const TICK_MIN: Duration = millis(40);
pub const TICK_EACH: Duration = Duration::from_micros(20);
/// It also visits so many of the other runners, since their limits and assumed rates follow the fleet's medians. Each of
/// 100,000 idle workers has its turn every 10 s.
pub const IDLE_REVIEWED_PER_TICK: usize = 512;
/// So many rankings outlive their jobs. Making one visits the whole fleet, and keeping one costs a little at each change.
pub const SPARE_RANKINGS_MAX: usize = 2;
/// A stage's quotas and passes are worked out among the first workers that have room for all of it, but at least so many.
pub const PLANNED_AMONG_MIN: usize = 4096;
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
/// A new leader has to look at every task that is unproven or held, which for 400,000 takes over a second. Work resumes after this many.
pub const TAKEOVER_TASKS_PER_STEP: usize = 25_000;
/// The most ended jobs that a runner is told to forget in reply to one inventory. A hostile worker can invent 200,000
/// of them. An honest one hears of the rest after its next inventory.
pub const FORGETTINGS_MAX: usize = 64;

const _: () = {
    // At a margin of one, a copy that gains nothing would be worth making.
    assert!(SPECULATION_MARGIN > 1.0);
    // What 2% of the workers spoil must fit in the budget, and what they say within what is not believed.
    assert!(HOSTILE_ONE_IN < 50);
    // A window must hold two reports from each reader, or a holder would seem to deliver in bursts.
    assert!(RATE_WINDOW_HEARTBEATS >= 4);
    assert!(CANDIDATES_MAX <= SCANNED_MAX);
    assert!(OVERCOMMIT_FOR_REPAIR <= OVERCOMMIT_FOR_LOCALITY);
    assert!(BUSY_ATTEMPTS_MIN < ACTIVE_JOBS_MAX as u64);
    assert!(LISTENING_MIN.as_millis() <= LISTENING_MAX.as_millis());
};
