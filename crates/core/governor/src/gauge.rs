//! How long a probe waited in queues, on its way out and on its way back.
//!
//! A round trip alone cannot tell the two apart, and a full downlink is no reason to upload less. The server's clock can,
//! although it differs from ours by an unknown amount: that amount cancels out against the fastest probe.

use std::time::Duration;

use crate::{SeenWaits, params::MEMORY};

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
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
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
    /// When the server last said that its site had no queue, in each direction.
    site_empty_at: [Option<Duration>; 2],
    seen: SeenWaits,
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

    /// Like [`measure`](Self::measure), less the queues that the server says its site has.
    pub fn measure_own(&mut self, probe: Probe, site: Queues) -> Queues {
        let all = self.measure(probe);
        for (direction, (wait, at_site)) in [(all.up, site.up), (all.down, site.down)].into_iter().enumerate()
        {
            let empty_at = &mut self.site_empty_at[direction];
            *empty_at = at_site.is_zero().then_some(probe.sent_at).or(*empty_at);
            // A gauge that has never seen the site empty takes its queue for a part of the path.
            self.seen[direction] = empty_at.filter(|&at| probe.sent_at < at + MEMORY).map(|_| wait);
        }
        Queues { up: all.up.saturating_sub(site.up), down: all.down.saturating_sub(site.down) }
    }

    /// The whole waits of the latest such probe.
    pub fn seen(&self) -> SeenWaits {
        self.seen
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
    fn the_sites_queue_is_left_out_and_is_reported_only_by_a_gauge_that_has_seen_it_empty() {
        let ms = Duration::from_millis;
        let probe = |second: u64, up| Probe {
            sent_at: ms(1000 * second),
            answered_at: ms(1000 * second + up),
            round_trip: ms(up + 50),
        };
        let (full, mut old, mut new) =
            (Queues { up: ms(80), down: ms(0) }, QueueGauge::default(), QueueGauge::default());
        old.measure_own(probe(0, 30), Queues::default());
        assert_eq!([110, 210].map(|up| old.measure_own(probe(1, up), full).up.as_millis()), [0, 100]);
        new.measure_own(probe(1, 110), full);
        assert_eq!([old, new].map(|it| it.seen()[0].map(|wait| wait.as_millis())), [Some(180), None]);
    }

    #[test]
    fn a_longer_route_looks_like_a_queue_for_five_to_ten_minutes() {
        let gauge = &mut QueueGauge::default();
        read(gauge, 0, 0, 30, 50);
        assert_eq!([1, 300, 599, 600].map(|second| read(gauge, second, 0, 90, 50)[0]), [60, 60, 60, 0]);
    }
}
