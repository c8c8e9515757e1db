//! Passing pieces from one worker to another that cannot dial it, as they are asked for. See journal/pass-through.md.
//!
//! The notary checks the reader's capability, summons the holder, and copies the request and the reply. It stores nothing and
//! checks no piece, since the reader verifies each chunk. It tells the leader what each worker has cost, and is told whom to stop serving.

use std::{
    collections::{BTreeMap, HashMap},
    io,
    sync::{Arc, Mutex},
    time::Duration,
};

use assay_commitment::NodeId;
use assay_dataflow::JobId;
use assay_https::{
    ANSWER_WINDOW_BYTES, Body, Error, Multiplexed, Stream, body_reader, encode_frame, read_frame,
    serve_multiplexed,
};
use assay_liveness::LEASE;
use assay_protocol::{DIAL_BYTES, Passed, Report};
use assay_runner::{
    RunnerNode,
    transfer::{Lingering, read_capability},
};
use bytes::Bytes;
use futures::{StreamExt, stream};
use tokio::{
    sync::{OnceCell, OwnedSemaphorePermit, Semaphore, mpsc, oneshot},
    time::{Instant, sleep, timeout},
};
use tokio_util::io::ReaderStream;

use super::{barred::BarredWorkers, uploads::Uploads};

/// A reply that has begun may fill one window here. Each reader has this many of its own, and may borrow more. Readers that
/// never read can use up what there is to borrow, and then the others' further replies break off, and are asked for again.
const OWN_WINDOWS: usize = 4;
const SHARED_WINDOWS: usize = (256 << 20) / ANSWER_WINDOW_BYTES as usize;
/// One reader has at most this many requests with one holder, so that it cannot fill the holder's stream. Any more wait.
const REQUESTS_PER_PAIR_MAX: usize = 16;
/// An account can pass its cap by what the link carries in this time.
const REPORT_INTERVAL: Duration = Duration::from_millis(250);
/// A request is passed on in parts of this size.
const REQUEST_PART_BYTES: usize = 1 << 10;

/// The streams of readers and of holders, and what has passed between them.
pub struct PassThrough {
    uploads: Arc<Uploads>,
    barred: Arc<BarredWorkers>,
    /// Dropping a sender closes that reader's stream.
    readers: Mutex<HashMap<NodeId, oneshot::Sender<()>>>,
    holders: Lingering<NodeId, OnceCell<Multiplexed>>,
    shared_windows: Arc<Semaphore>,
    unreported: Mutex<BTreeMap<(JobId, NodeId), Passed>>,
    /// Until when each is refused. The leader renews a stop when it next hears of the worker, if that is still over its cap.
    over_cap: Mutex<HashMap<(JobId, NodeId), Instant>>,
}

/// What one reader's requests share.
struct ReaderState {
    id: NodeId,
    node: Arc<RunnerNode>,
    own_windows: Arc<Semaphore>,
    turns_by_holder: Mutex<HashMap<NodeId, Arc<Semaphore>>>,
}

/// One request that is being passed on.
struct Passage {
    job: JobId,
    reader: Arc<ReaderState>,
    holder: NodeId,
    _held: (OwnedSemaphorePermit, Arc<OnceCell<Multiplexed>>),
}

impl PassThrough {
    pub fn new(uploads: Arc<Uploads>, barred: Arc<BarredWorkers>) -> Self {
        Self {
            uploads,
            barred,
            readers: Mutex::default(),
            holders: Lingering::default(),
            shared_windows: Arc::new(Semaphore::new(SHARED_WINDOWS)),
            unreported: Mutex::default(),
            over_cap: Mutex::default(),
        }
    }

    /// Reports to the leader, and closes the streams of holders that nobody reads, for ever.
    pub async fn keep_up(&self, node: &RunnerNode) {
        let reporting = async {
            loop {
                sleep(REPORT_INTERVAL).await;
                let passed =
                    Vec::from_iter(std::mem::take(&mut *self.unreported.lock().unwrap()).into_values());
                for page in passed.chunks(Passed::PAGE) {
                    node.report(Report::Passed(page.to_vec()));
                }
            }
        };
        tokio::join!(reporting, self.holders.sweep());
    }

    /// For one lease, none of this job's pieces pass to or from this worker.
    pub fn stop(&self, job: JobId, worker: NodeId) {
        let (mut over_cap, now) = (self.over_cap.lock().unwrap(), Instant::now());
        over_cap.retain(|_, until| now < *until);
        over_cap.insert((job, worker), now + LEASE);
    }

    /// These jobs have ended, or another leader counts for them.
    pub fn forget(&self, is_forgotten: impl Fn(JobId) -> bool) {
        self.over_cap.lock().unwrap().retain(|&(job, _), _| !is_forgotten(job));
    }

