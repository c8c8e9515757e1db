//! Frees CPU for handshakes under overload, by lengthening the heartbeat interval of the runners that are connected.
//!
//! Heartbeats take the same CPU however many runners are connected, since a smaller fleet has a shorter interval. A
//! gateway that fell behind therefore stayed behind: it lost sessions, and had no more time for their new handshakes
//! than before. So the interval is multiplied for as long as connection attempts are being ignored. The price is that a
//! dead worker is noticed later.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

/// How far the level rises in each overloaded second. One such second changes nothing, two double the interval, and six
/// make it four times as long.
const RISE_PER_SECOND: u32 = 5;
/// The level falls by one in each calm second, so the interval is back to normal after half a minute at most.
const LEVELS_PER_MULTIPLE: u32 = 10;
const MULTIPLIER_MAX: u32 = 4;

/// A level that rises under overload and falls without it.
#[derive(Default)]
pub(super) struct OverloadBackoff(AtomicU32);

impl OverloadBackoff {
    pub fn note_second(&self, was_overloaded: bool) {
        let level = self.0.load(Relaxed);
        let level = if was_overloaded { level + RISE_PER_SECOND } else { level.saturating_sub(1) };
        self.0.store(level.min(MULTIPLIER_MAX * LEVELS_PER_MULTIPLE - 1), Relaxed);
    }

    /// What to multiply the heartbeat interval by.
    pub fn multiplier(&self) -> u32 {
        1 + self.0.load(Relaxed) / LEVELS_PER_MULTIPLE
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_lasting_overload_stretches_the_heartbeat_and_not_for_long_after_it() {
        let overload = OverloadBackoff::default();
        let after = |seconds, was_overloaded| {
            (0..seconds).for_each(|_| overload.note_second(was_overloaded));
            overload.multiplier()
        };
        assert_eq!([after(1, true), after(1, true), after(3600, true)], [1, 2, 4]);
        assert_eq!([after(9, false), after(21, false)], [4, 1]);
    }
}
