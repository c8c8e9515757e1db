//! The *roofline*: the least time that this design's bytes need on the link that is scarce, and where a run's other seconds went.
//!
//! Unlike the floor, it counts the upload, the tables, the packets' headers, one dial for each pair of workers, and the share of a home line
//! that is left to its owner. Real and simulated runs are both judged by this file.

use serde::Serialize;

use crate::WireOverhead;

/// What TLS, TCP, IP and Ethernet add to the bytes on the notaries' link.
pub const SERVER_OVERHEAD: f64 = 0.05;
/// A link is taken to be full when it carries this share of what it may.
const FULL: f64 = 0.85;

/// How often a stored byte must come in over the notaries' links before it counts as saved: once at each site that keeps it.
pub fn times_taken_in(notaries: usize, sites: usize) -> f64 {
    sites.min(notaries).min(if notaries >= 5 && sites >= notaries { 3 } else { 2 }) as f64
}

/// One copy of what a job must move, in bytes of payload.
#[derive(Clone, Copy, Debug)]
pub struct Demand {
    /// The input, and those copies of it and of the result that must cross the notaries' link.
    pub upload: f64,
    /// What workers send to workers.
    pub shuffle: f64,
    /// What notaries must read of the tables, and the result.
    pub sealed: f64,
    /// How many workers take part in the shuffle.
    pub workers: usize,
}

/// A figure for each of the two links that can be scarce.
#[derive(Clone, Copy, Debug, Default)]
pub struct Links {
    /// All the workers' uplinks together.
    pub uplinks: f64,
    /// The notaries' link, inwards. It carries more than it does outwards.
    pub notaries: f64,
}

/// One of [`Links`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "they are the fields of `Links`")]
pub enum ScarceLink {
    #[default]
    Uplinks,
    Notaries,
}

/// A run against its roofline. The seconds add up to the run's.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Roofline {
    /// The link that needs longest.
    pub scarce_link: ScarceLink,
    /// How long it needs.
    pub seconds: f64,
    /// Its time for further bytes: more dials, requests, timings, checks, and all that was sent again.
    pub extra_bytes_seconds: f64,
    /// The time that it left unused before it was first full.
    pub idle_at_first_seconds: f64,
    /// Likewise, until it was last full.
    pub idle_between_seconds: f64,
    /// Likewise, after that.
    pub idle_at_the_end_seconds: f64,
}

impl Roofline {
    /// `rates` are in bytes a second. `carried` has, for rising times, what the links had carried by then on the wire. Its last time is the run's.
    pub fn of(demand: Demand, rates: Links, wire: WireOverhead, carried: &[(f64, Links)]) -> Self {
        let dials = (demand.workers * demand.workers.saturating_sub(1)) as f64 * wire.dial_bytes as f64;
        let usable = Links { uplinks: rates.uplinks * wire.share_of_uplink, ..rates };
        let needed = Links {
            uplinks: (demand.shuffle + demand.sealed) * (1.0 + wire.overhead) + dials,
            notaries: (demand.upload + demand.sealed) * (1.0 + SERVER_OVERHEAD),
        };
        let scarce_link = if needed.uplinks / usable.uplinks >= needed.notaries / usable.notaries {
            ScarceLink::Uplinks
        } else {
            ScarceLink::Notaries
        };
        let seconds_for = |bytes: Links| match scarce_link {
            ScarceLink::Uplinks => bytes.uplinks / usable.uplinks,
            ScarceLink::Notaries => bytes.notaries / usable.notaries,
        };

        let mut roofline = Self { scarce_link, seconds: seconds_for(needed), ..Self::default() };
        let (mut before, mut busy_before, mut has_been_full) = (0.0, 0.0, false);
        for &(time, bytes) in carried {
            let (span, busy) = (time - before, seconds_for(bytes) - busy_before);
            roofline.idle_at_the_end_seconds += span - busy;
            if span > 0.0 && busy >= FULL * span {
                let idle = std::mem::take(&mut roofline.idle_at_the_end_seconds);
                if has_been_full {
                    roofline.idle_between_seconds += idle;
                } else {
                    roofline.idle_at_first_seconds = idle;
                }
                has_been_full = true;
            }
            (before, busy_before) = (time, seconds_for(bytes));
        }
        if !has_been_full {
            roofline.idle_between_seconds = std::mem::take(&mut roofline.idle_at_the_end_seconds);
        }
        Self { extra_bytes_seconds: busy_before - roofline.seconds, ..roofline }
    }
}

impl std::fmt::Display for Roofline {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(
            out,
            "{:.0} s of roofline ({:?}), {:.0} of extra bytes, and idle for {:.0} at first, {:.0} between and {:.0} at the end",
            self.seconds,
            self.scarce_link,
            self.extra_bytes_seconds,
            self.idle_at_first_seconds,
            self.idle_between_seconds,
            self.idle_at_the_end_seconds
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BARE: WireOverhead = WireOverhead { overhead: 0.0, dial_bytes: 0, ..WireOverhead::MEASURED };
    const DEMAND: Demand = Demand { upload: 100.0, shuffle: 200.0, sealed: 100.0, workers: 10 };

    #[test]
    fn each_second_of_a_run_is_counted_once() {
        let sent = [(10.0, 20.0), (20.0, 120.0), (30.0, 170.0), (40.0, 270.0), (50.0, 340.0), (55.0, 340.0)];
        let carried = sent.map(|(time, uplinks)| (time, Links { uplinks, notaries: 0.0 }));
        let roofline = Roofline::of(DEMAND, Links { uplinks: 10.0, notaries: f64::INFINITY }, BARE, &carried);
        assert_eq!(
            roofline.to_string(),
            "30 s of roofline (Uplinks), 4 of extra bytes, and idle for 8 at first, 5 between and 8 at the end"
        );
    }

    #[test]
    fn a_narrow_link_at_the_notaries_carries_the_upload_and_then_the_tables() {
        let roofline = Roofline::of(DEMAND, Links { uplinks: 10.0, notaries: 1.05 }, BARE, &[]);
        assert_eq!((roofline.scarce_link, roofline.seconds.round()), (ScarceLink::Notaries, 200.0));
    }
}
