//! Trying the next server, for a request that any of several servers can answer.
//!
//! A dead server refuses at once, but a frozen one stays silent, and looks the same as a slow one. So [`Hedged`] asks the
//! next server *as well*, and keeps waiting for the first. No slow answer is lost, but a slow server causes more requests.
//! It suits callers that are few, as clients are: 25,000 workers' hedges would multiply the load on overloaded servers.

use std::time::Duration;

use futures::{StreamExt, stream::FuturesUnordered};
use tokio::time::timeout;

/// A hedged request: the same request to one server after another, without cancelling those that are slow.
///
/// The caller judges each outcome. It calls [`start_next`](Self::start_next) after a failure, and drops this value
/// when it has enough successes, which cancels the requests that are still running.
pub struct Hedged<I: Iterator> {
    untried: I,
    running: FuturesUnordered<I::Item>,
    delay: Duration,
}

impl<F: Future, I: Iterator<Item = F>> Hedged<I> {
    /// Starts the first `at_once` of `requests`. The iterator is advanced only when another request is due.
    pub fn start(mut requests: I, at_once: usize, delay: Duration) -> Self {
        Self { running: requests.by_ref().take(at_once).collect(), untried: requests, delay }
    }

    /// Starts the request to the next server, if one is left.
    pub fn start_next(&mut self) {
        self.running.extend(self.untried.next());
    }

    /// Runs one more request beside the others, such as a retry of one that failed.
    pub fn add(&mut self, request: F) {
        self.running.push(request);
    }

    /// The outcome of the next request to finish, or `None` once every server's has. Each time that `delay` passes
    /// with no outcome, one more server is asked.
    pub async fn next(&mut self) -> Option<F::Output> {
        if self.running.is_empty() {
            self.start_next();
        }
        loop {
            match timeout(self.delay, self.running.next()).await {
                Ok(outcome) => return outcome,
                Err(_) => self.start_next(),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use tokio::time::{Instant, sleep};

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    async fn answer_after(seconds: u32) -> u32 {
        sleep(SECOND * seconds).await;
        seconds
    }

    #[tokio::test(start_paused = true)]
    async fn a_hedge_asks_one_more_server_after_each_delay_and_keeps_waiting_for_the_slow() {
        let began = Instant::now();
        let mut hedged = Hedged::start([100, 50, 3].into_iter().map(answer_after), 1, 2 * SECOND);
        let mut finished = Vec::new();
        while let Some(server) = hedged.next().await {
            finished.push((server, began.elapsed().as_secs()));
        }
        assert_eq!(finished, [(3, 4 + 3), (50, 2 + 50), (100, 100)]);
    }

    #[tokio::test(start_paused = true)]
    async fn no_more_servers_are_asked_while_answers_are_quick() {
        let (asked, began) = (RefCell::new(Vec::new()), Instant::now());
        let requests = [1, 9, 5].into_iter().inspect(|&server| asked.borrow_mut().push(server));
        let mut hedged = Hedged::start(requests.map(answer_after), 2, 2 * SECOND);
        assert_eq!(hedged.next().await, Some(1));
        assert_eq!(hedged.running.count().await, 1);
        assert_eq!((asked.take(), began.elapsed()), (vec![1, 9], 9 * SECOND));
    }
}
