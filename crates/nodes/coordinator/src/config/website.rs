//! The settings of the public page under a domain name.

use std::path::PathBuf;

use anyhow::ensure;
use serde::{Deserialize, Serialize};

const HTTPS_PORT: u16 = 443;
const HTTP_PORT: u16 = 80;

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
    /// Serves the dashboard and the whole API under this name too. Whoever takes over the name then gets users' tokens.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub accept_tokens: bool,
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

    pub(crate) fn directory(&self) -> &str {
        self.acme_directory.as_deref().unwrap_or(instant_acme::LetsEncrypt::Production.url())
    }

    pub(crate) fn origin(&self) -> String {
        let port = self.https_port.map(|port| format!(":{port}")).unwrap_or_default();
        format!("https://{}{port}", self.domain)
    }
}
