//! Passing published results from the notaries to strangers.
//!
//! A stranger never gets a capability, or a notary's address. The bytes pass through the coordinator, because only it has
//! a certificate that browsers trust, and so that one place can limit their rate and cut them off.

mod archive;
mod download;
mod lookups;
mod queue;
mod range;
mod slots;

use std::{
    collections::HashMap,
    net::IpAddr,
    sync::{Arc, Mutex},
    time::Duration,
};

use assay_api::{
    Cause, Problem,
    lookup::INDEXING,
    notary::{FOR_COORDINATORS_PATH, file_path},
};
use assay_commitment::{Hash, NodeId, PieceRef};
use assay_dataflow::{JobId, Listing};
use assay_https::{Client, ClientOptions};
use assay_ledger::Ledger;
use assay_limits::{RateLimiter, failover::Hedged};
use assay_liveness::LEASE;
use assay_protocol::{Access, Peer};
use assay_website::ResultContents;
use axum::{
    body::{Body, to_bytes},
    http::{
        Method, Request,
        header::{AUTHORIZATION, CONTENT_TYPE},
    },
};
use bytes::Bytes;
use rand::seq::SliceRandom;
use tokio::{
    task::spawn_blocking,
    time::{Instant, timeout},
};

use self::{
    archive::Archive,
    queue::{OpeningQueue, Turn},
    slots::{Slot, Slots},
};
pub(crate) use self::{download::Wanted, lookups::Question};
use super::{admission, jobs::signed_receipt};
use crate::shared::Shared;

/// For all strangers at one coordinator together: 50 Mbit/s. Five coordinators take 2.5% of a 10 Gbit/s link.
const BYTES_PER_SECOND: u64 = 6_250_000;
/// So a notary that has frozen delays a look-up by 6 s, which is longer than one takes and shorter than the page waits.
const HEDGES_PER_TIMEOUT: u32 = 5;
/// Notaries share their downloads between tokens, and count all strangers as one of this name.
const STRANGERS: &str = "(the public)";

/// The answer about any job that is not published, whether or not it exists.
pub(crate) fn not_published() -> Problem {
    Cause::NotFound.because("there is no such published result; it may have been withdrawn")
}

/// One coordinator's means of serving published results.
pub(crate) struct PublishedResults {
    shared: Arc<Shared>,
    notaries: Client,
    limiter: RateLimiter,
    slots: Slots,
    /// The results that are being downloaded, and the latest one opened. Each is in memory once, however many want it.
    opened: Mutex<HashMap<JobId, Arc<OpenResult>>>,
    /// What its page shows of each published result that has ever been opened. That is a few hundred rows.
    contents: Mutex<HashMap<JobId, Arc<ResultContents>>>,
    queue: OpeningQueue,
    lookups: OpeningQueue,
    /// When each notary last stayed silent until another had answered in its place.
    outrun_at: Mutex<HashMap<NodeId, Instant>>,
}

/// What is worked out once for a result. At full size it takes about 100 MB.
struct OpenResult {
    contents: Arc<ResultContents>,
    archive: Archive,
    short_receipt: Bytes,
    /// The hash of the receipt, which changes when the grid's key does.
    version: Hash,
}

impl PublishedResults {
    pub fn new(shared: Arc<Shared>) -> Self {
        Self {
            notaries: Client::new(&shared.config.key, ClientOptions::default()),
            limiter: RateLimiter::new(Some(BYTES_PER_SECOND)),
            slots: Slots::default(),
            opened: Mutex::default(),
            contents: Mutex::default(),
            queue: OpeningQueue::default(),
            lookups: OpeningQueue::default(),
            outrun_at: Mutex::default(),
            shared,
        }
    }

    /// What a result's page shows. Only its first visitors wait.
    pub async fn contents(
        self: &Arc<Self>,
        ledger: &Ledger,
        id: JobId,
        from: IpAddr,
    ) -> Result<Arc<ResultContents>, Problem> {
        match self.queue.wait(from, || self.contents.lock().unwrap().get(&id).cloned()).await {
            Ok(contents) => Ok(contents),
            Err(turn) => Ok(self.open(ledger, id, turn).await?.contents.clone()),
        }
    }

    async fn result(
        self: &Arc<Self>,
        ledger: &Ledger,
        id: JobId,
        from: IpAddr,
    ) -> Result<Arc<OpenResult>, Problem> {
        match self.queue.wait(from, || self.opened.lock().unwrap().get(&id).cloned()).await {
            Ok(result) => Ok(result),
            Err(turn) => self.open(ledger, id, turn).await,
        }
    }

