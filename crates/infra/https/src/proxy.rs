//! Reaching a server through a web proxy, from a network that allows nothing else.
//!
//! The proxy only passes bytes on (`CONNECT`, RFC 9110). Both ends still prove their keys, so it can read and change nothing.

use std::{
    io,
    sync::{Arc, Mutex},
};

use axum::body::Body;
use hyper::{Request, StatusCode, header};
use hyper_util::{
    client::proxy::matcher::{Intercept, Matcher},
    rt::TokioIo,
};
use tokio::io::{AsyncRead, AsyncWrite};

use crate::{error::with_causes, shedding};

/// Which proxy leads to which server, and how the last try went. Clones share that.
///
/// A [`Client`](crate::Client) dials directly as well, and keeps whichever connection is ready first. A PC may have a proxy
/// that refuses the grid's ports, or may have left its proxy's network.
#[derive(Clone)]
pub struct Proxies {
    rules: Arc<Matcher>,
    user_agent: &'static str,
    trouble: Arc<Mutex<Option<String>>>,
}

impl Proxies {
    /// Follows these rules for `https` URLs, and gives the proxies this name.
    pub fn new(rules: Matcher, user_agent: &'static str) -> Self {
        Self { rules: Arc::new(rules), user_agent, trouble: Arc::default() }
    }

    /// Why the last try through a proxy gave no connection. A request's own error seldom says: where direct packets are dropped,
    /// it is only a timeout.
    pub fn trouble(&self) -> Option<String> {
        self.trouble.lock().unwrap().clone()
    }

    /// `None` if this `HOST:PORT` is to be reached only directly.
    pub(crate) fn tunnel_to(&self, server: String) -> Option<Tunnel> {
        let proxy = self.rules.intercept(&format!("https://{server}").parse().ok()?)?;
        Some(Tunnel { proxies: self.clone(), proxy, server })
    }
}

/// The way to one server through one proxy.
pub(crate) struct Tunnel {
    proxies: Proxies,
    proxy: Intercept,
    server: String,
}

impl Tunnel {
    /// Opens a socket to the proxy with `connect`, asks for the server, and greets that with `handshake`.
    pub async fn open<S, T, Connecting, Greeting>(
        self,
        connect: impl FnOnce(String) -> Connecting,
        handshake: impl FnOnce(S) -> Greeting,
    ) -> io::Result<T>
    where
        S: AsyncRead + AsyncWrite + Unpin,
        Connecting: Future<Output = io::Result<S>>,
        Greeting: Future<Output = io::Result<T>>,
    {
        let (url, server) = (self.proxy.uri(), &self.server);
        let address = format!("{}:{}", url.host().unwrap_or_default(), url.port_u16().unwrap_or(80));
        let describe = |what: &str| format!("the proxy {address} {what}");
        // This stands if the caller gives up first.
        let silent = || describe(&format!("has not connected to {server} in time"));
        self.proxies.trouble.lock().unwrap().get_or_insert_with(silent);
        let attempt = async {
            if let Some(scheme) = url.scheme_str().filter(|&scheme| scheme != "http") {
                return Err(format!("begins with {scheme}://, and only one with http:// can be used"));
            }
            let mut socket =
                connect(address.clone()).await.map_err(|why| format!("cannot be reached: {why}"))?;
            self.ask(&mut socket).await?;
            match handshake(socket).await {
                Err(why) if shedding::pause_after(&why).is_none() => Err(format!(
                    "did not pass on the answer of {server}, as happens where a proxy inspects TLS: {why}"
                )),
                from_server => Ok(from_server),
            }
        };
        let outcome = attempt.await.map_err(|what| describe(&what));
        *self.proxies.trouble.lock().unwrap() = outcome.as_ref().err().cloned();
        outcome.map_err(io::Error::other)?
    }

    /// hyper-util's own tunnel does not say with which status a proxy refused.
    async fn ask(&self, socket: impl AsyncRead + AsyncWrite + Unpin) -> Result<(), String> {
        let server = &self.server;
        let mut request = Request::connect(server)
            .header(header::HOST, server)
            .header(header::USER_AGENT, self.proxies.user_agent);
        if let Some(credentials) = self.proxy.basic_auth() {
            request = request.header(header::PROXY_AUTHORIZATION, credentials);
        }
        let request =
            request.body(Body::empty()).map_err(|why| format!("cannot be asked for {server}: {why}"))?;
        let broken = |why: hyper::Error| format!("broke the connection: {}", with_causes(&why));
        let (mut sender, connection) =
            hyper::client::conn::http1::handshake(TokioIo::new(socket)).await.map_err(broken)?;
        let answer = async {
            match sender.send_request(request).await.map_err(broken)?.status() {
                status if status.is_success() => Ok(()),
                StatusCode::PROXY_AUTHENTICATION_REQUIRED => {
                    Err("wants a name and a password that it knows, as in https_proxy=http://NAME:PASSWORD@HOST:PORT".into())
                }
                status if status.is_client_error() => Err(format!("does not allow connections to {server}: {status}")),
                status => Err(format!("cannot connect to {server}: {status}")),
            }
        };
        tokio::try_join!(biased; answer, async { connection.without_shutdown().await.map_err(broken) })
            .map(drop)
    }
}
