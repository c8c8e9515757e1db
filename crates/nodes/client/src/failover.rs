//! Sending a request to whichever coordinator answers.
//!
//! A dead coordinator refuses the connection, and one that is catching up says so, but a frozen one stays silent. So
//! every request is [hedged](Hedged): after a short delay the next coordinator is asked too, and the first answer
//! wins. The slow request is not cancelled, so a slow link only costs time.
//!
//! Hedging would send a large body several times over one slow line, and no timeout can tell that line from a frozen
//! coordinator. So such a request goes to one coordinator [at a time](Failover::ask_in_turn), for as long as that shows
//! signs of life.

use std::{
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use assay_api::Cause;
use assay_limits::failover::Hedged;
use assay_web_client::Pause;
use tokio::time::{Instant, sleep, timeout_at};

use crate::{
    error::{Error, NodeFailures, RequestFailure},
    known::KnownCoordinators,
    params::{HEDGE_AFTER, RETRY_AFTER},
};

const UNAVAILABLE: &str = "the grid is unavailable: a majority of its coordinators must be up and reachable";

pub(crate) struct Failover {
    pub known: KnownCoordinators,
    /// The node that answered last is asked first.
    preferred: AtomicUsize,
}

impl Failover {
    pub fn new(known: KnownCoordinators) -> Self {
        Self { known, preferred: AtomicUsize::new(0) }
    }

    /// Has the next request go first to another coordinator than the one that answered last. It is for an answer that
    /// turned out to be useless, as from a host that missed a change of the grid's key.
    pub fn prefer_another(&self) {
        self.preferred.fetch_add(1, Relaxed);
    }

    /// Sends `request` to one coordinator after another, until one gives a final answer or `timeout` runs out.
    /// `expected` is extra time that even a healthy one needs, as for a long poll.
    pub async fn ask<T, F: Future<Output = Result<T, RequestFailure>>>(
        &self,
        expected: Duration,
        timeout: Duration,
        request: impl Fn(&str) -> F,
    ) -> Result<T, Error> {
        let urls = self.known.urls();
        let mut wait = Wait::new(urls.len(), expected + timeout);
        let attempt = |node: usize, pause: Duration| {
            let reply = request(&urls[node]);
            async move {
                if !pause.is_zero() {
                    sleep(pause).await;
                }
                (node, reply.await)
            }
        };
        let first = self.preferred.load(Relaxed);
        let requests = (first..first + urls.len()).map(|node| attempt(node % urls.len(), Duration::ZERO));
        let mut hedged = Hedged::start(requests, 1, expected + HEDGE_AFTER);
        let mut outage = NodeFailures::of(UNAVAILABLE, &urls);
        while let Ok(Some((node, reply))) = timeout_at(wait.deadline, hedged.next()).await {
            outage.nodes[node].1 = match reply {
                Err(failure) => wait.note(node, failure)?,
                Ok(answer) => {
                    self.preferred.store(node, Relaxed);
                    return Ok(answer);
                }
            };
            hedged.add(attempt(node, wait.pauses[node].left().max(RETRY_AFTER)));
            hedged.start_next();
        }
        Err(outage.into())
    }

    /// Like [`ask`](Self::ask), but each request is waited for, so it must itself end if its coordinator falls silent.
    /// It is told how often every coordinator has been tried. Each is tried at least twice.
    pub async fn ask_in_turn<T, F: Future<Output = Result<T, RequestFailure>>>(
        &self,
        timeout: Duration,
        request: impl Fn(&str, u32) -> F,
    ) -> Result<T, Error> {
        let (urls, first) = (self.known.urls(), self.preferred.load(Relaxed));
        let mut outage = NodeFailures::of(UNAVAILABLE, &urls);
        let mut wait = Wait::new(urls.len(), timeout);
        for round in 0.. {
            for node in (first..first + urls.len()).map(|node| node % urls.len()) {
                if !wait.pauses[node].left().is_zero() {
                    continue;
                }
                match request(&urls[node], round).await {
                    Ok(answer) => {
                        self.preferred.store(node, Relaxed);
                        return Ok(answer);
                    }
                    Err(failure) => outage.nodes[node].1 = wait.note(node, failure)?,
                }
            }
            if round > 0 && Instant::now() > wait.deadline {
                break;
            }
            sleep(RETRY_AFTER).await;
        }
        Err(outage.into())
    }
}

/// How long one request is kept up. The pauses that coordinators ask for do not count against its timeout.
struct Wait {
    began: Instant,
    timeout: Duration,
    deadline: Instant,
    pauses: Vec<Pause>,
}

impl Wait {
    fn new(nodes: usize, timeout: Duration) -> Self {
        let began = Instant::now();
        Self {
            began,
            timeout,
            deadline: began + timeout,
            pauses: (0..nodes).map(|_| Pause::default()).collect(),
        }
    }

    /// Why one coordinator did not answer, if another may.
    fn note(&mut self, node: usize, failure: RequestFailure) -> Result<String, Error> {
        failure.begin_pause(&self.pauses[node]);
        let pause = self.pauses[node].left();
        if !pause.is_zero() && self.began.elapsed() < Pause::PATIENCE {
            self.deadline = self.deadline.max(Instant::now() + pause + self.timeout);
            if pause > self.timeout {
                eprintln!("A coordinator says: {failure}.");
            }
        }
        match failure {
            RequestFailure::Problem(problem) if problem.cause != Cause::Unavailable => Err(problem.into()),
            passing => Ok(passing.to_string()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(7);

    /// Each node behaves as its name says.
    async fn behave(node: String, start: Instant) -> Result<String, RequestFailure> {
        match node.as_str() {
            "dead" => Err(RequestFailure::NoAnswer("connection refused".into())),
            "frozen" => std::future::pending().await,
            "behind" => Err(RequestFailure::Problem(Cause::Unavailable.because("catching up"))),
            "electing" if start.elapsed() < Duration::from_secs(3) => {
                Err(RequestFailure::Problem(Cause::Unavailable.because("no leader")))
            }
            "strict" => Err(RequestFailure::Problem(Cause::Unauthorized.because("bad token"))),
            "slow" => {
                sleep(Duration::from_secs(5)).await;
                Ok(node)
            }
            _ => Ok(node),
        }
    }

    async fn ask(nodes: &Failover) -> (Result<String, Error>, Duration) {
        let start = Instant::now();
        (nodes.ask(Duration::ZERO, TIMEOUT, |node| behave(node.into(), start)).await, start.elapsed())
    }

    fn nodes(names: &[&str]) -> Failover {
        Failover::new(KnownCoordinators::new(names.iter().map(ToString::to_string).collect(), None))
    }

    #[tokio::test(start_paused = true)]
    async fn passes_dead_frozen_and_catching_up_nodes_and_remembers_the_good_one() {
        let nodes = nodes(&["dead", "frozen", "behind", "good"]);
        let (answer, took) = ask(&nodes).await;
        assert_eq!(answer.unwrap(), "good");
        assert!(took <= HEDGE_AFTER, "{took:?} of virtual time");
        assert_eq!(ask(&nodes).await.1, Duration::ZERO);
    }

    #[tokio::test(start_paused = true)]
    async fn outlasts_an_election_and_a_slow_link() {
        assert_eq!(ask(&nodes(&["frozen", "electing"])).await.0.unwrap(), "electing");
        assert_eq!(ask(&nodes(&["slow", "dead"])).await.0.unwrap(), "slow");
    }

    #[tokio::test(start_paused = true)]
    async fn gives_up_on_time_and_says_what_each_node_said() {
        let (answer, took) = ask(&nodes(&["dead", "frozen", "behind"])).await;
        let message = answer.unwrap_err().to_string();
        assert!(message.ends_with("dead: connection refused\n  frozen: no answer\n  behind: catching up"));
        assert_eq!(took, TIMEOUT);
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_is_left_alone_for_as_long_as_it_asks_even_beyond_the_timeout() {
        let pause = 10 * TIMEOUT;
        let asked = &std::sync::Mutex::new(Vec::new());
        let busy_every_other_time = || async move {
            let mut asked = asked.lock().unwrap();
            asked.push(Instant::now());
            if asked.len() % 2 == 0 {
                Ok(())
            } else {
                Err(RequestFailure::Later { why: "busy".into(), pause })
            }
        };
        let nodes = nodes(&["busy"]);
        nodes.ask(Duration::ZERO, TIMEOUT, |_| busy_every_other_time()).await.unwrap();
        nodes.ask_in_turn(TIMEOUT, |_, _| busy_every_other_time()).await.unwrap();
        assert!(asked.lock().unwrap().chunks(2).all(|tries| tries[1] - tries[0] >= pause));

        let always_busy =
            |_: &str| async { Err::<(), _>(RequestFailure::Later { why: "busy".into(), pause }) };
        assert!(nodes.ask(Duration::ZERO, TIMEOUT, always_busy).await.is_err());
    }

    #[tokio::test(start_paused = true)]
    async fn a_refusal_is_final() {
        let (answer, _) = ask(&nodes(&["strict", "good"])).await;
        assert!(matches!(answer, Err(Error::Refused(problem)) if problem.cause == Cause::Unauthorized));
    }
}
