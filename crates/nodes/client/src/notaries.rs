//! Moving a job's bytes to and from whichever notaries work.
//!
//! A transfer can take minutes, so no timeout can tell a frozen notary from a slow link. Hedging is no better:
//! sending a part to two notaries at once would halve a slow link. Instead the client probes the notary's `/healthz`
//! while the transfer runs, and moves on when the failure detector suspects it. A notary that failed is tried last for
//! a lease, so a dead one delays the job once, and not once for each part. A notary may also answer its probes while one
//! request hangs, as on a bad disk. So a long silence ends a request too.
//!
//! A large transfer takes hours, in which the operator may replace every host. So the list of notaries is asked for
//! again and again. The replies keep the client's list of coordinators fresh too.

use std::{
    future::ready,
    pin::pin,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use assay_api::{
    Admission, Cause,
    notary::{BUSY, STARTING},
};
use assay_commitment::{Hash, NodeId};
use assay_dataflow::{DatasetName, JobId};
use assay_liveness::{FailureDetector, LEASE, Liveness, backoff};
use assay_protocol::placement::{INPUT_COPIES_MIN, score};
use assay_web_client::Pause;
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use rand::seq::SliceRandom;
use reqwest::{Method, RequestBuilder};
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    Client,
    error::{Error, NodeFailures, RequestFailure},
    flow::Flow,
    params::{FIRST_SILENCE_MAX, GIVE_UP_AFTER, PROBE_EVERY, RECHECK_EVERY, SILENCE_DOUBLINGS_MAX},
};

/// Every notary is tried at least this often, even if one round takes longer than [`GIVE_UP_AFTER`].
const ROUNDS_MIN: u32 = 2;
/// A busy notary is asked again every 2 s.
const BUSY_ROUND_MAX: u32 = 4;

/// What a pool's capability is for.
#[derive(Clone, Copy)]
pub(crate) enum Purpose {
    Measure,
    Upload(JobId),
    Download(JobId),
    Dataset(DatasetName),
}

impl Purpose {
    /// Asks for a fresh capability, and the notaries that take it.
    pub async fn admission(self, client: &Client) -> Result<Admission, Error> {
        match self {
            Self::Measure => client.measure_capability().await,
            Self::Upload(job) => client.upload_capability(job).await,
            Self::Download(job) => client.download_capability(job).await,
            Self::Dataset(id) => client.dataset_capability(id).await,
        }
    }
}

/// Which notary to try first for a transfer.
#[derive(Clone, Copy)]
pub(crate) enum FirstChoice {
    LeastUsed,
    /// One that is to hold this part of an input, which saves the notaries one copy of it.
    OwnerOf(Hash),
    /// The same one for the same number, and after it always the same others.
    Numbered(usize),
}

/// The notaries of one upload or download, with the capability that they demand.
pub(crate) struct NotaryPool {
    list: Arc<NotaryList>,
    /// Whether the user has been told that the notaries are busy or down.
    has_waited: AtomicBool,
    /// Whether a time in which the whole grid is down is waited out.
    is_patient: bool,
    _renewing: AbortOnDropHandle<()>,
}

/// The coordinators' latest [`Admission`].
struct NotaryList {
    client: Client,
    purpose: Purpose,
    notaries: Mutex<Vec<Arc<Notary>>>,
    capability: Mutex<String>,
}

struct Notary {
    url: String,
    id: NodeId,
    /// How often it has been the first choice for a transfer, since the list last changed.
    transfers: AtomicUsize,
    /// Each transfer that is under way there holds a clone.
    running: Arc<()>,
    avoided_until: Mutex<Instant>,
    pause: Pause,
}

impl NotaryList {
    async fn renew(&self) -> Result<(), Error> {
        self.accept(self.purpose.admission(&self.client).await?);
        Ok(())
    }

    fn all_servers(&self) -> Vec<String> {
        let notaries = self.notaries.lock().unwrap();
        notaries
            .iter()
            .map(|notary| notary.url.clone())
            .chain(self.client.coordinators.known.urls().to_vec())
            .collect()
    }

