//! Putting a question to whichever coordinator will answer.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use assay_protocol::{Ask, Peer, Reply, alpn};

use crate::{ConnectionPool, Endpoint, Error};

/// The longest reply names a job's input parts, at about 40 bytes each.
const REPLY_BYTES_MAX: usize = 64 << 20;
/// The time given to each coordinator, round by round: at first little, to get past a dead one quickly.
const PATIENCE: [Duration; 3] = [Duration::from_secs(1), Duration::from_secs(2), Duration::from_secs(6)];
/// Between rounds, so that together they outlast an election.
const PAUSE: Duration = Duration::from_millis(500);

#[derive(Clone)]
pub struct Asker {
    pool: ConnectionPool,
    coordinators: Arc<dyn Fn() -> Vec<Peer> + Send + Sync>,
    answered_last: Arc<AtomicUsize>,
}

impl Asker {
    pub fn new(endpoint: Endpoint, coordinators: impl IntoIterator<Item = Peer>) -> Self {
        let coordinators: Vec<_> = coordinators.into_iter().collect();
        Self::following(endpoint, move || coordinators.clone())
    }

    /// For a node whose list of coordinators changes while it runs.
    pub fn following(
        endpoint: Endpoint,
        coordinators: impl Fn() -> Vec<Peer> + Send + Sync + 'static,
    ) -> Self {
        Self {
            answered_last: Arc::new(usize::from(endpoint.id().as_bytes()[0]).into()),
            coordinators: Arc::new(coordinators),
            pool: ConnectionPool::new(endpoint, alpn::ASK),
        }
    }

    /// Sends news to every coordinator, once. Those that do not answer soon miss it.
    pub async fn tell_all(&self, news: &Ask) {
        let coordinators = (self.coordinators)();
        let tell = |to| self.pool.request::<_, Reply>(to, news, REPLY_BYTES_MAX, PATIENCE[0]);
        futures::future::join_all(coordinators.iter().map(tell)).await;
    }

    /// Tries every coordinator, three times over. The reply is never [`Reply::Unavailable`].
    pub async fn ask(&self, ask: &Ask) -> Result<Reply, Error> {
        let mut why = "none is known".to_owned();
        let coordinators = (self.coordinators)();
        let (first, count) = (self.answered_last.load(Relaxed), coordinators.len());
        for patience in PATIENCE {
            for at in (first..first + count).map(|at| at % count) {
                match self.pool.request(&coordinators[at], ask, REPLY_BYTES_MAX, patience).await {
                    Ok(Reply::Unavailable(reason)) => why = reason,
                    Ok(reply) => {
                        self.answered_last.store(at, Relaxed);
                        return Ok(reply);
                    }
                    Err(error) => why = error.to_string(),
                }
            }
            tokio::time::sleep(PAUSE).await;
        }
        Err(Error::Unavailable(why))
    }
}
