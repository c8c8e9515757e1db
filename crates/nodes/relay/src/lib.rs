//! The grid's own relay: how nodes behind NAT find each other, and the path of last resort between them.
//!
//! What passes through is encrypted from end to end, so the relay is trusted with nothing but the secrets of
//! the invitations that it is shown. It keeps no state, and can be restarted or moved at any time.

#![warn(missing_docs)]

mod accept;
mod access;
pub mod cli;

use std::{net::SocketAddr, sync::Arc, time::Duration};

use anyhow::{Context, ensure};
use assay_commitment::{NodeId, SecretKey};
use assay_protocol::Roster;
use iroh_relay::server::{QuicConfig, RelayConfig, RelayService, Server, ServerConfig};
use serde::{Deserialize, Serialize};
use tokio::{net::TcpListener, task::JoinSet};

use crate::access::MemberAccess;

/// The size of the library's cache of parsed keys: four times the fleet. Its default reserves room for a million.
const KEYS_CACHED_MAX: usize = 100_000;
/// The pause between rounds of asking who has been revoked or suspended. For 25,000 members, that averages under 100
/// questions a second.
const RECHECK_INTERVAL: Duration = Duration::from_secs(300);

/// The relay's configuration file, which `assay init` writes.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The relay's own key. The roster's relay URL must name its public half.
    pub key: SecretKey,
    /// The address to listen on, for both TCP and UDP.
    pub bind: SocketAddr,
    /// The grid's trusted nodes. They are always admitted, and the coordinators among them decide on everybody else.
    pub roster: Roster,
    /// The keys of coordinators that were replaced or retired. They are refused, whatever invitation they show.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub former_coordinators: Vec<NodeId>,
}

/// A running relay. It stops when dropped.
pub struct Relay {
    server: Server,
    service: RelayService,
    access: Arc<MemberAccess>,
    services: JoinSet<()>,
}

impl Relay {
    /// Binds the relay's ports, and starts relaying.
    pub async fn start(config: Config) -> anyhow::Result<Self> {
        let Config { key, bind, roster, former_coordinators } = config;
        let named = roster.relay.as_deref().context("the roster names no relay: set roster.relay")?;
        let expected = named.parse::<assay_net::RelayAddress>()?.id;
        ensure!(key.id() == expected, "the roster's relay has the key {expected}, but this is {}", key.id());

        let (access, tls) = (Arc::new(MemberAccess::new(&key, roster, former_coordinators)), tls(&key)?);
        // The library insists on a TCP listener of its own. It gets an unused one on loopback: see the module `accept`.
        let mut relay = RelayConfig::new(assay_net::Config::loopback().bind);
        relay.key_cache_capacity = Some(KEYS_CACHED_MAX);
        relay.access = access.clone();
        let mut discovery = QuicConfig::new(bind);
        discovery.server_config = Some(tls.clone());
        let mut server = ServerConfig::default();
        (server.relay, server.quic) = (Some(relay), Some(discovery));

        let taken = || format!("cannot relay on {bind}; is that port free for TCP and UDP?");
        let listener = TcpListener::bind(bind).await.with_context(taken)?;
        let server = Server::spawn(server).await.with_context(taken)?;
        let service = server.relay_service().expect("it was configured to relay").clone();
        let mut services = JoinSet::new();
        services.spawn(accept::serve(
            listener,
            Arc::new(tls).into(),
            service.clone(),
            server.metrics().server.clone(),
        ));
        Ok(Self { server, service, access, services })
    }

    /// Rechecks the connected members every few minutes. It returns only if the relay fails.
    pub async fn run(mut self) -> anyhow::Result<()> {
        let recheck = async {
            loop {
                tokio::time::sleep(RECHECK_INTERVAL).await;
                self.access.disconnect_revoked(self.service.clients()).await;
            }
        };
        tokio::select! {
            ended = self.server.join() => Ok(ended??),
            Some(ended) = self.services.join_next() => Ok(ended?),
            never = recheck => never,
        }
    }

    /// Disconnects those who would no longer be admitted, as [`Self::run`] does every few minutes.
    pub async fn disconnect_revoked(&self) {
        self.access.disconnect_revoked(self.service.clients()).await;
    }
}

/// The relay's TLS settings. Endpoints check the key and nothing else, so a self-signed certificate is enough.
fn tls(key: &SecretKey) -> anyhow::Result<rustls::ServerConfig> {
    let key = assay_net::pkcs8_of(key);
    let signer = rcgen::KeyPair::try_from(&key)?;
    let certificate = rcgen::CertificateParams::new(["relay".to_owned()])?.self_signed(&signer)?;
    Ok(rustls::ServerConfig::builder_with_provider(iroh_relay::tls::default_provider())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_no_client_auth()
        .with_single_cert(vec![certificate.into()], key.into())?)
}
