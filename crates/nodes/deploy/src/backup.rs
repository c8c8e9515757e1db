//! `assay backup-host`: one host's part of a backup, as a tar file.
//!
//! It holds the ledger as the coordinator set it aside when the backup began, and the notary's store or bucket as it is now. The store
//! can be read while it is in use: its files never change, a pack only grows, and nothing is deleted during a backup. Only a
//! migration breaks that, so a store is saved only if it is in the grid's active format throughout.
//!
//! No host answers for the whole. Each says which of the needed objects it has really saved, and `end-backup` adds them up.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{self, BufWriter, IsTerminal, Read, Write},
    mem::ManuallyDrop,
    path::{Path, PathBuf},
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, Result, bail, ensure};
use assay_https::{Asker, Client, OwnIncarnation};
use assay_protocol::{Ask, BackupContents, Need, OLDEST_WRITTEN_FORMAT, OpenBackup, Reply, stamp};
use assay_store::{BackupAudit, Bucket, Store};

use crate::{
    backup_contents::Coordinators,
    host_settings::{HostSettings, SettingsFiles},
    restore::{NOT_RESTORED, is_foreign, is_restores_own},
    store_watch::StoreWatch,
};

const BEGIN: &str = "run `assay cluster begin-backup` first";
const AFTER_MIGRATION: &str = "Try again once the status says that the store has been migrated";
const BUCKET_FAILED: &str = "cannot save the bucket. If an object stays damaged or missing, keep your earlier backup, and restore the \
     object from it, or delete its job and begin another backup. If you copy the bucket in another way, pass --bucket-is-copied";
const STORE_IN_ARCHIVE: &str = "notary/store";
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
    needs: BTreeSet<Need>,
}

/// What looks on while a store's folder is copied.
struct Observers {
    watch: StoreWatch,
    audit: Option<BackupAudit>,
}

impl Observers {
    /// The audit, and the path within the store, of what has this `name` in the archive.
    fn audit_of<'a>(&mut self, name: &'a Path) -> Option<(&mut BackupAudit, &'a Path)> {
        self.audit.as_mut().zip(name.strip_prefix(STORE_IN_ARCHIVE).ok())
    }
}

