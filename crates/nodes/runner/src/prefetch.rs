//! Fetching some of an upload ahead of its tasks. It lies on disk, and is deleted if a task needs the room.

use std::sync::Arc;

use assay_commitment::Signed;
use assay_protocol::{Prefetch, PrefetchItem, Report, Ticket};

use crate::{Input, fetch::Fetcher, node::Node, peer::Errand, shelf::Stash};

/// Fetches into `stash`, and reports how that ended. The shelf keeps the stash until the prefetch is ended.
pub(crate) async fn run(node: Arc<Node>, prefetch: Prefetch, ticket: Signed<Ticket>, stash: Arc<Stash>) {
    let Prefetch { job, attempt, item, names, holders } = prefetch;
    let fetcher = Fetcher { errand: Errand { node: &node, ticket: &ticket }, stash: &stash };
    let inputs = names.into_iter().map(|name| (name, holders.clone())).collect();
    let report = match Box::pin(fetcher.uploaded(item.into(), inputs)).await {
        Ok(_) => Report::Prefetched(attempt),
        Err(error) => {
            tracing::debug!(%job, %error, "gave up a prefetch");
            Report::GaveUp { attempt, error: error.into() }
        }
    };
    node.agenda.finish(attempt, report);
}

impl From<PrefetchItem> for Input {
    fn from(item: PrefetchItem) -> Self {
        match item {
            PrefetchItem::Part(_) => Self::Part,
            PrefetchItem::Attachments => Self::Attachment,
        }
    }
}
