//! A worker's end of its connections with other workers.

use std::{
    io,
    net::{Ipv4Addr, SocketAddr},
    sync::Arc,
};

use assay_commitment::{NodeId, SecretKey};
use assay_governor::SeenWaits;
use assay_https::tls::Identity;
use assay_limits::{RateLimiter, WireBytes};
use assay_protocol::{INTRODUCERS_MAX, Peer};
use quinn::TokioRuntime;
use tokio::{sync::watch, time::timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    ClockReading, Connection, Listener, PacketSize,
    accept::HANDSHAKES_MAX,
    dial_pacer::{DialPacer, DialTurn},
    params::{CLOSE_TIMEOUT, HANDSHAKE_TIMEOUT},
    quic::{self, STREAM_WINDOW_BYTES},
    rendezvous::Rendezvous,
    shaper::Shaper,
    socket::{Socket, quic::QuicSocket},
    survey,
};

/// The settings of one [`Endpoint`].
#[derive(Clone)]
pub struct Config {
    /// The UDP address to use, of the same family as the introducers'. Port 0 picks any. With `None` there is no socket.
    pub bind: Option<SocketAddr>,
    /// Where to count all that it sends and receives.
    pub wire: Arc<WireBytes>,
    /// Once this knows the rate of the line, packets leave no faster.
    pub up: RateLimiter,
    /// How far a holder may send ahead of our reading, on one stream.
    pub stream_window_bytes: u32,
    /// The largest packets that it sends, and that it lets its peers send.
    pub packet_size: PacketSize,
    /// How many incoming handshakes may be under way at once. Further dials are ignored until there is room.
    pub handshakes_max: usize,
}

impl Config {
    /// An endpoint at this UDP address, or with no socket.
    pub fn at(bind: impl Into<Option<SocketAddr>>) -> Self {
        Self {
            bind: bind.into(),
            wire: Arc::default(),
            up: RateLimiter::default(),
            stream_window_bytes: STREAM_WINDOW_BYTES,
            packet_size: PacketSize::default(),
            handshakes_max: HANDSHAKES_MAX,
        }
    }

    /// An endpoint at any free port of 127.0.0.1.
    pub fn loopback() -> Self {
        Self::at(SocketAddr::from((Ipv4Addr::LOCALHOST, 0)))
    }
}

/// A worker's UDP socket, from which it dials and listens under its own key. Clones share it.
#[derive(Clone)]
pub struct Endpoint(Arc<Inner>);

struct Inner {
    config: Config,
    identity: Identity,
    udp: Option<Udp>,
    pacer: DialPacer,
    peer: watch::Sender<Peer>,
    introducers: watch::Sender<Vec<SocketAddr>>,
}

struct Udp {
    quic: quinn::Endpoint,
    rendezvous: Arc<Rendezvous>,
    _surveying: AbortOnDropHandle<()>,
}

impl Endpoint {
    /// Opens the socket. The endpoint's background tasks run on the runtime that calls this.
    pub fn bind(config: &Config, key: &SecretKey) -> io::Result<Self> {
        let (peer, introducers) = (watch::Sender::new(Peer::unreachable(key.id())), watch::Sender::default());
        let (identity, mut udp) = (Identity::new(key), None);
        if let Some(address) = config.bind {
            let rendezvous = Arc::new(Rendezvous::new(Socket::bind(address, config.wire.clone())?, key.id()));
            if address.ip().is_loopback() {
                peer.send_replace(Peer::open(key.id(), vec![rendezvous.socket.address]));
            }
            let quic = quinn::Endpoint::new_with_abstract_socket(
                quic::endpoint_config(key, config),
                Some(quic::server_config(&identity, config)),
                Arc::new(QuicSocket {
                    rendezvous: rendezvous.clone(),
                    shaper: Shaper::new(config.up.clone()).into(),
                    packet_size: config.packet_size,
                }),
                Arc::new(TokioRuntime),
            )?;
            let surveying =
                tokio::spawn(survey::run(rendezvous.clone(), introducers.subscribe(), peer.clone()));
            udp = Some(Udp { quic, rendezvous, _surveying: AbortOnDropHandle::new(surveying) });
        }
        Ok(Self(Arc::new(Inner {
            config: config.clone(),
            identity,
            udp,
            pacer: DialPacer::new(),
            peer,
            introducers,
        })))
    }

    /// This worker's public key.
    pub fn id(&self) -> NodeId {
        self.0.peer.borrow().id
    }

    /// How far a holder may send ahead of our reading, on one stream.
    pub fn stream_window_bytes(&self) -> u64 {
        self.0.config.stream_window_bytes.into()
    }

