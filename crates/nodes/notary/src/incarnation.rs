//! A notary works only in the grid of its own [incarnation](assay_protocol::Incarnation). In any other it withdraws.

use std::{fs::File, io, path::Path, time::Duration};

use assay_https::OwnIncarnation;
use assay_protocol::{Ask, Incarnation, Reply, stamp};
use tokio::{task::spawn_blocking, time::sleep};

use crate::{Config, notary::Notary, owner};

const ASK_EVERY: Duration = Duration::from_secs(1);

impl Config {
    /// Begins the name of each folder in which `assay restore` keeps what it has replaced.
    pub const BEFORE_RESTORE: &str = "before-restore.";

    /// The folder into which `assay restore` unpacks, on each disk.
    pub const RESTORE_DRAFT: &str = "restoring";

    /// Checks that the folder which has been unpacked in `dir` is one for these settings.
    pub fn accept_restored(&self, dir: &Path) -> anyhow::Result<()> {
        match std::fs::read(dir.join("store").join(stamp::FILE_NAME)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            found => _ = stamp::check(Some(&found?), false)?,
        }
        owner::claim(dir, self.roster.first_key(), self.first_format)
    }
}

/// Call it before the folder is [claimed](owner::claim). A new one gets an empty file, so that it may still join after a restart.
pub(crate) fn of_folder(dir: &Path) -> io::Result<OwnIncarnation> {
    let file = dir.join(OwnIncarnation::FILE_NAME);
    let is_new = !dir.join(owner::FILE_NAME).try_exists()?
        && !dir.join("store").join(stamp::FILE_NAME).try_exists()?;
    if is_new {
        // A notary whose disk is full must still start.
        File::create_new(&file).ok();
    }
    OwnIncarnation::renew_spare(dir);
    OwnIncarnation::of(dir, is_new || file.try_exists()?)
}

impl Notary {
    /// Joins the incarnation of the coordinators that are at work, or if it has another, withdraws. It never returns.
    pub async fn keep_comparing_incarnations(&self, own: OwnIncarnation) {
        loop {
            let at_work = self.incarnations_at_work().await;
            if let Some(grids) = at_work.iter().min_by_key(|theirs| own.excludes(theirs)).cloned() {
                self.store.note_other_incarnation(own.excludes(&grids).then(|| grids.clone()));
                let own = own.clone();
                if let Ok(Err(error)) = spawn_blocking(move || own.join(&grids)).await {
                    tracing::debug!(%error, "cannot record the incarnation yet");
                }
            }
            sleep(ASK_EVERY).await;
        }
    }

    async fn incarnations_at_work(&self) -> Vec<Incarnation> {
        let named = |reply| if let Some(Reply::Incarnation(name)) = reply { Some(name) } else { None };
        self.asker.ask_each(&Ask::Incarnation).await.into_iter().filter_map(named).collect()
    }
}
