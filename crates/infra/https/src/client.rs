//! A node's requests to servers, over connections that are kept for the next.

use std::{
    collections::HashMap,
    io,
    net::{Ipv4Addr, SocketAddr},
    pin::Pin,
    sync::{Arc, Mutex},
    task::{Context, Poll},
    time::Duration,
};

use assay_commitment::{NodeId, SecretKey};
use assay_limits::WireBytes;
use assay_protocol::{ADDRESSES_MAX, Peer};
use axum::body::Body;
use futures::{
    FutureExt, TryFutureExt, TryStreamExt,
    future::{BoxFuture, select_ok},
};
use hyper::{Request, Response, StatusCode, Uri, header};
use hyper_util::{
    client::legacy::{self, connect::Connected},
    rt::{TokioExecutor, TokioIo, TokioTimer},
};
use serde::{Serialize, de::DeserializeOwned};
use tokio::{
    io::{AsyncBufRead, AsyncReadExt, BufReader},
    net::{TcpSocket, lookup_host},
};
use tokio_rustls::{TlsConnector, client::TlsStream};
use tokio_util::io::StreamReader;

use crate::{
    ALPN, Error, OwnIncarnation, Proxies, Stream,
    error::with_causes,
    incarnation,
    params::HEADER_TIMEOUT,
    shedding,
    socket::{CountedSocket, tune},
    stream,
    tls::{Identity, node_of},
};

/// The most of a refusal's text that is read.
const REFUSAL_BYTES_MAX: u64 = 1024;
/// Left to itself, hyper reads up to 400 kB ahead on each connection, which would be a burst past a download limit.
const LIMITED_BUFFER_BYTES: usize = 8 << 10;

/// Makes requests under one node's key. Clones share their connections.
///
/// It sets no deadline on a request, since only the caller knows how long an answer may take. Dropping a request's
/// future, or its response, closes its connection.
#[derive(Clone)]
pub struct Client {
    http: legacy::Client<Dialler, Body>,
    dialler: Dialler,
    incarnation: OwnIncarnation,
}

/// How a [`Client`]'s sockets are set up. The default suits a node with little to say.
#[derive(Clone, Default)]
pub struct ClientOptions {
    /// Where to count all that it sends and receives.
    pub wire: Arc<WireBytes>,
    /// Bounds what a server can send ahead of our reading, for a node whose downloads are limited.
    pub receive_window_bytes: Option<u32>,
    /// Bounds what waits unsent in the socket, for a node whose uploads are limited. It would leave later in a burst, past
    /// the limiter. Only Linux has this.
    pub unsent_bytes_max: Option<u32>,
    /// How much to read from the socket at once. A large buffer saves system calls, and costs memory for each connection.
    pub read_buffer_bytes: usize,
    /// Is given each socket before it connects.
    pub prepare_socket: Option<Arc<PrepareSocket>>,
    /// Further ways to the servers, for a node on a network that is not the operator's.
    pub proxies: Option<Proxies>,
}

type PrepareSocket = dyn Fn(&TcpSocket) -> io::Result<()> + Send + Sync;

impl Client {
    /// A client with no connection yet.
    pub fn new(key: &SecretKey, options: ClientOptions) -> Self {
        Self::over(Dialler {
            identity: Identity::new(key),
            options,
            addresses: Arc::default(),
            named: Arc::default(),
            can_wait: false,
        })
    }

    /// A client like this one, which shares none of its connections.
    pub fn apart(&self) -> Self {
        Self::over(self.dialler.clone()).in_incarnation(self.incarnation.clone())
    }

    /// A client [apart](Self::apart), which a [swamped](crate::Server::shedding_when) server puts off before the handshake.
    pub fn able_to_wait(&self) -> Self {
        Self::over(Dialler { can_wait: true, ..self.dialler.clone() })
            .in_incarnation(self.incarnation.clone())
    }

    /// Has each request say which incarnation it comes from.
    pub fn in_incarnation(self, incarnation: OwnIncarnation) -> Self {
        Self { incarnation, ..self }
    }

    fn over(dialler: Dialler) -> Self {
        let mut http = legacy::Client::builder(TokioExecutor::new());
        if dialler.options.receive_window_bytes.is_some() {
            http.http1_max_buf_size(LIMITED_BUFFER_BYTES);
        }
        let http = http
            .set_host(false)
            .pool_timer(TokioTimer::new())
            // We close an idle connection well before the server would, so that no request meets a closing one.
            .pool_idle_timeout(HEADER_TIMEOUT / 2)
            .build(dialler.clone());
        Self { http, dialler, incarnation: OwnIncarnation::default() }
    }

