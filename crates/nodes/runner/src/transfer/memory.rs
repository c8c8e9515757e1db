//! A bound on the memory that readers can make a holder spend, which no reader can use to keep another out.
//!
//! Each connection has enough of its own for one request and one small buffer, so it is served whatever others do.
//! Anything more is borrowed from one pool. Readers that ask and never read can empty the pool, and then everybody is
//! merely slower. See journal/transfers.md.

use std::sync::Arc;

use assay_commitment::CHUNK_BYTES;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::QUERY_BYTES_MAX;

/// The state of the task that answers a request.
const REQUEST_BYTES: usize = 4 << 10;
/// A buffer of its own holds two chunks and their hashes.
const SMALL_BUFFER_BYTES: usize = 2 * (CHUNK_BYTES + 2048);
/// A borrowed buffer fills 50 Mbit/s at a round trip of 80 ms, and saves most trips to the thread that reads the disk.
const LARGE_BUFFER_BYTES: usize = 512 << 10;

/// The memory that all connections borrow from. Clones share it.
#[derive(Clone)]
pub(crate) struct MemoryPool(Arc<Semaphore>);

impl MemoryPool {
    pub fn new(bytes: u64) -> Self {
        Self(Arc::new(Semaphore::new(bytes.min(Semaphore::MAX_PERMITS as u64) as usize)))
    }

    pub fn quota(&self) -> Quota {
        Quota {
            pool: self.0.clone(),
            requests: Arc::new(Semaphore::new(REQUEST_BYTES + QUERY_BYTES_MAX)),
            buffer: Arc::new(Semaphore::new(SMALL_BUFFER_BYTES)),
        }
    }
}

/// One connection's own memory, and its access to the pool. Clones share it.
#[derive(Clone)]
pub struct Quota {
    pool: Arc<Semaphore>,
    requests: Arc<Semaphore>,
    buffer: Arc<Semaphore>,
}

/// Memory that is set aside until this is dropped.
pub struct Reservation(OwnedSemaphorePermit);

impl Reservation {
    /// How much it is.
    pub fn bytes(&self) -> usize {
        self.0.num_permits()
    }
}

impl Quota {
    /// Reserves the memory of a request, whose list of pieces takes this much.
    pub(super) async fn for_request(&self, list_bytes: usize) -> Reservation {
        let bytes = REQUEST_BYTES + list_bytes.min(QUERY_BYTES_MAX);
        tokio::select! {
            biased;
            own = acquire(&self.requests, bytes) => own,
            borrowed = acquire(&self.pool, bytes) => borrowed,
        }
    }

    /// Reserves a buffer for a reply of this length: a large one if the pool has it now, or else the connection's own.
    pub(super) async fn for_reply(&self, reply_bytes: u64) -> Reservation {
        let wanted = reply_bytes.saturating_add(SMALL_BUFFER_BYTES as u64).min(LARGE_BUFFER_BYTES as u64);
        match self.pool.clone().try_acquire_many_owned(wanted as u32) {
            Ok(borrowed) => Reservation(borrowed),
            Err(_) => acquire(&self.buffer, SMALL_BUFFER_BYTES).await,
        }
    }
}

async fn acquire(from: &Arc<Semaphore>, bytes: usize) -> Reservation {
    Reservation(from.clone().acquire_many_owned(bytes as u32).await.expect("nobody closes it"))
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_connection_that_empties_the_pool_gets_no_more_and_others_still_have_their_own() {
        let pool = MemoryPool::new(4 * LARGE_BUFFER_BYTES as u64);
        let (greedy, other) = (pool.quota(), pool.quota());
        let held: Vec<_> =
            std::iter::from_fn(|| greedy.for_reply(u64::MAX).now_or_never()).take(99).collect();
        assert_eq!(
            held.iter().map(Reservation::bytes).sum::<usize>(),
            4 * LARGE_BUFFER_BYTES + SMALL_BUFFER_BYTES
        );
        assert!(other.for_request(QUERY_BYTES_MAX).now_or_never().is_some());
        assert_eq!(other.for_reply(u64::MAX).now_or_never().unwrap().bytes(), SMALL_BUFFER_BYTES);
    }
}
