//! One node's socket: dialling, listening, and how QUIC is tuned.

use std::{
    net::{Ipv4Addr, SocketAddr},
    pin::pin,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use assay_commitment::{Hash, NodeId, SecretKey};
use assay_protocol::{ADDRESSES_MAX, Peer, Reach};
use iroh::{
    EndpointAddr, NetReportConfig, RelayMode,
    dns::DnsResolver,
    endpoint::{ConnectOptions, MtuDiscoveryConfig, PortmapperConfig, QuicTransportConfig, presets},
};
use serde::{Deserialize, Serialize};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    Connection, Error, Listener, RelayAddress, TrafficMeter, congestion,
    connection::{CONNECTION_WINDOW_BYTES, STREAM_WINDOW_BYTES},
    error::with_causes,
    handshakes::HandshakeLimiter,
    listen::{self, Listeners},
    relay_fallback::RelayFallback,
    stale_path::OpenConnections,
    tls::cryptography,
};

/// The most streams that a peer may have open on one connection. Opening another waits.
const STREAMS_MAX: u32 = 128;
/// A peer may send a whole window as fast as it likes. So under a download limit, a stream's window holds only what the
/// limit allows in this time.
const LIMITED_WINDOW: Duration = Duration::from_millis(200);
const STREAM_WINDOW_BYTES_MIN: u32 = 32 << 10;
/// All that a peer who could be anybody can make us buffer on one connection.
const STRANGER_WINDOW_BYTES: u32 = 256 << 10;
/// All that a reader who never reads can make QUIC keep for it. It fills 25 Mbit/s at a round trip of 80 ms.
const SEND_WINDOW_BYTES: u64 = 256 << 10;
/// A window that has been granted cannot be taken back, so every connection begins with this one.
const FIRST_WINDOW_BYTES: u32 = 64 << 10;
/// Three of iroh's keep-alive intervals. Protocols that must notice a death sooner have heartbeats or deadlines.
const IDLE_TIMEOUT: Duration = Duration::from_secs(15);
const DIAL_TIMEOUT: Duration = Duration::from_secs(10);
/// All 2,000 reducers may dial a new mapper together. At 1,300 handshakes a CPU-second, that is under two seconds.
const HANDSHAKES_MAX: usize = 2048;
/// iroh repeats its probes after a tenth of this, and each is answered with 1,200 bytes.
const INITIAL_ROUND_TRIP: Duration = Duration::from_millis(333);
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);
/// Path MTU discovery starts at the first size, and probes only the second, which fits PPPoE under IPv4. A full search
/// would take four large packets each way, which is more than most connections of a small job carry.
const PACKET_BYTES_MIN: u16 = 1200;
const PACKET_BYTES_MAX: u16 = 1452;
/// A node whose upload limit is below this (10 Mbit/s) does not probe the MTU at all. The probe adds a fifth to the
/// bytes of a dial, and a small job's traffic is mostly dials, while larger packets save only 1%.
const PROBING_UPLOAD_MIN: u64 = 1_250_000;

/// The network settings of one [`Endpoint`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    /// The UDP address to use. Port 0 picks any.
    pub bind: SocketAddr,
    /// The grid's [`RelayAddress`], which carries traffic until a direct path is found.
    pub relay: Option<String>,
    /// Open no UDP socket, and send everything through the relay.
    pub relay_only: bool,
    /// A worker's invitation secret, which gets it through the relay before it has enrolled.
    pub invitation: Option<Hash>,
    /// What the limiters of [`Endpoint::meter_traffic`] keep to, in bytes a second.
    pub upload: Option<u64>,
    /// The same for what it receives.
    pub download: Option<u64>,
    /// How many incoming handshakes may be under way at once. Further dials are ignored until there is room.
    pub handshakes_max: usize,
}

impl Config {
    /// An endpoint at this UDP address, with no relay and no rate limits.
    pub fn at(bind: SocketAddr) -> Self {
        Self {
            bind,
            relay: None,
            relay_only: false,
            invitation: None,
            upload: None,
            download: None,
            handshakes_max: HANDSHAKES_MAX,
        }
    }

    /// An endpoint at any free port of 127.0.0.1.
    pub fn loopback() -> Self {
        Self::at((Ipv4Addr::LOCALHOST, 0).into())
    }

    /// How far a sender may run ahead of our reading.
    pub fn stream_window_bytes(&self) -> u32 {
        let limited =
            self.download.map_or(u32::MAX, |rate| (rate as f64 * LIMITED_WINDOW.as_secs_f64()) as u32);
        limited.clamp(STREAM_WINDOW_BYTES_MIN, STREAM_WINDOW_BYTES)
    }
}

