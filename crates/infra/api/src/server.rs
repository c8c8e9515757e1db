//! Serving an HTTP API, with or without TLS, to clients that may be slow or hostile.
//!
//! A server that is filling up asks idle connections to leave. One that is full all the same, of clients that will
//! not finish, throws one out ([`ConnectionLimiter`]). TLS handshakes beyond a rate must wait (`rate_limiter`).

mod rate_limiter;

use std::{
    io,
    net::SocketAddr,
    path::{Path, PathBuf},
    pin::{Pin, pin},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use assay_limits::ConnectionLimiter;
use axum::{Router, extract::ConnectInfo};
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
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, TcpStream},
    sync::watch,
};
use tokio_rustls::TlsAcceptor;

pub use self::rate_limiter::RateLimiter;

/// A server with this many connections is crowded, and with half as many again it is full. That is below the usual
/// limit of 1,024 open files, so that clients cannot keep a node from its own disk.
const CROWD: usize = 512;
/// For the handshake, and for each request's headers. It also ends idle connections.
const GREETING_TIMEOUT: Duration = Duration::from_secs(30);
/// In a crowd, connections get this long to ask for something before they must make room.
const CROWDED_GRACE: Duration = Duration::from_secs(2);
const ACCEPT_RETRY: Duration = Duration::from_millis(100);

/// PEM files. Put any intermediate certificates after the server's own.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tls {
    pub certificate: PathBuf,
    pub key: PathBuf,
}

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("cannot listen on {0}: {1}. Is another node running there?")]
    Bind(SocketAddr, io::Error),
    #[error("cannot read {0} as PEM: {1}. Check the [tls] section of the configuration")]
    Pem(PathBuf, rustls::pki_types::pem::Error),
    #[error("the TLS certificate and key do not work together: {0}")]
    Tls(#[from] rustls::Error),
}

pub struct Server {
    listener: TcpListener,
    acceptor: Acceptor,
}

#[derive(Clone)]
struct Acceptor {
    tls: Option<TlsAcceptor>,
    handshakes: Arc<RateLimiter>,
    /// Another protocol on the same port, and the byte that its connections begin with.
    other_protocol: Option<(u8, ProtocolHandler)>,
}

type ProtocolHandler = Arc<dyn Fn(TcpStream) -> Pin<Box<dyn Future<Output = ()> + Send>> + Send + Sync>;

impl Server {
    pub async fn bind(address: SocketAddr, tls: Option<&Tls>) -> Result<Self, StartError> {
        let tls = tls.map(Tls::acceptor).transpose()?;
        let listener = TcpListener::bind(address).await.map_err(|why| StartError::Bind(address, why))?;
        Ok(Self { listener, acceptor: Acceptor { tls, handshakes: Arc::default(), other_protocol: None } })
    }

    /// Serves TLS with certificates that may change while it runs: `certificates` is asked at each handshake.
    pub fn with_certificates(
        mut self,
        certificates: Arc<dyn ResolvesServerCert>,
    ) -> Result<Self, StartError> {
        self.acceptor.tls = Some(Arc::new(tls_builder()?.with_cert_resolver(certificates)).into());
        Ok(self)
    }

    /// Hands `serve` the connections that begin with `first_byte`. They take seats like any other, and are never
    /// asked to leave, so it must not wait long for a stranger.
    pub fn share_port<F: Future<Output = ()> + Send + 'static>(
        mut self,
        first_byte: u8,
        serve: impl Fn(TcpStream) -> F + Send + Sync + 'static,
    ) -> Self {
        self.acceptor.other_protocol = Some((first_byte, Arc::new(move |stream| Box::pin(serve(stream)))));
        self
    }

    pub fn address(&self) -> io::Result<SocketAddr> {
        self.listener.local_addr()
    }

    /// Serves for ever. Dropping this future ends every connection. Handlers get the client's address as [`ConnectInfo`].
    pub async fn serve(self, router: Router) {
        self.serve_at_most(CROWD, router).await;
    }

    async fn serve_at_most(self, crowd: usize, router: Router) {
        let (mut connections, crowded) = (ConnectionLimiter::new(crowd + crowd / 2), watch::Sender::new(()));
        loop {
            let Ok((stream, from)) = self.listener.accept().await else {
                tokio::time::sleep(ACCEPT_RETRY).await;
                continue;
            };
            connections.spawn(
                from.ip().into(),
                greet(stream, from, self.acceptor.clone(), router.clone(), crowded.subscribe()),
            );
            if connections.in_use() >= crowd {
                crowded.send_replace(());
            }
        }
    }
}

impl Tls {
    fn acceptor(&self) -> Result<TlsAcceptor, StartError> {
        let unreadable = |path: &Path, why| StartError::Pem(path.to_owned(), why);
        let chain = CertificateDer::pem_file_iter(&self.certificate).and_then(Iterator::collect);
        let chain = chain.map_err(|why| unreadable(&self.certificate, why))?;
        let key = PrivateKeyDer::from_pem_file(&self.key).map_err(|why| unreadable(&self.key, why))?;
        Ok(Arc::new(tls_builder()?.with_single_cert(chain, key)?).into())
    }
}

