//! The memory that answers take up, from the first byte of a request until its reader has acknowledged the last.
//!
//! Every connection has a little memory of its own, which is enough to answer an ordinary request two chunks at a
//! time. So whatever others do, a reader is served. All beyond that is borrowed from one pool, and a loan for a write
//! goes into QUIC with the bytes ([`send_buffer`](super::send_buffer)).
//!
//! Half of the pool is lent for the asking. After that, a connection may borrow for writes only as much as it has
//! lately repaid, so those who read go on at full speed, and a slow line builds no long queue. If the pool runs short
//! even so, [`connections`](super::connections) cuts off those who sit on old loans.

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
/// A request that waits for room must get it in time to be acknowledged.
const LOAN_TERM: Duration = Duration::from_secs(ACKNOWLEDGEMENT_TIMEOUT.as_secs() / 2);
/// Above the room for any query or column, and for a table of 3,000 pieces.
const SHORT_LOAN_BYTES_MAX: usize = 512 << 10;

/// Clones share the pool.
#[derive(Clone)]
pub struct Budget {
    free: Arc<Semaphore>,
    bytes: usize,
    /// To announce a long frame costs nothing, so only one waits for the pool at a time, and short ones pass the rest.
    long_queue: Arc<tokio::sync::Mutex<()>>,
}

impl Budget {
    pub fn new(bytes: u64) -> Self {
        let bytes = bytes.min(Semaphore::MAX_PERMITS as u64) as usize;
        Self { free: Arc::new(Semaphore::new(bytes)), bytes, long_queue: Arc::default() }
    }

    pub fn account(&self) -> Arc<Account> {
        Arc::new(Account {
            budget: self.clone(),
            own_requests: Arc::new(Semaphore::new(OWN_REQUEST_BYTES)),
            own_writes: Arc::new(Semaphore::new(OWN_WRITE_BYTES)),
            queue: tokio::sync::Mutex::new(()),
            debts: Mutex::default(),
            standing: AtomicUsize::new(0),
        })
    }

    /// What should be called in. Once less than a quarter is free, it is enough to free a half.
    pub fn shortfall(&self) -> usize {
        let free = self.free.available_permits();
        if free < self.bytes / 4 { self.bytes / 2 - free } else { 0 }
    }
}

/// One connection's share.
pub struct Account {
    budget: Budget,
    own_requests: Arc<Semaphore>,
    own_writes: Arc<Semaphore>,
    /// Only one of its requests waits for the pool at a time, so connections take turns.
    queue: tokio::sync::Mutex<()>,
    debts: Mutex<Debts>,
    /// What it has lately repaid of its writes.
    standing: AtomicUsize,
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

    /// Room for one write: as much as is wanted if that can be had at once, and at least [`WRITE_BYTES_MIN`].
    pub async fn reserve_write(self: &Arc<Self>, wanted: usize) -> Loan {
        let own = || try_acquire(&self.own_writes, WRITE_BYTES_MIN).map(|own| self.own(own));
        let borrowed = || {
            let bytes = Some(wanted.min(self.credit())).filter(|&bytes| bytes >= WRITE_BYTES_MIN)?;
            try_acquire(&self.budget.free, bytes).map(|borrowed| self.borrow(borrowed))
        };
        let at_once =
            if wanted > WRITE_BYTES_MIN { borrowed().or_else(own) } else { own().or_else(borrowed) };
        let mut loan = match at_once {
            Some(loan) => loan,
            None => self.own(acquire(&self.own_writes, WRITE_BYTES_MIN).await),
        };
        loan.is_write = true;
        loan
    }

    fn credit(&self) -> usize {
        let for_the_asking = self.budget.free.available_permits().saturating_sub(self.budget.bytes / 2);
        let earned = self.standing.load(Relaxed).saturating_sub(self.debts.lock().unwrap().bytes);
        for_the_asking.max(earned)
    }

    fn own(self: &Arc<Self>, permit: OwnedSemaphorePermit) -> Loan {
        Loan { account: self.clone(), permit, debt: None, is_write: false }
    }

    fn borrow(self: &Arc<Self>, permit: OwnedSemaphorePermit) -> Loan {
        let debts = &mut *self.debts.lock().unwrap();
        debts.bytes += permit.num_permits();
        debts.count += 1;
        debts.dates.insert(debts.count, Instant::now());
        Loan { account: self.clone(), permit, debt: Some(debts.count), is_write: false }
    }

    /// All that it has borrowed, if any of that is overdue.
    pub fn overdue_bytes(&self) -> usize {
        let debts = self.debts.lock().unwrap();
        let is_overdue = debts.dates.values().next().is_some_and(|oldest| oldest.elapsed() > LOAN_TERM);
        if is_overdue { debts.bytes } else { 0 }
    }

    /// Forgets half of what it has repaid.
    pub fn age(&self) {
        self.standing.fetch_sub(self.standing.load(Relaxed) / 2, Relaxed);
    }
}

async fn acquire(from: &Arc<Semaphore>, bytes: usize) -> OwnedSemaphorePermit {
    from.clone().acquire_many_owned(permits(bytes)).await.expect("nobody closes it")
}

fn try_acquire(from: &Arc<Semaphore>, bytes: usize) -> Option<OwnedSemaphorePermit> {
    from.clone().try_acquire_many_owned(permits(bytes)).ok()
}

fn permits(bytes: usize) -> u32 {
    u32::try_from(bytes).expect("no loan is for more than a few of the longest frame")
}

/// Dropping it repays it.
pub struct Loan {
    account: Arc<Account>,
    permit: OwnedSemaphorePermit,
    debt: Option<u64>,
    is_write: bool,
}

impl Loan {
    pub fn bytes(&self) -> usize {
        self.permit.num_permits()
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        if self.is_write {
            self.account.standing.fetch_add(self.bytes(), Relaxed);
        }
        if let Some(debt) = self.debt {
            let mut debts = self.account.debts.lock().unwrap();
            debts.bytes -= self.bytes();
            debts.dates.remove(&debt);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    const POOL_BYTES: usize = 8 << 20;
    const WANTED: usize = 128 << 10;

    /// All the room for writes that the account can get without waiting.
    fn hoard(account: &Arc<Account>) -> Vec<Loan> {
        std::iter::from_fn(|| tokio::task::unconstrained(account.reserve_write(WANTED)).now_or_never())
            .collect()
    }

    fn bytes(loans: &[Loan]) -> usize {
        loans.iter().map(Loan::bytes).sum()
    }

    #[tokio::test(start_paused = true)]
    async fn hoarders_get_half_of_the_pool_and_a_reader_earns_its_way_into_the_rest() {
        let budget = Budget::new(POOL_BYTES as u64);
        let hoards: Vec<_> = (0..100).flat_map(|_| hoard(&budget.account())).collect();
        assert_eq!(bytes(&hoards), POOL_BYTES / 2 + 100 * OWN_WRITE_BYTES);
        assert_eq!(budget.shortfall(), 0, "to read slowly is no offence");

        let reader = budget.account();
        let round_trips: Vec<_> = (0..8).map(|_| bytes(&hoard(&reader))).collect();
        assert!(round_trips[0] == OWN_WRITE_BYTES && round_trips[7] > 2 << 20, "{round_trips:?}");
        (0..10).for_each(|_| reader.age());
        assert_eq!(bytes(&hoard(&reader)), OWN_WRITE_BYTES);
    }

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
