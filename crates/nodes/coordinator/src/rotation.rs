//! Keeps a coordinator that has missed a rotation from using the old secret.
//!
//! Settings reach the hosts one at a time, and a host that was down comes back with old ones. So a coordinator logs
//! which secrets its settings have retired, before it says that it is ready. One that finds its own secret among those
//! answers 503 to whatever needs it, and clients move on. It still votes.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use assay_api::{Cause, Problem};
use assay_commitment::{Hash, NodeId, SecretKey};
use assay_https::{Client, Postcard};
use assay_ledger::{Command, Ledger, Retired};
use assay_protocol::{FetchCapability, Roster};
use axum::{Router, routing::post};
use tokio::task::JoinSet;

use crate::{
    Config,
    params::{PEERS_TIMEOUT, ROTATION_RETRY_AFTER},
    shared::{Shared, unix_time},
};

/// Where a coordinator asks another whether a secret has been replaced.
const IS_RETIRED_PATH: &str = "/is-retired";

/// How settings and the ledger name a root token without giving it away.
pub fn root_token_hash(token: &str) -> Hash {
    Hash::of_value("assay retired root token", &token)
}

fn key_hash(key: NodeId) -> Hash {
    Hash::of_value("assay retired key", &key)
}

fn retired_by(config: &Config) -> Retired {
    let changes = &config.roster.changes;
    let keys = changes.retired_keys.iter().map(|retired| key_hash(retired.key));
    Retired {
        secrets: keys.chain(config.retired_root_tokens.iter().copied()).collect(),
        tally_generation: changes.tally_generation,
        store_moves: config.store_moves.unwrap_or(0),
    }
}

/// Whether the ledger has every rotation of this coordinator's settings.
pub(crate) fn is_recorded(shared: &Shared) -> bool {
    shared.replica.peek(|ledger| ledger.retired().includes(&retired_by(&shared.config)))
}

/// Logs those rotations, unless the ledger has them. It never returns.
pub(crate) async fn record(shared: Arc<Shared>) {
    while !is_recorded(&shared) {
        if shared.replica.health().is_ready() {
            _ = shared.replica.propose(Command::Retire(retired_by(&shared.config))).await;
        }
        tokio::time::sleep(ROTATION_RETRY_AFTER).await;
    }
    std::future::pending().await
}

/// Fails if the root token has been replaced. All tokens are hashed with it, so this coordinator can then judge none.
pub(crate) fn check_root_token(shared: &Shared, ledger: &Ledger) -> Result<(), Problem> {
    if shared.is_root_token_replaced.load(Relaxed) {
        return Err(old_settings("root token"));
    }
    unless_retired(ledger, root_token_hash(&shared.config.root_token), "root token")
}

/// The tokens that are revoked, those that an earlier root token issued, and those root tokens.
pub(crate) fn void_tokens(shared: &Shared, ledger: &Ledger) -> Result<Vec<Hash>, Problem> {
    check_root_token(shared, ledger)?;
    let root = crate::http::root_id(shared);
    let void = ledger.members().tokens().iter().filter(|(_, token)| token.revoked || token.root != root);
    let ids = std::collections::BTreeSet::from_iter(void.flat_map(|(&id, token)| [id, token.root]));
    Ok(ids
        .into_iter()
        .filter(|&id| id != root)
        .chain(shared.config.retired_root_tokens.iter().copied())
        .collect())
}

/// With no majority, our own ledger may be older than the rotation. So this asks all who answer in time, and
/// [`check_root_token`] then fails if any of them knows better.
pub(crate) async fn ask_peers_about_root_token(shared: &Shared) {
    let Shared { config, .. } = shared;
    let (client, token) = (Client::new(&config.key, Default::default()), root_token_hash(&config.root_token));
    let mut calls = JoinSet::new();
    for member in config.raft_members().filter(|member| member.peer.id != config.key.id()) {
        let client = client.clone();
        let call = async move { client.call::<_, bool>(&member.peer, IS_RETIRED_PATH, &token, 1).await };
        calls.spawn(tokio::time::timeout(PEERS_TIMEOUT, call));
    }
    if calls.join_all().await.into_iter().any(|answer| matches!(answer, Ok(Ok(true)))) {
        shared.is_root_token_replaced.store(true, Relaxed);
    }
}

/// The other side of [`ask_peers_about_root_token`].
pub(crate) fn routes(shared: Arc<Shared>) -> Router {
    let is_retired = async move |Postcard(secret): Postcard<Hash>| {
        let is_logged = shared.replica.peek(|ledger| ledger.retired().secrets.contains(&secret));
        Postcard(is_logged || retired_by(&shared.config).secrets.contains(&secret))
    };
    Router::new().route(IS_RETIRED_PATH, post(is_retired))
}

/// Whether holders would honour a fetch capability that we signed now. They do for a day after a rotation, so that the
/// first host that is installed need not carry the whole fleet.
pub(crate) fn may_serve_runners(shared: &Shared) -> bool {
    let (roster, key) = (shared.newest_roster.get(), shared.config.grid_key.id());
    !roster.has_retired(key) || roster.may_sign(key, unix_time() + FetchCapability::LIFETIME_SECONDS)
}

/// The newest roster, unless the ledger knows of a later signing key.
pub(crate) fn current_roster(shared: &Shared) -> Result<Roster, Problem> {
    let roster = shared.newest_roster.get();
    shared.replica.peek(|ledger| unless_retired(ledger, key_hash(roster.grid_key), "signing key"))?;
    Ok(Roster::clone(&roster))
}

/// The key for receipts and clients' capabilities, unless it has been replaced.
pub(crate) fn signing_key(shared: &Shared) -> Result<&SecretKey, Problem> {
    let key = &shared.config.grid_key;
    shared.replica.peek(|ledger| unless_retired(ledger, key_hash(key.id()), "signing key")).map(|()| key)
}

fn unless_retired(ledger: &Ledger, secret: Hash, name: &str) -> Result<(), Problem> {
    if ledger.retired().secrets.contains(&secret) { Err(old_settings(name)) } else { Ok(()) }
}

fn old_settings(secret: &str) -> Problem {
    Cause::Unavailable.because(format!(
        "this coordinator has old settings, with a {secret} that has been replaced: install its newest folder"
    ))
}
