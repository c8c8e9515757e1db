//! Refusing clients while the notary is [unfit](Unfit), so that they go to another at once.
//!
//! Requests that are under way end too, as they would if the notary had died.

use std::{io, sync::Arc};

use assay_api::Cause;
use assay_store::{Store, Unfit};
use axum::{
    body::{Body, HttpBody},
    extract::{Request, State},
    middleware::Next,
    response::{IntoResponse, Response},
};
use futures::{StreamExt, stream};

/// Middleware for the routes that save.
pub async fn refuse_saves(State(store): State<Arc<Store>>, request: Request, next: Next) -> Response {
    unless_unfit(store, |_| true, next.run(request)).await
}

/// Middleware for the routes that read. The last notary standing must still hand out results.
pub async fn refuse_reads(State(store): State<Arc<Store>>, request: Request, next: Next) -> Response {
    unless_unfit(store, |why| matches!(why, Unfit::Disk(_)), next.run(request)).await
}

async fn unless_unfit(
    store: Arc<Store>,
    matters: fn(&Unfit) -> bool,
    answer: impl Future<Output = Response>,
) -> Response {
    let mut unfit = Box::pin(async move { store.until_unfit(matters).await });
    let response = tokio::select! {
        biased;
        why = &mut unfit => return Cause::Unavailable.because(why).into_response(),
        response = answer => response,
    };
    if response.body().size_hint().exact().is_some() {
        return response;
    }
    response.map(|body| {
        Body::from_stream(stream::try_unfold(
            (body.into_data_stream(), unfit),
            async |(mut body, mut unfit)| {
                let chunk = tokio::select! {
                    why = &mut unfit => return Err(io::Error::other(why)),
                    chunk = body.next() => chunk.transpose().map_err(io::Error::other)?,
                };
                Ok(chunk.map(|chunk| (chunk, (body, unfit))))
            },
        ))
    })
}
