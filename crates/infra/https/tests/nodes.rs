//! A server and its callers, over loopback.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use assay_commitment::{NodeId, SecretKey};
use assay_https::{
    Caller, Client, ClientOptions, Error, Later, NodeRoutes, Postcard, Proxies, Server, StreamListener,
    only_for, read_frame, write_frame,
};
use assay_protocol::Peer;
use axum::{Router, routing::post};
use hyper_util::client::proxy::matcher::Matcher;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

const SERVER: u8 = 1;
const TRUSTED: u8 = 2;
const STRANGER: u8 = 3;

fn key(seed: u8) -> SecretKey {
    SecretKey::from_bytes([seed; 32])
}

fn client(seed: u8) -> Client {
    Client::new(&key(seed), ClientOptions::default())
}

fn peer(seed: u8, address: SocketAddr) -> Peer {
    Peer::open(key(seed).id(), vec![address])
}

async fn start(connections_max: usize) -> (Peer, StreamListener) {
    let who = post(async |caller: Caller| Postcard(caller.id));
    let (streams, stream_route) = StreamListener::new(8);
    let is_trusted = |id| id == key(TRUSTED).id();
    let router = Router::new()
        .route("/who", who.clone())
        .route("/busy", post(async || Later(Duration::from_secs(3))))
        .route("/stream", stream_route)
        .merge(only_for(is_trusted, Router::new().route("/private", who.clone())));
    let routes = NodeRoutes {
        key: key(SERVER),
        router,
        is_trusted: Arc::new(is_trusted),
        connections_max,
        read_buffer_bytes: 0,
    };
    let server = Server::bind(([127, 0, 0, 1], 0).into(), None).await.unwrap().with_nodes(routes);
    let address = server.address().unwrap();
    // Clients get this one route too, to show that it is of no use to them.
    tokio::spawn(server.serve(Router::new().route("/who", who)));
    (peer(SERVER, address), streams)
}

async fn ask(client: &Client, server: &Peer, path: &str) -> Result<NodeId, Error> {
    client.call(server, path, &(), 100).await
}

#[tokio::test]
async fn a_route_knows_its_caller_and_a_private_one_admits_only_its_keys() {
    let (server, _) = start(8).await;
    assert_eq!(ask(&client(STRANGER), &server, "/who").await.unwrap(), key(STRANGER).id());
    assert_eq!(ask(&client(TRUSTED), &server, "/private").await.unwrap(), key(TRUSTED).id());
    let refusal = ask(&client(STRANGER), &server, "/private").await;
    assert!(matches!(refusal, Err(Error::Refused { status, .. }) if status == 403), "{refusal:?}");
}

#[tokio::test]
async fn only_a_swamped_server_sheds_callers_and_only_those_that_can_wait() {
    let routes =
        NodeRoutes::new(key(SERVER), Router::new().route("/who", post(async |it: Caller| Postcard(it.id))));
    let server = Server::bind(([127, 0, 0, 1], 0).into(), None).await.unwrap().with_nodes(routes);
    let swamped = peer(SERVER, server.address().unwrap());
    tokio::spawn(server.shedding_when(Arc::new(|| true)).serve(Router::new()));

    let patient = client(STRANGER).able_to_wait();
    let answer = ask(&patient, &swamped, "/who").await;
    assert!(matches!(answer, Err(Error::Later(pause)) if (60..600).contains(&pause.as_secs())), "{answer:?}");
    ask(&client(STRANGER), &swamped, "/who").await.unwrap();
    ask(&patient, &start(8).await.0, "/who").await.unwrap();
}

