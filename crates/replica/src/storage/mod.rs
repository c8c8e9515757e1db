//! A member's folder: `log.redb` holds its vote and recent entries, and `snapshot` the machine up to there.

mod applier;
mod disk;
mod log;
mod snapshots;

use std::{fs, io, path::Path, sync::Arc};

use openraft::entry::RaftPayload;

use self::disk::{Disk, Write};
pub use self::{
    applier::Applier,
    log::Log,
    snapshots::{Snapshots, verify},
};
use crate::{
    Machine, StartError,
    feed::Published,
    gate::Trust,
    types::{MEMBERS_MAX, Vote, genesis},
};

/// Prepares one member's folder for a brand-new cluster. Do it once on each member, and never again: an empty
/// folder is otherwise taken for a lost disk, which is what keeps a wiped cluster from quietly starting afresh.
pub fn format(dir: &Path, members: usize) -> Result<(), StartError> {
    let mut disk = open_disk(dir, members)?;
    let failed = |source| StartError::Storage { dir: dir.into(), source };
    if !disk.load().map_err(failed)?.is_empty() || snapshots::exists(dir) {
        return Err(StartError::AlreadyFormatted(dir.into()));
    }
    let writes =
        [Write::Vote(Vote::new_committed(0, 0)), Write::Append(vec![genesis(members)]), Write::Whole];
    disk.write(&writes).map_err(failed)
}

pub struct Storage<M: Machine> {
    pub log: Log,
    pub applier: Applier<M>,
    pub snapshots: Arc<Snapshots>,
    pub published: Arc<Published<M>>,
    pub trust: Trust,
}

impl<M: Machine> Storage<M> {
    pub async fn open(dir: &Path, members: usize) -> Result<Self, StartError> {
        let dir = dir.to_owned();
        blocking(move || Self::load(&dir, members)).await
    }

    fn load(dir: &Path, members: usize) -> Result<Self, StartError> {
        let failed = |source| StartError::Storage { dir: dir.into(), source };
        let disk = open_disk(dir, members)?;
        let contents = disk.load().map_err(failed)?;
        let (snapshots, published) = (Arc::new(Snapshots::new(dir)), Arc::new(Published::new()));
        let applier = Applier::load(snapshots.clone(), published.clone()).map_err(failed)?;
        if contents.purged > applier.meta().last_log_id {
            return Err(failed(io::Error::other("its snapshot is older than its log")));
        }
        let first = contents.entries.values().next().and_then(|entry| entry.payload.get_membership());
        let stored =
            first.as_ref().unwrap_or(applier.meta().last_membership.membership()).voter_ids().count();
        if stored != 0 && stored != members {
            return Err(StartError::Resized { dir: dir.into(), stored, listed: members });
        }
        let trust = if contents.whole { Trust::Unproven } else { Trust::Wiped };
        Ok(Self { log: Log::start(disk, contents), applier, snapshots, published, trust })
    }
}

fn open_disk(dir: &Path, members: usize) -> Result<Disk, StartError> {
    if !(1..=MEMBERS_MAX).contains(&members) {
        return Err(StartError::MemberCount(members));
    }
    let opened = fs::create_dir_all(dir).and_then(|()| {
        let disk = Disk::open(&dir.join("log.redb"))?;
        // Synced data is still lost in a power cut if the names that lead to it are not.
        std::path::absolute(dir)?.ancestors().skip(1).for_each(|above| _ = sync_dir(above));
        sync_dir(dir).map(|()| disk)
    });
    opened.map_err(|source| match source.kind() {
        io::ErrorKind::ResourceBusy => StartError::InUse(dir.into()),
        _ => StartError::Storage { dir: dir.into(), source },
    })
}

/// Windows cannot open a folder, and journals names by itself.
fn sync_dir(dir: &Path) -> io::Result<()> {
    if cfg!(unix) { fs::File::open(dir)?.sync_all() } else { Ok(()) }
}

pub async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await {
        Ok(result) => result,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down, and this task with it.
        Err(_) => std::future::pending().await,
    }
}
