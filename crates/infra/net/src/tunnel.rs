//! TLS over TCP between nodes that know each other's keys, for bulk transfers.
//!
//! QUIC is handled a packet at a time in our own process, so a byte costs several times the CPU that it does here. But
//! a tunnel needs a reachable TCP port, and carries only one stream. As with QUIC, both ends prove their node keys, and
//! no certificate authority is involved. `journal/tunnel-or-https.md` compares this with HTTPS.

use std::{collections::BTreeSet, io, net::Ipv4Addr, sync::Arc, time::Duration};

use assay_commitment::{NodeId, SecretKey};
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, ServerConfig, SignatureScheme,
    client::{
        AlwaysResolvesClientRawPublicKeys, Resumption,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    crypto::{CryptoProvider, WebPkiSupportedAlgorithms, verify_tls13_signature_with_raw_key},
    pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime, alg_id},
    server::{
        AlwaysResolvesServerRawPublicKeys,
        danger::{ClientCertVerified, ClientCertVerifier},
    },
    sign::{CertifiedKey, public_key_to_spki},
    version::TLS13,
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, BufReader},
    net::{TcpStream, ToSocketAddrs},
    time::timeout,
};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use crate::{Error, endpoint::cryptography};

/// The first byte of a tunnel. No HTTP request or TLS handshake begins with it, so they can all share a port.
pub const TUNNEL_MAGIC_BYTE: u8 = 0xF5;
/// It is short, since there is QUIC to fall back on, and since anybody can occupy a connection slot for this long.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);
/// By itself, rustls would make a system call for every 16 KiB that it reads, and every 64 KiB that it writes.
const BUFFER_BYTES: usize = 256 << 10;
/// What comes before the seed in the PKCS #8 form of an Ed25519 key (RFC 8410).
const PKCS8_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// One end of an open tunnel.
pub type Tunnel = TlsStream<BufReader<TcpStream>>;

/// Dials and accepts tunnels under one node's key.
pub struct Tunnels {
    provider: Arc<CryptoProvider>,
    identity: Arc<CertifiedKey>,
    acceptor: TlsAcceptor,
}

impl Tunnels {
    /// Only the nodes in `callers` may open a tunnel to this one.
    pub fn new(key: &SecretKey, callers: impl IntoIterator<Item = NodeId>) -> Self {
        let provider = Arc::new(cryptography());
        let pkcs8 = PrivatePkcs8KeyDer::from([PKCS8_PREFIX, &key.to_bytes()].concat());
        let signer = provider.key_provider.load_private_key(pkcs8.into()).expect("any seed is a key");
        let identity = Arc::new(CertifiedKey::new(vec![raw_key(key.id()).into()], signer));
        let mut config = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])
            .expect("ring speaks TLS 1.3")
            .with_client_cert_verifier(ExpectedKeys::keys(callers, &provider))
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(identity.clone())));
        config.send_tls13_tickets = 0;
        Self { provider, identity, acceptor: Arc::new(config).into() }
    }

    /// Opens a tunnel, and succeeds only if it is `node` that answers. If `node` refuses our key, the first read fails.
    pub async fn dial(&self, node: NodeId, address: impl ToSocketAddrs) -> Result<Tunnel, Error> {
        let mut config = ClientConfig::builder_with_provider(self.provider.clone())
            .with_protocol_versions(&[&TLS13])
            .expect("ring speaks TLS 1.3")
            .dangerous()
            .with_custom_certificate_verifier(ExpectedKeys::keys([node], &self.provider))
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(
                self.identity.clone(),
            )));
        config.resumption = Resumption::disabled();
        finish_handshake(async {
            let mut socket = TcpStream::connect(address).await?;
            socket.write_u8(TUNNEL_MAGIC_BYTE).await?;
            let nameless = ServerName::from(Ipv4Addr::UNSPECIFIED);
            Ok(TlsConnector::from(Arc::new(config)).connect(nameless, buffered(socket)?).await?.into())
        })
        .await
    }

    /// Completes a tunnel on a connection that begins with [`TUNNEL_MAGIC_BYTE`]. It succeeds only for a known caller.
    pub async fn accept(&self, mut socket: TcpStream) -> Result<Tunnel, Error> {
        finish_handshake(async {
            let _magic = socket.read_u8().await?;
            Ok(self.acceptor.accept(buffered(socket)?).await?.into())
        })
        .await
    }
}

fn buffered(socket: TcpStream) -> io::Result<BufReader<TcpStream>> {
    socket.set_nodelay(true)?;
    Ok(BufReader::with_capacity(BUFFER_BYTES, socket))
}

