//! The socket that anybody can reach, and the threads that serve it.
//!
//! A crowd of workers can send more than a coordinator can read. When Raft shared their socket and their queue of
//! tasks, its heartbeats were lost among their handshakes. With no leader nobody was let in, so all went on
//! dialling, and the grid never came back. Now a crowd can delay only itself.

use assay_commitment::SecretKey;
use assay_net::Endpoint;
use tokio::runtime::{Builder, Handle};

use crate::threads::DedicatedRuntime;

/// On a sixth of a core these are done within about a second, which is what a runner first allows for a dial. At a
/// round trip of 100 ms they still let in 1,300 a second, which is all that a whole core can do.
const HANDSHAKES_MAX: usize = 128;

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
