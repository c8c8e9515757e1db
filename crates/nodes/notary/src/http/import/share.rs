//! What keeps one submitter from hogging the imports: it gets one turn, and loses it if it does not read its news.

use std::{
    collections::BTreeSet,
    sync::{Arc, Mutex},
    time::Duration,
};

use assay_api::{Cause, Problem};
use tokio::time::{Instant, timeout};

use crate::error::Error;

/// Each import uses every core, and with the largest parts up to 3 GB of memory.
const AT_ONCE_MAX: usize = 2;
/// The longest wait for a client, once the network's buffers are full of its news.
const PATIENCE_MAX: Duration = Duration::from_secs(60);
/// A storage acknowledgement is a line of about 400 bytes, so a client needs 32 kbit/s.
const PATIENCE_PER_ACK: Duration = Duration::from_millis(100);

/// The submitters whose imports are under way.
#[derive(Clone, Default)]
pub struct Turns(Arc<Mutex<BTreeSet<String>>>);

pub struct Turn {
    turns: Turns,
    submitter: String,
}

impl Turns {
    pub fn take(&self, submitter: String) -> Result<Turn, Problem> {
        let mut taken = self.0.lock().unwrap();
        if taken.len() == AT_ONCE_MAX {
            return Err(Cause::Unavailable.because("this notary is busy with other imports"));
        }
        if !taken.insert(submitter.clone()) {
            return Err(Cause::Unavailable.because("this notary is busy with another import of yours"));
        }
        Ok(Turn { turns: self.clone(), submitter })
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.turns.0.lock().unwrap().remove(&self.submitter);
    }
}

/// How much longer a client may keep its import waiting. A limit on each wait alone would let it read by the drop.
pub struct Patience(Duration);

impl Patience {
    pub fn new() -> Self {
        Self(PATIENCE_MAX)
    }

    pub async fn wait_for(&mut self, ack_taken: impl Future) -> Result<(), Error> {
        let (began, allowed) = (Instant::now(), PATIENCE_MAX.min(self.0 + PATIENCE_PER_ACK));
        let unread = |_| Error::Local("the import's news was read too slowly".into());
        timeout(allowed, ack_taken).await.map_err(unread)?;
        self.0 = allowed.saturating_sub(began.elapsed());
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    async fn is_borne_with(waits_ms: impl IntoIterator<Item = u64>) -> bool {
        let mut patience = Patience::new();
        for wait in waits_ms {
            if patience.wait_for(sleep(Duration::from_millis(wait))).await.is_err() {
                return false;
            }
        }
        true
    }

    #[tokio::test(start_paused = true)]
    async fn an_import_ends_if_its_news_is_read_never_or_by_the_drop_but_not_on_a_slow_line() {
        assert!(!is_borne_with([0; 10_000].into_iter().chain([100_000])).await);
        assert!(!is_borne_with([1000; 100]).await);
        assert!(is_borne_with([80; 10_000].into_iter().chain([50_000])).await);
    }
}
