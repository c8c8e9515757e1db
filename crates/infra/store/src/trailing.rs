//! The copies beyond the quorum, which finish after their save has returned.
//!
//! Only the writer knows of them, so until they have ended it must not confirm that every object has all its copies.

use std::{collections::BTreeMap, sync::Arc};

use futures::future::BoxFuture;
use tokio::{
    sync::{Semaphore, watch},
    time::{Instant, timeout},
};

use crate::params::TRAILING_LATE_AFTER;

/// This bounds their memory. Beyond it they are dropped, and the slow notary repairs itself later.
const KIB_MAX: u32 = 256 << 10;
/// What one counts for at the least, so that there are at most 1,024.
const KIB_MIN: u32 = 256;

pub(crate) struct TrailingCopies {
    room_kib: Arc<Semaphore>,
    running: watch::Sender<Running>,
}

#[derive(Default)]
struct Running {
    /// When each began, by its number.
    began: BTreeMap<u64, Instant>,
    next_number: u64,
}

impl TrailingCopies {
    pub fn new() -> Self {
        Self { room_kib: Arc::new(Semaphore::new(KIB_MAX as usize)), running: Default::default() }
    }

    /// Lets the writes of an object of this size finish in the background, if there is room.
    pub fn spawn(&self, bytes: u64, writes: BoxFuture<'static, ()>) {
        let kib = (bytes >> 10).clamp(KIB_MIN.into(), (KIB_MAX / 4).into());
        let Ok(room) = self.room_kib.clone().try_acquire_many_owned(kib as u32) else { return };
        let (running, mut number) = (self.running.clone(), 0);
        running.send_modify(|running| {
            number = running.next_number;
            running.next_number += 1;
            running.began.insert(number, Instant::now());
        });
        tokio::spawn(async move {
            writes.await;
            running.send_modify(|running| _ = running.began.remove(&number));
            drop(room);
        });
    }

    pub fn is_any_late(&self) -> bool {
        self.running
            .borrow()
            .began
            .values()
            .next()
            .is_some_and(|began| began.elapsed() >= TRAILING_LATE_AFTER)
    }

    /// Waits until each that is under way now has ended, or is late.
    pub async fn until_ended_or_late(&self) {
        let mut running = self.running.subscribe();
        let next_number = running.borrow().next_number;
        let have_ended = |running: &Running| running.began.range(..next_number).next().is_none();
        timeout(TRAILING_LATE_AFTER, running.wait_for(have_ended)).await.ok();
    }
}