    /// Serves a reader that has shown a capability, until it hangs up, falls idle or opens another stream.
    pub async fn serve(self: Arc<Self>, node: Arc<RunnerNode>, id: NodeId, stream: Stream) {
        let (is_open, replaced) = oneshot::channel();
        self.readers.lock().unwrap().retain(|_, it| !it.is_closed());
        self.readers.lock().unwrap().insert(id, is_open);
        let own_windows = Arc::new(Semaphore::new(OWN_WINDOWS));
        let reader = Arc::new(ReaderState { id, node, own_windows, turns_by_holder: Mutex::default() });
        let idle = async {
            sleep(LEASE).await;
            while Arc::strong_count(&reader) > 1 {
                sleep(LEASE).await;
            }
        };
        tokio::select! {
            _ = serve_multiplexed(stream, |request| self.clone().pass_on(reader.clone(), request)) => {}
            _ = replaced => {}
            () = idle => {}
        }
    }

    async fn pass_on(self: Arc<Self>, reader: Arc<ReaderState>, request: Body) -> Result<Body, Error> {
        let (node, mut request) = (reader.node.clone(), body_reader(request));
        let head = async {
            let holder: NodeId = read_frame(&mut request, size_of::<NodeId>()).await?;
            Ok::<_, Error>((holder, read_capability(&mut request).await?))
        };
        let (holder, capability) = timeout(LEASE, head).await.map_err(|_| Error::Timeout(LEASE))??;
        let job = self.barred.admit(node.clone(), reader.id, &mut &capability[..]).await?.capability().job;
        self.check_caps(job, [reader.id, holder])?;
        // A request may cost a summons and a handshake, whether or not it brings anything.
        self.count(job, reader.id, |it| it.other_bytes += DIAL_BYTES);

        let turn = reader.turns_with(holder).acquire_owned().await.expect("nobody closes it");
        if self.holders.get(&holder).is_some_and(|it| it.get().is_some_and(Multiplexed::is_closed)) {
            self.holders.remove(&holder);
        }
        let shared = self.holders.get_or_default(holder);
        let summon = async || Multiplexed::over(self.uploads.for_passing_through(&node, holder).await?).await;
        let head = Bytes::from([encode_frame(&reader.id), capability].concat());
        let request =
            stream::iter([Ok(head)]).chain(ReaderStream::with_capacity(request, REQUEST_PART_BYTES));
        let reply = shared.get_or_try_init(summon).await?.ask(Body::from_stream(request)).await?;

        // The reply is read whether or not its reader reads, or it could fill its window here without being charged for one.
        let (to, mut copied) = mpsc::channel(1);
        let passage = Passage { job, reader, holder, _held: (turn, shared) };
        node.spawn(async move {
            tokio::select! {
                // A reply that is cut short lacks a piece, and its reader knows it.
                outcome = self.copy(&passage, reply, &to) => tracing::trace!(?outcome, "passed a reply on"),
                () = to.closed() => {}
            }
        });
        Ok(Body::from_stream(stream::poll_fn(move |cx| copied.poll_recv(cx))))
    }

    async fn copy(
        &self,
        passage: &Passage,
        reply: Body,
        to: &mpsc::Sender<io::Result<Bytes>>,
    ) -> io::Result<()> {
        let &Passage { job, ref reader, holder, .. } = passage;
        let (mut reply, mut copied_bytes, mut window) = (reply.into_data_stream(), 0, None);
        while let Some(bytes) = reply.next().await {
            let bytes = bytes.map_err(io::Error::other)?;
            self.check_caps(job, [reader.id, holder])?;
            self.count(job, holder, |it| it.sent_bytes += bytes.len() as u64);
            self.count(job, reader.id, |it| it.other_bytes += bytes.len() as u64);
            copied_bytes += bytes.len();
            // The first byte may only say that the request is queued.
            if copied_bytes > 1 && window.is_none() {
                let own = reader.own_windows.clone().try_acquire_owned();
                let own_or_shared = own.or_else(|_| self.shared_windows.clone().try_acquire_owned());
                window = Some(own_or_shared.map_err(io::Error::other)?);
            }
            reader.node.pay_for_passing_on(bytes.len()).await;
            to.send(Ok(bytes)).await.map_err(io::Error::other)?;
        }
        Ok(())
    }

    fn check_caps(&self, job: JobId, workers: [NodeId; 2]) -> io::Result<()> {
        let over_cap = self.over_cap.lock().unwrap();
        match workers
            .into_iter()
            .find(|&worker| over_cap.get(&(job, worker)).is_some_and(|&until| Instant::now() < until))
        {
            Some(worker) => {
                Err(io::Error::other(format!("the account of {worker} has used up its cap for this job")))
            }
            None => Ok(()),
        }
    }

    fn count(&self, job: JobId, worker: NodeId, add: impl FnOnce(&mut Passed)) {
        let nothing = Passed { job, worker, sent_bytes: 0, other_bytes: 0 };
        add(self.unreported.lock().unwrap().entry((job, worker)).or_insert(nothing));
    }
}

impl ReaderState {
    fn turns_with(&self, holder: NodeId) -> Arc<Semaphore> {
        let turns = || Arc::new(Semaphore::new(REQUESTS_PER_PAIR_MAX));
        self.turns_by_holder.lock().unwrap().entry(holder).or_insert_with(turns).clone()
    }
}
