//! Whether a cluster is still new, so that a member's folder may be [formatted](crate::format).
//!
//! It only tells the operator of a mistake. A folder that is formatted all the same counts as a lost disk.

use assay_commitment::SecretKey;
use futures::future::join_all;

use crate::{
    RaftMember,
    https::Https,
    params::FOUNDING_TIMEOUT,
    recovery::MemberReport,
    transport::Transport,
    wire::{Reply, Request},
};

/// Whether any of the other `members` answers, and has applied more than the entry that formatting wrote.
pub async fn has_begun(members: Vec<RaftMember>, key: &SecretKey) -> bool {
    let reports = others_reports(members, key).await;
    reports.iter().any(|report| report.applied.is_some_and(|applied| applied.index > 0))
}

/// What those of the other `members` that answer say to one that has not started.
pub(crate) async fn others_reports(members: Vec<RaftMember>, key: &SecretKey) -> Vec<MemberReport> {
    let (own, others): (Vec<_>, Vec<_>) = members.into_iter().partition(|member| member.peer.id == key.id());
    let Some(own) = own.first() else { return Vec::new() };
    let https = Https::new(key, own.member_id, others.clone(), Default::default());
    let replies =
        join_all(others.iter().map(|other| https.call(other.member_id, Request::Report, FOUNDING_TIMEOUT)));
    let report = |reply| if let Ok(Reply::Report(report)) = reply { Some(report) } else { None };
    replies.await.into_iter().filter_map(report).collect()
}
