//! The chance that a false output passes a full audit, if the colluders use every means that they have.
//!
//! Only the draw of auditors is known to be fair, so the bound relies on nothing else. If a share `f` of the accounts is
//! hostile, and a task has `d` auditors:
//!
//! - **The task's producer is assumed to be hostile,** since identities are free and work goes to whoever has room.
//! - **One try passes with a chance of at most `(d + 1) × f^d`.** All `d` auditors may be hostile. Or one may be honest:
//!   an auditor that leaves is replaced once, so the colluders can knock it off the network and hope for a hostile
//!   replacement.
//! - **The colluders can try any number of times.** If they sacrifice an account, its tasks are run again and get a new
//!   draw. So every second retry takes one more auditor, and all tries together are worth less than `2 / (1 - f)²` first
//!   ones.
//!
//! A draw may be *narrowed* to some of the accounts, in return for one more auditor. Even if every colluder is among those, their share is at
//! most `f / 0.8`. It is allowed only where such a try is no likelier to pass than a plain one, so the bound covers it.

use serde::{Deserialize, Serialize};

/// How many successive outputs of a task get the same number of auditors. It is two, so that one liar costs no extra
/// auditor.
const TRIES_PER_STEP: u8 = 2;
const AUDITORS_MAX: u8 = 64;

/// The terms on which a full audit counts as proof.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Risk {
    /// The chance of a wrong result that the client accepts.
    pub accepted: f64,
    /// The share of answering accounts assumed to collude.
    pub hostile_share: f64,
}

impl Default for Risk {
    fn default() -> Self {
        Self { accepted: 1e-6, hostile_share: 0.02 }
    }
}

impl Risk {
    /// A bound on the chance that a lie about any of `tasks` tasks is ever proven, if each has this many auditors.
    pub fn with(&self, tasks: u64, auditors: u8) -> f64 {
        let honest_share = 1.0 - self.hostile_share;
        let tries = tasks as f64 * f64::from(TRIES_PER_STEP) / (honest_share * honest_share);
        // Plain multiplication, unlike `powi`, gives the same bits on every machine.
        (0..auditors).fold(tries * (f64::from(auditors) + 1.0), |chance, _| chance * self.hostile_share)
    }

    /// The least share of the accounts that a narrowed draw is made from.
    pub const NARROWED_SHARE_MIN: f64 = 0.8;

    /// Whether a try with one more than so many `auditors`, all from narrowed draws, is at least as safe as a plain one.
    pub fn allows_narrowing(&self, auditors: usize) -> bool {
        let places = auditors as f64 + 1.0;
        let odds = (places + 1.0) / places * self.hostile_share;
        auditors > 0 && (0..=auditors).fold(odds, |odds, _| odds / Self::NARROWED_SHARE_MIN) <= 1.0
    }

    /// What [`with`](Self::with) is for the narrowed tries alone, without that condition.
    pub fn with_narrowed(&self, tasks: u64, auditors: u8) -> f64 {
        let hostile_share = (self.hostile_share / Self::NARROWED_SHARE_MIN).min(1.0);
        Self { hostile_share, ..*self }.with(tasks, auditors.saturating_add(1))
    }

    /// A bound on the chance that any of several things happens, however they depend on each other.
    pub fn of_any(chances: impl IntoIterator<Item = f64>) -> f64 {
        // `sum` gives -0 for none, which a receipt would show.
        chances.into_iter().fold(0.0, |sum, chance| sum + chance).min(1.0)
    }

    /// The fewest auditors for each task that bring `tasks` tasks under the accepted risk. `None` if no sensible number
    /// does.
    pub fn auditors(&self, tasks: u64) -> Option<u8> {
        (1..=AUDITORS_MAX).find(|&auditors| self.with(tasks, auditors) < self.accepted)
    }

    /// How many more auditors the bound demands for an output that had `retries` others before it.
    pub fn extra_auditors(retries: u8) -> u8 {
        retries / TRIES_PER_STEP
    }
}
