//! A bound on a server's connections, which no single source address can use to keep others out.
//!
//! A fixed quota for each address would not do, because a whole campus or a proxy may be behind one. So any origin may
//! take every free slot. When there is none, the only candidate for eviction is **the oldest connection of the origin
//! that holds the most**, and it is evicted in either of two cases:
//!
//! 1. Its origin holds at least two more slots than the newcomer's, so the swap makes the shares more equal. If a
//!    difference of one were enough, honest clients with one connection each would evict each other before any had
//!    finished.
//! 2. It has reached [`CONNECTION_AGE_MIN`], so that clients which never finish cannot hold their slots for ever.
//!
//! Otherwise the newcomer is refused. To keep a new address out, an attacker needs as many origins as there are slots.
//! `journal/connection-limiter.md` has the measurements.

use std::{
    collections::{BTreeMap, HashMap},
    net::IpAddr,
};

use assay_protocol::network_of;
use futures::FutureExt;
use tokio::{sync::mpsc, time::Instant};
use tokio_util::task::AbortOnDropHandle;

use crate::params::CONNECTION_AGE_MIN;

/// Where a connection comes from, as the unit among which slots are shared: one IPv4 address, or one IPv6 /48.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Origin(IpAddr);

impl From<IpAddr> for Origin {
    fn from(address: IpAddr) -> Self {
        Self(network_of(address))
    }
}

/// A fixed number of slots, each of which runs one connection's task. Dropping the limiter aborts them all.
pub struct ConnectionLimiter {
    capacity: usize,
    /// By serial number, and so oldest first.
    slots: BTreeMap<u64, OccupiedSlot>,
    last_serial: u64,
    /// How many of `slots` each origin holds. An origin that holds none has no entry.
    held: HashMap<Origin, usize>,
    /// Tasks say here when they end, so that a new connection costs no visit to thousands of others.
    ending: mpsc::UnboundedSender<u64>,
    ended: mpsc::UnboundedReceiver<u64>,
}

struct OccupiedSlot {
    origin: Origin,
    since: Instant,
    _task: AbortOnDropHandle<()>,
}

/// Reports a task's serial number however the task ends, even by a panic.
struct EndNotice(u64, mpsc::UnboundedSender<u64>);

impl Drop for EndNotice {
    fn drop(&mut self) {
        let _ = self.1.send(self.0);
    }
}

impl ConnectionLimiter {
    /// A limiter that runs at most `capacity` connections at once.
    pub fn new(capacity: usize) -> Self {
        let (ending, ended) = mpsc::unbounded_channel();
        Self { capacity, slots: BTreeMap::new(), last_serial: 0, held: HashMap::new(), ending, ended }
    }

    /// The most connections that run at once.
    pub fn capacity(&self) -> usize {
        self.capacity
    }

    /// The slots that were in use at the last call of [`spawn`](Self::spawn) or [`has_room_for`](Self::has_room_for).
    pub fn in_use(&self) -> usize {
        self.slots.len()
    }

    /// Whether [`spawn`](Self::spawn) would now accept a connection from `origin`. Asking evicts nobody.
    pub fn has_room_for(&mut self, origin: Origin) -> bool {
        self.free_finished();
        self.slots.len() < self.capacity || self.victim_for(origin).is_some()
    }

    /// Runs `connection` in a task that holds a slot until it ends or is evicted. If there is no slot for it,
    /// `connection` is dropped without being polled.
    pub fn spawn(&mut self, origin: Origin, connection: impl Future<Output = ()> + Send + 'static) {
        self.free_finished();
        if self.slots.len() >= self.capacity {
            let Some(victim) = self.victim_for(origin) else { return };
            self.free(victim);
        }
        self.last_serial += 1;
        let notice = EndNotice(self.last_serial, self.ending.clone());
        let _task = AbortOnDropHandle::new(tokio::spawn(connection.map(|()| drop(notice))));
        self.slots.insert(self.last_serial, OccupiedSlot { origin, since: Instant::now(), _task });
        *self.held.entry(origin).or_default() += 1;
    }