    fn accept(&self, Admission { notaries: urls, notary_ids, capability }: Admission) {
        *self.capability.lock().unwrap() = capability;
        let mut notaries = self.notaries.lock().unwrap();
        if !notaries.iter().map(|notary| (&notary.url, &notary.id)).eq(urls.iter().zip(&notary_ids)) {
            let new = |(url, id)| Notary {
                url,
                id,
                transfers: 0.into(),
                running: Arc::default(),
                avoided_until: Instant::now().into(),
                pause: Pause::default(),
            };
            *notaries = urls.into_iter().zip(notary_ids).map(new).map(Arc::new).collect();
        }
    }
}

/// One notary's URL, and the capability to send with each request.
pub(crate) struct NotaryEndpoint {
    http: reqwest::Client,
    url: String,
    capability: String,
    pub silence_max: Duration,
}

impl NotaryEndpoint {
    pub fn request(&self, method: Method, path: &str) -> RequestBuilder {
        self.http.request(method, format!("{}{path}", self.url)).bearer_auth(&self.capability)
    }

    pub async fn send(&self, request: RequestBuilder) -> Result<Flow, RequestFailure> {
        Flow::send(request, self.silence_max).await
    }
}

impl NotaryPool {
    pub fn new(client: &Client, purpose: Purpose, admission: Admission) -> Self {
        let (notaries, capability) = Default::default();
        let list = Arc::new(NotaryList { client: client.clone(), purpose, notaries, capability });
        list.accept(admission);
        let renewed = list.clone();
        let renewing = tokio::spawn(async move {
            loop {
                sleep(RECHECK_EVERY).await;
                // A failure matters only once the capability expires, and the transfer that finds that reports it.
                _ = renewed.renew().await;
            }
        });
        Self {
            list,
            has_waited: false.into(),
            is_patient: false,
            _renewing: AbortOnDropHandle::new(renewing),
        }
    }

    /// A pool for another purpose. Each passes over a notary that has failed the other.
    pub fn sibling(&self, purpose: Purpose, admission: Admission) -> Self {
        let sibling = Self::new(&self.list.client, purpose, admission);
        if sibling.ids() == self.ids() {
            *sibling.list.notaries.lock().unwrap() = self.list.notaries.lock().unwrap().clone();
        }
        sibling
    }

    /// The same, for a transfer that has begun, and would lose its work if it gave up in an outage.
    pub fn patient(self) -> Self {
        Self { is_patient: true, ..self }
    }

    /// The notaries, as the coordinators last listed them.
    pub fn ids(&self) -> Vec<NodeId> {
        self.list.notaries.lock().unwrap().iter().map(|notary| notary.id).collect()
    }

    /// Asks for the list of notaries now.
    pub async fn renew(&self) -> Result<(), Error> {
        self.list.renew().await
    }

    /// Runs `transfer` against one notary after another, until it succeeds or is refused for good.
    pub async fn run<T, F: Future<Output = Result<T, RequestFailure>>>(
        &self,
        transfer: impl Fn(NotaryEndpoint) -> F,
    ) -> Result<T, Error> {
        self.run_for(FirstChoice::LeastUsed, transfer).await
    }

