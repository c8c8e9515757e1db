//! TLS in which a peer is known by its node key, and not by a certificate.
//!
//! The verifier here guarantees one thing: a handshake succeeds only if the peer signed it with an expected Ed25519
//! key. No authority, host name or expiry date is involved. Tunnels use it at both ends, and endpoints use it for the
//! relay. QUIC connections between nodes get the same guarantee from iroh.

use std::{collections::BTreeSet, sync::Arc};

use assay_commitment::{NodeId, SecretKey};
use rustls::{
    CertificateError, DigitallySignedStruct, DistinguishedName, Error, SignatureScheme,
    client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    crypto::{CryptoProvider, WebPkiSupportedAlgorithms, verify_tls13_signature_with_raw_key},
    pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime, alg_id},
    server::danger::{ClientCertVerified, ClientCertVerifier},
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

/// A verifier, for either end of a connection, that admits only a peer who signs the handshake with an expected key.
#[derive(Debug)]
pub(crate) struct NodeKeyVerifier {
    expected: ExpectedKey,
    algorithms: WebPkiSupportedAlgorithms,
}

/// The keys are in the form of [`raw_key`].
#[derive(Debug)]
enum ExpectedKey {
    /// The peer presents a raw public key, which must be one of these.
    OneOf(BTreeSet<Vec<u8>>),
    /// The peer presents a certificate, which is ignored.
    Pinned(Vec<u8>),
}

impl NodeKeyVerifier {
    /// For a peer that presents a raw public key, and may be any of `nodes`.
    pub fn one_of(nodes: impl IntoIterator<Item = NodeId>, provider: &CryptoProvider) -> Arc<Self> {
        let expected = ExpectedKey::OneOf(nodes.into_iter().map(raw_key).collect());
        Arc::new(Self { expected, algorithms: provider.signature_verification_algorithms })
    }

    /// For a server that must be `node`, but can only present a certificate, as the relay's library does.
    pub fn pinned(node: NodeId, provider: &CryptoProvider) -> Arc<Self> {
        let expected = ExpectedKey::Pinned(raw_key(node));
        Arc::new(Self { expected, algorithms: provider.signature_verification_algorithms })
    }

    /// The key that must have signed the handshake of a peer who presents this.
    fn signer(&self, presented: &CertificateDer) -> Result<&[u8], Error> {
        match &self.expected {
            ExpectedKey::OneOf(keys) => Ok(keys.get(&**presented).ok_or(CertificateError::UnknownIssuer)?),
            ExpectedKey::Pinned(key) => Ok(key),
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
            let key = self.signer(presented)?.into();
            verify_tls13_signature_with_raw_key(message, &key, signature, &self.algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            matches!(self.expected, ExpectedKey::OneOf(_))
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
        self.signer(presented).map(|_| ServerCertVerified::assertion())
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
        self.signer(presented).map(|_| ClientCertVerified::assertion())
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }
}
