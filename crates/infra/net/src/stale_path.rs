//! Dialling a peer that has restarted at another address.
//!
//! iroh selects one path for each key, and sends new handshakes down that path alone. It forgets the selection only
//! when the last connection to that key closes. A crashed peer closes nothing, and once restarted it soon connects to
//! us, so there is never a moment with no connection. Our dials would then go to the old address for ever.
//!
//! So when a dial stalls while the selected path is silent and leads to none of the peer's present addresses, we close
//! every connection to that peer.

use std::{
    collections::BTreeMap,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use assay_commitment::NodeId;
use assay_protocol::Peer;
use iroh::{TransportAddr, endpoint::WeakConnectionHandle};

use crate::Connection;

/// A live peer answers a handshake sooner. QUIC's third try, at 0.9 s, then goes to the new address.
const STALE_AFTER: Duration = Duration::from_millis(750);

/// Every open connection of an endpoint, whoever dialled it.
#[derive(Default)]
pub(crate) struct OpenConnections {
    handles: Mutex<BTreeMap<(NodeId, usize), WeakConnectionHandle>>,
    datagrams_sent_by_closed: AtomicU64,
}

impl OpenConnections {
    /// Records a connection until it closes, which is when the returned future ends.
    pub fn track(self: Arc<Self>, connection: &Connection) -> impl Future<Output = ()> + use<> {
        let (key, handle) =
            ((connection.remote(), connection.quic.stable_id()), connection.quic.weak_handle());
        self.handles.lock().unwrap().insert(key, handle.clone());
        async move {
            let datagrams = handle.closed().await.map_or(0, |closed| closed.stats.udp_tx.datagrams);
            let mut handles = self.handles.lock().unwrap();
            handles.remove(&key);
            self.datagrams_sent_by_closed.fetch_add(datagrams, Relaxed);
        }
    }

    /// The UDP datagrams sent by all of this endpoint's connections, open or closed.
    pub fn datagrams_sent(&self) -> u64 {
        let handles = self.handles.lock().unwrap();
        let open = handles.values().filter_map(WeakConnectionHandle::upgrade);
        let by_open: u64 = open.map(|connection| connection.stats().udp_tx.datagrams).sum();
        by_open + self.datagrams_sent_by_closed.load(Relaxed)
    }

    /// Runs beside a dial to `peer`, and closes every connection to it if the selected path turns out to be stale. Live
    /// connections go too, since any one of them keeps iroh's selection in force. Their users dial again.
    pub async fn close_stale_paths(&self, peer: &Peer) {
        let before = self.on_other_paths(peer);
        tokio::time::sleep(STALE_AFTER).await;
        if self.on_other_paths(peer).iter().any(|seen| before.contains(seen)) {
            self.to(peer.id).iter().for_each(|connection| connection.close("the peer has moved"));
        }
    }

    /// The connections to `peer` that show a selected path to none of its addresses. Each is given as its id, and the
    /// number of datagrams that it has received. An entry that does not change over time means that the path is silent.
    fn on_other_paths(&self, peer: &Peer) -> Vec<(usize, u64)> {
        let received_elsewhere = |Connection { quic: connection, .. }| {
            let paths = connection.paths();
            let received =
                match paths.iter().find(|path| path.is_selected()).as_ref().map(|path| path.remote_addr()) {
                    Some(TransportAddr::Ip(at)) if !peer.addresses.contains(at) => {
                        connection.stats().udp_rx.datagrams
                    }
                    Some(_) => return None,
                    // A connection that the restarted peer made. The selected path never opens on it.
                    None => 0,
                };
            Some((connection.stable_id(), received))
        };
        self.to(peer.id).into_iter().filter_map(received_elsewhere).collect()
    }

    /// The open connections with this peer.
    pub fn to(&self, peer: NodeId) -> Vec<Connection> {
        let open = self.handles.lock().unwrap();
        let handles = open.range((peer, 0)..=(peer, usize::MAX));
        handles.filter_map(|(_, handle)| handle.upgrade().map(Connection::new)).collect()
    }
}
