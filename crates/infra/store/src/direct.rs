//! Writing a large object past the page cache, whose pages cost more to fill and to sync than a copy into one reused buffer.

use std::{
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::OpenOptionsExt,
    path::PathBuf,
};

use futures::TryStreamExt;
use tokio::task::spawn_blocking;

use crate::{Error, Object, object::CHUNK_BYTES};

const ALIGNMENT: usize = 4096;

/// It is removed unless it has been renamed.
struct Unfinished {
    file: File,
    path: PathBuf,
    buffer: Vec<u8>,
    filled: usize,
}

/// Returns once the file and its folder are synced.
pub(crate) async fn write(path: PathBuf, mut object: Object) -> Result<(), Error> {
    let mut next = object.chunks.try_next().await?;
    let unfinished = PathBuf::from(format!("{}#{}", path.display(), rand::random::<u64>()));
    let mut file = spawn_blocking(|| Unfinished::create(unfinished)).await.map_err(io::Error::other)??;
    while let Some(chunk) = next {
        let writing = spawn_blocking(move || file.append(&chunk).map(|()| file));
        next = object.chunks.try_next().await?;
        file = writing.await.map_err(io::Error::other)??;
    }
    Ok(spawn_blocking(move || file.finish(path, object.bytes)).await.map_err(io::Error::other)??)
}

impl Unfinished {
    fn create(path: PathBuf) -> io::Result<Self> {
        fs::create_dir_all(path.with_file_name(""))?;
        let open =
            |flags| File::options().write(true).create(true).truncate(true).custom_flags(flags).open(&path);
        let file = open(libc::O_DIRECT).or_else(|_| open(0))?;
        Ok(Self { file, path, buffer: vec![0; CHUNK_BYTES as usize + ALIGNMENT], filled: 0 })
    }

    fn append(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        let start = self.buffer.as_ptr().align_offset(ALIGNMENT);
        let buffer = &mut self.buffer[start..][..CHUNK_BYTES as usize];
        while !bytes.is_empty() {
            let (now, later) = bytes.split_at(bytes.len().min(buffer.len() - self.filled));
            buffer[self.filled..][..now.len()].copy_from_slice(now);
            (self.filled, bytes) = ((self.filled + now.len()) % buffer.len(), later);
            if self.filled == 0 {
                self.file.write_all(buffer)?;
            }
        }
        Ok(())
    }

    fn finish(mut self, path: PathBuf, bytes: u64) -> io::Result<()> {
        let start = self.buffer.as_ptr().align_offset(ALIGNMENT);
        self.file.write_all(&self.buffer[start..][..self.filled.next_multiple_of(ALIGNMENT)])?;
        self.file.set_len(bytes)?;
        self.file.sync_all()?;
        fs::rename(&self.path, &path)?;
        File::open(path.with_file_name(""))?.sync_all()
    }
}

impl Drop for Unfinished {
    fn drop(&mut self) {
        fs::remove_file(&self.path).ok();
    }
}
