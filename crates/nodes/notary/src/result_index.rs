//! The index with which a k-mer result's look-ups are proven. It is made at the first look-up, by reading the whole
//! result, and is only ever cached. So every stored result has one, and there is nothing to repair, back up or collect.

use std::{
    io::{self, Write},
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use assay_api::{lookup::INDEXING, notary::BUSY};
use assay_commitment::{Piece, PieceRef};
use assay_dataflow::JobId;
use assay_store::{Excerpt, Key, Kind};
use assay_tidewater::{GraphIndex, ProofPlan, ShardIndex, SpanPlace};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::{runtime::Handle, time::timeout};
use tokio_util::io::{StreamReader, SyncIoBridge};

use crate::{
    error::Error,
    notary::{Notary, blocking},
};

/// How long a request waits for an index, before it is told to ask again.
const WAIT_MAX: Duration = Duration::from_secs(2);
/// Callers are sent to another notary once indexing has read nothing for this long, as on a disk whose reads hang.
const SILENCE_MAX: Duration = Duration::from_secs(10);
/// Most spans are so small that their cost is all waiting.
const SPANS_AT_ONCE: usize = 8;
/// Only a span with a huge bucket is longer. It lies in scratch space until its part of the proof is written.
const SPAN_MEMORY_BYTES_MAX: usize = 4 << 20;

pub(crate) struct ResultIndex {
    pub graph: GraphIndex,
    job: JobId,
    shards: Vec<PieceRef>,
}

impl ResultIndex {
    pub fn memory_bytes(&self) -> usize {
        4096 + self.graph.memory_bytes() + size_of_val(&self.shards[..])
    }

    /// It blocks.
    pub fn write_proof(
        &self,
        notary: &Arc<Notary>,
        plan: &ProofPlan,
        out: &mut impl Write,
    ) -> Result<(), Error> {
        let read = |SpanPlace { shard, offset, name }| {
            let (notary, key) = (notary.clone(), Kind::Result.key(self.job, self.shards[shard].hash));
            tokio::spawn(async move {
                notary.try_two_copies(key.job, || notary.read_span(key, Excerpt { offset, name })).await
            })
        };
        let mut spans = stream::iter(plan.spans()).map(read).buffered(SPANS_AT_ONCE);
        let next_span = || {
            let read = Handle::current().block_on(spans.next()).expect("the plan lists each span");
            Ok(read??)
        };
        Ok(plan.write(next_span, out)?)
    }
}

/// When the indexing of any result last began, or read something. Clones share it.
#[derive(Clone, Default)]
pub(crate) struct IndexingWatch(Arc<Mutex<Option<Instant>>>);

impl IndexingWatch {
    fn note_progress(&self) {
        *self.0.lock().unwrap() = Some(Instant::now());
    }

    fn is_stuck(&self) -> bool {
        self.0.lock().unwrap().is_some_and(|at| at.elapsed() > SILENCE_MAX)
    }
}

impl Notary {
    /// The work goes on after a caller has given up, so asking again never starts it over.
    pub async fn result_index(self: &Arc<Self>, job: JobId) -> Result<Arc<ResultIndex>, Error> {
        let notary = self.clone();
        let indexing =
            tokio::spawn(async move { notary.caches.indexes.get(job, (), notary.index_result(job)).await });
        match timeout(WAIT_MAX, indexing).await {
            Ok(ended) => ended.map_err(io::Error::other)?,
            Err(_) if self.indexing.is_stuck() => {
                Err(Error::Local(format!("{BUSY} an index that is making no progress")))
            }
            Err(_) => Err(Error::Local(format!("{INDEXING} for its first look-up; try again in a moment"))),
        }
    }

    async fn index_result(&self, job: JobId) -> Result<Arc<ResultIndex>, Error> {
        self.indexing.note_progress();
        let listing = self.listing(job).await?;
        let (text_hashes, shards) = GraphIndex::files_in(&listing)?;
        let reading = stream::iter(shards.clone())
            .map(|name| self.try_two_copies(job, move || self.index_shard(job, name)));
        let indexes = reading.buffered(self.core_count).try_collect().await?;
        let graph = self.compute(job, move || Ok(GraphIndex::new(text_hashes, indexes)?)).await?;
        Ok(Arc::new(ResultIndex { graph, job, shards }))
    }

    /// The store finds a large copy damaged only at its end, and then passes it over.
    async fn try_two_copies<T, F: Future<Output = Result<T, Error>>>(
        &self,
        job: JobId,
        read: impl Fn() -> F,
    ) -> Result<T, Error> {
        if let Ok(read) = read().await {
            return Ok(read);
        }
        self.check_not_deleted(job).await?;
        read().await
    }

    async fn read_span(&self, shard: Key, span: Excerpt) -> Result<Piece, Error> {
        self.copy_from_store(span.name, SPAN_MEMORY_BYTES_MAX, self.store.read_excerpt(shard, span)).await
    }

    async fn index_shard(&self, job: JobId, name: PieceRef) -> Result<ShardIndex, Error> {
        // Each holds a blocking thread while it waits for the store, which needs such threads too.
        let _permit = self.fetches.acquire().await;
        let reading = self.store.read(Kind::Result.key(job, name.hash), name.bytes);
        let chunks = reading.await.map_err(|error| self.lost_or(error))?.chunks;
        let watch = self.indexing.clone();
        let chunks = chunks.inspect(move |_| watch.note_progress());
        let mut shard = SyncIoBridge::new(StreamReader::new(chunks.map_err(io::Error::other)));
        blocking(move || {
            let index = ShardIndex::read(io::BufReader::with_capacity(1 << 16, &mut shard));
            // A damaged copy is this notary's failure, and no verdict on the result.
            io::copy(&mut shard, &mut io::sink())?;
            Ok(index?)
        })
        .await
    }
}