impl BackupHost {
    pub(crate) async fn run(self) -> Result<()> {
        self.settings.check_no_ledger_is_left_out()?;
        let HostSettings { coordinator, notary } = self.settings.read()?;
        let client = notary.as_ref().map(client_for).transpose()?;
        let asker = notary.as_ref().zip(client.clone()).map(|(notary, client)| {
            Asker::new(client, notary.roster.coordinators.iter().map(|member| member.peer.clone()))
        });

        let (mut contents, mut open, mut watch) = (Contents::new(), None, StoreWatch::default());
        if let Some((notary, asker)) = notary.as_ref().zip(asker.as_ref()) {
            let active = open.insert(open_backup(asker).await?).format;
            check_store_is_the_grids(notary, asker).await?;
            check_nothing_is_incoming(notary)?;
            let has_store = notary.store.is_some() || notary.dir.join("store").is_dir();
            ensure!(has_store, "{} holds no store: is its disk mounted?", notary.dir.display());
            if notary.store.is_none() {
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

        let coordinators =
            notary.as_ref().zip(client).map(|(it, client)| Coordinators::new(client, &it.roster, id));
        let (mut nothing, mut audit, mut bucket) = (BackupContents::default(), None, None);
        if let Some((notary, coordinators)) = notary.zip(coordinators.as_ref()) {
            let needs = coordinators.needs().await?;
            nothing = BackupContents::lacking(&needs);
            match notary.store {
                None => audit = Some(BackupAudit::new(notary.store_on_disks(Store::read_only)?, needs)),
                Some(_) if self.bucket_is_copied => {}
                Some(store) => bucket = Some(BucketOfNotary { bucket: store, dir: notary.dir, needs }),
            }
        }
        let (file, mut observers, has_bucket) =
            (self.file.clone(), Observers { watch, audit }, bucket.is_some());
        let save = move || (write(&file, &contents, bucket.as_ref(), &mut observers), observers);
        let (draft, Observers { watch, audit }) = tokio::task::spawn_blocking(save).await?;
        let draft = draft.with_context(|| format!("cannot write {}", self.file.display()))?;
        watch.check()?;
        let mut saved = nothing.clone();
        match audit {
            Some(audit) => saved = audit.contents(),
            // Its reading fails for any needed object that it does not find whole.
            None if has_bucket => saved.note_all(),
            None => saved.leaves_bucket_out = self.bucket_is_copied,
        }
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
        if let Some(coordinators) = &coordinators {
            coordinators.withdraw(&nothing).await.context("the host is not saved: try again")?;
        }
        match draft {
            Some(draft) => keep(draft, &self.file),
            None => Ok(end_archive(io::stdout())?),
        }
        .with_context(|| format!("cannot write {}", self.file.display()))?;
        if let Some((asker, coordinators)) = asker.as_ref().zip(coordinators) {
            let unsure =
                "the file is whole, and may count already: keep it until this host has been saved again";
            coordinators.tell(&saved).await.context(unsure)?;
            let noted = asker.ask(&Ask::BackedUp(id)).await.context(unsure)?;
            ensure!(noted == Reply::BackedUp(true), overtaken);
        }
        eprintln!("This host is saved for backup {id}. When all are, run `assay cluster end-backup`.");
        Ok(())
    }
}

fn client_for(notary: &assay_notary::Config) -> Result<Client> {
    Ok(Client::new(&notary.key, Default::default()).in_incarnation(OwnIncarnation::of(&notary.dir, true)?))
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

/// An empty disk would add nothing to the backup, and may be one that is not mounted. A small share is copied within the wait.
async fn await_share(dir: &Path) -> Result<()> {
    let (deadline, mark) = (Instant::now() + REFILL_WAIT, dir.join(assay_notary::Config::REFILLING));
    while mark.try_exists()? {
        ensure!(
            Instant::now() < deadline,
            "this notary began on an empty disk, or its store was replaced, and it does not have its share yet. Is its disk \
             mounted? Let the grid settle, and try again. If the status says that data is lost, and you accept that, delete {}",
            mark.display()
        );
        tokio::time::sleep(LOOK_EVERY).await;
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
    observers: &mut Observers,
) -> Result<Option<tempfile::NamedTempFile>> {
    if file == Path::new("-") {
        ensure!(!io::stdout().is_terminal(), "standard output is a terminal");
        return archive(io::stdout(), contents, bucket, observers).map(|()| None);
    }
    ensure!(!file.try_exists()?, "it exists, and an earlier backup must stay until this one is complete");
    let draft = tempfile::NamedTempFile::new_in(folder_of(file))?;
    archive(draft.as_file(), contents, bucket, observers)?;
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
    observers: &mut Observers,
) -> Result<()> {
    let mut to = BufWriter::with_capacity(BUFFER_BYTES, to);
    // Dropping the builder would end the archive, also after an error.
    let mut archive = ManuallyDrop::new(tar::Builder::new(&mut to));
    for (path, name) in contents {
        // Otherwise `tar` would make the notary's folder for root, and the notary could not write to it.
        if let Some((folder, name)) = path.parent().zip(name.parent().filter(|it| *it != Path::new(""))) {
            archive.append_data(&mut header(&fs::metadata(folder)?)?, name, io::empty())?;
        }
        add(&mut archive, path, name, observers)?;
        observers.watch.look();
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
    observers: &mut Observers,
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
                    add(archive, &path.join(&entry), &name.join(&entry), observers)?;
                    observers.watch.look();
                }
            }
            let ended = observers.audit_of(name).map_or(Ok(()), |(audit, folder)| audit.end_folder(folder));
            return ended
                .with_context(|| format!("cannot read the listing of the result in {}", path.display()));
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
    let mut bytes = file.chain(io::repeat(0)).take(found.len());
    let mut write = |bytes: &mut dyn Read| archive.append_data(&mut header(&found)?, name, bytes);
    match observers.audit_of(name) {
        Some((audit, path)) => audit.copy(path, bytes, write),
        None => write(&mut bytes),
    }
    .with_context(unreadable)
}

fn header(file: &fs::Metadata) -> io::Result<tar::Header> {
    let mut header = tar::Header::new_gnu();
    header.set_metadata(file);
    header.set_username(OWNER)?;
    header.set_groupname(OWNER)?;
    Ok(header)
}
