//! `assay backup-host`: one host's part of a backup, as a tar file.
//!
//! It holds the ledger as the coordinator set it aside when the backup began, and the notary's store or bucket as it is now. The store
//! can be read while it is in use: its files never change, a pack only grows, and nothing is deleted during a backup. Only a
//! migration breaks that, so a store is saved only if it is in the grid's active format throughout.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{self, BufWriter, IsTerminal, Read, Write},
    mem::ManuallyDrop,
    path::{Path, PathBuf},
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, Result, bail, ensure};
use assay_dataflow::JobId;
use assay_https::{Asker, Client, OwnIncarnation};
use assay_protocol::{Ask, Needed, OLDEST_WRITTEN_FORMAT, OpenBackup, Reply, StorageState, stamp};
use assay_store::{Bucket, Store};

use crate::{
    host_settings::{HostSettings, SettingsFiles},
    restore::{NOT_RESTORED, is_foreign, is_restores_own},
    store_watch::StoreWatch,
};

const BEGIN: &str = "run `assay cluster begin-backup` first";
const AFTER_MIGRATION: &str = "Try again once the status says that the store has been migrated";
const BUCKET_FAILED: &str = "cannot save the bucket. If an object stays damaged or missing, keep your earlier backup, and restore the \
     object from it, or delete its job and begin another backup. If you copy the bucket in another way, pass --bucket-is-copied";
const SHARE_FAILED: &str = "the backup would lack something that the ledger needs. Let the grid settle, and try again. If no notary \
     has a good copy, keep your earlier backup, and restore the job's files from it, or delete the job and begin another backup";
/// The services' user. Where there is one of this name, `tar` gives it the files, whatever its number is.
const OWNER: &str = "assay";
const REFILL_WAIT: Duration = Duration::from_secs(20);
const LOOK_EVERY: Duration = Duration::from_millis(100);
const BUFFER_BYTES: usize = 1 << 20;
/// `assay restore` takes a tar file without these two blocks for one that was cut short. So they follow the last check.
const END_OF_ARCHIVE: [u8; 1024] = [0; 1024];

/// The arguments of `assay backup-host`.
#[derive(clap::Args)]
pub struct BackupHost {
    /// The tar file to write, which must not exist, or - for standard output
    file: PathBuf,
    #[command(flatten)]
    settings: SettingsFiles,
    /// For a store in a bucket: leave the bucket out, since another host's file has it, or you have copied it since
    /// `begin-backup` ended
    #[arg(long)]
    bucket_is_copied: bool,
}

/// What to save, and its name in the archive.
type Contents = Vec<(PathBuf, PathBuf)>;

/// A bucket to save.
struct BucketOfNotary {
    bucket: Bucket,
    /// The folder of the notary that is to own its objects.
    dir: PathBuf,
    /// What must be in the copy, whatever the bucket lists.
    needs: Vec<(JobId, StorageState)>,
}

