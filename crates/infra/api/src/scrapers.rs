//! Who may read a node's `/metrics`: whoever has the grid's metrics token.
//!
//! A node cannot tell its own host from the callers of a proxy there. So only a grid that lives on loopback, as one for a
//! trial does, lets its host in without the token.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use assay_commitment::Hash;

use crate::{Cause, Problem};

/// The token that opens `/metrics`, and nothing else. It follows from the root token, so a new one of those replaces it.
pub fn metrics_token(root_token: &str) -> Hash {
    Hash::of_value("assay metrics token", &root_token)
}

/// The rule of one node. It asks no other, so that a grid can be watched while it is down.
#[derive(Clone)]
pub struct Scrapers {
    /// `None` in settings that 0.3.0 wrote.
    pub token: Option<Hash>,
    /// The node's own addresses in the roster.
    pub own_addresses: Vec<SocketAddr>,
}

impl Scrapers {
    /// `header` gives the value of one of the request's headers. The root token does as well as the metrics token.
    pub fn admit<'a>(&self, from: IpAddr, header: impl Fn(&str) -> Option<&'a str>) -> Result<(), Problem> {
        let from = from.to_canonical();
        let is_own_host = from == Ipv4Addr::LOCALHOST
            || from == Ipv6Addr::LOCALHOST
            || self.own_addresses.iter().any(|own| own.ip() == from);
        let is_trial =
            !self.own_addresses.is_empty() && self.own_addresses.iter().all(|own| own.ip().is_loopback());
        let is_proxied =
            ["forwarded", "x-forwarded-for", "x-real-ip", "via"].iter().any(|name| header(name).is_some());
        let presented =
            header("authorization").and_then(|value| value.strip_prefix("Bearer ")).map(str::trim);
        // Hashes are compared, so that the time taken says nothing about the token.
        let has_token = self.token.zip(presented).is_some_and(|(token, presented)| {
            [token, metrics_token(&token.to_string())].contains(&metrics_token(presented))
        });
        if has_token || is_trial && is_own_host && !is_proxied {
            return Ok(());
        }
        Err(Cause::Unauthorized.because("this takes the token in the operator's metrics.token"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_proxy_that_adds_no_header_does_not_open_the_metrics_of_its_host() {
        let (own, token) = (SocketAddr::from(([192, 0, 2, 1], 7400)), metrics_token("root"));
        let (scrapers, bearer) =
            (Scrapers { token: Some(token), own_addresses: vec![own] }, format!("Bearer {token}"));
        for from in [own.ip(), Ipv4Addr::LOCALHOST.into(), Ipv6Addr::LOCALHOST.into()] {
            assert!(scrapers.admit(from, |_| None).is_err(), "{from}");
            assert!(scrapers.admit(from, |name| (name == "authorization").then_some(&*bearer)).is_ok());
        }
    }
}
