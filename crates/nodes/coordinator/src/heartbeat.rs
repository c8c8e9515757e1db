//! The heartbeat interval: how often a runner must send something to show that it is alive. It grows with the fleet.
//!
//! That is while it has work. A worker that has had none of any running job is given [`HEARTBEAT_MAX`], to spare its data cap.

use std::time::Duration;

use assay_liveness::HEARTBEAT_MAX;

use crate::params::HEARTBEAT_MIN;

/// The interval grows so that the whole grid sends at most this many heartbeats. It is 2.5 s for 25,000 workers.
const HEARTBEATS_PER_SECOND: u32 = 10_000;

pub(crate) fn heartbeat_for(runners: u64) -> Duration {
    // Rounded up to thousands, so that the interval does not change whenever one worker joins or leaves.
    (Duration::from_secs(runners.next_multiple_of(1000)) / HEARTBEATS_PER_SECOND)
        .clamp(HEARTBEAT_MIN, HEARTBEAT_MAX)
}

/// The interval that the leader should assume, when only some gateways are linked to it. The runners of a lost gateway
/// still use the interval of the whole fleet, and take that long to notice the loss.
pub(crate) fn heartbeat_of_whole_fleet(
    runners: u64,
    linked_gateways: usize,
    all_gateways: usize,
) -> Duration {
    heartbeat_for(runners * all_gateways as u64 / linked_gateways.max(1) as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_leader_waits_by_the_heartbeat_of_the_fleet_that_there_was() {
        assert!(heartbeat_for(12_000) < heartbeat_for(18_000));
        assert_eq!(heartbeat_of_whole_fleet(12_000, 2, 3), heartbeat_for(18_000));
    }
}
