//! Files for what does not fit in a kernel's memory. They count against the host's disk limit while they last.

use std::{
    fs::File,
    io::{self, Read, Seek, SeekFrom, Write},
    path::PathBuf,
    sync::Arc,
};

/// Bytes of disk, which the host takes back when this is dropped.
type Lease = Box<dyn Send>;

/// A folder in which a task may make temporary files, and the disk quota that they count against.
#[derive(Clone)]
pub struct Scratch {
    dir: PathBuf,
    lease: Arc<dyn Fn(u64) -> io::Result<Lease> + Send + Sync>,
}

/// A temporary file. It has no name, so not even a crash leaves it behind.
pub struct ScratchFile {
    file: File,
    scratch: Scratch,
    leases: Vec<Lease>,
}

impl Scratch {
    /// Files go in `dir`. Each write first calls `lease` with its length, fails if that fails, and keeps the lease until
    /// the file is dropped.
    pub fn limited<L: Send + 'static>(
        dir: impl Into<PathBuf>,
        lease: impl Fn(u64) -> io::Result<L> + Send + Sync + 'static,
    ) -> Self {
        Self { dir: dir.into(), lease: Arc::new(move |bytes| Ok(Box::new(lease(bytes)?))) }
    }

    /// Files go in `dir`, with no quota.
    pub fn unlimited(dir: impl Into<PathBuf>) -> Self {
        Self::limited(dir, |_| Ok(()))
    }

    /// Makes an empty file.
    pub fn file(&self) -> io::Result<ScratchFile> {
        Ok(ScratchFile { file: tempfile::tempfile_in(&self.dir)?, scratch: self.clone(), leases: Vec::new() })
    }
}

/// Each write costs a lease, so write in blocks.
impl Write for ScratchFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.leases.push((self.scratch.lease)(bytes.len() as u64)?);
        self.file.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

impl Read for ScratchFile {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        self.file.read(bytes)
    }
}

impl Seek for ScratchFile {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        self.file.seek(to)
    }
}

impl AsRef<File> for ScratchFile {
    fn as_ref(&self) -> &File {
        &self.file
    }
}
