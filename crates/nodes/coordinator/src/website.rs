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

use std::{path::PathBuf, sync::Arc, time::Duration};

use anyhow::ensure;
use axum::{
    Router,
    extract::{Path, State},
    http::{StatusCode, Uri, uri::PathAndQuery},
    response::Redirect,
    routing::get,
};
use rustls::server::ResolvesServerCert;
use serde::{Deserialize, Serialize};

use self::certificate::LedgerCertificate;
use crate::{http, shared::Shared};

const HTTPS_PORT: u16 = 443;
const HTTP_PORT: u16 = 80;
/// How long a challenge that is unknown here waits for this node's copy of the ledger to catch up with the leader's.
const REPLICATION_WAIT: Duration = Duration::from_secs(2);

/// The `[website]` section of the configuration.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WebsiteConfig {
    /// The public page's domain name. It may have an address record for each coordinator.
    pub domain: String,
    /// The operator must accept the certificate authority's terms of service.
    #[serde(default)]
    pub agree_to_terms: bool,
    /// An e-mail address for the authority.
    pub contact: Option<String>,
    /// The URL of the authority's ACME directory. The default is Let's Encrypt's.
    pub acme_directory: Option<String>,
    /// A PEM file with the roots to trust for that URL, in place of the system's.
    pub acme_ca: Option<PathBuf>,
    /// The default is 443.
    pub https_port: Option<u16>,
    /// For the authority's challenges, and to send browsers on to HTTPS. The default is 80.
    pub http_port: Option<u16>,
}

impl WebsiteConfig {
    pub(crate) fn check(&self) -> anyhow::Result<()> {
        let is_label = |label: &str| {
            !label.is_empty()
                && label.chars().all(|c| c.is_ascii_lowercase() || c.is_ascii_digit() || c == '-')
        };
        ensure!(
            self.domain.split('.').all(is_label),
            "the website's domain must be a name like grid.example.org"
        );
        ensure!(
            self.agree_to_terms,
            "read the terms of service of the certificate authority at {}, then add `agree_to_terms = true` to [website]",
            self.directory()
        );
        Ok(())
    }

    pub(crate) fn https_port(&self) -> u16 {
        self.https_port.unwrap_or(HTTPS_PORT)
    }

    pub(crate) fn http_port(&self) -> u16 {
        self.http_port.unwrap_or(HTTP_PORT)
    }

    fn directory(&self) -> &str {
        self.acme_directory.as_deref().unwrap_or(instant_acme::LetsEncrypt::Production.url())
    }

    fn origin(&self) -> String {
        let port = self.https_port.map(|port| format!(":{port}")).unwrap_or_default();
        format!("https://{}{port}", self.domain)
    }
}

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
