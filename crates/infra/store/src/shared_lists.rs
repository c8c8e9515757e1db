//! One listing of a job's folder for all the notaries that ask at about the same time.
//!
//! Whatever makes one notary survey makes all of them do so, and each would have every folder listed. An answer is never stale:
//! it comes from a listing that began after the question.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, Weak},
};

use assay_dataflow::JobId;
use tokio::time::{Instant, sleep_until};

use crate::{Error, object::Objects, params::LISTING_REST_MAX};

/// The next listing waits this many times as long as the last one took, and its askers gather meanwhile.
const REST_FACTOR: u32 = 20;

type LastListing = tokio::sync::Mutex<Option<Listed>>;

struct Listed {
    began: Instant,
    next_at: Instant,
    objects: Result<Arc<Objects>, Error>,
}

/// The jobs that are being listed, or have just been.
#[derive(Default)]
pub(crate) struct SharedLists(Mutex<BTreeMap<JobId, Weak<LastListing>>>);

impl SharedLists {
    /// The outcome of `list`, or of another caller's.
    pub async fn get(
        &self,
        job: JobId,
        list: impl Future<Output = Result<Objects, Error>>,
    ) -> Result<Arc<Objects>, Error> {
        let (asked, shared) = (Instant::now(), self.of(job));
        let mut last = shared.lock().await;
        match &*last {
            Some(listed) if listed.began > asked => return listed.objects.clone(),
            Some(listed) => sleep_until(listed.next_at).await,
            None => {}
        }
        let (began, objects) = (Instant::now(), list.await.map(Arc::new));
        let next_at = Instant::now() + (began.elapsed() * REST_FACTOR).min(LISTING_REST_MAX);
        *last = Some(Listed { began, next_at, objects: objects.clone() });
        let remembered = shared.clone();
        tokio::spawn(async move {
            sleep_until(next_at).await;
            drop(remembered);
        });
        objects
    }

    fn of(&self, job: JobId) -> Arc<LastListing> {
        let mut jobs = self.0.lock().unwrap();
        jobs.retain(|_, shared| shared.strong_count() > 0);
        let shared = jobs.get(&job).and_then(Weak::upgrade).unwrap_or_default();
        jobs.insert(job, Arc::downgrade(&shared));
        shared
    }
}

#[cfg(test)]
mod tests {
    use std::{cell::Cell, time::Duration};

    use assay_commitment::Hash;
    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;
    use crate::Kind;

    #[tokio::test(start_paused = true)]
    async fn many_askers_share_few_listings_and_none_gets_one_that_is_older_than_its_question() {
        let (lists, listings, start) = (SharedLists::default(), Cell::new(0), Instant::now());
        let key = Kind::Input.key(JobId(1), Hash::of(b"name"));
        let ask = async |asked_ms| {
            sleep(Duration::from_millis(asked_ms)).await;
            let list = async {
                listings.set(listings.get() + 1);
                let began_ms = start.elapsed().as_millis() as u64;
                sleep(Duration::from_millis(50)).await;
                Ok(Objects::from([(key, began_ms)]))
            };
            assert!(lists.get(key.job, list).await.unwrap()[&key] >= asked_ms);
        };
        join_all((0..300).map(|asker| ask(10 * asker))).await;
        assert_eq!(listings.get(), 4);
    }
}
