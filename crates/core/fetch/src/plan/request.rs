//! One open request, and the rule that says whether it is worth waiting for.

use std::time::Duration;

use smallvec::SmallVec;

use crate::params::{
    ACKNOWLEDGEMENT_TIMEOUT, HEDGE_DELAY, HEDGE_SPEEDUP, ORDINARY_DOWNLINK, ORDINARY_UPLINK,
};

/// The reader's own downlink. When that is the bottleneck, a second request helps nobody.
#[derive(Clone, Copy, Debug, Default)]
pub struct DownlinkLoad {
    /// Its limit, if it has one.
    pub bytes_per_second: Option<u64>,
    /// How many transfers are delivering over it, for all of the runner's attempts.
    pub transfers: usize,
}

impl DownlinkLoad {
    /// What one more transfer could expect, in bytes a second.
    fn fresh_rate(self) -> f64 {
        let share = self.bytes_per_second.unwrap_or(ORDINARY_DOWNLINK) / (self.transfers as u64 + 1);
        share.clamp(1, ORDINARY_UPLINK) as f64
    }
}

/// One request that a holder has been sent, and has not finished. It is *reviewed* from time to time, to decide whether
/// it is slow enough to hedge.
#[derive(Debug)]
pub(super) struct OpenRequest {
    /// In the order in which they were asked for.
    pub pieces: SmallVec<[u32; 4]>,
    /// How many of them are still wanted from this holder.
    pub wanted: usize,
    /// The piece that is arriving, and how many of its bytes are here.
    pub arriving: Option<(u32, u64)>,
    /// When its entry in the timers of the plan is due.
    pub next_review: Option<Duration>,
    /// The last review found that a fresh request to another holder should finish much sooner.
    pub is_slow: bool,
    bytes: u64,
    received_bytes: u64,
    sent: Duration,
    state: RequestState,
}

#[derive(Debug)]
enum RequestState {
    Unacknowledged,
    Queued,
    /// Bytes have begun to arrive. The rate is measured from `measured_at`, when `measured_bytes` were here.
    Delivering {
        since: Duration,
        measured_at: Duration,
        measured_bytes: u64,
        is_moving: bool,
    },
}

impl OpenRequest {
    pub fn new(now: Duration, pieces: SmallVec<[u32; 4]>, bytes: u64) -> Self {
        Self {
            wanted: pieces.len(),
            pieces,
            arriving: None,
            next_review: None,
            is_slow: false,
            bytes,
            received_bytes: 0,
            sent: now,
            state: RequestState::Unacknowledged,
        }
    }

    pub fn is_acknowledged(&self) -> bool {
        !matches!(self.state, RequestState::Unacknowledged)
    }

    pub fn is_delivering(&self) -> bool {
        matches!(self.state, RequestState::Delivering { .. })
    }

    /// Whether bytes came between its last two reviews.
    pub fn is_moving(&self) -> bool {
        matches!(self.state, RequestState::Delivering { is_moving: true, .. })
    }

    /// Whether it counts against [`ACTIVE_REQUESTS_MAX`](crate::params::ACTIVE_REQUESTS_MAX).
    pub fn is_active(&self) -> bool {
        !self.is_slow && !matches!(self.state, RequestState::Queued)
    }

    pub fn has_timed_out(&self, now: Duration) -> bool {
        !self.is_acknowledged() && now >= self.sent + ACKNOWLEDGEMENT_TIMEOUT
    }

    /// Whether an ordinary uplink would have sent it long ago.
    pub fn is_overdue(&self, now: Duration) -> bool {
        let ordinary_s = HEDGE_DELAY.as_secs_f64() + self.bytes as f64 / ORDINARY_UPLINK as f64;
        (now - self.sent).as_secs_f64() > HEDGE_SPEEDUP * ordinary_s
    }

    pub fn acknowledge(&mut self) {
        if !self.is_acknowledged() {
            self.state = RequestState::Queued;
        }
    }

    /// Notes that this many bytes of a piece are here in all.
    pub fn receive(&mut self, now: Duration, piece: u32, bytes: u64) {
        if !self.is_delivering() {
            self.state =
                RequestState::Delivering { since: now, measured_at: now, measured_bytes: 0, is_moving: true };
            self.is_slow = false;
        }
        let before = self.arriving.filter(|&(arriving, _)| arriving == piece).map_or(0, |(_, bytes)| bytes);
        self.received_bytes = self.received_bytes.saturating_add(bytes.saturating_sub(before));
        self.arriving = Some((piece, bytes));
    }

    /// Decides whether the request is slow.
    pub fn review(&mut self, now: Duration, downlink: DownlinkLoad) {
        let RequestState::Delivering { since, measured_at, measured_bytes, is_moving } = &mut self.state
        else {
            // To wait in a second queue costs no bytes, so the size does not matter.
            self.is_slow = now >= self.sent + HEDGE_DELAY;
            return;
        };
        if now < *measured_at + HEDGE_DELAY {
            return;
        }
        let rate = (self.received_bytes - *measured_bytes) as f64 / (now - *measured_at).as_secs_f64();
        (*measured_at, *measured_bytes, *is_moving) = (now, self.received_bytes, rate > 0.0);
        // A holder could slow down just as fast as its remainder shrinks, and be "nearly done" for ever. So a transfer
        // is also expected to go on for half as long as it already has.
        let remaining_bytes = self.bytes.saturating_sub(self.received_bytes).max(1);
        let expected = (remaining_bytes as f64 / rate).max((now - *since).as_secs_f64() / 2.0);
        let fresh = HEDGE_DELAY.as_secs_f64() + self.bytes as f64 / downlink.fresh_rate();
        self.is_slow = expected > HEDGE_SPEEDUP * fresh;
    }

    /// When to review it next. The intervals grow with its age, so a long wait costs few reviews, and one that is
    /// queued needs none unless there is another holder to turn to.
    pub fn review_due(&self, now: Duration, has_alternative: impl FnOnce() -> bool) -> Option<Duration> {
        let later = |since: Duration| now + HEDGE_DELAY.max((now - since) / 4);
        let waiting = if self.is_slow { later(self.sent) } else { self.sent + HEDGE_DELAY };
        match self.state {
            RequestState::Unacknowledged => Some(waiting.min(self.sent + ACKNOWLEDGEMENT_TIMEOUT)),
            RequestState::Queued => has_alternative().then_some(waiting.max(now)),
            RequestState::Delivering { since, .. } => Some(later(since)),
        }
    }
}
