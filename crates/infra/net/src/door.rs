//! Which dials are worth a handshake just now.
//!
//! A node that begins more handshakes than it can finish in time spends its CPU on callers who have hung up. So
//! there are only so many places. A dial that finds none is put off, which costs no public-key cryptography and no
//! memory: it gets no answer, and QUIC repeats it at doubling intervals.
//!
//! No address has a quota, since a whole campus may be behind one. But the one that holds the most places yields to
//! one that holds fewer, so it takes as many addresses as there are places to keep a newcomer out.

use std::{collections::HashMap, net::IpAddr};

use assay_protocol::network_of;
use iroh::endpoint::IncomingAddr;
use tokio_util::task::AbortOnDropHandle;

pub(crate) struct Door {
    places: usize,
    /// Oldest first. Dropping one ends its handshake.
    taken: Vec<(Origin, AbortOnDropHandle<()>)>,
    held: HashMap<Origin, usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Origin {
    Network(IpAddr),
    /// All who come through the relay count as one, since all that we know of them is their keys.
    Relay,
    /// And all whose address may be forged, or anybody could use up another's share.
    Unproven,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    Admit(Origin),
    /// The caller must first show that it can hear us at its address.
    Challenge,
    PutOff,
}

impl From<IncomingAddr> for Origin {
    fn from(address: IncomingAddr) -> Self {
        match address {
            IncomingAddr::Ip(address) => Self::Network(network_of(address.ip())),
            _ => Self::Relay,
        }
    }
}

impl Door {
    pub fn new(places: usize) -> Self {
        Self { places, taken: Vec::new(), held: HashMap::new() }
    }

    /// If it admits, there is now a free place, and [`begin`](Self::begin) must follow.
    pub fn judge(&mut self, origin: Origin, is_proven: bool) -> Verdict {
        self.free_finished();
        let is_full = self.taken.len() >= self.places;
        let loser = if is_full { self.who_yields_to(origin) } else { None };
        if is_full && loser.is_none() {
            return Verdict::PutOff;
        }
        if !is_proven {
            // A challenge costs a round trip, so it is made only under pressure.
            let is_calm = self.taken.len() < self.places / 2;
            return if is_calm { Verdict::Admit(Origin::Unproven) } else { Verdict::Challenge };
        }
        if let Some(loser) = loser {
            let (origin, _ended) = self.taken.remove(loser);
            self.release(origin);
        }
        Verdict::Admit(origin)
    }

    /// Runs a handshake in a task of its own, which holds a place until it ends.
    pub fn begin(&mut self, origin: Origin, handshake: impl Future<Output = ()> + Send + 'static) {
        self.taken.push((origin, AbortOnDropHandle::new(tokio::spawn(handshake))));
        *self.held.entry(origin).or_default() += 1;
    }

    /// The oldest place of the origin that holds the most. That must still hold no fewer than the newcomer
    /// afterwards, or an honest crowd would push each other out before any had finished.
    fn who_yields_to(&self, newcomer: Origin) -> Option<usize> {
        let (&greediest, &most) = self.held.iter().max_by_key(|&(_, held)| held)?;
        let is_unfair = most > self.held.get(&newcomer).unwrap_or(&0) + 1;
        is_unfair.then(|| self.taken.iter().position(|(origin, _)| *origin == greediest))?
    }

    fn free_finished(&mut self) {
        let finished: Vec<_> = self.taken.extract_if(.., |(_, handshake)| handshake.is_finished()).collect();
        finished.into_iter().for_each(|(origin, _)| self.release(origin));
    }

    fn release(&mut self, origin: Origin) {
        if let Some(held @ 2..) = self.held.remove(&origin) {
            self.held.insert(origin, held - 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{net::SocketAddr, time::Duration};

    use tokio::sync::oneshot;

    use super::*;

    /// Dropping it finishes the handshake. It is closed once the door has ended that.
    type Handshake = oneshot::Sender<()>;

    fn at(address: &str) -> Origin {
        IncomingAddr::Ip(SocketAddr::new(address.parse().unwrap(), 1)).into()
    }

    fn dial(door: &mut Door, origin: Origin, is_proven: bool) -> Option<Handshake> {
        let Verdict::Admit(origin) = door.judge(origin, is_proven) else { return None };
        let (handshake, finished) = oneshot::channel();
        door.begin(origin, async { _ = finished.await });
        Some(handshake)
    }

    fn flood(door: &mut Door, address: impl Fn(u8) -> String, is_proven: bool) -> Vec<Handshake> {
        (0..100).filter_map(|host| dial(door, at(&address(host)), is_proven)).collect()
    }

    async fn under_way(handshakes: &[Handshake]) -> usize {
        tokio::time::sleep(Duration::from_millis(1)).await;
        handshakes.iter().filter(|handshake| !handshake.is_closed()).count()
    }

    #[tokio::test(start_paused = true)]
    async fn one_network_has_every_place_until_others_want_their_share() {
        let mut door = Door::new(12);
        let campus = flood(&mut door, |host| format!("2001:db8:0:{host}::1"), true);
        assert_eq!((campus.len(), under_way(&campus).await), (12, 12));

        let rival = flood(&mut door, |_| "192.0.2.1".into(), true);
        let relayed: Vec<_> = (0..100).filter_map(|_| dial(&mut door, Origin::Relay, true)).collect();
        assert_eq!([under_way(&campus).await, under_way(&rival).await, under_way(&relayed).await], [4; 3]);
        assert_eq!(door.judge(at("::ffff:192.0.2.1"), true), Verdict::PutOff);
    }

    #[tokio::test(start_paused = true)]
    async fn a_crowd_of_equals_waits_for_places_and_pushes_nobody_out() {
        let mut door = Door::new(12);
        let first = flood(&mut door, |host| format!("192.0.2.{host}"), true);
        assert_eq!((first.len(), under_way(&first).await), (12, 12));
        assert_eq!(door.judge(at("198.51.100.1"), false), Verdict::PutOff);

        drop(first);
        under_way(&[]).await;
        assert_eq!(flood(&mut door, |host| format!("198.51.100.{host}"), true).len(), 12);
        assert_eq!(door.held.len(), 12);
    }

    #[tokio::test(start_paused = true)]
    async fn forged_addresses_get_half_of_the_places_and_cost_their_owners_nothing() {
        let mut door = Door::new(12);
        let forged = flood(&mut door, |_| "192.0.2.1".into(), false);
        let other = flood(&mut door, |_| "192.0.2.2".into(), true);
        assert_eq!(door.judge(at("192.0.2.1"), false), Verdict::Challenge);
        assert_eq!((forged.len(), under_way(&forged).await, under_way(&other).await), (6, 6, 6));
        assert_eq!(flood(&mut door, |_| "192.0.2.1".into(), true).len(), 4);
    }
}