    /// Sends a request whose URI is a path, and returns once the answer's head has come. Any status of 400 or more is an
    /// error.
    pub async fn send(&self, to: &Peer, mut request: Request<Body>) -> Result<Response<Body>, Error> {
        self.dialler.addresses.lock().unwrap().insert(to.id, to.addresses.clone());
        let uri = format!("https://{}{}", to.id, request.uri());
        *request.uri_mut() = uri.parse().expect("a key is a valid host name");
        if let Some(name) = self.incarnation.get() {
            request
                .headers_mut()
                .insert(incarnation::HEADER, name.to_string().parse().map_err(io::Error::other)?);
        }
        let response = match self.http.request(request).await {
            Ok(response) => response.map(Body::new),
            Err(why) if why.is_connect() => {
                let why = std::error::Error::source(&why).unwrap_or(&why);
                return Err(match shedding::pause_after(why) {
                    Some(pause) if self.dialler.can_wait => Error::Later(pause),
                    _ => Error::Unreachable { peer: to.id, why: with_causes(why) },
                });
            }
            Err(why) => return Err(io::Error::other(with_causes(&why)).into()),
        };
        unless_refused(response).await
    }

    /// Posts one message to a route that takes and returns [`Postcard`](crate::Postcard), and decodes the answer.
    pub async fn call<Q: Serialize + ?Sized, R: DeserializeOwned>(
        &self,
        to: &Peer,
        path: &str,
        message: &Q,
        reply_bytes_max: usize,
    ) -> Result<R, Error> {
        let body = postcard::to_stdvec(message).expect("our messages all encode");
        let response =
            self.send(to, Request::post(path).body(body.into()).expect("our paths are valid")).await?;
        let mut reply = Vec::new();
        let mut body = body_reader(response.into_body()).take(reply_bytes_max as u64 + 1);
        match body.read_to_end(&mut reply).await? {
            bytes if bytes > reply_bytes_max => Err(Error::TooLong { bytes, bytes_max: reply_bytes_max }),
            _ => crate::decode(&reply),
        }
    }

    /// Looks up a `NAME:PORT`, and finds out which key answers there. That says nothing of whether to trust it.
    pub async fn identify(&self, name: &str) -> io::Result<Peer> {
        let by_address = async {
            let addresses = lookup_host(name).await?.take(ADDRESSES_MAX).collect();
            self.dialler.dial_first(None, addresses, None).await
        };
        let by_name = self.dialler.dial_first(None, Vec::new(), Some(name.into()));
        let (address, Dialled(connection)) = select_ok([by_name.boxed(), by_address.boxed()]).await?.0;
        let keys = connection.inner().get_ref().1.peer_certificates();
        let id =
            keys.and_then(|keys| node_of(keys.first()?)).expect("the handshake has checked that it is a key");
        *self.dialler.named.lock().unwrap() = Some((id, name.into()));
        Ok(Peer::open(id, address.into_iter().collect()))
    }

    /// Opens a stream to the [`StreamListener`](crate::StreamListener) at this path. It has its connection to itself.
    pub async fn open_stream(&self, to: &Peer, path: &str) -> Result<Stream, Error> {
        self.open_stream_with(to, path, Body::empty()).await
    }

    /// Opens a stream to a route that reads this body before it agrees to [`upgrade`](crate::upgrade).
    pub async fn open_stream_with(&self, to: &Peer, path: &str, body: Body) -> Result<Stream, Error> {
        let request = Request::get(path)
            .header(header::CONNECTION, "upgrade")
            .header(header::UPGRADE, stream::PROTOCOL);
        let response = self.send(to, request.body(body).expect("our paths are valid")).await?;
        Ok(TokioIo::new(hyper::upgrade::on(response).await.map_err(io::Error::other)?))
    }
}

/// Reads the body of a request or a response as a stream of bytes. A body that is cut short gives an error.
pub fn body_reader(body: Body) -> impl AsyncBufRead + Send + Unpin {
    StreamReader::new(body.into_data_stream().map_err(|why| io::Error::other(with_causes(&why))))
}

pub(crate) async fn unless_refused(response: Response<Body>) -> Result<Response<Body>, Error> {
    if response.status().is_client_error() || response.status().is_server_error() {
        return Err(refusal(response).await);
    }
    Ok(response)
}

async fn refusal(response: Response<Body>) -> Error {
    let status = response.status();
    let pause =
        response.headers().get(header::RETRY_AFTER).and_then(|value| value.to_str().ok()?.parse().ok());
    if let (StatusCode::SERVICE_UNAVAILABLE, Some(seconds)) = (status, pause) {
        return Error::Later(Duration::from_secs(seconds));
    }
    let mut text = Vec::new();
    let _ = body_reader(response.into_body()).take(REFUSAL_BYTES_MAX).read_to_end(&mut text).await;
    Error::Refused { status, why: String::from_utf8_lossy(&text).into_owned() }
}

