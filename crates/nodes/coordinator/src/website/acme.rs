//! Ordering and renewing the public page's certificate by ACME (RFC 8555), with HTTP-01 challenges.
//!
//! Only the leader orders. If each coordinator ordered its own, five hosts would use up Let's Encrypt's five
//! certificates a week for one name at once, and a host that then lost its disk would be refused.
//!
//! Each order has a new account, whose key is never stored. With a stored one, the thief of any coordinator's disk could
//! order and revoke certificates for the name, or deactivate the account.

use std::{future::pending, pin::Pin, sync::Arc, time::Duration};

use anyhow::{Context, ensure};
use assay_ledger::{AcmeAccount, AcmeUpdate, Command, PublicCertificate};
use assay_web_client::{Pause, Traffic};
use axum::http::{Request, Response};
use bytes::Bytes;
use instant_acme::{
    Account, AccountBuilder, AuthorizationStatus, BodyWrapper, BytesResponse, ChallengeType, Error,
    HttpClient, Identifier, NewAccount, NewOrder, Order, OrderStatus, RetryPolicy,
};
use tokio::time::{sleep, timeout};

use super::{WebsiteConfig, certificate};
use crate::{
    params::{ACME_BACKOFF_FIRST, ACME_BACKOFF_MAX, ACME_CHECK_PERIOD, ACME_ORDER_TIMEOUT, ACME_PAUSE_MAX},
    shared::{Shared, unix_time},
};

const POLLING: RetryPolicy = RetryPolicy::new().timeout(Duration::from_secs(120));
const BACKOFF_FACTOR: u32 = 4;
/// Bounds what an authority can put in the ledger. A chain of three is about 5 kB.
const CHAIN_BYTES_MAX: usize = 64 << 10;

/// Keeps the ledger's certificate valid, for as long as this coordinator leads. It never returns.
pub(crate) async fn keep_renewed(shared: &Shared) {
    let Some(config) = &shared.config.website else { return pending().await };
    tokio::join!(deactivate_stored_account(shared, config), keep_ordering(shared, config));
}

async fn keep_ordering(shared: &Shared, config: &WebsiteConfig) {
    let mut backoff = ACME_BACKOFF_FIRST;
    let pause = Arc::new(Pause::of_at_most(ACME_PAUSE_MAX));
    loop {
        sleep(ACME_CHECK_PERIOD).await;
        if shared
            .replica
            .peek(|ledger| ledger.acme().certificate.as_ref().is_some_and(|it| is_current(it, config)))
        {
            continue;
        }
        match timeout(ACME_ORDER_TIMEOUT, renew(shared, config, &pause))
            .await
            .unwrap_or_else(|late| Err(late.into()))
        {
            Ok(()) => {
                tracing::info!(domain = config.domain, "the public page has a new certificate");
                backoff = ACME_BACKOFF_FIRST;
            }
            Err(why) => {
                let retry_in = backoff.max(pause.left());
                tracing::error!(domain = config.domain, ?retry_in, "cannot get a certificate: {why:#}");
                sleep(retry_in).await;
                backoff = ACME_BACKOFF_MAX.min(backoff * BACKOFF_FACTOR);
            }
        }
    }
}

/// A certificate is renewed with a third of its life left: 30 days, of Let's Encrypt's 90.
fn is_current(certificate: &PublicCertificate, config: &WebsiteConfig) -> bool {
    let PublicCertificate { domain, directory, not_before, not_after, .. } = certificate;
    let renew_at = not_after - not_after.saturating_sub(*not_before) / 3;
    *domain == config.domain && directory == config.directory() && unix_time() < renew_at
}

async fn renew(shared: &Shared, config: &WebsiteConfig, pause: &Arc<Pause>) -> anyhow::Result<()> {
    let names = [Identifier::Dns(config.domain.clone())];
    let mut order = register(config, pause).await?.new_order(&NewOrder::new(&names)).await?;
    prove_control_of_domain(shared, &mut order).await?;
    let key_pem = order.finalize().await?;
    let chain_pem = order.poll_certificate(&POLLING).await?;
    ensure!(chain_pem.len() <= CHAIN_BYTES_MAX, "the authority's certificate chain is too long");
    let (_, leaf) = x509_parser::pem::parse_x509_pem(chain_pem.as_bytes())?;
    let validity = leaf.parse_x509()?.validity().clone();
    let certificate = PublicCertificate {
        domain: config.domain.clone(),
        directory: config.directory().to_owned(),
        chain_pem,
        key_pem,
        not_before: validity.not_before.timestamp().try_into()?,
        not_after: validity.not_after.timestamp().try_into()?,
    };
    certificate::parse(&certificate).context("the authority's certificate is unusable")?;
    // Otherwise a wrong clock would have this node order one certificate after another.
    ensure!(
        is_current(&certificate, config),
        "the new certificate is due for renewal; check this host's clock"
    );
    store(shared, AcmeUpdate::Certificate(certificate)).await
}

