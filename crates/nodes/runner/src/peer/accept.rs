//! Accepting requests on connections, whichever end dialled them.
//!
//! A request begins with a fetch capability. Nothing after that is read until the capability is found to be signed by
//! the grid, issued to the caller, and unexpired.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use assay_commitment::{NodeId, Signed};
use assay_net::{Error, Listener, RecvStream, TwoWay, decode, read_frame_bytes};
use assay_protocol::{FetchCapability, Roster};
use tokio::{
    sync::{Semaphore, mpsc},
    task::JoinSet,
    time::{MissedTickBehavior, interval, sleep, timeout},
};

use super::{
    buffer_pool::{BufferPool, ConnectionQuota},
    connections::{PeerConnections, SWEEP_EVERY},
    denied,
    send_buffer::SendBuffer,
    serve::IncomingRequest,
};
use crate::node::RunnerNode;

const CAPABILITY_BYTES_MAX: usize = 256;
/// How many verified capabilities a connection caches. A caller shows the same few again and again, and checking a
/// signature costs a third as much as serving a small request.
const CAPABILITIES_REMEMBERED: usize = 4;
/// Anybody can make a key and connect, so a caller that shows no capability in this time is disconnected.
const FIRST_REQUEST_TIMEOUT: Duration = Duration::from_secs(15);
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// As many as QUIC allows, but a caller can reset a stream and leave its answer being worked on.
const REQUESTS_PER_CONNECTION_MAX: usize = 128;
/// The state of the task that answers one.
const REQUEST_BYTES: usize = 3 << 10;
/// A table upload can take megabytes, unlike any other request, so further ones wait.
const TABLE_UPLOADS_PER_CONNECTION_MAX: usize = 2;

/// Serves peers for as long as the runner lives, on the connections that they dial and those that we do.
pub async fn serve(
    node: Arc<RunnerNode>,
    mut listener: Listener,
    mut dialled: mpsc::UnboundedReceiver<TwoWay>,
) {
    let (connections, mut serving) = (Arc::new(PeerConnections::new(&node.limits())), JoinSet::new());
    let [mut idle_checks, mut sweeps] = [node.limits().linger, SWEEP_EVERY].map(|period| {
        let mut ticks = interval(period);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        ticks
    });
    loop {
        let two_way = tokio::select! {
            accepted = listener.accept() => match accepted {
                Some(connection) => TwoWay::accepted(connection),
                None => return,
            },
            Some(two_way) = dialled.recv() => two_way,
            Some(_) = serving.join_next() => continue,
            _ = sweeps.tick(), if !serving.is_empty() => {
                let roster = node.roster();
                connections.sweep(|caller| roster.is_notary(caller));
                continue;
            }
            _ = idle_checks.tick() => {
                node.peers.pool.forget_idle(node.limits().linger);
                continue;
            }
        };
        #[cfg(feature = "lab")]
        if let Some(fault_hooks) = &node.fault_hooks {
            fault_hooks.connected(two_way.connection.remote(), two_way.was_dialled);
        }
        serving.spawn(serve_connection(node.clone(), connections.clone(), two_way));
    }
}

async fn serve_connection(node: Arc<RunnerNode>, connections: Arc<PeerConnections>, two_way: TwoWay) {
    let connection = &two_way.connection;
    let quota = connections.register(&two_way);
    let ended = tokio::select! {
        ended = accept_requests(node, &two_way, quota) => ended,
        () = connection.closed() => Ok(()),
    };
    if let Err(why) = ended {
        tracing::debug!(caller = ?connection.remote(), %why, "a connection ended");
        connection.close(&why.to_string());
    }
    connections.unregister(connection);
}

