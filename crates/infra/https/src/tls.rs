//! TLS 1.3 in which each end is known by its node key, and not by a certificate (RFC 7250).
//!
//! This guarantees one thing: a handshake succeeds only if the peer signed it with the Ed25519 key that it presents, and
//! a dial succeeds only if that is the key which was dialled. No authority, host name or expiry date is involved. A
//! server accepts any key, and keys cost nothing, so what a key may do is for the server's routes to decide.

use std::sync::Arc;

use assay_commitment::{NodeId, SecretKey};
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error, ServerConfig,
    SignatureScheme,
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

/// What comes before the seed in the PKCS #8 form of an Ed25519 key (RFC 8410).
const PKCS8_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// A node's key, ready to be proven at either end of a connection.
#[derive(Clone)]
pub struct Identity {
    provider: Arc<CryptoProvider>,
    key: Arc<CertifiedKey>,
}

impl Identity {
    /// The identity of the node that has this key.
    pub fn new(key: &SecretKey) -> Self {
        Self::claiming(key.id(), key)
    }

    /// Presents `node`, and signs with `key`. Only a test has a reason to let them differ.
    fn claiming(node: NodeId, key: &SecretKey) -> Self {
        #[allow(deprecated, reason = "ring has no post-quantum key exchange, but it builds everywhere")]
        let mut provider = rustls::crypto::ring::default_provider();
        // The provider's first choice, P-384, halves the handshake rate.
        provider.kx_groups = vec![rustls::crypto::ring::kx_group::X25519];
        let signer = provider.key_provider.load_private_key(pkcs8_of(key).into()).expect("any seed is a key");
        Self { provider: provider.into(), key: CertifiedKey::new(vec![raw_key(node).into()], signer).into() }
    }

    /// Accepts any caller that proves some key, for the protocol `alpn`. [`node_of`] then says which key it was.
    pub fn server_config(&self, alpn: &[u8]) -> ServerConfig {
        let mut config = ServerConfig::builder_with_provider(self.provider.clone())
            .with_protocol_versions(&[&TLS13])
            .expect("ring speaks TLS 1.3")
            .with_client_cert_verifier(self.verifier(None))
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(self.key.clone())));
        config.alpn_protocols = vec![alpn.to_vec()];
        config.send_tls13_tickets = 0;
        config
    }

    /// Connects to `node` and to nobody else, for the protocol `alpn`. The server's name is ignored.
    pub fn client_config(&self, node: NodeId, alpn: &[u8]) -> ClientConfig {
        self.client_config_expecting(Some(node), alpn)
    }

    /// With `None`, it connects to whoever proves some key.
    pub(crate) fn client_config_expecting(&self, node: Option<NodeId>, alpn: &[u8]) -> ClientConfig {
        let mut config = ClientConfig::builder_with_provider(self.provider.clone())
            .with_protocol_versions(&[&TLS13])
            .expect("ring speaks TLS 1.3")
            .dangerous()
            .with_custom_certificate_verifier(self.verifier(node))
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(self.key.clone())));
        config.alpn_protocols = vec![alpn.to_vec()];
        config.resumption = Resumption::disabled();
        config.enable_sni = false;
        config
    }

    fn verifier(&self, expected: Option<NodeId>) -> Arc<NodeKeyVerifier> {
        Arc::new(NodeKeyVerifier { expected, algorithms: self.provider.signature_verification_algorithms })
    }
}

/// The node whose key a peer presented in place of a certificate, or `None` if that is no Ed25519 key.
pub fn node_of(presented: &CertificateDer) -> Option<NodeId> {
    let node = NodeId::from_bytes(*presented.last_chunk()?);
    (raw_key(node) == **presented).then_some(node)
}

/// A node's secret key, in the form that TLS libraries load.
pub fn pkcs8_of(key: &SecretKey) -> PrivatePkcs8KeyDer<'static> {
    [PKCS8_PREFIX, &key.to_bytes()].concat().into()
}

fn raw_key(node: NodeId) -> Vec<u8> {
    public_key_to_spki(&alg_id::ED25519, node.as_bytes()).to_vec()
}

/// Verifies the peer, at either end of a connection.
#[derive(Debug)]
struct NodeKeyVerifier {
    /// With `None`, any key will do.
    expected: Option<NodeId>,
    algorithms: WebPkiSupportedAlgorithms,
}

impl NodeKeyVerifier {
    fn check(&self, presented: &CertificateDer) -> Result<(), Error> {
        match node_of(presented) {
            Some(node) if self.expected.is_none_or(|expected| expected == node) => Ok(()),
            _ => Err(CertificateError::UnknownIssuer.into()),
        }
    }
}

/// The methods that rustls's two verifier traits both have, though they share no parent trait.
macro_rules! verify_handshake_signature {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(rustls::PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            presented: &CertificateDer,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            verify_tls13_signature_with_raw_key(message, &(**presented).into(), signature, &self.algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for NodeKeyVerifier {
    verify_handshake_signature!();

    fn verify_server_cert(
        &self,
        presented: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check(presented).map(|()| ServerCertVerified::assertion())
    }
}

impl ClientCertVerifier for NodeKeyVerifier {
    verify_handshake_signature!();

    fn verify_client_cert(
        &self,
        presented: &CertificateDer,
        _: &[CertificateDer],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check(presented).map(|()| ClientCertVerified::assertion())
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use tokio_rustls::{TlsAcceptor, TlsConnector};

    use super::*;

    fn key(seed: u8) -> SecretKey {
        SecretKey::from_bytes([seed; 32])
    }

    /// Whether the caller, who wants node 2, connects, and whom the server takes it for. Each end is given as the key
    /// that it shows and the key that it has.
    async fn handshake(caller: (u8, u8), server: (u8, u8)) -> (bool, Option<NodeId>) {
        let identity = |(shown, owned)| Identity::claiming(key(shown).id(), &key(owned));
        let (near, far) = tokio::io::duplex(1 << 16);
        let connector = TlsConnector::from(Arc::new(identity(caller).client_config(key(2).id(), b"test")));
        let acceptor = TlsAcceptor::from(Arc::new(identity(server).server_config(b"test")));
        let (dialled, accepted) =
            tokio::join!(connector.connect(Ipv4Addr::UNSPECIFIED.into(), near), acceptor.accept(far));
        let caller = accepted.ok().and_then(|stream| node_of(&stream.get_ref().1.peer_certificates()?[0]));
        (dialled.is_ok(), caller)
    }

    #[tokio::test]
    async fn each_end_must_have_the_key_that_it_shows_and_the_server_must_be_the_one_dialled() {
        assert_eq!(handshake((1, 1), (2, 2)).await, (true, Some(key(1).id())));
        assert_eq!(handshake((1, 3), (2, 2)).await.1, None);
        assert!(!handshake((1, 1), (3, 3)).await.0);
        assert!(!handshake((1, 1), (2, 3)).await.0);
    }
}
