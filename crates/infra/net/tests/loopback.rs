//! Real endpoints, on the loopback interface.

use std::time::Duration;

use assay_commitment::SecretKey;
use assay_net::{Config, ConnectionPool, Endpoint, TwoWay, half_open_flood, serve_requests};
use futures::FutureExt;
use tokio::sync::oneshot;

const ECHO: &[u8] = b"test/echo";
const TIMEOUT: Duration = Duration::from_secs(30);

async fn endpoint(seed: u8) -> Endpoint {
    Endpoint::bind(&Config::loopback(), &SecretKey::from_bytes([seed; 32])).await.unwrap()
}

fn echo(listener: assay_net::Listener) {
    tokio::spawn(listener.serve(|connection| serve_requests(connection, 16, async |number: u32| number)));
}

async fn is_answered(pool: &ConnectionPool, server: &Endpoint) -> bool {
    pool.request::<u32, u32>(&server.peer(), &7, 16, TIMEOUT).await.is_ok_and(|reply| reply == 7)
}

#[tokio::test]
async fn a_listener_turns_away_strangers_and_connections_beyond_its_bound() {
    let (server, friend, stranger) = (endpoint(1).await, endpoint(2).await, endpoint(3).await);
    let known = friend.id();
    echo(server.listen_to(ECHO, 1, move |id| id == known));

    assert!(!is_answered(&ConnectionPool::new(stranger, ECHO), &server).await);
    let (first, second) = (ConnectionPool::new(friend.clone(), ECHO), ConnectionPool::new(friend, ECHO));
    assert!(is_answered(&first, &server).await);
    assert!(is_answered(&first, &server).await);
    assert!(!is_answered(&second, &server).await);

    drop(first);
    let slot_is_freed = async { while !is_answered(&second, &server).await {} };
    tokio::time::timeout(TIMEOUT, slot_is_freed).await.unwrap();
}

#[tokio::test]
async fn a_long_reply_that_has_been_read_leaves_nothing_that_seems_unsolicited() {
    let (server, client, long) = (endpoint(1).await, endpoint(2).await, 50_000_000);
    let reply = move |connection| serve_requests(connection, 16, async move |()| "-".repeat(long));
    tokio::spawn(server.listen(ECHO, 1).serve(reply));
    let (pool, peer) = (ConnectionPool::new(client, ECHO), server.peer());
    let connection = pool.connection(&peer).await.unwrap();
    connection.count_reply(pool.request::<(), String>(&peer, &(), 2 * long, TIMEOUT).await.unwrap().len());
    assert_eq!(connection.unsolicited_bytes(), 0);
}

async fn server_with_slots(handshakes_max: usize) -> Endpoint {
    let config = Config { handshakes_max, ..Config::loopback() };
    let server = Endpoint::bind(&config, &SecretKey::from_bytes([1; 32])).await.unwrap();
    echo(server.listen(ECHO, 64));
    server
}

#[tokio::test]
async fn a_host_that_never_finishes_its_handshakes_keeps_no_other_out() {
    let (server, caller) = (server_with_slots(4).await, endpoint(2).await);
    tokio::spawn(half_open_flood(server.peer(), ECHO, 64));
    let is_full = async {
        while server.dials_ignored() == 0 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, is_full).await.unwrap();
    for _ in 0..10 {
        assert!(is_answered(&ConnectionPool::new(caller.clone(), ECHO), &server).await);
    }
}

#[tokio::test]
async fn dials_that_are_ignored_get_in_later_without_an_error() {
    let (server, caller) = (server_with_slots(4).await, endpoint(2).await);
    let pools = [(); 8].map(|()| ConnectionPool::new(caller.clone(), ECHO));
    let answered = futures::future::join_all(pools.iter().map(|pool| is_answered(pool, &server))).await;
    assert_eq!(answered, [true; 8]);
    assert!(server.dials_ignored() > 0);
}

