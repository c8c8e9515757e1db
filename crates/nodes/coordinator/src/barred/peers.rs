//! A coordinator whose disk is new has no list, and one that was down has an old one. So after a whole restore each also logs the
//! lists that the others have yet to log, before it answers anybody. It needs a majority for that, as for any read.

use std::sync::{Arc, atomic::Ordering::SeqCst};

use anyhow::ensure;
use assay_https::{Client, Error, Postcard};
use assay_ledger::Ledger;
use assay_raft::recovery::majority;
use axum::{Router, http::StatusCode, routing::post};
use tokio::{task::JoinSet, time::timeout};

use super::{List, log};
use crate::{params::PEERS_TIMEOUT, shared::Shared};

const PATH: &str = "/unlogged-bars";
/// About half a million tokens.
const LIST_BYTES_MAX: usize = 64 << 20;

/// Logs the lists of the other coordinators, if one may have been left by a restore.
pub(crate) async fn log_peers_lists(shared: &Shared) -> anyhow::Result<()> {
    let Shared { barred, replica, .. } = shared;
    // An operator can confirm the ledger only at a coordinator that has done this.
    let is_due = |ledger: &Ledger| {
        let is_unconfirmed =
            ledger.awaits_confirmation() || ledger.unrecorded_cold_start(replica.cold_start()).is_some();
        is_unconfirmed && barred.may_be_restored()
    };
    if replica.read(|ledger| is_due(ledger)).await? {
        log(shared, &gather(shared).await?).await?;
    }
    barred.has_peers_lists.store(true, SeqCst);
    Ok(())
}

async fn gather(shared: &Shared) -> anyhow::Result<List> {
    let Shared { config, replica, .. } = shared;
    let (client, mut calls) = (Client::new(&config.key, Default::default()), JoinSet::new());
    for member in config.raft_members().filter(|member| member.peer.id != config.key.id()) {
        let client = client.clone();
        calls.spawn(timeout(PEERS_TIMEOUT, async move {
            match client.call::<_, String>(&member.peer, PATH, &(), LIST_BYTES_MAX).await {
                // A release before 0.8.0 shows no list, and to wait for one would stop the grid in mid-upgrade.
                Err(Error::Refused { status: StatusCode::NOT_FOUND, .. }) => Ok(List::default()),
                json => anyhow::Ok(serde_json::from_str::<List>(&json?)?),
            }
        }));
    }
    let lists = Vec::from_iter(calls.join_all().await.into_iter().flatten().flatten());
    ensure!(lists.len() + 1 >= majority(replica.voters().len()), "too few coordinators have answered");
    Ok(lists.into_iter().fold(List::default(), List::union))
}

/// The other side of [`log_peers_lists`]. It sends JSON, as the file has it, so that a list may gain fields.
pub(crate) fn routes(shared: Arc<Shared>) -> Router {
    let unlogged = async move || {
        let list = shared.barred.before_restore.as_ref().filter(|_| !shared.barred.is_logged.load(SeqCst));
        Postcard(
            serde_json::to_string(list.unwrap_or(&List::default())).expect("our own types always serialize"),
        )
    };
    Router::new().route(PATH, post(unlogged))
}
