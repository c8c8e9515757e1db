//! For tests: an attacker, and the entry point for fuzzing.

use std::{
    net::{Ipv4Addr, SocketAddr},
    sync::LazyLock,
    time::{Duration, SystemTime},
};

use assay_commitment::SecretKey;
use assay_protocol::{Handle, Peer};
use futures::future::join_all;
use tokio::net::UdpSocket;

use crate::{
    Config, Endpoint,
    introducer::Desk,
    signal::{Body, Signal},
};

/// The attacker's source address. It is on loopback, but is not the one that the test's other nodes share.
const ATTACKER: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 2);

/// Keeps `dials` handshakes with `victim` half open, until the future is dropped.
pub async fn half_open_flood(victim: Peer, dials: usize) {
    let endpoint = Endpoint::bind(&Config::loopback(), &SecretKey::from_bytes([0xee; 32])).unwrap();
    let filter = UdpSocket::bind((ATTACKER, 0)).await.unwrap();
    let filtered = Peer::open(victim.id, vec![filter.local_addr().unwrap()]);
    let dial = async |_| while endpoint.connect(&filtered).await.is_err() {};
    let forwarding = forward_only_signals(&filter, endpoint.peer().addresses[0], victim.addresses[0]);
    tokio::join!(join_all((0..dials).map(dial)), forwarding);
}

/// A UDP proxy that passes all of the caller's packets, but only the victim's signals. So the caller gets its token, and
/// can get no further.
async fn forward_only_signals(filter: &UdpSocket, caller: SocketAddr, victim: SocketAddr) {
    let mut packet = [0; 2048];
    while let Ok((bytes, from)) = filter.recv_from(&mut packet).await {
        if from == caller || Signal::decode(&packet[..bytes]).is_some() {
            let _ = filter.send_to(&packet[..bytes], if from == caller { victim } else { caller }).await;
        }
    }
}

/// The only two addresses that have said hello to the introducer of [`introduce`].
static WORKERS: LazyLock<[SocketAddr; 2]> =
    LazyLock::new(|| ["198.51.100.1:7000", "[2001:db8::1]:7000"].map(|address| address.parse().unwrap()));

fn answer(from: SocketAddr, datagram: &[u8]) -> Option<(SocketAddr, Signal)> {
    let now = SystemTime::UNIX_EPOCH + Duration::from_secs(1 << 31);
    Desk::new(&SecretKey::from_bytes([1; 32])).answer(from, datagram, now)
}

/// Gives an introducer one datagram, and panics if its answer could hurt a stranger. Returns whether it is a signal.
pub fn introduce(datagram: &[u8]) -> bool {
    if let Some((to, reply)) = answer(WORKERS[0], datagram) {
        assert!(WORKERS.contains(&to), "the introducer sent to {to}");
        assert!(reply.encode().len() < datagram.len(), "the introducer amplifies");
    }
    let signal = Signal::decode(datagram);
    assert_eq!(signal.and_then(|signal| Signal::decode(&signal.encode())), signal);
    signal.is_some()
}

/// An honest signal of each kind, for [`introduce`].
pub fn signals() -> Vec<Vec<u8>> {
    let encode = |body| Signal { nonce: [7; 8], body }.encode();
    let seen = WORKERS.map(|worker| answer(worker, &encode(Body::Hello(None))).unwrap().1.body);
    let [Body::Seen { pass, .. }, Body::Seen { address, pass: theirs, .. }] = seen else { unreachable!() };
    let callee = Handle { introducer: address, address, expires: theirs.expires, tag: theirs.tag };
    let bodies = [
        Body::Hello(Some(pass)),
        seen[1],
        Body::Check(pass),
        Body::Checked,
        Body::Knock(SecretKey::from_bytes([2; 32]).id()),
        Body::Call { pass, callee },
        Body::Called { password: theirs.password, caller: address },
        Body::Here(pass.tag),
    ];
    bodies.map(encode).into()
}
