//! Keeps Raft's membership in line with the configuration, and with who answers.
//!
//! The configuration [lists](MembershipPlan) the members. The log says which of them vote, and the leader changes that
//! by joint consensus, for four reasons:
//!
//! - **Growth.** A new member is added as a learner, once every configuration lists it. The [recovery](crate::recovery)
//!   protocol relies on that order. New members get their votes together, when all of them have caught up.
//! - **Retirement.** A member that is listed as leaving loses its vote, and stays a learner until it is no longer
//!   listed. They go one at a time, so that those who stay can always elect a leader without the one that left, and
//!   only once all who stay have their votes. A restored log may have voters that are no longer listed, which go too.
//! - **Replacement.** A voter that is no longer listed gives its vote to a new member that has caught up. It is taken
//!   for dead, and another may be, so a majority's configurations are enough to add that member.
//! - **Demotion.** After a restart, the others must wait for an absent member if it may hold the only copy of a write.
//!   Once the log records that a long-silent member is no voter, every write is on a majority *of the rest*, and they
//!   can recover without it. Kafka's in-sync replicas serve the same end. Only one member is ever demoted, and only
//!   from an odd number of five or more. A quorum is then as large as before, and the cluster survives as many further
//!   failures. The member gets its vote back as a new one does.

use std::collections::BTreeSet;

use openraft::{EntryPayload, Instant as _, Precondition, ServerState};
use tokio::time::{Instant, sleep};

use crate::{
    StateMachine,
    node::RaftNode,
    params::{DEMOTE_AFTER, LEADER_SILENCE_MAX, POLL_INTERVAL},
    recovery::{MemberId, MemberSet, Voters, majority},
    types::Membership,
    wire::Request,
};

impl<M: StateMachine> RaftNode<M> {
    /// While this member leads, takes the membership toward the plan, one entry at a time.
    pub async fn manage_voters(&self) {
        let mut leading_since = Instant::now();
        loop {
            sleep(POLL_INTERVAL).await;
            let (state, current) = self.metrics(|metrics| (metrics.state, metrics.membership_config.clone()));
            if state != ServerState::Leader || !self.recovery.borrow().is_active() {
                leading_since = Instant::now();
                continue;
            }
            if !self.possible_voters().contains(self.member_id) {
                tracing::info!("this member no longer votes, and so stops leading");
                self.resign().await;
                continue;
            }
            let Some((voters, nodes)) = self.next_membership(current.membership(), leading_since).await
            else {
                continue;
            };
            // Raft refuses until the last change, and an entry of our own term, are committed. We then try again.
            let unchanged = Precondition::LastMembershipLogId { last_membership_log_id: *current.log_id() };
            let membership = voters.membership(nodes);
            if self.raft.append_membership(membership, EntryPayload::Blank, [unchanged]).await.is_ok() {
                tracing::info!(?voters, members = ?nodes, "the voters have changed");
            }
        }
    }

    /// The members whose votes count, or would again if the last change were never committed.
    pub fn possible_voters(&self) -> MemberSet {
        self.metrics(|metrics| {
            Voters::of(metrics.membership_config.membership()).any()
                | Voters::of(metrics.committed_membership_config.membership()).any()
        })
    }

    /// The voters of the next membership entry, and all its members, if one is due.
    async fn next_membership(
        &self,
        current: &Membership,
        leading_since: Instant,
    ) -> Option<(Voters, MemberSet)> {
        let (voters, nodes) = (Voters::of(current), current.nodes().map(|(&id, _)| id as MemberId).collect());
        if voters.is_joint() {
            return Some((Voters::steady(voters.new), nodes));
        }
        let listed = self.plan.listed;
        if nodes != listed | voters.new && self.may_set_nodes(voters.new, nodes).await {
            return Some((voters, listed | voters.new));
        }
        let new = self.next_voters(voters.new, nodes, leading_since).await?;
        Some((Voters { old: voters.new, new }, nodes))
    }

