//! Which edits to `grid.toml` a running grid cannot survive.
//!
//! Invitations and receipts are in other people's hands, and cannot be rewritten with the hosts' folders. An
//! invitation names the grid's key, the coordinators and the relay, and a receipt is signed with the grid's key.

use anyhow::{Result, ensure};

use crate::Grid;

/// Refuses to go from `before` to `after` if that would lock volunteers out, or void receipts or running jobs.
pub fn check(before: &Grid, after: &Grid) -> Result<()> {
    ensure!(
        after.grid_key.id() == before.grid_key.id(),
        "grid_key has changed. Every volunteer would be locked out, and no receipt would match the grid any more. \
         For a new key, found a new grid"
    );
    ensure!(
        after.tally_secret == before.tally_secret,
        "tally_secret has changed. Notaries could no longer check the jobs that are running. For a new secret, found \
         a new grid"
    );
    let seats = before.coordinators.len();
    ensure!(
        after.coordinators.len() == seats,
        "this grid has {seats} coordinators for good. Add notaries, or use `assay replace-host`"
    );
    let pairs = || before.coordinators.iter().zip(&after.coordinators);
    for (old, new) in pairs() {
        ensure!(
            new.key.id() == old.key.id(),
            "the key of {} has changed, or its place in the list. Invitations name the keys, and the ledger the \
             places. Use `assay replace-host`, one host at a time",
            old.name
        );
    }
    ensure!(
        pairs().any(|(old, new)| new.address == old.address),
        "every coordinator's address has changed, so no invitation would lead to the grid. Move one at a time"
    );
    let relay = before.roster().relay;
    ensure!(
        relay.is_none() || after.roster().relay == relay,
        "the relay's key, host name or port has changed. Invitations name them, so volunteers behind NAT would be \
         locked out. Keep the name and change only the IP address, or use `assay replace-host`"
    );
    Ok(())
}
