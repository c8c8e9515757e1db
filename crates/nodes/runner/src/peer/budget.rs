//! The memory that peers take up: QUIC's send windows, and the requests that we have decoded.
//!
//! QUIC holds at most one send window for a connection, and iroh cannot change that window after the handshake. So the
//! bound on all of them is a number of *slots*: a connection is sent a long reply only while it has one. When others
//! wait, a connection that has accepted nothing for a while is closed. A short reply needs no slot.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, Weak},
    time::Duration,
};

use assay_commitment::CHUNK_BYTES;
use assay_fetch::params::ACKNOWLEDGEMENT_TIMEOUT;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::Instant,
};

/// The most that is encoded at a time.
pub const WRITE_BYTES: usize = 64 << 10;
/// One chunk, and the hashes before it.
pub const WRITE_BYTES_MIN: usize = CHUNK_BYTES + 2048;
/// With one write on the wire while the next is read, this is about 4 Mbit/s at a round trip of 50 ms.
const OWN_WRITE_BYTES: usize = 2 * WRITE_BYTES_MIN;
/// Two or three requests, with short queries.
const OWN_REQUEST_BYTES: usize = 10 << 10;
/// What a connection can take up without borrowing.
pub const OWN_BYTES: usize = OWN_WRITE_BYTES + OWN_REQUEST_BYTES;
/// A request that waits for room must get it in time to be acknowledged.
const LOAN_TERM: Duration = Duration::from_secs(ACKNOWLEDGEMENT_TIMEOUT.as_secs() / 2);
/// Above the room for any query or column, and for a table of 3,000 pieces.
const SHORT_LOAN_BYTES_MAX: usize = 512 << 10;

pub struct Budget {
    free: Arc<Semaphore>,
    bytes: usize,
    slots: Arc<Semaphore>,
    /// Each connection that waits for a slot holds a clone.
    slot_waiters: Arc<()>,
    /// To announce a long frame costs nothing, so only one waits for the pool at a time, and short ones pass the rest.
    long_queue: Arc<tokio::sync::Mutex<()>>,
}

impl Budget {
    pub fn new(bytes: u64) -> Arc<Self> {
        let bytes = bytes.min(Semaphore::MAX_PERMITS as u64) as usize;
        let slots =
            Arc::new(Semaphore::new(bytes / (assay_net::send_window_bytes() as usize + 2 * WRITE_BYTES)));
        Self {
            slots,
            slot_waiters: Arc::default(),
            free: Arc::new(Semaphore::new(bytes)),
            bytes,
            long_queue: Arc::default(),
        }
        .into()
    }

    pub fn account(self: &Arc<Self>) -> Arc<Account> {
        Arc::new(Account {
            budget: self.clone(),
            own_requests: Arc::new(Semaphore::new(OWN_REQUEST_BYTES)),
            own_writes: Arc::new(Semaphore::new(OWN_WRITE_BYTES)),
            queue: tokio::sync::Mutex::new(()),
            debts: Mutex::default(),
            slot_queue: Default::default(),
            slot: Mutex::new((Weak::new(), Instant::now())),
            write_buffers: Arc::new(Semaphore::new(2)),
        })
    }

    /// How many connections are waiting for a slot.
    pub fn slots_wanted(&self) -> usize {
        Arc::strong_count(&self.slot_waiters).saturating_sub(1)
    }

    /// What should be called in. Once less than a quarter is free, it is enough to free a half.
    pub fn shortfall(&self) -> usize {
        let free = self.free.available_permits();
        if free < self.bytes / 4 { self.bytes / 2 - free } else { 0 }
    }
}

/// One connection's share.
pub struct Account {
    budget: Arc<Budget>,
    own_requests: Arc<Semaphore>,
    own_writes: Arc<Semaphore>,
    /// Only one of its requests waits for the pool at a time, so connections take turns.
    queue: tokio::sync::Mutex<()>,
    debts: Mutex<Debts>,
    slot_queue: tokio::sync::Mutex<()>,
    /// Its slot, which its replies share, and when QUIC last took a write.
    slot: Mutex<(Weak<OwnedSemaphorePermit>, Instant)>,
    write_buffers: Arc<Semaphore>,
}

/// Loans from the pool.
#[derive(Default)]
struct Debts {
    bytes: usize,
    /// When each was made, oldest first.
    dates: BTreeMap<u64, Instant>,
    count: u64,
}

