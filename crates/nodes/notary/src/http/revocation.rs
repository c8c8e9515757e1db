//! Ending the uploads, imports and downloads of a token that has been revoked.

use std::{collections::BTreeSet, time::Duration};

use assay_api::{Cause, notary::parse_bearer};
use assay_commitment::Hash;
use assay_https::Asker;
use assay_liveness::LEASE;
use assay_protocol::{Ask, Reply};
use axum::{
    extract::{Request, State},
    http::header::AUTHORIZATION,
    middleware::Next,
    response::Response,
};
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};

use super::withdrawal::unless;
use crate::jobs::CLIENT_WAIT_MAX;

const ASK_EVERY: Duration = Duration::from_secs(2);

/// The tokens that the coordinators last said were revoked, and when they said so.
#[derive(Clone, Default)]
pub(crate) struct RevokedTokens {
    tokens: watch::Sender<BTreeSet<Hash>>,
    heard_at: watch::Sender<Option<Instant>>,
}

impl RevokedTokens {
    /// Keeps them up to date. It never returns.
    pub async fn follow(&self, asker: &Asker) {
        loop {
            if let Ok(Reply::RevokedTokens(tokens)) = asker.ask(&Ask::RevokedTokens).await {
                let tokens = BTreeSet::from_iter(tokens);
                if *self.tokens.borrow() != tokens {
                    self.tokens.send_replace(tokens);
                }
                self.heard_at.send_replace(Some(Instant::now()));
            }
            sleep(ASK_EVERY).await;
        }
    }

    /// How much longer the list may be relied on.
    fn time_left(&self) -> Option<Duration> {
        LEASE.checked_sub(self.heard_at.borrow().as_ref()?.elapsed())
    }
}

fn token_of(request: &Request) -> Option<Hash> {
    let header = request.headers().get(AUTHORIZATION)?.to_str().ok()?;
    parse_bearer(header.strip_prefix("Bearer ")?)?.body.token()
}

/// Middleware for the routes that take a capability. They check its signature themselves.
pub async fn refuse(State(revoked): State<RevokedTokens>, request: Request, next: Next) -> Response {
    let Some(token) = token_of(&request) else { return next.run(request).await };
    let revocation = async move {
        _ = revoked.tokens.subscribe().wait_for(|revoked| revoked.contains(&token)).await;
        Cause::Unauthorized.because("the token was revoked; ask the grid's operator for a new one")
    };
    unless(revocation, next.run(request)).await
}

/// Middleware for the routes that read. They need no other answer from a coordinator, and a notary that is cut off hears of no revocation.
pub async fn refuse_unchecked(
    State(revoked): State<RevokedTokens>,
    request: Request,
    next: Next,
) -> Response {
    if token_of(&request).is_none() {
        return next.run(request).await;
    }
    // It may just have started.
    _ = timeout(CLIENT_WAIT_MAX, revoked.heard_at.subscribe().wait_for(Option::is_some)).await;
    let lapse = async move {
        while let Some(left) = revoked.time_left() {
            sleep(left).await;
        }
        Cause::Unavailable
            .because("this notary reaches no majority of the coordinators, so it cannot check your token")
    };
    unless(lapse, next.run(request)).await
}
