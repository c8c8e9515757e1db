//! A real relay, with a stand-in coordinator that knows one invitation.

use std::{net::TcpListener, time::Duration};

use assay_commit::{Hash, SecretKey};
use assay_net::{Endpoint, Pool, relay_url, serve_requests};
use assay_protocol::{Ask, Member, Peer, Reply, Roster, alpn};
use assay_relay::{Config, Relay};

const ECHO: &[u8] = b"test/echo";
const INVITATION: Hash = Hash([7; 32]);

fn key(seed: u8) -> SecretKey {
    SecretKey::from_bytes([seed; 32])
}

async fn coordinator() -> Endpoint {
    let endpoint = Endpoint::bind(&assay_net::Config::loopback(), &key(1)).await.unwrap();
    tokio::spawn(endpoint.listen(alpn::ASK, 8).serve(|connection| {
        serve_requests(connection, 1024, async |ask| match ask {
            Ask::Admits { invitation: Some(INVITATION), .. } => Reply::Admits(Ok(())),
            _ => Reply::Admits(Err("not invited".into())),
        })
    }));
    endpoint
}

async fn relayed(seed: u8, relay: &str, invitation: Hash) -> Endpoint {
    let (relay, invitation) = (Some(relay.to_owned()), Some(invitation));
    let config = assay_net::Config { relay, invitation, relay_only: true, ..Default::default() };
    Endpoint::bind(&config, &key(seed)).await.unwrap()
}

async fn reaches(from: Endpoint, to: &Peer) -> bool {
    Pool::new(from, ECHO).request::<u8, u8>(to, &1, 16, Duration::from_secs(10)).await.is_ok()
}

#[tokio::test]
async fn only_the_invited_get_through_and_only_to_the_relay_that_they_were_told_of() {
    let coordinator = coordinator().await;
    let bind = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    let url = relay_url(&bind.to_string(), key(2).id());
    let member = Member { name: "coordinator".into(), peer: coordinator.peer(), url: String::new() };
    let roster = Roster {
        grid_key: key(0).id(),
        relay: Some(url.clone()),
        coordinators: vec![member],
        notaries: vec![],
    };
    let _relay = Relay::start(Config { key: key(2), bind, roster }).await.unwrap();

    let holder = relayed(3, &url, INVITATION).await;
    tokio::spawn(holder.listen(ECHO, 8).serve(|connection| serve_requests(connection, 16, async |n: u8| n)));
    let holder = &holder.peer();
    assert_eq!(holder.addresses, []);

    let another_relay = relay_url(&bind.to_string(), key(9).id());
    let (invited, stranger, misled) = tokio::join!(
        reaches(relayed(4, &url, INVITATION).await, holder),
        reaches(relayed(5, &url, Hash([8; 32])).await, holder),
        reaches(relayed(6, &another_relay, INVITATION).await, holder),
    );
    assert_eq!((invited, stranger, misled), (true, false, false));
}
