//! A runner's uplink, shared among the readers that it serves in the order of a [`FairQueue`].
//!
//! The rate limiter decides *when* the next quantum of bytes may leave, and the queue decides *whose* it is. One
//! dispatcher joins them: it waits for the limiter first, and only then grants the quantum to the head of the queue.
//! The reply that sent the last quantum has that long to queue again, so it keeps the link for as long as its reader
//! keeps up. Otherwise the next in the queue gets the quantum, so the link is never idle for a slow reader or disk.
//!
//! The runner's own requests and table uploads go to the limiter directly. There they alternate with the dispatcher,
//! and so overtake all queued pieces. Without a limit nothing queues, and all is sent as fast as the connection takes it.

use std::{collections::HashMap, io, sync::Mutex, time::Duration};

use assay_commitment::PieceRef;
use assay_dataflow::JobId;
use assay_fetch::{FairQueue, ReaderClass, SendHistory, ServingPriority, params::BATCH_BYTES};
use assay_limits::RateLimiter;
use tokio::{
    io::{AsyncWrite, AsyncWriteExt},
    sync::{Notify, oneshot},
};

use super::Place;

/// The sending side of a runner's link. The default has no limit.
#[derive(Default)]
pub struct Uplink {
    /// Everything but pieces passes through it directly.
    pub limiter: RateLimiter,
    waiting: Mutex<Waiting>,
    history: Mutex<SendHistory>,
    has_waiters: Notify,
}

#[derive(Default)]
struct Waiting {
    queue: FairQueue<JobId, u64>,
    /// How many bytes each waiter wants to send, and how to tell it that it may.
    grants: HashMap<u64, (usize, oneshot::Sender<()>)>,
    next_id: u64,
}

impl From<RateLimiter> for Uplink {
    fn from(limiter: RateLimiter) -> Self {
        Self { limiter, ..Self::default() }
    }
}

impl Uplink {
    /// Grants quanta to waiting replies, for ever. A link with a limit sends no piece unless this is running.
    pub async fn dispatch(&self) {
        let mut paid_bytes = 0;
        loop {
            match self.grant_first(&mut paid_bytes) {
                None => self.has_waiters.notified().await,
                Some(0) => tokio::task::yield_now().await,
                Some(unpaid_bytes) => {
                    self.limiter.take(unpaid_bytes).await;
                    paid_bytes += unpaid_bytes;
                }
            }
        }
    }

    /// Lets the first waiter send if `paid_bytes` cover it. Returns how many bytes are still unpaid, or `None` if
    /// nobody waits.
    fn grant_first(&self, paid_bytes: &mut usize) -> Option<usize> {
        let Waiting { queue, grants, .. } = &mut *self.waiting.lock().unwrap();
        let (job, priority, id) = queue.first()?;
        let bytes = grants[&id].0;
        if bytes > *paid_bytes {
            return Some(bytes - *paid_bytes);
        }
        *paid_bytes -= bytes;
        queue.remove(job, priority, id);
        queue.charge(job, bytes as u64);
        grants.remove(&id).map(|(_, grant)| grant.send(()));
        Some(0)
    }

    /// Starts a reply to one request.
    pub fn reply(&self, job: JobId, class: ReaderClass, attempt: u64) -> UplinkReply<'_> {
        let priority = ServingPriority { is_repeat: false, class, has_begun: false, attempt };
        UplinkReply { link: self, job, priority, place: None, granted_bytes: 0, run_bytes: 0 }
    }

    /// Whether over a second's worth of overhead is unpaid. Even a short request then waits long at the limiter, since
    /// it pays off some of that.
    pub fn has_large_deficit(&self) -> bool {
        self.limiter.deficit() > Duration::from_secs(1)
    }

    fn is_limited(&self) -> bool {
        self.limiter.bytes_per_second().is_some()
    }
}

/// One request's use of the uplink.
pub struct UplinkReply<'a> {
    link: &'a Uplink,
    job: JobId,
    priority: ServingPriority,
    /// If it needs a place, it sends only while it has that.
    place: Option<Place<'a>>,
    /// Bytes that it has been granted, and has not sent yet.
    granted_bytes: usize,
    /// The size of the pieces that it has begun since it last queued as one that has not begun.
    run_bytes: u64,
}

