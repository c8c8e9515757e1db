//! A coordinator whose disk is new has no list, and one that was down has an old one. So after a whole restore each also logs the
//! lists that the others have yet to log, before it answers anybody. It needs a majority for that, as for any read.

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering::SeqCst},
};

use anyhow::ensure;
use assay_api::{Cause, Problem};
use assay_commitment::NodeId;
use assay_https::{Client, Error, Postcard};
use assay_ledger::{Barrable, Ledger};
use assay_raft::recovery::majority;
use axum::{Router, http::StatusCode, routing::post};
use tokio::{task::JoinSet, time::timeout};

use super::{List, log, save};
use crate::{
    Config,
    params::{BARRED_SAVE_WAIT_MAX, PEERS_TIMEOUT},
    shared::Shared,
};

const PATH: &str = "/unlogged-bars";
const SAVE_PATH: &str = "/save-bars";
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
        let (theirs, own) = (gather(shared).await?, own_list(shared).await);
        let survivors = theirs.iter().chain([&own]).filter(|list| list.has_followed_ledger).count();
        let theirs = theirs.into_iter().fold(List::default(), List::union);
        log(shared, &theirs).await?;
        barred.current.lock().await.list.tokens.extend(&theirs.tokens);
        let all = theirs.union(own);
        if all.is_of_restore {
            // By the settings, since the grid may have grown after the backup.
            let can_vouch = survivors >= majority(shared.config.raft_members().count());
            hide_unvouched(shared, &if can_vouch { all } else { List::default() }).await?;
        }
    }
    barred.has_peers_lists.store(true, SeqCst);
    Ok(())
}

async fn hide_unvouched(shared: &Shared, list: &List) -> anyhow::Result<()> {
    let bars = shared.replica.read(|ledger| list.unvouched_in(ledger)).await?;
    for (result, _) in &bars.standings {
        if let Barrable::Result(job) = result {
            tracing::warn!(%job, "it may have been unpublished since the backup, and is hidden until `assay job publish`");
        }
    }
    log(shared, &bars).await?;
    let own = &mut shared.barred.current.lock().await.list;
    *own = std::mem::take(own).union(bars);
    Ok(())
}

/// The list that a restore has left, until it is logged. After that only the tokens, and the standings, which vouch for what is public.
async fn own_list(Shared { barred, .. }: &Shared) -> List {
    match barred.before_restore.as_ref().filter(|_| !barred.is_logged.load(SeqCst)) {
        Some(unlogged) => unlogged.clone(),
        None => {
            let List { ref tokens, ref standings, has_followed_ledger, .. } =
                barred.current.lock().await.list;
            List {
                tokens: tokens.clone(),
                standings: standings.clone(),
                has_followed_ledger,
                ..List::default()
            }
        }
    }
}

async fn gather(shared: &Shared) -> anyhow::Result<Vec<List>> {
    let Shared { config, replica, .. } = shared;
    let answers = ask_peers(config).await.into_values().flatten();
    let lists = Vec::from_iter(answers.filter_map(|json| serde_json::from_str::<List>(&json).ok()));
    ensure!(lists.len() + 1 >= majority(replica.voters().len()), "too few coordinators have answered");
    Ok(lists)
}

/// Saves this list and enough others that any majority which survives has one of them. If they fail, the order holds all the
/// same, but only until a restore, and its sender is told so.
pub(crate) async fn save_at_majority(shared: &Shared) -> Result<(), Problem> {
    let config = &shared.config;
    let (client, mut calls) = (Client::new(&config.key, Default::default()), JoinSet::new());
    for member in config.raft_members().filter(|member| member.peer.id != config.key.id()) {
        let client = client.clone();
        calls.spawn(timeout(BARRED_SAVE_WAIT_MAX, async move {
            client.call::<_, bool>(&member.peer, SAVE_PATH, &(), LIST_BYTES_MAX).await
        }));
    }
    let own = timeout(BARRED_SAVE_WAIT_MAX, save(shared)).await;
    let mut saved = usize::from(own == Ok(true));
    while saved < majority(config.raft_members().count())
        && let Some(answer) = calls.join_next().await
    {
        // Release 0.8.0 cannot be asked, and saves its list by its own timer.
        saved += usize::from(matches!(
            answer,
            Ok(Ok(Ok(true) | Err(Error::Refused { status: StatusCode::NOT_FOUND, .. })))
        ));
    }
    if saved < majority(config.raft_members().count()) {
        return Err(Cause::Unavailable.because(
            "it has taken effect, but too few coordinators could record that on their disks, so a restore would undo it. Run the \
             command again once most of them are up and have room",
        ));
    }
    Ok(())
}

/// The names of the other coordinators that run a release from before 0.8.0. Only those lack this route.
pub(crate) async fn of_earlier_releases(config: &Config) -> Vec<&str> {
    let answers = ask_peers(config).await;
    let lacks_route =
        |id| matches!(answers.get(id), Some(Err(Error::Refused { status: StatusCode::NOT_FOUND, .. })));
    config
        .roster
        .coordinators
        .iter()
        .filter(|it| lacks_route(&it.peer.id))
        .map(|it| it.name.as_str())
        .collect()
}

/// Whatever each of the other coordinators answers in time.
async fn ask_peers(config: &Config) -> BTreeMap<NodeId, Result<String, Error>> {
    let (client, mut calls) = (Client::new(&config.key, Default::default()), JoinSet::new());
    for member in config.raft_members().filter(|member| member.peer.id != config.key.id()) {
        let client = client.clone();
        calls.spawn(timeout(PEERS_TIMEOUT, async move {
            (member.peer.id, client.call(&member.peer, PATH, &(), LIST_BYTES_MAX).await)
        }));
    }
    calls.join_all().await.into_iter().flatten().collect()
}

/// The other side of [`log_peers_lists`]. It sends JSON, as the file has it, so that a list may gain fields.
pub(crate) fn routes(shared: Arc<Shared>) -> Router {
    let saver = shared.clone();
    let saved = async move || Postcard(save(&saver).await);
    let unlogged = async move || {
        Postcard(serde_json::to_string(&own_list(&shared).await).expect("our own types always serialize"))
    };
    Router::new().route(PATH, post(unlogged)).route(SAVE_PATH, post(saved))
}
