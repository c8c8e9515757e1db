//! Ending the uploads, imports and downloads of a token that has been revoked.

use std::{collections::BTreeSet, future::pending, time::Duration};

use assay_api::{Cause, notary::parse_bearer};
use assay_commitment::Hash;
use assay_https::Asker;
use assay_protocol::{Ask, Reply};
use axum::{
    extract::{Request, State},
    http::header::AUTHORIZATION,
    middleware::Next,
    response::Response,
};
use tokio::{sync::watch, time::sleep};

use super::withdrawal::unless;

const ASK_EVERY: Duration = Duration::from_secs(2);

/// The tokens that the coordinators last said were revoked.
#[derive(Clone, Default)]
pub(crate) struct RevokedTokens(watch::Sender<BTreeSet<Hash>>);

impl RevokedTokens {
    /// Keeps them up to date. It never returns.
    pub async fn follow(&self, asker: &Asker) {
        loop {
            if let Ok(Reply::RevokedTokens(tokens)) = asker.ask(&Ask::RevokedTokens).await {
                let tokens = BTreeSet::from_iter(tokens);
                if *self.0.borrow() != tokens {
                    self.0.send_replace(tokens);
                }
            }
            sleep(ASK_EVERY).await;
        }
    }
}

/// Middleware for the routes that take a capability. They check its signature themselves.
pub async fn refuse(State(revoked): State<RevokedTokens>, request: Request, next: Next) -> Response {
    let header = request.headers().get(AUTHORIZATION).and_then(|value| value.to_str().ok());
    let token = header.and_then(|value| parse_bearer(value.strip_prefix("Bearer ")?)?.body.token());
    let revocation = async move {
        let Some(token) = token else { return pending().await };
        _ = revoked.0.subscribe().wait_for(|revoked| revoked.contains(&token)).await;
        Cause::Unauthorized.because("the token was revoked; ask the grid's operator for a new one")
    };
    unless(revocation, next.run(request)).await
}
