//! Who must leave when a server has no room for one more connection.
//!
//! No address has a quota, since a whole institute, or a proxy, may be behind one. But the address that holds the
//! most always yields to one that holds fewer, so a stranger can only ever take the room that nobody else wants.

use std::{cmp::Reverse, collections::HashMap, net::IpAddr, time::Duration};

use assay_protocol::network_of;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

/// An address gives up its own oldest connection for a new one only after this long. Otherwise a crowd of honest
/// clients behind one address would push each other out before any had finished.
const TENURE: Duration = Duration::from_secs(30);

/// The open connections. Dropping one ends it.
pub struct Seats {
    /// Oldest first.
    taken: Vec<Seat>,
    count: usize,
}

struct Seat {
    network: IpAddr,
    since: Instant,
    connection: AbortOnDropHandle<()>,
}

impl Seats {
    pub fn new(count: usize) -> Self {
        Self { taken: Vec::new(), count }
    }

    pub fn taken(&self) -> usize {
        self.taken.len()
    }

    /// Runs a connection in a task of its own, or drops it if nobody has to yield to it.
    pub fn offer(&mut self, address: IpAddr, connection: impl Future<Output = ()> + Send + 'static) {
        self.taken.retain(|seat| !seat.connection.is_finished());
        let network = network_of(address);
        if self.taken.len() >= self.count {
            let Some(loser) = self.who_yields_to(network) else { return };
            self.taken.remove(loser);
        }
        let connection = AbortOnDropHandle::new(tokio::spawn(connection));
        self.taken.push(Seat { network, since: Instant::now(), connection });
    }

    fn who_yields_to(&self, newcomer: IpAddr) -> Option<usize> {
        let mut held = HashMap::from([(newcomer, 0)]);
        self.taken.iter().for_each(|seat| *held.entry(seat.network).or_default() += 1);
        let (at, greediest) =
            self.taken.iter().enumerate().min_by_key(|(_, seat)| Reverse(held[&seat.network]))?;
        (held[&greediest.network] > held[&newcomer] || greediest.since.elapsed() >= TENURE).then_some(at)
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot;

    use super::*;

    /// A connection that never ends by itself, like one whose client does not read. The sender is closed once it has.
    fn sit(seats: &mut Seats, address: &str) -> oneshot::Sender<()> {
        let (client, hung_up) = oneshot::channel();
        seats.offer(address.parse().unwrap(), async { _ = hung_up.await });
        client
    }

    async fn are_seated<const N: usize>(clients: [&oneshot::Sender<()>; N]) -> [bool; N] {
        tokio::time::sleep(Duration::from_millis(1)).await;
        clients.map(|client| !client.is_closed())
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_from_one_network_displaces_only_itself() {
        let mut seats = Seats::new(8);
        let flood = |seats: &mut Seats| {
            (0..100).map(|host| sit(seats, &format!("2001:db8::{host}"))).collect::<Vec<_>>()
        };
        let (early, _first) = (sit(&mut seats, "192.0.2.1"), flood(&mut seats));
        let late = sit(&mut seats, "192.0.2.2");
        tokio::time::sleep(TENURE).await;
        let _second = flood(&mut seats);
        assert_eq!((are_seated([&early, &late]).await, seats.taken()), ([true, true], 8));
    }

    #[tokio::test(start_paused = true)]
    async fn all_the_subnets_of_one_ipv6_subscriber_are_one_party() {
        let mut seats = Seats::new(8);
        // Its neighbour's /48 differs only in the last bit.
        let neighbour = sit(&mut seats, "2001:db8:1::1");
        let _flood: Vec<_> =
            (0..=0xff).map(|subnet| sit(&mut seats, &format!("2001:db8:0:{subnet:x}00::1"))).collect();
        let late = sit(&mut seats, "2001:db8:1::2");
        assert_eq!(are_seated([&neighbour, &late]).await, [true, true]);
    }

    #[tokio::test(start_paused = true)]
    async fn behind_one_address_a_connection_keeps_its_seat_for_a_while_and_not_for_ever() {
        let mut seats = Seats::new(1);
        let (slow, early) = (sit(&mut seats, "192.0.2.1"), sit(&mut seats, "192.0.2.1"));
        assert_eq!(are_seated([&slow, &early]).await, [true, false]);
        tokio::time::sleep(TENURE).await;
        let late = sit(&mut seats, "192.0.2.1");
        assert_eq!(are_seated([&slow, &late]).await, [false, true]);
    }
}
