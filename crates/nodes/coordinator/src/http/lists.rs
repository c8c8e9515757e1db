//! Replies that grow with the ledger, made so that they hold up neither Raft nor other requests.

use std::convert::Infallible;

use axum::{body::Body, http::header::CONTENT_TYPE, response::IntoResponse};
use futures::{Stream, StreamExt, stream};
use serde::Serialize;
use tokio::sync::Semaphore;

/// How many cores all long replies may take together.
static CORES: Semaphore = Semaphore::const_new(2);

/// Does `work` on a thread of its own, when its turn comes.
pub(super) async fn in_turn<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    let core = CORES.acquire().await;
    let working = tokio::task::spawn_blocking(move || {
        // The work goes on if its client hangs up.
        let _core = core;
        work()
    });
    working.await.expect("it only reads the ledger")
}

/// A JSON array that is made as it is read, a few items at a time.
pub(super) fn json_array<T: Serialize>(
    batches: impl Stream<Item = Vec<T>> + Send + 'static,
) -> impl IntoResponse {
    let mut is_first = true;
    let items = batches.map(move |batch| {
        let mut text = Vec::new();
        for item in batch {
            text.extend((!std::mem::take(&mut is_first)).then_some(b','));
            serde_json::to_writer(&mut text, &item).expect("our own types always serialize");
        }
        text
    });
    let pieces = stream::iter([b"[".to_vec()]).chain(items).chain(stream::iter([b"]".to_vec()]));
    let body = Body::from_stream(pieces.then(|text| async {
        tokio::task::yield_now().await;
        Ok::<_, Infallible>(text)
    }));
    ([(CONTENT_TYPE, "application/json")], body)
}
