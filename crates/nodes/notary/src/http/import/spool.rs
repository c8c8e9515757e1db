//! What unfinished tasks have downloaded, kept on this notary's disk.
//!
//! A gzip file can be cut only from its start, and so can all the input of a user's pipeline. When such a task is asked for again,
//! also after a restart, it reads these blocks, and fetches only the rest.
//!
//! Nothing depends on the spool. It never has more than the disk has free besides, and gives way before any other write is refused.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
    sync::{
        Arc, RwLock, Weak,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use assay_commitment::Hash;
use assay_dataflow::JobId;
use assay_limits::{DiskCache, DiskReserve};
use bytes::Bytes;
use tokio::{task::spawn_blocking, time::sleep};

use crate::{error::Error, notary::Notary};

const SWEEP_EVERY: Duration = Duration::from_secs(5);

/// The folder `imports`, which has a file `UPLOAD/TASK/FILE-OFFSET` for each block.
pub struct Spool {
    dir: PathBuf,
    disk: DiskReserve,
    /// Each sweep counts it afresh.
    bytes: AtomicU64,
    /// Writers share it. A block that is being written has taken its room, and can be deleted only afterwards.
    writing: RwLock<()>,
}

/// One task's part of the spool.
#[derive(Clone)]
pub struct TaskSpool {
    spool: Arc<Spool>,
    dir: PathBuf,
}

/// Its blocks are deleted when it is dropped.
pub struct TemporarySpool(pub TaskSpool);

impl Drop for TemporarySpool {
    fn drop(&mut self) {
        self.0.clone().clear();
    }
}

impl Spool {
    pub fn start(notary: &Arc<Notary>) -> Arc<Self> {
        let spool = Self::new(notary.scratch.with_file_name("imports"), notary.disk.clone());
        tokio::spawn(spool.clone().keep_sweeping(Arc::downgrade(notary)));
        spool
    }

    pub(super) fn new(dir: PathBuf, disk: DiskReserve) -> Arc<Self> {
        let spool = Arc::new(Self { dir, disk, bytes: 0.into(), writing: RwLock::default() });
        spool.disk.share_with(Arc::<Self>::downgrade(&spool));
        spool
    }

    pub fn of_task(self: &Arc<Self>, upload: JobId, task: Hash) -> TaskSpool {
        TaskSpool { spool: self.clone(), dir: self.dir.join(upload.to_string()).join(task.to_string()) }
    }

    async fn keep_sweeping(self: Arc<Self>, notary: Weak<Notary>) {
        loop {
            let spool = self.clone();
            _ = spawn_blocking(move || spool.shrink(|bytes| !spool.disk.has_room(bytes))).await;
            sleep(SWEEP_EVERY).await;
            let Some(notary) = notary.upgrade() else { return };
            let dir = self.dir.clone();
            for folder in spawn_blocking(move || entries(&dir)).await.unwrap_or_default() {
                let upload = folder.file_name().and_then(|name| name.to_str()?.parse().ok());
                if let Some(upload) = upload
                    && let Err(Error::Phase { .. }) = notary.open_upload(upload).await
                {
                    _ = tokio::fs::remove_dir_all(folder).await;
                }
            }
        }
    }

    /// Deletes the newest blocks first, since a block is of use only after those before it.
    fn shrink(&self, is_too_much: impl Fn(u64) -> bool) {
        let tasks = entries(&self.dir).into_iter().flat_map(|upload| entries(&upload));
        let describe = |path: PathBuf| {
            let found = fs::metadata(&path).ok()?;
            Some((found.modified().ok(), found.len(), path))
        };
        let mut blocks: Vec<_> = tasks.flat_map(|task| entries(&task)).filter_map(describe).collect();
        blocks.sort();
        let mut total_bytes = blocks.iter().map(|(_, bytes, _)| bytes).sum();
        while let Some((_, bytes, path)) = blocks.pop_if(|_| is_too_much(total_bytes)) {
            _ = fs::remove_file(path);
            total_bytes -= bytes;
        }
        self.bytes.store(total_bytes, Relaxed);
    }
}

impl DiskCache for Spool {
    fn give_way(&self, is_short: &dyn Fn() -> bool) {
        let _no_writers = self.writing.write().unwrap();
        self.shrink(|_| is_short());
    }
}

impl TaskSpool {
    /// The block that begins at `offset` of the task's file of this number. Blocks are not synced, so each has its hash.
    pub async fn load(&self, file: usize, offset: u64) -> Option<Bytes> {
        let path = self.path(file, offset);
        let read = move || {
            let stored = Bytes::from(fs::read(path).ok()?);
            let (hash, block) = stored.split_first_chunk()?;
            (Hash::of(block) == Hash(*hash)).then(|| stored.slice_ref(block))
        };
        spawn_blocking(read).await.ok()?
    }

    /// Keeps a block if there is room, and returns whether it did.
    pub async fn keep(&self, file: usize, offset: u64, block: Bytes) -> bool {
        let Self { spool, dir } = self.clone();
        let path = self.path(file, offset);
        let write = move || -> io::Result<()> {
            let _writing = spool.writing.read().unwrap();
            let bytes = block.len() as u64;
            if !spool.disk.has_room(spool.bytes.load(Relaxed) + 2 * bytes) {
                return Err(io::ErrorKind::StorageFull.into());
            }
            let _claim = spool.disk.claim_spare(bytes)?;
            spool.bytes.fetch_add(bytes, Relaxed);
            fs::create_dir_all(dir)?;
            let mut file = File::create(path)?;
            file.write_all(&Hash::of(&block).0)?;
            file.write_all(&block)
        };
        matches!(spawn_blocking(write).await, Ok(Ok(())))
    }

    /// A part of the spool that no other try at the task reads.
    pub fn temporary(&self) -> TemporarySpool {
        TemporarySpool(Self {
            spool: self.spool.clone(),
            dir: self.dir.with_file_name(Hash(rand::random()).to_string()),
        })
    }

    /// Deletes the task's blocks, in the background.
    pub fn clear(self) {
        spawn_blocking(|| fs::remove_dir_all(self.dir));
    }

    fn path(&self, file: usize, offset: u64) -> PathBuf {
        self.dir.join(format!("{file}-{offset}"))
    }
}

fn entries(dir: &Path) -> Vec<PathBuf> {
    fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_torn_block_is_not_read_and_the_last_blocks_give_way_to_the_store() {
        let dir = tempfile::tempdir().unwrap();
        let spool = Spool::new(dir.path().into(), DiskReserve::of(dir.path()));
        let task = spool.of_task(JobId(1), Hash([1; 32]));
        let block = Bytes::from(vec![7; 1000]);
        for offset in [0, 1000, 2000] {
            task.keep(0, offset, block.clone()).await;
        }
        spool.shrink(|bytes| bytes > 2500);
        assert_eq!(task.load(0, 2000).await, None);
        assert_eq!(task.load(0, 1000).await, Some(block));
        File::options().write(true).open(task.path(0, 1000)).unwrap().set_len(500).unwrap();
        assert_eq!(task.load(0, 1000).await, None);
        drop(spool.disk.claim(1).unwrap());
        assert!(task.load(0, 0).await.is_some() && spool.disk.claim(u64::MAX).is_err());
        assert_eq!(task.load(0, 0).await, None);
    }
}
