//! The store's bulk streams, as upgraded requests to another notary's HTTPS server (RFC 9110, 7.8).
//!
//! A certificate names a host, and not a node key. It may come from any authority, and a replaced host still has a valid
//! one. So the caller accepts any certificate, and each end proves its node key by signing the TLS session's channel
//! binding (RFC 9266). Whoever sat between them would have two sessions, with different bindings.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use anyhow::{Context, ensure};
use assay_api::server::ChannelBinding;
use assay_commitment::{NodeId, SecretKey, Signed, Statement};
use assay_store::{Duplex, Store};
use axum::{
    Router,
    body::Body,
    extract::Request,
    http::{HeaderMap, StatusCode, header},
    response::IntoResponse,
    routing::get,
};
use hyper_util::rt::TokioIo;
use rustls::{
    ClientConfig, DigitallySignedStruct, SignatureScheme,
    client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    crypto::{WebPkiSupportedAlgorithms, verify_tls13_signature},
    pki_types::{CertificateDer, ServerName, UnixTime},
};
use serde::{Deserialize, Serialize};
use tokio::{io::BufReader, net::TcpStream, time::timeout};
use tokio_rustls::TlsConnector;

const PATH: &str = "/v1/store";
const PROOF_HEADER: &str = "assay-node-proof";
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);
pub(crate) const BUFFER_BYTES: usize = 256 << 10;

/// Signed by a node that is at this end of this TLS session.
#[derive(PartialEq, Serialize, Deserialize)]
struct NodeProof {
    session: [u8; 32],
    is_server: bool,
}

impl Statement for NodeProof {
    const DOMAIN: &'static str = "assay node proof";
}

impl NodeProof {
    fn header(self, key: &SecretKey) -> String {
        serde_json::to_string(&key.sign(self)).expect("a proof always serializes")
    }

    /// The node that has made this very proof in these headers.
    fn signer(self, headers: &HeaderMap) -> Option<NodeId> {
        let signed: Signed<Self> = serde_json::from_slice(headers.get(PROOF_HEADER)?.as_bytes()).ok()?;
        (*signed.verify(signed.signer).ok()? == self).then_some(signed.signer)
    }
}

pub(super) async fn dial(key: &SecretKey, notary: NodeId, socket: &str) -> anyhow::Result<Box<dyn Duplex>> {
    #[allow(deprecated, reason = "ring has no post-quantum key exchange, but it builds everywhere")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let config = ClientConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(AnyCertificate(
            provider.signature_verification_algorithms,
        )))
        .with_no_client_auth();
    let upgrade = async {
        let tcp = TcpStream::connect(socket).await?;
        tcp.set_nodelay(true)?;
        let (name, tcp) = (tcp.peer_addr()?.ip().into(), BufReader::with_capacity(BUFFER_BYTES, tcp));
        let mut tls = TlsConnector::from(Arc::new(config)).connect(name, tcp).await?;
        tls.get_mut().1.set_buffer_limit(Some(BUFFER_BYTES));
        let session = tls.get_ref().1.export_keying_material([0; 32], ChannelBinding::LABEL, None)?;
        let (mut sender, connection) = hyper::client::conn::http1::handshake(TokioIo::new(tls)).await?;
        tokio::spawn(connection.with_upgrades());
        let request = Request::get(PATH)
            .header(header::HOST, socket)
            .header(header::CONNECTION, "upgrade")
            .header(header::UPGRADE, "assay-store")
            .header(PROOF_HEADER, NodeProof { session, is_server: false }.header(key));
        let response = sender.send_request(request.body(Body::empty())?).await?;
        let answerer = NodeProof { session, is_server: true }.signer(response.headers());
        ensure!(answerer == Some(notary), "the answer, {}, is not from that notary", response.status());
        Ok(Box::new(TokioIo::new(hyper::upgrade::on(response).await?)) as _)
    };
    timeout(HANDSHAKE_TIMEOUT, upgrade).await.context("no answer")?
}

pub(super) fn router(key: SecretKey, callers: BTreeSet<NodeId>, store: Arc<Store>) -> Router {
    let answer = async move |request: Request| {
        let Some(&ChannelBinding(session)) = request.extensions().get() else {
            return StatusCode::UPGRADE_REQUIRED.into_response();
        };
        let caller = NodeProof { session, is_server: false }.signer(request.headers());
        if !caller.is_some_and(|caller| callers.contains(&caller)) {
            return StatusCode::FORBIDDEN.into_response();
        }
        tokio::spawn(async move {
            store.answer(TokioIo::new(hyper::upgrade::on(request).await.ok()?)).await.ok()
        });
        let proof = NodeProof { session, is_server: true }.header(&key);
        let headers = [("connection", "upgrade"), ("upgrade", "assay-store"), (PROOF_HEADER, &proof)];
        (StatusCode::SWITCHING_PROTOCOLS, headers).into_response()
    };
    Router::new().route(PATH, get(answer))
}

#[derive(Debug)]
struct AnyCertificate(WebPkiSupportedAlgorithms);

impl ServerCertVerifier for AnyCertificate {
    fn verify_server_cert(
        &self,
        _: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        Err(rustls::PeerIncompatible::Tls12NotOffered.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls13_signature(message, certificate, signature, &self.0)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.supported_schemes()
    }
}
