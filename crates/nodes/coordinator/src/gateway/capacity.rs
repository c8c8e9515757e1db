//! How many sessions a coordinator has room for: as many as its limit on open files allows.
//!
//! A process that has run out of files can neither write a snapshot nor dial another coordinator. So workers are turned
//! away well before that, and go to another coordinator.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use assay_https::{Caller, Later};
use assay_liveness::BACKOFF_MAX;
use axum::{
    extract::{Request, State},
    middleware::Next,
    response::{IntoResponse, Response},
};

use super::Gateway;
use crate::shared::Shared;

/// How many callers may be waiting to be admitted.
pub(super) const JOINS_MAX: usize = 512;
/// For all else that can be open at once: those callers, as many in their handshakes, and 768 clients on each of the
/// ports that the public can reach. A small limit is simply halved.
const FILES_RESERVED: u64 = 4096;
/// Room for a whole fleet of four times the target size, should the other gateways be down. That is about 3 GB.
const SESSIONS_MAX: u64 = 120_000;

/// The bound on this gateway's sessions.
pub(super) struct Capacity {
    sessions_max: usize,
    has_said_full: AtomicBool,
}

impl Capacity {
    pub fn new(shared: &Shared) -> Self {
        let files_max = open_files_max();
        let sessions_max = SESSIONS_MAX.min(files_max - FILES_RESERVED.min(files_max / 2));
        #[cfg(feature = "lab")]
        let sessions_max =
            shared.config.lab.sessions_max.map_or(sessions_max, |it| sessions_max.min(it.into()));
        shared.metrics.sessions_max.set(sessions_max as i64);
        Self { sessions_max: sessions_max as usize, has_said_full: AtomicBool::new(false) }
    }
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
pub(super) async fn put_off_if_full(
    State(gateway): State<Arc<Gateway>>,
    caller: Caller,
    request: Request,
    next: Next,
) -> Response {
    let Capacity { sessions_max, has_said_full } = &gateway.capacity;
    let (sessions, has_one) = {
        let sessions = gateway.sessions();
        (sessions.by_id.len(), sessions.by_runner.contains_key(&caller.id))
    };
    if sessions < sessions_max / 10 * 9 {
        has_said_full.store(false, Relaxed);
    }
    if sessions < *sessions_max || has_one || gateway.shared.config.roster.is_notary(caller.id) {
        return next.run(request).await;
    }
    if !has_said_full.swap(true, Relaxed) {
        tracing::warn!(
            "this coordinator is full, with {sessions} sessions, and turns workers away. Raise its limit on open \
             files (LimitNOFILE), or add coordinators"
        );
    }
    gateway.shared.metrics.dials_put_off.inc();
    Later(BACKOFF_MAX).into_response()
}
