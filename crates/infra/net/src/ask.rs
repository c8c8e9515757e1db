//! Putting a question to whichever coordinator will answer.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use assay_limits::failover::{Round, try_in_rounds};
use assay_protocol::{Ask, Peer, Reply, alpn};

use crate::{ConnectionPool, Endpoint, Error};

/// The longest reply names a job's input parts, at about 40 bytes each.
const REPLY_BYTES_MAX: usize = 64 << 20;
/// The time given to each coordinator, round by round. The first is short, to get past a dead one quickly.
const TIMEOUTS: [Duration; 3] = [Duration::from_secs(1), Duration::from_secs(2), Duration::from_secs(6)];
/// The pause after each round. Together the rounds outlast an election.
const PAUSE: Duration = Duration::from_millis(500);

/// Sends a request to any coordinator, starting with the one that answered last. Clones share their connections.
#[derive(Clone)]
pub struct Asker {
    pool: ConnectionPool,
    coordinators: Arc<dyn Fn() -> Vec<Peer> + Send + Sync>,
    answered_last: Arc<AtomicUsize>,
}

impl Asker {
    /// For a fixed list of coordinators.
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

    /// Sends a notification to every coordinator, once. Those that do not answer soon miss it.
    pub async fn tell_all(&self, notification: &Ask) {
        let coordinators = (self.coordinators)();
        let tell = |to| self.pool.request::<_, Reply>(to, notification, REPLY_BYTES_MAX, TIMEOUTS[0]);
        futures::future::join_all(coordinators.iter().map(tell)).await;
    }

    /// Tries every coordinator, three times over. The reply is never [`Reply::Unavailable`].
    pub async fn ask(&self, ask: &Ask) -> Result<Reply, Error> {
        let coordinators = (self.coordinators)();
        let (first, count) = (self.answered_last.load(Relaxed), coordinators.len());
        let order = || (first..first + count).map(|at| at % count).collect();
        let ask_one = |at: usize, timeout| {
            let reply = self.pool.request(&coordinators[at], ask, REPLY_BYTES_MAX, timeout);
            async move {
                match reply.await.map_err(|error| error.to_string())? {
                    Reply::Unavailable(why) => Err(why),
                    reply => Ok((at, reply)),
                }
            }
        };
        let (at, reply) =
            try_in_rounds(TIMEOUTS.map(|timeout| Round { timeout, pause: PAUSE }), order, ask_one)
                .await
                .map_err(|why| Error::Unavailable(why.unwrap_or_else(|| "none is known".into())))?;
        self.answered_last.store(at, Relaxed);
        Ok(reply)
    }
}
