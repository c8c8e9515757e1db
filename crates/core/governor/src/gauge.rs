//! How long a probe waited in queues, on its way out and on its way back.
//!
//! A round trip alone cannot tell the two apart, and a full downlink is no reason to upload less. The server's clock can,
//! although it differs from ours by an unknown amount: that amount cancels out against the fastest probe.

use std::time::Duration;

use crate::params::MEMORY;

/// One probe that was answered.
#[derive(Clone, Copy, Debug)]
pub struct Probe {
    /// By our clock.
    pub sent_at: Duration,
    /// By the server's clock, which may begin anywhere, drift, and jump.
    pub answered_at: Duration,
    /// From sending it to receiving its answer.
    pub round_trip: Duration,
}

/// How long a probe waited, beyond what the empty path takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Queues {
    /// On the way to the server.
    pub up: Duration,
    /// On the way back.
    pub down: Duration,
}

/// What is known of the empty path to one server.
#[derive(Debug, Default)]
pub struct QueueGauge {
    /// The shortest round trips of this period and of the last one that had any.
    shortest: [Option<Duration>; 2],
    period_began: Duration,
    /// What the server's clock is ahead of `sent_at`, in seconds, when there is no queue.
    offset: f64,
}

impl QueueGauge {
    /// Reads one probe, and learns from it.
    pub fn measure(&mut self, probe: Probe) -> Queues {
        if probe.sent_at >= self.period_began + MEMORY {
            (self.shortest, self.period_began) = ([None, self.shortest[0]], probe.sent_at);
        }
        self.shortest[0] = self.shortest[0].into_iter().chain([probe.round_trip]).min();
        let both = probe.round_trip - self.shortest.into_iter().flatten().min().unwrap_or_default();

        // A wait that is negative, or longer than both together, shows that a clock has moved. So the offset follows.
        let apparent = probe.answered_at.as_secs_f64() - probe.sent_at.as_secs_f64();
        let up = (apparent - self.offset).clamp(0.0, both.as_secs_f64());
        self.offset = apparent - up;
        let up = Duration::from_secs_f64(up).min(both);
        Queues { up, down: both - up }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The waits in ms that the gauge reads, for a probe that takes `up` and `down` ms.
    fn read(gauge: &mut QueueGauge, second: u64, clock_ahead: u64, up: u64, down: u64) -> [u64; 2] {
        let [sent_at, answered_at, round_trip] =
            [1000 * second, 1000 * second + clock_ahead + up, up + down].map(Duration::from_millis);
        let Queues { up, down } = gauge.measure(Probe { sent_at, answered_at, round_trip });
        [up, down].map(|wait| (wait.as_secs_f64() * 1000.0).round() as u64)
    }

    #[test]
    fn the_two_directions_are_told_apart_although_the_clocks_differ_and_jump() {
        let gauge = &mut QueueGauge::default();
        assert_eq!(read(gauge, 0, 7000, 30, 50), [0, 0]);
        assert_eq!(read(gauge, 1, 7000, 130, 70), [100, 20]);
        for clock_ahead in [9_000_000, 0] {
            assert_eq!(read(gauge, 2, clock_ahead, 30, 50), [0, 0]);
            assert_eq!(read(gauge, 3, clock_ahead, 30, 250), [0, 200]);
        }
    }

    #[test]
    fn a_longer_route_looks_like_a_queue_for_five_to_ten_minutes() {
        let gauge = &mut QueueGauge::default();
        read(gauge, 0, 0, 30, 50);
        assert_eq!([1, 300, 599, 600].map(|second| read(gauge, second, 0, 90, 50)[0]), [60, 60, 60, 0]);
    }
}
