//! Keeps a coordinator that has missed a rotation from using the old secret.
//!
//! Settings reach the hosts one at a time, and a host that was down comes back with old ones. So a coordinator logs
//! which secrets its settings have retired, before it says that it is ready. One that finds its own secret among those
//! answers 503 to whatever needs it, and clients move on. It still votes.

use std::{sync::Arc, time::Duration};

use assay_api::{Cause, Problem};
use assay_commitment::{Hash, NodeId, SecretKey};
use assay_ledger::{Command, Ledger, Retired};

use crate::{Config, shared::Shared};

const RETRY_AFTER: Duration = Duration::from_millis(100);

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
        tokio::time::sleep(RETRY_AFTER).await;
    }
    std::future::pending().await
}

/// Fails if the root token has been replaced. All tokens are hashed with it, so this coordinator can then judge none.
pub(crate) fn check_root_token(config: &Config, ledger: &Ledger) -> Result<(), Problem> {
    unless_retired(ledger, root_token_hash(&config.root_token), "root token")
}

/// The key for receipts and clients' capabilities, unless it has been replaced.
pub(crate) fn signing_key(shared: &Shared) -> Result<&SecretKey, Problem> {
    let key = &shared.config.grid_key;
    shared.replica.peek(|ledger| unless_retired(ledger, key_hash(key.id()), "signing key")).map(|()| key)
}

fn unless_retired(ledger: &Ledger, secret: Hash, name: &str) -> Result<(), Problem> {
    if ledger.retired().secrets.contains(&secret) {
        return Err(Cause::Unavailable.because(format!(
            "this coordinator has old settings, with a {name} that has been replaced: install its newest folder"
        )));
    }
    Ok(())
}