async fn finish_handshake(handshake: impl Future<Output = io::Result<Tunnel>>) -> Result<Tunnel, Error> {
    let finished = timeout(HANDSHAKE_TIMEOUT, handshake).await;
    let mut tunnel = finished.map_err(|_| Error::Timeout(HANDSHAKE_TIMEOUT))??;
    match &mut tunnel {
        TlsStream::Client(end) => end.get_mut().1.set_buffer_limit(Some(BUFFER_BYTES)),
        TlsStream::Server(end) => end.get_mut().1.set_buffer_limit(Some(BUFFER_BYTES)),
    }
    Ok(tunnel)
}

/// A node's key, as TLS shows it in place of a certificate (RFC 7250).
fn raw_key(node: NodeId) -> Vec<u8> {
    public_key_to_spki(&alg_id::ED25519, node.as_bytes()).to_vec()
}

/// Admits a peer that shows one of these keys, and signs the handshake with it.
#[derive(Debug)]
struct ExpectedKeys {
    keys: BTreeSet<Vec<u8>>,
    algorithms: WebPkiSupportedAlgorithms,
}

type TlsResult<T> = Result<T, rustls::Error>;

impl ExpectedKeys {
    fn keys(nodes: impl IntoIterator<Item = NodeId>, provider: &CryptoProvider) -> Arc<Self> {
        let keys = nodes.into_iter().map(raw_key).collect();
        Arc::new(Self { keys, algorithms: provider.signature_verification_algorithms })
    }

    fn recognise(&self, key: &CertificateDer) -> TlsResult<()> {
        if self.keys.contains(&**key) { Ok(()) } else { Err(CertificateError::UnknownIssuer.into()) }
    }
}

/// What rustls asks alike of both verifiers, in two traits that share nothing.
macro_rules! handshake_signed_by_raw_key {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer,
            _: &DigitallySignedStruct,
        ) -> TlsResult<HandshakeSignatureValid> {
            Err(rustls::PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer,
            signature: &DigitallySignedStruct,
        ) -> TlsResult<HandshakeSignatureValid> {
            verify_tls13_signature_with_raw_key(message, &key.as_ref().into(), signature, &self.algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for ExpectedKeys {
    handshake_signed_by_raw_key!();

    fn verify_server_cert(
        &self,
        key: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> TlsResult<ServerCertVerified> {
        self.recognise(key).map(|()| ServerCertVerified::assertion())
    }
}

impl ClientCertVerifier for ExpectedKeys {
    handshake_signed_by_raw_key!();

    fn verify_client_cert(
        &self,
        key: &CertificateDer,
        _: &[CertificateDer],
        _: UnixTime,
    ) -> TlsResult<ClientCertVerified> {
        self.recognise(key).map(|()| ClientCertVerified::assertion())
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    fn key(seed: u8) -> SecretKey {
        SecretKey::from_bytes([seed; 32])
    }

    /// A node that shows one key and has another. Only node 1 and node 2 may call it.
    fn node(shows: u8, has: u8) -> Tunnels {
        let mut node = Tunnels::new(&key(has), [key(1).id(), key(2).id()]);
        let shown = vec![raw_key(key(shows).id()).into()];
        node.identity = Arc::new(CertifiedKey::new(shown, node.identity.key.clone()));
        let mut config = ServerConfig::clone(node.acceptor.config());
        config.cert_resolver = Arc::new(AlwaysResolvesServerRawPublicKeys::new(node.identity.clone()));
        Tunnels { acceptor: Arc::new(config).into(), ..node }
    }

    /// Whether each end takes the other for genuine, when the caller wants node 2.
    async fn handshake(caller: Tunnels, called: Tunnels) -> (bool, bool) {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
        let accepting = async { called.accept(listener.accept().await.unwrap().0).await };
        let (dialled, accepted) =
            tokio::join!(caller.dial(key(2).id(), listener.local_addr().unwrap()), accepting);
        (dialled.is_ok(), accepted.is_ok())
    }

    #[tokio::test]
    async fn each_end_must_show_an_expected_key_and_have_it() {
        assert_eq!(handshake(node(1, 1), node(2, 2)).await, (true, true));
        assert!(!handshake(node(3, 3), node(2, 2)).await.1);
        assert!(!handshake(node(1, 3), node(2, 2)).await.1);
        assert!(!handshake(node(1, 1), node(1, 1)).await.0);
        assert!(!handshake(node(1, 1), node(2, 3)).await.0);
    }
}
