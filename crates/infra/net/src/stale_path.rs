//! Dialling a peer that has restarted at another address.
//!
//! iroh chooses one path for each key, sends new handshakes down it alone, and forgets the choice only when the
//! last connection to that key closes. A crashed peer closes nothing, and its successor soon connects to us, so
//! the successor could stay out of reach for good.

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
const SILENCE: Duration = Duration::from_millis(750);

/// Every open connection of an endpoint, whoever dialled it.
#[derive(Default)]
pub(crate) struct OpenConnections {
    handles: Mutex<BTreeMap<(NodeId, usize), WeakConnectionHandle>>,
    datagrams_sent_by_closed: AtomicU64,
}

impl OpenConnections {
    /// Lists a connection until the returned future ends, which is when it closes.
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

    /// By every connection that there has been.
    pub fn datagrams_sent(&self) -> u64 {
        let handles = self.handles.lock().unwrap();
        let open = handles.values().filter_map(WeakConnectionHandle::upgrade);
        let by_open: u64 = open.map(|connection| connection.stats().udp_tx.datagrams).sum();
        by_open + self.datagrams_sent_by_closed.load(Relaxed)
    }

    /// Runs beside a dial. If that is going down a silent path to some other address, closes every connection to
    /// the peer. Live ones go too, since any one of them keeps iroh's choice in force; their users dial again.
    pub async fn close_stale_paths(&self, peer: &Peer) {
        let before = self.astray(peer);
        tokio::time::sleep(SILENCE).await;
        if self.astray(peer).iter().any(|seen| before.contains(seen)) {
            self.to(peer.id).iter().for_each(|connection| connection.close("the peer has moved"));
        }
    }

    /// Connections which show that iroh's choice is none of the peer's addresses, with what that path has brought.
    fn astray(&self, peer: &Peer) -> Vec<(usize, u64)> {
        let heard_astray = |Connection { quic: connection, .. }| {
            let paths = connection.paths();
            let heard =
                match paths.iter().find(|path| path.is_selected()).as_ref().map(|path| path.remote_addr()) {
                    Some(TransportAddr::Ip(at)) if !peer.addresses.contains(at) => {
                        connection.stats().udp_rx.datagrams
                    }
                    Some(_) => return None,
                    // The successor's own connection, on which the chosen path never opens.
                    None => 0,
                };
            Some((connection.stable_id(), heard))
        };
        self.to(peer.id).into_iter().filter_map(heard_astray).collect()
    }

    fn to(&self, peer: NodeId) -> Vec<Connection> {
        let open = self.handles.lock().unwrap();
        let handles = open.range((peer, 0)..=(peer, usize::MAX));
        handles.filter_map(|(_, handle)| handle.upgrade().map(Connection::new)).collect()
    }
}