    /// Like [`run`](Self::run), with a say in which notary is tried first.
    pub async fn run_for<T, F: Future<Output = Result<T, RequestFailure>>>(
        &self,
        first: FirstChoice,
        transfer: impl Fn(NotaryEndpoint) -> F,
    ) -> Result<T, Error> {
        let (mut failing_since, mut round) = (None, 0);
        let mut put_off_since = None;
        let mut doublings = 0;
        loop {
            let (silence_max, mut was_silent) = (FIRST_SILENCE_MAX * (1 << doublings), false);
            let (mut full, mut failures) = (None, Vec::new());
            for notary in self.order(first) {
                let failure = match self.attempt(&notary, round, silence_max, &transfer).await {
                    Ok(done) => return Ok(done),
                    Err(failure) => failure,
                };
                failures.push((notary.url.clone(), failure.to_string()));
                was_silent |= matches!(failure, RequestFailure::Silent);
                match failure {
                    RequestFailure::Later { .. }
                        if put_off_since.get_or_insert_with(Instant::now).elapsed() < Pause::PATIENCE =>
                    {
                        failing_since = None
                    }
                    RequestFailure::Problem(problem) if problem.cause == Cause::Unauthorized => {
                        self.list.client.coordinators.prefer_another();
                        match self.renew().await {
                            Err(outage) if self.is_patient && outage.is_transient() => {}
                            renewed => renewed?,
                        }
                    }
                    RequestFailure::Problem(problem) if problem.cause == Cause::Full => full = Some(problem),
                    RequestFailure::Problem(problem) if !is_local_to_one_notary(problem.cause) => {
                        Err(problem)?
                    }
                    _ => *notary.avoided_until.lock().unwrap() = Instant::now() + LEASE,
                }
            }
            if let Some(problem) = full {
                return Err(problem.into());
            }
            round += 1;
            if let Some((_, why)) = failures.iter().find(|(_, why)| why.starts_with(BUSY)) {
                if !self.has_waited.swap(true, Relaxed) {
                    eprintln!("Waiting for a turn: {why}.");
                }
                (failing_since, round) = (None, round.min(BUSY_ROUND_MAX));
            } else if was_silent && doublings < SILENCE_DOUBLINGS_MAX {
                failing_since = None;
            } else if self.is_patient && self.is_grid_down(&failures).await {
                if !self.has_waited.swap(true, Relaxed) {
                    eprintln!("No notary answers. Waiting to go on.");
                }
                (failing_since, round) = (None, round.min(BUSY_ROUND_MAX));
            } else if failing_since.get_or_insert_with(Instant::now).elapsed() > GIVE_UP_AFTER
                && round >= ROUNDS_MIN
            {
                failures.sort();
                let summary = "no notary can take or serve the job's data";
                return Err(NodeFailures { summary, nodes: failures }.into());
            }
            doublings = SILENCE_DOUBLINGS_MAX.min(doublings + u32::from(was_silent));
            sleep(backoff(round - 1)).await;
        }
    }

    /// Whether each notary is down or still starting, or the coordinators, on which they rely, have no majority.
    async fn is_grid_down(&self, failures: &[(String, String)]) -> bool {
        let started = failures.iter().filter(|(_, why)| !why.starts_with(STARTING));
        let probes = Vec::from_iter(started.map(|(url, _)| is_up(&self.list.client.http, url)));
        !join_all(probes).await.contains(&true) || self.renew().await.is_err_and(|error| error.is_transient())
    }

    /// The order in which to try the notaries. First come those that are chosen, then the others, and last any that failed
    /// recently. Among equals, the one with the fewest transfers under way comes first, and then with the fewest in all.
    fn order(&self, first: FirstChoice) -> Vec<Arc<Notary>> {
        let notaries = self.list.notaries.lock().unwrap();
        let mut owners: Vec<_> = notaries.iter().map(|notary| notary.id).collect();
        let (now, mut order) = (Instant::now(), notaries.clone());
        match first {
            FirstChoice::LeastUsed => {}
            FirstChoice::OwnerOf(part) => {
                owners.sort_by_cached_key(|&notary| score(notary, part));
                owners.truncate(INPUT_COPIES_MIN);
            }
            FirstChoice::Numbered(number) => {
                order.sort_by_key(|notary| notary.id);
                order.rotate_left(number % notaries.len().max(1));
                order.sort_by_cached_key(|notary| *notary.avoided_until.lock().unwrap() > now);
                return order;
            }
        }
        order.shuffle(&mut rand::rng());
        order.sort_by_cached_key(|notary| {
            let is_avoided = *notary.avoided_until.lock().unwrap() > now;
            let load = (Arc::strong_count(&notary.running), notary.transfers.load(Relaxed));
            (is_avoided, !owners.contains(&notary.id), load)
        });
        order.first().inspect(|first| _ = first.transfers.fetch_add(1, Relaxed));
        order
    }

    async fn attempt<T, F: Future<Output = Result<T, RequestFailure>>>(
        &self,
        Notary { url, pause, running, .. }: &Notary,
        round: u32,
        silence_max: Duration,
        transfer: &impl Fn(NotaryEndpoint) -> F,
    ) -> Result<T, RequestFailure> {
        if !pause.left().is_zero() {
            return Err(RequestFailure::Later { why: "it is busy".into(), pause: pause.left() });
        }
        let _running = running.clone();
        let (http, capability) =
            (self.list.client.http.clone(), self.list.capability.lock().unwrap().clone());
        tokio::select! {
            outcome = transfer(NotaryEndpoint { http, url: url.into(), capability, silence_max }) => {
                outcome.inspect_err(|failure| failure.begin_pause(pause))
            }
            () = until_lost(&self.list.client.http, url, round, || self.list.all_servers()) => {
                Err(RequestFailure::NoAnswer("it stopped answering".into()))
            }
        }
    }
}

