//! What a coordinator does while it leads.
//!
//! All of it is soft state, made afresh for each term and thrown away at its end. A leader that has been deposed
//! without knowing can waste some work, but can break no promise: it changes facts only through the log.
//!
//! - `term`: the loop around the scheduler.
//! - `routes`: which gateway each runner is behind.
//! - `proposer`: commands into the log, and their outcomes back.

mod proposer;
mod routes;
mod term;

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use assay_https::{Caller, Stream, StreamListener};
use assay_ledger::Command;
use tokio::{task::JoinSet, time::timeout};

use crate::{
    link::{self, LeaderInbox},
    shared::{Shared, unix_time},
    website::acme,
};

const DEPOSAL_WAIT: Duration = Duration::from_secs(5);
/// The ledger knows when an upload began, not when it was last active. 20 TB of reads pack into 2.4 TB, which take
/// two days at 100 Mbit/s.
const UPLOAD_AGE_MAX: Duration = Duration::from_secs(7 * 24 * 3600);
const UPLOAD_REVIEW_PERIOD: Duration = Duration::from_secs(600);
/// How soon a new retention period is noticed.
const RETENTION_POLL: Duration = Duration::from_secs(1);

pub(crate) async fn run(shared: Arc<Shared>, mut links: StreamListener, inbox: LeaderInbox) {
    let accept_links = async {
        let mut carried = JoinSet::new();
        while let Some((caller, stream)) = links.accept().await {
            while carried.try_join_next().is_some() {}
            carried.spawn(accept_link(shared.clone(), inbox.clone(), caller, stream));
        }
    };
    tokio::select! {
        () = accept_links => {}
        () = lead_when_elected(&shared, &inbox) => {}
    }
}

async fn accept_link(shared: Arc<Shared>, inbox: LeaderInbox, caller: Caller, stream: Stream) {
    let gateway = shared.config.raft_members().find(|member| member.peer.id == caller.id);
    let Some(member_id) = gateway.map(|member| member.member_id) else { return };
    let (gateways, ours) = link::pair();
    inbox.offer(member_id, ours);
    let ended = gateways.carry(stream).await;
    tracing::debug!(member_id, ?ended, "a gateway's link has ended");
}

async fn lead_when_elected(shared: &Arc<Shared>, inbox: &LeaderInbox) {
    let mut leaders = shared.replica.leader();
    let member_id = shared.config.member_id();
    while let Ok(Some(elected)) =
        leaders.wait_for(|now| now.is_some_and(|now| now.member_id == member_id)).await.map(|now| *now)
    {
        tracing::info!(term = elected.term, "leading");
        let deposed = || async { _ = shared.replica.leader().wait_for(|now| *now != Some(elected)).await };
        tokio::select! {
            () = deposed() => {}
            lagged = term::run(shared.clone(), elected.term, inbox.open()) => {
                // A second scheduler in one term would reuse the first one's names for attempts.
                if timeout(DEPOSAL_WAIT, deposed()).await.is_err() {
                    return tracing::error!(%lagged, "the scheduler cannot keep up, so another node should lead");
                }
            }
            () = abandon_old_uploads(shared) => {}
            () = expire_old_results(shared) => {}
            () = acme::keep_renewed(shared) => {}
        }
        tracing::info!(term = elected.term, "no longer leading");
    }
}

/// A client that vanished in mid-upload would otherwise leave its parts in the store for ever.
async fn abandon_old_uploads(shared: &Shared) {
    loop {
        tokio::time::sleep(UPLOAD_REVIEW_PERIOD).await;
        let cutoff = unix_time().saturating_sub(UPLOAD_AGE_MAX.as_secs());
        let old: Vec<_> = shared.replica.peek(|ledger| {
            ledger.uploads().filter(|upload| upload.opened < cutoff).map(|upload| upload.job).collect()
        });
        for job in old {
            let outcome = shared.replica.propose(Command::Abandon(job)).await;
            tracing::info!(%job, ?outcome, "abandoning an upload that was never finished");
        }
    }
}

/// Moves the ledger's retention clock on. The pace comes from a monotonic clock, so that a wrong date cannot hurry it.
async fn expire_old_results(shared: &Shared) {
    let mut last = Instant::now();
    loop {
        tokio::time::sleep(RETENTION_POLL).await;
        let retention = shared.replica.peek(|ledger| ledger.retention());
        if retention.is_some_and(|retention| last.elapsed().as_secs() >= retention.period_s()) {
            last = Instant::now();
            let outcome = shared.replica.propose(Command::Expire { now: unix_time() }).await;
            tracing::debug!(?outcome, "expiring old results");
        }
    }
}
