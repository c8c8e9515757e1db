//! How many sessions a coordinator has room for: as many as its limit on open files allows.
//!
//! A process that has run out of files can neither write a snapshot nor dial another coordinator. So workers are turned
//! away well before that, and go to another coordinator.
//!
//! Each try costs a handshake, and far more workers may wait than are in. So each is given its own time to come back, and the
//! tries stay few however many wait. Those who were at work just now, and may hold outputs, come back at once.
//!
//! A surge's first tries alone would take the cores from the sessions. So newcomers beyond that pace get no handshake at all.

use std::{
    sync::{
        Arc, Mutex, OnceLock,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use assay_api::Fleet;
use assay_commitment::NodeId;
use assay_https::{Caller, Later};
use assay_limits::TokenBucket;
use assay_liveness::{BACKOFF_MAX, LEASE, PUT_OFF_MAX};
use axum::{
    extract::{Request, State},
    middleware::Next,
    response::{IntoResponse, Response},
};
use tokio::{sync::SetOnce, time::timeout};

use super::Gateway;
use crate::{params::RETURN_GAP, shared::Shared};

/// How many callers may be waiting to be admitted.
pub(super) const JOINS_MAX: usize = 512;
/// For all else that can be open at once: those callers, as many in their handshakes, and 768 clients on each of the
/// ports that the public can reach. A small limit is simply halved.
const FILES_RESERVED: u64 = 4096;
/// Room for a whole fleet of four times the target size, should the other gateways be down. That is about 3 GB.
const SESSIONS_MAX: u64 = 120_000;
/// So many newcomers may come to a full coordinator together, and each still be given its time. It is well below the 512
/// connections that they share with everybody else.
const NEWCOMERS_AT_ONCE: u32 = 200;
/// How long the first newcomers wait for the leader to say who is here.
const FIRST_VIEW_WAIT_MAX: Duration = Duration::from_secs(2);

/// The bound on this gateway's sessions.
pub(super) struct Capacity {
    sessions_max: usize,
    has_said_full: AtomicBool,
    returns: Mutex<Returns>,
    newcomers: Mutex<NewcomerPace>,
    /// When the first newcomer found this coordinator's ledger current.
    current_since: OnceLock<Instant>,
    /// How many newcomers have come during the first lease after that.
    early_newcomers: AtomicUsize,
    /// All who were at work had sessions elsewhere when this coordinator started.
    awaits_nobody: SetOnce<bool>,
}

/// The handshakes that a full coordinator spends on newcomers.
struct NewcomerPace(TokenBucket);

impl NewcomerPace {
    fn new() -> Self {
        Self(TokenBucket::new(1.0 / RETURN_GAP.as_secs_f64(), NEWCOMERS_AT_ONCE.into()))
    }

    fn admit(&mut self) -> bool {
        let is_admitted = self.0.balance() >= 1.0;
        if is_admitted {
            self.0.spend(1.0);
        }
        is_admitted
    }
}

impl Gateway {
    /// Whether a worker that has had no session, and holds nothing, is put off before its handshake. If so, it is counted.
    pub fn sheds_newcomer(&self) -> bool {
        let is_full = self.sessions().by_id.len() >= self.capacity.sessions_max;
        let sheds = is_full && !self.capacity.newcomers.lock().unwrap().admit();
        self.shared.metrics.dials_put_off.inc_by(sheds.into());
        sheds
    }
}

/// The latest time at which a waiting worker has been told to come back.
struct Returns(Instant);

impl Returns {
    /// How long the next worker is to wait. If the next hour is taken, it shares the second half of that with others.
    fn book(&mut self, now: Instant) -> Duration {
        let wait = self.0.saturating_duration_since(now) + RETURN_GAP;
        if wait > PUT_OFF_MAX {
            return PUT_OFF_MAX.mul_f64(rand::random_range(0.5..1.0));
        }
        self.0 = now + wait;
        wait
    }
}

impl Capacity {
    pub fn new(shared: &Shared) -> Self {
        let files_max = open_files_max();
        let sessions_max = SESSIONS_MAX.min(files_max - FILES_RESERVED.min(files_max / 2));
        #[cfg(feature = "lab")]
        let sessions_max =
            shared.config.lab.sessions_max.map_or(sessions_max, |it| sessions_max.min(it.into()));
        shared.metrics.sessions_max.set(sessions_max as i64);
        Self {
            sessions_max: sessions_max as usize,
            has_said_full: AtomicBool::new(false),
            returns: Mutex::new(Returns(Instant::now())),
            newcomers: Mutex::new(NewcomerPace::new()),
            current_since: OnceLock::new(),
            early_newcomers: AtomicUsize::new(0),
            awaits_nobody: SetOnce::new(),
        }
    }

    /// Learns from the leader's first view whether any places have to be kept.
    pub async fn look_for_missing(&self, shared: &Shared) {
        let mut views = shared.view.subscribe();
        let Ok(view) = views.wait_for(|view| !view.gateways.is_empty()).await.map(|it| it.clone()) else {
            return;
        };
        let are_here = shared.replica.read(move |ledger| {
            let noted = ledger.handover();
            noted.awaited.is_empty() && are_all_here(noted.accounts.len(), &view.fleet)
        });
        let _ = self.awaits_nobody.set(are_here.await.unwrap_or(false));
    }

    /// After a restart the ledger may be any amount behind, and cannot yet tell a newcomer from a worker that holds outputs.
    async fn catch_up(&self, shared: &Shared, worker: NodeId) {
        if self.current_since.get().is_none()
            && !was_at_work(shared, worker)
            && shared.replica.read(|_| ()).await.is_ok()
        {
            // A newcomer that is put off asks this coordinator less often, so it is worth a moment's wait.
            let _ = timeout(FIRST_VIEW_WAIT_MAX, self.awaits_nobody.wait()).await;
            self.current_since.get_or_init(Instant::now);
        }
    }

    /// Whether a worker would take a place that is kept, after a restart, for this coordinator's share of those who were at work.
    /// Until the ledger is current, every place is.
    fn is_kept_from(&self, shared: &Shared, worker: NodeId) -> bool {
        let Some(since) = self.current_since.get() else { return !was_at_work(shared, worker) };
        if since.elapsed() > LEASE || self.awaits_nobody.get() == Some(&true) || was_at_work(shared, worker) {
            return false;
        }
        let awaited = shared.replica.peek(|ledger| ledger.handover().accounts.len());
        let roster = &shared.config.roster;
        let kept = (awaited + roster.notaries.len()).div_ceil(roster.coordinators.len());
        awaited > 0 && self.early_newcomers.fetch_add(1, Relaxed) + kept >= self.sessions_max
    }
}

/// Whether some accounts are `at_work`, and all have sessions. The fleet's accounts include those that are between coordinators, and
/// its workers do not.
fn are_all_here(at_work: usize, fleet: &Fleet) -> bool {
    (1..=fleet.accounts.min(fleet.workers) as usize).contains(&at_work)
}

/// Raises the limit as far as it may: the usual 1,024 is only a default, for programs that use `select`.
#[cfg(unix)]
fn open_files_max() -> u64 {
    use rustix::process::{Resource::Nofile, Rlimit, getrlimit, setrlimit};
    let limit = getrlimit(Nofile);
    setrlimit(Nofile, Rlimit { current: limit.maximum, ..limit }).ok();
    getrlimit(Nofile).current.unwrap_or(u64::MAX)
}

#[cfg(not(unix))]
fn open_files_max() -> u64 {
    u64::MAX
}

/// Answers "later" to a worker for which there is no room. There is always room for a notary, and for a worker that
/// replaces its own session.
///
/// Callers that have passed this check when the last place is taken still get sessions: about twice [`JOINS_MAX`] at most, half
/// queued and half being admitted. Their files are open already, out of [`FILES_RESERVED`], and no newcomer follows them
/// until the sessions are below the bound again.
pub(super) async fn put_off_if_full(
    State(gateway): State<Arc<Gateway>>,
    caller: Caller,
    request: Request,
    next: Next,
) -> Response {
    if gateway.shared.config.roster.is_notary(caller.id) {
        return next.run(request).await;
    }
    gateway.capacity.catch_up(&gateway.shared, caller.id).await;
    let Capacity { sessions_max, has_said_full, returns, .. } = &gateway.capacity;
    let (sessions, has_one) = {
        let sessions = gateway.sessions();
        (sessions.by_id.len(), sessions.by_runner.contains_key(&caller.id))
    };
    if sessions < sessions_max / 10 * 9 {
        has_said_full.store(false, Relaxed);
    }
    let has_room = || sessions < *sessions_max && !gateway.capacity.is_kept_from(&gateway.shared, caller.id);
    if has_one || has_room() {
        return next.run(request).await;
    }
    if sessions >= *sessions_max && !has_said_full.swap(true, Relaxed) {
        tracing::warn!(
            "this coordinator is full, with {sessions} sessions, and turns workers away. Raise its limit on open \
             files (LimitNOFILE), or add coordinators"
        );
    }
    gateway.shared.metrics.dials_put_off.inc();
    let is_awaited = was_at_work(&gateway.shared, caller.id);
    let wait = if is_awaited { Duration::ZERO } else { returns.lock().unwrap().book(Instant::now()) };
    Later(BACKOFF_MAX + wait).into_response()
}

/// Whether the worker's account was among those at work when the leader last noted them.
fn was_at_work(shared: &Shared, worker: NodeId) -> bool {
    shared.replica.peek(|ledger| {
        let account = ledger.members().account_of(worker);
        account.is_some_and(|account| ledger.handover().accounts.binary_search(&account).is_ok())
    })
}

#[cfg(test)]
mod tests {
    use std::{cmp::Reverse, collections::BinaryHeap};

    use super::*;

    /// The most tries in any minute after the first, if so many come at once and do as they are told for three hours.
    fn busiest_minute(workers: usize) -> u32 {
        let (start, mut minutes) = (Instant::now(), [0; 180]);
        let (mut returns, mut due) =
            (Returns(start), BinaryHeap::from(vec![Reverse(Duration::ZERO); workers]));
        while let Some(Reverse(now)) = due.pop()
            && let Some(tries) = minutes.get_mut(now.as_secs() as usize / 60)
        {
            *tries += 1;
            let wait = returns.book(start + now);
            assert!(wait <= PUT_OFF_MAX);
            due.push(Reverse(now + BACKOFF_MAX / 2 + wait));
        }
        minutes[1..].iter().copied().max().unwrap()
    }

    #[test]
    fn however_many_workers_wait_few_try_in_a_second() {
        assert!((2900..=3100).contains(&busiest_minute(30_000)));
        assert!(busiest_minute(1_000_000) < 60 * 600);
    }

    #[tokio::test(start_paused = true)]
    async fn of_a_surge_only_the_first_few_get_a_handshake_and_then_fifty_a_second() {
        let mut pace = NewcomerPace::new();
        let mut admitted = || (0..5000).filter(|_| pace.admit()).count();
        assert_eq!(admitted(), 200);
        tokio::time::advance(Duration::from_secs(1)).await;
        assert_eq!(admitted(), 50);
    }

    #[test]
    fn no_place_is_kept_if_all_who_were_at_work_have_sessions_elsewhere() {
        let are_here = |workers, accounts| are_all_here(6, &Fleet { workers, accounts, ..Fleet::default() });
        assert!(are_here(6, 6) && !are_here(4, 6) && !are_here(9, 5) && !are_here(0, 0));
    }

    #[test]
    fn a_few_waiting_workers_come_back_at_once() {
        let now = Instant::now();
        let mut returns = Returns(now);
        assert!((0..40).all(|_| returns.book(now) < Duration::from_secs(1)));
    }
}