    /// Whether the configurations agree well enough to add the listed members to the log, and drop unlisted learners.
    async fn may_set_nodes(&self, voters: MemberSet, nodes: MemberSet) -> bool {
        let (listed, staying) = (self.plan.listed, self.plan.staying());
        let Some(agreeing) = self.agreeing(voters).await else { return false };
        let is_growing = (listed - nodes).len() > (nodes - listed).len();
        let needed = if is_growing { staying | (voters & listed) } else { staying - nodes };
        (needed - agreeing).is_empty()
    }

    /// The members that answer, if they all list the members as we do, and are a majority of `voters`. Otherwise our own
    /// list may be the old one.
    async fn agreeing(&self, voters: MemberSet) -> Option<MemberSet> {
        let reports = self.ask_each(self.plan.staying() | (voters & self.plan.listed), Request::Report).await;
        let answering: MemberSet = reports.iter().map(|report| report.member_id).collect();
        let all_agree = reports.iter().all(|report| report.listed == self.plan.listed);
        (all_agree && (answering & voters).len() >= majority(voters.len())).then_some(answering)
    }

    async fn next_voters(
        &self,
        voters: MemberSet,
        nodes: MemberSet,
        leading_since: Instant,
    ) -> Option<MemberSet> {
        let heard = self.metrics(|metrics| metrics.heartbeat.clone()).unwrap_or_default();
        let silence =
            |member_id: MemberId| Some(heard.get(&(member_id as u64))?.as_ref()?.into_inner().elapsed());
        // A member that is listed, but has yet to be added, holds up nobody's promotion.
        let staying = self.plan.staying() & nodes;
        let silent: MemberSet = (staying - MemberSet::only(self.member_id))
            .iter()
            .filter(|&member_id| silence(member_id).is_none_or(|silence| silence > LEADER_SILENCE_MAX))
            .collect();
        let (learners, unlisted) = (staying - voters, voters - self.plan.listed);
        let caught_up = self.active_among(learners - silent).await;
        if let Some((old, new)) = unlisted.iter().zip(caught_up.iter()).next()
            && self.agreeing(voters).await.is_some()
        {
            return Some((voters - MemberSet::only(old)) | MemberSet::only(new));
        }
        if !learners.is_empty() {
            return (caught_up == learners).then_some(voters | learners);
        }
        if let Some(leaver) = (unlisted | (voters & self.plan.leaving)).iter().next() {
            let may_go = staying == self.plan.staying()
                && silent.is_empty()
                && (!unlisted.contains(leaver) || self.agreeing(voters).await.is_some());
            return may_go.then_some(voters - MemberSet::only(leaver));
        }
        // When several are silent, the network may be split, and the next majority may need any of them.
        let member_id = silent.iter().next().filter(|_| silent.len() == 1)?;
        let is_gone = match silence(member_id) {
            Some(silence) => silence > DEMOTE_AFTER,
            // Heartbeats tell only of our own term. The silence before it counts too, however often the leader has changed.
            None => leading_since.elapsed() > DEMOTE_AFTER || self.probes.is_long_gone(member_id),
        };
        (is_gone && voters.len() >= 5 && voters.len() % 2 == 1).then_some(voters - silent)
    }

    async fn active_among(&self, members: MemberSet) -> MemberSet {
        let reports = self.ask_each(members, Request::Report).await;
        reports.iter().filter(|report| report.active).map(|report| report.member_id).collect()
    }
}

impl Voters {
    pub(crate) fn of(membership: &Membership) -> Self {
        let configs = membership.get_joint_config();
        let members =
            |config: Option<&BTreeSet<u64>>| config.into_iter().flatten().map(|&id| id as MemberId).collect();
        Self { old: members(configs.first()), new: members(configs.last()) }
    }

    /// Those of `nodes` that do not vote are learners.
    pub(crate) fn membership(self, nodes: MemberSet) -> Membership {
        let ids =
            |members: MemberSet| members.iter().map(|member_id| member_id as u64).collect::<BTreeSet<_>>();
        let mut configs = vec![ids(self.old), ids(self.new)];
        configs.dedup();
        Membership::new_with_defaults(configs, ids(nodes))
    }
}