impl Account {
    /// Room for a request or a frame, which cannot make do with less.
    pub async fn reserve(self: &Arc<Self>, bytes: usize) -> Loan {
        let from_pool = async {
            let _turn = self.queue.lock().await;
            let is_long = bytes > SHORT_LOAN_BYTES_MAX;
            let _long_turn = if is_long { Some(self.budget.long_queue.lock().await) } else { None };
            acquire(&self.budget.free, bytes).await
        };
        tokio::select! {
            biased;
            own = acquire(&self.own_requests, bytes), if bytes <= OWN_REQUEST_BYTES => self.own(own),
            borrowed = from_pool => self.borrow(borrowed),
        }
    }

    /// Waits until this connection may be sent a reply of this size. Keep the result until the reader has it all.
    pub async fn open_window(&self, reply_bytes: u64) -> Arc<OwnedSemaphorePermit> {
        if reply_bytes <= OWN_WRITE_BYTES as u64 {
            return Arc::new(acquire(&self.own_writes, reply_bytes.max(1) as usize).await);
        }
        let _turn = self.slot_queue.lock().await;
        if let Some(slot) = self.slot.lock().unwrap().0.upgrade() {
            return slot;
        }
        let _waiting = self.budget.slot_waiters.clone();
        let slot = Arc::new(acquire(&self.budget.slots, 1).await);
        *self.slot.lock().unwrap() = (Arc::downgrade(&slot), Instant::now());
        slot
    }

    /// One of the connection's two buffers for encoding pieces.
    pub async fn write_buffer(&self) -> OwnedSemaphorePermit {
        acquire(&self.write_buffers, 1).await
    }

    /// QUIC has taken a write.
    pub fn note_progress(&self) {
        self.slot.lock().unwrap().1 = Instant::now();
    }

    /// Whether it has a slot, and has lately made no use of it.
    pub fn is_stalled(&self) -> bool {
        let (slot, progressed) = &*self.slot.lock().unwrap();
        slot.strong_count() > 0 && progressed.elapsed() > LOAN_TERM
    }

    fn own(self: &Arc<Self>, permit: OwnedSemaphorePermit) -> Loan {
        Loan { account: self.clone(), permit, debt: None }
    }

    fn borrow(self: &Arc<Self>, permit: OwnedSemaphorePermit) -> Loan {
        let debts = &mut *self.debts.lock().unwrap();
        debts.bytes += permit.num_permits();
        debts.count += 1;
        debts.dates.insert(debts.count, Instant::now());
        Loan { account: self.clone(), permit, debt: Some(debts.count) }
    }

    /// All that it has borrowed, if any of that is overdue.
    pub fn overdue_bytes(&self) -> usize {
        let debts = self.debts.lock().unwrap();
        let is_overdue = debts.dates.values().next().is_some_and(|oldest| oldest.elapsed() > LOAN_TERM);
        if is_overdue { debts.bytes } else { 0 }
    }
}

async fn acquire(from: &Arc<Semaphore>, bytes: usize) -> OwnedSemaphorePermit {
    from.clone().acquire_many_owned(permits(bytes)).await.expect("nobody closes it")
}

fn permits(bytes: usize) -> u32 {
    u32::try_from(bytes).expect("no loan is for more than a few of the longest frame")
}

/// Dropping it repays it.
pub struct Loan {
    account: Arc<Account>,
    permit: OwnedSemaphorePermit,
    debt: Option<u64>,
}

impl Loan {
    pub fn bytes(&self) -> usize {
        self.permit.num_permits()
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        if let Some(debt) = self.debt {
            let mut debts = self.account.debts.lock().unwrap();
            debts.bytes -= self.bytes();
            debts.dates.remove(&debt);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const POOL_BYTES: usize = 8 << 20;
    const WANTED: usize = 128 << 10;

    #[tokio::test(start_paused = true)]
    async fn a_short_frame_does_not_wait_for_all_who_have_announced_long_ones() {
        let (budget, start) = (Budget::new(POOL_BYTES as u64), Instant::now());
        for account in (0..100).map(|_| budget.account()) {
            tokio::spawn(async move {
                let _room = account.reserve(POOL_BYTES / 2).await;
                tokio::time::sleep(LOAN_TERM).await;
            });
        }
        tokio::time::sleep(LOAN_TERM / 2).await;
        budget.account().reserve(WANTED).await;
        assert_eq!(start.elapsed(), LOAN_TERM);
    }

    #[tokio::test(start_paused = true)]
    async fn one_old_loan_makes_an_account_overdue_however_many_others_it_repays() {
        let account = Budget::new(POOL_BYTES as u64).account();
        let old = account.reserve(WANTED).await;
        assert_eq!(account.overdue_bytes(), 0);
        tokio::time::sleep(2 * LOAN_TERM).await;
        drop(account.reserve(WANTED).await);
        let _new = account.reserve(WANTED).await;
        assert_eq!(account.overdue_bytes(), 2 * WANTED);
        drop(old);
        assert_eq!(account.overdue_bytes(), 0);
    }
}
