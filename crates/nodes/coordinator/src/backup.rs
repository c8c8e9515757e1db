//! A coordinator's part in a [backup](assay_ledger::Backup): it keeps a copy of its folder from when that began.
//!
//! The copy lies in `backup/`, and is what `assay backup-host` saves as this coordinator's folder. It has one more file, which
//! names the backup. No coordinator starts on it until `assay restore` has renamed that file.

pub(crate) mod contents;

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::ensure;
use assay_dataflow::JobId;
use assay_https::OwnIncarnation;
use assay_ledger::{Backup, Command, Ledger};
use assay_protocol::{Member, Roster, StorageState};
use assay_raft::recovery::LogPosition;
use tokio::task::spawn_blocking;

use crate::{
    Config, folder_format,
    params::{BACKUP_RETRY_AFTER, LEDGER_POLL},
    shared::Shared,
};

const COPY_NAME: &str = "backup";
const DRAFT_NAME: &str = "backup.draft";
const ID_NAME: &str = "BACKUP";
/// In the copy: what its ledger relies on in the store. The ledger may have let go of that by the time that the store is saved.
const NEEDS_NAME: &str = "NEEDS";
const RESTORED_NAME: &str = "RESTORED";

/// The folder in which the coordinator of `dir` has set its ledger aside, and the id of the backup that this is for.
pub fn ledger_for_backup(dir: &Path) -> Option<(PathBuf, u64)> {
    let copy = dir.join(COPY_NAME);
    backup_id(&copy.join(ID_NAME)).map(|id| (copy, id))
}

fn backup_id(file: &Path) -> Option<u64> {
    fs::read_to_string(file).ok()?.trim().parse().ok()
}

/// Whether the ledger in `dir` goes on from the very backup that is unpacked in `unpacked`, and not yet accepted.
pub fn was_restored_from(dir: &Path, unpacked: &Path) -> bool {
    backup_id(&unpacked.join(ID_NAME)).is_some_and(|id| backup_id(&dir.join(RESTORED_NAME)) == Some(id))
}

/// The ledger in a backup's file, or in the folder of a stopped coordinator.
#[derive(Clone, Copy)]
pub struct SavedLedger {
    /// The backup's id. A copy of a stopped host has none.
    pub backup: Option<u64>,
    /// Where its log ends. That may differ a little between the hosts of one backup.
    pub end: LogPosition,
    /// Whether one coordinator commits to it alone.
    pub has_one_voter: bool,
}

impl SavedLedger {
    /// The ledger in `dir`, if any. Damage is an error of the kind [`io::ErrorKind::InvalidData`].
    pub fn read(dir: &Path) -> io::Result<Option<Self>> {
        if !assay_raft::holds_data(dir)? {
            return Ok(None);
        }
        Ok(assay_raft::check_copy(dir)?.map(|end| Self {
            backup: backup_id(&dir.join(ID_NAME)),
            end: end.position,
            has_one_voter: end.voters.any().len() == 1,
        }))
    }
}

/// Checks that the ledger which has been unpacked in `dir` is one for these settings, and lets a coordinator start on it.
pub fn accept_restored(config: &Config, dir: &Path) -> anyhow::Result<()> {
    folder_format::check(&Config { dir: dir.into(), ..config.clone() })?;
    fs::remove_file(dir.join(NEEDS_NAME)).ok();
    Ok(note_restored(dir)?)
}

/// As [`accept_restored`] for an empty `dir`, which then counts as an earlier backup than any other host's.
pub fn accept_blank(config: &Config, dir: &Path) -> anyhow::Result<()> {
    accept_restored(config, dir)?;
    Ok(assay_raft::restore_blank(dir)?)
}

/// Fails if no coordinator could start on the ledger that is set aside in `copy`.
pub fn check_ledger_copy(copy: &Path) -> anyhow::Result<()> {
    assay_raft::check_copy(copy).map(drop).map_err(|why| {
        anyhow::anyhow!(
            "the ledger in {} cannot be read back: {why}. Keep your earlier backup, check this disk and the room in the temporary folder, and begin a new backup",
            copy.display()
        )
    })
}

/// Fails if a backup has been unpacked in `dir` by hand. A grid of format 3 may have been running on one.
pub(crate) fn check_is_no_backup(dir: &Path) -> anyhow::Result<()> {
    ensure!(
        !dir.join(ID_NAME).try_exists()? || !assay_raft::is_copy(dir),
        "{} holds a backup that was unpacked by hand. Run `assay restore` on the backup's file",
        dir.display()
    );
    Ok(note_restored(dir)?)
}

fn note_restored(dir: &Path) -> io::Result<()> {
    if dir.join(ID_NAME).try_exists()? {
        fs::rename(dir.join(ID_NAME), dir.join(RESTORED_NAME))
    } else {
        Ok(())
    }
}

/// A backup of the nodes that `roster` lists, with nothing done yet.
pub(crate) fn plan(id: u64, roster: &Roster) -> Backup {
    let ids = |members: &[Member]| members.iter().map(|member| member.peer.id).collect::<BTreeSet<_>>();
    let (mut ledgers_due, stores_due) = (ids(&roster.coordinators), ids(&roster.notaries));
    // One that has given up its vote no longer follows the ledger.
    ledgers_due.retain(|&coordinator| !roster.is_draining(coordinator));
    Backup { id, revision: roster.changes.revision, ledgers_copied: BTreeSet::new(), ledgers_due, stores_due }
}

