//! A real relay, with a stand-in coordinator that knows two invitations.

use std::{
    net::{SocketAddr, TcpListener, UdpSocket},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use assay_commitment::{Hash, SecretKey};
use assay_https::{NodeRoutes, Postcard, Server};
use assay_net::{ConnectionPool, Endpoint, relay_url, serve_requests};
use assay_protocol::{Ask, Member, Peer, Reply, Roster, coordinator_path};
use assay_relay::{Config, Relay};
use axum::{Router, routing::post};
use iroh::{RelayUrl, dns::DnsResolver};
use iroh_relay::{client::ClientBuilder, tls::make_dangerous_client_config};
use rustls::{ClientConfig, RootCertStore};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};
use tokio_rustls::{TlsConnector, client::TlsStream};

const ECHO: &[u8] = b"test/echo";
const INVITATION: Hash = Hash([7; 32]);
const REVOCABLE: Hash = Hash([6; 32]);
const FORMER_COORDINATOR: u8 = 99;

fn key(seed: u8) -> SecretKey {
    SecretKey::from_bytes([seed; 32])
}

struct Grid {
    relay: Relay,
    bind: SocketAddr,
    url: String,
    /// A member that can be reached only through the relay.
    holder: Peer,
    revoked: Arc<AtomicBool>,
    _endpoint: Endpoint,
}

impl Grid {
    async fn start() -> Self {
        let revoked = Arc::new(AtomicBool::new(false));
        let coordinator = coordinator(revoked.clone()).await;
        let bind = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
        let url = relay_url(&bind.to_string(), key(2).id());
        let member = Member { name: "coordinator".into(), peer: coordinator, url: String::new() };
        let roster = Roster {
            changes: Default::default(),
            permanent_address: None,
            grid_key: key(0).id(),
            relay: Some(url.clone()),
            coordinators: vec![member],
            notaries: vec![],
        };
        let former_coordinators = vec![key(FORMER_COORDINATOR).id()];
        let config = Config { key: key(2), bind, roster, former_coordinators };
        let relay = Relay::start(config).await.unwrap();

        let holder = relayed(3, &url, INVITATION).await;
        tokio::spawn(
            holder.listen(ECHO, 8).serve(|connection| serve_requests(connection, 16, async |n: u8| n)),
        );
        Self { relay, bind, url, holder: holder.peer(), revoked, _endpoint: holder }
    }
}

async fn coordinator(revoked: Arc<AtomicBool>) -> Peer {
    let answer = async move |Postcard(ask)| {
        Postcard(match ask {
            Ask::Admits { invitation: Some(INVITATION), .. } => Reply::Admits(Ok(())),
            Ask::Admits { invitation: Some(REVOCABLE), .. } if !revoked.load(Relaxed) => {
                Reply::Admits(Ok(()))
            }
            _ => Reply::Admits(Err("not invited".into())),
        })
    };
    let server = Server::bind(([127, 0, 0, 1], 0).into(), None).await.unwrap();
    let peer = Peer::open(key(1).id(), vec![server.address().unwrap()]);
    let routes = NodeRoutes::new(key(1), Router::new().route(coordinator_path::ASK, post(answer)));
    tokio::spawn(server.with_nodes(routes).serve(Router::new()));
    peer
}

async fn relayed(seed: u8, relay: &str, invitation: Hash) -> Endpoint {
    let (relay, invitation) = (Some(relay.to_owned()), Some(invitation));
    let config = assay_net::Config { relay, invitation, relay_only: true, ..Default::default() };
    Endpoint::bind(&config, &key(seed)).await.unwrap()
}

async fn reaches(from: Endpoint, to: &Peer) -> bool {
    ConnectionPool::new(from, ECHO).request::<u8, u8>(to, &1, 16, Duration::from_secs(10)).await.is_ok()
}

#[tokio::test]
async fn only_the_invited_get_through_and_only_to_the_relay_that_they_were_told_of() {
    let Grid { bind, url, holder, .. } = &Grid::start().await;
    assert_eq!(holder.addresses, []);

    let another_relay = relay_url(&bind.to_string(), key(9).id());
    let (invited, stranger, misled) = tokio::join!(
        reaches(relayed(4, url, INVITATION).await, holder),
        reaches(relayed(5, url, Hash([8; 32])).await, holder),
        reaches(relayed(6, &another_relay, INVITATION).await, holder),
    );
    assert_eq!((invited, stranger, misled), (true, false, false));
}

#[tokio::test]
async fn whoever_has_a_former_coordinators_key_and_an_invitation_cannot_be_reached() {
    let Grid { url, holder, .. } = &Grid::start().await;
    let thief = relayed(FORMER_COORDINATOR, url, INVITATION).await;
    tokio::spawn(thief.listen(ECHO, 8).serve(|connection| serve_requests(connection, 16, async |n: u8| n)));
    // The thief does not have the address that an old invitation gives.
    let as_invited = Peer::open(thief.id(), Vec::new());
    let worker = relayed(4, url, INVITATION).await;
    assert!(reaches(worker.clone(), holder).await);
    assert!(!reaches(worker, &as_invited).await);
}

