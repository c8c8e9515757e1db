//! The rate limit on requests that carry no valid token.

use std::{net::SocketAddr, sync::Arc};

use assay_api::Cause;
use assay_https::RequestLimiter;
use axum::{
    Json,
    extract::{ConnectInfo, Request, State},
    http::{StatusCode, header::RETRY_AFTER},
    middleware::Next,
    response::{IntoResponse, Response},
};

use super::auth;
use crate::shared::Shared;

/// Health checks and metrics are counted apart, so that a flood on the page does not blind the operator.
#[derive(Default)]
pub(super) struct RateLimits {
    monitoring: RequestLimiter,
    other: RequestLimiter,
}

pub(super) async fn limit(
    State((shared, limits)): State<(Arc<Shared>, Arc<RateLimits>)>,
    ConnectInfo(from): ConnectInfo<SocketAddr>,
    request: Request,
    next: Next,
) -> Response {
    let RateLimits { monitoring, other } = &*limits;
    let limiter = if matches!(request.uri().path(), "/healthz" | "/metrics") { monitoring } else { other };
    if auth::has_known_token(&shared, request.headers()) || limiter.admit_or_delay(from.ip()).await {
        return next.run(request).await;
    }
    shared.metrics.rate_limited_requests.inc();
    let problem = Cause::Unavailable.because("too many requests; try again in a moment");
    (StatusCode::TOO_MANY_REQUESTS, [(RETRY_AFTER, 1)], Json(problem)).into_response()
}
