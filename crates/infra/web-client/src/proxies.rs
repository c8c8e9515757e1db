//! Which requests go through the proxies that the environment names.

use std::env;

use hyper_util::client::proxy::matcher::Matcher;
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
    let tunnel = url("https_proxy").map(Proxy::https);
    let plain = url("http_proxy").filter(|_| traffic == Traffic::Public).map(Proxy::http);
    let exempt = NoProxy::from_string(&exempt_hosts());
    // A value that is no URL is ignored, since most requests would not have used it.
    tunnel.into_iter().chain(plain).flatten().map(|proxy| proxy.no_proxy(exempt.clone())).collect()
}

/// The same rules for TLS that is not reqwest's.
pub fn tunnels() -> Matcher {
    Matcher::builder().https(url("https_proxy").unwrap_or_default()).no(exempt_hosts()).build_lossy()
}

/// Those of the variables about proxies that are set, for a service that will not inherit them.
pub fn proxy_variables() -> impl Iterator<Item = (&'static str, String)> {
    let names = ["https_proxy", "http_proxy", "all_proxy", "no_proxy"];
    names.into_iter().filter_map(|name| Some((name, variable(name)?)))
}

fn url(name: &str) -> Option<String> {
    let is_all_exempt = exempt_hosts().split(',').any(|host| host.trim() == "*");
    variable(name).or_else(|| variable("all_proxy")).filter(|_| !is_all_exempt)
}

fn exempt_hosts() -> String {
    format!("{LOCAL_HOSTS},{}", variable("no_proxy").unwrap_or_default())
}

fn variable(name: &str) -> Option<String> {
    [name.to_uppercase(), name.into()].iter().flat_map(env::var).find(|value| !value.is_empty())
}