    /// Says where the grid's introducers are. Give every worker the same list, in the same order.
    pub fn set_introducers(&self, introducers: impl IntoIterator<Item = SocketAddr>) {
        let is_usable =
            |at: &SocketAddr| self.0.config.bind.is_some_and(|bound| bound.is_ipv4() == at.is_ipv4());
        let usable: Vec<_> = introducers.into_iter().filter(is_usable).take(INTRODUCERS_MAX).collect();
        self.0.introducers.send_if_modified(|known| std::mem::replace(known, usable) != *known);
    }

    /// How other workers can reach this one, as far as it knows now. Until an introducer has answered, they cannot.
    pub fn peer(&self) -> Peer {
        self.0.peer.borrow().clone()
    }

    /// Follows [`peer`](Self::peer), which changes with the worker's address, and twice a day for new handles.
    pub fn watch_peer(&self) -> watch::Receiver<Peer> {
        self.0.peer.subscribe()
    }

    /// Waits until `peer` may be dialled. It takes time only while many others are being dialled, or just were.
    pub async fn dial_turn(&self, peer: &Peer) -> DialTurn {
        self.0.pacer.admit(peer.id).await
    }

    /// Whether every [turn](Self::dial_turn) is taken.
    pub fn is_busy_dialling(&self) -> bool {
        self.0.pacer.is_busy()
    }

    /// Dials a worker, for which the caller should hold a [turn](Self::dial_turn). It gives up on one that does not answer
    /// after six seconds.
    pub async fn connect(&self, peer: &Peer) -> io::Result<Connection> {
        let failed = |why: &str| {
            io::Error::new(io::ErrorKind::HostUnreachable, format!("cannot reach {}: {why}", peer.id))
        };
        let Udp { quic, rendezvous, .. } =
            self.0.udp.as_ref().ok_or_else(|| failed("this worker uses no UDP"))?;
        if peer.addresses.is_empty() {
            return Err(failed("it has no address"));
        }
        let (address, id) = rendezvous.punch(peer).await.ok_or_else(|| failed("it does not answer"))?;
        let config = quic::client_config(&self.0.identity, peer.id, id, &self.0.config);
        let dial = quic.connect_with(config, address, "worker").map_err(|why| failed(&why.to_string()))?;
        let dialled =
            timeout(HANDSHAKE_TIMEOUT, dial).await.map_err(|_| failed("its handshake takes too long"))?;
        Connection::new(
            dialled.map_err(|why| failed(&why.to_string()))?,
            rendezvous.socket.junk.clone(),
            None,
        )
        .inspect(Connection::vouch)
        .ok_or_else(|| failed("it showed no key"))
    }

    /// Accepts connections from anybody. While `connections_max` are kept, a new one is closed, unless it takes the place of one
    /// that is not [vouched for](Connection::vouch). An endpoint has one listener at a time.
    pub fn listen(&self, connections_max: usize) -> Listener {
        let quic = self.0.udp.as_ref().map(|udp| (udp.quic.clone(), udp.rendezvous.clone()));
        Listener::new(
            quic,
            quic::server_config(&self.0.identity, &self.0.config),
            self.0.config.handshakes_max,
            connections_max,
        )
    }

    /// How many connections QUIC has in memory, with those that are being opened or closed.
    pub fn connections_kept(&self) -> usize {
        self.0.udp.as_ref().map_or(0, |udp| udp.quic.open_connections())
    }

    /// What strangers have sent since this was last called. It is negative if some of them have turned out to be wanted.
    pub fn take_junk_bytes(&self) -> i64 {
        self.0.udp.as_ref().map_or(0, |udp| udp.rendezvous.socket.junk.take_bytes())
    }

    /// Whether any introducer answers. If none does, this worker probably cannot use UDP.
    pub fn is_introduced(&self) -> bool {
        self.0.udp.as_ref().is_some_and(|udp| !udp.rendezvous.registrations.lock().unwrap().is_empty())
    }

    /// Reads an introducer's clock, with one small datagram each way. Returns `None` if either is lost. It is told the
    /// `waits` of the last such reading.
    pub async fn read_clock(&self, introducer: SocketAddr, waits: SeenWaits) -> Option<ClockReading> {
        survey::read_clock(&self.0.udp.as_ref()?.rendezvous, introducer, waits).await
    }

    /// Closes every connection, and tells the peers so.
    pub async fn close(&self) {
        let Some(Udp { quic, .. }) = &self.0.udp else { return };
        quic.close(0u32.into(), b"this worker is stopping");
        // A dead peer would keep us waiting for its acknowledgement.
        let _ = timeout(CLOSE_TIMEOUT, quic.wait_idle()).await;
    }
}
