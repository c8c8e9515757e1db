//! Answers the messages of other members: Raft's own, and those of the [recovery protocol](crate::recovery).
//!
//! A member that has just booted may have an old disk, so what it answers depends on its [`RecoveryState`]:
//!
//! - While *fenced*, it answers only probes, reports, promises, and the vote request of a recovery quorum that includes it.
//! - Once it has a barrier it is *catching up*, and also takes entries and snapshots from leaders of the barrier's term or
//!   later. It does not vote yet.
//! - Once it has applied the barrier it is *active*, and answers everything.
//!
//! A running member can be fenced again, when too few are active to elect a leader. So for votes, entries and snapshots
//! the state is checked before the message reaches Raft and again before the reply leaves, and a member that has reported
//! itself fenced gives no more votes or acknowledgements. In this file `None` means that the request is refused.

use openraft::{
    ReadPolicy,
    errors::{ClientWriteError, RaftError},
    raft::{AppendEntriesRequest, VoteRequest},
};

use crate::{
    StateMachine,
    node::RaftNode,
    recovery::{History, RecoveryState, RecoveryToken, VoteHandling, Voters},
    types::{EncodedBatch, Types, encode, position},
    wire::{ENTRY_BYTES_MAX, MESSAGE_BYTES, Reply, Request, SnapshotChunk},
};

impl<M: StateMachine> RaftNode<M> {
    pub async fn serve(&self, request: Request) -> Reply {
        let reply = match request {
            Request::Append(request) => self.append(request).await,
            Request::PreVote(_, applied) | Request::Vote { applied, .. } if self.contradicts(&applied) => {
                None
            }
            Request::Vote { applied, recovery_vote: Some(_), .. } if self.is_forgotten_by(&applied) => {
                self.stay_out().await;
                None
            }
            Request::PreVote(request, _) => self.pre_vote(request).await,
            Request::Vote { request, recovery_vote, .. } => self.vote(request, recovery_vote).await,
            Request::Snapshot(chunk) => self.receive_snapshot_chunk(chunk).await,
            Request::Propose(batch) if Self::is_valid(&batch) => Some(self.write(batch).await),
            Request::Propose(_) => None,
            Request::ReadIndex => self.read_index().await,
            Request::Admit => self.admit().await,
            Request::Report => self.report(|_| {}).await,
            // The second round of a recovery quorum. A fenced member replaces its token, and so will ignore any barrier
            // or recovery vote that is still on its way. Any other member only reports: a promise fences nobody.
            Request::Promise => self.report(RecoveryState::promise).await,
            Request::Probe(padding) => Some(Reply::Probed(self.answer_probe(padding))),
        };
        reply.unwrap_or(Reply::Refused)
    }

    fn may_replicate(&self, term: u64) -> Option<()> {
        (self.stopped.borrow().is_none() && self.recovery.borrow().may_replicate(term)).then_some(())
    }

    fn require_active(&self) -> Option<()> {
        self.recovery.borrow().is_active().then_some(())
    }

    async fn append(&self, request: AppendEntriesRequest<Types>) -> Option<Reply> {
        let term = request.vote.leader_id.term;
        self.may_replicate(term)?;
        let shown = request.prev_log_id.into_iter().chain(request.entries.iter().map(|entry| entry.log_id));
        if self.with_applied(|ours| shown.map(position).any(|entry| ours.excludes(entry))) {
            self.distrust_leader(term).await?;
        }
        let result = self.raft.append_entries(request).await.ok()?;
        self.may_replicate(term)?;
        Some(Reply::Appended(result.into()))
    }

    pub fn with_applied<R>(&self, look: impl FnOnce(&History) -> R) -> R {
        look(&self.published.history().borrow())
    }

    fn contradicts(&self, theirs: &History) -> bool {
        self.with_applied(|ours| ours.contradicts(theirs))
    }

    /// The leader of `term` has shown entries that contradict what we have applied. That takes a restore or a forced
    /// recovery, and Raft, which never looks below a commit, would let both histories go on. One message does not show
    /// which side the majority is on, so we fence ourselves and return `None`: asking to be let in again will show it.
    async fn distrust_leader(&self, term: u64) -> Option<()> {
        // A deposed leader may contradict anything, and Raft refuses it.
        if term < self.raft.with_raft_state(|state| state.vote_ref().leader_id.term).await.ok()? {
            return Some(());
        }
        self.fence("a leader contradicts what this member has applied").await;
        None
    }

    async fn pre_vote(&self, request: VoteRequest<Types>) -> Option<Reply> {
        self.require_active()?;
        self.raft.pre_vote(request).await.ok().map(Reply::Voted)
    }

