//! Passing published results from the notaries to strangers.
//!
//! A stranger never gets a capability, or a notary's address. The bytes pass through the coordinator, because only it has
//! a certificate that browsers trust, and so that one place can limit their rate and cut them off.

mod queue;
mod slots;

use std::{
    collections::HashMap,
    io,
    net::IpAddr,
    path::Path,
    sync::{Arc, Mutex},
    time::Duration,
};

use assay_api::{
    Cause, Problem, RECEIPT_FILE,
    notary::{FOR_COORDINATORS_PATH, file_path},
};
use assay_commitment::PieceRef;
use assay_dataflow::{JobId, Listing};
use assay_https::{Client, ClientOptions};
use assay_ledger::Ledger;
use assay_limits::RateLimiter;
use assay_liveness::LEASE;
use assay_protocol::Access;
use assay_website::ResultContents;
use axum::{
    body::{Body, to_bytes},
    http::{Request, header::AUTHORIZATION},
};
use bytes::Bytes;
use futures::{StreamExt, stream};
use rand::seq::SliceRandom;
use tokio::{sync::mpsc, task::spawn_blocking, time::timeout};

use self::{
    queue::{OpeningQueue, Turn},
    slots::{Slot, Slots},
};
use super::{admission, jobs::signed_receipt};
use crate::shared::Shared;

/// For all strangers at one coordinator together: 50 Mbit/s. Five coordinators take 2.5% of a 10 Gbit/s link.
const BYTES_PER_SECOND: u64 = 6_250_000;
/// Downloads take turns at the rate limiter in pieces of at most this size.
const TURN_BYTES_MAX: usize = 64 << 10;
/// A socket may take nothing until its reader has read a megabyte, so this allows for readers down to about 100 kbit/s.
const STALL_MAX: Duration = Duration::from_secs(120);
const TAR_BLOCK_BYTES: u64 = 512;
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
}

/// What is worked out once for a result. At full size it takes about 100 MB.
struct OpenResult {
    contents: Arc<ResultContents>,
    listing: Listing,
    /// The contents of `receipt.json`.
    receipt: Bytes,
}

/// What a stranger may download of a result.
pub(crate) enum Wanted<'a> {
    Receipt,
    Archive,
    /// By its path in the result.
    File(&'a str),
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
        let reading = to_bytes(self.read(id, name).await?, name.bytes as usize);
        let bytes = timeout(LEASE, reading).await.map_err(unreadable)?.map_err(unreadable)?;
        let (results, ledger) = (self.clone(), ledger.clone());
        // The turn goes with the work, so a caller that hangs up cannot make it start again.
        let opening = spawn_blocking(move || {
            let _turn = turn;
            let listing = Listing::decode(&bytes).filter(|_| PieceRef::of(&bytes) == name);
            let listing = listing.ok_or_else(|| unreadable("the listing does not match its hash"))?;
            let mut signed =
                signed_receipt(&results.shared, &ledger, ledger.job(id).ok_or_else(not_published)?)?;
            signed.files = listing.files().to_vec();
            let result = Arc::new(OpenResult {
                contents: ResultContents::of(&signed).into(),
                listing,
                receipt: signed.encode().into(),
            });
            results.opened.lock().unwrap().insert(id, result.clone());
            let mut contents = results.contents.lock().unwrap();
            contents.retain(|&id, _| results.shared.replica.peek(|ledger| ledger.published(id).is_some()));
            contents.insert(id, result.contents.clone());
            Ok(result)
        });
        opening.await.map_err(unreadable)?
    }

    /// A failure after the first byte cuts the connection, so nobody takes a short download for a whole one.
    pub async fn download(
        self: Arc<Self>,
        ledger: &Ledger,
        job: JobId,
        wanted: Wanted<'_>,
        from: IpAddr,
    ) -> Result<Body, Problem> {
        let busy = || Cause::Unavailable.because("too many downloads are under way; try again in a moment");
        let slot = self.slots.take(from).ok_or_else(busy)?;
        let result = self.result(ledger, job, from).await?;
        let source = match wanted {
            Wanted::Receipt => Some(result.receipt.clone().into()),
            Wanted::Archive => None,
            Wanted::File(path) => {
                let files = result.listing.files();
                let at = files.binary_search_by(|file| file.path.as_str().cmp(path));
                let at = at.map_err(|_| Cause::NotFound.because("the result has no such file"))?;
                Some(self.read(job, files[at].piece).await?)
            }
        };
        let (out, mut chunks) = mpsc::channel(1);
        let download = Download { results: self, job, result, out, _slot: slot };
        let sending = tokio::spawn(async move {
            match source {
                Some(body) => download.copy(body).await,
                None => download.send_archive().await,
            }
        });
        let failure = stream::once(sending).filter_map(async |ended| match ended {
            Ok(sent) => sent.err().map(Err),
            Err(panic) => Some(Err(io::Error::other(panic))),
        });
        Ok(Body::from_stream(stream::poll_fn(move |waker| chunks.poll_recv(waker)).map(Ok).chain(failure)))
    }

    /// Asks the notaries in a random order, those that have a session first.
    async fn read(&self, job: JobId, piece: PieceRef) -> Result<Body, Problem> {
        let capability = admission(&self.shared, job, Access::Download, STRANGERS.into())?.capability;
        let mut notaries: Vec<_> = self.shared.config.roster.notaries.iter().collect();
        notaries.shuffle(&mut rand::rng());
        let view = self.shared.view();
        notaries.sort_by_key(|notary| !view.notaries.contains(&notary.peer.id));
        let mut last_failure = String::new();
        for notary in notaries {
            let request = Request::get(format!("{FOR_COORDINATORS_PATH}{}", file_path(job, piece)))
                .header(AUTHORIZATION, format!("Bearer {capability}"))
                .body(Body::empty())
                .expect("our paths and capabilities are valid");
            last_failure = match timeout(LEASE, self.notaries.send(&notary.peer, request)).await {
                Ok(Ok(response)) => return Ok(response.into_body()),
                Ok(Err(why)) => why.to_string(),
                Err(silence) => silence.to_string(),
            };
        }
        Err(unreadable(last_failure))
    }
}

