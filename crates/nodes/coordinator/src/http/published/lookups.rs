//! Strangers' look-ups. Each costs a notary far more work than its answer has bytes, so they run one at a time, and
//! addresses take turns. The answer then travels like any download.
//!
//! A look-up in a study's samples goes in batches. A batch has one turn, in which it asks about several results at once.

use std::{
    future::ready,
    net::IpAddr,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use assay_api::{
    Cause, Problem,
    lookup::{
        BATCH_ANSWER_BYTES_MAX, BATCH_RESULTS_MAX, ProofBatch, SearchAnswer, SequenceSearch, proof_path,
        search_path,
    },
};
use assay_dataflow::JobId;
use assay_ledger::{Ending, Ledger};
use assay_liveness::LEASE;
use axum::body::Body;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, timeout};

use super::{PublishedResults, not_published, unreadable};

/// Enough to keep two cores of each of five notaries busy, or to hide a round trip.
const BATCH_IN_FLIGHT: usize = 12;
/// A batch begins no further look-up once it has had its turn for this long, or has this much to send.
const BATCH_TURN: Duration = Duration::from_secs(1);
const BATCH_BYTES: usize = 1 << 20;

/// What a stranger asks of a result.
pub(crate) enum Question {
    /// Of these buckets.
    Proof(Vec<u32>),
    /// For the sequences in this text.
    Search(String),
}

/// A request to a notary.
struct Asked {
    job: JobId,
    path: String,
    json: Bytes,
}

impl Question {
    fn about(&self, ledger: &Ledger, id: JobId) -> Result<Asked, Problem> {
        let (job, _) = ledger.published(id).ok_or_else(not_published)?;
        let Some(Ending::Finalized { root, .. }) = job.ending else { return Err(not_published()) };
        if !assay_website::is_searchable(&job.pipeline.program) {
            return Err(
                Cause::Conflict.because("this is the result of a user's pipeline, and not of the k-mer job")
            );
        }
        let (path, json) = match self {
            Self::Proof(buckets) => (proof_path(id), serde_json::to_vec(buckets)),
            Self::Search(text) => (
                search_path(id),
                serde_json::to_vec(&SequenceSearch { text: text.clone(), root: Some(root) }),
            ),
        };
        Ok(Asked { job: id, path, json: json.expect("our own types always serialize").into() })
    }

    /// The reply to a batch. A mistake in the question is the same for every result, so it is told once.
    fn reply(&self, answers: Vec<Result<Vec<u8>, Problem>>) -> Result<Vec<u8>, Problem> {
        let mut reply = Vec::new();
        if let Self::Proof(_) = self {
            answers
                .iter()
                .for_each(|proof| ProofBatch::append(&mut reply, proof.as_deref().unwrap_or_default()));
            return Ok(reply);
        }
        let read = |answer: Result<Vec<u8>, Problem>| match answer {
            Ok(found) => serde_json::from_slice(&found).map(SearchAnswer::Found).map_err(unreadable),
            Err(problem) if problem.cause == Cause::Invalid => Err(problem),
            Err(problem) => Ok(SearchAnswer::Error(problem.message)),
        };
        let answers: Vec<_> = answers.into_iter().map(read).collect::<Result<_, _>>()?;
        Ok(serde_json::to_vec(&answers).expect("our own types always serialize"))
    }
}

impl PublishedResults {
    /// Asks about one result.
    pub async fn look_up(
        self: Arc<Self>,
        ledger: &Ledger,
        job: JobId,
        question: Question,
        from: IpAddr,
    ) -> Result<Body, Problem> {
        let (asked, slot, results) = (question.about(ledger, job)?, self.slot(from)?, self.clone());
        let answer = self.in_turn(from, async move { results.ask_indexer(asked).await }).await??;
        Ok(self.start(job, slot, async move |download| download.copy(answer).await))
    }

    /// Asks about the first few of `jobs`, or all.
    pub async fn look_up_in_batch(
        self: Arc<Self>,
        ledger: &Ledger,
        jobs: &[JobId],
        question: Question,
        from: IpAddr,
    ) -> Result<Body, Problem> {
        if !(1..=BATCH_RESULTS_MAX).contains(&jobs.len()) {
            return Err(Cause::Invalid.because(format!("ask about 1 to {BATCH_RESULTS_MAX} results at once")));
        }
        let asked = jobs.iter().map(|&job| question.about(ledger, job)).collect::<Result<_, _>>()?;
        let slot = self.slot(from)?;
        let reply = question.reply(self.in_turn(from, self.clone().ask_each(asked)).await?)?;
        Ok(self.start(jobs[0], slot, async move |download| download.copy(reply.into()).await))
    }

    /// The turn goes with the work, so a caller that hangs up does not make way for more of it.
    async fn in_turn<T: Send + 'static>(
        &self,
        from: IpAddr,
        work: impl Future<Output = T> + Send + 'static,
    ) -> Result<T, Problem> {
        let turn = self.lookups.turn(from).await;
        let working = tokio::spawn(async move {
            let _turn = turn;
            work.await
        });
        working.await.map_err(unreadable)
    }

    /// The answers are gathered here, so that a stranger who reads slowly holds no connection to a notary.
    async fn ask_each(self: Arc<Self>, asked: Vec<Asked>) -> Vec<Result<Vec<u8>, Problem>> {
        let (began, bytes) = (Instant::now(), &AtomicUsize::new(0));
        let results = &self;
        let ask = |(place, asked)| async move {
            let answer = timeout(LEASE, async { gather(results.ask_indexer(asked).await?).await });
            let answer = answer.await.map_err(unreadable).flatten();
            (place, answer.inspect(|answer| _ = bytes.fetch_add(answer.len(), Relaxed)))
        };
        let may_go_on =
            |place| place == 0 || began.elapsed() < BATCH_TURN && bytes.load(Relaxed) < BATCH_BYTES;
        let begun =
            stream::iter(asked.into_iter().enumerate()).take_while(|&(place, _)| ready(may_go_on(place)));
        let mut answers: Vec<_> = begun.map(ask).buffer_unordered(BATCH_IN_FLIGHT).collect().await;
        answers.sort_by_key(|&(place, _)| place);
        answers.into_iter().map(|(_, answer)| answer).collect()
    }

    /// Asks the same notary each time, and the one that clients choose, so that only one has to index the result.
    async fn ask_indexer(&self, Asked { job, path, json }: Asked) -> Result<Body, Problem> {
        let mut notaries = self.peers();
        notaries.sort_by_key(|notary| notary.id);
        let first = job.0 as usize % notaries.len().max(1);
        notaries.rotate_left(first);
        self.ask(notaries, job, &path, Some(json), LEASE).await
    }
}

async fn gather(answer: Body) -> Result<Vec<u8>, Problem> {
    let (mut chunks, mut bytes) = (answer.into_data_stream(), Vec::new());
    while let Some(chunk) = chunks.try_next().await.map_err(unreadable)? {
        if bytes.len() + chunk.len() > BATCH_ANSWER_BYTES_MAX {
            return Err(Cause::Invalid
                .because("that is too much to search for here; `assay result query` takes any amount"));
        }
        bytes.extend(chunk);
    }
    Ok(bytes)
}
