//! Answering the workers that dial us.
//!
//! Anybody can make a key and connect. So nothing after a request's fetch capability is read until that is verified, a
//! bad one closes the connection, and so does a short time without a request.

use std::{
    collections::{HashMap, VecDeque},
    io,
    sync::{Arc, Mutex},
};

use assay_commitment::NodeId;
use assay_https::Error;
use assay_liveness::LEASE;
use assay_p2p::{Connection, Listener, RecvStream, SendStream};
use tokio::{task::JoinSet, time::sleep};

use crate::{
    RunnerNode,
    transfer::{Credited, Reader, Reservation, Wants},
};

/// A caller has one connection. It may also have older ones that are still finishing, or that it lost in a crash.
const CONNECTIONS_PER_CALLER_MAX: usize = 4;

/// Each caller's connections, oldest first.
type Callers = Mutex<HashMap<NodeId, VecDeque<Connection>>>;

pub async fn serve(node: Arc<RunnerNode>, listener: Listener) {
    let callers = Arc::new(Callers::default());
    listener.serve(|connection| serve_connection(node.clone(), callers.clone(), connection)).await;
}

async fn serve_connection(node: Arc<RunnerNode>, callers: Arc<Callers>, connection: Connection) {
    let caller = connection.remote();
    #[cfg(feature = "lab")]
    node.fault_hooks.iter().for_each(|fault_hooks| fault_hooks.connected(caller, false));
    {
        let mut callers = callers.lock().unwrap();
        let open = callers.entry(caller).or_default();
        open.push_back(connection.clone());
        if let Some(oldest) = open.iter().rev().nth(CONNECTIONS_PER_CALLER_MAX) {
            oldest.close("you have newer connections");
        }
    }
    tokio::select! {
        Err(why) = accept_requests(node, &connection) => {
            tracing::debug!(?caller, %why, "a connection ended");
            connection.close(&why.to_string());
        }
        () = connection.closed() => {}
    }
    let mut callers = callers.lock().unwrap();
    let open = callers.entry(caller).or_default();
    open.retain(|other| *other != connection);
    if open.is_empty() {
        callers.remove(&caller);
    }
}

async fn accept_requests(node: Arc<RunnerNode>, connection: &Connection) -> Result<(), Error> {
    let (quota, mut replies, mut is_known) = (node.quota(), JoinSet::new(), false);
    loop {
        let (send, mut receive) = tokio::select! {
            biased;
            Some(_) = replies.join_next() => continue,
            stream = connection.accept() => stream?,
            // The caller closes an unused connection much sooner.
            () = sleep(LEASE / 2), if replies.is_empty() => return Err(Error::Timeout(LEASE / 2)),
        };
        let request = async {
            let reader = Reader::admit(node.clone(), connection.remote(), &mut receive).await?;
            Ok((reader.read_wants(&mut receive, quota.clone()).await?, reader))
        };
        match request.await {
            Ok((wants, reader)) => {
                is_known = true;
                connection.vouch();
                replies.spawn(reply(connection.clone(), reader, wants, send, receive));
            }
            // The caller changed its mind, which is no reason to break its other requests.
            Err(Error::Ended) if is_known => {}
            Err(Error::Broken(why)) if is_known && why.kind() != io::ErrorKind::PermissionDenied => {}
            Err(error) => return Err(error),
        }
    }
}

async fn reply(
    connection: Connection,
    reader: Reader,
    wants: Wants,
    mut send: SendStream,
    credit: RecvStream,
) {
    let (hung_up, mut _in_flight) = (send.stopped(), None);
    // QUIC may keep as much as the reply has reserved, so the reservation lasts until the reader has all of it.
    let began = |buffer: &Arc<Reservation>| {
        _in_flight = Some((buffer.clone(), connection.widen_send_window(buffer.bytes())));
    };
    let sending = async {
        if reader.send(&wants, &mut Credited::new(&mut send, credit), began).await.is_ok()
            && send.finish().is_ok()
        {
            // The connection must stay open until the reader has all of the reply.
            std::future::pending().await
        }
    };
    tokio::select! {
        () = sending => {}
        _ = hung_up => {}
    }
}
