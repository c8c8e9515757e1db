//! Streams to another notary that fail once that notary is seen to be down.
//!
//! A stalled stream alone proves little, since syncing a part or listing a large folder can take many seconds. A
//! missed ping alone proves little too, since a full link delays pings while data flows. A stream fails when both
//! happen.

use std::{
    io,
    pin::Pin,
    sync::{Arc, Mutex},
    task::{Context, Poll},
    time::Duration,
};

use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    time::{Instant, Sleep, sleep},
};

use crate::Duplex;

/// How long a stream must have stalled before a missed ping makes it fail.
const STALL_MIN: Duration = Duration::from_secs(2);
const CHECK_EVERY: Duration = Duration::from_millis(250);

/// The latest evidence that one notary is up or down.
#[derive(Default)]
pub(crate) struct Liveness {
    pub missed_ping: Option<Instant>,
    /// When a watched stream last brought bytes from it.
    pub sent_data: Option<Instant>,
}

impl Liveness {
    /// Fails if a wait that began at `since` should be given up.
    fn check_wait(&self, since: Instant) -> io::Result<()> {
        if since.elapsed() >= STALL_MIN && self.missed_ping.is_some_and(|at| at >= since) {
            return Err(io::Error::new(io::ErrorKind::TimedOut, "a notary stopped answering"));
        }
        Ok(())
    }
}

/// The same rule for a wait that has no stream yet.
pub(crate) async fn until_gone(liveness: &Mutex<Liveness>) -> io::Error {
    let since = Instant::now();
    loop {
        sleep(CHECK_EVERY).await;
        if let Err(gone) = liveness.lock().unwrap().check_wait(since) {
            return gone;
        }
    }
}

/// A stream that fails when it stalls and the notary misses a ping. Reads and writes share one timer, so they must
/// not be pending at the same time.
pub(crate) struct WatchedStream {
    stream: Box<dyn Duplex>,
    liveness: Arc<Mutex<Liveness>>,
    stalled_since: Option<Instant>,
    timer: Pin<Box<Sleep>>,
}

impl WatchedStream {
    pub fn new(stream: Box<dyn Duplex>, liveness: Arc<Mutex<Liveness>>) -> Self {
        Self { stream, liveness, stalled_since: None, timer: Box::pin(sleep(STALL_MIN)) }
    }

    fn watch<T>(
        &mut self,
        context: &mut Context,
        step: impl FnOnce(Pin<&mut Box<dyn Duplex>>, &mut Context) -> Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        if let Poll::Ready(outcome) = step(Pin::new(&mut self.stream), context) {
            self.stalled_since = None;
            return Poll::Ready(outcome);
        }
        let since = *self.stalled_since.get_or_insert_with(Instant::now);
        while self.timer.as_mut().poll(context).is_ready() {
            self.liveness.lock().unwrap().check_wait(since)?;
            self.timer.as_mut().reset(Instant::now() + CHECK_EVERY);
        }
        Poll::Pending
    }
}

impl AsyncRead for WatchedStream {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, into: &mut ReadBuf) -> Poll<io::Result<()>> {
        let (this, before) = (self.get_mut(), into.filled().len());
        let read = this.watch(context, |stream, context| stream.poll_read(context, into));
        if into.filled().len() > before {
            this.liveness.lock().unwrap().sent_data = Some(Instant::now());
        }
        read
    }
}

impl AsyncWrite for WatchedStream {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.get_mut().watch(context, |stream, context| stream.poll_write(context, bytes))
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.get_mut().watch(context, |stream, context| stream.poll_flush(context))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.get_mut().watch(context, |stream, context| stream.poll_shutdown(context))
    }
}
