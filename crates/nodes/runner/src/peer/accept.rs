//! Taking requests from connections, whichever end dialled them.
//!
//! Nothing is read past the fetch capability until it is found to be the grid's, the caller's own, and still good.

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
    budget::{Account, Budget},
    connections::{PeerConnections, SWEEP_EVERY},
    refusal,
    send_buffer::SendBuffer,
    serve::Request,
};
use crate::node::Node;

const CAPABILITY_BYTES_MAX: usize = 256;
/// A caller's attempts come back for piece after piece, and a signature costs a third as much as a small request.
const CAPABILITIES_REMEMBERED: usize = 4;
/// Keys cost nothing, so a caller that shows no capability is soon shown out.
const STRANGER_STAY: Duration = Duration::from_secs(15);
const IDLE_STAY: Duration = Duration::from_secs(60);
/// As many as QUIC allows, but a caller can reset a stream and leave its answer being worked on.
const REQUESTS_PER_CONNECTION_MAX: usize = 128;
/// The state of the task that answers one.
const REQUEST_BYTES: usize = 3 << 10;
/// Only table uploads are long, so they wait their turn.
const TABLE_UPLOADS_PER_CONNECTION_MAX: usize = 2;

pub async fn serve(node: Arc<Node>, mut listener: Listener, mut dialled: mpsc::UnboundedReceiver<TwoWay>) {
    let (connections, mut serving) = (Arc::new(PeerConnections::new(&node.limits())), JoinSet::new());
    let [mut lingers, mut sweeps] = [node.limits().linger, SWEEP_EVERY].map(|period| {
        let mut ticks = interval(period);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        ticks
    });
    loop {
        let line = tokio::select! {
            accepted = listener.accept() => match accepted {
                Some(connection) => TwoWay::accepted(connection),
                None => return,
            },
            Some(line) = dialled.recv() => line,
            Some(_) = serving.join_next() => continue,
            _ = sweeps.tick(), if !serving.is_empty() => {
                let roster = node.roster();
                connections.sweep(|caller| roster.is_notary(caller));
                continue;
            }
            _ = lingers.tick() => {
                node.peers.pool.forget_idle(node.limits().linger);
                continue;
            }
        };
        #[cfg(feature = "lab")]
        if let Some(fault_hooks) = &node.fault_hooks {
            fault_hooks.connected(line.connection.remote(), line.was_dialled);
        }
        serving.spawn(accept(node.clone(), connections.clone(), line));
    }
}

async fn accept(node: Arc<Node>, connections: Arc<PeerConnections>, line: TwoWay) {
    let connection = &line.connection;
    let account = connections.arrive(&line);
    let ended = tokio::select! {
        ended = take_requests(node, &line, account) => ended,
        () = connection.closed() => Ok(()),
    };
    if let Err(why) = ended {
        tracing::debug!(caller = ?connection.remote(), %why, "a connection ended");
        connection.close(&why.to_string());
    }
    connections.depart(connection);
}

async fn take_requests(node: Arc<Node>, line: &TwoWay, account: Arc<Account>) -> Result<(), Error> {
    let (connection, caller) = (&line.connection, line.connection.remote());
    // The first welcome says who the notaries are, and what time it is.
    if !node.roster().is_notary(caller) {
        let mut session_state = node.session_state.subscribe();
        let welcomed =
            timeout(STRANGER_STAY, session_state.wait_for(|session_state| session_state.time().is_some()))
                .await;
        welcomed.map(drop).map_err(|_| refusal("this node has not reached a coordinator yet"))?;
    }
    // Notaries are trusted, and their seals must not wait for room that workers have taken.
    let account = if node.roster().is_notary(caller) { Budget::new(u64::MAX).account() } else { account };
    let table_uploads = Arc::new(Semaphore::new(TABLE_UPLOADS_PER_CONNECTION_MAX));
    let (mut requests, mut capabilities) = (JoinSet::new(), GoodCapabilities::default());
    let mut is_stranger = !line.was_dialled;
    loop {
        let patience = if is_stranger { STRANGER_STAY } else { IDLE_STAY };
        // Hanging up is the dialler's business. The other end only bounds how long it may take.
        let idle = async {
            if !line.was_dialled {
                sleep(patience).await;
            }
            line.unused().await;
        };
        let (send, mut receive) = tokio::select! {
            biased;
            Some(_) = requests.join_next() => continue,
            stream = connection.accept(), if requests.len() < REQUESTS_PER_CONNECTION_MAX => stream?,
            () = idle, if requests.is_empty() => return Ok(()),
        };
        let capability = match read_capability(&node, line, &mut receive, patience).await {
            // The caller changed its mind, which is no reason to break its other requests.
            Err(Error::Ended | Error::Broken(_)) if !is_stranger => continue,
            capability => capability?,
        };
        let roster = node.roster();
        let is_notary = roster.is_notary(caller);
        if !is_notary && !capabilities.check(&capability, &roster, caller) {
            return Err(refusal("that is not your capability from this grid").into());
        }
        if !is_notary && node.session_state.borrow().time().is_none_or(|time| capability.body.expires < time)
        {
            return Err(refusal("your capability has expired").into());
        }
        is_stranger = false;
        // A notary's requests must not wait behind parts that a worker reads slowly, so notaries share nothing.
        if !is_notary && node.notary_service().is_none() {
            node.peers.pool.adopt(line);
        }
        let (node, connection, account) = (node.clone(), connection.clone(), account.clone());
        let (room, send) = (account.reserve(REQUEST_BYTES).await, SendBuffer::new(send));
        let request = Request { node, connection, account, is_notary, capability: capability.body };
        let answer = request.answer(send, receive, table_uploads.clone(), room);
        debug_assert!(size_of_val(&answer) <= REQUEST_BYTES, "a request takes {}", size_of_val(&answer));
        requests.spawn(answer);
    }
}

async fn read_capability(
    node: &Node,
    line: &TwoWay,
    from: &mut RecvStream,
    patience: Duration,
) -> Result<Signed<FetchCapability>, Error> {
    let frame = timeout(patience, read_frame_bytes(from, CAPABILITY_BYTES_MAX)).await;
    let frame = frame.map_err(|_| Error::Timeout(patience))??;
    node.pay_for_reading(&line.connection, frame.len()).await;
    decode(&frame)
}

/// The last few that one connection's caller has shown.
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
