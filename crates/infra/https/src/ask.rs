//! Putting a question to whichever coordinator will answer.

use std::{
    sync::{
        Arc, Mutex,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use assay_liveness::{BACKOFF_MAX, RetryBudget, backoff};
use assay_protocol::{Ask, Peer, Reply, coordinator_path};
use tokio::time::{Instant, sleep, timeout};

use crate::{Client, Error};

/// The longest reply names a job's input parts, at about 40 bytes each.
const REPLY_BYTES_MAX: usize = 64 << 20;
/// Each round tries every coordinator. Together the rounds outlast an election.
const ROUNDS: u32 = 3;

/// Sends a request to any coordinator, starting with the one that answered last. Clones share their connections, and
/// their retry budget.
#[derive(Clone)]
pub struct Asker(Arc<Shared>);

struct Shared {
    client: Client,
    coordinators: Box<dyn Fn() -> Vec<Peer> + Send + Sync>,
    answered_last: AtomicUsize,
    budget: Mutex<RetryBudget>,
    origin: Instant,
}

impl Asker {
    /// For a fixed list of coordinators.
    pub fn new(client: Client, coordinators: impl IntoIterator<Item = Peer>) -> Self {
        let coordinators: Vec<_> = coordinators.into_iter().collect();
        Self::following(client, move || coordinators.clone())
    }

    /// For a node whose list of coordinators changes while it runs.
    pub fn following(client: Client, coordinators: impl Fn() -> Vec<Peer> + Send + Sync + 'static) -> Self {
        Self(Arc::new(Shared {
            client,
            coordinators: Box::new(coordinators),
            answered_last: usize::from(rand::random::<u8>()).into(),
            budget: Mutex::default(),
            origin: Instant::now(),
        }))
    }

    /// Sends a notification to every coordinator, once. Those that do not answer soon miss it.
    pub async fn tell_all(&self, notification: &Ask) {
        self.ask_each(notification).await;
    }

    /// Asks every coordinator once, and returns their replies in order. Those that do not answer soon have none.
    pub async fn ask_each(&self, ask: &Ask) -> Vec<Option<Reply>> {
        let coordinators = (self.0.coordinators)();
        let calls = coordinators.iter().map(|to| timeout(patience(0), self.call(to, ask)));
        futures::future::join_all(calls).await.into_iter().map(|reply| reply.ok()?.ok()).collect()
    }

    /// Tries every coordinator, three times over. The reply is never [`Reply::Unavailable`].
    pub async fn ask(&self, ask: &Ask) -> Result<Reply, Error> {
        let coordinators = (self.0.coordinators)();
        let (first, count) = (self.0.answered_last.load(Relaxed), coordinators.len());
        let mut last_error = "none is known".to_owned();
        for round in 0..ROUNDS {
            if round > 0 {
                sleep(backoff(round)).await;
            }
            for at in (first..first + count).map(|at| at % count) {
                let outcome = tokio::select! {
                    outcome = self.call(&coordinators[at], ask) => outcome,
                    waited = self.until_time_to_move_on(round) => Err(Error::Timeout(waited)),
                };
                last_error = match outcome {
                    Ok(Reply::Unavailable(why)) => why,
                    Err(why) => why.to_string(),
                    Ok(reply) => {
                        self.0.answered_last.store(at, Relaxed);
                        self.0.budget.lock().unwrap().succeeded();
                        return Ok(reply);
                    }
                };
            }
        }
        Err(Error::Unavailable(last_error))
    }

    async fn call(&self, to: &Peer, ask: &Ask) -> Result<Reply, Error> {
        self.0.client.call(to, coordinator_path::ASK, ask, REPLY_BYTES_MAX).await
    }

    /// A silent coordinator may be dead, or only overloaded, and then it will still do the work of the question that we
    /// gave up. So leaving it early is paid for from the budget, unless another coordinator has been found to answer.
    async fn until_time_to_move_on(&self, round: u32) -> Duration {
        let Shared { answered_last, budget, origin, .. } = &*self.0;
        let (began, answered_before) = (Instant::now(), answered_last.load(Relaxed));
        sleep(patience(round)).await;
        while began.elapsed() < BACKOFF_MAX
            && answered_last.load(Relaxed) == answered_before
            && !budget.lock().unwrap().try_spend(origin.elapsed())
        {
            sleep(backoff(0)).await;
        }
        began.elapsed()
    }
}

/// The least time that a coordinator is given. It is a second at first, to get past a dead one quickly.
fn patience(round: u32) -> Duration {
    backoff(round + 2)
}
