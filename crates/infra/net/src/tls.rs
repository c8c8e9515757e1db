//! TLS in which a peer is known by its node key, and not by a certificate.
//!
//! The verifier here guarantees one thing: a handshake succeeds only if the peer signed it with an expected Ed25519
//! key. No authority, host name or expiry date is involved. Endpoints use it for the relay.
//! QUIC connections between nodes get the same guarantee from iroh.

use std::sync::Arc;

use assay_commitment::{NodeId, SecretKey};
use rustls::{
    DigitallySignedStruct, Error, SignatureScheme,
    client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    crypto::{CryptoProvider, WebPkiSupportedAlgorithms, verify_tls13_signature_with_raw_key},
    pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime, alg_id},
    sign::public_key_to_spki,
};

/// What comes before the seed in the PKCS #8 form of an Ed25519 key (RFC 8410).
const PKCS8_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// The ciphers and key exchange for all TLS between nodes.
pub(crate) fn cryptography() -> CryptoProvider {
    #[allow(deprecated, reason = "ring has no post-quantum key exchange, but it builds everywhere")]
    let mut tls = rustls::crypto::ring::default_provider();
    // The provider's first choice, P-384, halves the handshake rate.
    tls.kx_groups = vec![rustls::crypto::ring::kx_group::X25519];
    tls
}

/// A node's secret key, in the form that TLS libraries load.
pub fn pkcs8_of(key: &SecretKey) -> PrivatePkcs8KeyDer<'static> {
    [PKCS8_PREFIX, &key.to_bytes()].concat().into()
}

/// A node's public key, as TLS presents it in place of a certificate (RFC 7250).
pub(crate) fn raw_key(node: NodeId) -> Vec<u8> {
    public_key_to_spki(&alg_id::ED25519, node.as_bytes()).to_vec()
}

/// A verifier that admits only a server which signs the handshake with an expected key.
#[derive(Debug)]
pub(crate) struct NodeKeyVerifier {
    /// In the form of [`raw_key`].
    expected: Vec<u8>,
    algorithms: WebPkiSupportedAlgorithms,
}

impl NodeKeyVerifier {
    /// For a server that must be `node`, but can only present a certificate, as the relay's library does.
    pub fn pinned(node: NodeId, provider: &CryptoProvider) -> Arc<Self> {
        Arc::new(Self { expected: raw_key(node), algorithms: provider.signature_verification_algorithms })
    }
}

impl ServerCertVerifier for NodeKeyVerifier {
    fn verify_server_cert(
        &self,
        _: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        Ok(ServerCertVerified::assertion())
    }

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
        _: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls13_signature_with_raw_key(message, &self.expected[..].into(), signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ED25519]
    }
}