    /// A fenced member votes only if `recovery_vote` is the token that it last reported. It is then catching up in the
    /// candidate's term, which lets the reply pass the second check.
    async fn vote(
        &self,
        mut request: VoteRequest<Types>,
        recovery_vote: Option<RecoveryToken>,
    ) -> Option<Reply> {
        let term = request.vote.leader_id.term;
        match self.with_recovery(|recovery| recovery.on_vote_request(term, recovery_vote)) {
            VoteHandling::Ignore => return None,
            VoteHandling::Consider => {}
            // No leadership is being transferred. This field makes openraft vote without waiting for the old leader's
            // lease to end, which is safe because the recovery quorum shows that no leader is alive.
            VoteHandling::Recovery => {
                request.leadership_transfer_from = Some(self.metrics(|metrics| metrics.vote))
            }
        }
        let response = self.raft.vote(request).await.ok()?;
        self.may_replicate(term)?;
        Some(Reply::Voted(response))
    }

    async fn receive_snapshot_chunk(&self, mut chunk: SnapshotChunk) -> Option<Reply> {
        let (vote, theirs) = (chunk.vote, std::mem::take(&mut chunk.applied));
        self.may_replicate(vote.leader_id.term)?;
        let saved = self.incoming.save(chunk, &self.snapshots).await;
        let saved = saved.inspect_err(|error| tracing::warn!(%error, "dropped a snapshot"));
        let Some(snapshot) = saved.ok()? else { return Some(Reply::ChunkSaved) };
        self.may_replicate(vote.leader_id.term)?;
        if self.contradicts(&theirs) {
            self.distrust_leader(vote.leader_id.term).await?;
        }
        let response = self.raft.install_full_snapshot(vote, snapshot).await.ok()?;
        self.may_replicate(vote.leader_id.term)?;
        Some(Reply::Installed(response))
    }

    /// A command that cannot be decoded would stop every member at every boot, so it must not reach the log.
    fn is_valid(batch: &EncodedBatch) -> bool {
        batch.bytes() <= ENTRY_BYTES_MAX + MESSAGE_BYTES
            && batch.0.iter().all(|command| postcard::from_bytes::<M::Command>(command).is_ok())
    }

    async fn write(&self, batch: EncodedBatch) -> Reply {
        if self.require_active().is_none() {
            return Reply::Refused;
        }
        let cold_start = self.with_applied(History::cold_start);
        let mut commands = Vec::from_iter(self.published.machine().preamble(cold_start).iter().map(encode));
        let skipped = commands.len();
        commands.extend(batch.0);
        match self.raft.client_write(EncodedBatch(commands)).await {
            Ok(mut response) => Reply::Outcomes(EncodedBatch(response.data.0.split_off(skipped))),
            Err(RaftError::APIError(ClientWriteError::ForwardToLeader(_))) => Reply::Refused,
            Err(_) => Reply::Failed,
        }
    }

    /// Confirms leadership with a round of heartbeats. A lease would be wrong after a pause that stops the clock.
    async fn read_index(&self) -> Option<Reply> {
        self.require_active()?;
        let linearizer = self.raft.get_read_linearizer(ReadPolicy::ReadIndex).await.ok()?;
        Some(Reply::Position(position(*linearizer.read_log_id().log_id())))
    }

    /// As leader, commits an empty entry for a fenced member, and returns its position: that member's barrier.
    async fn admit(&self) -> Option<Reply> {
        self.require_active()?;
        let barrier = self.raft.client_write(EncodedBatch::default()).await.ok()?;
        Some(Reply::Admitted(position(barrier.log_id), self.with_applied(History::clone)))
    }

    /// Describes this member to one that is looking for a recovery quorum, after applying `first` to the recovery state.
    ///
    /// The recovery state is read first, so the term and the log reflect every vote and acknowledgement that this
    /// member gave before it was fenced.
    async fn report(&self, first: fn(&mut RecoveryState)) -> Option<Reply> {
        let recovery = self.with_recovery(|recovery| {
            first(recovery);
            recovery.clone()
        });
        let state = self.raft.with_raft_state(|state| {
            let voters = Voters::of(state.membership_state.effective().membership());
            (state.vote_ref().leader_id.term, voters)
        });
        let (term, voters) = state.await.ok()?;
        Some(Reply::Report(recovery.report(
            self.member_id,
            (self.plan.revision, self.plan.listed),
            term,
            self.log.history(),
            voters,
        )))
    }
}
