//! Starting and stopping one worker.

use std::{
    io,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    path::PathBuf,
    pin::Pin,
    sync::Arc,
    time::Duration,
};

use assay_commitment::{NodeId, SecretKey};
use assay_https::{Asker, Client, ClientOptions, Proxies};
use assay_limits::{LinkDirection, RateLimiter, WireBytes};
use assay_p2p::Endpoint;
use assay_program::Catalog;
use assay_protocol::Invitation;
use assay_runner::{Limits, Membership, Peers, Runner, RunnerSetup, RunnerStatus};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    KnownAnswer, Rate, SelfTestError,
    folder::WorkerFolder,
    params::{LIMITED_WINDOW, OFFLINE_TIMEOUT},
    settings::Settings,
};

const WINDOW_BYTES_MIN: u32 = 32 << 10;
/// A socket that has this much to send takes no more.
const UNSENT_BYTES_MAX: u32 = 4 << 10;

/// What one [`Worker`] is started with.
pub struct Config {
    /// Names the grid to join, and the account to work for.
    pub invitation: Invitation,
    /// The folder for its outputs and scratch files.
    pub dir: PathBuf,
    /// By default one is made at the first start, and kept in `dir`.
    pub key: Option<SecretKey>,
    /// Its cores, memory and disk.
    pub limits: Limits,
    /// The cap on all that it sends.
    pub upload: Rate,
    /// The cap on all that it receives.
    pub download: Rate,
    /// By default any port, on loopback alone if that is where the whole grid is.
    pub bind: Option<SocketAddr>,
    /// Whether to use no UDP, so that all it exchanges with other workers passes through the notaries.
    pub relay_only: bool,
    /// It joins only if it gets all of these right.
    pub known_answers: Vec<KnownAnswer>,
    /// Makes it misbehave, in tests and benchmarks.
    #[cfg(feature = "lab")]
    pub fault_hooks: Option<Arc<dyn assay_runner::FaultHooks>>,
}

impl Config {
    /// One core, and no cap on the link.
    pub fn new(invitation: Invitation, dir: PathBuf) -> Self {
        Self {
            invitation,
            dir,
            key: None,
            limits: Limits::worker(),
            upload: Rate::UNLIMITED,
            download: Rate::UNLIMITED,
            bind: None,
            relay_only: false,
            known_answers: Vec::new(),
            #[cfg(feature = "lab")]
            fault_hooks: None,
        }
    }

    fn network(&self) -> assay_p2p::Config {
        let grid = self.invitation.coordinators.iter().flat_map(|coordinator| &coordinator.addresses);
        let server = grid.clone().next();
        let grid: Vec<_> = grid.map(SocketAddr::ip).collect();
        let host: IpAddr = match (grid.iter().any(IpAddr::is_ipv4), grid.iter().all(IpAddr::is_loopback)) {
            (true, true) => Ipv4Addr::LOCALHOST.into(),
            (true, false) => Ipv4Addr::UNSPECIFIED.into(),
            (false, true) => Ipv6Addr::LOCALHOST.into(),
            (false, false) => Ipv6Addr::UNSPECIFIED.into(),
        };
        let mut network =
            assay_p2p::Config::at((!self.relay_only).then(|| self.bind.unwrap_or((host, 0).into())));
        network.up =
            RateLimiter::metered(self.upload.bytes_per_second(), network.wire.clone(), LinkDirection::Up);
        if let Some(&server) = server {
            network.packet_size = assay_p2p::PacketSize::towards(server, self.upload.bytes_per_second());
        }
        if let Some(rate) = self.download.bytes_per_second() {
            let limited_bytes = (rate as f64 * LIMITED_WINDOW.as_secs_f64()) as u32;
            network.stream_window_bytes = limited_bytes.clamp(WINDOW_BYTES_MIN, network.stream_window_bytes);
        }
        network
    }
}

