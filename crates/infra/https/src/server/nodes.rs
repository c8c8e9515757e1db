//! The side of a server that nodes see, once they have asked for the grid's protocol name.

use std::{net::SocketAddr, sync::Arc};

use assay_commitment::{NodeId, SecretKey};
use axum::{
    Router,
    extract::{FromRequestParts, Request},
    http::{StatusCode, request::Parts},
    middleware::{Next, from_fn},
    response::IntoResponse,
};
use rustls::ServerConfig;
use tokio::sync::watch;
use tokio_rustls::StartHandshake;

use super::{Handoff, Handoffs, Socket, close_requested, serve_http};
use crate::{
    ALPN,
    params::HEADER_TIMEOUT,
    socket::tune,
    tls::{Identity, node_of},
};

/// What a server offers to nodes.
pub struct NodeRoutes {
    /// The key that callers expect of this server.
    pub key: SecretKey,
    /// Any key may call these routes, so each must decide by its [`Caller`], or be [`only_for`] some keys.
    pub router: Router,
    /// Whether a key is one of the operator's servers. Their connections are outside the limit, and are never evicted.
    pub is_trusted: Arc<dyn Fn(NodeId) -> bool + Send + Sync>,
    /// The most connections of all other nodes together. They are shared fairly among source addresses.
    pub connections_max: usize,
    /// As in [`ClientOptions`](crate::ClientOptions).
    pub read_buffer_bytes: usize,
}

impl NodeRoutes {
    /// For a few hundred connections that have little to say, with no key above the others.
    pub fn new(key: SecretKey, router: Router) -> Self {
        Self { key, router, is_trusted: Arc::new(|_| false), connections_max: 512, read_buffer_bytes: 0 }
    }
}

/// The node that made a request, by the key that it proved in the handshake.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Caller {
    /// Its key. Anybody can make a new one.
    pub id: NodeId,
    /// Where it calls from.
    pub address: SocketAddr,
}

impl<S: Sync> FromRequestParts<S> for Caller {
    type Rejection = StatusCode;

    async fn from_request_parts(request: &mut Parts, _: &S) -> Result<Self, StatusCode> {
        request.extensions.get().copied().ok_or(StatusCode::FORBIDDEN)
    }
}

/// Closes all of `routes` to every node that `admits` does not accept, before any of a request's body is read.
pub fn only_for(admits: impl Fn(NodeId) -> bool + Clone + Send + Sync + 'static, routes: Router) -> Router {
    routes.route_layer(from_fn(move |caller: Caller, request: Request, next: Next| {
        let is_admitted = admits(caller.id);
        async move {
            if is_admitted {
                next.run(request).await
            } else {
                (StatusCode::FORBIDDEN, "this route is not for your key").into_response()
            }
        }
    }))
}

/// [`NodeRoutes`], ready to accept connections.
pub(super) struct NodeAcceptor {
    pub routes: NodeRoutes,
    tls: Arc<ServerConfig>,
    busy: watch::Sender<()>,
}

impl NodeAcceptor {
    pub fn new(routes: NodeRoutes) -> Self {
        Self {
            tls: Identity::new(&routes.key).server_config(ALPN).into(),
            routes,
            busy: watch::Sender::new(()),
        }
    }

    /// A node keeps a connection for 15 s after its last request. Those of 25,000 workers would leave no room for one that
    /// has something to say, so a busy server closes them.
    pub fn note_in_use(&self, connections: usize) {
        if 3 * connections > 2 * self.routes.connections_max {
            self.busy.send_replace(());
        }
    }

    /// Takes one node's connection from its first message to its end.
    pub async fn serve(self: Arc<Self>, hello: StartHandshake<Socket>, from: SocketAddr, handoffs: Handoffs) {
        let handshake = tokio::time::timeout(HEADER_TIMEOUT, hello.into_stream(self.tls.clone()));
        let Ok(Ok(stream)) = handshake.await else { return };
        let (socket, session) = stream.get_ref();
        let Some(id) = session.peer_certificates().and_then(|keys| node_of(keys.first()?)) else { return };
        let _ = tune(socket.get_ref());
        let (caller, router) = (Caller { id, address: from }, self.routes.router.clone());
        if (self.routes.is_trusted)(id) {
            let serving = serve_http(stream, caller, router, std::future::pending::<()>());
            let _ = handoffs.send(Handoff::Trusted(Box::pin(serving)));
        } else {
            serve_http(stream, caller, router, close_requested(self.busy.subscribe())).await;
        }
    }
}