/// Release 0.3.0 kept its account in the ledger, so that key is on old disks and in backups.
async fn deactivate_stored_account(shared: &Shared, config: &WebsiteConfig) {
    sleep(ACME_CHECK_PERIOD).await;
    while let Some(stored) = shared.replica.peek(|ledger| ledger.acme().account.clone()) {
        let deactivating = timeout(ACME_ORDER_TIMEOUT, deactivate(shared, config, stored));
        if let Err(why) = deactivating.await.unwrap_or_else(|late| Err(late.into())) {
            tracing::warn!("cannot deactivate the ACME account of an earlier release: {why:#}");
        }
        sleep(ACME_BACKOFF_MAX).await;
    }
}

async fn deactivate(shared: &Shared, config: &WebsiteConfig, stored: AcmeAccount) -> anyhow::Result<()> {
    let account =
        connect(config, Arc::default())?.from_credentials(serde_json::from_str(&stored.credentials)?).await?;
    let means_gone = |kind: &str| kind.ends_with(":accountDoesNotExist") || kind.ends_with(":unauthorized");
    match account.deactivate().await {
        Err(Error::Api(problem)) if problem.r#type.as_deref().is_some_and(means_gone) => {}
        deactivated => deactivated?,
    }
    store(shared, AcmeUpdate::AccountDeactivated).await
}

async fn register(config: &WebsiteConfig, pause: &Arc<Pause>) -> anyhow::Result<Account> {
    let contact = config.contact.as_ref().map(|address| format!("mailto:{address}"));
    let contact = contact.as_deref();
    let new = NewAccount {
        contact: contact.as_slice(),
        terms_of_service_agreed: config.agree_to_terms,
        only_return_existing: false,
    };
    let (account, _key) =
        connect(config, pause.clone())?.create(&new, config.directory().to_owned(), None).await?;
    Ok(account)
}

/// The answer goes into the ledger first, because the authority may ask any coordinator for it.
async fn prove_control_of_domain(shared: &Shared, order: &mut Order) -> anyhow::Result<()> {
    let mut authorizations = order.authorizations();
    let mut authorization = authorizations.next().await.context("the order has no authorization")??;
    if authorization.status == AuthorizationStatus::Pending {
        let challenge = authorization.challenge(ChallengeType::Http01);
        let mut challenge = challenge.context("the authority offers no HTTP-01 challenge")?;
        store(shared, AcmeUpdate::KeyAuthorization(challenge.key_authorization().as_str().to_owned()))
            .await?;
        challenge.set_ready().await?;
    }
    let advice = "the domain was not validated; each of its addresses must lead to a coordinator's port 80";
    ensure!(order.poll_ready(&POLLING).await.context(advice)? == OrderStatus::Ready, advice);
    Ok(())
}

async fn store(shared: &Shared, update: AcmeUpdate) -> anyhow::Result<()> {
    shared.replica.propose(Command::Acme(Box::new(update))).await?;
    Ok(())
}

fn connect(config: &WebsiteConfig, pause: Arc<Pause>) -> anyhow::Result<AccountBuilder> {
    let mut client = assay_web_client::builder(Traffic::Private);
    if let Some(path) = &config.acme_ca {
        let roots = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        client = client.tls_certs_only(reqwest::Certificate::from_pem_bundle(&roots)?);
    }
    Ok(Account::builder_with_http(Box::new(Reqwest { client: client.build()?, pause })))
}

/// Lets the ACME library use the HTTP client that the program already has.
#[derive(Clone)]
struct Reqwest {
    client: reqwest::Client,
    /// A signed request cannot be sent twice, so it is the next order that waits.
    pause: Arc<Pause>,
}

impl HttpClient for Reqwest {
    fn request(
        &self,
        request: Request<BodyWrapper<Bytes>>,
    ) -> Pin<Box<dyn Future<Output = Result<BytesResponse, Error>> + Send>> {
        let Self { client, pause } = self.clone();
        Box::pin(async move {
            let sent = async { client.execute(request.map(reqwest::Body::wrap).try_into()?).await };
            let response = sent.await.map_err(|why| Error::Other(Box::new(why)))?;
            pause.heed(response.status(), response.headers());
            Ok(Response::<reqwest::Body>::from(response).into())
        })
    }
}
