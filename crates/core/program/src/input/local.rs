//! Files on this machine, of which exactly one version is read.
//!
//! A file is opened anew for each slice and for its checksum, over hours. If `rsync` or `mv` put another in its place
//! meanwhile, the job would get a mixture of both, under the checksum of one.

use std::{
    fs::{File, Metadata},
    io::{self, Read, Seek, SeekFrom},
    path::{Path, PathBuf},
    time::SystemTime,
};

/// What changes when a file is written to or replaced. The time of its last change of status is left out, since a new
/// link or owner changes that too.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct FileVersion {
    device_and_inode: Option<(u64, u64)>,
    bytes: u64,
    modified: Option<SystemTime>,
}

/// What tells a file from all others, whatever path or link leads to it.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum FileIdentity {
    /// Its device and inode. Its size is there too, for file systems that make up their inodes.
    Inode((u64, u64), u64),
    /// Its path with no links in it, on a system that has no inodes.
    Path(PathBuf),
}

impl FileIdentity {
    pub(super) fn of(path: &Path, metadata: &Metadata) -> Option<Self> {
        if metadata.len() == 0 && !is_pipe(metadata) {
            return None;
        }
        match device_and_inode(metadata) {
            Some(inode) => Some(Self::Inode(inode, metadata.len())),
            None => path.canonicalize().ok().map(Self::Path),
        }
    }
}

/// An open file, whose reads fail once it is no longer of its version.
pub struct Unchanged {
    file: File,
    version: FileVersion,
}

impl FileVersion {
    pub fn of(metadata: &Metadata) -> Self {
        Self {
            device_and_inode: device_and_inode(metadata),
            bytes: metadata.len(),
            modified: metadata.modified().ok(),
        }
    }

    pub fn watch(self, file: File) -> Unchanged {
        Unchanged { file, version: self }
    }
}

impl Read for Unchanged {
    /// It looks after the read, so that no byte of another version is ever passed on.
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let bytes = self.file.read(into)?;
        if FileVersion::of(&self.file.metadata()?) != self.version {
            return Err(io::Error::other("it changed while it was read"));
        }
        Ok(bytes)
    }
}

impl Seek for Unchanged {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        self.file.seek(to)
    }
}

#[cfg(unix)]
fn device_and_inode(metadata: &Metadata) -> Option<(u64, u64)> {
    use std::os::unix::fs::MetadataExt;
    Some((metadata.dev(), metadata.ino()))
}

#[cfg(not(unix))]
fn device_and_inode(_: &Metadata) -> Option<(u64, u64)> {
    None
}

/// A device such as `/dev/null` is neither a file nor a pipe.
#[cfg(unix)]
pub fn is_pipe(metadata: &Metadata) -> bool {
    use std::os::unix::fs::FileTypeExt;
    metadata.file_type().is_fifo() || metadata.file_type().is_socket()
}

#[cfg(not(unix))]
pub fn is_pipe(metadata: &Metadata) -> bool {
    !metadata.is_file()
}

/// Gives a pipe a larger buffer, if the system allows it. With the usual 64 KiB, its two ends spend most of their time
/// waking each other.
#[cfg(target_os = "linux")]
pub fn widened<P: std::os::fd::AsFd>(pipe: P) -> P {
    rustix::pipe::fcntl_setpipe_size(&pipe, 1 << 20).ok();
    pipe
}

/// Only Linux lets a pipe's buffer grow.
#[cfg(not(target_os = "linux"))]
pub fn widened<P>(pipe: P) -> P {
    pipe
}

#[cfg(unix)]
pub fn stdin() -> Option<(File, Metadata)> {
    use std::os::fd::AsFd;
    let file = File::from(io::stdin().as_fd().try_clone_to_owned().ok()?);
    file.metadata().ok().map(|metadata| (file, metadata))
}

#[cfg(not(unix))]
pub fn stdin() -> Option<(File, Metadata)> {
    None
}
