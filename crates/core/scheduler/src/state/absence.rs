//! How much an output's holders have lately been away.
//!
//! A PC that reboots comes back with its outputs, and its claim cancels their restoration. A withholder could keep an output out
//! of reach for ever by leaving and returning. So time away is a debt, which the same time of presence repays.

use std::time::Duration;

/// One output's record.
#[derive(Clone, Copy, Default)]
pub(crate) struct Absence {
    /// Since when it has had no holder.
    left_at: Option<Duration>,
    /// When its debt will be repaid, if it is not away meanwhile.
    repaid_at: Duration,
    /// It is not made again before then.
    pub awaited_until: Duration,
}

impl Absence {
    /// What it owes for earlier absences.
    pub fn debt(self, now: Duration) -> Duration {
        self.repaid_at.saturating_sub(self.left_at.unwrap_or(now))
    }

    /// Since when it has had no holder.
    pub fn left_at(self) -> Option<Duration> {
        self.left_at
    }

    pub fn is_away(self) -> bool {
        self.left_at.is_some()
    }

    /// Its last holder has left.
    pub fn begin(&mut self, at: Duration) {
        self.left_at.get_or_insert(at);
    }

    /// A holder is back. That costs the time away, up to `most`, and the time for which it could now withhold `unnoticed`.
    pub fn end(&mut self, now: Duration, most: Duration, unnoticed: Duration) {
        let away = self.left_at.map_or(Duration::ZERO, |at| most.min(now - at));
        *self = Self { repaid_at: now + self.debt(now) + away + unnoticed, ..Self::default() };
    }
}
