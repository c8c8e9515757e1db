//! Moving a job's bytes to and from whichever notaries work.
//!
//! A transfer can rightly take minutes, so no deadline tells a frozen notary from a slow link, and sending a
//! part to two notaries at once would halve a slow link. Instead the notary is asked for a sign of life while
//! the transfer runs. One that fails is tried last for a while, so a dead notary costs one delay, not one a part.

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
use assay_protocol::placement::{INPUT_COPIES, score};
use rand::seq::SliceRandom;
use reqwest::{Method, RequestBuilder};
use tokio::time::{Instant, sleep};

use crate::{
    Client,
    error::{Error, Miss, Outage},
};

/// How long one transfer may keep failing on every notary.
const PATIENCE: Duration = Duration::from_secs(7);
const RETRY_AFTER: Duration = Duration::from_millis(200);
const PROBE_EVERY: Duration = Duration::from_secs(1);
/// It doubles with each round of the notaries, in case our own upload is what delays the probes.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
const ROUNDS_MIN: u32 = 2;
const AVOID_FOR: Duration = Duration::from_secs(30);

#[derive(Clone, Copy)]
pub(crate) enum Direction {
    Upload,
    Download,
}

pub(crate) struct Notaries {
    client: Client,
    job: JobId,
    direction: Direction,
    urls: Vec<String>,
    ids: Vec<NodeId>,
    /// How many transfers have been begun with each.
    transfers: Vec<AtomicUsize>,
    capability: Mutex<String>,
    avoided_until: Mutex<Vec<Instant>>,
}

/// One notary, and the pass to show it.
pub(crate) struct Notary {
    http: reqwest::Client,
    url: String,
    capability: String,
}

impl Notary {
    pub fn url(&self) -> &str {
        &self.url
    }

    pub fn request(&self, method: Method, path: &str) -> RequestBuilder {
        self.http.request(method, format!("{}{path}", self.url)).bearer_auth(&self.capability)
    }
}

impl Notaries {
    pub fn new(client: &Client, job: JobId, direction: Direction, admission: Admission) -> Self {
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
    pub async fn run<T, F: Future<Output = Result<T, Miss>>>(
        &self,
        transfer: impl Fn(Notary) -> F,
    ) -> Result<T, Error> {
        self.run_for(None, transfer).await
    }

    /// Like [`run`](Self::run). If an input `part` is named, a notary that is to hold it is tried first, which saves
    /// the notaries one copy of it.
    pub async fn run_for<T, F: Future<Output = Result<T, Miss>>>(
        &self,
        part: Option<Hash>,
        transfer: impl Fn(Notary) -> F,
    ) -> Result<T, Error> {
        let mut outage = Outage::of("no notary can take or serve the job's data", &self.urls);
        let mut failing_since = None;
        for round in 0.. {
            let mut full = Vec::new();
            for notary in self.order(part) {
                let miss = match self.attempt(notary, round, &transfer).await {
                    Ok(done) => return Ok(done),
                    Err(miss) => miss,
                };
                outage.nodes[notary].1 = miss.to_string();
                match miss {
                    Miss::Problem(problem) if problem.cause == Cause::Unauthorized => self.renew().await?,
                    Miss::Problem(problem) if problem.cause == Cause::Full => full.push(problem),
                    Miss::Problem(problem) if !is_local_to_one_notary(problem.cause) => Err(problem)?,
                    _ => self.avoided_until.lock().unwrap()[notary] = Instant::now() + AVOID_FOR,
                }
            }
            if let Some(problem) = full.pop() {
                return Err(problem.into());
            }
            if failing_since.get_or_insert_with(Instant::now).elapsed() > PATIENCE && round + 1 >= ROUNDS_MIN
            {
                break;
            }
            sleep(RETRY_AFTER).await;
        }
        Err(outage.into())
    }

    /// Those that failed lately come last, and before them those that would only pass the part on. Among equals, the
    /// one that has been given least comes first, which spreads the load.
    fn order(&self, part: Option<Hash>) -> Vec<usize> {
        let mut holders: Vec<_> = (0..self.ids.len()).collect();
        if let Some(part) = part {
            holders.sort_by_cached_key(|&notary| score(self.ids[notary], part));
            holders.truncate(INPUT_COPIES);
        }
        let (now, avoided_until) = (Instant::now(), self.avoided_until.lock().unwrap());
        let mut order: Vec<_> = (0..self.urls.len()).collect();
        order.shuffle(&mut rand::rng());
        order.sort_by_cached_key(|&notary| {
            (avoided_until[notary] > now, !holders.contains(&notary), self.transfers[notary].load(Relaxed))
        });
        order.first().inspect(|&&first| _ = self.transfers[first].fetch_add(1, Relaxed));
        order
    }

    async fn attempt<T, F: Future<Output = Result<T, Miss>>>(
        &self,
        notary: usize,
        round: u32,
        transfer: &impl Fn(Notary) -> F,
    ) -> Result<T, Miss> {
        let (url, capability) = (&self.urls[notary], self.capability.lock().unwrap().clone());
        tokio::select! {
            outcome = transfer(Notary { http: self.client.http.clone(), url: url.clone(), capability }) => outcome,
            () = self.silence(url, PROBE_TIMEOUT * 2u32.pow(round.min(4))) => {
                Err(Miss::Silence("it stopped answering".into()))
            }
        }
    }

    /// Completes once the notary fails to answer a probe. Any answer, even a refusal, is a sign of life.
    async fn silence(&self, url: &str, timeout: Duration) {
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
            Direction::Upload => self.client.upload_capability(self.job).await?,
            Direction::Download => self.client.download_capability(self.job).await?,
        };
        *self.capability.lock().unwrap() = admission.capability;
        Ok(())
    }
}

/// A file that one notary cannot find may be with another that it cannot reach.
fn is_local_to_one_notary(cause: Cause) -> bool {
    matches!(cause, Cause::Unavailable | Cause::NotFound)
}
