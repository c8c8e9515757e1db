//! A new leader's first seconds.
//!
//! A leader that inherits running jobs knows of no holder and no attempt. Acting at once would redo everything, so it
//! first listens to the runners' inventories, and then hands out work at a measured pace until all have had time to return.
//!
//! A large job's millions of proven tasks must not hold up the few that need work. So those are left alone until their holders
//! have been heard, and long inventories are read a few pages at each step.

use std::{
    collections::{BTreeSet, VecDeque},
    ops::Range,
    time::Duration,
};

use assay_commitment::NodeId;
use assay_dataflow::TaskId;
use assay_ledger::{AccountId, Job, Ledger};
use assay_protocol::{AttemptId, Holding};

use crate::params::{LISTENING_LULL, LISTENING_MAX, LISTENING_MIN, TAKEOVER_TASKS_PER_STEP};

/// The low bits of an attempt's id count one leader's attempts. The rest are the end of its term: an election adds one to that,
/// and a cold start draws it afresh.
const ATTEMPT_COUNT_BITS: u32 = 40;

/// The id from which the leader of `term` counts its attempts.
pub(crate) fn first_attempt(term: u64) -> AttemptId {
    AttemptId(term << ATTEMPT_COUNT_BITS)
}

/// What a new leader must remember while it takes over its predecessor's jobs.
pub(crate) struct Takeover {
    pub has_inherited_jobs: bool,
    /// How many accounts the earlier leader had, and those of them that are still waited for, each with until when.
    pub accounts_expected: usize,
    pub accounts_missing: Vec<(AccountId, Duration)>,
    listen_until: Duration,
    /// The [`first_attempt`] of each leader whose attempts may be adopted.
    predecessors: BTreeSet<AttemptId>,
    /// The attempts that this leader gave out before its scheduler was replaced.
    pub own_earlier: Range<AttemptId>,
    /// Those of their attempts that runners have brought.
    adopted: BTreeSet<AttemptId>,
    /// How many attempts this leader has placed on workers.
    pub assignments: u64,
    /// Inventories' further pages that have yet to be read, oldest first.
    pub unread_pages: VecDeque<(NodeId, Vec<Holding>)>,
    /// Some holders may not have been heard yet.
    pub awaits_holders: bool,
}

/// A wait that an earlier leader began goes on, or elections in quick succession would put off every draw.
fn wait_left(ledger: &Ledger, account: AccountId) -> Duration {
    let awaited = &ledger.handover().awaited;
    awaited.binary_search_by_key(&account, |it| it.0).map_or(assay_liveness::LEASE, |at| awaited[at].1)
}

/// Whether a stage has more tasks than a new leader looks at in one step.
pub(super) fn is_wide(job: &Job, stage: u8) -> bool {
    job.pipeline.stage(stage).tasks as usize > TAKEOVER_TASKS_PER_STEP
}

impl Takeover {
    pub fn new(ledger: &Ledger, predecessors: &[u64]) -> Self {
        let has_inherited_jobs = ledger.running_jobs().next().is_some();
        let listen_until = if has_inherited_jobs { LISTENING_MIN } else { Duration::ZERO };
        Self {
            has_inherited_jobs,
            accounts_expected: ledger.handover().accounts.len(),
            accounts_missing: ledger
                .handover()
                .accounts
                .iter()
                .map(|&account| (account, wait_left(ledger, account)))
                .collect(),
            listen_until,
            predecessors: predecessors.iter().copied().map(first_attempt).collect(),
            own_earlier: AttemptId(0)..AttemptId(0),
            adopted: BTreeSet::new(),
            assignments: 0,
            unread_pages: VecDeque::new(),
            awaits_holders: has_inherited_jobs,
        }
    }

    /// Whether the leader is still collecting inventories, and so must not act yet.
    pub fn is_listening(&self, now: Duration) -> bool {
        now < self.listen_until
    }

    /// Whether a task is left alone for now, unless something happens to it.
    pub fn skips(&self, job: &Job, id: TaskId) -> bool {
        self.awaits_holders && is_wide(job, id.stage) && job.task(id).proven
    }

    pub fn hear_inventory(&mut self, now: Duration) {
        if self.is_listening(now) {
            self.listen_until = self.listen_until.max(now + LISTENING_LULL).min(LISTENING_MAX);
        }
    }

    /// Whether an attempt that is not open may be adopted. A fetch capability is good for one try, so one that this leader
    /// issued, or has adopted before, is spent.
    pub fn adopt(&mut self, attempt: AttemptId) -> bool {
        let is_predecessors = self.predecessors.contains(&first_attempt(attempt.0 >> ATTEMPT_COUNT_BITS));
        (is_predecessors || self.own_earlier.contains(&attempt)) && self.adopted.insert(attempt)
    }
}
