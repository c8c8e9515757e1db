//! The delays that an account is blamed for. Each is kept with its cause, since it may turn out to be somebody else's fault.

use std::time::Duration;

use assay_dataflow::{JobId, TaskId};

use crate::params::{BLAMES_MAX, PROBATION_FACTOR, PROBATION_MAX, PROBATION_MIN};

/// What else, besides an outage, could explain a delay.
#[derive(Clone, PartialEq, Eq)]
pub(crate) enum Excuse {
    None,
    /// The worker said that the notaries were unavailable. Others may confirm that.
    OutageClaim,
    /// Its attempt lacked only these few outputs. Their holders may be found to withhold them.
    Lacked(JobId, Vec<TaskId>),
    /// It was to get a job's input from other volunteers, or ahead of its use, and nothing shows whose fault that was. This
    /// brings no probation. The account gets its input from notaries meanwhile, so its next delay is its own.
    SharedInput,
}

/// One delay, and how long it counts.
pub(crate) struct Blame {
    pub excuse: Excuse,
    pub at: Duration,
    until: Duration,
}

/// An account's delays that still count, oldest first.
#[derive(Default)]
pub(super) struct Blames(Vec<Blame>);

impl Blames {
    /// Blames the account for a time in proportion to the delay.
    pub fn add(&mut self, excuse: Excuse, now: Duration, delay: Duration) {
        let until = now + delay.saturating_mul(PROBATION_FACTOR).clamp(PROBATION_MIN, PROBATION_MAX);
        if let Some(same) = self.0.iter_mut().find(|it| it.excuse == excuse && now < it.at + MERGED_WITHIN) {
            same.until = same.until.max(until);
            return;
        }
        if self.0.len() == BLAMES_MAX {
            let (oldest, next) = (self.0.remove(0), &mut self.0[0]);
            let excuse = if next.excuse == oldest.excuse { oldest.excuse } else { Excuse::None };
            *next = Blame { excuse, at: oldest.at, until: oldest.until.max(next.until) };
        }
        self.0.push(Blame { excuse, at: now, until });
    }

    /// Drops those that have run out, or are excused.
    pub fn lift(&mut self, now: Duration, is_excused: impl Fn(&Blame) -> bool) {
        self.0.retain(|blame| now < blame.until && !is_excused(blame));
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn is_on_probation(&self) -> bool {
        self.0.iter().any(|blame| blame.excuse != Excuse::SharedInput)
    }
}

/// Delays that come together, such as those of all the outputs of a worker that leaves, are one.
const MERGED_WITHIN: Duration = Duration::from_secs(1);
