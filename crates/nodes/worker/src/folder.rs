//! The worker's folder, which holds its key and settings, and is also how commands reach the running daemon.
//!
//! A command creates a [`FlagFile`] there, or rewrites the settings, and the daemon polls the folder several times a
//! second. That needs no port or socket, works alike on every system, and lets a pause or a limit survive a restart.

use std::{
    fs::{self, File, TryLockError},
    io::{self, Write},
    path::{Path, PathBuf},
};

use assay_commitment::{Hash, SecretKey};
use assay_protocol::Invitation;
use serde::{Serialize, de::DeserializeOwned};
use tempfile::NamedTempFile;

use crate::settings::{Changes, InvalidSetting, Settings};

const SETTINGS_HEADER: &str = "# Change these on the worker's page, or with `assay worker set`.\n";
/// An empty file, by which a folder is known to be a worker's.
const MARKER: &str = "assay-worker-folder";
/// What a new disk, a file manager, or a shell that catches the worker's output puts in a folder that nobody else uses.
const NOBODYS: [&str; 5] = ["lost+found", ".DS_Store", "desktop.ini", "nohup.out", "log"];
/// How many links within links a path may have, as on Linux.
#[cfg(unix)]
const LINKS_MAX: u8 = 40;

/// The path of a worker's folder, with access to each file in it.
#[derive(Clone)]
pub struct WorkerFolder(PathBuf);

/// Why the settings could not be read or changed.
#[derive(Debug, thiserror::Error)]
pub enum SettingsError {
    #[error("cannot understand {}. Correct it, or delete it to get the default limits: {why}", path.display())]
    Damaged { path: PathBuf, why: String },
    #[error(transparent)]
    Invalid(#[from] InvalidSetting),
    #[error("cannot read or save the settings: {0}")]
    Io(#[from] io::Error),
}

/// The JSON files that the daemon keeps.
#[derive(Clone, Copy)]
pub enum StateFile {
    /// The answer to the last [`FlagFile::StatusWanted`].
    Status,
    /// What a coordinator last said of the account and the project.
    Credit,
    DataUsage,
    /// How much of that strangers have sent.
    Junk,
    /// The address of the running daemon's page, with its token.
    PageLink,
}

/// An empty file whose presence is a request to the daemon.
#[derive(Clone, Copy)]
pub enum FlagFile {
    Paused,
    /// Beside `Paused`: give up the tasks under way, instead of finishing them.
    PauseNow,
    Stop,
    /// Stop, and delete the job data.
    Leave,
    /// Left by uninstalling, until a daemon next starts. Merely opening the program then starts it paused.
    Uninstalled,
    /// Asks for a fresh [`StateFile::Status`]. The daemon deletes this flag once it has written one.
    StatusWanted,
}

impl WorkerFolder {
    pub fn new(dir: &Path) -> Self {
        Self(dir.to_owned())
    }

    pub fn path(&self) -> &Path {
        &self.0
    }

    /// Makes the folder if there is none. Whoever can write to it commands the worker, so it is private.
    pub fn create(&self) -> io::Result<()> {
        let mut builder = fs::DirBuilder::new();
        #[cfg(unix)]
        std::os::unix::fs::DirBuilderExt::mode(&mut builder, 0o700);
        // Another user may make it first, after any earlier check.
        builder.recursive(true).create(&self.0)?;
        self.check_owner()?;
        self.check_is_workers()?;
        match File::create_new(self.0.join(MARKER)) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(()),
            made => made.map(drop),
        }
    }

    /// Refuses a folder in which its owner keeps other files. The worker replaces and deletes what it takes for its own,
    /// and names such as `scratch` are common.
    pub fn check_is_workers(&self) -> io::Result<()> {
        let is_in_use = match fs::read_dir(&self.0) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => false,
            entries => entries?.flatten().any(|entry| !NOBODYS.iter().any(|name| entry.file_name() == *name)),
        };
        // In this order, since another command may be making the folder, and makes the marker first.
        if !is_in_use || self.has_had_a_worker() {
            return Ok(());
        }
        let (dir, inside) = (self.0.display(), self.0.join("assay"));
        Err(io::Error::other(format!(
            "{dir} has files in it that are not a worker's. Give it a new or empty folder, as with --dir {}",
            assay_program::shell_word(&inside.to_string_lossy())
        )))
    }

