//! Drives the [recovery](crate::recovery) protocol: asks a leader for admission, and looks for a recovery quorum when
//! there is no leader.
//!
//! No safety property rests on this module. Its timing only decides how soon a member becomes active.

use futures::future::join_all;
use openraft::{EntryPayload, raft::AppendEntriesRequest};
use tokio::time::{Instant, sleep};

use crate::{
    StateMachine,
    health::FORKED,
    history::{COLD_SKIP_MIN, in_next_epoch},
    node::{NOBODY, RaftNode},
    params::{ADMIT_TIMEOUT, CALL_TIMEOUT, LEADER_SILENCE_MAX, POLL_INTERVAL},
    recovery::{
        self, History, LogPosition, MemberId, MemberReport, MemberSet, RecoveryQuorum, RecoveryState,
        RecoveryToken, Voters,
    },
    storage::{self, blocking},
    types::{Entry, LogId, Vote},
    wire::{Reply, Request},
};

/// A candidate skips a random number of terms, up to this many. If more disks were rolled back than recovery survives,
/// an absent member may have seen the next term already, with other entries. A random term is almost surely a new one,
/// so that member will notice the fork and stop. An epoch has room for over 100,000 such skips.
const TERMS_SKIPPED_MAX: u64 = 1 << 32;
/// The same if a member has stayed up. Many such campaigns must fail in a row before their skips look like a cold start.
const WARM_SKIP_MAX: u64 = COLD_SKIP_MIN / 64;

impl<M: StateMachine> RaftNode<M> {
    pub async fn rejoin(&self) {
        if self.recovery.borrow().is_forked() {
            return std::future::pending().await;
        }
        let others = (self.plan.listed - MemberSet::only(self.member_id)).iter();
        tokio::join!(join_all(others.map(|member_id| self.seek_admission(member_id))), self.seek_quorum());
    }

    /// Keeps asking one member for admission, whenever we are fenced. Only a leader with a majority grants it.
    async fn seek_admission(&self, from: MemberId) {
        let mut recovery = self.recovery.subscribe();
        loop {
            let token = recovery
                .wait_for(|recovery| recovery.token().is_some())
                .await
                .ok()
                .and_then(|recovery| recovery.token());
            let Some(token) = token else { return };
            match self.call(from, Request::Admit, ADMIT_TIMEOUT + self.commit_allowance()).await {
                Ok(Reply::Admitted(barrier, theirs)) => self.take_admission(token, barrier, &theirs).await,
                _ => sleep(POLL_INTERVAL).await,
            }
        }
    }

    /// Accepts a leader's barrier. It was committed while we were fenced, so the history that leads to it has all that
    /// we have applied. If it has not, the others have lost entries that we have.
    async fn take_admission(&self, token: RecoveryToken, barrier: LogPosition, theirs: &History) {
        let is_lost = |entry: LogPosition| entry.index >= barrier.index || theirs.excludes(entry);
        let has_forked = self.with_applied(|ours| {
            theirs.contradicts(ours) || theirs.hides(ours) || ours.last().is_some_and(is_lost)
        }) || self.log.possibly_applied().is_some_and(is_lost)
            || self.is_forgotten_by(theirs);
        if has_forked && self.recovery.borrow().token() == Some(token) {
            return self.stay_out().await;
        }
        self.with_recovery(|recovery| recovery.admit(token, barrier));
    }

    /// Whether our last command may have been acknowledged, and `theirs` has lost it. We need not remember having applied
    /// it: we may have been killed at once, or never have heard of its commit.
    pub fn is_forgotten_by(&self, theirs: &History) -> bool {
        self.log.last_command().is_some_and(|entry| theirs.has_forgotten(entry))
    }

    /// Marks the folder as forked, and stops. From its next boot the member only tells the operator and the others so.
    pub async fn stay_out(&self) {
        let dir = self.dir.clone();
        if let Err(error) = blocking(move || storage::mark_forked(&dir)).await {
            tracing::error!(%error, "cannot mark the folder as forked");
        }
        self.stop(FORKED.into());
        std::future::pending().await
    }

