//! Carries the store's streams between notaries. Only the roster's notaries are admitted.
//!
//! Large objects go through a [tunnel](Tunnels) to the other notary's HTTP port, which takes less than half of QUIC's
//! CPU. Everything else goes over QUIC. So do large objects where no tunnel can be made, as behind an HTTP proxy.

use std::{
    collections::BTreeMap,
    io,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use assay_commitment::{NodeId, SecretKey};
use assay_net::{Connection, ConnectionPool, Endpoint, Tunnel, Tunnels};
use assay_protocol::{Member, Roster};
use assay_store::{Dial, Duplex, Store};
use axum::http::Uri;
use futures::future::BoxFuture;
use tokio::{net::TcpStream, task::JoinSet};

const ALPN: &[u8] = b"assay/store";
/// A notary needs one. The rest is room for the dead connections that restarts leave behind.
const CONNECTIONS_PER_NOTARY_MAX: usize = 16;
/// The connection's window is the sum of all its streams' windows, so that a stalled stream never holds up the rest.
const WINDOW_BYTES: u32 = 256 << 20;
/// After a tunnel could not be made, QUIC is used for this long, since each new try may delay a save by two seconds.
const TUNNEL_RETRY_AFTER: Duration = Duration::from_secs(60);

/// The store's way of reaching the other notaries.
pub(crate) struct StoreLinks {
    pool: ConnectionPool,
    tunnels: Tunnels,
    notaries: BTreeMap<NodeId, Member>,
    /// The QUIC connection that was last used for each notary. Its window has been raised.
    in_use: Mutex<BTreeMap<NodeId, Connection>>,
    /// When a tunnel to each notary last failed.
    tunnel_failed: Mutex<BTreeMap<NodeId, Instant>>,
}

impl StoreLinks {
    pub fn new(endpoint: &Endpoint, key: &SecretKey, roster: &Roster) -> Self {
        let notaries: BTreeMap<_, _> =
            roster.notaries.iter().map(|member| (member.peer.id, member.clone())).collect();
        let (pool, tunnels) =
            (ConnectionPool::new(endpoint.clone(), ALPN), Tunnels::new(key, notaries.keys().copied()));
        Self { pool, tunnels, notaries, in_use: Mutex::default(), tunnel_failed: Mutex::default() }
    }

    /// A new tunnel to `notary`, or `None` if QUIC must be used.
    async fn tunnel(&self, notary: NodeId) -> Option<Tunnel> {
        if self
            .tunnel_failed
            .lock()
            .unwrap()
            .get(&notary)
            .is_some_and(|when| when.elapsed() < TUNNEL_RETRY_AFTER)
        {
            return None;
        }
        let dialled = self.tunnels.dial(notary, socket_of(&self.notaries[&notary].url)?).await;
        if let Err(error) = &dialled {
            tracing::info!(%notary, %error, "no tunnel to a notary's HTTP port; using QUIC for a while");
            self.tunnel_failed.lock().unwrap().insert(notary, Instant::now());
        }
        dialled.ok()
    }

    /// Answers the store's requests on a connection that the HTTP server has recognised as a tunnel.
    pub async fn answer_tunnel(self: Arc<Self>, socket: TcpStream, store: Arc<Store>) {
        if let Ok(tunnel) = self.tunnels.accept(socket).await {
            store.answer(tunnel).await.ok();
        }
    }
}

/// The `HOST:PORT` of a notary's URL.
fn socket_of(url: &str) -> Option<String> {
    let url: Uri = url.parse().ok()?;
    let usual_port = if url.scheme_str()? == "https" { 443 } else { 80 };
    Some(format!("{}:{}", url.host()?, url.port_u16().unwrap_or(usual_port)))
}

impl Dial for StoreLinks {
    fn dial(&self, notary: NodeId) -> BoxFuture<'_, io::Result<Box<dyn Duplex>>> {
        Box::pin(async move {
            let connection =
                self.pool.connection(&self.notaries[&notary].peer).await.map_err(io::Error::other)?;
            if self.in_use.lock().unwrap().insert(notary, connection.clone()).as_ref() != Some(&connection) {
                connection.set_receive_window(WINDOW_BYTES);
            }
            let (send, receive) = connection.open().await.map_err(io::Error::other)?;
            Ok(Box::new(tokio::io::join(receive, send)) as _)
        })
    }

    fn dial_for_bulk(&self, notary: NodeId) -> BoxFuture<'_, io::Result<Box<dyn Duplex>>> {
        Box::pin(async move {
            match self.tunnel(notary).await {
                Some(tunnel) => Ok(Box::new(tunnel) as _),
                None => self.dial(notary).await,
            }
        })
    }

    fn start_afresh(&self, notary: NodeId) {
        if let Some(connection) = self.in_use.lock().unwrap().remove(&notary) {
            self.pool.forget(&connection);
        }
    }
}