/// No job needs UDP. So a worker that cannot set it up, as under Wine, goes on without, unless its owner chose the address.
fn open_endpoint(network: &assay_p2p::Config, is_chosen: bool, key: &SecretKey) -> io::Result<Endpoint> {
    match Endpoint::bind(network, key) {
        Err(error) if !is_chosen => {
            tracing::warn!(%error, "this worker will use no UDP, and all its data will go through the grid's servers");
            Endpoint::bind(&assay_p2p::Config { bind: None, ..network.clone() }, key)
        }
        outcome => outcome,
    }
}

/// Why a worker could not start.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Its folder cannot be read or written.
    #[error("cannot use {}: {cause}. Choose another folder with --dir", dir.display())]
    Folder {
        /// The folder.
        dir: PathBuf,
        /// What failed there.
        cause: io::Error,
    },
    /// It failed its known-answer test.
    #[error(transparent)]
    SelfTest(#[from] SelfTestError),
    /// It could not open its socket.
    #[error(transparent)]
    Network(io::Error),
}

/// A running worker: a [`Runner`] and its network endpoint. Dropping it without [`close`](Self::close) looks like a
/// crash to the grid.
pub struct Worker {
    runner: Runner,
    endpoint: Endpoint,
    https: Client,
    proxies: Proxies,
    wire: Arc<WireBytes>,
    up: RateLimiter,
    down: RateLimiter,
    _settling: AbortOnDropHandle<()>,
}

impl Worker {
    /// Returns once it is ready to work. [`Runner::joined`] says when the grid has let it in.
    pub async fn start(config: Config, catalog: Arc<dyn Catalog>) -> Result<Self, Error> {
        let network = config.network();
        let unusable = |cause| Error::Folder { dir: config.dir.clone(), cause };
        let is_key_chosen = config.key.is_some();
        let key = config.key.map_or_else(|| WorkerFolder::new(&config.dir).key(), Ok).map_err(unusable)?;
        std::fs::create_dir_all(&config.dir).map_err(unusable)?;
        for known in config.known_answers {
            known.check(catalog.clone(), config.dir.clone()).await?;
        }
        let endpoint = open_endpoint(&network, config.bind.is_some(), &key).map_err(Error::Network)?;
        let wire = network.wire;
        let receive_window_bytes = config.download.bytes_per_second().map(|_| network.stream_window_bytes);
        if assay_web_client::is_proxy_unreadable() {
            tracing::warn!(
                "https_proxy cannot be read as a URL such as http://HOST:PORT, so no proxy is used"
            );
        }
        let proxies = Proxies::new(assay_web_client::tunnels(), assay_web_client::USER_AGENT);
        let options = ClientOptions {
            proxies: Some(proxies.clone()),
            wire: wire.clone(),
            receive_window_bytes,
            unsent_bytes_max: Some(UNSENT_BYTES_MAX),
            ..ClientOptions::default()
        };
        #[cfg(feature = "lab")]
        let options = match config.fault_hooks.clone() {
            Some(hooks) => ClientOptions {
                prepare_socket: Some(Arc::new(move |it| hooks.prepare_socket(it))),
                ..options
            },
            None => options,
        };
        let https = Client::new(&key, options);
        let up = network.up;
        let down =
            RateLimiter::metered(config.download.bytes_per_second(), wire.clone(), LinkDirection::Down);
        let settling = futures::future::join(up.clone().keep_settling(), down.clone().keep_settling());
        let _settling = AbortOnDropHandle::new(tokio::spawn(async { _ = settling.await }));

        let (membership, role) =
            (Membership::Invited(config.invitation), Arc::new(Peers::new(endpoint.clone())));
        let mut setup = RunnerSetup::new(key, config.dir.clone(), catalog, membership, role);
        (setup.limits, setup.https) = (config.limits, https.clone());
        setup.is_key_chosen = is_key_chosen;
        (setup.up, setup.down) = (up.clone(), down.clone());
        #[cfg(feature = "lab")]
        (setup.fault_hooks = config.fault_hooks.inspect(|fault_hooks| fault_hooks.started(&up, &down)));
        Ok(Self {
            runner: Runner::start(setup).await.map_err(unusable)?,
            endpoint,
            https,
            proxies,
            wire,
            up,
            down,
            _settling,
        })
    }

