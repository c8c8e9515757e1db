//! The snapshot file: its metadata, the machine, the history that led there, and a BLAKE3 hash of all three.
//!
//! It is replaced in one rename, and only by a newer one. The same bytes go on the wire.

use std::{
    fs::{self, File},
    io::{self, BufWriter, Read, Seek, Write},
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
};

use serde::{Serialize, de::DeserializeOwned};

use super::{
    ballast::{Ballast, is_disk_full},
    blocking, damage, from_later_release, is_damage, sync_dir,
};
use crate::{
    recovery::History,
    types::{Snapshot, SnapshotMeta, position},
};

pub const NAME: &str = "snapshot";
const DRAFT_NAME: &str = "snapshot.draft";
const HASH_BYTES: usize = blake3::OUT_LEN;
/// The metadata is a few numbers for each member.
const META_BYTES_MAX: u64 = 4096;
const BUFFER_BYTES: usize = 1 << 20;
/// Syncing as we go keeps one huge sync from holding up the log's small ones.
const UNSYNCED_BYTES_MAX: usize = 16 << 20;

pub struct Snapshots {
    dir: PathBuf,
    ballast: Arc<Ballast>,
    /// Held while a snapshot is written. False once the folder is no longer ours.
    writable: Mutex<bool>,
}

pub fn exists(dir: &Path) -> io::Result<bool> {
    dir.join(NAME).try_exists()
}

impl Snapshots {
    pub fn new(dir: &Path, ballast: Arc<Ballast>) -> Self {
        // A crash may have left one.
        let _ = fs::remove_file(dir.join(DRAFT_NAME));
        Self { dir: dir.into(), ballast, writable: Mutex::new(true) }
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    pub fn bytes(&self) -> u64 {
        fs::metadata(self.dir.join(NAME)).map_or(0, |file| file.len())
    }

    pub fn scratch(&self) -> io::Result<File> {
        tempfile::tempfile_in(&self.dir)
    }

    /// The open file stays readable when a newer one takes its name.
    pub fn current(&self) -> io::Result<Option<Snapshot>> {
        let mut file = match File::open(self.dir.join(NAME)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            file => file?,
        };
        // Only its hash can tell whether a file that cannot be read is damaged.
        let meta = read_meta(&mut file).or_else(|_| verify(&mut file))?;
        Ok(Some(Snapshot { meta, snapshot: file }))
    }

    /// The same, but `None` if the disk has changed the file since it was written.
    pub fn undamaged(&self) -> io::Result<Option<Snapshot>> {
        let check = |mut current: Snapshot| verify(&mut current.snapshot).map(|_| current);
        match self.current().and_then(|current| current.map(check).transpose()) {
            Err(error) if is_damage(&error) => {
                tracing::error!("the ledger's snapshot is damaged, and is written again; check the disk");
                Ok(None)
            }
            checked => checked,
        }
    }

    /// Does nothing if the file is already as new: a slow build may finish after the leader has sent a later one.
    pub fn save<M: Serialize>(&self, meta: &SnapshotMeta, machine: &M, history: &History) -> io::Result<()> {
        let writable = self.writable.lock().unwrap();
        if !*writable {
            return Err(io::Error::other("the member has stopped"));
        }
        if self.undamaged()?.is_some_and(|current| current.meta.last_log_id >= meta.last_log_id) {
            // An earlier try may have failed at this last step.
            return sync_dir(&self.dir);
        }
        let saved = self.replace(meta, machine, history);
        if saved.as_ref().is_err_and(is_disk_full) {
            // The log must not wait for room that half a snapshot holds.
            let _ = fs::remove_file(self.dir.join(DRAFT_NAME));
            self.ballast.spend();
        }
        saved
    }

    fn replace<M: Serialize>(&self, meta: &SnapshotMeta, machine: &M, history: &History) -> io::Result<()> {
        let path = self.dir.join(DRAFT_NAME);
        let mut draft = SnapshotWriter {
            file: File::create(&path)?,
            hasher: blake3::Hasher::new(),
            unsynced: 0,
            error: None,
        };
        let encoded =
            postcard::to_io(&(meta, machine, history), BufWriter::with_capacity(BUFFER_BYTES, &mut draft));
        let flushed = encoded.map_err(io::Error::other).and_then(|mut buffer| buffer.flush());
        draft.error.take().map_or(flushed, Err)?;
        draft.file.write_all(draft.hasher.finalize().as_bytes())?;
        draft.file.sync_all()?;
        fs::rename(path, self.dir.join(NAME))?;
        sync_dir(&self.dir)
    }

    /// Waits for a snapshot that is being written, and allows no more.
    pub async fn close(self: &Arc<Self>) {
        let snapshots = self.clone();
        blocking(move || *snapshots.writable.lock().unwrap() = false).await;
    }
}

struct SnapshotWriter {
    file: File,
    hasher: blake3::Hasher,
    unsynced: usize,
    /// postcard does not pass on why a write failed, and "no space left" is worth telling.
    error: Option<io::Error>,
}

impl SnapshotWriter {
    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all(bytes)?;
        self.hasher.update(bytes);
        self.unsynced += bytes.len();
        if self.unsynced >= UNSYNCED_BYTES_MAX {
            self.unsynced = 0;
            self.file.sync_data()?;
        }
        Ok(())
    }
}

impl Write for SnapshotWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.append(bytes).map(|()| bytes.len()).map_err(|error| self.error.insert(error).kind().into())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Checks a whole file against its hash, without holding it in memory.
pub fn verify(file: &mut File) -> io::Result<SnapshotMeta> {
    let content = file.metadata()?.len().checked_sub(HASH_BYTES as u64).ok_or_else(damaged)?;
    let (mut hasher, mut hash) = (blake3::Hasher::new(), [0; HASH_BYTES]);
    file.rewind()?;
    hasher.update_reader(Read::take(&mut *file, content))?;
    file.read_exact(&mut hash)?;
    if hasher.finalize() != hash {
        return Err(damaged());
    }
    read_meta(file)
}

pub fn read_machine<M: DeserializeOwned>(mut file: File) -> io::Result<(M, History)> {
    verify(&mut file)?;
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes)?;
    bytes.truncate(bytes.len().saturating_sub(HASH_BYTES));
    let unreadable = |_| from_later_release("the snapshot");
    let ((meta, machine), rest): ((SnapshotMeta, M), _) =
        postcard::take_from_bytes(&bytes).map_err(unreadable)?;
    if rest.is_empty() {
        // Release 0.3 kept no history, so only the last entry is known.
        return Ok((machine, meta.last_log_id.map(position).into_iter().collect()));
    }
    Ok((machine, postcard::from_bytes(rest).map_err(unreadable)?))
}

/// Leaves the file at its start.
fn read_meta(file: &mut File) -> io::Result<SnapshotMeta> {
    let mut head = Vec::new();
    file.rewind()?;
    Read::take(&mut *file, META_BYTES_MAX).read_to_end(&mut head)?;
    file.rewind()?;
    postcard::from_bytes(&head).map_err(io::Error::other)
}

fn damaged() -> io::Error {
    damage("the snapshot is damaged")
}