#[tokio::test]
async fn a_client_without_a_key_is_no_caller_and_sees_no_route_for_nodes() {
    let (server, _) = start(8).await;
    for (path, status) in [("/who", "403"), ("/private", "404")] {
        let (mut stream, mut answer) =
            (TcpStream::connect(server.addresses[0]).await.unwrap(), String::new());
        let request = format!("POST {path} HTTP/1.1\r\nhost: a\r\nconnection: close\r\n\r\n");
        stream.write_all(request.as_bytes()).await.unwrap();
        stream.read_to_string(&mut answer).await.unwrap();
        assert_eq!(answer.split(' ').nth(1), Some(status));
    }
}

#[tokio::test]
async fn a_server_with_another_key_is_not_spoken_to() {
    let impostor = peer(STRANGER, start(8).await.0.addresses[0]);
    assert!(matches!(ask(&client(TRUSTED), &impostor, "/who").await, Err(Error::Unreachable { .. })));
}

#[tokio::test]
async fn a_busy_server_says_when_to_come_back_and_all_bytes_are_counted() {
    let ((server, _), options) = (start(8).await, ClientOptions::default());
    let answer = ask(&Client::new(&key(STRANGER), options.clone()), &server, "/busy").await;
    assert!(matches!(answer, Err(Error::Later(pause)) if pause.as_secs() == 3), "{answer:?}");
    assert!(options.wire.sent() > 500 && options.wire.received() > 500, "{:?}", options.wire);
}

#[tokio::test]
async fn streams_and_trusted_nodes_leave_the_limit_to_others() {
    let (server, mut streams) = start(2).await;
    let mut kept = Vec::new();
    for round in 0..5u32 {
        let trusted = client(TRUSTED);
        ask(&trusted, &server, "/who").await.unwrap();
        let mut near = client(STRANGER).open_stream(&server, "/stream").await.unwrap();
        let (caller, mut far) = streams.accept().await.unwrap();
        write_frame(&mut near, &round).await.unwrap();
        assert_eq!((caller.id, read_frame::<u32>(&mut far, 8).await.unwrap()), (key(STRANGER).id(), round));
        kept.push((trusted, near, far));
    }
}

/// All callers have one address here, as a campus has, so none would be evicted for another until it was 30 s old.
#[tokio::test]
async fn nodes_that_keep_idle_connections_make_room_for_one_that_has_something_to_say() {
    let (server, _) = start(6).await;
    let idlers: Vec<_> = (10..16).map(client).collect();
    for idler in &idlers {
        ask(idler, &server, "/who").await.unwrap();
    }
    let admitted = async {
        while ask(&client(STRANGER), &server, "/who").await.is_err() {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    // The idlers themselves would hang up after 15 s.
    tokio::time::timeout(Duration::from_secs(12), admitted).await.expect("idle connections keep it out");
    assert_eq!(ask(&idlers[0], &server, "/who").await.unwrap(), key(10).id());
}

/// No resolver takes a name with an empty label, so none is asked.
#[tokio::test]
async fn a_server_is_found_by_a_name_that_only_the_proxy_can_look_up() {
    let (server, _) = start(8).await;
    let proxy = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let rules = Matcher::builder().https(proxy.local_addr().unwrap().to_string()).build_lossy();
    tokio::spawn(async move {
        loop {
            let (mut near, mut head) = (proxy.accept().await.unwrap().0, Vec::new());
            while !head.ends_with(b"\r\n\r\n") {
                head.push(near.read_u8().await.unwrap());
            }
            assert!(head.starts_with(b"CONNECT grid..invalid:443 HTTP/1.1\r\n"));
            let mut far = TcpStream::connect(server.addresses[0]).await.unwrap();
            near.write_all(b"HTTP/1.1 200 OK\r\n\r\n").await.unwrap();
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut near, &mut far).await });
        }
    });
    let options = ClientOptions { proxies: Some(Proxies::new(rules, "test")), ..Default::default() };
    let client = Client::new(&key(STRANGER), options);
    let found = client.identify("grid..invalid:443").await.unwrap();
    assert_eq!(found.id, key(SERVER).id());
    assert_eq!(ask(&client, &found, "/who").await.unwrap(), key(STRANGER).id());
}
