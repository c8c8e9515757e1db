//! Sharing a site's link with its other notaries, by need.
//!
//! The first and the last of them that are not silent are the [`Lender`]s. `assay init` gives them even shares, so each takes the site's
//! link to be its own limit times their number.

use std::{sync::Arc, time::Duration};

use assay_commitment::NodeId;
use assay_https::{Client, Postcard, only_for};
use assay_limits::{Lender, Loan, LoanRequest};
use assay_protocol::Peer;
use assay_store::Store;
use axum::{Router, routing::post};
use tokio::time::timeout;

use crate::Config;

const LOAN_PATH: &str = "/site/loan";
const LOAN_BYTES_MAX: usize = 32;
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
/// Before this format the site may have notaries that do not say what they use.
const FIRST_FORMAT: u32 = 8;

/// This notary's part in the sharing.
pub(crate) struct SiteLink {
    /// The site's notaries, this one included, in the same order for all.
    notaries: Vec<Peer>,
    me: NodeId,
    lender: Lender,
    client: Client,
    store: Arc<Store>,
}

impl SiteLink {
    /// `None` for a notary that has no limit, or is alone at its site.
    pub fn new(config: &Config, store: Arc<Store>) -> Option<Arc<Self>> {
        let site = config.sites.iter().find(|site| site.len() > 1 && site.contains(&config.key.id()))?;
        let notaries = config.roster.notaries.iter().map(|member| member.peer.clone());
        Some(Arc::new(Self {
            notaries: notaries.filter(|peer| site.contains(&peer.id)).collect(),
            me: config.key.id(),
            lender: Lender::new(store.link.up.bytes_per_second()?.saturating_mul(site.len() as u64)),
            client: Client::new(&config.key, Default::default()),
            store,
        }))
    }

    /// The route at which the site's notaries borrow from this one.
    pub fn routes(self: Arc<Self>) -> Router {
        let site = self.clone();
        let lend = async move |Postcard(request): Postcard<LoanRequest>| Postcard(self.lender.lend(request));
        only_for(
            move |caller| site.notaries.iter().any(|peer| peer.id == caller),
            Router::new().route(LOAN_PATH, post(lend)),
        )
    }

    /// It never returns.
    pub async fn keep_borrowing(self: Arc<Self>) {
        self.store.link.keep_borrowing(|which, request| self.borrow(which, request)).await;
    }

    async fn borrow(&self, which: usize, request: LoanRequest) -> Option<Loan> {
        if self.store.format() < FIRST_FORMAT {
            return None;
        }
        let missed = self.store.missed();
        let mut answering = self.notaries.iter().filter(|peer| !missed.contains(&peer.id));
        let lender = [answering.next(), answering.next_back()][which]?;
        if lender.id == self.me {
            return Some(self.lender.lend(request));
        }
        timeout(ANSWER_TIMEOUT, self.client.call(lender, LOAN_PATH, &request, LOAN_BYTES_MAX))
            .await
            .ok()?
            .ok()
    }
}
