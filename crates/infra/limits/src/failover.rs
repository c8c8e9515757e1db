//! Trying the next server, for a request that any of several servers can answer.
//!
//! A dead server refuses at once, but a frozen one stays silent, and looks the same as a slow one. There are two ways
//! to get past it:
//!
//! - [`Hedged`] asks the next server *as well*, and keeps waiting for the first. No slow answer is lost, but a slow
//!   server causes more requests. It suits callers that are few, as clients are.
//! - [`try_in_rounds`] gives up on the silent server, and asks the next *instead*. A caller never has more than one
//!   request under way. It suits workers, since 25,000 hedges would multiply the load on servers that are overloaded.

use std::time::Duration;

use futures::{StreamExt, stream::FuturesUnordered};
use tokio::time::{sleep, timeout};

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

/// One pass over all servers in [`try_in_rounds`].
#[derive(Clone, Copy, Debug)]
pub struct Round {
    /// How long each server is given. It is passed to the request, which decides which of its steps it covers.
    pub timeout: Duration,
    /// How long to wait after every server has failed.
    pub pause: Duration,
}

/// Sends `request` to each of `servers` in turn, once for each of `rounds`, and returns the first success.
///
/// `servers` is called for each round, so the list and its order may change. The error is that of the last request,
/// or `None` if there was never a server to ask.
pub async fn try_in_rounds<S, T, E, F: Future<Output = Result<T, E>>>(
    rounds: impl IntoIterator<Item = Round>,
    servers: impl Fn() -> Vec<S>,
    request: impl Fn(S, Duration) -> F,
) -> Result<T, Option<E>> {
    let mut last_error = None;
    for Round { timeout, pause } in rounds {
        for server in servers() {
            match request(server, timeout).await {
                Ok(answer) => return Ok(answer),
                Err(error) => last_error = Some(error),
            }
        }
        sleep(pause).await;
    }
    Err(last_error)
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use tokio::time::Instant;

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

    #[tokio::test(start_paused = true)]
    async fn rounds_get_past_a_frozen_server_and_give_a_slow_one_longer_each_time() {
        let rounds = [1, 4].map(|seconds| Round { timeout: SECOND * seconds, pause: 10 * SECOND });
        let ask = |server, limit| async move { timeout(limit, answer_after(server)).await.or(Err(server)) };
        let began = Instant::now();
        assert_eq!(try_in_rounds(rounds, || vec![1000, 3], ask).await, Ok(3));
        assert_eq!(began.elapsed().as_secs(), (1 + 1) + 10 + (4 + 3));
        assert_eq!(try_in_rounds(rounds, || vec![1000, 5], ask).await, Err(Some(5)));
        assert_eq!(try_in_rounds(rounds, Vec::new, ask).await, Err(None));
    }
}
