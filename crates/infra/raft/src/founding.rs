//! Whether a cluster is still new, so that a member's folder may be [formatted](crate::format).
//!
//! It only tells the operator of a mistake. A folder that is formatted all the same counts as a lost disk.

use assay_commitment::SecretKey;
use futures::future::join_all;

use crate::{
    RaftMember,
    https::Https,
    params::FOUNDING_TIMEOUT,
    transport::Transport,
    wire::{Reply, Request},
};

/// Whether any of the other `members` answers, and has applied more than the entry that formatting wrote.
pub async fn has_begun(members: Vec<RaftMember>, key: &SecretKey) -> bool {
    let (own, others): (Vec<_>, Vec<_>) = members.into_iter().partition(|member| member.peer.id == key.id());
    let Some(own) = own.first() else { return false };
    let https = Https::new(key, own.member_id, others.clone(), Default::default());
    let replies =
        join_all(others.iter().map(|other| https.call(other.member_id, Request::Report, FOUNDING_TIMEOUT)));
    replies.await.into_iter().any(|reply| match reply {
        Ok(Reply::Report(report)) => report.applied.is_some_and(|applied| applied.index > 0),
        _ => false,
    })
}