impl BackupHost {
    pub(crate) async fn run(self) -> Result<()> {
        let HostSettings { coordinator, notary } = self.settings.read()?;
        let asker = notary.as_ref().map(asker_for).transpose()?;

        let (mut contents, mut open, mut watch) = (Contents::new(), None, StoreWatch::default());
        if let Some((notary, asker)) = notary.as_ref().zip(asker.as_ref()) {
            let active = open.insert(open_backup(asker).await?).format;
            check_store_is_the_grids(notary, asker).await?;
            check_nothing_is_incoming(notary)?;
            let has_store = notary.store.is_some() || notary.dir.join("store").is_dir();
            ensure!(has_store, "{} holds no store: is its disk mounted?", notary.dir.display());
            if notary.store.is_none() {
                await_running(&notary.dir).await?;
                watch = StoreWatch::begin(&notary.dir.join("store"))?;
            }
            await_share(&notary.dir).await?;
            if notary.store.is_none() || !self.bucket_is_copied {
                check_is_migrated(notary, active).await?;
            }
            let kept = assay_notary::Config::KEPT_FILES;
            // Only its name matters, so any small file will do. It comes first, so that half a backup has it too.
            contents.push((notary.dir.join(kept[0]), Path::new("notary").join(NOT_RESTORED)));
            contents.extend(kept.map(|name| (notary.dir.join(name), Path::new("notary").join(name))));
            if notary.store.is_none() {
                let mark = Path::new("notary").join(assay_notary::Config::CATCHING_UP);
                contents.push((notary.dir.join(kept[0]), mark));
            }
        }
        let id = open.map(|open| open.id);
        let ledger_dir = coordinator.filter(|it| !it.roster.is_draining(it.key.id())).map(|it| it.dir);
        let ledger = || {
            let copy = assay_coordinator::ledger_for_backup(ledger_dir.as_ref()?);
            copy.filter(|&(_, copied)| id.is_none_or(|id| id == copied))
        };
        let copy = ledger();
        ensure!(
            copy.is_some() || ledger_dir.is_none(),
            "this host has no ledger set aside for a backup: {BEGIN}"
        );
        copy.iter().try_for_each(|(folder, _)| assay_coordinator::check_ledger_copy(folder))?;
        contents.extend(copy.clone().map(|(folder, _)| (folder, "coordinator".into())));
        let id = id.or(copy.as_ref().map(|&(_, id)| id));
        let id = id.context("this coordinator is being retired, and has nothing to save")?;

        let on_disks = notary.clone().filter(|it| it.store.is_none());
        let bucket = notary.and_then(|it| Some((it.store?, it.dir))).filter(|_| !self.bucket_is_copied);
        let mut needs = Vec::new();
        if let Some(asker) = asker.as_ref().filter(|_| on_disks.is_some() || bucket.is_some()) {
            needs = present_needs(asker).await?;
            if let Some((copy, _)) = &copy {
                needs.extend(assay_coordinator::needs_of_backup(copy)?);
            }
        }
        let bucket = bucket.map(|(bucket, dir)| BucketOfNotary { bucket, dir, needs: needs.clone() });
        let file = self.file.clone();
        let save = move || (write(&file, &contents, bucket.as_ref(), &mut watch), watch);
        let (draft, watch) = tokio::task::spawn_blocking(save).await?;
        let draft = draft.with_context(|| format!("cannot write {}", self.file.display()))?;
        watch.check()?;
        let share = match on_disks {
            Some(notary) => notary.store_on_disks(Store::read_only)?.check_share_for_backup(&needs).await,
            None => Ok(()),
        };
        // The file gets its name only if the backup has lasted, and the grid hears of it only once it has that name.
        let overtaken = "the backup has ended meanwhile, or another has begun, so this one is of no use";
        ensure!(ledger() == copy, overtaken);
        if let Some((asker, before)) = asker.as_ref().zip(open) {
            let now = open_backup(asker).await.context(overtaken)?;
            ensure!(now.id == id, overtaken);
            ensure!(
                now.format == before.format,
                "a new format has been activated meanwhile. {AFTER_MIGRATION}"
            );
        }
        share.context(SHARE_FAILED)?;
        match draft {
            Some(draft) => keep(draft, &self.file),
            None => Ok(end_archive(io::stdout())?),
        }
        .with_context(|| format!("cannot write {}", self.file.display()))?;
        if let Some(asker) = &asker {
            ensure!(asker.ask(&Ask::BackedUp(id)).await? == Reply::BackedUp(true), overtaken);
        }
        eprintln!("This host is saved for backup {id}. When all are, run `assay cluster end-backup`.");
        Ok(())
    }
}

fn asker_for(notary: &assay_notary::Config) -> Result<Asker> {
    let client =
        Client::new(&notary.key, Default::default()).in_incarnation(OwnIncarnation::of(&notary.dir, true)?);
    Ok(Asker::new(client, notary.roster.coordinators.iter().map(|member| member.peer.clone())))
}

/// What the ledger relies on now. Nothing is deleted during a backup, so all of it must be there.
async fn present_needs(asker: &Asker) -> Result<Vec<(JobId, StorageState)>> {
    let unknown = "cannot ask the coordinators what the store must hold";
    let Reply::StoredJobs(jobs) = asker.ask(&Ask::StoredJobs).await.context(unknown)? else {
        bail!("{unknown}: try again")
    };
    let mut needs = Vec::new();
    for (job, needed) in jobs {
        let state = match needed {
            Needed::Result { listing } => StorageState::Finalized { listing },
            _ => match asker.ask(&Ask::Job(job)).await.context(unknown)? {
                Reply::Job(state) => state,
                _ => bail!("{unknown}: try again"),
            },
        };
        needs.push((job, state));
    }
    Ok(needs)
}

async fn check_store_is_the_grids(notary: &assay_notary::Config, asker: &Asker) -> Result<()> {
    let unknown = "cannot ask the coordinators where the store is";
    let Reply::Roster { store_moves, .. } = asker.ask(&Ask::Roster).await.context(unknown)? else {
        bail!("{unknown}: try again")
    };
    ensure!(
        store_moves <= notary.store_moves.unwrap_or(0),
        "the grid has left the store that this notary's settings name: install this host's newest folder first"
    );
    Ok(())
}

