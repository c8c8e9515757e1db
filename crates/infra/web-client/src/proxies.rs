//! Which requests go through the proxies that the environment names.

use std::env;

use reqwest::{NoProxy, Proxy};

/// These mean another machine to a proxy than to us: loopback and link-local addresses, in each spelling.
const LOCAL_HOSTS: &str =
    "localhost,localhost.,127.0.0.0/8,0.0.0.0,::1,::,::ffff:127.0.0.0/104,169.254.0.0/16,fe80::/10";

/// Whether a proxy may read a client's requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Traffic {
    /// They carry a token or a signature. A proxy may tunnel them inside TLS, and plain HTTP goes direct.
    Private,
    /// Plain HTTP may go through a proxy too.
    Public,
}

pub(crate) fn from_environment(traffic: Traffic) -> Vec<Proxy> {
    let exempt = variable("no_proxy").unwrap_or_default();
    if exempt.split(',').any(|host| host.trim() == "*") {
        return Vec::new();
    }
    let url = |name| variable(name).or_else(|| variable("all_proxy"));
    let tunnel = url("https_proxy").map(Proxy::https);
    let plain = url("http_proxy").filter(|_| traffic == Traffic::Public).map(Proxy::http);
    let exempt = NoProxy::from_string(&format!("{LOCAL_HOSTS},{exempt}"));
    // A value that is no URL is ignored, since most requests would not have used it.
    tunnel.into_iter().chain(plain).flatten().map(|proxy| proxy.no_proxy(exempt.clone())).collect()
}

fn variable(name: &str) -> Option<String> {
    [name.to_uppercase(), name.into()].iter().flat_map(env::var).find(|value| !value.is_empty())
}
