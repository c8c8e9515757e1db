//! When an attempt tells the scheduler how far its fetch has come.

use std::time::Duration;

use crate::params::{REPORT_AGE_DIVISOR, REPORT_INTERVAL_HEARTBEATS_MAX, REPORT_INTERVAL_MIN};

/// Paces one attempt's progress reports. Nothing is reported unless it has changed.
#[derive(Clone, Copy, Debug)]
pub struct ReportTimer {
    started: Duration,
    reported: Duration,
}

impl ReportTimer {
    /// For an attempt that starts now.
    pub fn new(now: Duration) -> Self {
        Self { started: now, reported: now }
    }

    /// The earliest time at which a change may be reported, given the session's heartbeat.
    pub fn due(&self, heartbeat: Duration) -> Duration {
        let interval = (self.reported - self.started) / REPORT_AGE_DIVISOR;
        self.reported + interval.min(heartbeat * REPORT_INTERVAL_HEARTBEATS_MAX).max(REPORT_INTERVAL_MIN)
    }

    /// Whether half of the interval has passed. A change may then go with another attempt's report, so that a runner's
    /// attempts fall into step and share their messages.
    pub fn is_half_due(&self, now: Duration, heartbeat: Duration) -> bool {
        now * 2 >= self.reported + self.due(heartbeat)
    }

    /// Notes that a report was sent.
    pub fn reported(&mut self, now: Duration) {
        self.reported = now;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reports_start_often_and_thin_out_to_one_in_two_heartbeats() {
        let (mut timer, heartbeat) = (ReportTimer::new(Duration::from_secs(7)), Duration::from_secs(1));
        let mut next_interval = || {
            let (last, due) = (timer.reported, timer.due(heartbeat));
            timer.reported(due);
            due - last
        };
        let intervals: Vec<_> = (0..40).map(|_| next_interval()).collect();
        assert!(intervals.is_sorted());
        assert_eq!((intervals[0], intervals[39]), (REPORT_INTERVAL_MIN, 2 * heartbeat));
    }
}
