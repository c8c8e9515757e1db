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

use std::{sync::Arc, time::Instant};

use assay_https::{Caller, Stream, StreamListener};
use assay_ledger::Command;
use tokio::{task::JoinSet, time::timeout};

use crate::{
    link::{self, LeaderInbox},
    params::{ELECTION_MAX, LEDGER_POLL},
    shared::Shared,
    website::acme,
};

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
                if timeout(ELECTION_MAX, deposed()).await.is_err() {
                    return tracing::error!(%lagged, "the scheduler cannot keep up, so another node should lead");
                }
            }
            () = keep_time(shared) => {}
            () = acme::keep_renewed(shared) => {}
        }
        tracing::info!(term = elected.term, "no longer leading");
    }
}

/// Moves the ledger's clock on, by which results and uploads expire. It never looks at the date.
async fn keep_time(shared: &Shared) {
    // Any command would have a cold start recorded. An idle grid should not have to wait for one.
    while let Some(command) = shared.replica.peek(|it| it.unrecorded_cold_start(shared.replica.cold_start()))
    {
        if shared.replica.propose(command).await.is_err() {
            tokio::time::sleep(LEDGER_POLL).await;
        }
    }
    let clock = || shared.replica.peek(|ledger| ledger.clock());
    let (mut from, mut read_at) = (clock(), Instant::now());
    loop {
        tokio::time::sleep(LEDGER_POLL).await;
        if shared
            .replica
            .peek(|ledger| ledger.tick_period())
            .is_some_and(|period| read_at.elapsed() >= period)
        {
            let outcome = shared.replica.propose(Command::Tick { from, elapsed: read_at.elapsed() }).await;
            tracing::trace!(?outcome, "moving the ledger's clock on");
        }
        if clock() != from {
            (from, read_at) = (clock(), Instant::now());
        }
    }
}
