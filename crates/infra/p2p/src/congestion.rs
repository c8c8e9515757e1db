//! Congestion control: Cubic, changed to ignore random packet loss.
//!
//! Cubic takes every loss for congestion. On a path of 50 ms that drops one packet in a thousand, as Wi-Fi does, it
//! settles at about 10 Mbit/s. That is too slow for a holder that sends a large piece over one connection.
//!
//! So a loss is ignored if losses are rare and the round-trip time shows no queue. Real congestion fails one of those
//! tests: a full buffer lengthens the round trip, and a traffic policer drops packets often. In both cases the sender
//! yields to the volunteer's other traffic, as Cubic always does.

use std::{any::Any, sync::Arc, time::Instant};

use quinn::congestion::{Controller, ControllerFactory, ControllerMetrics, Cubic, CubicConfig};
use quinn_proto::RttEstimator;

/// Losses count as rare while fewer than one byte in this many is lost.
const DELIVERED_PER_LOST: u64 = 100;
/// At most three full packets in a row are ignored, however long the path was free of loss before.
const IGNORED_IN_A_ROW_MAX: u64 = 3;
/// As in TCP. QUIC's own is two large packets, which would wait for a delayed acknowledgement.
const FIRST_WINDOW_PACKETS: u64 = 10;
/// A round trip that is this many times the shortest one seen is taken to have waited in a queue.
const QUEUED_RATIO: f64 = 1.25;

/// Makes the controller for each new path.
pub(crate) struct LossTolerantCubicFactory;

impl ControllerFactory for LossTolerantCubicFactory {
    fn build(self: Arc<Self>, now: Instant, packet_bytes: u16) -> Box<dyn Controller> {
        Box::new(LossTolerantCubic::new(now, packet_bytes))
    }
}

/// Cubic behind a filter that hides random losses from it.
#[derive(Clone, Debug)]
struct LossTolerantCubic {
    cubic: Cubic,
    /// Recently delivered bytes. Ignoring one lost byte uses up [`DELIVERED_PER_LOST`] of them.
    credit_bytes: u64,
    credit_bytes_max: u64,
    /// Whether the latest round-trip estimate showed a queue.
    is_queued: bool,
}

impl LossTolerantCubic {
    fn new(now: Instant, packet_bytes: u16) -> Self {
        let mut config = CubicConfig::default();
        config.initial_window(FIRST_WINDOW_PACKETS * u64::from(packet_bytes));
        let cubic = Cubic::new(Arc::new(config), now, packet_bytes);
        let credit_bytes_max = IGNORED_IN_A_ROW_MAX * u64::from(packet_bytes.max(1500)) * DELIVERED_PER_LOST;
        Self { cubic, credit_bytes: credit_bytes_max, credit_bytes_max, is_queued: false }
    }

    fn delivered(&mut self, bytes: u64, is_queued: bool) {
        self.credit_bytes = self.credit_bytes_max.min(self.credit_bytes + bytes);
        self.is_queued = is_queued;
    }

    /// Whether to hide this loss from Cubic. It uses up credit either way, so steady loss never builds any up.
    fn ignores_loss(&mut self, lost_bytes: u64) -> bool {
        let left = self.credit_bytes.checked_sub(lost_bytes * DELIVERED_PER_LOST);
        self.credit_bytes = left.unwrap_or(0);
        left.is_some() && !self.is_queued
    }
}

impl Controller for LossTolerantCubic {
    fn on_ack(&mut self, now: Instant, sent: Instant, bytes: u64, idle: bool, rtt: &RttEstimator) {
        self.delivered(bytes, rtt.get() > rtt.min().mul_f64(QUEUED_RATIO));
        self.cubic.on_ack(now, sent, bytes, idle, rtt);
    }

    fn on_congestion_event(&mut self, now: Instant, sent: Instant, is_persistent: bool, lost_bytes: u64) {
        let is_routers_mark = lost_bytes == 0;
        if !self.ignores_loss(lost_bytes) || is_persistent || is_routers_mark {
            self.cubic.on_congestion_event(now, sent, is_persistent, lost_bytes);
        }
    }

    fn on_mtu_update(&mut self, packet_bytes: u16) {
        self.cubic.on_mtu_update(packet_bytes);
    }

    fn window(&self) -> u64 {
        self.cubic.window()
    }

    fn metrics(&self) -> ControllerMetrics {
        self.cubic.metrics()
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn initial_window(&self) -> u64 {
        self.cubic.initial_window()
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PACKET_BYTES: u64 = 1200;

    /// Whether the window shrinks on a path that loses `lost` packets after every `delivered`.
    fn yields(delivered: u64, lost: u64, is_queued: bool) -> bool {
        let now = Instant::now();
        let mut control = LossTolerantCubic::new(now, PACKET_BYTES as u16);
        for _ in 0..20 {
            control.delivered(delivered * PACKET_BYTES, is_queued);
            control.on_congestion_event(now, now, false, lost * PACKET_BYTES);
        }
        control.window() < control.initial_window()
    }

    #[test]
    fn only_a_rare_loss_with_no_queue_is_ignored() {
        assert!(!yields(1000, 1, false));
        assert!(yields(1000, 1, true), "a full buffer");
        assert!(yields(50, 1, false), "a policer");
        assert!(yields(100_000, 4, false), "a burst");
        assert!(yields(1000, 0, false), "a router's mark");
    }
}
