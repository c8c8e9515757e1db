//! Telling workers who the coordinators are now.
//!
//! An invitation may name only coordinators that have since been retired, but it also names the relay. So the relay
//! connects to itself as any node does, and answers under its own key with the roster that the operator has signed.

use std::{
    net::{Ipv4Addr, Ipv6Addr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use assay_commitment::{SecretKey, Signed};
use assay_net::{Config, Endpoint, relay_url, serve_requests};
use assay_protocol::{Roster, alpn};
use tokio::time::timeout;

/// When no coordinator answers, the whole fleet asks. Those that find no room ask again in their next round.
const CONNECTIONS_MAX: usize = 256;
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(5);
const REQUEST_BYTES_MAX: usize = 16;

/// Connects to the relay at `bind`. The future answers for as long as it is polled.
pub(crate) async fn serve(
    key: &SecretKey,
    mut bind: SocketAddr,
    roster: Signed<Roster>,
) -> anyhow::Result<impl Future<Output = ()> + use<>> {
    if bind.ip().is_unspecified() {
        bind.set_ip(if bind.is_ipv6() { Ipv6Addr::LOCALHOST.into() } else { Ipv4Addr::LOCALHOST.into() });
    }
    let relay = Some(relay_url(&bind.to_string(), key.id()));
    let endpoint = Endpoint::bind(&Config { relay, relay_only: true, ..Config::default() }, key).await?;
    let (listener, roster) = (endpoint.listen(alpn::ROSTER, CONNECTIONS_MAX), Arc::new(roster));
    Ok(async move {
        let _kept_open = endpoint;
        let serving = listener.serve(|connection| {
            let roster = roster.clone();
            let answer =
                serve_requests(connection, REQUEST_BYTES_MAX, move |(): ()| std::future::ready(roster));
            async { drop(timeout(CONNECTION_TIMEOUT, answer).await) }
        });
        serving.await;
    })
}
