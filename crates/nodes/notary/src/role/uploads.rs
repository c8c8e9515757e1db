//! Getting bytes from a worker, which may be behind any NAT or firewall.
//!
//! The notary sends a *summons* through the leader, and the worker then opens a stream to it. The notary gives its orders
//! on that stream, one after another, and keeps it for a few seconds in case there are more. A worker thus uploads only
//! what it is asked for, and only when the notary has room for it.
//!
//! One summons to a worker is out at a time. So streams are added one by one while requests wait, and a batch of tiny
//! outputs is over before it has cost more than a few handshakes.

use std::{
    io,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
};

use assay_commitment::NodeId;
use assay_fetch::params::HEDGE_DELAY;
use assay_https::{Error, Stream, StreamListener, encode_frame};
use assay_liveness::{LEASE, backoff};
use assay_protocol::{Report, UPLINK_TIMING, UPLINK_TIMING_BYTES_MAX};
use assay_runner::{
    RunnerNode,
    transfer::{Lingering, Reply, UploadOrder},
};
use futures::FutureExt;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWriteExt, ReadBuf},
    sync::{Mutex, OwnedSemaphorePermit, Semaphore, mpsc},
    time::{Instant, sleep_until, timeout, timeout_at},
};

/// A worker's uplink serves one request at a time, so a few streams keep it busy. Further requests wait for one.
const STREAMS_PER_WORKER_MAX: usize = 8;

/// The streams that workers have opened to this notary.
#[derive(Default)]
pub struct Uploads {
    workers: Lingering<NodeId, WorkerStreams>,
    calls: std::sync::Mutex<Calls>,
}

/// Whether any worker gets through. Only the leader can tell a firewall from workers that have left: it asks others to call.
#[derive(Default)]
struct Calls {
    latest: Option<Instant>,
    is_in_doubt: bool,
}

struct WorkerStreams {
    in_use: Arc<Semaphore>,
    /// Streams that are new, or whose last order is done. The request that is next in line holds the lock.
    idle: Mutex<mpsc::Receiver<Stream>>,
    make_idle: mpsc::Sender<Stream>,
    unanswered: std::sync::Mutex<Option<Summons>>,
}

/// A summons is lost with a leader, so it is repeated, under an id that keeps the worker from answering it twice.
struct Summons {
    id: u64,
    began: Instant,
    repeats: u32,
    due: Instant,
}

impl Default for WorkerStreams {
    fn default() -> Self {
        let (make_idle, idle) = mpsc::channel(STREAMS_PER_WORKER_MAX);
        let in_use = Arc::new(Semaphore::new(STREAMS_PER_WORKER_MAX));
        Self { in_use, idle: idle.into(), make_idle, unanswered: Default::default() }
    }
}

impl Uploads {
    /// Hands each new stream to a request that waits for it. One from a caller who was not summoned is closed at once.
    pub async fn take_calls(&self, node: &RunnerNode, calls: &mut StreamListener) {
        let taking = async {
            while let Some((caller, stream)) = calls.accept().await {
                self.note_call(node);
                if let Some(streams) = self.workers.get(&caller.id) {
                    streams.unanswered.lock().unwrap().take();
                    let _ = streams.make_idle.try_send(stream);
                }
            }
        };
        tokio::join!(taking, self.workers.sweep());
    }

    fn note_call(&self, node: &RunnerNode) {
        let mut calls = self.calls.lock().unwrap();
        calls.latest = Some(Instant::now());
        if std::mem::take(&mut calls.is_in_doubt) {
            node.report(Report::Called(true));
        }
    }

    fn note_unanswered(&self, node: &RunnerNode, since: Instant) {
        let mut calls = self.calls.lock().unwrap();
        if calls.latest < Some(since) {
            calls.is_in_doubt = true;
            node.report(Report::Called(false));
        }
    }

    /// Sends an encoded request for pieces.
    pub async fn ask_for_pieces(
        &self,
        node: &RunnerNode,
        worker: NodeId,
        request: &[u8],
        queued: impl Fn(),
    ) -> Result<Upload, Error> {
        self.order(node, worker, &[&encode_frame(&UploadOrder::Pieces), request].concat(), queued).await
    }

    /// A stream on which the worker answers other workers' requests. It no longer counts among the worker's streams here.
    pub async fn for_passing_through(&self, node: &RunnerNode, worker: NodeId) -> Result<Stream, Error> {
        Ok(self.order(node, worker, &encode_frame(&UploadOrder::PassThrough), || ()).await?.stream)
    }

