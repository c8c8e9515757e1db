//! The one TCP port of a coordinator or a notary. It serves clients and nodes, any of which may be slow or hostile.
//!
//! Every connection begins as a client's. Three limits protect that side:
//!
//! - Once it has 512 connections it is *busy*, and closes those that are idle.
//! - At 768 it is full, and the [`ConnectionLimiter`] evicts a connection or refuses the new one.
//! - TLS handshakes beyond the [`RequestLimiter`]'s rate must wait.
//!
//! A connection whose first message asks for the grid's protocol moves to [a limit of its own](NodeRoutes), so that
//! workers and clients cannot crowd each other out. That side too closes idle connections once it is two thirds full. A
//! connection that proves a trusted key is under no limit.

mod nodes;
mod request_limiter;

use std::{
    io,
    net::SocketAddr,
    path::{Path, PathBuf},
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use assay_limits::{ConnectionLimiter, Origin};
use axum::{Router, extract::ConnectInfo};
use futures::future::BoxFuture;
use hyper::service::{Service, service_fn};
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use rustls::{
    ConfigBuilder, ServerConfig,
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
    server::{ResolvesServerCert, WantsServerCert},
};
use serde::{Deserialize, Serialize};
use tokio::{
    io::{AsyncRead, AsyncWrite, AsyncWriteExt, BufReader},
    net::{TcpListener, TcpSocket, TcpStream},
    sync::{mpsc, watch},
    task::JoinSet,
};
use tokio_rustls::LazyConfigAcceptor;

use self::nodes::NodeAcceptor;
pub use self::{
    nodes::{Caller, NodeRoutes, only_for},
    request_limiter::RequestLimiter,
};
use crate::{
    ALPN,
    params::{ACCEPT_RETRY, BUSY_GRACE, HEADER_TIMEOUT},
    shedding,
};

/// A server with this many connections is busy, and with half as many again it is full. That is below the usual limit
/// of 1,024 open files, so clients cannot keep a node from opening its own files.
const BUSY_CONNECTIONS: usize = 512;
/// How many connections may wait to be accepted. Thousands of workers dial together when a job starts.
const BACKLOG: u32 = 4096;
/// The first byte of a TLS handshake. No HTTP request begins with it.
const TLS_HANDSHAKE_BYTE: u8 = 0x16;

/// The PEM files with which a server serves HTTPS.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tls {
    /// The server's certificate, followed by any intermediate ones.
    pub certificate: PathBuf,
    /// Its private key.
    pub key: PathBuf,
}

/// Why a server could not start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// The TCP address is taken, or is not one of this machine's.
    #[error("cannot listen on {0}: {1}. Is another node running there?")]
    Bind(SocketAddr, io::Error),
    /// A certificate or key file is missing or malformed.
    #[error("cannot read {0} as PEM: {1}. Check the [tls] section of the configuration")]
    Pem(PathBuf, rustls::pki_types::pem::Error),
    /// The key is of an unsupported kind, or does not match the certificate.
    #[error("the TLS certificate and key do not work together: {0}")]
    Tls(#[from] rustls::Error),
}

/// A bound TCP port that will serve HTTP/1.1.
pub struct Server {
    listener: TcpListener,
    acceptor: Acceptor,
}

/// How a new TCP connection is told apart and secured. Each connection's task has a clone.
#[derive(Clone)]
struct Acceptor {
    /// For clients. Without it they speak plain HTTP.
    tls: Option<Arc<ServerConfig>>,
    handshakes: Arc<RequestLimiter>,
    nodes: Option<Arc<NodeAcceptor>>,
    sheds: Arc<dyn Fn() -> bool + Send + Sync>,
}

type Socket = BufReader<TcpStream>;

