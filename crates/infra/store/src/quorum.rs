//! Getting answers from enough notaries, without waiting for the slowest.
//!
//! One more notary is asked for each that fails, falls silent or [lags](crate::laggards). One more is also asked when all are slow, but only within
//! the [`RetryBudget`], since an overloaded store is slow everywhere. No request is cancelled for being slow.

use std::{sync::Mutex, time::Duration};

use assay_liveness::RetryBudget;
use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use tokio::time::{Instant, timeout};

use crate::{Error, params::HEDGE_AFTER, placement::Location};

/// A write's hedge delay grows by a second for each of these. Large writes are slow when links or disks are full,
/// and one more copy would only fill them further.
const HEDGE_BYTES_PER_SECOND: u64 = 256 << 10;

/// The budget that all of one store's hedges share.
pub(crate) struct Hedges {
    started: Instant,
    budget: Mutex<RetryBudget>,
}

impl Hedges {
    pub fn new() -> Self {
        Self { started: Instant::now(), budget: Mutex::default() }
    }
}

/// One request to one location after another, until the caller has enough successes.
pub(crate) struct QuorumRequest<'a, T, R> {
    untried: Vec<Location>,
    keeps_to_sites: bool,
    request: R,
    running: FuturesUnordered<BoxFuture<'static, (usize, Step<T>)>>,
    hedges: &'a Hedges,
    hedge_after: Duration,
    worst_failure: Option<Error>,
}

enum Step<T> {
    Ended(Result<T, Error>),
    /// The notary has fallen silent or lags, and this is the rest of its request.
    Silent(BoxFuture<'static, Result<T, Error>>),
}

impl<'a, T, R, F> QuorumRequest<'a, T, R>
where
    T: Send + 'static,
    R: Fn(Location) -> F,
    F: Future<Output = Result<T, Error>> + Send + 'static,
{
    /// Starts `request` at the first `at_once` of `locations`. It moves about `bytes` before it is answered.
    pub fn start(
        locations: Vec<Location>,
        at_once: usize,
        bytes: u64,
        hedges: &'a Hedges,
        request: R,
    ) -> Self {
        let hedge_after = HEDGE_AFTER + Duration::from_secs(bytes / HEDGE_BYTES_PER_SECOND);
        let (untried, running) = (locations, FuturesUnordered::new());
        let mut this = Self {
            untried,
            keeps_to_sites: false,
            request,
            running,
            hedges,
            hedge_after,
            worst_failure: None,
        };
        (0..at_once).for_each(|_| this.ask_another());
        this
    }

    /// Has a notary that fails or falls silent replaced by another of its site, while there is one that answers.
    pub fn keeping_to_sites(self) -> Self {
        Self { keeps_to_sites: true, ..self }
    }

    /// Asks no more notaries at this site, nor any that is silent.
    pub fn avoid(&mut self, site: usize) {
        self.untried.retain(|location| location.site() != site && !location.is_silent());
    }

    /// The next success, or the worst failure once nobody is left to ask.
    pub async fn next(&mut self) -> Result<T, Error> {
        self.next_of(1).await
    }

    /// The same, for a caller that has no use for fewer than `needed` more. It fails as soon as too few are left.
    pub async fn next_of(&mut self, needed: usize) -> Result<T, Error> {
        if self.running.is_empty() {
            self.ask_another();
        }
        while self.running.len() + self.untried.len() >= needed {
            match timeout(self.hedge_after, self.running.next()).await {
                Ok(Some((_, Step::Ended(Ok(success))))) => {
                    self.hedges.budget.lock().unwrap().succeeded();
                    return Ok(success);
                }
                Ok(Some((site, Step::Ended(Err(error))))) => {
                    self.prefer(site);
                    self.failed(error);
                }
                Ok(Some((site, Step::Silent(rest)))) => {
                    self.running.push(rest.map(move |outcome| (site, Step::Ended(outcome))).boxed());
                    self.prefer(site);
                    self.ask_another();
                }
                Ok(None) => break,
                Err(_) => self.hedge(),
            }
        }
        Err(self.worst_failure.take().unwrap_or(Error::Unavailable("too few notaries".into())))
    }

    /// Records a failure, and asks one more location in its place.
    pub fn failed(&mut self, error: Error) {
        self.worst_failure = self.worst_failure.take().into_iter().chain([error]).reduce(Error::worse);
        self.ask_another();
    }

    /// Lets the requests that are still running finish. No more are started.
    pub fn finish_running(self) -> BoxFuture<'static, ()> {
        let finish = async |(_, step)| {
            if let Step::Silent(rest) = step {
                rest.await.ok();
            }
        };
        self.running.for_each_concurrent(None, finish).boxed()
    }

    fn hedge(&mut self) {
        let Hedges { started, budget } = self.hedges;
        if !self.untried.is_empty() && budget.lock().unwrap().try_spend(started.elapsed()) {
            self.ask_another();
        }
    }

    fn prefer(&mut self, site: usize) {
        if self.keeps_to_sites
            && let Some(at) = self.untried.iter().position(|it| it.site() == site && !it.is_absent())
        {
            self.untried[..=at].rotate_right(1);
        }
    }

    fn ask_another(&mut self) {
        if self.untried.is_empty() {
            return;
        }
        let location = self.untried.remove(0);
        let site = location.site();
        let mut request = (self.request)(location.clone()).boxed();
        let step = async move {
            let Some(peer) = location.peer() else { return Step::Ended(request.await) };
            tokio::select! {
                outcome = &mut request => Step::Ended(outcome),
                () = peer.presence.until_silent_or_slow() => Step::Silent(request),
            }
        };
        self.running.push(step.map(move |step| (site, step)).boxed());
    }
}
