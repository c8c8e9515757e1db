//! The failure detector.

use std::time::Duration;

use crate::params::{HEARTBEAT_MAX, HEARTBEATS_MISSED_MAX, LEASE};

/// What a peer's silence allows us to conclude.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Liveness {
    /// It has been heard lately.
    Alive,
    /// It may be dead, or only slow. Prefer others for new work, and take nothing away from it.
    Suspect,
    /// It has been silent for a whole [`LEASE`]. Its work may be given to others.
    Gone,
}

/// A measure of one peer's silence. Any byte from the peer ends the silence.
///
/// A node that was itself frozen, swapped out or asleep has heard nothing from anybody, and by the wall clock all its
/// peers would be gone at once. So only the time in which we were listening counts: each [`check`](Self::check) adds
/// at most one heartbeat interval. Call it at [`next_check`](Self::next_check), or more often.
#[derive(Clone, Copy, Debug)]
pub struct FailureDetector {
    heartbeat: Duration,
    silence: Duration,
    counted_until: Duration,
}

impl FailureDetector {
    /// For a peer that has just been heard, and will be heard at least once in every `heartbeat`.
    pub fn new(now: Duration, heartbeat: Duration) -> Self {
        Self { heartbeat: heartbeat.min(HEARTBEAT_MAX), silence: Duration::ZERO, counted_until: now }
    }

    /// Notes a sign of life.
    pub fn heard(&mut self, now: Duration) {
        *self = Self::new(now, self.heartbeat);
    }

    /// Counts the time since the last call as silence, and gives the verdict.
    pub fn check(&mut self, now: Duration) -> Liveness {
        self.silence += now.saturating_sub(self.counted_until).min(self.heartbeat);
        self.counted_until = now;
        self.liveness()
    }

    /// When the next check is due.
    pub fn next_check(&self) -> Duration {
        self.counted_until + self.heartbeat
    }

    /// The verdict of the last check.
    pub fn liveness(&self) -> Liveness {
        if self.silence >= LEASE {
            Liveness::Gone
        } else if self.silence >= self.heartbeat * HEARTBEATS_MISSED_MAX {
            Liveness::Suspect
        } else {
            Liveness::Alive
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// Checks whenever that is due, and returns the time of the first such verdict.
    fn time_of(verdict: Liveness, detector: &mut FailureDetector) -> Duration {
        loop {
            let now = detector.next_check();
            if detector.check(now) == verdict {
                return now;
            }
        }
    }

    #[test]
    fn a_silent_peer_is_soon_suspect_and_is_gone_only_after_the_lease() {
        let mut detector = FailureDetector::new(Duration::ZERO, SECOND / 2);
        assert_eq!(time_of(Liveness::Suspect, &mut detector), 2 * SECOND);
        assert_eq!(time_of(Liveness::Gone, &mut detector), LEASE);
    }

    #[test]
    fn one_sign_of_life_clears_a_suspicion_and_renews_the_lease() {
        let mut detector = FailureDetector::new(Duration::ZERO, SECOND);
        let suspected = time_of(Liveness::Suspect, &mut detector);
        detector.heard(suspected);
        assert_eq!(detector.liveness(), Liveness::Alive);
        assert_eq!(time_of(Liveness::Gone, &mut detector), suspected + LEASE);
    }

    #[test]
    fn an_hour_in_which_we_were_frozen_ourselves_counts_as_one_heartbeat() {
        let mut detector = FailureDetector::new(Duration::ZERO, SECOND);
        assert_eq!(detector.check(3600 * SECOND), Liveness::Alive);
        assert_eq!(time_of(Liveness::Suspect, &mut detector), 3603 * SECOND);
    }

    #[test]
    fn no_heartbeat_interval_stretches_the_lease() {
        let mut detector = FailureDetector::new(Duration::ZERO, 3600 * SECOND);
        assert_eq!(time_of(Liveness::Gone, &mut detector), LEASE);
    }
}