async fn is_up(http: &reqwest::Client, server: &str) -> bool {
    http.get(format!("{server}/healthz")).timeout(2 * PROBE_EVERY).send().await.is_ok()
}

/// Completes once a transfer with the notary at `url` should be given up. If all `servers` fall silent in the middle of one, the
/// fault is in our own line. Beginning again elsewhere would then only lose what has been done, so that is borne for a lease.
async fn until_lost(http: &reqwest::Client, url: &str, round: u32, servers: impl Fn() -> Vec<String>) {
    let answers = async |server: String| is_up(http, &server).await.then_some(server);
    if !until_suspect(http, url, round).await {
        return;
    }
    let mut deadline = Instant::now() + LEASE;
    while Instant::now() < deadline {
        let probes = FuturesUnordered::from_iter(servers().into_iter().map(answers));
        match pin!(probes.filter_map(ready)).next().await {
            None => sleep(PROBE_EVERY).await,
            Some(other) if other != url && answers(url.into()).await.is_none() => return,
            Some(_) => {
                until_suspect(http, url, round).await;
                deadline = Instant::now() + LEASE;
            }
        }
    }
}

/// Completes once the failure detector suspects the server, and says whether it had answered before. Any answer to a probe,
/// even a refusal, is a sign of life.
pub(crate) async fn until_suspect(http: &reqwest::Client, url: &str, round: u32) -> bool {
    let (began, mut probes, mut has_answered) = (Instant::now(), FuturesUnordered::new(), false);
    let mut detector = FailureDetector::new(Duration::ZERO, PROBE_EVERY * 2u32.pow(round.min(4)));
    loop {
        tokio::select! {
            Some(Ok(_)) = probes.next() => {
                detector.heard(began.elapsed());
                has_answered = true;
            }
            () = sleep_until(began + detector.next_check()) => {
                if detector.check(began.elapsed()) != Liveness::Alive {
                    return has_answered;
                }
                if probes.is_empty() {
                    probes.push(http.get(format!("{url}/healthz")).send());
                }
            }
        }
    }
}

/// Whether another notary may succeed. That includes "not found": the file may be on a notary that this one cannot
/// reach.
fn is_local_to_one_notary(cause: Cause) -> bool {
    matches!(cause, Cause::Unavailable | Cause::NotFound)
}

#[cfg(test)]
mod tests {
    use std::sync::OnceLock;

    use super::*;

    /// It answers its first request, and then none for `pause`.
    async fn server(pause: Duration) -> String {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (url, back_at) =
            (format!("http://{}", listener.local_addr().unwrap()), Arc::new(OnceLock::new()));
        let answer = async move || {
            if back_at.set(Instant::now() + pause).is_err() {
                sleep_until(*back_at.get().unwrap()).await;
            }
        };
        tokio::spawn(axum::serve(listener, axum::Router::new().fallback(answer)).into_future());
        url
    }

    #[tokio::test]
    async fn a_transfer_outlasts_a_pause_of_our_own_line_but_leaves_a_notary_that_alone_is_silent() {
        #[expect(deprecated, reason = "it is the provider that the program uses")]
        rustls::crypto::ring::default_provider().install_default().ok();
        let http = reqwest::Client::builder().tls_certs_only([]).no_proxy().build().unwrap();
        let is_lost = async |servers: Vec<String>, within| {
            tokio::time::timeout(within, until_lost(&http, &servers[0], 0, || servers.clone())).await.is_ok()
        };
        let paused = vec![server(Duration::from_secs(8)).await];
        let frozen = vec![server(10 * LEASE).await, server(Duration::ZERO).await];
        assert_eq!(
            tokio::join!(is_lost(paused, Duration::from_secs(10)), is_lost(frozen, LEASE)),
            (false, true)
        );
    }
}
