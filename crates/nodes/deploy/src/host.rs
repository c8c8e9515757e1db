//! A machine, as the operator names it.

use std::{
    net::{IpAddr, ToSocketAddrs},
    str::FromStr,
};

/// A machine's name and address, as given on the command line.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Host {
    /// A domain name or an IP address. It is safe in a path, a URL and a shell script.
    pub name: String,
    pub ip: IpAddr,
    pub site: Option<String>,
}

impl FromStr for Host {
    type Err = String;

    /// `IP`, `NAME=IP`, or a `NAME` to look up, and then perhaps `@SITE`. Invitations carry addresses, so they are fixed now.
    fn from_str(text: &str) -> Result<Self, String> {
        let (text, site) = text.split_once('@').map_or((text, None), |(host, site)| (host, Some(site)));
        if site.is_some_and(|site| site.is_empty() || site.contains(['=', '@'])) {
            return Err(format!("write the site last, as in {text}@paris"));
        }
        let (name, ip) = text.split_once('=').map_or((text, None), |(name, ip)| (name, Some(ip)));
        let is_domain = name.starts_with(|first: char| first.is_ascii_alphanumeric())
            && name.chars().all(|letter| letter.is_ascii_alphanumeric() || "-.".contains(letter));
        if !is_domain && name.parse::<IpAddr>().is_err() {
            return Err(format!("{name:?} is neither a domain name nor an IP address"));
        }
        let ip = match ip {
            Some(ip) => ip.parse().map_err(|_| format!("{ip:?} is not an IP address"))?,
            None => look_up(name).ok_or_else(|| format!("cannot find {name}; write it as {name}=IP"))?,
        };
        Ok(Self { name: name.to_owned(), ip, site: site.map(str::to_owned) })
    }
}

/// IPv4 first, since many homes have nothing else.
fn look_up(name: &str) -> Option<IpAddr> {
    (name, 0).to_socket_addrs().ok()?.map(|address| address.ip()).min_by_key(IpAddr::is_ipv6)
}

impl Host {
    pub fn in_url(&self) -> String {
        if self.name.contains(':') { format!("[{}]", self.name) } else { self.name.clone() }
    }
}
