//! The chance that a lie passes a full audit, against colluders who use every means that they have.
//!
//! Only the auditors are drawn fairly, so nothing else is counted on. With a hostile share `f` and `d` auditors:
//!
//! - **The producer is taken to be hostile.** Identities are free, and work goes to whoever has room.
//! - **One try passes with a chance of at most `(d + 1) × f^d`.** An auditor that leaves is replaced once, so the
//!   colluders can knock one honest auditor off the network and hope for a friend in its seat.
//! - **Tries are not limited.** Giving up an account has its tasks made again, and drawn for again. So every second
//!   retry takes one more auditor, and all tries together are worth less than `2 / (1 - f)²` first ones.

use serde::{Deserialize, Serialize};

/// How many outputs of a task are drawn for on the same terms. Two, so that one liar costs no extra auditor.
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
    /// A bound on the chance that a lie about any of `tasks` tasks is ever proven.
    pub fn with(&self, tasks: u64, auditors: u8) -> f64 {
        let honest_share = 1.0 - self.hostile_share;
        let tries = tasks as f64 * f64::from(TRIES_PER_STEP) / (honest_share * honest_share);
        // Plain multiplication, unlike `powi`, gives the same bits on every machine.
        (0..auditors).fold(tries * (f64::from(auditors) + 1.0), |chance, _| chance * self.hostile_share)
    }

    /// The fewest auditors a task that bring `tasks` tasks under the accepted risk.
    pub fn auditors(&self, tasks: u64) -> Option<u8> {
        (1..=AUDITORS_MAX).find(|&auditors| self.with(tasks, auditors) < self.accepted)
    }

    /// How many more auditors the bound demands for an output that had `retries` others before it.
    pub fn extra_auditors(retries: u8) -> u8 {
        retries / TRIES_PER_STEP
    }
}
