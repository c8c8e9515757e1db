//! Beginning and ending a [backup](assay_ledger::Backup).

use std::{collections::BTreeSet, sync::Arc};

use assay_api::{Backup, BackupCheck, BackupId, Cause, Problem};
use assay_commitment::NodeId;
use assay_ledger::{Action, Ledger};
use assay_protocol::Roster;
use axum::{
    Json,
    extract::{Query, State},
};
use serde::Deserialize;
use utoipa::IntoParams;

use super::{
    Api, JsonReply,
    auth::{ActingOperator, Reader},
};
use crate::shared::Shared;

const JOBS_NAMED_MAX: usize = 10;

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
    let Some(backup) = ledger.backup() else { return Ok(Json(None)) };
    Ok(Json(Some(check(shared, backup.id).await?)))
}

async fn check(shared: Arc<Shared>, id: u64) -> Result<BackupCheck, Problem> {
    let checked = tokio::task::spawn_blocking(move || crate::backup::contents::check(&shared.config, id));
    checked.await.map_err(|why| Cause::Unavailable.because(why))?
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct EndQuery {
    /// Give the backup up, whatever its files lack.
    #[serde(default)]
    abandon: bool,
}

/// End this backup. While a host is still due, that gives it up. Once none is, it is refused unless the hosts' files have all that
/// the backup needs.
#[utoipa::path(post, path = "/v1/backup/end", tag = "admin", params(EndQuery), responses((status = OK)))]
pub async fn end_backup(
    State(shared): Api,
    ActingOperator(operator): ActingOperator,
    Query(EndQuery { abandon }): Query<EndQuery>,
    Json(BackupId { id }): Json<BackupId>,
) -> JsonReply<()> {
    let looks_complete = operator.ledger.backup().is_some_and(|it| it.id == id && it.stores_due.is_empty());
    if looks_complete && !abandon {
        refuse_if_lacking(check(shared.clone(), id).await?)?;
    }
    operator.order(&shared, Action::EndBackup(id)).await?;
    Ok(Json(()))
}

fn refuse_if_lacking(
    BackupCheck { jobs_lacking, leaves_bucket_out, .. }: BackupCheck,
) -> Result<(), Problem> {
    if jobs_lacking.is_empty() || leaves_bucket_out {
        return Ok(());
    }
    let named = Vec::from_iter(jobs_lacking.iter().take(JOBS_NAMED_MAX).map(ToString::to_string));
    Err(Cause::Conflict.because(format!(
        "the backup is not complete: no host's file has a good copy of some of the data of {} of its jobs, such as {}. Keep your \
         earlier backup. Let the grid settle, and run `assay backup-host` again on the hosts, to new files. If the status says that \
         data is lost, restore those jobs' files first. Or delete just what `assay job list` and `assay dataset list` mark as lost, and \
         begin another backup. With a client of 0.9.0 or \
         later, --abandon gives this one up",
        jobs_lacking.len(),
        named.join(" ")
    )))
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