    async fn open(
        self: &Arc<Self>,
        ledger: &Ledger,
        id: JobId,
        turn: Turn,
    ) -> Result<Arc<OpenResult>, Problem> {
        let unused: Vec<_> =
            self.opened.lock().unwrap().extract_if(|_, result| Arc::strong_count(result) == 1).collect();
        drop(unused);
        let (job, _) = ledger.published(id).ok_or_else(not_published)?;
        let Some(assay_ledger::Ending::Finalized { listing: name, .. }) = job.ending else {
            return Err(not_published());
        };
        // Paid for like a download, or asking for two results in turn would drain the notaries at full speed.
        self.limiter.take(name.bytes as usize).await;
        let reading = to_bytes(self.read(id, &file_path(id, name), LEASE).await?, name.bytes as usize);
        let bytes = timeout(LEASE, reading).await.map_err(unreadable)?.map_err(unreadable)?;
        let (results, ledger) = (self.clone(), ledger.clone());
        // The turn goes with the work, so a caller that hangs up cannot make it start again.
        let opening = spawn_blocking(move || {
            let _turn = turn;
            let listing = Listing::decode(&bytes).filter(|_| PieceRef::of(&bytes) == name);
            let listing = listing.ok_or_else(|| unreadable("the listing does not match its hash"))?;
            let mut signed =
                signed_receipt(&results.shared, &ledger, ledger.job(id).ok_or_else(not_published)?)?;
            let short_receipt = serde_json::to_vec(&signed).expect("a receipt always serializes").into();
            signed.files = listing.files().to_vec();
            let receipt = Bytes::from(signed.encode());
            let result = Arc::new(OpenResult {
                contents: ResultContents::of(&signed).into(),
                short_receipt,
                version: Hash::of(&receipt),
                archive: Archive::new(id, listing, receipt).map_err(unreadable)?,
            });
            results.opened.lock().unwrap().insert(id, result.clone());
            let mut contents = results.contents.lock().unwrap();
            contents.retain(|&id, _| results.shared.replica.peek(|ledger| ledger.published(id).is_some()));
            contents.insert(id, result.contents.clone());
            Ok(result)
        });
        opening.await.map_err(unreadable)?
    }

    /// A reply that the coordinator makes itself. It takes a download's place, and its share of the rate.
    pub async fn metered(
        &self,
        from: IpAddr,
        making: impl Future<Output = Result<Vec<u8>, Problem>>,
    ) -> Result<Vec<u8>, Problem> {
        let (_slot, bytes) = (self.slot(from)?, making.await?);
        self.limiter.take(bytes.len()).await;
        Ok(bytes)
    }

    fn slot(&self, from: IpAddr) -> Result<Slot, Problem> {
        let busy = || Cause::Unavailable.because("too many downloads are under way; try again in a moment");
        self.slots.take(from).ok_or_else(busy)
    }

    fn peers(&self) -> Vec<&Peer> {
        self.shared.config.roster.notaries.iter().map(|notary| &notary.peer).collect()
    }

    /// Asks the notaries in a random order.
    async fn read(&self, job: JobId, path: &str, patience: Duration) -> Result<Body, Problem> {
        let mut notaries = self.peers();
        notaries.shuffle(&mut rand::rng());
        self.ask(notaries, job, path, None, patience).await
    }

    /// Asks one notary after another, those that have a session first. With `json`, the request is a `POST`.
    ///
    /// One that has frozen keeps its session for a lease. It comes last once it has been outrun, so that it delays a search of
    /// many results once, and not once for each.
    async fn ask<'a>(
        &self,
        mut notaries: Vec<&'a Peer>,
        job: JobId,
        path: &str,
        json: Option<Bytes>,
        patience: Duration,
    ) -> Result<Body, Problem> {
        let capability = admission(&self.shared, job, Access::Download, STRANGERS.into())?.capability;
        let view = self.shared.view();
        let was_outrun = |id| self.outrun_at.lock().unwrap().get(&id).is_some_and(|at| at.elapsed() < LEASE);
        notaries.sort_by_cached_key(|notary| (!view.notaries.contains(&notary.id), was_outrun(notary.id)));
        let mut silent = Vec::from_iter(notaries.iter().map(|notary| notary.id));
        let send = |notary: &'a Peer| {
            let request = Request::builder()
                .method(if json.is_some() { Method::POST } else { Method::GET })
                .uri(format!("{FOR_COORDINATORS_PATH}{path}"))
                .header(AUTHORIZATION, format!("Bearer {capability}"))
                .header(CONTENT_TYPE, "application/json")
                .body(json.clone().unwrap_or_default().into())
                .expect("our paths and capabilities are valid");
            async move { (notary.id, timeout(patience, self.notaries.send(notary, request)).await) }
        };
        let requests: Vec<_> = notaries.into_iter().map(send).collect();
        let mut hedged = Hedged::start(requests.into_iter(), 1, patience / HEDGES_PER_TIMEOUT);
        let mut last_failure = String::new();
        while let Some((notary, outcome)) = hedged.next().await {
            let place = silent.iter().position(|&id| id == notary).expect("each is asked once");
            silent.remove(place);
            if let Ok(Ok(_)) = outcome {
                self.outrun_at.lock().unwrap().extend(silent[..place].iter().map(|&id| (id, Instant::now())));
            }
            last_failure = match outcome {
                Ok(Ok(response)) => return Ok(response.into_body()),
                Ok(Err(why)) => match for_the_stranger(&why) {
                    Some(problem) => return Err(problem),
                    None => why.to_string(),
                },
                Err(silence) => silence.to_string(),
            };
            hedged.start_next();
        }
        Err(unreadable(last_failure))
    }
}

/// A notary's refusal, if asking another would not help.
fn for_the_stranger(failure: &assay_https::Error) -> Option<Problem> {
    let assay_https::Error::Refused { why, .. } = failure else { return None };
    let problem: Problem = serde_json::from_str(why).ok()?;
    (problem.cause == Cause::Invalid || problem.message.starts_with(INDEXING)).then_some(problem)
}

/// The reason may name the grid's hosts, so it goes only to the log.
fn unreadable(why: impl std::fmt::Display) -> Problem {
    tracing::debug!("cannot read a published result: {why}");
    Cause::Unavailable.because("the grid's storage is not answering; try again in a moment")
}
