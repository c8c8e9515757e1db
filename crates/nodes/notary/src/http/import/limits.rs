//! Limits that keep one submitter from monopolising imports. Each submitter may run one at a time, and it is ended if its
//! client stops reading the updates. Those who find no free slot take turns.

use std::{
    collections::BTreeSet,
    sync::{Arc, Mutex},
    time::Duration,
};

use assay_api::{Cause, Problem, notary::BUSY};
use tokio::time::{Instant, timeout};

use crate::error::Error;

/// Each import uses every core, and with the largest parts up to 3 GB of memory.
pub const AT_ONCE_MAX: usize = 2;
/// The longest wait for a client, once the network's buffers are full of updates that it has not read.
const WAIT_MAX: Duration = Duration::from_secs(60);
/// A storage acknowledgement is a line of about 400 bytes, so a client needs 32 kbit/s.
const WAIT_PER_ACK: Duration = Duration::from_millis(100);

/// A client that waits for its turn asks again every few seconds.
const PLACE_KEPT_FOR: Duration = Duration::from_secs(20);

/// The submitters whose imports are under way, and those who wait for their turn.
#[derive(Clone, Default)]
pub struct ImportSlots(Arc<Mutex<Turns>>);

#[derive(Default)]
struct Turns {
    running: BTreeSet<String>,
    /// In the order in which they were first refused, each with the time at which it last asked.
    waiting: Vec<(String, Instant)>,
}

/// One submitter's right to run an import. Dropping it frees the slot.
pub struct ImportSlot {
    slots: ImportSlots,
    submitter: String,
}

impl ImportSlots {
    pub fn take(&self, submitter: String) -> Result<ImportSlot, Problem> {
        let Turns { running, waiting } = &mut *self.0.lock().unwrap();
        if running.contains(&submitter) {
            return Err(Cause::Unavailable.because(format!("{BUSY} another import of yours")));
        }
        waiting.retain(|(_, asked)| asked.elapsed() < PLACE_KEPT_FOR);
        let place = waiting.iter().position(|(name, _)| *name == submitter).unwrap_or(waiting.len());
        waiting.retain(|(name, _)| *name != submitter);
        if running.len() + place >= AT_ONCE_MAX {
            waiting.insert(place, (submitter, Instant::now()));
            return Err(Cause::Unavailable.because(format!("{BUSY} other imports")));
        }
        running.insert(submitter.clone());
        Ok(ImportSlot { slots: self.clone(), submitter })
    }
}

impl Drop for ImportSlot {
    fn drop(&mut self) {
        self.slots.0.lock().unwrap().running.remove(&self.submitter);
    }
}

/// How much longer a client may keep its import waiting. Each update that it reads earns a little more. With only a limit
/// on each wait, a client could keep its slot for ever by reading very slowly.
pub struct WaitBudget(Duration);

impl WaitBudget {
    pub fn new() -> Self {
        Self(WAIT_MAX)
    }

    pub async fn wait_for(&mut self, ack_taken: impl Future) -> Result<(), Error> {
        let (began, allowed) = (Instant::now(), WAIT_MAX.min(self.0 + WAIT_PER_ACK));
        let unread = |_| Error::Local("the import's updates were read too slowly".into());
        timeout(allowed, ack_taken).await.map_err(unread)?;
        self.0 = allowed.saturating_sub(began.elapsed());
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    async fn is_tolerated(waits_ms: impl IntoIterator<Item = u64>) -> bool {
        let mut wait_budget = WaitBudget::new();
        for wait in waits_ms {
            if wait_budget.wait_for(sleep(Duration::from_millis(wait))).await.is_err() {
                return false;
            }
        }
        true
    }

    /// Expected to fail: an import that gave way would begin again from its first byte, so none is made to.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "the third has waited for an hour")]
    async fn two_slow_imports_do_not_keep_a_third_waiting() {
        let slots = ImportSlots::default();
        let _held = ["eve", "mallory"].map(|name| slots.take(name.into()).ok().unwrap());
        let began = Instant::now();
        while slots.take("ada".into()).is_err() {
            assert!(began.elapsed() < Duration::from_secs(3600), "the third has waited for an hour");
            sleep(PLACE_KEPT_FOR / 2).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn two_submitters_cannot_keep_a_third_from_its_turn_and_one_who_has_left_keeps_nobody() {
        let slots = ImportSlots::default();
        let take = |name: &str| slots.take(name.into()).ok();
        let (eves, _mallorys) = (take("eve").unwrap(), take("mallory").unwrap());
        for _ in 0..10 {
            assert!(take("ada").is_none());
            sleep(PLACE_KEPT_FOR / 2).await;
        }
        drop(eves);
        assert!(take("eve").is_none() && take("ada").is_some());
        assert!(take("bob").is_none());
        sleep(PLACE_KEPT_FOR).await;
        assert!(take("bob").is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn an_import_ends_if_its_updates_are_read_never_or_very_slowly_but_not_on_a_slow_line() {
        assert!(!is_tolerated([0; 10_000].into_iter().chain([100_000])).await);
        assert!(!is_tolerated([1000; 100]).await);
        assert!(is_tolerated([80; 10_000].into_iter().chain([50_000])).await);
    }
}
