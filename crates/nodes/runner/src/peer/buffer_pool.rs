//! A bound on the memory that peers can make us spend on their requests and our replies.
//!
//! A reply takes up memory until its reader has acknowledged it, so readers that ask and never read could exhaust ours.
//! Every buffer is therefore covered by a [`Reservation`], which a write carries into QUIC with it
//! ([`send_buffer`](super::send_buffer)). Three rules decide who gets one:
//!
//! - Each connection has a small quota of its own, enough to be sent two chunks at a time. So a reader is served
//!   whatever others do.
//! - Beyond that it borrows from one shared pool. Half of the pool goes to anybody. For a write, the other half goes
//!   only to a connection with *credit*: as many bytes as it has lately acknowledged. So fast readers keep their speed,
//!   and those that do not read get no more.
//! - If the pool runs short even so, [`connections`](super::connections) disconnects the peers that hold old
//!   reservations.
//!
//! QUIC's own send window cannot do this, since it is fixed for each connection. See journal/buffers.md.

use std::{
    collections::BTreeMap,
    sync::{
        Arc, Mutex,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use assay_commitment::CHUNK_BYTES;
use assay_fetch::params::ACKNOWLEDGEMENT_TIMEOUT;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::Instant,
};

/// One chunk, and the hashes before it.
pub const WRITE_BYTES_MIN: usize = CHUNK_BYTES + 2048;
/// With one write on the wire while the next is read, this is about 4 Mbit/s at a round trip of 50 ms.
const OWN_WRITE_BYTES: usize = 2 * WRITE_BYTES_MIN;
/// Two or three requests, with short queries.
const OWN_REQUEST_BYTES: usize = 10 << 10;
/// What a connection can take up without borrowing.
pub const OWN_BYTES: usize = OWN_WRITE_BYTES + OWN_REQUEST_BYTES;
/// A reservation that is older than this is overdue. It is short enough that a request which is waiting for memory gets
/// it before its reader times out.
const RESERVATION_TERM: Duration = Duration::from_secs(ACKNOWLEDGEMENT_TIMEOUT.as_secs() / 2);
/// More than any query or column needs, or a table of 3,000 pieces.
const SHORT_RESERVATION_BYTES_MAX: usize = 512 << 10;

/// The memory that all connections borrow from. Clones share it.
#[derive(Clone)]
pub struct BufferPool {
    free: Arc<Semaphore>,
    bytes: usize,
    /// A peer can announce a long frame and never send it. So only one long reservation waits for the pool at a time,
    /// and short ones overtake the rest.
    long_queue: Arc<tokio::sync::Mutex<()>>,
}

impl BufferPool {
    pub fn new(bytes: u64) -> Self {
        let bytes = bytes.min(Semaphore::MAX_PERMITS as u64) as usize;
        Self { free: Arc::new(Semaphore::new(bytes)), bytes, long_queue: Arc::default() }
    }

    /// The quota for a new connection.
    pub fn quota(&self) -> Arc<ConnectionQuota> {
        Arc::new(ConnectionQuota {
            pool: self.clone(),
            own_requests: Arc::new(Semaphore::new(OWN_REQUEST_BYTES)),
            own_writes: Arc::new(Semaphore::new(OWN_WRITE_BYTES)),
            queue: tokio::sync::Mutex::new(()),
            borrowed: Mutex::default(),
            earned_bytes: AtomicUsize::new(0),
        })
    }

    /// How many bytes should be freed by disconnecting peers: none until less than a quarter of the pool is free, and
    /// then enough to free half.
    pub fn shortfall(&self) -> usize {
        let free = self.free.available_permits();
        if free < self.bytes / 4 { self.bytes / 2 - free } else { 0 }
    }
}

/// One connection's own memory, and the record of what it has borrowed from the pool.
pub struct ConnectionQuota {
    pool: BufferPool,
    own_requests: Arc<Semaphore>,
    own_writes: Arc<Semaphore>,
    /// Only one of its requests waits for the pool at a time, so connections take turns.
    queue: tokio::sync::Mutex<()>,
    borrowed: Mutex<Borrowed>,
    /// The bytes of its writes that have lately been acknowledged. This is its credit.
    earned_bytes: AtomicUsize,
}

/// A connection's reservations from the pool.
#[derive(Default)]
struct Borrowed {
    bytes: usize,
    /// When each was made, oldest first.
    made_at: BTreeMap<u64, Instant>,
    count: u64,
}

impl ConnectionQuota {
    /// Reserves exactly this much, for a request or a frame, waiting if need be.
    pub async fn reserve(self: &Arc<Self>, bytes: usize) -> Reservation {
        let from_pool = async {
            let _first_in_line = self.queue.lock().await;
            let is_long = bytes > SHORT_RESERVATION_BYTES_MAX;
            let _first_long = if is_long { Some(self.pool.long_queue.lock().await) } else { None };
            acquire(&self.pool.free, bytes).await
        };
        tokio::select! {
            biased;
            own = acquire(&self.own_requests, bytes), if bytes <= OWN_REQUEST_BYTES => self.own(own),
            borrowed = from_pool => self.borrow(borrowed),
        }
    }

    /// Reserves memory for one write: as much as is wanted if that can be had at once, and at least
    /// [`WRITE_BYTES_MIN`].
    pub async fn reserve_write(self: &Arc<Self>, wanted: usize) -> Reservation {
        let own = || try_acquire(&self.own_writes, WRITE_BYTES_MIN).map(|own| self.own(own));
        let borrowed = || {
            let bytes = Some(wanted.min(self.credit())).filter(|&bytes| bytes >= WRITE_BYTES_MIN)?;
            try_acquire(&self.pool.free, bytes).map(|borrowed| self.borrow(borrowed))
        };
        let at_once =
            if wanted > WRITE_BYTES_MIN { borrowed().or_else(own) } else { own().or_else(borrowed) };
        let mut reservation = match at_once {
            Some(reservation) => reservation,
            None => self.own(acquire(&self.own_writes, WRITE_BYTES_MIN).await),
        };
        reservation.is_write = true;
        reservation
    }

    /// How many more bytes it may borrow for writes just now.
    fn credit(&self) -> usize {
        let unconditional = self.pool.free.available_permits().saturating_sub(self.pool.bytes / 2);
        let earned = self.earned_bytes.load(Relaxed).saturating_sub(self.borrowed.lock().unwrap().bytes);
        unconditional.max(earned)
    }

    fn own(self: &Arc<Self>, permit: OwnedSemaphorePermit) -> Reservation {
        Reservation { quota: self.clone(), permit, borrow_id: None, is_write: false }
    }

    fn borrow(self: &Arc<Self>, permit: OwnedSemaphorePermit) -> Reservation {
        let borrowed = &mut *self.borrowed.lock().unwrap();
        borrowed.bytes += permit.num_permits();
        borrowed.count += 1;
        borrowed.made_at.insert(borrowed.count, Instant::now());
        Reservation { quota: self.clone(), permit, borrow_id: Some(borrowed.count), is_write: false }
    }

    /// All that it has borrowed, if any of that is overdue.
    pub fn overdue_bytes(&self) -> usize {
        let borrowed = self.borrowed.lock().unwrap();
        let is_overdue =
            borrowed.made_at.values().next().is_some_and(|oldest| oldest.elapsed() > RESERVATION_TERM);
        if is_overdue { borrowed.bytes } else { 0 }
    }

    /// Halves its credit, so that only recent reading counts.
    pub fn decay_credit(&self) {
        self.earned_bytes.fetch_sub(self.earned_bytes.load(Relaxed) / 2, Relaxed);
    }
}

async fn acquire(from: &Arc<Semaphore>, bytes: usize) -> OwnedSemaphorePermit {
    from.clone().acquire_many_owned(permits(bytes)).await.expect("nobody closes it")
}

fn try_acquire(from: &Arc<Semaphore>, bytes: usize) -> Option<OwnedSemaphorePermit> {
    from.clone().try_acquire_many_owned(permits(bytes)).ok()
}

fn permits(bytes: usize) -> u32 {
    u32::try_from(bytes).expect("no reservation is for more than a few of the longest frame")
}

/// Memory that is set aside for one buffer, until this is dropped.
pub struct Reservation {
    quota: Arc<ConnectionQuota>,
    permit: OwnedSemaphorePermit,
    borrow_id: Option<u64>,
    is_write: bool,
}

impl Reservation {
    pub fn bytes(&self) -> usize {
        self.permit.num_permits()
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        if self.is_write {
            self.quota.earned_bytes.fetch_add(self.bytes(), Relaxed);
        }
        if let Some(borrow_id) = self.borrow_id {
            let mut borrowed = self.quota.borrowed.lock().unwrap();
            borrowed.bytes -= self.bytes();
            borrowed.made_at.remove(&borrow_id);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    const POOL_BYTES: usize = 8 << 20;
    const WANTED: usize = 128 << 10;

    /// All the memory for writes that the connection can get without waiting.
    fn reserve_all(quota: &Arc<ConnectionQuota>) -> Vec<Reservation> {
        std::iter::from_fn(|| tokio::task::unconstrained(quota.reserve_write(WANTED)).now_or_never())
            .collect()
    }

    fn bytes(reservations: &[Reservation]) -> usize {
        reservations.iter().map(Reservation::bytes).sum()
    }

    #[tokio::test(start_paused = true)]
    async fn peers_that_never_read_get_half_of_the_pool_and_a_reader_earns_credit_for_the_rest() {
        let pool = BufferPool::new(POOL_BYTES as u64);
        let held: Vec<_> = (0..100).flat_map(|_| reserve_all(&pool.quota())).collect();
        assert_eq!(bytes(&held), POOL_BYTES / 2 + 100 * OWN_WRITE_BYTES);
        assert_eq!(pool.shortfall(), 0, "nobody is disconnected just for reading slowly");

        let reader = pool.quota();
        let round_trips: Vec<_> = (0..8).map(|_| bytes(&reserve_all(&reader))).collect();
        assert!(round_trips[0] == OWN_WRITE_BYTES && round_trips[7] > 2 << 20, "{round_trips:?}");
        (0..10).for_each(|_| reader.decay_credit());
        assert_eq!(bytes(&reserve_all(&reader)), OWN_WRITE_BYTES);
    }

    #[tokio::test(start_paused = true)]
    async fn a_short_frame_does_not_wait_for_all_who_have_announced_long_ones() {
        let (pool, start) = (BufferPool::new(POOL_BYTES as u64), Instant::now());
        for quota in (0..100).map(|_| pool.quota()) {
            tokio::spawn(async move {
                let _reservation = quota.reserve(POOL_BYTES / 2).await;
                tokio::time::sleep(RESERVATION_TERM).await;
            });
        }
        tokio::time::sleep(RESERVATION_TERM / 2).await;
        pool.quota().reserve(WANTED).await;
        assert_eq!(start.elapsed(), RESERVATION_TERM);
    }

    #[tokio::test(start_paused = true)]
    async fn one_old_reservation_makes_a_connection_overdue_however_many_others_it_releases() {
        let quota = BufferPool::new(POOL_BYTES as u64).quota();
        let old = quota.reserve(WANTED).await;
        assert_eq!(quota.overdue_bytes(), 0);
        tokio::time::sleep(2 * RESERVATION_TERM).await;
        drop(quota.reserve(WANTED).await);
        let _new = quota.reserve(WANTED).await;
        assert_eq!(quota.overdue_bytes(), 2 * WANTED);
        drop(old);
        assert_eq!(quota.overdue_bytes(), 0);
    }
}
