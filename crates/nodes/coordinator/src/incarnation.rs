//! A notary learns nothing from the ledger of another [incarnation](assay_protocol::Incarnation), and so deletes nothing on its word.

use assay_https::incarnation_of;
use assay_protocol::{Ask, Reply, Standing, Trouble};
use assay_raft::Unavailable;
use axum::http::HeaderMap;

use crate::shared::Shared;

/// The reply to a question that comes from another incarnation, unless it is to be answered all the same.
pub(crate) fn refusal(shared: &Shared, headers: &HeaderMap, ask: &Ask) -> Option<Reply> {
    incarnation_of(headers).filter(|theirs| shared.replica.incarnation().excludes(theirs))?;
    match ask {
        Ask::Incarnation | Ask::Note(Trouble::NotReady { .. }) => None,
        Ask::Standing => Some(Reply::Standing(Standing::StaysOut)),
        _ => Some(Reply::Unavailable("the coordinator is of another incarnation".into())),
    }
}

/// A coordinator that is not ready may be one that a restore has left out.
pub(crate) fn at_work(shared: &Shared) -> Result<Reply, Unavailable> {
    let ours = shared.replica.incarnation().get().filter(|_| shared.replica.health().is_ready());
    ours.cloned().map(Reply::Incarnation).ok_or(Unavailable::CatchingUp)
}
