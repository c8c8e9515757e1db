//! The rate limit on requests that carry no valid token.
//!
//! Refusing a request costs about as much as answering it from a cache, so quick refusals would only let a flood go
//! faster. A request over the limit is therefore held for a second before it is refused. The server has a bounded
//! number of connections, and each carries one request at a time, so that bounds the refusals too.

use std::{
    collections::HashMap,
    net::{IpAddr, SocketAddr},
    sync::{Arc, Mutex},
    time::Duration,
};

use assay_api::Cause;
use assay_protocol::network_of;
use axum::{
    Json,
    extract::{ConnectInfo, Request, State},
    http::{StatusCode, header::RETRY_AFTER},
    middleware::Next,
    response::{IntoResponse, Response},
};
use tokio::time::{Instant, sleep};

use super::auth;
use crate::shared::Shared;

const WINDOW: Duration = Duration::from_secs(1);
/// The public page takes 7 requests to load, and the dashboard about twice that.
const PER_ADDRESS_MAX: u32 = 100;
/// Enough for 25,000 open pages, which each ask every 30 s. It also bounds the table of addresses.
const TOTAL_MAX: u32 = 2000;

/// Health checks and metrics are counted apart, so that a flood on the page does not blind the operator.
#[derive(Default)]
pub(crate) struct RateLimits {
    monitoring: Mutex<Window>,
    other: Mutex<Window>,
}

/// Counts the requests that were let through in one fixed window of time.
struct Window {
    began: Instant,
    by_address: HashMap<IpAddr, u32>,
    total: u32,
}

pub async fn limit(
    State(shared): State<Arc<Shared>>,
    ConnectInfo(from): ConnectInfo<SocketAddr>,
    request: Request,
    next: Next,
) -> Response {
    let RateLimits { monitoring, other } = &shared.rate_limits;
    let window = if matches!(request.uri().path(), "/healthz" | "/metrics") { monitoring } else { other };
    if auth::has_known_token(&shared, request.headers()) || window.lock().unwrap().admit(from.ip()) {
        return next.run(request).await;
    }
    shared.metrics.rate_limited_requests.inc();
    sleep(WINDOW).await;
    let problem = Cause::Unavailable.because("too many requests; try again in a moment");
    (StatusCode::TOO_MANY_REQUESTS, [(RETRY_AFTER, WINDOW.as_secs())], Json(problem)).into_response()
}

impl Default for Window {
    fn default() -> Self {
        Self { began: Instant::now(), by_address: HashMap::new(), total: 0 }
    }
}

impl Window {
    fn admit(&mut self, address: IpAddr) -> bool {
        if self.began.elapsed() >= WINDOW {
            *self = Self::default();
        }
        if self.total >= TOTAL_MAX {
            return false;
        }
        let count = self.by_address.entry(network_of(address)).or_default();
        if *count >= PER_ADDRESS_MAX {
            return false;
        }
        *count += 1;
        self.total += 1;
        true
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn one_address_uses_up_only_its_own_rate_and_many_cannot_pass_the_total() {
        let mut window = Window::default();
        let mut flood = |addresses: std::ops::Range<u32>| {
            let requests = addresses.flat_map(|address| [Ipv4Addr::from_bits(address); 3000]);
            requests.filter(|&address| window.admit(address.into())).count() as u32
        };
        assert_eq!([flood(0..1), flood(0..1), flood(1..2)], [PER_ADDRESS_MAX, 0, PER_ADDRESS_MAX]);
        assert_eq!(flood(2..100), TOTAL_MAX - 2 * PER_ADDRESS_MAX);
        tokio::time::advance(WINDOW).await;
        assert_eq!(flood(0..1), PER_ADDRESS_MAX);
    }
}