/// Makes the pool's connections. The pool knows a server by its URI's host, which is the server's key.
#[derive(Clone)]
struct Dialler {
    identity: Identity,
    options: ClientOptions,
    /// Where each server was last said to be.
    addresses: Arc<Mutex<HashMap<NodeId, Vec<SocketAddr>>>>,
    /// The last server that was identified, and its name. Behind a proxy, only the proxy may be able to look that up.
    named: Arc<Mutex<Option<(NodeId, String)>>>,
    can_wait: bool,
}

impl Dialler {
    async fn dial(self, uri: Uri) -> io::Result<Dialled> {
        let node: NodeId = uri.host().and_then(|host| host.parse().ok()).expect("`send` names a key");
        let addresses = self.addresses.lock().unwrap().get(&node).cloned().unwrap_or_default();
        let name = self.named.lock().unwrap().clone().filter(|it| it.0 == node).map(|it| it.1);
        Ok(self.dial_first(Some(node), addresses, name).await?.1)
    }

    /// Dials all of a server's addresses at once, directly and through any proxy, and keeps the first that proves the expected
    /// key, or with `None` any. Only a proxy is given the `name`.
    async fn dial_first(
        &self,
        node: Option<NodeId>,
        addresses: Vec<SocketAddr>,
        name: Option<String>,
    ) -> io::Result<(Option<SocketAddr>, Dialled)> {
        let handshake = move |socket| self.handshake(node, socket);
        let direct = addresses.iter().map(|&address| {
            self.connect(address).and_then(handshake).map_ok(move |it| (Some(address), it)).boxed()
        });
        let servers = addresses.iter().map(|&it| (Some(it), it.to_string())).chain(name.map(|it| (None, it)));
        let tunnelled = servers.filter_map(|(address, server)| {
            let tunnel = self.options.proxies.as_ref()?.tunnel_to(server)?;
            let opening = tunnel.open(|proxy| self.connect_by_name(proxy), handshake);
            Some(opening.map_ok(move |it| (address, it)).boxed())
        });
        let dials: Vec<_> = direct.chain(tunnelled).collect();
        if dials.is_empty() {
            return Err(io::Error::other("it has no known address"));
        }
        Ok(tokio::time::timeout(HEADER_TIMEOUT, select_ok(dials)).await??.0)
    }

    async fn connect_by_name(&self, name: String) -> io::Result<CountedSocket> {
        let dials: Vec<_> =
            lookup_host(name).await?.take(ADDRESSES_MAX).map(|it| self.connect(it).boxed()).collect();
        if dials.is_empty() {
            return Err(io::Error::other("it has no address"));
        }
        Ok(select_ok(dials).await?.0)
    }

    async fn connect(&self, address: SocketAddr) -> io::Result<CountedSocket> {
        let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
        if let Some(bytes) = self.options.receive_window_bytes {
            socket.set_recv_buffer_size(bytes)?;
        }
        #[cfg(target_os = "linux")]
        if let Some(bytes) = self.options.unsent_bytes_max {
            socket2::SockRef::from(&socket).set_tcp_notsent_lowat(bytes)?;
        }
        if let Some(prepare) = &self.options.prepare_socket {
            prepare(&socket)?;
        }
        let socket = socket.connect(address).await?;
        tune(&socket)?;
        Ok(CountedSocket::new(socket, self.options.wire.clone()))
    }

    async fn handshake(&self, node: Option<NodeId>, socket: CountedSocket) -> io::Result<Dialled> {
        let buffered = BufReader::with_capacity(self.options.read_buffer_bytes.max(1), socket);
        let mut config = self.identity.client_config_expecting(node, ALPN);
        if self.can_wait {
            config.alpn_protocols.push(shedding::CAN_WAIT.to_vec());
        }
        let tls = TlsConnector::from(Arc::new(config));
        Ok(Dialled(TokioIo::new(tls.connect(Ipv4Addr::UNSPECIFIED.into(), buffered).await?)))
    }
}

impl tower_service::Service<Uri> for Dialler {
    type Response = Dialled;
    type Error = io::Error;
    type Future = BoxFuture<'static, io::Result<Dialled>>;

    fn poll_ready(&mut self, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, uri: Uri) -> Self::Future {
        Box::pin(self.clone().dial(uri))
    }
}

/// A connection, wrapped only so that it can have the traits that hyper's pool asks for.
struct Dialled(TokioIo<TlsStream<BufReader<CountedSocket>>>);

impl legacy::connect::Connection for Dialled {
    fn connected(&self) -> Connected {
        Connected::new()
    }
}

impl hyper::rt::Read for Dialled {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        buffer: hyper::rt::ReadBufCursor,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_read(cx, buffer)
    }
}

impl hyper::rt::Write for Dialled {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[io::IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(cx)
    }
}
