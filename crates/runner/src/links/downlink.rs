//! A runner's downlink, shared evenly among the transfers that are delivering.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use assay_net::Limiter;
use tokio::sync::Mutex;

/// The default has no limit.
#[derive(Default)]
pub struct Downlink {
    /// All but pieces use it directly.
    pub limiter: Limiter,
    /// Pieces queue here first, and together take the turn of one stream, so that peers' requests overtake them.
    pieces: Mutex<()>,
    transfers: AtomicUsize,
}

impl From<Limiter> for Downlink {
    fn from(limiter: Limiter) -> Self {
        Self { limiter, ..Self::default() }
    }
}

impl Downlink {
    /// Counts a transfer as delivering, for as long as the result lives.
    pub fn share(&self) -> Share<'_> {
        self.transfers.fetch_add(1, Relaxed);
        Share(self)
    }

    /// How busy the link is, for a plan that weighs one more request.
    pub fn load(&self) -> assay_fetch::Downlink {
        let (bytes_per_second, transfers) = (self.limiter.bytes_per_second(), self.transfers.load(Relaxed));
        assay_fetch::Downlink { bytes_per_second, transfers }
    }
}

/// One delivering transfer's use of the downlink.
pub struct Share<'a>(&'a Downlink);

impl Share<'_> {
    /// Waits until the limit allows for bytes that have been read. Others wait meanwhile, so they should be few.
    pub async fn pay(&self, bytes: usize) {
        let Downlink { limiter, pieces, .. } = self.0;
        let _turn = if limiter.bytes_per_second().is_some() { Some(pieces.lock().await) } else { None };
        limiter.take(bytes).await;
    }
}

impl Drop for Share<'_> {
    fn drop(&mut self) {
        self.0.transfers.fetch_sub(1, Relaxed);
    }
}
