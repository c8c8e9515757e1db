//! Serving the public page on ports 443 and 80, under a certificate that browsers trust.
//!
//! The coordinator's own port keeps its certificate from the grid's private authority, so nodes and clients that pin
//! that authority notice nothing. These ports have their own connections, so a flood on the address that the public
//! knows takes no connection from a client or a worker.
//!
//! - `acme`: the leader orders and renews the certificate, and stores it in the ledger.
//! - `certificate`: every coordinator presents the ledger's certificate.

pub(crate) mod acme;
mod certificate;

use std::sync::Arc;

use assay_api::Cause;
use axum::{
    Router,
    extract::{Path, Request, State},
    http::{StatusCode, Uri, header::AUTHORIZATION, uri::PathAndQuery},
    middleware::{Next, from_fn},
    response::Redirect,
    routing::get,
};
use rustls::server::ResolvesServerCert;

use self::certificate::LedgerCertificate;
use crate::{config::WebsiteConfig, http, params::REPLICATION_WAIT, shared::Shared};

/// Presents whichever certificate the ledger has.
pub(crate) fn certificate(shared: &Arc<Shared>) -> Arc<dyn ResolvesServerCert> {
    Arc::new(LedgerCertificate::new(shared.clone()))
}

/// What is served under the public certificate. Whoever takes over the domain can get one too, so nothing here gives
/// anybody a reason to send a token.
pub(crate) fn secure_router(shared: &Shared, clients: Router) -> Router {
    if shared.config.website.as_ref().is_some_and(|website| website.accept_tokens) {
        return clients;
    }
    let why = format!(
        "this public address takes no token; the API and the dashboard are at {}",
        shared.config.member().url
    );
    clients.layer(from_fn(move |request: Request, next: Next| {
        let refusal = Cause::Forbidden.because(&why);
        async move {
            let path = request.uri().path();
            let is_private = path.starts_with("/dashboard") || path == "/metrics";
            if is_private || request.headers().contains_key(AUTHORIZATION) {
                return Err(refusal);
            }
            Ok(next.run(request).await)
        }
    }))
}

/// Challenges are outside the rate limit, so that a flood cannot use it to keep the certificate from being renewed.
pub(crate) fn plain_router(shared: &Arc<Shared>) -> Router {
    let origin = shared.config.website.as_ref().map(WebsiteConfig::origin).unwrap_or_default();
    let redirect = async move |uri: Uri| {
        Redirect::permanent(&format!("{origin}{}", uri.path_and_query().map_or("/", PathAndQuery::as_str)))
    };
    http::rate_limited(Router::new().fallback(redirect), shared.clone())
        .route("/.well-known/acme-challenge/{token}", get(answer_challenge).with_state(shared.clone()))
}

/// Answers an HTTP-01 challenge, whichever coordinator ordered the certificate.
async fn answer_challenge(
    State(shared): State<Arc<Shared>>,
    Path(token): Path<String>,
) -> Result<String, StatusCode> {
    let find = || {
        let latest = shared.replica.peek(|ledger| ledger.acme().key_authorization.clone());
        latest.filter(|answer| answer.split('.').next() == Some(&token))
    };
    if find().is_none() {
        tokio::time::sleep(REPLICATION_WAIT).await;
    }
    find().ok_or(StatusCode::NOT_FOUND)
}