    async fn seek_quorum(&self) {
        let mut last_fenced = Instant::now();
        loop {
            if self.recovery.borrow().token().is_some() {
                let reports = self.collect_reports().await;
                if let Some(quorum) =
                    RecoveryQuorum::find(&reports).filter(|quorum| quorum.candidate == self.member_id)
                {
                    self.campaign(quorum).await;
                }
                last_fenced = Instant::now();
            } else if last_fenced.elapsed() > LEADER_SILENCE_MAX && self.is_leaderless() {
                if recovery::needs_joint_recovery(&self.collect_reports().await) && self.is_leaderless() {
                    self.fence("too few members are active to elect a leader").await;
                }
            } else {
                self.reports.lock().unwrap().clear();
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    fn is_leaderless(&self) -> bool {
        self.silence().is_none_or(|silence| silence > LEADER_SILENCE_MAX) && !self.awaits_slow_election()
    }

    async fn collect_reports(&self) -> Vec<MemberReport> {
        let reports = self.ask_each(self.plan.listed, Request::Report).await;
        self.reports.lock().unwrap().clone_from(&reports);
        if recovery::is_outvoted(&reports, self.member_id) {
            self.stay_out().await;
        }
        if recovery::is_new(&reports)
            && self.is_formatted(&reports)
            && self.with_recovery(RecoveryState::found)
        {
            self.log.mark_whole();
        }
        reports
    }

    /// Whether our own report, among blank ones, is of a formatted disk and not of an empty one.
    pub fn is_formatted(&self, blank: &[MemberReport]) -> bool {
        blank.iter().any(|report| report.member_id == self.member_id && report.last().is_some())
    }

    pub async fn ask_each(&self, members: MemberSet, request: Request) -> Vec<MemberReport> {
        let ask = async |member_id| match self
            .call(member_id, request.clone(), CALL_TIMEOUT + self.probes.allowance_for(member_id))
            .await
        {
            Ok(Reply::Report(report)) if report.member_id == member_id => Some(report),
            _ => None,
        };
        let mut asks = Vec::new();
        for member_id in members.iter() {
            asks.push(ask(member_id));
        }
        join_all(asks).await.into_iter().flatten().collect()
    }

    pub async fn fence(&self, why: &str) {
        tracing::info!("{why}; leaving Raft, to recover");
        self.with_recovery(|recovery| recovery.fence(rand::random()));
        self.resign().await;
    }

    async fn campaign(&self, called: RecoveryQuorum) {
        let members = called.present.iter().map(|&(member_id, _)| member_id).collect();
        let mut promises = self.ask_each(members, Request::Promise).await;
        let Some(mut quorum) = called.confirm(&promises) else { return };
        promises.retain(|report| quorum.present.iter().any(|&(member_id, _)| member_id == report.member_id));
        if recovery::may_have_forgotten(&promises) {
            tracing::warn!("most disks are restored, lost or absent, so the log may have gone back in time");
            quorum.term = in_next_epoch(quorum.term);
        }
        let skips = if recovery::is_cold_start(&promises) {
            COLD_SKIP_MIN..TERMS_SKIPPED_MAX
        } else {
            0..WARM_SKIP_MAX
        };
        quorum.term = quorum.term.saturating_add(rand::random_range(skips));
        let (term, present, new_voters) = (quorum.term, quorum.present.len(), quorum.new_voters);
        if self.with_recovery(|recovery| recovery.campaign(quorum)) {
            tracing::info!(
                term,
                present,
                "this member has the newest log of those that are recovering; starting an election"
            );
            match new_voters {
                Some(voters) => self.impose(voters, term - 1).await,
                None => self.abstain(self.metrics(|metrics| metrics.vote), term - 1).await,
            }
            let _ = self.raft.trigger().elect(false).await;
        }
    }

    /// Moves to `term`, and appends new voters to our own log as if a leader of that term had sent them.
    async fn impose(&self, voters: MemberSet, term: u64) {
        tracing::warn!(?voters, "the recovery replaces the voters");
        let Ok(last) = self.raft.with_raft_state(|state| state.log_ids.last().copied()).await else { return };
        let entry = Entry {
            log_id: LogId::new_term_index(term, last.map_or(0, |last| last.index + 1)),
            payload: EntryPayload::Membership(Voters::steady(voters).membership(voters)),
        };
        let vote = Vote::new_committed(term, NOBODY);
        // If Raft has stopped, `maintenance` reports it.
        let _ = self
            .raft
            .append_entries(AppendEntriesRequest {
                vote,
                prev_log_id: last,
                entries: vec![entry],
                leader_commit: None,
            })
            .await;
    }
}