fn tls_builder() -> Result<ConfigBuilder<ServerConfig, WantsServerCert>, rustls::Error> {
    #[allow(deprecated, reason = "ring has no post-quantum key exchange, but it builds everywhere")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    Ok(ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_no_client_auth())
}

/// Ends a little after the server is next crowded.
async fn dismissal(mut crowded: watch::Receiver<()>) {
    let _ = crowded.changed().await;
    tokio::time::sleep(CROWDED_GRACE).await;
}

async fn greet(
    stream: TcpStream,
    from: SocketAddr,
    acceptor: Acceptor,
    router: Router,
    crowded: watch::Receiver<()>,
) {
    let _ = stream.set_nodelay(true);
    let mut dismissed = pin!(dismissal(crowded));
    if let Some((first_byte, other_protocol)) = acceptor.other_protocol {
        let mut first = [0];
        tokio::select! {
            peeked = tokio::time::timeout(GREETING_TIMEOUT, stream.peek(&mut first)) => if peeked.is_err() { return },
            () = &mut dismissed => return,
        }
        if first == [first_byte] {
            return other_protocol(stream).await;
        }
    }
    let Some(tls) = acceptor.tls else { return converse(stream, from, router, dismissed).await };
    // A handshake over the limit waits, and is not refused, since nothing yet shows whether its client has a token.
    let handshake = async {
        while !acceptor.handshakes.admit_or_delay(from.ip()).await {}
        tls.accept(stream).await
    };
    let handshake = tokio::select! {
        handshake = tokio::time::timeout(GREETING_TIMEOUT, handshake) => handshake,
        () = &mut dismissed => return,
    };
    if let Ok(Ok(stream)) = handshake {
        converse(stream, from, router, dismissed).await;
    }
}

/// Once dismissed, it finishes the request that it has begun to answer, if any, and hangs up.
async fn converse(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    from: SocketAddr,
    router: Router,
    dismissed: impl Future,
) {
    let (router, has_asked) = (TowerToHyperService::new(router), AtomicBool::new(false));
    let service = service_fn(|mut request: hyper::Request<_>| {
        request.extensions_mut().insert(ConnectInfo(from));
        has_asked.store(true, Relaxed);
        router.call(request)
    });
    let mut http = hyper::server::conn::http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(GREETING_TIMEOUT);
    let mut connection = pin!(http.serve_connection(TokioIo::new(stream), service));
    tokio::select! {
        biased;
        // A client that hangs up or talks nonsense harms only itself.
        _ = &mut connection => return,
        _ = dismissed => {}
    }
    // A graceful end would wait for the rest of a first request that was begun and left.
    if has_asked.load(Relaxed) {
        connection.as_mut().graceful_shutdown();
        let _ = connection.await;
    }
}

#[cfg(test)]
mod tests {
    use axum::routing::post;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    const SEATS: usize = 8;
    const ASK: &str = "POST / HTTP/1.1\r\nhost: a\r\ncontent-length: 2\r\n\r\n";

    async fn echo_server() -> SocketAddr {
        let server = Server::bind(([127, 0, 0, 1], 0).into(), None).await.unwrap();
        let address = server.address().unwrap();
        tokio::spawn(server.serve_at_most(SEATS, Router::new().route("/", post(async |body: String| body))));
        address
    }

    async fn say(address: SocketAddr, words: &str) -> TcpStream {
        let mut stream = TcpStream::connect(address).await.unwrap();
        stream.write_all(words.as_bytes()).await.unwrap();
        stream
    }

    /// Gives up before idle connections would have timed out anyway.
    async fn expect_echo(stream: &mut TcpStream, body: &str) {
        let mut heard = Vec::new();
        let hear = async {
            while !heard.ends_with(body.as_bytes()) {
                heard.push(stream.read_u8().await.expect("the server hung up"));
            }
        };
        tokio::time::timeout(GREETING_TIMEOUT * 2 / 3, hear).await.expect("the server is blocked");
    }

    #[tokio::test]
    async fn idle_connections_make_room_and_a_request_under_way_is_finished() {
        for idlers_words in ["", "POST / HT", &format!("{ASK}hi"), &format!("{ASK}hiPOST / HT")] {
            let address = echo_server().await;
            let mut upload = say(address, &format!("{ASK}#")).await;
            let mut idlers = Vec::new();
            for _ in 0..SEATS {
                idlers.push(say(address, idlers_words).await);
            }
            expect_echo(&mut say(address, &format!("{ASK}#1")).await, "#1").await;
            upload.write_all(b"2").await.unwrap();
            expect_echo(&mut upload, "#2").await;
        }
    }

    /// Other systems have only one loopback address.
    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn requests_that_never_finish_cannot_keep_another_address_out() {
        let (address, mut stalled) = (echo_server().await, Vec::new());
        for _ in 0..2 * SEATS {
            stalled.push(say(address, &format!("{ASK}#")).await);
        }
        let socket = tokio::net::TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 2], 0).into()).unwrap();
        let mut other = socket.connect(address).await.unwrap();
        other.write_all(format!("{ASK}hi").as_bytes()).await.unwrap();
        expect_echo(&mut other, "hi").await;
    }
}
