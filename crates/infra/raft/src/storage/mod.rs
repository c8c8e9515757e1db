//! A member's folder: `log.redb` holds its vote and recent entries, and `snapshot` the machine up to there.

mod applier;
mod ballast;
mod disk;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod log;
mod log_file;
mod snapshots;

use std::{
    error::Error,
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
};

use assay_https::OwnIncarnation;

use self::disk::{Disk, Write};
pub use self::{
    applier::Applier,
    ballast::Ballast,
    log::Log,
    snapshots::{Snapshots, verify},
};
use crate::{
    StartError, StateMachine,
    feed::Published,
    health::FORKED,
    recovery::{DiskTrust, LogPosition, Voters},
    types::{MEMBERS_MAX, Vote, genesis, position},
};

const LOG_NAME: &str = "log.redb";
/// Holds the last files that were found damaged, for the operator to look at and delete.
const DAMAGED_NAME: &str = "damaged";
/// Marks the folder of a member that has [forked](DiskTrust::Forked). It is a plain file, for the operator to delete.
const FORKED_NAME: &str = "FORKED";
const OLD_SNAPSHOT: &str = "its snapshot is older than its log";

/// Prepares one member's folder for a brand-new cluster. Do it once on each member, and never again: an empty
/// folder is otherwise taken for a lost disk, which is what keeps a wiped cluster from quietly starting afresh. So is a
/// formatted one, until its member has heard from every other that [the cluster is new](crate::recovery::is_new).
pub fn format(dir: &Path, members: usize) -> Result<(), StartError> {
    let mut disk = open_disk(dir, members)?;
    let failed = |source| StartError::Storage { dir: dir.into(), source };
    if !disk.load().map_err(failed)?.is_empty() || snapshots::exists(dir).map_err(failed)? {
        return Err(StartError::AlreadyFormatted(dir.into()));
    }
    let first = genesis(members);
    let applied = Write::Applied(position(first.log_id));
    let writes = [Write::Vote(Vote::new_committed(0, 0)), Write::Append(vec![first]), applied];
    disk.write(&writes).map_err(failed)
}

/// Gives an empty folder the earliest backup of every history: a log with no entry. Unlike a lost disk, it counts as restored. It
/// can never lead, so nothing starts until a member with a log is there.
pub fn restore_blank(dir: &Path) -> io::Result<()> {
    Disk::open(&dir.join(LOG_NAME))?.mark_restored()
}

/// Records that this folder's log, if it has one, is a copy. Only a log of release 0.3 would not show that by itself.
pub fn mark_copy(dir: &Path) -> io::Result<()> {
    if !dir.join(LOG_NAME).try_exists()? {
        return Ok(());
    }
    let disk = Disk::open(&dir.join(LOG_NAME))?;
    let contents = disk.load()?;
    if contents.whole && contents.is_unmarked { disk.mark_restored() } else { Ok(()) }
}

/// The disk's error, if it cannot read one of the member's files to the end.
pub fn read_error(dir: &Path) -> Option<io::Error> {
    const EIO: i32 = 5;
    let read = |name| io::copy(&mut fs::File::open(dir.join(name))?, &mut io::sink());
    let mut errors = [LOG_NAME, snapshots::NAME].into_iter().filter_map(|name| read(name).err());
    errors.find(|error| cfg!(unix) && error.raw_os_error() == Some(EIO))
}

/// Whether a member has ever written to this folder.
pub fn holds_data(dir: &Path) -> io::Result<bool> {
    Ok(dir.join(LOG_NAME).try_exists()? || snapshots::exists(dir)?)
}

/// Whether this folder's log is a copy, on which no member has been active. One that cannot be read is left to the start.
pub fn is_copy(dir: &Path) -> bool {
    Disk::open(&dir.join(LOG_NAME)).and_then(|disk| disk.load()).is_ok_and(|contents| contents.is_copy)
}

/// The last entry of a member's log, and who votes from there on.
pub struct LogEnd {
    /// The last entry.
    pub position: LogPosition,
    /// Those of the last membership entry.
    pub voters: Voters,
}

/// Where the log ends in the copy of a member's files in `dir`. Damage is an error of the kind [`io::ErrorKind::InvalidData`].
///
/// Opening a log writes to it, so that is checked in a temporary folder.
pub fn check_copy(dir: &Path) -> io::Result<Option<LogEnd>> {
    let scratch = tempfile::tempdir()?;
    fs::copy(dir.join(LOG_NAME), scratch.path().join(LOG_NAME))?;
    let log = Disk::open(&scratch.path().join(LOG_NAME))?.load()?;
    let snapshot = match fs::File::open(dir.join(snapshots::NAME)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Default::default(),
        snapshot => snapshots::verify(&mut snapshot?)?,
    };
    if log.purged > snapshot.last_log_id {
        return Err(damage(OLD_SNAPSHOT));
    }
    let mut later = log.entries.values().filter(|entry| Some(entry.log_id) > snapshot.last_log_id).rev();
    let last = later.clone().next().map(|entry| entry.log_id).or(snapshot.last_log_id);
    let logged = later.find_map(|entry| match &entry.payload {
        openraft::EntryPayload::Membership(membership) => Some(membership),
        _ => None,
    });
    let voters = Voters::of(logged.unwrap_or(snapshot.last_membership.membership()));
    Ok(last.map(|last| LogEnd { position: position(last), voters }))
}

/// Keeps a member from starting on this folder's log, if it has one, until the file is dropped. It fails if one is running.
pub fn lock(dir: &Path) -> io::Result<Option<fs::File>> {
    let log = match fs::File::open(dir.join(LOG_NAME)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        log => log?,
    };
    log.try_lock()?;
    Ok(Some(log))
}