    pub fn has_had_a_worker(&self) -> bool {
        self.0.join(MARKER).exists() || self.is_of_earlier_release()
    }

    /// Release 0.3.0 left no marker, but saved its settings or its invitation before anything else.
    fn is_of_earlier_release(&self) -> bool {
        let has_settings =
            fs::read(self.settings_file()).is_ok_and(|text| text.starts_with(SETTINGS_HEADER.as_bytes()));
        has_settings || self.invitation().is_some()
    }

    /// Keeps root out of a folder that another user controls. That user could plant links, through which root would
    /// overwrite any file, or a program that root's next login would run.
    pub fn check_owner(&self) -> io::Result<()> {
        #[cfg(unix)]
        if nix::unistd::geteuid().is_root() {
            return check_is_roots(&std::path::absolute(&self.0)?, LINKS_MAX);
        }
        Ok(())
    }

    /// Holds the folder until the file is dropped or the process dies. `None` if a daemon holds it already.
    pub fn lock(&self) -> io::Result<Option<File>> {
        let file = self.lock_file("lock")?;
        match file.try_lock() {
            Ok(()) => Ok(Some(file)),
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(error)) => Err(error),
        }
    }

    fn lock_file(&self, name: &str) -> io::Result<File> {
        self.open_or_create(&self.0.join(name))
    }

    /// It follows no link. Otherwise the folder's owner could have an administrator's command make or empty any file.
    fn open_or_create(&self, path: &Path) -> io::Result<File> {
        self.create()?;
        let mut options = File::options();
        #[cfg(unix)]
        std::os::unix::fs::OpenOptionsExt::custom_flags(&mut options, nix::libc::O_NOFOLLOW);
        options.create(true).write(true).truncate(false).open(path)
    }

    pub fn is_running(&self) -> io::Result<bool> {
        Ok(self.0.join("lock").exists() && self.lock()?.is_none())
    }

    /// Whether a folder that was locked has been moved or deleted since.
    pub fn has_gone(&self) -> bool {
        ["lock", "invitation"].iter().all(|name| matches!(self.0.join(name).try_exists(), Ok(false)))
    }

    pub fn key(&self) -> io::Result<SecretKey> {
        key_at(&self.0.join("key"))
    }

    /// Has the next [`key`](Self::key) be a new one.
    pub fn discard_key(&self) -> io::Result<()> {
        fs::remove_file(self.0.join("key"))
    }

    pub fn replace_key(&self, seed: Hash) -> io::Result<()> {
        save_key(&self.0.join("key"), seed).map(drop)
    }

    pub fn invitation(&self) -> Option<Invitation> {
        fs::read_to_string(self.0.join("invitation")).ok()?.parse().ok()
    }

    pub fn save_invitation(&self, invitation: &Invitation) -> io::Result<()> {
        if self.invitation().as_ref() == Some(invitation) {
            return Ok(());
        }
        self.create()?;
        save(&self.0.join("invitation"), format!("{invitation}\n").as_bytes(), true)
    }

    /// The remembered settings, or `None` before any were saved.
    pub fn saved_settings(&self) -> Result<Option<Settings>, SettingsError> {
        let path = self.settings_file();
        let text = match fs::read_to_string(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            text => text?,
        };
        let damaged = |why| SettingsError::Damaged { path: path.clone(), why };
        let settings: Settings = toml::from_str(&text).map_err(|why| damaged(why.message().to_owned()))?;
        settings.validated().map(Some).map_err(|why| damaged(why.to_string()))
    }

    pub fn settings(&self) -> Result<Settings, SettingsError> {
        Ok(self.saved_settings()?.unwrap_or_default())
    }

    /// Saves the changes, and returns all the settings. A running daemon follows within a second.
    pub fn change_settings(&self, changes: Changes) -> Result<Settings, SettingsError> {
        // Otherwise a command and the page could each undo the other's change.
        let lock = self.lock_file("settings.lock")?;
        lock.lock()?;
        let saved = self.saved_settings()?;
        let settings = saved.unwrap_or_default().with(changes)?;
        if saved != Some(settings) {
            let text = toml::to_string(&settings).map_err(io::Error::other)?;
            save(&self.settings_file(), format!("{SETTINGS_HEADER}{text}").as_bytes(), true)?;
        }
        Ok(settings)
    }

    fn settings_file(&self) -> PathBuf {
        self.0.join("settings.toml")
    }

    pub fn read<T: DeserializeOwned>(&self, file: StateFile) -> io::Result<T> {
        Ok(serde_json::from_slice(&fs::read(self.path_of(file))?)?)
    }

    pub fn write(&self, file: StateFile, value: &impl Serialize) -> io::Result<()> {
        // The others can be asked for again.
        let durably = matches!(file, StateFile::DataUsage);
        save(&self.path_of(file), &serde_json::to_vec(value)?, durably)
    }

    pub fn remove(&self, file: StateFile) -> io::Result<()> {
        unless_absent(fs::remove_file(self.path_of(file)))
    }

    pub fn path_of(&self, file: StateFile) -> PathBuf {
        self.0.join(match file {
            StateFile::Status => "status.json",
            StateFile::Credit => "credit.json",
            StateFile::DataUsage => "data-usage.json",
            StateFile::Junk => "junk.json",
            StateFile::PageLink => return self.place_for_token().join("page-link.json"),
        })
    }

    /// Where the files go that have the page's token. On Windows only the user's profile is known to be private.
    pub fn place_for_token(&self) -> PathBuf {
        dirs::data_local_dir()
            .filter(|_| cfg!(windows))
            .map_or_else(|| self.0.clone(), |it| self.place_within(&it))
    }

    fn place_within(&self, profile: &Path) -> PathBuf {
        let [folder, root] =
            [&self.0, profile].map(|it| fs::canonicalize(it).unwrap_or_else(|_| it.to_owned()));
        if folder.starts_with(root) {
            return self.0.clone();
        }
        profile.join("assay").join("pages").join(Hash::of(folder.as_os_str().as_encoded_bytes()).to_string())
    }

    /// Stops computing until [`resume`](Self::resume). Tasks under way are finished first, unless `now`.
    pub fn pause(&self, now: bool) -> io::Result<()> {
        self.set_flag(FlagFile::Paused)?;
        if now { self.set_flag(FlagFile::PauseNow) } else { Ok(()) }
    }

    pub fn resume(&self) -> io::Result<()> {
        self.clear_flag(FlagFile::PauseNow).and_then(|()| self.clear_flag(FlagFile::Paused))
    }

    pub fn has_flag(&self, flag: FlagFile) -> bool {
        self.flag_path(flag).exists()
    }

    pub fn set_flag(&self, flag: FlagFile) -> io::Result<()> {
        self.open_or_create(&self.flag_path(flag)).map(drop)
    }

    pub fn clear_flag(&self, flag: FlagFile) -> io::Result<()> {
        unless_absent(fs::remove_file(self.flag_path(flag)))
    }

    /// Deletes all job data. The key stays, so the grid still knows the worker.
    pub fn delete_job_data(&self) -> io::Result<()> {
        assay_runner::delete_job_data(&self.0)
    }

    fn flag_path(&self, flag: FlagFile) -> PathBuf {
        self.0.join(match flag {
            FlagFile::Paused => "paused",
            FlagFile::PauseNow => "pause-now",
            FlagFile::Stop => "stop",
            FlagFile::Leave => "leave",
            FlagFile::Uninstalled => "uninstalled",
            FlagFile::StatusWanted => "status-wanted",
        })
    }
}

