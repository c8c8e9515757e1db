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

use std::{sync::Arc, time::Duration};

use axum::{
    Router,
    extract::{Path, State},
    http::{StatusCode, Uri, uri::PathAndQuery},
    response::Redirect,
    routing::get,
};
use rustls::server::ResolvesServerCert;

use self::certificate::LedgerCertificate;
use crate::{config::WebsiteConfig, http, shared::Shared};

/// How long a challenge that is unknown here waits for this node's copy of the ledger to catch up with the leader's.
const REPLICATION_WAIT: Duration = Duration::from_secs(2);

/// Presents whichever certificate the ledger has.
pub(crate) fn certificate(shared: &Arc<Shared>) -> Arc<dyn ResolvesServerCert> {
    Arc::new(LedgerCertificate::new(shared.clone()))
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
