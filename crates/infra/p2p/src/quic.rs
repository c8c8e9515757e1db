//! How QUIC is tuned: for very many connections that each carry little, from peers who could be anybody.

use std::{ops::RangeInclusive, sync::Arc};

use assay_commitment::{NodeId, SecretKey};
use assay_https::tls::Identity;
use quinn::{
    AckFrequencyConfig, ClientConfig, ConnectionId, EndpointConfig, MtuDiscoveryConfig, ServerConfig,
    TransportConfig, VarInt,
    crypto::{
        CryptoError, HmacKey,
        rustls::{QuicClientConfig, QuicServerConfig},
    },
};
use quinn_proto::HashedConnectionIdGenerator;

use crate::{
    Config,
    accept::HANDSHAKES_MAX,
    congestion::LossTolerantCubicFactory,
    mac::MacKey,
    params::{ACKNOWLEDGEMENT_DELAY, HANDSHAKE_TIMEOUT, KEEP_ALIVE},
};

const ALPN: &[u8] = b"assay/peer";

/// The most streams that each end may have open on one connection. Opening another waits.
const STREAMS_MAX: u32 = 128;
/// The flow-control window of one stream. 2 MiB in flight fills 100 Mbit/s at a round trip of 160 ms.
pub(crate) const STREAM_WINDOW_BYTES: u32 = 2 << 20;
/// All that a peer can make us buffer of what it sends, until we ask it for something. It has only requests to send.
pub(crate) const REQUESTS_WINDOW_BYTES: u64 = 64 << 10;
/// What a connection's window has beyond that, once we ask. QUIC sends an update for each eighth of it that is read.
pub(crate) const REPLIES_WINDOW_BYTES: RangeInclusive<u64> = 256 << 10..=8 << 20;
/// For the first packets of all the dials that have not been accepted yet.
const INCOMING_BYTES_MAX: u64 = 8 << 20;
/// All that a peer who acknowledges nothing can make us keep for it, unless the window is widened.
pub(crate) const SEND_WINDOW_BYTES: u64 = 48 << 10;
/// Fewer than the ten of a first congestion window, which would otherwise wait for the delay.
const PACKETS_PER_ACKNOWLEDGEMENT: u32 = 7;
const PACKET_SEARCH_STEP_BYTES: u16 = 1000;

/// After a restart on the same port, the same keys let a worker tell its old peers at once that their connections are gone.
pub(crate) fn endpoint_config(key: &SecretKey, settings: &Config) -> EndpointConfig {
    let reset_key = MacKey::derived("assay worker's stateless resets", key);
    let id_key = u64::from_le_bytes(MacKey::derived("assay worker's connection ids", key).tag(()));
    let mut config = EndpointConfig::new(Arc::new(reset_key));
    config.cid_generator(move || Box::new(HashedConnectionIdGenerator::from_key(id_key)));
    // That bit tells QUIC's packets from signals.
    config.grease_quic_bit(false);
    config.max_udp_payload_size(settings.packet_size.bytes()).expect("QUIC allows every such size");
    config
}

pub(crate) fn server_config(identity: &Identity, settings: &Config) -> ServerConfig {
    let tls = QuicServerConfig::try_from(identity.server_config(ALPN)).expect("ring has QUIC's first cipher");
    let mut config = ServerConfig::with_crypto(Arc::new(tls));
    // A caller whose address changes would have no hole to come through, and could aim a reply at a stranger.
    config.transport_config(transport(settings)).migration(false);
    config.max_incoming(HANDSHAKES_MAX).incoming_buffer_size_total(INCOMING_BYTES_MAX);
    config.validation_token.sent(0);
    config
}

/// For one dial of `callee`.
pub(crate) fn client_config(
    identity: &Identity,
    callee: NodeId,
    id: ConnectionId,
    settings: &Config,
) -> ClientConfig {
    let tls = QuicClientConfig::try_from(identity.client_config(callee, ALPN))
        .expect("ring has QUIC's first cipher");
    let mut config = ClientConfig::new(Arc::new(tls));
    config.transport_config(transport(settings)).initial_dst_cid_provider(Arc::new(move || id));
    config
}

/// It is the same at both ends, since either may ask.
fn transport(settings: &Config) -> Arc<TransportConfig> {
    let mut acknowledgements = AckFrequencyConfig::default();
    // Packets leave a slow line one by one, so by default every second would draw one. QUIC shortens the delay to a round trip.
    acknowledgements
        .ack_eliciting_threshold(PACKETS_PER_ACKNOWLEDGEMENT.into())
        .max_ack_delay(Some(ACKNOWLEDGEMENT_DELAY));
    // It probes only once a path has dropped the large packets.
    let mut search = MtuDiscoveryConfig::default();
    search.upper_bound(settings.packet_size.bytes()).minimum_change(PACKET_SEARCH_STEP_BYTES);
    let mut transport = TransportConfig::default();
    transport
        // quinn writes this request without checking for room. `journal/bugs/acknowledgement-frequency.md` says why that is safe.
        .ack_frequency_config(Some(acknowledgements))
        .max_concurrent_bidi_streams(STREAMS_MAX.into())
        .stream_receive_window(settings.stream_window_bytes.into())
        .receive_window(VarInt::from_u32(REQUESTS_WINDOW_BYTES as u32))
        .keep_alive_interval(Some(KEEP_ALIVE))
        .max_concurrent_uni_streams(0u32.into())
        .datagram_receive_buffer_size(None)
        .send_window(SEND_WINDOW_BYTES)
        .max_idle_timeout((KEEP_ALIVE + HANDSHAKE_TIMEOUT).try_into().ok())
        .initial_mtu(settings.packet_size.bytes())
        .mtu_discovery_config(settings.packet_size.is_large().then_some(search))
        .congestion_controller_factory(Arc::new(LossTolerantCubicFactory));
    Arc::new(transport)
}

impl HmacKey for MacKey {
    fn sign(&self, data: &[u8], signature: &mut [u8]) {
        signature.copy_from_slice(self.hash(data).as_bytes());
    }

    fn signature_len(&self) -> usize {
        blake3::OUT_LEN
    }

    fn verify(&self, data: &[u8], signature: &[u8]) -> Result<(), CryptoError> {
        if self.hash(data) == *signature { Ok(()) } else { Err(CryptoError) }
    }
}