impl<'a> UplinkReply<'a> {
    /// From now on it sends only while it has this place.
    pub fn in_place(self, place: Option<Place<'a>>) -> Self {
        Self { place, ..self }
    }

    /// Awaits a step that sends nothing, such as finding a piece, once it has its place.
    pub async fn prepare<T>(&mut self, step: impl Future<Output = T>) -> T {
        self.during(0, step).await
    }

    async fn during<T>(&mut self, bytes: usize, step: impl Future<Output = T>) -> T {
        let Some(place) = &mut self.place else { return step.await };
        place.take().await;
        place.during(bytes, step).await
    }

    /// Waits until the reply's first piece may begin. Until then the caller need hold no buffer.
    pub async fn wait_for_first_quantum(&mut self, piece: PieceRef) {
        if self.link.is_limited() {
            self.priority.is_repeat =
                self.link.history.lock().unwrap().is_repeat(self.priority.attempt, piece);
            self.wait_for_grant(
                piece.bytes.saturating_add(1).min(self.link.limiter.quantum() as u64) as usize
            )
            .await;
        }
    }

    /// Notes that this piece is written next.
    pub fn begin(&mut self, piece: PieceRef) {
        if !self.link.is_limited() {
            return;
        }
        let mut history = self.link.history.lock().unwrap();
        self.priority.is_repeat = history.is_repeat(self.priority.attempt, piece);
        history.record(self.priority.attempt, piece);
        if let Some(place) = self.place.as_mut().filter(|_| self.priority.is_repeat) {
            place.note_waste();
            place.give_up();
        }
        // A reply that has begun is not interrupted, but only for as many bytes as an honest reader asks for at once.
        if self.run_bytes >= BATCH_BYTES {
            (self.priority.has_begun, self.run_bytes) = (false, 0);
            self.place.iter_mut().for_each(Place::give_up);
        }
        self.run_bytes = self.run_bytes.saturating_add(piece.bytes);
    }

    /// Writes these bytes, a quantum at a time, and flushes them.
    pub async fn write(&mut self, to: &mut (impl AsyncWrite + Unpin), mut bytes: &[u8]) -> io::Result<()> {
        if !self.link.is_limited() {
            self.link.limiter.write_all(to, bytes).await?;
            return to.flush().await;
        }
        while !bytes.is_empty() {
            let length = bytes.len().min(self.link.limiter.quantum());
            if length > self.granted_bytes {
                self.wait_for_grant(length - self.granted_bytes).await;
            }
            self.granted_bytes -= length;
            let quantum = bytes.split_off(..length).expect("it is within the slice");
            let write = async {
                to.write_all(quantum).await?;
                // Or TLS would collect many quanta for a connection that is stalled, and send them all at once.
                to.flush().await
            };
            self.during(length, write).await?;
        }
        to.flush().await
    }

    async fn wait_for_grant(&mut self, bytes: usize) {
        if let Some(place) = &mut self.place {
            place.take().await;
        }
        let (grant, granted) = oneshot::channel();
        let entry = {
            let waiting = &mut *self.link.waiting.lock().unwrap();
            waiting.next_id += 1;
            waiting.queue.push(self.job, self.priority, waiting.next_id);
            waiting.grants.insert(waiting.next_id, (bytes, grant));
            QueueEntry { link: self.link, job: self.job, priority: self.priority, id: waiting.next_id }
        };
        self.link.has_waiters.notify_one();
        granted.await.expect("a grant is dropped unsent only by its own queue entry");
        drop(entry);
        self.granted_bytes += bytes;
        self.priority.has_begun = true;
    }
}

/// A place in the queue, which is given up when dropped.
struct QueueEntry<'a> {
    link: &'a Uplink,
    job: JobId,
    priority: ServingPriority,
    id: u64,
}