/// Listens at once, and answers the other notaries for as long as the future is polled.
pub(crate) fn serve(
    endpoint: &Endpoint,
    roster: &Roster,
    store: Arc<Store>,
) -> impl Future<Output = ()> + use<> {
    let (roster, connections_max) = (roster.clone(), CONNECTIONS_PER_NOTARY_MAX * roster.notaries.len());
    let listener = endpoint.listen_to(ALPN, connections_max, move |id| roster.is_notary(id));
    listener.serve(move |connection| answer(connection, store.clone()))
}

async fn answer(connection: Connection, store: Arc<Store>) {
    connection.set_receive_window(WINDOW_BYTES);
    let mut requests = JoinSet::new();
    while let Ok((send, receive)) = connection.accept().await {
        let store = store.clone();
        requests.spawn(async move { store.answer(tokio::io::join(receive, send)).await });
        while requests.try_join_next().is_some() {}
    }
}

#[cfg(test)]
mod tests {
    use assay_commitment::Piece;
    use assay_dataflow::JobId;
    use assay_https::Server;
    use assay_net::{Config, TUNNEL_MAGIC_BYTE};
    use assay_store::Kind;

    use super::*;

    /// Saves a large object on two notaries, which can reach each other in just one way.
    async fn save_a_part(is_tunnelled: bool) -> Result<(), assay_store::Error> {
        let (dir, mut nodes, mut notaries) = (tempfile::tempdir().unwrap(), Vec::new(), Vec::new());
        for key in [1, 2].map(|seed| SecretKey::from_bytes([seed; 32])) {
            let endpoint = Endpoint::bind(&Config::loopback(), &key).await.unwrap();
            let server = Server::bind(([127, 0, 0, 1], 0).into(), None).await.unwrap();
            let url = format!("https://{}", server.address().unwrap());
            notaries.push(Member { name: String::new(), peer: endpoint.peer(), url });
            nodes.push((key, endpoint, server));
        }
        let ids: Vec<_> = notaries.iter().map(|member| member.peer.id).collect();
        let (roster, mut stores) = (Roster::new(ids[0], None, vec![], notaries), Vec::new());
        for (key, endpoint, mut server) in nodes {
            let links = Arc::new(StoreLinks::new(&endpoint, &key, &roster));
            let store =
                Store::on_disks(&dir.path().join(key.id().to_string()), key.id(), &ids, links.clone());
            let store = Arc::new(store.unwrap());
            stores.push(store.clone());
            if is_tunnelled {
                server = server.share_port(TUNNEL_MAGIC_BYTE, move |socket| {
                    links.clone().answer_tunnel(socket, store.clone())
                });
            } else {
                tokio::spawn(serve(&endpoint, &roster, store));
            }
            tokio::spawn(server.serve(axum::Router::new()));
        }
        stores[0].save(JobId(1), Kind::Input, &Piece::from_bytes(vec![7; 3 << 20])).await
    }

    #[tokio::test]
    async fn large_objects_take_a_tunnel_or_else_quic() {
        assert_eq!(save_a_part(true).await, Ok(()));
        assert_eq!(save_a_part(false).await, Ok(()));
    }
}
