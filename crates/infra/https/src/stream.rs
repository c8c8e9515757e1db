//! A long conversation on a connection of its own, begun by an HTTP upgrade as a WebSocket is.

use axum::{
    extract::Request,
    http::{StatusCode, header},
    response::{IntoResponse, Response},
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

/// The answer that agrees to a request for a stream, and the stream that follows once that has been sent.
pub fn upgrade(request: &mut Request) -> (Response, impl Future<Output = Option<Stream>> + use<>) {
    let upgrading = hyper::upgrade::on(request);
    let headers = [(header::CONNECTION, "upgrade"), (header::UPGRADE, PROTOCOL)];
    ((StatusCode::SWITCHING_PROTOCOLS, headers).into_response(), async {
        upgrading.await.ok().map(TokioIo::new)
    })
}

/// The streams that nodes open at one route.
///
/// An upgraded connection no longer counts against the server's limit on connections. Whoever accepts streams from
/// strangers must bound their number, and soon drop a caller who turns out to be no member.
pub struct StreamListener(mpsc::Receiver<(Caller, Stream)>);

impl StreamListener {
    /// A listener, and the route that feeds it. A stream is dropped if `backlog` others are waiting to be accepted.
    pub fn new<S: Clone + Send + Sync + 'static>(backlog: usize) -> (Self, MethodRouter<S>) {
        let (opened, streams) = mpsc::channel(backlog);
        let route = get(async move |caller: Caller, mut request: Request| {
            let (agreement, stream) = upgrade(&mut request);
            tokio::spawn(async move { stream.await.map(|stream| opened.try_send((caller, stream)).is_ok()) });
            agreement
        });
        (Self(streams), route)
    }

    /// Waits for the next stream, or returns `None` once the server is gone. It is cancel-safe.
    pub async fn accept(&mut self) -> Option<(Caller, Stream)> {
        self.0.recv().await
    }
}
