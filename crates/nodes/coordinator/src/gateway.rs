//! Where runners connect. Every coordinator is a gateway, so the leader holds only a third or a fifth of the sessions.
//!
//! The gateway is the trust boundary. Every message that it forwards to the leader comes from an admitted runner, is
//! within that runner's rate limit, and has had its signatures checked. It decides nothing about work.
//!
//! - `capacity`: how many sessions there is room for.
//! - `admission`: who may have a session.
//! - `session`: one runner's connection, from its `Join` to its end.
//! - `validation`: which messages a runner may send.
//! - `rate_limit`: how many it may send.
//! - `uplink`: keeping a link to whoever leads.

mod admission;
mod capacity;
mod rate_limit;
mod session;
mod uplink;
pub(crate) mod validation;

use std::{
    collections::{BTreeMap, HashMap},
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use assay_api::OnlineWorker;
use assay_commitment::NodeId;
use assay_https::{Caller, Client, Stream, StreamListener};
use assay_ledger::{Members, Refusal};
use assay_limits::{ConnectionLimiter, RateLimiter};
use assay_protocol::coordinator_path;
use axum::{Router, middleware::from_fn_with_state};
use tokio::{
    sync::{Semaphore, mpsc, watch},
    task::JoinSet,
};

use self::{
    capacity::{Capacity, JOINS_MAX},
    rate_limit::MessageRateLimiters,
    session::{CloseReason, Session},
};
use crate::{
    heartbeat::heartbeat_for,
    link::{LeaderInbox, SessionId, Up},
    shared::Shared,
};

/// What a new leader is sent by all gateways together, so that it hears of 25,000 workers in two seconds.
const INVENTORIES_PER_SECOND: u64 = 12_500;
/// All the memory that workers' long frames may take while they arrive.
const LONG_FRAME_BYTES_MAX: usize = 256 << 20;
/// How often sessions are reviewed, to close those of suspended accounts. The ledger and the leader refuse them at once.
const REVIEW_PERIOD: Duration = Duration::from_secs(1);
/// This many are reviewed at a time. All of 100,000 in every second took a quarter of a core.
const REVIEWED_AT_ONCE: usize = 2000;

/// This coordinator's sessions with runners, and its link to the leader.
pub(crate) struct Gateway {
    shared: Arc<Shared>,
    sessions: Mutex<Sessions>,
    rate_limiters: MessageRateLimiters,
    capacity: Capacity,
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
            capacity: Capacity::new(&shared),
            shared,
            sessions: Mutex::default(),
            rate_limiters: MessageRateLimiters::default(),
            uplink: watch::Sender::new(None),
            inventory_pace: RateLimiter::new(Some(INVENTORIES_PER_SECOND / gateways)),
            long_frames: Semaphore::new(LONG_FRAME_BYTES_MAX),
        })
    }

    /// The route at which runners open sessions, and the future that serves them for as long as the coordinator runs.
    pub fn listen(self: Arc<Self>) -> (Router, impl Future<Output = ()>) {
        let (listener, route) = StreamListener::new(JOINS_MAX);
        let route = route.layer(from_fn_with_state(self.clone(), capacity::put_off_if_full));
        let serving = async move {
            tokio::select! {
                () = self.accept(listener) => {}
                () = self.review_admissions() => {}
            }
        };
        (Router::new().route(coordinator_path::SESSION, route), serving)
    }

    /// Anybody can make a key. So until a caller is admitted it has only a share of a few slots, by its address.
    async fn accept(self: &Arc<Self>, mut listener: StreamListener) {
        let (mut joins, mut tasks) = (ConnectionLimiter::new(JOINS_MAX), JoinSet::new());
        let (admit, mut admitted) = mpsc::unbounded_channel();
        let greet = |caller: Caller, stream: Stream| {
            let (gateway, admit) = (self.clone(), admit.clone());
            async move {
                if let Some(greeted) = session::greet(&gateway, caller.id, stream).await {
                    let _ = admit.send(greeted);
                }
            }
        };
        loop {
            tokio::select! {
                biased;
                Some(greeted) = admitted.recv() => drop(tasks.spawn(session::serve(self.clone(), greeted))),
                Some(_) = tasks.join_next() => {}
                accepted = listener.accept() => match accepted {
                    Some((caller, stream)) if self.shared.config.roster.is_notary(caller.id) => {
                        tasks.spawn(greet(caller, stream));
                    }
                    Some((caller, stream)) => joins.spawn(caller.address.ip().into(), greet(caller, stream)),
                    None => return,
                },
            }
        }
    }

    /// Keeps a link to the leader, for as long as the coordinator runs.
    pub async fn follow(self: Arc<Self>, inbox: LeaderInbox) {
        uplink::maintain(&self, &Client::new(&self.shared.config.key, Default::default()), &inbox).await;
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

    /// How many of those workers have each of this coordinator's programs. One that nobody has is left out.
    pub fn workers_by_program(&self, members: &Members) -> BTreeMap<String, u64> {
        let sessions: Vec<_> = self.sessions().by_id.values().cloned().collect();
        let workers = Vec::from_iter(
            sessions.iter().filter(|it| it.cores().is_some() && members.admit(it.runner).is_ok()),
        );
        let count = |program: &assay_protocol::ProgramVersion| {
            let able = workers.iter().filter(|worker| worker.terms.build.programs.contains(program)).count();
            (able > 0).then(|| (program.to_string(), able as u64))
        };
        self.shared.build.programs.iter().filter_map(count).collect()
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

    /// The heartbeat interval for a fleet that has as many sessions at every gateway as it has here.
    fn heartbeat(&self) -> Duration {
        let gateways = self.shared.config.roster.coordinators.len() as u64;
        heartbeat_for(self.shared.metrics.sessions.get() as u64 * gateways)
    }

    /// Ends the sessions of workers that the ledger no longer admits, and all once our capabilities are refused.
    async fn review_admissions(&self) {
        let mut unreviewed = Vec::new();
        loop {
            tokio::time::sleep(REVIEW_PERIOD).await;
            self.rate_limiters.forget_refilled();
            let members = self.shared.replica.peek(|ledger| ledger.members().clone());
            if !crate::rotation::may_serve_runners(&self.shared) {
                self.sessions().by_id.values().for_each(|session| session.end(CloseReason::OldSigningKey));
            }
            let sessions = next_for_review(&self.sessions().by_id, &mut unreviewed);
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

/// Takes the next sessions of a round, which is begun afresh once none is left `unreviewed`.
fn next_for_review<S: Clone>(all: &HashMap<SessionId, S>, unreviewed: &mut Vec<SessionId>) -> Vec<S> {
    if unreviewed.is_empty() {
        unreviewed.extend(all.keys());
    }
    let next = unreviewed.drain(unreviewed.len().saturating_sub(REVIEWED_AT_ONCE)..);
    next.filter_map(|id| all.get(&id).cloned()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_session_is_reviewed_in_its_turn_while_others_arrive() {
        let first = 3 * REVIEWED_AT_ONCE as u64;
        let mut all: HashMap<_, _> = (0..first).map(|id| (SessionId(id), id)).collect();
        let (mut unreviewed, mut reviewed) = (Vec::new(), Vec::new());
        for newcomer in first..first + 3 {
            let next = next_for_review(&all, &mut unreviewed);
            assert_eq!(next.len(), REVIEWED_AT_ONCE);
            reviewed.extend(next);
            all.insert(SessionId(newcomer), newcomer);
        }
        reviewed.sort();
        assert!(reviewed.into_iter().eq(0..first));
        assert!(!next_for_review(&all, &mut unreviewed).is_empty());
    }
}