async fn accept_requests(
    node: Arc<RunnerNode>,
    two_way: &TwoWay,
    quota: Arc<ConnectionQuota>,
) -> Result<(), Error> {
    let (connection, caller) = (&two_way.connection, two_way.connection.remote());
    // The first welcome says who the notaries are, and what time it is.
    if !node.roster().is_notary(caller) {
        let mut session_state = node.session_state.subscribe();
        let welcomed = timeout(FIRST_REQUEST_TIMEOUT, session_state.wait_for(|it| it.time().is_some())).await;
        welcomed.map(drop).map_err(|_| denied("this node has not reached a coordinator yet"))?;
    }
    // Notaries are trusted, and their seals must not wait for room that workers have taken.
    let quota = if node.roster().is_notary(caller) { BufferPool::new(u64::MAX).quota() } else { quota };
    let table_uploads = Arc::new(Semaphore::new(TABLE_UPLOADS_PER_CONNECTION_MAX));
    let (mut requests, mut capabilities) = (JoinSet::new(), GoodCapabilities::default());
    let mut is_unauthorized = !two_way.was_dialled;
    loop {
        let wait_max = if is_unauthorized { FIRST_REQUEST_TIMEOUT } else { IDLE_TIMEOUT };
        // The end that dialled decides when to close an unused connection. The other end only sets a limit on that.
        let idle = async {
            if !two_way.was_dialled {
                sleep(wait_max).await;
            }
            two_way.unused().await;
        };
        let (send, mut receive) = tokio::select! {
            biased;
            Some(_) = requests.join_next() => continue,
            stream = connection.accept(), if requests.len() < REQUESTS_PER_CONNECTION_MAX => stream?,
            () = idle, if requests.is_empty() => return Ok(()),
        };
        let capability = match read_capability(&node, two_way, &mut receive, wait_max).await {
            // The caller changed its mind, which is no reason to break its other requests.
            Err(Error::Ended | Error::Broken(_)) if !is_unauthorized => continue,
            capability => capability?,
        };
        let roster = node.roster();
        let is_notary = roster.is_notary(caller);
        if !is_notary && !capabilities.check(&capability, &roster, caller) {
            return Err(denied("that is not your capability from this grid").into());
        }
        if !is_notary && node.session_state.borrow().time().is_none_or(|time| capability.body.expires < time)
        {
            return Err(denied("your capability has expired").into());
        }
        is_unauthorized = false;
        // Our own requests may use this connection too, unless either end is a notary. A notary's requests must not
        // wait behind parts that a worker is reading slowly.
        if !is_notary && node.notary_service().is_none() {
            node.peers.pool.adopt(two_way);
        }
        let (node, connection, quota) = (node.clone(), connection.clone(), quota.clone());
        let (reservation, send) = (quota.reserve(REQUEST_BYTES).await, SendBuffer::new(send));
        let request = IncomingRequest { node, connection, quota, is_notary, capability: capability.body };
        let answer = request.answer(send, receive, table_uploads.clone(), reservation);
        debug_assert!(size_of_val(&answer) <= REQUEST_BYTES, "a request takes {}", size_of_val(&answer));
        requests.spawn(answer);
    }
}

async fn read_capability(
    node: &RunnerNode,
    two_way: &TwoWay,
    from: &mut RecvStream,
    wait_max: Duration,
) -> Result<Signed<FetchCapability>, Error> {
    let frame = timeout(wait_max, read_frame_bytes(from, CAPABILITY_BYTES_MAX)).await;
    let frame = frame.map_err(|_| Error::Timeout(wait_max))??;
    node.pay_for_reading(&two_way.connection, frame.len()).await;
    decode(&frame)
}

/// The last few capabilities that were verified on one connection.
#[derive(Default)]
struct GoodCapabilities(VecDeque<Signed<FetchCapability>>);

impl GoodCapabilities {
    fn check(&mut self, capability: &Signed<FetchCapability>, roster: &Roster, caller: NodeId) -> bool {
        if self.0.contains(capability) {
            return true;
        }
        let is_good =
            roster.verify_fetch_capability(capability).is_ok_and(|capability| capability.bearer == caller);
        if is_good {
            self.0.truncate(CAPABILITIES_REMEMBERED - 1);
            self.0.push_front(capability.clone());
        }
        is_good
    }
}
