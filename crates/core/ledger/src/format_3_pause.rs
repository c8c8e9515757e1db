//! Replays the two commands by which format 3 paused retention. This release logs neither: see [`crate::cold_start`].
//!
//! They cannot be skipped. The ticks that follow them would delete results, and the orders would have marks that are not found.

use serde::{Deserialize, Serialize};

use crate::{Ledger, Outcome};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Pause {
    epoch: u64,
    /// How many there have been.
    count: u64,
    pub is_on: bool,
}

/// The pause as a snapshot of format 3 has it.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Setbacks {
    epoch: u64,
    count: u64,
    is_retention_paused: bool,
    retention_mark: Option<RetentionMark>,
}

/// What a store of format 3 remembered of the ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetentionMark {
    /// How many pauses there had been.
    pub setbacks: u64,
    /// How many edits there had been.
    pub edits: u64,
    /// The mark of the last of those.
    pub edit_mark: u64,
}

impl From<Setbacks> for Pause {
    fn from(Setbacks { epoch, count, is_retention_paused, .. }: Setbacks) -> Self {
        Self { epoch, count, is_on: is_retention_paused }
    }
}

impl Ledger {
    pub(crate) fn replay_went_back(&mut self, epoch: u64, nonce: u64) -> Outcome {
        let pause = &mut self.cold_starts.format_3_pause;
        if epoch > pause.epoch {
            pause.epoch = epoch;
            let earlier_pauses = pause.count;
            self.pause(earlier_pauses, nonce);
        }
        Outcome::Done
    }

    pub(crate) fn replay_forgot(
        &mut self,
        RetentionMark { setbacks: pauses, edits: edit_count, edit_mark }: RetentionMark,
        nonce: u64,
    ) -> Outcome {
        let ours = &self.cold_starts.format_3_pause;
        if pauses < ours.count || pauses == ours.count && !self.edits.lack(edit_count, edit_mark) {
            return Outcome::Stale;
        }
        self.pause(pauses, nonce);
        Outcome::Done
    }

    fn pause(&mut self, earlier_pauses: u64, nonce: u64) {
        let has_period = self.retention.is_some();
        self.cold_starts.format_3_pause.count = earlier_pauses.saturating_add(1);
        self.cold_starts.format_3_pause.is_on = has_period;
        self.edits.forget_all(nonce);
    }
}
