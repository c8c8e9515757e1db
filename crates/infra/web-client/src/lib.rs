//! What all of assay's clients of web servers do alike.
//!
//! Each begins with [`builder`], and keeps a [`Pause`] for each server. Nodes reach each other by `assay-https` instead,
//! to which a worker gives the same proxies, as [`tunnels`].

#![warn(missing_docs)]

mod pause;
mod proxies;

pub use pause::Pause;
pub use proxies::{Traffic, is_proxy_unreadable, proxy_variables, tunnels};

/// Some servers refuse a client that does not say who it is.
pub const USER_AGENT: &str = concat!("assay/", env!("CARGO_PKG_VERSION"));

/// A client that says who it is, and uses the environment's proxies only where they can help and do no harm.
pub fn builder(traffic: Traffic) -> reqwest::ClientBuilder {
    let builder = reqwest::Client::builder().user_agent(USER_AGENT).no_proxy();
    proxies::from_environment(traffic).into_iter().fold(builder, reqwest::ClientBuilder::proxy)
}
