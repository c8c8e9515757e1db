//! When to probe. Every probe crosses the operator's link, so their number should follow the fleet's traffic, and not its size.
//!
//! A worker that uses its line probes without a pause. One that only trickles can hardly delay its owner, so it rests between rounds.

use std::time::Duration;

use crate::{Governor, PROBE_PERIOD, TURNS};

/// A round is due once the worker has passed this share of what its rate allows during one.
const USE_MIN: f64 = 0.25;

/// Deals out the [`TURNS`].
#[derive(Debug, Default)]
pub struct Rounds {
    next_turn: usize,
    began_at: Option<Duration>,
    bytes_then: [u64; 2],
}

impl Rounds {
    /// The turn to probe in now, if any. Ask once in each [`PROBE_PERIOD`]. Rounds begin at most `rest` apart.
    ///
    /// Each direction of the line comes with all the bytes that have passed so far.
    pub fn turn(&mut self, now: Duration, rest: Duration, line: [(&Governor, u64); 2]) -> Option<usize> {
        if self.next_turn == 0 {
            let round = PROBE_PERIOD.as_secs_f64() * TURNS as f64;
            let needs_probes = |((governor, bytes), then): ((&Governor, u64), u64)| {
                let allowed = round * governor.bytes_per_second() as f64;
                bytes.saturating_sub(then) as f64 >= USE_MIN * allowed
            };
            let may_rest = self.began_at.is_some_and(|began_at| now < began_at + rest);
            if may_rest && !line.into_iter().zip(self.bytes_then).any(needs_probes) {
                return None;
            }
            (self.began_at, self.bytes_then) = (Some(now), line.map(|(_, bytes)| bytes));
        }
        let turn = self.next_turn;
        self.next_turn = (turn + 1) % TURNS;
        Some(turn)
    }
}
