//! Admission control for incoming QUIC handshakes.
//!
//! A node that begins more handshakes than it can finish in time spends its CPU on callers who have already given up.
//! So handshakes run in a [`ConnectionLimiter`], and a dial that finds no slot is ignored. That costs no public-key
//! cryptography and no memory, and the caller's QUIC repeats the dial at doubling intervals.
//!
//! What this module adds to the limiter is address validation. A UDP source address can be forged, so a dial counts
//! towards its address's share only once the caller has answered a Retry packet (RFC 9000, 8.1.2).

use assay_limits::{ConnectionLimiter, Origin};
use iroh::endpoint::IncomingAddr;

/// The handshakes that are under way at one endpoint.
pub(crate) struct HandshakeLimiter(ConnectionLimiter);

/// What to do with the first packet of a dial.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum HandshakeDecision {
    /// Begin the handshake, and count it towards this origin's share.
    Accept(Origin),
    /// Send a Retry: the caller must first show that it receives packets at its source address.
    Retry,
    /// Send nothing.
    Ignore,
}

pub(crate) fn origin_of(address: IncomingAddr) -> Origin {
    match address {
        IncomingAddr::Ip(address) => address.ip().into(),
        _ => Origin::Relay,
    }
}

impl HandshakeLimiter {
    pub fn new(handshakes_max: usize) -> Self {
        Self(ConnectionLimiter::new(handshakes_max))
    }

    /// `is_validated` says whether the caller has shown that its source address is its own.
    pub fn decide(&mut self, origin: Origin, is_validated: bool) -> HandshakeDecision {
        if !self.0.has_room_for(origin) {
            HandshakeDecision::Ignore
        } else if is_validated {
            HandshakeDecision::Accept(origin)
        } else if self.0.in_use() < self.0.capacity() / 2 {
            // A Retry costs the caller a round trip, so none is sent while half of the slots are free.
            HandshakeDecision::Accept(Origin::Unvalidated)
        } else {
            HandshakeDecision::Retry
        }
    }

    /// Runs a handshake that [`decide`](Self::decide) has just accepted. It may evict another.
    pub fn spawn(&mut self, origin: Origin, handshake: impl Future<Output = ()> + Send + 'static) {
        self.0.spawn(origin, handshake);
    }
}

#[cfg(test)]
mod tests {
    use std::{net::SocketAddr, time::Duration};

    use tokio::sync::oneshot;

    use super::*;

    /// Dropping it finishes the handshake. It is closed once the limiter has ended that.
    type Handshake = oneshot::Sender<()>;

    fn at(address: &str) -> Origin {
        origin_of(IncomingAddr::Ip(SocketAddr::new(address.parse().unwrap(), 1)))
    }

    fn dial(limiter: &mut HandshakeLimiter, origin: Origin, is_validated: bool) -> Option<Handshake> {
        let HandshakeDecision::Accept(origin) = limiter.decide(origin, is_validated) else { return None };
        let (handshake, finished) = oneshot::channel();
        limiter.spawn(origin, async { _ = finished.await });
        Some(handshake)
    }

    fn flood(
        limiter: &mut HandshakeLimiter,
        address: impl Fn(u8) -> String,
        is_validated: bool,
    ) -> Vec<Handshake> {
        (0..100).filter_map(|host| dial(limiter, at(&address(host)), is_validated)).collect()
    }

    async fn under_way(handshakes: &[Handshake]) -> usize {
        tokio::time::sleep(Duration::from_millis(1)).await;
        handshakes.iter().filter(|handshake| !handshake.is_closed()).count()
    }

    #[tokio::test(start_paused = true)]
    async fn one_network_has_every_slot_until_others_want_their_share() {
        let mut limiter = HandshakeLimiter::new(12);
        let campus = flood(&mut limiter, |host| format!("2001:db8:0:{host}::1"), true);
        assert_eq!((campus.len(), under_way(&campus).await), (12, 12));

        let other = flood(&mut limiter, |_| "192.0.2.1".into(), true);
        let relayed: Vec<_> = (0..100).filter_map(|_| dial(&mut limiter, Origin::Relay, true)).collect();
        assert_eq!([under_way(&campus).await, under_way(&other).await, under_way(&relayed).await], [4; 3]);
        assert_eq!(limiter.decide(at("::ffff:192.0.2.1"), true), HandshakeDecision::Ignore);
    }

    #[tokio::test(start_paused = true)]
    async fn a_crowd_of_equals_waits_for_slots_and_pushes_nobody_out() {
        let mut limiter = HandshakeLimiter::new(12);
        let first = flood(&mut limiter, |host| format!("192.0.2.{host}"), true);
        assert_eq!((first.len(), under_way(&first).await), (12, 12));
        assert_eq!(limiter.decide(at("198.51.100.1"), false), HandshakeDecision::Ignore);

        drop(first);
        under_way(&[]).await;
        assert_eq!(flood(&mut limiter, |host| format!("198.51.100.{host}"), true).len(), 12);
    }

    #[tokio::test(start_paused = true)]
    async fn forged_addresses_get_half_of_the_slots_and_cost_their_owners_nothing() {
        let mut limiter = HandshakeLimiter::new(12);
        let forged = flood(&mut limiter, |_| "192.0.2.1".into(), false);
        let other = flood(&mut limiter, |_| "192.0.2.2".into(), true);
        assert_eq!(limiter.decide(at("192.0.2.1"), false), HandshakeDecision::Retry);
        assert_eq!((forged.len(), under_way(&forged).await, under_way(&other).await), (6, 6, 6));
        assert_eq!(flood(&mut limiter, |_| "192.0.2.1".into(), true).len(), 4);
    }
}
