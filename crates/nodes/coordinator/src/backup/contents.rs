//! Deciding whether a backup is complete: the hosts' files must have, between them, every object that its ledgers need.
//!
//! `assay backup-host` asks every coordinator what its copy of the ledger needs, and then tells each which of all that it has saved.
//! So any one of them can add the hosts up. None of this is in the ledger: it is a bit for each object and host, and whoever has
//! lost it only leaves the answer to another.

use std::{
    fs::{self, File},
    io::Write,
    path::Path,
    sync::Arc,
};

use assay_api::{BackupCheck, Cause, Problem};
use assay_commitment::{Hash, NodeId};
use assay_dataflow::JobId;
use assay_https::{Caller, Postcard, only_for};
use assay_protocol::{BackupContents, Need, StorageState, coordinator_path};
use axum::{Router, extract::DefaultBodyLimit, routing::post};
use tokio::task::spawn_blocking;

use super::{NEEDS_NAME, ledger_for_backup, sync_folder};
use crate::{Config, shared::Shared};

/// It has a file for each notary: a checksum, a backup's id, and the [`BackupContents`] of that host's latest file.
const FOLDER_NAME: &str = "backup.contents";
/// A bit for each of a billion objects, and 45 bytes for each of two million jobs.
const CONTENTS_BYTES_MAX: usize = 256 << 20;

pub(crate) fn routes(shared: Arc<Shared>) -> Router {
    let (dir, same_dir) = (shared.config.dir.clone(), shared.config.dir.clone());
    let needs = async move |Postcard(backup)| blocking(move || needs(&dir, backup)).await;
    let saved = async move |caller: Caller, Postcard((backup, contents))| {
        blocking(move || record(&same_dir, caller.id, backup, contents)).await
    };
    let routes = Router::new()
        .route(coordinator_path::BACKUP_NEEDS, post(needs))
        .route(coordinator_path::BACKUP_CONTENTS, post(saved))
        .layer(DefaultBodyLimit::max(CONTENTS_BYTES_MAX));
    only_for(move |key| shared.config.roster.is_notary(key), routes)
}

async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> anyhow::Result<T> + Send + 'static,
) -> Postcard<Result<T, String>> {
    let outcome = spawn_blocking(work).await.unwrap_or_else(|why| Err(why.into()));
    Postcard(outcome.map_err(|why| why.to_string()))
}

/// `None` if this coordinator has no ledger set aside for that backup, as after its disk was replaced.
fn needs(dir: &Path, backup: u64) -> anyhow::Result<Option<Vec<Need>>> {
    let Some((copy, _)) = ledger_for_backup(dir).filter(|&(_, id)| id == backup) else { return Ok(None) };
    let states: Vec<(JobId, StorageState)> = postcard::from_bytes(&fs::read(copy.join(NEEDS_NAME))?)?;
    Ok(Some(states.iter().filter_map(|(job, state)| Need::of(*job, state)).collect()))
}

fn record(dir: &Path, notary: NodeId, backup: u64, contents: BackupContents) -> anyhow::Result<()> {
    let folder = dir.join(FOLDER_NAME);
    let (path, draft) = (folder.join(notary.to_string()), folder.join(format!("{notary}.draft")));
    fs::create_dir_all(&folder)?;
    let (bytes, mut file) = (postcard::to_stdvec(&(backup, contents))?, File::create(&draft)?);
    file.write_all(&[&Hash::of(&bytes).0[..], &bytes].concat())?;
    file.sync_all()?;
    fs::rename(draft, path)?;
    Ok(sync_folder(&folder).and_then(|()| sync_folder(dir))?)
}

/// `None` if it is absent, damaged, or of another backup.
fn recorded(dir: &Path, notary: NodeId, backup: u64) -> Option<BackupContents> {
    let file = fs::read(dir.join(FOLDER_NAME).join(notary.to_string())).ok()?;
    let (checksum, bytes) = file.split_first_chunk()?;
    let (id, contents): (u64, _) = postcard::from_bytes(bytes).ok()?;
    (id == backup && *checksum == Hash::of(bytes).0).then_some(contents)
}

/// Adds up what the hosts have saved. It fails if something is lacking that a host may have saved without our knowing. It blocks.
pub(crate) fn check(Config { dir, roster, .. }: &Config, id: u64) -> Result<BackupCheck, Problem> {
    let mut untold = Vec::new();
    let files = roster.notaries.iter().filter_map(|notary| {
        let contents = recorded(dir, notary.peer.id, id);
        untold.extend(contents.is_none().then_some(notary.name.as_str()));
        contents
    });
    let check = files.reduce(BackupContents::union).map(|all| BackupCheck {
        id,
        jobs_lacking: all.jobs_lacking().into_iter().collect(),
        leaves_bucket_out: all.leaves_bucket_out,
    });
    check.filter(|check| check.jobs_lacking.is_empty() || untold.is_empty()).ok_or_else(|| {
        Cause::Unavailable.because(format!(
            "this coordinator has no record of what {} saved. Run this release's `assay backup-host FILE` there",
            untold.join(", ")
        ))
    })
}
