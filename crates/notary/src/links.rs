//! Carries the store's streams between notaries. Only the roster's notaries are admitted.

use std::{
    collections::BTreeMap,
    io,
    sync::{Arc, Mutex},
};

use assay_commit::NodeId;
use assay_net::{Connection, Endpoint, Pool};
use assay_protocol::{Peer, Roster};
use assay_store::{Dial, Duplex, Store};
use futures::future::BoxFuture;
use tokio::task::JoinSet;

const ALPN: &[u8] = b"assay/store";
/// Room for those that a restarted notary leaves behind.
const CONNECTIONS_PER_NOTARY_MAX: usize = 16;
/// As much as all of a connection's streams may buffer, so that a stalled one never holds up the rest.
const WINDOW_BYTES: u32 = 256 << 20;

pub(crate) struct Links {
    pool: Pool,
    notaries: BTreeMap<NodeId, Peer>,
    in_use: Mutex<BTreeMap<NodeId, Connection>>,
}

impl Links {
    pub fn new(endpoint: &Endpoint, roster: &Roster) -> Self {
        let notaries = roster.notaries.iter().map(|member| (member.peer.id, member.peer.clone())).collect();
        Self { pool: Pool::new(endpoint.clone(), ALPN), notaries, in_use: Mutex::default() }
    }
}

impl Dial for Links {
    fn dial(&self, notary: NodeId) -> BoxFuture<'_, io::Result<Box<dyn Duplex>>> {
        Box::pin(async move {
            let connection = self.pool.connection(&self.notaries[&notary]).await.map_err(io::Error::other)?;
            if self.in_use.lock().unwrap().insert(notary, connection.clone()).as_ref() != Some(&connection) {
                connection.set_receive_window(WINDOW_BYTES);
            }
            let (send, receive) = connection.open().await.map_err(io::Error::other)?;
            Ok(Box::new(tokio::io::join(receive, send)) as _)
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
