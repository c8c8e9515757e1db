//! The real transport: an HTTPS request for each call, between members that know each other's keys.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use assay_commitment::{NodeId, SecretKey};
use assay_https::{Caller, Client, ClientOptions, Error, OwnIncarnation, Postcard, incarnation_of, only_for};
use assay_protocol::Peer;
use axum::{
    Router,
    extract::DefaultBodyLimit,
    http::{HeaderMap, StatusCode},
    routing::{MethodRouter, post},
};
use futures::future::BoxFuture;
use serde::{Deserialize, Serialize};
use tokio_util::{sync::CancellationToken, task::TaskTracker};

use crate::{
    RaftMember, StateMachine,
    node::RaftNode,
    params::OLD_MEMBER_WARNING_INTERVAL,
    recovery::MemberId,
    transport::{CallFailure, Transport},
    wire::{FRAME_BYTES_MAX, Reply, Request},
};

const PATH: &str = "/raft/4";
/// Where release 0.3.0 calls. It cannot follow this release, and neither may misread the other.
const EARLIER_PATHS: [&str; 2] = ["/raft", "/raft/3"];
const READ_BUFFER_BYTES: usize = 64 << 10;

/// The [`Transport`] of a real cluster.
pub struct Https {
    client: Client,
    member_id: MemberId,
    members: BTreeMap<MemberId, Peer>,
}

/// A request, with what its sender takes the two ends to be.
#[derive(Serialize, Deserialize)]
struct Envelope {
    /// The member ids of sender and receiver, as the sender lists them. Members that disagreed could vote twice.
    route: (MemberId, MemberId),
    request: Request,
}

impl Https {
    pub fn new(
        key: &SecretKey,
        member_id: MemberId,
        listed: Vec<RaftMember>,
        incarnation: OwnIncarnation,
    ) -> Self {
        let options = ClientOptions { read_buffer_bytes: READ_BUFFER_BYTES, ..ClientOptions::default() };
        let members = listed.into_iter().map(|member| (member.member_id, member.peer)).collect();
        Self { client: Client::new(key, options).in_incarnation(incarnation), member_id, members }
    }

    /// The route that answers the other members, and nobody else, until `stop`.
    pub fn routes<M: StateMachine>(
        self: Arc<Self>,
        node: Arc<RaftNode<M>>,
        tasks: TaskTracker,
        stop: CancellationToken,
    ) -> Router {
        let members = self.clone();
        let answer =
            async move |caller: Caller, headers: HeaderMap, Postcard(Envelope { route, request })| {
                let from = self.member_with(caller.id).ok_or(StatusCode::FORBIDDEN)?;
                if route != (from, self.member_id) {
                    tracing::warn!(from, "a member gives the members other ids; make the lists the same");
                    return Ok(Postcard(Reply::Refused));
                }
                // In a task of its own, so that a caller who hangs up cannot stop it halfway.
                let serving = tasks.spawn(stop.run_until_cancelled_owned(async move {
                    node.serve_member(from, incarnation_of(&headers), request).await
                }));
                serving.await.ok().flatten().map(Postcard).ok_or(StatusCode::SERVICE_UNAVAILABLE)
            };
        let route = post(answer).layer(DefaultBodyLimit::max(FRAME_BYTES_MAX));
        let refuse = |routes: Router, path| routes.route(path, refuse_old_member());
        let routes = EARLIER_PATHS.into_iter().fold(Router::new().route(PATH, route), refuse);
        only_for(move |key| members.member_with(key).is_some(), routes)
    }

    fn member_with(&self, key: NodeId) -> Option<MemberId> {
        self.members.iter().find(|(_, peer)| peer.id == key).map(|(&member_id, _)| member_id)
    }

    async fn exchange(&self, to: MemberId, request: Request) -> Result<Reply, CallFailure> {
        let peer = self.members.get(&to).ok_or(CallFailure::NotSent)?;
        let envelope = Envelope { route: (self.member_id, to), request };
        self.client.call(peer, PATH, &envelope, FRAME_BYTES_MAX).await.map_err(|error| {
            tracing::debug!(to, %error, "a call to a member failed");
            match error {
                Error::Unreachable { .. } => CallFailure::NotSent,
                _ => CallFailure::NoReply,
            }
        })
    }
}

fn refuse_old_member() -> MethodRouter {
    const WHY: &str = "a coordinator still runs an earlier release of assay, which does not mix with this one: upgrade every host";
    let warned = Arc::new(Mutex::new(None::<Instant>));
    post(async move |caller: Caller| {
        let mut warned = warned.lock().unwrap();
        if warned.is_none_or(|at| at.elapsed() >= OLD_MEMBER_WARNING_INTERVAL) {
            *warned = Some(Instant::now());
            tracing::error!(host = %caller.address.ip(), "{WHY}");
        }
        (StatusCode::UPGRADE_REQUIRED, WHY)
    })
}

impl Transport for Https {
    fn call(
        &self,
        to: MemberId,
        request: Request,
        timeout: Duration,
    ) -> BoxFuture<'_, Result<Reply, CallFailure>> {
        let reply = tokio::time::timeout(timeout, self.exchange(to, request));
        Box::pin(async { reply.await.unwrap_or(Err(CallFailure::NoReply)) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn raft_keeps_its_released_format() {
        use crate::types::{Entry, LogId, SnapshotMeta, Vote};
        use assay_schema::{Schema, VersionedBy};
        Schema::default()
            .with::<Envelope>("request")
            .with::<Reply>("reply")
            .check("raft", VersionedBy::Format);
        Schema::default()
            .with::<Entry>("entry")
            .with::<Vote>("vote")
            .with::<LogId>("purged")
            .with::<SnapshotMeta>("snapshot-header")
            .check("raft-files", VersionedBy::Format);
    }
}
