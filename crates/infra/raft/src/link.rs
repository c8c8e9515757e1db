//! Raft's outgoing messages. The [`RecoveryState`] is checked before each message leaves and again when its reply
//! arrives, so a member that has been fenced gathers no more votes or acknowledgements.

use std::{fs::File, sync::Arc, time::Duration};

use bytes::Bytes;
use openraft::{
    RaftNetworkFactory, RaftNetworkV2,
    errors::{RPCError, ReplicationClosed, StreamingError, Unreachable},
    impls::EmptyNode,
    network::RPCOption,
    raft::{AppendEntriesRequest, AppendResult, SnapshotResponse, VoteRequest, VoteResponse},
};
use tokio::{io::AsyncReadExt, sync::watch};

use crate::{
    params::CALL_TIMEOUT,
    probes::Probes,
    recovery::{History, MemberId, RecoveryState},
    transport::Transport,
    types::{Snapshot, Types, Vote, entry_bytes},
    wire::{MESSAGE_BYTES, Reply, Request, SnapshotChunk},
};

/// The slowest link, disk or decoder that we wait for.
const BYTES_PER_SECOND_MIN: f64 = 500_000.0;

/// Gives openraft a [`RaftLink`] for each of the other members.
#[derive(Clone)]
pub struct RaftLinks {
    pub transport: Arc<dyn Transport>,
    pub recovery: watch::Receiver<RecoveryState>,
    pub applied: watch::Receiver<History>,
    pub probes: Arc<Probes>,
}

/// openraft's way to call one other member.
pub struct RaftLink {
    links: RaftLinks,
    to: MemberId,
}

impl RaftNetworkFactory<Types> for RaftLinks {
    type Network = RaftLink;

    async fn new_client(&mut self, target: u64, _: &EmptyNode) -> RaftLink {
        RaftLink { links: self.clone(), to: target as MemberId }
    }
}

impl RaftLink {
    async fn call(
        &self,
        request: Request,
        bytes: u64,
        allowed: impl Fn(&RecoveryState) -> bool,
    ) -> Result<Reply, Unreachable<Types>> {
        let check = || allowed(&self.links.recovery.borrow()).then_some(()).ok_or_else(refused);
        let timeout = CALL_TIMEOUT
            + self.links.probes.allowance_for(self.to)
            + Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND_MIN);
        check()?;
        let reply = self.links.transport.call(self.to, request, timeout).await;
        check()?;
        reply.map_err(|failure| Unreachable::new(&failure))
    }

    fn applied(&self) -> History {
        self.links.applied.borrow().clone()
    }

    async fn request_vote(
        &self,
        term: u64,
        request: Request,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        match self.call(request, 0, |recovery| recovery.may_campaign(term)).await? {
            Reply::Voted(response) => Ok(response),
            _ => Err(refused().into()),
        }
    }

    async fn send_file(&self, vote: Vote, file: File) -> Result<SnapshotResponse<Types>, Unreachable<Types>> {
        let mut file = tokio::fs::File::from_std(file);
        let (transfer, mut offset) = (rand::random(), 0);
        loop {
            let mut bytes = Vec::with_capacity(MESSAGE_BYTES);
            let read = (&mut file).take(MESSAGE_BYTES as u64).read_to_end(&mut bytes).await;
            let length = read.map_err(|error| Unreachable::new(&error))? as u64;
            let applied = if length == 0 { self.applied() } else { History::default() };
            let chunk = Request::Snapshot(SnapshotChunk {
                vote,
                transfer,
                offset,
                bytes: Bytes::from(bytes),
                applied,
            });
            // The last chunk is answered only once the whole file is installed.
            let work = if length == 0 { offset } else { length };
            match self.call(chunk, work, |recovery| recovery.may_replicate(vote.leader_id.term)).await? {
                Reply::ChunkSaved => offset += length,
                Reply::Installed(response) => return Ok(response),
                _ => return Err(refused()),
            }
        }
    }
}

fn refused() -> Unreachable<Types> {
    Unreachable::from_string("one of the two members is rejoining")
}

impl RaftNetworkV2<Types> for RaftLink {
    type SnapshotData = File;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        let term = request.vote.leader_id.term;
        let bytes = request.entries.iter().map(entry_bytes).sum::<usize>() as u64;
        match self.call(Request::Append(request), bytes, |recovery| recovery.may_replicate(term)).await? {
            Reply::Appended(result) => Ok(result.into()),
            _ => Err(refused().into()),
        }
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        let recovery_vote = self.links.recovery.borrow().token_for(self.to);
        self.request_vote(
            request.vote.leader_id.term,
            Request::Vote { request, applied: self.applied(), recovery_vote },
        )
        .await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.request_vote(request.vote.leader_id.term, Request::PreVote(request, self.applied())).await
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        tokio::select! {
            sent = self.send_file(vote, snapshot.snapshot) => Ok(sent?),
            closed = cancel => Err(closed.into()),
        }
    }
}