/// Keeps the member of this folder out of Raft from its next boot on.
pub fn mark_forked(dir: &Path) -> io::Result<()> {
    let mut file = fs::File::create(dir.join(FORKED_NAME))?;
    file.sync_all()?;
    sync_dir(dir)?;
    // The name is what counts, and a full disk may have no room for the advice.
    let _ = io::Write::write_all(&mut file, format!("{FORKED}\n").as_bytes());
    Ok(())
}

/// Copies a member's files as a crash would leave them. Its log must be [at rest](Log::at_rest).
pub fn copy(dir: &Path, to: &Path) -> io::Result<()> {
    fs::copy(dir.join(LOG_NAME), to.join(LOG_NAME))?;
    if snapshots::exists(dir)? {
        // A snapshot is replaced and never changed, so a second name for it is as good as a copy.
        let (snapshot, copy) = (dir.join(snapshots::NAME), to.join(snapshots::NAME));
        fs::hard_link(&snapshot, &copy).or_else(|_| fs::copy(&snapshot, &copy).map(drop))?;
    }
    Ok(())
}

pub struct Storage<M: StateMachine> {
    pub dir: PathBuf,
    pub log: Log,
    pub ballast: Arc<Ballast>,
    pub applier: Applier<M>,
    pub snapshots: Arc<Snapshots>,
    pub published: Arc<Published<M>>,
    pub trust: DiskTrust,
    pub incarnation: OwnIncarnation,
}

impl<M: StateMachine> Storage<M> {
    pub async fn open(dir: &Path, members: usize) -> Result<Self, StartError> {
        let dir = dir.to_owned();
        blocking(move || match Self::load(&dir, members) {
            // The recovery protocol then treats it as a lost disk. A lone member has nobody to catch up from.
            Err(StartError::Storage { source, .. }) if is_damage(&source) && members > 1 => {
                let kept = set_aside(&dir).map_err(|source| StartError::Storage { dir: dir.clone(), source })?;
                tracing::error!(%source, ?kept, "the ledger's files are damaged: set them aside, and catching up afresh; check the disk");
                Self::load(&dir, members)
            }
            loaded => loaded,
        })
        .await
    }

    fn load(dir: &Path, members: usize) -> Result<Self, StartError> {
        let failed = |source| StartError::Storage { dir: dir.into(), source };
        let disk = open_disk(dir, members)?;
        let contents = disk.load().map_err(failed)?;
        let ballast = disk.ballast.clone();
        let snapshots = Arc::new(Snapshots::new(dir, ballast.clone()));
        let published = Arc::new(Published::new());
        let applier = Applier::load(snapshots.clone(), published.clone()).map_err(failed)?;
        if contents.purged > applier.meta().last_log_id {
            return Err(failed(damage(OLD_SNAPSHOT)));
        }
        if let Some(applied) = contents.applied {
            let snapshot = published.history().borrow().clone();
            let history = contents.continuing(snapshot, applied.index);
            if history.last() == Some(applied) {
                published.remember(&history);
            }
        }
        let trust = if dir.join(FORKED_NAME).try_exists().map_err(failed)? {
            DiskTrust::Forked
        } else if !contents.whole {
            DiskTrust::Wiped
        } else if contents.is_copy {
            DiskTrust::Restored
        } else if contents.is_unmarked {
            DiskTrust::Unmarked
        } else {
            DiskTrust::Unproven
        };
        // A ledger is of no use without the name of its history.
        if !matches!(trust, DiskTrust::Wiped | DiskTrust::Forked)
            && OwnIncarnation::is_lost(dir).map_err(failed)?
        {
            return Err(failed(damage("its INCARNATION file is damaged: the notary's folder has a copy")));
        }
        OwnIncarnation::renew_spare(dir);
        let incarnation = OwnIncarnation::of(dir, trust == DiskTrust::Wiped).map_err(failed)?;
        let log = Log::start(disk, contents, published.history());
        Ok(Self { dir: dir.into(), log, ballast, applier, snapshots, published, trust, incarnation })
    }
}

fn open_disk(dir: &Path, members: usize) -> Result<Disk, StartError> {
    if !(1..=MEMBERS_MAX).contains(&members) {
        return Err(StartError::MemberCount(members));
    }
    let opened = fs::create_dir_all(dir).and_then(|()| {
        let disk = Disk::open(&dir.join(LOG_NAME))?;
        // Synced data is still lost in a power cut if the names that lead to it are not.
        std::path::absolute(dir)?.ancestors().skip(1).for_each(|above| _ = sync_dir(above));
        sync_dir(dir).map(|()| disk)
    });
    opened.map_err(|source| match source.kind() {
        io::ErrorKind::ResourceBusy => StartError::InUse(dir.into()),
        _ => StartError::Storage { dir: dir.into(), source },
    })
}

/// The disk has changed what was written. Files that are whole and still cannot be read, perhaps a later version's,
/// are not damaged: every member would find the same, and throw the only good copies away.
fn damage(cause: impl Into<Box<dyn Error + Send + Sync>>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, cause)
}

/// What is whole and cannot be decoded stops the member, which could otherwise only go on with a different machine.
fn from_later_release(what: &str) -> io::Error {
    io::Error::other(format!(
        "{what} is in a format that this release lacks; install the release that the others run"
    ))
}

fn is_damage(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::InvalidData
}

/// The log goes last, so after a crash in between it is still found damaged, or is whole without the snapshot.
pub fn set_aside(dir: &Path) -> io::Result<PathBuf> {
    let kept = dir.join(DAMAGED_NAME);
    fs::create_dir_all(&kept)?;
    for name in [snapshots::NAME, LOG_NAME] {
        match fs::rename(dir.join(name), kept.join(name)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
            renamed => renamed?,
        }
        sync_dir(dir)?;
    }
    Ok(kept)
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
