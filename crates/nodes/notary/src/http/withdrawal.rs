//! Refusing clients while the notary is [withdrawn](Withdrawal), so that they go to another at once.
//!
//! Requests that are under way end too, as they would if the notary had died.

use std::{io, sync::Arc};

use assay_api::{Cause, Problem};
use assay_store::{Store, Withdrawal};
use axum::{
    body::{Body, HttpBody},
    extract::{Request, State},
    middleware::Next,
    response::{IntoResponse, Response},
};
use futures::{StreamExt, stream};
use tokio::time::timeout;

use crate::jobs::CLIENT_WAIT_MAX;

/// Middleware for the routes that save.
pub async fn refuse_saves(State(store): State<Arc<Store>>, request: Request, next: Next) -> Response {
    let answer = async {
        match timeout(CLIENT_WAIT_MAX, store.until_not_outnumbered()).await {
            Ok(()) => next.run(request).await,
            Err(_) => {
                Cause::Unavailable.because("most other notaries have yet to answer this one").into_response()
            }
        }
    };
    unless_withdrawn(store.clone(), |_| true, answer).await
}

/// Middleware for the routes that read. The last notary standing must still hand out results.
pub async fn refuse_reads(State(store): State<Arc<Store>>, request: Request, next: Next) -> Response {
    unless_withdrawn(
        store,
        |why| {
            matches!(
                why,
                Withdrawal::Disk(_)
                    | Withdrawal::BucketCutOff
                    | Withdrawal::Slow
                    | Withdrawal::StoreLeft
                    | Withdrawal::OtherIncarnation(_)
            )
        },
        next.run(request),
    )
    .await
}

async fn unless_withdrawn(
    store: Arc<Store>,
    matters: fn(&Withdrawal) -> bool,
    answer: impl Future<Output = Response>,
) -> Response {
    unless(async move { Cause::Unavailable.because(store.until_withdrawn(matters).await) }, answer).await
}

/// Gives `answer` until `refusal` comes. If its body has begun by then, the connection is cut.
pub async fn unless(
    refusal: impl Future<Output = Problem> + Send + 'static,
    answer: impl Future<Output = Response>,
) -> Response {
    let mut refusal = Box::pin(refusal);
    let response = tokio::select! {
        biased;
        why = &mut refusal => return why.into_response(),
        response = answer => response,
    };
    if response.body().size_hint().exact().is_some() {
        return response;
    }
    response.map(|body| {
        Body::from_stream(stream::try_unfold(
            (body.into_data_stream(), refusal),
            async |(mut body, mut refusal)| {
                let chunk = tokio::select! {
                    why = &mut refusal => return Err(io::Error::other(why)),
                    chunk = body.next() => chunk.transpose().map_err(io::Error::other)?,
                };
                Ok(chunk.map(|chunk| (chunk, (body, refusal))))
            },
        ))
    })
}