#[tokio::test]
async fn a_member_that_never_hangs_up_is_disconnected_once_its_invitation_is_revoked() {
    let Grid { relay, url, holder, revoked, .. } = &Grid::start().await;
    let (stays, to_revoke) = (relayed(4, url, INVITATION).await, relayed(5, url, REVOCABLE).await);
    let both = async || tokio::join!(reaches(stays.clone(), holder), reaches(to_revoke.clone(), holder));
    assert_eq!(both().await, (true, true));
    revoked.store(true, Relaxed);
    relay.disconnect_revoked().await;
    assert_eq!(both().await, (true, false));
}

#[tokio::test]
async fn a_dial_that_comes_both_directly_and_through_the_relay_can_answer_a_retry() {
    let Grid { url, holder, .. } = &Grid::start().await;
    let on_both_paths = async |seed| {
        let (relay, invitation) = (Some(url.clone()), Some(INVITATION));
        // With only one handshake slot, an endpoint answers every dial with a Retry.
        let config =
            assay_net::Config { relay, invitation, handshakes_max: 1, ..assay_net::Config::loopback() };
        let endpoint = Endpoint::bind(&config, &key(seed)).await.unwrap();
        assert!(reaches(endpoint.clone(), holder).await);
        endpoint
    };
    let server = on_both_paths(4).await;
    let _listener = server.listen(ECHO, 8);
    for seed in 10..18 {
        let caller = on_both_paths(seed).await;
        // This dial is refused, but leaves the caller knowing the way through the relay.
        caller.connect(&Peer::open(server.id(), vec![]), b"test/unknown").await.unwrap_err();
        caller.connect(&server.peer(), ECHO).await.unwrap();
    }
}

#[tokio::test]
async fn the_relay_is_used_only_for_a_peer_that_does_not_answer_directly() {
    let Grid { url, holder, .. } = &Grid::start().await;
    let with_a_socket = async |seed| {
        let (relay, invitation) = (Some(url.clone()), Some(INVITATION));
        let config = assay_net::Config { relay, invitation, ..assay_net::Config::loopback() };
        let endpoint = Endpoint::bind(&config, &key(seed)).await.unwrap();
        assert!(reaches(endpoint.clone(), holder).await);
        endpoint
    };
    let server = with_a_socket(4).await;
    tokio::spawn(server.listen(ECHO, 16).serve(|connection| serve_requests(connection, 16, async |n: u8| n)));

    let silent = UdpSocket::bind("127.0.0.1:0").unwrap();
    let behind_a_nat = Peer::open(server.id(), vec![silent.local_addr().unwrap()]);
    assert!(reaches(with_a_socket(5).await, &behind_a_nat).await);

    // On a busy machine a direct handshake may miss its head start, so one dial in eight is enough.
    for seed in 10..18 {
        let caller = with_a_socket(seed).await;
        let connection = caller.connect(&server.peer(), ECHO).await.unwrap();
        tokio::time::sleep(Duration::from_millis(500)).await;
        if !connection.has_relay_path() {
            return;
        }
    }
    panic!("every direct connection keeps a path through the relay");
}

#[tokio::test]
async fn a_member_gets_only_a_few_connections() {
    let grid = Grid::start().await;
    let url: RelayUrl = format!("https://{}", grid.bind).parse().unwrap();
    let member = ClientBuilder::new(url, iroh::SecretKey::from_bytes(&[5; 32]), DnsResolver::new())
        .tls_client_config(make_dangerous_client_config())
        .auth_token(INVITATION.to_string());
    let mut connections = Vec::new();
    for _ in 0..12 {
        connections.extend(member.connect().await);
    }
    assert_eq!(connections.len(), 8);
    assert!(reaches(relayed(4, &grid.url, INVITATION).await, &grid.holder).await);
}

/// Gets as far as being asked for its key.
async fn upgrade_to_websocket(relay: SocketAddr) -> TlsStream<TcpStream> {
    let signer = rcgen::KeyPair::try_from(&assay_net::pkcs8_of(&key(2))).unwrap();
    let mut roots = RootCertStore::empty();
    roots.add(rcgen::CertificateParams::default().self_signed(&signer).unwrap().into()).unwrap();
    let config = ClientConfig::builder_with_provider(iroh_relay::tls::default_provider());
    let config = config.with_safe_default_protocol_versions().unwrap().with_root_certificates(roots);
    let (tls, socket) =
        (TlsConnector::from(Arc::new(config.with_no_client_auth())), TcpStream::connect(relay));
    let mut stream = tls.connect("relay".try_into().unwrap(), socket.await.unwrap()).await.unwrap();
    let upgrade = "GET /relay HTTP/1.1\r\nupgrade: websocket\r\nsec-websocket-key: a\r\n\
        sec-websocket-version: 13\r\nsec-websocket-protocol: iroh-relay-v1\r\n\r\n";
    stream.write_all(upgrade.as_bytes()).await.unwrap();
    let mut status = [0; 12];
    stream.read_exact(&mut status).await.unwrap();
    assert_eq!(&status, b"HTTP/1.1 101");
    stream
}

#[tokio::test]
async fn a_stranger_that_never_shows_a_key_is_hung_up_on() {
    let grid = Grid::start().await;
    let mut stranger = upgrade_to_websocket(grid.bind).await;
    let hung_up =
        tokio::time::timeout(Duration::from_secs(60), stranger.read_to_end(&mut Vec::new())).await.is_ok();
    assert!(hung_up, "it may stay for ever, and pin a frame's worth of memory");
    assert!(reaches(relayed(4, &grid.url, INVITATION).await, &grid.holder).await);
}