    /// Its public key, by which the grid knows it.
    pub fn id(&self) -> NodeId {
        self.endpoint.id()
    }

    /// The runner inside it, which takes and runs the tasks.
    pub fn runner(&self) -> &Runner {
        &self.runner
    }

    /// The runner's status, but with all of the traffic, as the limits count it.
    pub fn status(&self) -> RunnerStatus {
        let (sent_bytes, received_bytes) = (self.wire.sent(), self.wire.received());
        RunnerStatus { sent_bytes, received_bytes, ..self.runner.status() }
    }

    /// Why its last try through a proxy failed, if it did.
    pub(crate) fn proxy_trouble(&self) -> Option<String> {
        self.proxies.trouble()
    }

    /// Makes its transfers wait once all its traffic has reached this count.
    pub(crate) fn allow_traffic_up_to(&self, bytes: Option<u64>) {
        self.wire.allow_up_to(bytes);
    }

    /// What strangers have sent since this was last called.
    pub(crate) fn take_junk_bytes(&self) -> i64 {
        self.endpoint.take_junk_bytes()
    }

    /// For putting questions to the coordinators.
    pub(crate) fn asker(&self) -> Asker {
        Asker::following(self.https.clone(), self.runner.coordinators())
    }

    /// Takes on new limits without leaving the grid.
    pub(crate) fn follow(&self, settings: &Settings) {
        self.runner.set_limits(settings.cores, settings.memory.0, settings.disk.0, settings.long_tasks);
        self.runner.set_kept_connections(settings.kept_connections.into());
        self.up.set_bytes_per_second(settings.upload.bytes_per_second());
        self.down.set_bytes_per_second(settings.download.bytes_per_second());
    }

    /// Keeps serving its outputs until the grid no longer needs them, and returns `true`. Returns `false` after
    /// `timeout`, or if it is offline.
    pub async fn hand_over(&self, timeout: Duration) -> bool {
        let is_offline = || self.runner.status().offline.is_some();
        let cut_off = async {
            loop {
                let was_offline = is_offline();
                tokio::time::sleep(OFFLINE_TIMEOUT).await;
                if was_offline && is_offline() {
                    break;
                }
            }
        };
        tokio::select! {
            () = self.runner.leave() => true,
            () = cut_off => false,
            () = tokio::time::sleep(timeout) => false,
        }
    }

    /// Stops, and tells its peers so.
    pub async fn close(self) -> Closed {
        let kernels = Box::pin(self.runner.stop());
        self.endpoint.close().await;
        Closed { traffic_bytes: self.wire.sent() + self.wire.received(), kernels }
    }
}

/// What is left of a [`Worker`] that has stopped.
pub struct Closed {
    /// All that it sent and received.
    pub traffic_bytes: u64,
    /// Ready once its last kernel has ended. Until then, no other worker in this process may use its folder.
    pub kernels: Pin<Box<dyn Future<Output = ()> + Send>>,
}

#[cfg(test)]
mod tests {
    use assay_protocol::Reach;

    use super::*;

    #[tokio::test]
    async fn a_worker_that_cannot_set_up_udp_does_without_unless_its_owner_chose_the_address() {
        let taken = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        let (network, key) =
            (assay_p2p::Config::at(taken.local_addr().unwrap()), SecretKey::from_bytes([1; 32]));
        assert_eq!(open_endpoint(&network, false, &key).unwrap().peer().reach, Reach::None);
        assert!(open_endpoint(&network, true, &key).is_err());
    }
}
