//! Moving a job's bytes to and from whichever notaries work.
//!
//! A transfer can take minutes, so no timeout can tell a frozen notary from a slow link. Hedging is no better:
//! sending a part to two notaries at once would halve a slow link. Instead the client probes the notary's `/healthz`
//! while the transfer runs, and moves on when a probe fails. A notary that failed is tried last for a while, so a
//! dead one delays the job once, and not once for each part.

use std::{
    sync::{
        Mutex,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use assay_api::{Admission, Cause};
use assay_commitment::{Hash, NodeId};
use assay_dataflow::JobId;
use assay_protocol::placement::{INPUT_COPIES_MIN, score};
use rand::seq::SliceRandom;
use reqwest::{Method, RequestBuilder};
use tokio::time::{Instant, sleep};

use crate::{
    Client,
    error::{Error, NodeFailures, RequestFailure},
};

/// How long one transfer may keep failing on every notary.
const GIVE_UP_AFTER: Duration = Duration::from_secs(7);
const RETRY_AFTER: Duration = Duration::from_millis(200);
const PROBE_EVERY: Duration = Duration::from_secs(1);
/// It doubles with each round of the notaries, in case our own upload is what delays the probes.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// Every notary is tried at least this often, even if one round takes longer than [`GIVE_UP_AFTER`].
const ROUNDS_MIN: u32 = 2;
/// How long a notary that failed is tried last.
const AVOID_FOR: Duration = Duration::from_secs(30);

/// Which kind of capability to ask for when the present one expires.
#[derive(Clone, Copy)]
pub(crate) enum TransferDirection {
    Upload,
    Download,
}

/// The notaries of one upload or download, with the capability that they demand.
pub(crate) struct NotaryPool {
    client: Client,
    job: JobId,
    direction: TransferDirection,
    urls: Vec<String>,
    ids: Vec<NodeId>,
    /// How often each notary has been the first choice for a transfer.
    transfers: Vec<AtomicUsize>,
    capability: Mutex<String>,
    avoided_until: Mutex<Vec<Instant>>,
}

/// One notary's URL, and the capability to send with each request.
pub(crate) struct NotaryEndpoint {
    http: reqwest::Client,
    url: String,
    capability: String,
}

impl NotaryEndpoint {
    pub fn url(&self) -> &str {
        &self.url
    }

    pub fn request(&self, method: Method, path: &str) -> RequestBuilder {
        self.http.request(method, format!("{}{path}", self.url)).bearer_auth(&self.capability)
    }
}

impl NotaryPool {
    pub fn new(client: &Client, job: JobId, direction: TransferDirection, admission: Admission) -> Self {
        Self {
            client: client.clone(),
            job,
            direction,
            avoided_until: Mutex::new(vec![Instant::now(); admission.notaries.len()]),
            transfers: admission.notaries.iter().map(|_| AtomicUsize::new(0)).collect(),
            urls: admission.notaries,
            ids: admission.notary_ids,
            capability: Mutex::new(admission.capability),
        }
    }

    pub fn urls(&self) -> &[String] {
        &self.urls
    }

    /// Runs `transfer` against one notary after another, until it succeeds or is refused for good.
    pub async fn run<T, F: Future<Output = Result<T, RequestFailure>>>(
        &self,
        transfer: impl Fn(NotaryEndpoint) -> F,
    ) -> Result<T, Error> {
        self.run_for(None, transfer).await
    }

    /// Like [`run`](Self::run). If an input `part` is named, a notary that is to hold it is tried first, which saves
    /// the notaries one copy of it.
    pub async fn run_for<T, F: Future<Output = Result<T, RequestFailure>>>(
        &self,
        part: Option<Hash>,
        transfer: impl Fn(NotaryEndpoint) -> F,
    ) -> Result<T, Error> {
        let mut outage = NodeFailures::of("no notary can take or serve the job's data", &self.urls);
        let mut failing_since = None;
        for round in 0.. {
            let mut full = Vec::new();
            for notary in self.order(part) {
                let failure = match self.attempt(notary, round, &transfer).await {
                    Ok(done) => return Ok(done),
                    Err(failure) => failure,
                };
                outage.nodes[notary].1 = failure.to_string();
                match failure {
                    RequestFailure::Problem(problem) if problem.cause == Cause::Unauthorized => {
                        self.renew().await?
                    }
                    RequestFailure::Problem(problem) if problem.cause == Cause::Full => full.push(problem),
                    RequestFailure::Problem(problem) if !is_local_to_one_notary(problem.cause) => {
                        Err(problem)?
                    }
                    _ => self.avoided_until.lock().unwrap()[notary] = Instant::now() + AVOID_FOR,
                }
            }
            if let Some(problem) = full.pop() {
                return Err(problem.into());
            }
            if failing_since.get_or_insert_with(Instant::now).elapsed() > GIVE_UP_AFTER
                && round + 1 >= ROUNDS_MIN
            {
                break;
            }
            sleep(RETRY_AFTER).await;
        }
        Err(outage.into())
    }

    /// The order in which to try the notaries. First come the owners of `part`, then those that would only forward
    /// it, and last any that failed recently. Among equals, the one with the fewest transfers comes first, which
    /// spreads the load.
    fn order(&self, part: Option<Hash>) -> Vec<usize> {
        let mut owners: Vec<_> = (0..self.ids.len()).collect();
        if let Some(part) = part {
            owners.sort_by_cached_key(|&notary| score(self.ids[notary], part));
            owners.truncate(INPUT_COPIES_MIN);
        }
        let (now, avoided_until) = (Instant::now(), self.avoided_until.lock().unwrap());
        let mut order: Vec<_> = (0..self.urls.len()).collect();
        order.shuffle(&mut rand::rng());
        order.sort_by_cached_key(|&notary| {
            (avoided_until[notary] > now, !owners.contains(&notary), self.transfers[notary].load(Relaxed))
        });
        order.first().inspect(|&&first| _ = self.transfers[first].fetch_add(1, Relaxed));
        order
    }

    async fn attempt<T, F: Future<Output = Result<T, RequestFailure>>>(
        &self,
        notary: usize,
        round: u32,
        transfer: &impl Fn(NotaryEndpoint) -> F,
    ) -> Result<T, RequestFailure> {
        let (url, capability) = (&self.urls[notary], self.capability.lock().unwrap().clone());
        tokio::select! {
            outcome = transfer(NotaryEndpoint { http: self.client.http.clone(), url: url.clone(), capability }) => outcome,
            () = self.until_unresponsive(url, PROBE_TIMEOUT * 2u32.pow(round.min(4))) => {
                Err(RequestFailure::NoAnswer("it stopped answering".into()))
            }
        }
    }

    /// Completes once the notary fails to answer a probe. Any answer, even a refusal, is a sign of life.
    async fn until_unresponsive(&self, url: &str, timeout: Duration) {
        let probe = || self.client.http.get(format!("{url}/healthz")).timeout(timeout).send();
        loop {
            sleep(PROBE_EVERY).await;
            if probe().await.is_err() {
                return;
            }
        }
    }

    async fn renew(&self) -> Result<(), Error> {
        let admission = match self.direction {
            TransferDirection::Upload => self.client.upload_capability(self.job).await?,
            TransferDirection::Download => self.client.download_capability(self.job).await?,
        };
        *self.capability.lock().unwrap() = admission.capability;
        Ok(())
    }
}

/// Whether another notary may succeed. That includes "not found": the file may be on a notary that this one cannot
/// reach.
fn is_local_to_one_notary(cause: Cause) -> bool {
    matches!(cause, Cause::Unavailable | Cause::NotFound)
}