/// The rest of a connection's work, which its task gives back to the server to be run under another limit.
enum Handoff {
    Node(Origin, BoxFuture<'static, ()>),
    Trusted(BoxFuture<'static, ()>),
}

/// It holds no more than the limits have let in.
type Handoffs = mpsc::UnboundedSender<Handoff>;

impl Server {
    /// Binds the port, and reads the TLS files if there are any. Nothing is accepted until [`serve`](Self::serve).
    pub async fn bind(address: SocketAddr, tls: Option<&Tls>) -> Result<Self, StartError> {
        let tls = tls.map(Tls::server_config).transpose()?;
        let listener = listen(address).map_err(|why| StartError::Bind(address, why))?;
        let acceptor = Acceptor {
            tls,
            handshakes: RequestLimiter::with_reserve().into(),
            nodes: None,
            sheds: Arc::new(|| false),
        };
        Ok(Self { listener, acceptor })
    }

    /// Serves TLS with certificates that may change while it runs: `certificates` is asked at each handshake.
    pub fn with_certificates(
        mut self,
        certificates: Arc<dyn ResolvesServerCert>,
    ) -> Result<Self, StartError> {
        self.acceptor.tls = Some(tls_builder()?.with_cert_resolver(certificates).into());
        Ok(self)
    }

    /// Whether clients must speak TLS to it.
    pub fn has_certificate(&self) -> bool {
        self.acceptor.tls.is_some()
    }

    /// Serves nodes as well as clients.
    pub fn with_nodes(mut self, routes: NodeRoutes) -> Self {
        self.acceptor.nodes = Some(NodeAcceptor::new(routes).into());
        self
    }

    /// Asks `sheds` about each node that is [able to wait](crate::Client::able_to_wait). If it says so, that gets no handshake.
    pub fn shedding_when(mut self, sheds: Arc<dyn Fn() -> bool + Send + Sync>) -> Self {
        self.acceptor.sheds = sheds;
        self
    }

    /// The bound address, which is how to learn the port after binding port 0.
    pub fn address(&self) -> io::Result<SocketAddr> {
        self.listener.local_addr()
    }

    /// Serves for ever, with `router` for clients, whose address its handlers get as [`ConnectInfo`]. Dropping this future
    /// ends every connection that has not become a [`Stream`](crate::Stream).
    pub async fn serve(self, router: Router) {
        self.serve_at_most(BUSY_CONNECTIONS, router).await;
    }

    async fn serve_at_most(self, busy_at: usize, router: Router) {
        let (mut clients, busy) = (ConnectionLimiter::new(busy_at + busy_at / 2), watch::Sender::new(()));
        let nodes_max = self.acceptor.nodes.as_ref().map_or(0, |nodes| nodes.routes.connections_max);
        let (mut nodes, mut trusted) = (ConnectionLimiter::new(nodes_max), JoinSet::new());
        let (handoffs, mut handed_off) = mpsc::unbounded_channel();
        loop {
            tokio::select! {
                biased;
                Some(handoff) = handed_off.recv() => match handoff {
                    Handoff::Node(origin, connection) => {
                        nodes.spawn(origin, connection);
                        self.acceptor.nodes.iter().for_each(|acceptor| acceptor.note_in_use(nodes.in_use()));
                    }
                    Handoff::Trusted(connection) => drop(trusted.spawn(connection)),
                },
                Some(_) = trusted.join_next() => {}
                accepted = self.listener.accept() => {
                    let Ok((stream, from)) = accepted else {
                        tokio::time::sleep(ACCEPT_RETRY).await;
                        continue;
                    };
                    let acceptor = self.acceptor.clone();
                    let connection = acceptor.serve(stream, from, router.clone(), busy.subscribe(), handoffs.clone());
                    clients.spawn(from.ip().into(), connection);
                    if clients.in_use() >= busy_at {
                        busy.send_replace(());
                        // A burst of nodes must get the chance to move to their own limit.
                        tokio::task::yield_now().await;
                    }
                }
            }
        }
    }
}

fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
    // On Unix this lets a restarted node have its port at once. On Windows it would let anybody take the port.
    socket.set_reuseaddr(cfg!(unix))?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

impl Tls {
    fn server_config(&self) -> Result<Arc<ServerConfig>, StartError> {
        let unreadable = |path: &Path, why| StartError::Pem(path.to_owned(), why);
        let chain = CertificateDer::pem_file_iter(&self.certificate).and_then(Iterator::collect);
        let chain = chain.map_err(|why| unreadable(&self.certificate, why))?;
        let key = PrivateKeyDer::from_pem_file(&self.key).map_err(|why| unreadable(&self.key, why))?;
        Ok(tls_builder()?.with_single_cert(chain, key)?.into())
    }
}

fn tls_builder() -> Result<ConfigBuilder<ServerConfig, WantsServerCert>, rustls::Error> {
    #[allow(deprecated, reason = "ring has no post-quantum key exchange, but it builds everywhere")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    Ok(ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_no_client_auth())
}

/// Resolves [`BUSY_GRACE`] after the server is next busy.
async fn close_requested(mut busy: watch::Receiver<()>) {
    let _ = busy.changed().await;
    tokio::time::sleep(BUSY_GRACE).await;
}

/// Runs one step of opening a connection, unless that takes too long or the server needs the slot.
async fn in_time<T>(step: impl Future<Output = io::Result<T>>, close_requested: impl Future) -> Option<T> {
    tokio::select! {
        done = tokio::time::timeout(HEADER_TIMEOUT, step) => done.ok()?.ok(),
        _ = close_requested => None,
    }
}

impl Acceptor {
    /// Takes a client's connection from its first byte to its end, and a node's as far as its first message.
    async fn serve(
        self,
        stream: TcpStream,
        from: SocketAddr,
        router: Router,
        busy: watch::Receiver<()>,
        handoffs: Handoffs,
    ) {
        let _ = stream.set_nodelay(true);
        let (mut close_requested, mut first) = (pin!(close_requested(busy)), [0]);
        let Some(_) = in_time(stream.peek(&mut first), &mut close_requested).await else { return };
        if first != [TLS_HANDSHAKE_BYTE] && self.tls.is_none() {
            return serve_http(stream, ConnectInfo(from), router, close_requested).await;
        }

        let buffer_bytes = self.nodes.as_ref().map_or(0, |nodes| nodes.routes.read_buffer_bytes).max(1);
        let hello =
            LazyConfigAcceptor::new(Default::default(), BufReader::with_capacity(buffer_bytes, stream));
        let Some(mut hello) = in_time(hello, &mut close_requested).await else { return };
        let offers = |name| hello.client_hello().alpn().is_some_and(|mut names| names.any(|it| it == name));
        if offers(shedding::CAN_WAIT) && (self.sheds)() {
            let _ = in_time(hello.io.write_all(shedding::ALERT), close_requested).await;
            return;
        }
        if offers(ALPN)
            && let Some(nodes) = self.nodes
        {
            let connection = Box::pin(nodes.serve(hello, from, handoffs.clone()));
            let _ = handoffs.send(Handoff::Node(from.ip().into(), connection));
            return;
        }

        let Some(tls) = self.tls else { return };
        // A handshake over the limit waits, and is not refused, since nothing yet shows whether its client has a token.
        let handshake = async {
            while !self.handshakes.admit_or_delay(from.ip()).await {}
            hello.into_stream(tls).await
        };
        if let Some(stream) = in_time(handshake, &mut close_requested).await {
            serve_http(stream, ConnectInfo(from), router, close_requested).await;
        }
    }
}

/// Answers requests, each with `caller` among its extensions, until `close_requested` resolves. It then finishes the
/// request under way, if any, and closes.
async fn serve_http(
    stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
    caller: impl Clone + Send + Sync + 'static,
    router: Router,
    close_requested: impl Future,
) {
    let (router, has_request) = (TowerToHyperService::new(router), AtomicBool::new(false));
    let service = service_fn(|mut request: hyper::Request<_>| {
        request.extensions_mut().insert(caller.clone());
        has_request.store(true, Relaxed);
        router.call(request)
    });
    let mut http = hyper::server::conn::http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(HEADER_TIMEOUT);
    let mut connection = pin!(http.serve_connection(TokioIo::new(stream), service).with_upgrades());
    tokio::select! {
        biased;
        // A client that disconnects or sends malformed requests harms only itself.
        _ = &mut connection => return,
        _ = close_requested => {}
    }
    // A graceful shutdown would wait for the rest of an incomplete first request, so without a request we just close.
    if has_request.load(Relaxed) {
        connection.as_mut().graceful_shutdown();
        let _ = connection.await;
    }
}

#[cfg(test)]
mod tests {
    use axum::routing::post;
    use tokio::io::AsyncReadExt;

    use super::*;

    const BUSY_AT: usize = 8;
    const REQUEST: &str = "POST / HTTP/1.1\r\nhost: a\r\ncontent-length: 2\r\n\r\n";

    async fn echo_server() -> SocketAddr {
        let server = Server::bind(([127, 0, 0, 1], 0).into(), None).await.unwrap();
        let address = server.address().unwrap();
        tokio::spawn(
            server.serve_at_most(BUSY_AT, Router::new().route("/", post(async |body: String| body))),
        );
        address
    }

    async fn send(address: SocketAddr, text: &str) -> TcpStream {
        let mut stream = TcpStream::connect(address).await.unwrap();
        stream.write_all(text.as_bytes()).await.unwrap();
        stream
    }

    /// Gives up before idle connections would have timed out anyway.
    async fn expect_echo(stream: &mut TcpStream, body: &str) {
        let mut received = Vec::new();
        let receive = async {
            while !received.ends_with(body.as_bytes()) {
                received.push(stream.read_u8().await.expect("the server closed the connection"));
            }
        };
        tokio::time::timeout(HEADER_TIMEOUT * 2 / 3, receive).await.expect("the server is blocked");
    }

    #[tokio::test]
    async fn idle_connections_make_room_and_a_request_under_way_is_finished() {
        for idle_text in ["", "POST / HT", &format!("{REQUEST}hi"), &format!("{REQUEST}hiPOST / HT")] {
            let address = echo_server().await;
            let mut upload = send(address, &format!("{REQUEST}#")).await;
            let mut idlers = Vec::new();
            for _ in 0..BUSY_AT {
                idlers.push(send(address, idle_text).await);
            }
            expect_echo(&mut send(address, &format!("{REQUEST}#1")).await, "#1").await;
            upload.write_all(b"2").await.unwrap();
            expect_echo(&mut upload, "#2").await;
        }
    }

    /// Other systems have only one loopback address.
    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn requests_that_never_finish_cannot_keep_another_address_out() {
        let (address, mut stalled) = (echo_server().await, Vec::new());
        for _ in 0..2 * BUSY_AT {
            stalled.push(send(address, &format!("{REQUEST}#")).await);
        }
        let socket = tokio::net::TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 2], 0).into()).unwrap();
        let mut other = socket.connect(address).await.unwrap();
        other.write_all(format!("{REQUEST}hi").as_bytes()).await.unwrap();
        expect_echo(&mut other, "hi").await;
    }
}
