//! For tests: an attacker that takes up an endpoint's handshake slots, and never finishes a handshake.

use std::net::{Ipv4Addr, SocketAddr};

use assay_commitment::SecretKey;
use assay_protocol::Peer;
use futures::future::join_all;
use tokio::net::UdpSocket;

use crate::{Config, Endpoint};

/// The attacker's source address. It is on loopback, but is not the one that the test's other nodes share.
const ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 2);
/// The bits of a packet's first byte that make it a Retry (RFC 9000, 17.2.5).
const RETRY: u8 = 0b1011_0000;

/// Keeps `dials` handshakes with `victim` half open, until the future is dropped.
pub async fn half_open_flood(victim: Peer, alpn: &[u8], dials: usize) {
    let endpoint = Endpoint::bind(&Config::loopback(), &SecretKey::from_bytes([0xee; 32])).await.unwrap();
    let filter = UdpSocket::bind((ADDRESS, 0)).await.unwrap();
    let filtered = Peer::open(victim.id, vec![filter.local_addr().unwrap()]);
    let dial = async |_| while endpoint.connect(&filtered, alpn).await.is_err() {};
    let forwarding = forward_only_retries(&filter, endpoint.peer().addresses[0], victim.addresses[0]);
    tokio::join!(join_all((0..dials).map(dial)), forwarding);
}

/// A UDP proxy that passes all of the caller's packets, but only the victim's Retry packets. So the caller can validate
/// its address, and can get no further.
async fn forward_only_retries(filter: &UdpSocket, caller: SocketAddr, victim: SocketAddr) {
    let mut packet = [0; 2048];
    while let Ok((bytes, from)) = filter.recv_from(&mut packet).await {
        if from == caller || packet[0] & RETRY == RETRY {
            let _ = filter.send_to(&packet[..bytes], if from == caller { victim } else { caller }).await;
        }
    }
}