#[tokio::test]
async fn a_timeout_makes_the_next_request_dial_again() {
    let (server, client) = (endpoint(1).await, endpoint(2).await);
    let mut listener = server.listen(ECHO, 2);
    let pool = ConnectionPool::new(client, ECHO);
    pool.connection(&server.peer()).await.unwrap();
    let _ignored = listener.accept().await.unwrap();
    echo(listener);

    assert!(pool.request::<u32, u32>(&server.peer(), &7, 16, Duration::from_millis(50)).await.is_err());
    assert!(is_answered(&pool, &server).await);
}

#[tokio::test]
async fn a_forgotten_connection_is_closed_only_if_its_peer_is_dead() {
    let (slow, pool) = (endpoint(1).await, ConnectionPool::new(endpoint(3).await, ECHO));
    let _never_answering = slow.listen(ECHO, 1);
    let to_slow = pool.connection(&slow.peer()).await.unwrap();

    // A runtime that is no longer driven leaves an endpoint as silent as a crash does.
    let (peer, peer_known) = oneshot::channel();
    let (kill, killed) = oneshot::channel();
    let process = std::thread::spawn(|| {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let dying = runtime.block_on(endpoint(2));
        let listener = dying.listen(ECHO, 1);
        peer.send(dying.peer()).unwrap();
        runtime.block_on(killed).unwrap();
        std::mem::forget((runtime, dying, listener));
    });
    let to_dead = pool.connection(&peer_known.await.unwrap()).await.unwrap();
    tokio::time::sleep(Duration::from_millis(500)).await;
    kill.send(()).unwrap();
    process.join().unwrap();

    pool.forget(&to_slow);
    pool.forget(&to_dead);
    to_dead.closed().await;
    let why = to_dead.open().await.unwrap_err().to_string();
    assert!(why.contains("closed"), "it was left to time out: {why}");
    tokio::time::sleep(Duration::from_millis(500)).await;
    assert!(!to_slow.is_closed());
}

#[tokio::test]
async fn a_peer_that_restarted_at_another_address_can_be_dialled() {
    let server = endpoint(1).await;
    echo(server.listen(ECHO, 8));
    let at = server.peer();
    let crash = move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let pool = ConnectionPool::new(runtime.block_on(endpoint(2)), ECHO);
        runtime.block_on(pool.request::<u32, u32>(&at, &7, 16, TIMEOUT)).unwrap();
        std::mem::forget((runtime, pool));
    };
    tokio::task::spawn_blocking(|| std::thread::spawn(crash).join().unwrap()).await.unwrap();

    let successor = endpoint(2).await;
    echo(successor.listen(ECHO, 8));
    let _keeps_the_old_path_chosen = successor.connect(&server.peer(), ECHO).await.unwrap();
    assert!(is_answered(&ConnectionPool::new(server, ECHO), &successor).await);
}

#[tokio::test]
async fn a_callers_connection_carries_our_requests_for_as_long_as_it_leads_to_the_caller() {
    let (here, caller) = (endpoint(1).await, endpoint(2).await);
    let mut listener = here.listen(ECHO, 1);
    let (theirs, mut dialled) = ConnectionPool::two_way(caller.clone(), ECHO);
    theirs.connection(&here.peer()).await.unwrap();
    let their_end = dialled.recv().await.unwrap();
    tokio::spawn(serve_requests(their_end.connection.clone(), 16, async |number: u32| number));

    // The caller does not listen, so a dial would fail.
    let (ours, our_end) =
        (ConnectionPool::new(here, ECHO), TwoWay::accepted(listener.accept().await.unwrap()));
    ours.adopt(&our_end);
    assert!(is_answered(&ours, &caller).await);

    let in_use = ours.connection(&caller.peer()).await.unwrap();
    ours.forget_idle(Duration::ZERO);
    assert!(our_end.unused().now_or_never().is_none());
    drop(in_use);
    assert!(our_end.unused().now_or_never().is_some());

    ours.adopt(&our_end);
    let moved = assay_protocol::Peer { addresses: vec![([127, 0, 0, 1], 9).into()], ..caller.peer() };
    let asked = ours.connection(&moved).now_or_never();
    assert!(asked.is_none(), "a peer at a new address must be dialled there");
}
