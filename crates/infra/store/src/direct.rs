//! Writing an object to its file past the page cache. It is an experiment: see journal/trusted-cpu.md.

use std::{
    fs::{self, File},
    io::{self, Read, Write},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
};

use futures::TryStreamExt;
use rustix::fs::OFlags;
use tokio_util::io::{StreamReader, SyncIoBridge};

use crate::{Error, Object, object::CHUNK_BYTES};

const BLOCK_BYTES: usize = 4096;

pub async fn write(path: PathBuf, object: Object) -> Result<(), Error> {
    let from = SyncIoBridge::new(StreamReader::new(object.chunks.map_err(io::Error::from)));
    let writing = tokio::task::spawn_blocking(move || {
        let staged = PathBuf::from(format!("{}#{}", path.display(), rand::random::<u64>()));
        copy(from, object.bytes, &staged, &path).inspect_err(|_| _ = fs::remove_file(&staged))
    });
    writing.await.map_err(io::Error::other)?.map_err(|error| error.downcast().unwrap_or_else(Error::from))
}

fn copy(mut from: impl Read, bytes: u64, staged: &Path, path: &Path) -> io::Result<()> {
    let folder = path.parent().expect("it is in the store");
    fs::create_dir_all(folder)?;
    let mut file = File::options()
        .write(true)
        .create_new(true)
        .custom_flags(OFlags::DIRECT.bits() as i32)
        .open(staged)?;
    let mut buffer = vec![0; CHUNK_BYTES as usize + BLOCK_BYTES];
    let start = buffer.as_ptr().align_offset(BLOCK_BYTES);
    for at in (0..bytes).step_by(CHUNK_BYTES as usize) {
        let length = (bytes - at).min(CHUNK_BYTES) as usize;
        from.read_exact(&mut buffer[start..][..length])?;
        file.write_all(&buffer[start..][..length.next_multiple_of(BLOCK_BYTES)])?;
    }
    file.set_len(bytes)?;
    file.sync_all()?;
    fs::rename(staged, path)?;
    File::open(folder)?.sync_all()
}