impl Drop for QueueEntry<'_> {
    fn drop(&mut self) {
        let mut waiting = self.link.waiting.lock().unwrap();
        waiting.queue.remove(self.job, self.priority, self.id);
        waiting.grants.remove(&self.id);
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::Instant;

    use super::*;

    const RATE: usize = 250_000;

    fn uplink() -> Uplink {
        RateLimiter::new(Some(RATE as u64)).into()
    }

    async fn dispatching<T>(link: &Uplink, work: impl Future<Output = T>) -> T {
        tokio::select! { () = link.dispatch() => unreachable!(), done = work => done }
    }

    /// Sends a piece that takes one second.
    async fn send(
        link: &Uplink,
        job: u64,
        class: ReaderClass,
        attempt: u64,
        mut to: impl AsyncWrite + Unpin,
    ) {
        let (mut reply, bytes) = (link.reply(JobId(job), class, attempt), vec![0; RATE]);
        let piece = PieceRef::of(&bytes);
        reply.wait_for_first_quantum(piece).await;
        reply.begin(piece);
        reply.write(&mut to, &bytes).await.unwrap();
    }

    /// The second at which each of these replies ends.
    async fn endings(link: &Uplink, replies: &[(u64, ReaderClass, u64)]) -> Vec<u32> {
        let start = Instant::now();
        let serve = async |&(job, class, attempt): &(u64, ReaderClass, u64)| {
            send(link, job, class, attempt, tokio::io::sink()).await;
            start.elapsed().as_secs_f64().round() as u32
        };
        dispatching(link, join_all(replies.iter().map(serve))).await
    }

    #[tokio::test(start_paused = true)]
    async fn pieces_leave_whole_and_in_order_and_a_stalled_reader_holds_up_nobody() {
        let (link, (stalled, _unread)) = (uplink(), tokio::io::duplex(1000));
        let replies = [
            (1, ReaderClass::Background, 1),
            (1, ReaderClass::Ordinary, 3),
            (1, ReaderClass::Ordinary, 2),
            (1, ReaderClass::Notary, 4),
        ];
        tokio::select! {
            biased;
            () = send(&link, 1, ReaderClass::Notary, 0, stalled) => unreachable!(),
            seconds = endings(&link, &replies) => assert_eq!(seconds, [4, 3, 2, 1]),
        }
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_notary_interrupts_a_piece_that_has_begun() {
        for (class, expected) in [(ReaderClass::Ordinary, [1, 2]), (ReaderClass::Notary, [2, 1])] {
            let (link, start) = (uplink(), Instant::now());
            let serve = async |class, attempt, delay_ms| {
                tokio::time::sleep(std::time::Duration::from_millis(delay_ms)).await;
                send(&link, 1, class, attempt, tokio::io::sink()).await;
                start.elapsed().as_secs_f64().round() as u32
            };
            let both = join_all([serve(ReaderClass::Background, 2, 0), serve(class, 1, 200)]);
            assert_eq!(dispatching(&link, both).await, expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_small_job_shares_the_link_evenly_with_a_large_one() {
        let replies: Vec<_> =
            (0..=20).map(|attempt| (attempt / 20, ReaderClass::Ordinary, attempt)).collect();
        assert_eq!(endings(&uplink(), &replies).await[19..], [21, 2]);
    }

    #[tokio::test(start_paused = true)]
    async fn an_old_attempt_cannot_keep_the_link_by_asking_again() {
        let mut replies = vec![(1, ReaderClass::Ordinary, 1); 10];
        replies.push((1, ReaderClass::Ordinary, 2));
        assert_eq!(endings(&uplink(), &replies).await[10], 3);
    }

    #[tokio::test(start_paused = true)]
    async fn a_table_upload_does_not_wait_behind_hundreds_of_pieces() {
        let (link, replies) = (uplink(), [(1, ReaderClass::Ordinary, 1); 200]);
        tokio::select! {
            biased;
            _ = endings(&link, &replies) => panic!("the pieces went first"),
            () = link.limiter.take(20_000) => assert!(link.limiter.bytes() < 50_000),
        }
    }
}
