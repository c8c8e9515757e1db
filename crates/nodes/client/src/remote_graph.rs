//! Looking up k-mers in a result that stays on the grid. Nothing is believed but the signed receipt, and proofs that lead
//! to its root.

use std::{
    path::Path,
    sync::{Mutex, Once},
    time::Duration,
};

use anyhow::{Context, ensure};
use assay_api::{
    Cause, SignedReceipt,
    lookup::{INDEXING, PROOF_BUCKETS_MAX, proof_path},
};
use assay_commitment::{Hash, NodeId};
use assay_dataflow::JobId;
use assay_liveness::{LEASE, backoff};
use assay_tidewater::{Lookup, Params};
use assay_web_client::Pause;
use reqwest::{Method, RequestBuilder, Url};
use tokio::time::{Instant, sleep};

use crate::{
    Client,
    client::public_http_client,
    error::RequestFailure,
    flow::Flow,
    notaries::{FirstChoice, NotaryPool, Purpose},
    params::{PUBLIC_SILENCE_MAX, REQUEST_TIMEOUT},
};

const PROOFS_IN_FLIGHT: usize = 8;
/// A proof ends with the bucket that takes it past 16 MB, so only a server that never stops sends this much.
const REPLY_BYTES_MAX: usize = 1 << 30;

/// A k-mer result on a grid, whose root the grid has signed.
pub(crate) struct RemoteGraph {
    pub params: Params,
    pub root: Hash,
    pub server: Server,
}

pub(crate) enum Server {
    Notaries(NotaryPool, JobId),
    /// With the URL that gives proofs.
    Public(reqwest::Client, Url),
}

impl RemoteGraph {
    pub async fn of_job(client: &Client, job: &str, pinned: Option<NodeId>) -> anyhow::Result<Self> {
        let job = client.resolve(job).await?;
        let capability = async { Ok(client.download_capability(job).await?) };
        let (signed, admission) = tokio::try_join!(client.genuine_receipt(job, pinned), capability)?;
        Self::new(
            &signed,
            job,
            Server::Notaries(NotaryPool::new(client, Purpose::Download(job), admission), job),
        )
    }

    /// `page` is the URL that `assay job publish` printed. No token is sent there.
    pub async fn published_at(page: &str, ca: Option<&Path>, pinned: Option<NodeId>) -> anyhow::Result<Self> {
        let (api, job) = public_api(page).with_context(|| {
            format!("{page} is not the page of a published result or study, like https://grid.example.org/results/ID")
        })?;
        let http = public_http_client(ca, PUBLIC_SILENCE_MAX)?;
        let reply = persist(|| gather(http.get(format!("{api}/receipt")), PUBLIC_SILENCE_MAX)).await;
        let (found_at, receipt) = reply.with_context(|| format!("cannot get the receipt of {page}"))?;
        let signed: SignedReceipt =
            serde_json::from_slice(&receipt).with_context(|| format!("{page} has no receipt"))?;
        signed.verify(pinned).context("the receipt cannot be trusted")?;
        // Most redirects would turn a POST into a GET, so proofs are asked for where the receipt was found.
        Self::new(&signed, job, Server::Public(http, found_at.join("proof")?))
    }

    fn new(
        SignedReceipt { receipt, .. }: &SignedReceipt,
        job: JobId,
        server: Server,
    ) -> anyhow::Result<Self> {
        ensure!(receipt.job == job, "the server sent the receipt of job {}", receipt.job);
        ensure!(
            receipt.program.name == assay_tidewater::NAME,
            "job {job} is a user's pipeline, and not the k-mer job"
        );
        Ok(Self { params: Params::from_json(&receipt.program.params)?, root: receipt.root, server })
    }

    /// How many proofs are worth asking for at once.
    pub fn requests_max(&self) -> usize {
        match self.server {
            Server::Notaries(..) => PROOFS_IN_FLIGHT,
            // Strangers' look-ups run one at a time.
            Server::Public(..) => 1,
        }
    }