    /// The serial number of the slot that would be evicted for `newcomer`, by the rule at the top of this file.
    fn victim_for(&self, newcomer: Origin) -> Option<u64> {
        let most = *self.held.values().max()?;
        let (&serial, candidate) = self.slots.iter().find(|(_, slot)| self.held[&slot.origin] == most)?;
        let evens_shares = most >= self.held.get(&newcomer).unwrap_or(&0) + 2;
        (evens_shares || candidate.since.elapsed() >= CONNECTION_AGE_MIN).then_some(serial)
    }

    fn free_finished(&mut self) {
        while let Ok(serial) = self.ended.try_recv() {
            self.free(serial);
        }
    }

    fn free(&mut self, serial: u64) {
        let Some(OccupiedSlot { origin, .. }) = self.slots.remove(&serial) else { return };
        if let Some(count @ 2..) = self.held.remove(&origin) {
            self.held.insert(origin, count - 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::sync::oneshot;

    use super::*;

    /// The client's end of a connection. Dropping it ends the connection, and it is closed once the limiter has.
    type Client = oneshot::Sender<()>;

    /// A connection that never ends by itself, like one whose client does not read.
    fn connect(limiter: &mut ConnectionLimiter, address: &str) -> Client {
        let (client, hung_up) = oneshot::channel();
        limiter.spawn(address.parse::<IpAddr>().unwrap().into(), async { _ = hung_up.await });
        client
    }

    async fn are_open<const N: usize>(clients: [&Client; N]) -> [bool; N] {
        tokio::time::sleep(Duration::from_millis(1)).await;
        clients.map(|client| !client.is_closed())
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_from_one_network_displaces_only_itself() {
        let mut limiter = ConnectionLimiter::new(8);
        let flood = |limiter: &mut ConnectionLimiter| {
            (0..100).map(|host| connect(limiter, &format!("2001:db8::{host}"))).collect::<Vec<_>>()
        };
        let (early, _first) = (connect(&mut limiter, "192.0.2.1"), flood(&mut limiter));
        let late = connect(&mut limiter, "192.0.2.2");
        tokio::time::sleep(CONNECTION_AGE_MIN).await;
        let _second = flood(&mut limiter);
        assert_eq!((are_open([&early, &late]).await, limiter.in_use()), ([true, true], 8));
    }

    #[tokio::test(start_paused = true)]
    async fn all_the_subnets_of_one_ipv6_subscriber_are_one_party() {
        let mut limiter = ConnectionLimiter::new(8);
        // Its neighbour's /48 differs only in the last bit.
        let neighbour = connect(&mut limiter, "2001:db8:1::1");
        let _flood: Vec<_> =
            (0..=0xff).map(|subnet| connect(&mut limiter, &format!("2001:db8:0:{subnet:x}00::1"))).collect();
        let late = connect(&mut limiter, "2001:db8:1::2");
        assert_eq!(are_open([&neighbour, &late]).await, [true, true]);
    }

    #[tokio::test(start_paused = true)]
    async fn behind_one_address_a_connection_keeps_its_slot_for_a_while_and_not_for_ever() {
        let mut limiter = ConnectionLimiter::new(1);
        let (slow, early) = (connect(&mut limiter, "192.0.2.1"), connect(&mut limiter, "192.0.2.1"));
        assert_eq!(are_open([&slow, &early]).await, [true, false]);
        tokio::time::sleep(CONNECTION_AGE_MIN).await;
        let late = connect(&mut limiter, "192.0.2.1");
        assert_eq!(are_open([&slow, &late]).await, [false, true]);
    }

    #[tokio::test(start_paused = true)]
    async fn an_origin_is_forgotten_with_its_last_connection() {
        let mut limiter = ConnectionLimiter::new(2);
        let finished = [connect(&mut limiter, "192.0.2.1"), connect(&mut limiter, "192.0.2.1")];
        drop(finished);
        are_open([]).await;
        let _evicted = [connect(&mut limiter, "192.0.2.2"), connect(&mut limiter, "192.0.2.3")];
        tokio::time::sleep(CONNECTION_AGE_MIN).await;
        let _last = [connect(&mut limiter, "192.0.2.4"), connect(&mut limiter, "192.0.2.4")];
        assert_eq!(limiter.held.values().sum::<usize>(), 2);
        assert!(limiter.held.values().all(|&count| count > 0));
    }
}