/// A migration may move what has been listed and not yet saved.
async fn check_is_migrated(notary: &assay_notary::Config, active: u32) -> Result<()> {
    let found = match &notary.store {
        Some(bucket) => bucket.read_stamp().await.context(BUCKET_FAILED)?,
        None => fs::read(notary.dir.join("store").join(stamp::FILE_NAME)).ok(),
    };
    let format = stamp::check(found.as_deref(), false)?.unwrap_or(OLDEST_WRITTEN_FORMAT);
    ensure!(format >= active, "the store is being migrated to format {active}. {AFTER_MIGRATION}");
    Ok(())
}

/// Those stores are not saved, and may have the only copies.
fn check_nothing_is_incoming(notary: &assay_notary::Config) -> Result<()> {
    let stores = notary.stores_to_take_in()?;
    let Some(dir) = stores.first() else { return Ok(()) };
    bail!(
        "this notary has not taken in {}. Abandon this backup, and begin another once it has. If its log says that the folder is \
         kept, do what it says there",
        dir.display()
    )
}

/// A folder that no notary runs in may be an old copy, which nothing marks as one. A notary sets its marks before its first probe.
async fn await_running(dir: &Path) -> Result<()> {
    let probed_at = || fs::metadata(dir.join(Store::PROBE_FILE)).and_then(|it| it.modified()).ok();
    let (deadline, before) = (Instant::now() + REFILL_WAIT, probed_at());
    while probed_at() == before {
        ensure!(
            Instant::now() < deadline,
            "this notary is not running, so it has not caught up as far as anybody knows. Start it, and try again. To back up a \
             grid that is stopped, use `tar` as docs/backups.md says"
        );
        tokio::time::sleep(LOOK_EVERY).await;
    }
    Ok(())
}

