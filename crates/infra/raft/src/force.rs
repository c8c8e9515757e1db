//! Carries out the operator's forced recovery. A [`Force`] is a decision about the members that answer now, so it is
//! withdrawn when the call ends: left armed, it could later let an empty disk stand in for one of theirs.

use std::pin::pin;

use futures::{FutureExt, future::select};
use tokio::time::{Instant, timeout_at};

use crate::{
    ForceError, StateMachine,
    node::RaftNode,
    params::FORCE_TIMEOUT,
    recovery::{self, Force, MemberSet},
    wire::Request,
};

/// Withdraws the force when it is dropped, as it also is when the caller hangs up.
struct Armed<'a, M: StateMachine>(&'a RaftNode<M>);

impl<M: StateMachine> Drop for Armed<'_, M> {
    fn drop(&mut self) {
        self.0.with_recovery(|recovery| recovery.force(None));
    }
}

impl<M: StateMachine> RaftNode<M> {
    pub async fn force_recovery(&self, written_off: MemberSet) -> Result<(), ForceError> {
        if self.recovery.borrow().is_forked() {
            return Err(ForceError::Forked);
        }
        let deadline = Instant::now() + FORCE_TIMEOUT;
        let reports = self.ask_each(self.plan.listed, Request::Report).await;
        if self.leader.borrow().is_some()
            || recovery::needs_no_force(&reports) && recovery::can_elect(&reports)
        {
            return Err(ForceError::NotNeeded);
        }
        let force = Force::of(&reports, written_off)?;
        tracing::warn!(?force, ?written_off, "the operator has forced a recovery");
        let _armed = Armed(self);
        self.with_recovery(|recovery| recovery.force(Some(force)));

        // A member that is not fenced must first fence itself. It leaves that state when the election reaches it.
        let mut state = self.recovery.subscribe();
        let election = async {
            drop(state.wait_for(|recovery| recovery.token().is_some()).await);
            drop(state.wait_for(|recovery| recovery.token().is_none()).await);
        };
        // The operator asks every member, so the election may have begun at another's word.
        let mut leader = self.leader.subscribe();
        let elected = async { drop(leader.wait_for(Option::is_some).await) };
        timeout_at(deadline, select(pin!(election), pin!(elected)).map(drop))
            .await
            .map_err(|_| ForceError::Lapsed)
    }
}
