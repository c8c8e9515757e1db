//! Confirmations of an upload's input that take longer than a client's request may.
//!
//! Each goes on when its asker has gone, and whoever asks the same meanwhile joins it. Otherwise every retry would begin from
//! nothing, and none would end.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
    time::Duration,
};

use assay_api::{Cause, Problem, STILL_CONFIRMING};
use assay_commitment::{Hash, PieceRef};
use assay_dataflow::JobId;
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

/// One that took less than this has found its asker still there. Its outcome is not kept, since disks can be lost at any time.
const SLOW: Duration = Duration::from_secs(3);
/// Time for a client to ask again.
const SLOW_OUTCOME_KEPT_FOR: Duration = Duration::from_secs(8);
/// Each lists the whole upload, and several sources may finish at once.
const FOR_AN_UPLOAD_MAX: usize = 8;

/// A piece that was found lost, if any.
pub(crate) type Verdict = Result<Option<PieceRef>, Problem>;
type Outcome = watch::Receiver<Option<Verdict>>;

/// Those that are under way or kept, by their upload and the hash of their pieces.
#[derive(Clone, Default)]
pub(crate) struct Confirmations(Arc<Mutex<BTreeMap<(JobId, Hash), Outcome>>>);

impl Confirmations {
    /// The outcome of `confirm`, or of the confirmation of the same pieces that has already begun.
    pub async fn join<F: Future<Output = Verdict> + Send + 'static>(
        &self,
        upload: JobId,
        pieces: Vec<PieceRef>,
        confirm: impl FnOnce(Vec<PieceRef>) -> F,
    ) -> Verdict {
        let (key, later) = ((upload, Hash::of_value("assay confirmation", &pieces)), || {
            Cause::Unavailable.because(STILL_CONFIRMING)
        });
        let mut outcome = {
            let mut all = self.0.lock().unwrap();
            if !all.contains_key(&key)
                && all.keys().filter(|(of, _)| *of == upload).count() >= FOR_AN_UPLOAD_MAX
            {
                return Err(later());
            }
            all.entry(key).or_insert_with(|| self.begin(key, confirm(pieces))).clone()
        };
        outcome.wait_for(Option::is_some).await.ok().and_then(|it| it.clone()).unwrap_or_else(|| Err(later()))
    }

    fn begin(
        &self,
        key: (JobId, Hash),
        confirming: impl Future<Output = Verdict> + Send + 'static,
    ) -> Outcome {
        let ((sender, outcome), all, began) = (watch::channel(None), self.0.clone(), Instant::now());
        tokio::spawn(async move {
            let confirmed = Some(confirming.await);
            if began.elapsed() >= SLOW {
                sender.send_replace(confirmed.clone());
                sleep(SLOW_OUTCOME_KEPT_FOR).await;
            }
            all.lock().unwrap().remove(&key);
            sender.send_replace(confirmed);
        });
        outcome
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::timeout;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_slow_confirmation_outlasts_its_askers_and_only_its_outcome_is_kept_for_a_moment() {
        let (all, lost) = (Confirmations::default(), Ok(Some(PieceRef::of(b"lost"))));
        let ask = |seconds, outcome| {
            let confirm = move |_| async move {
                sleep(Duration::from_secs(seconds)).await;
                outcome
            };
            timeout(Duration::from_secs(4), all.join(JobId(1), Vec::new(), confirm))
        };
        for _ in 0..2 {
            assert!(ask(16, Ok(None)).await.is_err());
            sleep(Duration::from_secs(5)).await;
        }
        assert_eq!(ask(16, Ok(None)).await.unwrap(), Ok(None));
        sleep(SLOW_OUTCOME_KEPT_FOR).await;
        assert_eq!([ask(1, lost.clone()).await.unwrap(), ask(1, Ok(None)).await.unwrap()], [lost, Ok(None)]);
    }
}