/// The backup relies on each host for its share, as the grid does. A small share is copied within the wait.
async fn await_share(dir: &Path) -> Result<()> {
    let deadline = Instant::now() + REFILL_WAIT;
    for (mark, why) in [
        (
            assay_notary::Config::REFILLING,
            "began on an empty disk, or its store was replaced, and it does not have its share yet. Is its disk mounted? \
             If it is too full for its share, abandon this backup and begin another.",
        ),
        (
            assay_notary::Config::CATCHING_UP,
            "has not caught up since it was restarted or restored, for which every notary must be up. \
             If it is too full for its share, abandon this backup and begin another.",
        ),
    ] {
        let mark = dir.join(mark);
        while mark.try_exists()? {
            ensure!(
                Instant::now() < deadline,
                "this notary {why} Let the grid settle, and try again. If the status says that data is lost, and you accept \
                 that, delete {}",
                mark.display()
            );
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }
    Ok(())
}

async fn open_backup(asker: &Asker) -> Result<OpenBackup> {
    match asker.ask(&Ask::Backup).await.context("cannot ask the coordinators about the backup")? {
        Reply::Backup(Some(open)) if open.has_ledgers => Ok(open),
        Reply::Backup(Some(_)) => {
            bail!("not every coordinator has copied its ledger: let `begin-backup` finish")
        }
        _ => bail!("no backup is under way: {BEGIN}"),
    }
}

/// Returns the synced draft of `file`, which only its owner can read, unless it wrote to standard output.
fn write(
    file: &Path,
    contents: &Contents,
    bucket: Option<&BucketOfNotary>,
    watch: &mut StoreWatch,
) -> Result<Option<tempfile::NamedTempFile>> {
    if file == Path::new("-") {
        ensure!(!io::stdout().is_terminal(), "standard output is a terminal");
        return archive(io::stdout(), contents, bucket, watch).map(|()| None);
    }
    ensure!(!file.try_exists()?, "it exists, and an earlier backup must stay until this one is complete");
    let draft = tempfile::NamedTempFile::new_in(folder_of(file))?;
    archive(draft.as_file(), contents, bucket, watch)?;
    draft.as_file().sync_all()?;
    Ok(Some(draft))
}

fn end_archive(mut to: impl Write) -> io::Result<()> {
    to.write_all(&END_OF_ARCHIVE)?;
    to.flush()
}

fn keep(draft: tempfile::NamedTempFile, file: &Path) -> Result<()> {
    end_archive(draft.as_file())?;
    draft.as_file().sync_all()?;
    // The draft's path is absolute, and a relative one may lead to the same folder through another mount.
    draft.persist_noclobber(std::path::absolute(file)?)?;
    // Windows cannot open a folder, and journals names by itself.
    Ok(if cfg!(unix) { File::open(folder_of(file))?.sync_all() } else { Ok(()) }?)
}

fn folder_of(file: &Path) -> &Path {
    file.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// Writes all but the [end](END_OF_ARCHIVE).
fn archive(
    to: impl Write,
    contents: &Contents,
    bucket: Option<&BucketOfNotary>,
    watch: &mut StoreWatch,
) -> Result<()> {
    let mut to = BufWriter::with_capacity(BUFFER_BYTES, to);
    // Dropping the builder would end the archive, also after an error.
    let mut archive = ManuallyDrop::new(tar::Builder::new(&mut to));
    for (path, name) in contents {
        // Otherwise `tar` would make the notary's folder for root, and the notary could not write to it.
        if let Some((folder, name)) = path.parent().zip(name.parent().filter(|it| *it != Path::new(""))) {
            archive.append_data(&mut header(&fs::metadata(folder)?)?, name, io::empty())?;
        }
        add(&mut archive, path, name, watch)?;
        watch.look();
    }
    if let Some(bucket) = bucket {
        add_bucket(&mut archive, bucket).context(BUCKET_FAILED)?;
    }
    Ok(to.flush()?)
}

/// Adds the bucket's objects where a restored notary finds them, and puts back those that the bucket has lost. They get the owner of
/// its folder, since a host with containers has no user of the name [`OWNER`].
fn add_bucket(
    archive: &mut tar::Builder<impl Write>,
    BucketOfNotary { bucket, dir, needs }: &BucketOfNotary,
) -> io::Result<()> {
    let folder = header(&fs::metadata(dir)?)?;
    let (root, mut folders) = (Path::new("notary").join(assay_notary::Config::INCOMING), BTreeSet::new());
    let now = SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs();
    let header = |kind, mode, bytes| {
        let mut header = folder.clone();
        header.set_entry_type(kind);
        header.set_mode(mode);
        header.set_size(bytes);
        header.set_mtime(now);
        header
    };
    bucket.read_all(needs, |path, bytes, contents| {
        let name = root.join("bucket").join(path);
        let above: Vec<_> = name.ancestors().skip(1).take_while(|folder| folder.starts_with(&root)).collect();
        for folder in above.into_iter().rev().filter(|folder| folders.insert(folder.to_path_buf())) {
            archive.append_data(&mut header(tar::EntryType::Directory, 0o700, 0), folder, io::empty())?;
        }
        let mut contents = contents.take(bytes);
        archive.append_data(&mut header(tar::EntryType::Regular, 0o600, bytes), name, &mut contents)?;
        if contents.limit() == 0 { Ok(()) } else { Err(io::ErrorKind::UnexpectedEof.into()) }
    })
}

/// Adds a file or a whole folder. Symbolic links are followed, since a large store is often linked to another disk.
fn add(
    archive: &mut tar::Builder<impl Write>,
    path: &Path,
    name: &Path,
    watch: &mut StoreWatch,
) -> Result<()> {
    let unreadable = || format!("cannot save {}", path.display());
    let added = match fs::metadata(path) {
        Ok(found) if found.is_dir() => {
            archive.append_data(&mut header(&found)?, name, io::empty())?;
            let entries = match fs::read_dir(path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
                entries => entries.with_context(unreadable)?,
            };
            for entry in entries {
                let entry = entry.with_context(unreadable)?.file_name();
                // Writes that are under way have a `#`. A disk's `lost+found` is not ours.
                if !entry.as_encoded_bytes().contains(&b'#')
                    && entry != "lost+found"
                    && !is_restores_own(&entry)
                    && !name.join(&entry).strip_prefix("notary").is_ok_and(is_foreign)
                {
                    add(archive, &path.join(&entry), &name.join(&entry), watch)?;
                    watch.look();
                }
            }
            return Ok(());
        }
        found => found.and_then(|_| File::open(path)),
    };
    let file = match added {
        // It was garbage before the backup began, and was being deleted.
        Err(error) if error.kind() == io::ErrorKind::NotFound && !path.is_symlink() => return Ok(()),
        file => file.with_context(unreadable)?,
    };
    // A pack is compacted in place only under an exclusive lock, and so never where there are no locks.
    if path.ends_with("pack") {
        file.lock_shared().ok();
    }
    // A pack may grow meanwhile, or lose a tail that failed to sync. Its reader skips zeros.
    let found = file.metadata()?;
    let bytes = file.chain(io::repeat(0)).take(found.len());
    archive.append_data(&mut header(&found)?, name, bytes).with_context(unreadable)
}

fn header(file: &fs::Metadata) -> io::Result<tar::Header> {
    let mut header = tar::Header::new_gnu();
    header.set_metadata(file);
    header.set_username(OWNER)?;
    header.set_groupname(OWNER)?;
    Ok(header)
}
