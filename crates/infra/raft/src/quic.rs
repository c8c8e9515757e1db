//! The real transport: a QUIC connection to each member, and a stream for each request.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
    time::Duration,
};

use assay_net::{Connection, ConnectionPool, Endpoint, read_frame, serve_requests, write_frame};
use assay_protocol::Peer;
use futures::future::BoxFuture;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout_at};
use tokio_util::sync::CancellationToken;

use crate::{
    StateMachine,
    node::RaftNode,
    recovery::MemberId,
    transport::{CallFailure, Transport},
    types::MEMBERS_MAX,
    wire::{FRAME_BYTES_MAX, Reply, Request},
};

const ALPN: &[u8] = b"assay/replica/2";
/// QUIC backs off between attempts, so a fresh dial finds a peer that has come back sooner than an old one.
const DIAL_TIMEOUT: Duration = Duration::from_secs(1);
/// Connections that a member has given up linger until they time out, at one a second for 15 s.
const CONNECTIONS_MAX: usize = MEMBERS_MAX * 32;

/// The [`Transport`] of a real cluster.
pub struct Quic {
    pool: ConnectionPool,
    member_id: MemberId,
    boot: u64,
    members: BTreeMap<MemberId, Remote>,
}

/// Another member, as this one reaches it.
struct Remote {
    peer: Peer,
    process: Mutex<Incarnation>,
}

/// The process that a member runs as. When a message shows that it has restarted, calls to the old process end at once,
/// and not when QUIC gives up.
#[derive(Default)]
struct Incarnation {
    boot: Option<u64>,
    connection: Option<Connection>,
    gone: CancellationToken,
}

/// A request or a reply, with what identifies its sender.
#[derive(Serialize, Deserialize)]
struct Envelope<T> {
    /// A random number that the sender drew when it started.
    boot: u64,
    /// The member ids of sender and receiver, as the sender lists them. Members that disagreed could vote twice.
    route: (MemberId, MemberId),
    body: T,
}

impl Quic {
    pub fn new(endpoint: &Endpoint, member_id: MemberId, listed: Vec<crate::RaftMember>) -> Self {
        let member =
            |it: crate::RaftMember| (it.member_id, Remote { peer: it.peer, process: Mutex::default() });
        let members = listed.into_iter().map(member).collect();
        Self { pool: ConnectionPool::new(endpoint.clone(), ALPN), member_id, boot: rand::random(), members }
    }

    /// Starts listening now. The future answers the other members, and nobody else, until it is dropped.
    pub fn serve<M: StateMachine>(
        self: Arc<Self>,
        endpoint: &Endpoint,
        node: Arc<RaftNode<M>>,
    ) -> impl Future<Output = ()> + use<M> {
        let ids: Vec<_> = self.members.values().map(|member| member.peer.id).collect();
        let listener = endpoint.listen_to(ALPN, CONNECTIONS_MAX, move |id| ids.contains(&id));
        listener.serve(move |connection| {
            let from = self.members.iter().find(|(_, member)| member.peer.id == connection.remote());
            let (&from, _) = from.expect("only members are admitted");
            let (quic, node) = (self.clone(), node.clone());
            serve_requests(connection, FRAME_BYTES_MAX, move |request| quic.answer(node, from, request))
        })
    }

    async fn answer<M: StateMachine>(
        self: Arc<Self>,
        node: Arc<RaftNode<M>>,
        from: MemberId,
        request: Envelope<Request>,
    ) -> Envelope<Reply> {
        self.heard(from, request.boot);
        let body = if request.route == (from, self.member_id) {
            node.serve(request.body).await
        } else {
            tracing::warn!(from, "a member gives the members other ids; make the lists the same");
            Reply::Refused
        };
        self.envelope(from, body)
    }

    fn envelope<T>(&self, to: MemberId, body: T) -> Envelope<T> {
        Envelope { boot: self.boot, route: (self.member_id, to), body }
    }

    fn heard(&self, from: MemberId, boot: u64) {
        let mut process = self.members[&from].process.lock().unwrap();
        if process.boot.replace(boot).is_some_and(|known| known != boot) {
            process.connection.take().inspect(|connection| self.pool.forget(connection));
            std::mem::take(&mut process.gone).cancel();
        }
    }

    async fn exchange(
        &self,
        to: MemberId,
        request: Request,
        deadline: Instant,
    ) -> Result<Reply, CallFailure> {
        let member = self.members.get(&to).ok_or(CallFailure::NotSent)?;
        let gone = member.process.lock().unwrap().gone.clone();
        let dial = self.pool.connection(&member.peer);
        let connection = within(deadline.min(Instant::now() + DIAL_TIMEOUT), &gone, dial).await;
        let connection = connection.ok_or(CallFailure::NotSent)?;
        member.process.lock().unwrap().connection = Some(connection.clone());

        let reply = within(deadline, &gone, async {
            let (mut send, mut receive) = connection.open().await?;
            write_frame(&mut send, &self.envelope(to, request)).await?;
            drop(send);
            read_frame::<Envelope<Reply>>(&mut receive, FRAME_BYTES_MAX).await
        });
        let Some(reply) = reply.await else {
            self.pool.forget(&connection);
            return Err(CallFailure::NoReply);
        };
        self.heard(to, reply.boot);
        Ok(reply.body)
    }
}

impl Transport for Quic {
    fn call(
        &self,
        to: MemberId,
        request: Request,
        timeout: Duration,
    ) -> BoxFuture<'_, Result<Reply, CallFailure>> {
        Box::pin(self.exchange(to, request, Instant::now() + timeout))
    }
}

async fn within<T>(
    deadline: Instant,
    gone: &CancellationToken,
    work: impl Future<Output = Result<T, assay_net::Error>>,
) -> Option<T> {
    let result = gone.run_until_cancelled(timeout_at(deadline, work)).await?.ok()?;
    result.inspect_err(|error| tracing::debug!(%error, "a call to a member failed")).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn raft_keeps_its_released_format() {
        use crate::types::{Entry, LogId, SnapshotMeta, Vote};
        use assay_schema::{Schema, VersionedBy};
        Schema::default()
            .with::<Envelope<Request>>("request")
            .with::<Envelope<Reply>>("reply")
            .with::<Entry>("entry")
            .with::<Vote>("vote")
            .with::<LogId>("purged")
            .with::<SnapshotMeta>("snapshot-header")
            .check("raft", VersionedBy::Format);
    }
}
