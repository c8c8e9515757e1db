//! The [stamp] on a coordinator's folder, and the name of the grid that the folder belongs to.
//!
//! The stamp follows the ledger, so a crash can leave it one format behind. That is safe: an earlier release then
//! stops at the log entry that it cannot decode. The stamp is there to say why, before anything is opened.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::Path,
    sync::Arc,
};

use anyhow::{Context, ensure};
use assay_commitment::NodeId;
use assay_ledger::{Command, Format, Ledger};
use assay_protocol::{OLDEST_SUPPORTED_RELEASE, OLDEST_WRITTEN_FORMAT, stamp};

use crate::{Config, params::LEDGER_POLL, shared::Shared};

/// Holds the grid's first key: twice, so that damage does not look like another grid. Nothing in a ledger names its
/// grid, so another's could pass for the newest copy of ours.
const GRID_NAME: &str = "GRID";

/// Makes sure that this release can read the folder and that it is no other grid's, and returns its format. An empty
/// folder is stamped.
pub(crate) fn check(config: &Config) -> anyhow::Result<u32> {
    let dir = &config.dir;
    let checked = || {
        let found = read(dir, stamp::FILE_NAME)?;
        let format = stamp::check(found.as_deref(), assay_raft::holds_data(dir)?)?;
        ensure!(
            config.first_format.is_none() || !stamp::is_of_release_0_3(found.as_deref()),
            "it holds the ledger of another grid: release 0.3 wrote it, and a later one created this grid. If that grid is \
             no longer needed, move this folder and the notary's away, and start again: the host then catches up"
        );
        claim(dir, config.roster.first_key())?;
        match format {
            Some(format) => anyhow::Ok(format),
            None => Ok(write(dir, OLDEST_WRITTEN_FORMAT).map(|()| OLDEST_WRITTEN_FORMAT)?),
        }
    };
    checked().with_context(|| format!("cannot use {}", dir.display()))
}

/// The first start on an old folder migrates the ledger, which would stop every coordinator that cannot follow.
pub(crate) async fn check_others_can_follow(config: &Config) -> anyhow::Result<()> {
    if read(&config.dir, stamp::FILE_NAME).is_ok_and(|found| stamp::is_of_earlier_release(found.as_deref())) {
        let old = crate::barred::peers::of_earlier_releases(config).await;
        ensure!(
            old.is_empty(),
            "a release from before {OLDEST_SUPPORTED_RELEASE} still runs on {}, and does not mix with this one. Stop every host, \
             and then upgrade them all. This coordinator has changed nothing",
            old.join(" and ")
        );
    }
    Ok(())
}

/// Whether this replica has left the formats that are only replayed. Until then, no runner is served.
pub(crate) fn is_migrated(shared: &Shared) -> bool {
    shared.replica.peek(|ledger| ledger.overdue_migration().is_none())
}

/// Runs a part of the coordinator that must never meet a format that is only replayed.
pub(crate) async fn once_migrated(shared: Arc<Shared>, part: impl Future<Output = ()>) {
    shared.replica.until(|ledger| ledger.overdue_migration().is_none()).await;
    part.await
}

/// Says whose ledger a new folder has, and in which format.
pub(crate) fn label(dir: &Path, grid: NodeId, format: u32) -> anyhow::Result<()> {
    claim(dir, grid)?;
    Ok(write(dir, format.max(OLDEST_WRITTEN_FORMAT))?)
}

/// A folder that names no grid is new, or of release 0.3, or its name is damaged. It is taken to be ours.
fn claim(dir: &Path, grid: NodeId) -> anyhow::Result<()> {
    let parse = |bytes: Vec<u8>| {
        let (key, again) = str::from_utf8(&bytes).ok()?.trim().split_once('\n')?;
        key.parse::<NodeId>().ok().filter(|_| key == again)
    };
    let Some(owner) = read(dir, GRID_NAME)?.and_then(parse) else {
        return Ok(replace(dir, GRID_NAME, &format!("{grid}\n{grid}\n"))?);
    };
    ensure!(
        owner == grid,
        "it holds the ledger of another grid, {owner}, and these settings are for {grid}. If that grid is no longer \
         needed, move this folder and the notary's away, and start again: the host then catches up"
    );
    Ok(())
}

pub(crate) fn read(dir: &Path, name: &str) -> io::Result<Option<Vec<u8>>> {
    match fs::read(dir.join(name)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        found => found.map(Some),
    }
}

/// Raises the stamp whenever the ledger's format passes it. It never returns.
pub(crate) async fn follow_ledger(shared: Arc<Shared>, mut stamped: u32) {
    migrate_old_ledger(&shared).await;
    loop {
        shared.replica.until(|ledger| ledger.format() > stamped).await;
        let format = shared.replica.peek(|ledger| ledger.format());
        if format <= stamped {
            // The replica has stopped, and will say why.
            return std::future::pending().await;
        }
        let warn = |error| tracing::warn!(%error, format, "cannot stamp the ledger's folder yet");
        write_patiently(&shared.config.dir, format, warn).await;
        tracing::info!(format, "the ledger has been migrated");
        stamped = format;
    }
}

/// Tries until the disk takes the stamp.
async fn write_patiently(dir: &Path, format: u32, on_first_failure: impl FnOnce(io::Error)) {
    let mut on_failure = Some(on_first_failure);
    loop {
        let dir = dir.to_owned();
        let written = tokio::task::spawn_blocking(move || write(&dir, format)).await;
        let Err(error) = written.map_err(io::Error::from).flatten() else { return };
        if let Some(report) = on_failure.take() {
            report(error);
        }
        tokio::time::sleep(LEDGER_POLL).await;
    }
}

/// The migration that needs no operator: from a format that is only replayed, or to the one in which the grid was created.
pub(crate) fn due_migration(config: &Config, ledger: &Ledger) -> Option<Command> {
    let first = config.first_format.filter(|&first| first > ledger.format()).and_then(Format::numbered);
    first.map(Command::Activate).or_else(|| ledger.overdue_migration())
}

/// Any command would migrate an old ledger. An idle grid should not have to wait for one.
async fn migrate_old_ledger(shared: &Shared) {
    loop {
        match shared.replica.read(|ledger| due_migration(&shared.config, ledger)).await {
            Ok(None) => return,
            Ok(Some(migration)) => drop(shared.replica.propose(migration).await),
            Err(_) => {}
        }
        tokio::time::sleep(LEDGER_POLL).await;
    }
}

fn write(dir: &Path, format: u32) -> io::Result<()> {
    replace(dir, stamp::FILE_NAME, &stamp::encode(format))
}

pub(crate) fn replace(dir: &Path, name: &str, text: &str) -> io::Result<()> {
    fs::create_dir_all(dir)?;
    let draft_path = dir.join(name).with_extension("draft");
    let mut draft = File::create(&draft_path)?;
    draft.write_all(text.as_bytes())?;
    draft.sync_all()?;
    fs::rename(draft_path, dir.join(name))?;
    // Windows cannot open a folder, and journals names by itself.
    if cfg!(unix) { File::open(dir)?.sync_all() } else { Ok(()) }
}

#[tokio::test]
async fn a_stamp_that_the_disk_refuses_is_written_once_it_can_be() {
    let dir = tempfile::tempdir().unwrap();
    let obstacle = dir.path().join(stamp::FILE_NAME).with_extension("draft");
    fs::create_dir(&obstacle).unwrap();
    write_patiently(dir.path(), 5, |_| fs::remove_dir(&obstacle).unwrap()).await;
    assert_eq!(read(dir.path(), stamp::FILE_NAME).unwrap(), Some(stamp::encode(5).into_bytes()));
}
