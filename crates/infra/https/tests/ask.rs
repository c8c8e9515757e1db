//! Questions to stand-in coordinators, over loopback.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use assay_commitment::SecretKey;
use assay_https::{Asker, Client, NodeRoutes, Postcard, Server};
use assay_liveness::BACKOFF_MAX;
use assay_protocol::{Ask, Credit, Peer, Reply, coordinator_path};
use axum::{Router, routing::post};

/// It counts the questions, and gives this reply to each, or none at all.
async fn coordinator(reply: Option<Reply>, asked: &Arc<AtomicUsize>) -> Peer {
    let (key, asked) = (SecretKey::from_bytes(rand::random()), asked.clone());
    let answer = async move || {
        asked.fetch_add(1, Relaxed);
        let Some(reply) = reply else { return std::future::pending().await };
        Postcard(reply)
    };
    let server = Server::bind(([127, 0, 0, 1], 0).into(), None).await.unwrap();
    let peer = Peer::open(key.id(), vec![server.address().unwrap()]);
    let routes = NodeRoutes::new(key, Router::new().route(coordinator_path::ASK, post(answer)));
    tokio::spawn(server.with_nodes(routes).serve(Router::new()));
    peer
}

fn asker(coordinators: impl IntoIterator<Item = Peer>) -> Asker {
    Asker::new(Client::new(&SecretKey::from_bytes([1; 32]), Default::default()), coordinators)
}

#[tokio::test]
async fn an_ask_finds_the_one_coordinator_that_can_answer() {
    let (credit, asked) = (Reply::Credit(Credit::default()), Arc::default());
    let mut coordinators = Vec::new();
    for reply in [Some(Reply::Unavailable("catching up".into())), None, Some(credit.clone())] {
        coordinators.push(coordinator(reply, &asked).await);
    }
    for _ in 0..3 {
        coordinators.rotate_left(1);
        assert_eq!(asker(coordinators.clone()).ask(&Ask::Credit).await.unwrap(), credit);
    }
}

#[tokio::test]
async fn coordinators_that_are_all_slow_are_asked_again_only_within_the_budget() {
    let asked = Arc::default();
    let asker = asker([coordinator(None, &asked).await, coordinator(None, &asked).await]);
    let asks = futures::future::join_all((0..100).map(|_| asker.ask(&Ask::Credit)));
    assert!(tokio::time::timeout(BACKOFF_MAX / 2, asks).await.is_err());
    // Without a budget, each would have been asked three times by now.
    assert!(asked.load(Relaxed) <= 100 + 12, "{asked:?}");
}