/// The reason may name the grid's hosts, so it goes only to the log.
fn unreadable(why: impl std::fmt::Display) -> Problem {
    tracing::debug!("cannot read a published result: {why}");
    Cause::Unavailable.because("the grid's storage is not answering; try again in a moment")
}

/// One download. It runs as a task of its own, so that it ends, and frees its slot, even if the stranger stops reading.
struct Download {
    results: Arc<PublishedResults>,
    job: JobId,
    result: Arc<OpenResult>,
    out: mpsc::Sender<Bytes>,
    _slot: Slot,
}

impl Download {
    async fn send_archive(&self) -> io::Result<()> {
        let receipt = &self.result.receipt;
        self.send_entry(RECEIPT_FILE, receipt.len() as u64, receipt.clone().into()).await?;
        for file in self.result.listing.files() {
            let body = self.results.read(self.job, file.piece).await.map_err(io::Error::other)?;
            self.send_entry(&file.path, file.piece.bytes, body).await?;
        }
        self.send(vec![0; 2 * TAR_BLOCK_BYTES as usize].into()).await
    }

    async fn send_entry(&self, path: &str, bytes: u64, body: Body) -> io::Result<()> {
        let (mut header, mut headers) = (tar::Header::new_gnu(), tar::Builder::new(Vec::new()));
        header.set_size(bytes);
        header.set_mode(0o644);
        headers.append_data(&mut header, Path::new(&self.job.to_string()).join(path), io::empty())?;
        self.send(std::mem::take(headers.get_mut()).into()).await?;
        self.copy(body).await?;
        self.send(vec![0; (bytes.next_multiple_of(TAR_BLOCK_BYTES) - bytes) as usize].into()).await
    }

    async fn copy(&self, body: Body) -> io::Result<()> {
        let mut chunks = body.into_data_stream();
        while let Some(chunk) = timeout(LEASE, chunks.next()).await? {
            self.send(chunk.map_err(io::Error::other)?).await?;
        }
        Ok(())
    }

    async fn send(&self, bytes: Bytes) -> io::Result<()> {
        for turn in bytes.chunks(TURN_BYTES_MAX) {
            self.results.limiter.take(turn.len()).await;
            if self.results.shared.replica.peek(|ledger| ledger.published(self.job).is_none()) {
                return Err(io::Error::other(not_published()));
            }
            // A copy, so that a connection that has stalled does not keep a whole receipt in memory.
            timeout(STALL_MAX, self.out.send(Bytes::copy_from_slice(turn)))
                .await?
                .map_err(io::Error::other)?;
        }
        Ok(())
    }
}
