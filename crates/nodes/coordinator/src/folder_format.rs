//! The [stamp] on a coordinator's folder.
//!
//! The stamp follows the ledger, so a crash can leave it one format behind. That is safe: an earlier release then
//! stops at the log entry that it cannot decode. The stamp is there to say why, before anything is opened.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::Path,
    sync::Arc,
    time::Duration,
};

use anyhow::Context;
use assay_ledger::Ledger;
use assay_protocol::{OLDEST_WRITTEN_FORMAT, stamp};

use crate::shared::Shared;

const DRAFT_NAME: &str = "FORMAT.draft";
const MIGRATION_RETRY: Duration = Duration::from_millis(250);

/// Makes sure that this release can read the folder, and returns its format. An empty folder is stamped.
pub(crate) fn check(dir: &Path) -> anyhow::Result<u32> {
    let checked = || {
        let found = match fs::read(dir.join(stamp::FILE_NAME)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            found => Some(found?),
        };
        match stamp::check(found.as_deref(), assay_raft::holds_data(dir))? {
            Some(format) => anyhow::Ok(format),
            None => Ok(write(dir, OLDEST_WRITTEN_FORMAT).map(|()| OLDEST_WRITTEN_FORMAT)?),
        }
    };
    checked().with_context(|| format!("cannot use {}", dir.display()))
}

/// Raises the stamp whenever the ledger's format passes it. It returns only if the disk fails.
pub(crate) async fn follow_ledger(shared: Arc<Shared>, mut stamped: u32) {
    migrate_old_ledger(&shared).await;
    loop {
        shared.replica.until(|ledger| ledger.format() > stamped).await;
        let (dir, format) = (shared.config.dir.clone(), shared.replica.peek(|ledger| ledger.format()));
        if format <= stamped {
            // The replica has stopped, and will say why.
            return std::future::pending().await;
        }
        match tokio::task::spawn_blocking(move || write(&dir, format)).await {
            Ok(Ok(())) => tracing::info!(format, "the ledger has been migrated"),
            failure => return tracing::error!(?failure, "cannot stamp the ledger's folder"),
        }
        stamped = format;
    }
}

/// Any command would migrate a ledger of format 2. An idle grid should not have to wait for one.
async fn migrate_old_ledger(shared: &Shared) {
    loop {
        match shared.replica.read(|ledger| Ledger::overdue_migration(ledger)).await {
            Ok(None) => return,
            Ok(Some(migration)) => drop(shared.replica.propose(migration).await),
            Err(_) => {}
        }
        tokio::time::sleep(MIGRATION_RETRY).await;
    }
}

fn write(dir: &Path, format: u32) -> io::Result<()> {
    fs::create_dir_all(dir)?;
    let mut draft = File::create(dir.join(DRAFT_NAME))?;
    draft.write_all(stamp::encode(format).as_bytes())?;
    draft.sync_all()?;
    fs::rename(dir.join(DRAFT_NAME), dir.join(stamp::FILE_NAME))?;
    // Windows cannot open a folder, and journals names by itself.
    if cfg!(unix) { File::open(dir)?.sync_all() } else { Ok(()) }
}
