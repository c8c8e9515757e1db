//! Testing that a notary's disks take writes: the one with its folder, and the store's, if that is mounted or linked elsewhere.

use std::{
    fs::{self, File},
    io::{self, Seek, Write},
    path::{Path, PathBuf},
    sync::Mutex,
    time::Duration,
};

use tokio::{
    task::spawn_blocking,
    time::{Instant, sleep},
};

use crate::{
    error::{is_full, is_shortage},
    params::DISK_PROBE_EVERY,
};

/// What the probes of our own disks have shown.
#[derive(Default)]
pub(crate) struct DiskProbe(Mutex<Probes>);

#[derive(Default)]
struct Probes {
    running_since: Option<Instant>,
    last_took: Duration,
    last_failure: Option<String>,
}

impl DiskProbe {
    /// How long the probe under way has taken so far, or the last one did if that was longer.
    pub fn delay(&self) -> Duration {
        let last_took = self.0.lock().unwrap().last_took;
        self.waited().max(last_took)
    }

    /// How long the probe under way has taken so far.
    pub fn waited(&self) -> Duration {
        self.0.lock().unwrap().running_since.map_or(Duration::ZERO, |since| since.elapsed())
    }

    pub fn last_failure(&self) -> Option<String> {
        self.0.lock().unwrap().last_failure.clone()
    }

    /// Overwrites one block on each disk and syncs it, again and again.
    pub async fn keep_probing(&self, mut disks: Disks) {
        loop {
            let began = Instant::now();
            self.0.lock().unwrap().running_since = Some(began);
            let Ok((last_failure, returned)) = spawn_blocking(move || (disks.probe(), disks)).await else {
                return;
            };
            disks = returned;
            *self.0.lock().unwrap() =
                Probes { running_since: None, last_took: began.elapsed(), last_failure };
            sleep(DISK_PROBE_EVERY).await;
        }
    }
}

/// The files that are probed. They stay open, so that a probe needs no new block or descriptor.
pub(crate) struct Disks {
    in_folder: File,
    folder_device: u64,
    store: Option<PathBuf>,
    /// Whether the store is outside the folder. It may then be read-only, though both are on one disk.
    is_linked: bool,
    /// With the store's folder as it then was. It has no name, so no backup or survey meets it.
    in_store: Option<(FileId, File)>,
}

impl Disks {
    /// Opens the file `probe` in the notary's `folder`. The `store`'s path has no links, and a bucket has none.
    pub fn open(folder: &Path, probe: &Path, store: Option<&Path>) -> io::Result<Self> {
        let in_folder = File::options().write(true).create(true).truncate(false).open(probe)?;
        let folder_device = FileId::of(folder)?.device;
        let folder = folder.canonicalize()?;
        let is_linked = store.is_some_and(|store| !store.starts_with(folder));
        Ok(Self { in_folder, folder_device, is_linked, store: store.map(Path::to_owned), in_store: None })
    }

    fn probe(&mut self) -> Option<String> {
        // A full disk answers at once, and says so to whoever saves.
        let fault = |probed: io::Result<()>| probed.err().filter(|it| !is_full(it) && !is_shortage(it));
        let of_folder = fault(write_and_sync(&mut self.in_folder)).map(|error| error.to_string());
        of_folder.or_else(|| fault(self.probe_store()).map(|error| format!("{error}, in the folder `store`")))
    }

    fn probe_store(&mut self) -> io::Result<()> {
        let (Some(store), earlier) = (&self.store, self.in_store.take()) else { return Ok(()) };
        let folder = match FileId::of(store) {
            Ok(folder) if folder.device != self.folder_device || self.is_linked => folder,
            // A folder that has merely been removed is made again.
            Err(error) if error.kind() != io::ErrorKind::NotFound || self.is_linked => return Err(error),
            _ => return Ok(()),
        };
        let mut file = match earlier {
            Some((then, file)) if then == folder => file,
            _ => tempfile::tempfile_in(store)?,
        };
        write_and_sync(&mut file)?;
        self.in_store = Some((folder, file));
        Ok(())
    }
}

fn write_and_sync(file: &mut File) -> io::Result<()> {
    file.rewind()?;
    file.write_all(b"This file shows that the disk takes writes.\n")?;
    file.sync_data()
}

/// Tells a file or folder from another that has taken its place.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct FileId {
    pub device: u64,
    inode: u64,
}

impl FileId {
    #[cfg(unix)]
    pub fn of(path: &Path) -> io::Result<Self> {
        use std::os::unix::fs::MetadataExt;
        fs::metadata(path).map(|file| Self { device: file.dev(), inode: file.ino() })
    }

    #[cfg(not(unix))]
    pub fn of(path: &Path) -> io::Result<Self> {
        fs::metadata(path).map(|_| Self { device: 0, inode: 0 })
    }
}