    /// The rate at which the worker sends, over the second half of a short upload. The first half is its slow start.
    pub async fn time_uplink(&self, node: &RunnerNode, worker: NodeId) -> Option<u64> {
        let first_byte = async {
            let mut upload = self.order(node, worker, &encode_frame(&UploadOrder::Junk), || ()).await.ok()?;
            upload.read_u8().await.ok().and(Some(upload))
        };
        let mut upload = timeout(2 * UPLINK_TIMING, first_byte).await.ok()??.take(UPLINK_TIMING_BYTES_MAX);
        let (began, mut buffer, mut total) = (Instant::now(), vec![0; 16 << 10], 0);
        let mut arrivals = vec![(began, total)];
        let ended = loop {
            match timeout_at(began + UPLINK_TIMING, upload.read(&mut buffer)).await {
                Ok(Ok(bytes @ 1..)) => {
                    total += bytes as u64;
                    node.pay_for_reading(bytes).await;
                }
                // A worker that stops early has not shown that it could go on.
                _ if total < UPLINK_TIMING_BYTES_MAX / 2 => break began + UPLINK_TIMING,
                _ => break Instant::now(),
            }
            // The list keeps a few hundred entries, however finely the worker cuts its bytes.
            if arrivals.last().is_some_and(|&(at, _)| at.elapsed() > began.elapsed() / 32) {
                arrivals.push((Instant::now(), total));
            }
        };
        let halfway = began + (ended - began) / 2;
        let &(since, bytes_before) = arrivals.iter().rfind(|&&(at, _)| at <= halfway)?;
        let seconds = (ended - since).as_secs_f64();
        (total > bytes_before).then(|| ((total - bytes_before) as f64 / seconds) as u64)
    }

    /// A request to this worker has failed, so its idle streams are probably dead too, and so is any that it is opening.
    pub fn close_idle(&self, worker: NodeId) {
        let Some(streams) = self.workers.get(&worker) else { return };
        streams.unanswered.lock().unwrap().take();
        if let Ok(mut idle) = streams.idle.try_lock() {
            while idle.try_recv().is_ok() {}
        }
    }

    async fn order(
        &self,
        node: &RunnerNode,
        worker: NodeId,
        frames: &[u8],
        queued: impl Fn(),
    ) -> Result<Upload, Error> {
        let streams = self.workers.get_or_default(worker);
        if streams.in_use.available_permits() == 0 || streams.idle.try_lock().is_err() {
            queued();
        }
        let _in_use = streams.in_use.clone().acquire_owned().await.expect("nobody closes it");
        let mut stream = streams.next(self, node, worker).await?;
        stream.write_all(frames).await?;
        stream.flush().await?;
        Ok(Upload { stream, streams, _in_use })
    }
}

impl WorkerStreams {
    /// Takes an idle stream. While there is none, it summons the worker for one lease.
    async fn next(&self, uploads: &Uploads, node: &RunnerNode, worker: NodeId) -> Result<Stream, Error> {
        let (mut idle, began) = (self.idle.lock().await, Instant::now());
        while began.elapsed() < LEASE {
            tokio::select! {
                biased;
                Some(mut stream) = idle.recv() => {
                    // Nothing comes on an idle stream but its end.
                    if stream.read_u8().now_or_never().is_none() {
                        return Ok(stream);
                    }
                }
                () = async { sleep_until(self.summon(uploads, node, worker)).await } => {}
            }
        }
        Err(Error::Timeout(LEASE))
    }

    /// Sends a summons unless one has just been sent, and returns when the next is due.
    fn summon(&self, uploads: &Uploads, node: &RunnerNode, worker: NodeId) -> Instant {
        let (now, mut unanswered) = (Instant::now(), self.unanswered.lock().unwrap());
        let summons = unanswered.get_or_insert_with(|| Summons {
            id: rand::random(),
            began: now,
            repeats: 0,
            due: now,
        });
        if summons.due <= now {
            if summons.repeats > 0 {
                uploads.note_unanswered(node, summons.began);
            }
            node.report(Report::Summon { worker, id: summons.id });
            summons.due = now + HEDGE_DELAY.max(backoff(summons.repeats));
            summons.repeats += 1;
        }
        summons.due
    }
}

/// A stream on which a worker is carrying out an order.
pub struct Upload {
    stream: Stream,
    streams: Arc<WorkerStreams>,
    _in_use: OwnedSemaphorePermit,
}

impl AsyncRead for Upload {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(cx, buffer)
    }
}

impl Reply for Upload {
    fn finish(self: Box<Self>) {
        let _ = self.streams.make_idle.try_send(self.stream);
    }
}
