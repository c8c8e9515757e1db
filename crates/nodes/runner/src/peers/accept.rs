//! Answering other workers' requests, on the connections that they dial and on those that we do.
//!
//! Anybody can make a key and connect. So nothing after a request's fetch capability is read until that is verified, a
//! bad one closes the connection, and so does a short time without a first request.

use std::{io, sync::Arc};

use assay_https::Error;
use assay_liveness::LEASE;
use assay_p2p::{Connection, Listener, RecvStream, SendStream};
use tokio::{sync::mpsc, task::JoinSet, time::sleep};

use super::connections::{Connections, InUse};
use crate::{
    RunnerNode,
    transfer::{Credited, Reader, Reservation, Wants},
};

/// Dropping this future closes all connections.
pub async fn serve(
    node: &Arc<RunnerNode>,
    connections: &Connections,
    mut listener: Listener,
    dialled: &mut mpsc::UnboundedReceiver<Connection>,
) {
    let mut handlers = JoinSet::new();
    loop {
        let connection = tokio::select! {
            Some(connection) = listener.accept() => {
                #[cfg(feature = "lab")]
                node.fault_hooks.iter().for_each(|fault_hooks| fault_hooks.connected(connection.remote(), false));
                connections.add(&connection);
                connection
            }
            Some(connection) = dialled.recv() => connection,
            Some(_) = handlers.join_next() => continue,
        };
        handlers.spawn(Handler { node: node.clone(), connections: connections.clone(), connection }.run());
    }
}

/// Answers on one connection, which is listed until this is dropped.
struct Handler {
    node: Arc<RunnerNode>,
    connections: Connections,
    connection: Connection,
}

impl Handler {
    async fn run(self) {
        tokio::select! {
            Err(why) = self.accept_requests() => {
                tracing::debug!(peer = ?self.connection.remote(), %why, "a connection ended");
                self.connection.close(&why.to_string());
            }
            () = self.connection.closed() => {}
        }
    }

    async fn accept_requests(&self) -> Result<(), Error> {
        let Self { node, connections, connection } = self;
        let (quota, mut replies) = (node.quota(), JoinSet::new());
        loop {
            let (send, mut receive) = tokio::select! {
                biased;
                Some(_) = replies.join_next() => continue,
                stream = connection.accept() => stream?,
                () = sleep(LEASE / 2) => {
                    if connections.is_unused(connection) {
                        return Err(Error::Timeout(LEASE / 2));
                    }
                    continue;
                }
            };
            let request = async {
                let reader = Reader::admit(node.clone(), connection.remote(), &mut receive).await?;
                let in_use = connections.answer(connection, reader.capability().job);
                Ok((reader.read_wants(&mut receive, quota.clone()).await?, reader, in_use))
            };
            let (request, is_known) = (request.await, connection.is_vouched_for());
            match request {
                Ok((wants, reader, in_use)) => _ = replies.spawn(reply(in_use, reader, wants, send, receive)),
                // The caller changed its mind, which is no reason to break its other requests.
                Err(Error::Ended) if is_known => {}
                Err(Error::Broken(why)) if is_known && why.kind() != io::ErrorKind::PermissionDenied => {}
                Err(error) => return Err(error),
            }
        }
    }
}

impl Drop for Handler {
    fn drop(&mut self) {
        self.connections.remove(&self.connection);
    }
}

async fn reply(in_use: InUse, reader: Reader, wants: Wants, mut send: SendStream, credit: RecvStream) {
    let (hung_up, mut _in_flight) = (send.stopped(), None);
    // QUIC may keep as much as the reply has reserved, so the reservation lasts until the reader has all of it.
    let began = |buffer: &Arc<Reservation>| {
        _in_flight = Some((buffer.clone(), in_use.connection.widen_send_window(buffer.bytes())));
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
