//! The relay's TCP accept loop, which limits connections that have not authenticated yet.
//!
//! The library's own loop takes any number of them. Once one has become a WebSocket, it waits for the client's key for
//! ever, with up to a frame of 1 MiB in memory. So we accept connections ourselves, under a [`ConnectionLimiter`] and a
//! timeout, until [`MemberAccess`](crate::access::MemberAccess) has decided on them.

use std::{future::ready, io, net::Shutdown, sync::Arc, time::Duration};

use assay_limits::ConnectionLimiter;
use hyper::{
    Request, Response,
    body::Incoming,
    header::CONTENT_TYPE,
    server::conn::http1,
    service::{Service, service_fn},
};
use hyper_util::rt::TokioIo;
use iroh_relay::server::{
    Metrics, RelayService, http_server::RelayServiceWithNotify, streams::MaybeTlsStream,
};
use tokio::{
    net::{TcpListener, TcpStream},
    sync::mpsc,
    time::{sleep, timeout},
};
use tokio_rustls::TlsAcceptor;

/// The most connections that have not authenticated. They can pin about a gigabyte. With four round trips of 100 ms
/// each, 2,500 members a second can still get in.
const PENDING_MAX: usize = 1024;
/// The time allowed from accepting a connection to admitting it. An endpoint itself gives up after this long.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const ACCEPT_RETRY: Duration = Duration::from_millis(100);

pub(crate) async fn serve(
    listener: TcpListener,
    tls: TlsAcceptor,
    relay: RelayService,
    metrics: Arc<Metrics>,
) {
    let mut pending = ConnectionLimiter::new(PENDING_MAX);
    loop {
        let Ok((socket, from)) = listener.accept().await else {
            sleep(ACCEPT_RETRY).await;
            continue;
        };
        let connection =
            timeout(HANDSHAKE_TIMEOUT, handshake(socket, tls.clone(), relay.clone(), metrics.clone()));
        pending.spawn(from.ip().into(), async { drop(connection.await) });
    }
}

/// Returns once the connection is admitted or has ended. If this future is dropped before that, it ends the connection.
async fn handshake(
    socket: TcpStream,
    tls: TlsAcceptor,
    relay: RelayService,
    metrics: Arc<Metrics>,
) -> anyhow::Result<()> {
    // A plain `GET` is a metrics scrape. No TLS handshake begins with that byte.
    let mut first = [0];
    if socket.peek(&mut first).await? == 1 && first == *b"G" {
        return show_metrics(socket, &metrics).await;
    }
    let (socket, guard) = ShutdownGuard::attach(socket)?;
    let stream = TokioIo::new(MaybeTlsStream::Tls(tls.accept(socket).await?));
    let relay = RelayServiceWithNotify::new(relay, Arc::default());
    // The library moves the request to a task of its own, which drops it once access has been decided. We learn of that
    // by putting a channel's sender in the request.
    let (undecided, mut decided) = mpsc::channel::<()>(1);
    let service = service_fn(move |mut request: Request<Incoming>| {
        request.extensions_mut().insert(undecided.clone());
        ready(relay.call(request).into_inner().map_err(io::Error::other))
    });
    http1::Builder::new().serve_connection(stream, service).with_upgrades().await?;
    decided.recv().await;
    guard.disarm();
    Ok(())
}

/// Answers one plain HTTP request, for any path, in Prometheus's text format.
async fn show_metrics(socket: TcpStream, metrics: &Metrics) -> anyhow::Result<()> {
    let page = format!(
        "# HELP assay_relay_bytes_total Payload passed on from one node to another.\n\
         # TYPE assay_relay_bytes_total counter\n\
         assay_relay_bytes_total {}\n",
        metrics.bytes_sent.get()
    );
    let service = service_fn(|_| {
        ready(Response::builder().header(CONTENT_TYPE, "text/plain; version=0.0.4").body(page.clone()))
    });
    Ok(http1::Builder::new().keep_alive(false).serve_connection(TokioIo::new(socket), service).await?)
}

/// A second handle on a socket. Dropping it ends the connection, even if the library's own task holds the first.
struct ShutdownGuard(Option<std::net::TcpStream>);

impl ShutdownGuard {
    fn attach(socket: TcpStream) -> io::Result<(TcpStream, Self)> {
        let socket = socket.into_std()?;
        let guard = Self(Some(socket.try_clone()?));
        Ok((TcpStream::from_std(socket)?, guard))
    }

    fn disarm(mut self) {
        self.0 = None;
    }
}

impl Drop for ShutdownGuard {
    fn drop(&mut self) {
        let _or_it_has_ended = self.0.as_ref().map(|socket| socket.shutdown(Shutdown::Both));
    }
}