impl Default for Config {
    fn default() -> Self {
        Self::at((Ipv4Addr::UNSPECIFIED, 0).into())
    }
}

/// A node's QUIC socket, from which it dials and listens under its own key.
///
/// Clones share the socket. Dropping the last is like a crash: peers learn of it only by silence.
#[derive(Clone)]
pub struct Endpoint(Arc<Inner>);

struct Inner {
    iroh: iroh::Endpoint,
    relay: Option<RelayAddress>,
    listeners: Arc<Listeners>,
    open: Arc<OpenConnections>,
    rates: (Option<u64>, Option<u64>),
    /// Whoever is dialled can open no stream, and so can send nothing that was not asked for.
    dialling: QuicTransportConfig,
    _accepting: AbortOnDropHandle<()>,
}

impl Endpoint {
    /// Opens the socket. The endpoint's background tasks run on the runtime that calls this.
    pub async fn bind(config: &Config, key: &SecretKey) -> Result<Self, Error> {
        let relay = config.relay.as_deref().map(str::parse::<RelayAddress>).transpose()?;
        if config.relay_only && relay.is_none() {
            return Err(Error::Config("relay_only is set, but the grid has no relay".into()));
        }
        let mut builder = private_builder(config).secret_key(iroh::SecretKey::from_bytes(&key.to_bytes()));
        if !config.relay_only {
            builder = builder.bind_addr(config.bind).map_err(|why| Error::Config(why.to_string()))?;
        }
        let (listeners, open) = (Arc::new(Listeners::default()), Arc::new(OpenConnections::default()));
        if let Some(relay) = &relay {
            let fallback = RelayFallback { url: relay.url.clone(), open: open.clone() };
            builder = relay.configure(builder, config).address_lookup(fallback);
        }
        let failed = |why| Error::Bind { address: config.bind, why: with_causes(&why) };
        let iroh = builder.bind().await.map_err(failed)?;
        let handshakes = HandshakeLimiter::new(config.handshakes_max);
        let accepting =
            tokio::spawn(listen::accept(iroh.clone(), handshakes, listeners.clone(), open.clone()));
        let (rates, _accepting) = ((config.upload, config.download), AbortOnDropHandle::new(accepting));
        Ok(Self(Arc::new(Inner {
            iroh,
            relay,
            listeners,
            open,
            rates,
            dialling: transport(config, 0),
            _accepting,
        })))
    }

    /// This node's public key.
    pub fn id(&self) -> NodeId {
        NodeId::from_bytes(*self.0.iroh.id().as_bytes())
    }

    /// Begins to count the endpoint's traffic, against the rates that it was configured with.
    pub fn meter_traffic(&self, others: Arc<assay_limits::WireBytes>) -> TrafficMeter {
        let (up, down) = self.0.rates;
        TrafficMeter::new(self.0.iroh.metrics().socket.clone(), self.0.open.clone(), others, up, down)
    }

    /// How others may reach this node, as far as it knows now.
    pub fn peer(&self) -> Peer {
        let addresses = self.0.iroh.addr().ip_addrs().copied().take(ADDRESSES_MAX).collect();
        let reach = if self.0.iroh.bound_sockets().is_empty() { Reach::None } else { Reach::Open };
        Peer { reach, ..Peer::open(self.id(), addresses) }
    }

    /// Dials a peer, giving up after ten seconds. A node cannot dial itself.
    pub async fn connect(&self, peer: &Peer, alpn: &[u8]) -> Result<Connection, Error> {
        let unreachable = |why| Error::Unreachable { peer: peer.id, why };
        let id = iroh::EndpointId::from_bytes(peer.id.as_bytes());
        let mut address = EndpointAddr::new(id.map_err(|why| unreachable(why.to_string()))?);
        for &socket in peer.addresses.iter().take(ADDRESSES_MAX) {
            address = address.with_ip_addr(socket);
        }
        // Where a direct path may exist, `RelayFallback` adds the relay later.
        if let Some(relay) = &self.0.relay
            && (peer.addresses.is_empty() || self.0.iroh.bound_sockets().is_empty())
        {
            address = address.with_relay_url(relay.url.clone());
        }
        let options = ConnectOptions::new().with_transport_config(self.0.dialling.clone());
        let connecting = async {
            let connecting = self.0.iroh.connect_with_opts(address, alpn, options).await;
            connecting.map_err(|why| with_causes(&why))?.await.map_err(|why| with_causes(&why))
        };
        let mut dial = pin!(tokio::time::timeout(DIAL_TIMEOUT, connecting));
        let dialled = tokio::select! {
            biased;
            dialled = &mut dial => dialled,
            () = self.0.open.close_stale_paths(peer) => dial.await,
        };
        match dialled {
            Ok(Ok(connection)) => {
                let connection = Connection::new(connection);
                connection.set_receive_window(CONNECTION_WINDOW_BYTES);
                tokio::spawn(self.0.open.clone().track(&connection));
                Ok(connection)
            }
            Ok(Err(why)) => Err(unreachable(why)),
            Err(_) => Err(unreachable(format!("no answer within {DIAL_TIMEOUT:?}"))),
        }
    }

