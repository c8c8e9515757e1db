//! Which edits to `grid.toml` a running grid cannot survive.
//!
//! Invitations and receipts are in other people's hands, and cannot be rewritten with the hosts' folders. An
//! invitation names the grid's key and the coordinators, and a receipt is signed with the grid's key.

use anyhow::{Result, bail, ensure};
use assay_commitment::{NodeId, SecretKey};

use crate::Grid;

impl Grid {
    /// Accepts these settings as an edit of `applied`, unless the grid cannot survive that. With `forget_store`, the
    /// operator answers for data that is left where it is.
    pub fn edited_from(mut self, applied: &Self, forget_store: bool) -> Result<Self> {
        check(applied, &self, forget_store)?;
        if self.root_token != applied.root_token {
            self.retired_root_tokens.push(assay_coordinator::root_token_hash(&applied.root_token));
        }
        if store(&self) != store(applied) {
            self.store_moves = Some(applied.store_moves.unwrap_or(0) + 1);
        }
        Ok(self)
    }
}

/// Refuses to go from `before` to `after` if that would lock volunteers out, void receipts or running jobs, or lose
/// results. With `forget_store`, the operator has accepted the last.
fn check(before: &Grid, after: &Grid, forget_store: bool) -> Result<()> {
    ensure!(
        keys(after) == keys(before),
        "grid_key has changed. Every volunteer would be locked out, and no receipt would match the grid any more. \
         For a new key, run `assay rotate signing-key`"
    );
    ensure!(
        (after.tally_secret, &after.new_tally_secrets) == (before.tally_secret, &before.new_tally_secrets),
        "tally_secret has changed. Notaries could no longer check the jobs that are running. For a new secret, run \
         `assay rotate tally-secret`"
    );
    ensure!(
        (&after.changes, after.member_ids_used) == (&before.changes, before.member_ids_used)
            && after.revision_ids == before.revision_ids
            && after.store_moves == before.store_moves
            && after.retired_root_tokens == before.retired_root_tokens,
        "[changes], member_ids_used, revision_ids, store_moves or retired_root_tokens has been edited. They are the record of the operator's commands"
    );
    ensure!(
        after.coordinators.len() == before.coordinators.len(),
        "a coordinator was added or dropped by hand. Use `assay add-host` or `assay drain-host`"
    );
    for old in &before.notaries {
        ensure!(
            after.notaries.iter().any(|new| new.key.id() == old.key.id()),
            "{} is gone, or has another key, and it may hold the last copies of results. Use `assay drain-host`, \
             or if it is dead, `assay replace-host`",
            old.name
        );
    }
    if !forget_store {
        check_data_stays(before, after)?;
    }
    ensure!(matches!(after.input_copies, None | Some(2 | 3)), "input_copies must be 2 or 3, or left out");
    if (after.notary_link_mbit, &after.site_link_mbit) != (before.notary_link_mbit, &before.site_link_mbit) {
        after.check_links()?;
    }
    ensure!(
        after.worker_port == before.worker_port,
        "worker_port has changed. Invitations name it, so every volunteer would be locked out"
    );
    let pairs = || before.coordinators.iter().zip(&after.coordinators);
    for (old, new) in pairs() {
        ensure!(
            (new.key.id(), new.member_id) == (old.key.id(), old.member_id),
            "the key of {} has changed, or its place in the list. Invitations name the keys, and the ledger the \
             places. Use `assay replace-host`, one host at a time",
            old.name
        );
    }
    ensure!(
        pairs().any(|(old, new)| new.address == old.address),
        "every coordinator's address has changed, so no invitation would lead to the grid. Move one at a time"
    );
    Ok(())
}

fn check_data_stays(before: &Grid, after: &Grid) -> Result<()> {
    match (store(before), store(after)) {
        (old, new) if old == new => {}
        (Some(_), Some(_)) => bail!(
            "[store] names another bucket, and nothing would copy the stored results and inputs to it. Once you have \
             stopped the notaries and copied every object, run `assay reconfigure --forget-store`"
        ),
        _ => bail!(
            "[store] has changed between disks and a bucket. They keep objects differently, so neither can read a copy \
             of the other, and all stored results and inputs would be lost. If the grid has none, or you follow \
             \"Moving the store\" in docs/settings.md, run `assay reconfigure --forget-store`"
        ),
    }
    for old in before.nodes() {
        ensure!(
            after.nodes().all(|new| new.key.id() != old.key.id() || new.dir == old.dir),
            "the dir of {} has changed, and it would start there without its data. For a larger disk, mount that at \
             {} instead. If you will move the folder yourself, run `assay reconfigure --forget-store`",
            old.name,
            old.dir.display()
        );
    }
    Ok(())
}

fn keys(grid: &Grid) -> (NodeId, Option<NodeId>) {
    (grid.grid_key.id(), grid.next_grid_key.as_ref().map(SecretKey::id))
}

/// Where the store is. A bucket's credentials may change.
fn store(grid: &Grid) -> Option<(&str, Option<&str>)> {
    grid.store.as_ref().map(|bucket| (bucket.name.as_str(), bucket.endpoint.as_deref()))
}
