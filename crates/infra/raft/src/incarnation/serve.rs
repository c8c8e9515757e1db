//! The check that comes before a member serves another.

use assay_protocol::Incarnation;

use super::Incarnations;
use crate::{
    StateMachine,
    node::RaftNode,
    recovery::{MemberId, MemberSet},
    storage::blocking,
    wire::{Reply, Request},
};

impl<M: StateMachine> RaftNode<M> {
    /// Answers a request of the member `from`, whose incarnation is `theirs`.
    pub async fn serve_member(&self, from: MemberId, theirs: Option<Incarnation>, request: Request) -> Reply {
        let Incarnations { own, others, .. } = &self.incarnations;
        let is_of_another = theirs.as_ref().is_some_and(|theirs| own.excludes(theirs));
        {
            let mut others = others.lock().unwrap();
            let sender = MemberSet::only(from);
            *others = if is_of_another { *others | sender } else { *others - sender };
        }
        if is_of_another {
            return Reply::Refused;
        }
        let is_first_write =
            own.get().is_none() && matches!(request, Request::Append(_) | Request::Snapshot(_));
        if let Some(theirs) = theirs.filter(|_| is_first_write)
            && !self.join(theirs).await
        {
            return Reply::Refused;
        }
        self.serve(request).await
    }

    /// An empty member takes the incarnation of the leader that fills it, before it takes any entry.
    async fn join(&self, leaders: Incarnation) -> bool {
        let _turn = self.incarnations.joining.lock().await;
        if self.recovery.borrow().token().is_some() {
            return false;
        }
        let own = self.incarnations.own.clone();
        let joined = blocking(move || own.join(&leaders)).await;
        joined.inspect_err(|error| tracing::warn!(%error, "cannot record the incarnation")).is_ok()
    }
}
