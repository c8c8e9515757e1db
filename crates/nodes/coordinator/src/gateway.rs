//! Where runners connect. Every coordinator is a gateway, so the leader holds only a third or a fifth of the sessions.
//!
//! The gateway is the trust boundary. Every message that it forwards to the leader comes from an admitted runner, is
//! within that runner's rate limit, and has had its signatures checked. It decides nothing about work.
//!
//! - `admission`: who may have a session.
//! - `session`: one runner's connection, from its `Join` to its end.
//! - `validation`: which messages a runner may send.
//! - `rate_limit`: how many it may send.
//! - `overload`: longer heartbeat intervals, while there are more handshakes than the gateway can serve.
//! - `uplink`: keeping a link to whoever leads.

mod admission;
mod overload;
mod rate_limit;
mod session;
mod uplink;
pub(crate) mod validation;

use std::{
    collections::HashMap,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use assay_api::OnlineWorker;
use assay_commitment::NodeId;
use assay_ledger::{Members, Refusal};
use assay_limits::RateLimiter;
use assay_net::Endpoint;
use assay_protocol::alpn;
use tokio::sync::{Semaphore, mpsc, watch};

pub(crate) use self::admission::would_admit;
use self::{
    overload::OverloadBackoff,
    rate_limit::MessageRateLimiters,
    session::{CloseReason, Session},
};
use crate::{
    heartbeat::{HEARTBEAT_MAX, heartbeat_for},
    leader::LeaderInbox,
    link::{SessionId, Up},
    shared::Shared,
};

/// Room for a whole fleet of four times the target size, should the other gateways be down.
const SESSIONS_MAX: usize = 120_000;
/// What a new leader is sent by all gateways together, so that it hears of 25,000 workers in two seconds.
const INVENTORIES_PER_SECOND: u64 = 12_500;
/// All the memory that workers' long frames may take while they arrive.
const LONG_FRAME_BYTES_MAX: usize = 256 << 20;
/// How soon a suspended account's sessions close. The ledger refuses its answers at once.
const REVIEW_PERIOD: Duration = Duration::from_secs(1);

/// This coordinator's sessions with runners, and its link to the leader.
pub(crate) struct Gateway {
    shared: Arc<Shared>,
    sessions: Mutex<Sessions>,
    rate_limiters: MessageRateLimiters,
    overload: OverloadBackoff,
    uplink: watch::Sender<Option<mpsc::Sender<Up>>>,
    inventory_pace: RateLimiter,
    long_frames: Semaphore,
}

/// At most one session for each runner.
#[derive(Default)]
struct Sessions {
    by_id: HashMap<SessionId, Arc<Session>>,
    by_runner: HashMap<NodeId, SessionId>,
    opened: u64,
}

impl Gateway {
    pub fn new(shared: Arc<Shared>) -> Arc<Self> {
        let gateways = shared.config.roster.coordinators.len() as u64;
        Arc::new(Self {
            shared,
            sessions: Mutex::default(),
            rate_limiters: MessageRateLimiters::default(),
            overload: OverloadBackoff::default(),
            uplink: watch::Sender::new(None),
            inventory_pace: RateLimiter::new(Some(INVENTORIES_PER_SECOND / gateways)),
            long_frames: Semaphore::new(LONG_FRAME_BYTES_MAX),
        })
    }

    /// Accepts runners' sessions, for as long as the coordinator runs.
    pub async fn serve(self: Arc<Self>, public: Endpoint) {
        let listener = public.listen(alpn::SESSION, SESSIONS_MAX);
        tokio::select! {
            () = listener.serve(|connection| session::serve(self.clone(), connection)) => {}
            () = self.review_admissions() => {}
            () = self.watch_ignored_dials(&public) => {}
        }
    }

    /// Keeps a link to the leader, for as long as the coordinator runs.
    pub async fn follow(self: Arc<Self>, raft_endpoint: Endpoint, inbox: LeaderInbox) {
        uplink::maintain(&self, &raft_endpoint, &inbox).await;
    }

    /// The admitted workers that have a session here, and have not fallen silent.
    pub fn workers(&self, members: &Members) -> Vec<OnlineWorker> {
        let sessions: Vec<_> = self.sessions().by_id.values().cloned().collect();
        let coordinator = &self.shared.config.member().name;
        let describe = |session: &Arc<Session>| {
            Some(OnlineWorker {
                id: session.runner,
                account: members.account(members.admit(session.runner).ok()?).name.clone(),
                release: session.terms.build.release.clone(),
                platform: session.terms.build.platform.clone(),
                protocol: session.terms.protocol,
                cores: session.cores()?,
                coordinator: coordinator.clone(),
                connected_at: session.connected_at,
            })
        };
        sessions.iter().filter_map(describe).collect()
    }

    fn sessions(&self) -> MutexGuard<'_, Sessions> {
        self.sessions.lock().unwrap()
    }

    /// Makes `session` its runner's only one.
    fn register(&self, session: Arc<Session>) -> SessionId {
        let mut sessions = self.sessions();
        sessions.opened += 1;
        let id = SessionId(sessions.opened);
        let earlier = sessions.by_runner.insert(session.runner, id);
        if let Some(earlier) = earlier.and_then(|earlier| sessions.by_id.remove(&earlier)) {
            earlier.end(CloseReason::Displaced);
        }
        sessions.by_id.insert(id, session);
        self.shared.metrics.sessions.set(sessions.by_id.len() as i64);
        id
    }

    fn unregister(&self, id: SessionId) {
        let mut sessions = self.sessions();
        if let Some(session) = sessions.by_id.remove(&id) {
            sessions.by_runner.remove(&session.runner);
        }
        self.shared.metrics.sessions.set(sessions.by_id.len() as i64);
    }

    /// The heartbeat interval for a fleet that has as many sessions at every gateway as it has here. It is longer under
    /// overload.
    fn heartbeat(&self) -> Duration {
        let gateways = self.shared.config.roster.coordinators.len() as u64;
        HEARTBEAT_MAX.min(
            heartbeat_for(self.shared.metrics.sessions.get() as u64 * gateways) * self.overload.multiplier(),
        )
    }

    async fn watch_ignored_dials(&self, public: &Endpoint) {
        let counted = &self.shared.metrics.dials_ignored;
        loop {
            tokio::time::sleep(Duration::from_secs(1)).await;
            let ignored = public.dials_ignored() - counted.get();
            counted.inc_by(ignored);
            self.overload.note_second(ignored > 0);
        }
    }

    /// Ends the sessions of workers that the ledger no longer admits.
    async fn review_admissions(&self) {
        loop {
            tokio::time::sleep(REVIEW_PERIOD).await;
            self.rate_limiters.forget_refilled();
            let members = self.shared.replica.peek(|ledger| ledger.members().clone());
            let sessions: Vec<_> = self.sessions().by_id.values().cloned().collect();
            for session in sessions.iter().filter(|session| !session.is_notary) {
                // A worker that has only just enrolled may be unknown to our copy.
                if members.admit(session.runner).is_err_and(|why| why != Refusal::UnknownWorker) {
                    session.end(CloseReason::MembershipInDoubt);
                }
                tokio::task::consume_budget().await;
            }
        }
    }
}
