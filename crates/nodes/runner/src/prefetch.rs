//! Fetching an upload's attachments ahead of its tasks. They lie on disk, and are deleted if a task needs the room.

use std::sync::Arc;

use assay_commitment::Signed;
use assay_protocol::{FetchCapability, Prefetch, Report};

use crate::{
    fetch::Fetcher,
    node::RunnerNode,
    output_store::InputCache,
    transfer::{PeerClient, UploadKind},
};

/// Fetches into `input_cache`, and reports how that ended. The output store keeps the input cache until the prefetch is ended.
pub(crate) async fn run(
    node: Arc<RunnerNode>,
    prefetch: Prefetch,
    capability: Signed<FetchCapability>,
    input_cache: Arc<InputCache>,
) {
    let Prefetch { job, attempt, names, holders } = prefetch;
    let fetcher =
        Fetcher { client: PeerClient { node: &node, capability: &capability }, input_cache: &input_cache };
    let inputs = names.into_iter().map(|name| (name, holders.clone())).collect();
    let report = match Box::pin(fetcher.uploaded(UploadKind::Attachment, inputs, false)).await {
        Ok(_) => Report::Prefetched(attempt),
        Err(error) => {
            tracing::debug!(%job, %error, "gave up a prefetch");
            Report::GaveUp { attempt, error: error.into() }
        }
    };
    node.attempt_table.finish(attempt, report);
}
