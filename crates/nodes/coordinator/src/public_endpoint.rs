//! The socket that anybody can reach, and the threads that serve it.
//!
//! Thousands of workers that reconnect at once can send more than a coordinator can read. If Raft shared their socket
//! and their queue of tasks, its heartbeats would be lost among their handshakes. With no leader no worker is admitted,
//! so all would go on dialling, and the grid would never recover. With a socket and threads of their own, they can
//! delay only each other.

use assay_commitment::SecretKey;
use assay_net::Endpoint;
use tokio::runtime::{Builder, Handle};

use crate::threads::DedicatedRuntime;

/// Even on a sixth of a core, this many handshakes finish within about a second, which is what a runner first allows
/// for a dial. At a round trip of 100 ms they still admit 1,300 runners a second, which is all that a whole core can
/// do.
const HANDSHAKES_MAX: usize = 128;

/// The endpoint for workers, notaries and the relay, with the runtime that all its tasks run on.
pub(crate) struct PublicEndpoint {
    pub endpoint: Endpoint,
    threads: DedicatedRuntime,
}

impl PublicEndpoint {
    pub async fn open(config: assay_net::Config, key: SecretKey) -> anyhow::Result<Self> {
        let config = assay_net::Config { handshakes_max: HANDSHAKES_MAX, ..config };
        let threads = DedicatedRuntime::start(Builder::new_multi_thread().thread_name("public"))?;
        // An endpoint's tasks run on the runtime that bound it.
        let endpoint = threads.handle().spawn(async move { Endpoint::bind(&config, &key).await }).await??;
        Ok(Self { endpoint, threads })
    }

    pub fn threads(&self) -> &Handle {
        self.threads.handle()
    }
}