    /// Accepts connections for one protocol from anybody. While `connections_max` are open, new ones are closed. Keys
    /// cost nothing, so the caller must not let an unknown peer keep a connection for long.
    pub fn listen(&self, alpn: &[u8], connections_max: usize) -> Listener {
        self.0.listeners.add(&self.0.iroh, alpn, connections_max, None, STRANGER_WINDOW_BYTES)
    }

    /// Like [`listen`](Self::listen), but a caller can send only 64 KiB ahead of our reading. It is for a node with
    /// little memory and many callers, none of whom has anything long to say.
    pub fn listen_for_short_requests(&self, alpn: &[u8], connections_max: usize) -> Listener {
        self.0.listeners.add(&self.0.iroh, alpn, connections_max, None, FIRST_WINDOW_BYTES)
    }

    /// Like [`listen`](Self::listen), but only from the nodes that `admits` accepts. They get a larger window.
    pub fn listen_to(
        &self,
        alpn: &[u8],
        connections_max: usize,
        admits: impl Fn(NodeId) -> bool + Send + Sync + 'static,
    ) -> Listener {
        self.0.listeners.add(
            &self.0.iroh,
            alpn,
            connections_max,
            Some(Box::new(admits)),
            CONNECTION_WINDOW_BYTES,
        )
    }

    /// How many first packets of a dial have been ignored for lack of a handshake slot. It rises only under overload.
    pub fn dials_ignored(&self) -> u64 {
        self.0.listeners.dials_ignored.load(Relaxed)
    }

    /// Closes every connection, and tells the peers so.
    pub async fn close(&self) {
        // A dead peer would keep us waiting for its acknowledgement.
        let _ = tokio::time::timeout(CLOSE_TIMEOUT, self.0.iroh.close()).await;
    }
}

/// An endpoint with no sockets, and with all of iroh's ways to call out switched off.
fn private_builder(config: &Config) -> iroh::endpoint::Builder {
    iroh::Endpoint::builder(presets::Minimal)
        .crypto_provider(Arc::new(cryptography()))
        .transport_config(transport(config, STREAMS_MAX))
        .relay_mode(RelayMode::Disabled)
        .clear_address_lookup()
        .portmapper_config(PortmapperConfig::Disabled)
        .net_report_config(NetReportConfig::minimal())
        .dns_resolver(DnsResolver::builder().disable_fallback().build())
        .clear_ip_transports()
}

fn transport(config: &Config, streams: u32) -> QuicTransportConfig {
    let mut one_probe = MtuDiscoveryConfig::default();
    one_probe.upper_bound(PACKET_BYTES_MAX).minimum_change(PACKET_BYTES_MAX - PACKET_BYTES_MIN);
    // Do not ask peers to acknowledge less often (`ack_frequency_config`): noq 1.6 panics if that frame meets a full packet.
    QuicTransportConfig::builder()
        .max_concurrent_bidi_streams(streams.into())
        .max_concurrent_uni_streams(0u32.into())
        .datagram_receive_buffer_size(None)
        .stream_receive_window(config.stream_window_bytes().into())
        .receive_window(FIRST_WINDOW_BYTES.into())
        .send_window(SEND_WINDOW_BYTES)
        .max_idle_timeout(IDLE_TIMEOUT.try_into().ok())
        .initial_rtt(INITIAL_ROUND_TRIP)
        .mtu_discovery_config(
            config.upload.is_some_and(|rate| rate >= PROBING_UPLOAD_MIN).then_some(one_probe),
        )
        .congestion_controller_factory(Arc::new(congestion::LossTolerantCubicFactory))
        .build()
}
