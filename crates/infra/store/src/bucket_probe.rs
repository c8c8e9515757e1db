//! Detecting that this notary alone cannot reach the bucket, so that it withdraws from service.
//!
//! A silent bucket may also be down for all, or lie behind a line that uploads have filled, and then a withdrawal would only throw work
//! away. So a notary withdraws only if another, which the bucket has answered promptly all the while, says so promptly. A full line
//! between us and the bucket usually also lies between us and that notary, or between that notary and the bucket.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use assay_https::Postcard;
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

use crate::{
    Store,
    params::{BUCKET_PROBE_ROUND, BUCKET_SILENCE_MAX},
};

/// Where a notary asks another whether the bucket answers it promptly.
pub(crate) const REACHES_BUCKET: &str = "/store/reaches-bucket";
/// So many rounds with no answer make a cut. Rounds are counted, and not seconds, so that a pause of this process makes none.
const ROUNDS: u32 = 8;

/// What the probes of the bucket have shown.
#[derive(Default)]
pub(crate) struct BucketProbe {
    /// Whether each of the last [`ROUNDS`] probes was answered promptly.
    is_prompt: AtomicBool,
    /// It lasts until a probe is answered.
    pub is_cut_off: AtomicBool,
}

impl Store {
    /// It returns at once unless other notaries share a bucket with this one.
    pub(crate) async fn keep_probing_bucket(&self) {
        let (mut probes, mut silent_rounds, mut prompt_rounds) = (FuturesUnordered::new(), 0u32, 0u32);
        while !self.takers.others.is_empty() {
            let (end, mut is_answered, mut is_prompt) = (Instant::now() + BUCKET_PROBE_ROUND, false, false);
            // Earlier probes go on, since on a full line their answers are only late.
            probes.push(async move {
                (end, timeout(BUCKET_SILENCE_MAX, self.volume.is_stamped()).await == Ok(true))
            });
            while let Ok(Some((its_end, has_succeeded))) = timeout_at(end, probes.next()).await {
                is_answered |= has_succeeded;
                is_prompt |= has_succeeded && its_end == end;
            }
            silent_rounds = if is_answered { 0 } else { silent_rounds.saturating_add(1) };
            prompt_rounds = if is_prompt { prompt_rounds.saturating_add(1) } else { 0 };
            self.bucket.is_prompt.store(prompt_rounds >= ROUNDS, Relaxed);
            let is_cut_off = silent_rounds >= ROUNDS
                && (self.bucket.is_cut_off.load(Relaxed) || self.another_reaches_bucket().await);
            self.bucket.is_cut_off.store(is_cut_off, Relaxed);
            sleep_until(end).await;
        }
    }

    async fn another_reaches_bucket(&self) -> bool {
        let asks = self.takers.others.iter().map(|(notary, client)| async {
            matches!(
                timeout(BUCKET_PROBE_ROUND, client.call(&notary.peer, REACHES_BUCKET, &(), 1)).await,
                Ok(Ok(true))
            )
        });
        join_all(asks).await.contains(&true)
    }

    /// The answer to [`REACHES_BUCKET`]. A notary that has withdrawn can take nobody's work over.
    pub(crate) fn reaches_bucket(&self) -> Postcard<bool> {
        Postcard(self.bucket.is_prompt.load(Relaxed) && self.withdrawal().is_none())
    }
}
