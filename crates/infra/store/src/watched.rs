//! A stream to another notary that breaks when that notary is seen to be gone.
//!
//! A silent stream alone proves little, since syncing a part or listing a large folder rightly takes many seconds. A
//! missed ping alone proves little too, since a full link delays pings while data flows. Both together end the wait.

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

/// How long a stream must have stood still before a missed ping breaks it.
const STILL_MIN: Duration = Duration::from_secs(2);
const CHECK_EVERY: Duration = Duration::from_millis(250);

/// The latest signs of one notary's life or death.
#[derive(Default)]
pub(crate) struct Signs {
    pub missed_ping: Option<Instant>,
    /// When a watched stream last brought bytes from it.
    pub sent_data: Option<Instant>,
}

impl Signs {
    /// Fails if a wait that began at `since` should be given up.
    fn check_wait(&self, since: Instant) -> io::Result<()> {
        if since.elapsed() >= STILL_MIN && self.missed_ping.is_some_and(|at| at >= since) {
            return Err(io::Error::new(io::ErrorKind::TimedOut, "a notary stopped answering"));
        }
        Ok(())
    }
}

/// The same rule for a wait that has no stream yet.
pub(crate) async fn until_gone(signs: &Mutex<Signs>) -> io::Error {
    let since = Instant::now();
    loop {
        sleep(CHECK_EVERY).await;
        if let Err(gone) = signs.lock().unwrap().check_wait(since) {
            return gone;
        }
    }
}

/// Reads and writes share one timer, so they must take turns.
pub(crate) struct Watched {
    stream: Box<dyn Duplex>,
    signs: Arc<Mutex<Signs>>,
    still_since: Option<Instant>,
    timer: Pin<Box<Sleep>>,
}

impl Watched {
    pub fn new(stream: Box<dyn Duplex>, signs: Arc<Mutex<Signs>>) -> Self {
        Self { stream, signs, still_since: None, timer: Box::pin(sleep(STILL_MIN)) }
    }

    fn watch<T>(
        &mut self,
        context: &mut Context,
        step: impl FnOnce(Pin<&mut Box<dyn Duplex>>, &mut Context) -> Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        if let Poll::Ready(outcome) = step(Pin::new(&mut self.stream), context) {
            self.still_since = None;
            return Poll::Ready(outcome);
        }
        let since = *self.still_since.get_or_insert_with(Instant::now);
        while self.timer.as_mut().poll(context).is_ready() {
            self.signs.lock().unwrap().check_wait(since)?;
            self.timer.as_mut().reset(Instant::now() + CHECK_EVERY);
        }
        Poll::Pending
    }
}

impl AsyncRead for Watched {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, into: &mut ReadBuf) -> Poll<io::Result<()>> {
        let (this, before) = (self.get_mut(), into.filled().len());
        let read = this.watch(context, |stream, context| stream.poll_read(context, into));
        if into.filled().len() > before {
            this.signs.lock().unwrap().sent_data = Some(Instant::now());
        }
        read
    }
}

impl AsyncWrite for Watched {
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
