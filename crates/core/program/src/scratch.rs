//! Files for what does not fit in a kernel's memory. They count against the host's disk limit while they last.

use std::{
    fs::File,
    io::{self, BufWriter, Read, Seek, SeekFrom, Write},
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
};

use assay_commitment::{Extent, Piece};
use tempfile::TempPath;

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

    /// Makes an empty file that may grow to `bytes`. All of them count against the quota from the start.
    pub fn reserved_file(&self, bytes: u64) -> io::Result<ReservedFile> {
        let leases = vec![(self.lease)(bytes)?];
        Ok(ReservedFile(ScratchFile { leases, ..self.file()? }))
    }

    /// Begins a piece that may be larger than memory. Its file has a name, so the host must clear the folder after a crash.
    pub fn piece(&self) -> io::Result<ScratchPiece> {
        let (file, path) = tempfile::NamedTempFile::new_in(&self.dir)?.into_parts();
        let file = ScratchFile { file, scratch: self.clone(), leases: Vec::new() };
        Ok(ScratchPiece { file: BufWriter::with_capacity(PIECE_BLOCK_BYTES, file), path })
    }
}

/// A [`ScratchFile`] whose room was leased beforehand, so that writing a place again costs no more.
pub struct ReservedFile(ScratchFile);

impl ReservedFile {
    /// Fills `buffer` from `offset`.
    pub fn read_at(&mut self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.seek(SeekFrom::Start(offset))?;
        self.0.read_exact(buffer)
    }

    /// Writes all of `bytes` at `offset`.
    pub fn write_at(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        // Other programs may have filled the disk since. The least lease lets the host keep the free space that it has promised to leave.
        (self.0.scratch.lease)(1)?;
        self.0.seek(SeekFrom::Start(offset))?;
        self.0.file.write_all(bytes)
    }
}

const PIECE_BLOCK_BYTES: usize = 256 << 10;

/// A piece that is being written to a temporary file.
pub struct ScratchPiece {
    file: BufWriter<ScratchFile>,
    path: TempPath,
}

impl ScratchPiece {
    /// Adds to its end.
    pub fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all(bytes)
    }

    /// The file and its share of the quota last as long as the piece.
    pub fn finish(self) -> io::Result<Piece> {
        let ScratchFile { mut file, leases, .. } = self.file.into_inner()?;
        let leased = LeasedPath { path: self.path, _leases: Mutex::new(leases) };
        Piece::from_file(Extent::start_of(leased), file.stream_position()?)
    }
}

struct LeasedPath {
    path: TempPath,
    _leases: Mutex<Vec<Lease>>,
}

impl AsRef<Path> for LeasedPath {
    fn as_ref(&self) -> &Path {
        &self.path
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