/// Whoever owns a folder can swap what is in it at any moment. So every step of the path must be root's, and they are
/// checked from the top down, each inside one that is known to be safe.
#[cfg(unix)]
fn check_is_roots(path: &Path, links_left: u8) -> io::Result<()> {
    use std::os::unix::fs::MetadataExt;
    for step in path.ancestors().collect::<Vec<_>>().into_iter().rev() {
        let found = match fs::symlink_metadata(step) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            found => found?,
        };
        if found.uid() != 0 {
            let (step, owner) = (step.display(), found.uid());
            let why =
                format!("{step} belongs to another user. Give this command as that user: sudo -u '#{owner}'");
            return Err(io::Error::new(io::ErrorKind::PermissionDenied, why));
        }
        if found.is_symlink() {
            let links_left =
                links_left.checked_sub(1).ok_or_else(|| io::Error::other("its links form a loop"))?;
            check_is_roots(&step.with_file_name("").join(fs::read_link(step)?), links_left)?;
        }
    }
    Ok(())
}

/// The key in this file, in hexadecimal. It is made if there is none.
pub fn key_at(path: &Path) -> io::Result<SecretKey> {
    let damaged = |_| io::Error::other(format!("{} is damaged; delete it to get a new key", path.display()));
    match fs::read(path) {
        Ok(text) => Ok(SecretKey::from_bytes(
            String::from_utf8_lossy(&text).trim().parse::<Hash>().map_err(damaged)?.0,
        )),
        Err(error) if error.kind() == io::ErrorKind::NotFound => save_key(path, Hash(rand::random())),
        Err(error) => Err(error),
    }
}

