//! Which requests go through the proxies that the environment names.

use std::env;

use hyper_util::client::proxy::matcher::Matcher;
use percent_encoding::{NON_ALPHANUMERIC, percent_decode_str, percent_encode};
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
    variable(name).or_else(|| variable("all_proxy")).filter(|_| !is_all_exempt).map(|it| escaped(&it))
}

/// A proxy's URL as people type it, with its name and password escaped. It has no path, so they end at its last `@`. A parser of
/// URLs would end them at the first `/`, `#` or `@`, and take a part of the password for the host, which messages show.
fn escaped(typed: &str) -> String {
    let Some((front, host)) = typed.trim().rsplit_once('@') else { return typed.trim().into() };
    let has_scheme = |(scheme, _): &(&str, &str)| scheme.bytes().all(|letter| letter.is_ascii_alphanumeric());
    let (scheme, account) = front.split_once("://").filter(has_scheme).unwrap_or(("http", front));
    let escape =
        |text| percent_encode(&Vec::from_iter(percent_decode_str(text)), NON_ALPHANUMERIC).to_string();
    format!("{scheme}://{}@{host}", Vec::from_iter(account.splitn(2, ':').map(escape)).join(":"))
}

/// Whether `https_proxy` is set to what [`tunnels`] cannot read, and so passes over.
pub fn is_proxy_unreadable() -> bool {
    let any_server = "https://example.org".parse().expect("it is a URL");
    url("https_proxy")
        .is_some_and(|url| Matcher::builder().https(url).build_lossy().intercept(&any_server).is_none())
}

fn exempt_hosts() -> String {
    format!("{LOCAL_HOSTS},{}", variable("no_proxy").unwrap_or_default())
}

fn variable(name: &str) -> Option<String> {
    [name.to_uppercase(), name.into()].iter().flat_map(env::var).find(|value| !value.is_empty())
}

#[test]
fn a_password_may_have_any_sign() {
    // The second of each is NAME:PASSWORD in Base64, with `%40` as `@`.
    for (typed, sent) in [
        ("http://ann:Summer@2026@proxy:3128", "YW5uOlN1bW1lckAyMDI2"),
        ("http://ann:2026#a/b?c:d@proxy:3128/ ", "YW5uOjIwMjYjYS9iP2M6ZA=="),
        ("CAMPUS\\ann:100%://@proxy:3128", "Q0FNUFVTXGFubjoxMDAlOi8v"),
        ("http://ann:a%40b@proxy:3128", "YW5uOmFAYg=="),
    ] {
        let rules = Matcher::builder().https(escaped(typed)).build_lossy();
        let proxy = rules.intercept(&"https://example.org".parse().unwrap()).expect(typed);
        assert_eq!(proxy.uri(), "http://proxy:3128/");
        assert_eq!(proxy.basic_auth().unwrap(), &format!("Basic {sent}"));
    }
}