    /// Answers all of `lookup`.
    pub async fn answer(&self, lookup: &mut Lookup) -> anyhow::Result<()> {
        while !lookup.unanswered().is_empty() {
            let lookup = &Mutex::new(&mut *lookup);
            let step = match &self.server {
                Server::Notaries(notaries, job) => {
                    // The same notary each time, so that only one has to index the result.
                    let first = FirstChoice::Numbered(job.0 as usize);
                    notaries
                        .run_for(first, |notary| {
                            self.prove(
                                notary.request(Method::POST, &proof_path(*job)),
                                notary.silence_max,
                                lookup,
                            )
                        })
                        .await?
                }
                Server::Public(http, url) => {
                    persist(|| self.prove(http.post(url.clone()), PUBLIC_SILENCE_MAX, lookup)).await?
                }
            };
            if let Step::Indexing = step {
                static NOTICE: Once = Once::new();
                NOTICE.call_once(|| {
                    eprintln!(
                        "Waiting for the grid to index what it has stored. Later look-ups will be quicker."
                    )
                });
                sleep(backoff(0)).await;
            }
        }
        Ok(())
    }

    async fn prove(
        &self,
        request: RequestBuilder,
        silence_max: Duration,
        lookup: &Mutex<&mut Lookup>,
    ) -> Result<Step, RequestFailure> {
        let buckets: Vec<u32> =
            lookup.lock().unwrap().unanswered().iter().copied().take(PROOF_BUCKETS_MAX).collect();
        let proof = match gather(request.json(&buckets), silence_max).await {
            Err(RequestFailure::Problem(problem)) if problem.message.starts_with(INDEXING) => {
                return Ok(Step::Indexing);
            }
            reply => reply?.1,
        };
        let Err(fault) = lookup.lock().unwrap().check_proof(&proof[..], self.root) else {
            return Ok(Step::Proven);
        };
        let why = format!("the server's proof is false: {fault}");
        match self.server {
            Server::Notaries(..) => Err(RequestFailure::NoAnswer(why)),
            // There is no other server to turn to.
            Server::Public(..) => Err(RequestFailure::Problem(Cause::Conflict.because(why))),
        }
    }
}

enum Step {
    Proven,
    Indexing,
}

fn public_api(page: &str) -> Option<(Url, JobId)> {
    let page = Url::parse(page).ok()?;
    let (_, id) = page.path().trim_end_matches('/').rsplit_once("/results/")?;
    let job = JobId::parse_whole(id)?;
    Some((page.join(&format!("/v1/public/results/{job}")).ok()?, job))
}

/// Asks again while a server that answers is busy, as one is during an election, or breaks off.
pub(crate) async fn persist<T, F: Future<Output = Result<T, RequestFailure>>>(
    ask: impl Fn() -> F,
) -> Result<T, RequestFailure> {
    let began = Instant::now();
    let mut round = 0;
    loop {
        let outcome = ask().await;
        let (pause, patience) = match &outcome {
            Err(RequestFailure::Later { pause, .. }) => (backoff(round).max(*pause), Pause::PATIENCE),
            Err(RequestFailure::Problem(problem)) if problem.cause == Cause::Unavailable => {
                (backoff(round), LEASE)
            }
            Err(RequestFailure::NoAnswer(_) | RequestFailure::Silent) => (backoff(round), REQUEST_TIMEOUT),
            _ => return outcome,
        };
        if began.elapsed().saturating_add(pause) > patience {
            return outcome;
        }
        sleep(pause).await;
        round += 1;
    }
}

/// The URL that answered, and what it sent.
pub(crate) async fn gather(
    request: RequestBuilder,
    silence_max: Duration,
) -> Result<(Url, Vec<u8>), RequestFailure> {
    let mut response = Flow::send(request, silence_max).await?;
    let mut body = Vec::new();
    while let Some(chunk) = response.chunk().await? {
        if body.len() + chunk.len() > REPLY_BYTES_MAX {
            return Err(RequestFailure::Problem(Cause::Conflict.because("the server's reply is too long")));
        }
        body.extend_from_slice(&chunk);
    }
    Ok((response.url().clone(), body))
}

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn a_server_that_asks_for_a_pause_is_asked_again_after_it() {
    let pause = 2 * LEASE;
    let ready_at = Instant::now() + pause;
    let ask = async || {
        let is_ready = Instant::now() >= ready_at;
        is_ready.then_some(()).ok_or(RequestFailure::Later { why: "busy".into(), pause })
    };
    persist(ask).await.unwrap();
}