enum Step {
    Copy(u64),
    Report(u64),
    /// A restored ledger is from the middle of its own backup, which would keep the notaries from deleting for ever.
    End(u64),
    RemoveCopy,
}

/// It never returns.
pub(crate) async fn take_part(shared: Arc<Shared>) {
    let (dir, me) = (&shared.config.dir, shared.config.key.id());
    let (restored, mut copied) =
        (backup_id(&dir.join(RESTORED_NAME)), ledger_for_backup(dir).map(|(_, id)| id));
    loop {
        tokio::time::sleep(LEDGER_POLL).await;
        let next_step = |ledger: &Ledger| match ledger.backup() {
            // Each copy lacks its own report. If none is due, only this host was restored, and the backup goes on.
            Some(backup) if restored == Some(backup.id) => {
                (!backup.ledgers_due.is_empty()).then_some(Step::End(backup.id))
            }
            Some(backup) if copied == Some(backup.id) => {
                backup.ledgers_due.contains(&me).then_some(Step::Report(backup.id))
            }
            Some(backup) if backup.ledgers_due.contains(&me) => Some(Step::Copy(backup.id)),
            _ => copied.map(|_| Step::RemoveCopy),
        };
        // A replica that is catching up passes through backups that ended long ago.
        if shared.replica.peek(|ledger| next_step(ledger)).is_none() {
            continue;
        }
        let Ok(Some(step)) = shared.replica.read(|ledger| next_step(ledger)).await else { continue };
        let outcome = match step {
            Step::Report(id) => {
                let in_its_view = Box::new(plan(id, &shared.config.roster));
                propose(&shared, Command::LedgerCopied { coordinator: me, in_its_view }).await
            }
            Step::End(backup) => propose(&shared, Command::EndBackup(backup)).await,
            Step::Copy(id) => copy(&shared, id).await.map(|()| copied = Some(id)),
            Step::RemoveCopy => remove(dir.join(COPY_NAME)).await.map(|()| copied = None),
        };
        if let Err(error) = outcome {
            tracing::warn!(%error, "cannot do this coordinator's part in a backup");
            remove(dir.join(DRAFT_NAME)).await.ok();
            tokio::time::sleep(BACKUP_RETRY_AFTER).await;
        }
    }
}

async fn propose(shared: &Shared, command: Command) -> io::Result<()> {
    shared.replica.propose(command).await.map(drop).map_err(io::Error::other)
}

async fn copy(shared: &Shared, id: u64) -> io::Result<()> {
    let (dir, draft) = (shared.config.dir.clone(), shared.config.dir.join(DRAFT_NAME));
    remove(dir.join(COPY_NAME)).await?;
    remove(draft.clone()).await?;
    tokio::fs::create_dir(&draft).await?;
    // The copy is of some moment between these two readings, and a job may end meanwhile.
    let states = |ledger: &Ledger| {
        BTreeMap::from_iter(ledger.stored_jobs().map(|(job, _)| (job, state_to_save(ledger, job))))
    };
    let before = shared.replica.peek(|ledger| states(ledger));
    shared.replica.copy_files(draft.clone()).await?;
    let after = shared.replica.read(|ledger| states(ledger)).await.map_err(io::Error::other)?;
    let changed = Vec::from_iter(before.into_iter().filter(|(job, state)| after.get(job) != Some(state)));
    let needs = Vec::from_iter(after.into_iter().chain(changed));
    let (grid, format) = (shared.config.roster.first_key(), shared.replica.peek(|ledger| ledger.format()));
    let incarnation = shared.replica.incarnation().get().cloned();
    let finish = move || {
        fs::write(draft.join(NEEDS_NAME), postcard::to_stdvec(&needs).map_err(io::Error::other)?)?;
        // The folder's own labels may have been lost since the start, and `restore` would refuse a copy without them.
        folder_format::label(&draft, grid, format).map_err(io::Error::other)?;
        incarnation.iter().try_for_each(|name| OwnIncarnation::write(&draft, name))?;
        fs::write(draft.join(ID_NAME), format!("{id}\n"))?;
        for file in fs::read_dir(&draft)? {
            File::options().append(true).open(file?.path())?.sync_all()?;
        }
        sync_folder(&draft)?;
        fs::rename(draft, dir.join(COPY_NAME))?;
        sync_folder(&dir)
    };
    spawn_blocking(finish).await?
}

/// An upload's finished sources were confirmed as saved, and nobody sends them again. So they are needed as a kept input is.
fn state_to_save(ledger: &Ledger, job: JobId) -> StorageState {
    let Some(upload) = ledger.upload(job) else { return ledger.storage_state(job) };
    let parts = upload.sources.iter().flatten().flat_map(|source| source.parts.iter().copied());
    StorageState::Kept { parts: Arc::new(parts.collect()), listing: None }
}

/// Windows cannot open a folder, and journals names by itself.
fn sync_folder(dir: &Path) -> io::Result<()> {
    if cfg!(unix) { File::open(dir)?.sync_all() } else { Ok(()) }
}

async fn remove(folder: PathBuf) -> io::Result<()> {
    match tokio::fs::remove_dir_all(folder).await {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        removed => removed,
    }
}
