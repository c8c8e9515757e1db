//! For tests: a host that takes up a door's places, and never finishes a handshake.

use std::net::{Ipv4Addr, SocketAddr};

use assay_commitment::SecretKey;
use assay_protocol::Peer;
use futures::future::join_all;
use tokio::net::UdpSocket;

use crate::{Config, Endpoint};

/// On loopback, and not the address that all else has.
const ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 2);
/// The bits of a packet's first byte that make it a Retry (RFC 9000, 17.2.5).
const RETRY: u8 = 0b1011_0000;

/// Keeps so many dials under way, until it is dropped.
pub async fn half_open_flood(victim: Peer, alpn: &[u8], dials: usize) {
    let endpoint = Endpoint::bind(&Config::loopback(), &SecretKey::from_bytes([0xee; 32])).await.unwrap();
    let filter = UdpSocket::bind((ADDRESS, 0)).await.unwrap();
    let filtered = Peer { id: victim.id, addresses: vec![filter.local_addr().unwrap()] };
    let dial = async |_| while endpoint.connect(&filtered, alpn).await.is_err() {};
    let hearing = hear_only_challenges(&filter, endpoint.peer().addresses[0], victim.addresses[0]);
    tokio::join!(join_all((0..dials).map(dial)), hearing);
}

async fn hear_only_challenges(filter: &UdpSocket, caller: SocketAddr, victim: SocketAddr) {
    let mut packet = [0; 2048];
    while let Ok((bytes, from)) = filter.recv_from(&mut packet).await {
        if from == caller || packet[0] & RETRY == RETRY {
            let _ = filter.send_to(&packet[..bytes], if from == caller { victim } else { caller }).await;
        }
    }
}
