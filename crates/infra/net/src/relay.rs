//! How an endpoint finds and recognises the grid's relay.
//!
//! The relay is named `https://HOST:PORT#KEY`. It must prove that key in the TLS handshake, so it needs no
//! certificate authority and no domain name, and an invitation's secret is shown to nobody else. On the same
//! port over UDP it tells each endpoint its public address, which is what hole punching starts from.

use std::{str::FromStr, sync::Arc};

use assay_commitment::NodeId;
use iroh::{NetReportConfig, RelayConfig, RelayMode, RelayUrl, dns::DnsResolver, endpoint::Builder};
use iroh_relay::{RelayQuicConfig, tls::CaTlsConfig};

use crate::{Config, Error, tls::NodeKeyVerifier};

/// The URL of the relay at `HOST:PORT` that has this key. It parses as a [`RelayAddress`].
pub fn relay_url(host_and_port: &str, id: NodeId) -> String {
    format!("https://{host_and_port}#{id}")
}

/// Where the grid's relay is, and the key that it must prove.
#[derive(Clone, Debug)]
pub struct RelayAddress {
    /// The relay's public key.
    pub id: NodeId,
    pub(crate) url: RelayUrl,
}

impl FromStr for RelayAddress {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let parts = text.split_once('#').filter(|_| text.starts_with("https://"));
        parts.and_then(|(url, id)| Some(Self { id: id.parse().ok()?, url: url.parse().ok()? })).ok_or_else(
            || Error::Config(format!("the relay {text:?} should look like https://HOST:PORT#KEY")),
        )
    }
}

impl RelayAddress {
    /// Makes an endpoint use this relay, and no other.
    pub(crate) fn configure(&self, builder: Builder, config: &Config) -> Builder {
        let discovery = self.url.port_or_known_default().filter(|_| !config.relay_only);
        let mut relay = RelayConfig::new(self.url.clone(), discovery.map(RelayQuicConfig::new));
        relay.auth_token = config.invitation.map(|secret| secret.to_string());
        let mut probes = NetReportConfig::minimal();
        // An endpoint settles on a relay only once a probe has reached it, and UDP may be blocked.
        probes.https_probes = true;
        let id = self.id;
        builder
            .relay_mode(RelayMode::Custom(relay.into()))
            .net_report_config(probes)
            .dns_resolver(DnsResolver::builder().with_system_defaults().disable_fallback().build())
            .ca_tls_config(CaTlsConfig::custom_server_cert_verifier(Arc::new(move |provider| {
                Ok(NodeKeyVerifier::pinned(id, &provider))
            })))
    }
}
