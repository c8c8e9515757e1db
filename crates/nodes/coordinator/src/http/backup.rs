//! Beginning and ending a [backup](assay_ledger::Backup).

use std::collections::BTreeSet;

use assay_api::{Backup, BackupCheck, BackupId, Cause};
use assay_commitment::NodeId;
use assay_ledger::{Action, Ledger};
use assay_protocol::Roster;
use axum::{Json, extract::State};

use super::{
    Api, JsonReply,
    auth::{ActingOperator, Reader},
};

/// Show the backup that is under way, or null.
#[utoipa::path(get, path = "/v1/backup", tag = "grid", responses((status = OK, body = Option<Backup>)))]
pub async fn backup(State(shared): Api, Reader(ledger): Reader) -> Json<Option<Backup>> {
    Json(describe(&ledger, &shared.config.roster))
}

/// Begin a backup, in place of any that is under way. The coordinators set their ledgers aside, and nothing is deleted from the
/// store until it ends.
#[utoipa::path(post, path = "/v1/backup", tag = "admin", responses((status = OK)))]
pub async fn begin_backup(
    State(shared): Api,
    ActingOperator(operator): ActingOperator,
    Json(BackupId { id }): Json<BackupId>,
) -> JsonReply<()> {
    let backup = crate::backup::plan(id, &shared.config.roster);
    operator.order(&shared, Action::BeginBackup(backup)).await?;
    Ok(Json(()))
}

/// Hold what the hosts have saved for the backup that is under way against all that it needs. Null if none is under way.
#[utoipa::path(get, path = "/v1/backup/check", tag = "grid", responses((status = OK, body = Option<BackupCheck>)))]
pub async fn check_backup(State(shared): Api, Reader(ledger): Reader) -> JsonReply<Option<BackupCheck>> {
    let id = ledger.backup().map(|backup| backup.id);
    let check = move || id.map(|id| crate::backup::contents::check(&shared.config, id)).transpose();
    let checked = tokio::task::spawn_blocking(check).await;
    checked.map_err(|why| Cause::Unavailable.because(why))?.map(Json)
}

/// End this backup, whether or not every host has been saved.
#[utoipa::path(post, path = "/v1/backup/end", tag = "admin", responses((status = OK)))]
pub async fn end_backup(
    State(shared): Api,
    ActingOperator(operator): ActingOperator,
    Json(BackupId { id }): Json<BackupId>,
) -> JsonReply<()> {
    operator.order(&shared, Action::EndBackup(id)).await?;
    Ok(Json(()))
}

pub(super) fn describe(ledger: &Ledger, roster: &Roster) -> Option<Backup> {
    let name = |&node: &NodeId| {
        let member = roster.coordinators.iter().chain(&roster.notaries).find(|member| member.peer.id == node);
        member.map_or_else(
            || "a node that this coordinator's settings lack".to_owned(),
            |member| member.name.clone(),
        )
    };
    let names =
        |nodes: &BTreeSet<NodeId>| nodes.iter().map(name).collect::<BTreeSet<_>>().into_iter().collect();
    let backup = ledger.backup()?;
    Some(Backup {
        id: backup.id,
        ledgers_due: names(&backup.ledgers_due),
        stores_due: names(&backup.stores_due),
    })
}