fn save_key(path: &Path, seed: Hash) -> io::Result<SecretKey> {
    save(path, format!("{seed}\n").as_bytes(), true).map(|()| SecretKey::from_bytes(seed.0))
}

/// Replaces a file in one step, with one that only its owner can read.
pub fn save(path: &Path, bytes: &[u8], durably: bool) -> io::Result<()> {
    let dir = path.parent().filter(|dir| !dir.as_os_str().is_empty()).unwrap_or(Path::new("."));
    fs::create_dir_all(dir)?;
    let mut file = NamedTempFile::new_in(dir)?;
    file.write_all(bytes)?;
    if durably {
        file.as_file().sync_all()?;
    }
    Ok(file.persist(path).map(drop)?)
}

pub fn unless_absent(removed: io::Result<()>) -> io::Result<()> {
    removed.or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_keeps_its_key_and_admits_one_daemon() {
        let dir = tempfile::tempdir().unwrap();
        let folder = WorkerFolder::new(&dir.path().join("worker"));
        assert!(!folder.is_running().unwrap());
        let (lock, key) = (folder.lock().unwrap().unwrap(), folder.key().unwrap());
        assert!(folder.is_running().unwrap());
        drop(lock);
        assert!(!folder.is_running().unwrap());

        folder.delete_job_data().unwrap();
        assert_eq!(folder.key().unwrap().id(), key.id());
    }

    #[cfg(unix)]
    #[test]
    fn a_link_in_the_folder_cannot_have_another_file_made_or_emptied() {
        let dir = tempfile::tempdir().unwrap();
        let (folder, [precious, absent]) =
            (WorkerFolder::new(dir.path()), ["precious", "absent"].map(|name| dir.path().join(name)));
        folder.create().unwrap();
        fs::write(&precious, "kept").unwrap();
        std::os::unix::fs::symlink(&precious, folder.flag_path(FlagFile::StatusWanted)).unwrap();
        std::os::unix::fs::symlink(&absent, dir.path().join("settings.lock")).unwrap();

        let _refused = (folder.set_flag(FlagFile::StatusWanted), folder.change_settings(Changes::default()));
        assert_eq!((fs::read_to_string(precious).unwrap().as_str(), absent.exists()), ("kept", false));
    }

    #[test]
    fn each_folder_outside_the_profile_has_its_own_place_for_the_token_inside_it() {
        let [profile, open, other] = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let place = |dir: &Path| WorkerFolder::new(dir).place_within(profile.path());
        assert_eq!(place(profile.path()), profile.path());
        assert!(place(open.path()).starts_with(profile.path()));
        assert_eq!(place(open.path()), place(&open.path().join(".")));
        assert_ne!(place(open.path()), place(other.path()));
    }
}
