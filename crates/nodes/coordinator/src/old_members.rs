//! Turning away coordinators of releases before 0.2.0, whose log and snapshots are in another format.
//!
//! They use another ALPN name for Raft, so they cannot join by mistake. But a failed handshake explains nothing, so
//! this listens under the old name, only to say what is wrong.

use std::{sync::Arc, time::Duration};

use assay_net::Endpoint;

use crate::shared::Shared;

const OLD_ALPN: &[u8] = b"assay/replica/1";
const CONNECTIONS_MAX: usize = 16;
const WHY: &str = "it runs a release before 0.2.0, which cannot work with this one: found the grid again";
/// They dial many times a second.
const COMPLAIN_EVERY: Duration = Duration::from_secs(10);

pub(crate) async fn refuse(shared: Arc<Shared>, raft_endpoint: Endpoint) {
    let roster = shared.config.roster.clone();
    let mut callers = raft_endpoint.listen_to(OLD_ALPN, CONNECTIONS_MAX, move |id| roster.is_coordinator(id));
    while let Some(connection) = callers.accept().await {
        tracing::error!(coordinator = %connection.remote(), "refusing a coordinator, because {WHY}");
        connection.close(WHY);
        tokio::time::sleep(COMPLAIN_EVERY).await;
    }
}
