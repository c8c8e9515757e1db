//! The failure detector, attached to a stream.

use std::{
    io,
    pin::Pin,
    sync::{Arc, Mutex},
    task::{Context, Poll, ready},
    time::Duration,
};

use assay_liveness::{FailureDetector, Liveness};
use futures::task::AtomicWaker;
use tokio::{
    io::{AsyncRead, ReadBuf},
    sync::watch,
    time::{Instant, Sleep, sleep},
};

/// What is known of the peer at the other end of a [`Watched`] stream.
pub struct PeerWatch {
    heartbeat: Mutex<Duration>,
    verdict: watch::Sender<Liveness>,
    reader: AtomicWaker,
}

/// The reading half of a stream, which tells a [`PeerWatch`] of the peer's silences.
///
/// Silence counts only while a read is waiting. So a peer is never suspected because we have been too busy to listen.
/// No read fails for silence: what to do about it is for the watch's owner to decide.
pub struct Watched<R> {
    stream: R,
    peer: Arc<PeerWatch>,
    /// While a read is waiting: the detector, and the heartbeat interval that it was made for.
    silence: Option<(FailureDetector, Duration)>,
    next_check: Pin<Box<Sleep>>,
    origin: Instant,
}

impl PeerWatch {
    /// For a peer that sends something at least once in every `heartbeat`.
    pub fn new(heartbeat: Duration) -> Arc<Self> {
        let verdict = watch::Sender::new(Liveness::Alive);
        Arc::new(Self { heartbeat: heartbeat.into(), verdict, reader: AtomicWaker::new() })
    }

    /// Watches the peer through what is read from `stream`.
    pub fn watch<R>(self: &Arc<Self>, stream: R) -> Watched<R> {
        let next_check = Box::pin(sleep(Duration::ZERO));
        Watched { stream, peer: self.clone(), silence: None, next_check, origin: Instant::now() }
    }

    /// The interval that the peer is held to.
    pub fn heartbeat(&self) -> Duration {
        *self.heartbeat.lock().unwrap()
    }

    /// Holds the peer to another interval from now on, and returns whether that is a change. A peer that is already
    /// suspect stays so.
    pub fn set_heartbeat(&self, heartbeat: Duration) -> bool {
        let is_change = std::mem::replace(&mut *self.heartbeat.lock().unwrap(), heartbeat) != heartbeat;
        if is_change {
            self.reader.wake();
        }
        is_change
    }

    /// The present verdict.
    pub fn liveness(&self) -> Liveness {
        *self.verdict.borrow()
    }

    /// Waits for a verdict that `is_awaited`, which may be the present one.
    pub async fn until(&self, is_awaited: impl Fn(Liveness) -> bool) -> Liveness {
        *self.verdict.subscribe().wait_for(|&verdict| is_awaited(verdict)).await.expect("we hold the sender")
    }

    fn set(&self, now: Liveness) {
        self.verdict.send_if_modified(|verdict| std::mem::replace(verdict, now) != now);
    }
}

impl<R: AsyncRead + Unpin> AsyncRead for Watched<R> {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let Self { stream, peer, silence, next_check, origin } = self.get_mut();
        let before = buffer.filled().len();
        if let Poll::Ready(read) = Pin::new(stream).poll_read(cx, buffer) {
            if buffer.filled().len() > before && silence.take().is_some() {
                peer.set(Liveness::Alive);
            }
            return Poll::Ready(read);
        }
        peer.reader.register(cx.waker());
        let heartbeat = peer.heartbeat();
        silence
            .take_if(|(detector, made_for)| *made_for != heartbeat && detector.liveness() == Liveness::Alive);
        let (detector, _) =
            silence.get_or_insert_with(|| (FailureDetector::new(origin.elapsed(), heartbeat), heartbeat));
        loop {
            next_check.as_mut().reset(*origin + detector.next_check());
            ready!(next_check.as_mut().poll(cx));
            peer.set(detector.check(origin.elapsed()));
        }
    }
}

#[cfg(test)]
mod tests {
    use assay_liveness::LEASE;
    use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// The peer's end of a stream that is first left unread for `busy`, and then read all the time.
    fn connect(peer: &Arc<PeerWatch>, busy: Duration) -> DuplexStream {
        let (theirs, ours) = tokio::io::duplex(64);
        let mut ours = peer.watch(ours);
        tokio::spawn(async move {
            sleep(busy).await;
            ours.read_to_end(&mut Vec::new()).await
        });
        theirs
    }

    async fn seconds_until(peer: &PeerWatch, awaited: Liveness) -> u64 {
        let began = Instant::now();
        peer.until(|verdict| verdict == awaited).await;
        began.elapsed().as_secs()
    }

    #[tokio::test(start_paused = true)]
    async fn silence_counts_only_while_we_listen_and_any_byte_ends_it() {
        let peer = PeerWatch::new(SECOND);
        let mut theirs = connect(&peer, 100 * SECOND);
        assert_eq!(seconds_until(&peer, Liveness::Suspect).await, 104);
        theirs.write_all(b"!").await.unwrap();
        assert_eq!(seconds_until(&peer, Liveness::Alive).await, 0);
        assert_eq!(seconds_until(&peer, Liveness::Gone).await, LEASE.as_secs());
    }

    #[tokio::test(start_paused = true)]
    async fn a_shorter_interval_applies_at_once_and_no_change_renews_a_suspects_lease() {
        let peer = PeerWatch::new(5 * SECOND);
        let _theirs = connect(&peer, Duration::ZERO);
        sleep(11 * SECOND).await;
        peer.set_heartbeat(SECOND / 2);
        assert_eq!(seconds_until(&peer, Liveness::Suspect).await, 2);
        peer.set_heartbeat(5 * SECOND);
        assert_eq!(seconds_until(&peer, Liveness::Gone).await, LEASE.as_secs() - 2);
    }
}
