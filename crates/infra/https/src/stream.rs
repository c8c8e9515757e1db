//! A long conversation on a connection of its own, begun by an HTTP upgrade as a WebSocket is.

use axum::{
    extract::Request,
    http::{StatusCode, header},
    response::IntoResponse,
    routing::{MethodRouter, get},
};
use hyper::upgrade::Upgraded;
use hyper_util::rt::TokioIo;
use tokio::sync::mpsc;

use crate::Caller;

/// The name that both ends give in the `Upgrade` header.
pub(crate) const PROTOCOL: &str = "assay-frames";

/// A two-way stream of bytes between two nodes that have proven their keys. Flush it after writing.
pub type Stream = TokioIo<Upgraded>;

/// The streams that nodes open at one route.
///
/// An upgraded connection no longer counts against the server's limit on connections. Whoever accepts streams from
/// strangers must bound their number, and soon drop a caller who turns out to be no member.
pub struct StreamListener(mpsc::Receiver<(Caller, Stream)>);

impl StreamListener {
    /// A listener, and the route that feeds it. A stream is dropped if `backlog` others are waiting to be accepted.
    pub fn new<S: Clone + Send + Sync + 'static>(backlog: usize) -> (Self, MethodRouter<S>) {
        let (opened, streams) = mpsc::channel(backlog);
        let route = get(async move |caller: Caller, request: Request| {
            tokio::spawn(async move {
                if let Ok(upgraded) = hyper::upgrade::on(request).await {
                    let _ = opened.try_send((caller, TokioIo::new(upgraded)));
                }
            });
            (StatusCode::SWITCHING_PROTOCOLS, [(header::CONNECTION, "upgrade"), (header::UPGRADE, PROTOCOL)])
                .into_response()
        });
        (Self(streams), route)
    }

    /// Waits for the next stream, or returns `None` once the server is gone. It is cancel-safe.
    pub async fn accept(&mut self) -> Option<(Caller, Stream)> {
        self.0.recv().await
    }
}
