//! The queues at the servers' own site, which every probe waits in.
//!
//! An upload keeps a site's link full for hours. One worker cannot tell that queue from its owner's traffic, and would yield to it all
//! that time. But the server hears from many workers. A wait that most of them share is the site's, and each leaves it out.

use std::{collections::BTreeMap, time::Duration};

use crate::{
    Queues,
    params::{PROBE_PERIOD, QUEUE_MAX, REPORT_LIFETIME, SITE_QUEUE_HELD},
};

/// With fewer networks than this, a few owners' uploads could pass for the site's queue.
const REPORTERS_MIN: usize = 6;

/// What a worker says of the waits that it sees, on the way to the server and on the way back. `None` if it cannot tell.
pub type SeenWaits = [Option<Duration>; 2];

/// One server's estimate of its site's queues.
#[derive(Debug, Default)]
pub struct SiteQueues {
    /// The latest report from each network, and when it came.
    reports: BTreeMap<u16, (Duration, SeenWaits)>,
    /// The latest estimates, oldest first.
    estimates: Vec<(Duration, [Duration; 2])>,
}

impl SiteQueues {
    /// Takes in a report. A network has one say, however often it sends.
    pub fn report(&mut self, now: Duration, network: u16, waits: SeenWaits) {
        self.reports.insert(network, (now, waits));
    }

    /// The longest that the queues have lately been. They move faster than reports can follow, and each probe that met a peak would cost a cut.
    pub fn get(&mut self, now: Duration) -> Queues {
        if self.estimates.last().is_none_or(|&(at, _)| now >= at + PROBE_PERIOD) {
            self.reports.retain(|_, (at, _)| now < *at + REPORT_LIFETIME);
            self.estimates.retain(|&(at, _)| now < at + SITE_QUEUE_HELD);
            self.estimates.push((now, [0, 1].map(|direction| self.shared_wait(direction))));
        }
        let [up, down] =
            [0, 1].map(|it| self.estimates.iter().map(|(_, waits)| waits[it]).max().unwrap_or_default());
        Queues { up, down }
    }

    /// The wait that two thirds of the networks see.
    fn shared_wait(&self, direction: usize) -> Duration {
        let mut waits: Vec<_> = self.reports.values().filter_map(|(_, waits)| waits[direction]).collect();
        waits.sort();
        let shared =
            waits.get(waits.len() / 3).filter(|&&wait| waits.len() >= REPORTERS_MIN && wait > QUEUE_MAX);
        shared.copied().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The site's queue in ms, after these networks have each said ten times what they see on the way there.
    fn estimate(site: &mut SiteQueues, second: u64, waits_ms: &[u64]) -> u128 {
        let now = Duration::from_secs(second);
        for (network, &wait) in (0..).zip(waits_ms) {
            (0..10).for_each(|_| site.report(now, network, [Some(Duration::from_millis(wait)), None]));
        }
        assert_eq!(site.get(now).down, Duration::ZERO);
        site.get(now).up.as_millis()
    }

    #[test]
    fn only_a_wait_that_most_networks_share_is_the_sites() {
        let of = |waits: &[u64]| estimate(&mut SiteQueues::default(), 0, waits);
        assert_eq!(of(&[0, 79, 80, 80, 81, 280]), 80);
        assert_eq!(of(&[0, 0, 3, 200, 200, 200]), 0);
        assert_eq!(of(&[200; 5]), 0);
        assert_eq!(of(&[10; 20]), 0);
    }

    #[test]
    fn a_queue_is_remembered_only_for_a_moment() {
        let site = &mut SiteQueues::default();
        assert_eq!(
            [(0, 80), (1, 0), (2, 0)].map(|(second, wait)| estimate(site, second, &[wait; 6])),
            [80, 80, 0]
        );
    }
}
