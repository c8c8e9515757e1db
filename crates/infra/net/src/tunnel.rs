//! TLS over TCP between nodes that know each other's keys, for bulk transfers.
//!
//! QUIC is handled a packet at a time in our own process, so a byte costs several times the CPU that it does here. But
//! a tunnel needs a reachable TCP port, and carries only one stream. As with QUIC, both ends prove their node keys, and
//! no certificate authority is involved. `journal/tunnel-or-https.md` compares this with HTTPS.

use std::{io, net::Ipv4Addr, sync::Arc, time::Duration};

use assay_commitment::{NodeId, SecretKey};
use rustls::{
    ClientConfig, ServerConfig,
    client::{AlwaysResolvesClientRawPublicKeys, Resumption},
    crypto::CryptoProvider,
    pki_types::ServerName,
    server::AlwaysResolvesServerRawPublicKeys,
    sign::CertifiedKey,
    version::TLS13,
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, BufReader},
    net::{TcpStream, ToSocketAddrs},
    time::timeout,
};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use crate::{
    Error,
    tls::{NodeKeyVerifier, cryptography, pkcs8_of, raw_key},
};

/// The first byte of a tunnel. No HTTP request or TLS handshake begins with it, so they can all share a port.
pub const TUNNEL_MAGIC_BYTE: u8 = 0xF5;
/// It is short, since there is QUIC to fall back on, and since anybody can occupy a connection slot for this long.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);
/// By itself, rustls would make a system call for every 16 KiB that it reads, and every 64 KiB that it writes.
const BUFFER_BYTES: usize = 256 << 10;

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
        let signer = provider.key_provider.load_private_key(pkcs8_of(key).into()).expect("any seed is a key");
        let identity = Arc::new(CertifiedKey::new(vec![raw_key(key.id()).into()], signer));
        let mut config = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])
            .expect("ring speaks TLS 1.3")
            .with_client_cert_verifier(NodeKeyVerifier::one_of(callers, &provider))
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
            .with_custom_certificate_verifier(NodeKeyVerifier::one_of([node], &self.provider))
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
